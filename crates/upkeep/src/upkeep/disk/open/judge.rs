//! Judging a disk of this cluster: gathering the facts, and acting on the [decision](super::decision).

use std::sync::Arc;

use cairn_map::{Change, Disk, DiskId, Epoch, Loss, Map, Presence, Refusal, Rule};
use cairn_store::{Error, Handle, Opened};

use super::decision::{Decision, Entry, Facts, History, decide};
use super::{Candidate, DiskOpener, OpenFailure, ReadyDisk, Remains, Unusable, unratified};
use crate::DiskReport;
use crate::recovery::{Catalog, FloorNotes, Stamp};
use crate::upkeep::disk::diverged::{Divergence, unless_lost};
use crate::upkeep::disk::{Format, heard};

type Judged = Result<Result<ReadyDisk, Unusable>, OpenFailure>;

/// The facts, and what they were taken from.
struct Evidence {
    facts: Facts,
    stamp: Option<Stamp>,
    divergence: Option<Divergence>,
    map: Arc<Map>,
}

impl DiskOpener<'_> {
    /// Opens a disk of this cluster, if it can serve here.
    pub(super) async fn judge(&self, candidate: Candidate, id: DiskId) -> Judged {
        let Evidence { facts, stamp, divergence, map } = self.gather(&candidate, id).await?;
        let (store, divergence) = (&candidate.store, || divergence.expect("it has diverged"));
        match decide(&facts) {
            decision @ (Decision::Open | Decision::OpenAsOld) => {
                let stamp = stamp.expect("only its stamp shows whether a disk is old");
                self.open_own(candidate, id, stamp, &map, decision == Decision::OpenAsOld).await
            }
            Decision::Retire => self.retire(id, store).await.map(Err),
            Decision::Return(node) => {
                let what = format!("it is {id} of {node}");
                self.hand_over_misplaced(id, store, &what, "put it back").await
            }
            Decision::LeaveAlone => Err(self.leave_alone(divergence()).await?),
            Decision::Replace => {
                assert_eq!(self.leave, Format::Anything, "only an operator gives up {id}'s writes");
                let (remains, loss, needs) = (Remains::Nothing, Loss::Blank, Format::Anything);
                Ok(Err(Unusable { remains, loss, needs, reason: divergence().advice }))
            }
        }
    }

    /// Two of the facts are the map's answers to proposals: to admit the disk's history, and to take
    /// the disk back if it is lost.
    async fn gather(&self, candidate: &Candidate, id: DiskId) -> Result<Evidence, OpenFailure> {
        let (store, flush_count) = (&candidate.store, candidate.opened.flush_count);
        let has_lost_flushes = self.has_lost_flushes(id, &candidate.opened).await;
        let mut stamp = unless_lost(Stamp::read(store).await)?;
        let divergence = self.await_belief(id, store, stamp.as_mut()).await?;
        let map = match stamp.as_ref().filter(|_| divergence.is_none()) {
            Some(stamp) => self.readmit_if_needed(id, store, stamp, has_lost_flushes).await?,
            None => self.host.node.map(),
        };
        let facts = Facts {
            history: match &divergence {
                None => History::Admitted,
                Some(it) if it.may_be_replaced => History::GivenUp,
                Some(_) => History::Diverged,
            },
            may_format: self.leave == Format::Anything,
            stamp: stamp.as_ref().map(Stamp::count),
            flush_count,
            has_lost_flushes,
            entry: match map.disk(id).filter(|disk| !disk.is_lost()) {
                None => Entry::Gone,
                Some(disk) if disk.node != self.host.id() => Entry::OfAnotherNode(disk.node),
                Some(disk) => Entry::Own { stamp: disk.stamp, stopped: disk.stopped },
            },
        };
        Ok(Evidence { facts, stamp, divergence, map })
    }

    /// Whether a disk shows a lower flush count than it was known to have, or says itself that it
    /// has lost its flash. The note of the count may have been on that drive.
    async fn has_lost_flushes(&self, disk: DiskId, opened: &Opened) -> bool {
        let noted = self.host.guard.flush_notes.saved(disk);
        let known = self.host.ledger.lock().get(&disk).map(|it| it.flush_count.max(noted));
        let is_lower = opened.gone_back || Some(opened.flush_count) < known;
        if is_lower {
            self.remember_as_old(disk).await;
        }
        is_lower
    }

    /// An open store may raise its flush count by itself, and so hide that it is old. This is
    /// therefore remembered at once, whether or not the registry can be told.
    pub(super) async fn remember_as_old(&self, disk: DiskId) {
        let unknown = DiskReport { disk, ..DiskReport::default() };
        self.host.ledger.lock().entry(disk).or_insert(unknown).flush_count = u64::MAX;
        self.host.archive_flush_counts().await.ok();
    }

    /// Has the map take back a lost disk, if a partition needs it as a member. Gives the map then.
    async fn readmit_if_needed(
        &self,
        disk: DiskId,
        store: &Handle,
        stamp: &Stamp,
        lost_flushes: bool,
    ) -> Result<Arc<Map>, OpenFailure> {
        let (host, map) = (self.host, self.host.node.map());
        let known = map.disk(disk);
        if known.is_some_and(|it| !it.is_lost() || it.node != host.id()) {
            return Ok(map);
        }
        // One that failed would only fail again, unless a sound older image has been put over it.
        let is_changed =
            lost_flushes || known.is_some_and(|it| it.presence == Presence::Lost(Loss::Blank));
        // The seat that it could fill may be that of the disk which was here since.
        self.lose_displaced(Loss::Blank).await?;
        let (map, stamp) = (host.node.map(), stamp.count());
        let mut were_here = map.disks_of(host.id()).filter(|it| it.path == self.spec.path);
        let change = match were_here.find(|it| map.may_reinstate(disk, it.id)) {
            Some(it) => Some(Change::Reinstate { disk, stamp, displaced: it.id }),
            None => {
                (is_changed && map.may_readmit(disk)).then_some(Change::Readmit { disk, stamp })
            }
        };
        if let Some(change) = change
            && store.audit().await.is_ok_and(|problems| problems.is_empty())
        {
            // One that was being formatted here would otherwise wait for its drive for ever.
            let unopened = map.disk_at(host.id(), &self.spec.path).filter(|it| it.stamp == 0);
            if let Some(unopened) = unopened {
                host.insist(Change::LoseDisk { disk: unopened.id, loss: Loss::Blank }).await.ok();
            }
            // Others may have been drained since, on the strength of the disk that it displaces.
            let undrain = map.disk(disk).is_some_and(|it| it.draining);
            let undrain = undrain.then_some(Change::SetDraining { disk, draining: false });
            let changes = Vec::from_iter([change].into_iter().chain(undrain));
            if host.persist(|| host.follower().propose_each(changes.clone())).await[0].is_ok() {
                tracing::warn!(path = "readmitted", "{disk} was lost, and is taken back");
            }
        }
        Ok(host.node.map())
    }

    /// Tells the map what a disk has lost and what it alone remembers, and then opens it.
    async fn open_own(
        &self,
        candidate: Candidate,
        id: DiskId,
        stamp: Stamp,
        map: &Map,
        is_old: bool,
    ) -> Judged {
        let (store, disk) = (candidate.store.clone(), map.disk(id).expect("it is this node's"));
        let (found, flush_count) = (stamp.count(), candidate.opened.flush_count);
        let mut opened_at = disk.opened_at;
        let catalog = Catalog::new(self.host.node.clone(), store.clone());
        let has_gone_back = is_old && map.obeys(Rule::OldDisks);
        if has_gone_back {
            if !self.host.is_alone() {
                self.remember_as_old(id).await;
                self.await_being_alone().await?;
            }
            opened_at = self.record_roll_back(id, opened_at, found).await?;
            self.host.reset_flush_count(id, flush_count).await.map_err(OpenFailure::Passing)?;
        }
        if candidate.opened.gone_back {
            tracing::warn!(path = "flash-lost", "{id} has lost its log on flash");
            match store.forget_going_back().await {
                Err(Error::Unknown) => return self.retire(id, &store).await.map(Err),
                forgotten => forgotten?,
            }
        }
        if is_old {
            stamp.skip_to(self.host.node.map().disk(id).map_or(0, |disk| disk.stamp));
        }

        match heard::begin_noting(&store, &stamp, map).await {
            Err(Error::Unknown) => return self.retire(id, &store).await.map(Err),
            noted => noted?,
        }
        match catalog.recall().await {
            Err(Error::Unknown) => return self.retire(id, &store).await.map(Err),
            recalled => recalled?,
        };
        let notes = FloorNotes::new(self.host.node.clone(), store.clone());
        self.host.recall_leaving(id, &notes, found).await?;
        if disk.opened_at < map.rebuilt_at() && stamp.was_unnoting_in(disk.opened_at) {
            self.doubt_if_unnoted(id, &notes).await?;
        }
        let opened = self.open(candidate, id, stamp).await;
        // The rot may lie where only the first write looks, and would stop every attempt there.
        if opened.is_err() && store.flush().await == Err(Error::Unknown) {
            return self.retire(id, &store).await.map(Err);
        }
        // What the disk told the map in its last life may have arrived only now. Its stamp has just
        // been raised, so a later attempt could not tell.
        let outstamped = |now: &Disk| now.opened_at == opened_at && now.stamp > found;
        if opened.is_err() && !is_old && self.host.node.map().disk(id).is_some_and(outstamped) {
            self.record_roll_back(id, opened_at, found).await?;
        }
        opened.map(Ok)
    }

    /// Done when no registry can forget it, since the disk is about to hide the signs. Gives the
    /// disk's new `opened_at`.
    async fn record_roll_back(
        &self,
        disk: DiskId,
        opened_at: Epoch,
        stamp: u64,
    ) -> Result<Epoch, OpenFailure> {
        let host = self.host;
        tracing::warn!(path = "old-disk", "{disk} lacks writes that it had flushed");
        host.insist(Change::RollBack { disk, opened_at, stamp }).await?;
        let map = host.node.map();
        host.guard.secure(map.shape()).await.map_err(|_| unratified())?;
        Ok(map.disk(disk).ok_or(Refusal::NoSuchDisk(disk))?.opened_at)
    }

    /// The map was rebuilt from a copy that an earlier release saved. That may have gone on to forget
    /// some keys of a partition, and only the disks that took its seats could tell. They may be away.
    /// So the floors are as good as forgotten, and none may rise until an operator gives those up.
    async fn doubt_if_unnoted(&self, disk: DiskId, notes: &FloorNotes) -> Result<(), OpenFailure> {
        let map = self.host.node.map();
        let rose_at = Epoch(map.rebuilt_at().0 - 1);
        let Some(entry) = map.disk(disk).filter(|_| map.lacks_floor(rose_at)) else {
            return Ok(());
        };
        if notes.is_any_unnoted(&map, entry).await? {
            tracing::warn!(path = "floors-unnoted", "{disk} may have left partitions unseen");
            self.host.insist(Change::RecallFloor { rose_at }).await?;
        }
        Ok(())
    }
}
