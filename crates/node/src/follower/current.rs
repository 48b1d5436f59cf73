//! A value that is read without a lock, and that tasks can wait on.

use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};
use tokio::sync::Notify;

/// A value that is read without a lock, and whose changes can be waited for.
pub struct Current<T> {
    value: ArcSwap<T>,
    changed: Notify,
}

impl<T> Current<T> {
    /// Begins with `value`.
    pub fn new(value: T) -> Self {
        Self { value: ArcSwap::from_pointee(value), changed: Notify::new() }
    }

    /// The value, to keep.
    pub fn get(&self) -> Arc<T> {
        self.value.load_full()
    }

    /// The value, for a moment. This is cheaper than [`Self::get`].
    pub fn peek(&self) -> Guard<Arc<T>> {
        self.value.load()
    }

    /// Changes the value, and wakes those who wait.
    pub fn replace(&self, value: T) {
        self.value.store(Arc::new(value));
        self.wake();
    }

    /// Has those who wait look again, as something else that they depend on has changed.
    pub fn wake(&self) {
        self.changed.notify_waiters();
    }

    /// The first value from now on, this one included, that is as wanted.
    pub async fn until(&self, mut wanted: impl FnMut(&T) -> bool) -> Arc<T> {
        loop {
            let changed = self.changed.notified();
            let value = self.get();
            if wanted(&value) {
                return value;
            }
            changed.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use cairn_interleave::{block_on, explore, switch, thread};

    use super::*;

    #[test]
    fn no_new_value_goes_unheard_in_any_interleaving() {
        explore(1_000, || {
            let current = Current::new(0);
            let is_last = |value: &u32| {
                switch();
                *value == 2
            };
            thread::scope(|scope| {
                scope.spawn(|| block_on(current.until(is_last)));
                for value in 1..=2 {
                    switch();
                    current.replace(value);
                }
            });
        });
    }
}
