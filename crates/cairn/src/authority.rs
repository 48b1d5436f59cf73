//! A cluster's own certificate authority, for `--tls` where there is no other.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

use crate::config::Config;
use crate::secrets;

/// What clients must trust.
pub const CERTIFICATE_FILE: &str = "authority.pem";
/// What signs the nodes' certificates. No node needs it.
const KEY_FILE: &str = "authority.key";

pub struct Authority(Issuer<'static, KeyPair>);

impl Authority {
    /// The one whose key is in `private` and whose certificate is in `public`, made if need be.
    pub fn provide(private: &Path, public: &Path) -> Result<Self> {
        let (key_file, certificate_file) = (private.join(KEY_FILE), public.join(CERTIFICATE_FILE));
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "A Cairn cluster's own authority");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        if !certificate_file.exists() {
            let key = KeyPair::generate()?;
            secrets::write_private(&key_file, key.serialize_pem())?;
            fs::write(&certificate_file, params.self_signed(&key)?.pem())?;
        }
        let key = KeyPair::from_pem(&secrets::read_private(&key_file)?)
            .with_context(|| format!("cannot understand {}", key_file.display()))?;
        Ok(Self(Issuer::new(params, key)))
    }

    /// Writes the certificate and the key that a node's configuration names, unless they exist.
    pub fn certify(&self, node: &Config) -> Result<()> {
        let Some(tls) = node.tls.as_ref().filter(|tls| !tls.certificate_file.exists()) else {
            return Ok(());
        };
        let host = tls.host.clone().unwrap_or_else(|| node.listen.s3.ip().to_string());
        let mut params = CertificateParams::new([host.clone()])?;
        params.distinguished_name.push(DnType::CommonName, host);
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        secrets::write_private(&tls.key_file, key.serialize_pem())?;
        Ok(fs::write(&tls.certificate_file, params.signed_by(&key, &self.0)?.pem())?)
    }
}
