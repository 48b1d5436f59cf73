//! A lock at which work can be left for whoever holds it.
//!
//! Most steps of a store take microseconds, but sealing a batch or writing the index takes
//! hundreds, and the holder may lose its processor meanwhile. A thread that waited would hold up
//! all its other work, such as a connection that carries calls for every disk of the node.

use parking_lot::{Mutex, MutexGuard};

/// About as long as a usual step.
const BRIEF_SPINS: u32 = 100;
/// About as long as it takes to put a thread to sleep and wake it again.
const PATIENT_SPINS: u32 = 2000;

/// Whoever gets the state must first do what [`Self::take_left`] gives, and after letting go of it
/// must call [`Self::lock_if_needed`]. Then nothing left is overtaken, or forgotten.
pub struct Desk<T, Work> {
    state: Mutex<T>,
    left: Mutex<Vec<Work>>,
}

impl<T, Work> Desk<T, Work> {
    pub fn new(state: T) -> Self {
        Self { state: Mutex::new(state), left: Mutex::default() }
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.spin(PATIENT_SPINS).unwrap_or_else(|| self.state.lock())
    }

    pub fn lock_if_soon(&self) -> Option<MutexGuard<'_, T>> {
        self.spin(BRIEF_SPINS)
    }

    /// The holder may have gone just before, so this too is followed by [`Self::lock_if_needed`].
    pub fn leave(&self, work: Work) {
        self.left.lock().push(work);
    }

    pub fn take_left(&self) -> Vec<Work> {
        std::mem::take(&mut self.left.lock())
    }

    /// The state, if work is left and there is nobody else to do it.
    pub fn lock_if_needed(&self) -> Option<MutexGuard<'_, T>> {
        let is_needed = !self.left.lock().is_empty();
        is_needed.then(|| self.state.try_lock())?
    }

    fn spin(&self, spins: u32) -> Option<MutexGuard<'_, T>> {
        (0..spins).find_map(|_| {
            let guard = self.state.try_lock();
            if guard.is_none() {
                std::hint::spin_loop();
            }
            guard
        })
    }
}
