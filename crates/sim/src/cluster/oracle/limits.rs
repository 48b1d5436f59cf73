//! The three limits of the promises: the only ways in which a wrong answer is let pass.
//!
//! Once a write has been acknowledged or read, Cairn must never answer as if it had not happened.
//! [`Limits::lapse`] says from which moment that promise no longer holds for one write, going by what
//! the drives held then. A read that asks for "possibly stale" is not in the history at all.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::time::Duration;

use cairn_cluster::{Operation, key};
use cairn_map::{Change, Loss};
use cairn_store::{Key, Version};

use super::Excuse;
use super::copies::{Copies, State, Timeline, UNSEEN};
use crate::cluster::machinery::{Drive, Revision, executor, trace};
use crate::cluster::{Machine, World};

/// A command of an operator's.
pub struct Order {
    /// When it was given.
    pub at: Duration,
    /// What it was.
    pub operation: Operation,
    /// The drives that some node could not have read just then, or since when that was so.
    pub out_of_reach: Vec<(Duration, Drive)>,
}

impl Order {
    /// Whether `drive` had been out of its reach by `time`.
    pub fn has_missed(&self, drive: &Drive, time: Duration) -> bool {
        self.out_of_reach.iter().any(|(since, it)| it == drive && *since <= time)
    }
}

/// Judges the writes of one key.
pub(super) struct Limits<'a> {
    world: &'a World,
    key: &'a Key,
    pub copies: Copies,
    with_twins: OnceCell<Copies>,
    /// The few that lose a disk or accept a survivor. They are gone through at every moment.
    revisions: Vec<Revision>,
}

/// A write that a client has been told of.
#[derive(Clone, Copy)]
pub(super) struct Write {
    pub version: Version,
    /// No drive had it before.
    pub began: Duration,
    /// When it was acknowledged or read.
    pub told: Duration,
}

impl<'a> Limits<'a> {
    pub fn of(world: &'a World, key: &'a Key) -> Self {
        let matters =
            |it: &Change| matches!(it, Change::LoseDisk { .. } | Change::AcceptSurvivor { .. });
        let mut revisions = world.registry.revisions();
        revisions.retain(|it| it.changes.iter().any(matters));
        Self { world, key, copies: Copies::of(world, key), with_twins: OnceCell::new(), revisions }
    }

    /// The copies that an answer can have rested on, if it was asked for at `asked` and given at `time`,
    /// and the highest version that it can have shown. Where two drives may hide theirs, the twins tell.
    pub fn copies_behind(&self, asked: Duration, time: Duration) -> (&Copies, Option<Version>) {
        let highest = self.copies.highest_on_two_during(asked, time);
        if highest != Some(UNSEEN) {
            return (&self.copies, highest);
        }
        trace::count("answers that were traced through twins");
        let copies = self.with_twins.get_or_init(|| self.copies.with_twins(self.key));
        (copies, copies.highest_seen_on_two(time))
    }

    /// The same, for a write that came back after any survivor that was accepted before `time`.
    pub fn since(&self, time: Duration) -> Self {
        let accepts = |it: &Change| matches!(it, Change::AcceptSurvivor { .. });
        let mut since = Self::of(self.world, self.key);
        since.revisions.retain(|it| it.at >= time || !it.changes.iter().any(accepts));
        since
    }

    /// Whether every quorum had `write` when it was told. During a move that takes two of the previous
    /// members, and two of the next.
    pub fn is_back(&self, write: Write) -> bool {
        let map = self.world.registry.map_at(write.told);
        let holders = self.holders(write, write.told).filter_map(|it| it.at(write.told).disk);
        let holders = Vec::from_iter(holders.map(|(disk, _)| disk));
        let has_it = |disk: &&_| holders.contains(*disk) && !map.seated(**disk).is_lost();
        key::partition(&map, self.key).and_then(|id| map.partition(id)).is_some_and(|it| {
            [it.seats, it.next_seats()].iter().all(|it| it.iter().filter(has_it).count() > 1)
        })
    }

    fn is_on_two_members(&self, write: Write, time: Duration) -> bool {
        self.holders(write, time).filter(|it| self.is_member(it, time)).count() > 1
    }

    /// From when, and why, answers may be as if `write` had not happened.
    pub fn lapse(&self, write: Write) -> Option<(Duration, Excuse)> {
        let starts = self.world.machines().into_iter().flat_map(|it| it.starts()).map(|it| it.at);
        let revisions = self.world.registry.revisions().into_iter().map(|it| it.at);
        let mut moments: Vec<_> = starts.chain(revisions).collect();
        moments.extend([write.told.min(executor::now()), executor::now()]);
        moments.retain(|&moment| moment >= write.told.min(executor::now()));
        moments.sort_unstable();
        moments.into_iter().find_map(|now| Some((now, self.excuse(write, now)?)))
    }

    fn excuse(&self, write: Write, now: Duration) -> Option<Excuse> {
        let holders = self.holders(write, now).filter(|it| !self.was_found_blank(it, write, now));
        let holders: Vec<_> = holders.collect();
        let silent = self.copies.0.iter().filter(|it| self.lost_silently(it, write, now));
        let silent: BTreeSet<_> = silent.map(|it| it.machine.id).collect();
        let is_unrecorded = !silent.is_empty() || self.records_are_lost(write, now);
        let is_given_up =
            |it: &&Timeline| self.is_given_up(it, now) && !self.was_at_hand(it, write, now);
        if is_unrecorded && holders.is_empty() && !self.is_on_record_as_damaged(write, now) {
            Some(Excuse::LostWithoutRecord)
        } else if (is_unrecorded && !holders.is_empty() && holders.iter().all(is_given_up))
            || self.survivor_was_accepted(write, now)
        {
            Some(Excuse::GivenUp)
        } else {
            // Whole machines that are restored to after their last reports, as a drive alone is not.
            let restores = |&id: &_| self.world.machine(id).folder().replacements(write.began, now);
            let is_unheard = |it: &&Timeline| {
                !self.is_member(it, now) || self.world.was_away(&it.drive, write.told, now)
            };
            let turned_back = silent.iter().filter(|id| !restores(id).is_empty()).count();
            // Those that go back together with the registry must wait for a member, however long.
            let with_registry = |at| self.world.registry.was_lost(at, at);
            let is_awaited = |it: &&Timeline| self.is_member(it, now) || self.is_called(it, now);
            let must_wait = silent.iter().flat_map(restores).all(with_registry)
                && holders.iter().any(|it| is_awaited(it) && !self.is_given_up(it, now));
            (turned_back > 1 && !must_wait && holders.iter().all(is_unheard))
                .then_some(Excuse::TurnedBack)
        }
    }

    /// Whether the registry is empty or was last rebuilt, and the roll call of that rebuild has the drive's node.
    fn is_called(&self, timeline: &Timeline, now: Duration) -> bool {
        let registry = &self.world.registry;
        let Some(lost) = registry.losses(Duration::ZERO, now).into_iter().max() else {
            return false;
        };
        registry.revisions().into_iter().find(|it| it.at >= lost).is_some_and(|next| {
            (next.at == lost || registry.map_left_by(now).is_none())
                && next.map.has_called(&Machine::name(timeline.machine.id))
        })
    }

    fn is_member(&self, timeline: &Timeline, now: Duration) -> bool {
        timeline.at(now).disk.is_some_and(|(disk, _)| self.world.was_member(disk, self.key, now))
    }

    /// Whether a member still lists the write, though its bytes are lost.
    fn is_on_record_as_damaged(&self, write: Write, now: Duration) -> bool {
        self.copies.0.iter().any(|it| {
            it.at(now).entry.is_some_and(|entry| entry.version == write.version)
                && self.is_member(it, now)
        })
    }

    /// The drives that had the write intact at `time`.
    fn holders(&self, write: Write, time: Duration) -> impl Iterator<Item = &Timeline> {
        // A later write stands in for it where it replaced it, or kept it from being stored at all.
        let is_it = move |state: &State| state.entry.is_some_and(|it| it.version == write.version);
        let was_stored = self.copies.0.iter().any(|it| it.until(time).iter().any(is_it));
        let holds = move |it: &&Timeline| {
            let mut unbroken = it.until(time).iter().rev().take_while(|it| it.shows(write.version));
            (it.at(time).holds(write.version) && (!was_stored || unbroken.any(is_it)))
                || self.knows_it_as_absence(it, write, time)
        };
        self.copies.0.iter().filter(holds)
    }

    /// Whether the disk is on record as blank, and a fault really had taken it off its drive after
    /// it had flushed `write`. It has then lost the write. What an autopsy finds there now is a backup.
    fn was_found_blank(&self, timeline: &Timeline, write: Write, now: Duration) -> bool {
        timeline.at(now).disk.is_some_and(|(disk, _)| {
            let says_so =
                |it: &Revision| it.changes.contains(&Change::LoseDisk { disk, loss: Loss::Blank });
            let was_gone = |at| {
                let mut states =
                    timeline.until(at).iter().skip_while(|it| !it.shows(write.version));
                states.any(|it| it.by_fault && it.disk.is_none_or(|it| it.0 != disk))
            };
            self.revisions.iter().any(|it| it.at <= now && says_so(it) && was_gone(it.at))
        })
    }

    /// A member that has dropped a tombstone in the usual way still knows that the key is deleted.
    fn knows_it_as_absence(&self, timeline: &Timeline, write: Write, time: Duration) -> bool {
        let states = timeline.until(time);
        let Some(last) = states.iter().rposition(|state| state.entry.is_some()) else {
            return false;
        };
        let (tombstone, since) = (states[last], &states[last + 1..]);
        let is_unharmed_member = |state: &State| {
            let is_member = |(disk, _)| self.world.was_member(disk, self.key, state.since);
            !state.by_fault && state.disk >= tombstone.disk && state.disk.is_some_and(is_member)
        };
        tombstone.entry.is_some_and(|it| it.object.is_none() && it.version >= write.version)
            && tombstone.disk.is_some_and(|(disk, _)| self.world.was_member(disk, self.key, time))
            && !since.is_empty()
            && since.iter().all(is_unharmed_member)
    }

    /// Whether a drive flushed the write, lost it to a fault, and came up with nothing to show for
    /// that: no damaged entry, and no higher flush count in its node's folder or in the registry.
    fn lost_silently(&self, timeline: &Timeline, write: Write, now: Duration) -> bool {
        let last_with_it = timeline.until(now).iter().rfind(|it| it.shows(write.version)).copied();
        // A further fault may strike between the flush and the answer.
        let had_it_unseen = || {
            let since = write.began.min(write.told);
            let mut states = timeline.drive.between(since, write.told).into_iter();
            timeline.at(write.told).by_fault
                && states
                    .any(|it| it.store().is_some() && it.in_use().shows(self.key, write.version))
        };
        let hides_it = || timeline.may_hide(write.told) || had_it_unseen();
        let flushed = last_with_it.or_else(|| hides_it().then(|| timeline.at(write.told)));
        let Some(flushed) = flushed.filter(|_| timeline.drive.is_harmed()) else { return false };
        let mut starts = timeline.starts_without(write.version, now);
        starts.retain(|it| it.at >= flushed.since);
        starts.iter().any(|start| {
            // The count as the fault left it. Each opening since has raised it.
            let fault = timeline.until(start.at).iter().rfind(|state| state.by_fault);
            let first = starts.iter().find(|it| fault.is_none_or(|fault| it.at >= fault.since));
            let Some(first) = first else { return false };
            let Some((disk, kept)) = timeline.found_at(first, self.key, write.version) else {
                return false;
            };
            // If the count has not fallen, it was the drive's own node that forgot the write.
            let has_fallen = flushed.disk.is_some_and(|(it, count)| it == disk && count > kept);
            let tells =
                |count| count > kept && !timeline.matches_note(count, write.version, first.at);
            let is_known =
                |counts: &[_]| counts.iter().any(|&(it, count)| it == disk && tells(count));
            let registry_is_lost = self.world.registry.was_lost(start.at, now);
            (has_fallen || !flushed.shows(write.version))
                && !is_known(&start.in_folder)
                && (registry_is_lost || !is_known(&start.in_registry))
        })
    }

    /// Whether the registry has gone back, and so has every node that flushed the write. Only
    /// those need have known that the third member was behind.
    fn records_are_lost(&self, write: Write, now: Duration) -> bool {
        let mut flushers = self.copies.0.iter().filter(|it| it.had_flushed(write.version, now));
        let is_lost = |it: &Timeline| {
            !it.machine.folder().replacements(write.began, now).is_empty()
                || self.is_given_up(it, now)
        };
        self.world.registry.was_lost(write.began, now) && flushers.all(is_lost)
    }

    /// Whether an operator has said that a drive is gone for good, while it was out of reach.
    fn is_given_up(&self, timeline: &Timeline, now: Duration) -> bool {
        let names_it = |order: &Order| match &order.operation {
            Operation::DeclareLost(disks) => timeline
                .until(order.at)
                .iter()
                .any(|it| it.disk.is_some_and(|it| disks.contains(&it.0))),
            Operation::ForgetNode(_) => timeline.machine.is_dead(),
            Operation::RebuildRegistry { without, .. } => {
                without.contains(&Machine::name(timeline.machine.id))
            }
            _ => false,
        };
        let orders = self.world.orders();
        let mut orders = orders.iter().filter(|order| order.at <= now);
        orders.any(|order| order.has_missed(&timeline.drive, now) && names_it(order))
    }

    /// Whether a disk that was declared lost has been within reach ever since two members last had
    /// `write`. Then it could have handed over again, and no earlier absence makes it given up.
    fn was_at_hand(&self, timeline: &Timeline, write: Write, now: Duration) -> bool {
        let faults = self.copies.0.iter().flat_map(|it| it.until(now)).filter(|it| it.by_fault);
        let eves = faults.map(|it| it.since.saturating_sub(Duration::from_nanos(1)));
        let last_safe = eves.filter(|&at| self.is_on_two_members(write, at)).max();
        // Its peers may take a while to notice that it is back.
        let since = last_safe.map(|at| at.saturating_sub(self.world.layout.upkeep.silent_after));
        since.is_some_and(|since| !self.world.was_away(&timeline.drive, since, now))
            && !timeline.drive.is_harmed()
            && !self.world.registry.was_lost(write.began, now)
    }

    /// Whether an operator accepted the key's partition when no drive within reach had the write.
    fn survivor_was_accepted(&self, write: Write, now: Duration) -> bool {
        let orders = self.world.orders();
        self.revisions.iter().filter(|it| write.began < it.at && it.at <= now).any(|revision| {
            let partition = key::partition(&revision.map, self.key);
            let accepts = |partition| Change::AcceptSurvivor { partition };
            let asks_for_it = |it: &&Order| match it.operation {
                Operation::AcceptSurvivor(id) => Some(id) == partition,
                ref other => *other == Operation::AcceptSurvivors,
            };
            let order = orders.iter().filter(asks_for_it).rfind(|it| it.at <= revision.at);
            partition.is_some_and(|it| revision.changes.contains(&accepts(it)))
                && (write.told <= revision.at
                    || self.copies.0.iter().any(|it| it.had_flushed(write.version, revision.at)))
                && order.is_some_and(|order| {
                    let mut holders = self.holders(write, revision.at);
                    holders.all(|holder| order.has_missed(&holder.drive, now))
                })
        })
    }
}
