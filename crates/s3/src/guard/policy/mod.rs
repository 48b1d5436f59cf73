//! The part of IAM's language that the policies of buckets, keys and temporary credentials may use.
//!
//! **Invariant:** all that a policy says holds. What is not understood is refused, as to pass over it
//! could allow more than its writer meant.

mod condition;
mod holder;
mod terms;
mod written;

use serde::{Deserialize, Serialize};
use wildmatch::WildMatch;

pub use self::condition::Circumstances;
use self::condition::Condition;
pub use self::holder::Holder;
pub use self::terms::{
    Block, BucketTerms, ENFORCED, StoredPolicy, check_key_policy, has_lost_an_allow, key_policy,
    publicity,
};
use super::usage::{Subject, Usage};

/// It is within its holder's limits, whether it comes from JSON or from a token.
#[derive(Serialize, Deserialize)]
#[serde(try_from = "Vec<Statement>")]
pub struct Policy(Vec<Statement>);

/// Patterns have `*` and `?`.
#[derive(Serialize, Deserialize)]
struct Statement {
    effect: Effect,
    /// In lower case, without `s3:`.
    actions: Vec<String>,
    /// `BUCKET` or `BUCKET/NAME`.
    resources: Vec<String>,
    /// Each must hold.
    conditions: Vec<Condition>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Effect {
    Allow,
    Deny,
}

/// For one that comes from a token.
impl TryFrom<Vec<Statement>> for Policy {
    type Error = String;

    fn try_from(statements: Vec<Statement>) -> Result<Self, String> {
        Holder::Session.check(&statements).map(|()| Self(statements))
    }
}

impl Policy {
    /// Gives the reason if `holder` cannot have it.
    pub fn parse(json: &str, holder: Holder) -> Result<Self, String> {
        holder.check_length(json.len())?;
        let statements = written::statements(json, holder)?;
        holder.check(&statements).map(|()| Self(statements))
    }

    /// Whether an `Allow` names each action of `usage`. One with no action passes, and has its names
    /// judged later.
    pub fn allows(&self, bucket: &str, usage: &Usage) -> bool {
        usage
            .actions
            .iter()
            .all(|it| self.has(Effect::Allow, &[&it.to_ascii_lowercase()], bucket, usage))
    }

    /// Whether a `Deny` names any. That of GetObject covers versions, or `?versionId=null` would get round it.
    pub fn denies(&self, bucket: &str, usage: &Usage) -> bool {
        usage.actions.iter().map(|it| it.to_ascii_lowercase()).any(|action| {
            let plain =
                action.replace("objectversion", "object").replace("bucketversions", "bucket");
            self.has(Effect::Deny, &[&action, &plain], bucket, usage)
        })
    }

    /// Whether some `Allow` is about `bucket`, or about a name in it.
    pub fn reaches(&self, bucket: &str) -> bool {
        let mut resources = self.with(Effect::Allow).flat_map(|it| &it.resources);
        resources.any(|it| WildMatch::new(split(it).0).matches(bucket))
    }

    /// Whether it allows anything.
    pub fn has_an_allow(&self) -> bool {
        self.with(Effect::Allow).next().is_some()
    }

    fn with(&self, effect: Effect) -> impl Iterator<Item = &Statement> {
        self.0.iter().filter(move |it| it.effect == effect)
    }

    fn has(&self, effect: Effect, actions: &[&str], bucket: &str, usage: &Usage) -> bool {
        let resource = match &usage.subject {
            Subject::Bucket | Subject::Listing(_) => bucket.to_owned(),
            Subject::Object(name) => format!("{bucket}/{name}"),
        };
        self.with(effect).any(|statement| {
            actions.iter().any(|action| is_like(&statement.actions, action))
                && is_like(&statement.resources, &resource)
                && statement.conditions.iter().all(|it| it.holds(usage))
        })
    }
}

impl Statement {
    /// Its resources, and the values of its conditions.
    fn names(&self) -> impl Iterator<Item = &String> {
        self.resources.iter().chain(self.conditions.iter().flat_map(|it| &it.values))
    }
}

/// A resource's bucket, and the rest with its slash.
fn split(resource: &str) -> (&str, &str) {
    resource.split_at(resource.find('/').unwrap_or(resource.len()))
}

fn is_like(patterns: &[String], text: &str) -> bool {
    patterns.iter().any(|pattern| WildMatch::new(pattern).matches(text))
}
