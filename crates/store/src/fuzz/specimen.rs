//! Small, sound disks that have one of everything, for the fuzzer to start from.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use bytes::Bytes;
use cairn_disk::{Image, Priority};

use super::rig::Rig;
use crate::{Block, Error, Geometry, Handle, Header, Key, Label, Span, Start, Version};

pub static GEOMETRY: LazyLock<Geometry> = LazyLock::new(|| Geometry::tiny(40));
pub const KEYS: u64 = 60;

pub struct Specimen {
    pub image: Image,
    /// The last version written to each key.
    versions: BTreeMap<u64, u64>,
}

impl Specimen {
    /// Crashed and closed, young and after garbage collection.
    pub fn all() -> &'static [Self] {
        static ALL: LazyLock<Vec<Specimen>> = LazyLock::new(|| {
            let kinds = [(70, false), (70, true), (430, false), (430, true)];
            kinds.map(|(writes, closed)| Specimen::make(writes, closed)).into()
        });
        &ALL
    }

    pub fn pick(choice: u8) -> &'static Self {
        &Self::all()[usize::from(choice) % Self::all().len()]
    }

    fn make(writes: u64, closed: bool) -> Self {
        let (rig, mut versions) = (Rig::new(Image::default()), BTreeMap::new());
        let (store, _) =
            rig.start(Start::Format { label: Label([1; 32]), geometry: *GEOMETRY }).unwrap();
        for version in 1..=writes {
            let number = version * version * version / 7 % KEYS;
            rig.run(write(&store, number, version)).unwrap();
            versions.insert(number, version);
            if version % 25 == 0 {
                store.reclaim();
            }
        }
        if closed {
            rig.run(store.close()).unwrap();
        }
        rig.settle();
        Self { image: rig.snapshot(), versions }
    }

    /// Checks that no key has wrong bytes and, if `complete`, that none has gone back or missing.
    /// Returns how many gave an error instead.
    pub async fn verify(&self, store: &Handle, complete: bool) -> usize {
        let mut errors = 0;
        for (&number, &last) in &self.versions {
            match read(store, key(number)).await {
                Ok(found) => {
                    let (version, body) = found.unwrap_or_default();
                    assert!(version == last || !complete, "key {number} went back to {version}");
                    assert!(body == self::body(number, version), "key {number} has wrong bytes");
                }
                Err(_) => errors += 1,
            }
        }
        errors
    }
}

pub fn key(number: u64) -> Key {
    format!("folder{}/{number}", number % 4).into()
}

/// `None` for a delete. Sizes go from nothing to several chunks.
fn body(number: u64, version: u64) -> Option<Vec<u8>> {
    let len = (number + version).pow(2) * 37 % 4000 * u64::from(!number.is_multiple_of(9));
    (!version.is_multiple_of(7)).then(|| (0..len).map(|at| (at / 3 + version) as u8).collect())
}

pub async fn write(store: &Handle, number: u64, counter: u64) -> Result<(), Error> {
    let (key, version) = (key(number), Version { counter, ..Version::default() });
    let Some(body) = body(number, counter) else {
        return store.delete(key, version).await.map(drop);
    };
    let metadata = Bytes::from(vec![1; number as usize % 3 * 10]);
    let header = Header { key, version, attributes: Default::default(), metadata };
    store.put(header, Block::split(body.into()).collect()).await.map(drop)
}

/// The version of `key` and, unless it is a tombstone, as much body as it has.
pub async fn read(store: &Handle, key: Key) -> Result<Option<(u64, Option<Vec<u8>>)>, Error> {
    let Some(reader) = store.open(key).await? else { return Ok(None) };
    let mut body = Vec::new();
    loop {
        let range = body.len() as u64..u64::MAX;
        let piece =
            reader.read(Span { range, metadata: true, priority: Priority::Foreground }).await?;
        if piece.blocks.is_empty() {
            let stat = reader.stat();
            return Ok(Some((stat.version.counter, stat.object.map(|_| body))));
        }
        piece.blocks.iter().for_each(|block| body.extend_from_slice(block.bytes()));
    }
}
