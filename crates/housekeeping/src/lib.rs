//! What a disk needs both its replica and the coordinator for: repairing damaged objects,
//! removing what nobody will ask for again, and applying lifecycle rules.
//!
//! It must not know how a disk is opened, compared with others or moved.

mod kept;
mod lifecycle;
mod lost_rules;
mod repair;
mod sweep;

use std::pin::pin;
use std::sync::Arc;

use cairn_feed::Feed;
use cairn_objects::*;
use cairn_replica::Replica;
use futures::future::{join4, select};

use self::lifecycle::Filters;

/// The housekeeping of one disk.
pub struct Housekeeping {
    /// The node that has the disk.
    pub node: Arc<Node>,
    /// Says whether the map may be believed.
    pub guard: Arc<RestoreGuard>,
    /// Makes the reads and writes at a quorum.
    pub coordinator: Arc<Coordinator>,
    /// Says what a second site has yet to get.
    pub feed: Option<Arc<Feed>>,
    /// The disk.
    pub replica: Arc<Replica>,
}

impl Housekeeping {
    /// Goes on for as long as the node serves the disk.
    pub async fn run(self) {
        let [plain, tagged] =
            [Filters::WithoutTags, Filters::WithTags].map(|it| self.keep_expiring(it));
        let jobs = join4(self.keep_sweeping(), self.keep_repairing(), plain, tagged);
        select(pin!(self.replica.expire_leases_until_detached()), pin!(jobs)).await;
    }
}
