//! The rule for free space: marks on the count of free extents, as a kernel has for free pages.

use crate::Geometry;
use crate::tuning::{
    BURST_BYTES, BURST_SHARE, HEADROOM_SHARE, THROTTLED_BYTES, THROTTLED_EXTENTS, THROTTLED_SHARE,
    UPLOAD_BURST_BYTES, UPLOAD_BURST_SHARE, WATERMARK_SHARE,
};

/// Counts of free extents at which the store changes what it does.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Watermarks {
    /// The reserve. With no more than this, puts wait and garbage collection goes ahead of them.
    pub min: u32,
    /// Below this, large writes wait for garbage collection while small puts go on.
    pub throttle: u32,
    /// Below this, resets are flushed at once and do not wait for the next commit.
    pub low: u32,
    /// Below this, garbage collection runs.
    pub high: u32,
}

impl Watermarks {
    /// For flash, which keeps so many extents of [`Headroom`](super::Headroom).
    pub(crate) fn for_flash(geometry: &Geometry, min: u32, headroom: u32) -> Self {
        let (low, throttle) = (min + Self::step(geometry).max(2), min + THROTTLED_EXTENTS + 1);
        Self { min, throttle, low, high: low.max(throttle) + headroom }
    }

    /// For a hard disk whose `spare` extents would be free if it had no garbage. At peak load it is
    /// written faster than it can collect, so it keeps ahead. But most of the spare room is left to
    /// garbage, or every victim would be nearly full.
    pub(crate) fn for_hard_disk(geometry: &Geometry, min: u32, spare: u32) -> Self {
        Self::with_headroom(geometry, min, spare, 0)
    }

    /// The same for one that takes large bodies, and moves little else as its log is on flash. If it is
    /// small, a single upload could use up its headroom.
    pub(crate) fn for_large_bodies(geometry: &Geometry, min: u32, spare: u32) -> Self {
        Self::with_headroom(geometry, min, spare, UPLOAD_BURST_BYTES / geometry.extent_bytes)
    }

    fn with_headroom(geometry: &Geometry, min: u32, spare: u32, wanted: u32) -> Self {
        let low = min + Self::step(geometry).max(2);
        let burst = (BURST_BYTES / u64::from(geometry.extent_bytes)) as u32;
        let (throttle, usable) = (low + THROTTLED_EXTENTS + 1, spare.saturating_sub(low));
        let headroom = burst.clamp(usable / HEADROOM_SHARE, usable / BURST_SHARE);
        let headroom = headroom.max(wanted.min(usable / UPLOAD_BURST_SHARE));
        // On a small disk, a few extents last small puts for less than a second.
        let sooner = (headroom / THROTTLED_SHARE).min(THROTTLED_BYTES / geometry.extent_bytes);
        Self { min, throttle: throttle + sooner, low, high: throttle + headroom }
    }

    /// From `min` to `low` on a large disk.
    pub(crate) fn step(geometry: &Geometry) -> u32 {
        geometry.extents() / WATERMARK_SHARE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flash_collects_before_large_writes_take_the_extents_that_are_for_small_puts() {
        for extents in [32, 512, 2_000] {
            let marks = Watermarks::for_flash(&Geometry::tiny(extents), 6, 0);
            assert!(marks.high >= marks.throttle && marks.throttle > 6 + THROTTLED_EXTENTS);
        }
    }

    #[test]
    fn a_hard_disk_keeps_a_share_of_its_spare_room_or_enough_for_a_burst() {
        let high = |disk_bytes, spare| {
            Watermarks::for_hard_disk(&Geometry::new(disk_bytes, None), 6, spare).high
        };
        assert_eq!([high(8 << 30, 190), high(8 << 30, 1_000)], [12 + 30, 12 + 128]);
        assert_eq!(high(16_000_000_000_000, 16_471), 474 + 2_000);
    }

    #[test]
    fn only_a_small_disk_keeps_more_for_large_bodies() {
        let more = |disk_bytes, spare| {
            let geometry = Geometry::new(disk_bytes, None);
            Watermarks::for_large_bodies(&geometry, 6, spare).high
                - Watermarks::for_hard_disk(&geometry, 6, spare).high
        };
        assert_eq!([more(4 << 30, 129), more(8 << 30, 190), more(16 << 40, 16_471)], [25, 0, 0]);
    }

    #[test]
    fn a_hard_disk_of_any_size_that_is_85_percent_full_leaves_most_spare_room_to_garbage() {
        for geometry in (28..=44).map(|power| Geometry::new(1 << power, None)) {
            let spare = geometry.extents() * 15 / 100;
            let marks = Watermarks::for_hard_disk(&geometry, 6, spare);
            assert!(marks.throttle < marks.high && marks.high < spare / 2, "{marks:?} of {spare}");
        }
    }
}
