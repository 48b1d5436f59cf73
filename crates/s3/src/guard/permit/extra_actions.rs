//! The actions that a policy must allow beside a request's own, and that show only in its body or in
//! its object.

use cairn_cluster::Address;
use s3s::{S3Result, s3_error};

use super::{Access, Permit};
use crate::guard::usage::{Subject, Usage};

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
            Some(Address { name, version_id }) => {
                Usage::named(operation, Subject::Object(name.into()), version_id.is_some())
            }
        })
    }

    fn require_in(
        &self,
        access: Option<&Access>,
        usage: impl FnOnce(&Usage) -> Usage,
    ) -> S3Result<()> {
        let signer = self.signer.as_ref().filter(|it| it.session.is_some());
        let (Some(_), Some(access)) = (signer, access) else { return Ok(()) };
        let usage = usage(&access.usage);
        super::check(signer, access.right, &access.bucket, &usage).map_err(|error| {
            match *error.code() == s3s::S3ErrorCode::AccessDenied {
                true => s3_error!(AccessDenied, "these credentials may not {}", usage.actions[0]),
                false => error,
            }
        })
    }
}
