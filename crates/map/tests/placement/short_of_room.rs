//! Who gets the last room, in a cluster that is too full to make up for a node.

use super::*;

/// Six disks at so many percent, of which the first is given up and has been rebuilt as far as it may.
fn stopped_rebuild(percent: u64) -> Cluster {
    let mut cluster = Cluster::even(6, 1, 1);
    cluster.stored_bytes = 96 * TB / 3 * percent / 100;
    cluster.set_presence(&[DiskId(1)], Presence::GivenUp);
    cluster.settle(1);
    assert!(cluster.seats(&[DiskId(1)]) > 0, "the rebuild cannot end");
    cluster
}

fn with_one_copy(cluster: &Cluster) -> usize {
    cluster.map.partitions().filter(|&(id, _)| cluster.map.losses(id) > 1).count()
}

#[test]
fn every_partition_gets_a_second_copy_before_any_gets_a_third() {
    let mut cluster = stopped_rebuild(84);
    cluster.lose(&[DiskId(1), DiskId(2)]);
    let survivors = with_one_copy(&cluster);
    let seat_bytes = cluster.stored_bytes / u64::from(cluster.map.partition_count());
    let most_seats = (16 * TB / 100 * 95 / seat_bytes) as usize;
    let others = [3, 4, 5, 6].map(DiskId);
    let room = 4 * most_seats - cluster.seats(&others);
    assert!((survivors..2 * survivors).contains(&room), "{room} seats for {survivors}");
    cluster.settle(1);
    assert_eq!(with_one_copy(&cluster), 0);
    assert!(others.iter().all(|&disk| cluster.seats(&[disk]) == most_seats));
}

#[test]
fn a_member_that_is_only_silent_does_not_lift_the_stop_of_a_rebuild() {
    let mut cluster = stopped_rebuild(85);
    cluster.set_presence(&[DiskId(3)], Presence::Silent);
    assert_eq!(cluster.start(1).steps, []);
}

/// The controller divides the bytes in the last reports by the seats in the map. Seats that were taken
/// since, or are still empty, make that too little.
fn plan_by_reports_that_lack(cluster: &Cluster, seats: usize, fill_percent: u64) -> Plan {
    let present = Vec::from_iter(cluster.map.disks().filter(|it| !it.is_gone()).map(|it| it.id));
    let held = cluster.seats(&present) as u64;
    let obstacles = Obstacles {
        fill_percent: present.iter().map(|&disk| (disk, fill_percent)).collect(),
        outdated: present.into_iter().collect(),
        ..Obstacles::default()
    };
    placement::plan(
        &cluster.map,
        cluster.stored_bytes / held * (held - seats as u64),
        1,
        &obstacles,
    )
}

#[test]
#[should_panic(expected = "the rebuild goes beyond 90%")]
fn known_issue_late_reports_lift_the_stop_of_a_rebuild() {
    let cluster = stopped_rebuild(82);
    let moved = Cluster::even(6, 1, 1).seats(&[DiskId(1)]) - cluster.seats(&[DiskId(1)]);
    let plan = plan_by_reports_that_lack(&cluster, moved, 82);
    assert!(plan.steps.is_empty(), "the rebuild goes beyond 90%");
}

#[test]
#[should_panic(expected = "the rebuild goes beyond 95%")]
fn known_issue_seats_that_are_still_empty_let_a_rebuild_overfill_disks() {
    let mut cluster = stopped_rebuild(86);
    cluster.lose(&[DiskId(1), DiskId(2)]);
    let reseated = with_one_copy(&cluster);
    cluster.start(1);
    let plan = plan_by_reports_that_lack(&cluster, reseated, 90);
    assert!(plan.steps.is_empty(), "the rebuild goes beyond 95%");
}

/// Only its sibling can take the seats of the disk that is given up, however much room the rest have.
#[test]
#[should_panic(expected = "from 76% the rebuild goes beyond 90%")]
fn known_issue_a_rebuild_on_three_nodes_that_cannot_end_does_not_stop() {
    for percent in [84, 76] {
        let mut cluster = Cluster::even(3, 1, 2);
        cluster.stored_bytes = 96 * TB / 3 * percent / 100;
        cluster.set_presence(&[DiskId(1)], Presence::GivenUp);
        cluster.settle(1);
        assert!(cluster.seats(&[DiskId(1)]) > 0, "the rebuild cannot end");
        let seat_bytes = cluster.stored_bytes / u64::from(cluster.map.partition_count());
        let most_seats = (2..=6).map(|it| cluster.seats(&[DiskId(it)])).max().unwrap_or(0);
        let fill = most_seats as u64 * seat_bytes * 100 / (16 * TB);
        assert!(fill <= 90, "from {percent}% the rebuild goes beyond 90%, to {fill}%");
    }
}
