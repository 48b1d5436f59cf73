//! Whether clients would accept a certificate, as far as that does not depend on whom they trust.

use std::fmt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use humantime::format_rfc3339_seconds;
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::server::ParsedCertificate;
use yasna::Tag;

use super::Config;

const KEY_USAGE: &[u64] = &[2, 5, 29, 15];
const BASIC_CONSTRAINTS: &[u64] = &[2, 5, 29, 19];

/// Why some or all clients refuse a certificate.
#[derive(Debug, PartialEq)]
pub enum Flaw {
    NotYetValid(SystemTime),
    Expired(SystemTime),
    NotFor(String),
    /// A name that `s3.domain` gives the node.
    NotForDomain(String),
    /// Clients that use rustls refuse that.
    IsAuthority,
    /// Browsers and those that use OpenSSL refuse that.
    CannotSign,
}

/// What clients may call a node. Its certificate for etcd needs none.
#[derive(Default)]
pub struct Names {
    /// The name or address by which Cairn's own commands reach it.
    pub host: Option<String>,
    /// `s3.domain`, and the wildcard for the buckets beneath it.
    pub of_domain: Vec<String>,
}

impl Flaw {
    /// All that `certificate` has now, the worst first.
    pub fn all_of(certificate: &CertificateDer, names: &Names) -> Result<Vec<Self>> {
        let ([from, until], now) = (validity(certificate)?, SystemTime::now());
        let parsed = ParsedCertificate::try_from(certificate)?;
        let is_lacking = |name: &&String| {
            let name = ServerName::try_from(name.replace('*', "any-bucket"));
            !name.is_ok_and(|name| verify_server_name(&parsed, &name).is_ok())
        };
        let mut flaws = Vec::new();
        flaws.extend((now > until).then_some(Self::Expired(until)));
        flaws.extend((now < from).then_some(Self::NotYetValid(from)));
        flaws.extend(names.host.iter().filter(is_lacking).cloned().map(Self::NotFor));
        // etcd is no such client.
        if names.host.is_some() {
            flaws.extend(is_authority(certificate).then_some(Self::IsAuthority));
            flaws.extend((!may_sign(certificate)).then_some(Self::CannotSign));
        }
        flaws.extend(names.of_domain.iter().filter(is_lacking).cloned().map(Self::NotForDomain));
        Ok(flaws)
    }

    /// Otherwise some still get in, such as those who reach the node by another name.
    pub fn locks_everybody_out(&self) -> bool {
        matches!(self, Self::NotYetValid(_) | Self::Expired(_))
    }
}

impl fmt::Display for Flaw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NotFor(host) => write!(f, "is not for {host} (see `tls.host`)"),
            Self::NotForDomain(name) => write!(f, "is not for {name} (see `s3.domain`)"),
            Self::IsAuthority => {
                write!(f, "is an authority's (CA:TRUE), which `cairn admin` refuses")
            }
            Self::CannotSign => write!(f, "has a key usage without `digitalSignature`"),
            Self::NotYetValid(at) => {
                write!(f, "is not valid before {}", format_rfc3339_seconds(*at))
            }
            Self::Expired(at) => write!(f, "expired at {}", format_rfc3339_seconds(*at)),
        }
    }
}

/// The fields of a sequence in DER. RFC 5280, 4.1, has the layout of a certificate.
fn fields(sequence: &[u8]) -> Result<Vec<Vec<u8>>> {
    Ok(yasna::parse_der(sequence, |it| it.collect_sequence_of(|it| it.read_der()))?)
}

fn field(sequence: &[u8], nth: usize) -> Result<Vec<u8>> {
    fields(sequence)?.into_iter().nth(nth).context("a field is missing")
}

/// The value of the extension with this id, if it has one.
fn extension(certificate: &CertificateDer, id: &[u64]) -> Option<Vec<u8>> {
    let last = fields(&field(certificate, 0).ok()?).ok()?.pop()?;
    let all = yasna::parse_der(&last, |it| it.read_tagged(Tag::context(3), |it| it.read_der()));
    fields(&all.ok()?).ok()?.iter().find_map(|extension| {
        let parts = fields(extension).ok()?;
        let found = yasna::parse_der(parts.first()?, |it| it.read_oid()).ok()?;
        let value = yasna::parse_der(parts.last()?, |it| it.read_bytes()).ok();
        value.filter(|_| found.components() == id)
    })
}

fn is_authority(certificate: &CertificateDer) -> bool {
    let first = extension(certificate, BASIC_CONSTRAINTS).and_then(|it| field(&it, 0).ok());
    first.is_some_and(|it| yasna::parse_der(&it, |it| it.read_bool()) == Ok(true))
}

fn may_sign(certificate: &CertificateDer) -> bool {
    const DIGITAL_SIGNATURE: u8 = 0x80;
    let usage = extension(certificate, KEY_USAGE);
    let bits = usage.and_then(|it| yasna::parse_ber(&it, |it| it.read_bitvec_bytes()).ok());
    bits.is_none_or(|(bytes, _)| bytes.first().is_some_and(|it| it & DIGITAL_SIGNATURE != 0))
}

/// Fails if `pem` begins with a certificate of an old version, which rustls refuses in misleading words.
pub(super) fn check_version(pem: &[u8]) -> Result<()> {
    /// `[0]`, which version 1 leaves out.
    const VERSION_TAG: u8 = 0xa0;
    let Ok(certificate) = CertificateDer::from_pem_slice(pem) else { return Ok(()) };
    let first = field(&certificate, 0).and_then(|it| field(&it, 0));
    ensure!(
        first.ok().is_none_or(|it| it.first() == Some(&VERSION_TAG)),
        "the certificate is of X.509 version 1; have it signed with an extension such as \
         subjectAltName, by `openssl x509 -req -extfile`"
    );
    Ok(())
}

/// Its first and its last second.
pub fn validity(certificate: &CertificateDer) -> Result<[SystemTime; 2]> {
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

    /// All that it should be for.
    pub fn tls_names(&self) -> Names {
        let of_domain = self.s3.domain.iter().flat_map(|it| [format!("*.{it}"), it.clone()]);
        Names { host: Some(self.tls_host()), of_domain: of_domain.collect() }
    }

    /// The worst of each certificate that it names, as far as they can be read on this machine.
    pub fn certificate_flaws(&self) -> Vec<(&Path, Flaw)> {
        let own = self.tls.iter().map(|it| (&*it.certificate_file, self.tls_names()));
        let for_etcd = self.registry.certificate_file.as_deref().map(|it| (it, Names::default()));
        let flaws = own.chain(for_etcd).filter_map(|(file, names)| {
            let certificate = CertificateDer::from_pem_file(file).ok()?;
            Some((file, Flaw::all_of(&certificate, &names).ok()?.into_iter().next()?))
        });
        flaws.collect()
    }

    /// The same, in words.
    pub(super) fn certificate_warnings(&self) -> impl Iterator<Item = String> {
        let flaws = self.certificate_flaws().into_iter();
        flaws.map(|(file, flaw)| format!("the certificate in {} {flaw}", file.display()))
    }
}
