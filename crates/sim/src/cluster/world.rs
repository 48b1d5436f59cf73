//! A whole simulated cluster, and all that the simulator knows about it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use cairn_cluster::key::{Kind, Parsed};
use cairn_cluster::{Operation, Replica};
use cairn_disk::Image;
use cairn_map::registry::{Call, Position, Snapshot};
use cairn_map::{Bucket, Change, ClusterId, Disk, DiskId, Map, NodeId, PartitionId};
use cairn_store::Key;

use super::layout::ms;
use super::machinery::{Drive, Network, REGISTRY, SimRegistry, Sink, address_of, dice, executor};
use super::oracle::{self, Expiries, History, Order, Stacks, Tags, Timelines};
use super::{Crash, Layout, Machine};
use crate::Violation;

const BUCKET: &str = "photos";

/// How long the cluster gets for anything that it is expected to manage.
const PATIENCE: Duration = ms(120_000);

/// What scripts, clients and faults act on.
pub struct World {
    /// How it was founded.
    pub layout: Layout,
    /// The wires.
    pub network: Network,
    /// Where the map is kept.
    pub registry: SimRegistry,
    /// The bucket that clients use.
    pub bucket: Arc<Bucket>,
    /// What the change feed delivers to.
    pub sink: Arc<Sink>,
    pub(super) feed: oracle::Feed,
    /// What clients asked and were told.
    pub history: History,
    pub(super) orders: RefCell<Vec<Order>>,
    /// Each time that a drive was seen to be out of reach.
    pub(super) absences: RefCell<Vec<(Duration, Drive)>>,
    /// Where and when the operator wiped a drive.
    pub(super) wipes: RefCell<Vec<(NodeId, Duration)>>,
    /// How far ahead the finale's operator wants the clocks.
    pub(super) ahead_ms: Cell<i64>,
    pub(super) tags: Tags,
    pub(super) stacks: Stacks,
    pub(super) expiries: Expiries,
    pub(super) locks: oracle::Locks,
    pub(super) timelines: Timelines,
    machines: RefCell<Vec<Rc<Machine>>>,
    /// What started the registry.
    pub founding: Call,
    /// Each request in flight holds a clone.
    pub(super) requests: Rc<()>,
    pub(super) promised_level: oracle::PromisedLevel,
}

impl World {
    /// Founds a cluster, starts its nodes and as a rule waits until it is whole.
    pub async fn found(layout: Layout) -> Result<Rc<Self>, Violation> {
        tracing::info!("{layout:?}");
        executor::set_scheduling(layout.scheduling);
        let map = first_map(&layout);
        let bucket = map.bucket_named(BUCKET).expect("it was just created").clone();
        let position = Position::founding(dice::bits(), map.epoch());
        let snapshot = Snapshot { position, map: map.encode() };
        let network = Network::new(layout.weather);
        let registry = SimRegistry::new(network.clone(), map);
        let founding = Call::Found { replacing: None, snapshot };
        registry.execute(founding.clone()).expect("it is empty");

        let (history, orders, absences, wipes, tags, timelines, machines, requests) =
            Default::default();
        let world = Rc::new(Self {
            promised_level: oracle::PromisedLevel::default(),
            layout,
            network,
            registry,
            bucket,
            sink: Arc::default(),
            feed: oracle::Feed::default(),
            history,
            orders,
            absences,
            wipes,
            ahead_ms: Cell::new(0),
            tags,
            stacks: Stacks::default(),
            expiries: Expiries::default(),
            locks: oracle::Locks::default(),
            timelines,
            machines,
            requests,
            founding,
        });
        (0..world.layout.nodes).for_each(|_| world.add_machine(world.layout.drives).start());
        executor::spawn(oracle::watch(world.clone()));
        if !world.layout.from_birth {
            world.until_whole().await?;
        }
        Ok(world)
    }

    /// Makes the wall clock of `node` wrong by this much, if it runs, and tells the oracle of locks.
    pub fn set_wall_error_ms(&self, node: NodeId, error_ms: i64) {
        if let Some(life) = self.machine(node).life() {
            life.runtime.set_wall_error_ms(error_ms);
            self.locks.note_clock(node, error_ms);
        }
    }

    /// A new machine with so many blank drives, not yet started.
    pub fn add_machine(&self, drives: usize) -> Rc<Machine> {
        let id = NodeId(self.machines.borrow().len() as u32 + 1);
        let (network, registry) = (self.network.clone(), self.registry.clone());
        let machine =
            Rc::new(Machine::new(id, self.layout.clone(), network, registry, self.sink.clone()));
        (0..drives).for_each(|_| machine.add_drive());
        self.machines.borrow_mut().push(machine.clone());
        machine
    }

    /// In order of id.
    pub fn machines(&self) -> Vec<Rc<Machine>> {
        self.machines.borrow().clone()
    }

    /// The machine at one address.
    pub fn machine(&self, id: NodeId) -> Rc<Machine> {
        self.machines.borrow()[id.0 as usize - 1].clone()
    }

    /// The machine that has `disk`, which is of some history of the map.
    pub fn machine_of(&self, disk: &Disk) -> Rc<Machine> {
        let has_it = |map: &Map| map.disk(disk.id).is_some_and(|it| it.node == disk.node);
        let map = self.registry.last_map_where(has_it).expect("the disk is from some map");
        self.machine(address_of(&map, disk.node).expect("a disk's node is in the map"))
    }

    /// Any machine, running or not.
    pub fn any_machine(&self) -> Rc<Machine> {
        let machines = self.machines.borrow();
        machines[dice::within(0..machines.len())].clone()
    }

    /// How many requests of clients some node is working on.
    pub fn requests_in_flight(&self) -> usize {
        Rc::strong_count(&self.requests) - 1
    }

    /// The last map that was written.
    pub fn map(&self) -> Arc<Map> {
        self.registry.map()
    }

    /// The last map of the history that `node` is in, which a restored registry may have left.
    pub fn map_for(&self, node: NodeId) -> Arc<Map> {
        let own = self.machine(node).host().map(|host| host.node().map());
        let own = own.map(|map| map.landmark(map.epoch())).unwrap_or_default();
        let history = self.registry.histories().into_iter().find(|map| map.has_passed(own));
        history.expect("every map of a node was once the registry's")
    }

    /// The drive that `disk` was last seen on.
    pub fn drive(&self, disk: &Disk) -> Drive {
        self.machine_of(disk).drives()[Machine::slot(&disk.path)].clone()
    }

    /// `disk`, if its node serves it.
    pub fn replica(&self, disk: &Disk) -> Option<Arc<Replica>> {
        self.machine_of(disk).host()?.replica(disk.id)
    }

    /// What the stores call the object `name`.
    pub fn store_key(&self, name: &str) -> Key {
        cairn_cluster::key::object(&self.bucket, name).expect("the simulator's names are short")
    }

    /// Every name in that bucket that was written or read, in order.
    pub fn names(&self) -> Vec<String> {
        self.names_in(&self.bucket)
    }

    /// The same for any bucket.
    pub(super) fn names_in(&self, bucket: &Bucket) -> Vec<String> {
        let keys = self.history.keys();
        let keys =
            keys.iter().filter_map(|key| Parsed::of(key)).filter(|it| it.bucket == bucket.id);
        let objects = keys.filter(|key| key.kind == Kind::Object);
        objects.map(|key| String::from_utf8_lossy(key.name).into()).collect()
    }

    /// The partition of the object `name` in `map`.
    pub fn partition(&self, map: &Map, name: &str) -> PartitionId {
        cairn_cluster::key::partition(map, &self.store_key(name)).expect("partitions are placed")
    }

    /// The disks that hold the object `name` now, and then one that is joining them.
    pub fn holders(&self, name: &str) -> Vec<DiskId> {
        let map = self.map();
        map.partition(self.partition(&map, name)).into_iter().flat_map(|it| it.disks()).collect()
    }

    /// Loses all that goes either way between `node` and any of `others`, until the cut is dropped.
    pub fn cut(&self, node: NodeId, others: impl IntoIterator<Item = NodeId>) -> Cut {
        self.cut_ways(others.into_iter().flat_map(|other| [(node, other), (other, node)]))
    }

    /// Cuts `node` off from all others and from the registry.
    pub fn isolate(&self, node: NodeId) -> Cut {
        self.cut(node, self.addresses())
    }

    /// Loses all that goes from the first of each pair to the second.
    pub fn cut_ways(&self, ways: impl IntoIterator<Item = (NodeId, NodeId)>) -> Cut {
        let ways: Vec<_> = ways.into_iter().filter(|(from, to)| from != to).collect();
        tracing::info!(
            "cut {:?}",
            ways.iter().map(|(from, to)| (from.0, to.0)).collect::<Vec<_>>()
        );
        ways.iter().for_each(|&(from, to)| self.network.cut(from, to));
        self.note_absences();
        Cut { network: self.network.clone(), ways }
    }

    /// The registry's and every machine's.
    pub fn addresses(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        (REGISTRY.0..=self.machines.borrow().len() as u32).map(NodeId)
    }

    /// Has node `through` carry out an operator's command. The error is the reason it gave.
    pub async fn operate(&self, through: NodeId, operation: Operation) -> Result<(), String> {
        tracing::info!("the operator asks n{} for {operation:?}", through.0);
        let (at, out_of_reach) = (executor::now(), self.out_of_reach());
        self.orders.borrow_mut().push(Order { at, operation: operation.clone(), out_of_reach });
        let machine = self.machine(through);
        let operate = machine.perform(|host| async move {
            host.operate(operation).await.map_err(|error| error.to_string())
        });
        let done = operate.await.unwrap_or_else(|| Err("the node is down".into()));
        tracing::info!("the operator is told {done:?}");
        done
    }

    /// Cuts a machine's power if it runs, and puts `image` on one of its drives. The default image
    /// is blank.
    pub fn roll_back(&self, node: NodeId, slot: usize, image: Image) {
        let machine = self.machine(node);
        if machine.life().is_some() {
            machine.crash(Crash::Power);
        }
        tracing::info!("drive {slot} of n{} goes back", node.0);
        machine.drives()[slot].disk().roll_back(image);
    }

    /// Why not every partition has three synced replicas that are being served, if it is so.
    pub fn trouble(&self) -> Option<String> {
        let map = self.map();
        let absent = |disk: &Disk| match self.replica(disk) {
            _ if disk.partitions.is_empty() => None,
            None => Some(format!("{} is not served", disk.id)),
            Some(it) if it.damaged_count() > 0 => Some(format!("{} has damage", disk.id)),
            Some(_) => None,
        };
        let known = map.troubles().first().map(ToString::to_string);
        known.or_else(|| map.disks().find_map(absent))
    }

    /// Waits until there is no [`trouble`](Self::trouble).
    pub async fn until_whole(&self) -> Result<(), Violation> {
        until_nothing(async || self.trouble()).await
    }
}

impl Drop for World {
    /// A node holds the network, which holds the node.
    fn drop(&mut self) {
        self.addresses().for_each(|id| self.network.hang_up(id));
    }
}

/// Some ways through the network that stay closed for as long as this is kept.
#[must_use]
pub struct Cut {
    network: Network,
    ways: Vec<(NodeId, NodeId)>,
}

impl Drop for Cut {
    fn drop(&mut self) {
        tracing::info!("a cut of {} ways is mended", self.ways.len());
        self.ways.iter().for_each(|&(from, to)| self.network.mend(from, to));
    }
}

/// Waits until `obstacle` finds none. One that stays is a violation: the cluster is stuck.
pub async fn until_nothing(
    mut obstacle: impl AsyncFnMut() -> Option<String>,
) -> Result<(), Violation> {
    let began = executor::now();
    while let Some(obstacle) = obstacle().await {
        let waited = executor::now() - began;
        if waited > PATIENCE {
            return Err(Violation(format!("stuck since {began:.3?}: {obstacle}")));
        }
        executor::sleep(ms(1) + waited / 8).await;
    }
    Ok(())
}

/// Waits until `condition` holds, which `what` describes.
pub async fn until(what: &str, mut condition: impl FnMut() -> bool) -> Result<(), Violation> {
    until_nothing(async || (!condition()).then(|| format!("waiting until {what}"))).await
}

/// The nodes are in it from the start, so that their ids follow their machines.
fn first_map(layout: &Layout) -> Map {
    let cluster = ClusterId(dice::bits().into());
    let mut map = Map::new(cluster, (dice::bits(), dice::bits()))
        .omitting(layout.omit)
        .starting_at(layout.first_level);
    let nodes = (1..=layout.nodes).map(|id| Machine::identity(NodeId(id), layout)).collect();
    let nodes = Change::founding(nodes, layout.upkeep.first_nodes, layout.first_level).into_iter();
    let grouping_depth = layout.grouping_depth;
    let bucket = Change::CreateBucket {
        name: BUCKET.into(),
        created_ms: 0,
        grouping_depth,
        access: Default::default(),
    };
    let promise =
        layout.is_never_restored.then_some(Change::SetNeverRestored { is_never_restored: true });
    map.apply(&nodes.chain([bucket]).chain(promise).collect::<Vec<_>>())
        .expect("an empty map takes these");
    map
}
