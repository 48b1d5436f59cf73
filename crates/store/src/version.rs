//! The order of the writes to one key.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Orders the writes to one key, field by field. Equal versions must mean equal contents.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Version {
    /// The epoch in which the counter was chosen.
    pub epoch: u64,
    /// Higher than every counter that had been chosen for the key in that epoch.
    pub counter: u64,
    /// Unique to the operation that chose it.
    #[serde(with = "postcard::fixint::le")]
    pub writer: u64,
    /// Zero for a plain write. A conditional write keeps the fields above from the version that it
    /// replaces and raises this one, so that no plain write can sort between the two.
    pub step: u64,
    /// When it was written, and whether it is disputed. For a plain write that is in `epoch`, unless it
    /// was sent again in a later one.
    pub born: Birth,
}

impl Version {
    /// The same write, marked as one that has probably been deleted. It replaces an unmarked copy,
    /// and gives way to every later write.
    pub fn disputed(self) -> Self {
        Self { born: self.born.disputed(), ..self }
    }

    /// Whether it is [disputed](Self::disputed).
    pub fn is_disputed(self) -> bool {
        self.born.is_disputed()
    }

    /// The epoch in which it was written.
    pub fn born_in(self) -> u64 {
        self.born.epoch()
    }

    /// The same write, born in `epoch`. It stays disputed if it is.
    pub fn reborn_in(self, epoch: u64) -> Self {
        let born = Birth::new(epoch);
        Self { born: if self.is_disputed() { born.disputed() } else { born }, ..self }
    }

    /// Whether both are of one write. Whoever sends a write again, or finishes an interrupted
    /// conditional one, gives it a new `born`.
    pub fn is_same_write(self, other: Self) -> bool {
        Self { born: other.born, ..self } == other
    }

    /// All of it, for hashing. Stored keys are made from such hashes, so this must not change.
    pub fn to_words(self) -> [u64; 5] {
        [self.epoch, self.counter, self.writer, self.step, self.born.0]
    }

    /// The reverse of [`to_words`](Self::to_words).
    pub fn from_words([epoch, counter, writer, step, born]: [u64; 5]) -> Self {
        Self { epoch, counter, writer, step, born: Birth(born) }
    }
}

/// The epoch in which a write was made, and whether it is [disputed](Version::disputed).
///
/// Births sort by epoch, but a disputed one after all that are not. So it is not to be compared with an
/// epoch, without saying which of the two is meant.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Birth(u64);

impl Birth {
    /// Below all others.
    pub const MIN: Self = Self(0);
    /// It shares a word with the epoch, in memory as on the disk.
    const DISPUTED: u64 = 1 << 63;

    /// One in `epoch` that is not disputed.
    pub const fn new(epoch: u64) -> Self {
        Self(epoch & !Self::DISPUTED)
    }

    fn epoch(self) -> u64 {
        self.0 & !Self::DISPUTED
    }

    fn is_disputed(self) -> bool {
        self.0 & Self::DISPUTED != 0
    }

    fn disputed(self) -> Self {
        Self(self.0 | Self::DISPUTED)
    }
}

impl fmt::Debug for Birth {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.epoch(), if self.is_disputed() { " (disputed)" } else { "" })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode;

    #[test]
    fn a_dispute_outranks_every_birth_of_its_write_and_no_later_write() {
        let write = Version::from_words([3, 4, 5, 0, 3]);
        let (disputed, later) = (write.disputed(), Version { step: 1, ..write });
        assert!(
            [write, write.reborn_in(1 << 50), disputed, disputed.reborn_in(4), later].is_sorted()
        );
        assert_eq!(
            (disputed.reborn_in(4).born_in(), disputed.reborn_in(4).is_disputed()),
            (4, true)
        );
    }

    #[test]
    fn a_birth_has_the_bytes_that_earlier_releases_stored() {
        assert_eq!(encode(&Birth::new(300)), encode(&300_u64));
        assert_eq!(encode(&Birth::new(300).disputed()), encode(&(1_u64 << 63 | 300)));
    }
}
