//! Writes request heads signed with AWS Signature Version 4, allocating nothing after the first.

use hmac::{Hmac, Mac};
use hyper::header::{AUTHORIZATION, HeaderValue, InvalidHeaderValue};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use sha2::{Digest, Sha256};
use time::OffsetDateTime;

use crate::target::Credentials;

/// Stands for the hash of a body that the signature does not cover.
pub const UNSIGNED_PAYLOAD: &str = "UNSIGNED-PAYLOAD";
/// The SHA-256 of no bytes.
pub const EMPTY_PAYLOAD: &str = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

const SIGNED_HEADERS: &str = "host;x-amz-content-sha256;x-amz-date";

/// The parts of a request that are signed. `path` and `query` are in canonical form already.
pub struct Signed<'a> {
    pub method: &'a str,
    pub path: &'a str,
    pub query: &'a str,
    pub host: &'a str,
    pub payload_hash: &'a str,
}

/// Signs requests with one key.
pub struct Signer {
    credentials: Credentials,
    second: Second,
}

/// All that changes only with the time.
struct Second {
    unix_seconds: i64,
    timestamp: String,
    /// Has taken in the string to sign, up to the hash of the request.
    mac: Hmac<Sha256>,
    /// The `Authorization` header, up to the names of the signed headers.
    authorization: String,
}

impl Signer {
    /// A signer for this key and region.
    pub fn new(credentials: Credentials) -> Self {
        Self { second: Second::new(&credentials, OffsetDateTime::UNIX_EPOCH), credentials }
    }

    /// Appends the request line and the signed headers to `out`.
    pub(super) fn write_head(&mut self, request: &Signed, now: OffsetDateTime, out: &mut Vec<u8>) {
        let Signed { method, path, query, host, payload_hash } = *request;
        let second @ Second { timestamp, authorization, .. } = self.second(now);
        let headers = |out: &mut Vec<u8>, gap, end| {
            append(
                out,
                &["host:", gap, host, end, "x-amz-content-sha256:", gap, payload_hash, end],
            );
            append(out, &["x-amz-date:", gap, timestamp, end]);
        };

        let start = out.len();
        append(out, &[method, "\n", path, "\n", query, "\n"]);
        headers(out, "", "\n");
        append(out, &["\n", SIGNED_HEADERS, "\n", payload_hash]);
        let signature = second.sign(&out[start..]);
        out.truncate(start);

        let mark = if query.is_empty() { "" } else { "?" };
        append(out, &[method, " ", path, mark, query, " HTTP/1.1\r\n"]);
        headers(out, " ", "\r\n");
        append(out, &["authorization: ", authorization, SIGNED_HEADERS, ", Signature="]);
        out.extend_from_slice(&signature);
        append(out, &["\r\n"]);
    }

    /// Signs a request of `hyper` with all its headers, and without its body. It must have a `Host`, no
    /// header twice, and a URL in canonical form.
    pub fn sign<B>(&mut self, request: &mut hyper::Request<B>) -> Result<(), InvalidHeaderValue> {
        let (second, headers) = (self.second(OffsetDateTime::now_utc()), request.headers_mut());
        headers.insert("x-amz-date", second.timestamp.parse()?);
        headers.insert("x-amz-content-sha256", HeaderValue::from_static(UNSIGNED_PAYLOAD));

        let (uri, out) = (request.uri(), &mut Vec::new());
        let mut names: Vec<_> = request.headers().keys().map(|name| name.as_str()).collect();
        names.sort_unstable();
        append(out, &[request.method().as_str(), "\n", uri.path(), "\n"]);
        append(out, &[uri.query().unwrap_or_default()]);
        for &name in &names {
            let words = request.headers()[name].as_bytes().split(u8::is_ascii_whitespace);
            append(out, &["\n", name, ":"]);
            out.extend(words.filter(|word| !word.is_empty()).collect::<Vec<_>>().join(&b' '));
        }
        let names = names.join(";");
        append(out, &["\n\n", &names, "\n", UNSIGNED_PAYLOAD]);
        let start = format!("{}{names}, Signature=", second.authorization);
        let value = [start.as_bytes(), &second.sign(out)].concat();
        request.headers_mut().insert(AUTHORIZATION, value.try_into()?);
        Ok(())
    }

    fn second(&mut self, now: OffsetDateTime) -> &Second {
        if self.second.unix_seconds != now.unix_timestamp() {
            self.second = Second::new(&self.credentials, now);
        }
        &self.second
    }
}

impl Second {
    fn sign(&self, canonical_request: &[u8]) -> [u8; 64] {
        let request_hash = hex(Sha256::digest(canonical_request).into());
        hex(self.mac.clone().chain_update(request_hash).finalize().into_bytes().into())
    }

    fn new(credentials: &Credentials, now: OffsetDateTime) -> Self {
        let Credentials { access_key, secret_key, region } = credentials;
        let date = format!("{:04}{:02}{:02}", now.year(), u8::from(now.month()), now.day());
        let timestamp = format!("{date}T{:02}{:02}{:02}Z", now.hour(), now.minute(), now.second());
        let scope = [&date, region, "s3", "aws4_request"];
        let mut mac =
            scope.iter().fold(keyed(format!("AWS4{secret_key}").as_bytes()), |mac, part| {
                keyed(&mac.chain_update(part).finalize().into_bytes())
            });
        let scope = scope.join("/");
        mac.update(format!("AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n").as_bytes());
        let authorization =
            format!("AWS4-HMAC-SHA256 Credential={access_key}/{scope}, SignedHeaders=");
        Self { unix_seconds: now.unix_timestamp(), timestamp, mac, authorization }
    }
}

fn keyed(key: &[u8]) -> Hmac<Sha256> {
    Hmac::new_from_slice(key).expect("HMAC takes a key of any length")
}

fn append(out: &mut Vec<u8>, parts: &[&str]) {
    parts.iter().for_each(|part| out.extend_from_slice(part.as_bytes()));
}

fn hex(hash: [u8; 32]) -> [u8; 64] {
    let mut digits = [0; 64];
    hex::encode_to_slice(hash, &mut digits).expect("there are two digits for each byte");
    digits
}

/// Escapes a query's value as the canonical form demands.
pub fn escape(value: &str) -> String {
    const RESERVED: &AsciiSet =
        &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
    utf8_percent_encode(value, RESERVED).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_listing_example_of_the_s3_documentation_gets_its_published_signature() {
        let mut signer = Signer::new(Credentials {
            access_key: "AKIAIOSFODNN7EXAMPLE".into(),
            secret_key: "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY".into(),
            region: "us-east-1".into(),
        });
        let request = Signed {
            method: "GET",
            path: "/",
            query: "max-keys=2&prefix=J",
            host: "examplebucket.s3.amazonaws.com",
            payload_hash: EMPTY_PAYLOAD,
        };
        let mut head = Vec::new();
        let may_24_2013 = OffsetDateTime::from_unix_timestamp(1_369_353_600).unwrap();
        signer.write_head(&request, may_24_2013, &mut head);
        let signature = "34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7";
        assert!(String::from_utf8(head).unwrap().ends_with(&format!("Signature={signature}\r\n")));
    }
}
