//! Asking each member of etcd when its process started, which only its page of metrics says.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};
use tonic::codegen::http::Uri;

use super::client::MEMBER_TIMEOUT;
use super::{EtcdConfig, EtcdTls};

/// The page is some 150 KB long.
const MAX_PAGE_BYTES: u64 = 16 << 20;

/// One life of one member. Both fields are only ever compared.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Process {
    pub member: String,
    started_at: String,
}

impl Process {
    fn on_page(page: &str) -> Option<Self> {
        // The last line may have been cut short.
        let (page, _) = page.rsplit_once('\n')?;
        let after = |name| page.lines().find_map(|line| line.strip_prefix(name)).map(String::from);
        let (member, started_at) =
            (after("etcd_server_id{")?, after("process_start_time_seconds ")?);
        Some(Self { member, started_at })
    }
}

pub(super) struct Metrics {
    members: Vec<Uri>,
    tls: Option<TlsConnector>,
    source: Option<IpAddr>,
}

impl Metrics {
    pub fn new(config: &EtcdConfig) -> Result<Self, String> {
        let parse = |url: &String| url.parse().map_err(|_| format!("{url}: this is not a URL"));
        let tls = config.tls.as_ref().map(connector).transpose();
        Ok(Self {
            members: config.endpoints.iter().map(parse).collect::<Result<_, _>>()?,
            tls: tls.map_err(|error| format!("the certificates for etcd: {error}"))?,
            source: config.source,
        })
    }

    /// So many members have one in common with every majority.
    pub fn half(&self) -> usize {
        self.members.len().div_ceil(2)
    }

    /// For each member that answers, its process, if it shows that. One with no leader is passed
    /// over: it may have been left running while the others were restored.
    pub async fn processes(&self) -> Vec<Option<Process>> {
        let ask = |member| async move {
            let page = tokio::time::timeout(MEMBER_TIMEOUT, self.page(member)).await.ok()?.ok()?;
            let page = String::from_utf8_lossy(&page);
            let is_alone = page.lines().any(|line| line == "etcd_server_has_leader 0");
            (!is_alone).then(|| Process::on_page(&page))
        };
        join_all(self.members.iter().map(ask)).await.into_iter().flatten().collect()
    }

    async fn page(&self, member: &Uri) -> io::Result<Vec<u8>> {
        let host = member.host().unwrap_or_default();
        let name = host.trim_matches(['[', ']']);
        let port = member.port_u16().unwrap_or(if self.tls.is_some() { 443 } else { 80 });
        let stream = self.dial(name, port).await?;
        let Some(tls) = &self.tls else { return get(stream, host).await };
        let name = ServerName::try_from(name.to_owned()).map_err(io::Error::other)?;
        get(tls.connect(name, stream).await?, host).await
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

/// In HTTP/1.0 a reply is neither chunked nor compressed, and ends with the connection.
async fn get(mut stream: impl AsyncRead + AsyncWrite + Unpin, host: &str) -> io::Result<Vec<u8>> {
    stream.write_all(format!("GET /metrics HTTP/1.0\r\nHost: {host}\r\n\r\n").as_bytes()).await?;
    stream.flush().await?;
    let mut page = Vec::new();
    // A proxy that speaks only gRPC hangs up rudely. That is an answer, which shows nothing.
    stream.take(MAX_PAGE_BYTES).read_to_end(&mut page).await.ok();
    Ok(page)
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
