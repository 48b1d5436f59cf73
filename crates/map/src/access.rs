//! Access keys, and what each may do.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Bucket, BucketId};

/// What may be done with a bucket. Each right includes those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    /// To get and list its objects.
    Read,
    /// To put and delete them.
    Write,
    /// To change its settings, and to delete it.
    Owner,
}

impl fmt::Display for Right {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Owner => "owner",
        })
    }
}

impl FromStr for Right {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut all = [Self::Read, Self::Write, Self::Owner].into_iter();
        all.find(|right| right.to_string() == text).ok_or("a right is read, write or owner")
    }
}

/// What a client signs its requests with.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessKey {
    /// Sent with each request.
    pub id: String,
    /// Never sent.
    pub secret: String,
    /// For the operator: whose it is.
    pub name: String,
    /// Its right on every bucket, present and future.
    pub all_buckets: Option<Right>,
    /// Whether it may create buckets, which it then owns.
    pub creates_buckets: bool,
}

impl AccessKey {
    /// What it has been granted on `bucket`, by name or with all the others.
    pub fn right_on(&self, bucket: &Bucket) -> Option<Right> {
        self.all_buckets.max(bucket.access.grants.get(&self.id).copied())
    }
}

impl fmt::Debug for AccessKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "AccessKey({}, {})", self.id, self.name)
    }
}

/// Who may use one bucket. It goes with the bucket, so a later one of that name inherits nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketAccess {
    /// Whether anybody may read it, even without a key.
    pub public_read: bool,
    /// By the key's id.
    pub grants: BTreeMap<String, Right>,
}

impl Bucket {
    /// Whether the holder of `key`, or of none, has `right`.
    pub fn allows(&self, key: Option<&AccessKey>, right: Right) -> bool {
        (right == Right::Read && self.access.public_read)
            || key.is_some_and(|key| key.right_on(self) >= Some(right))
    }
}

/// Sets one thing that a key may do, whatever it was before.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grant {
    /// Its right on one bucket.
    Bucket(BucketId, Option<Right>),
    /// Its right on every bucket.
    AllBuckets(Option<Right>),
    /// Whether it may create buckets.
    Creation(bool),
}
