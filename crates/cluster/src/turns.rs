//! Letting one task at a time copy a key.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_store::Key;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// The keys that somebody is at, each with a way to hear when they have finished.
#[derive(Default)]
pub(crate) struct Turns(Mutex<BTreeMap<Key, Arc<Notify>>>);

/// Ends when it is dropped.
pub(crate) struct Turn<'a> {
    turns: &'a Turns,
    key: Key,
}

impl Turns {
    /// `None` if somebody else is at `key`.
    pub fn take(&self, key: &Key) -> Option<Turn<'_>> {
        self.take_or(key, |_| ()).ok()
    }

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
