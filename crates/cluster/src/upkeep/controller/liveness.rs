//! Telling from the nodes' reports which disks are there.
//!
//! Only the controller listens, so the cost grows in line with the cluster, and no node ever
//! watches another.

use std::collections::BTreeMap;
use std::time::Duration;

use cairn_map::placement::Obstacles;
use cairn_map::registry::Report;
use cairn_map::{Change, Disk, DiskId, Epoch, Map, NodeId, Presence};

use crate::{Instant, NodeReport, Upkeep};

#[derive(Default)]
pub(super) struct Liveness {
    /// How long this controller has been listening. It stands still while the registry is down or
    /// this process is paused: nobody could have been heard, so nobody has been silent.
    listened: Duration,
    last_poll: Option<Instant>,
    nodes: BTreeMap<NodeId, Heard>,
    /// When each opening was first seen in the map, which is as good as a report.
    openings: BTreeMap<DiskId, (Epoch, Duration)>,
    /// When each disk was last seen to be up in the map.
    up: BTreeMap<DiskId, Duration>,
    /// When each disk was last reported as serving.
    serving: BTreeMap<DiskId, (Epoch, Duration)>,
}

struct Heard {
    revision: u64,
    report: NodeReport,
}

impl Liveness {
    pub fn hear(&mut self, reports: Vec<Report>, now: Instant, upkeep: &Upkeep) {
        let elapsed = self.last_poll.replace(now).map_or(Duration::ZERO, |last| now - last);
        self.listened += elapsed.min(upkeep.report_every * 2);
        let earlier = std::mem::take(&mut self.nodes);
        for Report { node, revision, body } in reports {
            let Some(report) = NodeReport::decode(&body) else { continue };
            // A report that was there when this controller began may be of any age.
            if earlier.get(&node).is_some_and(|heard| heard.revision != revision) {
                for disk in report.disks.iter().filter(|disk| disk.serving) {
                    self.serving.insert(disk.disk, (disk.opened_at, self.listened));
                }
            }
            self.nodes.insert(node, Heard { revision, report });
        }
    }

    pub fn reports(&self) -> impl Iterator<Item = &NodeReport> {
        self.nodes.values().map(|heard| &heard.report)
    }

    pub fn obstacles(&self) -> Obstacles {
        let mut obstacles = Obstacles::default();
        for (&node, Heard { report, .. }) in &self.nodes {
            obstacles.severed.extend(report.severed.iter().map(|&peer| (node, peer)));
            obstacles.full.extend(report.disks.iter().filter(|it| it.lacks_room).map(|it| it.disk));
        }
        obstacles
    }

    /// The changes that would make the map agree with what has been heard.
    pub fn verdicts(&mut self, map: &Map, upkeep: &Upkeep) -> Vec<Change> {
        self.openings.retain(|&disk, _| map.disk(disk).is_some());
        self.up.retain(|&disk, _| map.disk(disk).is_some());
        self.serving.retain(|&disk, _| map.disk(disk).is_some());
        let verdict = |disk: &Disk| {
            let presence = self.presence(disk, upkeep);
            let change = Change::SetPresence { disk: disk.id, opened_at: disk.opened_at, presence };
            (presence != disk.presence).then_some(change)
        };
        map.disks().filter(|disk| !disk.is_lost()).filter_map(verdict).collect()
    }

    fn presence(&mut self, disk: &Disk, upkeep: &Upkeep) -> Presence {
        let opening = self.openings.entry(disk.id).or_insert((disk.opened_at, self.listened));
        if opening.0 != disk.opened_at {
            *opening = (disk.opened_at, self.listened);
        }
        let heard =
            self.serving.get(&disk.id).filter(|(opened_at, _)| *opened_at == disk.opened_at);
        let heard_at = heard.map(|&(_, at)| at);
        let silence = self.listened - heard_at.unwrap_or_default().max(opening.1);
        let report = self.nodes.get(&disk.node).and_then(|heard| heard.report.disk(disk.id));
        let failed = report.is_some_and(|it| it.failed && it.opened_at == disk.opened_at);
        if disk.presence == Presence::Up {
            self.up.insert(disk.id, self.listened);
        }
        // What was heard before an operator or its own node gave it up is no reason to undo that.
        let returned = heard_at == Some(self.listened) && heard_at > self.up.get(&disk.id).copied();
        match disk.presence {
            _ if failed || silence >= upkeep.rebuild_after => Presence::GivenUp,
            _ if returned && disk.stopped.is_none() => Presence::Up,
            Presence::Up if silence >= upkeep.silent_after => Presence::Silent,
            unchanged => unchanged,
        }
    }
}
