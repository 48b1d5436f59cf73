//! Read repair of a whole page's tombstones, on disks that are catching up.
//!
//! A listing may pass a tombstone only once each member has it or is on record as behind, and a disk
//! that catches up is not. Each is told to copy it, as in a get, but all at once.

use cairn_map::{DiskId, Rule};
use cairn_store::Key;
use futures::StreamExt;

use super::{QuorumScan, is_stale};
use crate::Registers;
use crate::coordinator::tally::version;
use crate::counters::Event;
use crate::message::{Op, Refusal, Reply};
use crate::node::Tagged;
use crate::route::Route;

/// Enough to share a flush, and too few to crowd other requests out.
const AT_ONCE: usize = 256;
/// To read more keys than this singly takes longer than another scan.
const WORTH_A_SCAN: usize = 16;

impl QuorumScan {
    /// It ends at the first trouble, and leaves the remaining keys to be read singly.
    pub(super) async fn repair_tombstones(&mut self, coordinator: &Registers) -> Option<()> {
        let (node, map) = (&coordinator.node, self.first.map.clone());
        let has_stale_disk = self.first.pages.keys().any(|&disk| is_stale(map.seated(disk)));
        (has_stale_disk && map.obeys(Rule::WriteBackTombstones)).then_some(())?;
        let mut keys = self.sightings().into_iter().map(|(key, _)| key);
        loop {
            let pulls = keys.by_ref().filter_map(|key| self.pull(coordinator, key));
            let pulls = Some(Vec::from_iter(pulls.take(AT_ONCE))).filter(|it| !it.is_empty())?;
            tracing::debug!(path = "tombstones-repaired-in-bulk");
            node.counters.add(Event::ReadRepair, pulls.len() as u64);
            let answers = node.call_all(pulls).collect::<Vec<_>>();
            let answers = node.env.runtime.within(node.config.behind_after, answers).await?;
            let mut fenced = answers.iter().filter_map(|(_, answer)| match answer {
                Err(Refusal::Stale(epoch)) => Some(*epoch),
                _ => None,
            });
            self.repair_cut_by = fenced.nth(WORTH_A_SCAN);
            for (copy, answer) in answers {
                let Ok(Reply::Stat(Some(stat))) = answer else { return None };
                let (key, disk) = copy;
                self.repaired.insert(key, (disk, stat));
            }
        }
    }

    /// What would settle `key`, if a quorum has its tombstone and a stale disk has shown that it has not.
    fn pull(&self, coordinator: &Registers, key: Key) -> Option<Tagged<(Key, DiskId)>> {
        let route = Route::of(&self.first.map, &key)?;
        let tally = self.tally(&route, &key);
        let least = tally.unanimous_least().or_else(|| tally.least(&route))?;
        let tombstone = least.filter(|it| it.object.is_none() && tally.is_held(&route, &least))?;
        let seat = tally.lacking(&route, &least).find(|&seat| tally.has_answered(seat))?;
        let source = route.seats().find(|&it| version(&tally.holding(it)) == version(&least))?;
        let (member, from) = (&route.disks[seat], route.disks[source].disk);
        // Any other has probably only skipped the key, as one of a common prefix.
        let is_wanted = is_stale(self.first.map.seated(member.disk))
            && !self.disturbed.contains(&route.partition)
            && self.settle(coordinator, &key).is_none();
        let op = Op::Pull { key: key.clone(), version: tombstone.version, from };
        let (to, target) = (member.node, route.target(seat));
        is_wanted.then_some(Tagged { tag: (key, member.disk), to, target, op })
    }
}
