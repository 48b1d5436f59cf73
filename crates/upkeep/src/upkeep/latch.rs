//! A value that tasks can wait on.

#[cfg(test)]
use cairn_interleave::Mutex;
#[cfg(not(test))]
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Like tokio's `watch`, but waking in a fixed order, which replaying a seed depends on.
#[derive(Default)]
pub struct Latch<T> {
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

#[cfg(test)]
mod tests {
    use cairn_interleave::{block_on, explore, thread};

    use super::*;

    #[test]
    fn no_update_goes_unheard_in_any_interleaving() {
        explore(1_000, || {
            let latch = &Latch::<u32>::default();
            thread::scope(|scope| {
                for least in 1..=2 {
                    scope.spawn(move || block_on(latch.until(|count| *count >= least)));
                    scope.spawn(|| latch.update(|count| *count += 1));
                }
            });
        });
    }
}
