//! What the judge and its victim say to each other, and the objects that they both know.

use std::io::{Read, Write};
use std::path::PathBuf;
use std::sync::LazyLock;

use bytes::Bytes;
use cairn_store::{Edge, Geometry};
use rand::{RngCore, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// How a victim is to open its disk.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Orders {
    pub path: PathBuf,
    pub geometry: Geometry,
    pub format: bool,
    /// Through the fault layer, so that the kill is a power cut. Otherwise as in production.
    pub power_cut: bool,
    pub batch_bytes: u32,
    pub window_bytes: u64,
    pub index_cache_bytes: u64,
    /// Most bodies go to small extents, as large ones do on a hard disk.
    pub bodies_apart: bool,
    /// The log has so many extents on flash, in the disk's folder.
    pub flash_extents: u32,
    /// The position of an edge to leave out, in [`Edge::ALL`].
    pub omit: Option<usize>,
    /// It is to die after this many I/Os, which may be before it has opened.
    pub fuse: Option<u32>,
}

impl Orders {
    pub fn omitted_edge(&self) -> Option<Edge> {
        self.omit.map(|position| Edge::ALL[position])
    }
}

/// An object's name. It also fixes the object's size, so that overwrites keep a disk as full.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    pub number: u32,
    pub size_bytes: u32,
}

impl Name {
    pub fn key(self) -> Bytes {
        self.number.to_string().into()
    }

    pub fn body(self, version: u64) -> Bytes {
        const NOISE_BYTES: usize = 4 << 20;
        static NOISE: LazyLock<Bytes> = LazyLock::new(|| {
            let mut noise = vec![0; 2 * NOISE_BYTES];
            Xoshiro256PlusPlus::seed_from_u64(0).fill_bytes(&mut noise);
            noise.into()
        });
        let start = xxh3_64(&version.to_le_bytes()) as usize % NOISE_BYTES;
        NOISE.slice(start..start + self.size_bytes as usize)
    }
}

/// What lights the fuse.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Aim {
    Move,
    Checkpoint,
    Reset,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Request {
    Put(Name, u64),
    Delete(Name, u64),
    Get(Name),
    Audit,
    Status,
    /// Be killed this many I/Os after the next such event.
    Die(Aim, u32),
    /// Whether flushes are to hang on their way to the disk.
    StallFlushes(bool),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    /// The key durably has this version.
    Written(u64),
    Full,
    Absent,
    Tombstone(u64),
    Object {
        version: u64,
        hash: u64,
    },
    Status(Status),
    Done,
    /// Nothing excuses one, as the disk is healthy.
    Error(String),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Status {
    pub live_bytes: u64,
    pub entries: u64,
    /// Writes that the disk has completed since a flush last reached it.
    pub unflushed_writes: u64,
}

pub fn send(to: &mut impl Write, message: &impl Serialize) -> std::io::Result<()> {
    let bytes = postcard::to_stdvec(message).unwrap();
    to.write_all(&(bytes.len() as u32).to_le_bytes())?;
    to.write_all(&bytes)
}

pub fn receive<T: DeserializeOwned>(from: &mut impl Read) -> std::io::Result<T> {
    let mut len = [0; 4];
    from.read_exact(&mut len)?;
    let mut bytes = vec![0; u32::from_le_bytes(len) as usize];
    from.read_exact(&mut bytes)?;
    Ok(postcard::from_bytes(&bytes).unwrap())
}
