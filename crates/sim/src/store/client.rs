//! Requests to the store, each of which checks its answer.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use cairn_disk::Priority;
use cairn_model::store::{Value, Write};
use cairn_store::{
    Appearance, Block, Error, Handle, Key, Noted, Observer, Reader, Sight, Span, Stat, Version,
    Written as Answer,
};
use futures::channel::oneshot;
use parking_lot::Mutex;

use super::oracle::{self, Oracle, Written};
use super::room::Claim;
use super::{Allowance, Hazard, Pace};
use crate::Violation;

pub type Checked = Result<(), Violation>;

/// Ends a request on an error, which the disk's faults must excuse.
macro_rules! or_excuse {
    ($client:expr, $result:expr) => {
        or_excuse!($client, None, $result)
    };
    ($client:expr, $key:expr, $result:expr) => {
        match $result {
            Ok(value) => value,
            Err(error) => return $client.excuse($key, &error),
        }
    };
}

/// Speaks to one process.
#[derive(Clone)]
pub struct Client {
    pub store: Handle,
    pub oracle: Rc<RefCell<Oracle>>,
    /// Slow clients, waiting to be told to go on.
    pub dawdlers: Rc<RefCell<Vec<oneshot::Sender<()>>>>,
    pub closing: Rc<std::cell::Cell<bool>>,
}

impl Client {
    /// Submits a put, a note or a delete in one piece.
    pub async fn write(self, key: Key, write: Written) -> Checked {
        let answer = match &write.value {
            Value::Object(object) => {
                object.cut_into(&object.body);
                let body = object.body.iter().cloned().flat_map(Block::split).collect();
                self.store.put(oracle::header(&key, write.version, object), body)
            }
            Value::Note => {
                let value = oracle::note(write.version);
                self.store.put_note(key.clone(), oracle::version(write.version), value)
            }
            _ => self.store.delete(key.clone(), oracle::version(write.version)),
        };
        self.check_write((&key, &write), self.claim(&key, &write), &[], answer).await
    }

    pub async fn stream(
        self,
        key: Key,
        write: Written,
        (piece_bytes, pace, cut): (u32, Pace, bool),
    ) -> Checked {
        let Value::Object(object) = &write.value else { return self.write(key, write).await };
        let pieces = object
            .body
            .iter()
            .flat_map(|part| part.chunks(piece_bytes as usize).map(|piece| part.slice_ref(piece)));
        let pieces: Vec<_> = pieces.collect();
        object.cut_into(&pieces);
        let claim = self.claim(&key, &write);
        let sent = async {
            let mut upload = self.store.upload(object.size_bytes() + u64::from(cut)).await?;
            for (nth, piece) in pieces.iter().enumerate() {
                upload.append(Block::split(piece.clone()).collect()).await?;
                if nth == pieces.len() * 2 / 3 {
                    self.dawdle(pace).await;
                }
            }
            Ok(upload)
        };
        let upload = match sent.await {
            Err(error @ (Error::Full | Error::TooLarge)) => {
                return self.check_refusal((&key, &write), &claim, &[], &error);
            }
            sent => or_excuse!(self, sent),
        };
        let header = oracle::header(&key, write.version, object);
        if self.oracle.borrow().is_forgotten(&key, write.version) {
            Ok(())
        } else if cut {
            match upload.commit(header).await {
                Err(Error::WrongLength) => Ok(()),
                Err(error) => self.excuse(Some(&key), &error),
                Ok(_) => {
                    Err(Violation(format!("an upload of {key:?} was cut short, and accepted")))
                }
            }
        } else {
            self.check_write((&key, &write), claim, &[], upload.commit(header)).await
        }
    }

    pub async fn link(self, key: Key, parts: Vec<Key>) -> Checked {
        let (write, named) = {
            let mut oracle = self.oracle.borrow_mut();
            let (mut body, mut pieces, mut named) = (Vec::new(), Vec::new(), Vec::new());
            for part in parts {
                if let Write { version, value: Value::Object(object) } =
                    oracle.model.promised(&part)
                {
                    body.extend(object.body.iter().cloned());
                    pieces.extend(object.pieces());
                    named.push((part, version));
                }
            }
            // Empty metadata is stored as a bare checksum, which no fault could be traced to.
            let is_safe = matches!(oracle.hazard, Hazard::Healthy | Hazard::Failing(_));
            let metadata = oracle.noise(if is_safe && named.len() % 2 == 0 { 0 } else { 20 });
            let object = oracle.object(body, metadata);
            object.cut_into(&pieces);
            (oracle.make(&key, 0, Value::Object(Rc::new(object))), named)
        };
        let Value::Object(object) = &write.value else { unreachable!("its version is new") };
        let parts = named.iter().map(|(part, version)| (part.clone(), oracle::version(*version)));
        let answer = self.store.link(oracle::header(&key, write.version, object), parts.collect());
        self.check_write((&key, &write), self.claim(&key, &write), &named, answer).await
    }

    async fn check_write(
        &self,
        (key, write): (&Key, &Written),
        claim: Claim,
        parts: &[(Key, u64)],
        answer: impl Future<Output = Result<Answer, Error>>,
    ) -> Checked {
        let (since, count_before) = (self.promised(key), self.flush_count());
        self.oracle.borrow_mut().begin(key, write);
        let answer = answer.await;
        let (mut oracle, flush_count) = (self.oracle.borrow_mut(), self.flush_count());
        oracle.end(key, write);
        let holds = match answer {
            Ok(Answer::Applied) => {
                oracle.confirmed_count = oracle.confirmed_count.max(count_before);
                oracle::version(write.version)
            }
            Ok(Answer::Superseded(version)) if version >= oracle::version(write.version) => version,
            Ok(answer) => return Err(Violation(format!("{write:?} of {key:?} got {answer:?}"))),
            Err(Error::Full) if write.value == Value::Note => {
                return Err(Violation(format!("a note of {key:?} was refused for lack of room")));
            }
            Err(Error::Full)
                if write.value == Value::Tombstone
                    && since.value != Value::Absent
                    && !oracle.is_forgotten(key, since.version) =>
            {
                return Err(Violation(format!("a delete of {key:?} was refused for lack of room")));
            }
            Err(error @ (Error::Full | Error::TooLarge | Error::MissingPart(_))) => {
                oracle.counters.add("puts refused by a full disk", u64::from(error == Error::Full));
                oracle.model.refuse(key, write);
                drop(oracle);
                return self.check_refusal((key, write), &claim, parts, &error);
            }
            Err(error) => {
                drop(oracle);
                return self.excuse(Some(key), &error);
            }
        };
        oracle.counters.hit("writes acknowledged");
        let is_it = |other: &Written| {
            oracle::version(other.version) == holds
                && other.value != Value::Absent
                && other.rank() >= write.rank()
        };
        let allowed = oracle.observe(key, &since, flush_count, is_it).is_some();
        allowed.then_some(()).ok_or_else(|| {
            Violation(format!("{write:?} of {key:?} got {answer:?}, after a promise of {since:?}"))
        })
    }

    fn check_refusal(
        &self,
        (key, write): (&Key, &Written),
        claim: &Claim,
        parts: &[(Key, u64)],
        error: &Error,
    ) -> Checked {
        let mut oracle = self.oracle.borrow_mut();
        let (allowance, cause) = match error {
            Error::Full => (Allowance::Full, oracle.room.was_full_for(claim)),
            Error::MissingPart(nth) => {
                (Allowance::MissingPart, oracle.may_have_gone(&parts[*nth].0, parts[*nth].1))
            }
            _ => (Allowance::TooLarge, oracle.room.is_too_large(key, write)),
        };
        let needless = || Violation(format!("{write:?} of {key:?} got a needless {error:?}"));
        oracle.allow(allowance, cause).then_some(()).ok_or_else(needless)
    }

    pub async fn stat(self, key: Key, sight: Sight) -> Checked {
        let since = self.promised(&key);
        let stat = or_excuse!(self, self.store.stat_with(key.clone(), sight).await);
        self.oracle.borrow_mut().counters.hit("versions asked for");
        self.observe(&key, &since, stat.as_ref()).map(drop)
    }

    /// Reads `key` as a note, by itself and then in a scan.
    pub async fn note(self, key: Key) -> Checked {
        let observe = |since: Written, noted: Option<&Noted>| {
            let is_it = |write: &Written| oracle::describes_note(noted, write);
            let mut oracle = self.oracle.borrow_mut();
            oracle.counters.add("notes read", noted.is_some_and(|it| it.value.is_some()).into());
            let seen = oracle.observe(&key, &since, self.flush_count(), is_it);
            seen.ok_or_else(|| {
                Violation(format!("{key:?} has {noted:?}, and was promised {since:?}"))
            })
        };
        let since = self.promised(&key);
        observe(since, or_excuse!(self, self.store.note(key.clone()).await).as_ref())?;
        let (since, end) = (self.promised(&key), Key::from([&key[..], &[0]].concat()));
        let page = or_excuse!(self, self.store.notes(key.clone(), Some(end), 1).await);
        // That passes over a lost leaf.
        if !page.entries.is_empty() || self.store.lost_leaves() == Ok(0) {
            observe(since, page.entries.first().map(|(_, noted)| noted))?;
        }
        Ok(())
    }

    pub async fn forget(self, key: Key, wrong_version: bool) -> Checked {
        let since = self.promised(&key);
        if wrong_version {
            let version = Version { step: 1, ..oracle::version(since.version) };
            let forgot = or_excuse!(self, self.store.forget(key.clone(), version).await);
            return (!forgot)
                .then_some(())
                .ok_or(Violation(format!("{key:?} was forgotten wrongly")));
        }
        let Some(write) = self.oracle.borrow_mut().make_forget(&key) else { return Ok(()) };
        self.oracle.borrow_mut().begin(&key, &write);
        let forgot = self.store.forget(key.clone(), oracle::version(write.version)).await;
        self.oracle.borrow_mut().end(&key, &write);
        // If it did not, something at least as high was there already.
        let forgot = or_excuse!(self, forgot);
        let is_it =
            |other: &Written| if forgot { *other == write } else { other.rank() >= write.rank() };
        let seen = self.oracle.borrow_mut().observe(&key, &since, self.flush_count(), is_it);
        seen.map(drop).ok_or(Violation(format!("forgetting {key:?} gave {forgot}")))
    }

    /// Reads `range` of the object, in 256ths of its size, and its metadata.
    pub async fn get(self, key: Key, range: (u8, u8), pace: Pace) -> Checked {
        let since = self.promised(&key);
        let sight =
            if range.0.is_multiple_of(2) { Sight::Past { epoch: 0 } } else { Sight::Latest };
        let reader = or_excuse!(self, self.store.open_with(key.clone(), sight).await);
        let seen = self.observe(&key, &since, reader.as_ref().map(Reader::stat))?;
        let (Some(reader), Value::Object(object)) = (reader, &seen.value) else { return Ok(()) };
        let _claim = self.claim(&key, &seen);
        self.dawdle(pace).await;

        let size_bytes = object.size_bytes();
        let mut range =
            size_bytes * u64::from(range.0) / 255..size_bytes * u64::from(range.1) / 254;
        let wrong =
            |what| Err(Violation(format!("{seen:?} of {key:?} was read with wrong {what}")));
        let mut metadata = true;
        while metadata || range.start < range.end.min(size_bytes) {
            let span = Span { range: range.clone(), metadata, priority: Priority::Foreground };
            let piece = or_excuse!(self, Some(&key), reader.read(span).await);
            if piece.metadata.as_ref() != Some(&object.metadata).filter(|_| metadata) {
                return wrong("metadata");
            }
            let mut offset = piece.offset;
            for block in &piece.blocks {
                if !object.has(offset as usize, block.bytes()) {
                    return wrong("bytes");
                }
                offset += block.bytes().len() as u64;
            }
            if range.start < range.end.min(size_bytes)
                && !(piece.offset..offset).contains(&range.start)
            {
                return wrong("offsets");
            }
            (range.start, metadata) = (offset, false);
        }
        self.oracle.borrow_mut().counters.hit("objects read and verified");
        Ok(())
    }

    /// Lists `start..end`, and checks what is there and what is not.
    pub async fn scan(self, mut start: Key, end: Option<Key>, limit: usize) -> Checked {
        let in_range = |key: &&Key, start: &Key, end: &Option<Key>| {
            *key >= start && end.as_ref().is_none_or(|end| *key < end)
        };
        let mut since: BTreeMap<Key, Written> = {
            let model = &self.oracle.borrow().model;
            let keys = model.keys().filter(|key| in_range(key, &start, &end));
            keys.map(|key| (key.clone(), model.promised(key))).collect()
        };
        loop {
            let page = or_excuse!(self, self.store.scan(start.clone(), end.clone(), limit).await);
            let until = page.next.clone().or(end.clone());
            if page.entries.len() > limit
                || !page.entries.is_sorted_by(|a, b| a.0 < b.0)
                || !page.entries.iter().all(|(key, _)| in_range(&key, &start, &until))
            {
                return Err(Violation(format!("a scan from {start:?} gave {page:?}")));
            }
            for (key, stat) in &page.entries {
                self.observe(key, &since.remove(key).unwrap_or(Write::NOTHING), Some(stat))?;
            }
            let passed = |key: &Key| until.as_ref().is_none_or(|until| key < until);
            while let Some(entry) = since.first_entry().filter(|entry| passed(entry.key())) {
                let (key, since) = entry.remove_entry();
                self.observe(&key, &since, None)?;
            }
            let Some(next) = page.next else { return Ok(()) };
            start = next;
        }
    }

    pub async fn audit(self) -> Checked {
        let problems = or_excuse!(self, self.store.audit().await);
        problems.is_empty().then_some(()).ok_or_else(|| Violation(problems.join("\n")))
    }

    /// What was promised before a checkpoint outlasts the loss of flash.
    pub async fn checkpoint(self) -> Checked {
        let promises = self.oracle.borrow().promise_count();
        or_excuse!(self, self.store.checkpoint().await);
        self.oracle.borrow_mut().cover(promises);
        Ok(())
    }

    /// For requests whose answer says nothing that the model knows of.
    pub async fn await_done<T>(self, answer: impl Future<Output = Result<T, Error>>) -> Checked {
        or_excuse!(self, answer.await);
        Ok(())
    }

    fn promised(&self, key: &Key) -> Written {
        self.oracle.borrow().model.promised(key)
    }

    fn claim(&self, key: &Key, write: &Written) -> Claim {
        self.oracle.borrow().room.claim(key, write)
    }

    fn flush_count(&self) -> u64 {
        self.store.stats().flush_count
    }

    fn observe(
        &self,
        key: &Key,
        since: &Written,
        stat: Option<&Stat>,
    ) -> Result<Written, Violation> {
        self.oracle.borrow_mut().observe_stat(key, since, self.flush_count(), stat)
    }

    fn excuse(&self, key: Option<&Key>, error: &Error) -> Checked {
        if *error == Error::Closed && self.closing.get() {
            return Ok(());
        }
        self.oracle.borrow_mut().excuse(key, error)
    }

    async fn dawdle(&self, pace: Pace) {
        if pace == Pace::Slow {
            let (go_on, told) = oneshot::channel();
            self.dawdlers.borrow_mut().push(go_on);
            told.await.ok();
        }
    }
}

/// What an observer has been told, or `None` once that has contradicted itself.
#[derive(Clone)]
pub struct Follower(pub Arc<Mutex<Option<BTreeMap<Key, Version>>>>);

impl Observer for Follower {
    fn changed(&mut self, key: &[u8], old: Option<Appearance>, new: Option<Appearance>) {
        let mut told = self.0.lock();
        let known = told.as_mut().and_then(|versions| match new {
            Some(new) => versions.insert(Key::copy_from_slice(key), new.version),
            None => versions.remove(key),
        });
        if known != old.map(|old| old.version) {
            *told = None;
        }
    }

    fn save(&self) -> Option<Vec<u8>> {
        postcard::to_allocvec(&*self.0.lock()).ok()
    }

    fn restore(&mut self, saved: &[u8]) -> bool {
        *self.0.lock() = postcard::from_bytes(saved).ok().flatten();
        true
    }
}
