//! Listing the partitions that have no quorum from [one member](crate::coordinator::alone) each.

use std::collections::BTreeSet;

use cairn_map::{DiskId, Member};
use cairn_store::Key;
use futures::future::try_join_all;

use super::Pass;
use crate::coordinator::alone::{self, LoneMembers};
use crate::message::{Refusal, Scan};
use crate::{Registers, key};

/// The members whose pages stand without a quorum.
#[derive(Default)]
pub struct Confirmed {
    pub members: LoneMembers,
    /// The keys that they have listed, of which that is not known to be committed.
    pub unsettled: BTreeSet<Key>,
}

impl Pass {
    /// For each partition without a quorum, a member that has given a page and may answer alone.
    pub fn lone_members(&self, scan: &Scan) -> Option<LoneMembers> {
        alone::is_allowed(&self.map, &scan.range.start).then_some(())?;
        let disks = self.disks().into_iter().map(|disk| self.map.seated(disk));
        let lone_member = |id| {
            let will_do = |it: &Member| {
                self.pages.contains_key(&it.disk) && self.map.may_answer_alone(id, it.disk)
            };
            Some((id, self.map.members(id)?.disks.into_iter().find(will_do)?.disk))
        };
        let short = disks.flat_map(|disk| self.lacking_votes_of(disk).iter());
        short.filter(|&id| !self.has_quorum(id)).map(lone_member).collect()
    }

    /// It borrows nothing of the pass, which goes on gathering pages meanwhile.
    pub(super) fn confirm_alone<'a>(
        &self,
        coordinator: &'a Registers,
        members: LoneMembers,
    ) -> impl Future<Output = Result<Confirmed, Refusal>> + use<'a> {
        let listed = |disk: DiskId| {
            let is_its =
                |key| key::partition(&self.map, key).and_then(|id| members.get(&id)) == Some(&disk);
            let entries = self.pages[&disk].entries.iter().filter(|(key, _)| is_its(key));
            (disk, Vec::from_iter(entries.map(|(key, stat)| (key.clone(), stat.version))))
        };
        let disks = BTreeSet::from_iter(members.values().copied());
        let (listed, map) = (Vec::from_iter(disks.into_iter().map(listed)), self.map.clone());
        async move {
            let asked = listed.iter().map(|(disk, it)| coordinator.are_committed(&map, *disk, it));
            let verdicts = try_join_all(Vec::from_iter(asked)).await?.concat();
            coordinator.confirm_alone(&map, &members).await?;
            let entries = listed.into_iter().flat_map(|(_, entries)| entries).zip(verdicts);
            let unsettled = entries.filter(|(_, is_committed)| !is_committed);
            Ok(Confirmed { members, unsettled: unsettled.map(|((key, _), _)| key).collect() })
        }
    }
}
