//! Signature Version 2, for presigned URLs to objects and for forms only.
//!
//! It is obsolete, but it is what the AWS CLI 1 and boto3 presign with unless told otherwise.

use hmac::{Hmac, Mac};
use hyper::header::HeaderValue;
use hyper::http::request::Parts;
use s3s::header::X_AMZ_COPY_SOURCE;
use s3s::{S3Result, s3_error};
use sha1::Sha1;

use super::presigned::is_inert;
use super::query::Query;
use super::{MAX_SKEW_S, MAX_VALIDITY_S, wrong_signature};

/// The parameter that marks such a URL.
pub const SIGNATURE: &str = "Signature";
/// The parameter that names its key.
pub const KEY: &str = "AWSAccessKeyId";

/// What a URL says about its signature. None of it is trusted yet.
pub struct Claim {
    pub access_key: String,
    expires: String,
    signature: String,
}

impl Claim {
    /// Takes it out of `query`, and checks its expiry.
    pub fn take(query: &mut Query, now_s: i64) -> S3Result<Self> {
        let [Some(access_key), Some(expires), Some(signature)] =
            [KEY, "Expires", SIGNATURE].map(|name| query.take(name))
        else {
            return Err(s3_error!(AccessDenied, "the URL needs AWSAccessKeyId and Expires"));
        };
        match expires.parse::<i64>().unwrap_or(0).saturating_sub(now_s) {
            ..0 => Err(s3_error!(AccessDenied, "the URL has expired")),
            left_s if left_s > MAX_VALIDITY_S + MAX_SKEW_S => {
                Err(s3_error!(AuthorizationQueryParametersError, "a URL may last a week at most"))
            }
            _ => Ok(Self { access_key, expires, signature }),
        }
    }

    /// Checks the signature. `path` starts with the bucket, wherever the request named it.
    pub fn verify(&self, request: &Parts, path: &str, query: &Query, secret: &str) -> S3Result<()> {
        let mut parameters: Vec<_> = query.iter().collect();
        parameters.sort_unstable();
        let mut names: Vec<_> = request.headers.keys().map(|name| name.as_str()).collect();
        names.sort_unstable();
        // This version cannot sign these, so whoever holds the URL could have made them.
        if parameters.iter().any(|(name, _)| !is_signable(name))
            || may_be_joined(&parameters)
            || may_be_split_to_harm(&parameters)
            || may_have_gained_a_source(&names)
            || names.iter().any(|name| name.starts_with("x-cairn-"))
        {
            return Err(s3_error!(AccessDenied, "presign this request with Signature Version 4"));
        }

        let values = |name: &str| {
            let all = request.headers.get_all(name).iter().map(HeaderValue::as_bytes);
            all.collect::<Vec<_>>().join(&b',')
        };
        let mut lines = vec![
            request.method.as_str().into(),
            values("content-md5"),
            values("content-type"),
            self.expires.clone().into_bytes(),
        ];
        for name in names.into_iter().filter(|name| name.starts_with("x-amz-")) {
            lines.push([name.as_bytes(), b":", &values(name)].concat());
        }
        let mut resource = path.to_owned();
        for (index, (name, value)) in parameters.into_iter().enumerate() {
            let separator = if index == 0 { "?" } else { "&" };
            resource.extend([separator, name, if value.is_empty() { "" } else { "=" }, value]);
        }
        lines.push(resource.into_bytes());
        verify(&lines.join(&b'\n'), &self.signature, secret)
    }
}

/// Checks that `signature` is that of `text`, in constant time.
pub fn verify(text: &[u8], signature: &str, secret: &str) -> S3Result<()> {
    let mac = Hmac::<Sha1>::new_from_slice(secret.as_bytes()).expect("HMAC takes any key");
    let claimed = base64_simd::STANDARD.decode_to_vec(signature).unwrap_or_default();
    mac.chain_update(text).verify_slice(&claimed).map_err(|_| wrong_signature())
}

/// Whether one of these values could have swallowed other parameters, or other lines of the signed
/// text. Values are signed unescaped.
fn may_be_joined(parameters: &[(&str, &str)]) -> bool {
    let is_parameter = |text: &str| is_signable(text.split('=').next().unwrap_or_default());
    let mut values = parameters.iter().map(|(_, value)| value);
    values.any(|value| value.contains('\n') || value.split('&').skip(1).any(is_parameter))
}

/// Whether one of these sorted parameters could have been split off the one before it, and would do
/// harm then. Each override but the first may have been part of a file name that the URL's holder
/// chose, so it must neither make a browser run the object nor show it in place of saving it.
fn may_be_split_to_harm(parameters: &[(&str, &str)]) -> bool {
    let overrides = parameters.iter().filter(|(name, _)| name.starts_with("response-"));
    overrides.skip(1).any(|&(name, value)| {
        let value = value.to_ascii_lowercase();
        match name {
            "response-content-type" => !is_inert(&value),
            "response-content-disposition" => value.split(';').next() != Some("attachment"),
            _ => false,
        }
    })
}

/// Whether a source to copy from could have been split off the header that is signed before it.
fn may_have_gained_a_source(sorted_headers: &[&str]) -> bool {
    let signed = sorted_headers.iter().filter(|name| name.starts_with("x-amz-"));
    signed.skip(1).any(|&name| name == X_AMZ_COPY_SOURCE)
}

fn is_signable(parameter: &str) -> bool {
    parameter.starts_with("response-")
        || ["partNumber", "tagging", "uploadId", "uploads", "versionId"].contains(&parameter)
}
