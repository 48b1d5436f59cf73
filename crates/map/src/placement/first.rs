//! How many partitions there should be, and where a new cluster puts them.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::iter;

use rand::Rng;
use rand::seq::SliceRandom;

use super::fleet::{DiskIndex, Fleet};
use super::room::room;
use crate::Shortfall;
use crate::{Change, Map, Partition, REPLICAS};

/// The least that the average disk should hold. Half a partition is then within 3% of the share of
/// a disk a fifth of that size, and a rebuild has a hundred targets.
pub const PARTITIONS_PER_DISK: u32 = 100;

/// Places a new cluster's partitions, at least `per_disk` on the average disk.
pub fn first(map: &Map, per_disk: u32) -> Result<Change, Shortfall> {
    let mut fleet = Fleet::new(map, &[]);
    room(&fleet)?;
    let count = wanted_count(map, per_disk);

    // No domain has more than `count` seats, so if its seats are listed together, and the list is
    // cut into three columns, then no row has two of them.
    let mut by_domain = vec![Vec::new(); fleet.domains];
    for (disk, seats) in apportion(&fleet, count).into_iter().enumerate() {
        by_domain[fleet.domain_of[disk]].extend(iter::repeat_n(disk, seats));
    }
    by_domain.iter_mut().for_each(|seats| seats.shuffle(&mut fleet.random));
    let listed = by_domain.concat();
    let row = |row| std::array::from_fn(|column| listed[column * count + row]);
    let mut rows: Vec<[DiskIndex; REPLICAS]> = (0..count).map(row).collect();

    mix(&mut fleet, &mut rows);
    let seats = rows.into_iter().map(|row| row.map(|disk| fleet.disks[disk].id)).collect();
    Ok(Change::Place { seats })
}

/// Doubles the partitions, if the average disk holds fewer than `per_disk`.
pub fn split(map: &Map, per_disk: u32) -> Option<Change> {
    let count = map.partition_count();
    (1..wanted_count(map, per_disk)).contains(&(count as usize)).then_some(Change::Split { count })
}

fn wanted_count(map: &Map, per_disk: u32) -> usize {
    let disks = map.disks().filter(|disk| disk.is_in_service()).count();
    (disks * per_disk as usize).div_ceil(REPLICAS).next_power_of_two().min(Partition::MAX_COUNT)
}

/// How many seats each disk gets: each goes to the strongest claim from a domain that has room.
fn apportion(fleet: &Fleet<'_>, count: usize) -> Vec<usize> {
    let (mut seats, mut domain_seats) = (vec![0; fleet.disks.len()], vec![0; fleet.domains]);
    let claim = |disk, nth| Reverse((fleet.fullness(disk, nth), disk));
    let mut claims: BinaryHeap<_> = fleet.serving().map(|disk| claim(disk, 1)).collect();
    let mut left = count * REPLICAS;
    while left > 0 {
        let Reverse((_, disk)) = claims.pop().expect("three domains have room for every seat");
        if domain_seats[fleet.domain_of[disk]] < count {
            domain_seats[fleet.domain_of[disk]] += 1;
            seats[disk] += 1;
            left -= 1;
            claims.push(claim(disk, seats[disk] + 1));
        }
    }
    seats
}

/// Swaps seats at random, so that a disk's peers are all over the cluster and not in the few
/// domains that were listed beside its own.
fn mix(fleet: &mut Fleet<'_>, rows: &mut [[DiskIndex; REPLICAS]]) {
    let Fleet { domain_of, random, .. } = fleet;
    let fits = |row: [DiskIndex; REPLICAS], column: usize, disk: DiskIndex| {
        (0..REPLICAS).all(|other| other == column || domain_of[row[other]] != domain_of[disk])
    };
    for here in 0..rows.len() {
        for column in 0..REPLICAS {
            let seat = random.random_range(0..rows.len() * REPLICAS);
            let (there, its_column) = (seat / REPLICAS, seat % REPLICAS);
            let (ours, theirs) = (rows[here][column], rows[there][its_column]);
            if fits(rows[here], column, theirs) && fits(rows[there], its_column, ours) {
                (rows[here][column], rows[there][its_column]) = (theirs, ours);
            }
        }
    }
}
