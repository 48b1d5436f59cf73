//! One line of JSON for each request.
//!
//! **Invariant:** a line has no query and no header but a length, as those carry signatures and tokens.

use std::io::{self, Write};
use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use hyper::header::CONTENT_LENGTH;
use hyper::{Method, Request, Uri};
use s3s::HttpResponse;
use serde::Serialize;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};
use tracing_appender::rolling::{self, InitError, Rotation};

use crate::guard::Signer;
use crate::text;

/// Some seconds of a busy node's requests.
const QUEUE_LINES: usize = 32_768;
/// The longest name, percent-encoded, and its bucket.
const MAX_PATH_BYTES: usize = 3200;

/// Lines are written by a thread of their own, so a slow or full disk costs lines and not service.
pub struct AccessLog {
    queue: NonBlocking,
    unwritten_lines: Arc<AtomicU64>,
    _thread: WorkerGuard,
}

/// Takes a line at each write, and counts those for which the disk has no room.
struct Lines<W> {
    file: W,
    unwritten: Arc<AtomicU64>,
    /// Whether the file ends with a part of a line, which must not spoil the next.
    is_torn: bool,
}

impl<W: Write> Write for Lines<W> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.is_torn = self.is_torn && self.file.write_all(b"\n").is_err();
        let written = if self.is_torn { 0 } else { self.file.write(line).unwrap_or(0) };
        if written < line.len() {
            self.unwritten.fetch_add(1, Relaxed);
            self.is_torn |= written > 0;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

/// What is learned of a request while it is answered.
pub(crate) struct Visit {
    method: Method,
    pub uri: Uri,
    request_bytes: Option<u64>,
    /// If its host names one.
    pub host_bucket: Option<String>,
    pub operation: Option<&'static str>,
    pub signer: Option<Signer>,
}

#[derive(Serialize)]
struct Line<'a> {
    time: String,
    request_id: &'a str,
    client: IpAddr,
    key: Option<&'a str>,
    session: Option<&'a str>,
    method: &'a str,
    operation: Option<&'a str>,
    bucket: &'a str,
    object: &'a str,
    status: u16,
    request_bytes: Option<u64>,
    response_bytes: Option<u64>,
    ms: f64,
}

impl Visit {
    pub fn of(request: &Request<impl hyper::body::Body>) -> Self {
        Self {
            method: request.method().clone(),
            uri: request.uri().clone(),
            request_bytes: request.body().size_hint().exact(),
            host_bucket: None,
            operation: None,
            signer: None,
        }
    }
}

impl AccessLog {
    /// Writes a file for each hour in `folder`, and keeps the last `files` of them.
    pub fn open(folder: &Path, node: &str, files: NonZeroUsize) -> Result<Self, InitError> {
        let names = rolling::Builder::new()
            .filename_prefix(format!("{node}.access"))
            .filename_suffix("jsonl");
        let files = names.rotation(Rotation::HOURLY).max_log_files(files.get()).build(folder)?;
        let queue = NonBlockingBuilder::default().buffered_lines_limit(QUEUE_LINES);
        let unwritten_lines = Arc::<AtomicU64>::default();
        let lines = Lines { file: files, unwritten: unwritten_lines.clone(), is_torn: false };
        let (queue, _thread) = queue.thread_name("access-log").finish(lines);
        Ok(Self { queue, unwritten_lines, _thread })
    }

    /// Gives how many lines have found the queue or the disk full so far.
    pub(crate) fn write(
        &self,
        visit: &Visit,
        (request_id, client): (&str, IpAddr),
        response: &HttpResponse,
        took: Duration,
    ) -> u64 {
        let cut = |text: &str, bytes| text[..text.floor_char_boundary(bytes)].to_owned();
        let path = cut(visit.uri.path().strip_prefix('/').unwrap_or_default(), MAX_PATH_BYTES);
        let (bucket, object) = match &visit.host_bucket {
            Some(bucket) => (bucket.as_str(), path.as_str()),
            None => path.split_once('/').unwrap_or((&path, "")),
        };
        let signer = visit.signer.as_ref();
        let announced =
            text::header(response.headers(), CONTENT_LENGTH).and_then(|it| it.parse().ok());
        let in_hand = || response.body().bytes().map(|it| it.len() as u64);
        let line = Line {
            time: humantime::format_rfc3339_millis(SystemTime::now()).to_string(),
            request_id,
            client,
            key: signer.map(|it| it.key.id.as_str()),
            session: signer.and_then(Signer::session_name),
            method: &cut(visit.method.as_str(), 16),
            operation: visit.operation,
            bucket,
            object: &percent_encoding::percent_decode_str(object).decode_utf8_lossy(),
            status: response.status().as_u16(),
            request_bytes: visit.request_bytes,
            response_bytes: if visit.method == Method::HEAD {
                Some(0)
            } else {
                announced.or_else(in_hand)
            },
            ms: took.as_micros() as f64 / 1000.0,
        };
        let mut bytes = serde_json::to_vec(&line).expect("plain data always encodes");
        bytes.push(b'\n');
        self.queue.clone().write_all(&bytes).expect("a full queue drops the line");
        self.queue.error_counter().dropped_lines() as u64 + self.unwritten_lines.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_that_find_the_disk_full_are_counted_and_spoil_no_later_one() {
        let (mut room, mut freed) = ([0; 6], [0; 6]);
        let mut lines = Lines { file: &mut room[..], unwritten: Arc::default(), is_torn: false };
        for line in ["one\n", "two\n", "three\n"] {
            lines.write_all(line.as_bytes()).unwrap();
        }
        lines.file = &mut freed;
        lines.write_all(b"four\n").unwrap();
        assert_eq!(lines.unwritten.load(Relaxed), 2);
        assert_eq!([room, freed].concat(), b"one\ntw\nfour\n");
    }
}
