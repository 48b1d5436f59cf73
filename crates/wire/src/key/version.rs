//! The registers of one name: its null version, and one for each version with an id.
//!
//! The null version is a [`Kind::Object`], so enabling versioning rewrites nothing. Its key stands
//! for the name wherever one is needed: reservations, queues and claims.

use std::ops::Range;

use cairn_map::{Level, Map, Versioning};
use cairn_store::{Key, Stat};

use super::{HEAD_BYTES, Kind, VERSION_TAIL_BYTES, bucket_of, check_mode};
use crate::{Error, Position, VersionId};

/// UTF-8 has no byte from this one up, and every inverted position that is written begins with one.
const ABOVE_NAMES: u8 = 0xf5;

/// Where the version `id` is kept of the name whose null version is at `null`.
pub fn register(null: &Key, id: VersionId) -> Key {
    let VersionId::Own(position) = id else { return null.clone() };
    // Inverted, so that the newest sorts first.
    let mut key = [null, &[0][..], &position.to_bytes().map(|it| !it)].concat();
    key[HEAD_BYTES - 1] = Kind::Version as u8;
    key.into()
}

/// Which version `register` holds. Any key that is no [`Kind::Version`] counts as a null version.
pub fn version_id(register: &[u8]) -> VersionId {
    match register.last_chunk().filter(|_| is_version(register)) {
        Some(inverted) => VersionId::Own(Position::from_bytes(inverted.map(|it| !it))),
        None => VersionId::Null,
    }
}

/// Where the null version is kept of the name of `register`.
pub fn null_of(register: &Key) -> Key {
    if !is_version(register) {
        return register.clone();
    }
    let mut key = register[..register.len() - VERSION_TAIL_BYTES].to_vec();
    key[HEAD_BYTES - 1] = Kind::Object as u8;
    key.into()
}

/// Where `register` stands among those of its name, while it holds `stat`.
pub fn position(register: &[u8], stat: &Stat) -> Position {
    version_id(register).position(stat.version, stat.object.as_ref().map(|it| &it.attributes))
}

/// Every request asks this, so it does not take the key apart.
pub fn is_version(key: &[u8]) -> bool {
    key.len() >= HEAD_BYTES + VERSION_TAIL_BYTES && key[HEAD_BYTES - 1] == Kind::Version as u8
}

/// A key that nothing is written to. A replica that is asked for it answers for the name's *top*: the
/// register that stands highest, even if that holds a tombstone.
pub fn top(null: &Key) -> Key {
    register(null, VersionId::Own(Position::TOP))
}

/// Whether `key` stands for its name's top, and not for a version.
pub fn is_top(key: &[u8]) -> bool {
    version_id(key) == VersionId::Own(Position::TOP)
}

/// A range with all versions with ids of the names in a range of null versions. Where names have zeros
/// it may have others too, so read it through a [`VersionCursor`](super::VersionCursor).
pub(super) fn versions_in(nulls: &Range<Key>) -> Range<Key> {
    let end = match nulls.end.iter().skip(HEAD_BYTES).position(|&it| it == 0) {
        Some(at) => among_versions(&nulls.end[..HEAD_BYTES + at], &[1]),
        None => among_versions(&nulls.end, &[]),
    };
    among_versions(&nulls.start, &[])..end
}

/// Where the versions with ids are kept of one name.
pub fn versions_of(null: &Key) -> Range<Key> {
    among_versions(null, &[0, ABOVE_NAMES])..among_versions(null, &[1])
}

fn among_versions(null: &[u8], tail: &[u8]) -> Key {
    let mut key = [null, tail].concat();
    // The range of a whole bucket ends at the next kind.
    key.iter_mut().skip(HEAD_BYTES - 1).take(1).for_each(|it| *it |= Kind::Version as u8);
    key.into()
}

/// The mode of the bucket of `key`.
pub fn versioning(map: &Map, key: &[u8]) -> Versioning {
    bucket_of(key)
        .and_then(|id| map.bucket(id))
        .map_or(Versioning::Off, |it| it.settings.versioning)
}

/// Which version of `key` a write makes in `mode`, if it is to stand at `position`.
pub fn id_of_write(
    key: &[u8],
    mode: Versioning,
    position: Position,
    level: Level,
) -> Result<VersionId, Error> {
    if mode != Versioning::Enabled || !Kind::Object.is_kind_of(key) {
        return Ok(VersionId::Null);
    } else if !position.to_bytes()[0] < ABOVE_NAMES {
        // Such an epoch takes thousands of rebuilds of the registry.
        return Err(Error::Unavailable);
    }
    check_mode(&key[HEAD_BYTES..], mode, level).map(|()| VersionId::Own(position))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn null(name: &str) -> Key {
        [&[1; HEAD_BYTES - 1][..], &[Kind::Object as u8], name.as_bytes()].concat().into()
    }

    fn id(counter: u64) -> VersionId {
        VersionId::Own(Position { counter, ..Position::default() })
    }

    #[test]
    fn versions_sort_by_name_and_then_newest_first() {
        let keys = [("a", 256), ("a", 1), ("a\u{1}", 300), ("a/", 2), ("b", 9)];
        assert!(keys.map(|(name, counter)| register(&null(name), id(counter))).is_sorted());
        let key = register(&null("a"), id(7));
        assert_eq!((null_of(&key), version_id(&key)), (null("a"), id(7)));
    }
}
