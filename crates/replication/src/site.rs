//! Where a second site is, and which buckets may use it.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use cairn_bench::{Credentials, Node};
use cairn_map::{Map, Target};
use cairn_s3::is_valid_bucket_name;
use cairn_transfer::Store;
use serde::{Deserialize, Serialize};

/// A target that is an S3 store. It holds a secret, and so cannot be printed.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    /// Requests take turns among these URLs.
    pub endpoints: Vec<String>,
    /// The id of a key that owns the buckets there.
    pub access_key: String,
    /// Its secret.
    pub secret_key: String,
    /// What requests are signed for.
    pub region: String,
    /// Those that are trusted in place of the system's, in PEM.
    pub authorities: Option<String>,
    /// The buckets that may name it, each with its name there.
    pub buckets: BTreeMap<String, String>,
}

/// The address of a target of this kind.
#[derive(Deserialize)]
struct Address {
    s3: Site,
}

impl Site {
    pub(crate) fn at(address: &str) -> Option<Self> {
        serde_json::from_str::<Address>(address).ok().map(|it| it.s3)
    }

    /// The target of that name, if it is one.
    pub fn named(map: &Map, target: &str) -> Option<Self> {
        let Target::At(address) = map.target(target) else { return None };
        Self::at(address)
    }

    /// Fails, with no secret in the reason, unless it can be tried.
    pub fn check(&self) -> Result<()> {
        ensure!(!self.buckets.is_empty(), "name each bucket that may use it, with --bucket");
        let mut sources = BTreeMap::new();
        for (here, there) in &self.buckets {
            let invalid = [here, there].into_iter().find(|it| !is_valid_bucket_name(it));
            invalid.map_or(Ok(()), |it| Err(anyhow::anyhow!("{it:?} is no bucket's name")))?;
            if let Some(other) = sources.insert(there, here) {
                bail!("{other} and {here} cannot both go to {there}");
            }
        }
        let is_plain = |it: &String| !it.is_empty() && it.bytes().all(|it| it.is_ascii_graphic());
        ensure!(
            [&self.access_key, &self.region].into_iter().all(is_plain),
            "a key's id and a region are visible ASCII characters"
        );
        self.store().map(drop)
    }

    /// Enough to tell it from others, and no secret.
    pub fn describe(&self) -> String {
        let more = match self.endpoints.len() {
            0 | 1 => String::new(),
            count => format!(" and {} more", count - 1),
        };
        format!("S3 at {}{more}", self.endpoints.first().map_or("", String::as_str))
    }

    /// It may read the system's authorities.
    pub(crate) fn store(&self) -> Result<Store> {
        ensure!(!self.endpoints.is_empty(), "it needs an endpoint");
        let node = |url: &String| {
            ensure!(!url.contains(['@', '?', '#']), "an endpoint has no key and no query");
            let node = Node::parse(url, url, None)?;
            self.authorities.iter().try_fold(node, |node, pem| node.trusting(pem))
        };
        let Self { access_key, secret_key, region, .. } = self.clone();
        Ok(Store {
            nodes: self.endpoints.iter().map(node).collect::<Result<_>>()?,
            credentials: Credentials { access_key, secret_key, region },
            session_token: None,
        })
    }
}
