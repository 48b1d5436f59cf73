//! What a voter knows of the dates that a key has had, so that its next object gets a later one.
//!
//! The store remembers the dates of deleted objects while it is open. For after that, and for disks
//! that take its place, the disk has one note with the latest of them all. It does not hold for all
//! keys as it rises, or each short-lived object would push the next further into the future.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use cairn_store::{Key, Version};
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

impl Replica {
    /// No earlier than the second of any object that was deleted from `key`.
    pub(super) async fn deleted_date_ms(&self, key: &Key) -> Result<u64, Refusal> {
        let of_any_key_ms = self.date_note().await?.of_any_key_s.load(SeqCst) * 1000;
        Ok(self.store.removed_date_ms(key).max(of_any_key_ms))
    }

    /// After a delete of `key`: has the date of what it removed outlast a restart.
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
            let version = Version { counter: date_s, ..Version::default() };
            self.store.delete_when_full(note_key(), version).await?;
            self.date_note.durable_s.fetch_max(date_s, SeqCst);
        }
        Ok(())
    }

    async fn date_note(&self) -> Result<&DateNote, Refusal> {
        self.date_note.read.get_or_try_init(|| Box::pin(self.read_date_note())).await?;
        Ok(&self.date_note)
    }

    async fn read_date_note(&self) -> Result<(), Refusal> {
        let Some(note) = self.store.stat(note_key()).await? else { return Ok(()) };
        if self.is_wild(note.version.counter) {
            self.store.forget(note_key(), note.version).await?;
        } else {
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
