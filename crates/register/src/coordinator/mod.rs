//! The client's side of the protocol: three replicas made to act as one register.
//!
//! A coordinator keeps nothing between requests that an answer depends on, so any node can be one
//! for any key, and may die at any step.

pub mod alone;
pub mod attempts;
pub mod behind;
pub mod calls;
pub mod claim;
pub mod closing;
pub mod commit;
mod committed;
pub mod conditional;
pub mod confirm;
pub mod dating;
pub mod erase;
mod failed_writes;
pub mod get;
pub mod list;
pub mod list_uploads;
pub mod lock;
pub mod metadata;
pub mod parts;
pub mod probe;
pub mod put_stream;
pub mod quorum_read;
mod quorum_scan;
pub mod reserve;
mod restream;
pub mod room;
mod shedding;
pub mod tally;
mod tops;
pub mod versions;

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;

pub use self::claim::Veto;
pub use self::claim::ends_upload_before;
pub use self::get::Object;
use crate::policy::Budget;
use crate::{Instant, Node, RestoreGuard};

/// Carries out clients' requests.
///
/// Every request counts references to it, which must not be on a cache line with what they read.
#[repr(align(128))]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Registers {
    pub node: Arc<Node>,
    pub guard: Arc<RestoreGuard>,
    pending_records: behind::PendingRecords,
    interrupted_claims: behind::InterruptedClaims,
    committed: committed::Committed,
    streamed: restream::StreamedBodies,
    blocked_partition: quorum_scan::BlockedPartition,
    /// When it may next be logged that the map is older than a key.
    next_complaint: Mutex<Instant>,
    /// Memory for the rounds of listings that are longer than their callers account for.
    pub long_rounds: Budget,
    /// For finding the parts of uploads that have ended, which no client waits for.
    part_searches: Semaphore,
    /// The room that the tombstones of the deletes under way may take.
    tombstone_bytes: Semaphore,
}

impl Registers {
    /// Those of `node`.
    pub fn new(node: Arc<Node>, guard: Arc<RestoreGuard>) -> Arc<Self> {
        let committed = committed::Committed::new(node.config.cache_bytes);
        Arc::new(Self {
            long_rounds: Budget::new(node.config.transfer_bytes / 8),
            part_searches: Semaphore::new(parts::SEARCHES_AT_ONCE),
            tombstone_bytes: Semaphore::new(room::TOMBSTONE_BYTES_AT_ONCE),
            pending_records: Default::default(),
            interrupted_claims: Default::default(),
            blocked_partition: Default::default(),
            streamed: Default::default(),
            next_complaint: Mutex::default(),
            node,
            guard,
            committed,
        })
    }

    /// The node that it runs on.
    pub fn node(&self) -> &Arc<Node> {
        &self.node
    }
}
