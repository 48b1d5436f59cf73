//! What every append stream needs: extents to write to, and the scheduler to write through.

use bytes::Bytes;
use cairn_disk::{Activity, Priority};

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
        activity: Activity,
        after: Dependency,
    ) -> Dependency {
        debug_assert!(place.offset as usize + data.len() <= self.geometry.extent_bytes as usize);
        self.scheduler.write(self.geometry.device_offset(place), data, priority, activity, after)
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
        let (extent, activity) = (start.extent, reading.activity(priority));
        let read = Read { extent, offset, len, priority, activity, reader: (start, reading) };
        self.scheduler.read(read, after);
    }
}
