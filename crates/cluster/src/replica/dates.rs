//! What a voter knows of the dates that a key has had, so that its next object gets a later one.
//!
//! The store remembers the dates of deleted objects while it is open. For after that, and for disks
//! that take its place, the disk has one note with the latest of them all. It does not hold for all
//! keys as it rises, or each short-lived object would push the next further into the future.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use cairn_store::{Key, Sight, Version};
use tokio::sync::OnceCell;

use super::Replica;
use crate::key;
use crate::message::Refusal;
use crate::node::clock::is_wild;

/// The disk's note, in whole seconds as clients see dates.
#[derive(Default)]
pub(super) struct DateNote {
    read: OnceCell<()>,
    durable_s: AtomicU64,
    /// What the note said when the disk opened, or the note of a disk that it has taken over from.
    of_any_key_s: AtomicU64,
}

/// Of a tombstone, as those can be written to a full disk. Its counter is the date.
fn note_key() -> Key {
    key::local(b"deleted")
}

fn note_version(date_s: u64) -> Version {
    Version { counter: date_s, ..Version::default() }
}

impl Replica {
    /// No earlier than the second of any object that was deleted from `key`.
    pub(super) async fn deleted_date_ms(&self, key: &Key) -> Result<u64, Refusal> {
        let of_any_key_ms = self.date_note().await?.of_any_key_s.load(SeqCst) * 1000;
        Ok(self.store.removed_date_ms(key).max(of_any_key_ms))
    }

    /// Before a tombstone is written, as a crash just after it would take the date with it.
    pub(super) async fn note_date_to_delete(
        &self,
        key: &Key,
        version: Version,
    ) -> Result<(), Refusal> {
        if !key::is_object(key) {
            return Ok(());
        }
        let held = self.store.stat_with(key.clone(), Sight::Past { epoch: 0 }).await?;
        match held.filter(|it| it.version < version).and_then(|it| it.object) {
            Some(object) => self.raise_date_note(object.attributes.modified_ms / 1000).await,
            None => Ok(()),
        }
    }

    /// After it is written, for an object that came in between.
    pub(super) async fn note_deleted_date(&self, key: &Key) -> Result<(), Refusal> {
        match key::is_object(key) {
            true => self.raise_date_note(self.store.removed_date_ms(key) / 1000).await,
            false => Ok(()),
        }
    }

    pub(crate) async fn noted_date_s(&self) -> Result<u64, Refusal> {
        Ok(self.date_note().await?.durable_s.load(SeqCst))
    }

    /// Takes on what another disk has noted.
    pub(crate) async fn inherit_date(&self, date_s: u64) -> Result<(), Refusal> {
        if !self.is_wild(date_s) {
            self.date_note.of_any_key_s.fetch_max(date_s, SeqCst);
        }
        self.raise_date_note(date_s).await
    }

    async fn raise_date_note(&self, date_s: u64) -> Result<(), Refusal> {
        if date_s > self.noted_date_s().await? && !self.is_wild(date_s) {
            self.store.delete_when_full(note_key(), note_version(date_s)).await?;
            self.date_note.durable_s.fetch_max(date_s, SeqCst);
        }
        Ok(())
    }

    async fn date_note(&self) -> Result<&DateNote, Refusal> {
        let note = &self.date_note;
        note.read.get_or_try_init(|| Box::pin(self.read_date_note())).await?;
        // The clock that let it in may have been put right since.
        let date_s = note.durable_s.load(SeqCst);
        if self.is_wild(date_s) {
            self.store.forget(note_key(), note_version(date_s)).await?;
            if note.durable_s.compare_exchange(date_s, 0, SeqCst, SeqCst).is_ok()
                && self.is_wild(note.of_any_key_s.load(SeqCst))
            {
                note.of_any_key_s.store(0, SeqCst);
            }
        }
        Ok(note)
    }

    async fn read_date_note(&self) -> Result<(), Refusal> {
        if let Some(note) = self.store.stat(note_key()).await? {
            self.date_note.durable_s.fetch_max(note.version.counter, SeqCst);
            self.date_note.of_any_key_s.fetch_max(note.version.counter, SeqCst);
        }
        Ok(())
    }

    /// No object could be dated after such a date, and in the note it would hide every sound one.
    fn is_wild(&self, date_s: u64) -> bool {
        is_wild(date_s.saturating_mul(1000), self.node.env.runtime.wall_ms())
    }
}
