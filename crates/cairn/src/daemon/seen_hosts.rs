//! The hosts that a node has served during an upgrade, which outlast its restarts in `state_dir`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use cairn_s3::Hosts;

use super::Daemon;
use crate::config::Config;
use crate::nap::nap;
use crate::secrets;

const SAVE_EVERY: Duration = Duration::from_secs(1);

fn file(config: &Config) -> PathBuf {
    config.state_dir.join("seen-hosts")
}

/// Those that are in use are soon seen again, so a file that cannot be read is passed over.
pub(super) fn load(config: &Config) -> Arc<Hosts> {
    let own = config.tls.iter().flat_map(|it| &it.host).chain([&config.name]);
    Hosts::new(own, secrets::read_private_json(&file(config)).unwrap_or_default()).into()
}

impl Daemon {
    /// Ends once unknown hosts are refused, as no more can then be seen.
    pub async fn keep_saving_seen_hosts(self: Arc<Self>) {
        let mut saved = self.hosts.seen();
        while self.host().is_ok_and(|it| !it.node().map().refuses_unknown_hosts()) {
            nap(SAVE_EVERY).await;
            let (seen, path) = (self.hosts.seen(), file(&self.config));
            if seen.keys().ne(saved.keys()) {
                let json = serde_json::to_vec(&seen).expect("plain data always encodes");
                let write =
                    tokio::task::spawn_blocking(move || secrets::write_private(&path, json));
                if let Ok(Ok(())) = write.await {
                    saved = seen;
                }
            }
        }
    }
}
