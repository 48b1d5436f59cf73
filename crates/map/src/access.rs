//! Access keys, and what each may do.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Bucket, BucketId, PrefixRight, Public, Right};

/// What a client signs its requests with.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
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
    /// When it stops working, if ever, in seconds since 1970.
    #[serde(default)]
    pub expires_s: Option<i64>,
}

impl AccessKey {
    /// What it has been granted on all of `bucket`, by name or with all the others.
    pub fn right_on(&self, bucket: &Bucket) -> Option<Right> {
        self.all_buckets.max(bucket.grants.get(&self.id).copied())
    }
}

impl fmt::Debug for AccessKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "AccessKey({}, {})", self.id, self.name)
    }
}

impl Bucket {
    /// Whether the holder of `key`, or of none, has `right` on all of it.
    pub fn allows(&self, key: Option<&AccessKey>, right: Right) -> bool {
        (right == Right::Read && self.settings.public_read == Public::Listed)
            || key.is_some_and(|key| key.right_on(self) >= Some(right))
    }
}

/// Sets one thing that a key may do, whatever it was before.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grant {
    /// Its right on one bucket.
    Bucket(BucketId, Option<Right>),
    /// Its right on every bucket.
    AllBuckets(Option<Right>),
    /// Whether it may create buckets.
    Creation(bool),
    /// Its right on one bucket, to be on a part of that.
    Prefixes(BucketId, PrefixRight),
}

/// One thing that can be allowed and withdrawn again, any number of times.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Privilege {
    /// The right of the key with this id on one bucket.
    Bucket(String, BucketId),
    /// Its right on every bucket.
    AllBuckets(String),
    /// Its leave to create buckets.
    Creation(String),
    /// Anybody's leave to read a bucket.
    PublicRead(BucketId),
    /// A bucket's rules for browsers. To replace them is to withdraw the old ones.
    Cors(BucketId),
    /// All on a bucket that has come back after its removal. To remove it again is to withdraw that.
    Recovered(BucketId),
    /// A bucket's tags. Every change withdraws the old ones.
    Tags(BucketId),
    /// A bucket's mode of versioning, likewise.
    Versioning(BucketId),
    /// A bucket's lifecycle rules. To replace them is to withdraw the old ones.
    Lifecycle(BucketId),
    /// A bucket's lock, likewise.
    Lock(BucketId),
    /// A bucket's quota. Every change withdraws the old one.
    Quota(BucketId),
    /// Whether a bucket's owner wants a lifecycle rule on uploads. The count is odd while that is so.
    UploadRules(BucketId),
    /// A bucket's default encryption. Every change withdraws the old one.
    Encryption(BucketId),
    /// Which of a bucket's folders have keys of their own, likewise.
    KeyDepth(BucketId),
    /// A bucket's rules for events, likewise.
    Events(BucketId),
    /// A bucket's rules for a second site, likewise.
    Replication(BucketId),
}

impl Privilege {
    /// The bucket whose removal makes its count needless, if any.
    pub(crate) fn bucket(&self) -> Option<BucketId> {
        match *self {
            Self::Bucket(_, id)
            | Self::PublicRead(id)
            | Self::Cors(id)
            | Self::Tags(id)
            | Self::Quota(id)
            | Self::Lifecycle(id)
            | Self::Lock(id)
            | Self::UploadRules(id)
            | Self::Encryption(id)
            | Self::KeyDepth(id)
            | Self::Events(id)
            | Self::Replication(id)
            | Self::Versioning(id) => Some(id),
            Self::AllBuckets(_) | Self::Creation(_) | Self::Recovered(_) => None,
        }
    }
}
