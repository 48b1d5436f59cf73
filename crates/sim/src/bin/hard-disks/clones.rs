//! Full disks by the thousand: one is filled and aged, and every drive gets a copy of its image.
//!
//! The objects in that image are *ballast*, under keys that the cluster ignores. Those of the disk
//! that is to fail are then given real names on their three members, where they lie. So a source has
//! them scattered among all else. Each disk that takes part in the rebuild gets its share of the
//! clients' load as requests to its store, for its ballast. The others are left idle.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use cairn_bench::Sampler;
use cairn_cluster::key;
use cairn_disk::{Image, Priority, Usage};
use cairn_map::DiskId;
use cairn_sim::cluster::machinery::executor;
use cairn_sim::cluster::{Crash, World};
use cairn_store::{Attributes, Birth, Block, Error, Handle, Header, Key, Span, Version};
use futures::StreamExt;
use futures::future::try_join_all;
use rand::seq::{SliceRandom, index};
use rand::{Rng, SeedableRng};

use crate::load::{METADATA, MIB, Random, ZEROS, next_arrival};

/// For each 256 operations of the workload, a disk takes so many puts and deletes, as each has three
/// copies. So many reads take as much of its time as the gets that caches of 2% leave.
const PUTS: u32 = 120;
const DELETES: u32 = 108;
const READS: u32 = 56;
const SCRUB_BYTES: u64 = 4 * MIB;
const SCRUB_PAUSE: Duration = Duration::from_millis(500);
const FILLING_CLIENTS: usize = 24;
/// Ageing replaces one object in so many at a time, which trade their sizes.
const AGEING_SHARE: usize = 20;

pub struct Clones {
    world: Rc<World>,
    victim: DiskId,
    sampler: Sampler,
    /// Each would be on the `victim`, if it were not ballast.
    pub names: Vec<u64>,
    counter: Cell<u64>,
    /// Operations a second a disk.
    pub rate: Cell<u32>,
    /// The disks that get requests, each with its usage when it was last printed, and when that was.
    loaded: RefCell<BTreeMap<DiskId, (Usage, Duration)>>,
}

impl Clones {
    pub fn new(world: Rc<World>, victim: DiskId, sampler: Sampler, objects: usize) -> Rc<Self> {
        let map = world.map();
        let is_held = |name: &u64| {
            map.seated(victim).partitions.contains(world.partition(&map, &name.to_string()))
        };
        let names = (0..).filter(is_held).take(objects).collect();
        let (counter, rate, loaded) = Default::default();
        Rc::new(Self { world, victim, sampler, names, counter, rate, loaded })
    }

    /// Fills every disk with objects of `sizes`, of which a share has been replaced to `age` them.
    pub async fn fill(&self, sizes: &mut [u64], age: f64, random: &mut Random) {
        let store = self.store(self.victim);
        self.put_all(&store, sizes.iter().copied().enumerate()).await;
        for _ in 0..(age * AGEING_SHARE as f64).ceil() as usize {
            let chosen = index::sample(random, sizes.len(), sizes.len() / AGEING_SHARE);
            let mut traded = Vec::from_iter(chosen.iter().map(|nth| sizes[nth]));
            traded.shuffle(random);
            chosen.iter().zip(&traded).for_each(|(nth, &size_bytes)| sizes[nth] = size_bytes);
            self.put_all(&store, chosen.iter().zip(traded)).await;
        }
        // Garbage collection catches up.
        executor::sleep(Duration::from_secs(20)).await;
        store.checkpoint().await.expect("the disk works");
        self.copy_to_every_drive();
        self.world.until_whole().await.expect("the cluster starts again");
        self.name_objects().await;
    }

    async fn put_all(&self, store: &Handle, objects: impl Iterator<Item = (usize, u64)>) {
        let put = async |(nth, size_bytes)| {
            self.put(store, self.names[nth], size_bytes).await.expect("the objects fit")
        };
        futures::stream::iter(objects).for_each_concurrent(FILLING_CLIENTS, put).await;
    }

    fn copy_to_every_drive(&self) {
        let (world, machines) = (&self.world, self.world.machines());
        machines.iter().for_each(|machine| machine.crash(Crash::Process));
        let full = world.drive(world.map().seated(self.victim)).disk().snapshot();
        for drive in machines.iter().flat_map(|machine| machine.drives()) {
            let own = drive.disk().snapshot();
            drive.disk().roll_back(relabel(full.clone(), &own, world.layout.geometry.disk_bytes));
        }
        machines.iter().for_each(|machine| machine.start());
    }

    async fn name_objects(&self) {
        let (world, map) = (&self.world, &self.world.map());
        let rename = async |(name, disk): (u64, DiskId)| {
            let (store, key) = (self.store(disk), world.store_key(&name.to_string()));
            let held = store.stat(ballast(name)).await?.expect("each disk has each").version;
            let members = map.members(world.partition(map, &name.to_string()));
            let version = version(members.expect("it is placed").epoch.0, 1);
            store.link_as_it_is((key, version), (ballast(name), held)).await?;
            store.forget(ballast(name), held).await
        };
        let on_holders =
            |&name: &u64| world.holders(&name.to_string()).into_iter().map(move |it| (name, it));
        let renames = futures::stream::iter(self.names.iter().flat_map(on_holders)).map(rename);
        renames.buffer_unordered(10_000).for_each(async |it| assert_eq!(it, Ok(true))).await;
    }

    /// Loads the members of the victim's partitions, and each disk that joins them.
    pub async fn keep_loading(self: Rc<Self>, mut random: Random) {
        let partitions = self.world.map().seated(self.victim).partitions.clone();
        loop {
            let map = self.world.map();
            let disks =
                partitions.iter().flat_map(|id| map.partition(id)).flat_map(|it| it.disks());
            for disk in disks.filter(|&disk| disk != self.victim) {
                self.loaded.borrow_mut().entry(disk).or_insert_with(|| {
                    executor::spawn(self.clone().load(disk, Random::from_rng(&mut random)));
                    (self.usage(disk), executor::now())
                });
            }
            executor::sleep(Duration::from_millis(20)).await;
        }
    }

    async fn load(self: Rc<Self>, disk: DiskId, mut random: Random) {
        let (store, scrubbed) = (self.store(disk), self.store(disk));
        executor::spawn(async move {
            while scrubbed.scrub(SCRUB_BYTES).await.is_ok() {
                executor::sleep(SCRUB_PAUSE).await;
            }
        });
        // All have the same free room, so in a short run none might come to collect.
        store.reclaim();
        loop {
            let per_second = f64::from(self.rate.get() * (PUTS + DELETES + READS)) / 256.0;
            next_arrival(per_second, &mut random).await;
            let (clones, store) = (self.clone(), store.clone());
            let name = self.names[random.random_range(0..self.names.len())];
            let size_bytes = self.sampler.size_bytes(&mut random);
            let choice = random.random_range(0..PUTS + DELETES + READS);
            executor::spawn(async move {
                let outcome = if choice < PUTS {
                    clones.put(&store, name, size_bytes).await
                } else if choice < PUTS + DELETES {
                    // The puts replace objects, so this need only cost its commit.
                    store.delete(ballast(u64::MAX), clones.next_version()).await.map(drop)
                } else {
                    read(&store, name).await
                };
                outcome.expect("the disk works, and has room");
            });
        }
    }

    /// Prints where the time of the loaded disks has gone since the last call.
    pub fn print_disks(&self) {
        let (mut usages, mut time, now) = (Vec::new(), Duration::ZERO, executor::now());
        for (&disk, last) in self.loaded.borrow_mut().iter_mut() {
            let (before, since) = std::mem::replace(last, (self.usage(disk), now));
            usages.push(last.0.since(&before));
            time += now - since;
        }
        println!("  of the {} disks that take part:", usages.len());
        println!("{}", usages.into_iter().sum::<Usage>().table(time));
    }

    /// The body is one that the clients could have put.
    async fn put(&self, store: &Handle, name: u64, size_bytes: u64) -> Result<(), Error> {
        let version = self.next_version();
        let etag = (u128::from(name) << 64 | u128::from(version.counter)).to_le_bytes();
        let attributes = Attributes { etag, ..Attributes::default() };
        let header = Header { key: ballast(name), version, attributes, metadata: METADATA };
        let window = |offset: u64| {
            let zeros = &ZEROS[..MIB.min(size_bytes - offset) as usize];
            let tagged = || Bytes::from([&etag, &zeros[etag.len()..]].concat());
            Block::split(if offset == 0 { tagged() } else { Bytes::from_static(zeros) }).collect()
        };
        if size_bytes <= MIB {
            return store.put(header, window(0)).await.map(drop);
        }
        let mut upload = store.stream(size_bytes).await?;
        for offset in (0..size_bytes).step_by(MIB as usize) {
            upload.append(window(offset)).await?;
        }
        upload.commit(header).await.map(drop)
    }

    fn next_version(&self) -> Version {
        version(1, self.counter.replace(self.counter.get() + 1))
    }

    fn store(&self, disk: DiskId) -> Handle {
        self.world.replica(self.world.map().seated(disk)).expect("it is served").store.clone()
    }

    fn usage(&self, disk: DiskId) -> Usage {
        self.world.drive(self.world.map().seated(disk)).usage()
    }
}

fn version(epoch: u64, counter: u64) -> Version {
    Version { epoch, counter, born: Birth::new(epoch), ..Version::default() }
}

fn ballast(name: u64) -> Key {
    key::local(format!("~ballast {name}").as_bytes())
}

async fn read(store: &Handle, name: u64) -> Result<(), Error> {
    /// As many as a get reads ahead.
    const WINDOWS: usize = 5;
    let Some(reader) = store.open(ballast(name)).await? else { return Ok(()) };
    let offsets = Vec::from_iter((0..reader.stat().size_bytes()).step_by(MIB as usize));
    let window = |&offset: &u64| {
        let priority = if offset == 0 { Priority::Foreground } else { Priority::Bulk };
        reader.read(Span { range: offset..offset + MIB, metadata: offset == 0, priority })
    };
    window(&0).await?;
    for ahead in offsets[1..].chunks(WINDOWS) {
        try_join_all(ahead.iter().map(window)).await?;
    }
    Ok(())
}

/// Gives each superblock of `image` the label of `own`, by the layout in `crates/store/FORMAT.md`.
fn relabel(mut image: Image, own: &Image, disk_bytes: u64) -> Image {
    const COPY_BYTES: u64 = 4096;
    const LABEL: std::ops::Range<usize> = 12..44;
    for offset in [0, COPY_BYTES, disk_bytes - 2 * COPY_BYTES, disk_bytes - COPY_BYTES] {
        let mut copy = image.read(offset, COPY_BYTES as usize - size_of::<u64>());
        copy[LABEL].copy_from_slice(&own.read(offset, LABEL.end)[LABEL]);
        copy.extend(Block::new(copy.clone().into()).checksum().to_le_bytes());
        image.write(offset, copy.into());
    }
    image
}
