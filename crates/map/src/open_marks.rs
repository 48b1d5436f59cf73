//! Telling the marks that pass from those that stay.
//!
//! Among thousands of busy disks some one is always behind, so they are never all seen unmarked at once.
//! It is enough to see each mark go: every write from before the question is then on all its members. A
//! later mark is of a later write, like one that comes just after the answer.

use std::collections::BTreeMap;

use crate::{DiskId, Epoch, Map, PartitionSet};

/// The behind marks of one map that each later one has had too.
pub struct OpenMarks {
    /// After a split or a rebuild, a mark's absence proves nothing.
    made_for: (u32, Epoch),
    marks: BTreeMap<DiskId, PartitionSet>,
}

impl OpenMarks {
    /// All those of `map`.
    pub fn of(map: &Map) -> Self {
        let marked = map.disks().filter(|it| !it.behind.is_empty());
        let marks = marked.map(|it| (it.id, it.behind.clone())).collect();
        Self { made_for: (map.partition_count(), map.rebuilt_at()), marks }
    }

    /// Drops those that a `later` map lacks, and gives that map with no behind marks but the rest.
    /// It is for judging the cluster's health, and never for serving a request.
    pub fn review(&mut self, later: &Map) -> Map {
        let Self { made_for, marks: present } = Self::of(later);
        if std::mem::replace(&mut self.made_for, made_for) != made_for {
            self.marks = present;
            return later.clone();
        }
        let (earlier, mut view) = (std::mem::take(&mut self.marks), later.clone());
        for (id, behind) in present {
            let is_open = |&it: &_| earlier.get(&id).is_some_and(|marks| marks.contains(it));
            let open = PartitionSet::from_iter(behind.iter().filter(is_open));
            if open != behind {
                view.disks.get_mut(id).expect("it is of that map").behind = open.clone();
            }
            self.marks.insert(id, open);
        }
        view
    }
}
