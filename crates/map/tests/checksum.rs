//! The checksum of the map, kept up to date from delta to delta.

use std::collections::HashSet;

use cairn_map::{Change, Checksum, ClusterId, DeltaHeader, DiskId, Map, NodeId, PartitionId};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

const DISKS: u32 = 150;
const PARTITIONS: u32 = 1024;

/// Large enough that each collection has many pages or leaves.
fn large_map() -> Map {
    let mut map = Map::new(ClusterId(1), (2, 3));
    for id in 1..=DISKS {
        let (name, zone, address) = (format!("n{id}"), String::new(), String::new());
        let changes = [
            Change::PutNode { name, zone, address },
            Change::AddDisk { node: NodeId(id), path: String::new(), capacity_bytes: 1 },
            Change::OpenDisk { disk: DiskId(id), path: String::new(), stamp: 1, closed: None },
        ];
        map.apply(&changes).expect("they are new");
    }
    let seats = (0..PARTITIONS).map(|id| [0, 1, 2].map(|seat| DiskId((id + seat) % DISKS + 1)));
    map.apply(&[Change::Place { seats: seats.collect() }]).expect("each has three nodes");
    map
}

fn random_change(map: &Map, dice: &mut impl Rng) -> Change {
    let partition = PartitionId(dice.random_range(0..map.partition_count()));
    let from = map.partition(partition).expect("it is placed").seats[0];
    let bucket = map.buckets().nth(dice.random_range(0..=map.buckets().count()));
    match (dice.random_range(0..12), bucket) {
        (0, _) => Change::MarkBehind { disk: from, partition },
        (1, _) => Change::StartMove { partition, from, to: DiskId(dice.random_range(1..=DISKS)) },
        (2, _) => Change::CancelMove { partition },
        (3, _) => Change::Seal { partition, seal: map.epoch() },
        (4, _) if dice.random_ratio(1, 200) => Change::Split { count: map.partition_count() },
        (5..9, Some(bucket)) => match bucket.closing {
            Some(closing) => Change::RemoveBucket { bucket: bucket.id, closing },
            None => Change::CloseBucket { bucket: bucket.id },
        },
        _ => {
            let (name, access) = (dice.random::<u32>().to_string(), Default::default());
            Change::CreateBucket { name, created_ms: 0, grouping_depth: 0, access }
        }
    }
}

#[test]
fn the_checksum_in_each_delta_is_that_of_the_whole_map_and_no_two_are_equal() {
    let (mut map, mut dice) = (large_map(), Xoshiro256PlusPlus::seed_from_u64(1));
    let (mut checksum, mut seen) = (Checksum::of(&map), HashSet::new());
    for _ in 0..3000 {
        let Ok(delta) = map.delta(checksum, &[random_change(&map, &mut dice)]) else { continue };
        let unchanged = Checksum::of(&map.successor());
        assert!(map.follow(&delta));
        checksum = DeltaHeader::of(&delta).and_then(|it| it.checksum).unwrap();
        // Decoding shares nothing with the earlier maps.
        assert_eq!(checksum, Checksum::of(&Map::decode(&map.encode()).unwrap()));
        assert!(checksum != unchanged && seen.insert(format!("{checksum:?}")));
    }
    assert!(seen.len() > 2000 && map.buckets().count() > 300);
}
