//! One machine: its drives, and the node that it may be running.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use cairn_cluster::{Archive, DiskSpec, Env, FlushCounts, Format, Host, Replica, Setup};
use cairn_map::registry::{Position, Snapshot};
use cairn_map::{Disk, DiskId, Epoch, Landmark, Map, NodeId};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::layout::ms;
use super::machinery::executor::{self, Process};
use super::machinery::{Drive, Network, SimRegistry, SimRuntime, address_of, dice, trace};
use super::{Allowances, Layout};
use crate::Counters;

/// Where one node runs, or may.
pub struct Machine {
    /// Its address, and as a rule its node's id. See [`id_in`](Self::id_in).
    pub id: NodeId,
    layout: Layout,
    network: Network,
    registry: SimRegistry,
    allowances: Rc<Allowances>,
    drives: RefCell<Vec<Drive>>,
    archive: Arc<SimArchive>,
    life: RefCell<Option<Life>>,
}

/// One run of a node's process.
#[derive(Clone)]
pub struct Life {
    /// Its tasks and its steady clock.
    pub process: Process,
    /// Its wall clock.
    pub runtime: Arc<SimRuntime>,
    host: Arc<Mutex<Option<Arc<Host>>>>,
}

/// What a crash does to writes that are not yet flushed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Crash {
    /// They stay in the drives' caches.
    Process,
    /// They are kept, dropped or torn.
    Power,
}

impl Machine {
    pub(super) fn new(
        id: NodeId,
        layout: Layout,
        network: Network,
        registry: SimRegistry,
        allowances: Rc<Allowances>,
    ) -> Self {
        let (drives, archive, life) = Default::default();
        Self { id, layout, network, registry, allowances, drives, archive, life }
    }

    /// The name, zone and address that node `id` gives.
    pub(super) fn identity(id: NodeId, layout: &Layout) -> [String; 3] {
        [Self::name(id), format!("zone{}", id.0 % layout.zones), Self::name(id)]
    }

    pub(super) fn name(id: NodeId) -> String {
        format!("n{}", id.0)
    }

    /// What `map` calls its node, if it has joined.
    pub fn id_in(&self, map: &Map) -> Option<NodeId> {
        [self.id].into_iter().chain(map.node_ids()).find(|&id| address_of(map, id) == Some(self.id))
    }

    /// The disk that `map` has in `slot`, unless it is lost.
    pub fn disk_in<'a>(&self, map: &'a Map, slot: usize) -> Option<&'a Disk> {
        map.disk_at(self.id_in(map)?, &Self::path(slot))
    }

    /// In order of slot.
    pub fn drives(&self) -> Vec<Drive> {
        self.drives.borrow().clone()
    }

    /// What the map calls the drive in `slot`.
    pub fn path(slot: usize) -> String {
        slot.to_string()
    }

    /// The inverse of [`path`](Self::path).
    pub fn slot(path: &str) -> usize {
        path.parse().expect("a path is a slot")
    }

    /// Its process, if it has one.
    pub fn life(&self) -> Option<Life> {
        self.life.borrow().clone()
    }

    /// Its node, once that has started.
    pub fn host(&self) -> Option<Arc<Host>> {
        self.life()?.host.lock().clone()
    }

    /// The epoch of the map that it has saved.
    pub fn archived(&self) -> Epoch {
        self.archive.map.lock().as_ref().map(|snapshot| snapshot.position.epoch).unwrap_or_default()
    }

    /// Where each map was that it has saved, in any of its lives.
    pub fn maps_ever_saved(&self) -> Vec<Landmark> {
        self.archive.ever_saved.lock().clone()
    }

    /// Whether the map that it has saved has its node.
    pub fn has_joined(&self) -> bool {
        let map = self.archive.map.lock().as_ref().and_then(|it| Map::decode(&it.map).ok());
        map.is_some_and(|map| self.id_in(&map).is_some())
    }

    /// The flush count that it has saved or noted for `disk`.
    pub fn archived_flush_count(&self, disk: DiskId) -> Option<u64> {
        self.archive.counts().into_iter().filter(|it| it.0 == disk).map(|it| it.1).max()
    }

    /// The same, of those that a power cut leaves.
    pub fn saved_flush_count(&self, disk: DiskId) -> Option<u64> {
        self.archive.flush_counts.lock().iter().find(|it| it.0 == disk).map(|it| it.1)
    }

    /// Makes each save in its node's folder take up to `longest`, or the usual time.
    pub fn slow_folder(&self, longest: Option<Duration>) {
        *self.archive.longest_save.lock() = longest;
    }

    /// The disks that its node serves.
    pub fn replicas(&self) -> Vec<Arc<Replica>> {
        self.host().map(|host| host.node().replicas()).unwrap_or_default()
    }

    /// Runs `work` in its node's process. `None` if there is no node, or it dies first.
    pub async fn perform<T: 'static, F: Future<Output = T> + 'static>(
        &self,
        work: impl FnOnce(Arc<Host>) -> F + 'static,
    ) -> Option<T> {
        let (life, host) = (self.life()?, self.host()?);
        life.process.perform(async move { work(host).await }).await
    }

    /// Plugs in a blank drive.
    pub fn add_drive(&self) {
        let Layout { geometry, timing, .. } = self.layout;
        let drive = Drive::new(geometry.disk_bytes, geometry.sector_bytes as usize, timing);
        self.drives.borrow_mut().push(drive);
        self.offer_drives();
    }

    /// Has its node try every drive that it does not use, such as one taken out of the cluster.
    pub fn offer_drives(&self) {
        if let (Some(life), Some(host)) = (self.life(), self.host()) {
            let specs = self.disk_specs(life.process);
            life.process.spawn(async move { specs.into_iter().for_each(|it| host.add_disk(it)) });
        }
    }

    fn disk_specs(&self, process: Process) -> Vec<DiskSpec> {
        let spec = |(slot, drive): (usize, &Drive)| DiskSpec {
            path: Self::path(slot),
            device: drive.plug_into(process),
            geometry: self.layout.geometry,
            store: self.layout.store.clone(),
            format: Format::Anything,
        };
        self.drives.borrow().iter().enumerate().map(spec).collect()
    }

    /// Starts its node, unless it has one.
    pub fn start(self: &Rc<Self>) {
        if self.life().is_some() {
            return;
        }
        let (id, network, config) = (self.id, self.network.clone(), self.layout.config.clone());
        let [name, zone, address] = Self::identity(id, &self.layout);
        tracing::info!("{name} starts");
        let process = Process::start(name.clone());
        let life = Life { process, runtime: SimRuntime::new(process).into(), host: Arc::default() };
        let env = Env {
            runtime: life.runtime.clone(),
            transport: network.transport(id),
            registry: self.registry.client(id),
        };
        let disks = self.disk_specs(process);
        let (upkeep, archive) = (self.layout.upkeep.clone(), self.archive.clone());
        let setup = Setup { name, zone, address, disks, upkeep, archive };
        let started = life.host.clone();
        self.life.replace(Some(life));
        let machine = self.clone();
        process.spawn(async move {
            match Host::start(env, config, setup).await {
                Ok(host) => {
                    network.listen(id, process, host.node().clone());
                    *started.lock() = Some(host.clone());
                    let estranged = host.estrangement().await;
                    tracing::info!(path = "estranged", "{estranged}");
                    executor::spawn(machine.relaunch(process));
                }
                Err(error) => executor::fail(format!("{id} does not start: {error}")),
            }
        });
    }

    /// What an init system does when `process` ends with an error.
    async fn relaunch(self: Rc<Self>, process: Process) {
        executor::sleep(dice::up_to(ms(1000))).await;
        if process.is_alive() {
            self.end(Crash::Process);
            self.start();
        }
    }

    /// Ends its node at once. The power can fail with no node running, too.
    pub fn crash(&self, crash: Crash) {
        tracing::info!("n{} crashes: {crash:?}", self.id.0);
        if self.life().is_some() {
            trace::count(Counters::CRASHES);
        }
        if self.replicas().iter().any(|replica| replica.store.stats().seeks) {
            trace::count("crashes with requests in order");
        }
        self.end(crash);
    }

    /// Asks its node to stop, and kills it if that takes long, as an init system would.
    pub async fn stop(&self) {
        let Some(life) = self.life() else { return };
        tracing::info!("n{} is asked to stop", self.id.0);
        let stopping = self.perform(|host| async move { host.stop().await });
        if executor::timeout(ms(5000), stopping).await.flatten().is_some() {
            trace::count("clean stops");
        }
        if life.process.is_alive() {
            self.end(Crash::Process);
        }
    }

    pub(super) fn end(&self, crash: Crash) {
        if let Some(life) = self.life.take() {
            self.network.hang_up(self.id);
            life.process.kill();
        }
        if crash == Crash::Power {
            self.archive.flush_notes.lock().clear();
            self.allowances.note_power_cut(self);
        }
        for drive in self.drives() {
            match crash {
                Crash::Process => drive.disk().kill_process(),
                Crash::Power => drive.disk().lose_power(),
            }
        }
    }
}

/// The node's own copy of the map. A save takes time, and a crash meanwhile leaves the one before.
#[derive(Default)]
struct SimArchive {
    map: Mutex<Option<Snapshot>>,
    ever_saved: Mutex<Vec<Landmark>>,
    vow: Mutex<Option<Position>>,
    flush_counts: Mutex<FlushCounts>,
    /// Lost with the power.
    flush_notes: Mutex<BTreeMap<DiskId, u64>>,
    longest_save: Mutex<Option<Duration>>,
}

impl SimArchive {
    fn take_time(&self) -> executor::Sleep {
        executor::sleep(dice::up_to(self.longest_save.lock().unwrap_or(ms(20))))
    }

    fn counts(&self) -> FlushCounts {
        self.flush_counts.lock().iter().copied().chain(self.flush_notes.lock().clone()).collect()
    }
}

impl Archive for SimArchive {
    fn load(&self) -> BoxFuture<'_, Option<Snapshot>> {
        Box::pin(async { self.map.lock().clone() })
    }

    fn save(&self, snapshot: Snapshot) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async {
            self.take_time().await;
            self.ever_saved.lock().push(snapshot.position.into());
            *self.map.lock() = Some(snapshot);
            Ok(())
        })
    }

    fn load_vow(&self) -> BoxFuture<'_, Option<Position>> {
        Box::pin(async { *self.vow.lock() })
    }

    fn save_vow(&self, vow: Position) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async move {
            self.take_time().await;
            *self.vow.lock() = Some(vow);
            Ok(())
        })
    }

    fn load_flush_counts(&self) -> BoxFuture<'_, FlushCounts> {
        Box::pin(async { self.counts() })
    }

    fn note_flush_count(&self, disk: DiskId, flush_count: u64) {
        self.flush_notes.lock().insert(disk, flush_count);
    }

    fn save_flush_counts(&self, counts: FlushCounts) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async {
            self.take_time().await;
            *self.flush_counts.lock() = counts;
            Ok(())
        })
    }
}
