//! Whether a disk opens with the votes that it had, or needs a round first.

use std::collections::BTreeSet;

use cairn_map::{Change, Disk, DiskId, Map};
use cairn_store::{Opened, Tail};

use super::{DiskOpener, OpenFailure};

impl DiskOpener<'_> {
    /// Whether `disk` is known to have all that it acknowledged or showed. The map then has it as stopped.
    ///
    /// After a crash only the notes of its flushes show that, and a machine's image has notes to match
    /// its disks. So it takes an operator's word that none is restored. That word may be false, so it is
    /// used only if the peers that serve cannot stand in for the disk.
    pub(super) async fn keep_vote(
        &self,
        disk: &Disk,
        opened: &Opened,
    ) -> Result<bool, OpenFailure> {
        if opened.tail == Tail::Clean && disk.stopped == Some(opened.flush_count) {
            return Ok(self.serving_peers(disk).await?.is_some());
        }
        let (host, flush_count) = (self.host, opened.flush_count);
        let notes = &host.guard.flush_notes;
        // A batch that seems torn may have been acknowledged, if `state_dir` has lost its note.
        let is_whole =
            notes.cover(disk) && notes.saved(disk.id) <= flush_count && !self.has_dropped_a_batch;
        if !is_whole || !host.node.map().is_never_restored() {
            return Ok(false);
        }
        let serving = self.serving_peers(disk).await?;
        if !serving.is_some_and(|it| is_needed(&host.node.map(), disk, &it)) {
            return Ok(false);
        }
        tracing::info!(path = "vote-kept", "{} has lost nothing in its crash", disk.id);
        let stop = Change::StopDisk { disk: disk.id, opened_at: disk.opened_at, flush_count };
        Ok(host.insist(stop).await.is_ok())
    }

    /// `None` if a peer knows more than the registry. A backup of a stopped machine looks like that
    /// machine, if the registry was restored with it, and then only a peer can tell.
    async fn serving_peers(&self, disk: &Disk) -> Result<Option<BTreeSet<DiskId>>, OpenFailure> {
        let map = self.host.node.map();
        let seats = map.partitions_of(disk).flat_map(|(_, partition)| partition.seats);
        let peers = seats.map(|seat| map.seated(seat).node).collect();
        Ok(self.host.probe_all(peers).await?)
    }
}

/// Whether `disk` has every write of some partition, and its peers that are `serving` may not.
fn is_needed(map: &Map, disk: &Disk, serving: &BTreeSet<DiskId>) -> bool {
    map.partitions_of(disk).any(|(id, partition)| {
        let peers = partition.seats.into_iter().filter(|it| *it != disk.id && serving.contains(it));
        map.have_every_write(id, &[disk.id]) && !map.have_every_write(id, &Vec::from_iter(peers))
    })
}
