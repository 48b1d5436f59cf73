//! All the disks of a map, by id.
//!
//! Every request looks up three, and every node some millions after a large cluster has crashed.
//! Ids are given out in turn, so a lookup needs no search.

use std::sync::Arc;

use imbl::Vector;
use serde::{Deserialize, Serialize};

use crate::{Disk, DiskId};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DiskTable(Vector<Option<Arc<Disk>>>);

impl DiskTable {
    pub fn get(&self, id: DiskId) -> Option<&Disk> {
        self.0.get(id.0 as usize)?.as_deref()
    }

    pub fn get_mut(&mut self, id: DiskId) -> Option<&mut Disk> {
        self.0.get_mut(id.0 as usize)?.as_mut().map(Arc::make_mut)
    }

    /// In order of id.
    pub fn iter(&self) -> impl Iterator<Item = &Disk> {
        self.0.iter().flatten().map(Arc::as_ref)
    }

    /// Adds `disk`, or replaces the one with its id.
    pub fn insert(&mut self, disk: Disk) {
        let index = disk.id.0 as usize;
        self.0.extend((self.0.len()..=index).map(|_| None));
        self.0[index] = Some(Arc::new(disk));
    }

    /// Removes a disk that exists.
    pub fn remove(&mut self, id: DiskId) {
        self.0[id.0 as usize] = None;
    }
}
