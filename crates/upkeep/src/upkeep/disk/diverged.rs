//! Keeping a disk closed whose writes cannot be ordered against those of the others.
//!
//! The rule is the map's: see [`Branch`](cairn_map::Branch). A diverged disk neither serves nor hands
//! over, and is formatted only by an operator's command, once it has been declared lost.
//!
//! A disk has no timeline if an earlier release wrote it, or if part of its index is lost. It then takes
//! that of a history which came through its last epoch. If a rebuilt map knows of none, the disk has diverged.
//! One of an earlier release can then be admitted on [an operator's word](Map::presumed_timeline).
//!
//! With no rebuild it is [compared](super::unproven) with its peers, and has diverged if the order of any
//! writes would have to be presumed. The same word stands in for that comparison.

use std::collections::BTreeMap;

use cairn_map::{
    Branch, Change, DiskId, DivergedDisk, Epoch, Landmark, Map, PartitionId, PartitionSet, Refusal,
    Rule, Timeline,
};
use cairn_store::{Error, Handle, Key};

use super::open::{DiskOpener, OpenFailure, unratified};
use crate::floors::whole_of;
use crate::key;
use crate::recovery::{DiskVow, FloorNotes};
use crate::upkeep::Host;
use crate::upkeep::anti_entropy::PAGE_ENTRIES;

/// A disk that has diverged, and has put its partitions in doubt.
pub struct Divergence {
    /// What an operator is told.
    pub advice: String,
    /// Whether an operator has been told before, and the map does not count on the disk.
    pub may_be_replaced: bool,
    pub verdict: Verdict,
}

/// What holds for a diverged disk until the registry is rebuilt again.
#[derive(Clone, Copy)]
pub struct Verdict {
    rebuilt_at: Epoch,
    /// Whether it has only missed the roll call, so that another rebuild may admit both sides.
    pub is_late: bool,
}

/// Why a disk has diverged.
#[derive(Clone, Copy, PartialEq)]
enum Cause {
    BothWrote,
    MissedRollCall,
    EarlierRelease,
    LostTimeline,
    UnprovenWrite,
}

/// `None` if what was to be read may have been in a lost leaf of the index.
pub(super) fn unless_lost<T>(read: Result<T, Error>) -> Result<Option<T>, Error> {
    match read {
        Err(Error::Unknown) => Ok(None),
        read => read.map(Some),
    }
}

impl DiskOpener<'_> {
    /// The last epoch of the history that the disk's writes belong to. Its stamp, if that can be read,
    /// has seen `stamped`.
    ///
    /// Without a vow of this release, the disk may have writes from after its last note. Their epoch
    /// comes with no digest.
    pub(super) async fn end_of_history(
        &self,
        store: &Handle,
        stamped: Option<Landmark>,
    ) -> Result<Landmark, Error> {
        let noted = match (unless_lost(DiskVow::end_of_timeline(store).await)?, stamped) {
            (Some(Some(end)), _) => return Ok(end),
            (Some(None), Some(stamped)) => stamped,
            (Some(None), None) => DiskVow::read(store).await?,
            (None, _) => DiskVow::last_readable(store).await?,
        };
        let written = last_written(self.host, store, None, &self.host.node.map()).await?;
        let later = written.into_values().max().filter(|&it| it > noted.epoch);
        Ok(later.map_or(noted, |epoch| Landmark::from_bits(epoch, 0)))
    }

    /// Has a rebuilt `map` admit the history of the disk with that `label`, which ends at `last`, unless
    /// it has diverged. Its stamp has seen `stamped`.
    pub(super) async fn admit_history(
        &self,
        label: DiskId,
        store: &Handle,
        (stamped, last): (Option<Landmark>, Landmark),
        map: &Map,
    ) -> Result<Option<Divergence>, OpenFailure> {
        let (host, rebuilt_at) = (self.host, map.rebuilt_at());
        if !map.obeys(Rule::OneHistory) {
            return Ok(None);
        } else if last.epoch >= rebuilt_at {
            let since = stamped.map_or(Epoch(0), |it| it.epoch);
            return self.admit_unnoted_writes(label, store, (since, last), map).await;
        }
        let own = unless_lost(DiskVow::timeline(store).await)?;
        let is_an_earlier_releases = matches!(own, Some(None));
        let timeline =
            own.flatten().or_else(|| host.node.map().timeline_ending_at(last)).or_else(|| {
                host.node.map().presumed_timeline(label, last).filter(|_| is_an_earlier_releases)
            });
        let disk = (label, last.epoch);
        // An operator has chosen the other side, so it does not matter who comes first this time.
        let is_given_up = map.has_diverged(disk) && self.member(label, map).is_none();
        let mut cause = match timeline {
            Some(_) => Cause::BothWrote,
            None if is_an_earlier_releases => Cause::EarlierRelease,
            None => Cause::LostTimeline,
        };
        if !is_given_up {
            let written = last_written(host, store, timeline.as_ref(), map).await?;
            if let Some(timeline) = timeline {
                let branch = host.node.map().branch(timeline, &written);
                self.let_the_copys_side_go_first(label, &branch, map).await;
                match host.insist(Change::AdmitBranch { rebuilt_at, branch }).await {
                    Ok(()) | Err(Refusal::AlreadySo) => return Ok(None),
                    Err(Refusal::Diverged) => {}
                    Err(Refusal::MissedRollCall) => cause = Cause::MissedRollCall,
                    Err(refusal) => return Err(refusal.into()),
                }
            } else if written.is_empty() {
                return Ok(None);
            }
            self.cast_doubt(disk, written, map).await?;
        }
        match cause {
            Cause::EarlierRelease | Cause::LostTimeline => {
                tracing::warn!(path = "disk-without-timeline", "{label} cannot show its history");
            }
            _ => tracing::warn!(path = "disk-diverged", "{label} has served in another history"),
        }
        let verdict = Verdict { rebuilt_at, is_late: cause == Cause::MissedRollCall };
        let advice = self.advice(label, cause, map);
        Ok(Some(Divergence { advice, may_be_replaced: is_given_up, verdict }))
    }

    /// A disk's history has no digest if it ends in writes that no note covers. The registry may then have
    /// gone back with its memory to some epoch `since` the last note, and used theirs again.
    async fn admit_unnoted_writes(
        &self,
        label: DiskId,
        store: &Handle,
        (since, last): (Epoch, Landmark),
        map: &Map,
    ) -> Result<Option<Divergence>, OpenFailure> {
        let (disk, host) = ((label, last.epoch), self.host);
        let is_of_this_history = last != Landmark::from_bits(last.epoch, 0)
            || map.disk(label).is_some_and(|it| it.stopped.is_some());
        if is_of_this_history || map.is_never_restored() {
            return Ok(None);
        }
        let was_told = map.has_diverged(disk);
        if !was_told {
            let _waiting = self.member(label, map).map(|it| host.begin_waiting(it, store));
            if !Box::pin(self.is_contested(label, store, since, map)).await? {
                return Ok(None);
            }
        }
        self.cast_doubt(disk, last_written(host, store, None, map).await?, map).await?;
        tracing::warn!(path = "write-unproven", "{label} may have served in another history");
        Ok(Some(Divergence {
            advice: self.advice(label, Cause::UnprovenWrite, map),
            may_be_replaced: was_told && self.member(label, map).is_none(),
            verdict: Verdict { rebuilt_at: map.rebuilt_at(), is_late: false },
        }))
    }

    /// The disk, if `map` counts on the one that is here.
    pub(super) fn member(&self, label: DiskId, map: &Map) -> Option<DiskId> {
        let is_here = self.host.slots.read(|slots| !slots[&self.spec.path].is_second_copy);
        let entry = map.disk(label).filter(|it| !it.is_lost() && it.node == self.host.id());
        entry.filter(|_| is_here).map(|it| it.id)
    }

    /// Of two sides, the one that comes second stays closed. That should be the one whose map was not
    /// rebuilt from, so it waits a while. Either order is safe.
    async fn let_the_copys_side_go_first(&self, label: DiskId, branch: &Branch, map: &Map) {
        let apart = map.written_apart(branch).into_iter().filter_map(|id| map.partition(id));
        let peers = Vec::from_iter(apart.flat_map(|it| it.seats).filter(|&it| it != label));
        let have_opened = |now: &Map| {
            let mut peers = peers.iter().filter_map(|&it| now.disk(it));
            peers.all(|it| it.is_lost() || it.opened_at > now.rebuilt_at())
        };
        let (runtime, patience) = (&self.host.node.env.runtime, self.host.upkeep.work_timeout());
        runtime.within(patience, self.host.follower().until(have_opened)).await;
    }

    /// It may have the last copy of a write in any partition that it has keys of.
    async fn cast_doubt(
        &self,
        disk: DivergedDisk,
        written: BTreeMap<PartitionId, Epoch>,
        map: &Map,
    ) -> Result<(), OpenFailure> {
        let (host, partition_count) = (self.host, map.partition_count());
        let partitions: PartitionSet = written.into_keys().collect();
        host.ensure(Change::NoteDiverged { disk, partition_count, partitions }).await?;
        host.guard.secure(host.node.map().shape()).await.map_err(|_| unratified())
    }

    fn advice(&self, label: DiskId, cause: Cause, map: &Map) -> String {
        let (node, path) = (&self.host.name, &self.spec.path);
        let why = match cause {
            Cause::EarlierRelease | Cause::LostTimeline => {
                "the registry was rebuilt, and it cannot show that its writes belong to the same \
                 history, as its index is damaged or it has not opened since the upgrade"
            }
            Cause::UnprovenWrite => {
                "it alone has a write that would replace one of its peers', and cannot show that \
                 this came later, as its index is damaged or it has not opened since the upgrade"
            }
            _ => {
                "after a restore, it and other disks took writes apart from each other, and nothing \
                 says which came later"
            }
        };
        let what = format!(
            "{label} has diverged: {why}. Save its objects with `cairn check-disk {path} --export \
             FOLDER`"
        );
        let end = "run `cairn admin accept-survivors`, replace it, and put its objects into new \
                   buckets with `cairn admin put-back FOLDER`";
        match self.member(label, map) {
            None => format!("{what}. Then {end}"),
            Some(DiskId(number)) => {
                let instead = match cause {
                    Cause::MissedRollCall => {
                        ". If the others have not written to its partitions, you can keep both: \
                         run `cairn admin rebuild-registry`, and restart this node"
                    }
                    Cause::BothWrote => {
                        ". To keep its side instead, stop the nodes of the other side, run `cairn \
                         admin rebuild-registry --without THEIR,NAMES`, and restart this node"
                    }
                    Cause::EarlierRelease | Cause::UnprovenWrite => {
                        ". If nothing was restored, or every disk is from one backup, keep its data in place \
                         instead: run `cairn admin never-restored true`, restart each node with such a \
                         disk, and then run `cairn admin accept-survivors` and `never-restored false`"
                    }
                    Cause::LostTimeline => "",
                };
                format!(
                    "{what}. Then run `cairn admin declare-lost {node} {number}`, {end}{instead}"
                )
            }
        }
    }
}

impl Host {
    /// What `map` has said to `disk`, if one of this node's devices is that disk and has diverged.
    pub(in crate::upkeep) fn divergence(&self, disk: DiskId, map: &Map) -> Option<Verdict> {
        self.slots.read(|slots| {
            let mut diverged = slots.values().filter_map(|it| it.diverged);
            diverged
                .find(|(id, it)| *id == disk && it.rebuilt_at == map.rebuilt_at())
                .map(|it| it.1)
        })
    }
}

/// For each partition that `store` has anything of, the last epoch of its own `timeline` in which that
/// was written. A floor stands in for the tombstones that were dropped under it.
async fn last_written(
    host: &Host,
    store: &Handle,
    timeline: Option<&Timeline>,
    map: &Map,
) -> Result<BTreeMap<PartitionId, Epoch>, Error> {
    let mut written = BTreeMap::new();
    if map.partition_count() == 0 {
        return Ok(written);
    }
    let mut note = |id, epoch: Epoch| {
        let (last, epoch): (&mut Epoch, _) =
            (written.entry(id).or_default(), timeline.map_or(epoch, |it| epoch.min(it.last)));
        // What was born in a skipped epoch is a copy from a history that an earlier rebuild admitted.
        if epoch > *last && timeline.is_none_or(|it| it.skip_over(epoch).is_none()) {
            *last = epoch;
        }
    };
    let floors = FloorNotes::new(host.node.clone(), store.clone()).settled(map).await?;
    floors.floors.into_iter().for_each(|(piece, floor)| note(whole_of(map, piece), floor));
    let mut next = Some(Key::new());
    while let Some(start) = next {
        let page = store.scan_readable(start, None, PAGE_ENTRIES).await?;
        for (key, stat) in &page.entries {
            key::partition(map, key).inspect(|&id| note(id, Epoch(stat.version.born_in())));
        }
        next = page.next;
    }
    Ok(written)
}
