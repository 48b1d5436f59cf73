//! A small cluster, and the moves that tests make on it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cairn_disk::{Priority, SimDisk};
use cairn_map::registry::{Position, Snapshot};
use cairn_map::{Bucket, Change, ClusterId, DiskId, Map, NodeId, Setting, Versioning};
use cairn_store::{Event, Geometry, Handle, Label, Pending, Span, Start, Stat, Version, Written};
use parking_lot::Mutex;

use super::world::{Drive, Fate, HOP, Oblivion, World};
use crate::follower::Follower;
use crate::server::Server;
use crate::{
    ByteRange, Config, Coordinator, Env, Error, Node, ObjectInfo, Read, RestoreGuard, Runtime, key,
};

pub const WINDOW: usize = 4096;
pub const SEEK: Duration = Duration::from_millis(40);

/// Node `n` has disk `n`. One more node has none, so that every call it makes can be obstructed.
pub struct Stage {
    pub world: Arc<World>,
    pub servers: Vec<Arc<Server>>,
    pub nodes: Vec<Arc<Coordinator>>,
    pub client: Arc<Coordinator>,
    pub bucket: Arc<Bucket>,
    disks: Vec<Arc<Drive>>,
}

/// Bytes that no other call gives, in whole or in part.
pub fn body(seed: u64, len: usize) -> Bytes {
    (0..len as u64)
        .map(|at| xxhash_rust::xxh3::xxh3_64_with_seed(&at.to_le_bytes(), seed) as u8)
        .collect()
}

impl Stage {
    /// One partition, on disks 1 to 3. Disk 4 is spare.
    pub async fn new() -> Self {
        Self::with(4, vec![[1, 2, 3]], Self::config()).await
    }

    /// The same, where two members are enough for a read.
    pub async fn on_physical_machines() -> Self {
        Self::with(4, vec![[1, 2, 3]], Config { memory_snapshots: false, ..Self::config() }).await
    }

    /// The same, where one member is enough for a read, or never is.
    pub async fn with_lone_reads(lone_reads: bool) -> Self {
        Self::with(4, vec![[1, 2, 3]], Config { lone_reads, ..Self::config() }).await
    }

    pub fn config() -> Config {
        Config {
            window_bytes: WINDOW as u64,
            min_part_bytes: 100,
            cache_bytes: 0,
            // As in the middle of an upgrade, when two members are confirmed and one may answer alone.
            memory_snapshots_bind_from: cairn_map::Level(u8::MAX),
            ..Config::default()
        }
    }

    pub async fn with(disk_count: u32, seats: Vec<[u32; 3]>, config: Config) -> Self {
        Self::with_disks(&vec![Geometry::tiny(128); disk_count as usize], seats, config).await
    }

    /// That disk has no room for one window beside its headroom.
    pub async fn with_a_small_third_disk() -> Self {
        let config = Config { window_bytes: 128 << 10, ..Self::config() };
        Self::with_disks(&[128, 128, 32].map(Geometry::tiny), vec![[1, 2, 3]], config).await
    }

    /// The map takes each of its three disks to be so large.
    pub async fn with_nominal_capacity(capacity_bytes: u64) -> Self {
        let map = first_map(3, vec![[1, 2, 3]], capacity_bytes);
        Self::with_map(&[Geometry::tiny(128); 3], map, Self::config()).await
    }

    pub async fn with_disks(geometries: &[Geometry], seats: Vec<[u32; 3]>, config: Config) -> Self {
        let map = first_map(geometries.len() as u32, seats, geometries[0].disk_bytes);
        Self::with_map(geometries, map, config).await
    }

    async fn with_map(geometries: &[Geometry], map: Map, config: Config) -> Self {
        let (world, disk_count) = (World::new(), geometries.len() as u32);
        let position = Position::founding(1, map.epoch());
        let snapshot = Snapshot { position, map: map.encode() };
        world.registry.lock().found(None, snapshot.clone()).unwrap();
        let env = Env { runtime: world.clone(), transport: world.clone(), registry: world.clone() };
        let (mut servers, mut disks) = (Vec::new(), Vec::new());
        for id in 1..=disk_count + 1 {
            let follower = Follower::new(env.clone(), &snapshot, None, &Config::default()).unwrap();
            tokio::spawn(follower.clone().run());
            let node = Node::new(env.clone(), config.clone(), NodeId(id), follower);
            node.take_time_count(crate::TimeCount::at(env.runtime.wall_ms()));
            let (upkeep, archive) = (Default::default(), Arc::new(Oblivion));
            servers.push(Server::new(
                node.clone(),
                RestoreGuard::new(node, upkeep, archive, map.epoch(), &map),
            ));
        }
        *world.nodes.lock() = servers.iter().map(|it| Arc::downgrade(&it.node)).collect();
        let nodes: Vec<_> = servers.iter().map(|it| it.coordinator.clone()).collect();
        for ((id, node), &geometry) in (1..).map(DiskId).zip(&servers).zip(geometries) {
            let disk = Arc::new(Mutex::new(SimDisk::new(geometry.disk_bytes, 512, 0)));
            let (start, owner) =
                (Start::Format { label: Label([0; 32]), geometry }, Arc::downgrade(node));
            let events = move |event| {
                if let (Event::Damaged { key, .. }, Some(node)) = (event, owner.upgrade()) {
                    node.replica(id).unwrap().report_damage(key);
                }
            };
            let device =
                Arc::new(Drive { disk, latency: Mutex::new(HOP), timed_from: Default::default() });
            let opening =
                Handle::start(device.clone(), start, Default::default(), world.random(), events);
            let replica = node.attach(id, opening.await.unwrap().0);
            // As upkeep does for a disk that has served its partitions since they were created.
            let founded = map.disk(id).unwrap().partitions.iter().collect();
            replica.unfinished.note_comparison(&map, &founded);
            disks.push(device);
        }
        let (client, bucket) =
            (nodes[disk_count as usize].clone(), map.bucket_named("b").unwrap().clone());
        Self { world, servers, nodes, client, bucket, disks }
    }

    /// Replaces all obstacles. Each is a node, the start of a request's name, and its fate.
    pub fn obstruct(&self, obstacles: &[(u32, &'static str, Fate)]) {
        obstacles.iter().for_each(|(_, what, _)| check_name(what));
        *self.world.obstacles.lock() =
            obstacles.iter().map(|&(node, what, fate)| (NodeId(node), what, fate)).collect();
    }

    pub fn down(&self, nodes: &[u32]) {
        self.obstruct(&nodes.iter().map(|&node| (node, "", Fate::Refused)).collect::<Vec<_>>());
    }

    /// Makes a change that only the nodes with disks hear of.
    pub async fn change(&self, change: Change) {
        let map = self.nodes[0].node.propose(change).await.unwrap();
        if map.awaits_ratification() {
            self.nodes[0].node.propose(Change::Ratify { through: map.epoch() }).await.unwrap();
        }
        self.announce().await;
    }

    /// The client is not told.
    pub async fn set_versioning(&self, mode: Versioning) {
        let setting = Setting::Versioning(mode);
        self.change(Change::Configure { bucket: self.bucket.id, setting }).await;
    }

    pub async fn announce(&self) {
        for node in &self.nodes[..self.disks.len()] {
            node.node.refresh().await.unwrap();
        }
    }

    pub async fn put(&self, name: &str, bytes: &Bytes) -> Result<ObjectInfo, Error> {
        let mut put = self.client.put(&self.bucket, name, bytes.len() as u64);
        for piece in bytes.chunks(1000) {
            put.write(bytes.slice_ref(piece)).await?;
        }
        put.commit([0; 16], Bytes::from_static(b"metadata")).await
    }

    pub async fn get(&self, name: &str) -> Result<Bytes, Error> {
        self.read(name, ByteRange::ALL.into()).await
    }

    pub async fn read(&self, name: &str, read: Read) -> Result<Bytes, Error> {
        let mut object = self.client.registers.get(&self.bucket, name, read).await?;
        assert_eq!(object.metadata, "metadata");
        drain(&mut object.body).await
    }

    pub fn store(&self, disk: u32) -> Handle {
        self.servers[disk as usize - 1].replica(DiskId(disk)).unwrap().store.clone()
    }

    pub async fn stat(&self, disk: u32, name: &str) -> Option<Stat> {
        self.store(disk).stat(key::object(&self.bucket, name).unwrap()).await.unwrap()
    }

    /// How many keys on `disk` have bytes.
    pub async fn objects_on(&self, disk: u32) -> usize {
        let page = self.store(disk).scan(Bytes::new(), None, 10_000).await.unwrap();
        page.entries.iter().filter(|(_, stat)| stat.object.is_some()).count()
    }

    /// How many writes all the disks have done.
    pub fn disk_writes(&self) -> u64 {
        self.disks.iter().map(|it| it.disk.lock().counters().writes).sum()
    }

    /// Flips a bit where `disk` has `bytes`.
    pub fn rot(&self, disk: u32, bytes: &[u8]) {
        let mut disk = self.disks[disk as usize - 1].disk.lock();
        let image = disk.peek(0, disk.size_bytes() as usize);
        let place = image.windows(bytes.len()).position(|place| place == bytes).unwrap();
        disk.flip_bit(place as u64);
    }

    pub fn slow_disk(&self, disk: u32, latency: Duration) {
        *self.disks[disk as usize - 1].latency.lock() = latency;
    }

    /// Makes hard disks of the first three, which all hold `name`.
    pub async fn seek(&self, name: &str) {
        for disk in 1..=3 {
            self.slow_disk(disk, SEEK);
            self.disks[disk as usize - 1].timed_from.get_or_init(tokio::time::Instant::now);
            while !self.store(disk).seeks() {
                self.read_from(disk, name).await;
            }
        }
    }

    /// Has `disk` read `name`, with no node taking part.
    pub async fn read_from(&self, disk: u32, name: &str) {
        let reader = self.store(disk).open(key::object(&self.bucket, name).unwrap()).await;
        let span = Span { range: 0..1, metadata: false, priority: Priority::Foreground };
        reader.unwrap().unwrap().read(span).await.unwrap();
    }

    /// Gives `disk` more to write than its store takes at once, so that the next write has to wait.
    pub fn cramp(&self, disk: u32) -> Vec<Pending<Written>> {
        let (store, mut writes) = (self.store(disk), Vec::new());
        loop {
            let (key, version) = (key::local(&writes.len().to_be_bytes()), Version::default());
            writes.push(store.delete(key.clone(), version));
            if !store.has_accepted(&key, version) {
                return writes;
            }
        }
    }

    pub fn is_behind(&self, disk: u32) -> bool {
        !self.client.node.map().seated(DiskId(disk)).behind.is_empty()
    }

    /// The total of a counter over all nodes.
    pub fn count(&self, counter: &str) -> u64 {
        let value = |node: &Arc<Coordinator>| {
            node.node.counters().find(|(name, ..)| *name == counter).unwrap().2
        };
        self.nodes.iter().map(value).sum()
    }

    /// Lets what is in flight finish, and gives the node and answer size of each call so far whose
    /// name starts with `what`. The log starts afresh.
    pub async fn calls(&self, what: &str) -> Vec<(u32, usize)> {
        check_name(what);
        tokio::time::sleep(Duration::from_secs(1)).await;
        let log = std::mem::take(&mut *self.world.log.lock());
        log.iter()
            .filter(|call| call.request.starts_with(what))
            .map(|call| (call.to.0, call.answer_bytes))
            .collect()
    }

    /// The disk that gets of `name` read from.
    pub async fn reader_of(&self, name: &str) -> u32 {
        self.calls("").await;
        self.client.registers.get(&self.bucket, name, ByteRange::Nothing.into()).await.unwrap();
        self.calls("Open").await[0].0
    }
}

pub async fn drain(body: &mut crate::Body) -> Result<Bytes, Error> {
    let mut all = Vec::new();
    while let Some(bytes) = body.next().await? {
        all.extend_from_slice(&bytes);
    }
    Ok(all.into())
}

/// What `work` gives, and how long it took on the paused clock.
pub async fn timed<T>(work: impl Future<Output = T>) -> (T, Duration) {
    let began = tokio::time::Instant::now();
    (work.await, began.elapsed())
}

fn first_map(disk_count: u32, seats: Vec<[u32; 3]>, capacity_bytes: u64) -> Map {
    let mut map = Map::new(ClusterId(1), (2, 3));
    let mut apply = |change| map.apply(&[change]).unwrap();
    for id in 1..=disk_count + 1 {
        apply(Change::PutNode { name: format!("n{id}"), zone: "z".into(), address: String::new() });
    }
    for id in 1..=disk_count {
        apply(Change::AddDisk { node: NodeId(id), path: "d".into(), capacity_bytes });
        apply(Change::OpenDisk { disk: DiskId(id), path: "d".into(), stamp: 1, closed: None });
    }
    apply(Change::Place { seats: seats.into_iter().map(|seats| seats.map(DiskId)).collect() });
    apply(Change::CreateBucket {
        name: "b".into(),
        created_ms: 0,
        grouping_depth: 0,
        access: Default::default(),
    });
    map.apply(&[Change::Ratify { through: map.epoch() }]).unwrap();
    map
}

fn check_name(what: &str) {
    assert!(what.is_empty() || crate::Frame::is_request_name(what), "no request is called {what}");
}

impl crate::Archive for Oblivion {
    fn load_time(&self) -> futures::future::BoxFuture<'_, Option<crate::TimeCount>> {
        Box::pin(async { None })
    }

    fn save_time(&self, _: crate::TimeCount) -> futures::future::BoxFuture<'_, Result<(), String>> {
        Box::pin(async { Ok(()) })
    }

    fn load_settled(
        &self,
        _: cairn_map::DiskId,
    ) -> futures::future::BoxFuture<'_, Option<Vec<u8>>> {
        Box::pin(async { None })
    }

    fn save_settled(
        &self,
        _: cairn_map::DiskId,
        _: Vec<u8>,
    ) -> futures::future::BoxFuture<'_, Result<(), String>> {
        Box::pin(async { Ok(()) })
    }

    fn load(&self) -> futures::future::BoxFuture<'_, Option<Snapshot>> {
        Box::pin(async { None })
    }

    fn save(&self, _: Snapshot) -> futures::future::BoxFuture<'_, Result<(), String>> {
        Box::pin(async {
            tokio::task::yield_now().await;
            Ok(())
        })
    }

    fn load_vow(&self) -> futures::future::BoxFuture<'_, Option<Position>> {
        Box::pin(async { None })
    }

    fn save_vow(&self, _: Position) -> futures::future::BoxFuture<'_, Result<(), String>> {
        Box::pin(async { Ok(()) })
    }

    fn load_flush_counts(&self) -> futures::future::BoxFuture<'_, crate::FlushCounts> {
        Box::pin(async { Vec::new() })
    }

    fn save_flush_counts(
        &self,
        _: crate::FlushCounts,
    ) -> futures::future::BoxFuture<'_, Result<(), String>> {
        Box::pin(async { Ok(()) })
    }
}
