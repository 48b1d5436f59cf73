//! The certificate that clients are shown, which follows its files without a restart.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::RwLock;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::server::{ClientHello, ResolvesServerCert};
use tokio_rustls::rustls::sign::CertifiedKey;

use crate::config::TlsSettings;

const READ_EVERY: Duration = Duration::from_secs(2);

#[derive(Debug)]
struct Current(RwLock<Arc<CertifiedKey>>);

impl ResolvesServerCert for Current {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().clone())
    }
}

/// Fails if the files cannot be used now. If they cannot later, the last good ones stay in use.
pub fn acceptor(settings: &TlsSettings) -> Result<TlsAcceptor> {
    let current = Arc::new(Current(Arc::new(settings.identity()?).into()));
    let mut config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(current.clone());
    config.alpn_protocols = vec![b"http/1.1".into()];
    let settings = settings.clone();
    std::thread::Builder::new()
        .name("certificate".into())
        .spawn(move || follow(&settings, &current))?;
    Ok(Arc::new(config).into())
}

fn follow(settings: &TlsSettings, current: &Current) {
    let mut failures = 0u64;
    loop {
        std::thread::sleep(READ_EVERY);
        let identity = settings.identity();
        failures = if identity.is_ok() { 0 } else { failures + 1 };
        match identity {
            Ok(identity) if identity.cert != current.0.read().cert => {
                *current.0.write() = Arc::new(identity);
                tracing::info!("new connections get the new certificate");
            }
            // Once is no news, as the two files cannot be replaced at the same instant.
            Err(error) if failures == 2 => {
                tracing::warn!("the old certificate stays in use: {error:#}");
            }
            _ => {}
        }
    }
}
