//! Finding out that a rebuilt map lacks a floor under which tombstones have been dropped.
//!
//! Only the floor says that those keys were deleted. Without it, a disk that missed a delete has the
//! only word on its key. So each disk notes the last rise of a floor before it drops a tombstone,
//! and a rebuilt map keeps the span of epochs in which it knows of no rise.

use crate::format::Format;
use crate::rebuilt::EARLIER_EPOCH_MARGIN;
use crate::{Epoch, Map, PartitionId, Refusal};

impl Map {
    /// Each floor of partition `id` that a disk has settled, and this map lacks, is before this epoch.
    /// A rebuild may have cost the map such a floor, or it may [have fallen](Self::has_floor_fallen).
    pub fn forgotten_floors_end(&self, id: PartitionId) -> Epoch {
        match self.has_floor_fallen(id) {
            true => self.placed(id).floor_rose_at.max(self.rebuilt_at),
            false => self.rebuilt_at,
        }
    }

    /// Whether partition `id` has lost every member that had settled its floor, and has had no floor since.
    pub fn has_floor_fallen(&self, id: PartitionId) -> bool {
        self.partition(id).is_some_and(|it| it.floor == Epoch(0) && it.floor_rose_at > Epoch(0))
    }

    /// The last epoch in which any floor rose, or doubt took the place of a forgotten one.
    pub fn floor_rose_at(&self) -> Epoch {
        self.floor_rose_at
    }

    /// Whether a floor that rose in that epoch did so in a history which has been given up.
    pub fn lacks_floor(&self, rose_at: Epoch) -> bool {
        self.without_floors.iter().any(|span| span.contains(&rose_at))
    }

    /// Whether the copy that a rebuild went on from is known to have had a floor that rose in that epoch.
    /// If an earlier rebuild lies between, the copy may have had only the doubt that took its place.
    pub fn has_kept_floor(&self, rose_at: Epoch) -> bool {
        let soon_after = rose_at.0 + 1..rose_at.0 + EARLIER_EPOCH_MARGIN / 2;
        self.without_floors.iter().any(|span| soon_after.contains(&span.start.0))
    }

    /// Another history may have raised one since the last that this map knows of.
    pub(crate) fn forget_floors_before(&mut self, now: Epoch) {
        let since = Epoch(self.floor_rose_at.0 + 1);
        self.without_floors.pop_if(|span| span.start == since);
        self.without_floors.push(since..now);
    }

    pub(crate) fn recall_floor(&mut self, rose_at: Epoch) -> Result<(), Refusal> {
        if !self.lacks_floor(rose_at) {
            return Err(Refusal::AlreadySo);
        }
        // The doubt answers for every floor so far, so it is not cast again once it is accepted.
        // Where each span began still shows which floors were kept.
        match self.has_rules_of(Format::V10) {
            true => self.without_floors.iter_mut().for_each(|span| span.end = span.start),
            false => self.without_floors.clear(),
        }
        self.floor_rose_at = self.epoch;
        self.doubt_every_partition();
        Ok(())
    }

    pub(crate) fn doubt_every_partition(&mut self) {
        (0..self.partition_count()).for_each(|id| self.cast_doubt(PartitionId(id)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClusterId;

    /// As in a format-7 map, no partition says when its floor rose.
    #[test]
    fn a_rebuilt_map_has_kept_only_the_floors_that_its_copy_had() {
        let mut copy = Map::new(ClusterId(1), (2, 3));
        (copy.floor_rose_at, copy.epoch) = (Epoch(50), Epoch(60));
        let kept = |map: &Map| [40, 50, 51].map(|it| map.has_kept_floor(Epoch(it)));
        let mut map = copy.rebuilt(copy.epoch);
        assert_eq!(kept(&map), [true, true, false]);
        map.floor_rose_at = map.epoch;
        assert_eq!(kept(&map.rebuilt(map.epoch)), [true, true, false]);
        map.recall_floor(Epoch(51)).expect("it lacks that");
        assert!(!map.lacks_floor(Epoch(51)));
        assert_eq!(kept(&map), [true, true, false]);
        assert_eq!(kept(&map.rebuilt(map.epoch)), [true, true, false]);
    }
}
