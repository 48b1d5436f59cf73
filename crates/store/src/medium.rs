//! What every append stream needs: extents to write to, and the scheduler to write through.

use bytes::Bytes;
use cairn_disk::{Activity, Priority};

use crate::Geometry;
use crate::chunk::Sectors;
use crate::extent::Extents;
use crate::place::Place;
use crate::scheduler::{Dependency, Read, Scheduler};

/// Delivers an answer that was held back.
pub type Answer = Box<dyn FnOnce() + Send>;

/// Says whom a read is for, and comes back with its result.
pub trait ReadTag {
    fn activity(&self, priority: Priority) -> Activity;
}

pub struct Medium<R> {
    pub geometry: Geometry,
    pub extents: Extents,
    /// Each read is tagged with where it starts.
    pub scheduler: Scheduler<Answer, (Place, R)>,
    /// The writes of the index that may not be durable yet, and their sizes.
    index_writes: Vec<(Dependency, u64)>,
}

impl<R> Medium<R> {
    pub fn new(
        geometry: Geometry,
        extents: Extents,
        scheduler: Scheduler<Answer, (Place, R)>,
    ) -> Self {
        Self { geometry, extents, scheduler, index_writes: Vec::new() }
    }

    pub fn write(
        &mut self,
        place: Place,
        data: Bytes,
        priority: Priority,
        activity: Activity,
        after: Dependency,
    ) -> Dependency {
        debug_assert!(place.offset as usize + data.len() <= self.geometry.extent_bytes as usize);
        self.scheduler.write(self.geometry.device_offset(place), data, priority, activity, after)
    }

    /// Writes part of the index.
    pub fn write_index(&mut self, place: Place, data: Bytes, priority: Priority) -> Dependency {
        let bytes = data.len() as u64;
        let written = self.write(place, data, priority, Activity::Index, Dependency::NONE);
        self.index_writes.retain(|(write, _)| !self.scheduler.is_durable(*write));
        self.index_writes.push((written, bytes));
        written
    }

    /// Whether the index has its whole share of the window, which leaves the rest to puts. The
    /// share is what makes the scheduler flush unasked, so nobody waits for it for ever.
    pub fn is_index_backlogged(&self) -> bool {
        let pending = self.index_writes.iter().filter(|(it, _)| !self.scheduler.is_durable(*it));
        self.scheduler.is_worth_a_flush(pending.map(|(_, bytes)| bytes).sum())
    }

    /// Reads the sectors that cover `start..end` of one extent.
    pub fn read(
        &mut self,
        (start, end): (Place, Place),
        priority: Priority,
        after: Dependency,
        reading: R,
    ) where
        R: ReadTag,
    {
        let (start, len) = Sectors::covering(start, end, &self.geometry);
        let offset = self.geometry.device_offset(start);
        let (extent, activity) = (start.extent, reading.activity(priority));
        let read = Read { extent, offset, len, priority, activity, reader: (start, reading) };
        self.scheduler.read(read, after);
    }
}
