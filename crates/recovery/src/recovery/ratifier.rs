//! Deciding which node has changes ratified: the controller, or failing that any other.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{Either, select};

use crate::RestoreGuard;
use crate::jobs::Blocker;

/// A call for vows is followed by a rest of this long for each node, which bounds the calls that it
/// makes.
const REST_PER_NODE: Duration = Duration::from_micros(200);

/// What an operator is told while too few nodes answer for a ratification.
pub const NO_MAJORITY: &str = "most nodes must answer before partitions can move, or disks or buckets \
                           be added; start them, or declare the disks of dead ones lost";

impl RestoreGuard {
    /// Has changes of the map ratified, for as long as it runs.
    pub async fn keep_ratifying(&self) {
        let (follower, job) = (&self.node.follower, self.node.job("ratify", None, "times"));
        loop {
            job.set_left(self.node.map().awaits_ratification().into());
            let map = follower.until(cairn_map::Map::awaits_ratification).await;
            let (ratified, nodes) = (map.ratified(), map.node_count() as u32);
            drop(map);
            let progress = follower.until(|map| map.ratified() > ratified);
            let step_in_at = self.node.now() + self.deference(nodes);
            let turn = async {
                while !follower.is_controller() && self.node.now() < step_in_at {
                    self.node
                        .env
                        .runtime
                        .sleep(self.upkeep.retry_after.min(step_in_at - self.node.now()))
                        .await;
                }
            };
            if let Either::Left(_) = select(pin!(progress), pin!(turn)).await {
                self.lacks_majority.store(false, Relaxed);
                continue;
            }
            let ratify = async {
                self.ratify(self.upkeep.peer_timeout).await.then_some(()).ok_or(NO_MAJORITY)
            };
            let carried = job.attempt(Blocker::Majority, ratify).await.is_ok();
            self.lacks_majority.store(!carried, Relaxed);
            let retry = if carried { Duration::ZERO } else { self.upkeep.retry_after };
            self.node.env.runtime.sleep(retry + REST_PER_NODE * nodes).await;
        }
    }

    /// How long to leave it to others. They are so spread out that one or two step in, and the first
    /// of them the later the more a call for vows costs.
    fn deference(&self, nodes: u32) -> Duration {
        let spread = nodes * (1 + nodes / 20);
        self.upkeep.retry_after * (4 + self.node.env.runtime.random() as u32 % spread.max(1))
    }

    /// Why a change is not being ratified, if one is stuck.
    pub fn ratification_problem(&self) -> Option<String> {
        let stuck = self.lacks_majority.load(Relaxed) && self.node.map().awaits_ratification();
        stuck.then(|| NO_MAJORITY.into())
    }
}
