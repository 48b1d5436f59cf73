//! What every append stream needs: extents to write to, and the scheduler to write through.

use bytes::Bytes;
use cairn_disk::Priority;

use crate::Geometry;
use crate::chunk::Sectors;
use crate::extent::{Extents, Place};
use crate::scheduler::{Dependency, Read, Scheduler};
use crate::store::{Answer, Reading};

pub struct Medium {
    pub geometry: Geometry,
    pub extents: Extents,
    /// Each read is tagged with where it starts.
    pub scheduler: Scheduler<Answer, (Place, Reading)>,
}

impl Medium {
    pub fn write(
        &mut self,
        place: Place,
        data: Bytes,
        priority: Priority,
        after: Dependency,
    ) -> Dependency {
        debug_assert!(place.offset as usize + data.len() <= self.geometry.extent_bytes as usize);
        self.scheduler.write(self.geometry.device_offset(place), data, priority, after)
    }

    /// Reads the sectors that cover `start..end` of one extent.
    pub fn read(
        &mut self,
        (start, end): (Place, Place),
        priority: Priority,
        after: Dependency,
        reading: Reading,
    ) {
        let (start, len) = Sectors::covering(start, end, &self.geometry);
        let offset = self.geometry.device_offset(start);
        let read = Read { extent: start.extent, offset, len, priority, reader: (start, reading) };
        self.scheduler.read(read, after);
    }
}
