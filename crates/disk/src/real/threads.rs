//! Drives a disk with blocking calls, on a pool of threads that grows with the load.

use std::sync::Arc;

use bytes::Bytes;
#[cfg(test)]
use cairn_interleave::{Condvar, Mutex, MutexGuard, spawn};
#[cfg(not(test))]
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::Driver;
use super::queue::Queue;
use crate::{Command, Completion, Io, IoError, Sink};

const MAX_THREADS: usize = 32;

type Execute = dyn Fn(&Command) -> Result<Bytes, IoError> + Send + Sync;

pub(super) struct Threads(Arc<Pool>);

struct Pool {
    execute: Box<Execute>,
    state: Mutex<State>,
    work: Condvar,
}

#[derive(Default)]
struct State {
    queue: Queue,
    threads: usize,
    /// Those that are in a call to the kernel.
    busy_threads: usize,
    /// Those that are in a sink, and will look at the queue next.
    returning_threads: usize,
    closed: bool,
}

impl Threads {
    pub fn start(
        execute: impl Fn(&Command) -> Result<Bytes, IoError> + Send + Sync + 'static,
    ) -> std::io::Result<Self> {
        let pool =
            Pool { execute: Box::new(execute), state: Mutex::default(), work: Condvar::new() };
        let pool = Arc::new(pool);
        pool.grow(&mut pool.state.lock())?;
        Ok(Self(pool))
    }
}

impl Driver for Threads {
    fn submit(&self, io: Io, sink: &Sink) {
        let mut state = self.0.state.lock();
        state.queue.push(io, sink);
        // A sink's usual answer to a write is a flush, and to a flush the next write.
        if state.queue.ready() <= state.returning_threads {
            return;
        }
        let wanted = MAX_THREADS.min(state.busy_threads + state.queue.ready());
        if state.threads < wanted
            && let Err(error) = self.0.grow(&mut state)
        {
            tracing::debug!(%error, "no further disk thread; the others will do the work");
        }
        drop(state);
        self.0.work.notify_one();
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.state.lock().closed = true;
        self.0.work.notify_all();
    }
}

impl Pool {
    fn grow(self: &Arc<Self>, state: &mut State) -> std::io::Result<()> {
        let pool = self.clone();
        spawn("disk-io", move || pool.serve())?;
        state.threads += 1;
        Ok(())
    }

    fn serve(&self) {
        let mut state = self.state.lock();
        loop {
            if let Some((Io { id, command, priority, .. }, sink)) = state.queue.pop() {
                state.busy_threads += 1;
                let result = MutexGuard::unlocked(&mut state, move || (self.execute)(&command));
                state.busy_threads -= 1;
                state.queue.finished(priority);
                state.returning_threads += 1;
                // The sink is also dropped unlocked: it may own the last handle to this pool.
                MutexGuard::unlocked(&mut state, move || sink(Completion { id, result }));
                state.returning_threads -= 1;
            } else if state.closed {
                return;
            } else {
                self.work.wait(&mut state);
            }
        }
    }
}

#[cfg(not(test))]
fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
    std::thread::Builder::new().name(name.into()).spawn(work).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::real::exercise::exercise;

    #[test]
    fn every_request_completes_once_and_every_thread_ends_in_any_interleaving() {
        cairn_interleave::explore(3_000, || {
            exercise(Threads::start(|_| Ok(Bytes::new())).unwrap())
        });
    }
}
