//! Makes one request about one key, and holds the answer against the key's ledger.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use parking_lot::Mutex;
use rand::Rng;

use super::findings::{Findings, Probe};
use super::ledger::Ledger;
use crate::client::{Client, Failure, Listed, Seen, Setup, Upload, outcome};
use crate::history::{Action, Clock, Operation, Outcome, Recorder};
use crate::object::Value;
use crate::sizes::{MIB, Sizes};

/// A key is replaced by a new one after this many operations. That bounds the memory, the cost of a
/// check, and how long a write of unknown outcome can excuse an answer.
const OPERATIONS_PER_KEY: usize = 200;
/// The least that S3 allows for any part but the last.
const PART_BYTES: u64 = 5 * MIB;

pub struct Key {
    pub id: u64,
    ledger: Mutex<Ledger>,
}

pub struct Prober {
    pub setup: Arc<Setup>,
    pub findings: Mutex<Findings>,
    pub recorder: Option<Recorder>,
    /// Keys that were replaced, and are yet to be deleted.
    pub retired: Mutex<Vec<Arc<Key>>>,
    keys: Vec<Mutex<Arc<Key>>>,
    next_key: AtomicU64,
    sizes: Sizes,
    clock: Clock,
}

impl Prober {
    pub fn new(setup: Arc<Setup>, keys: usize, sizes: Sizes, recorder: Option<Recorder>) -> Self {
        Self {
            findings: Mutex::new(Findings::new(setup.target.nodes.len())),
            setup,
            recorder,
            retired: Mutex::default(),
            keys: (0..keys as u64).map(|id| Mutex::new(Key::new(id))).collect(),
            next_key: AtomicU64::new(keys as u64),
            sizes,
            clock: Clock::start(),
        }
    }

    pub fn key_count(&self) -> usize {
        self.keys.len()
    }

    /// The key that holds this place now.
    pub fn key(&self, place: usize) -> Arc<Key> {
        Arc::clone(&self.keys[place].lock())
    }

    pub fn retire_if_worn(&self, place: usize) {
        let mut key = self.keys[place].lock();
        if key.ledger.lock().len() >= OPERATIONS_PER_KEY {
            let new = Key::new(self.next_key.fetch_add(1, Relaxed));
            self.retired.lock().push(std::mem::replace(&mut key, new));
        }
    }

    /// Says whether the request was answered. A wrong answer goes into the findings.
    pub async fn probe(
        &self,
        client: &mut Client,
        key: &Key,
        probe: Probe,
        random: &mut impl Rng,
    ) -> bool {
        let began = Instant::now();
        let result = match probe {
            Probe::Get | Probe::RangedGet | Probe::Head | Probe::List => {
                self.read(client, key, probe, random).await
            }
            Probe::Put | Probe::Multipart | Probe::Delete => {
                self.write(client, key, probe, self.sizes.draw(random)).await
            }
            Probe::GetVersion | Probe::ListVersions | Probe::DeleteVersion => {
                self.probe_versions(client, key, probe, random).await
            }
        };
        let violation = key.ledger.lock().check();
        if let Some(violation) = violation {
            self.report(client, key, probe, violation);
        }
        match &result {
            Ok(()) => self.findings.lock().count_success(client.node(), probe, began),
            Err(failure) => match failure.code() {
                Some("NoSuchBucket") => self.report(client, key, probe, failure),
                _ => self.findings.lock().count_failure(failure),
            },
        }
        result.is_ok()
    }

    async fn read(
        &self,
        client: &mut Client,
        key: &Key,
        probe: Probe,
        random: &mut impl Rng,
    ) -> Result<(), Failure> {
        let by_size = |size_bytes| key.ledger.lock().value_of_size(size_bytes);
        let start = self.now();
        let seen = match probe {
            Probe::RangedGet => {
                let likely_bytes = key.ledger.lock().latest_value().map_or(1, |v| v.size_bytes);
                let from = random.random_range(0..likely_bytes);
                let range = from..from + random.random_range(1..=likely_bytes);
                match client.get_range(key.id, range, by_size).await {
                    Err(failure) if failure.code() == Some("InvalidRange") => {
                        // A shorter value may have replaced the one that the range was meant for.
                        let read = self.operation(client, key, start, Action::Get(None));
                        if key.ledger.lock().may_have_held_short(from, read) {
                            return Ok(());
                        }
                        Seen::Corrupt(format!("416, though no value then ended before byte {from}"))
                    }
                    seen => seen?,
                }
            }
            Probe::Head => client.head(key.id, by_size).await?,
            Probe::List => client.list(key.id, by_size).await?,
            _ => client.get(key.id).await?.0,
        };
        let value = match seen {
            Seen::Absent => None,
            Seen::Intact(value) => {
                let mut verdict = key.check_etag(value, client.etag());
                if probe != Probe::List {
                    verdict = verdict
                        .and(key.ledger.lock().versions.check_id(client.version_id(), value));
                }
                verdict.unwrap_or_else(|what| self.report(client, key, probe, what));
                Some(value.id())
            }
            Seen::Corrupt(what) => {
                self.report(client, key, probe, what);
                return Ok(());
            }
        };
        let read = self.operation(client, key, start, Action::Get(value));
        if probe == Probe::List {
            let violation = key.ledger.lock().check_listing(read);
            violation.into_iter().for_each(|violation| self.report(client, key, probe, violation));
        } else {
            key.ledger.lock().add_read(read);
            self.record(&read);
        }
        Ok(())
    }

    async fn write(
        &self,
        client: &mut Client,
        key: &Key,
        probe: Probe,
        size_bytes: u64,
    ) -> Result<(), Failure> {
        let (value, pending) = {
            let mut ledger = key.ledger.lock();
            let value = ledger.next_value(size_bytes);
            let action = match probe {
                Probe::Delete => Action::Delete(Outcome::Unknown),
                _ => Action::Put(value.id(), Outcome::Unknown),
            };
            (value, ledger.begin_write(self.operation(client, key, self.now(), action)))
        };
        let result = if probe == Probe::Delete {
            client.delete(key.id).await
        } else {
            let upload = match probe {
                Probe::Multipart => Upload::InParts { part_bytes: PART_BYTES, at_once: 1 },
                _ => Upload::Whole,
            };
            let etag = upload.etag(self.setup.namespace.body(key.id, value), value.size_bytes);
            key.ledger.lock().etags.insert(value.generation, etag);
            client.put(key.id, value, upload).await
        };
        let write = key.ledger.lock().end_write(pending, self.now(), outcome(&result));
        self.record(&write);
        if result.is_ok() && probe != Probe::Delete {
            key.check_etag(value, client.etag())
                .unwrap_or_else(|what| self.report(client, key, probe, what));
        }
        if let Some(id) = client.version_id().filter(|_| result.is_ok()) {
            let value = (probe != Probe::Delete).then_some(value);
            let added = key.ledger.lock().versions.add(id, value, write.start..write.end);
            added.unwrap_or_else(|what| self.report(client, key, probe, what));
        }
        result
    }

    /// Lists the key's versions if none of them suits `probe`.
    async fn probe_versions(
        &self,
        client: &mut Client,
        key: &Key,
        probe: Probe,
        random: &mut impl Rng,
    ) -> Result<(), Failure> {
        let (name, start) = (self.setup.namespace.name(key.id), self.now());
        let id = match probe {
            Probe::GetVersion => key.ledger.lock().versions.choose_to_read(random),
            Probe::DeleteVersion => key.ledger.lock().versions.begin_delete(start, random),
            _ => None,
        };
        let verdict = match id {
            Some(id) if probe == Probe::GetVersion => {
                let seen = client.get_version(key.id, &id).await?;
                let etag = match seen {
                    Seen::Intact(value) => key.check_etag(value, client.etag()),
                    _ => Ok(()),
                };
                etag.and(key.ledger.lock().versions.check_get(&id, seen, &(start..self.now())))
            }
            Some(id) => {
                client.delete_version(&name, &id).await?;
                key.ledger.lock().versions.end_delete(&id, self.now());
                Ok(())
            }
            None => {
                let listed = client.list_versions(&name).await?;
                let entries = listed.iter().try_for_each(|it| key.check_entry(&name, it));
                entries.and(key.ledger.lock().versions.check_listing(&listed, &(start..self.now())))
            }
        };
        verdict.unwrap_or_else(|what| self.report(client, key, probe, what));
        Ok(())
    }

    fn now(&self) -> u64 {
        self.clock.nanos(Instant::now())
    }

    fn operation(&self, client: &Client, key: &Key, start: u64, action: Action) -> Operation {
        Operation { key: key.id, node: client.node() as u32, start, end: self.now(), action }
    }

    fn record(&self, operation: &Operation) {
        if let Some(recorder) = &self.recorder {
            recorder.record(operation);
        }
    }

    fn report(&self, client: &Client, key: &Key, probe: Probe, what: impl std::fmt::Display) {
        let (name, node) = (self.setup.namespace.name(key.id), client.node_name());
        self.findings.lock().count_violation(format!("{probe:?} of {name} at {node}: {what}"));
    }
}

impl Key {
    fn new(id: u64) -> Arc<Self> {
        Arc::new(Self { id, ledger: Mutex::default() })
    }

    /// A value that was never put is for the history to report.
    fn check_etag(&self, value: Value, etag: Option<&str>) -> Result<(), String> {
        match self.ledger.lock().etags.get(&value.generation) {
            Some(right) if etag != Some(right) => {
                Err(format!("the ETag of {value:?} is {right}, not {etag:?}"))
            }
            _ => Ok(()),
        }
    }

    fn check_entry(&self, name: &str, entry: &Listed) -> Result<(), String> {
        if entry.name != name {
            return Err(format!("{} was listed too", entry.name));
        }
        let Some(size_bytes) = entry.size_bytes else { return Ok(()) };
        let value = self.ledger.lock().value_of_size(size_bytes);
        self.check_etag(
            value.ok_or("a version is listed that was never put")?,
            entry.etag.as_deref(),
        )
    }

    pub fn has_versions(&self) -> bool {
        !self.ledger.lock().versions.is_empty()
    }

    pub fn was_put(&self) -> bool {
        self.ledger.lock().latest_value().is_some()
    }
}
