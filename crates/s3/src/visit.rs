//! What is learned of a request while it is answered, and the record that is made of that.
//!
//! **Invariant:** a record has no signature, token or key, from the query or from any header.

use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use cairn_store::LatencyLimits;
use cairn_traffic::{Record, Speed, now};
use hyper::header::{CONTENT_LENGTH, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, Request, StatusCode, Uri};
use percent_encoding::percent_decode_str;
use s3s::HttpResponse;
use s3s::header::{
    X_AMZ_COPY_SOURCE, X_AMZ_COPY_SOURCE_VERSION_ID, X_AMZ_DELETE_MARKER, X_AMZ_VERSION_ID,
};

use crate::guard::Signer;
use crate::text;

/// The longest name, percent-encoded, and its bucket.
const MAX_PATH_BYTES: usize = 3200;
const MAX_WORD_BYTES: usize = 128;
/// The latency limit of puts is for those up to this size.
const TIMED_PUT_BYTES: u64 = 1 << 20;

pub struct Visit {
    method: Method,
    pub uri: Uri,
    request_bytes: Option<u64>,
    client: IpAddr,
    /// If its host names one.
    pub host_bucket: Option<String>,
    pub operation: Option<&'static str>,
    pub signer: Option<Signer>,
    source: Option<HeaderValue>,
    batch: Option<Batch>,
    /// S3's code for it.
    pub error: Option<String>,
    pub began_at: Duration,
    pub admitted_at: Option<Duration>,
    /// When it had its turn and its memory.
    pub begun_at: Option<Duration>,
    /// When the last byte of its body came.
    pub received_at: Duration,
}

/// Where DeleteObjects leaves what became of each entry. It goes in the request's extensions.
#[derive(Clone, Default)]
pub struct Batch(pub Arc<OnceLock<Vec<Deletion>>>);

/// One entry of a [`Batch`].
pub struct Deletion {
    pub object: String,
    pub version_id: Option<String>,
    /// The delete marker that it has added or removed, or else the error's status and code.
    pub outcome: Result<Option<String>, (StatusCode, String)>,
}

impl Visit {
    pub fn of(request: &Request<impl hyper::body::Body>, client: IpAddr) -> Self {
        Self {
            method: request.method().clone(),
            uri: request.uri().clone(),
            request_bytes: request.body().size_hint().exact(),
            client,
            host_bucket: None,
            operation: None,
            signer: None,
            source: None,
            batch: None,
            error: None,
            began_at: now(),
            admitted_at: None,
            begun_at: None,
            received_at: Duration::ZERO,
        }
    }

    /// Notes what the guard has made of it. Only now is a form's key known.
    pub fn admit(&mut self, parts: &mut Parts) {
        self.admitted_at = Some(now());
        self.source = parts.headers.get(X_AMZ_COPY_SOURCE).cloned();
        match self.operation {
            Some("PostObject") => (self.uri, self.host_bucket) = (parts.uri.clone(), None),
            Some("DeleteObjects") => {
                drop(parts.extensions.insert(self.batch.insert(Batch::default()).clone()))
            }
            _ => {}
        }
    }

    /// How long the cluster has worked on it by `now`, and whether that is too long.
    pub fn speed(&self, limits: LatencyLimits, now: Duration) -> (Speed, Duration) {
        let Some(begun_at) = self.begun_at else { return (Speed::Untimed, Duration::ZERO) };
        let worked = now.saturating_sub(begun_at.max(self.received_at));
        let limit = match self.operation {
            Some("GetObject" | "HeadObject") => limits.get,
            Some("PutObject") if self.request_bytes.is_some_and(|it| it <= TIMED_PUT_BYTES) => {
                limits.put
            }
            _ => return (Speed::Untimed, worked),
        };
        let is_slow = worked > limit || self.error.as_deref() == Some("SlowDown");
        (if is_slow { Speed::Slow } else { Speed::Quick }, worked)
    }

    pub fn record(&self, request_id: &str, response: &HttpResponse, now: Duration) -> Record {
        let path = cut(self.uri.path().strip_prefix('/').unwrap_or_default(), MAX_PATH_BYTES);
        let (bucket, object) = match &self.host_bucket {
            Some(bucket) => (bucket.as_str(), path),
            None => path.split_once('/').unwrap_or((path, "")),
        };
        let header = |name| text::header(response.headers(), name).map(String::from);
        let asked_id = version_id_in(self.uri.query().unwrap_or_default());
        let adds_marker = self.method == Method::DELETE
            && asked_id.is_none()
            && response.headers().contains_key(X_AMZ_DELETE_MARKER);
        let source = self.source.as_ref().and_then(|it| it.to_str().ok());
        let source = source.map(|it| it.split_once('?').unwrap_or((it, "")));
        let announced = header(CONTENT_LENGTH).and_then(|it| it.parse().ok());
        let in_hand = || response.body().bytes().map(|it| it.len() as u64);
        let admitted_at = self.admitted_at.unwrap_or(now);
        let begun_at = self.begun_at.unwrap_or(now);
        let ms = |from: Duration, to: Duration| to.saturating_sub(from).as_micros() as f64 / 1000.0;
        Record {
            time: humantime::format_rfc3339_millis(SystemTime::now()).to_string(),
            request_id: request_id.into(),
            client: Some(self.client),
            key: self.signer.as_ref().map(|it| it.key.id.clone()),
            session: self.signer.as_ref().and_then(Signer::session_name).map(String::from),
            admin_token: None,
            method: cut(self.method.as_str(), 16).into(),
            operation: self.operation.map(String::from),
            bucket: bucket.into(),
            object: decoded(object),
            version_id: asked_id.or(header(X_AMZ_VERSION_ID).filter(|_| !adds_marker)),
            source: source.map(|(path, _)| decoded(path.strip_prefix('/').unwrap_or(path))),
            source_version_id: header(X_AMZ_COPY_SOURCE_VERSION_ID)
                .or_else(|| version_id_in(source?.1)),
            added_marker: header(X_AMZ_VERSION_ID).filter(|_| adds_marker),
            status: response.status().as_u16(),
            error: self.error.clone(),
            request_bytes: self.request_bytes,
            response_bytes: if self.method == Method::HEAD {
                Some(0)
            } else {
                announced.or_else(in_hand)
            },
            ms: ms(self.began_at, now),
            check_ms: ms(self.began_at, admitted_at),
            wait_ms: ms(admitted_at, begun_at),
            receive_ms: ms(begun_at, self.received_at),
        }
    }

    /// One record for each entry of a batch of deletes, given that of the `whole` request.
    pub fn entries<'a>(&'a self, whole: &'a Record) -> impl Iterator<Item = Record> + 'a {
        self.batch.iter().filter_map(|it| it.0.get()).flatten().map(|entry| {
            let (marker, failure) = (entry.outcome.as_ref().ok(), entry.outcome.as_ref().err());
            Record {
                operation: Some("DeleteObjects.Entry".into()),
                object: cut(&entry.object, MAX_PATH_BYTES).into(),
                version_id: entry.version_id.as_ref().map(|it| cut(it, MAX_WORD_BYTES).into()),
                added_marker: marker.cloned().flatten().filter(|_| entry.version_id.is_none()),
                status: failure.map_or(StatusCode::NO_CONTENT, |it| it.0).as_u16(),
                error: failure.map(|it| it.1.clone()),
                request_bytes: None,
                response_bytes: None,
                ..whole.clone()
            }
        })
    }
}

fn version_id_in(query: &str) -> Option<String> {
    let found = form_urlencoded::parse(query.as_bytes()).find(|(name, _)| name == "versionId");
    found.map(|(_, id)| cut(&id, MAX_WORD_BYTES).into())
}

fn decoded(path: &str) -> String {
    percent_decode_str(cut(path, MAX_PATH_BYTES)).decode_utf8_lossy().into()
}

fn cut(text: &str, bytes: usize) -> &str {
    &text[..text.floor_char_boundary(bytes)]
}
