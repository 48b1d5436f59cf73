//! Runs in which a fault stays, and the cluster must heal around it.
//!
//! A storm lifts its faults before healing is demanded, so it cannot show that the cluster waits for
//! ever on a part that is broken and still there.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use cairn_cluster::Operation;
use cairn_map::{NodeId, PartitionId, Presence};
use cairn_store::Geometry;
use futures::future::{join, join_all};

use super::machinery::executor::{self, sleep};
use super::machinery::{Hang, REGISTRY, Timing, dice, trace};
use super::{Crash, Cut, Layout, Machine, World, ms, script, until_nothing};
use crate::{Counters, Run, Violation};

const OBJECT_BYTES: u64 = 3000;

/// A way in which a node goes on reporting, and cannot do its work.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Ailment {
    /// Its first drive does not answer.
    HungDrive(Hang),
    /// Its `state_dir` is full or read-only.
    FailingFolder,
    /// Its `state_dir` does not answer.
    HungFolder,
    /// It reaches the registry, and no other node.
    Severed,
    /// It can call the others, and they cannot call it.
    Unreachable,
}

/// An ailment that lasts for as long as this is kept.
#[must_use]
pub struct Affliction {
    machine: Rc<Machine>,
    _cut: Option<Cut>,
}

impl Drop for Affliction {
    fn drop(&mut self) {
        self.machine.drives()[0].set_hang(None);
        self.machine.folder().set_failing(false);
        self.machine.folder().set_hung(false);
    }
}

impl World {
    /// Gives `node` an ailment.
    pub fn afflict(&self, node: NodeId, ailment: Ailment) -> Affliction {
        tracing::info!("n{} suffers from {ailment:?}", node.0);
        let (machine, peers) = (self.machine(node), self.addresses().filter(|&it| it != REGISTRY));
        let mut cut = None;
        match ailment {
            Ailment::HungDrive(hang) => machine.drives()[0].set_hang(Some(hang)),
            Ailment::FailingFolder => machine.folder().set_failing(true),
            Ailment::HungFolder => machine.folder().set_hung(true),
            Ailment::Severed => cut = Some(self.cut(node, peers)),
            Ailment::Unreachable => cut = Some(self.cut_ways(peers.map(|peer| (peer, node)))),
        }
        Affliction { machine, _cut: cut }
    }

    /// How full each disk in service is, in percent.
    pub fn fills(&self) -> Vec<u64> {
        let replicas = self.machines().into_iter().flat_map(|it| it.replicas());
        replicas
            .map(|it| it.store.stats())
            .map(|it| it.used_bytes * 100 / it.capacity_bytes)
            .collect()
    }

    /// Fills all partitions alike, until the average disk is so full.
    pub async fn fill(self: &Rc<Self>, percent: u64) -> Result<(), Violation> {
        let map = self.map();
        let mut candidates = (0..).map(|number| format!("photo {number}"));
        while self.fills().iter().sum::<u64>() < percent * self.fills().len() as u64 {
            let mut layer = BTreeMap::<PartitionId, String>::new();
            while layer.len() < map.partition_count() as usize {
                let name = candidates.next().expect("numbers do not run out");
                layer.insert(self.partition(&map, &name), name);
            }
            let put = |name| async move {
                let put = async || self.client(self.any_machine().id).put(name, OBJECT_BYTES).await;
                until_nothing(async || put().await.err().map(|error| error.to_string())).await
            };
            let puts = join_all(layer.values().map(String::as_str).map(put)).await;
            puts.into_iter().try_for_each(|it| it)?;
        }
        self.until_whole().await
    }

    /// Overwrites a few small objects until `work` is done.
    pub async fn under_light_load<T>(self: &Rc<Self>, work: impl Future<Output = T>) -> T {
        let is_done = Cell::new(false);
        let load = async {
            while !is_done.get() {
                let client = self.client(self.any_machine().id).hanging_up_after(ms(500));
                client.put(&format!("load {}", dice::within(0..64)), 10).await.ok();
                sleep(dice::up_to(ms(400))).await;
            }
        };
        let work = async {
            let outcome = work.await;
            is_done.set(true);
            outcome
        };
        join(work, load).await.0
    }

    /// Waits until the cluster has been whole and at rest for some seconds. It may take up to twenty
    /// minutes, for as long as seats go on changing hands.
    pub async fn until_settled(&self) -> Result<(), Violation> {
        let seats = || Vec::from_iter(self.map().partitions().map(|(_, it)| (it.seats, it.moving)));
        let mut quiet_seconds = 0;
        for _ in 0..20 {
            let (before, began) = (seats(), executor::now());
            while executor::now() - began < ms(60_000) {
                sleep(ms(1000)).await;
                quiet_seconds = if self.unrest().is_none() { quiet_seconds + 1 } else { 0 };
                if quiet_seconds == 7 {
                    return Ok(());
                }
            }
            if let Some(unrest) = self.unrest().filter(|_| seats() == before) {
                return Err(Violation(format!("healing stands still: {unrest}")));
            }
        }
        Err(Violation(format!("healing never ends: {:?}", self.unrest())))
    }

    fn unrest(&self) -> Option<String> {
        let (map, trouble) = (self.map(), self.trouble());
        let is_emptying = map.disks().any(|it| {
            let hands_over = it.presence == Presence::Up && !it.leftover.is_empty();
            hands_over || (it.draining && !it.partitions.is_empty())
        });
        let moves = map.moving().count();
        (trouble.is_some() || is_emptying || moves > 0)
            .then(|| format!("{trouble:?}, with {moves} moves and disks at {:?}%", self.fills()))
    }
}

/// One seed of `cairn-sim healing`.
pub fn simulate_healing(run: Run) -> Result<Counters, Violation> {
    let layout = || {
        let mut layout = Layout::plain(dice::within(5..=7));
        (layout.geometry, layout.zones) = (Geometry::tiny(96), dice::one_of([1, 3]));
        layout.timing = dice::one_of([Timing::Random(ms(5)), Timing::Hdd]);
        layout.scheduling.shuffled = dice::chance(0.5);
        (layout.config.quorum_timeout, layout.config.behind_after) = (ms(5000), ms(200));
        layout.upkeep.partitions_per_disk = dice::one_of([25, 50]);
        (layout.upkeep.rebuild_after, layout.upkeep.seal_every) = (ms(4000), ms(5000));
        layout
    };
    let play = async |world: Rc<World>| {
        // Only the emptier cluster has room to do without a node.
        let is_full = world.layout.zones == 1 && dice::chance(0.5);
        trace::count(if is_full { "healing at 85% full" } else { "healing around a broken node" });
        world.fill(if is_full { 85 } else { 15 }).await?;
        world.under_light_load(fall_ill_and_recover(&world, is_full)).await
    };
    script(run, layout, play).map(|passed| passed.counters)
}

async fn fall_ill_and_recover(world: &Rc<World>, is_full: bool) -> Result<(), Violation> {
    let (patient, other) = (world.any_machine(), world.any_machine());
    let hung = Ailment::HungDrive(dice::one_of([Hang::Reads, Hang::Writes, Hang::All]));
    let (failing, severed) = (Ailment::FailingFolder, Ailment::Severed);
    let ailment =
        dice::one_of([hung, hung, failing, Ailment::HungFolder, severed, Ailment::Unreachable]);
    let affliction = world.afflict(patient.id, ailment);
    sleep(dice::up_to(ms(15_000))).await;
    if other.id != patient.id && dice::chance(0.3) {
        other.crash(Crash::Power);
        sleep(dice::up_to(ms(8000))).await;
        other.start();
    } else if other.id != patient.id && !is_full && dice::chance(0.5) {
        let disks = world.map().disks_of(other.id).map(|it| it.id).collect();
        world.operate(other.id, Operation::Drain(disks)).await.ok();
    }
    match is_full {
        true => sleep(dice::up_to(ms(30_000))).await,
        false => world.until_settled().await?,
    }
    drop(affliction);
    world.until_settled().await
}
