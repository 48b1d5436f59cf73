//! What a request's `Host` says of its bucket.
//!
//! Only under `s3.domain` does a host name one. Elsewhere `docs.example.com/photos/a` is the key `a` in
//! `photos`, though its sender may have meant `photos/a` in `docs`. Nothing in the request tells which,
//! so such a host is served only if an operator has said that it is the cluster's own.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;

use cairn_cluster::Coordinator;
use cairn_map::{Map, Topic};
use hyper::HeaderMap;
use hyper::header::HOST;
use parking_lot::Mutex;
use s3s::{S3Result, s3_error};

use crate::error::OrS3Error;

/// As in DNS.
const MAX_NAME_BYTES: usize = 253;
/// Any reader of a public bucket can make one up, so the least used then gives way.
const MAX_SEEN: usize = 256;

/// How a request's host is read.
#[derive(Debug, PartialEq, Eq)]
pub enum Host {
    /// It can name no bucket: it is an address, the domain itself, or has no dot.
    Plain,
    /// It is under the domain, and names this bucket.
    Bucket(String),
    /// Any other, in lower case, with no port or last dot.
    Other(String),
}

impl Host {
    pub fn of(headers: &HeaderMap, domain: Option<&str>) -> S3Result<Self> {
        let host = String::from_utf8_lossy(headers.get(HOST).map_or(&[], |it| it.as_bytes()));
        Self::named(host.split(':').next().unwrap_or_default(), domain)
    }

    fn named(name: &str, domain: Option<&str>) -> S3Result<Self> {
        let name = name.trim_end_matches('.');
        let is_domain = domain.is_some_and(|it| it.eq_ignore_ascii_case(name));
        if is_domain || !name.contains('.') || name.parse::<Ipv4Addr>().is_ok() {
            return Ok(Self::Plain);
        }
        let name = name.to_ascii_lowercase();
        match domain.and_then(|it| name.strip_suffix(it)?.strip_suffix('.')) {
            None => Ok(Self::Other(name)),
            Some(bucket) if s3s::path::check_bucket_name(bucket) => Ok(Self::Bucket(bucket.into())),
            // To go by its path would be to act on another bucket.
            Some(_) => {
                Err(s3_error!(InvalidBucketName, "a host under s3.domain must name a bucket"))
            }
        }
    }
}

/// The form in which the host `name` is listed, or why it cannot be.
pub fn host_to_list(name: &str, domain: Option<&str>) -> Result<String, &'static str> {
    match Host::named(name, domain) {
        _ if !is_a_name(name) => Err("write one host's name, with no scheme, port or *"),
        Ok(Host::Other(name)) => Ok(name),
        Ok(Host::Plain) => Err("an address, a name with no dot and s3.domain are served unlisted"),
        Ok(Host::Bucket(_)) | Err(_) => Err("a host under s3.domain names a bucket"),
    }
}

fn is_a_name(name: &str) -> bool {
    name.len() <= MAX_NAME_BYTES
        && name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it))
}

/// What one node knows of hosts, beside those that the map lists.
#[derive(Default)]
pub struct Hosts {
    own: Vec<String>,
    /// How often each has been served, while the cluster refused none.
    seen: Mutex<BTreeMap<String, u64>>,
}

impl Hosts {
    /// For a node with these names of its `own`, which has `seen` those before it started.
    pub fn new<'a>(own: impl IntoIterator<Item = &'a String>, seen: BTreeMap<String, u64>) -> Self {
        let own = own.into_iter().map(|it| it.trim_end_matches('.').to_ascii_lowercase());
        Self { own: own.collect(), seen: seen.into() }
    }

    /// The hosts that would be refused once the cluster is upgraded, and how often each was served.
    pub fn seen(&self) -> BTreeMap<String, u64> {
        self.seen.lock().clone()
    }

    /// Refuses a host that is unknown. Gives it back if it is served only until the upgrade has ended.
    pub(crate) async fn check(
        &self,
        name: &str,
        coordinator: &Arc<Coordinator>,
    ) -> S3Result<Option<String>> {
        if self.own.iter().any(|it| it == name) {
            return Ok(None);
        }
        let judge = |map: &Map| match map.terms(&Topic::Host(name.into())) {
            Some(_) => Ok(None),
            None if !map.refuses_unknown_hosts() => Ok(Some(name.into())),
            None => Err(s3_error!(
                InvalidRequest,
                "this cluster does not know the host {name}, which may or may not name a bucket. If \
                 it does, have the client put the bucket in the path, or the operator set s3.domain. \
                 If not, have the operator run `cairn admin add-host` for it"
            )),
        };
        coordinator.look_up(judge).await.or_s3_error()?
    }

    /// Notes that a request for `name` has succeeded.
    pub(crate) fn note(&self, name: String) {
        if !is_a_name(&name) {
            return;
        }
        let mut seen = self.seen.lock();
        if seen.len() >= MAX_SEEN && !seen.contains_key(&name) {
            let rarest = seen.iter().min_by_key(|it| it.1).map(|it| it.0.clone());
            seen.remove(&rarest.unwrap_or_default());
        }
        *seen.entry(name).or_default() += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_that_are_made_up_push_out_none_that_is_in_use() {
        let hosts = Hosts::default();
        (0..2).for_each(|_| hosts.note("cdn.test".into()));
        (0..2 * MAX_SEEN).for_each(|number| hosts.note(format!("{number}.test")));
        hosts.note("<b>.test".into());
        let seen = hosts.seen();
        assert_eq!(
            (seen.len(), seen.get("cdn.test"), seen.get("<b>.test")),
            (MAX_SEEN, Some(&2), None)
        );
    }
}
