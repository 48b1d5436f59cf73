//! Letting one task at a time copy a key.

use std::collections::BTreeMap;
use std::sync::Arc;

#[cfg(test)]
use cairn_interleave::Mutex;
use cairn_store::Key;
#[cfg(not(test))]
use parking_lot::Mutex;
use tokio::sync::Notify;

/// The keys that somebody is at, each with a way to hear when they have finished.
#[derive(Default)]
pub struct Turns(Mutex<BTreeMap<Key, Arc<Notify>>>);

/// Ends when it is dropped.
pub struct Turn<'a> {
    turns: &'a Turns,
    key: Key,
}

impl Turns {
    /// `None` if somebody else is at `key`.
    pub fn take(&self, key: &Key) -> Option<Turn<'_>> {
        self.take_or(key, |_| ()).ok()
    }

    /// Waits until nobody else has the turn for `key`, and takes it.
    pub async fn wait_for(&self, key: &Key) -> Turn<'_> {
        loop {
            match self.take_or(key, |ended| ended.clone().notified_owned()) {
                Ok(turn) => return turn,
                Err(ended) => ended.await,
            }
        }
    }

    /// `busy` runs under the lock, so the other's turn cannot end unheard.
    fn take_or<T>(&self, key: &Key, busy: impl FnOnce(&Arc<Notify>) -> T) -> Result<Turn<'_>, T> {
        let mut taken = self.0.lock();
        if let Some(ended) = taken.get(key) {
            return Err(busy(ended));
        }
        taken.insert(key.clone(), Arc::default());
        Ok(Turn { turns: self, key: key.clone() })
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let ended = self.turns.0.lock().remove(&self.key);
        ended.inspect(|ended| ended.notify_waiters());
    }
}

#[cfg(test)]
mod tests {
    use cairn_interleave::{block_on, explore, switch, thread};

    use super::*;

    #[test]
    fn everybody_gets_a_turn_and_has_it_alone_in_any_interleaving() {
        explore(1_000, || {
            let (turns, alone) = (Turns::default(), parking_lot::Mutex::new(()));
            let copy = || {
                let _turn = block_on(turns.wait_for(&Key::new()));
                let _alone = alone.try_lock().expect("nobody else has a turn");
                switch();
            };
            thread::scope(|scope| (0..3).for_each(|_| drop(scope.spawn(copy))));
        });
    }
}
