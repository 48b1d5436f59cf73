//! Whether a disk opens with the votes that it had, or needs a round first.

use cairn_map::Disk;
use cairn_store::{Opened, Tail};

use super::{DiskOpener, OpenFailure};

impl DiskOpener<'_> {
    /// Whether `disk` is known to have all that it acknowledged or showed.
    ///
    /// Only a clean stop that is on record shows that. After a crash the disk may have lost its last flush,
    /// and `state_dir` the note of it, which looks just as if the power had failed a moment sooner.
    pub(super) async fn keep_vote(
        &self,
        disk: &Disk,
        opened: &Opened,
    ) -> Result<bool, OpenFailure> {
        if opened.tail != Tail::Clean || disk.stopped != Some(opened.flush_count) {
            return Ok(false);
        }
        // A backup of a stopped machine looks like that machine, if the registry was restored with it.
        // Only a peer that knows more than the registry can tell.
        let map = self.host.node.map();
        let seats = map.partitions_of(disk).flat_map(|(_, partition)| partition.seats);
        let peers = seats.map(|seat| map.seated(seat).node).collect();
        Ok(self.host.probe_all(peers).await?.is_some())
    }
}
