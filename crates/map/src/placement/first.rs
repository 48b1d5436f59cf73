//! How many partitions there should be, and where a new cluster puts them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use rand::Rng;
use rand::seq::SliceRandom;

use super::fleet::{DiskIndex, Fleet};
use super::mix::mix;
use super::room::room;
use super::triples::Sharing;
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
    let group = Sharing::new(&fleet, count).group;
    let listed = list_seats(&mut fleet, count, group);
    let row = |row| std::array::from_fn(|column| listed[column * count + row]);
    let mut rows: Vec<[DiskIndex; REPLICAS]> = (0..count).map(row).collect();

    mix(&mut fleet, &mut rows, group);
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

/// All seats, with each domain's together. Cut into blocks of `group`, nearly every block is on one
/// node, and on as many of its disks as it can be.
fn list_seats(fleet: &mut Fleet<'_>, count: usize, group: usize) -> Vec<DiskIndex> {
    let mut by_domain = vec![BTreeMap::<_, Vec<_>>::new(); fleet.domains];
    for (disk, seats) in apportion(fleet, count).into_iter().enumerate() {
        // A disk's seats lie evenly through its node's, each at a random place in its own stretch.
        let mut place = |nth| (nth << 32 | u64::from(fleet.random.random::<u32>())) / seats as u64;
        let places = (0..seats as u64).map(|nth| (place(nth), disk));
        by_domain[fleet.domain_of[disk]].entry(fleet.node_of[disk]).or_default().extend(places);
    }
    let mut listed = Vec::new();
    for nodes in by_domain {
        let start = listed.len().next_multiple_of(group);
        for mut seats in nodes.into_values() {
            seats.sort_unstable();
            listed.extend(seats.into_iter().map(|(_, disk)| disk));
        }
        let whole_blocks = listed.get(start..).unwrap_or_default().chunks_exact(group);
        let mut blocks = Vec::from_iter(whole_blocks);
        blocks.shuffle(&mut fleet.random);
        let shuffled = blocks.concat();
        listed.iter_mut().skip(start).zip(shuffled).for_each(|(seat, disk)| *seat = disk);
    }
    listed
}
