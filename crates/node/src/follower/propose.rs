//! Proposing changes. All that wait at one time share one delta, so a node with twelve disks
//! troubles the registry no more than a node with one.
//!
//! Clients' changes have a queue of their own, which races the other as another node would. So no
//! change of an operator's or a disk's ever waits behind one of theirs.

use std::collections::VecDeque;
use std::sync::Arc;

use cairn_map::registry::{self, Entry, Error};
use cairn_map::{Change, Map, Refusal};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::{FIRST_RETRY, Follower, LONGEST_RETRY};
use crate::Sender;
use crate::message::Verdicts;
use crate::policy::Backoff;

/// A batch of this size takes in nothing more. It then stays the same from try to try, so that the
/// registry need not be sent all of it again.
const FULL_BATCH_BYTES: usize = 16 * 1024;

/// Why a change was not made, or may not have been.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// It does not apply to the newest map, which this node now has.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// It may have been made, and may yet be.
    #[error(transparent)]
    Registry(#[from] Error),
    /// It was made, but a registry that is rebuilt now might lack it.
    #[error(
        "the change is made, but until most nodes answer, those may go on without it, and it would \
         not outlast a loss of the registry; start them, and run it again"
    )]
    Unratified,
}

/// What must be true of the very map to which some changes are made.
type Condition = Box<dyn Fn(&Map) -> Result<(), Refusal> + Send + Sync>;

struct Proposal {
    changes: Vec<Change>,
    /// If there is one, the changes stand or fall together.
    condition: Option<Condition>,
    /// The client whose changes these are.
    sender: Option<Sender>,
    answer: oneshot::Sender<Result<Verdicts, Error>>,
}

impl Proposal {
    fn amend(&self, next: &mut Map) -> Verdicts {
        // The swap succeeds only on this map, so it replaces nothing that follows a later hang-up.
        if self.sender.as_ref().is_some_and(Sender::has_left) {
            return vec![Err(Refusal::Overtaken); self.changes.len()];
        }
        let amend = |map: &mut Map| self.changes.iter().map(|it| map.amend(it)).collect();
        let Some(condition) = &self.condition else { return amend(next) };
        let mut trial = next.clone();
        let verdicts: Verdicts = amend(&mut trial);
        if let Err(refusal) = condition(next).and_then(|()| all_are_so(&verdicts)) {
            return vec![Err(refusal); verdicts.len()];
        }
        *next = trial;
        verdicts
    }
}

fn all_are_so(verdicts: &Verdicts) -> Result<(), Refusal> {
    verdicts
        .iter()
        .filter(|&verdict| *verdict != Err(Refusal::AlreadySo))
        .try_for_each(Clone::clone)
}

/// The changes that wait to be proposed.
#[derive(Default)]
pub struct Queues {
    own: Queue,
    clients: Queue,
}

#[derive(Default)]
struct Queue {
    waiting: Mutex<VecDeque<Proposal>>,
    arrived: Notify,
}

impl Queue {
    /// Adds proposals to a `batch` that is not full, until it has `most_bytes`.
    fn fill(&self, batch: &mut Vec<Proposal>, most_bytes: usize) {
        let is_awaited = |proposal: &Proposal| !proposal.answer.is_closed();
        let size_bytes = |proposal: &Proposal| Change::encode(&proposal.changes).len();
        batch.retain(is_awaited);
        let mut bytes: usize = batch.iter().map(size_bytes).sum();
        if bytes >= FULL_BATCH_BYTES {
            return;
        }
        let mut waiting = self.waiting.lock();
        waiting.retain(is_awaited);
        while bytes < most_bytes
            && let Some(proposal) = waiting.pop_front()
        {
            bytes += size_bytes(&proposal);
            batch.push(proposal);
        }
    }
}

impl Follower {
    /// Makes `change`, and gives a map that has it.
    pub async fn propose(&self, change: Change) -> Result<Arc<Map>, ProposeError> {
        self.propose_each(vec![change]).await?.into_iter().try_for_each(|verdict| verdict)?;
        Ok(self.map())
    }

    /// Makes those of `changes` that apply, in order and in one epoch, and says which they were.
    pub async fn propose_each(&self, changes: Vec<Change>) -> Result<Verdicts, Error> {
        self.enqueue(changes, None).await
    }

    /// Makes all of `changes` that are not already so, to a map that meets `condition`; or none.
    pub async fn propose_together(
        &self,
        changes: Vec<Change>,
        condition: impl Fn(&Map) -> Result<(), Refusal> + Send + Sync + 'static,
    ) -> Result<Result<(), Refusal>, Error> {
        assert!(!changes.iter().any(Change::keeps), "a condition cannot be relayed");
        Ok(all_are_so(&self.enqueue(changes, Some(Box::new(condition))).await?))
    }

    /// Has the registry go past this node's map, so that no delayed swap of that map can still win.
    pub async fn fence_swaps(&self) -> Result<(), Error> {
        let map = self.map();
        let Some(node) = map.nodes().next().map(|it| it.id) else { return Ok(()) };
        // Together these change nothing, and every release knows them.
        let was = map.maintenance_until_ms(node);
        let start = |until_ms| Change::StartMaintenance { node, until_ms };
        let mut changes = vec![start(0), Change::EndMaintenance { node, until_ms: 0 }];
        changes.extend(was.map(start));
        let is_unchanged = move |map: &Map| {
            (map.maintenance_until_ms(node) == was).then_some(()).ok_or(Refusal::Overtaken)
        };
        // Only a later map refuses them, which does as well.
        self.propose_together(changes, is_unchanged).await.map(drop)
    }

    /// Has the map [leap](Map::leap_at), in a delta of its own.
    pub async fn leap(&self, wall_ms: u64) -> Result<(), Error> {
        loop {
            let (head, map) = self.head();
            let delta = registry::leap(map.leap_at(wall_ms));
            match self.env.registry.append(head, delta.clone()).await {
                Ok(position) => {
                    tracing::info!(path = "leap", "the map has leapt to {}", position.epoch);
                    self.absorb(vec![Entry { position, delta }]);
                    return Ok(());
                }
                Err(Error::Conflict | Error::Diverged(_)) => self.refresh().await.map(drop)?,
                Err(error) => return Err(error),
            }
        }
    }

    async fn enqueue(
        &self,
        changes: Vec<Change>,
        condition: Option<Condition>,
    ) -> Result<Verdicts, Error> {
        if changes.is_empty() {
            return Ok(Vec::new());
        }
        let (answer, answered) = oneshot::channel();
        let Queues { own, clients } = &self.proposals;
        let queue = if changes.iter().all(Change::is_a_clients) { clients } else { own };
        let is_asked_for = |it: &Change| {
            it.is_a_clients() || it.sets_a_privilege() || matches!(it, Change::SetDraining { .. })
        };
        let sender = Sender::current().filter(|_| changes.iter().all(is_asked_for));
        queue.waiting.lock().push_back(Proposal { changes, condition, sender, answer });
        queue.arrived.notify_one();
        answered.await.unwrap_or_else(|_| Err(Error::Unavailable("the node is stopping".into())))
    }

    pub(super) async fn carry_proposals(&self) {
        let Queues { own, clients } = &self.proposals;
        futures::join!(self.carry(own, usize::MAX), self.carry(clients, FULL_BATCH_BYTES));
    }

    async fn carry(&self, queue: &Queue, most_bytes: usize) {
        loop {
            if queue.waiting.lock().is_empty() {
                queue.arrived.notified().await;
            }
            let mut batch = Vec::new();
            let outcome = self.append(queue, most_bytes, &mut batch).await;
            let mut verdicts = outcome.map(Vec::into_iter);
            for Proposal { changes, answer, .. } in batch {
                let own = verdicts.as_mut().map(|all| all.take(changes.len()).collect());
                answer.send(own.map_err(|error| error.clone())).ok();
            }
        }
    }

    /// Compares and swaps until it wins, taking what else arrives meanwhile into `batch`.
    async fn append(
        &self,
        queue: &Queue,
        most_bytes: usize,
        batch: &mut Vec<Proposal>,
    ) -> Result<Verdicts, Error> {
        let mut backoff = Backoff::new(FIRST_RETRY / 8, LONGEST_RETRY);
        let mut losses = 0;
        loop {
            queue.fill(batch, most_bytes);
            let (head, map, checksum) = {
                let log = self.log.lock();
                (log.head, self.map(), log.checksum)
            };
            let changes = || batch.iter().flat_map(|proposal| &proposal.changes);
            let mut next = map.successor();
            let verdicts: Verdicts = batch.iter().flat_map(|it| it.amend(&mut next)).collect();
            let made = changes().zip(&verdicts).filter(|(_, verdict)| verdict.is_ok());
            let made: Vec<Change> = made.map(|(change, _)| change.clone()).collect();
            // A disk may know of a level that a restored registry lacks, and this node too.
            if let Err(unknown) = self.max_level.covers(next.level()) {
                self.give_up_identity(unknown.into());
                return Err(unknown.into());
            }

            if made.is_empty() {
                // A refusal holds only if the map that gave it was the newest.
                if batch.is_empty() || self.refresh().await?.epoch() == map.epoch() {
                    return Ok(verdicts);
                }
                continue;
            }
            if let Some(outcome) = self.relay((head, &map), changes()).await {
                return outcome;
            }
            // The controller was waited for in vain. A swap that cannot win would pass for contention,
            // and send this node back to that controller.
            if self.head().0 != head {
                continue;
            }
            let delta = map.delta(checksum, &made).expect("a refused change has no effect");
            match self.env.registry.append(head, delta.clone()).await {
                Ok(position) => {
                    tracing::debug!(path = "delta", "made {}: {made:?}", position.epoch);
                    self.absorb(vec![Entry { position, delta }]);
                    return Ok(verdicts);
                }
                Err(Error::Conflict | Error::Diverged(_)) => {
                    tracing::debug!(path = "conflict");
                    losses += 1;
                    self.note_losses(losses);
                    // The controller speaks for many, and yields to none.
                    let longest_delay =
                        if self.is_controller() { FIRST_RETRY / 8 } else { backoff.next_delay() };
                    let share = (self.env.runtime.random() % 1024) as u32;
                    self.env.runtime.sleep(longest_delay * share / 1024).await;
                    self.refresh().await?;
                }
                Err(error) => return Err(error),
            }
        }
    }
}
