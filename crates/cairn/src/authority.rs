//! A cluster's own certificate authority, for `--tls` where there is no other.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use tokio_rustls::rustls::client::WebPkiServerVerifier;
use tokio_rustls::rustls::client::danger::ServerCertVerifier;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, UnixTime};
use tokio_rustls::rustls::{CertificateError, Error, RootCertStore};

use crate::config::Config;
use crate::secrets;

/// What clients must trust.
pub const CERTIFICATE_FILE: &str = "authority.pem";
/// What signs the nodes' certificates. No node needs it.
const KEY_FILE: &str = "authority.key";

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    verifier: Arc<WebPkiServerVerifier>,
}

impl Authority {
    /// Whether one has been made, with its key in `private`.
    pub fn is_in(private: &Path) -> bool {
        private.join(KEY_FILE).exists()
    }

    /// The one whose key is in `private` and whose certificate is in `public`, made if need be.
    pub fn provide(private: &Path, public: &Path) -> Result<Self> {
        let (key_file, certificate_file) = (private.join(KEY_FILE), public.join(CERTIFICATE_FILE));
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "A Cairn cluster's own authority");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        if !certificate_file.exists() && !key_file.exists() {
            secrets::write_private(&key_file, KeyPair::generate()?.serialize_pem())?;
        }
        let key = KeyPair::from_pem(&secrets::read_private(&key_file)?)
            .with_context(|| format!("cannot understand {}", key_file.display()))?;
        // One that is made again from the same key vouches for all that the first did.
        if !certificate_file.exists() {
            fs::write(&certificate_file, params.self_signed(&key)?.pem())?;
        }
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(cairn_bench::authorities(Some(&certificate_file))?);
        let verifier =
            WebPkiServerVerifier::builder_with_provider(roots.into(), default_provider().into())
                .build()
                .with_context(|| format!("cannot understand {}", certificate_file.display()))?;
        Ok(Self { issuer: Issuer::new(params, key), verifier })
    }

    /// Writes the certificate and the key that a node's configuration names, if there are none, or the
    /// node has moved or has a new `s3.domain`. One that somebody else has signed is left alone.
    pub fn certify(&self, node: &Config) -> Result<()> {
        let Some(tls) = &node.tls else { return Ok(()) };
        let (host, file) = (node.tls_host(), &tls.certificate_file);
        let names = [vec![host.clone()], node.tls_names().of_domain].concat();
        if file.exists() && !names.iter().any(|name| self.has_signed_for_another(file, name)) {
            return Ok(());
        }
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, host);
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        secrets::write_private(&tls.key_file, key.serialize_pem())?;
        Ok(fs::write(&tls.certificate_file, params.signed_by(&key, &self.issuer)?.pem())?)
    }

    /// Whether the certificate in `file` is this authority's, and is not for `host`.
    fn has_signed_for_another(&self, file: &Path, host: &str) -> bool {
        use CertificateError::{NotValidForName, NotValidForNameContext};
        let host = host.replace('*', "any-bucket");
        let (Ok(certificate), Ok(host)) = (CertificateDer::from_pem_file(file), host.try_into())
        else {
            return false;
        };
        // The name is looked at only once the signature has passed.
        matches!(
            self.verifier.verify_server_cert(&certificate, &[], &host, &[], UnixTime::now()),
            Err(Error::InvalidCertificate(NotValidForName | NotValidForNameContext { .. }))
        )
    }
}
