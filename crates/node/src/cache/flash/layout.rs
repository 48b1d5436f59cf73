//! What lies where in a flash cache, and how it is checked.
//!
//! ```text
//! [ a page for each segment ][ segments, written in turn as a ring ][ spill ]
//! ```
//!
//! A *record* is one window of an object. A segment's *page* lists the records that start in it, so a
//! restart reads only the pages. A record may run on into the next segment, or from the last into the
//! spill. A *position* counts bytes from the first that was ever written, and does not wrap.
//!
//! There is no superblock. Each checksum is seeded with the cluster, the format and the sizes, so a
//! file that differs in any of those is simply empty.

use std::ops::Range;

use bytes::Bytes;
use cairn_disk::SECTOR_BYTES;
use cairn_map::ClusterId;
use cairn_store::{Block, ObjectStat, Stat};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::message::Window;

/// Change it with any type here. Files of another format are started afresh.
const FORMAT: &str = "cairn flash cache 1";
/// Records start on multiples of this.
pub const UNIT_BYTES: u64 = 64;
/// The index has 15 bits for a record's length in units.
const LONGEST_SEGMENT_BYTES: u64 = 1 << 20;
/// Each write is padded to a sector, which must be a small part of a segment.
const SHORTEST_SEGMENT_BYTES: u64 = 8 * PAGE_BYTES;
pub const PAGE_BYTES: u64 = SECTOR_BYTES as u64;
/// So many fit in a page, however long their numbers are.
pub const LISTINGS_PER_PAGE: usize = 250;

#[derive(Debug, Clone, Copy)]
pub struct Layout {
    pub segments: u64,
    pub segment_bytes: u64,
    seed: u64,
}

/// Where a record lies.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Place {
    pub position: u64,
    pub bytes: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Page {
    /// Counts on from one turn of the ring to the next.
    pub segment: u64,
    pub listings: Vec<Listing>,
}

/// One record, or with no bytes the removal of one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Listing {
    #[serde(with = "postcard::fixint::le")]
    pub hash: u64,
    /// From the start of the segment.
    pub offset: u32,
    pub bytes: u32,
    pub uses: u8,
    /// For how many turns of the ring it has been kept without a use.
    pub idle_turns: u8,
}

/// Which value a record is of. It serves only a reader who asks for exactly this.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub struct Name {
    key: Bytes,
    stat: Stat,
    process: u64,
}

#[derive(Serialize, Deserialize)]
struct Header {
    name: Name,
    metadata: Bytes,
    offset: u64,
    /// The length and checksum of each. Their bytes follow.
    blocks: Vec<(u32, u64)>,
}

impl Name {
    /// A plain write's version has a random part. A conditional write's only counts on from the one
    /// before, so after a restore from backups another value may get it again, and if that is a change
    /// of tags, with the same ETag and time. Such a record is good only in the `process` that wrote it.
    pub fn new(key: &Bytes, stat: &Stat, process: u64) -> Self {
        let object = stat.object.map(|it| ObjectStat { position: 0, ..it });
        let process = if stat.version.step == 0 { 0 } else { process };
        Self { key: key.clone(), stat: Stat { object, ..*stat }, process }
    }
}

impl Place {
    pub fn end(self) -> u64 {
        self.position + self.bytes
    }
}

impl Layout {
    /// `None` if the device is too small to be of use.
    pub fn new(device_bytes: u64, window_bytes: u64, cluster: ClusterId) -> Option<Self> {
        let segment_bytes =
            window_bytes.next_power_of_two().clamp(SHORTEST_SEGMENT_BYTES, LONGEST_SEGMENT_BYTES);
        let seed = xxh3_64(&encode(&(FORMAT, cluster.0, device_bytes, window_bytes)));
        let empty = Self { segments: 0, segment_bytes, seed };
        let room_bytes = device_bytes.checked_sub(empty.longest_record_bytes())?;
        let segments = room_bytes / (segment_bytes + PAGE_BYTES);
        (segments >= 5).then_some(Self { segments, ..empty })
    }

    pub fn ring_bytes(&self) -> u64 {
        self.segments * self.segment_bytes
    }

    /// Enough for a window with the longest key and metadata.
    pub fn longest_record_bytes(&self) -> u64 {
        self.segment_bytes + self.segment_bytes / 8
    }

    pub fn longest_write_bytes(&self) -> u64 {
        self.segment_bytes + self.longest_record_bytes()
    }

    pub fn page_offset(&self, segment: u64) -> u64 {
        segment % self.segments * PAGE_BYTES
    }

    /// The bytes of the device that `place` takes.
    pub fn span(&self, place: Place) -> Range<u64> {
        let start = self.segments * PAGE_BYTES + place.position % self.ring_bytes();
        start..start + place.bytes
    }

    pub fn place(&self, page: &Page, listing: &Listing) -> Place {
        let position = page.segment * self.segment_bytes + u64::from(listing.offset);
        Place { position, bytes: listing.bytes.into() }
    }

    /// What the index calls the `nth` window of `key`, whatever its version.
    pub fn hash(&self, key: &[u8], nth: u64) -> u64 {
        xxh3_64_with_seed(key, self.seed.wrapping_add(nth))
    }

    pub fn encode_page(&self, page: &Page) -> Bytes {
        self.seal(page).into()
    }

    pub fn decode_page(&self, bytes: &[u8]) -> Option<Page> {
        Some(self.unseal(bytes)?.0)
    }

    pub fn encode_record(&self, name: Name, metadata: &Bytes, window: &Window) -> Bytes {
        let blocks = window.blocks.iter().map(|it| (it.bytes().len() as u32, it.checksum()));
        let (metadata, offset) = (metadata.clone(), window.offset);
        let mut bytes = self.seal(&Header { name, metadata, offset, blocks: blocks.collect() });
        let len = (bytes.len() as u64 + window.end() - offset).next_multiple_of(UNIT_BYTES);
        bytes.reserve_exact(len as usize - bytes.len());
        window.blocks.iter().for_each(|block| bytes.extend_from_slice(block.bytes()));
        bytes.resize(len as usize, 0);
        bytes.into()
    }

    /// Its name, metadata and window, unless any byte of them is wrong.
    pub fn decode_record(&self, bytes: &Bytes) -> Option<(Name, Bytes, Window)> {
        let (Header { name, metadata, offset, blocks }, mut rest) = self.unseal(bytes)?;
        let verify = |(len, checksum): (u32, u64)| {
            Block::verified(bytes.slice_ref(rest.split_off(..len as usize)?), checksum)
        };
        let blocks = blocks.into_iter().map(verify).collect::<Option<_>>()?;
        Some((name, metadata, Window { offset, blocks }))
    }

    fn seal<T: Sealed>(&self, value: &T) -> Vec<u8> {
        let body = encode(value);
        let checksum = xxh3_64_with_seed(&body, self.seed ^ T::KIND).to_le_bytes();
        [&checksum[..], &(body.len() as u32).to_le_bytes(), &body].concat()
    }

    fn unseal<'a, T: Sealed>(&self, bytes: &'a [u8]) -> Option<(T, &'a [u8])> {
        let (checksum, rest) = bytes.split_first_chunk()?;
        let (len, rest) = rest.split_first_chunk()?;
        let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
        let is_sound = xxh3_64_with_seed(body, self.seed ^ T::KIND).to_le_bytes() == *checksum;
        Some((is_sound.then(|| postcard::from_bytes(body).ok())??, rest))
    }
}

/// What is stored behind a checksum and a length.
trait Sealed: Serialize + DeserializeOwned {
    /// Keeps one that was written to the wrong place from passing for the other.
    const KIND: u64;
}

impl Sealed for Page {
    const KIND: u64 = 1;
}

impl Sealed for Header {
    const KIND: u64 = 2;
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::new()).expect("plain data always encodes")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fullest_page_fits_in_a_sector() {
        let layout = Layout::new(1 << 30, u64::MAX >> 1, ClusterId(1)).unwrap();
        let (offset, bytes) = (layout.segment_bytes as u32, layout.longest_record_bytes() as u32);
        let listing = Listing { hash: u64::MAX, offset, bytes, uses: 255, idle_turns: 255 };
        let page = Page { segment: u64::MAX, listings: vec![listing; LISTINGS_PER_PAGE] };
        assert!(layout.encode_page(&page).len() <= SECTOR_BYTES);
    }
}
