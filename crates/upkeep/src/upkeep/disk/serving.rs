//! A disk in service: the tasks that tend it, and the ways in which its service ends.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use cairn_disk::Device;
use cairn_map::{Change, DiskId, Epoch, Loss, Map, PartitionId, Presence};
use cairn_store::{Error, Event};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use super::flash;
use super::open::ReadyDisk;
use super::watchdog::Watchdog;
use crate::feed::Tap;
use crate::message::Refusal;
use crate::policy::{Budget, Intake, RateLimiter};
use crate::recovery::{FloorNotes, Stamp, known_nodes};
use crate::upkeep::Host;
use crate::upkeep::anti_entropy::{Digests, Lane, PartialWrites, SettledRecord, Unreadable};
use crate::{DiskReport, Replica};

/// One opening of one disk.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct ServingDisk {
    pub replica: Arc<Replica>,
    pub opened_at: Epoch,
    pub digests: Digests,
    pub tap: Arc<Tap>,
    pub page_limiter: RateLimiter,
    pub partial_writes: PartialWrites,
    pub scrub_now: Notify,
    pub collect_now: Notify,
    /// The highest flush count that has been sent to the registry.
    pub reported_flush_count: AtomicU64,
    pub turned_back: Notify,
    /// For each lane of rounds, whether its last one ran out of room.
    pub lacks_room: Mutex<[bool; 2]>,
    /// For each lane, the lost disk that its last round waited for.
    pub awaited: Mutex<[Option<String>; 2]>,
    /// What the last pass over its leftovers kept because it could not be read.
    pub unreadable: Mutex<Option<Arc<Unreadable>>>,
    /// The bytes of copies that are on their way here.
    pub arriving: Budget,
    pub intake: Intake,
    pub watchdog: Arc<Watchdog>,
    stamp: Stamp,
}

pub enum Ending {
    /// The node was told to stop.
    Stopped,
    /// The map has lost or forgotten the disk.
    Dismissed,
    /// The map was rebuilt, or has leapt so far that it may be of another history.
    Superseded,
    /// The registry has a report from this opening that the node does not remember making.
    TurnedBack,
    Failed(Error),
}

impl ServingDisk {
    /// Which disk it is.
    pub fn id(&self) -> DiskId {
        self.replica.disk
    }

    /// Makes durable all that the disk has accepted, and gives the stamp to tell the map.
    pub async fn raise_stamp(&self, host: &Host) -> Result<u64, Refusal> {
        // A machine that was restored with its memory must not hide how far it has gone back.
        host.confirm_last_report().await.ok_or(Refusal::Unreachable)?;
        Ok(self.stamp.raise(&self.replica.store, &host.node).await?)
    }

    /// See [`Stamp::was_unnoting_in`].
    pub fn was_unnoting_in(&self, epoch: Epoch) -> bool {
        self.stamp.was_unnoting_in(epoch)
    }

    /// Its state, for the controller and operators.
    pub fn report(&self) -> DiskReport {
        let stats = self.replica.stats();
        DiskReport {
            disk: self.id(),
            opened_at: self.opened_at,
            serving: true,
            failed: false,
            flush_count: stats.flush_count,
            used_bytes: stats.used_bytes,
            capacity_bytes: stats.capacity_bytes,
            damaged: self.replica.damaged_count() as u64,
            lacks_room: self.lacks_room.lock().contains(&true),
            unfit: self.drive_fault().is_some(),
        }
    }

    /// Why it counts as no good copy, though it is open.
    pub fn drive_fault(&self) -> Option<String> {
        let advice = "replace it, but keep it until the cluster is whole";
        if self.watchdog.is_unreadable() {
            return Some(format!("the drive of {} fails every read; {advice}", self.id()));
        }
        if self.watchdog.is_hung() {
            return Some(format!("the drive of {} has stopped answering; {advice}", self.id()));
        }
        // It stays open, as it may have the last copy of something.
        if self.watchdog.is_displaced() {
            return Some(format!(
                "{} is no longer at its path, and all that it has is gone once this node stops; put \
                 it back, or else wait until other disks have its partitions, `declare-lost` it and \
                 `replace` it",
                self.id()
            ));
        }
        None
    }

    /// What an operator should know of it, if anything is wrong.
    pub fn problem(&self) -> Option<String> {
        if let Some(fault) = self.drive_fault() {
            return Some(fault);
        }
        if let Some(lost) = self.awaited.lock().iter().flatten().next() {
            return Some(format!(
                "{} waits for the lost disk at {lost} to hand over its keys; if that drive cannot \
                 be read, take it out and restart its node",
                self.id()
            ));
        }
        let problem = "has no room for what it must copy; add disks or delete objects";
        self.lacks_room.lock().contains(&true).then(|| format!("{} {problem}", self.id()))
    }

    /// Tells an operator why it has not forgotten all its leftovers, and what ends the wait.
    pub fn unreadable_problem(&self, node: &str) -> Option<String> {
        let (id, kept) = (self.id(), self.unreadable.lock().as_ref()?.describe());
        Some(format!(
            "{id} cannot finish handing over: {kept}; `cairn admin declare-lost {node} {}` also ends \
             the wait, and erases none of them",
            id.0
        ))
    }

    /// Whether it has left partition `id`, and the members have all that it can read of that.
    pub fn has_given_what_it_can(&self, map: &Map, id: PartitionId) -> bool {
        self.unreadable.lock().as_ref().is_some_and(|it| it.is_all_that_is_left(map, id))
    }

    /// False once the registry has been rebuilt. The disk must then open again, and show its history.
    pub fn is_admitted_by(&self, map: &Map) -> bool {
        map.rebuilt_at() == self.stamp.admitted_under
    }

    /// Why this opening is over, if `map` says that it is.
    pub fn ending(&self, map: &Map) -> Option<Ending> {
        match map.disk(self.id()).filter(|disk| !disk.is_lost()) {
            None => Some(Ending::Dismissed),
            Some(_) if !self.is_admitted_by(map) => Some(Ending::Superseded),
            // An opening that has stopped is not this one, though a fork gave both the same epoch.
            Some(disk) if disk.stopped.is_some() => Some(Ending::Superseded),
            Some(disk) => (disk.opened_at != self.opened_at).then_some(Ending::Superseded),
        }
    }
}

impl Host {
    /// Serves the disk and does its upkeep, and says why that has ended.
    pub async fn serve(&self, ready: ReadyDisk, device: &dyn Device) -> Ending {
        let ReadyDisk { disk: id, opened_at, store, stamp, events, watchdog } = ready;
        let disk = Arc::new(ServingDisk {
            replica: self.server.attach(id, store.clone()),
            opened_at,
            digests: Digests::default(),
            tap: self.feed.tap(id),
            page_limiter: RateLimiter::default(),
            partial_writes: PartialWrites::default(),
            scrub_now: Notify::new(),
            collect_now: Notify::new(),
            reported_flush_count: AtomicU64::new(0),
            turned_back: Notify::new(),
            lacks_room: Mutex::default(),
            awaited: Mutex::default(),
            unreadable: Mutex::default(),
            arriving: Budget::new(u64::MAX),
            intake: Intake::default(),
            watchdog,
            stamp,
        });
        self.serving.lock().insert(id, disk.clone());
        flash::forget_unused_area(device, &store);
        let jobs = self.run_jobs(&disk, device, events);
        let ending = self.unless_stopping(jobs).await.unwrap_or(Ending::Stopped);
        self.serving.lock().remove(&id);
        self.server.detach(id);

        let report = disk.report();
        self.note(match ending {
            // No count can match this, so the disk will be found rolled back.
            Ending::TurnedBack => DiskReport { flush_count: u64::MAX, ..report },
            _ => DiskReport { failed: matches!(ending, Ending::Failed(_)), ..report },
        });
        if matches!(ending, Ending::Stopped) {
            self.move_log_to_platter(device, &store).await;
        }
        let closed =
            disk.watchdog.unless_hung(&*self.node.env.runtime, &self.upkeep, store.close());
        let closed = closed.await.unwrap_or(Err(Error::Closed));
        match (&ending, closed) {
            (Ending::Stopped, Ok(flush_count)) => {
                self.note(DiskReport { flush_count, ..disk.report() });
                self.archive_flush_counts().await.ok();
                // If this is not heard, the disk is taken to have crashed, which costs one round.
                self.ensure(Change::StopDisk { disk: id, opened_at, flush_count }).await.ok();
                self.save_settled(&disk, &SettledRecord::default()).await;
            }
            (Ending::Failed(error), _) => {
                self.unless_stopping(self.report_failure(&disk, error)).await;
            }
            _ => {}
        }
        ending
    }

    async fn run_jobs(
        &self,
        disk: &ServingDisk,
        device: &dyn Device,
        mut events: mpsc::UnboundedReceiver<Event>,
    ) -> Ending {
        let failure = async {
            while let Some(event) = events.recv().await {
                match event {
                    Event::Damaged { key, .. } => disk.replica.report_damage(key),
                    Event::Failed(error) => return Ending::Failed(error),
                }
            }
            Ending::Failed(Error::Closed)
        };
        let dismissal = async {
            let mut last = self.node.map().epoch();
            let mut has_leapt =
                |map: &Map| map.has_outrun(std::mem::replace(&mut last, map.epoch()));
            let map =
                self.follower().until(|map| has_leapt(map) || disk.ending(map).is_some()).await;
            disk.ending(&map).unwrap_or(Ending::Superseded)
        };
        let markers = async {
            self.table(disk).await.ok();
            loop {
                if let Some(bytes) = disk.digests.marker_bytes(&self.node.map()).await {
                    disk.replica.keep_for_markers(bytes);
                }
                self.nap(self.upkeep.report_every).await;
            }
        };
        let ticks = async {
            loop {
                self.nap(self.upkeep.report_every).await;
                for (control, active) in disk.replica.store.tick() {
                    let change = if active { "started" } else { "stopped" };
                    tracing::info!(disk = %disk.id(), control, "a control loop has {change}");
                }
            }
        };
        let jobs = [
            self.keep_syncing(disk, Lane::CatchUp).boxed(),
            self.keep_syncing(disk, Lane::Bulk).boxed(),
            self.keep_gathering(disk).boxed(),
            self.keep_comparing(disk).boxed(),
            self.keep_sealing(disk).boxed(),
            self.keep_settling(disk).boxed(),
            self.keep_collecting_garbage(disk).boxed(),
            self.keep_stamp_recent(disk).boxed(),
            self.keep_noting_acceptances(disk).map(drop).boxed(),
            self.keep_scrubbing(disk).boxed(),
            disk.replica.catalog.keep_synced().boxed(),
            self.keep_listing_nodes(disk).boxed(),
            disk.watchdog.watch(&*self.node.env.runtime, &self.upkeep).boxed(),
            self.feed.keep_reporting(&disk.tap, &disk.replica.store).boxed(),
            markers.boxed(),
            ticks.boxed(),
            self.keep_log_on_flash(device, &disk.replica.store).boxed(),
        ];
        // Each job has a waker of its own in this set, so one's progress does not poll the rest.
        let jobs: futures::stream::FuturesUnordered<_> = jobs.into_iter().collect();
        let jobs = futures::StreamExt::count(jobs).then(|_| std::future::pending());
        let turned_back = disk.turned_back.notified().map(|()| Ending::TurnedBack);
        let endings = [turned_back.boxed(), failure.boxed(), dismissal.boxed(), jobs.boxed()];
        futures::future::select_all(endings).await.0
    }

    /// Getting its vote back comes first.
    async fn keep_listing_nodes(&self, disk: &ServingDisk) {
        self.sleep(self.upkeep.report_every).await;
        let votes = |map: &Map| map.disk(disk.id()).is_some_and(|it| it.unsynced.is_empty());
        let patience = self.upkeep.work_timeout();
        self.node.env.runtime.within(patience, self.follower().until(votes)).await;
        known_nodes::keep_level(&self.node, &disk.replica.store).await.ok();
    }

    /// A disk may need no round for months, and would then open as one that was away for so long.
    async fn keep_stamp_recent(&self, disk: &ServingDisk) {
        let mut raised_in = disk.opened_at;
        loop {
            raised_in = self.follower().until(|map| map.is_outrunning(raised_in)).await.epoch();
            self.persist(|| disk.raise_stamp(self)).await;
        }
    }

    /// A rebuilt map may seat the disk in partitions that it has since left and forgotten. Their true
    /// members would take what it lacks below the floor for deleted, and drop it.
    pub(super) async fn recall_leaving(
        &self,
        disk: DiskId,
        notes: &FloorNotes,
        stamp: u64,
    ) -> Result<(), Error> {
        let map = self.node.map();
        let Some(entry) = map.disk(disk).filter(|_| map.rebuilt_at() > Epoch(0)) else {
            return Ok(());
        };
        let partitions = notes.left_since(&map, entry, stamp).await?;
        if !partitions.is_empty() {
            tracing::warn!(path = "leaving-recalled", "{disk} has left {partitions:?}");
            // It is refused only for a disk that is lost, and that does not serve.
            self.insist(Change::RecallLeaving { disk, partitions }).await.ok();
        }
        Ok(())
    }

    /// Has a failed disk's partitions rebuilt at once.
    ///
    /// The cause may pass, and may be common to many disks. So unless it no longer knows its keys,
    /// the disk is not lost, and is opened again as after a crash.
    async fn report_failure(&self, disk: &ServingDisk, error: &Error) {
        let (id, opened_at) = (disk.id(), disk.opened_at);
        tracing::error!(path = "disk-failed", "{id}: {error}");
        let presence = Presence::GivenUp;
        self.insist(Change::SetPresence { disk: id, opened_at, presence }).await.ok();
        if *error == Error::Unknown {
            self.insist(Change::LoseDisk { disk: id, loss: Loss::Failed }).await.ok();
        }
    }
}
