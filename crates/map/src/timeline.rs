//! The epochs that one history has come through, apart from any map.
//!
//! Each disk keeps the timeline of the maps that it has served under. So two disks can tell where
//! their histories parted, even if every map that knew of either has been lost.

use std::ops::Range;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::history::TRAIL_EPOCHS;
use crate::{Epoch, Landmark, Map};

/// The digests of eight epochs in a row, the first of which is a multiple of eight. Zero stands for none.
pub type DigestBlock = [u32; Timeline::BLOCK_EPOCHS as usize];

/// One history, up to some epoch.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    /// Where it ends.
    pub last: Epoch,
    /// The epochs that its leaps and rebuilds skipped. These tell histories apart however old they are.
    pub skips: Vec<Range<Epoch>>,
    /// Of its latest epochs, each block under its first epoch.
    pub digests: OrdMap<Epoch, DigestBlock>,
}

impl Timeline {
    /// How many epochs a [`DigestBlock`] covers.
    pub const BLOCK_EPOCHS: u64 = 8;
    /// How many blocks cover as many epochs as a map remembers.
    pub const MAX_BLOCKS: u64 = TRAIL_EPOCHS as u64 / Self::BLOCK_EPOCHS;

    /// The first epoch of the block that `epoch` is in.
    pub fn block_of(epoch: Epoch) -> Epoch {
        Epoch(epoch.0 - epoch.0 % Self::BLOCK_EPOCHS)
    }

    /// Adds the digest of `landmark`, if it has one.
    pub fn insert(&mut self, landmark: Landmark) {
        let block = self.digests.entry(Self::block_of(landmark.epoch)).or_default();
        block[(landmark.epoch.0 % Self::BLOCK_EPOCHS) as usize] = landmark.digest_bits() as u32;
    }

    fn digest(&self, epoch: Epoch) -> Option<u32> {
        let block = self.digests.get(&Self::block_of(epoch))?;
        Some(block[(epoch.0 % Self::BLOCK_EPOCHS) as usize]).filter(|&digest| digest != 0)
    }

    /// The skip that `epoch` lies in, if any.
    pub fn skip_over(&self, epoch: Epoch) -> Option<&Range<Epoch>> {
        self.skips.iter().find(|skip| skip.contains(&epoch))
    }

    /// The last epoch that both have come through. One that neither skipped counts, unless both have
    /// its digest and those differ. So a disk that was away for very long shares all its epochs.
    pub fn last_shared(&self, other: &Self) -> Epoch {
        let mut epoch = self.last.min(other.last);
        while epoch > Epoch(0) {
            let differ = self.digest(epoch).zip(other.digest(epoch)).is_some_and(|(a, b)| a != b);
            let first_unshared = match self.skip_over(epoch).or_else(|| other.skip_over(epoch)) {
                Some(skip) => skip.start,
                None if differ => epoch,
                None => break,
            };
            epoch = Epoch(first_unshared.0.saturating_sub(1));
        }
        epoch
    }
}

impl Map {
    /// This map's history up to `last`, but for what a timeline that ends at `known` already has.
    pub fn timeline(&self, known: Epoch, last: Epoch) -> Timeline {
        let skips = self.leaps.skips().chain(self.rebuild_skips.iter().cloned());
        let skips = skips.filter(|skip| skip.end <= last);
        let skips = skips.map(|skip| skip.start.max(Epoch(known.0 + 1))..skip.end);
        let skips = skips.filter(|skip| !skip.is_empty()).collect();
        let mut timeline = Timeline { last, skips, digests: OrdMap::new() };
        // The block that `known` is in may be written again, so it must be whole.
        let (first, mut epoch) = (Timeline::block_of(known), last);
        while epoch >= first && epoch > Epoch(0) {
            let landmark = self.landmark(epoch);
            let start = match self.leaps.have_skipped(epoch) {
                true => {
                    self.leaps.skips().find(|it| it.contains(&epoch)).map_or(epoch, |it| it.start)
                }
                false if landmark.digest_bits() == 0 => break,
                false => {
                    timeline.insert(landmark);
                    epoch
                }
            };
            epoch = Epoch(start.0 - 1);
        }
        timeline
    }
}
