//! How requests reach the ring's thread, and who must wake it.

#[cfg(test)]
use cairn_interleave::Mutex;
#[cfg(not(test))]
use parking_lot::Mutex;

use super::queue::Queue;
use crate::{Io, Priority, Sink};

#[derive(Default)]
pub(super) struct Inbox(Mutex<State>);

#[derive(Default)]
struct State {
    queue: Queue,
    /// The thread will not look at the queue again until something completes.
    asleep: bool,
    closed: bool,
}

impl Inbox {
    /// Adds a request. Returns whether the caller must wake the thread.
    pub fn push(&self, io: Io, sink: &Sink) -> bool {
        let mut state = self.0.lock();
        state.queue.push(io, sink);
        state.queue.ready() > 0 && std::mem::take(&mut state.asleep)
    }

    /// No more requests will come. The caller must wake the thread.
    pub fn close(&self) {
        self.0.lock().closed = true;
    }

    /// The thread takes up to `most` requests, and will then sleep. Returns whether it is closed.
    pub fn take(&self, most: usize, into: &mut Vec<(Io, Sink)>) -> bool {
        let mut state = self.0.lock();
        into.extend(std::iter::from_fn(|| state.queue.pop()).take(most));
        state.asleep = true;
        state.closed
    }

    /// The thread is awake, with these requests finished, and will take more before it sleeps.
    pub fn wake(&self, finished: impl Iterator<Item = Priority>) {
        let mut state = self.0.lock();
        state.asleep = false;
        finished.for_each(|priority| state.queue.finished(priority));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cairn_interleave::{Condvar, explore, thread};

    use super::*;
    use crate::Completion;
    use crate::real::Driver;
    use crate::real::exercise::exercise;

    /// Stands in for the ring. It has two places, and an `eventfd` of a flag and a condition.
    #[derive(Default)]
    struct Shared {
        inbox: Inbox,
        rung: Mutex<bool>,
        doorbell: Condvar,
    }

    struct Ring(Arc<Shared>);

    impl Shared {
        fn ring(&self) {
            *self.rung.lock() = true;
            self.doorbell.notify_one();
        }

        fn run(&self) {
            let mut taken = Vec::new();
            while !self.inbox.take(2, &mut taken) {
                let mut rung = self.rung.lock();
                while !std::mem::take(&mut *rung) && taken.is_empty() {
                    self.doorbell.wait(&mut rung);
                }
                drop(rung);
                self.inbox.wake(taken.iter().map(|(io, _)| io.priority));
                for (Io { id, .. }, sink) in taken.drain(..) {
                    sink(Completion { id, result: Ok(Default::default()) });
                }
            }
        }
    }

    impl Driver for Ring {
        fn submit(&self, io: Io, sink: &Sink) {
            if self.0.inbox.push(io, sink) {
                self.0.ring();
            }
        }
    }

    impl Drop for Ring {
        fn drop(&mut self) {
            self.0.inbox.close();
            self.0.ring();
        }
    }

    #[test]
    fn the_thread_never_sleeps_through_a_request_in_any_interleaving() {
        explore(3_000, || {
            let shared = Arc::<Shared>::default();
            let ring = Ring(shared.clone());
            thread::spawn(move || shared.run());
            exercise(ring);
        });
    }
}
