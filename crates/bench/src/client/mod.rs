//! A lean S3 client for the objects of one [`Namespace`]. It checks every byte that it reads, and
//! never retries, so that each request is one operation in a history.

mod bucket;
mod failure;
mod http;
mod read;
mod sign;
mod versions;
mod write;

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use sha2::{Digest, Sha256};
use time::OffsetDateTime;

pub use failure::{Cause, Failure, outcome};
pub use http::{Stream, connect};
pub use read::Seen;
pub use sign::{Signer, escape};
pub use versions::Listed;
pub use write::Upload;

use crate::object::Namespace;
use crate::target::Target;
use http::{Connection, Head, Payload};
use sign::{EMPTY_PAYLOAD, Signed, UNSIGNED_PAYLOAD};

/// A connection that has been idle for this long is replaced, before a server would close it under
/// a request.
const LONGEST_IDLE: Duration = Duration::from_secs(4);

/// What all the clients of a run share.
pub struct Setup {
    pub target: Target,
    pub namespace: Namespace,
    /// How long a request may make no progress.
    pub timeout: Duration,
    /// Whether signatures cover the bodies of puts.
    pub sign_payloads: bool,
    /// Whether any answer has named a version.
    pub has_versions: AtomicBool,
}

/// Sends one request at a time to one node.
pub struct Client {
    setup: Arc<Setup>,
    node: usize,
    signer: Signer,
    connection: Option<Connection>,
    last_used: Instant,
    path: String,
    head: Vec<u8>,
    /// Whether it notes `etag`, which costs each read an allocation.
    keeps_etags: bool,
    etag: Option<String>,
    version_id: Option<String>,
}

struct Request<'a> {
    method: &'static str,
    /// `None` for the bucket itself.
    key: Option<u64>,
    /// In place of `key`, a name that a listing gave.
    name: Option<&'a str>,
    query: &'a str,
    range: Option<Range<u64>>,
    payload: Payload<'a>,
}

impl Request<'_> {
    fn new(method: &'static str, key: Option<u64>) -> Self {
        Self { method, key, name: None, query: "", range: None, payload: Payload::NONE }
    }
}

impl Client {
    /// A client of the target's node with this index. It connects when it is first used.
    pub fn new(setup: &Arc<Setup>, node: usize) -> Self {
        Self {
            setup: Arc::clone(setup),
            node,
            signer: Signer::new(setup.target.credentials.clone()),
            connection: None,
            last_used: Instant::now(),
            path: String::new(),
            head: Vec::new(),
            keeps_etags: false,
            etag: None,
            version_id: None,
        }
    }

    /// The same, for those who ask for [`Self::etag`].
    pub fn keeping_etags(setup: &Arc<Setup>, node: usize) -> Self {
        Self { keeps_etags: true, ..Self::new(setup, node) }
    }

    /// The ETag that the last answer gave its object, without quotation marks.
    pub fn etag(&self) -> Option<&str> {
        self.etag.as_deref().map(unquoted)
    }

    /// The version that the last answer named.
    pub fn version_id(&self) -> Option<&str> {
        self.version_id.as_deref()
    }

    pub fn node(&self) -> usize {
        self.node
    }

    pub fn node_name(&self) -> &str {
        &self.setup.target.nodes[self.node].name
    }

    /// Makes a request and reads the head of its answer. Any status but success is a failure.
    async fn exchange(&mut self, request: Request<'_>) -> Result<(Head, &mut Connection), Failure> {
        self.write_head(&request);
        let now = Instant::now();
        let idle = now - std::mem::replace(&mut self.last_used, now);
        let connection = match self.connection.take() {
            Some(connection) if connection.is_reusable() && idle < LONGEST_IDLE => connection,
            _ => {
                let open =
                    Connection::open(&self.setup.target.nodes[self.node], self.setup.timeout);
                Box::pin(open).await.map_err(Failure::unsent)?
            }
        };
        let connection = self.connection.insert(connection);

        // A server that refuses an upload may say why and hang up without reading it.
        let sent = match connection.send(&self.head, &request.payload).await {
            Ok(()) => true,
            Err(Cause::Lost) => false,
            Err(cause) => return Err(Failure::unsent(cause)),
        };
        let fail = |cause| Failure { cause, sent };
        let keep_etag = self.keeps_etags || request.method == "PUT" && !request.query.is_empty();
        let mut head = connection.receive(request.method, keep_etag).await.map_err(fail)?;
        self.etag.clone_from(&head.etag);
        self.version_id = head.version_id.take();
        if self.version_id.is_some() && !self.setup.has_versions.load(Relaxed) {
            self.setup.has_versions.store(true, Relaxed);
        }
        if !(200..300).contains(&head.status) {
            let body = connection.collect().await.unwrap_or_default();
            return Err(fail(refusal(head.status, &String::from_utf8_lossy(&body))));
        }
        Ok((head, connection))
    }

    /// Makes a request whose answer is empty or a small document.
    async fn call(&mut self, request: Request<'_>) -> Result<(Head, String), Failure> {
        let (head, connection) = self.exchange(request).await?;
        let body = String::from_utf8(connection.collect().await?);
        Ok((head, body.map_err(|_| Cause::Malformed("a document that is not UTF-8"))?))
    }

    fn write_head(&mut self, request: &Request) {
        let Setup { target, namespace, sign_payloads, .. } = &*self.setup;
        self.path.clear();
        self.path.extend(["/", &target.bucket]);
        if let Some(key) = request.key {
            self.path.push('/');
            namespace.write_name(key, &mut self.path);
        } else if let Some(name) = request.name {
            self.path.extend(["/", name]);
        }
        let hash;
        let payload_hash = match &request.payload {
            Payload::Text("") => EMPTY_PAYLOAD,
            Payload::Object(..) if !sign_payloads => UNSIGNED_PAYLOAD,
            payload => {
                hash = hex::encode(digest::<Sha256>(payload));
                &hash
            }
        };
        let Request { method, query, .. } = *request;
        let host = &target.nodes[self.node].authority;
        let signed = Signed { method, path: &self.path, query, host, payload_hash };
        let head = &mut self.head;
        head.clear();
        self.signer.write_head(&signed, OffsetDateTime::now_utc(), head);
        if matches!(method, "PUT" | "POST") {
            let _infallible = write!(head, "content-length: {}\r\n", request.payload.size_bytes());
        }
        if let Some(range) = &request.range {
            let _infallible = write!(head, "range: bytes={}-{}\r\n", range.start, range.end - 1);
        }
        head.extend_from_slice(b"\r\n");
    }
}

fn digest<D: Digest>(payload: &Payload) -> Vec<u8> {
    let (mut hasher, mut piece) = (D::new(), [0; 4096]);
    for offset in (0..payload.size_bytes()).step_by(piece.len()) {
        let length = payload.read_at(offset, &mut piece);
        hasher.update(&piece[..length]);
    }
    hasher.finalize().to_vec()
}

fn refusal(status: u16, document: &str) -> Cause {
    Cause::Status { status, code: element(document, "Code").unwrap_or_default().to_owned() }
}

/// The text of the first element with this name.
fn element<'a>(document: &'a str, name: &str) -> Option<&'a str> {
    let (_, rest) = document.split_once(&format!("<{name}>"))?;
    Some(rest.split_once('<')?.0)
}

fn unquoted(etag: &str) -> &str {
    let marks = ["\"", "&quot;", "&#34;"];
    marks.iter().fold(etag, |it, mark| it.trim_start_matches(mark).trim_end_matches(mark))
}
