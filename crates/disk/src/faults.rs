//! What can go wrong with one request to a running disk.

use bytes::Bytes;
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::crash::Fate;
use crate::{Command, FLASH_OFFSET, IoError};

/// How a disk misbehaves. Rates are chances for each request, from 0 to 1.
///
/// All are off by default, as they harm data. Only tests turn them on, to reach the code that
/// handles a bad disk, and they have no other gain to measure. They have no journal entry of their
/// own.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// A read fails. The next may succeed.
    pub read_error: f64,
    /// A read returns one wrong bit. The medium is unharmed.
    pub read_flip: f64,
    /// A write fails, having landed wholly, partly or not at all.
    pub write_error: f64,
    /// A write succeeds, but stores one wrong bit.
    pub write_flip: f64,
    /// A write succeeds, but lands somewhere else.
    pub misdirected_write: f64,
    /// A flush fails, and the writes that it covered may be lost for good.
    pub flush_error: f64,
    /// Every request fails and does nothing.
    pub failed: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fault {
    /// The request does nothing, and fails.
    Refused,
    /// The request does some of its work, and fails.
    Interrupted,
    /// This bit of the data is inverted.
    Flip(usize),
    /// The write lands at this offset.
    Misdirected(u64),
}

impl Faults {
    /// For a `command` to a drive whose offsets go up to `end`.
    pub(crate) fn draw(
        &self,
        rng: &mut impl Rng,
        command: &Command,
        end: u64,
        sector_bytes: usize,
    ) -> Option<Fault> {
        match command {
            Command::Yield(_) => None,
            _ if self.failed => Some(Fault::Refused),
            Command::Read { .. } if strikes(rng, self.read_error) => Some(Fault::Refused),
            Command::Read { len, .. } if strikes(rng, self.read_flip) => flip(rng, *len),
            Command::Write { .. } if strikes(rng, self.write_error) => Some(Fault::Interrupted),
            Command::Write { data, .. } if strikes(rng, self.write_flip) => flip(rng, data.len()),
            Command::Write { offset, data } if strikes(rng, self.misdirected_write) => {
                // It stays on its own drive.
                let base = offset & FLASH_OFFSET;
                let (offset, sector_bytes) = (offset - base, sector_bytes as u64);
                let last = (end - base - data.len() as u64) / sector_bytes;
                // One wrong address bit keeps the position within an extent, which is the
                // likeliest way for stray bytes to pass for the right ones.
                let near =
                    (offset / sector_bytes) ^ (1 << rng.random_range(0..=(last | 1).ilog2()));
                let far = rng.random_range(0..=last);
                let sector = if near <= last && rng.random() { near } else { far };
                Some(Fault::Misdirected(base + sector * sector_bytes))
            }
            Command::Flush | Command::FlushFlash if strikes(rng, self.flush_error) => {
                Some(Fault::Interrupted)
            }
            _ => None,
        }
    }
}

impl Fault {
    /// What the submitter is told, if anything.
    pub fn error(self) -> Option<IoError> {
        matches!(self, Self::Refused | Self::Interrupted)
            .then(|| IoError("injected input/output error".into()))
    }

    pub fn corrupt(self, bytes: &mut [u8]) {
        if let Self::Flip(bit) = self {
            bytes[bit / 8] ^= 1 << (bit % 8);
        }
    }
}

/// What a disk makes of a write, before any crash.
pub(crate) struct Placement {
    pub offset: u64,
    pub data: Bytes,
    pub fate: Fate,
}

impl Placement {
    pub fn of(rng: &mut impl Rng, offset: u64, data: Bytes, fault: Option<Fault>) -> Self {
        let intended = Self { offset, data, fate: Fate::Kept };
        match fault {
            None => intended,
            Some(Fault::Refused) => Self { fate: Fate::Dropped, ..intended },
            Some(Fault::Interrupted) => Self { fate: Fate::draw(rng), ..intended },
            Some(Fault::Misdirected(offset)) => Self { offset, ..intended },
            Some(flip @ Fault::Flip(_)) => {
                let mut data = intended.data.to_vec();
                flip.corrupt(&mut data);
                Self { data: data.into(), ..intended }
            }
        }
    }
}

fn strikes(rng: &mut impl Rng, rate: f64) -> bool {
    rate > 0.0 && rng.random::<f64>() < rate
}

fn flip(rng: &mut impl Rng, len: usize) -> Option<Fault> {
    (len > 0).then(|| Fault::Flip(rng.random_range(0..len * 8)))
}
