//! The objects that the benchmark puts and gets.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cairn_disk::{Device, Priority};
use cairn_store::{
    Attributes, BLOCK_BYTES, Birth, Block, Config, Geometry, Handle, Header, Key, Label, Span,
    Start, Version,
};
use futures::{StreamExt, TryStreamExt, stream};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use xxhash_rust::xxh3::xxh3_128;

pub const KIB: u64 = 1 << 10;
pub const MIB: u64 = 1 << 20;
pub const GIB: u64 = 1 << 30;

/// How many overwrites are under way while a disk is aged.
pub const IN_FLIGHT: usize = 32;

/// A simulated disk need not store zeros, so bodies are of those but for their first bytes.
static BLOCK: LazyLock<Bytes> = LazyLock::new(|| {
    rng(0).random_iter().take(16).chain(std::iter::repeat(0)).take(BLOCK_BYTES).collect()
});

pub fn rng(seed: u64) -> Xoshiro256PlusPlus {
    Xoshiro256PlusPlus::seed_from_u64(seed)
}

pub async fn format(device: Arc<dyn Device>, config: Config) -> Result<Handle> {
    let geometry = Geometry::new(device.size_bytes(), None);
    format_as(device, geometry, config).await
}

pub async fn format_as(
    device: Arc<dyn Device>,
    geometry: Geometry,
    config: Config,
) -> Result<Handle> {
    let start = Start::Format { label: Label([0; 32]), geometry };
    Ok(Handle::start(device, start, config, 1, drop).await?.0)
}

pub async fn reopen(device: Arc<dyn Device>, config: Config) -> Result<Handle> {
    Ok(Handle::start(device, Start::Existing, config, rand::random(), drop).await?.0)
}

/// Forty bytes, such as `u0041523/photos/2025/07/3fa94c0be112.jpg`: one of 50,000 users, a month
/// and a random name. Consecutive objects are nowhere near each other in key order.
pub fn key(object: u64) -> Key {
    let hash = xxh3_128(&object.to_le_bytes());
    let (user, month) = (hash as u32 % 50_000, (hash >> 32) as u32 % 48);
    let (year, month, name) = (2023 + month / 12, 1 + month % 12, hash >> 80);
    format!("u{user:07}/photos/{year}/{month:02}/{name:012x}.jpg").into()
}

/// With a version and attributes that take as much room as a cluster's would.
pub fn header(object: u64, counter: u64) -> Header {
    let hash = xxh3_128(&(object ^ counter << 40).to_be_bytes());
    Header {
        key: key(object),
        version: Version {
            epoch: 1000,
            counter,
            writer: hash as u64,
            step: 0,
            born: Birth::new(1000),
        },
        attributes: Attributes {
            etag: hash.to_le_bytes(),
            parts: 0,
            modified_ms: 1_800_000_000_000 + object,
            ..Attributes::default()
        },
        metadata: Bytes::new(),
    }
}

pub fn body(size_bytes: u64) -> Vec<Block> {
    let starts = (0..size_bytes as usize).step_by(BLOCK_BYTES);
    starts.map(|at| Block::new(BLOCK.slice(..BLOCK_BYTES.min(size_bytes as usize - at)))).collect()
}

pub async fn put(store: &Handle, object: u64, counter: u64, size_bytes: u64) -> Result<()> {
    store.put(header(object, counter), body(size_bytes)).await?;
    Ok(())
}

/// Reads and checks an object that one disk read can cover.
pub async fn get(store: &Handle, object: u64) -> Result<()> {
    let reader = store.open(key(object)).await?.context("an object is missing")?;
    let size_bytes = reader.stat().object.context("an object is deleted")?.size_bytes;
    let span = Span { range: 0..size_bytes, metadata: true, priority: Priority::Foreground };
    ensure!(reader.read(span).await?.blocks == body(size_bytes), "an object has the wrong bytes");
    Ok(())
}

/// Runs `operation` for each of `numbers`, `in_flight` at a time.
pub async fn closed_loop<F: Future<Output = Result<()>>>(
    numbers: Range<u64>,
    in_flight: usize,
    operation: impl FnMut(u64) -> F,
) -> Result<()> {
    stream::iter(numbers).map(operation).buffer_unordered(in_flight).try_collect().await
}

/// Which objects are overwritten.
#[derive(Debug, Clone, Copy)]
pub enum Skew {
    Uniform,
    /// Nine overwrites in ten hit a tenth of the keys.
    Hot,
}

/// A set of objects that are overwritten for ever. Their sizes are even over `size_bytes`.
pub struct Population {
    pub objects: u64,
    size_bytes: Range<u64>,
    skew: Skew,
    rng: Xoshiro256PlusPlus,
    counter: u64,
}

impl Population {
    /// Puts objects until their bodies take `live_bytes`.
    pub async fn fill(
        store: &Handle,
        live_bytes: u64,
        size_bytes: Range<u64>,
        skew: Skew,
    ) -> Result<Self> {
        let objects = live_bytes / size_bytes.start.midpoint(size_bytes.end);
        let population = Self { objects, size_bytes, skew, rng: rng(1), counter: 1 };
        closed_loop(0..objects, 64, |object| put(store, object, 1, population.size_of(object)))
            .await?;
        Ok(population)
    }

    pub fn any(&mut self) -> u64 {
        self.rng.random_range(0..self.objects)
    }

    pub fn overwrite<'a>(
        &mut self,
        store: &'a Handle,
    ) -> impl Future<Output = Result<()>> + use<'a> {
        let any = self.any();
        let object = match self.skew {
            Skew::Uniform => any,
            Skew::Hot if self.rng.random_bool(0.9) => any - any % 10,
            Skew::Hot => (any - any % 10 + self.rng.random_range(1..10)).min(self.objects - 1),
        };
        self.counter += 1;
        put(store, object, self.counter, self.size_of(object))
    }

    /// Overwrites as many objects as there are, `times` over.
    pub async fn turn_over(&mut self, store: &Handle, times: u64) -> Result<()> {
        closed_loop(0..times * self.objects, IN_FLIGHT, |_| self.overwrite(store)).await
    }

    fn size_of(&self, object: u64) -> u64 {
        rng(object).random_range(self.size_bytes.clone())
    }
}
