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
use crate::config::{Flaw, Names, TlsSettings, validity};

const READ_EVERY: Duration = Duration::from_secs(2);

pub(super) struct Certificate {
    files: TlsSettings,
    names: Names,
    shown: RwLock<Arc<CertifiedKey>>,
    expiry: RwLock<Option<SystemTime>>,
}

impl fmt::Debug for Certificate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Certificate({})", self.files.certificate_file.display())
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.shown.read().clone())
    }
}

impl Certificate {
    /// Of the first to expire among those that its clients need.
    pub fn expiry(&self) -> Option<SystemTime> {
        *self.expiry.read()
    }

    /// Clients need the whole chain, unless the authorities of `cairn admin` show that less will do.
    fn note_expiry(&self) {
        let (chain, verify) = (&self.shown.read().clone().cert, self.verifier());
        let is_enough = |part: &&[_]| verify.as_ref().is_some_and(|verify| verify(part).is_ok());
        let needed = (1..chain.len()).map(|end| &chain[..end]).find(is_enough).unwrap_or(chain);
        *self.expiry.write() = needed.iter().filter_map(|it| Some(validity(it).ok()?[1])).min();
    }

    /// Of the one that is shown, the worst first.
    fn flaws(&self) -> Vec<Flaw> {
        let shown = self.shown.read().clone();
        shown.cert.first().and_then(|it| Flaw::all_of(it, &self.names).ok()).unwrap_or_default()
    }

    /// Checks a chain against the authorities that `cairn admin` trusts, if those can be read.
    fn verifier(&self) -> Option<impl Fn(&[CertificateDer]) -> Result<(), Error> + use<>> {
        let mut roots = RootCertStore::empty();
        let trusted = cairn_bench::authorities(self.files.authority_file.as_deref()).ok()?;
        roots.add_parsable_certificates(trusted);
        let (now, algorithms) =
            (UnixTime::now(), default_provider().signature_verification_algorithms.all);
        Some(move |chain: &[CertificateDer]| {
            let (own, between) = chain.split_first().ok_or(Error::NoCertificatesPresented)?;
            let own = ParsedCertificate::try_from(own)?;
            verify_server_cert_signed_by_trust_anchor(&own, &roots, between, now, algorithms)
        })
    }

    /// Why those who trust what `cairn admin` trusts would refuse the `new` chain, if they accept the
    /// one that is shown. Another authority is no reason, as clients may have been given that.
    fn break_in(&self, new: &[CertificateDer<'static>]) -> Option<String> {
        use CertificateError::*;
        let (shown, verify) = (self.shown.read().clone(), self.verifier()?);
        verify(&shown.cert).ok()?;
        Some(match verify(new).err()? {
            Error::InvalidCertificate(ExpiredContext { .. } | NotValidYetContext { .. }) => {
                "has an intermediate certificate that is outside its dates".into()
            }
            Error::InvalidCertificate(InvalidPurpose | InvalidPurposeContext { .. }) => {
                "is not for servers".into()
            }
            // The last two are what an authority with the old one's name and a new key gives.
            Error::InvalidCertificate(
                UnknownIssuer
                | BadSignature
                | UnsupportedSignatureAlgorithmForPublicKeyContext { .. },
            ) => {
                verify(&[new, &shown.cert].concat()).ok()?;
                "lacks its intermediate certificate".into()
            }
            why => format!("would be refused by `cairn admin` ({why})"),
        })
    }

    /// Takes up what the files hold, unless some clients would accept only the old ones.
    fn renew(&self) -> Result<()> {
        let new = self.files.identity()?;
        if new.cert == self.shown.read().cert {
            return Ok(());
        }
        let (old, flaws) = (self.flaws(), Flaw::all_of(new.end_entity_cert()?, &self.names)?);
        if !old.iter().any(Flaw::locks_everybody_out)
            && let Some(flaw) = flaws.iter().find(|it| !old.contains(it))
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
        self.note_expiry();
        tracing::info!("new connections get the new certificate");
        Ok(())
    }
}

impl Daemon {
    /// Fails if the files cannot be used now. A flaw is no such failure, as peers need this node's
    /// disks whatever clients think of its certificate.
    pub fn tls_acceptor(self: &Arc<Self>) -> Result<Option<TlsAcceptor>> {
        let Some(files) = self.config.tls.clone() else { return Ok(None) };
        let (shown, names) = (Arc::new(files.identity()?).into(), self.config.tls_names());
        let certificate = Certificate { files, names, shown, expiry: RwLock::default() };
        certificate.note_expiry();
        let certificate = self.certificate.get_or_init(|| Arc::new(certificate)).clone();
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
            // A balancer may end its clients' TLS, and reach the node by its address.
            let flaw =
                certificate.flaws().into_iter().find(|it| !matches!(it, Flaw::NotForDomain(_)));
            let flaw = flaw.map(|it| format!("its certificate {it}; renew it"));
            let problems = Vec::from_iter(flaw.into_iter().chain(failure));
            problems
                .iter()
                .filter(|it| !logged.contains(*it))
                .for_each(|it| tracing::warn!("{it}"));
            if let Some(host) = self.host.get() {
                host.set_outside_problems("certificate", problems.clone());
            }
            logged = problems;
        }
    }
}
