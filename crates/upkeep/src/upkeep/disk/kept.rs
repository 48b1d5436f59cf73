//! A lost disk is left as it is for as long as it may have the last copy of anything.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use cairn_map::{Change, DiskId, Epoch, Map, PartitionId, Rule};
use cairn_store::{Handle, Key};
use futures::future::{Either, select};
use xxhash_rust::xxh3::Xxh3Default;

use super::heard;
use super::open::{DiskOpener, OpenFailure};
use crate::key;
use crate::recovery::{Catalog, FloorNotes, Stamp, known_nodes};
use crate::upkeep::anti_entropy::{HandOver, PAGE_ENTRIES, Unreadable, name_of_object};
use crate::upkeep::recovery::witness::require_level_to_presume;

impl DiskOpener<'_> {
    /// Gives the members whatever they lack of the keys in `store`, which is that of the lost `disk`.
    /// That is no member if the store is misplaced, though its `label` may name one.
    pub(super) async fn hand_over(
        &self,
        disk: DiskId,
        label: DiskId,
        store: &Handle,
    ) -> Result<Pass, OpenFailure> {
        // A rebuilt map may be of another history, and must admit the disk's before it takes its keys.
        let examined_under = *self.examined_under.lock();
        let rebuilt = self.host.follower().until(|map| map.rebuilt_at() != examined_under);
        let outcome = match select(pin!(rebuilt), pin!(self.go_through(disk, label, store))).await {
            Either::Left(_) => Err(OpenFailure::Passing("it must be read again".into())),
            Either::Right((outcome, _)) => outcome,
        };
        outcome.inspect_err(|failure| {
            let is_failing = matches!(failure, OpenFailure::Unreadable(_));
            self.host.update_slot(&self.spec.path, |slot| slot.is_failing = is_failing);
        })
    }

    async fn go_through(
        &self,
        disk: DiskId,
        label: DiskId,
        store: &Handle,
    ) -> Result<Pass, OpenFailure> {
        let host = self.host;
        host.update_slot(&self.spec.path, |slot| _ = slot.handing_over.get_or_insert(Pending::All));
        Catalog::new(host.node.clone(), store.clone()).recall().await?;
        let map = host.node.map();
        if map.is_unheard(&host.name) {
            let nodes = known_nodes::read(store).await?;
            host.call_nodes(nodes, &map).await.ok_or(OpenFailure::Kept(disk))?;
        }
        // Or a rebuilt registry might lack the members that are about to be relied on.
        host.guard.secure(map.shape()).await.map_err(|_| OpenFailure::Kept(disk))?;
        tracing::debug!(path = "hand-over-begun", asking = disk.0, "handing over a lost disk");
        let mut hand_over = HandOver::new(host, disk, store, &map);
        // A pass has the members read every object, so it is not made again for nothing.
        if let Some(Pending::After(pass)) =
            host.slots.read(|it| it[&self.spec.path].handing_over.clone())
            && pass.disk == disk
        {
            hand_over.earlier = pass.unreadable.clone();
            if pass.frees_the_disk(&map) && hand_over.keeps_all_as_before().await {
                self.spare_the_unreadable(&pass, label)?;
            }
        }
        let (heard, has_no_notes) = match read_notes(store).await {
            Err(cairn_store::Error::Unknown) => Default::default(),
            notes => notes?,
        };
        let image = (label, if map.has_had_doubts() { digest_of_objects(store).await? } else { 0 });
        hand_over.image = Some((image, heard));
        // With part of its index gone, what it lacks shows nothing.
        if store.lost_leaves()? == 0 {
            let notes = FloorNotes::new(host.node.clone(), store.clone());
            let floors = match has_no_notes {
                true => notes.presume(&map, disk).await?,
                false => match notes.presume_late(&map, disk).await? {
                    Some(floors) => floors,
                    None => notes.forgotten(&map).await?,
                },
            };
            require_level_to_presume(&map, &floors).map_err(OpenFailure::Passing)?;
            hand_over.unfinished = match host.pass_on_floors(disk, store, &map, &floors).await {
                Err(cairn_store::Error::Unknown) => BTreeSet::new(),
                failed => failed?,
            };
        }
        let (mut next, mut partitions) = (Some(Key::new()), BTreeSet::new());
        while let Some(start) = next {
            let page = store.scan_readable(start, None, PAGE_ENTRIES).await?;
            // A registry rebuilt from before the first placement has no members to ask.
            if map.partition_count() == 0 && !page.entries.is_empty() {
                return Err(OpenFailure::Kept(disk));
            }
            if page.entries.iter().any(|(key, _)| key::is_unknown(key)) {
                tracing::error!(path = "unknown-kind", "{disk}: {}", key::UNKNOWN_KIND);
                return Err(OpenFailure::Lasting(key::UNKNOWN_KIND.into()));
            }
            partitions.extend(page.entries.iter().filter_map(|(key, _)| key::partition(&map, key)));
            hand_over.release(page.entries).await;
            next = page.next;
        }
        // Or its next pass would take what is deleted meanwhile for what was given up.
        let bears_on_a_doubt = |&id: &PartitionId| {
            map.partition(id).is_some_and(|it| it.doubt.is_some())
                || hand_over.given_up(&map, id).is_some()
        };
        let is_through = hand_over.unfinished.is_empty() && !hand_over.keeps_what_was_given_up();
        if is_through && partitions.iter().any(bears_on_a_doubt) {
            let done = Change::HandedOver { image, began: map.epoch() };
            host.ensure(done).await.or(Err(OpenFailure::Kept(disk)))?;
        }
        partitions.extend(&hand_over.unfinished);
        let unreadable = hand_over.take_unreadable(&map).await;
        let (unfinished, is_readable) = (hand_over.unfinished, store.lost_leaves()? == 0);
        let pass = Pass { disk, began: map, partitions, unfinished, is_readable, unreadable };
        let pending = Pending::After(pass.clone());
        host.update_slot(&self.spec.path, |slot| slot.handing_over = Some(pending));
        if !pass.frees_the_disk(&host.node.map()) {
            return Err(OpenFailure::Kept(disk));
        }
        tracing::info!(path = "lost-disk-redundant", "the members have all that {disk} can read");
        self.spare_the_unreadable(&pass, label).map(|()| pass)
    }

    fn spare_the_unreadable(&self, pass: &Pass, label: DiskId) -> Result<(), OpenFailure> {
        let kept = pass.unreadable.as_ref();
        let Some(key) = kept.and_then(|it| it.keys().find(|key| !self.is_given_up(key))) else {
            return Ok(());
        };
        let (kept, name) = (kept.map(|it| it.describe()), name_of_object(&pass.began, key));
        Err(OpenFailure::MayBeReadAgain(format!(
            "{label} is out of use and is not formatted: {}, or run `replace` with `--give-up` and \
             each name, such as {name:?}, or put a blank drive in its place",
            kept.unwrap_or_default()
        )))
    }
}

/// Up to which epoch the disk has taken part in acceptances, and whether it is without floor notes.
async fn read_notes(store: &Handle) -> Result<(Epoch, bool), cairn_store::Error> {
    let stamp = Stamp::read(store).await?;
    // A backup that was put over a member has seen later maps, though it may not have handed over.
    let heard = match stamp.notes_acceptances {
        true => heard::last_heard(store).await?.min(stamp.seen.epoch),
        false => stamp.seen.epoch,
    };
    Ok((heard, stamp.is_an_earlier_releases()))
}

/// Tells two images of one disk apart. Their stamps may be the same, as writes do not raise those.
async fn digest_of_objects(store: &Handle) -> Result<u64, cairn_store::Error> {
    let (mut next, mut digest) = (Some(Key::new()), Xxh3Default::new());
    while let Some(start) = next {
        let page = store.scan_readable(start, None, PAGE_ENTRIES).await?;
        for (key, stat) in page.entries.iter().filter(|(key, _)| key::is_vetted_after_restore(key))
        {
            digest.update(key);
            digest.update(stat.version.to_words().map(u64::to_le_bytes).as_flattened());
        }
        next = page.next;
    }
    Ok(digest.digest())
}

/// What came of one pass over a lost disk.
#[derive(Debug, Clone)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Pass {
    pub disk: DiskId,
    began: Arc<Map>,
    /// Those of which it has keys.
    partitions: BTreeSet<PartitionId>,
    /// Those of which it could not hand over every key.
    unfinished: BTreeSet<PartitionId>,
    /// Whether its index could be read in full.
    pub is_readable: bool,
    /// The copies that could not be read. They hold up nothing but its formatting.
    unreadable: Option<Arc<Unreadable>>,
}

impl Pass {
    /// Whether the disk may be erased, if `map` is the newest.
    pub fn frees_the_disk(&self, map: &Map) -> bool {
        // Partitions may have split since, and a half keeps the low bits of its number.
        let step = self.began.partition_count() as usize;
        let pieces =
            |id: &PartitionId| (id.0..map.partition_count()).step_by(step).map(PartitionId);
        !self.partitions.iter().flat_map(pieces).any(|id| self.leaves_pending(map, id))
            && (self.is_readable || map.may_erase(self.disk))
    }

    fn leaves_pending(&self, map: &Map, id: PartitionId) -> bool {
        let whole = PartitionId(id.0 % self.began.partition_count().max(1));
        let is_in_question =
            || map.may_have_lost_since(&self.began, id) && map.obeys(Rule::HandOversAreRechecked);
        // After a rebuild of the registry the members may be others. And even a disk with no key
        // of a partition may be the last witness to its floor.
        map.rebuilt_at() > self.began.epoch()
            || (map.has_floor_fallen(id) && !self.began.has_floor_fallen(whole))
            || self.unfinished.contains(&whole)
            || (self.partitions.contains(&whole) && is_in_question())
    }
}

/// The partitions of which a lost disk may have something that the members lack.
#[derive(Debug, Clone)]
pub enum Pending {
    /// Every one.
    All,
    /// Those that this pass did not finish, and those whose members may have lost something since.
    After(Pass),
}

impl Pending {
    /// Whether another pass would have nothing to give.
    pub fn is_nothing(&self, map: &Map) -> bool {
        let mut partitions = (0..map.partition_count()).map(PartitionId);
        matches!(self, Self::After(Pass { unreadable: None, .. }))
            && !partitions.any(|id| self.includes(map, id))
    }

    /// Whether partition `id` is among them.
    pub fn includes(&self, map: &Map, id: PartitionId) -> bool {
        match self {
            Self::All => true,
            Self::After(pass) => pass.leaves_pending(map, id),
        }
    }
}

#[cfg(test)]
mod tests {
    use cairn_map::{Change, ClusterId, NodeId};

    use super::*;

    /// Otherwise the survivors of a new half could be accepted without what the lost disk has.
    #[test]
    fn every_piece_of_a_pending_partition_is_pending_after_splits() {
        let mut map = Map::new(ClusterId(1), (2, 3));
        for node in [1, 2, 3] {
            let (name, zone, address) = (node.to_string(), String::new(), String::new());
            let disk =
                Change::AddDisk { node: NodeId(node), path: name.clone(), capacity_bytes: 1 };
            map.apply(&[Change::PutNode { name, zone, address }, disk]).expect("both are new");
        }
        map.apply(&[Change::Place { seats: vec![[1, 2, 3].map(DiskId); 4] }]).expect("it is empty");
        let pending = Pending::After(Pass {
            disk: DiskId(4),
            began: Arc::new(map.clone()),
            partitions: [1, 2].map(PartitionId).into(),
            unfinished: [PartitionId(1)].into(),
            is_readable: true,
            unreadable: None,
        });
        map.apply(&[4, 8].map(|count| Change::Split { count })).expect("it is placed");
        let included: Vec<_> =
            (0..16).filter(|&id| pending.includes(&map, PartitionId(id))).collect();
        assert_eq!(included, [1, 5, 9, 13]);
    }
}
