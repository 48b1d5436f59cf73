//! Whether clients would accept a certificate, as far as that does not depend on whom they trust.

use std::fmt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use humantime::format_rfc3339_seconds;
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::server::ParsedCertificate;

use super::Config;

/// Why clients refuse a certificate.
#[derive(Debug, PartialEq)]
pub enum Flaw {
    NotFor(String),
    NotYetValid(SystemTime),
    Expired(SystemTime),
}

impl Flaw {
    /// The worst that `certificate` has now. One that a node shows to etcd is for no `host`.
    pub fn of(certificate: &CertificateDer, host: Option<&str>) -> Result<Option<Self>> {
        let ([from, until], now) = (validity(certificate)?, SystemTime::now());
        let parsed = ParsedCertificate::try_from(certificate)?;
        let is_for = |host| {
            ServerName::try_from(host).is_ok_and(|name| verify_server_name(&parsed, &name).is_ok())
        };
        Ok(match host {
            _ if now > until => Some(Self::Expired(until)),
            _ if now < from => Some(Self::NotYetValid(from)),
            Some(host) if !is_for(host) => Some(Self::NotFor(host.into())),
            _ => None,
        })
    }

    /// Otherwise those still get in who reach the node by another name.
    pub fn locks_everybody_out(&self) -> bool {
        !matches!(self, Self::NotFor(_))
    }
}

impl fmt::Display for Flaw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NotFor(host) => write!(f, "is not for {host} (see `tls.host`)"),
            Self::NotYetValid(at) => {
                write!(f, "is not valid before {}", format_rfc3339_seconds(*at))
            }
            Self::Expired(at) => write!(f, "expired at {}", format_rfc3339_seconds(*at)),
        }
    }
}

/// Its first and its last second. RFC 5280, 4.1, has the layout.
pub fn validity(certificate: &CertificateDer) -> Result<[SystemTime; 2]> {
    let field = |sequence: &[u8], nth: usize| {
        let fields = yasna::parse_der(sequence, |it| it.collect_sequence_of(|it| it.read_der()))?;
        fields.into_iter().nth(nth).context("a field is missing")
    };
    let time = |nth| {
        let der = field(&field(&field(certificate, 0)?, 4)?, nth)?;
        let time =
            yasna::parse_der(&der, |it| Ok(*it.read_utctime()?.datetime())).or_else(|_| {
                yasna::parse_der(&der, |it| Ok(*it.read_generalized_time()?.datetime()))
            })?;
        anyhow::Ok(UNIX_EPOCH + Duration::from_secs(time.unix_timestamp().max(0).unsigned_abs()))
    };
    time(0)
        .and_then(|from| Ok([from, time(1)?]))
        .context("this is no certificate of X.509 version 3")
}

impl Config {
    /// The name or address that this node's certificate must be for.
    pub fn tls_host(&self) -> String {
        let named = self.tls.as_ref().and_then(|it| it.host.clone());
        named.unwrap_or_else(|| self.listen.reachable(self.listen.s3).ip().to_string())
    }

    /// Of the certificates that it names, as far as they can be read on this machine.
    pub fn certificate_flaws(&self) -> Vec<(&Path, Flaw)> {
        let own = self.tls.iter().map(|it| (&*it.certificate_file, Some(self.tls_host())));
        let for_etcd = self.registry.certificate_file.as_deref().map(|file| (file, None));
        let flaws = own.chain(for_etcd).filter_map(|(file, host)| {
            let certificate = CertificateDer::from_pem_file(file).ok()?;
            Some((file, Flaw::of(&certificate, host.as_deref()).ok()??))
        });
        flaws.collect()
    }

    /// The same, in words.
    pub fn certificate_warnings(&self) -> impl Iterator<Item = String> {
        let flaws = self.certificate_flaws().into_iter();
        flaws.map(|(file, flaw)| format!("the certificate in {} {flaw}", file.display()))
    }
}
