//! Putting disks that miss writes on record.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_map::{Change, DiskId};
use parking_lot::Mutex;

use crate::Node;

/// The disks for which a record is being written. When a node dies, thousands of writes want the
/// same few records at the same moment.
#[derive(Default)]
pub(crate) struct Absentees(Mutex<BTreeSet<DiskId>>);

impl Node {
    /// Starts recording that `disk` is behind. The caller watches the map for the outcome.
    pub(super) fn record_behind(self: &Arc<Self>, disk: DiskId) {
        if !self.absentees.0.lock().insert(disk) {
            return;
        }
        let node = self.clone();
        self.spawn(async move {
            if let Err(error) = node.propose(Change::MarkBehind { disk }).await {
                tracing::debug!(%disk, %error, "not recorded as behind");
            }
            node.absentees.0.lock().remove(&disk);
        });
    }
}
