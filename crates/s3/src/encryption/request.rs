//! What a request says about encryption, and what its answer does.

use cairn_cipher::Key;
use hyper::HeaderMap;
use hyper::header::HeaderValue;
use s3s::crypto::{Checksum as _, Md5};
use s3s::{S3Error, S3Result, s3_error};

use super::{Envelope, Scope};

/// The only algorithm that is built.
pub const AES256: &str = "AES256";

const METHOD: &str = "x-amz-server-side-encryption";
const KMS_KEY: &str = "x-amz-server-side-encryption-aws-kms-key-id";
/// A customer's algorithm, key, and MD5 of that.
const CUSTOMER: [&str; 3] = [
    "x-amz-server-side-encryption-customer-algorithm",
    "x-amz-server-side-encryption-customer-key",
    "x-amz-server-side-encryption-customer-key-md5",
];
const CUSTOMER_OF_SOURCE: [&str; 3] = [
    "x-amz-copy-source-server-side-encryption-customer-algorithm",
    "x-amz-copy-source-server-side-encryption-customer-key",
    "x-amz-copy-source-server-side-encryption-customer-key-md5",
];

/// Whether the operation of that name acts on `header`. The guard refuses the others of its kind.
pub fn is_taken_by(operation: &str, header: &str) -> bool {
    let makes_object = matches!(operation, "PutObject" | "CopyObject" | "CreateMultipartUpload");
    match header {
        METHOD => makes_object || matches!(operation, "GetObject" | "HeadObject"),
        KMS_KEY => makes_object,
        _ if CUSTOMER_OF_SOURCE.contains(&header) => {
            matches!(operation, "CopyObject" | "UploadPartCopy")
        }
        _ if CUSTOMER.contains(&header) => {
            makes_object
                || matches!(operation, "GetObject" | "HeadObject" | "GetObjectAttributes")
                || matches!(operation, "UploadPart" | "UploadPartCopy" | "ListParts")
                || operation == "CompleteMultipartUpload"
        }
        _ => false,
    }
}

/// The encryption that a request names.
#[derive(Clone)]
pub enum Asked {
    /// None. The bucket's default then applies to a write.
    Nothing,
    /// With the cluster's keys: SSE-S3.
    Managed,
    /// With this key: SSE-C.
    Customer(Key),
}

impl Asked {
    /// Of the object that the request writes.
    pub(crate) fn in_headers(headers: &HeaderMap) -> S3Result<Self> {
        let method = headers.get(METHOD).map(HeaderValue::as_bytes);
        match (method, Self::customer_in(headers, CUSTOMER)?) {
            (Some(_), Self::Customer(_)) => {
                Err(s3_error!(InvalidArgument, "send {METHOD} or a key of your own, not both"))
            }
            (Some(method), _) => {
                check_method(method, headers.contains_key(KMS_KEY)).map(|()| Self::Managed)
            }
            (None, _) if headers.contains_key(KMS_KEY) => Err(stray_kms_key()),
            (None, asked) => Ok(asked),
        }
    }

    /// The same for a read, which S3 does not let name a method.
    pub(crate) fn of_read(headers: &HeaderMap) -> S3Result<Self> {
        match headers.contains_key(METHOD) {
            true => Err(s3_error!(InvalidArgument, "send {METHOD} only with a write")),
            false => Self::customer_in(headers, CUSTOMER),
        }
    }

    /// Of a copy's source.
    pub(crate) fn of_source(headers: &HeaderMap) -> S3Result<Self> {
        Self::customer_in(headers, CUSTOMER_OF_SOURCE)
    }

    fn customer_in(headers: &HeaderMap, names: [&str; 3]) -> S3Result<Self> {
        let [of_algorithm, of_key, of_md5] = names;
        let (algorithm, key, md5) = match names.map(|name| headers.get(name)) {
            [None, None, None] => return Ok(Self::Nothing),
            [Some(algorithm), Some(key), Some(md5)] => (algorithm, key, md5),
            _ => {
                return Err(s3_error!(
                    InvalidArgument,
                    "send {of_algorithm}, {of_key} and {of_md5}"
                ));
            }
        };
        if algorithm != AES256 {
            return Err(s3_error!(
                InvalidEncryptionAlgorithmError,
                "{of_algorithm} must be {AES256}"
            ));
        }
        let decode = |value| base64_simd::STANDARD.decode_to_vec(value).unwrap_or_default();
        let bytes = decode(key);
        let key = Key::from_bytes(&bytes)
            .ok_or_else(|| s3_error!(InvalidArgument, "{of_key} must be 32 bytes in base64"))?;
        if decode(md5) != Md5::checksum(&bytes) {
            return Err(s3_error!(InvalidArgument, "{of_md5} is not the MD5 of the key"));
        }
        Ok(Self::Customer(key))
    }

    /// The key in `envelope`, if that is a customer's. Fails unless the request has sent the right key
    /// for such a one, and none for any other.
    pub(crate) fn open(&self, envelope: Option<&Envelope>) -> S3Result<Option<Key>> {
        match (self, envelope.filter(|it| it.is_customers())) {
            (Self::Customer(key), Some(envelope)) => {
                key.unwrap(&envelope.key).map(Some).ok_or_else(|| {
                    s3_error!(
                        InvalidArgument,
                        "that is not the key that the object is encrypted with"
                    )
                })
            }
            (Self::Customer(_), None) => Err(s3_error!(
                InvalidRequest,
                "the object is not encrypted with a key of yours; send none"
            )),
            (_, Some(_)) => Err(s3_error!(
                InvalidRequest,
                "the object is encrypted with a key of yours; send that"
            )),
            (_, None) => Ok(None),
        }
    }
}

/// Fails unless a header, or a bucket's default, names the method that is built.
pub fn check_method(method: &[u8], has_kms_key: bool) -> S3Result<()> {
    match method {
        b"AES256" if has_kms_key => Err(stray_kms_key()),
        b"AES256" => Ok(()),
        b"aws:kms" | b"aws:kms:dsse" => Err(s3_error!(
            NotImplemented,
            "encryption with aws:kms is not implemented, so ask for {AES256}; nothing was done"
        )),
        _ => Err(s3_error!(InvalidArgument, "the encryption must be {AES256}")),
    }
}

fn stray_kms_key() -> S3Error {
    s3_error!(
        InvalidArgument,
        "the id of a KMS key goes only with aws:kms, which is not implemented"
    )
}

/// Says in an `answer` how its object is encrypted. Any key in the `request` must have been checked.
pub fn announce(envelope: Option<&Envelope>, request: &HeaderMap, answer: &mut HeaderMap) {
    let [of_algorithm, _, of_md5] = CUSTOMER;
    match envelope.map(|it| it.scope) {
        None => {}
        Some(Scope::Cluster(_) | Scope::Folder(_)) => {
            answer.insert(METHOD, HeaderValue::from_static(AES256));
        }
        Some(Scope::Customer) => {
            answer.insert(of_algorithm, HeaderValue::from_static(AES256));
            request.get(of_md5).map(|md5| answer.insert(of_md5, md5.clone()));
        }
    }
}

/// The same headers, for a request that need not have the object's key. One that it has must be right.
pub fn announce_checked(envelope: Option<&Envelope>, request: &HeaderMap) -> S3Result<HeaderMap> {
    if let asked @ Asked::Customer(_) = Asked::in_headers(request)? {
        asked.open(envelope)?;
    }
    let mut answer = HeaderMap::new();
    announce(envelope, request, &mut answer);
    Ok(answer)
}
