//! Gives one key at the destination the source's versions and markers, in their order.
//!
//! A store adds versions only at the top. So once one is missing, it and all above it are written, and
//! only then are the copies removed that this has left out of place.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use hyper::{HeaderMap, Method};

use crate::bucket::Request;
use crate::copy::{Extra, Transfer, Write};
use crate::description::Description;
use crate::error::{Error, Result, Side};
use crate::headers::NULL;
use crate::ledger::{Ledger, Row, Stage, Stored};
use crate::listing::Listed;
use crate::lock::{self, Lock};
use crate::report::{Notes, Outcome};

/// One attempt at one key.
pub struct Replay<'a> {
    pub transfer: &'a Transfer,
    pub ledger: &'a Ledger,
    pub key: &'a str,
    pub notes: &'a Notes,
}

/// A version at the destination, and its row in the ledger.
struct Copy {
    id: String,
    row: Row,
}

impl Replay<'_> {
    /// `wanted` is the source's listing and `found` the destination's, both oldest first.
    pub async fn run(&self, wanted: &[Listed], found: &[Listed]) -> Result<()> {
        let rows = self.ledger.rows(self.key)?;
        if wanted.is_empty() && rows.is_empty() {
            return Ok(());
        }
        let mut numbers = rows.last().map_or(0, |row| row.number + 1)..;
        let Some(copies) = self.recognize(rows, found).await? else { return Ok(()) };
        let mut places = HashMap::<_, Vec<usize>>::new();
        for (place, copy) in copies.iter().enumerate() {
            places.entry(copy.row.original.identity()).or_default().push(place);
        }

        let (mut floor, mut in_place, mut carried) = (0, HashSet::new(), HashSet::new());
        for (version, number) in wanted.iter().zip(&mut numbers) {
            let places = places.get(&version.identity()).into_iter().flatten();
            let places = places.copied().filter(|&place| place >= floor);
            let place = places.min_by_key(|&place| Reverse(copies[place].row.stage));
            let compared = match place {
                Some(place) => self.keep(version, &copies[place]).await,
                None => Ok(None),
            };
            let outcome = match compared {
                Ok(Some(outcome)) => Ok(outcome),
                Ok(None) => self.write(version, number).await,
                Err(error) => Err(error),
            };
            let outcome = match outcome {
                Err(Error::Unreadable) => Outcome::Left,
                Err(Error::Changed) => Outcome::Changed,
                Err(error @ Error::Status { side: Side::Source, status: 404 | 412, .. })
                    if !error.is_fatal() =>
                {
                    Outcome::Changed
                }
                outcome => outcome.inspect_err(|_| self.notes.stopped_at(&version.id))?,
            };
            if outcome == Outcome::Copied {
                floor = usize::MAX;
                carried.insert(version.identity());
            } else if let Some(place) = place {
                floor = place + 1;
                in_place.insert(place);
                carried.insert(version.identity());
            }
            self.notes.add(&version.id, outcome);
        }

        let has_written = floor == usize::MAX;
        for (_, copy) in copies.iter().enumerate().filter(|it| !in_place.contains(&it.0)) {
            if has_written && !self.transfer.destination.settings.has_versions() {
                self.transfer.forget(self.key, &copy.row).await?;
            } else if carried.contains(&copy.row.original.identity()) {
                self.remove(copy).await?;
            } else {
                let original = &copy.row.original;
                let is_replaced = original.id == NULL && carried.iter().any(|it| it.0 == NULL);
                let outcome = self.follow_a_delete(copy, is_replaced).await?;
                self.notes.add(&format!("{} of {}", original.id, original.date), outcome);
            }
        }
        Ok(())
    }

    /// Finds each version's row. Gives `None` if somebody else has added or removed one.
    async fn recognize(&self, rows: Vec<Row>, found: &[Listed]) -> Result<Option<Vec<Copy>>> {
        let transfer = self.transfer;
        let (mut answered, mut unanswered) = (HashMap::new(), Vec::new());
        for mut row in rows {
            if let Some(upload_id) = row.upload_id.take().filter(|_| !transfer.options.dry_run) {
                transfer.abort(self.key, &upload_id).await?;
                transfer.record(self.key, &row).await?;
            }
            match &row.stored {
                // Only a `null` version has the id of an earlier one, which it has replaced.
                Some(stored) => {
                    if let Some(replaced) = answered.insert(stored.id.clone(), row) {
                        transfer.forget(self.key, &replaced).await?;
                    }
                }
                None => unanswered.push(row),
            }
        }

        let mut copies = Vec::new();
        for version in found {
            let is_it = |row: &Row| row.stored.as_ref().is_some_and(|it| it.etag == version.etag);
            let row = match answered.remove(&version.id) {
                Some(row) if is_it(&row) => row,
                replaced => {
                    let Some(row) = self.adopt(version, &mut unanswered).await? else {
                        self.notes.add(&version.id, Outcome::Kept);
                        return Ok(None);
                    };
                    if let Some(replaced) = replaced {
                        transfer.forget(self.key, &replaced).await?;
                    }
                    row
                }
            };
            copies.push(Copy { id: version.id.clone(), row });
        }
        for (id, row) in answered {
            if row.stage != Stage::Doomed {
                self.notes.add(&id, Outcome::Kept);
                return Ok(None);
            }
            transfer.forget(self.key, &row).await?;
        }
        Ok(Some(copies))
    }

    /// Takes `version` for a write that got no answer, if it is like one. The others stay, as they may yet show.
    async fn adopt(&self, version: &Listed, unanswered: &mut Vec<Row>) -> Result<Option<Row>> {
        let (destination, mut digest) = (&self.transfer.destination, None);
        if !version.is_marker && !unanswered.is_empty() {
            let head = Request::new(Method::HEAD, self.key).version(destination.id(&version.id));
            let head = destination.send(head).await?;
            digest = Some(Description::new(Side::Destination, head.headers())?.digest());
        }
        let is_like = |row: &Row| {
            if version.is_marker {
                row.original.is_marker
            } else {
                row.sent.is_some() && row.sent == digest
            }
        };
        let Some(index) = unanswered.iter().rposition(is_like) else { return Ok(None) };
        let stored = Some(Stored { id: version.id.clone(), etag: version.etag.clone() });
        let row = Row { stored, ..unanswered.remove(index) };
        self.transfer.record(self.key, &row).await?;
        Ok(Some(row))
    }

    /// Takes `copy` for that of `version`. Gives `None` if it must be copied again.
    async fn keep(&self, version: &Listed, Copy { id, row }: &Copy) -> Result<Option<Outcome>> {
        let transfer = self.transfer;
        if row.stage == Stage::Finished && transfer.is_quick {
            return Ok(Some(Outcome::Unchanged));
        } else if row.stage == Stage::Finished {
            return self.compare(version, id).await;
        }
        transfer.record(self.key, &Row { stage: Stage::Chosen, ..row.clone() }).await?;
        let outcome = self.compare(version, id).await?;
        transfer.record(self.key, &Row { stage: Stage::Finished, ..row.clone() }).await?;
        Ok(outcome)
    }

    /// Carries over what can change in a version.
    async fn compare(&self, version: &Listed, id: &str) -> Result<Option<Outcome>> {
        let (transfer @ Transfer { destination, options, .. }, key) = (self.transfer, self.key);
        if version.is_marker {
            return Ok(Some(Outcome::Unchanged));
        }
        let (original, (copy, _)) = tokio::try_join!(
            transfer.open(Method::HEAD, key, version),
            transfer.describe(destination, Method::HEAD, key, destination.id(id))
        )?;
        let mut original = original.description;
        if copy.has_date() {
            original.keep_date(&version.date)?;
        }
        // A copy may have another ETag, which the listing has shown to be the one that it was given.
        if original.digest_with(&copy.etag) != copy.digest() {
            return match version.id.as_str() {
                NULL => Ok(None),
                _ => Err(Error::Object(format!("its copy {id} has other headers"))),
            };
        } else if original.tags == copy.tags && original.lock == copy.lock {
            return Ok(Some(Outcome::Unchanged));
        }
        if !options.dry_run {
            original.amend(&copy, destination, key, id).await?;
        }
        Ok(Some(Outcome::Updated))
    }

    async fn write(&self, version: &Listed, number: u64) -> Result<Outcome> {
        let (transfer, key, mut row) = (self.transfer, self.key, Row::new(number, version.clone()));
        if transfer.options.dry_run {
            return Ok(Outcome::Copied);
        }
        let mut lock = Lock::default();
        let stored = if version.is_marker {
            transfer.record(key, &row).await?;
            Stored { id: transfer.destination.add_marker(key).await?, etag: String::new() }
        } else {
            let method = if version.is_in_parts() { Method::HEAD } else { Method::GET };
            let mut original = transfer.open(method, key, version).await?;
            if transfer.carries(Extra::Dates) {
                original.description.keep_date(&version.date)?;
            }
            // A write that gets no answer is repeated, and then one of its two copies must go.
            lock = original.description.lock.clone();
            original.description.lock = lock.revocable();
            transfer.copy(original, &Write { condition: HeaderMap::new(), row: Some(&row) }).await?
        };
        row.stored = Some(stored.clone());
        if lock != lock.revocable() {
            transfer.record(key, &Row { stage: Stage::Chosen, ..row.clone() }).await?;
            lock.replace(&lock.revocable(), &transfer.destination, key, &stored.id).await?;
        }
        transfer.record(key, &Row { stage: Stage::Finished, ..row }).await?;
        Ok(Outcome::Copied)
    }

    /// For a copy whose original was not listed. A listing that meets writes can miss one, so the source is asked.
    async fn follow_a_delete(&self, copy: &Copy, is_replaced: bool) -> Result<Outcome> {
        let Transfer { source, options, .. } = self.transfer;
        if !is_replaced {
            let get = Request::new(Method::GET, self.key).version(source.id(&copy.row.original.id));
            match source.send(get).await {
                Err(error) if error.has_code("NoSuchKey") || error.has_code("NoSuchVersion") => {}
                // A marker gets 405.
                Err(error) if error.status() != Some(405) => return Err(error),
                _ => return Ok(Outcome::Changed),
            }
        }
        if !options.delete {
            return Ok(Outcome::Extra);
        }
        self.remove(copy).await?;
        Ok(Outcome::Deleted)
    }

    async fn remove(&self, Copy { id, row }: &Copy) -> Result<()> {
        let transfer @ Transfer { destination, .. } = self.transfer;
        if transfer.options.dry_run {
            self.notes
                .add(&format!("{} of {}", row.original.id, row.original.date), Outcome::Deleted);
            return Ok(());
        }
        transfer.record(self.key, &Row { stage: Stage::Doomed, ..row.clone() }).await?;
        let delete = Request::new(Method::DELETE, self.key).version(destination.id(id));
        let delete = if destination.settings.has_locks { lock::lift(delete)? } else { delete };
        destination.send(delete).await.map_err(lock::blame_the_lock)?;
        transfer.forget(self.key, row).await
    }
}
