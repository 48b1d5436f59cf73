//! Telling from the nodes' reports which disks are there.
//!
//! Only the controller listens, so the cost grows in line with the cluster, and no node ever
//! watches another.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cairn_map::placement::Obstacles;
use cairn_map::registry::Report;
use cairn_map::{Change, Disk, DiskId, Epoch, Map, NodeId, Presence};

use crate::follower::Absences;
use crate::message::Absence;
use crate::{DiskReport, Instant, NodeReport, Upkeep};

#[derive(Default)]
pub struct Liveness {
    /// How long this controller has been listening. It stands still while the registry takes no reports or
    /// this process is paused: nobody could have been heard, so nobody has been silent.
    listened: Duration,
    last_poll: Option<Instant>,
    nodes: BTreeMap<NodeId, Heard>,
    /// The nodes that reach the registry, and few of their peers.
    cut_off: BTreeSet<NodeId>,
    /// Until when each disk's silence does not count: its opening was first seen in the map then, or
    /// most nodes were unable to work.
    excused: BTreeMap<DiskId, (Epoch, Duration)>,
    /// When each disk was last seen to be up in the map.
    up: BTreeMap<DiskId, Duration>,
    /// When each disk was last reported as working.
    serving: BTreeMap<DiskId, (Epoch, Duration)>,
    /// When each node was last away or cut off during a maintenance. Its disks' silence until then is
    /// planned. One that does not work while the node does is given up as usual.
    planned_absence: BTreeMap<NodeId, Duration>,
    /// How long disks had been silent when this controller began.
    earlier: Absences,
    /// The disks that have been silent for `rebuild_after`, planned or not.
    long_absent: BTreeSet<DiskId>,
}

struct Heard {
    revision: u64,
    /// When it was new. A report that was there when this controller began may be of any age.
    at: Option<Duration>,
    report: NodeReport,
}

impl Liveness {
    pub fn new(earlier: Absences) -> Self {
        Self { earlier, ..Self::default() }
    }

    pub fn began_after_a_silence(&self) -> bool {
        !self.earlier.is_empty()
    }

    /// This node may have been elected while its map was old.
    pub fn forget_ended_absences(&mut self, present: &Absences) {
        self.earlier.forget_ended(present);
    }

    pub fn hear_of_absences(&mut self, theirs: Vec<((DiskId, Epoch), Absence)>) {
        self.earlier.merge(theirs, self.listened);
    }

    pub fn hear(&mut self, reports: Vec<Report>, now: Instant, upkeep: &Upkeep) {
        let elapsed = self.last_poll.replace(now).map_or(Duration::ZERO, |last| now - last);
        let earlier = std::mem::take(&mut self.nodes);
        let is_new = |it: &Report| earlier.get(&it.node).is_some_and(|e| e.revision != it.revision);
        // A registry that can be read but not written is as good as down.
        if reports.iter().any(is_new) {
            self.listened += elapsed.min(upkeep.report_every * 2);
        }
        let mut news = Vec::new();
        for raw in &reports {
            let Some(report) = NodeReport::decode(&raw.body) else { continue };
            let before = earlier.get(&raw.node).and_then(|heard| heard.at);
            let at = if is_new(raw) { Some(self.listened) } else { before };
            news.extend(is_new(raw).then_some(raw.node));
            self.nodes.insert(raw.node, Heard { revision: raw.revision, at, report });
        }

        self.cut_off = self.find_cut_off(upkeep);
        let is_well = |&(node, report): &(_, &NodeReport)| {
            report.disks.iter().any(|disk| self.works(node, report, disk))
        };
        let most_are_well =
            self.storing(upkeep).filter(is_well).count() * 2 > self.storing(upkeep).count();
        for node in news {
            let report = &self.nodes[&node].report;
            for disk in report.disks.iter().filter(|disk| disk.serving) {
                if self.works(node, report, disk) {
                    self.serving.insert(disk.disk, (disk.opened_at, self.listened));
                } else if !most_are_well {
                    // There is nowhere better for its partitions, and the cause is likely to be shared.
                    self.excused.insert(disk.disk, (disk.opened_at, self.listened));
                }
            }
        }
    }

    /// Whether a disk can do its work. One that cannot counts as unheard, just as a dead one.
    fn works(&self, node: NodeId, report: &NodeReport, disk: &DiskReport) -> bool {
        disk.serving && !disk.unfit && !report.cannot_save && !self.cut_off.contains(&node)
    }

    fn is_recent(&self, heard: &Heard, upkeep: &Upkeep) -> bool {
        heard.at.is_some_and(|at| self.listened - at < upkeep.silent_after)
    }

    /// The nodes that report.
    pub fn reporting(&self, upkeep: &Upkeep) -> impl Iterator<Item = (NodeId, &NodeReport)> {
        let recent = self.nodes.iter().filter(|(_, heard)| self.is_recent(heard, upkeep));
        recent.map(|(&node, heard)| (node, &heard.report))
    }

    /// Those of them that have a disk open.
    fn storing(&self, upkeep: &Upkeep) -> impl Iterator<Item = (NodeId, &NodeReport)> {
        self.reporting(upkeep).filter(|(_, report)| report.disks.iter().any(|disk| disk.serving))
    }

    /// Those of them that are severed from most of the others, whichever side has noticed.
    fn find_cut_off(&self, upkeep: &Upkeep) -> BTreeSet<NodeId> {
        let mut severed: BTreeMap<_, _> =
            self.storing(upkeep).map(|(node, _)| (node, BTreeSet::new())).collect();
        for (node, report) in self.storing(upkeep) {
            for &peer in &report.severed {
                let Some(theirs) = severed.get_mut(&peer) else { continue };
                theirs.insert(node);
                severed.entry(node).or_default().insert(peer);
            }
        }
        let others = severed.len().saturating_sub(1);
        severed.into_iter().filter(|(_, peers)| peers.len() * 2 > others).map(|it| it.0).collect()
    }

    /// Whether enough nodes are there, and can make a vow, for a change of shape to be ratified.
    pub fn has_majority(&self, map: &Map, upkeep: &Upkeep) -> bool {
        // Until a new controller has listened for long enough, the map knows better.
        let passes_for_up = |node| {
            self.listened < upkeep.silent_after
                && map.disks_of(node).all(|it| it.is_lost() || it.presence == Presence::Up)
        };
        map.is_majority(|node| match self.nodes.get(&node) {
            Some(heard) if heard.report.cannot_save || heard.report.trust.waits() => false,
            Some(heard) if self.is_recent(heard, upkeep) => true,
            _ => passes_for_up(node),
        })
    }

    pub fn reports(&self) -> impl Iterator<Item = &NodeReport> {
        self.nodes.values().map(|heard| &heard.report)
    }

    /// The disks that are open, and hang or have left their paths.
    pub fn unfit(&self, upkeep: &Upkeep) -> impl Iterator<Item = DiskId> {
        let disks = self.storing(upkeep).flat_map(|(_, report)| &report.disks);
        disks.filter(|it| it.serving && it.unfit).map(|it| it.disk)
    }

    pub fn obstacles(&self) -> Obstacles {
        let mut obstacles =
            Obstacles { long_absent: self.long_absent.clone(), ..Obstacles::default() };
        for (&node, Heard { report, .. }) in &self.nodes {
            obstacles.severed.extend(report.severed.iter().map(|&peer| (node, peer)));
            obstacles.full.extend(report.disks.iter().filter(|it| it.lacks_room).map(|it| it.disk));
            // Rounded up, or a move would be started that its disk then refuses.
            let percent = |it: &DiskReport| {
                (it.disk, (it.used_bytes * 100).div_ceil(it.capacity_bytes.max(1)))
            };
            obstacles.fill_percent.extend(report.disks.iter().map(percent));
        }
        obstacles
    }

    /// The changes that would make the map agree with what has been heard.
    pub fn verdicts(&mut self, map: &Map, upkeep: &Upkeep) -> Vec<Change> {
        self.excused.retain(|&disk, _| map.disk(disk).is_some());
        self.up.retain(|&disk, _| map.disk(disk).is_some());
        self.serving.retain(|&disk, _| map.disk(disk).is_some());
        self.long_absent.clear();
        self.note_planned_absences(map, upkeep);
        let verdict = |disk: &Disk| {
            let presence = self.presence(disk, upkeep);
            let change = Change::SetPresence { disk: disk.id, opened_at: disk.opened_at, presence };
            (presence != disk.presence).then_some(change)
        };
        map.disks().filter(|disk| !disk.is_lost()).filter_map(verdict).collect()
    }

    fn note_planned_absences(&mut self, map: &Map, upkeep: &Upkeep) {
        let mut absences = std::mem::take(&mut self.planned_absence);
        let is_present = |node| self.is_present(node, upkeep);
        // A node that is back when its maintenance ends still has time to open its disks.
        absences.retain(|&node, _| is_present(node));
        let away = map.maintenance().filter(|&(node, _)| !is_present(node));
        absences.extend(away.map(|(node, _)| (node, self.listened)));
        self.planned_absence = absences;
    }

    fn is_present(&self, node: NodeId, upkeep: &Upkeep) -> bool {
        let reports = self.nodes.get(&node).is_some_and(|heard| self.is_recent(heard, upkeep));
        reports && !self.cut_off.contains(&node)
    }

    /// What to add to the `silence` of a disk for the time before this controller. It must first have
    /// had a chance to hear the disk itself.
    fn earlier_silence(&self, disk: &Disk, silence: Duration, upkeep: &Upkeep) -> Duration {
        if silence < self.listened.max(upkeep.silent_after) {
            return Duration::ZERO;
        }
        let Absence { whole, unplanned } = self.earlier.of(disk);
        if self.is_present(disk.node, upkeep) { unplanned } else { whole }
    }

    /// How long `disk` is waited for. A drained one needs no rebuild, and until it is given up, a node
    /// that runs without it counts as away.
    fn patience(&self, disk: &Disk, upkeep: &Upkeep) -> Duration {
        let is_drained = disk.draining && disk.partitions.is_empty() && disk.leftover.is_empty();
        let runs = |node| self.is_present(node, upkeep) && self.nodes[&node].report.started;
        if is_drained && runs(disk.node) {
            upkeep.rebuild_after.min(upkeep.silent_after)
        } else {
            upkeep.rebuild_after
        }
    }

    fn presence(&mut self, disk: &Disk, upkeep: &Upkeep) -> Presence {
        let excused = self.excused.entry(disk.id).or_insert((disk.opened_at, self.listened));
        if excused.0 != disk.opened_at {
            *excused = (disk.opened_at, self.listened);
        }
        let heard =
            self.serving.get(&disk.id).filter(|(opened_at, _)| *opened_at == disk.opened_at);
        let heard_at = heard.map(|&(_, at)| at);
        let silence = self.listened - heard_at.unwrap_or_default().max(excused.1);
        let report = self.nodes.get(&disk.node).and_then(|heard| heard.report.disk(disk.id));
        let failed = report.is_some_and(|it| it.failed && it.opened_at == disk.opened_at);
        if disk.presence == Presence::Up {
            self.up.insert(disk.id, self.listened);
        }
        // What was heard before an operator or its own node gave it up is no reason to undo that.
        // Nor is the next report to be read, as that may have been written before.
        let is_given_up = disk.presence == Presence::GivenUp;
        let delay = if is_given_up { upkeep.report_every * 2 } else { Duration::ZERO };
        let news_after = self.up.get(&disk.id).map(|&up| up + delay);
        let returned = heard_at == Some(self.listened) && heard_at > news_after;
        let absence = silence + self.earlier_silence(disk, silence, upkeep);
        if absence >= upkeep.rebuild_after {
            self.long_absent.insert(disk.id);
        }
        let planned_until = self.planned_absence.get(&disk.node);
        let unplanned_silence =
            planned_until.map_or(absence, |&it| absence.min(self.listened - it));
        match disk.presence {
            _ if failed || unplanned_silence >= self.patience(disk, upkeep) => Presence::GivenUp,
            _ if returned && disk.stopped.is_none() => Presence::Up,
            Presence::Up if silence >= upkeep.silent_after => Presence::Silent,
            unchanged => unchanged,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The planner would take the second to have 1% left below the 95% at which it refuses a move.
    #[test]
    fn the_fill_of_a_disk_is_rounded_up() {
        let disk = |(id, used_bytes)| DiskReport {
            disk: DiskId(id),
            used_bytes,
            capacity_bytes: 10_000,
            ..DiskReport::default()
        };
        let disks = [(1, 9400), (2, 9401), (3, 9499)].map(disk).into();
        let report = NodeReport { disks, ..NodeReport::default() };
        let mut liveness = Liveness::default();
        liveness.nodes.insert(NodeId(1), Heard { revision: 1, at: None, report });
        assert_eq!(Vec::from_iter(liveness.obstacles().fill_percent.into_values()), [94, 95, 95]);
    }
}
