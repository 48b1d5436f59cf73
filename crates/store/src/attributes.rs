//! What the index keeps of an object, beside its version and its place.

use std::num::{NonZeroU32, NonZeroU64};

use serde::{Deserialize, Serialize};

use crate::Extension;

/// What a listing shows of an object, beside its key and size.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Attributes {
    /// The digest in the ETag.
    pub etag: [u8; 16],
    /// How many parts it was uploaded in; zero for a plain put.
    pub parts: u16,
    /// When it was written, in milliseconds since 1970. Never used for ordering.
    pub modified_ms: u64,
    /// Names the tags that are kept apart from it. Without one, its time names them.
    pub tags_id: Option<NonZeroU32>,
    /// Its *date mark*: an earlier object of its name may have had any date up to this second, which
    /// is later than its own. Only wrong clocks lead to one.
    pub ambiguous_until_s: Option<NonZeroU64>,
    /// What else its kind of key keeps in the index.
    pub extension: Extension,
    /// How much of its body is framing that its writer has added, as encryption does.
    pub overhead_bytes: u64,
}

impl Attributes {
    /// Whether it is newer than what a client has, who sends the date `since_s`. `None` if that may
    /// be the date of an earlier object.
    pub fn is_modified_since(&self, since_s: u64) -> Option<bool> {
        if self.modified_ms / 1000 > since_s {
            return Some(true);
        }
        self.ambiguous_until_s.is_none_or(|until_s| since_s > until_s.get()).then_some(false)
    }
}

#[derive(Serialize, Deserialize)]
struct Encoded {
    etag: [u8; 16],
    parts: u16,
    modified_ms: u64,
    extras: Extras,
}

/// The first two have the bytes of an `Option`, which is what earlier releases stored here.
#[derive(Serialize, Deserialize)]
enum Extras {
    None,
    TagsId(NonZeroU32),
    DateMark(Option<NonZeroU32>, NonZeroU64),
    Extended(Option<NonZeroU32>, Option<NonZeroU64>, Extension),
    Framed(Option<NonZeroU32>, Option<NonZeroU64>, Extension, u64),
}

impl From<Attributes> for Encoded {
    fn from(attributes: Attributes) -> Self {
        let Attributes {
            etag,
            parts,
            modified_ms,
            tags_id,
            ambiguous_until_s,
            extension,
            overhead_bytes,
        } = attributes;
        let extras = match ambiguous_until_s {
            _ if overhead_bytes > 0 => {
                Extras::Framed(tags_id, ambiguous_until_s, extension, overhead_bytes)
            }
            _ if !extension.is_empty() => Extras::Extended(tags_id, ambiguous_until_s, extension),
            None => tags_id.map_or(Extras::None, Extras::TagsId),
            Some(until_s) => Extras::DateMark(tags_id, until_s),
        };
        Self { etag, parts, modified_ms, extras }
    }
}

impl From<Encoded> for Attributes {
    fn from(Encoded { etag, parts, modified_ms, extras }: Encoded) -> Self {
        let plain = Self { etag, parts, modified_ms, ..Self::default() };
        match extras {
            Extras::None => plain,
            Extras::TagsId(id) => Self { tags_id: Some(id), ..plain },
            Extras::DateMark(tags_id, until_s) => {
                Self { tags_id, ambiguous_until_s: Some(until_s), ..plain }
            }
            Extras::Extended(tags_id, ambiguous_until_s, extension) => {
                Self { tags_id, ambiguous_until_s, extension, ..plain }
            }
            Extras::Framed(tags_id, ambiguous_until_s, extension, overhead_bytes) => {
                Self { tags_id, ambiguous_until_s, extension, overhead_bytes, ..plain }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[test]
    fn without_a_date_mark_the_bytes_are_those_of_earlier_releases() {
        for tags_id in [None, NonZeroU32::new(300)] {
            let (etag, parts, modified_ms) = ([7; 16], 2_u16, 1_800_000_000_000_u64);
            let plain = Attributes { etag, parts, modified_ms, tags_id, ..Attributes::default() };
            assert_eq!(encode(&plain), encode(&(etag, parts, modified_ms, tags_id)));
            let marked = Attributes { ambiguous_until_s: NonZeroU64::new(u64::MAX), ..plain };
            let extension = Extension::of(&"more").unwrap();
            for it in
                [plain, marked].into_iter().flat_map(|it| [it, Attributes { extension, ..it }])
            {
                for it in [it, Attributes { overhead_bytes: 28, ..it }] {
                    assert_eq!(decode(&encode(&it)), Some(it));
                }
            }
        }
    }

    #[test]
    fn a_date_tells_nothing_from_the_objects_second_to_its_mark() {
        let plain = Attributes { modified_ms: 10_999, ..Attributes::default() };
        let marked = Attributes { ambiguous_until_s: NonZeroU64::new(20), ..plain };
        let answers = |it: Attributes| [9, 10, 20, 21].map(|since_s| it.is_modified_since(since_s));
        assert_eq!(answers(plain), [Some(true), Some(false), Some(false), Some(false)]);
        assert_eq!(answers(marked), [Some(true), None, None, Some(false)]);
    }
}
