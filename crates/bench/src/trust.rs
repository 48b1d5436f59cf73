//! Whose word is taken that an `https` endpoint is the one meant.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use rustls_native_certs::{load_certs_from_paths, load_native_certs};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

/// Those in `file`. Without one, the system's, or those that `SSL_CERT_FILE` names.
pub fn authorities(file: Option<&Path>) -> Result<Vec<CertificateDer<'static>>> {
    let Some(file) = file else { return Ok(load_native_certs().certs) };
    let found = load_certs_from_paths(Some(file), None).certs;
    ensure!(
        !found.is_empty(),
        "cannot read a certificate from {}; if it has moved, change `authority_file`",
        file.display()
    );
    Ok(found)
}

pub fn connector(authority_file: Option<&Path>) -> Result<TlsConnector> {
    Ok(connector_trusting(authorities(authority_file)?))
}

/// One that trusts only the authorities in `pem`.
pub fn connector_from(pem: &str) -> Result<TlsConnector> {
    let found: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
    let found = found.unwrap_or_default();
    ensure!(
        !found.is_empty() && !pem.contains("PRIVATE KEY"),
        "an authority's file has certificates in PEM, and no key"
    );
    Ok(connector_trusting(found))
}

fn connector_trusting(authorities: Vec<CertificateDer>) -> TlsConnector {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(authorities);
    let config = ClientConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()
        .expect("the default provider has the default versions");
    Arc::new(config.with_root_certificates(roots).with_no_client_auth()).into()
}
