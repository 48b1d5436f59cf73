//! One shape for all background work, so that an operator can see what each loop is doing.
//!
//! A loop owns a [`Job`] and tells it when it works, what it waits for and what went wrong. Nothing
//! here runs by itself, so an idle job costs nothing.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use cairn_map::{DiskId, Map};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::counters::Counters;
use crate::policy::CpuThrottle;
use crate::{Instant, Runtime};

/// What one background job is doing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobStatus {
    /// What kind of job it is.
    pub name: String,
    /// The path of the disk that it works for, unless it works for the whole node.
    pub disk: Option<String>,
    /// In a word.
    pub state: JobState,
    /// What `done` and `left` count.
    pub unit: String,
    /// Since the node started, or the disk opened.
    pub done: u64,
    /// As far as the job knows.
    pub left: u64,
    /// How much it has copied or read.
    pub bytes: u64,
    /// What holds it back, with what most of its work waits for first.
    pub waiting_for: Vec<String>,
    /// The last thing that went wrong, even if it has recovered since.
    pub last_error: Option<String>,
    /// How long ago that was.
    pub last_error_age_s: Option<u64>,
}

/// Whether a job has anything to do, and can do it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum JobState {
    /// It has nothing to do.
    #[default]
    Idle,
    /// It is making progress, at the speed of whatever it waits for.
    Running,
    /// Its last attempt failed, and it will try again.
    Retrying,
}

/// Something that a job waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs, reason = "the names say the rest")]
pub enum Blocker {
    CopyThrottle,
    CopyMemory,
    Gc,
    CpuThrottle,
    ScrubRate,
    Index,
    Source(DiskId),
    Absent(DiskId),
    Peers,
    Room,
    Registry,
    Rebuild,
    Majority,
    StateDir,
    ExpiryRate,
}

impl Blocker {
    /// In an operator's words.
    pub fn describe(self, map: &Map) -> String {
        let place = |id| {
            let found = map.disk(id).and_then(|disk| Some((disk, map.node(disk.node)?)));
            found.map_or(id.to_string(), |(disk, node)| format!("{} on {}", disk.path, node.name))
        };
        match self {
            Self::CopyThrottle => "the copy throttle, which yields to clients".into(),
            Self::CopyMemory => "memory for copies".into(),
            Self::Gc => "garbage collection, which makes room for the copies".into(),
            Self::CpuThrottle => "the CPU throttle, which yields to clients".into(),
            Self::ScrubRate => "the limit on the scrub's rate".into(),
            Self::ExpiryRate => "the pause between batches of expiries".into(),
            Self::Index => "a pass over the disk's index".into(),
            Self::Source(disk) => format!("copies from {}", place(disk)),
            Self::Absent(disk) => format!("{}, which does not answer", place(disk)),
            Self::Peers => "other members of its partitions".into(),
            Self::Room => "room on the disk".into(),
            Self::Registry => "the registry".into(),
            Self::Rebuild => "a rebuild of the registry, which lacks what a peer has seen".into(),
            Self::Majority => "a majority of the nodes".into(),
            Self::StateDir => "a write to `state_dir`".into(),
        }
    }
}

/// The jobs of one node. Each is listed for as long as it exists.
pub struct Jobs {
    runtime: Arc<dyn Runtime>,
    records: Mutex<Vec<Weak<Mutex<Record>>>>,
}

/// A background loop's handle on its status.
pub struct Job {
    runtime: Arc<dyn Runtime>,
    record: Arc<Mutex<Record>>,
}

#[derive(Default)]
struct Record {
    status: JobStatus,
    /// How many of the job's tasks wait for each.
    blockers: BTreeMap<Blocker, usize>,
    failed_at: Option<Instant>,
}

/// Lasts as long as a wait does.
pub struct Blocked<'a>(&'a Job, Blocker);

impl Jobs {
    /// With no job yet.
    pub fn new(runtime: Arc<dyn Runtime>) -> Self {
        Self { runtime, records: Mutex::default() }
    }

    /// Lists a job until it is dropped. It counts its work in `unit`.
    pub fn add(&self, name: &str, disk: Option<&str>, unit: &str) -> Job {
        let (name, disk, unit) = (name.into(), disk.map(Into::into), unit.into());
        let status = JobStatus { name, disk, unit, ..JobStatus::default() };
        let record = Arc::new(Mutex::new(Record { status, ..Record::default() }));
        let mut records = self.records.lock();
        records.retain(|record| record.strong_count() > 0);
        records.push(Arc::downgrade(&record));
        Job { runtime: self.runtime.clone(), record }
    }

    /// The node's own jobs first, and then those of each disk.
    pub fn statuses(&self, map: &Map) -> Vec<JobStatus> {
        let status = |record: Arc<Mutex<Record>>| {
            let record = record.lock();
            let mut blockers = Vec::from_iter(record.blockers.iter().filter(|it| *it.1 > 0));
            blockers.sort_by_key(|&(_, tasks)| std::cmp::Reverse(tasks));
            JobStatus {
                waiting_for: blockers.iter().map(|(blocker, _)| blocker.describe(map)).collect(),
                last_error_age_s: record.failed_at.map(|at| (self.runtime.now() - at).as_secs()),
                ..record.status.clone()
            }
        };
        let mut all: Vec<_> =
            self.records.lock().iter().filter_map(Weak::upgrade).map(status).collect();
        all.sort_by(|a, b| (&a.disk, &a.name).cmp(&(&b.disk, &b.name)));
        all
    }
}

impl Job {
    /// Says how much there is to do. With nothing the job is idle.
    pub fn set_left(&self, left: usize) {
        let status = &mut self.record.lock().status;
        status.left = left as u64;
        status.state = match status.state {
            _ if left == 0 => JobState::Idle,
            JobState::Idle => JobState::Running,
            unchanged => unchanged,
        };
    }

    /// Says that so much of it has been done.
    pub fn advance(&self, count: usize) {
        let status = &mut self.record.lock().status;
        status.done += count as u64;
        status.left = status.left.saturating_sub(count as u64);
        status.state = if status.left == 0 { JobState::Idle } else { JobState::Running };
    }

    /// Notes progress.
    pub fn add_bytes(&self, bytes: u64) {
        let status = &mut self.record.lock().status;
        (status.bytes, status.state) = (status.bytes + bytes, JobState::Running);
    }

    /// Notes an error, after which the job tries again.
    pub fn fail(&self, error: impl Display) {
        let mut record = self.record.lock();
        record.status.last_error = Some(error.to_string());
        (record.status.state, record.failed_at) = (JobState::Retrying, Some(self.runtime.now()));
    }

    /// Shows the job as held back until the answer is dropped.
    pub fn block(&self, blocker: Blocker) -> Blocked<'_> {
        *self.record.lock().blockers.entry(blocker).or_default() += 1;
        Blocked(self, blocker)
    }

    /// Shows the job as held back by `blocker` until `wait` is over.
    pub async fn wait<T>(&self, blocker: Blocker, wait: impl Future<Output = T>) -> T {
        let _blocked = self.block(blocker);
        wait.await
    }

    /// One attempt at one unit of work, all of which is waiting for `blocker`.
    pub async fn attempt<T, E: Display>(
        &self,
        blocker: Blocker,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        self.set_left(1);
        self.wait(blocker, work).await.inspect(|_| self.advance(1)).inspect_err(|it| self.fail(it))
    }

    /// Runs `work` under the CPU throttle, and shows when that keeps it from running.
    pub async fn in_background<T>(
        &self,
        throttle: &CpuThrottle,
        counters: &Counters,
        work: impl Future<Output = T>,
    ) -> T {
        let (has_run, mut work, mut blocked) = (AtomicBool::new(false), pin!(work), None);
        let mut throttled = pin!(throttle.run(
            &*self.runtime,
            counters,
            poll_fn(|context| {
                has_run.store(true, Relaxed);
                work.as_mut().poll(context)
            })
        ));
        poll_fn(|context| {
            let outcome = throttled.as_mut().poll(context);
            blocked = (!has_run.swap(false, Relaxed)).then(|| self.block(Blocker::CpuThrottle));
            outcome
        })
        .await
    }
}

impl Drop for Blocked<'_> {
    fn drop(&mut self) {
        self.0.record.lock().blockers.entry(self.1).and_modify(|tasks| *tasks -= 1);
    }
}
