//! The `[tls]` table.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Deserialize;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::sign::CertifiedKey;

use super::certificate::check_version;
use crate::secrets;

/// What the S3 and admin ports show to their clients.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsSettings {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
    /// Whom Cairn's own commands trust to have signed it, in place of the system's authorities.
    pub authority_file: Option<PathBuf>,
    /// The name by which they reach this node, if the certificate is not for its address.
    pub host: Option<String>,
}

impl TlsSettings {
    pub(super) fn paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        [&mut self.certificate_file, &mut self.key_file].into_iter().chain(&mut self.authority_file)
    }

    pub(super) fn paths(&self) -> impl Iterator<Item = &PathBuf> {
        [&self.certificate_file, &self.key_file].into_iter().chain(&self.authority_file)
    }

    /// Reads the files.
    pub fn identity(&self) -> Result<CertifiedKey> {
        let text = std::fs::read(&self.certificate_file).context("`tls.certificate_file`")?;
        // Where files were joined, one may lack its last newline, or begin with a byte order mark.
        let text = String::from_utf8_lossy(&text).replace("-----BEGIN", "\n-----BEGIN");
        check_version(text.as_bytes()).context("`tls.certificate_file`")?;
        let chain = CertificateDer::pem_slice_iter(text.as_bytes())
            .collect::<Result<_, _>>()
            .context("`tls.certificate_file`")?;
        let key = secrets::read_private(&self.key_file).context("`tls.key_file`")?;
        // The parser's own error may quote a line of the key.
        let key = PrivateKeyDer::from_pem_slice(key.as_bytes())
            .ok()
            .context("`tls.key_file` holds no private key in PEM")?;
        CertifiedKey::from_der(chain, key, &default_provider())
            .context("`tls.certificate_file` must begin with the certificate of `tls.key_file`")
    }
}
