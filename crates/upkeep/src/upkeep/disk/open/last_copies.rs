//! Whether a device that is to be formatted may have the last good copy of anything.

use std::collections::{BTreeMap, BTreeSet};

use cairn_map::{Disk, DiskId, Map};
use cairn_store::{Key, Stat};
use futures::{StreamExt, TryStreamExt, stream};

use super::{DiskOpener, OpenFailure, Remains};
use crate::message::{Answer, Listing, Question, Selection, Slices};
use crate::upkeep::anti_entropy::live_members;
use crate::upkeep::disk::kept::Pass;

/// Few, as the members serve clients meanwhile.
const OBJECTS_AT_ONCE: usize = 4;
const MEMBERS_AT_ONCE: usize = 16;

impl DiskOpener<'_> {
    pub(super) fn keep_if_wanted(&self, remains: &Remains, map: &Map) -> Result<(), OpenFailure> {
        let wanted = match remains {
            Remains::Nothing => None,
            Remains::Unreadable => {
                self.lost_here(map).map(|it| it.id).find(|&it| !map.may_erase(it))
            }
            Remains::HandedOver(pass) => (!pass.frees_the_disk(map)).then_some(pass.disk),
        };
        wanted.map_or(Ok(()), |disk| Err(OpenFailure::Kept(disk)))
    }

    fn lost_here<'m>(&self, map: &'m Map) -> impl Iterator<Item = &'m Disk> {
        map.disks_of(self.host.id()).filter(|it| it.is_lost() && it.path == self.spec.path)
    }

    /// A disk that could not go through all its keys may have the last good copy of what is damaged on a
    /// member, and its own fault may pass. That may be in any partition, as the map forgets a lost
    /// disk once others have its seats.
    pub(super) async fn keep_while_members_are_damaged(
        &self,
        remains: &Remains,
    ) -> Result<(), OpenFailure> {
        if matches!(remains, Remains::Nothing | Remains::HandedOver(Pass { is_readable: true, .. }))
        {
            return Ok(());
        }
        let (reports, map) = (self.host.reports().await?, self.host.node.map());
        let members = BTreeSet::from_iter(map.partitions().flat_map(|it| live_members(&map, it.0)));
        let mut reports = reports.iter().flat_map(|(_, report)| &report.disks);
        if let Some(report) = reports.find(|it| it.damaged > 0 && members.contains(&it.disk)) {
            return Err(damaged_on(report.disk));
        }
        self.host.update_slot(&self.spec.path, |slot| slot.awaits_members = true);
        let outcome = self.have_members_read(&map).await;
        self.host.update_slot(&self.spec.path, |slot| slot.awaits_members = false);
        outcome
    }

    /// A report knows nothing of rot that nobody has met. Where another disk has taken the seat, it has
    /// copied every object, and so has met any.
    async fn have_members_read(&self, map: &Map) -> Result<(), OpenFailure> {
        let mut shares = BTreeMap::<_, Selection>::new();
        for id in BTreeSet::from_iter(self.lost_here(map).flat_map(|it| it.partitions.iter())) {
            for member in live_members(map, id) {
                shares.entry(member).or_default().push((id, Slices::ALL));
            }
        }
        let read = |(member, slices)| self.have_share_read(map, map.seated(member), slices);
        stream::iter(shares).map(Ok).try_for_each_concurrent(MEMBERS_AT_ONCE, read).await
    }

    async fn have_share_read(
        &self,
        map: &Map,
        member: &Disk,
        slices: Selection,
    ) -> Result<(), OpenFailure> {
        let (disk, partition_count) = (member.id, map.partition_count());
        let mut next = Some(Listing::All(Key::new()));
        while let Some(listing) = next {
            let list = Question::List { disk, partition_count, slices: slices.clone(), listing };
            let Some(Answer::Entries((entries, rest))) = self.host.ask(member.node, list).await
            else {
                return Err(unread_on(disk));
            };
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
            return Err(unread_on(disk));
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
        match host.ask(member.node, Question::LookUp { disk, keys: vec![key] }).await {
            Some(Answer::Stats(now)) => match now.first().copied().flatten() {
                Some(now) if now.is_damaged() => Err(damaged_on(disk)),
                Some(now) if now.version == listed.version => Err(unread_on(disk)),
                _ => Ok(()),
            },
            _ => Err(unread_on(disk)),
        }
    }
}

fn damaged_on(member: DiskId) -> OpenFailure {
    OpenFailure::Lasting(format!(
        "it was not formatted, as it may have the last good copy of what is damaged on {member}; \
         mend its fault and restart this node, or try again once those objects are repaired or \
         deleted, or put a blank drive in its place"
    ))
}

fn unread_on(member: DiskId) -> OpenFailure {
    OpenFailure::Lasting(format!(
        "it was not formatted, as {member} did not read all its own copies; try again, or put a new \
         drive in its place"
    ))
}
