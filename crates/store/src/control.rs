//! Which of the store's control loops are acting, for metrics and for the log.

use crate::tuning::QUIET_TICKS;

/// Something that the store does of its own accord, and that can cost its clients time.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Control {
    /// Garbage collection copies chunks, as the free extents are below the high watermark.
    Gc,
    /// It copies them out of extents that are mostly padding.
    PaddingGc,
    /// Flash keeps more extents free than usual, as writers have had to wait.
    Headroom,
    /// Large writes wait, to leave the last free extents to small puts.
    LargeWriteThrottle,
    /// Writes wait for free extents.
    SpaceWait,
    /// Writes wait for the device, for a checkpoint, or for there to be fewer runs.
    WriteBackpressure,
    /// Writes wait for room, and nothing under way would bring any.
    Stall,
    /// A compaction is due, and waits for free extents.
    CompactionWait,
    /// Checkpoints and compactions wait for the device.
    IndexBackpressure,
    /// Walks over the index slow down for readers.
    WalkThrottle,
    /// Requests are ordered for a disk that seeks.
    Elevator,
}

impl Control {
    /// Every one, with its name in metrics and in the log.
    pub const ALL: [(Self, &str); 11] = [
        (Self::Gc, "gc"),
        (Self::PaddingGc, "padding_gc"),
        (Self::Headroom, "headroom"),
        (Self::LargeWriteThrottle, "large_write_throttle"),
        (Self::SpaceWait, "space_wait"),
        (Self::WriteBackpressure, "write_backpressure"),
        (Self::Stall, "stall"),
        (Self::CompactionWait, "compaction_wait"),
        (Self::IndexBackpressure, "index_backpressure"),
        (Self::WalkThrottle, "walk_throttle"),
        (Self::Elevator, "elevator"),
    ];
}

/// Which control loops have acted lately.
#[derive(Debug, Clone, Copy, Default)]
pub struct Controls {
    /// For each, the ticks until it counts as stopped.
    ticks_left: [u8; Control::ALL.len()],
    reported: [bool; Control::ALL.len()],
}

impl Controls {
    /// Whether it has acted in about the last half minute.
    pub fn is_active(&self, control: Control) -> bool {
        self.ticks_left[control as usize] > 0
    }

    pub(crate) fn note(&mut self, control: Control) {
        self.ticks_left[control as usize] = QUIET_TICKS;
    }

    /// The names of those that have started (`true`) or stopped since the last tick.
    pub(crate) fn tick(&mut self) -> Vec<(&'static str, bool)> {
        let changes = Control::ALL.into_iter().filter_map(|(control, name)| {
            let (nth, active) = (control as usize, self.is_active(control));
            self.ticks_left[nth] -= u8::from(active);
            (std::mem::replace(&mut self.reported[nth], active) != active).then_some((name, active))
        });
        changes.collect()
    }
}
