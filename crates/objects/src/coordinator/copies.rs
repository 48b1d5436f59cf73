//! Refusing at once a copy that will not fit beside those that are under way.
//!
//! A disk keeps no room for bytes that are only declared, as a client may never send them. Those of
//! a copy are sure to come. So a coordinator adds what its other copies have yet to write to the room
//! that it asks for. This is only a forecast: writes through other nodes can still take that room.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use cairn_map::DiskId;
use cairn_store::Key;
use futures::future::join_all;
use parking_lot::Mutex;

use crate::message::{Op, Refusal};
use crate::route::Route;
use crate::{Coordinator, Error};

/// A coordinator's copies, oldest first.
pub type Copies = Mutex<Vec<Weak<RunningCopy>>>;

/// It counts until it is dropped.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct RunningCopy {
    disks: Vec<DiskId>,
    pub due_bytes: AtomicU64,
    /// Held until it has been let in or refused.
    asking: tokio::sync::Mutex<()>,
}

impl Coordinator {
    /// Fails if too few members of `key` have room for this copy after the earlier ones.
    pub(super) async fn admit_copy(
        self: &Arc<Self>,
        key: &Key,
        size_bytes: u64,
    ) -> Result<Option<Arc<RunningCopy>>, Error> {
        let Ok(route) = self.node.route(key) else { return Ok(None) };
        let copy = Arc::new(RunningCopy {
            disks: route.seats().map(|seat| route.disks[seat].disk).collect(),
            due_bytes: size_bytes.into(),
            asking: Default::default(),
        });
        let _asking = copy.asking.lock().await;
        let earlier = {
            let mut copies = self.copies.lock();
            copies.retain(|it| it.strong_count() > 0);
            let earlier = copies.clone();
            copies.push(Arc::downgrade(&copy));
            earlier
        };
        if !self.fits_after(&earlier, &route, size_bytes).await {
            // Some of those that it counted may be refused themselves.
            for other in earlier.iter().filter_map(Weak::upgrade) {
                drop(other.asking.lock().await);
            }
            if !self.fits_after(&earlier, &route, size_bytes).await {
                copy.due_bytes.store(0, Relaxed);
                return Err(Error::Full);
            }
        }
        Ok(Some(copy.clone()))
    }

    /// A member with no other copy to come is not asked, as it judges the first window by the whole size.
    async fn fits_after(
        self: &Arc<Self>,
        earlier: &[Weak<RunningCopy>],
        route: &Route,
        size_bytes: u64,
    ) -> bool {
        let asked = route.seats().map(|seat| async move {
            let others = earlier.iter().filter_map(Weak::upgrade);
            let others = others.filter(|it| it.disks.contains(&route.disks[seat].disk));
            let due_bytes: u64 = others.map(|it| it.due_bytes.load(Relaxed)).sum();
            if due_bytes == 0 {
                return None;
            }
            let ask = Op::Room { size_bytes: size_bytes + due_bytes, replaces: None };
            let answer = self.registers.ask_for_room(route, seat, ask, false).await;
            matches!(answer, Err(Refusal::Full | Refusal::TooLarge)).then_some(seat)
        });
        let full = Vec::from_iter(join_all(asked).await.into_iter().flatten());
        full.is_empty() || route.is_write_quorum(|seat| !full.contains(&seat))
    }
}
