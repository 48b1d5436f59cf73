//! Driving a store's background work, and stopping it.

use super::Handle;
use crate::store::Store;
use crate::{Observer, Pending};

impl Handle {
    /// Replaces the observer. Done when the new one has seen the whole index, or has taken over what
    /// an earlier opening's had seen. The old one is told of every change until then, and is then dropped.
    pub fn observe(&self, observer: Box<dyn Observer>) -> Pending<()> {
        self.request(|store| store.observe(observer))
    }

    /// Shows the whole index to a second observer, which is then dropped.
    pub fn recount(&self, observer: Box<dyn Observer>) -> Pending<()> {
        self.request(|store| store.recount(observer))
    }

    /// Verifies about `bytes` more of the disk, and says whether that ended a pass over all of it.
    /// What it finds comes as [`Event::Damaged`](crate::Event::Damaged).
    pub fn scrub(&self, bytes: u64) -> Pending<bool> {
        self.request(|store| store.scrub(bytes))
    }

    /// Has the scrub start from the first extent. Otherwise it keeps its place, also across a restart.
    pub fn rewind_scrub(&self) {
        drop(self.step(Store::rewind_scrub));
    }

    /// Takes a checkpoint now.
    pub fn checkpoint(&self) -> Pending<()> {
        self.request(Store::checkpoint)
    }

    /// Has the log go to the device's flash area, overwriting what is there, or has everything leave
    /// it. Done when the superblock says so: an area that has been left may then be taken away.
    ///
    /// An area that is [too small](crate::Geometry::flash_extents_in) counts as none, and one that has
    /// changed its size is left and taken again. A later call for something else ends this one with
    /// [`Error::Closed`](crate::Error::Closed). The disk has format 5 from its first area on.
    pub fn use_flash(&self, is_wanted: bool) -> Pending<()> {
        let bytes = if is_wanted { self.0.device.flash_bytes() } else { 0 };
        self.request(|store| store.use_flash(bytes))
    }

    /// Says that the disk's [going back](crate::Opened::gone_back) is on record elsewhere. Done when
    /// no later opening will report it.
    pub fn forget_going_back(&self) -> Pending<()> {
        self.request(Store::forget_going_back)
    }

    /// Starts compacting the whole index into one run.
    pub fn compact(&self) {
        drop(self.step(Store::compact));
    }

    /// Starts reclaiming one extent, whether or not the room is needed.
    pub fn reclaim(&self) {
        drop(self.step(Store::reclaim));
    }

    /// Recounts every extent from the index, and lists what does not agree: a pointer into an
    /// extent that has been reset, or room that nothing accounts for. The list should be empty.
    pub fn audit(&self) -> Pending<Vec<String>> {
        self.request(Store::audit)
    }

    /// Finishes the writes submitted so far and stops cleanly. Gives the final flush count.
    pub fn close(&self) -> Pending<u64> {
        self.request(Store::close)
    }

    /// To be called about once a second, so that the last batches are confirmed. Returns the name
    /// of each [`Control`](crate::Control) that has started (`true`) or stopped, for the log.
    pub fn tick(&self) -> Vec<(&'static str, bool)> {
        self.step(Store::handle_tick).unwrap_or_default()
    }
}
