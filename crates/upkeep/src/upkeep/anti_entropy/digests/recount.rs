//! Checking the digests against the index. They are saved and restored, so an error in them would
//! otherwise last until the next split.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_map::DiskId;
use cairn_store::{Appearance, Error, Observer};

use super::{Entries, Table, Watcher};
use crate::message::Slices;
use crate::upkeep::Host;
use crate::upkeep::disk::ServingDisk;

struct Recount {
    disk: DiskId,
    fresh: Watcher,
    in_use: Arc<Table>,
}

impl Host {
    /// One pass over the index, during which the digests stay in use.
    pub(in crate::upkeep) async fn recount_digests(&self, disk: &ServingDisk) -> Result<(), Error> {
        let Some(in_use) = disk.digests.if_ready() else { return Ok(()) };
        let fresh = Watcher(Arc::new(Table { tally: Default::default(), ..*in_use }));
        let recount = Recount { disk: disk.id(), fresh, in_use };
        disk.replica.store.recount(Box::new(recount)).await
    }
}

impl Observer for Recount {
    fn changed(&mut self, key: &[u8], old: Option<Appearance>, new: Option<Appearance>) {
        self.fresh.changed(key, old, new);
    }

    fn save(&self) -> Option<Vec<u8>> {
        None
    }

    fn restore(&mut self, _: &[u8]) -> bool {
        false
    }

    fn end_recount(&mut self) {
        let (fresh, mut tally) =
            (std::mem::take(&mut *self.fresh.0.tally.lock()), self.in_use.tally.lock());
        if tally.is_detached {
            return;
        }
        tally.marker_bytes = fresh.marker_bytes;
        let ids = fresh.partitions.keys().chain(tally.partitions.keys()).copied();
        let wrong = BTreeSet::from_iter(
            ids.filter(|id| fresh.partitions.get(id) != tally.partitions.get(id)),
        );
        if wrong.is_empty() {
            return;
        }
        tracing::error!(
            path = "digests-corrected",
            "{} had wrong digests of {} partitions, and has corrected them; test its machine's memory",
            self.disk,
            wrong.len()
        );
        (tally.partitions, tally.entries) = (fresh.partitions, fresh.entries);
        // Entries may have been settled because wrong digests agreed.
        for id in wrong {
            let known = tally.unsettled.partitions().get(&id).cloned().unwrap_or_default();
            tally.unsettled.replace(id, Entries { slices: Slices::ALL, ..known });
        }
    }
}
