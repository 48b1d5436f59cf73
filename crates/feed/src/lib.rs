//! The change feed: each write that takes effect in a bucket with rules is told to their targets at
//! least once, or else a later write of its register is.
//!
//! One seat *owns* each partition. Its disk
//!
//! 1. notes the keys that are written to it (`tap`), and searches its index for those that it has not
//!    watched (`harvest`);
//! 2. reads each at a quorum, and makes [`Record`]s of what that shows (`harvest`);
//! 3. gives them to the [`Courier`] (`outlet`) or, if that fails, puts them into the *spool*, which is
//!    a hidden bucket of ordinary objects (`spool`);
//! 4. settles no seal while it owes any that it had after its round ([`Feed::unreported`]).
//!
//! **Invariant:** whatever lies below a partition's floor has been delivered or spooled. So the floor
//! is the feed's cursor, and nothing else need be stored. What a second site is known to have is in `sent`.
//!
//! It must not know about rounds, or about how a target is reached.

mod backlog;
mod harvest;
mod outlet;
mod record;
mod resync;
mod sent;
mod spool;
mod tap;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use cairn_map::DiskId;
use cairn_objects::{Coordinator, Node, Upkeep};
use cairn_store::Handle;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

pub use backlog::Backlog;
pub use record::{Record, decode_batch};
pub use resync::{ResyncCursor, Resynced};
pub use sent::Sent;
pub use spool::is_spool;
pub use tap::Tap;

/// How many quorum reads one node's feed makes at a time.
const READS_AT_ONCE: usize = 128;

/// Takes records to targets.
pub trait Courier: Send + Sync + 'static {
    /// Done once the `target` at `address` has taken all but those that it gives back. After an error
    /// it may have any. Reasons are shown to operators, so they must hold no secret.
    ///
    /// A first try is dropped at the end of its `patience`. Any other is awaited, and so must end.
    fn deliver<'a>(
        &'a self,
        target: &'a str,
        address: &'a str,
        records: &'a [Record],
        patience: Option<Duration>,
    ) -> BoxFuture<'a, Result<Left, String>>;
}

/// The records that a target has not taken, though it works. They wait in the spool, and hold up no others.
#[derive(Debug, Default)]
pub struct Left {
    /// Which they are.
    pub records: Vec<Record>,
    /// What is wrong with one of them, unless all only take long.
    pub why: Option<String>,
}

/// One node's part of the feed.
pub struct Feed {
    coordinator: Arc<Coordinator>,
    upkeep: Upkeep,
    courier: OnceLock<Arc<dyn Courier>>,
    /// By target.
    outlets: Mutex<BTreeMap<String, outlet::Outlet>>,
    taps: Mutex<Vec<Weak<Tap>>>,
    reads: Semaphore,
}

/// How one target fares, as one node sees it.
#[derive(Debug, Clone, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct TargetState {
    /// How many records it has taken from this process.
    pub delivered: u64,
    /// Why it did not take the last.
    pub failure: Option<String>,
    /// This node's share of what waits for it in the spool.
    pub backlog: Backlog,
}

impl Feed {
    /// It spools everything until it is [connected](Self::connect).
    pub fn new(coordinator: Arc<Coordinator>, upkeep: Upkeep) -> Arc<Self> {
        let (courier, outlets, taps) = Default::default();
        let reads = Semaphore::new(READS_AT_ONCE);
        Arc::new(Self { coordinator, upkeep, courier, outlets, taps, reads })
    }

    /// Gives it its one courier.
    pub fn connect(&self, courier: Arc<dyn Courier>) {
        self.courier.get_or_init(|| courier);
    }

    /// For one opening of a disk.
    pub fn tap(&self, disk: DiskId) -> Arc<Tap> {
        let memory = self.upkeep.silent_after * 3;
        let tap = Arc::new(Tap::new(disk, self.node().env.runtime.clone(), memory));
        let mut taps = self.taps.lock();
        taps.retain(|it| it.strong_count() > 0);
        taps.push(Arc::downgrade(&tap));
        tap
    }

    /// Does one disk's share of the work. Without targets and rules, it only waits for a map with some.
    pub async fn keep_reporting(self: &Arc<Self>, tap: &Tap, store: &Handle) {
        let sweep = async {
            self.node().map_where(|map| spool::homes(map).next().is_some()).await;
            self.keep_sweeping(tap, store).await;
        };
        let report = async {
            self.node().map_where(|map| map.fed_buckets().next().is_some()).await;
            futures::join!(
                self.keep_following(tap),
                self.keep_searching(tap, store),
                self.keep_harvesting(tap, store)
            );
        };
        futures::join!(sweep, report);
    }

    /// Of each target that is in the map or in this node's share of the spool.
    pub fn targets(&self) -> BTreeMap<String, TargetState> {
        let map = self.node().map();
        let mut all =
            BTreeMap::from_iter(map.targets().map(|it| (it.to_owned(), TargetState::default())));
        for (name, backlog) in self.open_taps().flat_map(|it| it.backlogs.lock().clone()) {
            all.entry(name).or_default().backlog.add(backlog);
        }
        let outlets = self.outlets.lock();
        for (name, state) in &mut all {
            outlets.get(name).inspect(|it| it.describe(state, self.node().now()));
        }
        all
    }

    /// How long the oldest write has waited that this node has neither delivered nor spooled.
    pub fn lag(&self) -> Duration {
        let oldest = self.open_taps().filter_map(|it| it.oldest_owed()).min();
        oldest.map_or(Duration::ZERO, |it| self.node().now() - it)
    }

    fn open_taps(&self) -> impl Iterator<Item = Arc<Tap>> {
        self.taps.lock().clone().into_iter().filter_map(|it| it.upgrade())
    }

    fn node(&self) -> &Arc<Node> {
        self.coordinator.registers.node()
    }

    async fn sleep(&self, duration: Duration) {
        self.node().env.runtime.sleep(duration).await;
    }
}
