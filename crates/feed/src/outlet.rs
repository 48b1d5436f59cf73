//! One node's way to one target: records are gathered into batches, and each is sent or else spooled.
//!
//! While a target takes them, the feed costs the disks nothing. Once it has failed, batches go
//! straight to the spool, and only one is tried now and then.

use std::sync::Arc;
use std::time::Duration;

use cairn_map::{Epoch, Target};
use cairn_objects::Instant;
use cairn_objects::policy::Backoff;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{Feed, Left, Record, TargetState};

const BATCH_RECORDS: usize = 1000;
/// So many batches are on their way from one node to one target.
const SENDS_AT_ONCE: usize = 32;
/// A first try may take so many times `peer_timeout`.
const PATIENCE: u32 = 5;
const REFUSAL_IS_SHOWN_FOR: Duration = Duration::from_secs(300);

/// Done when a record has been delivered or spooled.
pub type Receipt = Shared<BoxFuture<'static, ()>>;

pub struct Outlet {
    /// The batch that records join.
    open: Option<(Arc<Mutex<Draft>>, Receipt)>,
    failure: Option<Failure>,
    /// Why it last gave a record back, and until when that is shown.
    refusal: Option<(String, Instant)>,
    sends: Arc<Semaphore>,
    delivered: u64,
}

struct Draft {
    records: Vec<Record>,
    /// Of the earliest map under which any was made.
    epoch: Epoch,
    is_closed: bool,
}

struct Failure {
    why: String,
    next_try: Instant,
    backoff: Backoff,
}

impl Default for Outlet {
    fn default() -> Self {
        Self {
            open: None,
            failure: None,
            refusal: None,
            sends: Semaphore::new(SENDS_AT_ONCE).into(),
            delivered: 0,
        }
    }
}

impl Outlet {
    pub fn describe(&self, state: &mut TargetState, now: Instant) {
        state.delivered = self.delivered;
        let refusal = self.refusal.as_ref().filter(|it| now < it.1).map(|it| &it.0);
        state.failure = self.failure.as_ref().map(|it| &it.why).or(refusal).cloned();
    }
}

impl Feed {
    /// Takes a record that was made under the map of `epoch`.
    pub(crate) fn submit(self: &Arc<Self>, target: &str, epoch: Epoch, record: Record) -> Receipt {
        self.outlet(target, |outlet| {
            if let Some((draft, receipt)) = &outlet.open
                && let mut draft = draft.lock()
                && !draft.is_closed
                && draft.records.len() < BATCH_RECORDS
            {
                draft.records.push(record);
                draft.epoch = draft.epoch.min(epoch);
                return receipt.clone();
            }
            let draft =
                Arc::new(Mutex::new(Draft { records: vec![record], epoch, is_closed: false }));
            let (done, receipt) = oneshot::channel();
            self.node().spawn(self.clone().carry(target.into(), draft.clone(), done));
            let receipt = async {
                // Only the end of the process drops the task.
                if receipt.await.is_err() {
                    std::future::pending::<()>().await;
                }
            };
            outlet.open.insert((draft, receipt.boxed().shared())).1.clone()
        })
    }

    async fn carry(
        self: Arc<Self>,
        target: String,
        draft: Arc<Mutex<Draft>>,
        done: oneshot::Sender<()>,
    ) {
        let (target, upkeep) = (&target, &self.upkeep);
        // Other nodes may have emptied the spool since this one last tried.
        let is_over = |it: &Failure| self.node().now() > it.next_try + upkeep.max_backoff * 2;
        let is_well = || self.outlet(target, |it| it.failure.as_ref().is_none_or(is_over));
        // The spool is the cheaper, the fewer objects it has.
        self.sleep(if is_well() { upkeep.retry_after } else { upkeep.max_backoff }).await;
        let (mut records, epoch) = {
            let mut draft = draft.lock();
            draft.is_closed = true;
            (std::mem::take(&mut draft.records), draft.epoch)
        };
        let (mut may_send, mut backoff) = (is_well(), upkeep.backoff());
        let spooled = loop {
            if self.is_unwanted(target, epoch)
                || (may_send && self.send_promptly(target, &mut records).await)
            {
                break None;
            }
            match self.put_in_spool(target, epoch, &records).await {
                Ok(spooled) => break Some(spooled),
                Err(error) => tracing::debug!(path = "feed-cannot-spool", "{target}: {error}"),
            }
            self.sleep(backoff.next_delay()).await;
            may_send = self.take_turn(target);
        };
        done.send(()).ok();
        // Or a node whose disks get none of the spool would never find the target well again.
        if let Some((home, name)) = spooled
            && self.outlet(target, |it| it.failure.is_some())
            && self.take_turn(target)
            && self.send(target, &mut records, None).await
        {
            self.coordinator.delete(&home, &name).await.ok();
        }
    }

    /// Whether an operator has removed `target` since the map of `epoch`.
    pub(crate) fn is_unwanted(&self, target: &str, epoch: Epoch) -> bool {
        matches!(self.node().peek_map().target(target), Target::Removed(at) if epoch < at)
    }

    /// Whether `target` may be tried now.
    pub(crate) fn take_turn(&self, target: &str) -> bool {
        let now = self.node().now();
        self.outlet(target, |outlet| match &mut outlet.failure {
            Some(failure) if now < failure.next_try => false,
            Some(failure) => {
                failure.next_try = now + failure.backoff.next_delay();
                true
            }
            None => true,
        })
    }

    async fn send_promptly(&self, target: &str, records: &mut Vec<Record>) -> bool {
        let patience = self.upkeep.peer_timeout * PATIENCE;
        let send = self.send(target, records, Some(patience));
        self.node().env.runtime.within(patience, send).await.unwrap_or_else(|| {
            self.note_outcome(target, Err(format!("no answer within {patience:?}")));
            false
        })
    }

    /// Whether `target` has taken them all. Only those stay in `records` that it may lack.
    pub(crate) async fn send(
        &self,
        target: &str,
        records: &mut Vec<Record>,
        patience: Option<Duration>,
    ) -> bool {
        let sends = self.outlet(target, |it| it.sends.clone());
        let _turn = sends.acquire().await;
        let address = match self.node().peek_map().target(target) {
            Target::At(address) => Some(address.to_owned()),
            Target::Lost | Target::Removed(_) => None,
        };
        let outcome = match (address, self.courier.get()) {
            (Some(address), Some(courier)) => {
                courier.deliver(target, &address, records, patience).await
            }
            (Some(_), None) => Err("this node is starting".into()),
            (None, _) => Err("it has no address; run `cairn admin add-target` again".into()),
        };
        let taken = outcome.map(|Left { records: left, why }| {
            (std::mem::replace(records, left).len().saturating_sub(records.len()), why)
        });
        self.note_outcome(target, taken);
        records.is_empty()
    }

    fn note_outcome(&self, target: &str, taken: Result<(usize, Option<String>), String>) {
        let now = self.node().now();
        self.outlet(target, |outlet| match (taken, &mut outlet.failure) {
            (Ok((count, why)), failure) => {
                failure.take().inspect(|_| tracing::info!("the target {target} works again"));
                outlet.delivered += count as u64;
                if let Some(why) = why {
                    outlet.refusal = Some((why, now + REFUSAL_IS_SHOWN_FOR));
                }
            }
            (Err(why), Some(it)) => (it.why, it.next_try) = (why, it.next_try.max(now)),
            (Err(why), None) => {
                tracing::warn!(path = "feed-target-failed", "the target {target}: {why}");
                let mut backoff = self.upkeep.backoff();
                let next_try = now + backoff.next_delay();
                outlet.failure = Some(Failure { why, next_try, backoff });
            }
        });
    }

    fn outlet<T>(&self, target: &str, work: impl FnOnce(&mut Outlet) -> T) -> T {
        work(self.outlets.lock().entry(target.into()).or_default())
    }
}
