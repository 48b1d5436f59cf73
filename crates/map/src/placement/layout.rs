//! A scratch copy of who sits where, that knows which disk has the best claim to any seat.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use super::fleet::{DiskIndex, Domain, Fleet, Fullness};
use super::triples::{self, Triple};
use crate::{Map, PartitionId, Presence, REPLICAS};

/// A disk's bid for one more seat. The least is the strongest.
pub(super) type Claim = (Fullness, DiskIndex);

/// The seats as they will be when every move, under way or planned, is done.
pub(super) struct Layout<'a> {
    pub(super) fleet: Fleet<'a>,
    rows: Vec<[DiskIndex; REPLICAS]>,
    disk_seats: Vec<usize>,
    domain_seats: Vec<usize>,
    /// Of each domain's disks that are up and in service.
    claims: Vec<BTreeSet<Claim>>,
    /// The strongest claim of each domain. A partition rules out whole domains, and this lets a
    /// search step over them.
    leaders: BTreeSet<Claim>,
    /// The disks that make no claims, though they are active.
    withdrawn: Vec<bool>,
    /// How many partitions each triple in use has. Counted only if a plan asks.
    triple_sizes: OnceCell<FxHashMap<Triple, u32>>,
}

impl<'a> Layout<'a> {
    pub(super) fn new(map: &'a Map) -> Self {
        let fleet = Fleet::new(map, &[]);
        let next_seats = map.partitions().map(|(_, partition)| partition.next_seats());
        let mut layout = Self {
            rows: next_seats.map(|seats| seats.map(|disk| fleet.index(disk))).collect(),
            disk_seats: vec![0; fleet.disks.len()],
            domain_seats: vec![0; fleet.domains],
            claims: vec![BTreeSet::new(); fleet.domains],
            leaders: BTreeSet::new(),
            withdrawn: vec![false; fleet.disks.len()],
            triple_sizes: OnceCell::new(),
            fleet,
        };
        for &disk in layout.rows.as_flattened() {
            layout.disk_seats[disk] += 1;
            layout.domain_seats[layout.fleet.domain_of[disk]] += 1;
        }
        for disk in 0..layout.fleet.disks.len() {
            layout.recount(disk, 0);
        }
        layout
    }

    pub(super) fn row(&self, partition: PartitionId) -> [DiskIndex; REPLICAS] {
        self.rows[partition.0 as usize]
    }

    pub(super) fn seats(&self, disk: DiskIndex) -> usize {
        self.disk_seats[disk]
    }

    pub(super) fn triple(&self, partition: PartitionId) -> Triple {
        triples::sorted(self.row(partition).map(|disk| self.fleet.node_of[disk]))
    }

    /// How many triples are in use.
    pub(super) fn triples(&self) -> usize {
        self.triple_sizes().len()
    }

    /// How many partitions are on `triple`.
    pub(super) fn triple_size(&self, triple: Triple) -> usize {
        self.triple_sizes().get(&triple).map_or(0, |&size| size as usize)
    }

    fn triple_sizes(&self) -> &FxHashMap<Triple, u32> {
        self.triple_sizes.get_or_init(|| {
            let mut sizes = FxHashMap::default();
            for id in (0..self.rows.len() as u32).map(PartitionId) {
                *sizes.entry(self.triple(id)).or_default() += 1;
            }
            sizes
        })
    }

    /// Whether `to` is active, and in another domain than the members that would stay.
    pub(super) fn may_replace(&self, id: PartitionId, from: DiskIndex, to: DiskIndex) -> bool {
        let is_apart = |disk| disk == from || self.domain(disk) != self.domain(to);
        self.is_active(to) && self.row(id).into_iter().all(is_apart)
    }

    /// Whether `disk` takes part in balancing. One that is silent keeps what it has.
    pub(super) fn is_active(&self, disk: DiskIndex) -> bool {
        self.fleet.in_service[disk] && self.fleet.disks[disk].presence == Presence::Up
    }

    /// How strongly `disk` claims one more seat.
    pub(super) fn claim(&self, disk: DiskIndex) -> Fullness {
        self.fleet.fullness(disk, self.disk_seats[disk] + 1)
    }

    /// What a claim has to beat to take a seat from `disk`.
    pub(super) fn hold(&self, disk: DiskIndex) -> Fullness {
        self.fleet.fullness(disk, self.disk_seats[disk])
    }

    /// The strongest claim to a seat beside `neighbours`, among the disks that are `willing`.
    pub(super) fn best_claim(
        &self,
        neighbours: impl Iterator<Item = DiskIndex> + Clone,
        willing: impl Fn(DiskIndex) -> bool,
    ) -> Option<Claim> {
        let mut best: Option<Claim> = None;
        for &leader in &self.leaders {
            if best.is_some_and(|best| best < leader) {
                break;
            }
            let domain = self.domain(leader.1);
            if neighbours.clone().all(|neighbour| self.domain(neighbour) != domain) {
                let claim = self.claims[domain].iter().find(|&&(_, disk)| willing(disk));
                best = best.into_iter().chain(claim.copied()).min();
            }
        }
        best
    }

    /// No claim to any seat of `disk` is stronger. A domain that is in every partition already can
    /// only take seats from its own disks.
    pub(super) fn best_rival(&self, disk: DiskIndex) -> Option<Claim> {
        let open = |domain| self.domain_seats[domain] < self.rows.len();
        let rival = |domain| domain == self.domain(disk) || open(domain);
        self.leaders.iter().copied().find(|&(_, leader)| rival(self.domain(leader)))
    }

    pub(super) fn hand_over(&mut self, partition: PartitionId, from: DiskIndex, to: DiskIndex) {
        let left = self.triple(partition);
        let row = &mut self.rows[partition.0 as usize];
        *row = row.map(|disk| if disk == from { to } else { disk });
        let joined = self.triple(partition);
        if let Some(sizes) = self.triple_sizes.get_mut() {
            *sizes.entry(joined).or_default() += 1;
            let rest = sizes.remove(&left).expect("it was counted") - 1;
            sizes.extend((rest > 0).then_some((left, rest)));
        }
        self.recount(from, -1);
        self.recount(to, 1);
    }

    /// From now on, `disk` claims no seat.
    pub(super) fn withdraw(&mut self, disk: DiskIndex) {
        self.withdrawn[disk] = true;
        self.recount(disk, 0);
    }

    pub(super) fn domain(&self, disk: DiskIndex) -> Domain {
        self.fleet.domain_of[disk]
    }

    fn recount(&mut self, disk: DiskIndex, change: isize) {
        let (domain, before) = (self.domain(disk), self.disk_seats[disk]);
        self.disk_seats[disk] = before.strict_add_signed(change);
        self.domain_seats[domain] = self.domain_seats[domain].strict_add_signed(change);
        if !self.is_active(disk) {
            return;
        }
        let claims = &mut self.claims[domain];
        let led = claims.first().copied();
        claims.remove(&(self.fleet.fullness(disk, before + 1), disk));
        if !self.withdrawn[disk] {
            claims.insert((self.fleet.fullness(disk, self.disk_seats[disk] + 1), disk));
        }
        if led.as_ref() != claims.first() {
            led.inspect(|led| _ = self.leaders.remove(led));
            self.leaders.extend(claims.first());
        }
    }
}
