//! Signature Version 4, in a header, a presigned URL or a form.

use std::borrow::Cow;
use std::sync::Arc;

use cairn_port::MAX_HEADERS;
use hmac::Mac;
use hyper::HeaderMap;
use hyper::header::{AUTHORIZATION, DATE, HeaderValue};
use hyper::http::request::Parts;
use percent_encoding::percent_decode_str;
use quick_cache::sync::Cache;
use s3s::header::{X_AMZ_BUCKET_REGION, X_AMZ_CONTENT_SHA256, X_AMZ_DATE};
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};
use sha2::{Digest, Sha256};
use smallvec::SmallVec;
use time::{Date, Month, OffsetDateTime};

use super::extras::must_be_signed;
use super::query::Query;
use super::{MAX_SKEW_S, MAX_VALIDITY_S};
use crate::signing::{Chain, SigningKey, signs, wrong_signature};
use crate::text::{self, hex};

const ALGORITHM: &str = "AWS4-HMAC-SHA256";
const S3: &str = "s3";
const EXPECTS: [&str; 2] = ["100-continue", "100-Continue"];

/// The parameter that makes a URL a presigned one, and the others that go with it.
pub const SIGNATURE: &str = "X-Amz-Signature";
pub const PARAMETERS: [&str; 5] =
    ["X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Expires", "X-Amz-SignedHeaders"];

/// Deriving a signing key takes four HMACs, more than all the rest of a signature.
pub struct SigningKeys(Cache<String, Arc<(String, SigningKey)>>);

impl Default for SigningKeys {
    fn default() -> Self {
        Self(Cache::new(4096))
    }
}

/// What a request says about its signature. None of it is trusted yet.
pub struct Claim<'a> {
    request: &'a Parts,
    /// The access key, a slash, and the scope.
    credential: &'a str,
    timestamp: Cow<'a, str>,
    signed_headers: &'a str,
    signature: &'a str,
    payload_hash: &'a str,
    /// How long a presigned URL lasts.
    validity_s: Option<i64>,
    service: &'static str,
}

impl<'a> Claim<'a> {
    /// From the `Authorization` header.
    pub fn in_header(request: &'a Parts) -> S3Result<Self> {
        Self::for_service(request, S3, text::header(&request.headers, X_AMZ_CONTENT_SHA256))
    }

    /// The same for STS, whose clients sign the hash of the body without sending it.
    pub fn for_sts(request: &'a Parts, payload_hash: &'a str) -> S3Result<Self> {
        Self::for_service(request, "sts", Some(payload_hash))
    }

    fn for_service(
        request: &'a Parts,
        service: &'static str,
        payload_hash: Option<&'a str>,
    ) -> S3Result<Self> {
        let header = |name| text::header(&request.headers, name);
        let fields = header(AUTHORIZATION).and_then(|value| value.strip_prefix(ALGORITHM));
        let fields = fields.ok_or_else(|| s3_error!(InvalidRequest, "sign with {ALGORITHM}"))?;
        let field = |name| {
            let value = fields.split(',').find_map(|field| field.trim_ascii().strip_prefix(name));
            value.ok_or_else(|| s3_error!(AuthorizationHeaderMalformed, "it lacks {name}"))
        };
        let credential = field("Credential=")?;
        Ok(Self {
            request,
            credential,
            signed_headers: field("SignedHeaders=")?,
            signature: field("Signature=")?,
            timestamp: (header(X_AMZ_DATE).map(Cow::from))
                .or_else(|| header(DATE).map(as_timestamp))
                .ok_or_else(|| s3_error!(AccessDenied, "send the header x-amz-date"))?,
            payload_hash: payload_hash
                .ok_or_else(|| s3_error!(InvalidRequest, "send the header x-amz-content-sha256"))?,
            validity_s: None,
            service,
        })
    }

    /// From a presigned URL, whose `signature` has been taken out of `query`.
    pub fn in_query(request: &'a Parts, query: &'a Query, signature: &'a str) -> S3Result<Self> {
        let [
            Some(ALGORITHM),
            Some(credential),
            Some(timestamp),
            Some(expires),
            Some(signed_headers),
        ] = PARAMETERS.map(|name| query.get(name))
        else {
            let names = PARAMETERS.join(", ");
            return Err(s3_error!(AuthorizationQueryParametersError, "{ALGORITHM} needs {names}"));
        };
        let Ok(validity_s @ ..=MAX_VALIDITY_S) = expires.parse() else {
            return Err(s3_error!(
                AuthorizationQueryParametersError,
                "X-Amz-Expires must be at most a week, which is {MAX_VALIDITY_S} seconds"
            ));
        };
        Ok(Self {
            request,
            credential,
            timestamp: timestamp.into(),
            signed_headers,
            signature,
            payload_hash: "UNSIGNED-PAYLOAD",
            validity_s: Some(validity_s),
            service: S3,
        })
    }

    /// Whose secret it says it was made with.
    pub fn access_key(&self) -> &str {
        self.credential.split_once('/').unwrap_or_default().0
    }

    /// Whether it says that it covers the header `name`.
    pub fn covers(&self, name: &str) -> bool {
        self.signed_headers.split(';').any(|signed| signed == name)
    }

    fn scope(&self) -> &str {
        self.credential.split_once('/').unwrap_or_default().1
    }

    /// The region that it says it is for.
    pub fn region(&self) -> Option<&str> {
        region_in(self.credential)
    }

    /// Checks all that can be checked without the secret.
    pub fn check(&self, region: &str, now_s: i64) -> S3Result<()> {
        let signed_s = parse_timestamp(&self.timestamp)
            .ok_or_else(|| s3_error!(AccessDenied, "write x-amz-date like 20300131T235959Z"))?;
        let day = &self.timestamp[..8];
        if !is_scope(self.scope(), day, region, self.service) {
            return Err(self.wrong_scope(day, region));
        }
        match (self.validity_s, now_s - signed_s) {
            (None, age_s) if age_s.abs() > MAX_SKEW_S => {
                return Err(s3_error!(RequestTimeTooSkewed, "check the client's clock"));
            }
            (Some(validity_s), age_s)
                if validity_s < 0 || !(-MAX_SKEW_S..=validity_s).contains(&age_s) =>
            {
                return Err(s3_error!(AccessDenied, "the URL has expired, or is not valid yet"));
            }
            _ => {}
        }
        // Each header must be hashed once at most, or a stranger could have us hash gigabytes.
        // Headers are looked up in any case of letters, so only one spelling is allowed.
        let signed: SmallVec<[_; 16]> =
            self.signed_headers.split(';').take(MAX_HEADERS + 1).collect();
        if signed.len() > MAX_HEADERS
            || !signed.is_sorted_by(|a, b| a < b)
            || self.signed_headers.bytes().any(|byte| byte.is_ascii_uppercase())
        {
            return Err(s3_error!(
                AccessDenied,
                "list the signed headers in lower case, in order, once each"
            ));
        }
        // The payload's hash has a line of its own in what is signed.
        let needs_signing =
            |name: &&str| must_be_signed(name) && *name != X_AMZ_CONTENT_SHA256.as_str();
        let present = self.request.headers.keys().map(|name| name.as_str());
        let mut needed = present.filter(needs_signing).chain(["host"]);
        match needed.find(|name| signed.binary_search(name).is_err()) {
            Some(name) => Err(s3_error!(AccessDenied, "the header {name} must be signed")),
            None => Ok(()),
        }
    }

    fn wrong_scope(&self, day: &str, region: &str) -> S3Error {
        let code = match self.validity_s {
            Some(_) => S3ErrorCode::AuthorizationQueryParametersError,
            None => S3ErrorCode::AuthorizationHeaderMalformed,
        };
        let message =
            format!("the credential's scope must be {day}/{region}/{}/aws4_request", self.service);
        let mut error = S3Error::with_message(code, message);
        let header = (X_AMZ_BUCKET_REGION, text::header_value(region.into()));
        error.set_headers(HeaderMap::from_iter([header]));
        error
    }

    /// Checks the signature. If the body's chunks are signed too, returns what checks those.
    pub fn verify(
        &self,
        query: &Query,
        secret: &str,
        keys: &SigningKeys,
    ) -> S3Result<Option<Chain>> {
        let key = self.signing_key(secret, keys);
        // Go's SDK 1 signs `Expect` when it tries again, in either spelling, and nginx removes that.
        let spellings = if self.covers("expect") { &EXPECTS[..] } else { &EXPECTS[..1] };
        let is_signed = |path: &str, sorted: &str| {
            spellings.iter().find_map(|expect| {
                let request_hash = self.hash_request([path, sorted], query, expect);
                let start = [ALGORITHM, &self.timestamp, self.scope()].map(str::as_bytes);
                signs(&key, &start, &[&hex(&request_hash)], self.signature.as_bytes())
            })
        };
        // Most clients sign the path as they send it; the rest, as S3 would encode it.
        let path = self.request.uri.path();
        let recoded =
            || text::encode_path(&percent_decode_str(path).collect::<Vec<_>>()).into_owned();
        let sorted = query.canonical();
        let seed = (is_signed(path, &sorted).or_else(|| is_signed(&recoded(), &sorted)))
            .or_else(|| {
                is_signed(path, &Some(query.canonical_by_name()).filter(|it| *it != sorted)?)
            })
            .ok_or_else(wrong_signature)?;
        Ok(self.payload_hash.starts_with("STREAMING-AWS4-HMAC").then(|| Chain {
            key,
            timestamp: self.timestamp.as_ref().into(),
            scope: self.scope().into(),
            previous: seed,
        }))
    }

    fn signing_key(&self, secret: &str, keys: &SigningKeys) -> SigningKey {
        if let Some(cached) = keys.0.get(self.credential).filter(|cached| cached.0 == secret) {
            return cached.1.clone();
        }
        let key = derive_key(secret, self.scope());
        keys.0.insert(self.credential.into(), Arc::new((secret.into(), key.clone())));
        key
    }

    /// The hash of the canonical request, with `expect` for such a header that is signed and absent.
    fn hash_request(&self, [path, sorted]: [&str; 2], query: &Query, expect: &str) -> [u8; 32] {
        let mut hash = Sha256::new();
        for line in [self.request.method.as_str(), path, sorted] {
            hash.update(line);
            hash.update("\n");
        }
        for name in self.signed_headers.split(';') {
            hash.update(name);
            hash.update(":");
            let mut values = self.request.headers.get_all(name).iter().map(HeaderValue::as_bytes);
            // The JavaScript SDK 2 lists a header as signed, and puts its value only in the URL.
            let first = values.next().or_else(|| query.header(name).map(str::as_bytes));
            let first = first.or_else(|| (name == "expect").then_some(expect.as_bytes()));
            for (index, value) in first.into_iter().chain(values).enumerate() {
                hash.update(if index > 0 { "," } else { "" });
                hash_words(&mut hash, value);
            }
            hash.update("\n");
        }
        for piece in ["\n", self.signed_headers, "\n", self.payload_hash] {
            hash.update(piece);
        }
        hash.finalize().into()
    }
}

/// What a form says about the signature of its policy.
pub struct PolicyClaim<'a> {
    pub access_key: &'a str,
    scope: &'a str,
}

impl<'a> PolicyClaim<'a> {
    /// From `x-amz-algorithm`, `x-amz-credential` and `x-amz-date`.
    pub fn new([algorithm, credential, timestamp]: [&'a str; 3], region: &str) -> S3Result<Self> {
        let (access_key, scope) = credential.split_once('/').unwrap_or_default();
        let day = parse_timestamp(timestamp).and(timestamp.get(..8)).unwrap_or("DAY");
        if algorithm != ALGORITHM || !is_scope(scope, day, region, S3) {
            return Err(s3_error!(
                InvalidArgument,
                "sign with {ALGORITHM} for {day}/{region}/s3/aws4_request"
            ));
        }
        Ok(Self { access_key, scope })
    }

    /// Checks that `signature` is that of `policy`.
    pub fn verify(&self, policy: &str, signature: &str, secret: &str) -> S3Result<()> {
        let key = derive_key(secret, self.scope);
        signs(&key, &[policy.as_bytes()], &[], signature.as_bytes())
            .map(drop)
            .ok_or_else(wrong_signature)
    }
}

/// The region that a credential names.
pub fn region_in(credential: &str) -> Option<&str> {
    credential.split('/').nth(2)
}

fn is_scope(scope: &str, day: &str, region: &str, service: &str) -> bool {
    scope.split('/').eq([day, region, service, "aws4_request"])
}

fn derive_key(secret: &str, scope: &str) -> SigningKey {
    let keyed = |key: &[u8]| SigningKey::new_from_slice(key).expect("HMAC takes any key");
    let first = keyed(format!("AWS4{secret}").as_bytes());
    scope.split('/').fold(first, |key, step| keyed(&key.chain_update(step).finalize().into_bytes()))
}

/// A header's value is signed with each run of blanks as one space.
fn hash_words(hash: &mut Sha256, value: &[u8]) {
    let words = value.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    for (index, word) in words.enumerate() {
        hash.update(if index > 0 { " " } else { "" });
        hash.update(word);
    }
}

/// The value of `Date`, written like that of `x-amz-date`. Python's `-0000` stands for `GMT`.
fn as_timestamp(date: &str) -> Cow<'_, str> {
    let Some(moment) = text::date(&date.replace(" -0000", " GMT")) else { return date.into() };
    let moment = OffsetDateTime::from(moment);
    let ((year, month, day), (hour, minute, second)) = (moment.to_calendar_date(), moment.to_hms());
    format!("{year:04}{:02}{day:02}T{hour:02}{minute:02}{second:02}Z", u8::from(month)).into()
}

/// Seconds since 1970, from the likes of `20300131T235959Z`.
fn parse_timestamp(text: &str) -> Option<i64> {
    if !(text.is_ascii() && text.len() == 16 && &text[8..9] == "T" && text.ends_with('Z')) {
        return None;
    }
    let two_digits = |at: usize| text[at..at + 2].parse::<u8>().ok();
    let month = Month::try_from(two_digits(4)?).ok()?;
    let date = Date::from_calendar_date(text[..4].parse().ok()?, month, two_digits(6)?).ok()?;
    let moment = date.with_hms(two_digits(9)?, two_digits(11)?, two_digits(13)?).ok()?;
    Some(moment.assume_utc().unix_timestamp())
}

#[cfg(test)]
mod tests {
    use hyper::Request;

    use super::*;

    /// Amazon's worked example of a put in signed chunks, with a signed trailer.
    #[test]
    fn the_published_example_verifies_and_only_with_its_secret() {
        let signed = "content-encoding;host;x-amz-content-sha256;x-amz-date;\
                      x-amz-decoded-content-length;x-amz-storage-class;x-amz-trailer";
        let authorization = format!(
            "{ALGORITHM} Credential=example/20130524/us-east-1/s3/aws4_request,SignedHeaders={signed},\
             Signature=106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e"
        );
        let request = Request::put("/examplebucket/chunkObject.txt")
            .header("authorization", authorization)
            .header("content-encoding", "aws-chunked")
            .header("host", "s3.amazonaws.com")
            .header("x-amz-content-sha256", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER")
            .header("x-amz-date", "20130524T000000Z")
            .header("x-amz-decoded-content-length", "66560")
            .header("x-amz-storage-class", "REDUCED_REDUNDANCY")
            .header("x-amz-trailer", "x-amz-checksum-crc32c");
        let (parts, ()) = request.body(()).unwrap().into_parts();
        let (claim, keys) = (Claim::in_header(&parts).unwrap(), SigningKeys::default());
        claim.check("us-east-1", 1_369_353_600).unwrap();

        let secret = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY";
        let mut chain = claim.verify(&Query::default(), secret, &keys).unwrap().unwrap();
        for (size_bytes, signature) in [
            (65536, b"b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2"),
            (1024, b"1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7"),
            (0, b"2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992"),
        ] {
            chain.verify_chunk(&Sha256::digest(vec![b'a'; size_bytes]).into(), signature).unwrap();
        }
        let trailer = Sha256::digest("x-amz-checksum-crc32c:sOO8/Q==\n").into();
        let signature = b"d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435";
        chain.verify_trailer(&trailer, signature).unwrap();

        // The signing key is cached by now, and must not outlive a change of the secret.
        assert!(claim.verify(&Query::default(), "replaced", &keys).is_err());
    }
}
