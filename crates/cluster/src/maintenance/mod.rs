//! What a disk needs both its replica and the coordinator for: repairing damaged objects, and
//! removing what nobody will ask for again.

mod repair;
mod sweep;

use std::pin::pin;
use std::sync::Arc;

use futures::future::{join, select};

use crate::{Coordinator, Node, Replica, RestoreGuard};

/// The maintenance of one disk.
pub(crate) struct Maintenance {
    pub node: Arc<Node>,
    pub guard: Arc<RestoreGuard>,
    pub coordinator: Arc<Coordinator>,
    pub replica: Arc<Replica>,
}

impl Maintenance {
    /// Goes on for as long as the node serves the disk.
    pub async fn run(self) {
        let jobs = join(self.keep_sweeping(), self.keep_repairing());
        select(pin!(self.replica.expire_leases_until_detached()), pin!(jobs)).await;
    }
}
