//! How many extents are kept free for compacting the index.
//!
//! A compaction of all runs needs as much room again as the index has. Keeping that free makes
//! every victim fuller, so while garbage collection is sure to get it back, it is *lent* to
//! clients. When a compaction falls due, it is saved up again a little at a time.

use crate::tuning::FILLED_PER_SAVED;

/// What the reserve is sized from, all in extents.
#[derive(Clone, Copy)]
pub struct Demand {
    /// How many the log has ever filled.
    pub clock: u64,
    /// What compacting all runs would still take.
    pub whole: u32,
    /// What the running compactions may still take.
    pub promised: u32,
    /// The garbage that would be left after paying for stale runs and for moving every entry once.
    pub garbage: u32,
}

#[derive(Default)]
pub struct CompactionReserve {
    /// The extents that a compaction waits for, and the clock when it began to.
    awaited: Option<(u32, u64)>,
    /// Writers have stalled, so nothing is lent until the room is all back.
    pub recalled: bool,
}

impl CompactionReserve {
    /// Says how many extents the next compaction waits for, if one does.
    pub fn save_for(&mut self, extents: Option<u32>, clock: u64) {
        let since = self.awaited.map_or(clock, |(_, since)| since);
        self.awaited = extents.map(|extents| (extents, since));
    }

    /// The free extents that nothing but the index may take.
    pub fn kept(&self, demand: Demand) -> u32 {
        let saved = self.awaited.map_or(0, |(extents, since)| {
            ((demand.clock - since) / FILLED_PER_SAVED).min(extents.into()) as u32
        });
        // The index shrinks as keys are forgotten, but the input of a running compaction does not.
        let most = demand.whole.max(demand.promised);
        (demand.promised + saved).clamp(demand.whole - self.lendable(demand), most)
    }

    /// What a compaction waits for beyond that. Garbage collection frees it as fast as it can.
    pub fn unsaved(&self, demand: Demand) -> u32 {
        self.awaited.map_or(0, |(extents, _)| {
            (demand.promised + extents).min(demand.whole).saturating_sub(self.kept(demand))
        })
    }

    /// Half of the garbage, so that on a disk that fills up the room comes back half as fast as
    /// clients write. The last extent is never lent: moves need it to end a stall.
    pub fn lendable(&self, demand: Demand) -> u32 {
        if self.recalled { 0 } else { (demand.garbage / 2).min(demand.whole.saturating_sub(1)) }
    }
}
