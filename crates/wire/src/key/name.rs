//! Which names there may be.
//!
//! Every key that a client's name goes into is made by [`checked`]. Earlier releases let more names in,
//! and what they stored can still be read and deleted.

use bytes::BufMut;
use cairn_map::{Bucket, Level, Versioning};
use cairn_store::Key;

use super::{HEAD_BYTES, Kind};
use crate::{Error, MAX_KEY_BYTES, NameFault};

/// What a name is wanted for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// To find what is stored, or as a bound of a range.
    Find,
    /// A write gets its mode only with its version, and must then pass [`check_mode`] too.
    Write,
    /// To begin an upload in parts.
    BeginUpload,
}

/// The key for `name`, unless the name will not do for this `purpose`.
pub fn checked(bucket: &Bucket, kind: Kind, name: &str, purpose: Purpose) -> Result<Key, Error> {
    if name.len() > MAX_KEY_BYTES {
        return Err(Error::KeyTooLong);
    } else if name.is_empty() && purpose != Purpose::Find {
        return Err(Error::BadName(NameFault::Empty));
    } else if purpose == Purpose::BeginUpload && (name.ends_with('\0') || name.contains("\0\0")) {
        return Err(Error::BadName(NameFault::NotInParts));
    }
    let mut key = Vec::with_capacity(HEAD_BYTES + name.len());
    key.put_u64(bucket.id.0);
    key.put_slice(&[bucket.grouping_depth, kind as u8]);
    key.put_slice(name.as_bytes());
    Ok(key.into())
}

/// Fails if `name` can get neither an object nor a delete marker in that mode. Earlier releases would
/// take the versions of a name with a zero for those of a shorter one.
pub fn check_mode(name: &[u8], mode: Versioning, level: Level) -> Result<(), Error> {
    let is_writable = mode != Versioning::Enabled || level >= Level::FOURTH || !name.contains(&0);
    is_writable.then_some(()).ok_or(Error::BadName(NameFault::Unversionable))
}
