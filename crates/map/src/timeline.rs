//! The epochs that one history has come through, apart from any map.
//!
//! Each disk keeps the timeline of the maps that it has served under. So two disks can tell where
//! their histories parted, even if every map that knew of either has been lost.

use std::collections::BTreeMap;
use std::ops::Range;

use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize};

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
    #[serde(deserialize_with = "entry_by_entry")]
    pub digests: OrdMap<Epoch, DigestBlock>,
    /// The latest epochs in which disks opened, by their number in this history. They go back much
    /// further than the digests, and a machine that was restored from an image has opened its disks.
    #[serde(deserialize_with = "entry_by_entry")]
    pub openings: OrdMap<u64, Landmark>,
}

/// Reads an `OrdMap` of a message. Its own reader reserves room for as many entries as the bytes claim.
pub(crate) fn entry_by_entry<'de, D, K, V>(from: D) -> Result<OrdMap<K, V>, D::Error>
where
    D: Deserializer<'de>,
    K: Deserialize<'de> + Ord + Clone,
    V: Deserialize<'de> + Clone,
{
    BTreeMap::<K, V>::deserialize(from).map(OrdMap::from_iter)
}

impl Timeline {
    /// How many epochs a [`DigestBlock`] covers.
    pub const BLOCK_EPOCHS: u64 = 8;
    /// How many blocks are kept, which cover as many epochs as a map remembers; and how many openings.
    pub const MAX_NOTES: u64 = TRAIL_EPOCHS as u64 / Self::BLOCK_EPOCHS;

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

    /// This history up to `landmark`, if a digest shows that it came through that.
    pub(crate) fn up_to(&self, landmark: Landmark) -> Option<Self> {
        let is_shown = self.digest(landmark.epoch) == Some(landmark.digest_bits() as u32);
        is_shown.then(|| self.ending_at(landmark.epoch))
    }

    /// The same, unless a digest or a skip shows that it did not. `landmark` may lie beyond its end.
    pub(crate) fn presumed_up_to(&self, landmark: Landmark) -> Option<Self> {
        let theirs = landmark.digest_bits() as u32;
        let may_be = theirs == 0 || self.digest(landmark.epoch).is_none_or(|ours| ours == theirs);
        (may_be && self.skip_over(landmark.epoch).is_none()).then(|| self.ending_at(landmark.epoch))
    }

    fn ending_at(&self, last: Epoch) -> Self {
        let mut digests: OrdMap<Epoch, DigestBlock> =
            self.digests.range(..=last).map(|(&first, &block)| (first, block)).collect();
        if let Some(block) = digests.get_mut(&Self::block_of(last)) {
            block[(last.0 % Self::BLOCK_EPOCHS) as usize + 1..].fill(0);
        }
        let skips = self.skips.iter().filter(|it| it.start <= last).cloned().collect();
        let openings = self.openings.clone().into_iter().filter(|(_, it)| it.epoch <= last);
        Self { last, skips, digests, openings: openings.collect() }
    }

    /// The skip that `epoch` lies in, if any.
    pub fn skip_over(&self, epoch: Epoch) -> Option<&Range<Epoch>> {
        self.skips.iter().find(|skip| skip.contains(&epoch))
    }

    /// The last epoch that both have come through, as far as they show. One that neither skipped counts,
    /// unless their digests or their openings differ. So a disk that was away for ages shares all its epochs.
    pub fn last_shared(&self, other: &Self) -> Epoch {
        let mut epoch = self.last.min(other.last);
        while epoch > Epoch(0) {
            let skip = self.skip_over(epoch).or_else(|| other.skip_over(epoch));
            let first_unshared = match (skip, self.digest(epoch).zip(other.digest(epoch))) {
                (Some(skip), _) => skip.start,
                (None, Some((ours, theirs))) if ours == theirs => break,
                (None, Some(_)) => epoch,
                (None, None) => match self.first_unshared_opening(other) {
                    Some(opening) if opening <= epoch => opening,
                    _ => break,
                },
            };
            epoch = Epoch(first_unshared.0.saturating_sub(1));
        }
        epoch
    }

    /// The first opening of either that the other is known to lack, after the last that both have.
    fn first_unshared_opening(&self, other: &Self) -> Option<Epoch> {
        let shared =
            self.openings.iter().filter(|&(number, it)| other.openings.get(number) == Some(it));
        let shared = shared.map(|(_, it)| it.epoch).max();
        let unshared = [(self, other), (other, self)].into_iter().flat_map(|(one, another)| {
            let lacks = |number: &u64| {
                let is_beyond = another.openings.get_max().is_some_and(|(last, _)| last < number);
                is_beyond || another.openings.contains_key(number)
            };
            one.openings.iter().filter(move |(number, _)| lacks(number)).map(|(_, it)| it.epoch)
        });
        unshared.filter(|&epoch| Some(epoch) > shared).min()
    }

    /// The first epoch after `epoch` in which a disk opened, or that was skipped. A history that went on
    /// from a backup has one before its first write.
    pub(crate) fn first_restart_after(&self, epoch: Epoch) -> Option<Epoch> {
        let openings = self.openings.values().map(|it| it.epoch);
        openings.chain(self.skips.iter().map(|it| it.start)).filter(|&it| it > epoch).min()
    }

    /// Leaves out what a timeline has that shares all up to `epoch`, but for enough to show that.
    pub(crate) fn abridge(&mut self, epoch: Epoch) {
        let digests = self.digests.range(Self::block_of(epoch)..);
        self.digests = digests.map(|(&first, &block)| (first, block)).collect();
        let shared = self.openings.values().map(|it| it.epoch).filter(|&it| it <= epoch).max();
        let openings = self.openings.clone().into_iter();
        self.openings = openings.filter(|(_, it)| Some(it.epoch) >= shared).collect();
    }

    /// Takes back from `other` what was [left out](Self::abridge).
    pub(crate) fn complete(&mut self, epoch: Epoch, other: &Self) {
        let digests = other.digests.range(..Self::block_of(epoch));
        self.digests.extend(digests.map(|(&first, &block)| (first, block)));
        self.openings
            .extend(other.openings.clone().into_iter().filter(|(_, it)| it.epoch <= epoch));
        self.forget_the_oldest();
    }

    /// Takes the word of `other` on where each skip began, if it shows that this history went further.
    ///
    /// A map has a rebuild skip all that follows its copy, which may have lagged behind the disks. That
    /// stands once the digests are gone, as nothing else would then tell other histories from this one.
    pub(crate) fn narrow_skips(&mut self, other: &[Range<Epoch>]) {
        let oldest = self.digests.get_min().map(|&(first, _)| first);
        let narrow = |skip: &Range<Epoch>| {
            let inside = other.iter().filter(|it| skip.start <= it.start && it.end <= skip.end);
            let is_known = oldest.is_some_and(|it| it <= skip.start)
                && inside.clone().any(|it| it.end == skip.end);
            if is_known { inside.cloned().collect() } else { vec![skip.clone()] }
        };
        self.skips = self.skips.iter().flat_map(narrow).collect();
    }

    pub(crate) fn forget_the_oldest(&mut self) {
        let surplus = |count: usize| count.saturating_sub(Self::MAX_NOTES as usize);
        self.digests = self.digests.clone().into_iter().skip(surplus(self.digests.len())).collect();
        self.openings =
            self.openings.clone().into_iter().skip(surplus(self.openings.len())).collect();
    }
}

impl Map {
    /// Counts this epoch among those in which a disk opened. Its digest follows with the trail's.
    pub(crate) fn note_opening(&mut self) {
        let number = match self.openings.get_max() {
            Some(&(number, last)) => number + u64::from(last.epoch < self.epoch),
            None => 0,
        };
        self.openings.insert(number, Landmark::from_bits(self.epoch, 0));
        if let Some(oldest) = number.checked_sub(Timeline::MAX_NOTES) {
            self.openings.remove(&oldest);
        }
    }

    /// This map's history up to `last`, but for what a timeline that ends at `known` already has.
    pub fn timeline(&self, known: Epoch, last: Epoch) -> Timeline {
        let skips = self.leaps.skips().chain(self.rebuild_skips.iter().cloned());
        let skips = skips.filter(|skip| skip.end <= last);
        let skips = skips.map(|skip| skip.start.max(Epoch(known.0 + 1))..skip.end);
        let skips = skips.filter(|skip| !skip.is_empty()).collect();
        let openings = self.openings.iter().rev().take_while(|(_, it)| it.epoch > known);
        let openings =
            openings.filter(|(_, it)| it.epoch <= last).map(|(&at, &it)| (at, it)).collect();
        let mut timeline = Timeline { last, skips, digests: OrdMap::new(), openings };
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
