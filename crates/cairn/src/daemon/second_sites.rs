//! The node's part in keeping second sites.

use std::sync::Arc;

use anyhow::Result;
use cairn_replication::Replicator;

use super::Daemon;

impl Daemon {
    pub fn replicator(self: &Arc<Self>) -> Result<&Replicator> {
        let (host, keys) = (self.host()?, self.keys()?);
        let new = || Replicator::new(host.coordinator().clone(), host.feed.clone(), keys.clone());
        Ok(self.replicator.get_or_init(new))
    }
}
