//! The client's side of the protocol: three replicas made to act as one register.
//!
//! A coordinator keeps nothing between requests that an answer depends on, so any node can be one
//! for any key, and may die at any step.

mod attempts;
mod behind;
mod bucket;
mod calls;
mod claim;
mod commit;
mod committed;
mod completion;
mod conditional;
mod confirm;
mod failed_writes;
mod get;
mod list;
mod lock;
mod multipart;
mod probe;
mod put;
mod put_stream;
mod quorum_read;
mod quorum_scan;
mod reserve;
mod room;
mod tags;
mod tally;

use std::sync::Arc;

pub(crate) use self::claim::ends_upload_before;
pub use self::get::Object;
pub use self::put::Put;
pub use self::tags::Description;
use crate::{Node, RestoreGuard};

/// Carries out clients' requests.
///
/// Every request counts references to it, which must not be on a cache line with what they read.
#[repr(align(128))]
pub struct Coordinator {
    pub(crate) node: Arc<Node>,
    guard: Arc<RestoreGuard>,
    pending_records: behind::PendingRecords,
    committed: committed::Committed,
}

impl Coordinator {
    pub(crate) fn new(node: Arc<Node>, guard: Arc<RestoreGuard>) -> Arc<Self> {
        let committed = committed::Committed::new(node.config.cache_bytes);
        Arc::new(Self { node, guard, pending_records: Default::default(), committed })
    }

    /// The node that it runs on.
    pub fn node(&self) -> &Arc<Node> {
        &self.node
    }
}
