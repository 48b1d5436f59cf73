//! Explores the interleavings of code in which threads share memory, with [`shuttle`].
//!
//! Such code takes its locks from here under `cfg(test)`. Inside [`explore`] they let a seeded
//! scheduler choose which thread runs next. Elsewhere they are ordinary locks, which shuttle's own
//! are not. So a crate's other unit tests are unaffected, and `cargo test` needs no flags.

mod locks;

use std::cell::Cell;
use std::sync::atomic::Ordering;

use shuttle::scheduler::{PctScheduler, RandomScheduler, Scheduler};
use shuttle::{Config, FailurePersistence, Runner};
pub use shuttle::{future::block_on, thread};

pub use self::locks::{Condvar, Mutex, MutexGuard, RwLock};

/// The most switches at particular moments that a bug may need, and still be sought on purpose.
const DEPTH: usize = 3;

thread_local! {
    /// All the threads of an exploration take turns on the one that began it.
    static EXPLORING: Cell<bool> = const { Cell::new(false) };
}

/// Runs `test` under `schedules` random schedules, and as many that switch threads only seldom.
/// Panics if it panics or deadlocks in any. They are the same schedules each time.
pub fn explore(schedules: usize, test: fn()) {
    fn run(scheduler: impl Scheduler + 'static, test: fn()) {
        let mut config = Config::new();
        (config.stack_size, config.failure_persistence) = (1 << 20, FailurePersistence::None);
        Runner::new(scheduler, config).run(test);
    }
    EXPLORING.set(true);
    run(RandomScheduler::new_from_seed(0, schedules), test);
    run(PctScheduler::new_from_seed(0, DEPTH, schedules), test);
    EXPLORING.set(false);
}

/// Lets another thread run here, if this is an exploration.
pub fn switch() {
    if EXPLORING.get() && !std::thread::panicking() {
        thread::sleep(std::time::Duration::ZERO);
    }
}

/// Starts a named thread that nobody joins.
pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
    match EXPLORING.get() {
        true => thread::Builder::new().name(name.into()).spawn(work).map(drop),
        false => std::thread::Builder::new().name(name.into()).spawn(work).map(drop),
    }
}

/// Like the standard one, but another thread may run before each access.
#[derive(Debug, Default)]
pub struct AtomicU64(std::sync::atomic::AtomicU64);

impl AtomicU64 {
    /// Reads it.
    pub fn load(&self, ordering: Ordering) -> u64 {
        switch();
        self.0.load(ordering)
    }

    /// Writes it.
    pub fn store(&self, value: u64, ordering: Ordering) {
        switch();
        self.0.store(value, ordering);
    }

    /// Adds to it, and gives what it was.
    pub fn fetch_add(&self, value: u64, ordering: Ordering) -> u64 {
        switch();
        self.0.fetch_add(value, ordering)
    }

    /// Subtracts from it, and gives what it was.
    pub fn fetch_sub(&self, value: u64, ordering: Ordering) -> u64 {
        switch();
        self.0.fetch_sub(value, ordering)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    #[should_panic(expected = "deadlock")]
    fn a_wake_up_between_the_check_and_the_wait_is_found() {
        explore(100, || {
            let shared = Arc::new((Mutex::new(false), Condvar::new()));
            let other = shared.clone();
            thread::spawn(move || {
                *other.0.lock() = true;
                other.1.notify_one();
            });
            let is_set = *shared.0.lock();
            if !is_set {
                shared.1.wait(&mut shared.0.lock());
            }
        });
    }
}
