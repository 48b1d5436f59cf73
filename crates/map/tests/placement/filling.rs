//! Partitions differ in size, and a disk gives up seats before it is full.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::*;

impl Cluster {
    /// What the disks report when the partitions have these sizes.
    fn fill_percent(&self, sizes: &[u64]) -> BTreeMap<DiskId, u64> {
        let fill = |disk: &Disk| {
            let used_bytes: u64 = disk.partitions.iter().map(|id| sizes[id.0 as usize]).sum();
            (disk.id, (used_bytes * 100).div_ceil(disk.capacity_bytes))
        };
        self.map.disks().map(fill).collect()
    }

    fn fullest_percent(&self, sizes: &[u64]) -> u64 {
        self.fill_percent(sizes).into_values().max().unwrap_or(0)
    }

    /// Carries out plans until there is nothing to start, and counts the steps.
    fn settle_with(&mut self, sizes: &[u64]) -> usize {
        let (mut steps, mut obstacles) = (0, Obstacles::default());
        for _ in 0..1000 {
            obstacles.fill_percent = self.fill_percent(sizes);
            let start = Instant::now();
            let plan = placement::plan(&self.map, sizes.iter().sum(), 32, &obstacles);
            self.slowest_plan = self.slowest_plan.max(start.elapsed());
            if plan.steps.is_empty() {
                return steps;
            }
            steps += plan.steps.len();
            for id in plan.steps.iter().filter_map(|step| step.moves_for(Reason::Filling)) {
                *obstacles.early_reliefs.entry(id).or_default() += 1;
            }
            let changes = Vec::from_iter(plan.steps.into_iter().map(|step| step.change));
            self.map.apply(&changes).expect("every step applies");
            self.run_rounds();
        }
        panic!("seats go to and fro");
    }

    /// Sizes that fill the average disk to `percent`. One partition in 30 is 20 times as large as
    /// the others, as a bucket that is grouped by folder may make it.
    fn uneven_sizes(&self, percent: u64) -> Vec<u64> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(3);
        let weight = |_| if random.random_ratio(1, 30) { 20 } else { 1 };
        let weights = Vec::from_iter((0..self.map.partition_count()).map(weight));
        let capacity_bytes: u64 = self.map.disks().map(|disk| disk.capacity_bytes).sum();
        let unit_bytes = capacity_bytes / 300 * percent / weights.iter().sum::<u64>();
        weights.into_iter().map(|weight| weight * unit_bytes).collect()
    }
}

#[test]
fn no_disk_stays_nearly_full_while_others_have_room() {
    for (nodes, zones) in [(12, 1), (150, 3), (150, 10), (1000, 50)] {
        let mut cluster = Cluster::even(nodes, zones, 12);
        cluster.slowest_plan = Duration::ZERO;
        let sizes = cluster.uneven_sizes(75);
        let before = cluster.fullest_percent(&sizes);
        let (moves, seats) = (cluster.settle_with(&sizes), sizes.len() * REPLICAS);
        let after = cluster.fullest_percent(&sizes);
        println!(
            "{nodes} nodes, {zones} zones: the fullest disk from {before}% to {after}%, by {moves} \
             moves of {seats} seats; loss {:.3}%; slowest plan {:.0?}",
            cluster.loss_percent(),
            cluster.slowest_plan
        );
        assert!(before > 100 && after <= 93);
        for (id, partition) in cluster.map.partitions() {
            let [a, b, c] =
                partition.seats.map(|it| cluster.domain(cluster.map.seated(it), zones > 1));
            assert!(a != b && b != c && c != a, "{id}");
        }
    }
}

#[test]
fn a_new_disk_still_gets_its_share_beside_disks_that_have_given_seats_up() {
    let mut cluster = Cluster::even(12, 1, 12);
    let sizes = cluster.uneven_sizes(75);
    cluster.settle_with(&sizes);
    let added = cluster.add_disk(NodeId(1), 16);
    cluster.settle_with(&sizes);
    let (seats, share) = (cluster.seats(&[added]), sizes.len() * REPLICAS / 145);
    assert!(seats >= share, "{seats} of {share}");
}

#[test]
fn nothing_moves_when_every_disk_is_nearly_full() {
    let mut cluster = Cluster::even(6, 1, 1);
    let size_bytes = |id| 16 * TB / 128 * (92 + 300 * u64::from(id == 0)) / 100;
    let sizes = Vec::from_iter((0..256).map(size_bytes));
    assert_eq!((cluster.fullest_percent(&sizes), cluster.settle_with(&sizes)), (95, 0));
}

#[test]
fn a_partition_that_nearly_fills_a_disk_by_itself_is_not_passed_round() {
    let mut cluster = Cluster::even(9, 1, 1);
    let mut sizes = vec![TB / 1000; cluster.map.partition_count() as usize];
    sizes[100] = 16 * TB / 100 * 94;
    let moves = cluster.settle_with(&sizes);
    println!("{moves} moves");
    assert!(moves <= sizes.len() * REPLICAS, "{moves}");
}

#[test]
fn a_nearly_full_disk_is_relieved_though_no_other_is_within_the_planned_fill() {
    let mut cluster = Cluster::even(12, 1, 1);
    let count = u64::from(cluster.map.partition_count());
    let size_bytes = |id| 16 * TB / 100 * (91 * 4 + 6 * count * u64::from(id == 0)) / count;
    let sizes = Vec::from_iter((0..count).map(size_bytes));
    assert_eq!(cluster.fullest_percent(&sizes), 97);
    cluster.settle_with(&sizes);
    assert!(cluster.fullest_percent(&sizes) <= 95);
}
