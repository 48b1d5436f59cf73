//! One pass over the source, with a bounded number of keys in hand.

use std::ops::Bound;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use hyper::Method;
use indicatif::ProgressBar;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

use crate::bucket::{Bucket, Request};
use crate::copy::{Options, Transfer};
use crate::error::{Result, retry};
use crate::ledger::Ledger;
use crate::listing::{Entry, Listing};
use crate::object::Outcome;
use crate::report::Report;
use crate::safety;

const PAGE_KEYS: usize = 1000;
const SHOW_EVERY: Duration = Duration::from_millis(200);

/// What a command line asks for.
pub struct Plan {
    pub source: Bucket,
    pub destination: Bucket,
    pub prefix: String,
    /// `None` in an import.
    pub as_of_s: Option<i64>,
    /// `None` in a restore in place.
    pub state: Option<PathBuf>,
    pub options: Options,
}

enum Job {
    Listed(Entry),
    Unlisted(Entry),
}

struct Pass {
    transfer: Transfer,
    prefix: String,
    as_of_s: Option<i64>,
    report: Mutex<Report>,
}

impl Plan {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .enable_all()
            .build()?;
        runtime.block_on(async {
            let pass = Arc::new(self.prepare().await?);
            let (jobs, queue) = mpsc::channel(PAGE_KEYS);
            let outcome = tokio::select! {
                outcome = async { tokio::try_join!(pass.list(jobs), pass.work(queue)) } => outcome,
                never = pass.show_progress() => match never {},
            };
            let status = pass.report.lock().finish();
            outcome.context("stopped early; run the same command again once this is mended")?;
            Ok(status)
        })
    }

    async fn prepare(self) -> anyhow::Result<Pass> {
        let Self { source, destination, prefix, as_of_s, state, options } = self;
        // A mistyped endpoint should not take minutes to show.
        let patience = options.retry_for.min(Duration::from_secs(10));
        for bucket in [&source, &destination] {
            retry(patience, || reach(bucket, &prefix)).await.with_context(|| {
                let (name, side) = (&bucket.name, bucket.side);
                format!("cannot list {name:?} at {side}; check its endpoint, key and region, and that the bucket exists")
            })?;
        }
        if as_of_s.is_some() {
            let (name, mode) =
                (&source.name, retry(patience, || safety::versioning(&source)).await?);
            ensure!(
                !mode.is_empty(),
                "versioning is not enabled in {name}, so it has no earlier versions"
            );
            // There a copy would replace the null version.
            ensure!(
                state.is_some() || mode == "Enabled",
                "versioning is suspended in {name}; enable it first"
            );
        }
        if !options.idle {
            if state.is_some() {
                retry(patience, || safety::require_lasting_markers(&destination)).await?;
            }
            retry(patience, || safety::require_the_condition(&destination, &prefix)).await?;
        }
        let mut ledger = None;
        if let Some(path) = state {
            // Amazon changes a bucket's date along with its policy, so the source is known by its endpoint.
            let from = at_its_host(&source);
            let to = retry(patience, || identify(&destination)).await?;
            ledger = Some(Ledger::open(&path, &format!("from {from} to {to}"))?);
        }
        let (progress, parts) =
            (ProgressBar::new_spinner(), Semaphore::new(options.parts_at_once()));
        let report = Report::new(progress.clone(), options.dry_run).into();
        let transfer = Transfer { source, destination, ledger, options, parts, progress };
        Ok(Pass { transfer, prefix, as_of_s, report })
    }
}

impl Pass {
    async fn list(&self, jobs: mpsc::Sender<Job>) -> Result<()> {
        let Transfer { source, destination, ledger, options, .. } = &self.transfer;
        let mut listing = Listing::new(&self.prefix, self.as_of_s);
        let mut swept = Bound::Included(self.prefix.clone());
        while listing.has_more() {
            let page = retry(options.retry_for, || listing.fetch(source)).await?;
            let entries = listing.advance(&page)?;
            if !options.idle && ledger.is_some() {
                // A run can take weeks, in which someone may change the bucket.
                retry(options.retry_for, || safety::require_lasting_markers(destination)).await?;
            }
            if let (Some(ledger), None) = (ledger, self.as_of_s) {
                self.sweep(ledger, &mut swept, &entries, listing.has_more(), &jobs).await?;
            }
            for entry in entries {
                if self.transfer.is_unchanged(&entry)? {
                    self.report.lock().note(&entry.key, &Ok(Outcome::Unchanged));
                } else {
                    drop(jobs.send(Job::Listed(entry)).await);
                }
            }
        }
        Ok(())
    }

    /// Finds the keys that the ledger has and a sorted `page` lacks, from `start` to the page's end.
    async fn sweep(
        &self,
        ledger: &Ledger,
        start: &mut Bound<String>,
        page: &[Entry],
        has_more: bool,
        jobs: &mpsc::Sender<Job>,
    ) -> Result<()> {
        loop {
            let mut keys =
                ledger.keys(start.as_ref().map(String::as_str), &self.prefix, PAGE_KEYS)?;
            keys.retain(|key| !has_more || page.last().is_some_and(|last| *key <= last.key));
            let Some(last) = keys.last() else { break };
            *start = Bound::Excluded(last.clone());
            for key in keys {
                if page.binary_search_by(|entry| entry.key.cmp(&key)).is_err()
                    && ledger.get(&key)?.may_hold_data()
                {
                    drop(jobs.send(Job::Unlisted(Entry { key, ..Entry::default() })).await);
                }
            }
        }
        // This page's keys are about to be recorded.
        if let (Some(last), Bound::Included(key) | Bound::Excluded(key)) = (page.last(), &*start)
            && last.key >= *key
        {
            *start = Bound::Excluded(last.key.clone());
        }
        Ok(())
    }

    async fn work(self: &Arc<Self>, mut queue: mpsc::Receiver<Job>) -> Result<()> {
        let mut running = JoinSet::new();
        loop {
            tokio::select! {
                Some(job) = queue.recv(), if running.len() < self.transfer.options.jobs.into() => {
                    running.spawn(self.clone().carry_out(job));
                }
                Some(ended) = running.join_next() => ended.expect("no job panics")?,
                else => return Ok(()),
            }
        }
    }

    /// Fails only if the run should end.
    async fn carry_out(self: Arc<Self>, job: Job) -> Result<()> {
        let transfer = &self.transfer;
        let (entry, outcome) = match &job {
            Job::Listed(entry) => (entry, transfer.reconcile(entry).await),
            Job::Unlisted(entry) => (entry, transfer.reconcile_unlisted(entry).await),
        };
        self.report.lock().note(&entry.key, &outcome);
        match outcome {
            Err(error) if error.is_fatal() => Err(error),
            // One object may be damaged, or a whole store gone.
            Err(error) if error.is_transient() => {
                for bucket in [&transfer.source, &transfer.destination] {
                    retry(transfer.options.retry_for / 10, || reach(bucket, &self.prefix)).await?;
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    async fn show_progress(&self) -> std::convert::Infallible {
        loop {
            tokio::time::sleep(SHOW_EVERY).await;
            self.report.lock().show_progress();
        }
    }
}

async fn reach(bucket: &Bucket, prefix: &str) -> Result<()> {
    let list = Request::new(Method::GET, "").query("list-type", "2").query("encoding-type", "url");
    bucket.document(list.query("max-keys", "1").query("prefix", prefix)).await.map(drop)
}

/// Tells a bucket from others of its name: by its date if the key may see that, as endpoints change.
async fn identify(bucket: &Bucket) -> Result<String> {
    let name = &bucket.name;
    let all = match bucket.document(Request::default()).await {
        Err(error) if error.is_transient() => return Err(error),
        all => all.unwrap_or_default(),
    };
    let mut buckets = all.all("Buckets").flat_map(|it| it.all("Bucket"));
    Ok(match buckets.find(|it| it.text("Name") == name) {
        Some(found) => format!("{name} (created {})", found.text("CreationDate").escape_debug()),
        None => at_its_host(bucket),
    })
}

fn at_its_host(bucket: &Bucket) -> String {
    format!("{} (at {})", bucket.name, bucket.hosts().next().unwrap_or_default())
}
