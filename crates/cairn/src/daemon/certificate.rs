//! The certificate that clients are shown, which follows its files without a restart.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use parking_lot::RwLock;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::server::{ClientHello, ResolvesServerCert};
use tokio_rustls::rustls::sign::CertifiedKey;

use super::Daemon;
use crate::config::{Flaw, TlsSettings, validity};

const READ_EVERY: Duration = Duration::from_secs(2);

pub(super) struct Certificate {
    files: TlsSettings,
    host: String,
    shown: RwLock<Arc<CertifiedKey>>,
}

impl fmt::Debug for Certificate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Certificate({})", self.host)
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.shown.read().clone())
    }
}

impl Certificate {
    pub fn expiry(&self) -> Option<SystemTime> {
        Some(validity(self.shown.read().cert.first()?).ok()?[1])
    }

    fn flaw(&self) -> Option<Flaw> {
        Flaw::of(self.shown.read().cert.first()?, Some(&self.host)).ok()?
    }

    /// Takes up what the files hold, unless fewer clients would accept that.
    fn renew(&self) -> Result<()> {
        let new = self.files.identity()?;
        if new.cert == self.shown.read().cert {
            return Ok(());
        }
        if let Some(flaw) = Flaw::of(new.end_entity_cert()?, Some(&self.host))?
            && Some(flaw.locks_everybody_out()) > self.flaw().map(|it| it.locks_everybody_out())
        {
            bail!("the one in `tls.certificate_file` {flaw}");
        }
        *self.shown.write() = Arc::new(new);
        tracing::info!("new connections get the new certificate");
        Ok(())
    }
}

impl Daemon {
    /// Fails if the files cannot be used now. A flaw is no such failure, as peers need this node's
    /// disks whatever clients think of its certificate.
    pub fn tls_acceptor(self: &Arc<Self>) -> Result<Option<TlsAcceptor>> {
        let Some(files) = self.config.tls.clone() else { return Ok(None) };
        let (shown, host) = (Arc::new(files.identity()?).into(), self.config.tls_host());
        let certificate =
            self.certificate.get_or_init(|| Arc::new(Certificate { files, host, shown })).clone();
        let mut config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(certificate.clone());
        config.alpn_protocols = vec![b"http/1.1".into()];
        let daemon = self.clone();
        std::thread::Builder::new()
            .name("certificate".into())
            .spawn(move || daemon.follow(&certificate))?;
        Ok(Some(Arc::new(config).into()))
    }

    fn follow(&self, certificate: &Certificate) {
        let (mut has_failed, mut logged) = (false, Vec::new());
        loop {
            std::thread::sleep(READ_EVERY);
            let failure = certificate.renew().context("the old certificate stays in use").err();
            // Once is no news, as the two files cannot be replaced at the same instant.
            let is_news = std::mem::replace(&mut has_failed, failure.is_some());
            let failure = (failure.filter(|_| is_news))
                .map(|why| format!("{why:#}; correct the files before this node restarts"));
            let flaw = certificate.flaw().map(|it| format!("its certificate {it}; renew it"));
            let problems = Vec::from_iter(flaw.into_iter().chain(failure));
            problems
                .iter()
                .filter(|it| !logged.contains(*it))
                .for_each(|it| tracing::warn!("{it}"));
            if let Some(host) = self.host.get() {
                host.set_outside_problems(problems.clone());
            }
            logged = problems;
        }
    }
}
