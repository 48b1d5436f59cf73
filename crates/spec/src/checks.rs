//! What must hold in every state, and the states in which nothing is promised.

use cairn_map::Presence;

use crate::client::answer;
use crate::disk::above;
use crate::view::View;
use crate::{Disk, Disks, Value, World};

/// More than healing ever takes. If it does take more, it is going in circles.
const MAX_HEALING_STEPS: usize = 100;

/// A broken promise.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Violation {
    /// The requests that have ended fit no single register.
    NotLinearizable,
    /// A get that ran now, and asked these disks, would return a value that it may not.
    StaleQuorum(Disks, Value),
    /// The key is doubted, though at most one disk was lost.
    NeedlessDoubt,
    /// With no further fault, the partition would not become whole.
    NeverWhole,
    /// It would become whole with this member lacking an acknowledged write.
    CopyMissing(Disk),
}

/// A run of bad luck that the documented promises do not cover.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Limit {
    /// A write that was read, but never acknowledged, has lost both its copies.
    UnacknowledgedWriteLost,
    /// A disk lost flushed writes unnoticed, and neither peer could be made to vouch for them.
    RollBackUnnoticed,
    /// Two disks that were declared lost are still serving.
    TwoFalseLosses,
}

impl World {
    /// The first promise that this state breaks.
    pub fn violation(&self) -> Option<Violation> {
        if !self.register.is_linearizable() {
            return Some(Violation::NotLinearizable);
        }
        if self.current.doubt.is_some() && self.past.losses < 2 {
            return Some(Violation::NeedlessDoubt);
        }
        self.stale_quorum().or_else(|| self.is_calm().then(|| self.healing_violation())?)
    }

    /// Why nothing is promised in this state.
    pub fn limit(&self) -> Option<Limit> {
        let past = &self.past;
        let unvouched = past.merged_with_behind || past.crashed || past.glimpsed.is_some();
        if past.glimpsed.is_some() && past.losses > 1 {
            Some(Limit::UnacknowledgedWriteLost)
        } else if past.roll_backs > 1 || (past.merged && unvouched) {
            Some(Limit::RollBackUnnoticed)
        } else {
            (past.declarations > 1).then_some(Limit::TwoFalseLosses)
        }
    }

    /// What the gets that could run now, under the current map, would return. `None` is an error.
    pub fn readable(&self) -> Vec<Option<Value>> {
        let mut values: Vec<_> = self.readings(&self.current).map(|(_, value)| value).collect();
        values.sort_unstable();
        values.dedup();
        values
    }

    /// The state that the cluster reaches if there are no more requests and no more faults.
    pub fn healed(&self) -> Self {
        let mut world = self.clone();
        for _ in 0..MAX_HEALING_STEPS {
            let mut actions = Vec::new();
            world.repair_actions(1, &mut actions);
            let Some(next) = actions.into_iter().find_map(|action| world.after(action)) else {
                break;
            };
            world = next;
        }
        world
    }

    /// Trying every get that could run now finds most stale reads with one request fewer.
    fn stale_quorum(&self) -> Option<Violation> {
        let readings =
            self.stale.iter().chain([&self.current]).flat_map(|view| self.readings(view));
        let mut values = readings.filter_map(|(disks, value)| Some((disks, value?)));
        let (disks, value) = values.find(|&(_, value)| !self.register.allows(value))?;
        Some(Violation::StaleQuorum(disks, value))
    }

    fn readings(&self, view: &View) -> impl Iterator<Item = (Disks, Option<Value>)> {
        let quorums = self.willing(view).subsets().filter(|&disks| view.can_vouch(disks));
        let newest = |disks: Disks| disks.iter().filter_map(|disk| self.report(disk, view)).max();
        quorums.map(move |disks| (disks, answer(view, newest(disks))))
    }

    /// Healing is tried only from states with nothing under way, as it is the costliest check.
    fn is_calm(&self) -> bool {
        !(0..self.clients.len()).any(|client| self.is_under_way(client))
            && self.running_rounds().next().is_none()
    }

    fn healing_violation(&self) -> Option<Violation> {
        let healed = self.healed();
        let view = &healed.current;
        let sound = |disk| {
            let disk = view.disk(disk);
            disk.presence == Presence::Up && disk.is_unmarked(view.partition)
        };
        let settled = view.doubt.is_some() || view.floor == view.entry.seal;
        if !view.seats().iter().all(sound) || view.entry.moving.is_some() || !settled {
            // A model with so few disks can run out of them.
            let spares_needed =
                view.seats().iter().filter(|&seat| view.disk(seat).is_gone()).count();
            return (healed.spares().count() >= spares_needed).then_some(Violation::NeverWhole);
        }
        let owed = above(view.floor, healed.past.acknowledged);
        let lacks = |disk| match healed[disk].newest() {
            // A later delete, whose outcome was never known, may have come and gone.
            None if healed.register.allows(Value::Absent) && view.floor.0 > 0 => false,
            held => held < owed,
        };
        let certain = answer(view, healed.past.acknowledged).is_some();
        view.seats().iter().find(|&disk| certain && lacks(disk)).map(Violation::CopyMissing)
    }
}
