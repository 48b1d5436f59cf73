//! Admitting a browser's upload. Its signature is of a policy, and the policy limits its fields.
//!
//! What is admitted is turned into a put, and is then held to all that a put is.

use std::ops::RangeInclusive;
use std::sync::Arc;

use cairn_port::{Charge, Connection};
use hyper::body::{Body as _, Incoming};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderName, HeaderValue};
use hyper::{HeaderMap, Request};
use percent_encoding::{AsciiSet, utf8_percent_encode};
use s3s::dto::Tagging;
use s3s::header::{X_AMZ_ACL, X_AMZ_TAGGING};
use s3s::post_policy::{PostPolicy, PostPolicyCondition as Condition};
use s3s::xml::{Deserialize, Deserializer};
use s3s::{Body, HttpRequest, S3Result, s3_error};
use time::OffsetDateTime;

use super::body::MAX_SHORT_BYTES;
use super::operation::PUT;
use super::permit::{self, Application, Signer};
use super::session::TOKEN;
use super::usage::{Subject, Usage};
use super::{Guard, Head, MAX_SKEW_S, MAX_VALIDITY_S, Operation, Permit, Submission, sigv2, sigv4};
use crate::metadata::{STANDARD_HEADERS, StoredHeaders};
use crate::payload::form::{Boundary, Fields, Form, MAX_FIELDS_BYTES, Rest};
use crate::payload::{self, Payload, Verifier};
use crate::tags::Tags;
use crate::text;
use crate::text::is_extension;

/// The fields that a policy cannot or need not mention.
const UNLIMITED: [&str; 4] = ["policy", "x-amz-signature", "signature", "awsaccesskeyid"];

/// What a form wants for an answer. It goes in the request's extensions.
#[derive(Clone)]
pub struct Success {
    pub redirect: Option<HeaderValue>,
    pub status: Option<String>,
}

impl Guard {
    /// Reads a form as far as its file, and gives a put of that file.
    pub(super) async fn admit_form(
        &self,
        head: Head,
        operation: &'static Operation,
        body: Incoming,
        connection: &Arc<Connection>,
        signer: &mut Option<Signer>,
    ) -> S3Result<(&'static Operation, Permit, HttpRequest)> {
        let bucket = &head.bucket().to_owned();
        if !s3s::path::check_bucket_name(bucket) {
            return Err(s3_error!(InvalidBucketName));
        }
        let began = self.start_of(&head, connection.address);
        let arrival = self.circumstances(&head, connection);
        let Head { mut parts, mut query, .. } = head;
        query.restore_headers(&mut parts.headers)?;
        operation.sift_query(&mut query)?;
        operation.sift_headers(&mut parts.headers)?;
        if parts.headers.contains_key(AUTHORIZATION) {
            return Err(s3_error!(InvalidArgument, "a form is signed in its fields"));
        }
        let boundary = Boundary::in_content_type(
            text::header(&parts.headers, CONTENT_TYPE).unwrap_or_default(),
        )?;
        let size_bytes = body.size_hint().exact().ok_or_else(|| s3_error!(MissingContentLength))?;
        let form = Form::read(payload::source_of(body, connection), size_bytes, boundary);
        let form = tokio::time::timeout(connection.stall_timeout(), form).await;
        let Form { mut fields, filename, rest } = form.map_err(|_| payload::stalled())??;

        let (found, policy) = self.authenticate_form(&fields, began).await?;
        let signer = &*signer.insert(found);
        fields.retain(|name, _| {
            !UNLIMITED.contains(&name.as_str()) && !name.starts_with("x-ignore-")
        });
        if let Some(key) = fields.get_mut("key") {
            *key = with_filename(key, &filename)?;
        }
        if fields.insert("bucket".into(), bucket.into()).is_some_and(|named| named != *bucket) {
            return Err(s3_error!(InvalidArgument, "the form and the URL name different buckets"));
        }
        check_fields(&policy, &fields)?;
        let key = fields.remove("key").filter(|key| !key.is_empty());
        let key = key.ok_or_else(|| s3_error!(InvalidArgument, "the form needs a key"))?;
        let uri = format!("/{bucket}/{}", text::encode_path(key.as_bytes()));
        parts.uri = uri.parse().map_err(|_| s3_error!(KeyTooLongError))?;
        parts.extensions.insert(Success::take(&mut fields));
        parts.headers = into_headers(fields)?;

        let usage = Usage::of(&PUT, Subject::Object(key), false, &parts.headers, &arrival);
        let application = Application {
            signer: Some(signer),
            need: operation.need,
            bucket,
            usage,
            source: None,
            adds_data: true,
        };
        let permit = application.decide(&self.coordinator).await?;
        connection.admit_with(Some(&signer.key));
        PUT.sift_headers(&mut parts.headers)?;
        self.check_object_acl(&permit, &parts.headers).await?;
        // What follows the file may be as long as what precedes it. The rest is the file itself.
        let least_bytes = rest.size_bytes.saturating_sub(MAX_FIELDS_BYTES as u64);
        check_size(&policy, least_bytes..=rest.size_bytes)?;
        let payload = self.read_file(rest, &parts.headers, connection).await?;
        check_size(&policy, payload.size_bytes()..=payload.size_bytes())?;
        let stored = StoredHeaders::take(&mut parts.headers)?;
        parts.extensions.insert(Submission::new(stored, Some(payload)));
        Ok((operation, permit, Request::from_parts(parts, Body::empty())))
    }

    async fn authenticate_form(
        &self,
        fields: &Fields,
        began: OffsetDateTime,
    ) -> S3Result<(Signer, PostPolicy)> {
        let field = |name| fields.get(name).map(String::as_str).ok_or_else(permit::unsigned);
        let policy = field("policy")?;
        let token = field(TOKEN).ok();
        let (signer, ()) = if let Ok(signature) = field("x-amz-signature") {
            let credential = field("x-amz-credential")?;
            let claim = sigv4::PolicyClaim::new(
                [field("x-amz-algorithm")?, credential, field("x-amz-date")?],
                self.config.region_of(sigv4::region_in(credential)),
            )?;
            self.signer(claim.access_key, token, |secret| claim.verify(policy, signature, secret))
                .await?
        } else {
            self.require_version_2()?;
            let verify =
                |secret: &str| sigv2::verify(policy.as_bytes(), field("signature")?, secret);
            self.signer(field("awsaccesskeyid")?, token, verify).await?
        };
        let policy = PostPolicy::from_base64(policy)
            .map_err(|error| s3_error!(InvalidPolicyDocument, "{error}"))?;
        let left = OffsetDateTime::from(policy.expiration.clone()) - began;
        if left.is_negative() {
            return Err(s3_error!(AccessDenied, "the policy has expired"));
        } else if left.whole_seconds() > MAX_VALIDITY_S + MAX_SKEW_S {
            return Err(s3_error!(InvalidPolicyDocument, "a policy may last a week at most"));
        }
        Ok((signer, policy))
    }

    async fn read_file(
        &self,
        rest: Rest,
        headers: &HeaderMap,
        connection: &Arc<Connection>,
    ) -> S3Result<Payload> {
        let (stall_timeout, rest_bytes) = (connection.stall_timeout(), rest.size_bytes);
        let verifier = |size_bytes| {
            Verifier::for_request(headers, Some(size_bytes), None)?.with_checksum(headers)
        };
        let memory = || Charge::new(connection);
        // A short form may have fields after its file.
        if rest_bytes > MAX_SHORT_BYTES {
            let (source, size_bytes) = rest.into_last_file()?;
            return Ok(Payload::new(source, verifier(size_bytes)?, memory(), stall_timeout));
        }
        let whole = Payload::new(rest.source, Verifier::new(rest_bytes), memory(), stall_timeout);
        let file = rest.boundary.file_in(&whole.collect(|_| ()).await?)?;
        let verifier = verifier(file.len() as u64)?;
        Ok(Payload::of_whole(file, verifier, memory(), stall_timeout))
    }
}

impl Success {
    /// As in S3, a place that cannot be redirected to is passed over.
    fn take(fields: &mut Fields) -> Self {
        let places = ["success_action_redirect", "redirect"].map(|name| fields.remove(name));
        let is_url =
            |place: &String| ["http://", "https://"].iter().any(|it| place.starts_with(it));
        let redirect = places.into_iter().flatten().find(is_url).and_then(|place| {
            utf8_percent_encode(&place, &AsciiSet::EMPTY).to_string().try_into().ok()
        });
        Self { redirect, status: fields.remove("success_action_status") }
    }
}

/// The length is checked first, or a form of 20 KiB could ask for a key of 9 MB.
fn with_filename(key: &str, filename: &str) -> S3Result<String> {
    const VARIABLE: &str = "${filename}";
    if key.matches(VARIABLE).count() * filename.len() > MAX_FIELDS_BYTES {
        return Err(s3_error!(KeyTooLongError));
    }
    Ok(key.replace(VARIABLE, filename))
}

/// Every condition must hold, and every field must have one: the bucket too.
fn check_fields(policy: &PostPolicy, fields: &Fields) -> S3Result<()> {
    let sent = |name: &str| fields.get(name).map_or("", String::as_str);
    let mut limited = Vec::new();
    for condition in &policy.conditions {
        let (field, holds) = match condition {
            Condition::Eq { field, value } => (field, sent(field) == value),
            // A browser goes by the last of several, so `image/png, text/html` must not pass.
            Condition::StartsWith { field, prefix } if field == "content-type" => (
                field,
                sent(field).starts_with(prefix)
                    && (prefix.contains(',')
                        || sent(field).split(',').all(|it| it.trim().starts_with(prefix))),
            ),
            Condition::StartsWith { field, prefix } => (field, sent(field).starts_with(prefix)),
            Condition::ContentLengthRange { .. } => continue,
        };
        if !holds {
            return Err(s3_error!(
                AccessDenied,
                "the field {field:?} is not as the policy demands"
            ));
        }
        limited.push(field);
    }
    match fields.keys().find(|name| !limited.contains(name)) {
        Some(name) => {
            Err(s3_error!(AccessDenied, "the policy does not mention the field {name:?}"))
        }
        None => Ok(()),
    }
}

/// Refuses a file whose size, which is known to lie within `size_bytes`, cannot be allowed.
fn check_size(policy: &PostPolicy, size_bytes: RangeInclusive<u64>) -> S3Result<()> {
    policy.conditions.iter().try_for_each(|condition| match *condition {
        Condition::ContentLengthRange { min, .. } if *size_bytes.end() < min => {
            Err(s3_error!(EntityTooSmall, "the policy demands at least {min} bytes"))
        }
        Condition::ContentLengthRange { max, .. } if *size_bytes.start() > max => {
            Err(s3_error!(EntityTooLarge, "the policy allows at most {max} bytes"))
        }
        _ => Ok(()),
    })
}

/// The headers of a put that asks for the same. Fields that mean nothing to S3 are the page's own.
fn into_headers(fields: Fields) -> S3Result<HeaderMap> {
    let mut headers = HeaderMap::new();
    for (field, value) in fields {
        let invalid = || s3_error!(InvalidArgument, "the field {field:?} is malformed");
        let (name, value) = match field.as_str() {
            "x-amz-algorithm" | "x-amz-credential" | "x-amz-date" | TOKEN => continue,
            "acl" => (X_AMZ_ACL, value),
            "tagging" => (X_AMZ_TAGGING, tags_in(&value)?.to_query()),
            name if is_extension(name)
                || name.starts_with("if-")
                || name == "content-md5"
                || STANDARD_HEADERS.iter().any(|standard| standard == name) =>
            {
                (HeaderName::try_from(name).map_err(|_| invalid())?, value)
            }
            _ => continue,
        };
        headers.insert(name, value.into_bytes().try_into().map_err(|_| invalid())?);
    }
    Ok(headers)
}

fn tags_in(xml: &str) -> S3Result<Tags> {
    super::xml::check(xml.as_bytes())?;
    let tagging = Tagging::deserialize(&mut Deserializer::new(xml.as_bytes()));
    Tags::from_set(tagging.map_err(|_| s3_error!(MalformedXML, "the tags are malformed"))?.tag_set)
}
