//! What becomes of the parameters and headers that an operation does not take.
//!
//! | It is | So it is |
//! |---|---|
//! | Something that S3 does in this operation, and Cairn does not | Refused |
//! | A condition, checksum, lock or encryption, in any operation | Refused |
//! | A request for what already holds | Passed over |
//! | Anything else, which S3 passes over too | Passed over |
//!
//! **Invariant:** what is passed over is taken out of the request, so nothing later can act on it.

use hyper::HeaderMap;
use s3s::{S3Error, S3Result, s3_error};

use super::operation::{Input, OPERATIONS, Operation, Target, selected_on};
use super::query::{Query, is_header};
use super::{sigv2, unbuilt};
use crate::checksum::Algorithm;
use crate::metadata::USER_PREFIX;
use crate::object_lock::{BYPASS, LEGAL_HOLD};
use crate::text::{self, is_extension, is_significant};
use crate::{encryption, lifecycle};

/// Headers that both kinds of copy understand.
const SOURCE_HEADERS: [&str; 6] = [
    "x-amz-copy-source",
    "x-amz-copy-source-if-match",
    "x-amz-copy-source-if-modified-since",
    "x-amz-copy-source-if-none-match",
    "x-amz-copy-source-if-unmodified-since",
    "x-cairn-read",
];

/// One of S3's headers with any of these in its name says which bytes a request is about, or what
/// must be true of them or of their owner. That goes for those that S3 has yet to invent, too.
const BINDING_WORDS: [&str; 13] = [
    "-checksum",
    "-content-length",
    "-encryption",
    "-expected-",
    "-if-",
    "-lock-",
    "-mfa",
    "-object-size",
    "-offset",
    "-security-token",
    "-source",
    "-trailer",
    "x-cairn-",
];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Kept,
    PassedOver,
    Refused,
}

impl Verdict {
    fn kept_if(is_understood: bool) -> Self {
        if is_understood { Self::Kept } else { Self::Refused }
    }
}

impl Operation {
    /// Refuses a query that asks for what this operation would not do, and drops what asks for
    /// nothing.
    pub fn sift_query(&self, query: &mut Query) -> S3Result<()> {
        let mut refused = None;
        query.retain(|name, value| {
            let verdict = self.judge_parameter(name, value);
            if verdict == Verdict::Refused {
                refused.get_or_insert_with(|| self.refusal("parameter", name));
            }
            verdict == Verdict::Kept
        });
        refused.map_or(Ok(()), Err)
    }

    /// The same for headers. It also refuses one of which only a part would be read, or nothing.
    pub fn sift_headers(&self, headers: &mut HeaderMap) -> S3Result<()> {
        let mut passed_over = Vec::new();
        for name in headers.keys().filter(|name| is_significant(name.as_str())) {
            let mut values = headers.get_all(name).iter().map(|value| value.as_bytes());
            let (text, first) = (name.as_str(), values.next().unwrap_or_default());
            let (verdict, mut is_repeated) = (self.judge_header(text, first), false);
            let agree = values.all(|value| {
                is_repeated = true;
                self.judge_header(text, value) == verdict
            });
            match verdict {
                Verdict::Refused => return Err(self.refusal("header", text)),
                Verdict::PassedOver if agree => passed_over.push(name.clone()),
                Verdict::Kept if !has_one_value(text) => {}
                Verdict::Kept if !is_repeated && is_readable(text, first) => {}
                _ => return Err(s3_error!(InvalidArgument, "send {name} once, and well formed")),
            }
        }
        for name in passed_over {
            headers.remove(name);
        }
        // `s3s` reads these again, and knows only one way to write a date.
        for (_, value) in headers.iter_mut().filter(|it| it.0.as_str().ends_with("modified-since"))
        {
            if let Some(date) = value.to_str().ok().and_then(text::date) {
                *value = text::header_value(httpdate::fmt_http_date(date));
            }
        }
        Ok(())
    }

    fn refusal(&self, kind: &str, name: &str) -> S3Error {
        let (name, operation) = (name.escape_default(), self.name);
        s3_error!(
            NotImplemented,
            "the {kind} {name} is not implemented for {operation}; nothing was done"
        )
    }

    /// [`Operation::find`] has ruled out those that select another operation.
    fn judge_parameter(&self, name: &str, value: &str) -> Verdict {
        match name {
            "versionId" if !self.parameters.contains(&name) => {
                Verdict::kept_if(value == text::NULL_VERSION && self.target == Target::Object)
            }
            "list-type" if self.selects(name) => Verdict::kept_if(value == "2"),
            _ if self.selects(name) || self.parameters.contains(&name) => Verdict::Kept,
            _ if is_condition(name) => Verdict::Refused,
            // Another listing's place to go on from. Its sender would get one page over and over.
            _ if self.name.starts_with("List") && is_cursor(name) && !value.is_empty() => {
                Verdict::Refused
            }
            // S3 selects each new operation by a bare name. To a server that passes it over,
            // `PUT /bucket/key?renameObject` empties the object.
            _ if !self.is_read() && value.is_empty() && !name.starts_with("x-") => Verdict::Refused,
            // `DELETE /bucket/key?UploadId=7` is not meant for the object.
            _ if !self.is_read() && narrows_in_another_case(name) => Verdict::Refused,
            _ => Verdict::PassedOver,
        }
    }

    fn judge_header(&self, name: &str, value: &[u8]) -> Verdict {
        let has_body =
            matches!(self.input, Input::Payload | Input::Xml | Input::Json | Input::PartList);
        let is_algorithm = || Algorithm::named(&String::from_utf8_lossy(value)).is_ok();
        match name {
            "host" | "content-md5" | "x-amz-date" | "x-amz-content-sha256" => Verdict::Kept,
            "x-amz-checksum-mode" => Verdict::Kept,
            // Its sender would expect only those bytes to be written.
            "range" => Verdict::kept_if(!matches!(self.input, Input::Payload | Input::Source)),
            "if-range" => Verdict::kept_if(self.is_read()),
            "x-amz-sdk-checksum-algorithm" => Verdict::kept_if(is_algorithm()),
            "x-amz-checksum-algorithm" if has_body => Verdict::kept_if(is_algorithm()),
            // A put has one part, and its checksum is verified whichever it is called.
            "x-amz-checksum-type" if matches!(self.input, Input::PartList | Input::Payload) => {
                Verdict::kept_if(matches!(value, b"FULL_OBJECT" | b"COMPOSITE"))
            }
            "x-amz-decoded-content-length" | "x-amz-trailer" => Verdict::kept_if(has_body),
            LEGAL_HOLD if self.stores_headers => Verdict::Kept,
            _ if always_holds(name, value) => Verdict::PassedOver,
            _ if self.headers.contains(&name)
                || encryption::request::is_taken_by(self.name, name)
                || (has_body && Algorithm::carried_by(name).is_some())
                || (self.stores_headers && name.starts_with(USER_PREFIX))
                || (self.input == Input::Source && SOURCE_HEADERS.contains(&name)) =>
            {
                Verdict::Kept
            }
            _ if self.would_act_on(name) || is_binding(name) => Verdict::Refused,
            _ => Verdict::PassedOver,
        }
    }

    /// Whether the sender of a header that is not taken would expect this operation to act on it.
    fn would_act_on(&self, header: &str) -> bool {
        // What a form is to store belongs in its fields, where its policy covers it.
        let makes_object = self.stores_headers || self.input == Input::Form;
        match header {
            "x-amz-acl"
            | "x-amz-storage-class"
            | "x-amz-tagging"
            | "x-amz-website-redirect-location" => makes_object,
            "x-amz-bucket-namespace" => self.name == "CreateBucket",
            _ if header.starts_with("x-amz-grant-") => {
                makes_object || self.headers.contains(&"x-amz-acl")
            }
            _ => makes_object && header.starts_with(USER_PREFIX),
        }
    }
}

/// Whether a header asks for what is so in every bucket. All keys belong to one account.
fn always_holds(header: &str, value: &[u8]) -> bool {
    let is_any =
        |texts: &[&str]| texts.iter().any(|text| value.eq_ignore_ascii_case(text.as_bytes()));
    match header {
        "x-amz-acl" => value.is_empty(),
        "x-amz-storage-class" => is_any(&["", "STANDARD"]),
        "x-amz-bucket-namespace" => is_any(&["global"]),
        "x-amz-transition-default-minimum-object-size" => is_any(&[lifecycle::TRANSITION_MINIMUM]),
        BYPASS => !is_any(&["true"]),
        LEGAL_HOLD => is_any(&["OFF"]),
        "x-amz-bucket-object-lock-enabled" | "x-amz-server-side-encryption-bucket-key-enabled" => {
            is_any(&["false"])
        }
        "x-amz-object-ownership" => is_any(&["BucketOwnerPreferred", "ObjectWriter"]),
        "x-amz-expected-bucket-owner" | "x-amz-source-expected-bucket-owner" => {
            is_any(&[text::ACCOUNT])
        }
        _ => false,
    }
}

fn is_binding(header: &str) -> bool {
    !is_extension(header)
        || (!header.starts_with(USER_PREFIX) && BINDING_WORDS.iter().any(|it| header.contains(it)))
}

fn is_condition(name: &str) -> bool {
    name.get(..3).is_some_and(|start| start.eq_ignore_ascii_case("if-"))
}

/// Whether it would name a version, an upload or a part, but for the case of its letters.
fn narrows_in_another_case(parameter: &str) -> bool {
    ["partNumber", "uploadId", "versionId"].iter().any(|it| it.eq_ignore_ascii_case(parameter))
}

fn is_cursor(parameter: &str) -> bool {
    parameter.to_ascii_lowercase().ends_with("marker")
        || ["continuation-token", "start-after"].contains(&parameter)
}

/// Whether any request may be affected by a parameter.
pub fn has_meaning(parameter: &str) -> bool {
    [sigv2::KEY, sigv2::EXPIRES, sigv2::SIGNATURE].contains(&parameter)
        || is_header(parameter)
        || (selected_on(parameter).next().is_some() && parameter != unbuilt::EVENTS)
        || OPERATIONS.iter().any(|operation| operation.parameters.contains(&parameter))
}

/// Whether such a header is read as a single text.
fn has_one_value(header: &str) -> bool {
    !header.starts_with(USER_PREFIX)
        && !matches!(header, "range" | "x-amz-object-attributes" | "x-amz-tagging")
}

/// `s3s` takes an empty header for none, and reads only the leading digits of a number.
fn is_readable(header: &str, value: &[u8]) -> bool {
    let Some(value) = str::from_utf8(value).ok().filter(|text| text.is_ascii()) else {
        return false;
    };
    match header {
        // HTTP has a server ignore a bad one, which only costs its sender a download.
        "if-modified-since" => true,
        "x-amz-mp-object-size" => value.parse::<i64>().is_ok(),
        _ if header.ends_with("modified-since") => text::date(value).is_some(),
        _ => !(is_extension(header) && value.is_empty()),
    }
}

/// Those can change what a request does, but for one that CloudFront adds after the signing.
pub fn must_be_signed(header: &str) -> bool {
    is_extension(header) && header != "x-amz-cf-id"
}
