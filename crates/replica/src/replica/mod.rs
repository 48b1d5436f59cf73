//! One disk's side of the protocol: its store, which serves only callers in the same epoch.

mod arrivals;
pub mod copy;
pub mod damage;
pub mod dates;
pub mod dispute;
pub mod fence;
pub mod gaps;
mod in_place;
pub mod kept;
mod leases;
pub mod locks;
pub mod loss;
pub mod old_uploads;
pub mod read;
pub mod recall;
mod reservations;
pub mod room;
pub mod salvage;
pub mod scan;
pub mod shedding;
pub mod top;
pub mod unfinished;
pub mod write;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use cairn_map::{DiskId, Epoch, Landmark, NodeId, Rule};
use cairn_store::{Handle, Key, Pending, Sight, Stat};

pub use self::kept::{Kept, KeptBucket};
use self::leases::Leases;
pub use self::loss::{Unreadable, Voiding};
pub use self::old_uploads::OldUploads;
use self::scan::Hidden;
use crate::counters::Event;
use crate::entry::counts;
use crate::message::{Op, Refusal, Reply, Response, Target, length};
use crate::policy::{CopyThrottle, Direction, DiskLoad, DiskQueue, Work};
use crate::recovery::{Catalog, FloorNotes, Gate};
use crate::route::Route;
use crate::turns::Turns;
use crate::{Node, RestoreGuard, key};

/// A disk that this node serves.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Replica {
    /// Which disk.
    pub disk: DiskId,
    /// Its contents.
    pub store: Handle,
    node: Arc<Node>,
    /// Holds a request back until no restore from a backup could undo its answer.
    pub gate: Gate,
    pub catalog: Arc<Catalog>,
    pub floors: FloorNotes,
    date_notes: dates::DateNotes,
    arrival_notes: arrivals::ArrivalNotes,
    fence: fence::Fence,
    copy_throttle: CopyThrottle,
    /// What deletes that free nothing have been allowed since puts last had room.
    entry_bytes_in_headroom: AtomicU64,
    /// The room that is kept for delete markers.
    marker_bytes: AtomicU64,
    pub queue: DiskQueue,
    pub load: DiskLoad,
    reservations: reservations::Reservations,
    pub unfinished: unfinished::UnfinishedWrites,
    locks: locks::Locks,
    readers: Leases<Arc<read::Opened>>,
    background_opens: read::BackgroundOpens,
    uploads: Leases<write::Incoming>,
    /// Held while the local key of a recall is in use.
    scratch: tokio::sync::Mutex<()>,
    /// Many gets of one key may all ask for its read repair.
    copies: Turns,
    /// Two disks may hand over one key, and what becomes of each write may depend on the other.
    gifts: Turns,
    pub damage: damage::Damage,
    pub kept: Kept,
    gaps: gaps::Gaps,
    /// As the last sweep found them.
    pub old_uploads: parking_lot::Mutex<OldUploads>,
    /// Told when the node stops serving it.
    pub detached: tokio::sync::Notify,
}

impl Replica {
    /// That of one opening of `disk`.
    pub fn new(node: &Arc<Node>, guard: &Arc<RestoreGuard>, disk: DiskId, store: Handle) -> Self {
        let catalog = Arc::new(Catalog::new(node.clone(), store.clone()));
        Self {
            disk,
            gate: Gate::new(guard.clone(), disk, store.clone(), catalog.clone()),
            catalog,
            floors: FloorNotes::new(node.clone(), store.clone()),
            old_uploads: Default::default(),
            store,
            node: node.clone(),
            date_notes: dates::DateNotes::default(),
            arrival_notes: arrivals::ArrivalNotes::default(),
            fence: fence::Fence::new(),
            copy_throttle: CopyThrottle::default(),
            entry_bytes_in_headroom: AtomicU64::new(0),
            marker_bytes: AtomicU64::new(room::UNCOUNTED),
            queue: DiskQueue::new(&node.config),
            load: DiskLoad::new(&node.config),
            reservations: reservations::Reservations::default(),
            unfinished: unfinished::UnfinishedWrites::default(),
            locks: locks::Locks::default(),
            readers: Leases::new(node.config.lease),
            uploads: Leases::new(node.config.quorum_timeout),
            scratch: Default::default(),
            background_opens: read::BackgroundOpens::default(),
            copies: Turns::default(),
            gifts: Turns::default(),
            damage: damage::Damage::default(),
            kept: Kept::default(),
            gaps: gaps::Gaps::default(),
            detached: tokio::sync::Notify::new(),
        }
    }

    /// Waits for the turn of a background copy of `bytes`.
    pub async fn throttle_copy(&self, node: &Node, direction: Direction, bytes: u64) {
        let now = node.now();
        if node.admission.reads.is_backlogged(now)
            && let Some(delay) = self.copy_throttle.delay(direction, bytes, now)
        {
            node.counters.add(Event::ThrottledCopy, 1);
            node.env.runtime.sleep(delay).await;
        }
    }

    /// Answers one request.
    pub async fn serve(self: &Arc<Self>, from: NodeId, target: Target, op: Op) -> Response {
        let response = Handler { node: &self.node, replica: self, from, target }.serve(op).await;
        match response {
            Err(Refusal::Busy) => self.node.counters.note(Event::Overload),
            Err(Refusal::Sealed) => self.node.counters.note(Event::Sealed),
            _ => {}
        }
        response
    }

    /// For what this node does to its own replica, under `route`.
    fn handler(self: &Arc<Self>, route: &Route) -> Result<Handler<'_>, Refusal> {
        let seat = route.seat_of(self.disk).ok_or(Refusal::Unreachable)?;
        Ok(Handler {
            node: &self.node,
            replica: self,
            from: self.node.id,
            target: route.target(seat),
        })
    }

    /// Drops the leases that have run out. Done when the node no longer serves this disk.
    pub async fn expire_leases_until_detached(&self) {
        let (runtime, config) = (&self.node.env.runtime, &self.node.config);
        // Ending at once frees the device, which an operator may be waiting to replace.
        while runtime.within(config.lease / 4, self.detached.notified()).await.is_none() {
            self.readers.expire(self.node.now(), config.lease);
            self.uploads.expire(self.node.now(), config.lease);
            // Rounds and read repairs need room too, and make none.
            self.make_room(0);
            self.locks.expire(self.node.now(), config.lock_term());
            runtime.within(config.lease / 4, self.clear_scratch()).await;
        }
    }

    /// Done when every write admitted under a map older than the node's present one is durable.
    pub async fn drain(&self) -> Result<(), cairn_store::Error> {
        self.fence.wait_for_admitted();
        self.store.flush().await
    }
}

/// One request, at the replica that it is for.
#[derive(Clone, Copy)]
struct Handler<'a> {
    node: &'a Arc<Node>,
    replica: &'a Arc<Replica>,
    from: NodeId,
    target: Target,
}

impl Handler<'_> {
    async fn serve(&self, op: Op) -> Response {
        let (replica, began) = (self.replica, self.node.now());
        let (gate, basis) = (&replica.gate, self.target.basis);
        let writes = matches!(op, Op::Append { .. } | Op::Commit { .. });
        let is_large = length(op.blocks()) > crate::message::SMALL_LANE_BYTES;
        let _waiting = match &op {
            Op::Renew { .. } | Op::Release { .. } | Op::Lock { .. } | Op::Unlock { .. } => None,
            op => Some(replica.queue.enter(length(op.blocks()), began).ok_or(Refusal::Busy)?),
        };
        let queued = self.queue_write(&op);
        // Most requests are votes. The rest are boxed, so that a vote does not carry their state.
        let reply = match op {
            Op::Stat { ref key } | Op::Attest { ref key } | Op::Open { ref key, .. }
                if key::is_top(key) =>
            {
                Box::pin(self.serve_top(key, &op)).await?
            }
            Op::Stat { key } => Reply::Stat(self.vote(&key).await?),
            Op::Reserve { key, reservation } => {
                gate.with_vow(basis, Box::pin(self.reserve(key, reservation))).await?
            }
            Op::Unfinished { key } => Box::pin(self.unfinished(key)).await?,
            Op::Lock { key, lease } => Box::pin(self.lock(key, lease)).await?,
            Op::Unlock { key, lease } => {
                replica.locks.leave(&key, lease);
                Reply::Done
            }
            Op::Attest { key } => Reply::Stat(Box::pin(self.attest(&key)).await?),
            Op::Open { key, range, opener } => Box::pin(self.open(key, range, opener)).await?,
            Op::IsOpening { key } => replica.background_opens.confirm(&key)?,
            Op::Hold { key, version, lease } => Box::pin(self.hold(key, version, lease)).await?,
            Op::Read { lease, range } => Box::pin(self.read(lease, range)).await?,
            Op::Cache { key, stat, metadata, blocks } => {
                Box::pin(self.cache(key, *stat, metadata, blocks)).await?
            }
            Op::Queue => Reply::Queue(replica.store.read_wait(0)),
            Op::MayPut => self.begin(Work::Write).map(|()| Reply::Done)?,
            Op::Room { size_bytes, replaces } => {
                Box::pin(self.room_for(size_bytes, replaces)).await?
            }
            Op::RoomForEntry { key, purpose } => {
                Box::pin(self.room_for_entry(key, purpose)).await?
            }
            Op::Append { lease, size_bytes, offset, home, blocks } => {
                Box::pin(self.append(lease, size_bytes, offset, home, blocks)).await?
            }
            Op::Renew { lease } => {
                let upload = replica.uploads.renew(lease, began).map(drop);
                replica.readers.renew(lease, began).map(drop).or(upload).map(|()| Reply::Done)?
            }
            Op::Release { lease } => {
                replica.readers.release(lease);
                replica.uploads.release(lease);
                Reply::Done
            }
            Op::Commit { key, version, content } => {
                let commit = Box::pin(self.commit(key.clone(), version, content));
                self.with_warning(gate.with_map_saved(&key, basis, commit).await?)
            }
            Op::Pull { key, version, from } => {
                let pull = Box::pin(self.pull(key.clone(), version, from));
                gate.with_map_saved(&key, basis, pull).await?
            }
            Op::HandOver { key, version, content } => {
                let take_over = Box::pin(self.take_over(key.clone(), version, content));
                gate.with_map_saved(&key, basis, take_over).await?
            }
            Op::Dispute { key, version } => Box::pin(self.dispute(key, version)).await?,
            Op::DeletedDates { bucket, name } => {
                Reply::DeletedDates(Box::pin(replica.dates_of_bucket(bucket, name)).await?)
            }
            Op::InheritDates(dates) => {
                Box::pin(replica.inherit_dates(&dates)).await.map(|()| Reply::Done)?
            }
            Op::HeldSince { key, date_ms } => Box::pin(self.held_since(key, date_ms)).await?,
            Op::Recall { lease } => Box::pin(self.recall(lease)).await?,
            Op::NoteMode { bucket } => {
                let basis = self.target.basis;
                Box::pin(replica.gate.before_write(&key::bucket_start(bucket), basis)).await?;
                Gate::check_history(&self.node.peek_map(), basis).map(|()| Reply::Done)?
            }
            Op::Scan(scan) => Box::pin(self.scan(scan, Hidden::Shown)).await?,
            Op::ScanObjects(scan) => Box::pin(self.scan(scan, Hidden::LeftOut)).await?,
        };
        if writes {
            replica.queue.wrote(is_large, began, self.node.now());
            self.finish(queued);
        }
        Ok(reply)
    }

    /// Runs `submit` if the caller is in the same epoch of `key`'s partition as this replica.
    ///
    /// The check and `submit` are one step as far as [`Replica::drain`] can tell. So whatever was
    /// admitted in an epoch is in the store before a round of a later epoch looks there.
    async fn admit<T>(&self, key: &[u8], submit: impl FnOnce(&Route) -> T) -> Result<T, Refusal> {
        loop {
            let standing = {
                let _fence = self.replica.fence.enter();
                match self.check(key)? {
                    Standing::Level(route) => return Ok(submit(&route)),
                    standing => standing,
                }
            };
            match standing {
                Standing::Lagging(wanted) => self.catch_up(wanted).await?,
                Standing::Unsecured(wanted) => Box::pin(self.replica.gate.secure(wanted)).await?,
                Standing::Level(_) => {}
            }
        }
    }

    /// The same for an entry that comes from another disk.
    async fn admit_copy<T>(
        &self,
        key: &[u8],
        submit: impl FnOnce(&Route) -> T,
    ) -> Result<T, Refusal> {
        let submitted = self.admit(key, submit).await?;
        if key::is_kept(&self.node.peek_map(), key) {
            self.replica.kept.changed.notify_one();
        }
        Ok(submitted)
    }

    fn check(&self, key: &[u8]) -> Result<Standing, Refusal> {
        let map = self.node.peek_map();
        if map.epoch() < self.target.basis.epoch {
            return Ok(Standing::Lagging(self.target.basis.epoch));
        }
        Gate::check_history(&map, self.target.basis)?;
        let route = Route::of(&map, key).ok_or(Refusal::Unreachable)?;
        if route.epoch > self.target.epoch && map.obeys(Rule::Fencing) {
            return Err(Refusal::Stale(route.epoch));
        }
        // A disk that is not a member knows nothing of the key, which is not to say it is absent.
        let seat = route.seat_of(self.replica.disk).ok_or(Refusal::Unreachable)?;
        if !map.shows(route.partition, self.replica.disk) {
            return Err(Refusal::Unreachable);
        }
        // A caller that has been turned back would otherwise take this disk for a full witness.
        if route.disks[seat].behind && route.basis > self.target.basis.epoch {
            return Err(Refusal::Stale(route.basis));
        }
        if let Some(landmark) = self.replica.gate.unsecured(&map, &route, seat) {
            return Ok(Standing::Unsecured(landmark));
        }
        // Closing a bucket fences, so a caller in this epoch knows of it. Removal does not, and no
        // client's request is sent by a node that knows of that.
        if key::is_in_removed_bucket(&map, key)
            && self.target.basis.epoch < map.catalog_changed_at()
        {
            return Err(Refusal::Stale(map.epoch()));
        }
        Ok(Standing::Level(route))
    }

    async fn catch_up(&self, epoch: Epoch) -> Result<(), Refusal> {
        let caught_up = Box::pin(self.node.catch_up(epoch)).await;
        caught_up.then_some(()).ok_or(Refusal::Unreachable)
    }

    /// The key's version, once all that was admitted in earlier epochs has been written.
    async fn attest(&self, key: &Key) -> Result<Option<Stat>, Refusal> {
        self.admit(key, |_| ()).await?;
        self.replica.drain().await?;
        self.stat(key).await
    }

    /// The key's durable version.
    async fn stat(&self, key: &Key) -> Result<Option<Stat>, Refusal> {
        self.look_up(key, Sight::Latest, Handle::stat_with, |stat| stat).await
    }

    /// The same, but it need not wait for a write that is on its way to the disk.
    async fn vote(&self, key: &Key) -> Result<Option<Stat>, Refusal> {
        self.look_up(key, self.prompt_sight(), Handle::stat_with, |stat| stat).await
    }

    /// To pass a write of this epoch is to answer as if its message had been slower. One from an
    /// earlier epoch is waited for, so that nothing of that epoch appears after this answer.
    fn prompt_sight(&self) -> Sight {
        Sight::Past { epoch: self.target.epoch.0 }
    }

    /// Admits a read of the index, and gives what it found unless that is as good as gone.
    async fn look_up<T>(
        &self,
        key: &Key,
        sight: Sight,
        read: fn(&Handle, Key, Sight) -> Pending<Option<T>>,
        stat_of: fn(&T) -> &Stat,
    ) -> Result<Option<T>, Refusal> {
        let ask = |route: &Route| {
            (route.horizon, route.map_epoch(), read(&self.replica.store, key.clone(), sight))
        };
        let (horizon, admitted_in, found) = self.admit(key, ask).await?;
        let found = found.await?;
        self.replica.gate.before_showing(self.replica.store.flush_count_of(key)).await?;
        // A read that had to wait sees the index as it is afterwards, and no drain waits for it. By
        // then the key may have been forgotten, or its bucket closed; or there may be a write of a
        // later epoch, which the caller's behind records do not cover.
        if self.node.peek_map().epoch() > admitted_in {
            self.check(key)?;
        }
        Ok(found.filter(|found| counts(stat_of(found), horizon)))
    }
}

/// How this replica's map compares with a caller's.
enum Standing {
    Level(Route),
    /// It needs this epoch before it can tell.
    Lagging(Epoch),
    /// It is level, but must first save a map in which this epoch is ratified.
    Unsecured(Landmark),
}
