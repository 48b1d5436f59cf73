//! The actions that a policy must allow beside a request's own, and that show only in its body or in
//! its object.

use std::sync::Arc;

use cairn_cluster::{Address, Coordinator};
use cairn_map::{Map, Right};
use s3s::{S3Result, s3_error};

use super::{Access, Permit, Signer};
use crate::error::OrS3Error;
use crate::guard::usage::Usage;

impl Permit {
    /// Whether the answer may hold what `operation` would tell of the request's object.
    pub fn may_also(&self, operation: &'static str) -> bool {
        self.require_in(self.bucket.as_ref(), |it| it.beside(operation)).is_ok()
    }

    /// Demands that a copy may read its source's tags, and write them.
    pub fn require_to_copy_tags(&self) -> S3Result<()> {
        self.require_in(self.source.as_deref(), |it| it.beside("GetObjectTagging"))?;
        self.require_in(self.bucket.as_ref(), |it| it.beside("PutObjectTagging"))
    }

    /// Demands `operation` on an `object` that the body names, or else on the request's own.
    pub fn require_on(&self, object: Option<Address>, operation: &'static str) -> S3Result<()> {
        self.require_in(self.bucket.as_ref(), |own| match object {
            None => own.beside(operation),
            Some(address) => own.at(address, operation),
        })
    }

    /// Demands that the request's own action may set a retention that lasts so long.
    pub fn require_to_retain(&self, until_ms: u64) -> S3Result<()> {
        self.require_in(self.bucket.as_ref(), |own| Usage {
            circumstances: own.circumstances.clone().retaining_until(until_ms),
            ..own.clone()
        })
    }

    fn require_in(
        &self,
        access: Option<&Access>,
        usage: impl FnOnce(&Usage) -> Usage,
    ) -> S3Result<()> {
        self.relied_on.get_or_init(|| self.policies().into());
        let signer = self.signer.as_ref();
        let is_judged =
            |it: &&Access| it.terms.has_a_policy() || signer.is_some_and(Signer::has_a_policy);
        let Some(access) = access.filter(is_judged) else { return Ok(()) };
        let usage = usage(&access.usage);
        let right = if usage.actions[0].starts_with("Get") { Right::Read } else { access.right };
        access.check(signer, right, &usage).map_err(|error| {
            match *error.code() == s3s::S3ErrorCode::AccessDenied {
                true => s3_error!(AccessDenied, "these credentials may not {}", usage.actions[0]),
                false => error,
            }
        })
    }

    /// Whether the sender may now do `operation` at `address`, where that takes the `owner` right or a
    /// key's policy. It may have lost those while it held a body back.
    pub fn owns(
        &self,
        coordinator: &Coordinator,
        address: Address,
        operation: &'static str,
    ) -> bool {
        self.owns_in(&coordinator.registers.node().peek_map(), address, operation)
    }

    /// Demands the same, for this `purpose`.
    pub async fn require_to_own(
        &self,
        coordinator: &Arc<Coordinator>,
        address: Address<'_>,
        operation: &'static str,
        purpose: &str,
    ) -> S3Result<()> {
        let denial = || {
            s3_error!(
                AccessDenied,
                "it takes a key with the owner right to {purpose}, or one whose policy allows that; and no Deny"
            )
        };
        let judge = |map: &Map| {
            cairn_cluster::Registers::bucket_in(map, self.bucket().id).or_s3_error()?;
            self.owns_in(map, address, operation).then_some(()).ok_or_else(denial)
        };
        coordinator.look_up(judge).await.or_s3_error()?
    }

    fn owns_in(&self, map: &Map, address: Address, operation: &'static str) -> bool {
        let signer = self.signer.as_ref().and_then(|it| it.current(map).ok());
        let Some((signer, access)) = signer.zip(self.bucket.as_ref()) else { return false };
        let usage = access.usage.at(address, operation);
        let owns = access.renewed_in(map).check(Some(&signer), Right::Owner, &usage).is_ok();
        if owns {
            self.relied_on.get_or_init(|| self.policies_in(map).into());
        }
        owns
    }
}
