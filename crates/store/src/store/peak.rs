//! Getting a full hard disk through a peak, in which it cannot reclaim as fast as it is written.
//!
//! It frees extents beforehand. Should those run low, it takes the cheapest victims, and leaves
//! the gets that it can to the other replicas, which gives it their time.

use std::time::Duration;

use super::Store;
use super::space::Need;

/// What a minute or so of a peak writes.
const BURST_BYTES: u64 = 1 << 30;
/// On a large disk this share of the spare room lasts for hours. More would cost: what is free is
/// not spread over the extents as garbage, so each victim has more to move.
const RESERVE_SHARE: u32 = 8;
/// A disk is not short while this share of its extents is free.
const AMPLE_SHARE: u32 = 16;
/// How much longer a get should rather wait elsewhere than be read from a disk that has no room.
const MOST_PENALTY: Duration = Duration::from_millis(30);

impl Store {
    /// How many of its `spare` extents a hard disk keeps free, even while it is busy.
    pub(super) fn peak_reserve(&self, spare: u32) -> u32 {
        (spare * 3 / 4).min(self.room_for_a_burst()).max(self.low_water() + spare / RESERVE_SHARE)
    }

    /// From 0 while the reserve is ample, or the disk does not seek, to 1 when puts have to wait.
    pub(super) fn shortage(&self) -> f64 {
        let share = self.medium.geometry.extents() / AMPLE_SHARE;
        let ample = share.clamp(self.low_water(), self.room_for_a_burst());
        let (free, reserve_for) = (self.medium.extents.free_count(), self.reserve_for(Need::Chunk));
        match self.medium.scheduler.seeks() && free < ample {
            true => f64::from(ample - free) / f64::from(ample - reserve_for.min(free)),
            false => 0.0,
        }
    }

    /// Whether a shortage is young enough to be a peak. One that outlasts the reserve twice over
    /// is how the disk is used, and the cheapest victims are then the dearer choice under skew.
    pub(super) fn is_in_a_peak(&self) -> bool {
        let filled = self.medium.extents.clock - self.gc.ample_at;
        self.shortage() > 0.0 && filled < 2 * u64::from(self.room_for_a_burst())
    }

    /// How much longer a get had better wait at another replica, so that this one can reclaim.
    pub(super) fn penalty(&self) -> Duration {
        MOST_PENALTY.mul_f64(if self.gc.is_moving() { self.shortage() } else { 0.0 })
    }

    fn room_for_a_burst(&self) -> u32 {
        self.low_water() + (BURST_BYTES / u64::from(self.medium.geometry.extent_bytes)) as u32
    }
}
