//! Passing on a forgotten floor, where its [witness](crate::recovery::FloorNotes) has no seat.
//!
//! Only its keys show which of the members' values were deleted, and it is about to forget them. So
//! it first makes witnesses of the members:
//!
//! 1. It hands over its keys, and forgets none.
//! 2. Each member that has them all notes the floor, and from then on disputes what arrives below it.
//! 3. It lists what those members have below the floor, and has them dispute what it lacks itself.

use std::collections::{BTreeMap, BTreeSet};

use cairn_map::{DiskId, Level, Map, PartitionId};
use cairn_store::{Handle, Key, Stat};

use crate::floors::Floors;
use crate::key;
use crate::message::{Answer, Listing, Op, Question, Slices};
use crate::upkeep::Host;
use crate::upkeep::anti_entropy::{HandOver, PAGE_ENTRIES, is_there, live_members};

/// The members that are to become witnesses, and in which partitions.
type Heirs = BTreeMap<DiskId, BTreeSet<PartitionId>>;

/// Below level 3, a member that has once left a partition cannot note a floor that is presumed for it, and
/// would take a deleted value for a live one. The error is what an operator is told.
pub(in crate::upkeep) fn require_level_to_presume(
    map: &Map,
    floors: &Floors,
) -> Result<(), String> {
    if floors.presumed.is_empty() || map.active_level() >= Level::THIRD {
        return Ok(());
    }
    Err("it knows of deletes that the rebuilt registry lacks, and cannot pass that on at this feature \
         level; run `cairn admin raise-level`"
        .into())
}

impl Host {
    /// Passes on the `floors` of `disk`, whose keys are in `store`. Gives the partitions in which
    /// that failed.
    pub(in crate::upkeep) async fn pass_on_floors(
        &self,
        disk: DiskId,
        store: &Handle,
        map: &Map,
        floors: &Floors,
    ) -> Result<BTreeSet<PartitionId>, cairn_store::Error> {
        let mut failed = floors.partitions(map);
        if failed.is_empty() {
            return Ok(failed);
        } else if let Err(remedy) = require_level_to_presume(map, floors) {
            tracing::warn!("{disk} cannot hand over: {remedy}");
            return Ok(failed);
        }
        for (heir, partitions) in self.find_heirs(disk, store, map, floors).await? {
            let floors = floors.within(map, |id| partitions.contains(&id));
            if !partitions.is_empty() && self.appoint(heir, store, map, floors).await.is_some() {
                tracing::info!(path = "floor-passed-on", "{heir} knows the floors of {disk}");
                failed.retain(|id| !partitions.contains(id));
            }
        }
        Ok(failed)
    }

    /// Hands over, and finds the members that have all that the disk has below `floors`. What none of
    /// them has afterwards could not be given, or must not be.
    async fn find_heirs(
        &self,
        disk: DiskId,
        store: &Handle,
        map: &Map,
        floors: &Floors,
    ) -> Result<Heirs, cairn_store::Error> {
        let (mut hand_over, mut heirs) = (HandOver::new(self, disk, store, map), Heirs::new());
        for id in floors.partitions(map).into_iter().filter(|&id| hand_over.is_possible(id)) {
            let members = live_members(map, id).into_iter().filter(|&it| is_there(map, id, it));
            members.for_each(|member| _ = heirs.entry(member).or_default().insert(id));
        }
        let mut next = (!heirs.is_empty()).then(Key::new);
        while let Some(start) = next {
            let mut page = store.scan(start, None, PAGE_ENTRIES).await?;
            page.entries.retain(|(key, it)| floors.cover(map, key, it.version));
            next = page.next;
            hand_over.release(page.entries.clone()).await;

            let (mut held, mut lacked) = (BTreeSet::new(), Vec::new());
            for (&member, partitions) in &mut heirs {
                let is_asked = |(key, it): &&(Key, Stat)| {
                    it.object.is_some()
                        && key::partition(map, key).is_some_and(|id| partitions.contains(&id))
                };
                let asked: Vec<_> = page.entries.iter().filter(is_asked).collect();
                if asked.is_empty() {
                    continue;
                }
                let keys = asked.iter().map(|(key, _)| key.clone()).collect();
                let look_up = Question::LookUp { disk: member, keys };
                let Some(Answer::Stats(stats)) = self.ask(map.seated(member).node, look_up).await
                else {
                    partitions.clear();
                    continue;
                };
                for ((key, ours), theirs) in asked.into_iter().zip(stats) {
                    match theirs.is_some_and(|it| it.version >= ours.version) {
                        true => _ = held.insert(key),
                        false => lacked.push((member, key)),
                    }
                }
            }
            for (member, key) in lacked.into_iter().filter(|(_, key)| held.contains(key)) {
                let id = key::partition(map, key);
                heirs.entry(member).or_default().retain(|&it| Some(it) != id);
            }
        }
        heirs.values_mut().for_each(|it| it.retain(|id| !hand_over.unfinished.contains(id)));
        Ok(heirs)
    }

    /// The note goes first, so a value that another disk hands over is either listed or judged.
    async fn appoint(&self, disk: DiskId, store: &Handle, map: &Map, floors: Floors) -> Option<()> {
        let (node, partition_count) = (map.seated(disk).node, map.partition_count());
        let slices = Vec::from_iter(floors.partitions(map).into_iter().map(|id| (id, Slices::ALL)));
        let opened_at = map.seated(disk).opened_at;
        self.ask(node, Question::NoteFloors { disk, opened_at, floors: floors.clone() }).await?;
        let mut next = Some(Listing::All(Key::new()));
        while let Some(listing) = next {
            let list = Question::List { disk, partition_count, slices: slices.clone(), listing };
            let Answer::Entries((entries, rest)) = self.ask(node, list).await? else { return None };
            next = rest;
            for (key, Stat { version, object }) in entries {
                if object.is_some()
                    && !version.is_disputed()
                    && floors.cover(map, &key, version)
                    && store.stat(key.clone()).await.ok()?.is_none_or(|it| it.version < version)
                {
                    let route = self.node.route(&key).ok()?;
                    let seat = route.seat_of(disk)?;
                    self.node.ask_once(&route, seat, Op::Dispute { key, version }).await.ok()?;
                }
            }
        }
        Some(())
    }
}
