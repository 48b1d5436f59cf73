//! The checksums that clients send with a body, and ask for when they read it back.

use std::fmt;

use crc_fast::CrcAlgorithm;
use hyper::HeaderMap;
use hyper::header::{HeaderName, HeaderValue};
use s3s::header::{
    X_AMZ_CHECKSUM_CRC32, X_AMZ_CHECKSUM_CRC32C, X_AMZ_CHECKSUM_CRC64NVME, X_AMZ_CHECKSUM_SHA1,
    X_AMZ_CHECKSUM_SHA256, X_AMZ_CHECKSUM_TYPE,
};
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};
use sha1::Sha1;
use sha2::{Digest, Sha256};
use smallvec::SmallVec;

use crate::text;

/// Stored by position, so add new ones at the end.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Algorithm {
    Crc32,
    Crc32c,
    Crc64Nvme,
    Sha1,
    Sha256,
}

impl Algorithm {
    const ALL: [Self; 5] = [Self::Crc32, Self::Crc32c, Self::Crc64Nvme, Self::Sha1, Self::Sha256];

    /// From the value of `x-amz-checksum-algorithm`.
    pub fn named(name: &str) -> S3Result<Self> {
        let found = Self::ALL.into_iter().find(|it| it.name().eq_ignore_ascii_case(name));
        found.ok_or_else(|| s3_error!(NotImplemented, "the checksum {name} is not implemented"))
    }

    /// From the name of the header or trailer that carries it.
    pub fn carried_by(header: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|it| it.header().as_str().eq_ignore_ascii_case(header))
    }

    /// As S3 spells it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Crc32 => "CRC32",
            Self::Crc32c => "CRC32C",
            Self::Crc64Nvme => "CRC64NVME",
            Self::Sha1 => "SHA1",
            Self::Sha256 => "SHA256",
        }
    }

    fn header(self) -> HeaderName {
        match self {
            Self::Crc32 => X_AMZ_CHECKSUM_CRC32,
            Self::Crc32c => X_AMZ_CHECKSUM_CRC32C,
            Self::Crc64Nvme => X_AMZ_CHECKSUM_CRC64NVME,
            Self::Sha1 => X_AMZ_CHECKSUM_SHA1,
            Self::Sha256 => X_AMZ_CHECKSUM_SHA256,
        }
    }

    fn digest_bytes(self) -> usize {
        match self {
            Self::Crc32 | Self::Crc32c => 4,
            Self::Crc64Nvme => 8,
            Self::Sha1 => 20,
            Self::Sha256 => 32,
        }
    }

    fn crc(self) -> Option<CrcAlgorithm> {
        match self {
            Self::Crc32 => Some(CrcAlgorithm::Crc32IsoHdlc),
            Self::Crc32c => Some(CrcAlgorithm::Crc32Iscsi),
            Self::Crc64Nvme => Some(CrcAlgorithm::Crc64Nvme),
            Self::Sha1 | Self::Sha256 => None,
        }
    }
}

/// What the checksum of an object that was uploaded in parts covers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Coverage {
    /// Its bytes.
    FullObject,
    /// Its parts' checksums.
    Composite,
}

impl Coverage {
    /// As S3 spells it.
    pub fn name(self) -> &'static str {
        match self {
            Self::FullObject => "FULL_OBJECT",
            Self::Composite => "COMPOSITE",
        }
    }
}

/// How the checksums of an upload's parts become that of the object.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scheme {
    pub algorithm: Algorithm,
    pub coverage: Coverage,
}

impl Scheme {
    /// `coverage` is the value of `x-amz-checksum-type`.
    pub fn new(algorithm: Algorithm, coverage: Option<&str>) -> S3Result<Self> {
        let coverage = match (coverage, algorithm) {
            (None, Algorithm::Crc64Nvme) => Coverage::FullObject,
            (None | Some("COMPOSITE"), _) => Coverage::Composite,
            (Some("FULL_OBJECT"), _) if algorithm.crc().is_some() => Coverage::FullObject,
            (Some(other), _) => {
                let name = algorithm.name();
                return Err(s3_error!(
                    InvalidRequest,
                    "{name} checksums cannot be of type {other}"
                ));
            }
        };
        Ok(Self { algorithm, coverage })
    }

    /// The object's checksum, from the checksum and length of each part.
    pub fn combine(self, parts: &[(&Checksum, u64)]) -> Checksum {
        match (self.coverage, self.algorithm.crc()) {
            (Coverage::FullObject, Some(crc)) => {
                let whole = parts.iter().fold(0, |so_far, (part, size_bytes)| {
                    let value = part.digest.iter().fold(0, |n, &byte| n << 8 | u64::from(byte));
                    crc_fast::checksum_combine(crc, so_far, value, *size_bytes)
                });
                Checksum::of_crc(self.algorithm, whole)
            }
            _ => {
                let mut hasher = Hasher::new(self.algorithm);
                parts.iter().for_each(|(part, _)| hasher.update(&part.digest));
                Checksum { parts: parts.len() as u16, ..hasher.finish() }
            }
        }
    }
}

/// The checksum of an object or a part.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    pub algorithm: Algorithm,
    digest: SmallVec<[u8; 32]>,
    /// How many parts a composite checksum covers; otherwise zero.
    parts: u16,
}

impl Checksum {
    /// From base64, which for a composite checksum may be followed by the number of parts.
    pub fn parse(algorithm: Algorithm, text: &str) -> S3Result<Self> {
        let (digest, parts) = text.split_once('-').unwrap_or((text, "0"));
        match (base64_simd::STANDARD.decode_to_vec(digest), parts.parse()) {
            (Ok(digest), Ok(parts)) if digest.len() == algorithm.digest_bytes() => {
                Ok(Self { algorithm, digest: digest.into(), parts })
            }
            _ => Err(s3_error!(BadDigest, "the value of {} is malformed", algorithm.header())),
        }
    }

    /// The same digest, to be written with no count of parts after it.
    pub fn without_count(self) -> Self {
        Self { parts: 0, ..self }
    }

    /// The one that a request's headers carry, if any.
    pub fn in_headers(headers: &HeaderMap) -> S3Result<Option<Self>> {
        let mut found = Algorithm::ALL.into_iter().filter_map(|algorithm| {
            let value = headers.get(algorithm.header())?;
            Some(Self::parse(algorithm, value.to_str().unwrap_or_default()))
        });
        match (found.next(), found.next()) {
            (first, None) => first.transpose(),
            _ => Err(s3_error!(InvalidRequest, "send only one x-amz-checksum- header")),
        }
    }

    fn of_crc(algorithm: Algorithm, value: u64) -> Self {
        let digest = value.to_be_bytes()[8 - algorithm.digest_bytes()..].into();
        Self { algorithm, digest, parts: 0 }
    }

    /// Whether a client's claim is true. Clients may leave the number of parts out.
    pub fn confirms(&self, claimed: &Self) -> bool {
        (self.algorithm, &self.digest) == (claimed.algorithm, &claimed.digest)
            && [0, self.parts].contains(&claimed.parts)
    }

    /// Like [`Self::confirms`], with S3's error.
    pub fn confirm(&self, claimed: &Self) -> S3Result<()> {
        let name = claimed.algorithm.name();
        self.confirms(claimed).then_some(()).ok_or_else(|| {
            s3_error!(BadDigest, "the {name} that was sent is {claimed}, but the bytes give {self}")
        })
    }

    /// What it covers.
    pub fn coverage(&self) -> Coverage {
        if self.parts == 0 { Coverage::FullObject } else { Coverage::Composite }
    }

    /// Takes any out of a response.
    pub fn remove_from(headers: &mut HeaderMap) {
        for name in Algorithm::ALL.map(Algorithm::header).into_iter().chain([X_AMZ_CHECKSUM_TYPE]) {
            headers.remove(name);
        }
    }

    /// Adds it to a response.
    pub fn add_to(&self, headers: &mut HeaderMap) {
        headers.insert(self.algorithm.header(), text::header_value(self.to_string()));
        headers.insert(X_AMZ_CHECKSUM_TYPE, HeaderValue::from_static(self.coverage().name()));
    }
}

impl fmt::Display for Checksum {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&base64_simd::STANDARD.encode_to_string(&self.digest))?;
        if self.parts > 0 { write!(f, "-{}", self.parts) } else { Ok(()) }
    }
}

/// Several of `s3s`'s types have a field for each algorithm. This pairs the two up.
macro_rules! checksum_fields {
    ($value:expr) => {{
        use $crate::checksum::Algorithm;
        [
            (Algorithm::Crc32, &mut $value.checksum_crc32),
            (Algorithm::Crc32c, &mut $value.checksum_crc32c),
            (Algorithm::Crc64Nvme, &mut $value.checksum_crc64nvme),
            (Algorithm::Sha1, &mut $value.checksum_sha1),
            (Algorithm::Sha256, &mut $value.checksum_sha256),
        ]
    }};
}
pub(crate) use checksum_fields;

/// Fills in whichever of the [`checksum_fields`] is for `checksum`.
pub fn fill(fields: [(Algorithm, &mut Option<String>); 5], checksum: Option<&Checksum>) {
    for (algorithm, field) in fields {
        *field = checksum.filter(|it| it.algorithm == algorithm).map(Checksum::to_string);
    }
}

/// Computes a [`Checksum`].
pub struct Hasher {
    pub algorithm: Algorithm,
    state: State,
}

enum State {
    Crc(Box<crc_fast::Digest>),
    Sha1(Sha1),
    Sha256(Sha256),
}

impl Hasher {
    /// Over no bytes so far.
    pub fn new(algorithm: Algorithm) -> Self {
        let state = match (algorithm.crc(), algorithm) {
            (Some(crc), _) => State::Crc(Box::new(crc_fast::Digest::new(crc))),
            (None, Algorithm::Sha1) => State::Sha1(Sha1::new()),
            (None, _) => State::Sha256(Sha256::new()),
        };
        Self { algorithm, state }
    }

    /// Takes in the next bytes.
    pub fn update(&mut self, bytes: &[u8]) {
        match &mut self.state {
            State::Crc(crc) => crc_fast::Digest::update(crc, bytes),
            State::Sha1(sha) => sha.update(bytes),
            State::Sha256(sha) => sha.update(bytes),
        }
    }

    /// The checksum of all the bytes.
    pub fn finish(self) -> Checksum {
        let algorithm = self.algorithm;
        let of_digest = |digest: &[u8]| Checksum { algorithm, digest: digest.into(), parts: 0 };
        match self.state {
            State::Crc(crc) => Checksum::of_crc(algorithm, crc_fast::Digest::finalize(&crc)),
            State::Sha1(sha) => of_digest(&sha.finalize()),
            State::Sha256(sha) => of_digest(&sha.finalize()),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn checksum(algorithm: Algorithm, bytes: &[u8]) -> Checksum {
        let mut hasher = Hasher::new(algorithm);
        hasher.update(bytes);
        hasher.finish()
    }

    proptest! {
        #[test]
        fn the_crcs_of_parts_combine_into_that_of_the_whole(
            parts in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..20), 1..5),
        ) {
            for algorithm in [Algorithm::Crc32, Algorithm::Crc32c, Algorithm::Crc64Nvme] {
                let sums: Vec<_> = parts.iter().map(|part| checksum(algorithm, part)).collect();
                let sized: Vec<_> = sums.iter().zip(parts.iter().map(|p| p.len() as u64)).collect();
                let scheme = Scheme::new(algorithm, Some("FULL_OBJECT")).unwrap();
                prop_assert_eq!(scheme.combine(&sized), checksum(algorithm, &parts.concat()));
            }
        }
    }
}
