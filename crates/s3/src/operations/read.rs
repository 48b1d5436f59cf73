//! Gets and heads.

use std::sync::Arc;

use cairn_cluster::{ByteRange, ObjectLock, Read};
use cairn_map::Right;
use cairn_port::{Charge, Connection};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use hyper::header::{self, HeaderValue};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, StatusCode, Uri};
use s3s::dto::Range;
use s3s::header::{
    X_AMZ_CHECKSUM_MODE, X_AMZ_CHECKSUM_TYPE, X_AMZ_MP_PARTS_COUNT, X_AMZ_TAGGING_COUNT,
};
use s3s::{S3Error, S3Result, s3_error};

use super::conditions::{self, Verdict};
use super::direct::ObjectRequest;
use super::lifecycle::add_expiration;
use super::uploads::part_number;
use super::versioning::{Place, add_id, id_of_read};
use super::{Operations, allows_stale};
use crate::checksum::Checksum;
use crate::encryption::request::announce;
use crate::encryption::{Asked, Object};
use crate::error::unlisted;
use crate::metadata::{ObjectRecord, Record, STANDARD_HEADERS};
use crate::parts::Part;
use crate::{object_lock, text};

/// What S3 gives an object that was put without a content type.
const DEFAULT_CONTENT_TYPE: HeaderValue = HeaderValue::from_static("binary/octet-stream");

/// The most that a get holds: two windows that are read ahead, the one being sent, and the one
/// before it, which stays whole for as long as its last piece waits in the connection's buffer.
const HELD_BYTES: u64 = 4 << 20;

/// It takes two, unless the object is replaced between them by one with other parts.
const MAX_PART_OPENINGS: usize = 8;

impl Operations {
    pub(super) async fn get_object(
        &self,
        request: ObjectRequest<'_>,
        connection: &Arc<Connection>,
    ) -> S3Result<(HeaderMap, s3s::Body)> {
        let (headers, object, charge) = match request.parameter("partNumber") {
            Some(number) => Box::pin(self.read_part(&request, &number, connection)).await?,
            None => self.read_range(&request, connection).await?,
        };
        Ok((headers, self.send(&request, object, charge, connection).await?))
    }

    async fn read_range(
        &self,
        request: &ObjectRequest<'_>,
        connection: &Arc<Connection>,
    ) -> S3Result<(HeaderMap, Object, Charge)> {
        let headers = &request.parts.headers;
        let mut range = range_in(headers);
        loop {
            let (object, charge) = self.open_to_send(request, to_read(range), connection).await?;
            if range.is_none() || conditions::range_stands(headers, &object.info.attributes) {
                return Ok((self.describe(&object, range, request)?, object, charge));
            }
            range = None;
        }
    }

    async fn open_to_send(
        &self,
        request: &ObjectRequest<'_>,
        range: ByteRange,
        connection: &Arc<Connection>,
    ) -> S3Result<(Object, Charge)> {
        let (place, headers) = (request.place()?, &request.parts.headers);
        let open = |range| self.open(place, range, headers).map_ok(|it| (it, ()));
        let ((object, ()), charge) = open_charged(connection, range, 0, open).await?;
        Ok((object, charge))
    }

    pub(super) async fn head_object(
        &self,
        request: ObjectRequest<'_>,
        connection: &Arc<Connection>,
    ) -> S3Result<HeaderMap> {
        if let Some(number) = request.parameter("partNumber") {
            return Ok(Box::pin(self.read_part(&request, &number, connection)).await?.0);
        }
        let headers = &request.parts.headers;
        let object = self.open(request.place()?, ByteRange::Nothing, headers).await?;
        let range = range_in(headers)
            .filter(|_| conditions::range_stands(headers, &object.info.attributes));
        self.describe(&object, range, &request)
    }

    /// A get or a head of one part. Where it lies is known only once the object has been opened.
    async fn read_part(
        &self,
        request: &ObjectRequest<'_>,
        number: &str,
        connection: &Arc<Connection>,
    ) -> S3Result<(HeaderMap, Object, Charge)> {
        let Parts { method, headers, .. } = request.parts;
        let number = part_number(number.parse().unwrap_or(0))?;
        if headers.contains_key(header::RANGE) {
            return Err(s3_error!(InvalidRequest, "ask for a range or a part, not both"));
        }
        let mut opened = ByteRange::Nothing;
        for _ in 0..MAX_PART_OPENINGS {
            let (object, charge) = self.open_to_send(request, opened, connection).await?;
            let Part { span, checksum } = find_part(&object, number)?;
            // HTTP has no way to write a range of no bytes.
            let range = span
                .clone()
                .next_back()
                .map(|last| Range::Int { first: span.start, last: Some(last) });
            let wanted = if range.is_some() && method == Method::GET {
                to_read(range)
            } else {
                ByteRange::Nothing
            };
            if wanted != opened {
                opened = wanted;
                continue;
            }
            let mut answer = self.describe(&object, range, request)?;
            answer.insert(header::CONTENT_LENGTH, (span.end - span.start).into());
            Checksum::remove_from(&mut answer);
            if let Some(checksum) = checksum.filter(|_| wants_checksum(headers)) {
                checksum.add_to(&mut answer);
                // The type is that of the object's checksum.
                if let Some(whole) = ObjectRecord::decode(&object.metadata)?.checksum {
                    let coverage = HeaderValue::from_static(whole.coverage().name());
                    answer.insert(X_AMZ_CHECKSUM_TYPE, coverage);
                }
            }
            if let count @ 1.. = object.info.attributes.parts {
                answer.insert(X_AMZ_MP_PARTS_COUNT, count.into());
            }
            return Ok((answer, object, charge));
        }
        Err(s3_error!(SlowDown, "the object keeps changing; try again"))
    }

    /// The headers of the answer. A version that is asked for by its id may not be current, so nothing
    /// is said of when it expires.
    fn describe(
        &self,
        object: &Object,
        range: Option<Range>,
        request: &ObjectRequest<'_>,
    ) -> S3Result<HeaderMap> {
        let mut headers = headers_of(object, range, request)?;
        self.add_replication_status(&mut headers, object, request);
        let tags = || {
            ObjectRecord::decode_with_tags(&object.metadata)
                .ok()?
                .1
                .filter(|_| !object.has_outdated_tags)
        };
        let expiration = self.expiration(request.permit.bucket(), &request.key, &object.info, tags);
        add_expiration(
            &mut headers,
            expiration.filter(|_| request.parameter("versionId").is_none()),
        );
        Ok(headers)
    }

    /// Reads an object, as freshly as `headers` ask.
    pub(super) async fn open(
        &self,
        place: Place<'_>,
        range: ByteRange,
        headers: &HeaderMap,
    ) -> S3Result<Object> {
        let possibly_stale = allows_stale(headers)?;
        let get = |range| {
            let read = Read { range, possibly_stale };
            self.read_version(place, move |address| {
                self.coordinator
                    .registers
                    .get_ignoring_tags(place.bucket, address, read)
                    .map_ok(|it| (it, ()))
            })
        };
        Ok(Object::open(place.bucket, range, get).await?.0)
    }

    async fn send(
        &self,
        request: &ObjectRequest<'_>,
        object: Object,
        charge: Charge,
        connection: &Arc<Connection>,
    ) -> S3Result<s3s::Body> {
        let size_bytes = object.range.end - object.range.start;
        let mut body = object.content(&self.keys, &Asked::of_read(&request.parts.headers)?).await?;
        // Waiting for this lets a failure be an error with a reason, rather than a broken connection.
        let first = body.next().await?.unwrap_or_default();
        let sent_bytes = &self.metrics.sent_bytes;
        if first.len() as u64 == size_bytes {
            sent_bytes.inc_by(size_bytes);
            return Ok(first.into());
        }
        let (sent_bytes, charge) = (sent_bytes.clone(), Arc::new(charge));
        let (cut_gets, client) = (self.cut_gets.clone(), connection.clone());
        let path = request.parts.uri.path().to_owned();
        let rest = body.into_stream().inspect_err(move |error| {
            let reason = error.message().unwrap_or_default();
            cut_gets.report(format_args!("{client} ({path}: {reason})"));
        });
        let frames = stream::iter([Ok(first)]).chain(rest).map_ok(move |piece| {
            sent_bytes.inc_by(piece.len() as u64);
            Frame::data(charge.clone().attach(piece))
        });
        Ok(s3s::Body::http_body_unsync(StreamBody::new(frames)))
    }
}

/// Has `open` open `range` of an object, and charges for reading it and for holding up to
/// `passed_on_bytes` of it elsewhere.
pub async fn open_charged<T, F>(
    connection: &Arc<Connection>,
    range: ByteRange,
    passed_on_bytes: u64,
    open: impl Fn(ByteRange) -> F,
) -> S3Result<((Object, T), Charge)>
where
    F: Future<Output = S3Result<(Object, T)>>,
{
    let open = |most_bytes| {
        open(shortened(range, most_bytes)).map_ok(move |opened| {
            let span = range.clip(opened.0.info.content_bytes());
            let bytes = span.end - span.start;
            let held_bytes = bytes.min(HELD_BYTES) + bytes.min(passed_on_bytes);
            ((opened.0.range == span).then_some(opened), held_bytes)
        })
    };
    Charge::for_reading(connection, open).await
}

/// A range that has `most_bytes` at most, and is the same in any object where `range` has no more.
fn shortened(range: ByteRange, most_bytes: u64) -> ByteRange {
    let end = |first: u64| first.saturating_add(most_bytes - 1);
    match range {
        _ if most_bytes == u64::MAX => range,
        _ if most_bytes == 0 => ByteRange::Nothing,
        ByteRange::Nothing => range,
        ByteRange::From(first) => ByteRange::Between(first, end(first)),
        ByteRange::Between(first, last) => ByteRange::Between(first, last.min(end(first))),
        ByteRange::Last(count) => ByteRange::Last(count.min(most_bytes)),
    }
}

/// An object that was put in one piece is its own first part.
fn find_part(object: &Object, number: u16) -> S3Result<Part> {
    let (record, annex) = ObjectRecord::decode_with_annex(&object.metadata)?;
    let found = match object.info.attributes.parts {
        0 => (number == 1)
            .then_some(Part { span: 0..object.info.content_bytes(), checksum: record.checksum }),
        count => annex.layout.parts(count)?.nth(usize::from(number) - 1),
    };
    let message = "the object has fewer parts";
    found.ok_or_else(|| unlisted(StatusCode::RANGE_NOT_SATISFIABLE, "InvalidPartNumber", message))
}

fn wants_checksum(request: &HeaderMap) -> bool {
    request.get(X_AMZ_CHECKSUM_MODE).is_some_and(|mode| mode == "ENABLED")
}

/// HTTP lets a server ignore several ranges or a malformed one, and S3 does. The status then says
/// that the answer is the whole object.
fn range_in(headers: &HeaderMap) -> Option<Range> {
    let mut values = headers.get_all(header::RANGE).iter();
    let sole = values.next().filter(|_| values.next().is_none())?;
    Range::parse(sole.to_str().ok()?).ok()
}

fn to_read(range: Option<Range>) -> ByteRange {
    match range {
        None => ByteRange::ALL,
        Some(Range::Int { first, last: None }) => ByteRange::From(first),
        Some(Range::Int { first, last: Some(last) }) => ByteRange::Between(first, last),
        Some(Range::Suffix { length }) => ByteRange::Last(length),
    }
}

/// The headers of the answer to a get or a head, unless its conditions or its range rule one out.
fn headers_of(
    object: &Object,
    range: Option<Range>,
    ObjectRequest { permit, parts, .. }: &ObjectRequest<'_>,
) -> S3Result<HeaderMap> {
    let Parts { headers: request, uri, .. } = parts;
    let (size_bytes, attributes) = (object.info.content_bytes(), &object.info.attributes);
    Asked::of_read(request)?.open(object.envelope())?;
    let (record, tags) = ObjectRecord::decode_with_tags(&object.metadata)?;
    let mut headers = HeaderMap::with_capacity(12);
    headers.insert(header::ETAG, text::etag_header(attributes));
    headers.insert(header::LAST_MODIFIED, text::http_date(attributes.modified_ms));
    headers.insert(header::ACCEPT_RANGES, HeaderValue::from_static("bytes"));
    headers.insert(header::CONTENT_TYPE, DEFAULT_CONTENT_TYPE);
    add_id(&mut headers, id_of_read(permit.bucket(), object.info.version_id));
    record.headers.add_to(&mut headers)?;
    announce(object.envelope(), request, &mut headers);
    override_from(uri, &mut headers)?;

    match conditions::ON_READ.judge(request, attributes)? {
        Verdict::Met => {}
        Verdict::Failed => return Err(s3_error!(PreconditionFailed, "the object has changed")),
        Verdict::NotModified => return Err(with_headers(s3_error!(NotModified), headers)),
    }
    if let Some(tags) =
        tags.filter(|_| !object.has_outdated_tags && permit.may_also("GetObjectTagging"))
    {
        headers.insert(X_AMZ_TAGGING_COUNT, tags.count().into());
    }
    let lock = object.info.lock();
    if lock != ObjectLock::default() && permit.is_granted(permit.bucket(), Right::Read) {
        let retention = lock.retention.filter(|_| permit.may_also("GetObjectRetention"));
        let legal_hold = lock.legal_hold.filter(|_| permit.may_also("GetObjectLegalHold"));
        object_lock::add_to(&mut headers, ObjectLock { retention, legal_hold });
    }
    let span = to_read(range).clip(size_bytes);
    headers.insert(header::CONTENT_LENGTH, (span.end - span.start).into());
    if range.is_none() {
        if let Some(checksum) = record.checksum.filter(|_| wants_checksum(request)) {
            checksum.add_to(&mut headers);
        }
    } else if span.is_empty() {
        let error = s3_error!(InvalidRange, "the object has only {size_bytes} bytes");
        let extent = text::header_value(format!("bytes */{size_bytes}"));
        return Err(with_headers(error, HeaderMap::from_iter([(header::CONTENT_RANGE, extent)])));
    } else {
        let extent = format!("bytes {}-{}/{size_bytes}", span.start, span.end - 1);
        headers.insert(header::CONTENT_RANGE, text::header_value(extent));
    }
    Ok(headers)
}

/// Applies `response-content-type` and the like.
fn override_from(uri: &Uri, headers: &mut HeaderMap) -> S3Result<()> {
    for (parameter, value) in form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()) {
        let wanted = parameter.strip_prefix("response-");
        if let Some(name) = STANDARD_HEADERS.into_iter().find(|name| wanted == Some(name.as_str()))
        {
            let invalid = |_| s3_error!(InvalidArgument, "{parameter} has a control character");
            headers.insert(name, HeaderValue::from_bytes(value.as_bytes()).map_err(invalid)?);
        }
    }
    Ok(())
}

fn with_headers(mut error: S3Error, headers: HeaderMap) -> S3Error {
    error.set_headers(headers);
    error
}
