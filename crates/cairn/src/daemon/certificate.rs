//! The certificate that clients are shown, which follows its files without a restart.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use parking_lot::RwLock;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::client::verify_server_cert_signed_by_trust_anchor;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::{CertificateDer, UnixTime};
use tokio_rustls::rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use tokio_rustls::rustls::sign::CertifiedKey;
use tokio_rustls::rustls::{CertificateError, Error, RootCertStore, ServerConfig};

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
    /// Of the first in its chain to expire.
    pub fn expiry(&self) -> Option<SystemTime> {
        self.shown.read().cert.iter().filter_map(|it| Some(validity(it).ok()?[1])).min()
    }

    fn flaw(&self) -> Option<Flaw> {
        Flaw::of(self.shown.read().cert.first()?, Some(&self.host)).ok()?
    }

    /// Why those who trust what `cairn admin` trusts would refuse the `new` chain, if they accept the
    /// one that is shown. Another authority is no reason, as clients may have been given that.
    fn break_in(&self, new: &[CertificateDer<'static>]) -> Option<&'static str> {
        let shown = self.shown.read().clone();
        let mut roots = RootCertStore::empty();
        let trusted = cairn_bench::authorities(self.files.authority_file.as_deref()).ok()?;
        roots.add_parsable_certificates(trusted);
        let (now, algorithms) =
            (UnixTime::now(), default_provider().signature_verification_algorithms.all);
        let verify = |chain: &[CertificateDer]| {
            let (own, between) = chain.split_first().ok_or(Error::NoCertificatesPresented)?;
            let own = ParsedCertificate::try_from(own)?;
            verify_server_cert_signed_by_trust_anchor(&own, &roots, between, now, algorithms)
        };
        verify(&shown.cert).ok()?;
        let Err(Error::InvalidCertificate(why)) = verify(new) else { return None };
        match why {
            CertificateError::ExpiredContext { .. }
            | CertificateError::NotValidYetContext { .. } => {
                Some("has an intermediate certificate that is outside its dates")
            }
            CertificateError::InvalidPurpose | CertificateError::InvalidPurposeContext { .. } => {
                Some("is not for servers")
            }
            _ => verify(&[new, &shown.cert].concat())
                .is_ok()
                .then_some("lacks its intermediate certificate"),
        }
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
        if let Some(at) =
            new.cert.iter().position(|it| yasna::parse_der(it, |it| it.read_der()).is_err())
        {
            bail!("certificate {} in `tls.certificate_file` is damaged", at + 1);
        }
        if let Some(flaw) = self.break_in(&new.cert) {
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
