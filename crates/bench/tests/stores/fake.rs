//! An S3 store in memory that can be given one flaw, for the tools to find.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use md5::{Digest, Md5};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

/// A flaw shows in one request out of this many.
const FLAW_PERIOD: u64 = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    None,
    /// Answers 503 to some requests, having carried out half of them. That breaks no promise.
    Unreliable,
    /// Takes 20 ms over each request, one at a time.
    Slow,
    FlipsLastBit,
    DropsLastByte,
    ServesAnotherKey,
    ServesOldValue,
    LosesPuts,
    IgnoresDeletes,
    ListsNothing,
    RefusesRanges,
    ServesWrongEtag,
    AcknowledgesWithWrongEtag,
    StoresRefusedPuts,
    MisnamesRanges,
    ListsAnotherKeyToo,
}

#[derive(Default)]
struct State {
    requests: u64,
    objects: BTreeMap<String, Bytes>,
    first_values: BTreeMap<String, Bytes>,
    uploads: BTreeMap<String, Vec<Bytes>>,
    /// By value, so that a flaw in the bytes brings no other with it.
    etags: BTreeMap<(String, usize), String>,
}

pub struct FakeStore {
    pub url: String,
    state: Arc<Mutex<State>>,
    _runtime: Runtime,
}

impl FakeStore {
    pub fn start(flaw: Flaw) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let state = Arc::<Mutex<State>>::default();
        runtime.spawn(serve(listener, flaw, Arc::clone(&state)));
        Self { url, state, _runtime: runtime }
    }

    pub fn object_count(&self) -> usize {
        self.state.lock().objects.len()
    }
}

async fn serve(listener: TcpListener, flaw: Flaw, state: Arc<Mutex<State>>) {
    let turn = Arc::new(tokio::sync::Mutex::new(()));
    loop {
        let (stream, _) = listener.accept().await.unwrap();
        let (state, turn) = (Arc::clone(&state), Arc::clone(&turn));
        let service = hyper::service::service_fn(move |request: Request<Incoming>| {
            let (state, turn) = (Arc::clone(&state), Arc::clone(&turn));
            async move {
                let (head, body) = request.into_parts();
                let request = Request::from_parts(head, body.collect().await.unwrap().to_bytes());
                if flaw == Flaw::Slow {
                    let _turn = turn.lock().await;
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
                Ok::<_, Infallible>(state.lock().answer(flaw, &request))
            }
        });
        let http = hyper::server::conn::http1::Builder::new();
        tokio::spawn(http.serve_connection(TokioIo::new(stream), service));
    }
}

fn reply(status: u16, body: impl Into<Bytes>) -> Response<Full<Bytes>> {
    Response::builder().status(status).header("etag", "\"0\"").body(Full::new(body.into())).unwrap()
}

impl State {
    fn answer(&mut self, flaw: Flaw, request: &Request<Bytes>) -> Response<Full<Bytes>> {
        self.requests += 1;
        let now = matches!(flaw, Flaw::ListsNothing) || self.requests.is_multiple_of(FLAW_PERIOD);
        match if now { flaw } else { Flaw::None } {
            Flaw::Unreliable => {
                if self.requests.is_multiple_of(2 * FLAW_PERIOD) {
                    self.carry_out(Flaw::None, request);
                }
                reply(503, "<Error><Code>SlowDown</Code></Error>")
            }
            flaw => self.carry_out(flaw, request),
        }
    }

    fn carry_out(&mut self, flaw: Flaw, request: &Request<Bytes>) -> Response<Full<Bytes>> {
        let query = request.uri().query().unwrap_or_default();
        let upload = query.split_once("uploadId=").map(|(_, id)| id);
        let key = request.uri().path().strip_prefix("/bench/");
        match (request.method().as_str(), key, upload) {
            ("GET", None, _) => return self.list(flaw, query),
            ("GET" | "HEAD", Some(key), _) => return self.get(flaw, key, request),
            ("POST", _, None) => {
                return reply(200, format!("<UploadId>{}</UploadId>", self.requests));
            }
            ("PUT", _, Some(id)) => {
                self.uploads.entry(id.into()).or_default().push(request.body().clone())
            }
            ("POST", Some(key), Some(id)) => {
                let parts = self.uploads.remove(id).unwrap();
                let etag = self.put(flaw, key, parts.concat().into(), &parts);
                return reply(200, format!("<CompleteMultipartUploadResult><ETag>{etag}</ETag>"));
            }
            ("PUT", Some(key), None) => {
                let etag = self.put(flaw, key, request.body().clone(), &[]);
                let mut response = match flaw {
                    Flaw::StoresRefusedPuts => {
                        reply(403, "<Error><Code>AccessDenied</Code></Error>")
                    }
                    _ => reply(200, ""),
                };
                response.headers_mut().insert("etag", etag.parse().unwrap());
                return response;
            }
            ("DELETE", Some(key), None) if flaw != Flaw::IgnoresDeletes => {
                self.objects.remove(key);
                self.first_values.remove(key);
            }
            _ => {}
        }
        reply(200, "")
    }

    /// Gives the ETag to answer with.
    fn put(&mut self, flaw: Flaw, key: &str, value: Bytes, parts: &[Bytes]) -> String {
        let digests: Vec<_> = parts.iter().flat_map(Md5::digest).collect();
        let etag = match parts.len() {
            0 => hex::encode(Md5::digest(&value)),
            count => format!("{}-{count}", hex::encode(Md5::digest(digests))),
        };
        self.etags.insert((key.into(), value.len()), etag.clone());
        if flaw != Flaw::LosesPuts {
            self.first_values.entry(key.into()).or_insert(value.clone());
            self.objects.insert(key.into(), value);
        }
        if flaw == Flaw::AcknowledgesWithWrongEtag { "0".into() } else { etag }
    }

    fn get(&self, flaw: Flaw, key: &str, request: &Request<Bytes>) -> Response<Full<Bytes>> {
        let Some(value) = self.objects.get(key) else {
            return reply(404, "<Error><Code>NoSuchKey</Code></Error>");
        };
        let mut value = match flaw {
            Flaw::ServesOldValue => self.first_values[key].to_vec(),
            Flaw::ServesAnotherKey => self.objects.values().next().unwrap().to_vec(),
            _ => value.to_vec(),
        };
        let etag =
            self.etags.get(&(key.into(), value.len())).filter(|_| flaw != Flaw::ServesWrongEtag);
        let reply = |status, body: Vec<u8>| {
            let (mut response, etag) = (reply(status, body), etag.map_or("0", String::as_str));
            response.headers_mut().insert("etag", format!("\"{etag}\"").parse().unwrap());
            response
        };
        match flaw {
            Flaw::FlipsLastBit => *value.last_mut().unwrap() ^= 1,
            Flaw::DropsLastByte => drop(value.pop()),
            _ => {}
        }
        let Some(range) = request.headers().get("range") else { return reply(200, value) };
        let (first, last) = range.to_str().unwrap()["bytes=".len()..].split_once('-').unwrap();
        let (first, last) = (first.parse().unwrap(), (value.len() - 1).min(last.parse().unwrap()));
        if first > last || flaw == Flaw::RefusesRanges {
            return reply(416, "<Error><Code>InvalidRange</Code></Error>".into());
        }
        let mut response = reply(206, value[first..=last].to_vec());
        let first = if flaw == Flaw::MisnamesRanges { 0 } else { first };
        let range = format!("bytes {first}-{last}/{}", value.len());
        response.headers_mut().insert("content-range", range.parse().unwrap());
        response
    }

    fn list(&self, flaw: Flaw, query: &str) -> Response<Full<Bytes>> {
        let key = query.split_once("prefix=").unwrap().1.replace("%2F", "/");
        let found = self.objects.get(&key).filter(|_| flaw != Flaw::ListsNothing);
        let entry = found.map(|value| {
            let (size, etag) = (value.len(), &self.etags[&(key.clone(), value.len())]);
            format!("<Key>{key}</Key><Size>{size}</Size><ETag>&quot;{etag}&quot;</ETag>")
                + if flaw == Flaw::ListsAnotherKeyToo { "<Key>ghost</Key>" } else { "" }
        });
        let mut response =
            reply(200, format!("<IsTruncated>false</IsTruncated>{}", entry.unwrap_or_default()));
        response.headers_mut().insert("transfer-encoding", "chunked".parse().unwrap());
        response
    }
}
