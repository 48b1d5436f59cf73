//! How long the map has shown each disk as silent.
//!
//! Every node counts that, so a new controller need not begin at zero. Only time in which the
//! registry took reports counts, as no disk could have come back otherwise. The count is in memory, so
//! a controller takes the longest that any of a few peers has.

use std::collections::BTreeMap;
use std::time::Duration;

use cairn_map::{Disk, DiskId, Epoch, Map, NodeId, Presence};

use crate::message::Absence;

/// How long the map has shown each silent disk as silent.
#[derive(Clone, Default)]
pub struct Absences {
    /// Of the map that was last looked at.
    epoch: Epoch,
    /// By disk and opening.
    disks: BTreeMap<(DiskId, Epoch), Silence>,
}

#[derive(Clone, Copy)]
struct Silence {
    node: NodeId,
    /// The epoch in which its count began.
    seen_at: Epoch,
    absence: Absence,
}

impl Absences {
    /// Adds `elapsed` for the disks that were silent at the last call, and still are.
    pub fn count(&mut self, map: &Map, elapsed: Duration) {
        for Silence { node, absence, .. } in self.disks.values_mut() {
            absence.whole += elapsed;
            absence.unplanned = match map.maintenance_until_ms(*node) {
                Some(_) => Duration::ZERO,
                None => absence.unplanned + elapsed,
            };
        }
        if std::mem::replace(&mut self.epoch, map.epoch()) != map.epoch() {
            let silent = map.disks().filter(|it| it.presence == Presence::Silent);
            let entry = |disk: &Disk| {
                let opening = (disk.id, disk.opened_at);
                let new =
                    Silence { node: disk.node, seen_at: map.epoch(), absence: Absence::default() };
                (opening, self.disks.get(&opening).copied().unwrap_or(new))
            };
            self.disks = silent.map(entry).collect();
        }
    }

    /// Ends the count of each disk that is not silent in `map`. It must be shown every map, or two
    /// silences would be added up.
    pub fn follow(&mut self, map: &Map) {
        self.disks
            .retain(|&(id, _), _| map.disk(id).is_some_and(|it| it.presence == Presence::Silent));
    }

    /// Drops from this copy the counts that have begun anew in the `present` ones.
    pub fn forget_ended(&mut self, present: &Self) {
        self.disks
            .retain(|key, it| present.disks.get(key).is_none_or(|now| now.seen_at == it.seen_at));
    }

    /// Whether no disk is silent.
    pub fn is_empty(&self) -> bool {
        self.disks.is_empty()
    }

    /// By disk and opening.
    pub fn list(&self) -> Vec<((DiskId, Epoch), Absence)> {
        self.disks.iter().map(|(&opening, it)| (opening, it.absence)).collect()
    }

    /// Takes the longer counts from a peer's [list](Self::list), which has counted for so much `longer`.
    pub fn merge(&mut self, theirs: Vec<((DiskId, Epoch), Absence)>, longer: Duration) {
        for (opening, theirs) in theirs {
            if let Some(Silence { absence: ours, .. }) = self.disks.get_mut(&opening) {
                ours.whole = ours.whole.max(theirs.whole.saturating_sub(longer));
                ours.unplanned = ours.unplanned.max(theirs.unplanned.saturating_sub(longer));
            }
        }
    }

    /// That of the present opening of `disk`.
    pub fn of(&self, disk: &Disk) -> Absence {
        self.disks.get(&(disk.id, disk.opened_at)).map(|it| it.absence).unwrap_or_default()
    }
}
