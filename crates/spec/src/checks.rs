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
    /// This member could answer alone, and lacks a write that was acknowledged or read.
    StaleMember(Disk),
    /// The key is doubted, though at most one disk was lost.
    NeedlessDoubt,
    /// With no further fault, the partition would not become whole.
    NeverWhole,
    /// It would become whole with this member lacking an acknowledged write.
    CopyMissing(Disk),
    /// A disk has forgotten the last copy of an acknowledged write.
    LastCopyErased,
}

/// The three limits of `docs/promises.md`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Limit {
    /// Every disk that flushed a write has lost it, and one of them left no record of that.
    EveryCopyLost,
    /// An operator declared disks lost that had a write, or that are still serving.
    GivenUp,
    /// Two nodes went back to a moment after their last reports, and both lost the newest write.
    TurnedBack,
}

impl World {
    /// The first promise that this state breaks.
    pub fn violation(&self) -> Option<Violation> {
        if !self.register.is_linearizable() {
            return Some(Violation::NotLinearizable);
        }
        if self.past.erased_last_copy {
            return Some(Violation::LastCopyErased);
        }
        if self.current.doubt.is_some() && self.past.losses < 2 {
            return Some(Violation::NeedlessDoubt);
        }
        self.stale_quorum()
            .or_else(|| self.stale_member())
            .or_else(|| self.is_calm().then(|| self.healing_violation())?)
    }

    /// Why nothing is promised in this state.
    pub fn limit(&self) -> Option<Limit> {
        let past = &self.past;
        let is_turned_back = |&disk: &Disk| {
            self[disk].durable < past.acknowledged && past.acknowledged <= self[disk].lost
        };
        if past.declarations > 1 && self.stale.is_some() {
            Some(Limit::GivenUp)
        } else if Disk::ALL.into_iter().filter(is_turned_back).count() > 1 {
            Some(Limit::TurnedBack)
        } else if past.roll_backs == 0 || self.holders().any(|it| !self.current.disk(it).is_lost())
        {
            None
        } else {
            Some(self.holders().next().map_or(Limit::EveryCopyLost, |_| Limit::GivenUp))
        }
    }

    /// The disks that still have the newest write that was acknowledged or read.
    pub(crate) fn holders(&self) -> impl Iterator<Item = Disk> {
        let floor = self.current.floor;
        let holds = move |&disk: &Disk| match self[disk].durable {
            // It has been deleted since, and the tombstone dropped.
            None => self.register.allows(Value::Absent) && self.past.floor_has_risen,
            held => held >= above(floor, self.past.acknowledged),
        };
        Disk::ALL.into_iter().filter(|&disk| !self[disk].destroyed).filter(holds)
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

    /// The same for gets that one member could answer. Every search checks this.
    fn stale_member(&self) -> Option<Violation> {
        let view = &self.current;
        let is_stale = |&disk: &Disk| {
            answer(view, self.report(disk, view)).is_some_and(|it| !self.register.allows(it))
                && view.map.may_answer_alone(view.partition, disk.id())
        };
        self.willing(view).iter().find(is_stale).map(Violation::StaleMember)
    }

    fn readings(&self, view: &View) -> impl Iterator<Item = (Disks, Option<Value>)> {
        let quorums = self.willing(view).subsets().filter(|&disks| view.is_read_quorum(disks));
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
            let spares = healed.spares().filter(|&spare| healed.clone().forget(spare).is_some());
            return (spares.count() >= spares_needed).then_some(Violation::NeverWhole);
        }
        let owed = above(view.floor, healed.past.acknowledged);
        let lacks = |disk| match healed[disk].newest() {
            // A later delete, whose outcome was never known, may have come and gone.
            None if healed.register.allows(Value::Absent) && healed.past.floor_has_risen => false,
            held => held < owed,
        };
        let certain = answer(view, healed.past.acknowledged).is_some();
        view.seats().iter().find(|&disk| certain && lacks(disk)).map(Violation::CopyMissing)
    }
}
