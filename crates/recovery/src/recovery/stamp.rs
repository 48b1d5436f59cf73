//! A count on the disk that the map keeps a copy of.
//!
//! It is raised, durably, before each thing that the disk tells the map about its contents: that
//! it opened, finished a round, or forgot a partition. So a disk that was rolled back past any of
//! them shows a lower count than the map's. Such a disk does not raise it until that is on
//! record, however often it is restarted, which is not true of the store's own counts.
//!
//! After a rebuild it leaps to that epoch. A rebuilt map cannot tell the histories before it apart,
//! and a disk that was put back into one of those must not get as far by counting.

use std::sync::OnceLock;

use cairn_map::{Epoch, Landmark};
use cairn_store::{Error, Handle};
use parking_lot::Mutex;

use super::DiskVow;
use crate::Node;
use crate::notes::{self, StampNote};

/// A count on a disk that the map also has, by which a disk that has gone back is noticed.
pub struct Stamp {
    count: Mutex<u64>,
    /// Where the node's map was when it was last raised before this opening, or the disk's vow if
    /// that is later. The epoch alone would not do, as a restored registry may have come as far by
    /// another way.
    pub seen: Landmark,
    /// The epoch in which it was last raised before this opening. The disk had not gone back then.
    pub raised_at: Epoch,
    /// Since when the disk has noted each partition that it leaves. An earlier release did not.
    notes_since: OnceLock<Epoch>,
    /// Whether it was last raised, before this opening, by a release that notes [acceptances](notes::Heard).
    pub notes_acceptances: bool,
    /// The last rebuild of the map that has admitted the disk's history.
    pub admitted_under: Epoch,
}

impl Stamp {
    /// That of the disk with this `store`.
    pub async fn read(store: &Handle) -> Result<Self, Error> {
        let new = StampNote { notes_floors_since: Some(Epoch(1)), ..StampNote::default() };
        let StampNote { count, landmark, notes_floors_since, notes_acceptances } =
            notes::read(store).await?.unwrap_or(new);
        let seen = std::cmp::max_by_key(DiskVow::read(store).await?, landmark, |it| it.epoch);
        let notes_since = notes_floors_since.map(OnceLock::from).unwrap_or_default();
        let (count, admitted_under) = (Mutex::new(count), Epoch(0));
        let raised_at = landmark.epoch;
        Ok(Self { count, seen, raised_at, notes_since, notes_acceptances, admitted_under })
    }

    /// Whether an earlier release may have run the disk after `epoch` began.
    pub fn was_unnoting_in(&self, epoch: Epoch) -> bool {
        self.notes_since.get().is_none_or(|&since| since > Epoch(1) && since >= epoch)
    }

    /// Whether the disk has yet to open under a release that keeps notes.
    pub fn is_an_earlier_releases(&self) -> bool {
        self.notes_since.get().is_none()
    }

    /// How far it has been raised.
    pub fn count(&self) -> u64 {
        *self.count.lock()
    }

    /// Goes on from the map's `count`, after a roll-back.
    pub fn skip_to(&self, count: u64) {
        let mut own = self.count.lock();
        *own = count.max(*own);
    }

    /// Flushes all that the store has accepted, and then a higher count, which it gives.
    pub async fn raise(&self, store: &Handle, node: &Node) -> Result<u64, Error> {
        store.flush().await?;
        // Both under the lock: notes rank by epoch first, and the higher count must win.
        let (note, map) = {
            let mut count = self.count.lock();
            let map = node.map();
            *count = map.rebuilt_at().0.max(*count + 1);
            let note = StampNote {
                count: *count,
                landmark: map.landmark(map.epoch()),
                notes_floors_since: Some(*self.notes_since.get_or_init(|| map.epoch())),
                notes_acceptances: true,
            };
            (note, map)
        };
        let raised = notes::write(store, &(), &note);
        // After another rebuild this opening is over, and the next must find the timeline as it was.
        if map.rebuilt_at() == self.admitted_under {
            DiskVow::raise_to(store, &map).await?;
        }
        raised.await.map(|_| note.count)
    }
}
