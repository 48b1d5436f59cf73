//! What each extent is being used for, and how much of it is still needed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::Geometry;
use crate::chunk::Chunk;
use crate::pieces::Pieces;
use crate::place::{ExtentId, Place};
use crate::scheduler::Dependency;
use crate::sharing::Sharing;

/// Where an extent is in its life: from `Free` to one of the next four, and round again.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Role {
    /// May be overwritten.
    #[default]
    Free,
    /// Part of the log since the last checkpoint, or next in line to be.
    Log,
    /// Being filled with what garbage collection moves.
    GcOutput,
    /// Holds index runs and manifests.
    Index,
    /// Is cut into small extents, for large bodies.
    Split,
    /// Was `Log`, `GcOutput` or `Split`. Its chunks can only die or be moved.
    Closed,
    /// Holds nothing that is needed, once what its reset waits for is durable.
    Resetting,
}

/// What a checkpoint keeps about an extent.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Of the chunks that the index points at, once for each pointer.
    pub live_bytes: u64,
    /// The reading of [`Extents::clock`] when it was taken into use.
    pub born: u64,
}

#[derive(Debug, Clone, Default)]
pub struct Extent {
    pub role: Role,
    pub usage: Usage,
    /// Of the chunks that uploads and readers keep alive without the index.
    pub held_bytes: u64,
    /// How much of those two is known to be counted more than once.
    shared_bytes: u64,
    /// Scans that are at work in it.
    pub pins: u32,
    /// The checkpoint that takes it out of what recovery replays, or the writes of its pieces.
    pub replayed_until: Dependency,
    /// All that has been live in it. Not known of an extent from before this opening.
    given_bytes: Option<u64>,
}

impl Extent {
    /// Whether it was taken into use in this opening.
    pub fn is_new(&self) -> bool {
        self.given_bytes.is_some()
    }

    /// What garbage collection would have to move.
    pub fn needed_bytes(&self) -> u64 {
        self.usage.live_bytes.saturating_add(self.held_bytes).saturating_sub(self.shared_bytes)
    }
}

/// The table of all extents.
pub struct Extents {
    table: Vec<Extent>,
    /// Those of the disk itself. No reserve and no capacity counts on flash.
    free: BTreeSet<ExtentId>,
    /// So many of them do not count as free: the log needs them if it has to do without flash.
    kept_for_log: u32,
    /// This one and all after it are on flash.
    pub first_flash: ExtentId,
    /// The log may take so many of those, from the first on. Nothing else takes any.
    pub open_flash: u32,
    /// How often it has found none of them free.
    pub spills: u64,
    /// The middle of the band, if there is one. Otherwise the lowest free extent is handed out,
    /// which keeps a sparse file small.
    pub band: Option<ExtentId>,
    /// Those that may have become empty.
    suspects: Vec<ExtentId>,
    /// Counts the extents that the log has filled: time, as the data feels it.
    pub clock: u64,
    pub live_bytes: u64,
    pub held_bytes: u64,
    shared_bytes: u64,
    pub sharing: Sharing,
    /// All that has ever been released, so that it can be told whether anything has changed.
    pub released_bytes: u64,
    /// Not counting flash.
    pub resetting: u32,
    /// Closed extents that never held much, as their batches were mostly padding and records.
    pub padded: BTreeSet<ExtentId>,
    pub pieces: Pieces,
    pub split_count: u32,
    /// Closed extents that were split before this opening, and will be again after the survey.
    pub unsurveyed: BTreeSet<ExtentId>,
}

impl Extents {
    /// Extents with anything live are closed, and the rest are free until they are claimed.
    pub fn new(usages: &[Usage], geometry: &Geometry) -> Self {
        let role = |usage: &Usage| if usage.live_bytes > 0 { Role::Closed } else { Role::Free };
        let table: Vec<_> = usages
            .iter()
            .map(|usage| Extent { role: role(usage), usage: *usage, ..Extent::default() })
            .collect();
        let ids = (0..geometry.extents()).map(ExtentId);
        Self {
            free: ids.zip(&table).filter(|(_, e)| e.role == Role::Free).map(|(id, _)| id).collect(),
            kept_for_log: 0,
            first_flash: ExtentId(geometry.extents()),
            open_flash: 0,
            spills: 0,
            table,
            suspects: Vec::new(),
            clock: usages.iter().map(|usage| usage.born).max().unwrap_or(0),
            live_bytes: usages.iter().fold(0, |sum, usage| sum.saturating_add(usage.live_bytes)),
            held_bytes: 0,
            shared_bytes: 0,
            sharing: Sharing::default(),
            released_bytes: 0,
            resetting: 0,
            padded: BTreeSet::new(),
            band: None,
            pieces: Pieces::default(),
            split_count: 0,
            unsurveyed: BTreeSet::new(),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (ExtentId, &Extent)> {
        (0..).map(ExtentId).zip(&self.table)
    }

    pub fn free_count(&self) -> u32 {
        (self.free.len() as u32).saturating_sub(self.kept_for_log)
    }

    pub fn is_flash(&self, id: ExtentId) -> bool {
        id >= self.first_flash
    }

    /// Those on flash.
    pub fn flash(&self) -> impl Iterator<Item = (ExtentId, &Extent)> {
        (self.first_flash.0..).map(ExtentId).zip(&self.table[self.first_flash.0 as usize..])
    }

    /// Those of them that the log could take now.
    pub fn free_flash(&self) -> impl Iterator<Item = ExtentId> {
        let open = self.flash().take(self.open_flash as usize);
        open.filter(|(_, extent)| extent.role == Role::Free).map(|(id, _)| id)
    }

    /// Adds the numbers that `geometry` has gained.
    pub fn grow(&mut self, geometry: &Geometry) {
        self.table.resize_with(geometry.all_extents() as usize, Extent::default);
    }

    /// The log now holds these extents. For each that is on flash, a free one is kept.
    pub fn keep_for_log(&mut self, held: [ExtentId; 3]) {
        self.kept_for_log = held.into_iter().filter(|id| self.is_flash(*id)).count() as u32;
    }

    /// Takes a free extent into use.
    pub fn allocate(&mut self, role: Role) -> Option<ExtentId> {
        let prefers_flash = role == Role::Log && self.open_flash > 0;
        let on_flash = prefers_flash.then(|| self.free_flash().next()).flatten();
        let id = on_flash.or_else(|| self.choose(role))?;
        self.spills += u64::from(prefers_flash && on_flash.is_none());
        self.clock += u64::from(role == Role::Log);
        self.claim(id, role);
        self.get_mut(id).given_bytes = Some(0);
        Some(id)
    }

    /// Large bodies go as far from the band as can be, and all else as near to its middle.
    fn choose(&self, role: Role) -> Option<ExtentId> {
        let Some(middle) = self.band else { return self.free.first().copied() };
        let distance = |id: &&ExtentId| id.0.abs_diff(middle.0);
        let ends = [self.free.first(), self.free.last()];
        let nearest = [self.free.range(middle..).next(), self.free.range(..middle).next_back()];
        match role {
            Role::Split => ends.into_iter().flatten().max_by_key(distance).copied(),
            _ => nearest.into_iter().flatten().min_by_key(distance).copied(),
        }
    }

    /// Takes a free extent into use as one hole.
    pub fn split(&mut self, extent_bytes: u32) -> Option<ExtentId> {
        let id = self.allocate(Role::Split)?;
        self.split_count += 1;
        self.pieces.add_hole(Place::start_of(id), extent_bytes);
        Some(id)
    }

    /// Splits again the extents that have waited for the survey, around the pieces that it `found`.
    pub fn split_surveyed(&mut self, found: &mut Pieces, extent_bytes: u32) {
        for id in std::mem::take(&mut self.unsurveyed) {
            self.get_mut(id).role = Role::Split;
            self.split_count += 1;
            self.pieces.adopt(found, id, extent_bytes);
        }
    }

    /// Whether the next opening should survey it.
    pub fn counts_as_split(&self, id: ExtentId) -> bool {
        self[id].role == Role::Split || self.unsurveyed.contains(&id)
    }

    /// Counts a pointer to, or a hold on, the chunk at `place`, in its piece if it has one.
    pub fn refer(&mut self, place: Place) {
        if self[place.extent].role == Role::Split {
            self.pieces.refer(place);
        }
    }

    pub fn release(&mut self, place: Place) {
        if self[place.extent].role == Role::Split {
            self.pieces.release(place);
        }
    }

    /// Gives an extent the role that recovery found it in.
    pub fn claim(&mut self, id: ExtentId, role: Role) {
        self.free.remove(&id);
        self.get_mut(id).role = role;
        self.get_mut(id).usage.born = self.clock;
    }

    /// Nothing more will be appended to it.
    pub fn close(&mut self, id: ExtentId, replayed_until: Dependency) {
        self.split_count -= u32::from(self[id].role == Role::Split);
        self.get_mut(id).role = Role::Closed;
        self.get_mut(id).replayed_until = replayed_until;
        self.suspects.push(id);
    }

    /// Notes a closed extent of the log as padded, if it was given less than `least_bytes`.
    pub fn weigh(&mut self, id: ExtentId, least_bytes: u64) {
        let Extent { given_bytes, held_bytes, .. } = self[id];
        if !self.is_flash(id) && given_bytes.is_some_and(|bytes| bytes + held_bytes < least_bytes) {
            self.padded.insert(id);
        }
    }

    pub fn add_live(&mut self, id: ExtentId, bytes: u64) {
        let extent = self.get_mut(id);
        extent.given_bytes = extent.given_bytes.map(|given| given + bytes);
        extent.usage.live_bytes += bytes;
        self.live_bytes += bytes;
    }

    pub fn remove_live(&mut self, id: ExtentId, bytes: u64) {
        // Counts come from the disk, so one that is too low must not stop the process.
        let usage = &mut self.get_mut(id).usage;
        let bytes = bytes.min(usage.live_bytes);
        usage.live_bytes -= bytes;
        self.live_bytes -= bytes;
        self.released_bytes += bytes;
        self.suspect(id);
    }

    pub fn hold(&mut self, id: ExtentId, bytes: u64) {
        self.get_mut(id).held_bytes += bytes;
        self.held_bytes += bytes;
    }

    pub fn unhold(&mut self, id: ExtentId, bytes: u64) {
        self.get_mut(id).held_bytes -= bytes;
        self.held_bytes -= bytes;
        self.released_bytes += bytes;
        self.suspect(id);
    }

    /// What all chunks take that anybody points at.
    pub fn needed_bytes(&self) -> u64 {
        (self.live_bytes + self.held_bytes).saturating_sub(self.shared_bytes)
    }

    /// Notes that one more entry or hold points at `chunk`.
    pub fn add_owner(&mut self, chunk: &Chunk, geometry: &Geometry) {
        self.refer(chunk.place);
        if self.sharing.add_owner(chunk) {
            let bytes = u64::from(chunk.footprint(geometry));
            self.get_mut(chunk.place.extent).shared_bytes += bytes;
            self.shared_bytes += bytes;
        }
    }

    pub fn remove_owner(&mut self, chunk: &Chunk, geometry: &Geometry) {
        self.release(chunk.place);
        self.count_again(chunk, geometry);
    }

    /// Forgets one of the owners that are known to share `chunk`. If it stays, it counts in full.
    pub fn count_again(&mut self, chunk: &Chunk, geometry: &Geometry) {
        if self.sharing.remove_owner(chunk) {
            let bytes = u64::from(chunk.footprint(geometry));
            self.get_mut(chunk.place.extent).shared_bytes -= bytes;
            self.shared_bytes -= bytes;
        }
    }

    pub fn pin(&mut self, id: ExtentId) {
        self.get_mut(id).pins += 1;
    }

    pub fn unpin(&mut self, id: ExtentId) {
        self.get_mut(id).pins -= 1;
        self.suspect(id);
    }

    /// A closed or split extent that nothing points into any more, if there is one.
    pub fn poll_empty(&mut self, mind_holds: bool) -> Option<ExtentId> {
        while let Some(id) = self.suspects.pop() {
            let Extent { role, usage, held_bytes, pins, .. } = self[id];
            let held = mind_holds && held_bytes > 0;
            let is_candidate = matches!(role, Role::Closed | Role::Split);
            if is_candidate && usage.live_bytes == 0 && pins == 0 && !held {
                return Some(id);
            }
        }
        None
    }

    pub fn begin_reset(&mut self, id: ExtentId) {
        self.get_mut(id).role = Role::Resetting;
        self.resetting += u32::from(!self.is_flash(id));
        self.padded.remove(&id);
        self.unsurveyed.remove(&id);
    }

    pub fn end_reset(&mut self, id: ExtentId) {
        self.get_mut(id).role = Role::Free;
        if !self.is_flash(id) {
            self.resetting -= 1;
            self.free.insert(id);
        }
    }

    fn suspect(&mut self, id: ExtentId) {
        if self[id].usage.live_bytes == 0 {
            self.suspects.push(id);
        }
    }

    fn get_mut(&mut self, id: ExtentId) -> &mut Extent {
        &mut self.table[id.0 as usize]
    }
}

impl std::ops::Index<ExtentId> for Extents {
    type Output = Extent;

    fn index(&self, id: ExtentId) -> &Extent {
        &self.table[id.0 as usize]
    }
}
