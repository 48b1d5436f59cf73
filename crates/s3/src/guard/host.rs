//! What a request's `Host` says of its bucket.
//!
//! Only under `s3.domain` does a host name one. Elsewhere `docs.example.com/photos/a` is read as the
//! key `a` in `photos`, though its sender may have meant `photos/a` in `docs`. Nothing in the request
//! tells which, so it is refused if `docs` is a bucket of the sender's, or one that it might change.

use std::net::Ipv4Addr;

use cairn_map::{AccessKey, Bucket, Map, Right};
use hyper::HeaderMap;
use hyper::header::HOST;
use s3s::{S3Result, s3_error};

use super::permit::Need;

/// No bucket has a longer name.
const MAX_BUCKET_BYTES: usize = 63;

/// A host's name in lower case, with no port or last dot.
pub struct Host(String);

impl Host {
    /// That of a request, unless it can name no bucket: an address, or the `domain` itself.
    pub fn of(headers: &HeaderMap, domain: Option<&str>) -> Option<Self> {
        let host = String::from_utf8_lossy(headers.get(HOST)?.as_bytes());
        let name = host.split(':').next()?.trim_end_matches('.');
        let is_domain = domain.is_some_and(|it| it.eq_ignore_ascii_case(name));
        (!is_domain && name.parse::<Ipv4Addr>().is_err()).then(|| Self(name.to_ascii_lowercase()))
    }

    /// A host under the domain names a bucket or is refused. To go by its path would be to act on
    /// another bucket.
    pub fn bucket_under(&self, domain: &str) -> S3Result<Option<String>> {
        match self.0.strip_suffix(domain).and_then(|rest| rest.strip_suffix('.')) {
            Some(bucket) if !s3s::path::check_bucket_name(bucket) => {
                Err(s3_error!(InvalidBucketName, "a host under {domain} must name a bucket"))
            }
            bucket => Ok(bucket.map(str::to_owned)),
        }
    }

    /// For a host outside the domain: refuses a request in which `key` may mean the host's bucket. If that
    /// is `in_path` too, the object's key is still in doubt. So too one that creates such a bucket.
    pub fn check(&self, map: &Map, key: &AccessKey, in_path: &str, need: Need) -> S3Result<()> {
        let ends = self.0.match_indices('.').map(|(end, _)| end);
        let mut names = ends.take_while(|&end| end <= MAX_BUCKET_BYTES).map(|end| &self.0[..end]);
        let doubtful = names.find(|&name| match map.bucket_named(name) {
            Some(bucket) => is_used_by(key, bucket) || may_change(key, bucket, need),
            None => name == in_path && need == Need::Creation,
        });
        doubtful.map_or(Ok(()), |name| {
            let (whole, rest) = (&self.0, &self.0[name.len() + 1..]);
            Err(s3_error!(
                InvalidRequest,
                "the host may or may not name the bucket {name}; have the operator set s3.domain \
                 to {rest} if it does, or to {whole} if not"
            ))
        })
    }
}

/// Whoever owns the bucket: a change that is misread destroys something, and a refusal does not.
fn may_change(key: &AccessKey, bucket: &Bucket, need: Need) -> bool {
    matches!(need, Need::Right(right) if right > Right::Read)
        && key.right_on(bucket) > Some(Right::Read)
}

/// A right on all buckets does not count for one that another key owns. Otherwise that key could
/// keep this one from reading, by naming a bucket after the cluster's host.
fn is_used_by(key: &AccessKey, bucket: &Bucket) -> bool {
    bucket.grants.contains_key(&key.id)
        || bucket.prefix_grants.contains_key(&key.id)
        || (key.all_buckets.is_some() && !bucket.grants.values().any(|&it| it == Right::Owner))
}
