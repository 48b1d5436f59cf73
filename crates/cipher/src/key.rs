//! One secret key, and wrapping another with it.

use aws_lc_rs::aead::{AES_256_GCM, RandomizedNonceKey};
use aws_lc_rs::hmac::{self, HMAC_SHA256};
use aws_lc_rs::key_wrap::{AES_256, AesKek, KeyWrap};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

const KEY_BYTES: usize = 32;
pub(crate) const WRAPPED_BYTES: usize = KEY_BYTES + 8;
const RIGHT_LENGTH: &str = "the lengths are fixed";

/// 256 secret bits. Each use of it has a key of its own, which HMAC-SHA-256 derives from these.
#[derive(Clone)]
pub struct Key(Zeroizing<[u8; KEY_BYTES]>);

/// A key under AES Key Wrap (RFC 3394), which shows when the wrong key is tried on it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wrapped([[u8; WRAPPED_BYTES / 2]; 2]);

impl Key {
    /// A new one.
    pub fn generate() -> Self {
        let mut key = Self(Zeroizing::default());
        aws_lc_rs::rand::fill(&mut *key.0).expect("the system has randomness");
        key
    }

    /// `None` unless there are 32.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Some(Self(Zeroizing::new(bytes.try_into().ok()?)))
    }

    /// As a line of a key file.
    pub fn to_hex(&self) -> Zeroizing<String> {
        Zeroizing::new(hex::encode(&self.0[..]))
    }

    /// Makes `other` safe to store.
    pub fn wrap(&self, other: &Self) -> Wrapped {
        let mut wrapped = Wrapped(Default::default());
        self.wrapper().wrap(&*other.0, wrapped.0.as_flattened_mut()).expect(RIGHT_LENGTH);
        wrapped
    }

    /// `None` if another key has wrapped it, or it has been changed.
    pub fn unwrap(&self, wrapped: &Wrapped) -> Option<Self> {
        let mut key = Self(Zeroizing::default());
        self.wrapper().unwrap(wrapped.as_bytes(), &mut *key.0).ok()?;
        Some(key)
    }

    /// A digest of `data` that tells nothing to whoever lacks this key.
    pub fn digest(&self, data: &[u8]) -> [u8; 16] {
        *self.derive(b"digest").derive(data).0.first_chunk().expect(RIGHT_LENGTH)
    }

    pub(crate) fn cipher(&self) -> RandomizedNonceKey {
        RandomizedNonceKey::new(&AES_256_GCM, &*self.derive(b"frames").0).expect(RIGHT_LENGTH)
    }

    fn wrapper(&self) -> AesKek {
        AesKek::new(&AES_256, &*self.derive(b"wrap").0).expect(RIGHT_LENGTH)
    }

    fn derive(&self, purpose: &[u8]) -> Self {
        let tag = hmac::sign(&hmac::Key::new(HMAC_SHA256, &*self.0), purpose);
        Self::from_bytes(tag.as_ref()).expect(RIGHT_LENGTH)
    }
}

impl Wrapped {
    pub(crate) fn as_bytes(&self) -> &[u8] {
        self.0.as_flattened()
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (halves, []) = bytes.as_chunks() else { return None };
        Some(Self(halves.try_into().ok()?))
    }
}
