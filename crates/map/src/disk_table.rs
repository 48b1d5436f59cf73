//! All the disks of a map, by id. Ids are given out in turn, so a lookup needs no search.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::checksum::{Sum, Table};
use crate::pages::Pages;
use crate::{Disk, DiskId};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DiskTable(Pages<Option<Arc<Disk>>, 64>);

/// From the place of every id that was given out.
impl FromIterator<Option<Disk>> for DiskTable {
    fn from_iter<I: IntoIterator<Item = Option<Disk>>>(places: I) -> Self {
        let mut table = Self::default();
        table.0.extend(places.into_iter().map(|disk| disk.map(Arc::new)));
        table
    }
}

impl Table for DiskTable {
    fn compare(&self, after: &Self, sum: &mut Sum) {
        sum.pages(&self.0, &after.0);
    }
}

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
        let id = disk.id;
        self.0.extend((self.0.len()..=id.0 as usize).map(|_| None));
        *self.place(id) = Some(Arc::new(disk));
    }

    /// Removes a disk that exists.
    pub fn remove(&mut self, id: DiskId) {
        *self.place(id) = None;
    }

    fn place(&mut self, id: DiskId) -> &mut Option<Arc<Disk>> {
        self.0.get_mut(id.0 as usize).expect("every id that was given out has a place")
    }
}
