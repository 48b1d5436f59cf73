//! The part of `parking_lot` that Cairn uses. In an exploration each lock has one of shuttle's in
//! front of it, so that threads wait where the scheduler can see them.

use std::ops::{Deref, DerefMut};

use crate::{EXPLORING, switch};

const POISONED: &str = "a panic ends the exploration";

/// Like [`parking_lot::Mutex`].
#[derive(Debug)]
pub struct Mutex<T> {
    value: parking_lot::Mutex<T>,
    gate: Option<Box<shuttle::sync::Mutex<()>>>,
}

/// Like [`parking_lot::MutexGuard`]. Another thread may run as soon as it is dropped.
pub struct MutexGuard<'a, T> {
    mutex: &'a Mutex<T>,
    value: Option<parking_lot::MutexGuard<'a, T>>,
    gate: Option<shuttle::sync::MutexGuard<'a, ()>>,
}

impl<T> Mutex<T> {
    /// An unlocked one.
    pub fn new(value: T) -> Self {
        Self { value: value.into(), gate: EXPLORING.get().then(Default::default) }
    }

    /// Waits for it.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        let gate = self.gate.as_ref().map(|gate| gate.lock().expect(POISONED));
        MutexGuard { mutex: self, value: Some(self.value.lock()), gate }
    }

    /// Takes it if it is free.
    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        let gate = self.gate.as_ref().map(|gate| gate.try_lock()).transpose().ok()?;
        Some(MutexGuard { mutex: self, value: Some(self.value.try_lock()?), gate })
    }
}

impl<T: Default> Default for Mutex<T> {
    fn default() -> Self {
        Self::new(T::default())
    }
}

impl<T> MutexGuard<'_, T> {
    /// Lets go of the lock for as long as `work` runs.
    pub fn unlocked<R>(guard: &mut Self, work: impl FnOnce() -> R) -> R {
        guard.unlock();
        let result = work();
        *guard = guard.mutex.lock();
        result
    }

    fn unlock(&mut self) {
        self.value = None;
        if self.gate.take().is_some() {
            switch();
        }
    }
}

impl<T> Drop for MutexGuard<'_, T> {
    fn drop(&mut self) {
        self.unlock();
    }
}

impl<T> Deref for MutexGuard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.value.as_ref().expect("it is locked")
    }
}

impl<T> DerefMut for MutexGuard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        self.value.as_mut().expect("it is locked")
    }
}

/// Like [`parking_lot::Condvar`].
#[derive(Default)]
pub struct Condvar {
    plain: parking_lot::Condvar,
    explored: shuttle::sync::Condvar,
}

impl Condvar {
    /// One that nobody waits on.
    pub fn new() -> Self {
        Self::default()
    }

    /// Lets go of the lock until it is notified.
    pub fn wait<T>(&self, guard: &mut MutexGuard<'_, T>) {
        let Some(gate) = guard.gate.take() else {
            return self.plain.wait(guard.value.as_mut().expect("it is locked"));
        };
        guard.value = None;
        guard.gate = Some(self.explored.wait(gate).expect(POISONED));
        guard.value = Some(guard.mutex.value.lock());
    }

    /// Wakes one thread, if any waits.
    pub fn notify_one(&self) {
        if EXPLORING.get() { self.explored.notify_one() } else { _ = self.plain.notify_one() }
    }

    /// Wakes all that wait.
    pub fn notify_all(&self) {
        if EXPLORING.get() { self.explored.notify_all() } else { _ = self.plain.notify_all() }
    }
}

/// Like a [`parking_lot::RwLock`] that guards no value.
#[derive(Debug)]
pub struct RwLock<T> {
    plain: parking_lot::RwLock<T>,
    gate: Option<Box<shuttle::sync::RwLock<()>>>,
}

impl RwLock<()> {
    /// An unlocked one.
    pub fn new((): ()) -> Self {
        Self { plain: Default::default(), gate: EXPLORING.get().then(Default::default) }
    }

    /// Waits to share it.
    pub fn read(&self) -> impl Sized {
        let gate = self.gate.as_ref().map(|gate| gate.read().expect(POISONED));
        (self.plain.read(), gate)
    }

    /// Waits to have it alone.
    pub fn write(&self) -> impl Sized {
        let gate = self.gate.as_ref().map(|gate| gate.write().expect(POISONED));
        (self.plain.write(), gate)
    }

    /// Takes it alone if it is free.
    pub fn try_write(&self) -> Option<impl Sized> {
        let gate = self.gate.as_ref().map(|gate| gate.try_write()).transpose().ok()?;
        Some((self.plain.try_write()?, gate))
    }
}
