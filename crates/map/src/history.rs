//! Telling one history of the map from another.
//!
//! A registry that is restored from a backup may go on to give other meanings to epochs that were
//! already used. So an epoch alone does not show that two nodes speak of the same map.

use imbl::Vector;
use serde::{Deserialize, Serialize};

use crate::Epoch;

/// How many epochs back two histories can be told apart.
pub(crate) const TRAIL_EPOCHS: usize = 1 << 15;

/// An epoch of one history.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Landmark {
    /// Which epoch.
    pub epoch: Epoch,
    /// Of all changes up to it, unless it lies further back than the map remembers.
    digest: Option<[u8; 4]>,
}

/// The digests of the latest epochs.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Trail {
    first: Epoch,
    digests: Vector<[u8; 4]>,
}

fn shorten(digest: u64) -> [u8; 4] {
    (digest as u32).to_le_bytes()
}

impl Trail {
    pub fn push(&mut self, epoch: Epoch, digest: u64) {
        let Self { first, digests } = self;
        match epoch.0.checked_sub(first.0 + digests.len() as u64) {
            None => return,
            Some(0) => {}
            Some(_) => (*first, *digests) = (epoch, Vector::new()),
        }
        digests.push_back(shorten(digest));
        if digests.len() > TRAIL_EPOCHS {
            digests.pop_front();
            first.0 += 1;
        }
    }

    pub fn landmark(&self, epoch: Epoch) -> Landmark {
        let at = epoch.0.checked_sub(self.first.0);
        Landmark { epoch, digest: at.and_then(|at| self.digests.get(at as usize)).copied() }
    }

    /// Whether both trails reach `epoch`, and show the same history up to it.
    pub fn shares(&self, other: &Self, epoch: Epoch) -> bool {
        let ours = self.landmark(epoch);
        ours.digest.is_some() && ours == other.landmark(epoch)
    }

    /// False if the digests show that `landmark` is of another history.
    pub fn agrees_with(&self, landmark: Landmark) -> bool {
        let digests = self.landmark(landmark.epoch).digest.zip(landmark.digest);
        digests.is_none_or(|(ours, theirs)| ours == theirs)
    }
}

impl Landmark {
    pub(crate) fn new(epoch: Epoch, digest: u64) -> Self {
        Self { epoch, digest: Some(shorten(digest)) }
    }

    /// Its digest as a number, for keeping beside the epoch. Zero stands for none.
    pub fn digest_bits(self) -> u64 {
        self.digest.map_or(0, |digest| 1 << 32 | u64::from(u32::from_le_bytes(digest)))
    }

    /// The inverse of [`digest_bits`](Self::digest_bits).
    pub fn from_bits(epoch: Epoch, bits: u64) -> Self {
        Self { epoch, digest: (bits != 0).then(|| shorten(bits)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterId, Map};

    fn extend(map: &Map, digests: impl IntoIterator<Item = u64>) -> Map {
        digests.into_iter().fold(map.clone(), |map, digest| {
            let mut next = map.successor();
            next.leave_trail(digest);
            next
        })
    }

    #[test]
    fn two_histories_share_the_landmarks_before_they_part_and_none_after() {
        let backup = extend(&Map::new(ClusterId(1), (2, 3)), [10, 11]);
        let (lost, restored) = (extend(&backup, [12]), extend(&backup, [22, 23]));
        let (shared, parted) = (lost.landmark(backup.epoch()), lost.landmark(lost.epoch()));
        assert!(restored.has_passed(shared) && !restored.has_passed(parted));
        assert!(lost.has_passed(parted) && !backup.has_passed(parted));
    }

    #[test]
    fn the_trail_is_bounded_and_keeps_its_place() {
        let early = extend(&Map::new(ClusterId(1), (2, 3)), 0..100);
        let late = extend(&early, 100..TRAIL_EPOCHS as u64 + 50);
        assert_eq!(late.trail.digests.len(), TRAIL_EPOCHS);
        assert_eq!(late.landmark(early.epoch()), early.landmark(early.epoch()));
        assert_eq!(late.landmark(Epoch(10)).digest, None);
    }
}
