//! Makes checking a request against the map, and handing it to the store, one step.

#[cfg(test)]
use cairn_interleave::RwLock;
#[cfg(not(test))]
use parking_lot::RwLock;

pub(super) struct Fence(RwLock<()>);

impl Fence {
    pub fn new() -> Self {
        Self(RwLock::new(()))
    }

    /// To be held from the check until the store has the request. Many may hold it at once.
    #[must_use]
    pub fn enter(&self) -> impl Sized {
        self.0.read()
    }

    /// Returns once whoever may have seen an earlier map than the present one has submitted.
    pub fn wait_for_admitted(&self) {
        drop(self.0.write());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::SeqCst;

    use cairn_interleave::{AtomicU64, explore, thread};

    use super::*;

    #[test]
    fn nothing_of_an_old_epoch_is_submitted_after_the_wait_in_any_interleaving() {
        explore(1_000, || {
            let (fence, epoch, submitted) =
                (Fence::new(), AtomicU64::default(), AtomicU64::default());
            let write = || {
                let _fence = fence.enter();
                if epoch.load(SeqCst) == 0 {
                    submitted.fetch_add(1, SeqCst);
                }
            };
            let drained = thread::scope(|scope| {
                (0..2).for_each(|_| drop(scope.spawn(write)));
                epoch.store(1, SeqCst);
                fence.wait_for_admitted();
                submitted.load(SeqCst)
            });
            assert_eq!(submitted.load(SeqCst), drained);
        });
    }
}
