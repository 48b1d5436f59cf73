//! Few sets of three nodes hold all copies of a partition, and rebuilds are still spread widely.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::*;

/// As the controller has it.
const JOINS: usize = 32;

/// How many different disks and nodes take part in a rebuild, and the most that one of them does.
#[derive(Debug)]
struct Spread {
    disks: usize,
    most_on_a_disk: usize,
    nodes: usize,
    most_on_a_node: usize,
}

fn tally<T: Ord>(items: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    counts
}

impl Cluster {
    /// Evenly filled, with each partition's nodes drawn by itself, as release 0.1.0 placed them.
    fn scattered(nodes: usize, zones: usize) -> Self {
        let placed = Self::even(nodes, zones, 12);
        let domain = |disk| placed.domain(placed.map.seated(disk), zones >= 3);
        let mut seats = Vec::from_iter(placed.map.partitions().map(|(_, it)| it.seats));
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        for _ in 0..seats.len() * 30 {
            let [(a, i), (b, j)] =
                [(); 2].map(|()| (random.random_range(0..seats.len()), random.random_range(0..3)));
            (seats[a][i], seats[b][j]) = (seats[b][j], seats[a][i]);
            if [a, b]
                .map(|row| seats[row].map(domain))
                .iter()
                .any(|[x, y, z]| x == y || y == z || z == x)
            {
                (seats[a][i], seats[b][j]) = (seats[b][j], seats[a][i]);
            }
        }
        let mut cluster = Self::unplaced(nodes, zones, |_| vec![16; 12]);
        cluster.change(Change::Place { seats });
        cluster
    }

    /// How many partitions each set of three nodes holds.
    fn triples(&self) -> BTreeMap<BTreeSet<NodeId>, usize> {
        tally(
            self.map.partitions().map(|(_, it)| it.seats.map(|it| self.map.seated(it).node).into()),
        )
    }

    /// The chance that three nodes which are lost at once have all copies of some partition.
    pub(super) fn loss_percent(&self) -> f64 {
        let triples = self.triples();
        let nodes = BTreeSet::from_iter(triples.keys().flatten()).len();
        100.0 * triples.len() as f64 / (nodes * (nodes - 1) * (nodes - 2) / 6) as f64
    }

    /// The sources and the targets of the rebuild that would follow the loss of `disks`.
    fn rebuild_of(&self, disks: &[DiskId]) -> [Spread; 2] {
        let mut copy = Self { map: self.map.clone(), ..*self };
        copy.lose(disks);
        copy.start(0);
        let moving = Vec::from_iter(copy.map.moving().filter_map(|id| copy.map.partition(id)));
        assert_eq!(moving.len(), self.seats(disks));
        let sources = moving.iter().flat_map(|it| it.seats).filter(|it| !disks.contains(it));
        let targets = moving.iter().filter_map(|it| Some(it.moving?.to));
        [Vec::from_iter(sources), Vec::from_iter(targets)].map(|all| {
            let (disks, nodes) =
                (tally(all.iter()), tally(all.iter().map(|&it| self.map.seated(it).node)));
            Spread {
                disks: disks.len(),
                most_on_a_disk: disks.into_values().max().unwrap_or(0),
                nodes: nodes.len(),
                most_on_a_node: nodes.into_values().max().unwrap_or(0),
            }
        })
    }

    /// Prints the figures of about 150 nodes of 12 equal disks, and checks them.
    fn check_sharing(&self, when: &str, max_loss_percent: f64) {
        let node = self.map.disks().find(|it| it.is_in_service()).expect("some are").node;
        let disks =
            Vec::from_iter(self.map.disks_of(node).filter(|it| it.is_in_service()).map(|it| it.id));
        let (of_disk, of_node) = (self.rebuild_of(&disks[..1]), self.rebuild_of(&disks));
        let (loss_percent, worst) = (self.loss_percent(), self.audit());
        let largest = self.triples().into_values().max().unwrap_or(0);
        println!(
            "{when}: loss {loss_percent:.3}%, of at most {largest} partitions; worst disk {worst:.2}% \
             off; slowest plan {:.0?}\n  a disk: {of_disk:?}\n  a node: {of_node:?}",
            self.slowest_plan
        );
        assert!(loss_percent <= max_loss_percent && largest <= 48 && worst <= 1.0);
        // With no sharing and three zones, there are about 200 and 1,060 sources.
        let [sources, targets] = of_disk;
        assert!(sources.disks >= 180 && targets.most_on_a_disk == 1 && targets.nodes >= 30);
        let [sources, targets] = of_node;
        assert!(sources.disks >= 850 && targets.disks >= 570 && targets.most_on_a_node <= 48);
    }
}

#[test]
fn three_of_150_new_nodes_rarely_hold_all_copies_of_anything() {
    for zones in [1, 3, 10] {
        Cluster::even(150, zones, 12).check_sharing(&format!("new, {zones} zones"), 0.8);
        let mixed = Cluster::new(150, zones, mixed_sizes).loss_percent();
        assert!(mixed <= 0.8, "{mixed}");
    }
}

#[test]
fn that_stays_rare_as_disks_and_nodes_fail_join_and_drain() {
    for zones in [3, 10] {
        let mut cluster = Cluster::even(150, zones, 12);
        let mut random = Xoshiro256PlusPlus::seed_from_u64(2);
        let (mut moves, mut least, mut worst) = (0, 0, 0.0_f64);
        let mut kinds = [[0; 60].as_slice(), &[1; 10], &[2; 5], &[3; 5]].concat();
        kinds.shuffle(&mut random);
        for kind in kinds {
            let serving = Vec::from_iter(cluster.map.disks().filter(|it| it.is_in_service()));
            let &&Disk { id, node, .. } = serving.choose(&mut random).expect("some are");
            let is_leaving = |it: &&&Disk| if kind < 2 { it.id == id } else { it.node == node };
            let leaving = Vec::from_iter(serving.iter().filter(is_leaving).map(|it| it.id));
            least += cluster.seats(&leaving);
            [Cluster::lose, Cluster::drain][kind / 3](&mut cluster, &leaving);
            moves += cluster.settle(JOINS);
            worst = worst.max(cluster.loss_percent());

            let zone =
                cluster.map.node(node).and_then(|it| it.zone.parse().ok()).expect("a number");
            let added = match kind {
                0 => vec![cluster.add_disk(node, 16)],
                1 => Vec::new(),
                _ => cluster.add_node(zone, &[16; 12]),
            };
            moves += cluster.settle(JOINS);
            least += cluster.seats(&added);
        }
        println!("{moves} moves where {least} were needed; the chance was at most {worst:.3}%");
        assert!(worst <= 1.02 && moves * 100 <= least * 115);
        cluster.check_sharing(&format!("aged, {zones} zones"), 1.0);
    }
}

#[test]
fn a_cluster_that_was_placed_without_sharing_gets_there_a_few_moves_at_a_time() {
    for zones in [3, 10] {
        let mut cluster = Cluster::scattered(150, zones);
        let (before, mut moves) = (cluster.loss_percent(), 0);
        while let started @ 1.. = cluster.start(JOINS).steps.len() {
            assert!(started <= 1800 / 8);
            moves += started;
            cluster.run_rounds();
        }
        println!("{moves} moves from {before:.2}%");
        assert!(before > 9.0 && moves < cluster.map.partition_count() as usize);
        cluster.check_sharing(&format!("converted, {zones} zones"), 1.0);
    }
}

#[test]
fn a_cluster_that_grows_to_150_nodes_gets_there_too() {
    let mut cluster = Cluster::even(30, 10, 12);
    let (mut moves, mut least) = (0, 0);
    for _ in 0..6 {
        let added = Vec::from_iter((0..20).flat_map(|node| cluster.add_node(node % 10, &[16; 12])));
        while let Some(split) = placement::split(&cluster.map, PARTITIONS_PER_DISK) {
            cluster.change(split);
        }
        moves += cluster.settle(JOINS);
        least += cluster.seats(&added);
    }
    let (loss_percent, spread) = (cluster.loss_percent(), cluster.least_spread());
    println!(
        "{moves} moves where {least} were needed; loss {loss_percent:.3}%; spread {spread:.2}"
    );
    assert!(loss_percent <= 1.0 && cluster.audit() <= 1.0);
}

#[test]
fn swaps_wait_for_maintenance_and_rebuilds_and_spare_disks_that_are_away_or_nearly_full() {
    let mut cluster = Cluster::scattered(40, 4);
    let swaps = |cluster: &Cluster, obstacles: &Obstacles| {
        let mut plan = placement::plan(&cluster.map, TB, JOINS, obstacles);
        plan.steps.retain(|step| step.reason == Reason::Regroup);
        plan
    };
    let none = Obstacles::default();
    let fill_percent = cluster.map.disks().map(|it| (it.id, 95)).collect();
    assert_eq!(swaps(&cluster, &Obstacles { fill_percent, ..none.clone() }).steps, []);

    let (node, away) = (NodeId(1), cluster.disks_of(1));
    cluster.change(Change::StartMaintenance { node, until_ms: 1 });
    assert_eq!(swaps(&cluster, &none).steps, []);
    cluster.change(Change::EndMaintenance { node, until_ms: 1 });

    cluster.set_presence(&away, Presence::Silent);
    assert_ne!(swaps(&cluster, &none).steps, []);
    cluster.start(JOINS);
    let moving = cluster.map.moving().filter_map(|id| cluster.map.partition(id));
    assert!(moving.flat_map(|it| it.disks()).all(|disk| !away.contains(&disk)));

    cluster.run_rounds();
    cluster.lose(&away[..1]);
    assert_eq!(swaps(&cluster, &none).steps, []);
}
