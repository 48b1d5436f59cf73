//! The limits of the fault model, and nothing more: every way in which a check is relaxed is here.
//!
//! Faults do go beyond the limits. Each limit then excuses only the keys and the stretch of the
//! history that it can have touched, so that the rest of the run is still held to every promise.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use cairn_bench::history::{Action, Operation, Outcome, ValueId};
use cairn_cluster::key::Parsed;
use cairn_map::{Change, Disk, DiskId, Landmark, Loss, Map, NodeId, Presence};

use crate::cluster::machinery::trace;
use crate::cluster::{Machine, World};

/// A drive, by its machine and path.
type Bay = (NodeId, String);

fn bay(world: &World, disk: &Disk) -> Bay {
    (world.machine_of(disk).id, disk.path.clone())
}

/// What has been done to the cluster that it is not promised to survive unharmed.
#[derive(Default)]
pub struct Allowances {
    /// Drives that have had any harm done to their contents.
    harmed: RefCell<BTreeSet<Bay>>,
    /// Drives that may come back without their latest flushed writes, and with no sign of it.
    forgetful: RefCell<BTreeSet<Bay>>,
    /// Drives that went back so little that only their node's unflushed note tells: each with its
    /// disk, and the flush count that it has kept.
    barely_old: RefCell<BTreeMap<(NodeId, usize), (DiskId, u64)>>,
    /// Disks that were gone, and whose every seat had been taken by another: each with the first map
    /// that said so.
    replaced: RefCell<BTreeMap<DiskId, Landmark>>,
    /// Failed puts that were taken for losses.
    lost_puts: RefCell<BTreeSet<ValueId>>,
    /// Whether a disk may be harmed before the cluster has recovered from the last.
    reckless: Cell<bool>,
    /// For a name, the time from which its history proves nothing.
    void_from: RefCell<BTreeMap<String, u64>>,
    /// When, in a reckless run, disks lost their contents or were given up as lost.
    destructions: RefCell<Vec<u64>>,
    /// Each map that had an unsynced disk, and until when it was current.
    unsynced_maps: RefCell<Vec<(Map, u64)>>,
}

impl Allowances {
    /// From now on more than one replica of a key may be harmed at once.
    pub fn become_reckless(&self) {
        self.reckless.set(true);
    }

    /// Whether the cluster may need an operator, and may have lost objects (but must say so).
    pub fn is_reckless(&self) -> bool {
        self.reckless.get()
    }

    /// The contents of a drive are about to be harmed.
    pub fn note_harm(&self, world: &World, node: NodeId, slot: usize) {
        self.harmed.borrow_mut().insert((node, Machine::path(slot)));
        self.note_destruction(world);
    }

    /// A drive may lose its latest flushed writes unnoticed: it rots or lies where a torn write
    /// would look the same, or goes back to a state that is no older than its last report.
    pub fn note_forgetful(&self, node: NodeId, slot: usize) {
        self.forgetful.borrow_mut().insert((node, Machine::path(slot)));
    }

    /// The drive in `slot` has gone back to a flush count of `kept`.
    pub fn note_roll_back(&self, machine: &Machine, slot: usize, disk: Option<DiskId>, kept: u64) {
        let Some(disk) = disk.filter(|&disk| machine.archived_flush_count(disk) > Some(kept))
        else {
            return self.note_forgetful(machine.id, slot);
        };
        let mut barely_old = self.barely_old.borrow_mut();
        barely_old.remove(&(machine.id, slot));
        if machine.saved_flush_count(disk) <= Some(kept) {
            barely_old.insert((machine.id, slot), (disk, kept));
        }
    }

    /// A machine has lost its notes, and perhaps with them the only sign that a drive went back.
    pub fn note_power_cut(&self, machine: &Machine) {
        self.barely_old.borrow_mut().retain(|&(node, slot), &mut (disk, kept)| {
            let durable = || machine.archived_flush_count(disk);
            if node == machine.id && durable() <= Some(kept) {
                self.note_forgetful(node, slot);
            }
            node != machine.id
        });
    }

    /// Whether a flush by `disk` may since have been undone.
    pub fn is_harmed(&self, world: &World, disk: &Disk) -> bool {
        self.harmed.borrow().contains(&bay(world, disk))
    }

    /// Whether `disk` may open without its latest flushed writes, and still be trusted.
    pub fn is_forgetful(&self, world: &World, disk: &Disk) -> bool {
        self.forgetful.borrow().contains(&bay(world, disk))
    }

    /// Whether nothing is promised about `name` any more.
    pub fn is_void(&self, name: &str) -> bool {
        self.void_from.borrow().contains_key(name)
    }

    /// A put that failed and then rotted is taken for a loss if a member that lacks it is unsynced.
    /// Whether that can have become of `value`. If so, listings and the starts of gets may have shown
    /// it, though the value before it is what must still be had.
    pub fn excuse_loss_of(&self, world: &World, name: &str, value: ValueId) -> bool {
        let failed_at = world.history.failed_unread_put(value);
        let excused = failed_at.is_some_and(|at| self.may_pass_for_lost(world, name, at));
        self.lost_puts.borrow_mut().extend(excused.then_some(value));
        excused
    }

    /// The same may become of an upload record or a part. It stays until the upload expires.
    pub fn excuses_lost_upload(&self, world: &World, entry: Parsed) -> bool {
        let name = String::from_utf8_lossy(entry.name);
        let failed_at = world.history.failed_upload_step(entry);
        failed_at.is_some_and(|at| self.may_pass_for_lost(world, &name, at))
    }

    fn may_pass_for_lost(&self, world: &World, name: &str, failed_at: u64) -> bool {
        let unsynced_since = self.unsynced_maps.borrow().iter().any(|(map, until)| {
            let partition = world.partition(map, name);
            *until > failed_at && map.disks().any(|disk| disk.unsynced.contains(partition))
        });
        unsynced_since && !self.forgetful.borrow().is_empty()
    }

    fn note_destruction(&self, world: &World) {
        if self.is_reckless() {
            self.destructions.borrow_mut().push(world.history.tick());
        }
    }

    fn void(&self, name: String, from: u64) {
        self.void_from.borrow_mut().entry(name).or_insert(from);
    }

    /// Must see every map as it is made.
    pub(super) fn review(&self, world: &World, map: &Map, changes: &[Change]) {
        self.review_votes(world, map);
        let is_unnoticed =
            |disk| map.disk(disk).map_or(world.registry.has_amnesia(), |it| !it.is_lost());
        self.barely_old.borrow_mut().retain(|_, &mut (disk, _)| is_unnoticed(disk));
        if world.registry.has_amnesia() {
            self.review_declarations(world, map);
        }
        self.review_marks(world, map);
        self.review_replacements(world, map);
        for change in changes {
            // An operator takes a survivor that may have missed writes for the truth.
            if let Change::AcceptSurvivor { partition } = *change {
                let names = world.history.names().into_iter();
                let accepted = names.filter(|name| world.partition(map, name) == partition);
                accepted.for_each(|name| self.void(name, world.history.tick()));
            }
        }
        if map.partitions().any(|(id, _)| map.losses(id) > 1) {
            self.note_destruction(world);
        }
    }

    /// A disk that silently lost flushed writes goes unnoticed if the only other holder is away.
    /// The map shows when that can be: the disk votes without having heard from both peers.
    fn review_votes(&self, world: &World, map: &Map) {
        for disk in map.disks().filter(|disk| self.is_forgetful(world, disk) && !disk.is_lost()) {
            let unvouched = |id| {
                disk.unsynced.contains(id)
                    && map.members(id).is_some_and(|it| it.disks.iter().any(|it| it.is_lost()))
            };
            for name in world.history.names() {
                if unvouched(world.partition(map, &name)) && !self.is_void(&name) {
                    tracing::info!(path = "excused: a forgetful disk voted with a peer away", name);
                    self.void(name, world.history.tick());
                }
            }
        }
    }

    fn review_marks(&self, world: &World, map: &Map) {
        let mut maps = self.unsynced_maps.borrow_mut();
        if let Some((_, until @ u64::MAX)) = maps.last_mut() {
            *until = world.history.tick();
        }
        if map.disks().any(|disk| !disk.unsynced.is_empty()) {
            maps.push((map.clone(), u64::MAX));
        }
    }

    /// The next drive is harmed as soon as the last has been replaced. If the registry then forgets
    /// that it was, no node can tell the two losses from two at once.
    fn review_replacements(&self, world: &World, map: &Map) {
        let mut replaced = self.replaced.borrow_mut();
        for disk in map.disks().filter(|disk| disk.is_gone()) {
            if disk.partitions.is_empty() {
                replaced.entry(disk.id).or_insert(map.landmark(map.epoch()));
            } else if let Some(&end) = replaced.get(&disk.id)
                && !self.is_reckless()
                && disk.is_lost()
                && disk.partitions.iter().any(|id| map.losses(id) > 1)
                && may_be_forgotten(world, end)
            {
                tracing::info!(
                    path = "excused: the registry forgot a rebuild before the next loss"
                );
                self.become_reckless();
            }
        }
    }

    /// Only the two members that flushed a write need know that the third is behind. If an operator
    /// has a restored registry declare both lost, nobody is left to tell.
    fn review_declarations(&self, world: &World, map: &Map) {
        let declared = |seat: &DiskId| map.seated(*seat).presence == Presence::Lost(Loss::Declared);
        for name in world.history.names() {
            let seats = map.partition(world.partition(map, &name)).map(|it| it.seats);
            if seats.into_iter().flatten().filter(declared).count() > 1 && !self.is_void(&name) {
                tracing::info!(
                    path = "excused: a restored registry declared two members lost",
                    name
                );
                self.void(name, world.history.tick());
            }
        }
    }

    /// Those of a key's operations that must be linearizable.
    pub(super) fn binding(&self, name: &str, operations: &[Operation]) -> Vec<Operation> {
        let void_from = self.void_from.borrow().get(name).copied().unwrap_or(u64::MAX);
        let is_lost = |value| self.lost_puts.borrow().contains(&value);
        let binds = |operation: &Operation| {
            let Action::Get(seen) = operation.action else { return true };
            let binds = operation.end < void_from
                && !seen.is_some_and(is_lost)
                && !self.may_vanish(operation, operations);
            trace::count(if binds { "reads checked" } else { "reads excused" });
            binds
        };
        operations.iter().copied().filter(binds).collect()
    }

    /// A write that was read but not acknowledged disappears if both disks that flushed it are
    /// destroyed. Whether `read` may have seen such a write.
    fn may_vanish(&self, read: &Operation, operations: &[Operation]) -> bool {
        let destructions = self.destructions.borrow();
        let Some(&destruction) = destructions.iter().find(|&&time| time > read.start) else {
            return false;
        };
        operations.iter().any(|write| {
            let (seen, outcome) = match write.action {
                Action::Put(value, outcome) => (Action::Get(Some(value)), outcome),
                Action::Delete(outcome) => (Action::Get(None), outcome),
                _ => return false,
            };
            let unacknowledged = outcome == Outcome::Unknown || write.end > destruction;
            seen == read.action && write.start < read.end && unacknowledged
        })
    }
}

/// Whether a rebuilt registry may rightly lack `landmark`: no node saved a map that has it, or the
/// registry went on without it and so made a rival to that map.
fn may_be_forgotten(world: &World, landmark: Landmark) -> bool {
    let mut histories = world.registry.histories();
    histories.retain(|map| map.has_passed(landmark) && !map.is_rebuilt_beyond(landmark.epoch));
    let has_it = |saved: Landmark| {
        saved.epoch >= landmark.epoch && histories.iter().any(|map| map.has_passed(saved))
    };
    let is_saved = world.machines().iter().flat_map(|it| it.maps_ever_saved()).any(has_it);
    world.registry.restorations() > 0 && (!is_saved || world.registry.has_forked())
}
