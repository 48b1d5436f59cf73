//! Edits the structures on a disk, and then makes every checksum above them right again.

use bolero::TypeGenerator;
use cairn_disk::Image;

use super::specimen::GEOMETRY;
use crate::codec;
use crate::geometry::COPY_BYTES;
use crate::index::{LeafSummary, Mirrored, Side};
use crate::log::{FRAME_BYTES, Frame, Position, Section};
use crate::place::{ExtentId, Place};
use crate::superblock::{self, Manifest, Superblock};

#[derive(Debug, TypeGenerator)]
pub struct Edit {
    part: Part,
    /// Which of its kind, modulo their number.
    nth: u8,
    at: u16,
    change: Change,
}

impl Edit {
    pub fn zero(part: Part, nth: u8, at: u16) -> Self {
        Self { part, nth, at, change: Change::Small(0) }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, TypeGenerator)]
pub enum Part {
    Superblock,
    Manifest,
    Directory,
    Leaf,
    Frame,
    Records,
}

#[derive(Debug, TypeGenerator)]
enum Change {
    Add(i8),
    /// Replaces a varint. Small numbers name things that exist.
    Small(u8),
    /// The same with a number near a power of two, where sums overflow.
    Edge {
        bits: u8,
        add: i8,
    },
    Remove(u8),
    Repeat(u8),
}

impl Change {
    fn apply(&self, bytes: &mut Vec<u8>, at: usize) {
        let until = |len: usize| (at + len).min(bytes.len());
        let varint = at..until(1 + bytes[at..].iter().take_while(|&&byte| byte >= 0x80).count());
        let (old, new) = match *self {
            Self::Add(add) => (at..at + 1, vec![bytes[at].wrapping_add_signed(add / 16)]),
            Self::Small(number) => (varint, vec![number % 48]),
            Self::Edge { bits, add } => {
                let power = 1u64.unbounded_shl(u32::from(bits) % 65);
                (varint, codec::encode(&power.wrapping_add_signed(i64::from(add / 32))))
            }
            Self::Remove(len) => (at..until(len.into()), Vec::new()),
            Self::Repeat(len) => (at..at, bytes[at..until(len.into())].to_vec()),
        };
        bytes.splice(old, new);
    }
}

struct Forger<'a> {
    image: Image,
    edits: &'a [Edit],
    /// The index is written afresh from here, in an extent that no specimen reaches.
    spare: Place,
}

/// `image`, which must be sound, with `edits` made, and with whatever `tamper` does.
pub fn forge(image: Image, edits: &[Edit], tamper: impl FnOnce(&mut Manifest)) -> Image {
    let mut superblock = Superblock::decode(&image.read(0, COPY_BYTES)).unwrap();
    let spare = Place::start_of(ExtentId(GEOMETRY.extents() - 1));
    let mut forger = Forger { image, edits, spare };
    let pieces: Vec<_> = superblock.manifest.iter().map(|piece| forger.load(piece)).collect();
    let mut manifest: Manifest = codec::decode(&pieces.concat()).unwrap();

    forger.log(manifest.log);
    let mut directories: Vec<_> = manifest.runs.iter_mut().flatten().collect();
    forger.index(&mut directories);
    tamper(&mut manifest);
    superblock.manifest = vec![forger.store(Part::Manifest, (0, 1), codec::encode(&manifest))];
    let superblock = forger.edit(Part::Superblock, (0, 1), codec::encode(&superblock));
    for offset in superblock::area_offsets(GEOMETRY.disk_bytes) {
        forger.image.write(offset, superblock::area_with(&superblock));
    }
    forger.image
}

impl Forger<'_> {
    fn index(&mut self, pieces: &mut [&mut Mirrored]) {
        let summaries = |piece: &&mut Mirrored| -> Vec<LeafSummary> {
            let bytes = self.load(piece);
            let mut rest = &bytes[..];
            std::iter::from_fn(|| codec::take(&mut rest)).collect()
        };
        let directories: Vec<_> = pieces.iter().map(summaries).collect();
        let (leaves, mut leaf) = (directories.iter().map(Vec::len).sum(), 0);
        for (nth, directory) in directories.into_iter().enumerate() {
            let mut piece = Vec::new();
            for mut summary in directory {
                summary.stored = self.store(Part::Leaf, (leaf, leaves), self.load(&summary.stored));
                codec::append(&summary, &mut piece);
                leaf += 1;
            }
            *pieces[nth] = self.store(Part::Directory, (nth, pieces.len()), piece);
        }
    }

    fn log(&mut self, start: Position) {
        let batches = self.batches(start);
        let (count, mut chain) = (batches.len(), start.chain);
        for (nth, (place, mut frame)) in batches.into_iter().enumerate() {
            let offset = GEOMETRY.device_offset(place);
            let mut batch = self.image.read(offset, frame.batch_bytes() as usize);
            let records = batch.split_off(batch.len() - frame.sections[2].bytes as usize);
            let records = self.edit(Part::Records, (nth, count), records);
            (frame.previous, frame.sections[2]) = (chain, Section::of(&records));
            batch.extend(records);
            let edited = self.edit(Part::Frame, (nth, count), codec::encode(&frame));
            let frame = codec::take(&mut &edited[..]).unwrap_or(frame);
            batch[..FRAME_BYTES as usize].fill(0);
            chain = frame.encode(&mut batch, start.salt, place);
            self.image.write(offset, batch.into());
        }
    }

    fn batches(&self, mut at: Position) -> Vec<(Place, Frame)> {
        let next = || {
            let places = [at.place, Place::start_of(at.upcoming[0])];
            let (place, frame) = places.into_iter().find_map(|place| {
                let sector = self.image.read(GEOMETRY.device_offset(place), FRAME_BYTES as usize);
                let (frame, _) = Frame::decode(&sector, at.salt, place)?;
                (frame.sequence == at.sequence).then_some((place, frame))
            })?;
            at.place = place.plus(GEOMETRY.round_up(frame.batch_bytes() as u32));
            (at.upcoming, at.sequence) = (frame.upcoming, frame.sequence + 1);
            Some((place, frame))
        };
        std::iter::from_fn(next).collect()
    }

    fn load(&self, stored: &Mirrored) -> Vec<u8> {
        self.image.read(GEOMETRY.device_offset(stored.place), stored.bytes as usize)
    }

    fn store(&mut self, part: Part, which: (usize, usize), bytes: Vec<u8>) -> Mirrored {
        let bytes = self.edit(part, which, bytes);
        let stored = Mirrored::to(self.spare, &bytes);
        for side in [Side::First, Side::Second] {
            let offset = GEOMETRY.device_offset(stored.span(side, &GEOMETRY).0);
            self.image.write(offset, bytes.clone().into());
        }
        self.spare = self.spare.plus(stored.bytes);
        stored
    }

    fn edit(&self, part: Part, (nth, count): (usize, usize), mut bytes: Vec<u8>) -> Vec<u8> {
        for edit in self.edits {
            if (edit.part, usize::from(edit.nth) % count) == (part, nth)
                && let Some(at) = usize::from(edit.at).checked_rem(bytes.len())
            {
                edit.change.apply(&mut bytes, at);
            }
        }
        bytes
    }
}
