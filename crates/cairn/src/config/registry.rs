//! The `[registry]` table.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use cairn_map::registry::{Etcd, EtcdConfig, EtcdTls, Neighbours, Registry};
use cairn_net::Client;
use serde::Deserialize;

use super::certificate::check_version;
use super::text::has_stray_blank;
use crate::{RemoteRegistry, secrets};

/// Enough for a watcher that was paused to resume, and a few megabytes at a thousand nodes.
const ETCD_HISTORY: Duration = Duration::from_secs(60);

/// Where the map is kept.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct RegistrySettings {
    /// Uses the registry in a `cairn dev` process, so that no etcd is needed. Off by default, as
    /// that registry is not replicated. Only `cairn dev` should set it. No gain was measured, and
    /// there is no journal entry.
    pub embedded: Option<SocketAddr>,
    pub etcd: Vec<String>,
    /// Where those members serve `/metrics`, if not at the same URLs.
    pub etcd_metrics: Vec<String>,
    pub prefix: String,
    /// With `https` endpoints, encrypts the calls to etcd; the next two also identify this node to
    /// it. Off by default, as they need certificates. Set them unless etcd's network is trusted,
    /// since the map holds the access keys. No gain was measured, and there is no journal entry.
    pub authority_file: Option<PathBuf>,
    pub certificate_file: Option<PathBuf>,
    pub key_file: Option<PathBuf>,
    pub compact_history: bool,
}

impl Default for RegistrySettings {
    fn default() -> Self {
        Self {
            embedded: None,
            etcd: Vec::new(),
            etcd_metrics: Vec::new(),
            prefix: "/cairn".into(),
            authority_file: None,
            certificate_file: None,
            key_file: None,
            compact_history: true,
        }
    }
}

impl RegistrySettings {
    pub(super) fn validate(&self) -> Result<()> {
        ensure!(
            self.embedded.is_some() == self.etcd.is_empty(),
            "set exactly one of `registry.etcd` and `registry.embedded`"
        );
        ensure!(!self.prefix.is_empty(), "`registry.prefix` is empty");
        Ok(())
    }

    pub(super) fn paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        [&mut self.authority_file, &mut self.certificate_file, &mut self.key_file]
            .into_iter()
            .flatten()
    }

    /// Dials nothing yet. `client` reaches an embedded registry; etcd is dialled from `source`.
    pub fn connect(&self, client: &Client, source: Option<IpAddr>) -> Result<Arc<dyn Registry>> {
        if let Some(address) = self.embedded {
            return Ok(Arc::new(RemoteRegistry::new(client, address)));
        }
        Ok(Arc::new(self.connect_to_etcd(source)?))
    }

    /// The same, where the registry is known to be etcd.
    pub fn connect_to_etcd(&self, source: Option<IpAddr>) -> Result<Etcd> {
        let config = EtcdConfig {
            endpoints: self.etcd.clone(),
            metrics: self.etcd_metrics.clone(),
            first_endpoint: rand::random::<u16>().into(),
            prefix: self.prefix.clone(),
            tls: self.tls()?,
            source,
            keep_history: self.compact_history.then_some(ETCD_HISTORY),
        };
        let or_metrics =
            if self.etcd_metrics.is_empty() { "" } else { " or `registry.etcd_metrics`" };
        Etcd::new(&config).map_err(|why| anyhow!("`registry.etcd`{or_metrics}: {why}"))
    }

    /// Fails if a cluster that is founded with these settings would harm others, or be hard to find.
    pub async fn check_for_founding(&self) -> Result<()> {
        let prefix = &self.prefix;
        ensure!(!has_stray_blank(prefix), "`registry.prefix` is {prefix:?}; remove the blank");
        if self.embedded.is_some() || !self.compact_history {
            return Ok(());
        }
        let sign = match self.connect_to_etcd(None)?.neighbours().await? {
            Neighbours::None => return Ok(()),
            Neighbours::Key(key) => format!("has another program's keys, such as {key:?}"),
            Neighbours::Hidden => format!("does not let Cairn see if it has keys outside {prefix}"),
        };
        bail!(
            "this etcd {sign}, and Cairn would cut the history of all keys down to a minute. Give Cairn \
             an etcd of its own; or start etcd with `--auto-compaction-retention=5m` unless something \
             compacts it already, and add `--set registry.compact_history=false`"
        )
    }

    fn tls(&self) -> Result<Option<EtcdTls>> {
        let identity = match (&self.certificate_file, &self.key_file) {
            (None, None) => None,
            (Some(certificate), Some(key)) => Some((
                std::fs::read(certificate).context("`registry.certificate_file`")?,
                secrets::read_private(key).context("`registry.key_file`")?.into_bytes(),
            )),
            _ => bail!("set both `registry.certificate_file` and `registry.key_file`, or neither"),
        };
        if let Some((certificate, _)) = &identity {
            check_version(certificate).context("`registry.certificate_file`")?;
        }
        let Some(authority) = &self.authority_file else {
            ensure!(identity.is_none(), "a client certificate needs `registry.authority_file` too");
            return Ok(None);
        };
        let authority = std::fs::read(authority).context("`registry.authority_file`")?;
        Ok(Some(EtcdTls { authority, identity }))
    }
}
