//! The `aws-chunked` framing, decoded as it arrives.
//!
//! ```text
//! 400;chunk-signature=…␍␊    the size in hexadecimal, and a signature if chunks are signed
//! …1,024 bytes…␍␊
//! 0;chunk-signature=…␍␊      the last chunk is empty
//! x-amz-checksum-crc32:…␍␊   the trailer, if one was announced
//! x-amz-trailer-signature:…␍␊
//! ␍␊
//! ```
//!
//! A chunk's bytes are passed on before its signature is checked, so a chunk may be of any size.
//! That is safe because nothing is committed until the whole body has been.

use bytes::{Buf, Bytes};
use hyper::StatusCode;
use s3s::{S3Error, S3Result, s3_error};
use sha2::{Digest, Sha256};

use crate::error::unlisted;
use crate::signing::Chain;

/// The most that a chunk's first line, or the whole trailer, may take.
const MAX_TEXT_BYTES: usize = 1024;

/// Takes the framing off, and checks the signatures in it.
pub struct Decoder {
    state: State,
    /// The line or the trailer that is being read.
    text: Vec<u8>,
    signing: Option<Signing>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    SizeLine,
    Data { left_bytes: u64 },
    LineEnd,
    Trailer,
}

struct Signing {
    chain: Chain,
    /// Of the current chunk so far.
    hash: Sha256,
    /// What the current chunk's first line gave.
    claimed: Vec<u8>,
}

impl Decoder {
    /// With a `chain`, every chunk must be signed.
    pub fn new(chain: Option<Chain>) -> Self {
        let signing =
            chain.map(|chain| Signing { chain, hash: Sha256::new(), claimed: Vec::new() });
        Self { state: State::SizeLine, text: Vec::new(), signing }
    }

    /// Adds the data in `input` to `output`, without copying it.
    pub fn feed(&mut self, mut input: Bytes, output: &mut Vec<Bytes>) -> S3Result<()> {
        while !input.is_empty() {
            if let State::Data { left_bytes } = self.state {
                let data = input.split_to(left_bytes.min(input.len() as u64) as usize);
                if let Some(signing) = &mut self.signing {
                    signing.hash.update(&data);
                }
                self.state = match left_bytes - data.len() as u64 {
                    0 => State::LineEnd,
                    left_bytes => State::Data { left_bytes },
                };
                output.push(data);
                continue;
            }
            let newline = input.iter().take(MAX_TEXT_BYTES).position(|&byte| byte == b'\n');
            let length = newline.map_or(input.len(), |at| at + 1);
            if self.text.len() + length > MAX_TEXT_BYTES {
                return Err(malformed());
            }
            self.text.extend_from_slice(&input[..length]);
            input.advance(length);
            if newline.is_some() && self.state != State::Trailer {
                self.end_line()?;
            }
        }
        Ok(())
    }

    fn end_line(&mut self) -> S3Result<()> {
        let line = self.text.strip_suffix(b"\r\n").and_then(|line| str::from_utf8(line).ok());
        self.state = match (self.state, line) {
            (State::LineEnd, Some("")) => State::SizeLine,
            (State::SizeLine, Some(line)) => {
                let (size, signature) = line.split_once(";chunk-signature=").unwrap_or((line, ""));
                if let Some(signing) = &mut self.signing {
                    signature.as_bytes().clone_into(&mut signing.claimed);
                }
                match u64::from_str_radix(size, 16).map_err(|_| malformed())? {
                    0 => State::Trailer,
                    left_bytes => State::Data { left_bytes },
                }
            }
            _ => return Err(malformed()),
        };
        self.text.clear();
        match (&mut self.signing, self.state) {
            (Some(signing), State::SizeLine | State::Trailer) => {
                signing.chain.verify_chunk(&signing.hash.finalize_reset().into(), &signing.claimed)
            }
            _ => Ok(()),
        }
    }

    /// Checks that the body ended where it should. Returns the trailer's name and value.
    pub fn finish(self) -> S3Result<Option<(String, String)>> {
        if self.state != State::Trailer || !self.text.ends_with(b"\n") {
            return Err(s3_error!(IncompleteBody, "the body ended before its last chunk"));
        }
        let (mut trailer, mut signature) = (None, None);
        // Clients differ over which of these lines end with what, and over blank lines.
        let text = str::from_utf8(&self.text).map_err(|_| malformed_trailer())?;
        for line in text.lines().filter(|line| !line.is_empty()) {
            match line.split_once(':') {
                Some(("x-amz-trailer-signature", value)) => signature = Some(value.trim()),
                Some((name, value)) if trailer.is_none() => {
                    trailer = Some((name.to_ascii_lowercase(), value.trim().to_owned()));
                }
                _ => return Err(malformed_trailer()),
            }
        }
        if let (Some(mut signing), Some((name, value))) = (self.signing, &trailer) {
            let hash = Sha256::digest(format!("{name}:{value}\n")).into();
            signing.chain.verify_trailer(&hash, signature.unwrap_or_default().as_bytes())?;
        }
        Ok(trailer)
    }
}

fn malformed() -> S3Error {
    s3_error!(IncompleteBody, "the body's aws-chunked framing is malformed")
}

/// The trailer is not the one that `x-amz-trailer` announced.
pub fn malformed_trailer() -> S3Error {
    let message = "the trailer must be the one checksum that x-amz-trailer names";
    unlisted(StatusCode::BAD_REQUEST, "MalformedTrailerError", message)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn encode(chunks: &[Vec<u8>]) -> Vec<u8> {
        let framed = chunks.iter().flat_map(|chunk| {
            [format!("{:x}\r\n", chunk.len()).as_bytes(), chunk, b"\r\n"].concat()
        });
        framed.chain(*b"0\r\n\r\n").collect()
    }

    fn decode(encoded: &[u8], piece_bytes: usize) -> S3Result<Vec<u8>> {
        let (mut decoder, mut output) = (Decoder::new(None), Vec::new());
        for piece in encoded.chunks(piece_bytes) {
            decoder.feed(Bytes::copy_from_slice(piece), &mut output)?;
        }
        decoder.finish().map(|_| output.concat())
    }

    fn chunks() -> impl Strategy<Value = Vec<Vec<u8>>> {
        let byte = prop::sample::select(&b"\r\n0;a\xff"[..]);
        prop::collection::vec(prop::collection::vec(byte, 1..40), 0..5)
    }

    proptest! {
        #[test]
        fn where_the_network_cuts_a_body_makes_no_difference(chunks in chunks(), size in 1..50usize) {
            prop_assert_eq!(decode(&encode(&chunks), size).unwrap(), chunks.concat());
        }

        #[test]
        fn a_body_that_ends_early_is_an_error_wherever_it_ends(chunks in chunks()) {
            let encoded = encode(&chunks);
            for length in 0..encoded.len() {
                prop_assert!(decode(&encoded[..length], 7).is_err());
            }
        }
    }

    #[test]
    fn a_huge_chunk_is_passed_on_as_it_arrives() {
        let (mut decoder, mut output) = (Decoder::new(None), Vec::new());
        decoder.feed(Bytes::from_static(b"ffffffffff\r\nearly"), &mut output).unwrap();
        assert_eq!(output, ["early"]);
    }

    #[test]
    fn an_endless_line_or_trailer_is_refused_early() {
        for start in [&b""[..], b"0\r\n"] {
            let input = [start, &[b'0'; 2 * MAX_TEXT_BYTES]].concat();
            assert!(Decoder::new(None).feed(input.into(), &mut Vec::new()).is_err());
        }
    }
}
