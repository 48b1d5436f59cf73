//! A value that tasks can wait on.

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Like tokio's `watch`, but waking in a fixed order, which replaying a seed depends on.
#[derive(Default)]
pub(super) struct Latch<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T> Latch<T> {
    pub fn read<R>(&self, read: impl FnOnce(&T) -> R) -> R {
        read(&self.value.lock())
    }

    pub fn update<R>(&self, update: impl FnOnce(&mut T) -> R) -> R {
        let result = update(&mut self.value.lock());
        self.changed.notify_waiters();
        result
    }

    pub async fn until(&self, wanted: impl Fn(&T) -> bool) {
        loop {
            let changed = self.changed.notified();
            if self.read(&wanted) {
                return;
            }
            changed.await;
        }
    }
}
