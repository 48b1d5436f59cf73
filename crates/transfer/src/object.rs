//! Decides what to do about one key, and does it.

use hyper::Method;

use crate::bucket::Request;
use crate::copy::Transfer;
use crate::description::Current;
use crate::error::{Error, Result, retry};
use crate::ledger::Record;
use crate::listing::{Entry, Listed, Newer};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Copied,
    /// The delete markers above it were removed.
    Undeleted,
    Deleted,
    Unchanged,
    /// Someone else has written or deleted it at the destination.
    Kept,
    /// `--delete` would delete it.
    Extra,
    /// The source listed it, and then had no such object.
    Vanished,
    /// There is nothing to do or to count.
    Skipped,
}

impl Transfer {
    /// Whether the listing alone shows that there is nothing to do.
    pub fn is_unchanged(&self, entry: &Entry) -> Result<bool> {
        let (Some(wanted), Some(ledger)) = (&entry.wanted, &self.ledger) else {
            return Ok(entry.wanted.is_some() && entry.newer.is_none());
        };
        let original = ledger.get(&entry.key)?.original;
        Ok(!self.options.recheck && original.is_some_and(|(listed, _)| listed == wanted.digest))
    }

    /// Each attempt looks at both sides afresh, as a write that got no answer may have happened.
    pub async fn reconcile(&self, entry: &Entry) -> Result<Outcome> {
        let attempt = || async {
            self.attempt(entry).await.map_err(|error| match error.status() {
                Some(404 | 412) if !error.is_fatal() => Error::Changed,
                _ => error,
            })
        };
        retry(self.options.retry_for, attempt).await
    }

    async fn attempt(&self, Entry { key, wanted, newer }: &Entry) -> Result<Outcome> {
        let record = match (&self.ledger, newer) {
            (Some(ledger), _) => ledger.get(key)?,
            (None, None) => return Ok(Outcome::Skipped),
            (None, Some(Newer { markers: Some(markers), .. })) if wanted.is_some() => {
                return self.undelete(key, markers).await;
            }
            (None, Some(_)) => Record::default(),
        };
        if let Some(upload_id) = record.upload_id.as_ref().filter(|_| !self.options.dry_run) {
            self.abort(key, upload_id).await?;
        }
        // Only an idle destination can be a store without tags.
        let with_tags = !(self.options.no_tags && self.options.idle);
        let current = Current::read(&self.destination, key, with_tags).await?;
        let is_replaceable = match (&self.ledger, newer) {
            (None, Some(newer)) => current.id() == newer.newest_id,
            _ => {
                current == record.copy
                    || record.pending.is_some() && current.digest() == record.pending
            }
        };
        match wanted {
            Some(wanted) => self.update(key, wanted, &record, current, is_replaceable).await,
            None if current.digest().is_none() => Ok(Outcome::Skipped),
            None if !is_replaceable => Ok(Outcome::Kept),
            None => self.delete(key, &current).await,
        }
    }

    async fn update(
        &self,
        key: &str,
        wanted: &Listed,
        record: &Record,
        current: Current,
        is_replaceable: bool,
    ) -> Result<Outcome> {
        let will_put = is_replaceable
            && current.digest().is_none()
            && !wanted.is_in_parts
            && !self.options.dry_run;
        let method = if will_put { Method::GET } else { Method::HEAD };
        let original = match self.open(method, key, wanted.id.as_deref()).await {
            Err(error) if error.status() == Some(404) && !error.is_fatal() => {
                return Ok(Outcome::Vanished);
            }
            original => original?,
        };
        let digest = original.description.digest();
        // A copy in other parts has another ETag, so only the record shows that it is one.
        let is_alike = current.digest() == Some(digest)
            || current == record.copy
                && record.original.is_some_and(|(_, copied)| copied == digest);
        let (copy, outcome) = if is_alike {
            (current, Outcome::Unchanged)
        } else if !is_replaceable {
            return Ok(Outcome::Kept);
        } else if self.options.dry_run {
            return Ok(Outcome::Copied);
        } else {
            (self.copy(original, &current).await?, Outcome::Copied)
        };
        let done = Record { copy, original: Some((wanted.digest, digest)), ..Record::default() };
        if done != *record {
            self.record(key, done).await?;
        }
        Ok(outcome)
    }

    /// A marker is recorded only once it is known to be ours. One that might be an application's is never covered.
    async fn delete(&self, key: &str, current: &Current) -> Result<Outcome> {
        if !self.options.delete {
            return Ok(Outcome::Extra);
        } else if self.options.dry_run {
            return Ok(Outcome::Deleted);
        }
        self.record(key, Record { copy: current.clone(), ..Record::default() }).await?;
        let answer = self
            .destination
            .send(self.guarded(Request::new(Method::DELETE, key), current)?)
            .await?;
        self.record(key, Record { copy: Current::deleted(answer.headers()), ..Record::default() })
            .await?;
        Ok(Outcome::Deleted)
    }

    /// This moves no bytes, and leaves on top whatever has been written since the listing.
    async fn undelete(&self, key: &str, markers: &[String]) -> Result<Outcome> {
        for id in markers.iter().filter(|_| !self.options.dry_run) {
            self.destination.send(Request::new(Method::DELETE, key).version(Some(id))).await?;
        }
        Ok(Outcome::Undeleted)
    }

    /// For a key that was copied, and that a listing lacks. Listings may lag or be out of order, so the source is asked.
    pub async fn reconcile_unlisted(&self, entry: &Entry) -> Result<Outcome> {
        let get = || self.source.send(Request::new(Method::GET, &entry.key));
        match retry(self.options.retry_for, get).await.map(drop) {
            Err(error) if error.has_code("NoSuchKey") => self.reconcile(entry).await,
            found => found.map(|()| Outcome::Skipped),
        }
    }
}
