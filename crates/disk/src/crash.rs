//! What a power cut leaves of the writes that were not flushed.

use std::ops::Range;

use bytes::Bytes;
use rand::Rng;

/// Chooses the fate of each unflushed write.
///
/// Independent coin tosses almost never single out one write among thousands, and that is the
/// state that exposes a missing dependency. So most kinds of crash pick one.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Crash {
    KeepAll,
    DropAll,
    KeepOne(usize),
    DropOne(usize),
    TearOne(usize),
    /// The disk wrote in order, and got part of the way through this one.
    StopAt(usize),
    Scatter {
        keep: f64,
        tear: f64,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fate {
    Kept,
    Dropped,
    Torn,
}

impl Crash {
    /// A crash for about `writes` unflushed writes.
    pub fn draw(rng: &mut impl Rng, writes: usize) -> Self {
        let one = rng.random_range(0..writes.max(1));
        match rng.random_range(0..16) {
            0 => Self::KeepAll,
            1 => Self::DropAll,
            2..5 => Self::KeepOne(one),
            5..8 => Self::DropOne(one),
            8..10 => Self::TearOne(one),
            10..12 => Self::StopAt(one),
            _ => Self::Scatter { keep: rng.random(), tear: rng.random_range(0.0..0.5) },
        }
    }

    /// The fate of the `index`th oldest write.
    pub fn fate(self, rng: &mut impl Rng, index: usize) -> Fate {
        match self {
            Self::KeepOne(one) if index == one => Fate::Kept,
            Self::DropOne(one) if index == one => Fate::Dropped,
            Self::TearOne(one) | Self::StopAt(one) if index == one => Fate::Torn,
            Self::StopAt(one) if index < one => Fate::Kept,
            Self::KeepAll | Self::DropOne(_) | Self::TearOne(_) => Fate::Kept,
            Self::DropAll | Self::KeepOne(_) | Self::StopAt(_) => Fate::Dropped,
            Self::Scatter { tear, .. } if rng.random_bool(tear) => Fate::Torn,
            Self::Scatter { keep, .. } if rng.random_bool(keep) => Fate::Kept,
            Self::Scatter { .. } => Fate::Dropped,
        }
    }
}

impl Fate {
    /// Any of the three, for a write that was cut off alone.
    pub fn draw(rng: &mut impl Rng) -> Self {
        [Self::Kept, Self::Dropped, Self::Torn][rng.random_range(0..3)]
    }

    /// The parts of a write that land, each with its offset. Other bytes keep their old values.
    pub fn parts<R: Rng>(
        self,
        rng: &mut R,
        offset: u64,
        data: &Bytes,
        sector_bytes: usize,
    ) -> impl Iterator<Item = (u64, Bytes)> + use<R> {
        let (len, data) = (data.len(), data.clone());
        let whole = (self == Self::Kept).then_some(0..len);
        let torn = match self {
            Self::Kept | Self::Dropped => Vec::new(),
            Self::Torn if len > sector_bytes && rng.random_bool(0.6) => {
                tear(rng, len, sector_bytes)
            }
            Self::Torn => tear(rng, len, 1),
        };
        let parts = whole.into_iter().chain(torn);
        parts.map(move |part| (offset + part.start as u64, data.slice(part)))
    }
}

/// Cuts `0..len` at a few multiples of `unit_bytes`, and keeps every other part.
fn tear(rng: &mut impl Rng, len: usize, unit_bytes: usize) -> Vec<Range<usize>> {
    let units = len / unit_bytes;
    if units < 2 {
        return Vec::new();
    }
    let mut cuts = vec![0, units];
    let cut = rng.random_range(1..units);
    match rng.random_range(0..3) {
        0 => cuts.push(cut),
        1 => cuts.extend([cut - 1, cut]),
        _ => cuts.extend((0..rng.random_range(2..8)).map(|_| rng.random_range(1..units))),
    }
    cuts.sort_unstable();
    cuts.dedup();
    let parts = cuts.windows(2).map(|pair| pair[0] * unit_bytes..pair[1] * unit_bytes);
    parts.skip(rng.random_range(0..2)).step_by(2).collect()
}
