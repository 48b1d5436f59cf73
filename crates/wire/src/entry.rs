//! What an entry of a disk's index means to the protocol.

use cairn_map::{Epoch, Level, Map, Rule};
use cairn_store::{Birth, Key, Stat, Version};

use crate::key::Kind;
use crate::route::Route;

/// A tombstone below the horizon is as good as gone, and other replicas may have dropped it.
pub fn counts(stat: &Stat, horizon: Epoch) -> bool {
    stat.object.is_some() || stat.version.born >= Birth::new(horizon.0)
}

/// Whether `stat` is that of `version` or a higher one, with nothing lost.
pub fn holds(stat: Option<Stat>, version: Version) -> bool {
    stat.is_some_and(|stat| stat.version >= version && !stat.is_damaged())
}

/// A conditional write sorts next to the version that it replaced, and so may sort below `earlier`.
pub fn is_later_conditional(version: Version, earlier: Version) -> bool {
    version < earlier && version.step > 0 && version.born_in() > earlier.born_in()
}

/// Whether `theirs` is a conditional write that found `ours` absent, which sorts above it.
///
/// One that was finished in a doubt shows that only of a younger write. The members may have lost an
/// older one, and it was born anew without a look at that.
pub fn buries(route: &Route, theirs: Version, ours: Version) -> bool {
    let is_across = |doubt: u64| ours.born_in() < doubt && doubt <= theirs.born_in();
    is_later_conditional(theirs, ours)
        && route.doubt.is_none_or(|doubt| doubt.0 < u64::MAX && !is_across(doubt.0))
}

/// Whether the writes of `key` are handed over with no claim to order them, and before any can be read.
/// A member then keeps a conditional write and not a put that it [displaces], whichever comes first.
pub fn is_gathered(map: &Map, route: &Route, key: &Key) -> bool {
    Kind::Object.is_kind_of(key)
        && !route.is_read_quorum(|_| true)
        && map.active_level() >= Level::FOURTH
        && map.obeys(Rule::VetHandOversByName)
}

/// Whether `conditional` shows that `put` has failed, and nobody has read it. Before the fourth level, one
/// that was sent again and acknowledged looked the same.
pub fn displaces(map: &Map, route: &Route, conditional: Version, put: Version) -> bool {
    buries(route, conditional, put)
        && put.step == 0
        && !put.is_disputed()
        && !conditional.is_disputed()
        && put.born_in() >= route.floor.max(map.level_raised_at()).0
}
