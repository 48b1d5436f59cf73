//! Taking the feed's records to a second site. A record only says which name to look at.
//!
//! Each name's errand is a task of its own, and goes on when the feed has stopped waiting. The feed then
//! keeps the record and brings it again, and is told what has come of it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use cairn_cluster::feed::{Left, Record};
use cairn_map::Bucket;
use cairn_transfer::{Ending, Errand, Error, Side};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, timeout_at};
use xxhash_rust::xxh3::xxh3_128;

use crate::links::Route;
use crate::{Replicator, rules};

/// A node works at so many names for one target as they are written, and at so many from its backlog. The
/// latter read from the disks.
const NAMES_AT_ONCE: [usize; 2] = [128, 32];
/// More is left to the spool at once. Else one node would still be sending it when another began.
const FIRST_TRY_BYTES: u64 = 16 << 20;
/// How long the spool waits for one batch, before it turns to the next.
const SPOOL_PATIENCE: Duration = Duration::from_secs(20);
/// How soon a name is tried again that has been refused.
const RETRY_AFTER: Duration = Duration::from_secs(10);
const KNOWN_FATES: usize = 64 * 1024;

pub struct Errands {
    /// By target.
    turns: Mutex<BTreeMap<String, [Arc<Semaphore>; 2]>>,
    /// Each is closed when its errand ends.
    running: Mutex<HashMap<(Route, String), watch::Receiver<()>>>,
    /// By the [digest](Name::digest) of a record, with when it came about.
    fates: Cache<u128, (Fate, Instant)>,
}

/// What has come of one record.
#[derive(Clone)]
enum Fate {
    Taken,
    PutOff,
    /// Other names may fare better.
    Refused(String),
    /// They are unlikely to.
    Failed(String),
}

/// One name's records for one target.
#[derive(Clone)]
struct Name {
    bucket: Arc<Bucket>,
    target: String,
    address: Arc<str>,
    skips_markers: bool,
    records: Vec<Record>,
}

impl Default for Errands {
    fn default() -> Self {
        Self { turns: Mutex::default(), running: Mutex::default(), fates: Cache::new(KNOWN_FATES) }
    }
}

impl Name {
    fn text(&self) -> &str {
        &self.records[0].name
    }

    /// A resync makes other records, as they are read at another time.
    fn digest(&self, record: &Record) -> u128 {
        let all = (&self.target, self.skips_markers, record);
        xxh3_128(&postcard::to_stdvec(&all).expect("it is plain data"))
    }

    fn fate(&self, record: &Record, ending: &Result<Ending, Error>) -> Fate {
        let about = |why: &Error| format!("{:?} in {}: {why}", self.text(), self.bucket.name);
        match ending {
            Ok(Ending::Level(unreadable))
                if unreadable.contains(&record.version_id.to_string()) =>
            {
                Fate::Refused(about(&Error::Unreadable))
            }
            Ok(Ending::Level(_)) => Fate::Taken,
            Ok(Ending::PutOff) => Fate::PutOff,
            Err(error @ Error::Status { side: Side::Destination, .. }) if error.is_transient() => {
                Fate::Failed(about(error))
            }
            Err(error) if error.is_fatal() || error.is_transient() => {
                Fate::Failed(format!("{}: {error}", self.bucket.name))
            }
            Err(error) => Fate::Refused(about(error)),
        }
    }
}

impl Replicator {
    /// As [`cairn_cluster::feed::Courier::deliver`], for a target that is a [`Site`](crate::Site).
    pub async fn deliver(
        &self,
        target: &str,
        address: &str,
        records: &[Record],
        patience: Option<Duration>,
    ) -> Result<Left, String> {
        let (names, began) = (self.names(target, address, records), Instant::now());
        let wait = patience.map_or(SPOOL_PATIENCE, |it| it * 3 / 5);
        let fate = |name: &Name, record: &Record| {
            let (fate, at) = self.0.errands.fates.get(&name.digest(record))?;
            let stands = match fate {
                Fate::Taken => true,
                Fate::Refused(_) => at + RETRY_AFTER > began,
                Fate::PutOff | Fate::Failed(_) => at >= began,
            };
            stands.then_some(fate)
        };
        let settle = |at: usize| {
            let (name, fate) = (&names[at], &fate);
            async move {
                while name.records.iter().any(|it| fate(name, it).is_none()) {
                    self.run_errand(name, patience.is_some()).await;
                }
                matches!(fate(name, &name.records[0]), Some(Fate::Failed(_)))
            }
        };
        let mut failures =
            stream::iter(0..names.len()).map(settle).buffer_unordered(NAMES_AT_ONCE[0]);
        // So a site that is down costs a batch few requests.
        let mut credit = 8_i32;
        while credit > 0
            && let Ok(Some(has_failed)) = timeout_at(began + wait, failures.next()).await
        {
            credit += if has_failed { -1 } else { 1 };
        }
        drop(failures);

        let (mut left, mut failure, mut has_answered) = (Left::default(), None, false);
        for (name, record) in
            names.iter().flat_map(|name| name.records.iter().map(move |it| (name, it)))
        {
            let fate = fate(name, record);
            has_answered |= fate.as_ref().is_some_and(|it| !matches!(it, Fate::Failed(_)));
            match fate {
                Some(Fate::Taken) => continue,
                Some(Fate::Refused(why)) => left.why = Some(why),
                Some(Fate::Failed(why)) => failure = Some(why),
                Some(Fate::PutOff) | None => {}
            }
            left.records.push(record.clone());
        }
        match failure {
            _ if has_answered || names.is_empty() => Ok(Left { why: left.why.or(failure), ..left }),
            Some(why) => Err(why),
            None if patience.is_some() => Err(format!("it has taken nothing within {wait:?}")),
            None => Ok(left),
        }
    }

    /// Leaves out what no rule covers any more. One that covers it again has all objects listed.
    /// The read that gave a record has brought this node's map as far as its rule.
    fn names(&self, target: &str, address: &str, records: &[Record]) -> Vec<Name> {
        let (map, address, mut names) = (self.map(), Arc::<str>::from(address), BTreeMap::new());
        for record in records {
            let Some(bucket) = map.bucket(record.bucket) else { continue };
            let Some(rule) = rules::covering(bucket, &record.name).find(|it| it.target == target)
            else {
                continue;
            };
            let name = names.entry((bucket.id, &record.name)).or_insert_with(|| Name {
                bucket: bucket.clone(),
                target: target.into(),
                address: address.clone(),
                skips_markers: rules::skips_markers(rule),
                records: Vec::new(),
            });
            name.records.push(record.clone());
        }
        names.into_values().collect()
    }

    /// Done when an errand for `name` has ended. If that was under way already, it was for other records.
    async fn run_errand(&self, name: &Name, is_first_try: bool) {
        let errands = &self.0.errands;
        let key = ((name.bucket.id, name.target.clone()), name.text().to_owned());
        let running = errands.running.lock().get(&key).cloned();
        if let Some(mut running) = running {
            return drop(running.changed().await);
        }
        let new_turns = || NAMES_AT_ONCE.map(|it| Arc::new(Semaphore::new(it)));
        let turns =
            errands.turns.lock().entry(name.target.clone()).or_insert_with(new_turns).clone();
        let turn = turns[usize::from(!is_first_try)].clone().acquire_owned().await;
        let (ended, mut running) = watch::channel(());
        if errands
            .running
            .lock()
            .entry(key.clone())
            .or_insert(running.clone())
            .same_channel(&running)
        {
            let (this, name) = (self.clone(), name.clone());
            tokio::spawn(async move {
                let ending = this.send(&name, is_first_try).await;
                for record in &name.records {
                    let fate = (name.fate(record, &ending), Instant::now());
                    this.0.errands.fates.insert(name.digest(record), fate);
                }
                this.0.errands.running.lock().remove(&key);
                drop((turn, ended));
            });
            running.changed().await.ok();
        }
    }

    async fn send(&self, name: &Name, is_first_try: bool) -> Result<Ending, Error> {
        // A resync mends tags and locks that have been changed at the second site.
        let suspects = name.records.iter().filter(|_| !is_first_try);
        let errand = Errand {
            skips_markers: name.skips_markers,
            max_bytes: is_first_try.then_some(FIRST_TRY_BYTES),
            suspects: suspects.map(|it| it.version_id.to_string()).collect(),
        };
        let mirror = self.mirror(&name.bucket, &name.target, &name.address).await?;
        mirror.send(name.text(), &errand).await
    }
}
