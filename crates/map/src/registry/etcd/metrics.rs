//! Asking each member of etcd which process it is in, which only its page of metrics says.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{BoxStream, FuturesUnordered};
use http_body_util::{BodyExt, Empty, Limited};
use hyper::client::conn::http1;
use hyper::{Request, Uri, header};
use hyper_util::rt::TokioIo;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

use super::client::{Client, MEMBER_TIMEOUT, root_cause};
use super::{EtcdConfig, EtcdTls};

/// The page is some 150 KB long.
const MAX_PAGE_BYTES: usize = 16 << 20;

/// etcd works out its start time anew for each page, from a time of boot in whole seconds. So the
/// least step of its clock can move that by a second. A long step is what follows when a machine is
/// turned back with its memory, and counts as a restart.
const MAX_CLOCK_STEP_MS: u64 = 2000;

/// How every [mark](Client::mark) begins.
const MARK_PREFIX: &str = "cairn-";

/// One life of one member.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Process {
    pub member: String,
    started_at_ms: u64,
    /// A random number that this process was sent, and no other.
    mark: Option<u64>,
}

impl Process {
    fn on_page(page: &str) -> Option<Self> {
        // A page without a length may have been cut short in its last line.
        let (page, _) = page.rsplit_once('\n')?;
        let after = |name| page.lines().find_map(|line| line.strip_prefix(name)).map(String::from);
        let started_at: f64 = after("process_start_time_seconds ")?.parse().ok()?;
        let marked = page.split_once(&format!("client_api_version=\"{MARK_PREFIX}"));
        Some(Self {
            member: after("etcd_server_id{")?,
            started_at_ms: (started_at * 1000.0).round() as u64,
            mark: marked.and_then(|(_, rest)| rest.split_once('"')?.0.parse().ok()),
        })
    }

    pub fn is_of(&self, member: u64) -> bool {
        self.member.contains(&format!("server_id=\"{member:x}\""))
    }

    /// Whether it is surely none of `known`, and no clock has merely been stepped. It may be of a new
    /// member, as a restore with another token or peer URL gives new ids.
    pub fn is_none_of(&self, known: &[Self]) -> bool {
        known.iter().filter(|it| it.member == self.member).all(|earlier| {
            self.mark.zip(earlier.mark).is_some_and(|(new, old)| new != old) && !self.is(earlier)
        })
    }

    pub fn is(&self, other: &Self) -> bool {
        let has_its_mark = self.mark.is_some() && self.mark == other.mark;
        let allowed_ms = if has_its_mark { MAX_CLOCK_STEP_MS } else { 0 };
        self.member == other.member
            && self.started_at_ms.abs_diff(other.started_at_ms) <= allowed_ms
    }
}

/// A member's process, or `None` if its answer does not show that.
pub(super) type Look = Result<Option<Process>, Failure>;

/// Why a member gave no answer. It says nothing of whether that member has restarted.
#[derive(Clone)]
pub(super) struct Failure {
    pub why: String,
    /// Something listens there. It may be a port that speaks only gRPC, as some just hang up.
    pub was_reached: bool,
}

impl Failure {
    fn of(member: &Uri, error: &(dyn std::error::Error + 'static)) -> Self {
        Self { why: format!("{member}: {}", root_cause(error)), was_reached: false }
    }
}

pub(super) struct Metrics {
    members: Vec<Uri>,
    tls: Option<TlsConnector>,
    source: Option<IpAddr>,
}

impl Metrics {
    pub fn new(config: &EtcdConfig) -> Result<Self, String> {
        let parse = |url: &String| match url.parse::<Uri>() {
            Ok(uri) if uri.scheme_str() == Some("http") => Ok(uri),
            Ok(uri) if uri.scheme_str() == Some("https") && config.tls.is_some() => Ok(uri),
            Ok(uri) if uri.scheme_str() == Some("https") => {
                Err(format!("{url}: https needs the certificate of etcd's authority"))
            }
            _ => Err(format!("{url}: this is not a URL that starts with http:// or https://")),
        };
        let urls = if config.metrics.is_empty() { &config.endpoints } else { &config.metrics };
        let tls = config.tls.as_ref().map(connector).transpose();
        Ok(Self {
            members: urls.iter().map(parse).collect::<Result<_, _>>()?,
            tls: tls.map_err(|error| format!("the certificates for etcd: {error}"))?,
            source: config.source,
        })
    }

    /// How many members this client has been told of.
    pub fn listed(&self) -> usize {
        self.members.len()
    }

    /// What each member shows, as it comes.
    pub fn looks<'a>(&'a self, client: &'a Client) -> BoxStream<'a, Look> {
        let look = move |member| async move {
            let page = tokio::time::timeout(MEMBER_TIMEOUT, self.page(member)).await;
            let page = page.map_err(|error| Failure::of(member, &error))??;
            Ok(Process::on_page(&String::from_utf8_lossy(&page)))
        };
        let ask = |(index, member)| async move {
            match look(member).await? {
                Some(Process { mark: None, .. }) => {
                    client.mark(index, &format!("{MARK_PREFIX}{}", rand::random::<u64>())).await;
                    look(member).await
                }
                process => Ok(process),
            }
        };
        FuturesUnordered::from_iter(self.members.iter().enumerate().map(ask)).boxed()
    }

    async fn page(&self, member: &Uri) -> Result<Bytes, Failure> {
        let failure = |error: io::Error| Failure::of(member, &error);
        let host = member.host().unwrap_or_default();
        let name = host.trim_matches(['[', ']']);
        let tls = self.tls.as_ref().filter(|_| member.scheme_str() == Some("https"));
        let port = member.port_u16().unwrap_or(if tls.is_some() { 443 } else { 80 });
        let stream = self.dial(name, port).await.map_err(failure)?;
        let page = match tls {
            None => get(stream, host).await,
            Some(tls) => {
                let name = ServerName::try_from(name.to_owned());
                let name = name.map_err(|error| Failure::of(member, &error))?;
                get(tls.connect(name, stream).await.map_err(failure)?, host).await
            }
        };
        page.map_err(|error| Failure { was_reached: true, ..failure(error) })
    }

    async fn dial(&self, host: &str, port: u16) -> io::Result<TcpStream> {
        for address in lookup_host((host, port)).await? {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            if let Some(source) = self.source.filter(|it| it.is_ipv4() == address.is_ipv4()) {
                socket.bind(SocketAddr::new(source, 0))?;
            }
            if let Ok(stream) = socket.connect(address).await {
                return Ok(stream);
            }
        }
        Err(io::ErrorKind::ConnectionRefused.into())
    }
}

async fn get(stream: impl AsyncRead + AsyncWrite + Unpin, host: &str) -> io::Result<Bytes> {
    let request = Request::get("/metrics").header(header::HOST, host).body(Empty::<Bytes>::new());
    let request = request.map_err(io::Error::other)?;
    let (mut sender, connection) =
        http1::handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
    let exchange = async move {
        let response = match sender.send_request(request).await {
            // A port that speaks only gRPC. That is an answer, which shows nothing.
            Err(error) if error.is_parse() => return Ok(Bytes::new()),
            response => response.map_err(io::Error::other)?,
        };
        if response.status().is_server_error() {
            return Err(io::Error::other(response.status().to_string()));
        }
        let page = Limited::new(response.into_body(), MAX_PAGE_BYTES).collect().await;
        Ok(page.map_err(io::Error::other)?.to_bytes())
    };
    // The connection ends when `sender` is dropped.
    futures::join!(exchange, connection).0
}

fn connector(tls: &EtcdTls) -> Result<TlsConnector, Box<dyn std::error::Error>> {
    let certificates = |pem| CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>();
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates(&tls.authority)?);
    let config = ClientConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots);
    let config = match &tls.identity {
        Some((chain, key)) => config
            .with_client_auth_cert(certificates(chain)?, PrivateKeyDer::from_pem_slice(key)?)?,
        None => config.with_no_client_auth(),
    };
    Ok(Arc::new(config).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_is_new_if_its_member_has_restarted_or_has_a_new_id() {
        let process = |member: &str, started_at_ms, mark| Process {
            member: member.into(),
            started_at_ms,
            mark,
        };
        let known = [process("a", 0, Some(1)), process("b", 0, Some(2))];
        assert!(process("a", 9000, Some(3)).is_none_of(&known));
        assert!(process("c", 9000, Some(3)).is_none_of(&known));
        // Its clock may have been stepped.
        assert!(!process("a", 9000, Some(1)).is_none_of(&known));
        assert!(!process("a", 9000, None).is_none_of(&known));
    }
}
