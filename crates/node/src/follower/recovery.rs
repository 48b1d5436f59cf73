//! What a node does about a registry that lacks changes which it has seen.

use bytes::Bytes;
use cairn_map::registry::{Error, Position, Snapshot, Tail};
use cairn_map::{ClusterId, Map, SnapshotHeader};

use super::Follower;
use crate::message::Knowledge;

impl Follower {
    /// Reads the registry, and says whether this node can follow it. `None` if it does not answer.
    pub async fn is_level(&self) -> Option<bool> {
        let own = self.log.lock().head;
        let answer = self.env.registry.read(Some(own)).await;
        let ahead = matches!(answer, Err(Error::Diverged(head)) if !is_successor(head, own));
        match self.digest(own, answer).await {
            Ok(()) => Some(true),
            Err(Error::Unavailable(_) | Error::UnknownLevel(_)) => None,
            Err(Error::Diverged(head)) if ahead || self.log.lock().refused == Some(head) => {
                self.disown(head).await;
                Some(false)
            }
            Err(_) => Some(false),
        }
    }

    /// The positions that any log must have come through for this node to follow it.
    pub fn known_positions(&self) -> Vec<Position> {
        let log = self.log.lock();
        log.vow.into_iter().chain([log.head]).collect()
    }

    /// Whether this node's map has all that a peer knows of.
    pub fn covers(&self, known: &Knowledge) -> bool {
        let (head, map) = self.head();
        known.positions.iter().all(|&position| descends(&map, head, position))
            && known.seen_by_disks.iter().all(|&seen| map.has_passed(seen))
    }

    /// Fails if the log at `head`, which is not of this node's lineage, is another cluster's.
    pub(super) async fn refuse_another_cluster(&self, head: Position) -> Result<(), Error> {
        let known = self.log.lock().other_lineage.filter(|&(lineage, _)| lineage == head.lineage);
        let (lineage, is_foreign) = match known {
            Some(known) => known,
            None => {
                let tail = self.env.registry.read(None).await?;
                (tail.end().unwrap_or(head).lineage, self.is_of_another_cluster(&tail))
            }
        };
        self.log.lock().other_lineage = Some((lineage, is_foreign));
        if is_foreign { Err(Error::OtherCluster) } else { Ok(()) }
    }

    /// Whether `tail` starts from a map that is not this cluster's.
    pub fn is_of_another_cluster(&self, tail: &Tail) -> bool {
        let cluster = tail.snapshot.as_ref().and_then(cluster_of);
        cluster.is_some_and(|cluster| cluster != self.peek().cluster())
    }

    /// Whether the registry may be, or become, another cluster's, whose nodes have the same ids. It
    /// then gets no report and no bid for its lease.
    pub fn may_be_in_another_cluster(&self) -> bool {
        matches!(self.problem(), Some(Error::Empty | Error::OtherCluster))
    }

    /// Ends a restored log with an empty delta, which no node can apply.
    ///
    /// A node that was away since the backup sees nothing wrong with the log, and would go on from
    /// it in a history of its own, where it is of no use to the rest. This stops it.
    async fn disown(&self, head: Position) {
        if self.log.lock().disowned == Some(head) {
            return;
        }
        let Ok(tail) = self.env.registry.read(None).await else { return };
        // A log of another lineage is either from before a rebuild, or some other cluster's.
        let map = tail.snapshot.as_ref().and_then(|it| Map::decode(&it.map).ok());
        let is_ours = map.is_some_and(|map| map.cluster() == self.map().cluster());
        let disowned = match is_ours && tail.entries.iter().all(|it| !it.delta.is_empty()) {
            true => self.env.registry.append(head, Bytes::new()).await.ok(),
            false => tail.end(),
        };
        tracing::debug!(path = "registry-disowned", is_ours, ?disowned);
        self.log.lock().disowned = disowned;
    }
}

/// It is known even of a map that a later release wrote.
pub(super) fn cluster_of(snapshot: &Snapshot) -> Option<ClusterId> {
    match SnapshotHeader::of(&snapshot.map) {
        Some(header) => Some(header.cluster),
        None => Map::decode(&snapshot.map).ok().map(|map| map.cluster()),
    }
}

/// Whether the log at `head` may have been rebuilt from the nodes since `own`. Such a one starts
/// anew, beyond all their epochs.
pub(super) fn is_successor(head: Position, own: Position) -> bool {
    head.lineage != own.lineage && head.epoch > own.epoch
}

/// Whether `map`, which is at `position`, comes after `earlier` in one history or succeeds it.
pub(super) fn descends(map: &Map, position: Position, earlier: Position) -> bool {
    match position.lineage == earlier.lineage {
        true => map.has_passed(earlier.into()),
        false => map.is_rebuilt_beyond(earlier.epoch),
    }
}
