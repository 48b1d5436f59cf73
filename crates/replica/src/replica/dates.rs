//! A disk's durable [table](DateTable) of the dates of deleted objects.
//!
//! Each slot is saved as a [note](DeletedDate).

use std::collections::BTreeSet;

use cairn_map::BucketId;
use cairn_store::{Attributes, Key, Sight, Stat, Version};
use futures::future::try_join_all;
use parking_lot::RwLock;
use tokio::sync::{Mutex, OnceCell};

use super::Replica;
use crate::deleted_dates::{DateTable, Dates, DeletedDates, MAX_SLOTS, Name};
use crate::fresh_dates::closed_ms;
use crate::key::{self, Parsed};
use crate::message::Refusal;
use crate::notes::{self, DeletedDate};

/// A small disk has fewer slots: one for so much of its room.
const ROOM_FOR_A_SLOT_BYTES: u64 = 16 * 1024;
const MIN_SLOTS: usize = 16;
const PAGE_ENTRIES: usize = 1024;
/// An operator is told of a bound that is further ahead than this.
const NOTABLE_LEAD_S: u64 = 60;

/// Read from the disk when it is first needed.
pub type DateNotes = OnceCell<Notes>;

/// The dates of deleted objects that a disk keeps.
pub struct Notes {
    table: RwLock<DateTable>,
    saving: Mutex<Saving>,
}

#[derive(Default)]
struct Saving {
    /// The number of the latest save.
    sequence: u64,
    /// The slots that are not in the log yet. A save may fail, or be given up.
    unsaved: BTreeSet<usize>,
}

impl Replica {
    /// What the next object under `key` must follow, if the disk has none there.
    pub(super) async fn dates_of_deleted(&self, key: &Key) -> Result<Dates, Refusal> {
        let Some((object, bucket)) = self.name_of(key) else { return Ok(Dates::default()) };
        let table = self.date_notes().await?.table.read();
        let noted_ms = table.date_s(object, bucket).saturating_mul(1000);
        Ok(Dates {
            own_ms: noted_ms.max(self.store.removed_date_ms(key)),
            bound_s: table.bound_s(bucket),
            is_raced: false,
        })
    }

    /// Before `version` is written, with these attributes or as a tombstone. A crash just after it
    /// would take the date with it. Every way of writing an object comes by here, so its
    /// [arrival](Self::note_arrival) is noted too.
    pub(super) async fn note_date_to_replace(
        &self,
        key: &Key,
        version: Version,
        new: Option<Attributes>,
    ) -> Result<(), Refusal> {
        if let Some(new) = new {
            self.note_arrival(key, new.modified_ms).await?;
        }
        if !key::is_dated(key) || !may_lose_a_date(new) {
            return Ok(());
        }
        Box::pin(async {
            let held = self.store.stat_with(key.clone(), Sight::Past { epoch: 0 }).await?;
            self.note_date(key, lost_date_ms(held.as_ref(), version, new)).await.map(drop)
        })
        .await
    }

    /// After a tombstone is written, for an object that came in between.
    pub(super) async fn note_deleted_date(&self, key: &Key) -> Result<(), Refusal> {
        if self.note_date(key, self.store.removed_date_ms(key)).await? {
            self.store.flush_accepted().await?;
        }
        Ok(())
    }

    /// A disk may have the tombstone, or a marked object, and never have had the one before. It then
    /// takes the date from a peer that still has that. If it cannot be saved now, it is with the next.
    pub async fn note_missed_delete(&self, key: &Key, ours: Option<&Stat>, theirs: Option<&Stat>) {
        if let Some(ours) = ours {
            let date_ms = lost_date_ms(theirs, ours.version, ours.object.map(|it| it.attributes));
            self.note_date(key, date_ms).await.ok();
        }
    }

    /// Tells an operator of a bound that marks new objects. The table is read at the first write.
    pub fn date_problem(&self) -> Option<String> {
        let bound_s = self.date_notes.get()?.table.read().bound_s(None);
        (bound_s > self.now_s() + NOTABLE_LEAD_S).then(|| {
            format!(
                "{} has deleted objects that were dated in the future, up to Unix time {bound_s}. \
                 Until then, conditions on the dates of new objects get no 304, and may be refused. \
                 Check the clocks; if they are right, wait or run `cairn admin forget-future-dates`",
                self.disk
            )
        })
    }

    /// Durably takes every date after `last_s` for that one.
    pub async fn forget_dates_after(&self, last_s: u64) -> Result<(), Refusal> {
        self.store.forget_removed_dates_after(closed_ms(last_s));
        self.change_dates(|table| table.forget_after(last_s).collect()).await?;
        Ok(self.store.flush().await?)
    }

    /// What a disk that copies from this one must know.
    pub async fn deleted_dates(&self) -> Result<DeletedDates, Refusal> {
        let dates = self.date_notes().await?.table.read().export(None);
        Ok(dates.without_the_past(self.now_s()))
    }

    /// Those of a bucket that is empty. If the disk still has objects, it has missed their deletes.
    pub(super) async fn dates_of_bucket(
        &self,
        id: BucketId,
        name: u64,
    ) -> Result<DeletedDates, Refusal> {
        let start = key::bucket_start(id);
        let (end, mut next) = (key::bucket_start(BucketId(id.0.saturating_add(1))), Some(start));
        while let Some(start) = next {
            let page = self.store.scan_readable(start, Some(end.clone()), PAGE_ENTRIES).await?;
            for (key, stat) in page.entries {
                self.note_date(&key, stat.object.map_or(0, |it| it.attributes.modified_ms)).await?;
            }
            next = page.next;
        }
        Ok(self.date_notes().await?.table.read().export(Some(name)))
    }

    /// Takes on what other disks have noted, durably.
    pub async fn inherit_dates(&self, dates: &DeletedDates) -> Result<(), Refusal> {
        self.log_dates(dates).await?;
        Ok(self.store.flush().await?)
    }

    /// The hashes of an object's name and of its bucket's, if this node's map has that.
    fn name_of(&self, key: &Key) -> Option<(u64, Option<u64>)> {
        let parsed = Parsed::of(key).filter(|_| key::is_dated(key))?;
        let bucket = self.node.peek_map().bucket(parsed.bucket).map(|it| Name::hash(&it.name));
        Some((Name::hash(parsed.name), bucket))
    }

    async fn note_date(&self, key: &Key, date_ms: u64) -> Result<bool, Refusal> {
        match (date_ms > 0).then(|| self.name_of(key)).flatten() {
            Some((object, Some(bucket))) => {
                let named = vec![(Name { object, bucket }, date_ms / 1000)];
                self.log_dates(&DeletedDates { named, others_s: 0 }).await
            }
            _ => Ok(false),
        }
    }

    /// Done when `dates` are in the log, so that any later flush covers them. Says if it wrote any.
    async fn log_dates(&self, dates: &DeletedDates) -> Result<bool, Refusal> {
        self.change_dates(|table| table.merge(dates, self.now_s())).await
    }

    fn now_s(&self) -> u64 {
        self.node.env.runtime.wall_ms() / 1000
    }

    /// Logs the slots that `change` gives.
    async fn change_dates(
        &self,
        change: impl FnOnce(&mut DateTable) -> Vec<usize>,
    ) -> Result<bool, Refusal> {
        let notes = self.date_notes().await?;
        let mut saving = notes.saving.lock().await;
        saving.unsaved.extend(change(&mut notes.table.write()));
        saving.sequence += 1;
        let sequence = saving.sequence;
        let save = async |&slot: &usize| {
            let note = {
                let table = notes.table.read();
                let (Name { object, bucket }, date_s) = table.slot(slot);
                DeletedDate { sequence, object, bucket, date_s, bound_s: table.saved_bound_s() }
            };
            let written = notes::write(&self.store, &(slot as u16), &note);
            match notes::is_logged(&self.store, &(slot as u16), &note) {
                true => Ok(()),
                false => written.await.map(drop),
            }
        };
        Box::pin(try_join_all(saving.unsaved.iter().map(save))).await?;
        Ok(!std::mem::take(&mut saving.unsaved).is_empty())
    }

    async fn date_notes(&self) -> Result<&Notes, Refusal> {
        self.date_notes.get_or_try_init(|| Box::pin(self.read_date_notes())).await
    }

    async fn read_date_notes(&self) -> Result<Notes, Refusal> {
        let slots = (self.store.capacity_bytes() / ROOM_FOR_A_SLOT_BYTES) as usize;
        let mut table = DateTable::new(slots.clamp(MIN_SLOTS, MAX_SLOTS));
        let mut saving = Saving::default();
        for (slot, note) in notes::read_all::<DeletedDate>(&self.store).await? {
            let DeletedDate { sequence, object, bucket, date_s, bound_s } = note;
            table.restore(slot.into(), (Name { object, bucket }, date_s), bound_s);
            saving.sequence = saving.sequence.max(sequence);
        }
        Ok(Notes { table: RwLock::new(table), saving: Mutex::new(saving) })
    }
}

/// Whether a write may have an earlier date than what it replaces, or none.
fn may_lose_a_date(new: Option<Attributes>) -> bool {
    new.is_none_or(|it| it.ambiguous_until_s.is_some())
}

/// The date that is gone once `version` has replaced `old`, or 0.
///
/// With these in the table, it covers every date that a mark stands for. So a mark is not noted when
/// its object is deleted, and a bound that an operator has given up does not come back that way.
fn lost_date_ms(old: Option<&Stat>, version: Version, new: Option<Attributes>) -> u64 {
    let old =
        old.filter(|it| it.version < version && may_lose_a_date(new)).and_then(|it| it.object);
    let old_ms = old.map(|it| it.attributes.modified_ms);
    old_ms.filter(|&it| Some(it) > new.map(|it| it.modified_ms)).unwrap_or(0)
}
