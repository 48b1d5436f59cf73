//! Running background work in the processor time that clients leave.
//!
//! A task that yields is back as soon as the others have had one turn each. A client's request
//! needs a dozen turns, so a few tasks that always have work would take most of a busy node.

use std::future::poll_fn;
use std::pin::pin;
use std::task::ready;

use futures::future::BoxFuture;

use crate::Runtime;

impl dyn Runtime {
    /// Runs `work`, with [a rest](Runtime::pause_after) after each stretch of computing. It must
    /// not hold anything across an `await` that clients wait for.
    pub async fn in_background<T>(&self, work: impl Future<Output = T>) -> T {
        let (mut work, mut rest) = (pin!(work), None::<BoxFuture<()>>);
        poll_fn(|context| {
            if let Some(rest) = &mut rest {
                ready!(rest.as_mut().poll(context));
            }
            let began = self.now();
            let outcome = work.as_mut().poll(context);
            // Only `work` wakes the task, so a rest that passes while it waits costs nothing.
            rest = self.pause_after(self.now() - began).map(|duration| self.sleep(duration));
            outcome
        })
        .await
    }
}
