//! Which histories a rebuilt map admits.

#![allow(clippy::unwrap_used, reason = "a failure here is a failed test")]

use cairn_map::registry::{self, Position};
use cairn_map::{
    Branch, Change, ClusterId, DiskId, Epoch, Map, NodeId, PartitionId, Refusal, Timeline, Trouble,
};

/// More epochs than a map has digests for.
const AGES: usize = 1 << 16;

#[derive(Clone)]
struct History(Position, Map);

impl History {
    /// Three disks with four partitions.
    fn new() -> Self {
        let node = |id: u32| {
            let (name, zone, address) = (id.to_string(), String::new(), String::new());
            let disk = Change::AddDisk { node: NodeId(id), path: name.clone(), capacity_bytes: 1 };
            [Change::PutNode { name, zone, address }, disk]
        };
        let place = Change::Place { seats: vec![[1, 2, 3].map(DiskId); 4] };
        let changes = Vec::from_iter([1, 2, 3].into_iter().flat_map(node).chain([place]));
        let empty = Self(Position::founding(7, Epoch(1)), Map::new(ClusterId(1), (2, 3)));
        empty.follow(&Change::encode(&changes)).open(1).steps(20)
    }

    fn follow(mut self, delta: &[u8]) -> Self {
        self.0 = self.0.after(delta);
        assert!(self.1.follow(delta));
        self.1.leave_trail(self.0.digest);
        self
    }

    fn steps(self, count: usize) -> Self {
        (0..count).fold(self, |it, _| it.follow(&Change::encode(&[])))
    }

    /// Goes on in a way of its own, with no leap.
    fn part(&self, disk: u32) -> Self {
        let change = Change::SetDraining { disk: DiskId(disk), draining: true };
        self.clone().follow(&Change::encode(&[change]))
    }

    fn open(self, disk: u32) -> Self {
        let (disk, path) = (DiskId(disk), disk.to_string());
        let stamp = self.1.seated(disk).stamp + 1;
        self.follow(&Change::encode(&[Change::OpenDisk { disk, path, stamp, closed: None }]))
    }

    /// Goes on from this copy, with one disk of each of `disks`.
    fn rebuilt(self, disks: &[&Self]) -> Self {
        let map = self.1.rebuilt(Epoch(0)).with_roll_call(&[], &[]);
        let rebuilt = Self(Position::founding(8, map.epoch()), map);
        disks.iter().fold(rebuilt, |it, disk| {
            let (rebuilt_at, branch) = (it.1.rebuilt_at(), disk.branch(&it.1, 0));
            it.follow(&Change::encode(&[Change::AdmitBranch { rebuilt_at, branch }]))
        })
    }

    fn timeline(&self) -> Timeline {
        self.1.timeline(Epoch(0), self.1.epoch())
    }

    /// As a disk that has just had a write of `partition` tells it to `map`.
    fn branch(&self, map: &Map, partition: u32) -> Branch {
        map.branch(self.timeline(), &[(PartitionId(partition), self.1.epoch())].into())
    }
}

/// What a map that is rebuilt from `copy` says to each disk in turn.
fn admitted<const N: usize>(copy: &History, disks: [(&History, u32); N]) -> [bool; N] {
    admitted_by(copy.1.rebuilt(Epoch(1 << 42)).with_roll_call(&[], &[]), disks)
}

fn admitted_by<const N: usize>(mut map: Map, disks: [(&History, u32); N]) -> [bool; N] {
    disks.map(|(history, partition)| {
        let (rebuilt_at, branch) = (map.rebuilt_at(), history.branch(&map, partition));
        matches!(
            map.apply(&[Change::AdmitBranch { rebuilt_at, branch }]),
            Ok(()) | Err(Refusal::AlreadySo)
        )
    })
}

#[test]
fn disks_of_one_history_are_admitted_however_far_apart_they_and_the_copy_are() {
    let early = History::new();
    let middle = early.clone().steps(9).follow(&registry::leap(1 << 40)).open(2).steps(3);
    let late = middle.clone().open(3).steps(AGES).open(1);
    for copy in [&early, &middle, &late] {
        assert_eq!(admitted(copy, [(&early, 0), (&middle, 0), (&late, 0)]), [true; 3]);
        assert_eq!(admitted(copy, [(&late, 0), (&early, 0), (&middle, 0)]), [true; 3]);
    }
}

#[test]
fn of_two_histories_that_wrote_to_one_partition_the_second_is_refused_whichever_the_copy_is() {
    let backup = History::new();
    let (long, short) = (backup.part(1).steps(100), backup.part(2));
    for copy in [&backup, &long, &short, &backup.part(3)] {
        assert_eq!(admitted(copy, [(&long, 0), (&short, 0), (&backup, 0)]), [true, false, true]);
        assert_eq!(admitted(copy, [(&short, 0), (&long, 0), (&backup, 0)]), [true, false, true]);
        assert_eq!(admitted(copy, [(&long, 0), (&short, 1), (&long, 1)]), [true, true, false]);
    }
}

#[test]
fn a_third_history_is_compared_with_both_of_the_others() {
    let backup = History::new();
    let [one, two, three] = [1, 2, 3].map(|disk| backup.part(disk).steps(disk as usize));
    for copy in [&backup, &one, &two, &three] {
        for partition in [0, 1, 2] {
            let disks = [(&one, 0), (&two, 1), (&three, partition)];
            assert_eq!(admitted(copy, disks), [true, true, partition == 2]);
        }
    }
}

#[test]
fn a_copy_that_was_itself_rebuilt_still_tells_the_histories_before_that_apart() {
    let backup = History::new();
    let (long, short) = (backup.part(1).steps(100), backup.part(2));
    let map = long.1.rebuilt(Epoch(0));
    let copy = History(Position::founding(8, map.epoch()), map).steps(5);
    assert_eq!(admitted(&copy, [(&short, 0), (&long, 0)]), [true, false]);
}

/// The first copy lags, and one disk shows how far its history went. Another is away meanwhile.
#[test]
fn a_disk_of_a_history_that_an_earlier_rebuild_admitted_is_admitted_by_later_ones() {
    let copy = History::new();
    let (away, other) = (copy.clone().open(2).steps(3), copy.part(1).steps(3));
    let mut now = copy.rebuilt(&[&away.clone().steps(1)]);
    for _ in 0..3 {
        // This disk took its timeline from the map, and has gone a little further than the copy.
        now = now.clone().rebuilt(&[&now.steps(2)]);
        let map = || now.1.rebuilt(Epoch(0)).with_roll_call(&[], &[]);
        assert_eq!(admitted_by(map(), [(&now, 0), (&away, 0)]), [true; 2]);
        assert_eq!(admitted_by(map(), [(&now, 0), (&other, 0)]), [true, false]);
    }
}

/// It has a write of an epoch that no disk which the first rebuild admitted had reached.
#[test]
#[should_panic(expected = "it has diverged")]
fn known_issue_a_disk_that_went_furthest_and_missed_two_rebuilds_diverges() {
    let copy = History::new();
    let (admitted, away) = (copy.clone().steps(2), copy.clone().steps(3));
    let now = copy.rebuilt(&[&admitted]);
    let map = now.1.rebuilt(Epoch(0)).with_roll_call(&[], &[]);
    assert_eq!(admitted_by(map, [(&now, 0), (&away, 0)]), [true; 2], "it has diverged");
}

/// The run that looks like the last. The first rebuild admitted a second history, after its map was saved.
#[test]
fn a_disk_that_went_furthest_diverges_if_the_first_rebuild_went_on_with_another_history() {
    let copy = History::new();
    let admitted = copy.clone().steps(2);
    let (away, restored) = (admitted.clone().steps(3), admitted.part(1).open(2));
    let (saved, now) = (copy.clone().rebuilt(&[&admitted]), copy.rebuilt(&[&admitted, &restored]));
    assert_eq!(admitted_by(now.1.clone(), [(&away, 0)]), [false]);
    let map = saved.1.rebuilt(Epoch(0)).with_roll_call(&[], &[]);
    assert_eq!(admitted_by(map, [(&now, 0), (&away, 0)]), [true, false]);
}

/// The rebuilt history has writes of both, so neither is simply its past.
#[test]
fn that_does_not_go_for_two_histories_that_it_admitted_side_by_side() {
    let copy = History::new();
    let (one, other) = (copy.part(1).steps(3), copy.part(2).steps(3));
    let mut map = copy.1.rebuilt(Epoch(0)).with_roll_call(&[], &[]);
    for (history, partition) in [(&one, 0), (&other, 1)] {
        let (rebuilt_at, branch) = (map.rebuilt_at(), history.branch(&map, partition));
        map.apply(&[Change::AdmitBranch { rebuilt_at, branch }]).unwrap();
    }
    let now = History(Position::founding(8, map.epoch()), map).steps(5);
    let map = now.1.rebuilt(Epoch(0)).with_roll_call(&[], &[]);
    assert_eq!(admitted_by(map, [(&now, 1), (&one, 1)]), [true, false]);
}

#[test]
fn a_leap_or_a_rebuild_tells_histories_apart_when_their_digests_are_gone() {
    let backup = History::new();
    let lost = backup.clone().steps(AGES);
    let leapt = backup.clone().follow(&registry::leap(1 << 40)).steps(AGES);
    let map = backup.1.rebuilt(Epoch(0));
    let rebuilt = History(Position::founding(8, map.epoch()), map).steps(AGES);
    for (first, second) in [(&lost, &leapt), (&lost, &rebuilt), (&leapt, &rebuilt)] {
        assert_eq!(admitted(first, [(first, 0), (second, 0)]), [true, false]);
    }
}

/// The lost history may have had no opening at all, or openings in the very same epochs.
#[test]
fn an_opening_tells_histories_apart_when_their_digests_are_gone() {
    let backup = History::new();
    let restored = backup.clone().open(2).steps(3);
    for lost in [backup.clone(), backup.clone().open(3), backup.part(1).open(2).open(2)] {
        let lost = lost.steps(AGES);
        for copy in [&backup, &lost, &restored] {
            assert_eq!(
                admitted(copy, [(&lost, 0), (&restored, 0), (&backup, 0)]),
                [true, false, true]
            );
            assert_eq!(
                admitted(copy, [(&restored, 0), (&lost, 0), (&backup, 0)]),
                [true, false, true]
            );
        }
    }
}

#[test]
fn a_disk_that_missed_the_roll_call_is_refused_only_for_writes_after_a_restart_that_nobody_knows_of()
 {
    let (past, copy) = (History::new(), History::new().open(2).steps(5));
    let (further, opened) = (copy.clone().steps(5), copy.clone().open(3));
    let leapt = copy.clone().follow(&registry::leap(1 << 40));
    let map = || copy.1.rebuilt(Epoch(1 << 42));
    assert_eq!(admitted_by(map(), [(&past, 0), (&copy, 0), (&further, 0)]), [true; 3]);
    assert_eq!(admitted_by(map(), [(&opened, 0), (&leapt, 1)]), [false; 2]);
}

#[test]
fn a_disk_sends_only_the_digests_that_the_map_lacks() {
    let copy = History::new().steps(AGES);
    let map = copy.1.rebuilt(Epoch(0));
    assert!(copy.timeline().digests.len() >= Timeline::MAX_NOTES as usize);
    assert_eq!(copy.branch(&map, 0).timeline.digests.len(), 1);
    assert_eq!(copy.steps(16).branch(&map, 0).timeline.digests.len(), 3);
}

#[test]
fn a_diverged_disk_casts_its_doubt_once_and_only_in_its_own_partitions() {
    let (mut map, ids) = (History::new().1, [1, 3].map(PartitionId));
    let (disk, partitions) = ((DiskId(1), Epoch(9)), ids.into_iter().collect());
    let note = [Change::NoteDiverged { disk, partition_count: 4, partitions }];
    map.apply(&note).unwrap();
    assert!(map.doubted().eq(ids));
    assert!(map.troubles().contains(&Trouble::Diverged { disk: DiskId(1), partitions: 2 }));

    map.apply(&ids.map(|partition| Change::AcceptSurvivor { partition })).unwrap();
    assert!(!map.troubles().iter().any(|it| matches!(it, Trouble::Diverged { .. })));
    assert_eq!(map.rebuilt(Epoch(0)).apply(&note), Err(Refusal::AlreadySo));
}
