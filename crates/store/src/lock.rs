//! A lock for steps that mostly take microseconds.

#[cfg(test)]
use cairn_interleave::{Mutex, MutexGuard};
#[cfg(not(test))]
use parking_lot::{Mutex, MutexGuard};

/// About as long as it takes to put a thread to sleep and wake it again. An exploration of
/// interleavings would learn nothing from the second try.
const SPINS: u32 = if cfg!(test) { 1 } else { 2000 };

/// Spins before it sleeps. A thread that sleeps comes back late, and holds up all its other work
/// meanwhile, such as a connection that carries calls for every disk of the node.
pub struct Lock<T>(Mutex<T>);

impl<T> Lock<T> {
    pub fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        for _ in 0..SPINS {
            if let Some(guard) = self.0.try_lock() {
                return guard;
            }
            std::hint::spin_loop();
        }
        self.0.lock()
    }
}
