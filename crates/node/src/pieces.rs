//! Single pieces of a value of which no disk has a whole copy.
//!
//! A disk that must part with a damaged copy leaves its intact pieces with the members, each as a
//! *scrap* under a key of its own. A scrap has the version and the attributes of its object, but is
//! born when it is left. It is never a value by itself: it only fills a gap in a copy that some disk lists.
//!
//! A version that [took over the bytes](is_heir) of another is mended by that one's blocks too.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cairn_disk::Priority;
use cairn_map::{DiskId, Epoch, NodeId};
use cairn_store::{Birth, Block, Error, Handle, Header, Key, Piece, Reader, Span, Stat, Version};

use crate::extension::{lasting_attributes, origin, unmarked, unpinned};
use crate::key::Kind;
use crate::message::{Answer, Question, Refusal};
use crate::{Node, Position, key};

const PAGE_ENTRIES: usize = 16;

impl Node {
    /// What [`read`] gives on `disk`.
    pub async fn ask_for_piece(
        self: &Arc<Self>,
        timeout: Duration,
        (node, disk): (NodeId, DiskId),
        (key, value): (&Key, Stat),
        offset: Option<u64>,
    ) -> Result<Option<Bytes>, Refusal> {
        let question = Question::Piece { disk, key: key.clone(), value, offset };
        match self.ask_within(timeout, node, question).await {
            Some(Answer::Piece(None)) => Ok(None),
            Some(Answer::Piece(Some((bytes, sum)))) if checksum(&bytes) == sum => Ok(Some(bytes)),
            _ => Err(Refusal::Unreachable),
        }
    }
}

/// The bytes of `value` from `offset` to the end of their block, or else its metadata: from the copy
/// in `store`, from a salvaged value, or from a scrap. `None` if it has no such piece intact.
pub async fn read(
    store: &Handle,
    key: &Key,
    value: Stat,
    offset: Option<u64>,
) -> Result<Option<Bytes>, Error> {
    let own = read_at(store, key, |it| is_same_value(key, it, value), offset).await?;
    let (None, Some(owner)) = (&own, key::owner_of_scraps(key)) else { return Ok(own) };
    let shares_block = |it: Stat| {
        offset.is_some()
            && key::is_written_by_claims(&owner)
            && (is_heir(value, it) || is_heir(it, value))
    };
    for kind in [Kind::Object, Kind::Salvage].into_iter().filter(|_| key::is_salvaged(&owner)) {
        let is_wanted = |it: Stat| shares_block(it) && it.size_bytes() == value.size_bytes();
        let found = read_at(store, &key::as_kind(&owner, kind), is_wanted, offset).await?;
        if found.is_some() {
            return Ok(found);
        }
    }
    read_scrap(store, &owner, |it| is_scrap_of(it, value) || shares_block(it), offset).await
}

/// The same from a scrap of `owner` that `is_wanted`.
pub async fn read_scrap(
    store: &Handle,
    owner: &Key,
    is_wanted: impl Fn(Stat) -> bool,
    offset: Option<u64>,
) -> Result<Option<Bytes>, Error> {
    let scraps = key::scraps_around(owner, offset);
    let mut next = Some(scraps.start);
    while let Some(start) = next {
        let page = store.scan_readable(start, Some(scraps.end.clone()), PAGE_ENTRIES).await?;
        for (scrap, stat) in page.entries {
            let Some((_, end)) = key::scrap_of(&scrap).filter(|(of, _)| of == owner) else {
                continue;
            };
            let within = offset.map(|it| it.checked_sub(end.checked_sub(stat.size_bytes())?));
            if is_wanted(stat) && within != Some(None) {
                let is_it = |it: Stat| it.version == stat.version;
                if let found @ Some(_) = read_at(store, &scrap, is_it, within.flatten()).await? {
                    return Ok(found);
                }
            }
        }
        next = page.next;
    }
    Ok(None)
}

async fn read_at(
    store: &Handle,
    key: &Key,
    is_wanted: impl Fn(Stat) -> bool,
    offset: Option<u64>,
) -> Result<Option<Bytes>, Error> {
    match store.open(key.clone()).await {
        Ok(Some(reader)) if is_wanted(*reader.stat()) => read_from(&reader, offset).await,
        Ok(_) | Err(Error::Unknown) => Ok(None),
        Err(error) => Err(error),
    }
}

/// The same from one copy.
pub async fn read_from(reader: &Reader, offset: Option<u64>) -> Result<Option<Bytes>, Error> {
    let range = offset.map_or(0..0, |it| it..it.saturating_add(1));
    match reader.read(Span { range, metadata: offset.is_none(), priority: Priority::Bulk }).await {
        Ok(piece) => Ok(offset.map_or(piece.metadata.clone(), |it| rest_of_block(&piece, it))),
        Err(Error::Damaged(_) | Error::Unknown) => Ok(None),
        Err(error) => Err(error),
    }
}

/// Where the piece after the one at `offset` begins, if there is one. That one was `found`, or not.
pub fn next(
    reader: &Reader,
    offset: Option<u64>,
    found: Option<&Bytes>,
) -> Result<Option<u64>, Error> {
    let next = match (offset, found) {
        (None, _) => Some(0),
        (Some(offset), Some(bytes)) => Some(offset + bytes.len() as u64),
        (Some(offset), None) => reader.end_of_block(offset)?,
    };
    Ok(next.filter(|&it| it < reader.stat().size_bytes()))
}

/// The scrap for the piece at `offset`. It is born in `epoch`, which no floor must have passed.
pub fn scrap(
    (key, value): (&Key, Stat),
    offset: Option<u64>,
    bytes: Bytes,
    epoch: Epoch,
) -> (Header, Vec<Block>) {
    let (metadata, body) =
        if offset.is_some() { (Bytes::new(), bytes) } else { (bytes, Bytes::new()) };
    let (start, version) =
        (offset.unwrap_or(0), Version { born: Birth::new(epoch.0), ..value.version });
    let attributes = value.object.map(|it| it.attributes).unwrap_or_default();
    let key = key::scrap(key, start..start + body.len() as u64, version, attributes);
    (Header { key, version, attributes, metadata }, Block::split(body).collect())
}

/// The bytes of the first block of `piece`, from `offset` on. Copies need not be cut into blocks alike.
pub fn rest_of_block(piece: &Piece, offset: u64) -> Option<Bytes> {
    let (block, skipped) = (piece.blocks.first()?.bytes(), offset.checked_sub(piece.offset)?);
    (skipped < block.len() as u64).then(|| block.slice(skipped as usize..))
}

/// Whether pieces of the two may be put together. A dispute changes no byte, nor does whoever finishes
/// an object's conditional write again. Two such writes on one value differ in their attributes.
pub fn is_same_value(key: &Key, one: Stat, other: Stat) -> bool {
    let is_of_object = key::owner_of_scraps(key).is_some_and(|it| key::is_written_by_claims(&it));
    is_scrap_of(one, other)
        && one.size_bytes() == other.size_bytes()
        && (is_of_object || one.version.born_in() == other.version.born_in())
}

/// Whether `scrap` is of the same write as `value`, so that its bytes can mend that.
pub fn is_scrap_of(scrap: Stat, value: Stat) -> bool {
    let both = scrap.object.zip(value.object);
    scrap.version.is_same_write(value.version)
        && both.is_some_and(|(one, other)| unmarked(one.attributes) == unmarked(other.attributes))
}

/// Whether `later` links the bytes of `earlier`, which may be a scrap. Its metadata is its own.
///
/// Either it has been [given tags](is_retagged), or it is the same value written again above a
/// partial write, which keeps every attribute and may add its origin. If both have happened, that origin
/// stands for its version.
pub fn is_heir(later: Stat, earlier: Stat) -> bool {
    let Some((new, old)) = later.object.zip(earlier.object) else { return false };
    let (new, old) = (new.attributes, old.attributes);
    let first = origin(&old).unwrap_or(Position::of(earlier.version));
    let has_its_bytes = origin(&new).is_some_and(|it| it.is_on_one_put_with(first))
        && lasting_attributes(new) == lasting_attributes(old);
    let is_rewrite = later.version.step > 0
        && later.version > earlier.version
        && (unpinned(new) == unpinned(old) || has_its_bytes);
    is_rewrite || is_retagged(later, earlier)
}

/// Whether no more than tags and the lock have changed between the two.
///
/// The ETag alone would not show that, as MD5 has collisions. But nothing except conditional writes
/// comes between two steps, and each of those that brings bytes of its own has a later date.
pub fn is_retagged(later: Stat, earlier: Stat) -> bool {
    let untagged = |it: Stat| {
        let version = Version { step: 0, born: Birth::MIN, ..it.version };
        Some((version, lasting_attributes(it.object?.attributes)))
    };
    later.version.step > earlier.version.step
        && untagged(later).is_some_and(|it| Some(it) == untagged(earlier))
}

/// Metadata may be longer than a block.
pub fn checksum(bytes: &Bytes) -> u64 {
    Block::split(bytes.clone()).fold(0, |sum, block| sum.rotate_left(1) ^ block.checksum())
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;

    use cairn_store::{Attributes, ObjectStat};

    use super::*;
    use crate::ObjectLock;
    use crate::extension::ObjectExtension;

    #[test]
    fn a_version_with_another_lock_has_the_same_bytes_and_a_marker_does_not() {
        let entry = |step, extension| {
            let attributes = Attributes { extension, ..Attributes::default() };
            let object = ObjectStat { size_bytes: 0, attributes, damaged: false, position: 1 };
            Stat { version: Version { step, ..Version::default() }, object: Some(object) }
        };
        let (first, held) =
            (entry(0, Default::default()), ObjectLock { retention: None, legal_hold: Some(true) });
        assert!(is_retagged(entry(1, held.into()), first));
        assert!(!is_retagged(entry(1, ObjectExtension::marker().into()), first));
    }

    /// Copies with one key and version are taken to be equal, and each mends the other.
    #[test]
    fn scraps_of_two_conditional_writes_on_one_value_have_different_keys() {
        let [one, other] = [1, 2].map(|number: u8| {
            let tags_id = NonZeroU32::new(number.into());
            let attributes = Attributes { tags_id, ..Attributes::default() };
            let object = ObjectStat { size_bytes: 2, attributes, damaged: true, position: 1 };
            let version =
                Version { step: 1, born: Birth::new(number.into()), ..Version::default() };
            let value = Stat { version, object: Some(object) };
            scrap((&key::probe(0), value), Some(0), vec![number].into(), Epoch(3)).0.key
        });
        assert_ne!(one, other);
    }
}
