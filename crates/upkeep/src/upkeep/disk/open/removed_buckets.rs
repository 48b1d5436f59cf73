//! A disk that opens with objects of a removed bucket, and cannot tell that they were deleted.
//!
//! They may be the last copies of puts that came after the removal: if the disk has gone back past a
//! move, or the map is too far beyond it to check its history. So the disk is retired with them, for an
//! operator to export, and the removal stands. It revives the bucket only if something shows that
//! there may have been such puts, or if its partitions need it.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;

use cairn_map::{BucketId, DiskId, Epoch, Map};
use cairn_store::{Error, Handle};
use futures::future::join_all;

use super::{DiskOpener, OpenFailure, unratified};
use crate::message::Question;
use crate::recovery::{Catalog, DiskVow, Stamp};
use crate::upkeep::disk::diverged::unless_lost;

impl DiskOpener<'_> {
    /// Whether the disk may go on to open. Otherwise it is to be retired.
    pub(super) async fn stays_with_removed_objects(
        &self,
        id: DiskId,
        (store, catalog): (&Handle, &Catalog),
        stamp: &Stamp,
        is_old: bool,
    ) -> Result<bool, OpenFailure> {
        let went_back_to: Option<Epoch> = is_old.then_some(stamp.raised_at);
        let mut waiting = None;
        loop {
            let map = self.host.node.map();
            let contested = catalog.contested_removals(stamp.seen.epoch, went_back_to).await;
            let Some(buckets) = unless_lost(contested)? else { return Ok(false) };
            if buckets.is_empty() {
                return Ok(true);
            } else if is_of_another_history(store, stamp, &map).await?
                || (is_old && self.may_have_missed(&buckets, id, stamp, &map))
            {
                break;
            }
            if is_old {
                self.remember_as_old(id).await;
            }
            waiting.get_or_insert_with(|| self.host.begin_waiting(id, store));
            let Some(unheard) = self.peers_to_hear(id, &map).await else { break };
            if unheard.is_empty() {
                tracing::warn!(path = "removal-stands", "{id} has objects of a removed bucket");
                return Ok(false);
            }
            let unknown = "whether the removal of a bucket that it has objects of can stand";
            self.await_peers(&unheard, &map, unknown).await?;
        }
        let Some(raised_at) = went_back_to else { return Ok(true) };
        Ok(unless_lost(catalog.revive_reseated(raised_at).await)?.is_some())
    }

    /// A rebuild makes no removal unsure for a disk that was only away. It could have opened under the
    /// copy of the map, and its sweeps judge its objects as they would have then.
    pub(super) async fn note_missed_removals(
        &self,
        id: DiskId,
        catalog: &Catalog,
        stamp: &Stamp,
    ) -> Result<(), OpenFailure> {
        let map = self.host.node.map();
        if map.rebuilt_at() != stamp.admitted_under || !map.has_only_lagged_the_copy(id, stamp.seen)
        {
            return Ok(());
        }
        let missed = unless_lost(catalog.missed_removals(&map).await)?.unwrap_or_default();
        if !missed.is_empty() {
            tracing::debug!(path = "removal-missed", "{id} was away for a removal and a rebuild");
            self.host.guard.secure(map.shape()).await.map_err(|_| unratified())?;
            unless_lost(catalog.note_removals(missed).await)?;
        }
        Ok(())
    }

    /// Whether there are signs that the node took puts with no knowledge that `buckets` were removed. It
    /// would have been restored with its memory, and so would the disk's peers.
    fn may_have_missed(
        &self,
        buckets: &BTreeSet<BucketId>,
        id: DiskId,
        stamp: &Stamp,
        map: &Map,
    ) -> bool {
        let partitions = map.disk(id).into_iter().flat_map(|it| map.partitions_of(it));
        let mut peers = partitions.flat_map(|(_, it)| it.seats).filter(|&it| it != id);
        !buckets.is_subset(&self.host.removed_at_start)
            && (self.host.was_turned_back.load(SeqCst)
                || peers.any(|it| map.seated(it).rolled_back_at > stamp.raised_at))
    }

    /// The other members of its partitions that have yet to say that they have not gone back. `None` if
    /// the disk cannot be spared, as one of them has lost writes, is gone, or may be retired too.
    async fn peers_to_hear(&self, id: DiskId, map: &Map) -> Option<BTreeSet<DiskId>> {
        let (host, mut peers) = (self.host, BTreeSet::new());
        for (partition, it) in map.disk(id).into_iter().flat_map(|it| map.partitions_of(it)) {
            for peer in it.seats.into_iter().filter(|&it| it != id) {
                let is_gone = map.seated(peer).is_gone();
                if it.doubt.is_some() || is_gone || map.has_lost_writes(&it, partition, peer) {
                    return None;
                }
                peers.insert(peer);
            }
        }
        let hear = async |disk| {
            let confirm = Question::Confirm { disk, since: map.epoch() };
            match host.ask_briefly(map.seated(disk).node, confirm).await {
                Some(_) => Some(None),
                None => {
                    host.ask_waiting(map, disk, Vec::new()).await.is_none().then_some(Some(disk))
                }
            }
        };
        let heard: Option<Vec<_>> =
            join_all(peers.into_iter().map(hear)).await.into_iter().collect();
        Some(heard?.into_iter().flatten().collect())
    }
}

/// Whether the disk's timeline has parted from a `map` that has no digest left to show it.
async fn is_of_another_history(store: &Handle, stamp: &Stamp, map: &Map) -> Result<bool, Error> {
    if !map.has_outrun(stamp.seen.epoch) {
        return Ok(false);
    }
    let own = unless_lost(DiskVow::timeline(store).await)?.flatten();
    Ok(own.is_some_and(|own| own.last_shared(&map.timeline(Epoch(0), map.epoch())) < own.last))
}
