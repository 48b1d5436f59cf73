//! Deciding whether a request's sender may do what it asks.
//!
//! **Invariant:** an operation gets its buckets from its [`Permit`], and never by name. So it can
//! reach none that was not checked here, not even a newer one of the same name.

mod extra_actions;
mod lapse;

use std::sync::{Arc, OnceLock};

use cairn_cluster::{Address, Coordinator, Error};
use cairn_map::{AccessKey, Bucket, Epoch, Map, Public, Right};
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};

pub use self::lapse::InUse;
use self::lapse::Policies;
use super::now_s;
use super::policy::{BucketTerms, StoredPolicy};
use super::session::Session;
use super::usage::{ABOUT_THE_POLICY, Subject, Usage};
use crate::error::{OrS3Error, from_cluster, quota_exceeded};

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

/// Who has signed a request.
#[derive(Clone)]
pub struct Signer {
    pub key: Arc<AccessKey>,
    /// If they had only temporary credentials from that key.
    pub(super) session: Option<Arc<Session>>,
    /// That of the key, once they have been looked up in a map.
    policy: Option<StoredPolicy>,
}

/// What a request asks leave for.
pub struct Application<'a> {
    pub signer: Option<&'a Signer>,
    pub need: Need,
    pub bucket: &'a str,
    pub usage: Usage,
    /// The bucket that a copy reads from, and what there.
    pub source: Option<(Box<str>, Usage)>,
    /// Whether it brings data that counts towards a quota.
    pub adds_data: bool,
}

/// Leave to carry out one request.
#[derive(Clone)]
pub struct Permit {
    signer: Option<Signer>,
    bucket: Option<Access>,
    source: Option<Box<Access>>,
    /// That of the map which gave it.
    judged_in: Epoch,
    /// Those by which the operation was first allowed an action beside its own, if it has been.
    relied_on: OnceLock<Box<Policies>>,
}

/// What has been allowed in one bucket.
#[derive(Clone)]
struct Access {
    bucket: Arc<Bucket>,
    terms: BucketTerms,
    right: Right,
    usage: Usage,
}

impl Signer {
    pub(super) fn new(key: Arc<AccessKey>, session: Option<Arc<Session>>) -> Self {
        Self { key, session, policy: None }
    }

    pub fn session_name(&self) -> Option<&str> {
        Some(&self.session.as_ref()?.name)
    }

    /// What has become of them in `map`.
    fn current(&self, map: &Map) -> S3Result<Self> {
        self.session.as_deref().map_or(Ok(()), Session::check_time)?;
        Ok(self.with(key_in(map, &self.key.id)?, map))
    }

    fn with(&self, key: &Arc<AccessKey>, map: &Map) -> Self {
        Self {
            key: key.clone(),
            session: self.session.clone(),
            policy: StoredPolicy::of_key(map, &key.id),
        }
    }

    fn has_a_policy(&self) -> bool {
        self.session.is_some() || self.policy.is_some()
    }

    fn session_allows(&self, bucket: &str, usage: &Usage) -> bool {
        let mut policy = self.session.iter().flat_map(|it| &it.policy);
        policy.all(|it| it.allows(bucket, usage) && !it.denies(bucket, usage))
    }

    fn check_own_policy(&self, bucket: &str, usage: &Usage) -> S3Result<()> {
        match self.policy.as_ref().is_some_and(|it| it.policy.denies(bucket, usage)) {
            true => Err(s3_error!(AccessDenied, "this key's policy forbids that")),
            false => Ok(()),
        }
    }

    /// Whether they have been granted `right` for `usage`, or their key's policy allows that. That the
    /// bucket is public counts for nothing, and a `Deny` of the key or the bucket is not looked at.
    fn has(&self, right: Right, bucket: &Bucket, usage: &Usage) -> bool {
        let on_a_part = || {
            let grant = bucket.prefix_grants.get(&self.key.id).filter(|it| it.right >= right);
            grant.is_some_and(|grant| match &usage.subject {
                Subject::Bucket => true,
                Subject::Listing(name) | Subject::Object(name) => grant.covers(name),
            })
        };
        let by_policy = || {
            self.policy.as_ref().is_some_and(|it| match usage.actions.is_empty() {
                true => it.policy.reaches(&bucket.name),
                false => it.policy.allows(&bucket.name, usage),
            })
        };
        let on_all = self.key.right_on(bucket) >= Some(right);
        let has_it = match (right, &self.session) {
            (Right::Owner, Some(_)) => matches!(usage.subject, Subject::Object(_)) && by_policy(),
            _ => on_all || on_a_part() || by_policy(),
        };
        has_it && self.session_allows(&bucket.name, usage)
    }
}

impl Access {
    /// The same by `map`. The coordinator knows what to say of a bucket that has gone.
    fn renewed_in(&self, map: &Map) -> Self {
        match map.bucket(self.bucket.id) {
            Some(bucket) => {
                Self { bucket: bucket.clone(), terms: BucketTerms::of(map, bucket), ..self.clone() }
            }
            None => self.clone(),
        }
    }

    fn check_own(&self, signer: Option<&Signer>) -> S3Result<()> {
        self.check(signer, self.right, &self.usage)
    }

    /// Whether `signer` may have `right` for `usage` in its bucket. Any `Deny` comes first.
    fn check(&self, signer: Option<&Signer>, right: Right, usage: &Usage) -> S3Result<()> {
        let Self { bucket, terms, .. } = self;
        // To match a policy with a name of a megabyte would take seconds.
        if let Subject::Listing(name) | Subject::Object(name) = &usage.subject
            && !s3s::path::check_key(name)
            && (terms.has_a_policy() || signer.is_some_and(Signer::has_a_policy))
        {
            return Err(signer.map_or_else(unsigned, |_| from_cluster(Error::KeyTooLong)));
        }
        signer.map_or(Ok(()), |it| it.check_own_policy(&bucket.name, usage))?;
        if terms.denies(usage) && !usage.actions.iter().all(|it| ABOUT_THE_POLICY.contains(it)) {
            let denial = |_| s3_error!(AccessDenied, "the bucket's policy forbids that");
            return Err(signer.map_or_else(unsigned, denial));
        }
        let least = match usage.subject {
            Subject::Object(_) => Public::Unlisted,
            Subject::Bucket | Subject::Listing(_) => Public::Listed,
        };
        let is_allowed = signer.is_some_and(|it| it.has(right, bucket, usage))
            || (right == Right::Read && (terms.public_read >= least || terms.opens(usage)));
        is_allowed.then_some(()).ok_or_else(|| denial(signer, right))
    }
}

impl Application<'_> {
    /// Nothing is denied on this node's word alone, so a new right holds at once on every node.
    pub async fn decide(&self, coordinator: &Arc<Coordinator>) -> S3Result<Permit> {
        if self.need == Need::Right(Right::Owner) && self.signer.is_some() {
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
        let current = self.signer.map(|it| it.current(map)).transpose()?;
        let signer = current.as_ref();
        let find = |name: &str, right, usage: &Usage| match map.bucket_named(name) {
            Some(bucket) => {
                let terms = BucketTerms::of(map, bucket);
                let access = Access { bucket: bucket.clone(), terms, right, usage: usage.clone() };
                access.check_own(signer).map(|()| access)
            }
            // Which buckets exist is not told to strangers.
            None if signer.is_some() => Err(from_cluster(Error::NoSuchBucket)),
            None => Err(unsigned()),
        };
        let bucket = match (self.need, signer) {
            (Need::Right(right), _) => Some(find(self.bucket, right, &self.usage)?),
            (_, None) => return Err(unsigned()),
            (Need::Creation, Some(it)) if !it.key.creates_buckets || it.session.is_some() => {
                // Some clients try to create a bucket before each upload, and expect this answer.
                return Err(
                    match find(self.bucket, Right::Write, &Usage::unnamed(Subject::Bucket)) {
                        Ok(_) => from_cluster(Error::BucketExists),
                        Err(_) => s3_error!(AccessDenied, "this key may not create buckets"),
                    },
                );
            }
            (Need::Key, Some(it)) if !it.session_allows("", &self.usage) => {
                return Err(s3_error!(
                    AccessDenied,
                    "the policy of these credentials forbids that"
                ));
            }
            (Need::Key | Need::Creation, Some(it)) => {
                it.check_own_policy(self.bucket, &self.usage).map(|()| None)?
            }
        };
        let source = self.source.as_ref().map(|(name, usage)| find(name, Right::Read, usage));
        let source = source.transpose()?.map(Box::new);
        if self.adds_data && bucket.as_ref().is_some_and(|it| it.bucket.has_reached_quota()) {
            return Err(quota_exceeded());
        }
        Ok(Permit {
            source,
            signer: current,
            bucket,
            judged_in: map.epoch(),
            relied_on: OnceLock::new(),
        })
    }
}

impl Permit {
    /// Who signed the request, for an operation that needs more than to read.
    pub fn key(&self) -> &AccessKey {
        &self.signer.as_ref().expect("only reading is allowed without a key").key
    }

    /// Refuses a request that nobody signed.
    pub fn require_key(&self) -> S3Result<()> {
        self.signer.as_ref().map(drop).ok_or_else(unsigned)
    }

    /// Whether `signer` has `right` for all that the request does in `bucket`.
    fn is_granted_to(&self, signer: &Signer, bucket: &Bucket, right: Right) -> bool {
        let all = self.bucket.iter().chain(self.source.as_deref());
        let mut there = all.filter(|it| it.bucket.id == bucket.id).peekable();
        there.peek().is_some() && there.all(|it| signer.has(right, bucket, &it.usage))
    }

    /// Whether the sender had `right` on `bucket` when it was admitted, public or not.
    pub fn is_granted(&self, bucket: &Bucket, right: Right) -> bool {
        self.signer.as_ref().is_some_and(|it| self.is_granted_to(it, bucket, right))
    }

    /// Whether the policy of the sender's key allows anything in `bucket`.
    pub fn has_a_policy_for(&self, bucket: &Bucket) -> bool {
        self.signer.iter().flat_map(|it| &it.policy).any(|it| it.policy.reaches(&bucket.name))
    }

    /// The terms of the request's bucket, as it was admitted.
    pub fn terms(&self) -> &BucketTerms {
        &self.bucket.as_ref().expect("the guard and s3s agree on the operation").terms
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
        let signer = self.signer.as_ref().ok_or_else(denial)?;
        let judge = |map: &Map| {
            let now = cairn_cluster::Registers::bucket_in(map, bucket.id).or_s3_error()?;
            self.is_granted_to(&signer.current(map)?, now, right).then_some(()).ok_or_else(denial)
        };
        coordinator.look_up(judge).await.or_s3_error()?
    }

    /// Whether the request has a bucket, and that has CORS rules.
    pub fn has_cors_rules(&self) -> bool {
        self.bucket.as_ref().is_some_and(|it| !it.bucket.settings.cors.is_empty())
    }

    /// The request's bucket, for an operation that needs a right on it.
    pub fn bucket(&self) -> &Arc<Bucket> {
        &self.bucket.as_ref().expect("the guard and s3s agree on the operation").bucket
    }

    /// The bucket that a copy reads from.
    pub fn source(&self) -> &Arc<Bucket> {
        &self.source.as_ref().expect("the guard and s3s agree on the operation").bucket
    }

    /// Checks that it still holds. A client decides how long its body takes, and must not be able
    /// to keep a revoked key alive by sending slowly.
    pub fn confirm(&self, coordinator: &Coordinator) -> S3Result<()> {
        self.confirm_for(coordinator, |_, own| own.clone())
    }

    /// The same for one delete, as the names in a batch are not known when it is admitted. Policies
    /// [have been matched](Self::require_on) with it, so that is repeated only under a newer map.
    pub fn check_deletion(&self, coordinator: &Coordinator, address: Address) -> S3Result<()> {
        self.confirm_for(coordinator, |map, own| match map.epoch() == self.judged_in {
            true => Usage::unnamed(Subject::Object(address.name.into())),
            false => own.at(address, "DeleteObject"),
        })
    }

    fn confirm_for(
        &self,
        coordinator: &Coordinator,
        usage: impl FnOnce(&Map, &Usage) -> Usage,
    ) -> S3Result<()> {
        let map = coordinator.registers.node().peek_map();
        let signer = self.signer.as_ref().map(|it| it.current(&map)).transpose()?;
        let Some(access) = &self.bucket else { return Ok(()) };
        access.renewed_in(&map).check(signer.as_ref(), access.right, &usage(&map, &access.usage))
    }
}

/// The key with this id, unless it has expired.
pub fn key_in<'a>(map: &'a Map, id: &str) -> S3Result<&'a Arc<AccessKey>> {
    match map.access_key(id) {
        None => Err(unknown_key()),
        Some(key) if key.expires_s.is_some_and(|end_s| end_s <= now_s()) => {
            Err(s3_error!(InvalidAccessKeyId, "the access key has expired"))
        }
        Some(key) => Ok(key),
    }
}

fn unknown_key() -> S3Error {
    s3_error!(InvalidAccessKeyId, "the access key does not exist")
}

fn denial(signer: Option<&Signer>, right: Right) -> S3Error {
    match signer {
        Some(Signer { session: None, .. }) => {
            s3_error!(
                AccessDenied,
                "this key lacks the {right} right on that bucket, or on that part of it"
            )
        }
        Some(_) if right == Right::Owner => {
            s3_error!(AccessDenied, "temporary credentials own no bucket")
        }
        Some(_) => s3_error!(
            AccessDenied,
            "these credentials' policy forbids that, or their key lacks the {right} right for it"
        ),
        None => unsigned(),
    }
}

/// The answer to a request that needed a key, and had none.
pub fn unsigned() -> S3Error {
    s3_error!(AccessDenied, "sign the request")
}
