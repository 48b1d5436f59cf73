//! The clients. A body is its put's number and then zeros, which a simulated disk need not store.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cairn_bench::{Choice, Sampler, Upload, Workload};
use cairn_cluster::{ByteRange, Coordinator, Error, Node, Put};
use cairn_map::NodeId;
use cairn_sim::cluster::World;
use cairn_sim::cluster::machinery::{dice, executor};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tokio::sync::RwLock;

use crate::report::Latencies;

const FILL_ATTEMPTS: u32 = 20;
const MOST_CLIENTS: usize = 2000;
/// A client of a closed loop pauses so long after a request that failed.
const BACK_OFF: Duration = Duration::from_millis(100);
/// Sizes are drawn afresh while fewer than this are spare.
const SPARE_SIZES: usize = 256;
pub const MIB: u64 = 1 << 20;
pub const METADATA: Bytes = Bytes::from_static(b"content-type: application/octet-stream");
pub static ZEROS: [u8; MIB as usize] = [0; MIB as usize];

pub struct Load {
    world: Rc<World>,
    sampler: Sampler,
    /// Requests go to the nodes up to this one.
    doors: u32,
    /// The live keys, by popularity.
    ranks: RefCell<Vec<u64>>,
    /// Their sizes.
    sizes: RefCell<Vec<u64>>,
    /// The sizes of objects that are gone. New objects take theirs from here, so that the disks
    /// stay as full as they were: with fresh draws, small disks wander by several percent.
    spare_sizes: RefCell<Vec<u64>>,
    /// Whether the size of a put that failed joins them, and so is tried again.
    pub retries: Cell<bool>,
    /// Keys that have lost their rank, and are yet to be deleted.
    displaced: RefCell<VecDeque<u64>>,
    serial: Cell<u64>,
    /// Held for writing by a put that keeps failing, so that it has the disks to itself.
    right_of_way: RwLock<()>,
    latencies: RefCell<Latencies>,
}

/// Apart from the simulator's dice, so that two builds meet the same requests.
pub type Random = Xoshiro256PlusPlus;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Call {
    Get,
    Put,
    Delete,
    Create,
    Part,
    Complete,
    Abort,
}

/// The node that a request goes to.
type Door = Arc<Coordinator>;
/// What a body begins with, and its ETag.
type Tag = [u8; 16];

async fn send(mut put: Put, tag: Tag, size_bytes: u64) -> Result<(), Error> {
    put.write(Bytes::copy_from_slice(&tag[..tag.len().min(size_bytes as usize)])).await?;
    for offset in (tag.len() as u64..size_bytes).step_by(MIB as usize) {
        let bytes = MIB.min(size_bytes - offset) as usize;
        put.write(Bytes::from_static(&ZEROS[..bytes])).await?;
    }
    put.commit(tag, METADATA).await.map(drop)
}

/// By rank: as many as make up `bytes`, or else the workload's number.
pub fn first_sizes(workload: &Workload, bytes: Option<u64>, random: &mut Random) -> Vec<u64> {
    let (sampler, mut sizes, mut sum) = (workload.sampler(), Vec::new(), 0);
    while bytes.map_or((sizes.len() as u64) < workload.objects, |bytes| sum < bytes) {
        sum += *sizes.push_mut(sampler.size_bytes(random));
    }
    sizes
}

/// Waits for the next of requests that arrive independently.
pub async fn next_arrival(per_second: f64, random: &mut Random) {
    let gap = -(1.0 - random.random::<f64>()).ln() / per_second;
    executor::sleep(Duration::from_secs_f64(gap)).await;
}

impl Load {
    pub fn new(world: Rc<World>, workload: &Workload, doors: u32) -> Self {
        let (ranks, sizes, spare_sizes, displaced, serial, right_of_way, latencies) =
            Default::default();
        let sampler = workload.sampler();
        Self {
            world,
            sampler,
            doors,
            ranks,
            sizes,
            spare_sizes,
            retries: Cell::new(true),
            displaced,
            serial,
            right_of_way,
            latencies,
        }
    }

    pub async fn fill(&self, sizes: Vec<u64>) {
        self.sizes.replace(sizes.clone());
        self.ranks.replace(sizes.iter().map(|_| self.next_serial()).collect());
        let put = |(key, size_bytes)| self.put_patiently(key, size_bytes);
        let mut objects: Vec<_> = (0..).zip(sizes).collect();
        objects.shuffle(&mut Random::seed_from_u64(dice::bits()));
        futures::stream::iter(objects).for_each_concurrent(self.clients(), put).await;
    }

    /// Takes over objects that are stored already. The last has the highest of the `keys`.
    pub fn adopt(&self, keys: Vec<u64>, sizes: Vec<u64>) {
        self.serial.set(keys.last().map_or(0, |last| last + 1));
        self.ranks.replace(keys);
        self.sizes.replace(sizes);
    }

    /// Replaces so many `objects`, as fast as the disks allow.
    pub async fn age(&self, objects: u64, random: &mut Random) {
        let replace = |_| {
            let (key, size_bytes) = (self.next_serial(), self.next_size(random));
            let rank = self.sampler.displaced_rank(random);
            async move {
                self.put_patiently(key, size_bytes).await;
                self.take_rank(rank, key, size_bytes);
                self.delete_displaced().await;
            }
        };
        futures::stream::iter(0..objects).for_each_concurrent(self.clients(), replace).await;
        while !self.displaced.borrow().is_empty() {
            self.delete_displaced().await;
        }
        self.take_latencies();
    }

    /// Requests arrive at random times, whatever the cluster does.
    pub async fn offer(self: &Rc<Self>, per_second: f64, duration: Duration, random: &mut Random) {
        let end = executor::now() + duration;
        while executor::now() < end {
            next_arrival(per_second, random).await;
            let (load, mut random) = (self.clone(), Random::from_rng(random));
            executor::spawn(async move { _ = load.request(&mut random).await });
        }
    }

    /// Each of so many `clients` sends a request when its last has been answered.
    pub async fn loop_closed(&self, clients: u64, duration: Duration, random: &mut Random) {
        let end = executor::now() + duration;
        let client = async |mut random| {
            while executor::now() < end {
                if !self.request(&mut random).await {
                    executor::sleep(BACK_OFF).await;
                }
            }
        };
        join_all((0..clients).map(|_| client(Random::from_rng(random)))).await;
    }

    /// Makes the next request of the workload, and says whether it was served.
    async fn request(&self, random: &mut Random) -> bool {
        match self.sampler.choice(random) {
            Choice::Get { rank } => self.get(rank).await,
            Choice::Overwrite { rank } => self.overwrite(rank, random).await,
            Choice::Turnover if self.displaced.borrow().is_empty() => self.displace(random).await,
            Choice::Turnover => self.delete_displaced().await,
        }
    }

    /// Of the requests that have ended since the last call.
    pub fn take_latencies(&self) -> Latencies {
        self.latencies.take()
    }

    fn clients(&self) -> usize {
        (8 * self.world.layout.nodes as usize * self.world.layout.drives).min(MOST_CLIENTS)
    }

    fn next_serial(&self) -> u64 {
        self.serial.replace(self.serial.get() + 1)
    }

    fn key_at(&self, rank: usize) -> u64 {
        self.ranks.borrow()[rank]
    }

    fn next_size(&self, random: &mut Random) -> u64 {
        let mut spare = self.spare_sizes.borrow_mut();
        match spare.len() {
            ..SPARE_SIZES => self.sampler.size_bytes(random),
            len => spare.swap_remove(random.random_range(0..len)),
        }
    }

    async fn overwrite(&self, rank: usize, random: &mut Random) -> bool {
        let (key, size_bytes) = (self.key_at(rank), self.next_size(random));
        let is_put = self.put(key, size_bytes).await;
        if is_put && self.key_at(rank) == key {
            self.resize(rank, size_bytes);
        } else if is_put || self.retries.get() {
            self.spare_sizes.borrow_mut().push(size_bytes);
        }
        is_put
    }

    async fn displace(&self, random: &mut Random) -> bool {
        let (key, size_bytes) = (self.next_serial(), self.next_size(random));
        let is_put = self.put(key, size_bytes).await;
        if is_put {
            self.take_rank(self.sampler.displaced_rank(random), key, size_bytes);
        } else if self.retries.get() {
            self.spare_sizes.borrow_mut().push(size_bytes);
        }
        is_put
    }

    fn take_rank(&self, rank: usize, key: u64, size_bytes: u64) {
        let displaced = std::mem::replace(&mut self.ranks.borrow_mut()[rank], key);
        self.displaced.borrow_mut().push_back(displaced);
        self.resize(rank, size_bytes);
    }

    fn resize(&self, rank: usize, size_bytes: u64) {
        let freed = std::mem::replace(&mut self.sizes.borrow_mut()[rank], size_bytes);
        self.spare_sizes.borrow_mut().push(freed);
    }

    async fn delete_displaced(&self) -> bool {
        let Some(key) = self.displaced.borrow_mut().pop_front() else { return true };
        let bucket = self.world.bucket.clone();
        let deleted =
            self.ask(Call::Delete, async move |node| node.delete(&bucket, &key.to_string()).await);
        // Or an overloaded cluster would grow fuller than it was meant to be.
        let is_deleted = deleted.await.is_some();
        if !is_deleted {
            self.displaced.borrow_mut().push_back(key);
        }
        is_deleted
    }

    /// A disk that is short of room serves small puts first, so at full speed a large one can starve.
    async fn put_patiently(&self, key: u64, size_bytes: u64) {
        let succeeds = async || {
            for _ in 0..FILL_ATTEMPTS {
                if self.put(key, size_bytes).await {
                    return true;
                }
                executor::sleep(Duration::from_secs(1)).await;
            }
            false
        };
        drop(self.right_of_way.read().await);
        if !succeeds().await {
            let _alone = self.right_of_way.write().await;
            assert!(succeeds().await, "the objects do not fit");
        }
    }

    async fn put(&self, key: u64, size_bytes: u64) -> bool {
        let (bucket, began) = (self.world.bucket.clone(), executor::now());
        let tag = (u128::from(key) << 64 | u128::from(self.next_serial())).to_le_bytes();
        let upload = self.sampler.upload_for(size_bytes);
        if let Upload::InParts { part_bytes, at_once } = upload {
            return self.put_in_parts(key, tag, size_bytes, part_bytes, at_once).await.is_some();
        }
        let done = self.ask(Call::Put, async move |node| {
            send(node.put(&bucket, &key.to_string(), size_bytes), tag, size_bytes).await
        });
        if done.await.is_none() {
            return false;
        }
        let latencies = &mut *self.latencies.borrow_mut();
        let class = if size_bytes > MIB { &mut latencies.large_puts } else { &mut latencies.puts };
        class.push(executor::now() - began);
        if size_bytes <= MIB {
            latencies.by_second.entry(began.as_secs()).or_default()[1]
                .push(executor::now() - began);
        }
        true
    }

    /// Each part is timed as a large put. An upload of which any request fails is aborted.
    async fn put_in_parts(
        &self,
        key: u64,
        tag: Tag,
        size_bytes: u64,
        part_bytes: u64,
        at_once: usize,
    ) -> Option<()> {
        let address = || (self.world.bucket.clone(), key.to_string());
        let (bucket, name) = address();
        let create = async move |node: Door| node.create_upload(&bucket, &name, METADATA).await;
        let id = self.ask(Call::Create, create).await?;
        let put_part = async |(number, offset): (u16, u64)| {
            let ((bucket, name), began) = (address(), executor::now());
            let bytes = part_bytes.min(size_bytes - offset);
            let put = async move |node: Door| {
                send(node.put_part(&bucket, &name, id, number, bytes).await?, tag, bytes).await
            };
            self.ask(Call::Part, put).await.ok_or(())?;
            self.latencies.borrow_mut().large_puts.push(executor::now() - began);
            Ok::<_, ()>((number, tag))
        };
        let parts = futures::stream::iter((1..).zip((0..size_bytes).step_by(part_bytes as usize)));
        if let Ok(parts) = parts.map(put_part).buffered(at_once).try_collect::<Vec<_>>().await {
            let (bucket, name) = address();
            let complete = async move |node: Door| {
                node.complete_upload(&bucket, &name, id, &parts, tag, |_| METADATA).await
            };
            if self.ask(Call::Complete, complete).await.is_some() {
                return Some(());
            }
        }
        let (bucket, name) = address();
        let abort = async move |node: Door| node.abort_upload(&bucket, &name, id).await;
        self.ask(Call::Abort, abort).await;
        None
    }

    async fn get(&self, rank: usize) -> bool {
        let (bucket, key, began) = (self.world.bucket.clone(), self.key_at(rank), executor::now());
        let got = self.ask(Call::Get, async move |node| {
            let mut object =
                match node.registers.get(&bucket, &key.to_string(), ByteRange::ALL.into()).await {
                    Err(Error::NoSuchKey) => return Ok(None),
                    object => object?,
                };
            let first = object.body.next().await?.expect("no body is empty");
            let (first_byte, mut bytes) = (executor::now() - began, first.len() as u64);
            assert!(first.starts_with(&object.info.attributes.etag));
            assert_eq!(first[8..16], key.to_le_bytes());
            while let Some(block) = object.body.next().await? {
                bytes += block.len() as u64;
            }
            assert_eq!(bytes, object.info.size_bytes);
            Ok(Some((first_byte, bytes)))
        });
        match got.await {
            Some(Some((first_byte, bytes))) => {
                let mut latencies = self.latencies.borrow_mut();
                latencies.first_bytes.push(first_byte);
                latencies.by_second.entry(began.as_secs()).or_default()[0].push(first_byte);
                latencies.large_gets.extend((bytes > MIB).then(|| executor::now() - began));
            }
            Some(None) => assert_ne!(self.key_at(rank), key, "missing, yet not deleted"),
            None => return false,
        }
        true
    }

    /// `None`, and counted, if it fails or is not admitted.
    async fn ask<T: 'static>(
        &self,
        call: Call,
        request: impl AsyncFnOnce(Door) -> Result<T, Error> + 'static,
    ) -> Option<T> {
        let machine = self.world.machine(NodeId(dice::within(1..=self.doors)));
        let answer = machine.perform(move |host| async move {
            let admits = if call == Call::Get { Node::admits_read } else { Node::admits_write };
            match admits(host.node()) {
                true => request(host.coordinator().clone()).await,
                false => Err(Error::Overloaded),
            }
        });
        let answer = answer.await.unwrap_or(Err(Error::Unavailable));
        let latencies = &mut *self.latencies.borrow_mut();
        match answer {
            Ok(_) => latencies.served += 1,
            Err(Error::Overloaded) => latencies.refusals += 1,
            Err(ref error) => {
                *latencies.failures.entry(format!("{call:?}: {error}")).or_default() += 1
            }
        }
        answer.ok()
    }
}
