//! Work that is too costly to do for each request, such as asking every node.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Either, select};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::Runtime;
use crate::policy::RateLimiter;

/// So many runs may follow each other at once. One request may need several.
const BURST: u32 = 8;

/// Runs one piece of work for all who ask at about the same time, at a bounded rate.
///
/// A caller gets the outcome of a run that began after it asked, so no outcome is ever stale. Runs
/// have a task of their own: a caller that gives up neither ends one nor begins one.
pub struct SingleFlight<T>(Arc<Shared<T>>);

struct Shared<T> {
    runtime: Arc<dyn Runtime>,
    limiter: RateLimiter,
    /// The callers that wait for the next run. `None` while there is no task.
    waiting: Mutex<Option<Vec<oneshot::Sender<T>>>>,
}

impl<T: Clone + Send + 'static> SingleFlight<T> {
    /// With no work under way.
    pub fn new(runtime: Arc<dyn Runtime>) -> Self {
        let (limiter, waiting) = Default::default();
        Self(Arc::new(Shared { runtime, limiter, waiting }))
    }

    /// The outcome of `work`, which runs once in each `period` at most, or `None` if the node is
    /// stopping. All callers must give the same work, and it must end by itself.
    pub async fn run(
        &self,
        period: Duration,
        work: impl Fn() -> BoxFuture<'static, T> + Send + 'static,
    ) -> Option<T> {
        let (tell, outcome) = oneshot::channel();
        let has_task = {
            let mut waiting = self.0.waiting.lock();
            let has_task = waiting.is_some();
            waiting.get_or_insert_default().push(tell);
            has_task
        };
        if !has_task {
            self.0.runtime.spawn(Box::pin(self.0.clone().serve(period, work)));
        }
        outcome.await.ok()
    }
}

impl<T: Clone + Send + 'static> Shared<T> {
    async fn serve(self: Arc<Self>, period: Duration, work: impl Fn() -> BoxFuture<'static, T>) {
        while self.waiting.lock().take_if(|it| it.iter().all(|it| it.is_closed())).is_none() {
            if let Some(delay) = self.limiter.delay(period, period * BURST, self.runtime.now()) {
                self.runtime.sleep(delay).await;
            }
            let mut callers = self.waiting.lock().replace(Vec::new()).unwrap_or_default();
            let mut run = work();
            let outcome = match select(&mut run, pin!(until_gone(&mut callers))).await {
                Either::Left((outcome, _)) => Some(outcome),
                Either::Right(_) => None,
            };
            match outcome {
                Some(outcome) => callers.into_iter().for_each(|it| drop(it.send(outcome.clone()))),
                // It may hang on a lost message, so the next does not wait for it. But it goes on, or
                // impatient clients could keep every run from having its effect.
                None => self.runtime.spawn(Box::pin(async { drop(run.await) })),
            }
        }
    }
}

async fn until_gone<T>(callers: &mut [oneshot::Sender<T>]) {
    for caller in callers {
        caller.closed().await;
    }
}
