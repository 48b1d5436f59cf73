//! The moves that a map calls for: to rebuild, to drain, to spread over zones and to balance.

mod balance;
mod regroup;
mod relief;
mod slack;

use std::collections::{BTreeMap, BTreeSet};

use super::fleet::DiskIndex;
use super::layout::Layout;
use super::room::{PLANNED_FILL_PERCENT, REBUILD_FILL_PERCENT};
use super::triples::{Sharing, Triple};
use crate::Shortfall;
use crate::{Change, DiskId, Map, Move, NodeId, Partition, PartitionId, Presence, REPLICAS};

/// What the nodes have found to stand in the way of moves, and the map does not show.
#[derive(Debug, Clone, Default)]
pub struct Obstacles {
    /// Pairs of nodes that are both up, and of which the first cannot reach the second.
    pub severed: BTreeSet<(NodeId, NodeId)>,
    /// The disks that have run out of room for what they are copying.
    pub full: BTreeSet<DiskId>,
    /// The partitions that lately were to leave such a disk, and are not to be tried again yet.
    pub tried: BTreeSet<PartitionId>,
    /// How full each disk really is.
    pub fill_percent: BTreeMap<DiskId, u64>,
    /// The disks whose report may be from before their last move.
    pub outdated: BTreeSet<DiskId>,
    /// The disks that are given up and still answer, as one does that has left its path.
    pub doomed: BTreeSet<DiskId>,
    /// The disks that have been away for long enough to be given up, even if that is planned.
    pub long_absent: BTreeSet<DiskId>,
    /// How often each partition has been moved off a disk that was nearly full.
    pub early_reliefs: BTreeMap<PartitionId, u32>,
}

/// Why a step is taken, most urgent first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    /// The disk that was joining is no longer in service, has long been away, has no room, or cannot
    /// reach a member that stays.
    Cancel,
    /// Two members are lost, or all three.
    Reseat,
    /// A member is gone, and another is silent, unsynced or behind.
    Endangered,
    /// A member is gone.
    Rebuild,
    /// A member is being drained.
    Drain,
    /// A member has no room for the writes that it has missed.
    Full,
    /// Two members share a zone, and there are three.
    Spread,
    /// A member is nearly full, and another disk is not.
    Filling,
    /// A member has more than its share.
    Balance,
    /// Too many different sets of three nodes hold partitions.
    Regroup,
}

/// One change to one partition.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Step {
    /// Why.
    pub reason: Reason,
    /// What to propose.
    pub change: Change,
}

impl Step {
    /// The partition that it starts to move, if it does so for `reason`.
    pub fn moves_for(&self, reason: Reason) -> Option<PartitionId> {
        let Change::StartMove { partition, .. } = self.change else { return None };
        (self.reason == reason).then_some(partition)
    }
}

/// What to do next about placement.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Plan {
    /// What can start now, most urgent first. Any of them may be left out.
    pub steps: Vec<Step>,
    /// How many seats are still to change hands, apart from the moves under way. Those that are not
    /// among the steps wait for a move to end or for a disk to recover.
    pub remaining: usize,
    /// Why some partitions must stay on disks that are gone or draining.
    pub shortfall: Option<Shortfall>,
}

/// Plans the moves for `map`, when one copy of its objects takes `stored_bytes`.
///
/// Rebuilds can all start at once, or [in waves](super::keep_first_wave). Other moves start only onto a disk that is joining fewer than
/// `joins_per_disk` partitions, so plan again as they end.
pub fn plan(map: &Map, stored_bytes: u64, joins_per_disk: usize, obstacles: &Obstacles) -> Plan {
    let new_planner = || Planner::new(map, stored_bytes, joins_per_disk, obstacles);
    let mut planner = new_planner();
    planner.review_moves();
    planner.evict();
    if planner.lacks_room_to_reseat {
        planner = Planner { reseats_one_copy: true, ..new_planner() };
        planner.review_moves();
        planner.evict();
    }
    planner.relieve();
    planner.balance();
    planner.relieve_early();
    let is_emptying = map.disks().any(|it| !it.is_in_service() && !it.partitions.is_empty());
    if planner.plan.steps.is_empty() && !is_emptying {
        // Swaps go by the seats as they are, without the moves that cannot start.
        let remaining = planner.plan.remaining;
        if remaining > 0 {
            planner = new_planner();
        }
        planner.regroup();
        planner.plan.remaining += remaining;
    }

    // Room comes first: each move that is cancelled for lack of it bars its disk for a while.
    let shortfall = match (planner.without_room, planner.without_disk) {
        (0, 0) => None,
        (0, partitions) => Some(Shortfall::NowhereToRebuild { partitions }),
        (partitions, _) => Some(Shortfall::NoRoomToRebuild { partitions }),
    };
    planner.plan.steps.sort_by_key(|step| step.reason);
    Plan { shortfall, ..planner.plan }
}

/// Why no disk can have a seat.
enum Lack {
    Disk,
    Room,
}

/// Works out the whole way to a settled layout, and keeps as steps the moves that can start now.
/// Looking past the first move of each partition is what keeps it from moving a seat twice.
struct Planner<'a> {
    map: &'a Map,
    obstacles: &'a Obstacles,
    partition_bytes: u64,
    /// Whether the disks that are not gone could hold three copies of everything.
    could_hold_all: bool,
    /// Whether a survivor has found no room for a second copy.
    lacks_room_to_reseat: bool,
    /// Whether each survivor gets only a second copy, so that no third takes the room of another's.
    /// Later plans add the third by a move.
    reseats_one_copy: bool,
    layout: Layout<'a>,
    sharing: Sharing,
    joins_per_disk: usize,
    /// For each disk, how many partitions it is joining, or is to start to.
    joins: Vec<usize>,
    /// For each disk, whether it is giving up a seat, or is to start to.
    is_giving: Vec<bool>,
    /// For each partition, whether it is moving or has a move planned.
    busy: Vec<bool>,
    /// For each disk, the partitions that this plan gives it.
    gained: Vec<Vec<PartitionId>>,
    /// For each triple that a member must leave, the node that was last given one of its seats.
    successors: BTreeMap<Triple, NodeId>,
    without_room: usize,
    without_disk: usize,
    plan: Plan,
}

impl<'a> Planner<'a> {
    fn new(
        map: &'a Map,
        stored_bytes: u64,
        joins_per_disk: usize,
        obstacles: &'a Obstacles,
    ) -> Self {
        let layout = Layout::new(map);
        Self {
            map,
            obstacles,
            partition_bytes: stored_bytes / u64::from(map.partition_count().max(1)),
            could_hold_all: slack::could_hold(map, stored_bytes),
            lacks_room_to_reseat: false,
            reseats_one_copy: false,
            joins_per_disk,
            joins: vec![0; layout.fleet.disks.len()],
            is_giving: vec![false; layout.fleet.disks.len()],
            busy: vec![false; map.partition_count() as usize],
            gained: vec![Vec::new(); layout.fleet.disks.len()],
            sharing: Sharing::new(&layout.fleet, map.partition_count() as usize),
            successors: BTreeMap::new(),
            without_room: 0,
            without_disk: 0,
            plan: Plan::default(),
            layout,
        }
    }

    fn review_moves(&mut self) {
        for id in self.map.moving() {
            let Some(moving) = self.partition(id).moving else { continue };
            let [from, to] = [moving.from, moving.to].map(|disk| self.layout.fleet.index(disk));
            self.busy[id.0 as usize] = true;
            self.joins[to] += 1;
            self.is_giving[from] = true;
            // Moves are started on an estimate. What a disk has copied of too many would keep it
            // full, and refusing its clients, for ever. Nor may a move that can wait hold on to its
            // room: the seats that the disk is giving up may be waiting for another full disk.
            let overfull = self.obstacles.full.contains(&moving.to)
                && (self.layout.is_active(from)
                    || !self.fits(to, 0, REBUILD_FILL_PERCENT)
                    || self.has_room_elsewhere(id, to));
            let is_stuck = self.is_stranded(id, from, to)
                || self.awaits_an_absentee(id, from, to)
                || self.blocks_vetting(id, moving);
            if !self.layout.fleet.in_service[to] || overfull || is_stuck {
                self.layout.hand_over(id, to, from);
                let change = Change::CancelMove { partition: id };
                self.plan.steps.push(Step { reason: Reason::Cancel, change });
            }
        }
    }

    /// Whether a joiner and a member that stays were both rolled back, and show nothing. Each may need
    /// a quorum of the next three to vet its writes, though the other two members would make one.
    fn blocks_vetting(&self, id: PartitionId, moving: Move) -> bool {
        let hides = |disk| self.map.seated(disk).leftover.contains(id);
        let votes = |&disk: &DiskId| {
            !self.map.seated(disk).is_lost() && !self.map.seated(disk).unsynced.contains(id)
        };
        let seats = self.partition(id).seats;
        hides(moving.to)
            && seats.iter().any(|&seat| seat != moving.from && hides(seat))
            && seats.into_iter().filter(votes).count() > 1
    }

    /// Whether a move waits for a maintenance to end, and had better not. While it is open, every quorum
    /// needs both members that stay. Only a rebuild that has nowhere else to go loses nothing by that.
    fn awaits_an_absentee(&self, id: PartitionId, from: DiskIndex, to: DiskIndex) -> bool {
        self.obstacles.long_absent.contains(&self.layout.fleet.disks[to].id)
            && (!self.is_away(from) || self.has_room_elsewhere(id, to))
    }

    /// Whether some disk has the room to join a partition instead of `to`.
    fn has_room_elsewhere(&self, id: PartitionId, to: DiskIndex) -> bool {
        let neighbours = beside(self.layout.row(id), to);
        let able = |disk: DiskIndex| self.layout.fleet.disks[disk].takes(id) && self.has_room(disk);
        self.choose(neighbours, Reason::Rebuild, able).is_ok()
    }

    /// Whether a move cannot end, and had better be given up: it can wait, or another disk could
    /// make it.
    fn is_stranded(&self, id: PartitionId, from: DiskIndex, to: DiskIndex) -> bool {
        let (fleet, sources) = (&self.layout.fleet, beside(self.layout.row(id), to));
        let able =
            |disk: DiskIndex| fleet.disks[disk].takes(id) && self.reaches(disk, sources.clone());
        let another = || self.layout.best_claim(sources.clone(), able);
        !self.reaches(to, sources.clone())
            && (fleet.in_service[from]
                || another().is_some_and(|(_, disk)| self.fits(disk, 1, REBUILD_FILL_PERCENT)))
    }

    fn reaches(&self, disk: DiskIndex, mut sources: impl Iterator<Item = DiskIndex>) -> bool {
        let node = |disk: DiskIndex| self.layout.fleet.disks[disk].node;
        sources.all(|source| !self.obstacles.severed.contains(&(node(disk), node(source))))
    }

    /// Moves the seats that cannot stay where they are. The most urgent get the room first.
    fn evict(&mut self) {
        let ids = (0..self.map.partition_count()).map(PartitionId);
        let mut troubled: Vec<_> =
            ids.filter_map(|id| Some((self.misfit(id)?.0, self.layout.triple(id), id))).collect();
        troubled.sort_unstable();
        for (_, _, id) in troubled {
            while let Some((reason, from)) = self.misfit(id) {
                let moved = match reason {
                    Reason::Reseat => self.reseat(id),
                    _ => self.replace(id, from, reason),
                };
                if moved.is_none() {
                    break;
                }
            }
        }
    }

    /// The member that most needs to leave a partition, and why.
    fn misfit(&self, id: PartitionId) -> Option<(Reason, DiskIndex)> {
        let (layout, row) = (&self.layout, self.layout.row(id));
        let crowded = |disk| beside(row, disk).any(|it| layout.domain(it) == layout.domain(disk));
        if row.iter().all(|&disk| layout.fleet.in_service[disk]) {
            let crowd = row.into_iter().filter(|&disk| crowded(disk));
            return Some((Reason::Spread, crowd.max_by_key(|&disk| layout.hold(disk))?));
        }
        let entry = |disk: DiskIndex| layout.fleet.disks[disk];
        let lost = row.iter().filter(|&&disk| entry(disk).is_lost()).count();
        let urgency = |&disk: &_| {
            (entry(disk).is_lost(), self.is_away(disk), entry(disk).is_gone(), entry(disk).draining)
        };
        let worst = row.into_iter().max_by_key(urgency)?;
        let reason = match lost {
            2.. => Reason::Reseat,
            _ if !entry(worst).is_gone() => Reason::Drain,
            _ if beside(row, worst).all(|disk| self.is_sound(id, disk)) => Reason::Rebuild,
            _ => Reason::Endangered,
        };
        Some((reason, worst))
    }

    fn replace(&mut self, id: PartitionId, from: DiskIndex, reason: Reason) -> Option<()> {
        let best = self.find_disk(id, beside(self.layout.row(id), from), reason)?;
        let to = match self.must_leave_slack(id, from, reason) {
            true => self.successor_with_slack(id, from)?,
            false => self.equal_on_successor(id, from, best).unwrap_or(best),
        };
        if self.sharing.group > 1 {
            self.successors.insert(self.layout.triple(id), self.layout.fleet.node_of[to]);
        }
        self.hand_over(id, from, to, reason);
        Some(())
    }

    /// A disk with as good a claim as `best`, on the node that the last partition of the same triple
    /// went to. The two then still share a triple.
    fn equal_on_successor(
        &self,
        id: PartitionId,
        from: DiskIndex,
        best: DiskIndex,
    ) -> Option<DiskIndex> {
        let (layout, fleet) = (&self.layout, &self.layout.fleet);
        let disks = self.map.disks_of(*self.successors.get(&layout.triple(id))?);
        disks.filter(|disk| disk.takes(id)).map(|disk| fleet.index(disk.id)).find(|&disk| {
            layout.claim(disk) <= layout.claim(best)
                && layout.may_replace(id, from, disk)
                && self.has_room(disk)
                && self.fits(disk, 1, PLANNED_FILL_PERCENT)
                && self.reaches(disk, beside(layout.row(id), from))
        })
    }

    fn reseat(&mut self, id: PartitionId) -> Option<()> {
        if self.busy[id.0 as usize] || self.map.losses(id) < 2 {
            return None;
        }
        let row = self.layout.row(id);
        let mut seats = row.map(|disk| (!self.layout.fleet.disks[disk].is_lost()).then_some(disk));
        // A survivor and one partner can serve, and a third disk can hand over to them.
        let least = if self.map.losses(id) < REPLICAS { REPLICAS - 1 } else { REPLICAS };
        let most = if self.reseats_one_copy { least } else { REPLICAS };
        let (mut found, without_room) = (seats.iter().flatten().count(), self.without_room);
        while let Some(vacant) = seats.iter().position(Option::is_none).filter(|_| found < most) {
            seats[vacant] = self.find_disk(id, seats.into_iter().flatten(), Reason::Reseat);
            if seats[vacant].is_none() {
                break;
            }
            found += 1;
        }
        if found < least {
            self.lacks_room_to_reseat |= least < REPLICAS && self.without_room > without_room;
            return None;
        }
        let seats: [_; REPLICAS] = std::array::from_fn(|at| seats[at].unwrap_or(row[at]));
        for (from, to) in row.into_iter().zip(seats).filter(|(from, to)| from != to) {
            self.take_seat(id, from, to);
        }
        let seats = seats.map(|disk| self.layout.fleet.disks[disk].id);
        let change = Change::Reseat { partition: id, seats };
        self.plan.steps.push(Step { reason: Reason::Reseat, change });
        (found == REPLICAS).then_some(())
    }

    /// The disk that should sit beside `neighbours`. If there is none, notes why.
    fn find_disk(
        &mut self,
        id: PartitionId,
        neighbours: impl Iterator<Item = DiskIndex> + Clone,
        reason: Reason,
    ) -> Option<DiskIndex> {
        // A rebuild cannot wait for a disk to forget what it once had of the partition.
        let willing =
            |disk: DiskIndex| reason > Reason::Rebuild || self.layout.fleet.disks[disk].takes(id);
        // Partitions differ in size, so a disk can be full though its seats would fit.
        let has_room = |disk| willing(disk) && (reason > Reason::Drain || self.has_room(disk));
        let chosen = self
            .choose(neighbours.clone(), reason, has_room)
            .or_else(|_| self.choose(neighbours, reason, willing));
        match chosen {
            Err(Lack::Room) if reason != Reason::Spread => self.without_room += 1,
            Err(Lack::Disk) if reason != Reason::Spread => self.without_disk += 1,
            _ => {}
        }
        chosen.ok()
    }

    /// Of the `willing` disks, the one with the best claim to sit beside `neighbours`.
    fn choose(
        &self,
        neighbours: impl Iterator<Item = DiskIndex> + Clone,
        reason: Reason,
        willing: impl Fn(DiskIndex) -> bool,
    ) -> Result<DiskIndex, Lack> {
        let (layout, disks) = (&self.layout, &self.layout.fleet.disks);
        let willing = |disk: DiskIndex| willing(disk) && self.reaches(disk, neighbours.clone());
        let best = layout.best_claim(neighbours.clone(), willing).map(|(_, disk)| disk);
        // Two copies in one zone are better than two in all, or than a disk too full for puts.
        let in_any_zone = || {
            let is_apart =
                |disk: DiskIndex| neighbours.clone().all(|it| disks[it].node != disks[disk].node);
            let claim = layout.best_claim(std::iter::empty(), |it| willing(it) && is_apart(it));
            claim.map(|(_, disk)| disk)
        };
        let within = |percent| {
            let fits = |&disk: &DiskIndex| self.fits(disk, 1, percent);
            best.filter(fits)
                .or_else(|| (reason <= Reason::Rebuild).then(in_any_zone)?.filter(fits))
        };
        within(PLANNED_FILL_PERCENT)
            .or_else(|| within(REBUILD_FILL_PERCENT).filter(|_| reason != Reason::Spread))
            .ok_or(if best.is_some() { Lack::Room } else { Lack::Disk })
    }

    /// Whether `disk` can start a move that is not urgent.
    fn may_join(&self, disk: DiskIndex, reason: Reason) -> bool {
        // Or balancing would bring back the seats that a disk gave up as it filled.
        let percent =
            if reason > Reason::Filling { PLANNED_FILL_PERCENT } else { REBUILD_FILL_PERCENT };
        self.joins[disk] < self.joins_per_disk && self.has_room_within(disk, percent)
    }

    /// Whether `disk` has room for one more move now, while it still holds all that it is giving up.
    fn has_room(&self, disk: DiskIndex) -> bool {
        self.has_room_within(disk, REBUILD_FILL_PERCENT)
    }

    fn has_room_within(&self, disk: DiskIndex, percent: u64) -> bool {
        let joining_bytes = (self.joins[disk] as u64 + 1).saturating_mul(self.partition_bytes);
        !self.obstacles.full.contains(&self.layout.fleet.disks[disk].id)
            && joining_bytes <= self.room_bytes(disk, percent)
    }

    /// How much would bring `disk` to `percent` full, by its last report.
    fn room_bytes(&self, disk: DiskIndex, percent: u64) -> u64 {
        let entry = self.layout.fleet.disks[disk];
        let fill_percent = self.obstacles.fill_percent.get(&entry.id).copied().unwrap_or(0);
        entry.capacity_bytes / 100 * percent.saturating_sub(fill_percent)
    }

    /// Whether `disk` is no fuller than `percent` with its seats and so many `more`.
    fn fits(&self, disk: DiskIndex, more: u64, percent: u64) -> bool {
        let limit_bytes = self.layout.fleet.disks[disk].capacity_bytes / 100 * percent;
        (self.layout.seats(disk) as u64 + more).saturating_mul(self.partition_bytes) <= limit_bytes
    }

    fn hand_over(&mut self, id: PartitionId, from: DiskIndex, to: DiskIndex, reason: Reason) {
        if self.can_start(id, from, to, reason) {
            self.joins[to] += 1;
            self.is_giving[from] = true;
            let [from, to] = [from, to].map(|disk| self.layout.fleet.disks[disk].id);
            let change = Change::StartMove { partition: id, from, to };
            self.plan.steps.push(Step { reason, change });
        }
        self.take_seat(id, from, to);
    }

    fn take_seat(&mut self, id: PartitionId, from: DiskIndex, to: DiskIndex) {
        self.layout.hand_over(id, from, to);
        self.gained[to].push(id);
        self.busy[id.0 as usize] = true;
        self.plan.remaining += 1;
    }

    /// A move needs both members that stay, and unless it is a rebuild it can wait for them to be
    /// sound: it makes quorums harder to find while it lasts.
    fn can_start(&self, id: PartitionId, from: DiskIndex, to: DiskIndex, reason: Reason) -> bool {
        let disks = &self.layout.fleet.disks;
        let urgent = reason <= Reason::Rebuild;
        let fit =
            |disk: DiskIndex| if urgent { !self.is_away(disk) } else { self.is_sound(id, disk) };
        !self.busy[id.0 as usize]
            && (urgent || self.may_join(to, reason))
            && beside(self.layout.row(id), from).all(fit)
            && disks[to].takes(id)
            && self.reaches(to, beside(self.layout.row(id), from))
    }

    /// Whether a disk is gone, and can take no part in a move.
    fn is_away(&self, disk: DiskIndex) -> bool {
        let disk = self.layout.fleet.disks[disk];
        disk.is_lost() || (disk.is_gone() && !self.obstacles.doomed.contains(&disk.id))
    }

    fn is_sound(&self, id: PartitionId, disk: DiskIndex) -> bool {
        let disk = self.layout.fleet.disks[disk];
        disk.presence == Presence::Up && disk.is_unmarked(id)
    }

    fn partition(&self, id: PartitionId) -> Partition {
        self.map.partition(id).expect("the map lists it")
    }
}

/// The other two disks of a row.
fn beside(row: [DiskIndex; REPLICAS], disk: DiskIndex) -> impl Iterator<Item = DiskIndex> + Clone {
    row.into_iter().filter(move |&other| other != disk)
}
