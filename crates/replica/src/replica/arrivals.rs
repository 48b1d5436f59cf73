//! Since when a disk has had each version of a bucket with versioning.
//!
//! A failed put may lie on one disk for weeks, and covers the version before it only from when a second
//! disk has it. Lifecycle rules count in days, so for what arrives on the day of its date, that date
//! tells enough. The rest is [noted](LateArrivals) for each partition, as spans of dates. A span may
//! take in versions that came earlier, which only makes expiry late.

use std::collections::BTreeMap;

use cairn_map::{Level, PartitionId};
use cairn_store::{Key, Sight, Stat};
use tokio::sync::{Mutex, MutexGuard, OnceCell};

use super::{Handler, Replica};
use crate::key;
use crate::message::{Refusal, Reply, Response};
use crate::notes::{self, LateArrivals};

/// Read from the disk when it is first needed.
pub type ArrivalNotes = OnceCell<Mutex<Table>>;

/// By the number of partitions at the time, and one of them.
type Table = BTreeMap<(u32, PartitionId), LateArrivals>;

impl Handler<'_> {
    pub(super) async fn held_since(&self, key: Key, date_ms: u64) -> Response {
        has_date(self.vote(&key).await?, date_ms).then_some(()).ok_or(Refusal::Missing)?;
        let (count, id) = self.replica.partition_of(&key)?;
        let mut table = self.replica.arrivals().await?;
        let (now_ms, mut since_ms) = (self.node.latest_time_ms(), date_ms);
        for count in (0..=count.ilog2()).map(|splits| count >> splits) {
            let name = (count, PartitionId(id.0 % count));
            // Clocks that were ahead must not keep a version until the time that they showed.
            self.replica.change_arrivals(&mut table, name, |it| it.cap_at(now_ms)).await?;
            since_ms = since_ms.max(table.get(&name).map_or(0, |it| it.arrived_ms(date_ms)));
        }
        Ok(Reply::Clock(since_ms))
    }
}

impl Replica {
    /// Comes before an object with this date is written under `key`.
    pub(super) async fn note_arrival(&self, key: &Key, date_ms: u64) -> Result<(), Refusal> {
        let (now_ms, day) = (self.node.latest_time_ms(), self.node.config.lifecycle_day);
        let is_past = |time_ms| day.midnight_after(time_ms, 0) <= now_ms;
        let is_wanted = || {
            let map = self.node.peek_map();
            key::versioning(&map, key).has_versions() && map.active_level() >= Level::THIRD
        };
        if !(is_past(date_ms) && key::is_dated(key) && is_wanted()) {
            return Ok(());
        }
        Box::pin(async {
            // New tags, a new lock or a repair.
            if has_date(self.store.stat_with(key.clone(), Sight::Past { epoch: 0 }).await?, date_ms)
            {
                return Ok(());
            }
            let add = |note: &mut LateArrivals| {
                if is_past(note.arrived_ms(date_ms)) {
                    note.add(date_ms, now_ms, is_past);
                }
            };
            self.change_arrivals(&mut *self.arrivals().await?, self.partition_of(key)?, add).await
        })
        .await
    }

    fn partition_of(&self, key: &Key) -> Result<(u32, PartitionId), Refusal> {
        let map = self.node.peek_map();
        Ok((map.partition_count(), key::partition(&map, key).ok_or(Refusal::Unreachable)?))
    }

    /// Done once the change is in the log, so that the flush of any later write covers it.
    async fn change_arrivals(
        &self,
        table: &mut Table,
        name: (u32, PartitionId),
        change: impl FnOnce(&mut LateArrivals),
    ) -> Result<(), Refusal> {
        let kept = table.entry(name).or_default();
        // A save that is given up may be written all the same, so its number is not used again.
        kept.sequence += 1;
        let mut note = kept.clone();
        change(&mut note);
        if note != *kept {
            let written = notes::write(&self.store, &name, &note);
            if !notes::is_logged(&self.store, &name, &note) {
                written.await?;
            }
            *kept = note;
        }
        Ok(())
    }

    async fn arrivals(&self) -> Result<MutexGuard<'_, Table>, Refusal> {
        let read =
            || async { notes::read_all(&self.store).await.map(Table::from_iter).map(Mutex::new) };
        Ok(self.arrival_notes.get_or_try_init(read).await?.lock().await)
    }
}

fn has_date(held: Option<Stat>, date_ms: u64) -> bool {
    let object = held.filter(|it| !it.is_lost()).and_then(|it| it.object);
    object.is_some_and(|it| it.attributes.modified_ms == date_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_ten_years_of_daily_late_arrivals_none_seems_earlier_and_all_have_aged() {
        let (days, day_ms) = (20_000..23_650, 86_400_000);
        let mut note = LateArrivals::default();
        for day in days.clone() {
            note.add((day - 2) * day_ms, day * day_ms, |it| it < day * day_ms);
        }
        assert!(postcard::to_stdvec(&note).unwrap().len() <= cairn_store::MAX_NOTE_BYTES);
        for day in days.clone() {
            let told = note.arrived_ms((day - 2) * day_ms) / day_ms;
            assert!((day..=day.midpoint(days.end)).contains(&told), "{day}: {told}");
        }
    }
}
