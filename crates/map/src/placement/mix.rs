//! Swapping blocks of seats in a first placement, so that a disk's peers are all over the cluster
//! and not in the few domains that were listed beside its own.

use rand::Rng;
use rustc_hash::FxHashMap;

use super::fleet::{DiskIndex, Fleet};
use crate::{NodeId, REPLICAS};

/// How often a block is offered a swap that would part two nodes which meet in several triples.
const PARTING_PASSES: usize = 16;

/// One seat in each of a group of rows.
#[derive(Clone, Copy)]
struct Block {
    first_row: usize,
    column: usize,
}

struct Mixer<'a, 'b> {
    fleet: &'a mut Fleet<'b>,
    rows: &'a mut [[DiskIndex; REPLICAS]],
    group: usize,
    /// In how many groups each two nodes meet, going by each group's first row.
    meetings: FxHashMap<[NodeId; 2], i32>,
}

/// Each `group` rows keep sharing their nodes.
pub(super) fn mix(fleet: &mut Fleet<'_>, rows: &mut [[DiskIndex; REPLICAS]], group: usize) {
    let count = rows.len() / group * REPLICAS;
    let block = |nth| Block { first_row: nth / REPLICAS * group, column: nth % REPLICAS };
    let mut mixer = Mixer { fleet, rows, group, meetings: FxHashMap::default() };
    for here in (0..count).map(block) {
        let there = block(mixer.fleet.random.random_range(0..count));
        if mixer.fits(here, there) && mixer.fits(there, here) {
            mixer.swap(here, there);
        }
    }
    if group == 1 {
        return;
    }

    // A node is in so few triples that chance would leave it with few sources for its rebuild.
    (0..count).step_by(REPLICAS).for_each(|nth| mixer.count_meetings(block(nth), 1));
    for here in (0..count * PARTING_PASSES).map(|nth| block(nth % count)) {
        let repeats = |mixer: &Mixer<'_, '_>, it| mixer.meetings_at(it, it) - (REPLICAS as i32 - 1);
        if repeats(&mixer, here) == 0 {
            continue;
        }
        let there = block(mixer.fleet.random.random_range(0..count));
        if mixer.fits(here, there)
            && mixer.fits(there, here)
            && mixer.meetings_at(here, there) + mixer.meetings_at(there, here)
                < repeats(&mixer, here) + repeats(&mixer, there)
        {
            [here, there].into_iter().for_each(|it| mixer.count_meetings(it, -1));
            mixer.swap(here, there);
            [here, there].into_iter().for_each(|it| mixer.count_meetings(it, 1));
        }
    }
}

impl Mixer<'_, '_> {
    /// Whether the disks of `block` could sit at `place`, with no two of a row in one domain.
    fn fits(&self, block: Block, place: Block) -> bool {
        let domain = |row: usize, column: usize| self.fleet.domain_of[self.rows[row][column]];
        (0..self.group).all(|nth| {
            let own = domain(block.first_row + nth, block.column);
            (0..REPLICAS).all(|it| it == place.column || domain(place.first_row + nth, it) != own)
        })
    }

    fn swap(&mut self, a: Block, b: Block) {
        for (here, there) in (a.first_row..).zip(b.first_row..).take(self.group) {
            (self.rows[here][a.column], self.rows[there][b.column]) =
                (self.rows[there][b.column], self.rows[here][a.column]);
        }
    }

    /// How often the node of `block` now meets the two that are beside `place`.
    fn meetings_at(&self, block: Block, place: Block) -> i32 {
        let beside = (0..REPLICAS).filter(|&it| it != place.column);
        let pairs = beside.map(|column| self.pair(block, Block { column, ..place }));
        pairs.filter_map(|pair| self.meetings.get(&pair)).sum()
    }

    fn count_meetings(&mut self, Block { first_row, .. }: Block, change: i32) {
        let block = |column| Block { first_row, column: column % REPLICAS };
        for column in 0..REPLICAS {
            *self.meetings.entry(self.pair(block(column), block(column + 1))).or_default() +=
                change;
        }
    }

    fn pair(&self, a: Block, b: Block) -> [NodeId; 2] {
        let [a, b] = [a, b].map(|it| self.fleet.node_of[self.rows[it.first_row][it.column]]);
        [a.min(b), a.max(b)]
    }
}
