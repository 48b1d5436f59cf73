//! What one disk still owes the feed. It is kept in memory, and found again by a search of the index.
//!
//! **Invariant:** each entry of an owned partition that is [due](is_due) has been reported, has a
//! note here, or lies in a gap that a search has yet to close.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use cairn_map::{
    BucketId, DiskId, Epoch, Map, Partition, PartitionId, Presence, REPLICAS, Rule, WriteKind,
};
use cairn_objects::key::{self, Kind, Parsed};
use cairn_objects::{Instant, Position, Runtime};
use cairn_store::{Appearance, Key, Version};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::backlog::Backlog;

/// A disk keeps so many notes that it is to report, and as many that it may come to. Each takes
/// about 120 bytes and its name.
const MAX_NOTES: usize = 32 * 1024;
/// So many of one partition's are taken at a time.
const BATCH_NOTES: usize = 1024;
/// A stand-in searches its index if it began to take notes within so many times its [`Tap::memory`]. All
/// of them would cost every disk a search whenever one node is away.
const NEW_FOR: u32 = 10;

/// Sees each write of one disk.
pub struct Tap {
    pub(crate) disk: DiskId,
    runtime: Arc<dyn Runtime>,
    /// How long a [spare](Role::Spare) keeps its notes.
    pub(crate) memory: Duration,
    /// Whether any bucket has rules. If not, a write costs one look at this.
    is_on: AtomicBool,
    state: Mutex<State>,
    pub(crate) watching: Notify,
    pub(crate) noted: Notify,
    pub(crate) gap_opened: Notify,
    /// By target, as its last sweep found them.
    pub(crate) backlogs: Mutex<BTreeMap<String, Backlog>>,
    /// The latest birth of a batch that it found in each partition.
    pub(crate) spooled: Mutex<BTreeMap<PartitionId, Epoch>>,
}

#[derive(Default)]
struct State {
    is_watching: bool,
    /// What writes are judged by. `None` while no bucket has rules.
    map: Option<Arc<Map>>,
    /// For each partition in which the disk has a seat.
    queues: BTreeMap<PartitionId, Queue>,
    gaps: Gaps,
    /// Those that a search is closing.
    closing: Gaps,
    /// How many notes it is to report, and how many it only keeps.
    counts: [usize; 2],
    last_batch: u64,
}

/// Where there may be entries that are due and have no note.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Gaps {
    pub partitions: BTreeSet<PartitionId>,
    /// In any partition, what these have that was born after the given epoch.
    pub buckets: BTreeMap<BucketId, Epoch>,
}

#[derive(Default)]
struct Queue {
    role: Role,
    fresh: VecDeque<Note>,
    /// Those that have been tried in vain.
    stuck: VecDeque<Note>,
    /// For each batch that has been taken: since when it is owed, and its length.
    taken: BTreeMap<u64, (Instant, usize)>,
    /// The one whose keys are being read.
    reading: Option<u64>,
    /// The latest birth that it has noted.
    youngest: Option<Epoch>,
    /// When it began to take notes, until it has stood in.
    begun_at: Option<Instant>,
    /// When a search last found a write. The disk has had that for longer than its note says.
    found_at: Option<Instant>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Role {
    /// It must report.
    Owner,
    /// It reports while the owner is away. That is only for speed: the floor waits for the owner.
    StandIn,
    /// It keeps its notes for a while, in case the owner has just gone.
    #[default]
    Spare,
}

/// A write that is to be reported.
#[derive(Clone)]
pub(crate) struct Note {
    pub key: Key,
    pub version: Version,
    /// Whether it has changed only tags or a lock. That must not pass for a creation, or a consumer
    /// that tags new objects would never end.
    pub is_amendment: bool,
    since: Instant,
    tried_at: Instant,
}

/// Some notes of one partition, one for each key.
pub(crate) struct Batch {
    pub id: (PartitionId, u64),
    pub notes: Vec<Note>,
}

/// How long notes wait.
pub(crate) struct Delays {
    /// So that a put has reached its other members, and a read need not repair them.
    pub fresh: Duration,
    pub stuck: Duration,
}

/// The member that does a partition's work: its owner or, if that is away, the next that is not.
pub(crate) fn acting_member(map: &Map, id: PartitionId, partition: &Partition) -> DiskId {
    let seats = (0..REPLICAS).map(|nth| partition.seats[(id.0 as usize + nth) % REPLICAS]);
    let trouble = |&seat: &DiskId| {
        let disk = map.seated(seat);
        (disk.presence != Presence::Up || disk.stopped.is_some(), !disk.is_unmarked(id))
    };
    seats.min_by_key(trouble).expect("there are seats")
}

/// The owner changes only when a partition is reseated or split, and each of those voids what its
/// members have settled.
fn role(map: &Map, id: PartitionId, partition: &Partition, disk: DiskId) -> Role {
    let acting = acting_member(map, id, partition);
    let owner = partition.seats[id.0 as usize % REPLICAS];
    match disk {
        _ if disk == if map.obeys(Rule::FeedFollowsTheSeat) { owner } else { acting } => {
            Role::Owner
        }
        _ if disk == acting => Role::StandIn,
        _ => Role::Spare,
    }
}

pub(crate) fn birth(map: &Map, version: Version) -> Epoch {
    Epoch(if map.obeys(Rule::FeedChoosesByBirth) { version.born_in() } else { version.epoch })
}

/// The partition of a write that a rule may want, and that is not below the floor.
pub(crate) fn is_due(
    map: &Map,
    key: &[u8],
    version: Version,
    is_amendment: bool,
) -> Option<PartitionId> {
    let parsed = Parsed::of(key).filter(|it| matches!(it.kind, Kind::Object | Kind::Version))?;
    let born = birth(map, version);
    map.feed_rules_for(parsed.bucket, parsed.name, born)
        .find(|it| !is_amendment || it.kinds.contains(&WriteKind::Amendment))?;
    let id = key::partition(map, key)?;
    (map.partition(id)?.floor <= born).then_some(id)
}

impl Queue {
    fn len(&self) -> usize {
        self.fresh.len() + self.stuck.len() + self.taken.values().map(|it| it.1).sum::<usize>()
    }

    fn oldest(&self) -> Option<Instant> {
        let waiting = self.fresh.front().into_iter().chain(&self.stuck).map(|it| it.since);
        waiting.chain(self.taken.values().map(|it| it.0)).min()
    }

    fn take(&mut self, now: Instant, delays: &Delays) -> Vec<Note> {
        let mut notes = BTreeMap::<Key, Note>::new();
        // Neither kind can keep the other waiting.
        for (queue, delay) in [(&mut self.fresh, delays.fresh), (&mut self.stuck, delays.stuck)] {
            let due = queue.iter().take(BATCH_NOTES).take_while(|it| now - it.tried_at >= delay);
            for note in queue.drain(..due.count()) {
                let merged = notes.entry(note.key.clone()).or_insert_with(|| note.clone());
                merged.version = merged.version.max(note.version);
                merged.is_amendment &= note.is_amendment;
                merged.since = merged.since.min(note.since);
            }
        }
        notes.into_values().collect()
    }
}

impl State {
    /// False if there is no room for it.
    fn add(&mut self, id: PartitionId, note: Note, most: usize) -> bool {
        let Some(queue) = self.queues.get_mut(&id) else { return true };
        let count = &mut self.counts[usize::from(queue.role == Role::Spare)];
        if *count >= most {
            return queue.role != Role::Owner;
        }
        *count += 1;
        queue.youngest = queue.youngest.max(Some(Epoch(note.version.born_in())));
        queue.fresh.push_back(note);
        true
    }

    fn has_gap(&self, id: PartitionId, seal: Epoch) -> bool {
        [&self.gaps, &self.closing]
            .into_iter()
            .any(|it| it.partitions.contains(&id) || it.buckets.values().any(|&after| after < seal))
    }
}

impl Tap {
    pub(crate) fn new(disk: DiskId, runtime: Arc<dyn Runtime>, memory: Duration) -> Self {
        let (is_on, state, watching, noted, gap_opened, backlogs, spooled) = Default::default();
        Self { disk, runtime, memory, is_on, state, watching, noted, gap_opened, backlogs, spooled }
    }

    /// Says that it is shown every write from now on.
    pub fn begin_watching(&self) {
        self.state.lock().is_watching = true;
        self.watching.notify_one();
    }

    /// Shows it one change of the index. It is called inside the store.
    pub fn note(
        &self,
        key: &[u8],
        old: Option<Appearance>,
        new: Option<Appearance>,
        keeps_contents: bool,
    ) {
        let (old, new) = (old.map(|it| it.version), new.map(|it| it.version));
        let Some(version) = new.filter(|_| self.is_on.load(SeqCst) && new != old) else { return };
        let is_amendment = keeps_contents
            && old.is_some_and(|old| {
                !old.is_disputed() && Position::of(old).is_on_one_put_with(Position::of(version))
            });
        let mut state = self.state.lock();
        let Some(id) = state.map.as_ref().and_then(|it| is_due(it, key, version, is_amendment))
        else {
            return;
        };
        let (key, now) = (Key::copy_from_slice(key), self.runtime.now());
        if !state.add(id, Note { key, version, is_amendment, since: now, tried_at: now }, MAX_NOTES)
        {
            state.gaps.partitions.insert(id);
            self.gap_opened.notify_one();
        }
        self.noted.notify_one();
    }

    /// Whether it owns writes in partition `id` that the `floor` has not passed. Until it has, they
    /// would be reported again at each start. Or whether it has such a batch: if its put has failed,
    /// only a round brings it to the member that sweeps.
    pub fn awaits_floor(&self, id: PartitionId, floor: Epoch) -> bool {
        let state = self.state.lock();
        state.queues.get(&id).is_some_and(|it| it.role == Role::Owner && it.youngest >= Some(floor))
            || self.spooled.lock().get(&id) >= Some(&floor)
    }

    /// Goes by `map` from now on, and opens a gap for all that it was not watching for.
    pub(crate) fn follow(&self, map: &Arc<Map>) {
        let state = &mut *self.state.lock();
        if !state.is_watching || state.map.as_ref().is_some_and(|it| it.epoch() >= map.epoch()) {
            return;
        }
        let is_on = map.fed_buckets().next().is_some();
        let old = state.map.take().filter(|it| is_on && it.partitioner() == map.partitioner());
        let mut queues = std::mem::take(&mut state.queues);
        if old.is_none() {
            (queues, state.gaps, state.closing) = Default::default();
        }
        self.is_on.store(is_on, SeqCst);
        state.map = is_on.then(|| map.clone());
        let (disk, now) = (map.disk(self.disk).filter(|_| is_on), self.runtime.now());
        for (id, partition) in disk.into_iter().flat_map(|it| map.partitions_of(it)) {
            let new = || Queue { begun_at: Some(now), ..Queue::default() };
            let mut queue = queues.remove(&id).unwrap_or_else(new);
            let floor_before = old.as_ref().and_then(|it| it.partition(id)).map(|it| it.floor);
            let was_watched = queue.role == Role::Owner && floor_before <= Some(partition.floor);
            queue.role = role(map, id, &partition, self.disk);
            // What the owner has taken with it may be from before this disk's first note.
            let is_new_stand_in = queue.role == Role::StandIn
                && queue.begun_at.take().is_some_and(|it| now - it < self.memory * NEW_FOR);
            if (queue.role == Role::Owner && !was_watched) || is_new_stand_in {
                state.gaps.partitions.insert(id);
            }
            state.queues.extend(partition.seat_of(self.disk).map(|_| (id, queue)));
        }
        if let Some(old) = old {
            for bucket in map.fed_buckets() {
                let before = old.fed_bucket(bucket.id).into_iter();
                if bucket.settings.feed_rules().ne(before.flat_map(|it| it.settings.feed_rules())) {
                    state.gaps.buckets.entry(bucket.id).or_insert(old.epoch());
                }
            }
        }
        if !map.obeys(Rule::FeedSearchesItsIndex) {
            state.gaps = Gaps::default();
        }
        if state.gaps != Gaps::default() {
            self.gap_opened.notify_one();
        }
    }

    /// The gaps that a search is to close, and the map that it goes by. Those of the last search are
    /// closed now.
    pub(crate) fn next_search(&self) -> Option<(Gaps, Arc<Map>)> {
        let state = &mut *self.state.lock();
        state.closing = std::mem::take(&mut state.gaps);
        Some((state.closing.clone(), state.map.clone()?)).filter(|it| it.0 != Gaps::default())
    }

    /// Notes what a search has found. False if that must wait, so as to leave room for new writes.
    pub(crate) fn note_found(&self, key: &Key, version: Version) -> bool {
        let mut state = self.state.lock();
        let id = state.map.as_ref().and_then(|it| is_due(it, key, version, false));
        let is_ours = |id: &_| state.queues.get(id).is_some_and(|it| it.role != Role::Spare);
        let Some(id) = id.filter(is_ours) else { return true };
        let (key, now) = (Key::copy_from_slice(key), self.runtime.now());
        self.noted.notify_one();
        let note = Note { key, version, is_amendment: false, since: now, tried_at: now };
        state.queues.entry(id).and_modify(|it| it.found_at = Some(now));
        state.counts[0] < MAX_NOTES / 2 && state.add(id, note, MAX_NOTES)
    }

    /// The batches that are to be read now, and whether it has any notes at all.
    pub(crate) fn take(&self, delays: &Delays) -> (Vec<Batch>, bool) {
        let (State { queues, counts, last_batch, .. }, now) =
            (&mut *self.state.lock(), self.runtime.now());
        let mut batches = Vec::new();
        *counts = Default::default();
        for (&id, queue) in queues {
            if queue.role == Role::Spare {
                let expired = queue.fresh.partition_point(|it| now - it.since > self.memory);
                queue.fresh.drain(..expired);
                queue.stuck.clear();
            } else if queue.reading.is_none() {
                let notes = queue.take(now, delays);
                if let Some(since) = notes.iter().map(|it| it.since).min() {
                    *last_batch += 1;
                    queue.reading = Some(*last_batch);
                    queue.taken.insert(*last_batch, (since, notes.len()));
                    batches.push(Batch { id: (id, *last_batch), notes });
                }
            }
            counts[usize::from(queue.role == Role::Spare)] += queue.len();
        }
        (batches, *counts != [0, 0])
    }

    /// Ends the reads of a batch. Each of `reported` has the version that was read, which may have
    /// come later than the batch was taken, and then has a note of its own that is needless.
    pub(crate) fn end_reads(
        &self,
        (id, number): (PartitionId, u64),
        reported: &BTreeMap<Key, Note>,
        stuck: Vec<Note>,
    ) {
        let (mut state, tried_at) = (self.state.lock(), self.runtime.now());
        let Some(queue) = state.queues.get_mut(&id).filter(|it| it.reading == Some(number)) else {
            return;
        };
        queue.reading = None;
        queue.stuck.extend(stuck.into_iter().map(|it| Note { tried_at, ..it }));
        let is_covered = |note: &Note, by: &Note| {
            note.version <= by.version && (note.is_amendment || !by.is_amendment)
        };
        queue.fresh.retain(|it| !reported.get(&it.key).is_some_and(|by| is_covered(it, by)));
    }

    /// All the records of a batch have been delivered or spooled.
    pub(crate) fn end_batch(&self, (id, number): (PartitionId, u64)) {
        self.state.lock().queues.get_mut(&id).map(|it| it.taken.remove(&number));
    }

    /// Whether it may have an unreported write that it came by no later than `time`, in a partition
    /// that it owns.
    pub(crate) fn owes(&self, id: PartitionId, seal: Epoch, time: Instant) -> bool {
        let state = self.state.lock();
        let owes = |it: &Queue| {
            let time = it.found_at.map_or(time, |found_at| found_at.max(time));
            it.role == Role::Owner
                && (state.has_gap(id, seal) || it.oldest().is_some_and(|it| it <= time))
        };
        !state.is_watching || state.queues.get(&id).is_some_and(owes)
    }

    pub(crate) fn oldest_owed(&self) -> Option<Instant> {
        let state = self.state.lock();
        state.queues.values().filter(|it| it.role == Role::Owner).filter_map(Queue::oldest).min()
    }
}
