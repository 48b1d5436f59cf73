//! Encryption at rest. It lies above the register: replicas store, repair and move ciphertext, and
//! need no key. `docs/encryption.md` says what it promises.
//!
//! Each object has a key of its own, which its metadata has in an [`Envelope`].
//!
//! **Invariant:** whatever writes a client's bytes asks [`Keys::sealing`] first, and whatever reads them
//! does so through an [`Object`], which gives nothing but content.

mod folders;
mod keys;
mod read;
pub(crate) mod request;
mod write;

use hyper::StatusCode;
use s3s::{S3Error, S3ErrorCode};

pub use self::folders::{FolderKey, Rewrapped, is_home_of_keys};
pub use self::keys::{Keys, MasterKeys};
pub use self::read::{Content, Object};
pub use self::request::Asked;
pub use self::write::{Sealing, Writer};
pub use crate::envelope::Envelope;
use crate::envelope::Scope;

/// Clients try again after this status, and a balancer may then choose a node that has the key.
fn key_unavailable(why: impl ToString) -> S3Error {
    keyless(StatusCode::SERVICE_UNAVAILABLE, "EncryptionKeyUnavailable", why.to_string())
}

/// No client should try again, and none should take the object for deleted.
fn key_gone(why: &str) -> S3Error {
    keyless(StatusCode::GONE, "EncryptionKeyGone", why.into())
}

fn keyless(status: StatusCode, code: &'static str, message: String) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message);
    error.set_status_code(status);
    error
}
