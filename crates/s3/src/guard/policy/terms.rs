//! Reading the policies, and the settings beside them, that the map holds as text.

use std::sync::{Arc, LazyLock};

use cairn_map::{Bucket, Map, Public, Terms, Topic};
use hyper::StatusCode;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use s3s::{S3Result, s3_error};
use serde_json::{Value, json};

use super::written::ARN;
use super::{Effect, Holder, Policy, Statement, split};
use crate::error::unlisted;
use crate::guard::usage::Usage;

/// The ownership with which a bucket takes no ACLs.
pub const ENFORCED: &str = "BucketOwnerEnforced";

/// Of text. Once it is parsed, that can take 24 times as much.
const CACHED_BYTES: u64 = 4 << 20;

type Key = (Holder, Arc<str>, bool);

#[derive(Clone)]
struct ByLength;

impl Weighter<Key, Arc<Policy>> for ByLength {
    fn weight(&self, (_, text, _): &Key, _: &Arc<Policy>) -> u64 {
        text.len() as u64
    }
}

static PARSED: LazyLock<Cache<Key, Arc<Policy>, ByLength>> =
    LazyLock::new(|| Cache::with_weighter(1024, CACHED_BYTES, ByLength));

/// The policy of a bucket or a key.
#[derive(Clone)]
pub struct StoredPolicy {
    terms: Terms,
    /// A bucket's has no name in its resources, so that it holds when a recovery renames the bucket.
    pub policy: Arc<Policy>,
}

impl PartialEq for StoredPolicy {
    fn eq(&self, other: &Self) -> bool {
        self.terms == other.terms
    }
}

impl StoredPolicy {
    /// That of the key with this `id`.
    pub fn of_key(map: &Map, id: &str) -> Option<Self> {
        Some(Self::new(map.terms(&Topic::KeyPolicy(id.into()))?, Holder::Key))
    }

    fn new(terms: Terms, holder: Holder) -> Self {
        let key = (holder, terms.text.clone(), terms.only_forbids);
        let policy = PARSED.get(&key).unwrap_or_else(|| {
            let policy = Arc::new(in_force(&terms, holder));
            PARSED.insert(key, policy.clone());
            policy
        });
        Self { terms, policy }
    }
}

/// A policy as it was written, but for the statements that are not in force.
fn shown(terms: &Terms) -> Option<String> {
    let whole = || Some(terms.text.to_string());
    let json = serde_json::from_str::<Value>(&terms.text).ok();
    let Some(mut json) = json.filter(|_| terms.only_forbids) else { return whole() };
    let statements = json.get_mut("Statement")?;
    let mut left = statements.as_array().cloned().unwrap_or_else(|| vec![statements.clone()]);
    let count = left.len();
    left.retain(|it| it["Effect"] != "Allow");
    match left.len() {
        0 => None,
        all if all == count => whole(),
        _ => {
            *statements = left.into();
            Some(json.to_string())
        }
    }
}

/// One that this build cannot read denies everything.
fn in_force(terms: &Terms, holder: Holder) -> Policy {
    let Ok(Policy(mut statements)) = Policy::parse(&terms.text, holder) else {
        let all = || vec!["*".into()];
        let deny = Statement {
            effect: Effect::Deny,
            actions: all(),
            resources: all(),
            conditions: Vec::new(),
        };
        return Policy(vec![deny]);
    };
    statements.retain(|it| it.effect == Effect::Deny || !terms.only_forbids);
    if holder == Holder::Bucket {
        let resources = statements.iter_mut().flat_map(|it| &mut it.resources);
        resources.for_each(|it| *it = split(it).1.into());
    }
    Policy(statements)
}

/// Gives the reason if a key cannot have `json` for its policy.
pub fn check_key_policy(json: &str) -> Result<(), String> {
    Policy::parse(json, Holder::Key).map(drop)
}

/// What is in force of the policy of the key with this `id`.
pub fn key_policy(map: &Map, id: &str) -> Option<String> {
    shown(&map.terms(&Topic::KeyPolicy(id.into()))?)
}

/// Whether a restore has turned off some statement of a policy.
pub fn has_lost_an_allow(policy: &Terms) -> bool {
    policy.only_forbids && shown(policy).as_deref() != Some(&policy.text)
}

/// How much of `bucket` anybody may read, by its ACL or its policy. Conditions are taken to hold.
pub fn publicity(map: &Map, bucket: &Bucket) -> Public {
    BucketTerms::of(map, bucket).publicity()
}

/// A bucket's public access block.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Block {
    pub block_public_acls: bool,
    pub ignore_public_acls: bool,
    pub block_public_policy: bool,
    pub restrict_public_buckets: bool,
}

impl Block {
    const NAMES: [&str; 4] =
        ["BlockPublicAcls", "IgnorePublicAcls", "BlockPublicPolicy", "RestrictPublicBuckets"];

    /// The names of those that are on. It is never empty, which would mean that there is no block.
    pub fn encode(self) -> String {
        let all = [
            self.block_public_acls,
            self.ignore_public_acls,
            self.block_public_policy,
            self.restrict_public_buckets,
        ];
        let on = Self::NAMES.into_iter().zip(all).filter_map(|(name, is_on)| is_on.then_some(name));
        format!("on: {}", Vec::from_iter(on).join(" "))
    }

    pub fn decode(text: &str) -> Self {
        let [block_public_acls, ignore_public_acls, block_public_policy, restrict_public_buckets] =
            Self::NAMES.map(|name| text.contains(name));
        Self { block_public_acls, ignore_public_acls, block_public_policy, restrict_public_buckets }
    }
}

/// All that says who may use a bucket, beside the rights of keys.
#[derive(Clone, PartialEq)]
pub struct BucketTerms {
    stored: Option<StoredPolicy>,
    pub block: Block,
    /// False with [`ENFORCED`].
    pub takes_acls: bool,
    /// What is in force of its ACL, or of `set-public`.
    pub public_read: Public,
}

impl BucketTerms {
    pub fn of(map: &Map, bucket: &Bucket) -> Self {
        let [policy, block, ownership] = Topic::of_bucket(bucket.id).map(|it| map.terms(&it));
        let block = block.map(|it| Block::decode(&it.text)).unwrap_or_default();
        let takes_acls = ownership.is_none_or(|it| *it.text != *ENFORCED);
        let public_read = match bucket.settings.public_read {
            _ if block.ignore_public_acls || !takes_acls => Public::No,
            // To S3's tools, that is a policy.
            Public::Unlisted if block.restrict_public_buckets => Public::No,
            public => public,
        };
        let stored = policy.map(|it| StoredPolicy::new(it, Holder::Bucket));
        Self { stored, block, takes_acls, public_read }
    }

    /// Parses the policy that an owner gives the bucket called `name`.
    pub fn parse_policy(json: &str, name: &str) -> Result<Policy, String> {
        let policy = Policy::parse(json, Holder::Bucket)?;
        let is_its = policy.0.iter().flat_map(|it| &it.resources).all(|it| split(it).0 == name);
        is_its
            .then_some(policy)
            .ok_or_else(|| format!("each resource must be {ARN}{name}, or begin with that and /"))
    }

    /// Refuses a request that sets an ACL, if the bucket takes none, or none that `is_public`.
    pub fn check_acl(&self, is_public: bool) -> S3Result<()> {
        if !self.takes_acls {
            let why = "the bucket is BucketOwnerEnforced, and takes no ACLs";
            return Err(unlisted(StatusCode::BAD_REQUEST, "AccessControlListNotSupported", why));
        } else if is_public && self.block.block_public_acls {
            return Err(s3_error!(
                AccessDenied,
                "the bucket's public access block has BlockPublicAcls"
            ));
        }
        Ok(())
    }

    pub fn has_a_policy(&self) -> bool {
        self.stored.is_some()
    }

    pub fn denies(&self, usage: &Usage) -> bool {
        self.stored.as_ref().is_some_and(|it| it.policy.denies("", usage))
    }

    /// Whether its policy allows `usage` to everybody. Some clients name the current version, so that
    /// is let in; the operation refuses them any other.
    pub fn opens(&self, usage: &Usage) -> bool {
        self.public_policy().is_some_and(|it| {
            !usage.actions.is_empty() && it.allows("", &usage.of_current_version())
        })
    }

    fn public_policy(&self) -> Option<&Policy> {
        self.stored.as_ref().filter(|_| !self.block.restrict_public_buckets).map(|it| &*it.policy)
    }

    /// See [`publicity`].
    pub fn publicity(&self) -> Public {
        let allowed = self.public_policy().into_iter().flat_map(|it| it.with(Effect::Allow));
        let degree = |it: &Statement| {
            if super::is_like(&it.actions, "listbucket") {
                Public::Listed
            } else {
                Public::Unlisted
            }
        };
        allowed.map(degree).fold(self.public_read, Public::max)
    }

    /// The policy of the bucket called `name`. A public bucket with none shows the one that would make
    /// it so, as some tools look nowhere else.
    pub fn shown_policy(&self, name: &str) -> Option<String> {
        let allow = |actions: &[&str], rest: &str| json!({"Effect": "Allow", "Principal": {"AWS": ["*"]}, "Action": actions, "Resource": [format!("{ARN}{name}{rest}")]});
        self.stored.as_ref().and_then(|it| shown(&it.terms)).or_else(|| {
            let get = allow(&["s3:GetObject"], "/*");
            let statements = match self.public_read {
                Public::No => return None,
                Public::Unlisted => vec![get],
                Public::Listed => vec![allow(&["s3:GetBucketLocation", "s3:ListBucket"], ""), get],
            };
            Some(json!({"Version": "2012-10-17", "Statement": statements}).to_string())
        })
    }

    /// Whether it has a policy of its own that is shown, and that allows nothing.
    pub fn shows_only_denials(&self) -> bool {
        self.stored.as_ref().is_some_and(|it| !it.policy.0.is_empty() && !it.policy.has_an_allow())
    }
}

#[cfg(test)]
mod tests {
    use cairn_map::{Change, ClusterId};

    use super::*;
    use crate::guard::usage::Subject;

    fn get(name: &str) -> Usage {
        Usage::named("GetObject", Subject::Object(name.into()), false, &Default::default())
    }

    #[test]
    fn after_a_restore_a_deny_holds_under_any_name_and_an_allow_is_neither_in_force_nor_shown() {
        let mut map = Map::new(ClusterId(1), (2, 3));
        let (name, access) = ("photos".into(), Default::default());
        map.apply(&[Change::CreateBucket { name, created_ms: 1, grouping_depth: 0, access }])
            .unwrap();
        let bucket =
            Bucket { name: "renamed".into(), ..Bucket::clone(map.bucket_named("photos").unwrap()) };
        let statement = |effect: &str, name: &str| json!({"Effect": effect, "Principal": "*", "Action": "s3:GetObject", "Resource": format!("{ARN}photos/{name}")});
        let text = json!({"Statement": [statement("Allow", "*"), statement("Deny", "secret")]});
        let topic = Topic::BucketPolicy(bucket.id);
        map.apply(&[Change::SetTerms { topic: topic.clone(), text: text.to_string().into() }])
            .unwrap();

        for (map, is_restored) in [(map.without_access(), true), (map, false)] {
            let terms = BucketTerms::of(&map, &bucket);
            assert!(terms.denies(&get("secret")) && !terms.denies(&get("a")));
            assert_eq!(terms.opens(&get("a")), !is_restored);
            let shown = terms.shown_policy("photos").unwrap();
            assert_eq!([shown.contains("Allow"), shown.contains("Deny")], [!is_restored, true]);
            assert_eq!(has_lost_an_allow(&map.terms(&topic).unwrap()), is_restored);
        }
    }

    #[test]
    fn a_policy_that_cannot_be_read_denies_everything() {
        let policy = in_force(&Terms { text: "later".into(), only_forbids: false }, Holder::Bucket);
        assert!(policy.denies("", &get("a")));
    }
}
