//! Sizes, as options give them and as workloads draw them.

use std::fmt;
use std::str::FromStr;

use bytesize::ByteSize;
use rand::Rng;

use crate::object::{LARGEST_BYTES, SMALLEST_BYTES};

pub const KIB: u64 = 1 << 10;
pub const MIB: u64 = 1 << 20;

/// Object sizes between two bounds, spread evenly over the orders of magnitude.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sizes {
    /// The smallest.
    pub least_bytes: u64,
    /// The largest.
    pub most_bytes: u64,
}

impl Sizes {
    /// From `least_bytes` to `most_bytes`.
    pub const fn between(least_bytes: u64, most_bytes: u64) -> Self {
        Self { least_bytes, most_bytes }
    }

    pub(crate) fn draw(self, random: &mut impl Rng) -> u64 {
        let (least, most) = (self.least_bytes as f64, self.most_bytes as f64);
        (least * (most / least).powf(random.random())).round() as u64
    }
}

impl FromStr for Sizes {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (least, most) = text.split_once("..").unwrap_or((text, text));
        let sizes = Self::between(cairn_units::size(least)?.0, cairn_units::size(most)?.0);
        if [SMALLEST_BYTES, sizes.least_bytes, sizes.most_bytes, LARGEST_BYTES].is_sorted() {
            Ok(sizes)
        } else {
            Err(format!("give SIZE or LEAST..MOST, from {SMALLEST_BYTES} bytes to under 64GiB"))
        }
    }
}

impl fmt::Display for Sizes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", ByteSize(self.least_bytes))?;
        if self.most_bytes > self.least_bytes {
            write!(f, "..{}", ByteSize(self.most_bytes))?;
        }
        Ok(())
    }
}
