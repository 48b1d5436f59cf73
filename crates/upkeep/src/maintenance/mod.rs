//! What a disk needs both its replica and the coordinator for: repairing damaged objects,
//! removing what nobody will ask for again, and applying lifecycle rules.

mod kept;
mod lifecycle;
mod lost_rules;
mod repair;
mod sweep;

use std::pin::pin;
use std::sync::Arc;

use futures::future::{join4, select};

use self::lifecycle::Filters;
use crate::feed::Feed;
use crate::{Coordinator, Node, Replica, RestoreGuard};

/// The maintenance of one disk.
pub struct Maintenance {
    pub node: Arc<Node>,
    pub guard: Arc<RestoreGuard>,
    pub coordinator: Arc<Coordinator>,
    pub feed: Option<Arc<Feed>>,
    pub replica: Arc<Replica>,
}

impl Maintenance {
    /// Goes on for as long as the node serves the disk.
    pub async fn run(self) {
        let [plain, tagged] =
            [Filters::WithoutTags, Filters::WithTags].map(|it| self.keep_expiring(it));
        let jobs = join4(self.keep_sweeping(), self.keep_repairing(), plain, tagged);
        select(pin!(self.replica.expire_leases_until_detached()), pin!(jobs)).await;
    }
}
