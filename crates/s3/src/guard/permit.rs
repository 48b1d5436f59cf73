//! Deciding whether a request's sender may do what it asks.
//!
//! **Invariant:** an operation gets its buckets from its [`Permit`], and never by name. So it can
//! reach none that was not checked here, not even a newer one of the same name.

use std::sync::Arc;

use cairn_cluster::{Coordinator, Error};
use cairn_map::{AccessKey, Bucket, Map, Right};
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};

use crate::error::{OrS3Error, from_cluster};

/// What an operation demands of its sender.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// Any key.
    Key,
    /// A key that may create buckets.
    Creation,
    /// This right on the request's bucket. A copy must also be able to read its source.
    Right(Right),
}

/// What a request asks leave for.
pub struct Application<'a> {
    /// The key that signed it, if any did.
    pub key: Option<Arc<AccessKey>>,
    pub need: Need,
    pub bucket: &'a str,
    /// The bucket that a copy reads from.
    pub source: Option<&'a str>,
}

/// Leave to carry out one request.
#[derive(Clone)]
pub struct Permit {
    key: Option<Arc<AccessKey>>,
    bucket: Option<(Arc<Bucket>, Right)>,
    source: Option<Arc<Bucket>>,
}

impl Application<'_> {
    /// Nothing is denied on this node's word alone, so a new right holds at once on every node.
    pub async fn decide(&self, coordinator: &Arc<Coordinator>) -> S3Result<Permit> {
        if self.need == Need::Right(Right::Owner) && self.key.is_some() {
            // These are about the bucket itself, which no replica would find out of date.
            Box::pin(coordinator.current_map()).await.or_s3_error()?;
        }
        match coordinator.look_up(|map| self.judge(map)).await.or_s3_error()? {
            Err(error) if *error.code() == S3ErrorCode::NoSuchBucket => {
                self.judge(&*Box::pin(coordinator.confirmed_map()).await.or_s3_error()?)
            }
            judged => judged,
        }
    }

    fn judge(&self, map: &Map) -> S3Result<Permit> {
        let key = current(self.key.as_deref(), map)?;
        let find = |name, right| match map.bucket_named(name) {
            Some(bucket) if bucket.allows(key.map(Arc::as_ref), right) => Ok(bucket.clone()),
            // Which buckets exist is not told to strangers.
            None if key.is_some() => Err(from_cluster(Error::NoSuchBucket)),
            _ => Err(denial(key, right)),
        };
        let bucket = match (self.need, key) {
            (Need::Right(right), _) => Some((find(self.bucket, right)?, right)),
            (_, None) => return Err(unsigned()),
            (Need::Creation, Some(key)) if !key.creates_buckets => {
                // Some clients try to create a bucket before each upload, and expect this answer.
                return Err(match find(self.bucket, Right::Write) {
                    Ok(_) => from_cluster(Error::BucketExists),
                    Err(_) => s3_error!(AccessDenied, "this key may not create buckets"),
                });
            }
            (Need::Key | Need::Creation, Some(_)) => None,
        };
        let source = self.source.map(|name| find(name, Right::Read)).transpose()?;
        Ok(Permit { key: key.cloned(), bucket, source })
    }
}

impl Permit {
    /// Who signed the request, for an operation that needs more than to read.
    pub fn key(&self) -> &AccessKey {
        self.key.as_ref().expect("only reading is allowed without a key")
    }

    /// Refuses a request that nobody signed.
    pub fn require_key(&self) -> S3Result<()> {
        self.key.as_ref().map(drop).ok_or_else(unsigned)
    }

    /// Whether the sender's key had `right` on `bucket` when it was admitted, public or not.
    pub fn is_granted(&self, bucket: &Bucket, right: Right) -> bool {
        self.key.as_ref().is_some_and(|key| key.right_on(bucket) >= Some(right))
    }

    /// Whether it owns the request's bucket now. It may have lost that right while it held a body back.
    pub fn is_owner(&self, coordinator: &Coordinator) -> bool {
        let map = coordinator.node().peek_map();
        let key = current(self.key.as_deref(), &map).ok().flatten();
        let right = key.zip(map.bucket(self.bucket().id)).and_then(|(key, it)| key.right_on(it));
        right == Some(Right::Owner)
    }

    /// Demands that it has such a right now, for a `purpose` that not all of its operation has.
    pub async fn require(
        &self,
        coordinator: &Arc<Coordinator>,
        bucket: &Bucket,
        right: Right,
        purpose: &str,
    ) -> S3Result<()> {
        let denial =
            || s3_error!(AccessDenied, "it takes a key with the {right} right to {purpose}");
        let key = self.key.as_ref().ok_or_else(denial)?;
        let judge = |map: &Map| {
            let now = map.bucket(bucket.id).ok_or(Error::NoSuchBucket).or_s3_error()?;
            (key_in(map, &key.id)?.right_on(now) >= Some(right)).then_some(()).ok_or_else(denial)
        };
        coordinator.look_up(judge).await.or_s3_error()?
    }

    /// Whether the request has a bucket, and that has CORS rules.
    pub fn has_cors_rules(&self) -> bool {
        self.bucket.as_ref().is_some_and(|(bucket, _)| !bucket.settings.cors.is_empty())
    }

    /// The request's bucket, for an operation that needs a right on it.
    pub fn bucket(&self) -> &Arc<Bucket> {
        &self.bucket.as_ref().expect("the guard and s3s agree on the operation").0
    }

    /// The bucket that a copy reads from.
    pub fn source(&self) -> &Arc<Bucket> {
        self.source.as_ref().expect("the guard and s3s agree on the operation")
    }

    /// Checks that it still holds. A client decides how long its body takes, and must not be able
    /// to keep a revoked key alive by sending slowly.
    pub fn confirm(&self, coordinator: &Coordinator) -> S3Result<()> {
        let map = coordinator.node().peek_map();
        let key = current(self.key.as_deref(), &map)?;
        let Some((bucket, right)) = &self.bucket else { return Ok(()) };
        match map.bucket(bucket.id) {
            Some(now) if !now.allows(key.map(Arc::as_ref), *right) => Err(denial(key, *right)),
            // The coordinator knows what to say of a bucket that has gone.
            _ => Ok(()),
        }
    }
}

/// The key with this id.
pub fn key_in<'a>(map: &'a Map, id: &str) -> S3Result<&'a Arc<AccessKey>> {
    map.access_key(id).ok_or_else(|| s3_error!(InvalidAccessKeyId, "the access key does not exist"))
}

/// What has become of `key` in `map`.
fn current<'a>(key: Option<&AccessKey>, map: &'a Map) -> S3Result<Option<&'a Arc<AccessKey>>> {
    key.map(|key| key_in(map, &key.id)).transpose()
}

fn denial(key: Option<&Arc<AccessKey>>, right: Right) -> S3Error {
    match key {
        Some(_) => s3_error!(AccessDenied, "this key lacks the {right} right on that bucket"),
        None => unsigned(),
    }
}

/// The answer to a request that needed a key, and had none.
pub fn unsigned() -> S3Error {
    s3_error!(AccessDenied, "sign the request")
}
