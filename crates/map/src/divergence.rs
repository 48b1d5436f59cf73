//! Keeping apart two histories that have both taken writes in one partition.
//!
//! No order of their writes is right in every run, since nothing says which history came later. They
//! can meet only under a rebuilt map. So before a disk takes part under one, it tells the map its
//! [`Timeline`], and the last epoch in which each of its partitions was written. The map refuses a disk
//! that has a write from after the parting in a partition in which the other side has one too. That
//! disk has *diverged*: it stays closed, and its partitions are put in doubt.
//!
//! While no machine goes back in time, the vows keep each partition to one history, and no disk diverges.

use std::collections::BTreeMap;

use imbl::{OrdMap, Vector};

use crate::branches::Branches;
use crate::{
    Branch, DiskId, DivergedDisk, Epoch, Landmark, Map, PartitionId, PartitionSet, Refusal,
    Timeline,
};

impl Branches {
    /// For a map that is rebuilt from `copy`.
    pub fn anew(copy: &Map) -> Self {
        let mut timeline = copy.timeline(Epoch(0), copy.epoch);
        // A map has no digests from before its own rebuild, but for those that it keeps here.
        if let Some(earlier) = copy.branches.admitted.front() {
            timeline.digests.extend(earlier.timeline.digests.clone());
            timeline.forget_the_oldest();
            // If that rebuild admitted one history only, this is the same, as far as its disks went.
            if copy.branches.admitted.len() == 1 {
                let last_skip = Epoch(earlier.timeline.last.0 + 1)..copy.rebuilt_at;
                timeline.narrow_skips(&[&earlier.timeline.skips[..], &[last_skip]].concat());
            }
        }
        let own = Branch { timeline, written: OrdMap::new() };
        Self {
            partition_count: copy.partition_count(),
            admitted: Vector::unit(own),
            diverged: copy.branches.diverged.clone(),
        }
    }
}

impl Map {
    /// How many partitions there were at the last rebuild, and the histories that it has admitted.
    pub fn admitted_branches(&self) -> (u32, Vec<&Branch>) {
        (self.branches.partition_count, self.branches.admitted.iter().collect())
    }

    /// The epochs that its rebuilds led to.
    pub fn rebuilds(&self) -> impl Iterator<Item = Epoch> {
        self.rebuild_skips.iter().map(|it| it.end)
    }

    /// The timeline of a disk that can show only where it ends, if a history from before this map's
    /// rebuild is known to have come through `last`. A digest covers all that led up to it.
    pub fn timeline_ending_at(&self, last: Landmark) -> Option<Timeline> {
        self.branches.admitted.iter().find_map(|it| it.timeline.up_to(last))
    }

    /// The timeline of such a disk, on an operator's word that there has been only one history. That
    /// counts only once the disk has cast its doubt, and never against what the map knows.
    pub fn presumed_timeline(&self, disk: DiskId, last: Landmark) -> Option<Timeline> {
        let admitted = &self.branches.admitted;
        let is_vouched_for = self.is_never_restored() && self.has_diverged((disk, last.epoch));
        admitted
            .front()
            .filter(|_| is_vouched_for && admitted.len() == 1)?
            .timeline
            .presumed_up_to(last)
    }

    /// The branch of a disk that has `timeline`, and whose partitions were last `written` then.
    ///
    /// Every node is sent it, so it leaves out what this map has.
    pub fn branch(&self, mut timeline: Timeline, written: &BTreeMap<PartitionId, Epoch>) -> Branch {
        let shared = self.branches.nearest(&timeline).map_or(Epoch(0), |(_, epoch)| epoch);
        timeline.abridge(shared);
        let mut branch = Branch { timeline, written: OrdMap::new() };
        for (piece, &epoch) in written {
            // A half of a partition that has split keeps the low bits of its number.
            let id = PartitionId(piece.0 % self.branches.partition_count.max(1));
            let last = branch.written.entry(id).or_default();
            *last = epoch.max(*last);
        }
        branch
    }

    /// The partitions in which `branch` has writes from after it parted from the copy that this map was
    /// rebuilt from. One that only went further than that copy has none.
    pub fn written_apart(&self, branch: &Branch) -> Vec<PartitionId> {
        let Some(own) = self.branches.admitted.front() else { return Vec::new() };
        let parting = own.timeline.last_shared(&branch.timeline);
        branch.written_after(parting).filter(|_| parting < own.timeline.last).collect()
    }

    pub(crate) fn admit_branch(
        &mut self,
        rebuilt_at: Epoch,
        branch: &Branch,
    ) -> Result<(), Refusal> {
        if rebuilt_at != self.rebuilt_at {
            return Err(Refusal::Overtaken);
        }
        // An earlier release made this rebuild, and kept no record.
        let (at, shared) = self.branches.nearest(&branch.timeline).ok_or(Refusal::AlreadySo)?;
        // What has been written since the roll call is on no record, and may be the earlier.
        let is_late = branch.timeline.first_restart_after(shared).is_some_and(|restart| {
            branch.written_after(Epoch(restart.0 - 1)).any(|id| !self.awaits_roll_call(id))
        });
        let (admitted, mut branch) = (&mut self.branches.admitted, branch.clone());
        let nearest = admitted[at].clone();
        branch.timeline.complete(shared, &nearest.timeline);
        if admitted.iter().any(|it| branch.conflicts_with(it)) {
            return Err(Refusal::Diverged);
        } else if is_late {
            return Err(Refusal::MissedRollCall);
        }
        if shared == branch.timeline.last {
            branch.timeline = nearest.timeline.clone();
        } else if shared < nearest.timeline.last {
            admitted.push_back(branch);
            return Ok(());
        } else {
            branch.timeline.narrow_skips(&nearest.timeline.skips);
        }
        let mut written = nearest.written.clone();
        // The disk may be of a history that an earlier rebuild has merged with this one.
        let is_later = |(id, epoch): &(_, _)| {
            nearest.written.get(id) < Some(epoch) && branch.timeline.skip_over(*epoch).is_none()
        };
        written.extend(branch.written.into_iter().filter(is_later));
        admitted[at] = Branch { written, ..branch };
        if admitted[at] == nearest { Err(Refusal::AlreadySo) } else { Ok(()) }
    }

    /// Whether that disk has cast its doubt.
    pub fn has_diverged(&self, disk: DivergedDisk) -> bool {
        self.branches.diverged.contains_key(&disk)
    }

    pub(crate) fn note_diverged(
        &mut self,
        disk: DivergedDisk,
        partition_count: u32,
        partitions: &PartitionSet,
    ) -> Result<(), Refusal> {
        if self.has_diverged(disk) {
            return Err(Refusal::AlreadySo);
        } else if partition_count != self.partition_count() {
            return Err(Refusal::Overtaken);
        }
        partitions.iter().filter(|id| id.0 < partition_count).for_each(|id| self.cast_doubt(id));
        self.branches.diverged.insert(disk, (self.epoch, partitions.clone()));
        Ok(())
    }

    /// One for each diverged disk whose doubt has yet to be accepted.
    /// Each disk that has diverged, with its partitions whose survivors have not been accepted since.
    pub(crate) fn open_divergences(&self) -> impl Iterator<Item = (DiskId, Vec<PartitionId>)> {
        self.branches.diverged.iter().filter_map(|(&(disk, _), (at, partitions))| {
            let is_open = |id: &_| self.acceptances.last.get(id).is_none_or(|it| it.at < *at);
            let open = Vec::from_iter(partitions.iter().filter(is_open));
            (!open.is_empty()).then_some((disk, open))
        })
    }
}
