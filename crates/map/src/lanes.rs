//! Lanes: the partitions over which one folder of a grouped bucket is spread.
//!
//! A folder in one partition is cheap to list, but three disks then serve all its gets and hold all
//! its bytes. With [`LANES`] partitions a listing still costs the same in any cluster.
//!
//! Whether a bucket has lanes is one bit of its id. Every key, catalog and backup has that, so
//! nothing that knows the bucket can forget where its keys are.

use crate::{BucketId, Level};

/// Over how many partitions a folder is spread, in a bucket that has lanes.
pub const LANES: u8 = 16;

/// The count in an id would reach this bit only after 2^30 buckets.
const HAS_LANES: u64 = 1 << 62;

impl BucketId {
    /// Over how many partitions each of its folders is spread, if it has a grouping depth.
    pub fn lanes(self) -> u8 {
        if self.0 & HAS_LANES == 0 { 1 } else { LANES }
    }

    pub(crate) fn with_lanes(self) -> Self {
        Self(self.0 | HAS_LANES)
    }

    /// Rises with each bucket that a map creates.
    pub(crate) fn serial(self) -> u64 {
        self.0 & !HAS_LANES
    }

    /// The level that the cluster had, at least, when the bucket was created.
    pub(crate) fn level(self) -> Level {
        if self.lanes() > 1 { Level::FOURTH } else { Level::FIRST }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{CatalogEntry, Change, ClusterId, Epoch, Map, NodeId, Partitioner};

    fn create(map: &mut Map, name: &str, grouping_depth: u8) -> BucketId {
        let access = Default::default();
        let create =
            Change::CreateBucket { name: name.into(), created_ms: 1, grouping_depth, access };
        map.apply(&[create]).unwrap();
        map.bucket_named(name).unwrap().id
    }

    fn old_cluster() -> Map {
        Map::new(ClusterId(1), (2, 3)).starting_at(Level::THIRD)
    }

    #[test]
    fn only_a_grouped_bucket_from_after_the_ratified_raise_has_lanes() {
        let mut map = old_cluster();
        let old = create(&mut map, "old", u8::MAX);
        map.apply(&[Change::RaiseLevel { level: Level::FOURTH, last_node: NodeId(0) }]).unwrap();
        let early = create(&mut map, "early", 1);
        map.apply(&[Change::Ratify { through: map.epoch() }]).unwrap();
        let (new, plain) = (create(&mut map, "new", 1), create(&mut map, "plain", 0));
        let ids = [old, early, new, plain, create(&mut map, "last", 2)];
        assert_eq!(ids.map(BucketId::lanes), [1, 1, LANES, 1, LANES]);
        assert_eq!(ids.map(|it| it.serial() >> u32::BITS), [1, 2, 3, 4, 5]);
    }

    #[test]
    fn a_disks_entry_brings_back_the_lanes_and_their_level() {
        let mut map = Map::new(ClusterId(1), (2, 3));
        let id = create(&mut map, "photos", 1);
        for entry in [map.bucket(id).unwrap().catalog_entry(), CatalogEntry::Removed(id)] {
            let mut restored = old_cluster();
            restored.apply(&[Change::Recall(entry)]).unwrap();
            assert_eq!(restored.active_level(), Level::FOURTH);
            assert!(restored.bucket(id).is_some() || restored.removed_buckets().contains(&id));
            let mut rebuilt = restored.rebuilt(Epoch(0));
            let next = create(&mut rebuilt, "plain", 0);
            assert!(next.lanes() == 1 && next.serial() > id.serial());
        }
    }

    #[test]
    fn a_folder_is_spread_evenly_over_distinct_lanes_that_follow_each_split() {
        let (bucket, few) = (BucketId(7).with_lanes(), Partitioner { hash_key: (2, 3), count: 16 });
        let many = few.split_to(1 << 16);
        let lanes = |it: Partitioner| Vec::from_iter(it.lanes_of(bucket, b"ann/"));
        assert_eq!(BTreeSet::from_iter(lanes(few)).len(), 16);
        let mut counts = [0; LANES as usize];
        for file in (0..16_000).map(|it| format!("{it}.jpg")) {
            let [before, after] =
                [few, many].map(|it| it.partition_in(bucket, b"ann/", file.as_bytes()).unwrap());
            assert_eq!(after.0 % 16, before.0);
            counts[lanes(many).iter().position(|&it| it == after).unwrap()] += 1;
        }
        assert!(counts.iter().all(|it| (850..1150).contains(it)), "{counts:?}");
    }

    /// Stored keys are found by these.
    #[test]
    fn no_key_ever_changes_its_partition() {
        let partitioner = Partitioner { hash_key: (2, 3), count: 1 << 16 };
        let partition = |id, file| partitioner.partition_in(id, b"ann/", file).unwrap().0;
        let whole = partitioner.partition_of(BucketId(7), b"ann/").unwrap().0;
        let files = [&b""[..], b"a", b"2024/cat.jpg"];
        assert_eq!(files.map(|it| partition(BucketId(7), it)), [whole; 3]);
        assert_eq!(files.map(|it| partition(BucketId(7).with_lanes(), it)), [30537, 45863, 10979]);
    }
}
