//! What the simulator knows and no node can: which drive is which disk, and who sat where when.

use std::cell::Ref;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use cairn_cluster::{Operation, key, read_label};
use cairn_map::{Disk, DiskId, Map, REPLICAS};
use cairn_store::{Birth, Key, Version};

use super::machinery::{Autopsy, Contents, Drive, executor};
use super::oracle::Order;
use super::{Machine, World};

impl World {
    /// Every drive, with its machine.
    pub(super) fn drives(&self) -> impl Iterator<Item = (Rc<Machine>, Drive)> + use<> {
        let of = |it: Rc<Machine>| it.drives().into_iter().map(move |drive| (it.clone(), drive));
        self.machines().into_iter().flat_map(of)
    }

    /// The disk that a drive's label names.
    pub(in crate::cluster) fn disk_in(&self, autopsy: &Autopsy) -> Option<DiskId> {
        read_label(autopsy.opened.as_ref().ok()?.label, self.map().cluster())
    }

    /// The disks that `map` has in the seats of `key`, and then one that is joining them.
    pub(super) fn disks_for<'a>(&self, map: &'a Map, key: &Key) -> Vec<&'a Disk> {
        let partition = key::partition(map, key).and_then(|id| map.partition(id));
        partition.iter().flat_map(|it| it.disks()).map(|disk| map.seated(disk)).collect()
    }

    /// Those in its seats that are not lost.
    pub(in crate::cluster) fn members_for<'a>(&self, map: &'a Map, key: &Key) -> Vec<&'a Disk> {
        self.disks_for(map, key).into_iter().take(REPLICAS).filter(|it| !it.is_lost()).collect()
    }

    /// Whether `disk` was one of them at `time`.
    pub(super) fn was_member(&self, disk: DiskId, key: &Key, time: Duration) -> bool {
        let map = self.registry.map_at(time);
        self.members_for(&map, key).iter().any(|member| member.id == disk)
    }

    /// Each map up to `time`, and when it was made, of the history that `machine` was in then.
    pub(super) fn maps_followed_by(
        &self,
        machine: &Machine,
        time: Duration,
    ) -> Vec<(Duration, Arc<Map>)> {
        let revisions = self.registry.revisions();
        let made = revisions.iter().filter(|it| it.at <= time);
        let saved = machine.folder().landmark_at(time);
        let Some(head) = made.clone().rfind(|it| it.map.has_passed(saved)) else { return vec![] };
        let led_to_it = made.filter(|it| head.map.has_passed(it.map.landmark(it.map.epoch())));
        led_to_it.map(|it| (it.at, it.map.clone())).collect()
    }

    /// Whether the floor of the key's partition has ever been above `version`, in any history.
    pub(super) fn was_below_floor(&self, key: &Key, version: Version) -> bool {
        let floor = |map: &Map| Some(map.partition(key::partition(map, key)?)?.floor);
        self.registry
            .last_map_where(|map| floor(map).is_some_and(|it| version.born < Birth::new(it.0)))
            .is_some()
    }

    /// Every command that an operator has given.
    pub(super) fn orders(&self) -> Ref<'_, Vec<Order>> {
        self.orders.borrow()
    }

    /// The drives that have failed or been swapped under their nodes, and those whose nodes are
    /// down, paused, or cannot count on reaching all others. Each comes with the time.
    pub(super) fn out_of_reach(&self) -> Vec<(Duration, Drive)> {
        let away = self.drives().filter(|(it, drive)| {
            self.is_away(it, drive) || self.is_swapped(it, drive) || self.is_masked(it, drive)
        });
        away.map(|(_, drive)| (executor::now(), drive)).collect()
    }

    /// Whether the medium in `drive` is no longer the one that its running store opened.
    pub(super) fn is_swapped(&self, machine: &Machine, drive: &Drive) -> bool {
        let (map, slot) = (self.map(), machine.drives().iter().position(|it| it == drive));
        let replica = slot.and_then(|slot| self.replica(machine.disk_in(&map, slot)?));
        replica.filter(|_| drive.is_harmed()).is_some_and(|replica| {
            let count = |it: &Contents| it.autopsy().opened.as_ref().ok().map(|it| it.flush_count);
            let (now, own) = (drive.contents(), Some(replica.store.flush_count()));
            let has_leapt_ahead = || {
                let states = machine.states_in_life(drive, executor::now());
                states.windows(2).any(|it| it[1].by_fault && count(&it[1]) > count(&it[0]))
            };
            self.disk_in(&now.autopsy()) != Some(replica.disk)
                || count(&now) < own
                || (count(&now) > own && has_leapt_ahead())
        })
    }

    /// Whether its node has no store on `drive` and can open none, as the last writes of a store whose
    /// medium was swapped lie unflushed over the other one. An autopsy does not see those.
    fn is_masked(&self, machine: &Machine, drive: &Drive) -> bool {
        !self.is_served(machine, drive) && drive.is_masked_by_its_cache()
    }

    fn is_served(&self, machine: &Machine, drive: &Drive) -> bool {
        let (map, slot) = (self.map(), machine.drives().iter().position(|it| it == drive));
        slot.and_then(|slot| self.replica(machine.disk_in(&map, slot)?)).is_some()
    }

    fn is_away(&self, machine: &Machine, drive: &Drive) -> bool {
        machine.host().is_none()
            || machine.life().is_some_and(|life| life.process.is_paused())
            || self.network.is_unreliable(machine.id)
            || drive.has_failed()
            || machine.diverged_slots().into_iter().any(|slot| machine.drives()[slot] == *drive)
    }

    /// Whether its node has not opened `drive`, which lets no write through.
    fn is_unwritable(&self, machine: &Machine, drive: &Drive) -> bool {
        drive.takes_no_writes() && !self.is_served(machine, drive)
    }

    /// Whether a drive was out of reach at some time between two.
    pub(super) fn was_away(&self, drive: &Drive, since: Duration, until: Duration) -> bool {
        let absences = self.absences.borrow();
        // A restart may be over before the next look.
        let machines = self.drives().filter(|(_, it)| it == drive);
        machines.flat_map(|(it, _)| it.starts()).any(|it| since < it.at && it.at <= until)
            || absences.iter().any(|(at, it)| it == drive && (since..=until).contains(at))
    }

    /// Notes which drives no round could hear from just now.
    pub(super) fn note_absences(&self) {
        let is_absent = |(machine, drive): &(Rc<Machine>, Drive)| {
            self.is_away(machine, drive) || self.is_unwritable(machine, drive)
        };
        let absent = self.drives().filter(is_absent).map(|(_, drive)| (executor::now(), drive));
        self.absences.borrow_mut().extend(absent);
    }

    /// Notes which drives are away. A disk that was declared lost may go out of reach afterwards,
    /// before it has handed over.
    pub(super) fn review_reach(&self) {
        self.note_absences();
        let is_declaration = |order: &Order| matches!(order.operation, Operation::DeclareLost(_));
        if self.orders().iter().any(is_declaration) {
            let away = self.out_of_reach();
            for order in self.orders.borrow_mut().iter_mut().filter(|it| is_declaration(it)) {
                let new = away.iter().filter(|(now, drive)| !order.has_missed(drive, *now));
                let new: Vec<_> = new.cloned().collect();
                order.out_of_reach.extend(new);
            }
        }
    }
}
