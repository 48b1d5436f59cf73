//! Making sure that the members have a disk's keys, before it forgets them or is erased.
//!
//! No mark in the map can say that: the members may have lost their copies since. So each key is
//! looked up at the members, and given to them if they lack it. Nothing is concluded from what they
//! are given. A partition that is in doubt stays so, but has the newest value that any disk had.
//!
//! What the members said is out of date as soon as one of them is lost or opens again. So the last
//! step before anything is destroyed is to [read the map again](Host::map_before_erasing).
//!
//! Below the floor it is the other way round: a version that a settled member lacks there has been
//! replaced or deleted. A member that was rolled back past the floor finds its deleted values by the
//! same look-ups. Above the floor it [vets](HandOver::vet) what the others lack.
//!
//! For each entry, [`facts`] asks the map and the members, [`decision`] says what follows, and
//! [`settle`] does it, by way of [`give`] and [`send`].

pub mod calls;
mod covered;
mod decision;
mod facts;
mod gaps;
mod give;
pub mod send;
mod settle;
mod silent;
mod unreadable;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cairn_map::{DiskId, Epoch, ImageId, Map, PartitionId, REPLICAS, registry};
use cairn_store::{Handle, Key, Stat};
use futures::future::join_all;

use self::decision::Glance;
pub(super) use self::decision::is_below;
pub(in crate::upkeep) use self::facts::{is_there, live_members};
use self::settle::Fate;
use self::silent::Silent;
use self::unreadable::KeptCopy;
pub use self::unreadable::{Unreadable, name_of_object};
use super::passed_over::VettedNames;
use crate::key;
use crate::upkeep::Host;

const KEYS_AT_ONCE: usize = 32;
/// So many members must have a key before another disk forgets it. No single loss then takes the
/// last copy.
const QUORUM: usize = REPLICAS / 2 + 1;

type Entry = (Key, Stat);

/// One pass over one disk's keys.
pub struct HandOver<'a> {
    host: &'a Host,
    disk: DiskId,
    store: &'a Handle,
    map: &'a Map,
    silent: Silent,
    vetted: VettedNames,
    /// The partitions in which some key could not be dealt with. Their other keys are not tried.
    pub unfinished: BTreeSet<PartitionId>,
    /// If the disk does not serve: what the map knows it by, and when it was last heard.
    pub image: Option<(ImageId, Epoch)>,
    /// If it does: when it was [last heard](crate::upkeep::disk::ServingDisk::last_heard).
    pub heard: Epoch,
    /// What the last pass has kept because it could not be read.
    pub earlier: Option<Arc<Unreadable>>,
    /// What this one keeps. That holds up no other key.
    kept: BTreeMap<Key, KeptCopy>,
}

impl<'a> HandOver<'a> {
    pub fn new(host: &'a Host, disk: DiskId, store: &'a Handle, map: &'a Map) -> Self {
        let (silent, unfinished, kept) = Default::default();
        Self {
            host,
            disk,
            store,
            map,
            silent,
            vetted: VettedNames::default(),
            unfinished,
            image: None,
            heard: Epoch(u64::MAX),
            earlier: None,
            kept,
        }
    }

    /// Whether enough members of a partition are up for it to be worth trying.
    pub fn is_possible(&self, id: PartitionId) -> bool {
        let (live_members, is_there) =
            (live_members(self.map, id), |disk| is_there(self.map, id, disk));
        match self.is_in(id) {
            true => !self.is_past_floor(id) || self.map.settled_members(id).any(is_there),
            false => live_members.into_iter().filter(|&disk| is_there(disk)).count() >= QUORUM,
        }
    }

    /// Those of a page of entries that the disk may drop, once the members have been given what they
    /// lack. Of a partition that the disk is still in, those have been deleted or have failed.
    pub async fn release(&mut self, mut entries: Vec<Entry>) -> Vec<Entry> {
        let partition = |key: &Key| key::partition(self.map, key);
        entries.retain(|(key, _)| partition(key).is_some_and(|id| !self.unfinished.contains(&id)));
        let conditional = self.gathered_conditional_writes(&entries);
        let theirs = self.look_up(&entries).await;
        let (mut released, mut unsure) = (Vec::new(), Vec::new());
        for (entry, theirs) in entries.into_iter().zip(theirs) {
            match self.standing(&entry).map(|it| decision::at_a_glance(&it, entry.1, &theirs)) {
                Some(Glance::MayGo) => released.push(entry),
                Some(Glance::Stays) => {}
                Some(Glance::Unsure) | None => unsure.push((entry, theirs)),
            }
        }
        // Tags that were kept apart follow their objects, or a sweep would take them for orphans.
        let are_tags = |(key, _): &Entry| key::Kind::Tags.is_kind_of(key);
        let groups = unsure.chunk_by(|one, next| are_tags(&one.0) == are_tags(&next.0));
        let batches = Vec::from_iter(groups.flat_map(|it| it.chunks(KEYS_AT_ONCE)));
        for entries in batches {
            let verdicts = join_all(entries.iter().map(async |(entry, theirs)| {
                if are_tags(entry)
                    && partition(&entry.0).is_some_and(|id| self.unfinished.contains(&id))
                {
                    return Ok((false, None));
                } else if let Some(copy) = self.kept_as_before(entry).await {
                    return Ok((false, Some(copy)));
                } else if self.is_well_kept(entry, theirs).await {
                    return Ok((true, None));
                }
                match self.settle_in_any_epoch(entry).await? {
                    Fate::Unsent => self.try_again_or_keep(entry).await,
                    fate => Ok((fate == Fate::MayGo, None)),
                }
            }))
            .await;
            for ((entry, _), verdict) in entries.iter().zip(verdicts) {
                match verdict {
                    Ok((_, Some(copy))) => _ = self.kept.insert(entry.0.clone(), copy),
                    Ok((may_go, None)) => released.extend(may_go.then(|| entry.clone())),
                    Err(refusal) => {
                        tracing::debug!("cannot hand over {:?}: {refusal:?}", entry.0);
                        self.unfinished.extend(partition(&entry.0));
                    }
                }
            }
        }
        Box::pin(self.dispute_what_covers_claims(&mut released)).await;
        Box::pin(self.displace_failed_puts(conditional, &mut released)).await;
        released
    }
}

impl Host {
    /// The newest map, which decides whether `disk` may destroy what it has handed over. Nothing but
    /// the destruction may be awaited after this.
    pub(in crate::upkeep) async fn map_before_erasing(
        &self,
        disk: DiskId,
    ) -> Result<Arc<Map>, registry::Error> {
        tracing::debug!(path = "hand-over-rechecked", erasing = disk.0);
        self.follower().refresh().await
    }
}
