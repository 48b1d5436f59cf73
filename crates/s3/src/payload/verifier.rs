//! Holds a body to all that its request declared. It does no I/O.

use bytes::Bytes;
use fast_md5::Md5;
use hyper::header::CONTENT_ENCODING;
use hyper::{HeaderMap, StatusCode};
use s3s::crypto::{Checksum as _, Sha256};
use s3s::header::{CONTENT_MD5, X_AMZ_CONTENT_SHA256, X_AMZ_DECODED_CONTENT_LENGTH};
use s3s::{S3Error, S3Result, s3_error};

use super::chunked::{Decoder, malformed_trailer};
use crate::checksum::{Algorithm, Checksum, Hasher};
use crate::error::unlisted;
use crate::metadata::is_aws_chunked;
use crate::signing::Chain;
use crate::text;

const LENT: &str = "the hashes have been given back";

/// Decodes a body, and compares it with what was declared.
pub struct Verifier {
    size_bytes: u64,
    seen_bytes: u64,
    decoder: Option<Decoder>,
    /// Whether the body is called `aws-chunked` though it is not to be decoded, and all of it so far
    /// could be the size of a chunk.
    may_be_framed: bool,
    claimed_md5: Option<Vec<u8>>,
    /// `None` while they are lent out.
    hashes: Option<Hashes>,
}

/// The slow part of verifying, which another thread may do.
pub struct Hashes {
    md5: Md5,
    /// With what `x-amz-content-sha256` gave.
    sha256: Option<(Sha256, [u8; 32])>,
    checksum: Option<(Hasher, Claimed)>,
}

/// Where the client gives the checksum.
enum Claimed {
    InHeader(Checksum),
    InTrailer,
    Nowhere,
}

/// Of a body that has passed every check.
pub struct Digests {
    pub md5: [u8; 16],
    pub checksum: Option<Checksum>,
}

impl Verifier {
    /// For a body of which only the length is declared.
    pub fn new(size_bytes: u64) -> Box<Self> {
        Box::new(Self {
            size_bytes,
            seen_bytes: 0,
            decoder: None,
            may_be_framed: false,
            claimed_md5: None,
            hashes: Some(Hashes { md5: Md5::new(), sha256: None, checksum: None }),
        })
    }

    /// For a request's body. `chain` is there if its chunks are signed.
    pub fn for_request(
        headers: &HeaderMap,
        content_length: Option<u64>,
        chain: Option<Chain>,
    ) -> S3Result<Box<Self>> {
        let declared = headers.get(X_AMZ_CONTENT_SHA256).map(|value| value.as_bytes());
        let (decoder, sha256) = match declared {
            None | Some(b"UNSIGNED-PAYLOAD") => (None, None),
            Some(b"STREAMING-UNSIGNED-PAYLOAD-TRAILER") => (Some(Decoder::new(None)), None),
            Some(
                b"STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
                | b"STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER",
            ) if chain.is_some() => (Some(Decoder::new(chain)), None),
            Some(other) => {
                let invalid = || s3_error!(InvalidArgument, "x-amz-content-sha256 is invalid");
                (None, Some((Sha256::new(), text::parse_hex(other).ok_or_else(invalid)?)))
            }
        };
        let decoded_length = text::header(headers, X_AMZ_DECODED_CONTENT_LENGTH);
        let length = match (&decoder, decoded_length.and_then(|text| text.parse().ok())) {
            (Some(_), decoded) => decoded,
            (None, Some(decoded)) if content_length != Some(decoded) => {
                return Err(super::undecodable_chunks());
            }
            (None, _) => content_length,
        };
        let size_bytes =
            length.ok_or_else(|| s3_error!(MissingContentLength, "declare the body's length"))?;
        let claimed_md5 = match headers.get(CONTENT_MD5) {
            Some(value) => {
                let digest = base64_simd::STANDARD.decode_to_vec(value).ok();
                let invalid = || s3_error!(InvalidDigest, "Content-MD5 must be 16 bytes in base64");
                Some(digest.filter(|digest| digest.len() == 16).ok_or_else(invalid)?)
            }
            None => None,
        };
        let mut verifier = Self::new(size_bytes);
        let encodings = headers.get_all(CONTENT_ENCODING).iter();
        let mut encodings = encodings.flat_map(|list| list.as_bytes().split(|&byte| byte == b','));
        verifier.may_be_framed = decoder.is_none() && encodings.any(is_aws_chunked);
        (verifier.decoder, verifier.claimed_md5) = (decoder, claimed_md5);
        verifier.hashes().sha256 = sha256;
        Ok(verifier)
    }

    /// Also checks the checksum that `headers` give or announce.
    pub fn with_checksum(mut self: Box<Self>, headers: &HeaderMap) -> S3Result<Box<Self>> {
        let claim = match (Checksum::in_headers(headers)?, text::header(headers, "x-amz-trailer")) {
            (None, None) => None,
            (Some(checksum), None) => Some((checksum.algorithm, Claimed::InHeader(checksum))),
            (None, Some(name)) => {
                let unknown = || s3_error!(NotImplemented, "the trailer {name} is not implemented");
                Some((Algorithm::carried_by(name).ok_or_else(unknown)?, Claimed::InTrailer))
            }
            (Some(_), Some(_)) => return Err(s3_error!(InvalidRequest, "send only one checksum")),
        };
        self.hashes().checksum =
            claim.map(|(algorithm, claimed)| (Hasher::new(algorithm), claimed));
        let namers = ["x-amz-sdk-checksum-algorithm", "x-amz-checksum-algorithm"];
        for name in namers.into_iter().filter_map(|header| text::header(headers, header)) {
            self.compute(Algorithm::named(name)?)?;
        }
        Ok(self)
    }

    /// Whether the client has given a digest in its headers, which would show a body that is cut short.
    pub fn has_digest(&mut self) -> bool {
        let Hashes { sha256, checksum, .. } = self.hashes();
        sha256.is_some()
            || matches!(checksum, Some((_, Claimed::InHeader(_))))
            || self.claimed_md5.is_some()
    }

    /// Computes this checksum, whether or not the client gives it.
    pub fn compute(&mut self, algorithm: Algorithm) -> S3Result<()> {
        let (sent, expected) = (self.compute_unless_chosen(algorithm).name(), algorithm.name());
        (sent == expected).then_some(()).ok_or_else(|| {
            s3_error!(InvalidRequest, "the checksum is {sent}, but {expected} was asked for")
        })
    }

    /// The same if none has been chosen yet. Gives the one that will be computed.
    pub fn compute_unless_chosen(&mut self, algorithm: Algorithm) -> Algorithm {
        let new = || (Hasher::new(algorithm), Claimed::Nowhere);
        self.hashes().checksum.get_or_insert_with(new).0.algorithm
    }

    /// The declared length, without any framing.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Takes the next bytes off the wire, and returns the data in them, which is still to be hashed.
    pub fn decode(&mut self, input: Bytes) -> S3Result<Vec<Bytes>> {
        if self.may_be_framed {
            self.rule_out_framing(&input)?;
        }
        let data = match &mut self.decoder {
            None => vec![input],
            Some(decoder) => {
                let mut data = Vec::new();
                decoder.feed(input, &mut data)?;
                data
            }
        };
        self.seen_bytes += data.iter().map(|piece| piece.len() as u64).sum::<u64>();
        if self.seen_bytes > self.size_bytes { Err(self.wrong_length()) } else { Ok(data) }
    }

    /// Objects that come from other stores can have `aws-chunked` left in their metadata. Their
    /// bytes are taken as they are, unless they begin like a chunk.
    fn rule_out_framing(&mut self, input: &[u8]) -> S3Result<()> {
        let Some(at) = input.iter().position(|byte| !byte.is_ascii_hexdigit()) else {
            return Ok(());
        };
        self.may_be_framed = false;
        let is_size = self.seen_bytes + at as u64 > 0 && b";\r\n \t".contains(&input[at]);
        if is_size { Err(super::undecodable_chunks()) } else { Ok(()) }
    }

    pub fn hashes(&mut self) -> &mut Hashes {
        self.hashes.as_mut().expect(LENT)
    }

    /// Nothing but [`Self::decode`] works until they are given back.
    pub fn lend_hashes(&mut self) -> Hashes {
        self.hashes.take().expect(LENT)
    }

    pub fn take_back(&mut self, hashes: Hashes) {
        self.hashes = Some(hashes);
    }

    /// Makes every check that needs the whole body.
    pub fn finish(self) -> S3Result<Digests> {
        if self.seen_bytes != self.size_bytes {
            return Err(self.wrong_length());
        }
        let trailer = self.decoder.map(Decoder::finish).transpose()?.flatten();
        let Hashes { md5, sha256, checksum } = self.hashes.expect(LENT);
        if sha256.is_some_and(|(sha256, claimed)| sha256.finalize() != claimed) {
            let message = "x-amz-content-sha256 is not the hash of the body";
            return Err(unlisted(StatusCode::BAD_REQUEST, "XAmzContentSHA256Mismatch", message));
        }
        let md5 = md5.finalize();
        if self.claimed_md5.is_some_and(|claimed| claimed != md5) {
            return Err(s3_error!(BadDigest, "Content-MD5 is not the digest of the body"));
        }
        let (hasher, claimed) = checksum.unzip();
        let checksum = hasher.map(Hasher::finish);
        match (&checksum, claimed, trailer) {
            (_, None | Some(Claimed::Nowhere), None) => {}
            (Some(actual), Some(Claimed::InHeader(claimed)), None) => actual.confirm(&claimed)?,
            (Some(actual), Some(Claimed::InTrailer), Some((name, value)))
                if Algorithm::carried_by(&name) == Some(actual.algorithm) =>
            {
                actual.confirm(&Checksum::parse(actual.algorithm, &value)?)?;
            }
            _ => return Err(malformed_trailer()),
        }
        Ok(Digests { md5, checksum })
    }

    fn wrong_length(&self) -> S3Error {
        s3_error!(IncompleteBody, "the body does not have the {} bytes declared", self.size_bytes)
    }
}

impl Hashes {
    pub fn update(&mut self, data: &[Bytes]) {
        for piece in data {
            self.md5.update(piece);
            if let Some((sha256, _)) = &mut self.sha256 {
                sha256.update(piece);
            }
            if let Some((hasher, _)) = &mut self.checksum {
                hasher.update(piece);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Ours is written in assembly, for speed, so it is held to one that is not.
        #[test]
        fn the_md5_of_any_pieces_is_that_of_another_library(
            pieces in vec(vec(any::<u8>(), 0..300), 0..6),
        ) {
            let whole = pieces.concat();
            let mut verifier = Verifier::new(whole.len() as u64);
            for piece in pieces {
                let data = verifier.decode(piece.into()).unwrap();
                verifier.hashes().update(&data);
            }
            prop_assert_eq!(verifier.finish().unwrap().md5, s3s::crypto::Md5::checksum(&whole));
        }
    }
}
