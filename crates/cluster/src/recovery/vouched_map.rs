//! Reading a map that no restore of the registry can have cut short.
//!
//! A quorum has a member that knows of each mark, and refuses a registry that has lost it. A member
//! that answers alone may be the very one that was marked, and never heard.

use std::sync::Arc;
use std::time::Duration;

use cairn_map::{Map, Rule};
use futures::FutureExt;

use crate::RestoreGuard;

/// The time between a node's checks of the registry's run, for each node of the cluster.
const CHECK_PERIOD_PER_NODE: Duration = Duration::from_millis(2);

impl RestoreGuard {
    /// A map with every change that was made before this call. `None` if the registry does not answer,
    /// or has restarted and has yet to be vouched for.
    pub(crate) async fn vouched_map(&self) -> Option<Arc<Map>> {
        let map = self.node.map();
        if map.is_never_restored() || !map.obeys(Rule::LoneReadsNeedAVouchedRegistry) {
            return self.node.refresh_paced().await;
        }
        let node = self.node.clone();
        let check = move || {
            let node = node.clone();
            async move {
                // The log is read between two sightings of one run, and so is that run's.
                let run = node.env.registry.run().await.ok().filter(|run| run.is_vouched)?;
                let map = node.refresh().await.ok()?;
                node.env.registry.is_still_in(run).await.ok()?.then_some(map)
            }
            .boxed()
        };
        self.run_checks.run(CHECK_PERIOD_PER_NODE * map.node_count() as u32, check).await?
    }
}
