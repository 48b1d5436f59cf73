//! Whether a device that is to be formatted may have the last good copy of anything.
//!
//! A blank drive has none, and one that can be read hands over. Any other is formatted only once
//! it is proved needless, whichever of the missing disks it is: their partitions have members with
//! every write, those have read all their copies back, and no member has damage.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use cairn_map::{Disk, DiskId, Epoch, Map, PartitionId, Presence};
use cairn_store::{Key, Stat};
use futures::{StreamExt, TryStreamExt, stream};

use super::{DiskOpener, OpenFailure, Remains};
use crate::key::{self, Kind};
use crate::message::{Answer, Listing, Question, Slices};
use crate::upkeep::anti_entropy::{live_members, name_of_object};
use crate::upkeep::disk::Format;
use crate::upkeep::disk::kept::Pass;

/// Few, as the members serve clients meanwhile.
const OBJECTS_AT_ONCE: usize = 4;
const MEMBERS_AT_ONCE: usize = 16;

impl DiskOpener<'_> {
    pub(super) fn keep_if_wanted(&self, remains: &Remains, map: &Map) -> Result<(), OpenFailure> {
        let wanted = match remains {
            Remains::Nothing => None,
            Remains::Unreadable => {
                let mut wanted = self.suspects(remains, map);
                wanted.retain(|it| !map.is_needless(it));
                let was_here = |it: &&&Disk| {
                    it.is_lost() && it.node == self.host.id() && it.path == self.spec.path
                };
                match (wanted.iter().find(was_here), wanted.first()) {
                    (None, Some(other)) => return Err(self.may_be(other.id)),
                    (here, _) => here.map(|it| it.id),
                }
            }
            Remains::HandedOver(pass) => (!pass.frees_the_disk(map)).then_some(pass.disk),
        };
        wanted.map_or(Ok(()), |disk| Err(OpenFailure::Kept(disk)))
    }

    /// The disks of the map that the device may be. Its path shows nothing, as drives change paths at a
    /// reboot, and are moved out of dead machines.
    fn suspects<'m>(&self, remains: &Remains, map: &'m Map) -> Vec<&'m Disk> {
        if let Remains::HandedOver(pass) = remains {
            return Vec::from_iter(map.disk(pass.disk));
        }
        let found = self.host.slots.read(|slots| {
            let others = slots.iter().filter(|(path, _)| **path != self.spec.path);
            Vec::from_iter(others.filter_map(|(_, slot)| slot.label))
        });
        let is_missing = |it: &&Disk| {
            (it.presence != Presence::Up || it.node == self.host.id()) && !found.contains(&it.id)
        };
        map.disks().filter(|it| it.opened_at > Epoch(0)).filter(is_missing).collect()
    }

    /// The partitions in which one of those has a seat. Where another disk has taken the seat, it has
    /// copied every object, and so has met any rot.
    fn exposed(&self, remains: &Remains, map: &Map) -> BTreeSet<PartitionId> {
        self.suspects(remains, map).iter().flat_map(|it| it.partitions.iter()).collect()
    }

    /// A disk that could not go through all its keys may have the last good copy of what is damaged on a
    /// member, and its own fault may pass. Known damage counts in any partition, as the map forgets a
    /// lost disk once others have its seats.
    pub(super) async fn keep_while_members_are_damaged(
        &self,
        remains: &Remains,
    ) -> Result<(), OpenFailure> {
        if matches!(remains, Remains::Nothing | Remains::HandedOver(Pass { is_readable: true, .. }))
        {
            return Ok(());
        }
        self.host.update_slot(&self.spec.path, |slot| slot.awaits_members = true);
        let outcome = self.have_members_read(remains).await;
        self.host.update_slot(&self.spec.path, |slot| slot.awaits_members = false);
        outcome
    }

    async fn have_members_read(&self, remains: &Remains) -> Result<(), OpenFailure> {
        let map = self.host.node.map();
        let reports = self.host.reports().await?;
        let reports = reports.iter().flat_map(|(_, report)| &report.disks);
        let damaged = Vec::from_iter(reports.filter(|it| it.damaged > 0).map(|it| it.disk));
        let suspects = Vec::from_iter(self.suspects(remains, &map).iter().map(|it| it.id));
        let (exposed, mut shares) = (self.exposed(remains, &map), BTreeMap::<_, Vec<_>>::new());
        for (id, _) in map.partitions() {
            let is_asked = |member: &DiskId| {
                damaged.contains(member) || (exposed.contains(&id) && !suspects.contains(member))
            };
            for member in live_members(&map, id).into_iter().filter(is_asked) {
                shares.entry(member).or_default().push(id);
            }
        }
        let read = |(member, share)| self.have_share_read(remains, &map, map.seated(member), share);
        stream::iter(shares).map(Ok).try_for_each_concurrent(MEMBERS_AT_ONCE, read).await
    }

    /// Looks for known damage in the whole `share`, and for rot where it is still exposed.
    async fn have_share_read(
        &self,
        remains: &Remains,
        map: &Map,
        member: &Disk,
        share: Vec<PartitionId>,
    ) -> Result<(), OpenFailure> {
        let (disk, partition_count) = (member.id, map.partition_count());
        let slices = Vec::from_iter(share.into_iter().map(|id| (id, Slices::ALL)));
        let mut next = Some(Listing::All(Key::new()));
        while let Some(listing) = next {
            // Before the listing, which then shows what a rebuild that has ended has met.
            let now = self.host.node.map();
            let exposed = self.exposed(remains, &now);
            let list = Question::List { disk, partition_count, slices: slices.clone(), listing };
            let Some(Answer::Entries((mut entries, rest))) = self.host.ask(member.node, list).await
            else {
                return Err(self.unread_on(disk));
            };
            // Clients lose nothing with a claim, and it takes three members to replace a damaged one.
            entries.retain(|(key, _)| !Kind::Claim.is_kind_of(key) && !self.is_given_up(key));
            if let Some((key, _)) = entries.iter().find(|(_, stat)| stat.is_damaged()) {
                return Err(self.damaged_on(disk, key));
            }
            entries.retain(|(key, _)| {
                key::partition(&now, key).is_some_and(|it| exposed.contains(&it))
            });
            let read = |(key, stat)| self.have_object_read(member, key, stat);
            stream::iter(entries).map(Ok).try_for_each_concurrent(OBJECTS_AT_ONCE, read).await?;
            next = rest;
        }
        Ok(())
    }

    async fn have_object_read(
        &self,
        member: &Disk,
        key: Key,
        listed: Stat,
    ) -> Result<(), OpenFailure> {
        let (host, disk) = (self.host, member.id);
        if host.slots.read(|slots| slots[&self.spec.path].is_released()) {
            return Err(self.unread_on(disk));
        }
        let mut next = listed.object.map(|_| 0);
        while let Some(offset) = next {
            match host.ask(member.node, Question::Verify { disk, key: key.clone(), offset }).await {
                Some(Answer::Verified(rest)) => next = rest,
                _ => break,
            }
        }
        if next.is_none() {
            return Ok(());
        }
        // A client may have deleted it since.
        match host.ask(member.node, Question::LookUp { disk, keys: vec![key.clone()] }).await {
            Some(Answer::Stats(now)) => match now.first().copied().flatten() {
                Some(now) if now.is_damaged() => Err(self.damaged_on(disk, &key)),
                Some(now) if now.version == listed.version => Err(self.unread_on(disk)),
                _ => Ok(()),
            },
            _ => Err(self.unread_on(disk)),
        }
    }

    /// Whether the operator has said that this drive's copy of the object of `key` is not wanted.
    pub(in crate::upkeep::disk) fn is_given_up(&self, key: &[u8]) -> bool {
        !self.given_up.is_empty()
            && self.given_up.contains(&name_of_object(&self.host.node.map(), key))
    }

    fn damaged_on(&self, member: DiskId, key: &[u8]) -> OpenFailure {
        let name = name_of_object(&self.host.node.map(), key);
        self.refuse(format_args!(
            "it may have the last good copy of what is damaged on {member}: {name:?}; mend its \
             fault and restart this node, or try again once that is repaired or deleted, or run \
             `replace` with `--give-up` and that name"
        ))
    }

    fn may_be(&self, disk: DiskId) -> OpenFailure {
        self.refuse(format_args!(
            "it may be {disk}, which is missing and may have the last copy of some writes; try \
             again once that disk is back or rebuilt"
        ))
    }

    fn unread_on(&self, member: DiskId) -> OpenFailure {
        self.refuse(format_args!("{member} did not read all its own copies; try again"))
    }

    fn refuse(&self, why: fmt::Arguments) -> OpenFailure {
        let reason = format!("it was not formatted, as {why}, or put a blank drive in its place");
        match self.leave {
            Format::Anything => OpenFailure::Lasting(reason),
            // No operator has asked, so none would ask again.
            _ => OpenFailure::Unreadable(reason),
        }
    }
}
