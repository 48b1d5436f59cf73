//! How far each of a node's disks has flushed, kept durably apart from the disks.
//!
//! A disk that has lost its last flush, to rot or a roll-back, looks exactly like one whose power
//! failed a moment sooner. Only a note that is kept elsewhere tells them apart, so a write is not
//! acknowledged or shown until its flush is noted. The note must follow the flush: one that was
//! saved alongside would have every disk that was busy in a power cut taken for an old one.
//!
//! Saves are group commits. One runs at a time, and serves all the node's disks.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_map::DiskId;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{Archive, Runtime};

type Counts = BTreeMap<DiskId, u64>;
type Outcome = Result<(), String>;

/// Keeps in the archive how often each of the node's disks has flushed.
pub struct FlushNotes {
    archive: Arc<dyn Archive>,
    runtime: Arc<dyn Runtime>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    saved: Counts,
    running: Option<Save>,
    /// Its counts are kept from one save to the next.
    next: Save,
}

#[derive(Default)]
struct Save {
    counts: Counts,
    waiters: Vec<oneshot::Sender<Outcome>>,
}

impl FlushNotes {
    /// With no count yet.
    pub fn new(archive: Arc<dyn Archive>, runtime: Arc<dyn Runtime>) -> Arc<Self> {
        Arc::new(Self { archive, runtime, state: Mutex::default() })
    }

    /// Goes on from the `counts` of the node's last run.
    pub fn recall(&self, counts: Counts) {
        let mut state = self.state.lock();
        (state.saved, state.next.counts) = (counts.clone(), counts);
    }

    /// The count that `disk` can never be found below without that being noticed.
    pub fn saved(&self, disk: DiskId) -> u64 {
        self.state.lock().saved.get(&disk).copied().unwrap_or(0)
    }

    /// Done when `flush_count` or a higher one is saved.
    pub async fn raise(self: &Arc<Self>, disk: DiskId, flush_count: u64) -> Outcome {
        let has_it = |counts: &Counts| counts.get(&disk) >= Some(&flush_count);
        let outcome = {
            let mut state = self.state.lock();
            if has_it(&state.saved) {
                return Ok(());
            }
            match state.running.as_mut().filter(|save| has_it(&save.counts)) {
                Some(save) => save.join(),
                None => {
                    let count = state.next.counts.entry(disk).or_default();
                    *count = flush_count.max(*count);
                    self.join_next(&mut state)
                }
            }
        };
        outcome.await.unwrap_or_else(stopped)
    }

    /// Saves a count that may be lower, for a disk whose roll-back is on record.
    pub async fn reset(self: &Arc<Self>, disk: DiskId, flush_count: u64) -> Outcome {
        let outcome = {
            let mut state = self.state.lock();
            state.next.counts.insert(disk, flush_count);
            self.join_next(&mut state)
        };
        outcome.await.unwrap_or_else(stopped)
    }

    /// Saves the counts as they are.
    pub async fn save_again(self: &Arc<Self>) -> Outcome {
        let outcome = self.join_next(&mut self.state.lock());
        outcome.await.unwrap_or_else(stopped)
    }

    /// Leaves the disks that are not `wanted` out of later saves.
    pub fn retain(&self, wanted: impl Fn(DiskId) -> bool) {
        self.state.lock().next.counts.retain(|&disk, _| wanted(disk));
    }

    fn join_next(self: &Arc<Self>, state: &mut State) -> oneshot::Receiver<Outcome> {
        if state.running.is_none() && state.next.waiters.is_empty() {
            // In a task of its own, since whoever asks first may give up.
            self.runtime.spawn(Box::pin(self.clone().save_while_awaited()));
        }
        state.next.join()
    }

    async fn save_while_awaited(self: Arc<Self>) {
        let mut counts = self.state.lock().begin_next();
        while let Some(saving) = counts {
            let outcome = self.archive.save_flush_counts(Vec::from_iter(saving)).await;
            let mut state = self.state.lock();
            let Save { counts: saved, waiters } = state.running.take().expect("this task began it");
            if outcome.is_ok() {
                state.saved = saved;
            }
            counts = state.begin_next();
            drop(state);
            waiters.into_iter().for_each(|waiter| drop(waiter.send(outcome.clone())));
        }
    }
}

impl State {
    /// What to save now, if anybody waits.
    fn begin_next(&mut self) -> Option<Counts> {
        assert!(self.running.is_none(), "an older save could land after this one");
        let waiters = std::mem::take(&mut self.next.waiters);
        self.running =
            (!waiters.is_empty()).then(|| Save { counts: self.next.counts.clone(), waiters });
        self.running.as_ref().map(|save| save.counts.clone())
    }
}

impl Save {
    fn join(&mut self) -> oneshot::Receiver<Outcome> {
        let (waiter, outcome) = oneshot::channel();
        self.waiters.push(waiter);
        outcome
    }
}

fn stopped<E>(_: E) -> Outcome {
    Err("the node is stopping".into())
}
