//! Signed requests to one bucket, spread over its store's endpoints. No redirect is followed, and no proxy used.

mod settings;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use cairn_bench::{Credentials, Node, Signer, escape};
use futures::{Stream, TryStreamExt, stream};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{HOST, HeaderValue};
use hyper::{HeaderMap, Method, Response};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;

use crate::error::{Error, Result, Side};
use crate::headers::{text, version_id};
use crate::xml::Element;
pub use settings::Settings;

/// A listing of 1,000 keys that are all escaped takes 4 MiB.
const MAX_DOCUMENT_BYTES: usize = 16 << 20;
/// 2 KiB of metadata can be hundreds of headers.
const MAX_HEADERS: usize = 1100;
/// An endpoint that cannot be reached is passed over for this long.
const AVOID_FOR: Duration = Duration::from_secs(10);

pub type Body = UnsyncBoxBody<Bytes, Error>;

/// Where a store is, and the key for it.
#[derive(Clone)]
pub struct Store {
    /// Its endpoints.
    pub nodes: Vec<Node>,
    /// The key.
    pub credentials: Credentials,
    /// Only for temporary credentials.
    pub session_token: Option<HeaderValue>,
}

pub struct Bucket {
    pub name: String,
    pub side: Side,
    /// As they were when the run began.
    pub settings: Settings,
    endpoints: Vec<Endpoint>,
    turn: AtomicUsize,
    signer: Mutex<Signer>,
    session_token: Option<HeaderValue>,
    /// How long a request may make no progress.
    stall: Duration,
}

struct Endpoint {
    node: Node,
    idle: Arc<Mutex<Vec<SendRequest<Body>>>>,
    avoided_until: Mutex<Instant>,
}

#[derive(Default)]
pub struct Request {
    method: Method,
    /// What follows the bucket's name. `None` for the store itself.
    path: Option<String>,
    query: Vec<(&'static str, String)>,
    headers: HeaderMap,
    body: Body,
}

impl Request {
    /// An empty key names the bucket.
    pub fn new(method: Method, key: &str) -> Self {
        let segments = key.split('/').filter(|_| !key.is_empty());
        let path = Some(segments.flat_map(|segment| ["/".into(), escape(segment)]).collect());
        Self { method, path, ..Self::default() }
    }

    pub fn query(mut self, name: &'static str, value: &str) -> Self {
        self.query.push((name, escape(value)));
        self
    }

    pub fn version(self, id: Option<&str>) -> Self {
        id.into_iter().fold(self, |request, id| request.query("versionId", id))
    }

    pub fn headers(mut self, headers: HeaderMap) -> Self {
        self.headers.extend(headers);
        self
    }

    pub fn header(mut self, name: &'static str, value: impl ToString) -> Result<Self> {
        let value = value.to_string().try_into();
        let value = value.map_err(|_| Error::Object(format!("its {name} cannot be sent")))?;
        self.headers.insert(name, value);
        Ok(self)
    }

    pub fn body(self, body: Body, size_bytes: u64) -> Result<Self> {
        Self { body, ..self }.header("content-length", size_bytes)
    }

    pub fn bytes(self, bytes: impl Into<Bytes>) -> Result<Self> {
        let bytes = bytes.into();
        let size_bytes = bytes.len() as u64;
        self.body(Full::new(bytes).map_err(|never| match never {}).boxed_unsync(), size_bytes)
    }

    pub fn md5(self, md5: [u8; 16]) -> Result<Self> {
        self.header("content-md5", base64_simd::STANDARD.encode_to_string(md5))
    }

    pub fn xml(self, document: String) -> Result<Self> {
        self.md5(fast_md5::digest(document.as_bytes()))?.bytes(document)
    }
}

impl Bucket {
    pub fn new(side: Side, store: Store, name: &str, stall: Duration) -> Self {
        let endpoint =
            |node| Endpoint { node, idle: Arc::default(), avoided_until: Instant::now().into() };
        Self {
            name: name.into(),
            side,
            settings: Settings::default(),
            endpoints: store.nodes.into_iter().map(endpoint).collect(),
            turn: AtomicUsize::new(0),
            signer: Signer::new(store.credentials).into(),
            session_token: store.session_token,
            stall,
        }
    }

    /// How a request names a version. A store without versioning may know no ids.
    pub fn id<'a>(&self, id: &'a str) -> Option<&'a str> {
        self.settings.has_versions().then_some(id)
    }

    pub fn hosts(&self) -> impl Iterator<Item = &str> {
        self.endpoints.iter().map(|endpoint| endpoint.node.authority.as_str())
    }

    /// Makes one attempt, and gives the head of any answer.
    pub async fn exchange(&self, request: Request) -> Result<Response<Incoming>> {
        let Request { method, path, mut query, mut headers, body } = request;
        let endpoint = self.next_endpoint();
        let mut url = path.map_or("/".into(), |path| format!("/{}{path}", escape(&self.name)));
        query.sort();
        for (index, (name, value)) in query.iter().enumerate() {
            url.extend([if index == 0 { "?" } else { "&" }, name, "=", value]);
        }
        if let Some(token) = &self.session_token {
            headers.insert("x-amz-security-token", token.clone());
        }
        let has_moved = Arc::new(AtomicBool::new(false));
        let moves = has_moved.clone();
        let body = body.map_frame(move |frame| {
            moves.store(true, Relaxed);
            frame
        });
        let build = || {
            let mut request =
                hyper::Request::builder().method(method).uri(url).body(body.boxed_unsync())?;
            headers.insert(HOST, endpoint.node.authority.parse()?);
            *request.headers_mut() = headers;
            self.signer.lock().sign(&mut request)?;
            anyhow::Ok(request)
        };
        let request = build().map_err(|error| {
            Error::Fatal(format!(
                "cannot sign for {}; check its key and region: {error}",
                self.side
            ))
        })?;

        let mut answer = std::pin::pin!(endpoint.send(request));
        loop {
            match tokio::time::timeout(self.stall, &mut answer).await {
                Ok(answer) => return answer.map_err(|error| Error::connection(self.side, error)),
                Err(_) if has_moved.swap(false, Relaxed) => {}
                Err(elapsed) => {
                    // Finding a silent endpoint holds up every job, so it must happen seldom.
                    endpoint.avoid(self.stall * 10);
                    return Err(Error::connection(self.side, elapsed));
                }
            }
        }
    }

    /// The same, but any status other than success is an error.
    pub async fn send(&self, request: Request) -> Result<Response<Incoming>> {
        self.require_success(self.exchange(request).await?).await
    }

    pub async fn require_success(&self, answer: Response<Incoming>) -> Result<Response<Incoming>> {
        let status = answer.status();
        if status.is_success() {
            return Ok(answer);
        }
        let body = self.collect(answer.into_body()).await?;
        Err(self.refusal(status.as_u16(), &Element::parse(&body).unwrap_or_default()))
    }

    /// Gives the marker's id.
    pub async fn add_marker(&self, key: &str) -> Result<String> {
        let answer = self.send(Request::new(Method::DELETE, key)).await?;
        match text(answer.headers(), "x-amz-delete-marker") {
            "true" => Ok(version_id(answer.headers())),
            _ => Err(Error::Fatal(format!("{} made no delete marker", self.side))),
        }
    }

    /// Makes a request that is answered in XML.
    pub async fn document(&self, request: Request) -> Result<Element> {
        self.parse(self.send(request).await?.into_body()).await
    }

    pub async fn parse(&self, body: Incoming) -> Result<Element> {
        let document = Element::parse(&self.collect(body).await?);
        match document.map_err(|error| Error::malformed(self.side, error))? {
            // A slow request gets its status before its outcome is known.
            error if error.name == "Error" => Err(self.refusal(500, &error)),
            document => Ok(document),
        }
    }

    /// The bytes of an answer, which end in an error if they stall.
    pub fn stream(&self, body: Incoming) -> impl Stream<Item = Result<Bytes>> + use<> {
        let (side, stall) = (self.side, self.stall);
        stream::try_unfold(body.into_data_stream(), move |mut body| async move {
            let next = tokio::time::timeout(stall, body.try_next()).await;
            let next = next.map_err(|elapsed| Error::connection(side, elapsed))?;
            Ok(next.map_err(|error| Error::connection(side, error))?.map(|bytes| (bytes, body)))
        })
    }

    /// A whole body that should be small.
    pub async fn collect(&self, body: Incoming) -> Result<Vec<u8>> {
        let (mut body, mut whole) = (std::pin::pin!(self.stream(body)), Vec::new());
        while let Some(bytes) = body.try_next().await? {
            whole.extend_from_slice(&bytes);
            if whole.len() > MAX_DOCUMENT_BYTES {
                return Err(Error::malformed(self.side, "it is too long"));
            }
        }
        Ok(whole)
    }

    fn refusal(&self, status: u16, error: &Element) -> Error {
        Error::Status { side: self.side, status, code: error.text("Code").into() }
    }

    fn next_endpoint(&self) -> &Endpoint {
        let next = || &self.endpoints[self.turn.fetch_add(1, Relaxed) % self.endpoints.len()];
        let mut in_turn = std::iter::repeat_with(next).take(self.endpoints.len());
        in_turn.find(|it| *it.avoided_until.lock() <= Instant::now()).unwrap_or_else(next)
    }
}

impl Endpoint {
    async fn send(&self, request: hyper::Request<Body>) -> anyhow::Result<Response<Incoming>> {
        let idle = std::iter::from_fn(|| self.idle.lock().pop()).find(SendRequest::is_ready);
        let mut sender = match idle {
            Some(sender) => sender,
            None => {
                let stream = cairn_bench::connect(&self.node).await;
                let stream = stream.inspect_err(|_| self.avoid(AVOID_FOR));
                let stream =
                    stream.with_context(|| format!("cannot connect to {}", self.node.authority))?;
                let (sender, connection) = http1::Builder::new()
                    .max_headers(MAX_HEADERS)
                    .handshake(TokioIo::new(stream))
                    .await?;
                tokio::spawn(connection);
                sender
            }
        };
        let (answer, idle) = (sender.send_request(request).await?, self.idle.clone());
        // It is free for another request once the answer has been read.
        tokio::spawn(async move { sender.ready().await.map(|()| idle.lock().push(sender)) });
        Ok(answer)
    }

    fn avoid(&self, duration: Duration) {
        *self.avoided_until.lock() = Instant::now() + duration;
    }
}
