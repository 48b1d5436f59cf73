//! What the index keeps of an object beside the store's own attributes.

use cairn_store::{Attributes, Extension, Version};
use serde::{Deserialize, Serialize};

use crate::{ObjectLock, Position, Retention, VersionId};

/// How far ahead of the clocks a key's writes may push its date. S3 allows clocks this much skew.
pub const MAX_LEAD_MS: u64 = 15 * 60 * 1000;

/// The [`Extension`] of an object's entry. Most have none. It is known even if the object's bytes are lost.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ObjectExtension {
    /// A delete marker has no body and no lock, and hides the versions beneath it.
    pub is_marker: bool,
    /// An upload's record has its object's.
    pub lock: ObjectLock,
    /// Where a null version stands that has been written again above a partial write.
    pub pinned_at: Option<Position>,
    /// The write whose bytes it has, if it has been written again without a pin. It orders nothing.
    pub origin: Option<Position>,
    /// Written only from [`cairn_map::Level::FOURTH`] on.
    pub shared_date: Option<SharedDate>,
}

/// Which dates an earlier object of the same name may have had, though all clocks were right.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SharedDate {
    /// It replaced one of its own second.
    OwnSecond,
    /// It raced another write, which may have been dated after it and shown before it. No two
    /// writes race for longer than [`MAX_LEAD_MS`].
    Raced,
}

/// Whether a client that has a copy of this date may have an earlier object than this one.
pub fn may_share_date(attributes: &Attributes, date_s: u64) -> bool {
    match ObjectExtension::of(&attributes.extension).shared_date {
        Some(SharedDate::OwnSecond) => date_s == attributes.modified_ms / 1000,
        Some(SharedDate::Raced) => {
            date_s <= attributes.modified_ms.saturating_add(MAX_LEAD_MS) / 1000
        }
        None => false,
    }
}

/// The position of a null version, which has no nonce. Its length is fixed so that a lock fits beside it.
type Pin = [u8; Position::BYTES - size_of::<u32>()];

/// A [`SharedDate`] may follow it.
#[derive(Serialize, Deserialize)]
enum Encoded {
    DeleteMarker,
    Locked(ObjectLock),
    /// This and the next are written only from [`cairn_map::Level::THIRD`] on.
    PinnedMarker(Pin),
    Pinned(Pin, ObjectLock),
    /// Written only from [`cairn_map::Level::FOURTH`] on.
    Rewritten(Pin, ObjectLock),
}

impl ObjectExtension {
    /// That of a delete marker.
    pub fn marker() -> Self {
        Self { is_marker: true, ..Self::default() }
    }

    /// Reads it from an entry of the index.
    pub fn of(extension: &Extension) -> Self {
        if extension.is_empty() {
            return Self::default();
        }
        let marked = || extension.get().map(|(encoded, shared)| (encoded, Some(shared)));
        let Some((encoded, shared_date)) = extension.get().map(|it| (it, None)).or_else(marked)
        else {
            return Self::default();
        };
        let position = |pin: Pin| {
            Some(Position::from_bytes(std::array::from_fn(|at| pin.get(at).map_or(0, |&it| it))))
        };
        let plain = Self { shared_date, ..Self::default() };
        match encoded {
            Encoded::DeleteMarker => Self { is_marker: true, ..plain },
            Encoded::Locked(lock) => Self { lock, ..plain },
            Encoded::PinnedMarker(pin) => {
                Self { is_marker: true, pinned_at: position(pin), ..plain }
            }
            Encoded::Pinned(pin, lock) => Self { lock, pinned_at: position(pin), ..plain },
            Encoded::Rewritten(origin, lock) => Self { lock, origin: position(origin), ..plain },
        }
    }

    /// `attributes`, with one part of their extension changed and the others kept.
    pub fn change(attributes: Attributes, change: impl FnOnce(&mut Self)) -> Attributes {
        let mut extension = Self::of(&attributes.extension);
        change(&mut extension);
        Attributes { extension: extension.into(), ..attributes }
    }
}

impl VersionId {
    /// Where it stands, while its register holds `version`, with these `attributes` unless that is a
    /// tombstone.
    pub fn position(self, version: Version, attributes: Option<&Attributes>) -> Position {
        match self {
            Self::Own(position) => position,
            Self::Null => attributes
                .and_then(|it| ObjectExtension::of(&it.extension).pinned_at)
                .unwrap_or(Position::of(version)),
        }
    }
}

impl From<ObjectExtension> for Extension {
    fn from(
        ObjectExtension { is_marker, mut lock, pinned_at, origin, shared_date }: ObjectExtension,
    ) -> Self {
        // There is room for one. A pin tells the origin too, and a marker has no bytes.
        let position = pinned_at.or(origin.filter(|_| !is_marker));
        let pin = position.and_then(|it| it.to_bytes().first_chunk().copied());
        let encoded = match (is_marker, pin) {
            (false, None) if lock == ObjectLock::default() && shared_date.is_none() => {
                return Self::default();
            }
            (false, None) => Encoded::Locked(lock),
            (true, None) => Encoded::DeleteMarker,
            (true, Some(pin)) => Encoded::PinnedMarker(pin),
            (false, Some(pin)) => {
                if let Some(Retention { until_ms, .. }) = &mut lock.retention {
                    *until_ms = Retention::LATEST_MS.min(*until_ms);
                }
                if pinned_at.is_some() {
                    Encoded::Pinned(pin, lock)
                } else {
                    Encoded::Rewritten(pin, lock)
                }
            }
        };
        let stored = shared_date.map_or_else(|| Self::of(&encoded), |it| Self::of(&(&encoded, it)));
        stored.expect("it has 41 bytes at most")
    }
}

impl From<ObjectLock> for Extension {
    fn from(lock: ObjectLock) -> Self {
        ObjectExtension { lock, ..ObjectExtension::default() }.into()
    }
}

impl From<&Attributes> for ObjectLock {
    fn from(attributes: &Attributes) -> Self {
        ObjectExtension::of(&attributes.extension).lock
    }
}

/// An object's attributes, without those that may change while its bytes stay: its tags, lock, pin, origin and mark.
pub fn lasting_attributes(attributes: Attributes) -> Attributes {
    let attributes = Attributes { tags_id: None, ..unpinned(attributes) };
    match ObjectLock::from(&attributes) == ObjectLock::default() {
        true => attributes,
        false => ObjectExtension::change(attributes, |it| it.lock = ObjectLock::default()),
    }
}

/// What `attributes` were before their value was written again above a partial write, and [`unmarked`].
/// Other kinds of key have other extensions, which stay.
pub fn unpinned(attributes: Attributes) -> Attributes {
    let attributes = unmarked(attributes);
    match origin(&attributes) {
        Some(_) => {
            ObjectExtension::change(attributes, |it| (it.pinned_at, it.origin) = (None, None))
        }
        None => attributes,
    }
}

/// `attributes` with no [`SharedDate`]. A put that is sent again gains one, and keeps its bytes.
pub fn unmarked(attributes: Attributes) -> Attributes {
    match ObjectExtension::of(&attributes.extension).shared_date {
        Some(_) => ObjectExtension::change(attributes, |it| it.shared_date = None),
        None => attributes,
    }
}

/// The write whose bytes an object has, if it has been written again above a partial write.
pub fn origin(attributes: &Attributes) -> Option<Position> {
    let extension = ObjectExtension::of(&attributes.extension);
    extension.pinned_at.or(extension.origin)
}

#[cfg(test)]
mod tests {
    use cairn_map::RetentionMode;

    use super::*;

    const LONGEST_LOCK: ObjectLock = ObjectLock {
        retention: Some(Retention {
            mode: RetentionMode::Compliance,
            until_ms: Retention::LATEST_MS,
        }),
        legal_hold: Some(true),
    };

    #[test]
    fn any_position_fits_beside_a_marker_or_the_longest_lock() {
        let locked = ObjectExtension { lock: LONGEST_LOCK, ..Default::default() };
        for plain in [ObjectExtension::default(), ObjectExtension::marker(), locked] {
            let pinned = ObjectExtension {
                pinned_at: Some(Position { nonce: 0, ..Position::TOP }),
                ..plain
            };
            assert_eq!([plain, pinned].map(|it| ObjectExtension::of(&it.into())), [plain, pinned]);
        }
    }

    #[test]
    fn a_shared_date_fits_beside_all_else_and_outlasts_a_lock_and_a_pin() {
        let plain = ObjectExtension { shared_date: Some(SharedDate::Raced), ..Default::default() };
        let origin = Some(Position { nonce: 0, ..Position::TOP });
        let full = ObjectExtension { lock: LONGEST_LOCK, origin, ..plain };
        assert_eq!([plain, full].map(|it| ObjectExtension::of(&it.into())), [plain, full]);
        let [plain, full] =
            [plain, full].map(|it| Attributes { extension: it.into(), ..Default::default() });
        let unlocked = ObjectExtension::change(full, |it| it.lock = ObjectLock::default());
        assert_eq!(ObjectExtension::change(unlocked, |it| it.origin = None), plain);
        // A put that is sent again gains the mark, so that does not tell one value from another.
        assert_eq!([plain, full].map(lasting_attributes), [Attributes::default(); 2]);
    }

    #[test]
    fn each_form_keeps_its_stored_bytes() {
        let (lock, marker) = (LONGEST_LOCK, ObjectExtension::marker());
        let (pinned_at, pin) = (Some(Position::from_bytes([7; 32])), [7_u8; 28]);
        for (extension, stored) in [
            (marker.into(), Extension::of(&0_u8)),
            (lock.into(), Extension::of(&(1_u8, lock))),
            (
                ObjectExtension {
                    lock,
                    shared_date: Some(SharedDate::Raced),
                    ..Default::default()
                }
                .into(),
                Extension::of(&(1_u8, lock, 1_u8)),
            ),
            (ObjectExtension { pinned_at, ..marker }.into(), Extension::of(&(2_u8, pin))),
            (
                ObjectExtension { lock, pinned_at, ..Default::default() }.into(),
                Extension::of(&(3_u8, pin, lock)),
            ),
            (
                ObjectExtension { lock, origin: pinned_at, ..Default::default() }.into(),
                Extension::of(&(4_u8, pin, lock)),
            ),
        ] {
            assert_eq!(Some::<Extension>(extension), stored);
        }
    }
}
