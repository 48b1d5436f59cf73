//! What an entry of a disk's index means to the protocol.

use cairn_map::Epoch;
use cairn_store::{Birth, Stat, Version};

/// A tombstone below the horizon is as good as gone, and other replicas may have dropped it.
pub fn counts(stat: &Stat, horizon: Epoch) -> bool {
    stat.object.is_some() || stat.version.born >= Birth::new(horizon.0)
}

/// Whether `stat` is that of `version` or a higher one, with nothing lost.
pub fn holds(stat: Option<Stat>, version: Version) -> bool {
    stat.is_some_and(|stat| stat.version >= version && !stat.is_damaged())
}
