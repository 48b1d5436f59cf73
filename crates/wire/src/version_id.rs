//! What names one version of an object, and orders it among the others.

use std::fmt;

use bytes::{Buf, BufMut};
use cairn_store::{Birth, Version};
use serde::{Deserialize, Serialize};

/// Names one version of an object.
///
/// Of two with ids of their own, the higher is the newer. The null version sorts first here, but its
/// age is that of its [write](crate::ObjectInfo::position).
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum VersionId {
    /// The one that is written while versioning is off or suspended.
    #[default]
    Null,
    /// One that was written while it was enabled.
    Own(Position),
}

impl VersionId {
    pub(crate) fn from_text(text: &str) -> Option<Self> {
        let half = |digits| u128::from_str_radix(text.get(digits)?, 16).ok().map(u128::to_be_bytes);
        let position = half(0..32).zip(half(32..64)).and_then(|(high, low)| {
            Some(Position::from_bytes([high, low].as_flattened().try_into().ok()?))
        });
        let id = position.filter(|&it| it != Position::TOP).map_or(Self::Null, Self::Own);
        // Each id has one spelling.
        (id.to_string() == text).then_some(id)
    }
}

/// Where a version stands among those of its name. The highest is the current one.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// This and the next two are those of a plain write's [`Version`].
    pub epoch: u64,
    /// See `epoch`.
    pub counter: u64,
    /// See `epoch`.
    pub writer: u64,
    /// A conditional write stands one step above the version that it read.
    pub step: u32,
    /// Tells it from an earlier one at that step, which has been deleted. Zero for a plain write.
    pub nonce: u32,
}

impl Position {
    pub(crate) const BYTES: usize = 32;
    /// Above every version, and the id of none.
    pub const TOP: Self = Self {
        epoch: u64::MAX,
        counter: u64::MAX,
        writer: u64::MAX,
        step: u32::MAX,
        nonce: u32::MAX,
    };

    /// That of a plain write, or of a new null version. For what is stored, see [`crate::key::position`].
    pub fn of(Version { epoch, counter, writer, step, born: _ }: Version) -> Self {
        Self { epoch, counter, writer, step: step.try_into().unwrap_or(u32::MAX), nonce: 0 }
    }

    /// Whether only steps, and so only conditional writes, lie between the two.
    pub fn is_on_one_put_with(self, other: Self) -> bool {
        (self.epoch, self.counter, self.writer) == (other.epoch, other.counter, other.writer)
    }

    /// The lowest version of a null register that stands at this step.
    pub fn to_version(self) -> Version {
        let Self { epoch, counter, writer, step, nonce: _ } = self;
        Version { epoch, counter, writer, step: step.into(), born: Birth::MIN }
    }

    /// They sort as positions do.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        let mut rest = &mut bytes[..];
        [self.epoch, self.counter, self.writer].into_iter().for_each(|it| rest.put_u64(it));
        [self.step, self.nonce].into_iter().for_each(|it| rest.put_u32(it));
        bytes
    }

    /// Reads it as a key stores it.
    pub fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        let mut rest = &bytes[..];
        let [epoch, counter, writer] = std::array::from_fn(|_| rest.get_u64());
        Self { epoch, counter, writer, step: rest.get_u32(), nonce: rest.get_u32() }
    }
}

/// `null`, or 64 hexadecimal digits.
impl fmt::Display for VersionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self::Own(Position { epoch, counter, writer, step, nonce }) = self else {
            return f.write_str("null");
        };
        write!(f, "{epoch:016x}{counter:016x}{writer:016x}{step:08x}{nonce:08x}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Error;

    #[test]
    fn an_id_is_read_back_from_its_text_and_no_other_text_is_one() {
        let own = VersionId::Own(Position { epoch: 0xa, nonce: 7, ..Position::TOP });
        for id in [VersionId::Null, own] {
            assert_eq!(id.to_string().parse(), Ok(id));
        }
        let text = own.to_string();
        let (signed, long) = (format!("+{}", &text[1..]), format!("{text}0"));
        let (top, wide) = ("f".repeat(64), "\u{20ac}".repeat(22));
        for bad in ["", "NULL", &text[1..], &text.to_uppercase(), &signed, &long, &top, &wide] {
            assert_eq!(bad.parse::<VersionId>(), Err(Error::InvalidVersionId), "{bad}");
        }
    }
}
