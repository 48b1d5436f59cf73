//! Checking signatures of version 4 once their key is known: a request's, or those of its chunks.

use hmac::{Hmac, Mac};
use s3s::{S3Error, S3Result, s3_error};
use sha2::{Digest, Sha256};

use crate::text::{self, hex};

/// A day's key for one credential, already run through HMAC's first block.
pub type SigningKey = Hmac<Sha256>;

/// Checks the signatures inside an `aws-chunked` body, each of which covers the one before.
pub struct Chain {
    pub key: SigningKey,
    pub timestamp: String,
    pub scope: String,
    pub previous: [u8; 32],
}

impl Chain {
    /// Checks the signature of the next chunk, given the hash of its bytes.
    pub fn verify_chunk(&mut self, hash: &[u8; 32], signature: &[u8]) -> S3Result<()> {
        let no_headers = hex(&Sha256::digest([]).into());
        self.verify("AWS4-HMAC-SHA256-PAYLOAD", &[&no_headers, &hex(hash)], signature)
    }

    /// Checks the signature of the trailer, given the hash of its lines.
    pub fn verify_trailer(&mut self, hash: &[u8; 32], signature: &[u8]) -> S3Result<()> {
        self.verify("AWS4-HMAC-SHA256-TRAILER", &[&hex(hash)], signature)
    }

    fn verify(&mut self, kind: &str, hashes: &[&[u8]], signature: &[u8]) -> S3Result<()> {
        let previous = hex(&self.previous);
        let start = [kind.as_bytes(), self.timestamp.as_bytes(), self.scope.as_bytes(), &previous];
        self.previous = signs(&self.key, &start, hashes, signature).ok_or_else(wrong_signature)?;
        Ok(())
    }
}

/// The signature, if `claimed` is that of the lines in `start` and `end`. Every Version 4
/// signature is compared here, in constant time.
pub fn signs(key: &SigningKey, start: &[&[u8]], end: &[&[u8]], claimed: &[u8]) -> Option<[u8; 32]> {
    let claimed = text::parse_hex(claimed)?;
    let mut mac = key.clone();
    for (index, line) in start.iter().chain(end).enumerate() {
        mac.update(if index > 0 { b"\n" } else { b"" });
        mac.update(line);
    }
    mac.verify_slice(&claimed).is_ok().then_some(claimed)
}

pub fn wrong_signature() -> S3Error {
    s3_error!(SignatureDoesNotMatch, "the signature is wrong; check the secret key")
}
