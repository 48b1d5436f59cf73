//! How long the map has shown each disk as silent.
//!
//! Every node counts that, so a new controller need not begin at zero. Only time in which the
//! registry took reports counts, as no disk could have come back otherwise.

use std::collections::BTreeMap;
use std::time::Duration;

use cairn_map::{Disk, DiskId, Epoch, Map, NodeId, Presence};

#[derive(Clone, Default)]
pub(super) struct Absences {
    /// Of the map that was last looked at.
    epoch: Epoch,
    /// By disk and opening.
    disks: BTreeMap<(DiskId, Epoch), (NodeId, Absence)>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Absence {
    pub whole: Duration,
    /// Since its node was last in maintenance.
    pub unplanned: Duration,
}

impl Absences {
    /// Adds `elapsed` for the disks that were silent at the last call, and still are.
    pub fn count(&mut self, map: &Map, elapsed: Duration) {
        for (node, absence) in self.disks.values_mut() {
            absence.whole += elapsed;
            absence.unplanned = match map.maintenance_until_ms(*node) {
                Some(_) => Duration::ZERO,
                None => absence.unplanned + elapsed,
            };
        }
        if std::mem::replace(&mut self.epoch, map.epoch()) != map.epoch() {
            let silent = map.disks().filter(|it| it.presence == Presence::Silent);
            self.disks = silent.map(|it| ((it.id, it.opened_at), (it.node, self.of(it)))).collect();
        }
    }

    pub fn of(&self, disk: &Disk) -> Absence {
        self.disks.get(&(disk.id, disk.opened_at)).map(|it| it.1).unwrap_or_default()
    }
}
