//! One HTTP/1.1 connection. A small request is one write, and its answer is checked where it was
//! read: a general client's tasks, channels and header maps would cost more than the servers do.

use std::ops::Range;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::rustls::pki_types::ServerName;

use super::failure::Cause;
use crate::object::Body;
use crate::target::Node;

const BUFFER_BYTES: usize = 128 << 10;

/// A connection, with or without TLS.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// A request's body.
#[derive(Clone)]
pub enum Payload<'a> {
    Text(&'a str),
    Object(Body, Range<u64>),
}

impl Payload<'_> {
    pub const NONE: Self = Self::Text("");

    pub fn size_bytes(&self) -> u64 {
        match self {
            Self::Text(text) => text.len() as u64,
            Self::Object(_, range) => range.end - range.start,
        }
    }

    /// Fills as much of `out` as it can with the bytes from `offset` on, and says how much.
    pub fn read_at(&self, offset: u64, out: &mut [u8]) -> usize {
        let length = (self.size_bytes() - offset).min(out.len() as u64) as usize;
        let out = &mut out[..length];
        match self {
            Self::Text(text) => out.copy_from_slice(&text.as_bytes()[offset as usize..][..length]),
            Self::Object(body, range) => body.fill(range.start + offset, out),
        }
        length
    }
}

/// What the tools need of a response's head.
#[derive(Default)]
pub struct Head {
    pub status: u16,
    pub content_length: Option<u64>,
    pub content_range: Option<String>,
    /// Kept only where it is wanted, to spare the others an allocation.
    pub etag: Option<String>,
    pub version_id: Option<String>,
}

/// Where in a response the connection is.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Framing {
    Counted { left: u64 },
    BeforeChunk,
    InChunk { left: u64 },
    Trailers,
}

const DONE: Framing = Framing::Counted { left: 0 };

pub struct Connection {
    stream: Box<dyn Stream>,
    /// How long any one read or write may take.
    patience: Duration,
    buffer: Vec<u8>,
    unread: Range<usize>,
    framing: Framing,
    keep_alive: bool,
}

async fn within<T>(
    patience: Duration,
    io: impl Future<Output = std::io::Result<T>>,
) -> Result<T, Cause> {
    Ok(tokio::time::timeout(patience, io).await.map_err(|_| Cause::Timeout)??)
}

/// Connects to `node`, over TLS if its URL says so.
pub async fn connect(node: &Node) -> std::io::Result<Box<dyn Stream>> {
    let tcp = TcpStream::connect((node.host.as_str(), node.port)).await?;
    tcp.set_nodelay(true)?;
    let Some(tls) = &node.tls else {
        return Ok(Box::new(tcp));
    };
    let name = ServerName::try_from(node.host.clone()).map_err(std::io::Error::other)?;
    Ok(Box::new(tls.connect(name, tcp).await?))
}

impl Connection {
    pub async fn open(node: &Node, patience: Duration) -> Result<Self, Cause> {
        let stream = match tokio::time::timeout(patience, connect(node)).await {
            Ok(result) => result.map_err(|error| Cause::Connect(error.to_string()))?,
            Err(_) => return Err(Cause::Connect("timed out".into())),
        };
        let buffer = vec![0; BUFFER_BYTES];
        Ok(Self { stream, patience, buffer, unread: 0..0, framing: DONE, keep_alive: true })
    }

    /// Whether the last exchange ran to its end, so that another may follow.
    pub fn is_reusable(&self) -> bool {
        self.keep_alive && self.framing == DONE && self.unread.is_empty()
    }

    /// Sends a request. If this fails, its last byte was not sent.
    pub async fn send(&mut self, head: &[u8], payload: &Payload<'_>) -> Result<(), Cause> {
        self.keep_alive = false;
        self.buffer[..head.len()].copy_from_slice(head);
        let (mut filled, mut offset) = (head.len(), 0);
        while filled > 0 || offset < payload.size_bytes() {
            let length = payload.read_at(offset, &mut self.buffer[filled..]);
            within(self.patience, self.stream.write_all(&self.buffer[..filled + length])).await?;
            (filled, offset) = (0, offset + length as u64);
        }
        Ok(())
    }

    /// Reads the head of the response to a request made with `method`.
    pub async fn receive(&mut self, method: &str, keep_etag: bool) -> Result<Head, Cause> {
        // TLS may still hold the end of the request.
        within(self.patience, self.stream.flush()).await?;
        loop {
            self.read_more().await?;
            if let Some(head) = self.parse_head(method, keep_etag)? {
                return Ok(head);
            }
        }
    }

    fn parse_head(&mut self, method: &str, keep_etag: bool) -> Result<Option<Head>, Cause> {
        let mut headers = [httparse::EMPTY_HEADER; 48];
        let mut response = httparse::Response::new(&mut headers);
        let parsed = response.parse(&self.buffer[self.unread.clone()]);
        let httparse::Status::Complete(length) = parsed.map_err(|_| Cause::Malformed("head"))?
        else {
            return Ok(None);
        };
        let mut head = Head { status: response.code.unwrap_or_default(), ..Head::default() };
        let (mut chunked, mut close) = (false, false);
        for header in response.headers {
            let is = |name: &str| header.name.eq_ignore_ascii_case(name);
            let text = || String::from_utf8_lossy(header.value);
            if is("content-length") {
                head.content_length = text().parse().ok();
            } else if is("content-range") {
                head.content_range = Some(text().into_owned());
            } else if keep_etag && is("etag") {
                head.etag = Some(text().into_owned());
            } else if is("x-amz-version-id") {
                head.version_id = Some(text().into_owned());
            } else if is("transfer-encoding") {
                chunked = true;
            } else if is("connection") {
                close = header.value.eq_ignore_ascii_case(b"close");
            }
        }
        self.framing = match head.content_length {
            _ if method == "HEAD" || head.status == 204 => DONE,
            _ if chunked => Framing::BeforeChunk,
            Some(left) => Framing::Counted { left },
            None => return Err(Cause::Malformed("a body of no stated length")),
        };
        self.unread.start += length;
        self.keep_alive = !close;
        Ok(Some(head))
    }

    /// The next bytes of the response's body, or `None` at its end.
    pub async fn next_piece(&mut self) -> Result<Option<&[u8]>, Cause> {
        loop {
            match self.framing {
                DONE => return Ok(None),
                Framing::Counted { left } => {
                    let piece = self.take(left).await?;
                    self.framing = Framing::Counted { left: left - piece.len() as u64 };
                    return Ok(Some(&self.buffer[piece]));
                }
                Framing::BeforeChunk => {
                    let line = self.line().await?;
                    self.framing = match httparse::parse_chunk_size(line) {
                        Ok(httparse::Status::Complete((_, 0))) => Framing::Trailers,
                        Ok(httparse::Status::Complete((_, left))) => Framing::InChunk { left },
                        _ => return Err(Cause::Malformed("chunk size")),
                    };
                }
                Framing::InChunk { left: 0 } => {
                    self.line().await?;
                    self.framing = Framing::BeforeChunk;
                }
                Framing::InChunk { left } => {
                    let piece = self.take(left).await?;
                    self.framing = Framing::InChunk { left: left - piece.len() as u64 };
                    return Ok(Some(&self.buffer[piece]));
                }
                Framing::Trailers => {
                    if self.line().await? == b"\r\n" {
                        self.framing = DONE;
                    }
                }
            }
        }
    }

    /// The rest of a body that is known to be small.
    pub async fn collect(&mut self) -> Result<Vec<u8>, Cause> {
        let mut body = Vec::new();
        while let Some(piece) = self.next_piece().await? {
            body.extend_from_slice(piece);
        }
        Ok(body)
    }

    async fn take(&mut self, at_most: u64) -> Result<Range<usize>, Cause> {
        if self.unread.is_empty() {
            self.read_more().await?;
        }
        let start = self.unread.start;
        self.unread.start += at_most.min(self.unread.len() as u64) as usize;
        Ok(start..self.unread.start)
    }

    async fn line(&mut self) -> Result<&[u8], Cause> {
        loop {
            if let Some(end) = self.buffer[self.unread.clone()].iter().position(|&b| b == b'\n') {
                let line = self.take(end as u64 + 1).await?;
                return Ok(&self.buffer[line]);
            }
            self.read_more().await?;
        }
    }

    async fn read_more(&mut self) -> Result<(), Cause> {
        self.buffer.copy_within(self.unread.clone(), 0);
        self.unread = 0..self.unread.len();
        match within(self.patience, self.stream.read(&mut self.buffer[self.unread.end..])).await? {
            0 => Err(Cause::Lost),
            length => {
                self.unread.end += length;
                Ok(())
            }
        }
    }
}
