//! Plans are carried out on a real map, and the result is held against shares computed apart.
//!
//! `cargo test --release -p cairn-map --test placement -- --nocapture` prints the figures.

mod filling;
mod short_of_room;
mod triples;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use cairn_map::placement::{self, Obstacles, PARTITIONS_PER_DISK, Plan, Reason};
use cairn_map::*;
use proptest::prelude::*;
use proptest::sample::Index;

const TB: u64 = 1_000_000_000_000;
const UNTHROTTLED: usize = usize::MAX;

struct Cluster {
    map: Map,
    stored_bytes: u64,
    slowest_plan: Duration,
}

impl Cluster {
    /// Node `n` is in zone `n % zones`, with disks of the sizes, in TB, that `sizes(n)` gives.
    fn unplaced(nodes: usize, zones: usize, sizes: impl Fn(usize) -> Vec<u64>) -> Self {
        let map = Map::new(ClusterId(1), (2, 3));
        let mut cluster = Self { map, stored_bytes: 0, slowest_plan: Duration::ZERO };
        (0..nodes).for_each(|node| drop(cluster.add_node(node % zones, &sizes(node))));
        cluster
    }

    /// The same, with its first placement.
    fn new(nodes: usize, zones: usize, sizes: impl Fn(usize) -> Vec<u64>) -> Self {
        let mut cluster = Self::unplaced(nodes, zones, sizes);
        let start = Instant::now();
        let place = placement::first(&cluster.map, PARTITIONS_PER_DISK).expect("three nodes");
        cluster.slowest_plan = start.elapsed();
        cluster.change(place);
        cluster
    }

    fn even(nodes: usize, zones: usize, disks: usize) -> Self {
        Self::new(nodes, zones, |_| vec![16; disks])
    }

    fn change(&mut self, change: Change) {
        self.map.apply(&[change]).expect("the change applies");
    }

    fn add_node(&mut self, zone: usize, sizes: &[u64]) -> Vec<DiskId> {
        let name = format!("made at {}", self.map.epoch());
        self.change(Change::PutNode { name, zone: zone.to_string(), address: String::new() });
        let node = self.map.nodes().last().expect("just added").id;
        sizes.iter().map(|&size| self.add_disk(node, size)).collect()
    }

    fn add_disk(&mut self, node: NodeId, terabytes: u64) -> DiskId {
        let path = self.map.epoch().to_string();
        self.change(Change::AddDisk { node, path: path.clone(), capacity_bytes: terabytes * TB });
        let disk = self.map.disk_at(node, &path).expect("just added").id;
        self.change(Change::OpenDisk { disk, path, stamp: 1, closed: None });
        disk
    }

    fn disks_of(&self, node: u32) -> Vec<DiskId> {
        self.map.disks_of(NodeId(node)).map(|disk| disk.id).collect()
    }

    fn set_presence(&mut self, disks: &[DiskId], presence: Presence) {
        for &disk in disks {
            let opened_at = self.map.seated(disk).opened_at;
            self.change(Change::SetPresence { disk, opened_at, presence });
        }
    }

    fn lose(&mut self, disks: &[DiskId]) {
        self.set_presence(disks, Presence::Lost(Loss::Failed));
    }

    fn drain(&mut self, disks: &[DiskId]) {
        disks.iter().for_each(|&disk| self.change(Change::SetDraining { disk, draining: true }));
    }

    fn seats(&self, disks: &[DiskId]) -> usize {
        disks.iter().map(|&disk| self.map.seated(disk).partitions.len()).sum()
    }

    /// Starts every step of a fresh plan.
    fn start(&mut self, joins_per_disk: usize) -> Plan {
        let start = Instant::now();
        let plan =
            placement::plan(&self.map, self.stored_bytes, joins_per_disk, &Obstacles::default());
        self.slowest_plan = self.slowest_plan.max(start.elapsed());
        let changes: Vec<_> = plan.steps.iter().map(|step| step.change.clone()).collect();
        self.map.apply(&changes).expect("every step applies");
        plan
    }

    /// Has each disk that is up sync what it joins or is unsynced in, and forget what it left.
    fn run_rounds(&mut self) {
        let (map, began) = (self.map.clone(), self.map.epoch());
        let is_up = |disk| map.seated(disk).presence == Presence::Up;
        let mut wanted: Vec<_> =
            map.disks().flat_map(|d| d.unsynced.iter().map(|p| (d.id, p))).collect();
        wanted.extend(map.moving().filter_map(|id| Some((map.partition(id)?.moving?.to, id))));
        self.map = map.successor();
        for (disk, partition) in wanted.into_iter().filter(|&(disk, _)| is_up(disk)) {
            let seats = map.partition(partition).expect("it is listed").seats;
            let sources: Vec<_> = seats.into_iter().filter(|&it| it != disk && is_up(it)).collect();
            let Some(grade) = map.grade(partition, disk, &sources) else { continue };
            let sources = sources.into();
            let synced = vec![Synced { partition, began, sources, grade, seal: Epoch(0) }];
            let opened_at = map.seated(disk).opened_at;
            let _ = self.map.amend(&Change::FinishRound { disk, opened_at, stamp: 1, synced });
        }
        let map = self.map.clone();
        for entry in map.disks().filter(|disk| is_up(disk.id) && !disk.leftover.is_empty()) {
            let (disk, opened_at, began) = (entry.id, entry.opened_at, map.epoch());
            let partitions = entry.leftover.iter().collect();
            self.change(Change::Forgot { disk, opened_at, stamp: 1, began, partitions });
        }
    }

    /// Carries out plans until there is nothing to start, and counts the steps.
    fn settle(&mut self, joins_per_disk: usize) -> usize {
        let mut steps = 0;
        for _ in 0..5000 {
            self.run_rounds();
            match self.start(joins_per_disk).steps.len() {
                0 => return steps,
                started => steps += started,
            }
        }
        panic!("the planner never comes to rest");
    }

    fn domain(&self, disk: &Disk, zoned: bool) -> (&str, Option<NodeId>) {
        let zone = &self.map.node(disk.node).expect("it is listed").zone;
        (zone, (!zoned).then_some(disk.node))
    }

    /// Checks the rules of placement, and says by how many percent the worst disk misses its share.
    fn audit(&self) -> f64 {
        let serving = || self.map.disks().filter(|disk| disk.is_in_service());
        let zoned = serving().map(|it| self.domain(it, true)).collect::<BTreeSet<_>>().len() >= 3;
        let domains: BTreeMap<_, _> = serving().map(|it| (it.id, self.domain(it, zoned))).collect();
        for (id, partition) in self.map.partitions() {
            let [a, b, c] = partition.seats.map(|seat| domains[&seat]);
            assert!(a != b && b != c && c != a && partition.moving.is_none(), "{id}");
        }

        let mut capacity = BTreeMap::<_, f64>::new();
        serving().for_each(|it| {
            *capacity.entry(domains[&it.id]).or_default() += it.capacity_bytes as f64
        });
        // Every disk fills to one level, except that a domain stops at one copy of everything.
        let count = f64::from(self.map.partition_count());
        let (mut level, mut too_high) = (0.0, 1.0);
        for _ in 0..100 {
            let middle = f64::midpoint(level, too_high);
            let seats: f64 = capacity.values().map(|bytes| count.min(bytes * middle)).sum();
            *(if seats < 3.0 * count { &mut level } else { &mut too_high }) = middle;
        }
        let miss = |disk: &Disk| {
            let share =
                disk.capacity_bytes as f64 * level.min(count / capacity[&domains[&disk.id]]);
            100.0 * (disk.partitions.len() as f64 / share - 1.0).abs()
        };
        serving().map(miss).fold(0.0, f64::max)
    }

    /// The fewest different peers that any disk has, for each of its partitions. Two is the most.
    fn least_spread(&self) -> f64 {
        let spread = |disk: &Disk| {
            let peers: BTreeSet<_> =
                self.map.partitions_of(disk).flat_map(|(_, it)| it.seats).collect();
            (peers.len() - 1) as f64 / disk.partitions.len() as f64
        };
        self.map.disks().filter(|disk| disk.is_in_service()).map(spread).fold(2.0, f64::min)
    }
}

/// Four generations of machines, one of them with disks of several sizes.
fn mixed_sizes(node: usize) -> Vec<u64> {
    let size = |disk: usize| [8, 16, 22, [4, 12, 16][disk % 3]][node / 7 % 4];
    (0..12).map(size).collect()
}

fn targets(plan: &Plan) -> BTreeSet<DiskId> {
    let target = |change: &_| match *change {
        Change::StartMove { to, .. } => Some(to),
        _ => None,
    };
    plan.steps.iter().filter_map(|step| target(&step.change)).collect()
}

fn grow_drain_and_rebuild(nodes: usize, zones: usize) {
    let mut cluster = Cluster::new(nodes, zones, mixed_sizes);
    let (first_plan, mut worst) = (std::mem::take(&mut cluster.slowest_plan), cluster.audit());
    assert!(cluster.least_spread() > 1.5);
    assert_eq!(cluster.start(UNTHROTTLED), Plan::default());

    let added = cluster.add_node(0, &[16; 12]);
    let adding = cluster.settle(UNTHROTTLED) as f64 / cluster.seats(&added) as f64;
    worst = worst.max(cluster.audit());

    let drained = cluster.disks_of(9);
    let held = cluster.seats(&drained);
    cluster.drain(&drained);
    let draining = cluster.settle(UNTHROTTLED) as f64 / held as f64;
    worst = worst.max(cluster.audit());

    let lost = cluster.disks_of(10)[0];
    let held = cluster.seats(&[lost]);
    cluster.lose(&[lost]);
    let plan = cluster.start(0);
    let fan_out = targets(&plan).len();
    let rebuilding = (plan.steps.len() + cluster.settle(UNTHROTTLED)) as f64 / held as f64;
    worst = worst.max(cluster.audit());

    println!(
        "{nodes} nodes, {zones} zones, {} partitions: worst disk {worst:.2}% off; moves over the \
         minimum: add {adding:.3}, drain {draining:.3}, rebuild {rebuilding:.3} ({held} partitions \
         to {fan_out} disks); first placement {first_plan:.0?}, slowest plan {:.0?}",
        cluster.map.partition_count(),
        cluster.slowest_plan,
    );
    assert!(worst <= 3.0);
    assert!(adding.max(draining).max(rebuilding) <= 1.1);
    assert!(fan_out * 10 >= held * 9);
}

#[test]
fn a_hundred_and_fifty_nodes_stay_even_and_move_little_however_they_are_zoned() {
    [1, 3, 4, 10].into_iter().for_each(|zones| grow_drain_and_rebuild(150, zones));
}

#[test]
fn a_thousand_nodes_in_three_zones_stay_even_and_move_little() {
    grow_drain_and_rebuild(1000, 3);
}

#[test]
fn a_thousand_nodes_in_fifty_racks_stay_even_and_move_little() {
    grow_drain_and_rebuild(1000, 50);
}

#[test]
fn growing_from_three_nodes_by_splits_and_throttled_moves_stays_even_and_spread() {
    let mut cluster = Cluster::even(3, 3, 4);
    for nodes in [1, 2, 6, 12, 40] {
        let added: Vec<_> = (0..nodes).flat_map(|n| cluster.add_node(n % 5, &[16; 4])).collect();
        while let Some(split) = placement::split(&cluster.map, PARTITIONS_PER_DISK) {
            cluster.change(split);
        }
        let moves = cluster.settle(4);
        assert!(moves * 10 <= cluster.seats(&added) * 11, "{moves} for {}", cluster.seats(&added));
        assert!(cluster.audit() <= 3.0);
    }
    assert_eq!(cluster.map.partition_count(), 16384);
    assert!(cluster.least_spread() > 0.5, "{}", cluster.least_spread());
}

#[test]
fn a_small_addition_beside_a_large_one_is_not_filled_only_to_be_emptied_again() {
    let mut cluster = Cluster::even(12, 4, 4);
    let added = [cluster.add_node(0, &[16; 6]), cluster.add_node(1, &[16; 2])].concat();
    let moves = cluster.settle(4);
    assert!(moves * 100 <= cluster.seats(&added) * 101, "{moves} for {}", cluster.seats(&added));
}

#[test]
fn moves_are_throttled_for_each_disk_but_rebuilds_are_not() {
    let mut cluster = Cluster::even(5, 1, 2);
    let added = cluster.add_node(0, &[16; 2]);
    let plan = cluster.start(3);
    assert_eq!((plan.steps.len(), targets(&plan)), (6, added.into_iter().collect()));
    let next = cluster.start(3);
    assert_eq!((next.steps.len(), next.remaining), (0, plan.remaining - 6));

    cluster.settle(UNTHROTTLED);
    let held = cluster.seats(&[DiskId(1)]);
    cluster.lose(&[DiskId(1)]);
    assert_eq!(cluster.start(0).steps.len(), held);
}

#[test]
fn a_replacement_disk_gets_the_seats_of_the_one_it_replaces_and_nothing_else_moves() {
    for retire in [Cluster::lose, Cluster::drain] {
        let mut cluster = Cluster::even(8, 4, 4);
        let held = cluster.seats(&[DiskId(1)]);
        retire(&mut cluster, &[DiskId(1)]);
        let new = cluster.add_disk(NodeId(1), 16);
        assert_eq!(cluster.settle(8), held);
        assert!(cluster.seats(&[new]).abs_diff(held) <= 1);
    }
}

#[test]
fn a_silent_disk_neither_gives_nor_takes_until_it_is_given_up() {
    let mut cluster = Cluster::even(5, 1, 2);
    let away = cluster.disks_of(1);
    cluster.set_presence(&away, Presence::Silent);
    assert_eq!(cluster.start(UNTHROTTLED), Plan::default());

    cluster.lose(&[DiskId(3)]);
    let plan = cluster.start(0);
    assert!(away.iter().all(|disk| !targets(&plan).contains(disk)));
    let mut reasons: Vec<_> = plan.steps.iter().map(|step| step.reason).collect();
    reasons.dedup();
    assert_eq!(reasons, [Reason::Endangered, Reason::Rebuild]);
}

#[test]
fn a_move_onto_a_disk_that_is_given_up_is_cancelled() {
    let mut cluster = Cluster::even(4, 1, 1);
    let added = cluster.add_node(0, &[16]);
    let started = cluster.start(5).steps.len();
    cluster.set_presence(&added, Presence::GivenUp);
    let plan = cluster.start(5);
    assert_eq!(plan.steps.iter().filter(|step| step.reason == Reason::Cancel).count(), started);
    assert_eq!((cluster.seats(&added), cluster.settle(5)), (0, 0));
}

#[test]
fn partitions_that_lost_two_disks_are_reseated_once_there_are_disks_for_them() {
    let mut cluster = Cluster::even(3, 1, 1);
    cluster.lose(&[DiskId(1), DiskId(2)]);
    assert!(cluster.start(1).steps.is_empty());

    cluster.add_disk(NodeId(1), 16);
    cluster.add_disk(NodeId(2), 16);
    let count = cluster.map.partition_count();
    assert_eq!(cluster.settle(1), count as usize);
    assert!(cluster.audit() < 0.001);
}

#[test]
fn a_third_zone_gets_one_copy_of_everything_and_a_lost_zone_is_rebuilt_in_the_others() {
    let mut cluster = Cluster::even(6, 2, 2);
    let third = cluster.add_node(2, &[16; 2]);
    cluster.settle(8);
    assert_eq!(cluster.seats(&third), cluster.map.partition_count() as usize);
    assert!(cluster.audit() <= 3.0);

    cluster.lose(&third);
    cluster.settle(8);
    assert!(cluster.audit() <= 3.0);
}

#[test]
fn a_rebuild_fills_what_room_there_is_and_says_what_is_missing() {
    let mut cluster = Cluster::even(4, 1, 1);
    cluster.stored_bytes = 64 * TB / 3 * 85 / 100;
    cluster.lose(&[DiskId(1)]);
    cluster.settle(1);
    let partitions = cluster.seats(&[DiskId(1)]);
    assert!((1..192).contains(&partitions));
    assert_eq!(cluster.start(1).shortfall, Some(Shortfall::NoRoomToRebuild { partitions }));

    let mut cluster = Cluster::even(3, 1, 1);
    cluster.lose(&[DiskId(1)]);
    assert_eq!(cluster.start(1).shortfall, Some(Shortfall::NowhereToRebuild { partitions: 128 }));
}

/// Four disks at so many percent, of which the first is given up and has been rebuilt as far as it may.
fn without_an_absentee(percent: u64) -> Cluster {
    let mut cluster = Cluster::even(4, 1, 1);
    cluster.stored_bytes = 64 * TB / 3 * percent / 100;
    cluster.set_presence(&[DiskId(1)], Presence::GivenUp);
    cluster.settle(1);
    cluster
}

#[test]
fn a_rebuild_that_cannot_end_leaves_slack_until_its_disk_is_lost() {
    let fill_percent = |cluster: &Cluster| {
        let seat_bytes = cluster.stored_bytes / u64::from(cluster.map.partition_count());
        cluster.seats(&[DiskId(2)]) as u64 * seat_bytes * 100 / (16 * TB)
    };
    let mut cluster = without_an_absentee(80);
    let partitions = cluster.seats(&[DiskId(1)]);
    assert_eq!(cluster.start(1).shortfall, Some(Shortfall::NoRoomToRebuild { partitions }));
    assert!((89..=90).contains(&fill_percent(&cluster)));
    cluster.lose(&[DiskId(1)]);
    cluster.settle(1);
    assert!((94..=95).contains(&fill_percent(&cluster)));

    let cluster = without_an_absentee(70);
    assert_eq!((cluster.seats(&[DiskId(1)]), fill_percent(&cluster)), (0, 93));
}

#[test]
fn a_cancelled_move_does_not_hide_that_room_is_lacking() {
    let mut cluster = Cluster::even(4, 1, 1);
    cluster.stored_bytes = 64 * TB / 3 * 85 / 100;
    cluster.lose(&[DiskId(1)]);
    cluster.start(UNTHROTTLED);
    let partition = cluster.map.moving().next().expect("some fit");
    cluster.change(Change::CancelMove { partition });
    assert!(matches!(cluster.start(1).shortfall, Some(Shortfall::NoRoomToRebuild { .. })));
}

#[test]
fn a_removal_that_leaves_too_little_room_or_too_few_nodes_is_refused() {
    let mut cluster = Cluster::new(4, 1, |node| vec![[100, 10, 10, 10][node]]);
    // The large node holds one copy however large it is, and the small ones two between them.
    assert_eq!(placement::room_bytes(&cluster.map), 15 * TB / 10 * 9);
    let check =
        |cluster: &Cluster, stored| placement::check_removal(&cluster.map, &[DiskId(2)], stored);
    assert_eq!(check(&cluster, 9 * TB), Ok(()));
    let refusal = Shortfall::TooLittleRoom { stored_bytes: 10 * TB, room_bytes: 9 * TB };
    assert_eq!(check(&cluster, 10 * TB), Err(refusal));

    cluster.drain(&[DiskId(3)]);
    assert_eq!(check(&cluster, 0), Err(Shortfall::TooFewNodes { nodes: 2 }));
    cluster.drain(&[DiskId(2)]);
    assert_eq!(placement::first(&cluster.map, 1), Err(Shortfall::TooFewNodes { nodes: 2 }));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn changes_that_overtake_one_another_still_end_even(
        nodes in 4..10usize,
        zones in 1..6usize,
        events in prop::collection::vec((0..5, any::<Index>(), 8..24u64, 1..40usize), 1..8),
    ) {
        let mut cluster = Cluster::new(nodes, zones, |node| vec![8 + node as u64; 1 + node % 3]);
        for (kind, pick, size, joins_per_disk) in events {
            let serving: Vec<_> = cluster.map.disks().filter(|it| it.is_in_service()).collect();
            let &&Disk { id, node, .. } = pick.get(&serving);
            let spare = placement::check_removal(&cluster.map, &[id], 0).is_ok();
            match kind {
                0 if spare => cluster.drain(&[id]),
                1 if spare && cluster.map.troubles().is_empty() => cluster.lose(&[id]),
                2 => drop(cluster.add_node(pick.index(6), &[size, size])),
                3 => _ = cluster.add_disk(node, size),
                _ => cluster.run_rounds(),
            }
            if let Some(split) = placement::split(&cluster.map, PARTITIONS_PER_DISK) {
                cluster.change(split);
            }
            let plan = placement::plan(&cluster.map, 0, joins_per_disk, &Obstacles::default());
            prop_assert_eq!(cluster.start(joins_per_disk), plan);
        }
        cluster.settle(20);
        prop_assert_eq!(cluster.start(1), Plan::default());
        prop_assert!(cluster.audit() <= 3.0, "{}%", cluster.audit());
    }
}

#[test]
fn a_disk_that_runs_out_of_room_keeps_only_the_moves_that_fit() {
    let mut cluster = Cluster::even(4, 1, 1);
    cluster.lose(&cluster.disks_of(4));
    cluster.start(UNTHROTTLED);
    let (disk, stored_bytes) = (cluster.disks_of(1)[0], 18 * TB);
    assert!(placement::plan(&cluster.map, stored_bytes, 0, &Obstacles::default()).steps.is_empty());

    let obstacles = Obstacles { full: [disk].into(), ..Obstacles::default() };
    let plan = placement::plan(&cluster.map, stored_bytes, 0, &obstacles);
    plan.steps.into_iter().for_each(|step| cluster.change(step.change));
    let partition_bytes = stored_bytes / u64::from(cluster.map.partition_count());
    assert_eq!(cluster.seats(&[disk]) as u64, 16 * TB / 100 * 95 / partition_bytes);
}

#[test]
fn a_zone_that_has_lost_most_of_its_nodes_is_rebuilt_in_the_others_before_its_last_disk_is_full() {
    let mut cluster = Cluster::even(9, 3, 1);
    cluster.stored_bytes = 3 * 16 * TB * 40 / 100;
    let (dead, last) = ([cluster.disks_of(1), cluster.disks_of(4)].concat(), cluster.disks_of(7));
    cluster.lose(&dead);
    cluster.settle(8);
    assert_eq!(cluster.seats(&dead), 0);
    let partition_bytes = cluster.stored_bytes / u64::from(cluster.map.partition_count());
    assert_eq!(cluster.seats(&last) as u64, 16 * TB / 100 * 90 / partition_bytes);

    cluster.add_node(0, &[16, 16]);
    cluster.settle(8);
    assert!(cluster.audit() <= 3.0);
}

#[test]
fn a_full_disk_gives_up_one_seat_at_a_time_and_only_where_it_is_behind() {
    let mut cluster = Cluster::even(6, 1, 1);
    let disk = cluster.disks_of(1)[0];
    let obstacles = Obstacles { full: [disk].into(), ..Obstacles::default() };
    let reliefs = |map: &Map| {
        let steps = placement::plan(map, 10 * TB, 5, &obstacles).steps.into_iter();
        Vec::from_iter(steps.filter(|it| it.reason == Reason::Full).map(|it| it.change))
    };
    assert_eq!(reliefs(&cluster.map), []);
    let missed = Vec::from_iter(cluster.map.seated(disk).partitions.iter().skip(3).take(5));
    missed.iter().for_each(|&partition| cluster.change(Change::MarkBehind { disk, partition }));
    let [relief] = &reliefs(&cluster.map)[..] else { panic!("one seat should move") };
    assert!(
        matches!(relief, Change::StartMove { partition, from, .. } if *from == disk && missed.contains(partition))
    );
    cluster.change(relief.clone());
    assert_eq!(reliefs(&cluster.map), []);
}

/// The disks that are given a seat of those in `full`, when disk `n` is `percents[n - 1]` full.
fn successors(cluster: &Cluster, full: &[DiskId], percents: &[u64]) -> Vec<DiskId> {
    let fill_percent = (1..).map(DiskId).zip(percents.iter().copied()).collect();
    let full = full.iter().copied().collect();
    let obstacles = Obstacles { full, fill_percent, ..Obstacles::default() };
    let steps = placement::plan(&cluster.map, TB, 5, &obstacles).steps.into_iter();
    let successor = |it: placement::Step| match (it.reason, it.change) {
        (Reason::Full, Change::StartMove { to, .. }) => Some(to),
        _ => None,
    };
    steps.filter_map(successor).collect()
}

#[test]
fn a_full_disks_seat_goes_to_most_room_in_bytes_and_not_to_a_small_empty_disk() {
    let (mut cluster, disk) = (Cluster::even(3, 1, 1), DiskId(1));
    let [_small, large] = [1, 16].map(|size| cluster.add_node(0, &[size])[0]);
    cluster.change(Change::MarkBehind { disk, partition: PartitionId(0) });
    assert_eq!(successors(&cluster, &[disk], &[99, 50, 50, 10, 50]), [large]);
}

/// A disk that runs out of room has all its moves cancelled, and they are tried again together.
#[test]
fn two_full_disks_do_not_both_count_on_the_room_of_the_emptiest() {
    let (mut cluster, full) = (Cluster::new(3, 1, |_| vec![16; 2]), [DiskId(1), DiskId(2)]);
    let roomy = [0, 0].map(|zone| cluster.add_node(zone, &[16])[0]);
    for disk in full {
        let partition = cluster.map.seated(disk).partitions.iter().next().expect("it has seats");
        cluster.change(Change::MarkBehind { disk, partition });
    }
    assert_eq!(successors(&cluster, &full, &[99, 99, 90, 90, 90, 90, 50, 51]), roomy);
}

#[test]
fn a_full_disks_seat_stays_in_its_zone_however_empty_the_others_are() {
    let (mut cluster, disk) = (Cluster::even(3, 3, 1), DiskId(1));
    let [near, _far] = [0, 1].map(|zone| cluster.add_node(zone, &[16])[0]);
    cluster.change(Change::MarkBehind { disk, partition: PartitionId(0) });
    assert_eq!(successors(&cluster, &[disk], &[99, 50, 50, 80, 0]), [near]);
    assert_eq!(successors(&cluster, &[disk], &[99, 50, 50, 95, 0]), []);
}

#[test]
fn a_move_that_can_wait_is_cancelled_when_its_disk_is_full_and_starts_only_where_there_is_room() {
    let mut cluster = Cluster::even(4, 1, 1);
    let disk = cluster.add_node(0, &[16])[0];
    let started = cluster.start(5).steps.len();
    let plan = |map: &Map, obstacles| placement::plan(map, 10 * TB, 5, &obstacles).steps;
    let steps = plan(&cluster.map, Obstacles { full: [disk].into(), ..Obstacles::default() });
    assert_eq!(Vec::from_iter(steps.iter().map(|it| it.reason)), vec![Reason::Cancel; started]);

    steps.into_iter().for_each(|step| cluster.change(step.change));
    cluster.run_rounds();
    let filled =
        |percent| Obstacles { fill_percent: [(disk, percent)].into(), ..Obstacles::default() };
    assert_eq!(plan(&cluster.map, filled(95)), []);
    assert_eq!(plan(&cluster.map, filled(50)).len(), started);
}
