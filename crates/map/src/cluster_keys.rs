//! The keys that wrap those of encrypted objects. To the map they are opaque, and they are secret only
//! by a master key that it never has.
//!
//! To lose one would lose its objects. So none is ever removed, and each is in the
//! [catalog](crate::CatalogEntry) of every disk. Copies of any age can be merged in any order.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Epoch, Map};

/// One key, as it is wrapped now. Of two with one id, the greater is kept.
///
/// Its epochs are those of its proposer's map. So a proposal that comes late undoes nothing, and nor
/// does one from a history that was lost.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterKey {
    /// Drawn at random, so that no two histories give one id to two keys.
    pub id: u64,
    /// When it was made.
    pub made_at: Epoch,
    /// When it was last wrapped.
    pub wrapped_at: Epoch,
    /// The key, under a master key.
    pub wrapped: Bytes,
}

impl Map {
    /// In order of id.
    pub fn cluster_keys(&self) -> impl Iterator<Item = &ClusterKey> {
        self.additions.keys.values()
    }

    /// One of them.
    pub fn cluster_key(&self, id: u64) -> Option<&ClusterKey> {
        self.additions.keys.get(&id)
    }

    /// The one for new objects.
    pub fn newest_cluster_key(&self) -> Option<&ClusterKey> {
        self.cluster_keys().max_by_key(|it| it.made_at)
    }

    pub(crate) fn lacks_key(&self, key: &ClusterKey) -> bool {
        self.cluster_key(key.id) < Some(key)
    }

    /// It fences, so that no node goes on writing with a master key that is about to be destroyed.
    pub(crate) fn keep_keys(&mut self, keys: &[ClusterKey]) {
        for key in keys {
            if self.lacks_key(key) {
                self.additions.keys.insert(key.id, key.clone());
                self.fenced_at = self.epoch;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Change, Checksum, ClusterId, Level, Refusal};

    /// Adds a key, and wraps all with `master`.
    fn rotation(map: &Map, id: u64, master: &'static str) -> Change {
        let (now, wrapped) = (map.epoch(), Bytes::from(master));
        let new = ClusterKey { id, made_at: now, wrapped_at: now, wrapped };
        let old = map.cluster_keys().map(|it| ClusterKey {
            id: it.id,
            made_at: it.made_at,
            ..new.clone()
        });
        Change::KeepKeys(old.chain([new.clone()]).collect())
    }

    fn wrappings(map: &Map) -> Vec<(u64, &[u8])> {
        map.cluster_keys().map(|it| (it.id, &it.wrapped[..])).collect()
    }

    #[test]
    fn keys_wait_for_their_level_and_a_late_proposal_undoes_nothing() {
        let mut map = Map::new(ClusterId(1), (2, 3));
        let first = rotation(&map, 9, "old");
        let too_early = map.clone().starting_at(Level::THIRD).amend(&first);
        assert_eq!(too_early, Err(Refusal::NeedsLevel(Level::FOURTH)));
        map.apply(std::slice::from_ref(&first)).unwrap();
        let (late, before) = (rotation(&map, 8, "old"), map.clone());
        map.apply(&[]).unwrap();
        map.apply(&[rotation(&map, 7, "new")]).unwrap();
        assert_eq!(map.fenced_at(), map.epoch());
        map.apply(&[first, late]).unwrap();
        assert_eq!(wrappings(&map), [(7, &b"new"[..]), (8, b"old"), (9, b"new")]);
        assert_eq!(map.newest_cluster_key().unwrap().id, 7);
        assert_eq!(Map::decode(&map.encode()).as_ref(), Ok(&map));
        assert_eq!(Checksum::of(&before).updated(&before, &map), Checksum::of(&map));
        assert!(map.without_access().cluster_keys().eq(map.cluster_keys()));
    }

    proptest! {
        #[test]
        fn the_keys_of_two_histories_are_all_kept_and_the_later_wrapping_wins(
            order in Just(Vec::from_iter(0..3)).prop_shuffle(),
        ) {
            let mut lost = Map::new(ClusterId(1), (2, 3));
            let empty = lost.clone();
            lost.apply(&[rotation(&lost, 1, "first")]).unwrap();
            let backup = lost.clone();
            for id in [2, 3] {
                lost.apply(&[rotation(&lost, id, "lost")]).unwrap();
            }
            let mut later = backup.rebuilt(Epoch(0));
            later.apply(&[rotation(&later, 4, "later")]).unwrap();
            let mut map = empty.starting_at(Level::THIRD);
            for entry in order.into_iter().flat_map(|at| [&backup, &lost, &later][at].catalog()) {
                map.amend(&Change::Recall(entry)).ok();
            }
            let expected = [(1, &b"later"[..]), (2, b"lost"), (3, b"lost"), (4, b"later")];
            prop_assert_eq!(wrappings(&map), expected);
            prop_assert_eq!(map.newest_cluster_key().unwrap().id, 4);
        }
    }
}
