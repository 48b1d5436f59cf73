//! This node's copy of the map: following the registry, and proposing changes to it.

pub mod absences;
pub mod current;
mod identity;
pub mod lulls;
mod mismatch;
pub mod peers;
pub mod propose;
pub mod recovery;
mod relay;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use arc_swap::Guard;
use cairn_map::registry::{Entry, Error, Position, Snapshot, Tail};
use cairn_map::{Checksum, DeltaHeader, Epoch, Level, Map, NodeId, SnapshotHeader, Undecodable};
use parking_lot::Mutex;

use self::current::Current;
use self::recovery::{cluster_of, descends};
use crate::policy::Backoff;
use crate::{Config, Env};
pub use absences::Absences;
pub use identity::IdentityLost;
pub use lulls::Lulls;
pub use propose::ProposeError;

/// How many deltas are kept for peers that missed them and cannot reach the registry.
const RECENT_DELTAS: usize = 256;
const FIRST_RETRY: Duration = Duration::from_millis(20);
const LONGEST_RETRY: Duration = Duration::from_millis(500);

/// Holds the newest map that this node has seen. It never goes back.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Follower {
    env: Env,
    max_level: Level,
    /// Apart from `log`, so that a request never waits while a delta is applied.
    current: Current<Map>,
    log: Mutex<Log>,
    /// Held during a read of the registry. Has the number of the last one, and how it went.
    last_read: tokio::sync::Mutex<(u64, Result<(), Error>)>,
    reads_begun: AtomicU64,
    problem: Mutex<Option<Error>>,
    has_refused_registry: AtomicBool,
    proposals: propose::Queues,
    relay: Mutex<relay::Relay>,
    pub lulls: Mutex<Lulls>,
    absences: Mutex<Absences>,
    /// The last snapshot that this node wrote for a peer. Held while it writes one.
    compacted: tokio::sync::Mutex<Epoch>,
    /// The map that peers were last given pieces of.
    offered: Mutex<Option<Snapshot>>,
}

struct Log {
    head: Position,
    /// Of the map at `head`.
    checksum: Checksum,
    /// Where the last delta led that gave this node another map than its proposer.
    mismatch: Option<Position>,
    /// What this node vowed to keep to in an earlier run, until the map has come that far again.
    vow: Option<Position>,
    /// Where the registry's log ended when it was last found to be of another history.
    refused: Option<Position>,
    /// The head of a log that this node has found or made impossible to follow.
    disowned: Option<Position>,
    /// The last other lineage that the registry was seen to have, and whether it is another cluster's.
    other_lineage: Option<(u64, bool)>,
    /// Each with the position that it was appended to.
    recent: VecDeque<(Position, Entry)>,
    /// This node's id, once it has one.
    own_id: Option<NodeId>,
    /// Whether the map has had this node at its own address.
    has_own_address: bool,
    identity_lost: Option<IdentityLost>,
}

impl Follower {
    /// Starts from `snapshot`, which may be long out of date, and goes on only by way of `vow`.
    pub fn new(
        env: Env,
        snapshot: &Snapshot,
        vow: Option<Position>,
        config: &Config,
    ) -> Result<Arc<Self>, Undecodable> {
        let (head, map) = (snapshot.position, decode(snapshot)?.omitting(config.omit));
        let vow = vow.filter(|&vow| !descends(&map, head, vow));
        let checksum = Checksum::of(&map);
        Ok(Arc::new(Self {
            env,
            max_level: config.max_level,
            current: Current::new(map),
            log: Mutex::new(Log {
                head,
                checksum,
                mismatch: None,
                vow,
                refused: None,
                disowned: None,
                other_lineage: None,
                recent: VecDeque::new(),
                own_id: None,
                has_own_address: false,
                identity_lost: None,
            }),
            last_read: tokio::sync::Mutex::new((0, Ok(()))),
            reads_begun: AtomicU64::new(0),
            problem: Mutex::new(None),
            has_refused_registry: AtomicBool::new(false),
            proposals: propose::Queues::default(),
            relay: Mutex::default(),
            lulls: Mutex::new(Lulls::new(config.fence_lull)),
            absences: Mutex::default(),
            compacted: tokio::sync::Mutex::default(),
            offered: Mutex::default(),
        }))
    }

    /// Follows the registry and carries proposals to it, for ever.
    pub async fn run(self: Arc<Self>) {
        futures::join!(self.watch(), self.carry_proposals(), self.keep_mending());
    }

    /// The newest map, to keep.
    pub fn map(&self) -> Arc<Map> {
        self.current.get()
    }

    /// The newest map, for a moment.
    pub fn peek(&self) -> Guard<Arc<Map>> {
        self.current.peek()
    }

    /// The map and its place in the registry's log.
    pub fn head(&self) -> (Position, Arc<Map>) {
        let log = self.log.lock();
        (log.head, self.map())
    }

    /// The deltas after `epoch` that lead to `position`, as far as this node still has them.
    pub fn deltas_between(&self, epoch: Epoch, position: Position) -> Option<Vec<Entry>> {
        let log = self.log.lock();
        let is_between =
            |it: &&Entry| epoch < it.position.epoch && it.position.epoch <= position.epoch;
        let deltas =
            Vec::from_iter(log.recent.iter().map(|(_, it)| it).filter(is_between).cloned());
        (deltas.last()?.position == position).then_some(deltas)
    }

    /// The map, encoded.
    pub fn snapshot(&self) -> Snapshot {
        let (position, map) = self.head();
        Snapshot { position, map: map.encode() }
    }

    /// What went wrong the last time that the registry was read, if anything.
    pub fn problem(&self) -> Option<Error> {
        self.problem.lock().clone()
    }

    /// Whether the registry could not be followed when it last answered. Silence since then says
    /// nothing in its favour.
    pub fn has_refused_registry(&self) -> bool {
        self.has_refused_registry.load(SeqCst)
    }

    /// The first map from now on, this one included, that is as wanted.
    pub async fn until(&self, wanted: impl FnMut(&Map) -> bool) -> Arc<Map> {
        self.current.until(wanted).await
    }

    /// A map later than `epoch`.
    pub async fn after(&self, epoch: Epoch) -> Arc<Map> {
        self.until(|map| map.epoch() > epoch).await
    }

    /// A map with every change that was made before this call. Callers share reads.
    pub async fn refresh(&self) -> Result<Arc<Map>, Error> {
        let begun_before = self.reads_begun.load(SeqCst);
        let mut last = self.last_read.lock().await;
        if last.0 <= begun_before {
            let number = self.reads_begun.fetch_add(1, SeqCst) + 1;
            let head = self.log.lock().head;
            *last = (number, self.digest(head, self.env.registry.read(Some(head)).await).await);
        }
        last.1.clone().map(|()| self.map())
    }

    /// See [`Absences::count`].
    pub fn count_absences(&self, elapsed: Duration) {
        let _no_step = self.log.lock();
        self.absences.lock().count(&self.map(), elapsed);
    }

    /// As of this node's map.
    pub fn absences(&self) -> Absences {
        self.absences.lock().clone()
    }

    /// None if the registry does not answer, as an old map may lack the end of any of them.
    pub async fn current_absences(&self) -> Absences {
        let is_void = self.absences.lock().is_empty() || self.refresh().await.is_err();
        if is_void { Absences::default() } else { self.absences() }
    }

    /// Applies those of `entries` that go on from here, whoever they came from.
    pub fn absorb(&self, entries: Vec<Entry>) {
        self.advance(Tail { snapshot: None, entries });
    }

    /// Goes as far along `tail` as it applies. False, and no step is taken, if that would leave this
    /// node's history or stop short of its vow.
    fn advance(&self, tail: Tail) -> bool {
        let mut log = self.log.lock();
        let (mut head, mut map, mut checksum) = (log.head, Map::clone(&self.map()), log.checksum);
        let jump = tail.snapshot.filter(|Snapshot { position, .. }| {
            position.epoch > head.epoch || position.lineage != head.lineage
        });
        if let Some(snapshot) = &jump {
            // What cannot be followed is not this node's to disown either.
            if cluster_of(snapshot) != Some(map.cluster()) {
                return true;
            }
            if let Err(why) = check_level(snapshot, self.max_level) {
                return self.halt(&mut log, why);
            }
            let Ok(later) = decode(snapshot) else { return true };
            (head, checksum) = (snapshot.position, Checksum::of(&later));
            map = later.omitting(map.omitted());
            // Any disk may have been back in between.
            *self.absences.lock() = Absences::default();
        }
        let (mut applied, mut is_stuck) = (Vec::new(), false);
        for entry in tail.entries {
            if entry.position.epoch <= head.epoch {
                continue;
            }
            if entry.position != head.after(&entry.delta) || entry.delta.is_empty() {
                break;
            }
            let header = DeltaHeader::of(&entry.delta);
            if let Some(Err(unknown)) = header.map(|it| self.max_level.covers(it.level)) {
                return self.halt(&mut log, unknown.into());
            }
            // Its proposer applied it to this very map, so only another release could disagree.
            let mut next = map.clone();
            let reached = next.follow(&entry.delta).then(|| checksum.updated(&map, &next));
            let expected = header.and_then(|it| it.checksum);
            let Some(reached) = reached.filter(|&it| expected.is_none_or(|theirs| it == theirs))
            else {
                if log.mismatch.replace(entry.position) != Some(entry.position) {
                    tracing::error!(
                        path = "map-mismatch",
                        "{}",
                        Error::Mismatch(entry.position.epoch)
                    );
                    self.current.wake();
                }
                is_stuck = true;
                break;
            };
            (map, checksum) = (next, reached);
            map.leave_trail(entry.position.digest);
            self.absences.lock().follow(&map);
            applied.push((std::mem::replace(&mut head, entry.position), entry));
        }
        if !log.vow.into_iter().chain([log.head]).all(|earlier| descends(&map, head, earlier)) {
            // The log may well lead on to the vow.
            return is_stuck;
        }
        if let Some(why) = self.objection(&log, &map, head.lineage != log.head.lineage) {
            return self.halt(&mut log, why);
        }
        if jump.is_some() {
            log.recent.clear();
        }
        log.recent.extend(applied);
        let surplus = log.recent.len().saturating_sub(RECENT_DELTAS);
        log.recent.drain(..surplus);
        (log.vow, log.checksum) = (None, checksum);
        if std::mem::replace(&mut log.head, head) != head {
            if map.fenced_at() > self.peek().fenced_at() {
                self.lulls.lock().note_fence(self.env.runtime.now());
            }
            self.current.replace(map);
            self.note_delta();
        }
        true
    }

    /// Has this node's process end, with its map as it is. True, as the log is not to blame.
    fn halt(&self, log: &mut Log, why: IdentityLost) -> bool {
        log.identity_lost = Some(why);
        self.current.wake();
        true
    }

    /// Takes in what the registry answered to a reader at `asked`. Another reader may have moved
    /// the map on since.
    async fn digest(&self, asked: Position, answer: Result<Tail, Error>) -> Result<(), Error> {
        let answer = match answer {
            Err(Error::Diverged(head)) if head.lineage != asked.lineage => {
                self.refuse_another_cluster(head).await.and(Err(Error::Diverged(head)))
            }
            answer => answer,
        };
        let answer = match answer {
            Err(Error::Diverged(head)) if recovery::is_successor(head, asked) => {
                self.env.registry.read(None).await
            }
            answer => answer,
        };
        let outcome = answer.and_then(|tail| {
            let end = tail.end().unwrap_or(asked);
            let followed = self.advance(tail);
            let mut log = self.log.lock();
            if !followed {
                log.refused = Some(end);
            }
            match (&log.identity_lost, log.mismatch) {
                _ if followed && log.head.epoch >= end.epoch => Ok(()),
                (&Some(IdentityLost::UnknownLevel(unknown)), _) => Err(unknown.into()),
                (_, Some(at)) if followed && at.epoch > log.head.epoch => {
                    Err(Error::Mismatch(at.epoch))
                }
                _ => Err(Error::Diverged(end)),
            }
        });
        let mut problem = self.problem.lock();
        match (&*problem, &outcome) {
            (None, Err(error)) => tracing::warn!("{error}"),
            (Some(Error::Empty | Error::Unavailable(_)), Err(error @ Error::OtherCluster))
            | (Some(Error::Unavailable(_)), Err(error @ (Error::Empty | Error::Diverged(_)))) => {
                tracing::warn!("{error}");
            }
            (Some(_), Ok(())) => tracing::info!("the registry answers again"),
            _ => {}
        }
        if !matches!(outcome, Err(Error::Unavailable(_))) {
            self.has_refused_registry.store(outcome.is_err(), SeqCst);
        }
        *problem = outcome.clone().err();
        outcome
    }

    async fn watch(&self) {
        let mut backoff = Backoff::new(FIRST_RETRY, LONGEST_RETRY);
        loop {
            let Log { head, vow, .. } = *self.log.lock();
            let watched =
                async { self.digest(head, self.env.registry.watch(head).await).await.is_ok() };
            // After a failure, a plain read shows at once what is wrong, or that nothing is.
            // Nor need a watch lead as far as the vow.
            let level = (self.problem().is_none() && vow.is_none() && watched.await)
                || self.is_level().await == Some(true);
            if level {
                backoff = Backoff::new(FIRST_RETRY, LONGEST_RETRY);
            } else {
                self.env.runtime.sleep(backoff.next_delay()).await;
            }
        }
    }
}

/// Fails unless a node that knows levels up to `known` may read `snapshot`.
pub fn check_level(snapshot: &Snapshot, known: Level) -> Result<(), IdentityLost> {
    Ok(SnapshotHeader::of(&snapshot.map).map_or(Ok(()), |it| known.covers(it.level()))?)
}

fn decode(snapshot: &Snapshot) -> Result<Map, Undecodable> {
    let mut map = Map::decode(&snapshot.map)?;
    map.leave_trail(snapshot.position.digest);
    Ok(map)
}
