//! Stopping together with other nodes.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{AdminCall, Daemon};

/// Also the time that a peer has to notice a signal which it was sent together with this node.
const ASK_EVERY: Duration = Duration::from_millis(200);

impl Daemon {
    /// Says that this node's own requests have ended, and waits for those of the peers that are
    /// stopping too: they need this node's disks. It all fits in the time that requests are given.
    pub async fn let_peers_finish(&self) {
        self.has_finished.store(true, Relaxed);
        let (Some(since), Ok(host)) = (self.stopping.get(), self.host()) else { return };
        let map = host.node().map();
        let waits = map.nodes().map(async |peer| {
            sleep(ASK_EVERY).await;
            while self.send(peer, AdminCall::IsFinishing).await.unwrap_or(false) {
                sleep(ASK_EVERY).await;
            }
        });
        let limit = self.config.cluster.stop_notice() + cairn_port::GRACE;
        let _ = timeout(limit.saturating_sub(since.elapsed()), join_all(waits)).await;
    }

    pub(super) fn is_finishing(&self) -> bool {
        self.stopping.get().is_some() && !self.has_finished.load(Relaxed)
    }
}
