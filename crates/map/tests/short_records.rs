//! The short records of rounds and seals never say more than the lists that they stand for.

use cairn_map::*;
use proptest::prelude::*;

const DISKS: u32 = 6;
const PARTITIONS: u32 = 16;
const OWNER: DiskId = DiskId(1);

fn placed() -> Map {
    let mut map = Map::new(ClusterId(1), (2, 3));
    for id in 1..=DISKS {
        let (name, zone, address, path) = (id.to_string(), "".into(), "".into(), String::new());
        let add = Change::AddDisk { node: NodeId(id), path, capacity_bytes: 1 };
        map.apply(&[Change::PutNode { name, zone, address }, add]).expect("it is new");
        happen(&mut map, (0, id, 0));
    }
    let seats = (0..PARTITIONS).map(|id| [0, 1, 3].map(|step| DiskId((id + step) % DISKS + 1)));
    map.apply(&[Change::Place { seats: seats.collect() }]).expect("the seats are apart");
    map
}

/// What a round of `disk` that begins now proves, if the disks numbered in `away` take no part.
fn proofs(map: &Map, disk: DiskId, away: &[u32]) -> Vec<Synced> {
    let proof = |(id, partition): (PartitionId, Partition)| {
        let present = partition.seats.into_iter().filter(|&it| it != disk && !away.contains(&it.0));
        let sources: Vec<_> = present.collect();
        let (grade, began) = (map.grade(id, disk, &sources)?, map.epoch());
        Some(Synced { partition: id, began, sources: sources.into(), grade, seal: partition.seal })
    };
    map.partitions_of(map.seated(disk)).filter_map(proof).collect()
}

fn happen(map: &mut Map, (kind, disk, partition): (u8, u32, u32)) {
    let (disk, partition) = (DiskId(disk), PartitionId(partition));
    let (opened_at, stamp) = (map.seated(disk).opened_at, map.seated(disk).stamp + 1);
    let seat = |at: usize| map.partition(partition).expect("it is placed").seats[at];
    let change = match kind {
        0 => Change::OpenDisk { disk, path: String::new(), stamp, closed: None },
        1 => Change::MarkBehind { disk, partition },
        2 => Change::BeginRound { disk, opened_at },
        3 => Change::Seal { partition, seal: Epoch(map.epoch().0 - 1) },
        4..7 => Change::StartMove { partition, from: seat(usize::from(kind - 4)), to: disk },
        7 if partition.0 < 4 => Change::LoseDisk { disk, loss: Loss::Blank },
        7 if partition.0 == 4 => Change::Split { count: PARTITIONS },
        _ => Change::FinishRound {
            disk,
            opened_at,
            stamp,
            synced: proofs(map, disk, &[partition.0]),
        },
    };
    map.apply(&[change]).ok();
}

fn events() -> impl Strategy<Value = Vec<(u8, u32, u32)>> {
    proptest::collection::vec((0..10u8, 1..=DISKS, 0..PARTITIONS), 0..12)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4096))]

    #[test]
    fn short_seals_make_all_that_are_due_and_none_beyond_the_epoch_that_was_seen(
        before in events(),
        meanwhile in events(),
        late in events(),
        left_out in proptest::collection::vec(0..PARTITIONS, 0..8),
    ) {
        let mut map = placed();
        before.into_iter().for_each(|event| happen(&mut map, event));
        let seen = map.clone();
        let epoch_seen = |id: PartitionId| seen.members(PartitionId(id.0 % seen.partition_count())).unwrap().epoch;
        meanwhile.into_iter().take(2).for_each(|event| happen(&mut map, event));
        let own = seen.seated(OWNER).partitions.iter().filter(|it| !left_out.contains(&it.0));
        let due = Vec::from_iter(own.map(|id| (id, epoch_seen(id))));
        let changes = map.record_seals(OWNER, seen.epoch(), &due);
        let sealed = |map: &Map| {
            let mut next = map.successor();
            changes.iter().for_each(|it| _ = next.amend(it));
            next
        };
        let at_once = sealed(&map);
        let is_made = |&(id, seal): &(PartitionId, Epoch)| at_once.partition(id).unwrap().seal >= seal;
        prop_assert!(map.seated(OWNER).is_lost() || due.iter().all(is_made));

        late.into_iter().for_each(|event| happen(&mut map, event));
        let once = sealed(&map);
        for ((id, after), (_, before)) in once.partitions().zip(map.partitions()) {
            prop_assert!(after == before || after.seal <= epoch_seen(id));
        }
        prop_assert!(sealed(&once).partitions().eq(once.partitions()));
    }

    #[test]
    fn whatever_happens_during_the_round(
        before in events(),
        away in proptest::collection::vec(2..=DISKS, 0..3),
        left_out in proptest::collection::vec(0..PARTITIONS, 0..8),
        during in events(),
    ) {
        let mut map = placed();
        happen(&mut map, (0, OWNER.0, 0));
        before.into_iter().for_each(|event| happen(&mut map, event));
        let (mut synced, began) = (proofs(&map, OWNER, &away), map.clone());
        synced.retain(|it| !left_out.contains(&it.partition.0));
        let (opened_at, stamp) = (began.seated(OWNER).opened_at, 1);
        during.into_iter().for_each(|event| happen(&mut map, event));

        let (mut short, mut long) = (map.successor(), map.successor());
        for change in began.record_round(began.seated(OWNER), opened_at, stamp, synced.clone()) {
            short.amend(&change).ok();
        }
        long.amend(&Change::FinishRound { disk: OWNER, opened_at, stamp, synced }).ok();

        // The stamp of a settled seal goes with that seal, which may be left for later.
        let marks = |disk: &Disk| Disk { settled_stamp: 0, ..disk.clone() };
        prop_assert!(short.disks().map(marks).eq(long.disks().map(marks)));
        prop_assert!(short.disks().eq(long.disks()) || short.partitions().ne(long.partitions()));
        for ((id, short), (_, long)) in short.partitions().zip(long.partitions()) {
            let fenced = map.members(id).is_some_and(|it| it.epoch > began.epoch());
            // The seal of a partition that was fenced meanwhile is left for another round.
            let settled_less = short.settled.iter().zip(long.settled).all(|(&it, most)| it <= most);
            prop_assert!(short == long || (fenced && settled_less && short.seats == long.seats));
        }
    }
}
