//! How buckets, objects and uploads are laid out in a store's keys.
//!
//! ```text
//! object   bucket (8) | depth (1) | 0 | name
//! upload   bucket (8) | depth (1) | 1 | name | 0 | upload id (16)
//! part     bucket (8) | depth (1) | 2 | name | 0 | upload id (16) | number (2)
//! salvage  bucket (8) | depth (1) | 3 | name
//! tags     bucket (8) | depth (1) | 4 | name | 0 | the object's tags id (4) and version (32)
//! claim    bucket (8) | depth (1) | 5 | name
//! scrap    bucket (8) | depth (1) | 6 | name | 0 | end (8) | a hash of its start and write (16)
//!          bucket (8) | depth (1) | 7 | the rest of a part's key | 0 | the same
//! spare    bucket (8) | depth (1) | 9 | name | 0 | a hash of its version (16)
//! version  bucket (8) | depth (1) | 16 | name | 0 | its position, inverted (32)
//!          its salvage, scraps and spares: 16 more than an object's, with all that for a name
//! local    zeros  (8) | anything
//! ```
//!
//! Numbers are big-endian, so that each kind sorts as it is listed. A key does not name its
//! partition, which lets partitions split with no key rewritten. It does carry its bucket's
//! grouping depth, so that its partition follows from its bytes even once the bucket is gone.

mod cursors;
pub mod kind;
pub mod name;
pub mod version;

use std::num::NonZeroU32;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use cairn_map::{Bucket, BucketId, Epoch, Level, Map, PartitionId, Partitioner};
use cairn_store::{Attributes, BLOCK_BYTES, Birth, Key, Version};
use xxhash_rust::xxh3::xxh3_128;

pub use self::cursors::{KeyCursor, VersionCursor};
pub use self::kind::Kind;
pub use self::kind::*;
pub use self::name::check_mode;
use self::name::{Purpose, checked};
pub use self::version::*;
pub use self::version::{null_of, position, register, version_id, versions_of};
use crate::{Error, ObjectInfo, Position, UploadId};

/// The length of what precedes the name.
pub const HEAD_BYTES: usize = 10;
const UPLOAD_TAIL_BYTES: usize = 17;
const PART_TAIL_BYTES: usize = UPLOAD_TAIL_BYTES + 2;
const TAGS_TAIL_BYTES: usize = 37;
const SCRAP_TAIL_BYTES: usize = 25;
const VERSION_TAIL_BYTES: usize = 1 + Position::BYTES;
const SPARE_TAIL_BYTES: usize = 17;

/// The grouping depth in a key, or in the start of a range of keys.
pub fn depth_of(key: &[u8]) -> u8 {
    key.get(size_of::<BucketId>()).copied().unwrap_or(0)
}

/// Which of a key's objects some tags were set on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Tagged {
    /// It stays the same when the object is written again and is to keep its tags.
    pub id: NonZeroU32,
    pub version: Version,
}

impl Tagged {
    /// That which names `object`.
    pub fn of(object: &ObjectInfo) -> Self {
        let version = Version { born: Birth::MIN, ..object.version };
        let Attributes { tags_id, modified_ms, .. } = object.attributes;
        Self { id: tags_id.unwrap_or(Self::id_from(modified_ms)), version }
    }

    /// Whether it may have been copied onto itself, or written again above a partial write. It then has
    /// another version than it was put with, and its own tags are the latest that have its id.
    pub fn may_inherit(self) -> bool {
        self.version.step > 0
    }

    /// An id from the low bits of a time or a random number.
    pub fn id_from(number: u64) -> NonZeroU32 {
        NonZeroU32::new(number as u32).unwrap_or(NonZeroU32::MAX)
    }
}

/// A replicated key, taken apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Parsed<'a> {
    /// Whose it is.
    pub bucket: BucketId,
    /// The bucket's grouping depth.
    pub depth: u8,
    /// What it holds.
    pub kind: Kind,
    /// The key as the client knows it.
    pub name: &'a [u8],
    tail: &'a [u8],
}

impl<'a> Parsed<'a> {
    /// `None` for a disk's [`local`] keys, and for [unknown](is_unknown) ones.
    pub fn of(key: &'a [u8]) -> Option<Self> {
        let (bucket, rest) = key.split_first_chunk()?;
        let (&[depth, kind], rest) = rest.split_first_chunk()?;
        let position_bytes = if kind & POSITIONED == 0 { 0 } else { VERSION_TAIL_BYTES };
        let kind = Kind::from_byte(kind)?;
        let (name, tail) = rest.split_at(rest.len().checked_sub(kind.tail_bytes())?);
        let name = &name[..name.len().checked_sub(position_bytes)?];
        let bucket = BucketId(u64::from_be_bytes(*bucket));
        (bucket.0 != 0).then_some(Self { bucket, depth, kind, name, tail })
    }

    /// The folder with whose other keys it shares a few partitions, if it has one.
    pub fn folder(&self) -> Option<&'a [u8]> {
        folder(self.name, self.depth)
    }

    /// It goes by the name alone, and so is the same for an object, its versions, uploads and parts.
    pub fn partition(&self, partitioner: Partitioner) -> Option<PartitionId> {
        match self.folder() {
            Some(it) => partitioner.partition_in(self.bucket, it, &self.name[it.len()..]),
            None => partitioner.partition_of(self.bucket, self.name),
        }
    }

    /// Whether a value of it with that `version` is an object, or a version of one, that is disputed.
    pub fn is_disputed_object(&self, version: Version) -> bool {
        version.is_disputed() && matches!(self.kind, Kind::Object | Kind::Version)
    }

    /// The upload that it is, or is a part of.
    pub fn upload(&self) -> Option<UploadId> {
        Some(UploadId(u128::from_be_bytes(*self.tail.get(1..)?.first_chunk()?)))
    }

    /// Which part it is.
    pub fn part_number(&self) -> Option<u16> {
        Some(u16::from_be_bytes(*self.tail.get(UPLOAD_TAIL_BYTES..)?.first_chunk()?))
    }
}

/// The first `depth` path segments of `name`, if it has that many and something is grouped.
pub fn folder(name: &[u8], depth: u8) -> Option<&[u8]> {
    let mut slashes = name.iter().enumerate().filter(|(_, byte)| **byte == b'/');
    let (last, _) = slashes.nth(usize::from(depth.checked_sub(1)?))?;
    Some(&name[..=last])
}

/// The partition of a replicated key.
pub fn partition(map: &Map, key: &[u8]) -> Option<PartitionId> {
    Parsed::of(key)?.partition(map.partitioner())
}

/// The partition of each lane of the folder that `key` is in. `None` if it is in none.
pub fn lanes(map: &Map, key: &[u8]) -> Option<Vec<PartitionId>> {
    let key = Parsed::of(key)?;
    Some(map.partitioner().lanes_of(key.bucket, key.folder()?).collect())
}

/// A key for a disk's own state, which is never replicated.
pub fn local(name: &[u8]) -> Key {
    [&[0; 8], name].concat().into()
}

/// Whether `key` is neither local nor of a kind that this build knows. A newer build may have written
/// it. Its partition cannot be told, so it cannot be handed over, and must never be dropped.
pub fn is_unknown(key: &[u8]) -> bool {
    !key.starts_with(&[0; 8]) && Parsed::of(key).is_none()
}

/// What to tell the operator of a disk with such a key.
pub const UNKNOWN_KIND: &str = "it has keys of a kind that this build does not know, and \
    cannot hand them over; run the newest build that has used this disk";

/// A key that nothing is ever written to, in a bucket that never exists.
pub fn probe(number: usize) -> Key {
    [&u64::MAX.to_be_bytes()[..], &[0, Kind::Object as u8], &number.to_be_bytes()].concat().into()
}

/// Where an object is kept.
pub fn object(bucket: &Bucket, name: &str) -> Result<Key, Error> {
    checked(bucket, Kind::Object, name, Purpose::Write)
}

/// The same, of any name that an earlier release may have stored. Only a delete by id may write there.
pub fn stored(bucket: &Bucket, name: &str) -> Result<Key, Error> {
    checked(bucket, Kind::Object, name, Purpose::Find)
}

/// Where an upload is to be recorded that is about to begin.
pub fn new_upload(bucket: &Bucket, name: &str, id: UploadId, level: Level) -> Result<Key, Error> {
    check_mode(name.as_bytes(), bucket.settings.versioning, level)?;
    Ok(upload_for(&checked(bucket, Kind::Object, name, Purpose::BeginUpload)?, id))
}

/// Where the uploads are recorded that are to become `object`.
pub fn uploads_for(object: &[u8]) -> Range<Key> {
    // An id begins with its date, and so with a zero. Any other byte there is of a longer name.
    upload_for(object, UploadId(0))..successor(&upload_for(object, UploadId(u128::MAX >> 8)))
}

/// Where an upload is recorded.
pub fn upload(bucket: &Bucket, name: &str, id: UploadId) -> Result<Key, Error> {
    Ok(upload_for(&object(bucket, name)?, id))
}

/// Where a part of the upload recorded at `upload` is kept.
pub fn part(upload: &[u8], number: u16) -> Key {
    as_kind(&[upload, &number.to_be_bytes()].concat(), Kind::Part)
}

/// Where the upload is recorded that `part` belongs to.
pub fn upload_of(part: &[u8]) -> Key {
    as_kind(&part[..part.len() - 2], Kind::Upload)
}

/// Where the upload `id` is recorded that is to become `object`.
pub fn upload_for(object: &[u8], id: UploadId) -> Key {
    as_kind(&[object, &[0], &id.0.to_be_bytes()].concat(), Kind::Upload)
}

/// Where the object is kept that the upload recorded at `upload` is to become.
pub fn object_of(upload: &[u8]) -> Key {
    as_kind(&upload[..upload.len() - UPLOAD_TAIL_BYTES], Kind::Object)
}

/// Where the tags are kept of one of the objects that `object` has held.
pub fn tags(object: &[u8], Tagged { id, version }: Tagged) -> Key {
    let mut key = [object, &[0]].concat();
    key.put_u32(id.get());
    for field in [version.epoch, version.counter, version.writer, version.step] {
        key.put_u64(field);
    }
    as_kind(&key, Kind::Tags)
}

/// Where an earlier release may have kept tags of `object`, which is a null version at `key`. They are
/// the last value there whose key is as long as the range's start.
pub fn tags_apart(key: &[u8], object: &ObjectInfo) -> Range<Key> {
    let own = Tagged::of(object);
    let first = if own.may_inherit() { Tagged { version: Version::default(), ..own } } else { own };
    tags(key, first)..successor(&tags(key, own))
}

/// The reverse of [`tags`].
pub fn tagged_by(tags: &[u8]) -> Option<(Key, Tagged)> {
    let (object, tail) = tags.split_last_chunk::<TAGS_TAIL_BYTES>()?;
    let mut fields = &tail[1..];
    let id = NonZeroU32::new(fields.get_u32())?;
    let [epoch, counter, writer, step] = std::array::from_fn(|_| fields.get_u64());
    let version = Version { epoch, counter, writer, step, born: Birth::MIN };
    Some((as_kind(object, Kind::Object), Tagged { id, version }))
}

/// The object or part among whose scraps the pieces of `key` are kept, if they ever are. A salvaged
/// value is an earlier write of its object, and is wanted for as long as the scraps of one stay.
pub fn owner_of_scraps(key: &Key) -> Option<Key> {
    let Parsed { kind, tail, .. } = Parsed::of(key)?;
    let (owner, _) = kind.scraps()?;
    Some(if owner == kind { key.clone() } else { as_kind(&key[..key.len() - tail.len()], owner) })
}

/// Where `version` of `object` is kept as a [spare](Kind::Spare).
pub fn spare(object: &[u8], version: Version) -> Key {
    let hash = xxh3_128(version.to_words().map(u64::to_le_bytes).as_flattened());
    as_kind(&[object, &[0], &hash.to_be_bytes()].concat(), Kind::Spare)
}

/// Where the bytes in `range` of `object` are kept as a scrap of one write. Those of its metadata are
/// `0..0`. Two conditional writes on one value differ only in their attributes.
pub fn scrap(
    object: &[u8],
    range: Range<u64>,
    version: Version,
    Attributes { etag, modified_ms, tags_id, .. }: Attributes,
) -> Key {
    let [epoch, counter, writer, step, born] = version.to_words();
    let tags_id = tags_id.map_or(0, |it| it.get().into());
    let fields = [range.start, epoch, counter, writer, step, born, modified_ms, tags_id];
    let hash = xxh3_128(&[fields.map(u64::to_le_bytes).as_flattened(), &etag].concat());
    [&scraps_ending_at(object, range.end)[..], &hash.to_be_bytes()].concat().into()
}

/// Where the scraps of `object` are that may have the byte at `offset`, or else its metadata.
pub fn scraps_around(object: &[u8], offset: Option<u64>) -> Range<Key> {
    let end = |past: usize| offset.map(|it| it.saturating_add(past as u64));
    let (first, beyond) = (end(1).unwrap_or(0), end(BLOCK_BYTES + 1).unwrap_or(1));
    scraps_ending_at(object, first)..scraps_ending_at(object, beyond)
}

fn scraps_ending_at(object: &[u8], end: u64) -> Key {
    let scraps = Parsed::of(object).and_then(|it| it.kind.scraps());
    let (_, kind) = scraps.expect("only an owner of scraps is asked for them");
    as_kind(&[object, &[0], &end.to_be_bytes()].concat(), kind)
}

/// The object or part that `scrap` is a piece of, and where in that it ends.
pub fn scrap_of(scrap: &[u8]) -> Option<(Key, u64)> {
    let kept_as = Parsed::of(scrap)?.kind;
    let (kind, _) = Kind::ALL.into_iter().filter_map(Kind::scraps).find(|it| it.1 == kept_as)?;
    let (object, tail) = scrap.split_last_chunk::<SCRAP_TAIL_BYTES>()?;
    Some((as_kind(object, kind), (&tail[1..]).get_u64()))
}

/// `key`, but of another kind. A position stays, so the object of a version's salvage is that version.
pub fn as_kind(key: &[u8], kind: Kind) -> Key {
    let mut key = key.to_vec();
    key[HEAD_BYTES - 1] = key[HEAD_BYTES - 1] & POSITIONED | kind as u8;
    key.into()
}

/// Where the parts of an upload are kept whose numbers are above `after`.
pub fn parts_after(upload: &[u8], after: u16) -> Range<Key> {
    successor(&part(upload, after))..successor(&part(upload, u16::MAX))
}

/// What every key of `kind` starts with whose name starts with `name`.
pub fn prefix(bucket: &Bucket, kind: Kind, name: &str) -> Result<Key, Error> {
    checked(bucket, kind, name, Purpose::Find)
}

/// The bucket of a key, or of the start of one.
pub fn bucket_of(key: &[u8]) -> Option<BucketId> {
    Some(BucketId(u64::from_be_bytes(*key.first_chunk()?)))
}

/// Whether `key`, or a key that starts so, can have been written before `epoch`.
pub fn may_predate(map: &Map, key: &[u8], epoch: Epoch) -> bool {
    bucket_of(key).and_then(|bucket| map.bucket(bucket)).is_none_or(|it| it.created_at < epoch)
}

/// Whether the bucket of `key` has been removed.
pub fn is_in_removed_bucket(map: &Map, key: &[u8]) -> bool {
    bucket_of(key).is_some_and(|bucket| map.removed_buckets().contains(&bucket))
}

/// Whether `key` is that of an object or a version in a removed bucket that is not purged. Disks copy
/// such entries as they do any others, and no client reaches them.
pub fn is_kept(map: &Map, key: &[u8]) -> bool {
    is_in_removed_bucket(map, key)
        && keeps_its_bucket(key)
        && bucket_of(key).is_some_and(|bucket| !map.purged_buckets().contains(&bucket))
}

/// Whether `key` is any other key of a removed bucket. Each disk erases those by itself.
pub fn is_garbage(map: &Map, key: &[u8]) -> bool {
    is_in_removed_bucket(map, key) && !is_kept(map, key)
}

/// Whether the members of the partition of `key` have changed after `epoch`, or have begun to.
/// If all have been rolled back since, that counts as a change: none need have what they had then.
fn is_reseated_since(map: &Map, key: &[u8], epoch: Epoch) -> bool {
    partition(map, key).and_then(|id| map.partition(id)).is_some_and(|it| {
        it.seated_at > epoch || it.seats.iter().all(|&seat| map.seated(seat).rolled_back_at > epoch)
    })
}

/// Whether this is an object from before both a change of its members and the return of its bucket.
pub fn is_revived_after_a_move(map: &Map, key: &[u8], stat: &cairn_store::Stat) -> bool {
    let (born, bucket) =
        (Epoch(stat.version.born_in()), bucket_of(key).and_then(|id| map.bucket(id)));
    bucket.is_some_and(|it| it.in_doubt && born < it.opened_at)
        && keeps_its_bucket(key)
        && stat.object.is_some()
        && is_reseated_since(map, key, born)
}

/// Whether the bucket of `key` is [in doubt](Bucket::in_doubt).
pub fn is_in_doubted_bucket(map: &Map, key: &[u8]) -> bool {
    bucket_of(key).and_then(|bucket| map.bucket(bucket)).is_some_and(|it| it.in_doubt)
}

/// Whether the bucket of `key` takes no writes, while it is found out whether it is empty.
pub fn is_in_closing_bucket(map: &Map, key: &[u8]) -> bool {
    bucket_of(key).and_then(|bucket| map.bucket(bucket)?.closing).is_some()
}

/// The least key of a bucket.
pub fn bucket_start(bucket: BucketId) -> Key {
    Bytes::copy_from_slice(&bucket.0.to_be_bytes())
}

/// The least key above `key`.
pub fn successor(key: &[u8]) -> Key {
    [key, &[0]].concat().into()
}

/// The least key above all that start with `prefix`, which must have a head.
pub fn beyond(prefix: &[u8]) -> Key {
    let last = prefix.iter().rposition(|byte| *byte < u8::MAX).expect("a kind is below 255");
    let mut key = prefix[..=last].to_vec();
    key[last] += 1;
    key.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_object_its_upload_and_its_parts_share_a_group_whatever_the_name() {
        let names = [(0, "a/b", "a/b"), (1, "a/b/c", "a/"), (2, "a/b", "a/b"), (2, "//\0", "//")];
        for (grouping_depth, name, group) in names {
            let (id, created_ms) = (BucketId(9), 0);
            let bucket = Bucket {
                id,
                name: "b".into(),
                created_ms,
                created_at: Epoch(0),
                opened_at: Epoch(0),
                grouping_depth,
                closing: None,
                in_doubt: false,
                grants: Default::default(),
                prefix_grants: Default::default(),
                settings: Default::default(),
                mode_changes: Default::default(),
                bytes_at_quota: 0,
            };
            let upload = upload(&bucket, name, UploadId(u128::MAX)).unwrap();
            let part = part(&upload, 0x2f2f);
            let null = object(&bucket, name).unwrap();
            let version = register(&null, crate::VersionId::Own(Position::default()));
            let spare = spare(&version, Version::default());
            let scrap = scrap(&version, 0..9, Version::default(), Attributes::default());
            assert_eq!(owner_of_scraps(&spare), Some(version.clone()));
            assert_eq!(scrap_of(&scrap), Some((version.clone(), 9)));
            for key in [&null, &upload, &part, &version, &spare, &scrap] {
                let parsed = Parsed::of(key).unwrap();
                let shared = parsed.folder().unwrap_or(parsed.name);
                assert_eq!((parsed.name, shared), (name.as_bytes(), group.as_bytes()));
            }
            assert_eq!(upload_of(&part), upload);
            assert!(parts_after(&upload, 0x2f2e).contains(&part));
            assert!(!parts_after(&upload, 0x2f2f).contains(&part));
        }
    }

    #[test]
    fn a_disks_own_keys_are_in_no_bucket() {
        assert_eq!(Parsed::of(&local(b"\0\0name")), None);
        assert!(!is_unknown(&local(b"\0\0name")) && !is_unknown(&local(b"")));
    }

    #[test]
    fn a_key_is_of_the_kind_that_its_byte_names_or_else_unknown() {
        for byte in 0..=u8::MAX {
            let key = [&[1; HEAD_BYTES - 1][..], &[byte], &[b'x'; 64]].concat();
            let is_known = matches!(byte, 0..=7 | 9 | 16 | 19 | 22 | 25);
            let kind = if byte > POSITIONED { byte - POSITIONED } else { byte };
            assert_eq!(Parsed::of(&key).map(|it| it.kind as u8), is_known.then_some(kind));
            assert_eq!(is_unknown(&key), !is_known);
        }
        assert!(is_unknown(&as_kind(&[1; HEAD_BYTES + 1], Kind::Upload)), "it lacks an upload id");
    }
}
