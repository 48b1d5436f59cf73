//! One pass over the source, with a bounded number of keys in hand.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use hyper::Method;
use indicatif::ProgressBar;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

use crate::bucket::{Bucket, Request, Settings};
use crate::copy::{Extra, Options, Transfer};
use crate::error::{Result, retry};
use crate::ledger::Ledger;
use crate::listing::{Listed, Listing};
use crate::replay::Replay;
use crate::report::{Notes, Report};

const PAGE_KEYS: usize = 1000;
const SECOND_LOOK_AFTER: Duration = Duration::from_secs(1);
const SHOW_EVERY: Duration = Duration::from_millis(200);

/// What a command line asks for.
pub struct Plan {
    pub source: Bucket,
    pub destination: Bucket,
    pub prefix: String,
    pub task: Task,
    pub options: Options,
}

pub enum Task {
    Import { state: PathBuf, is_quick: bool, without: Vec<Extra> },
    Restore { as_of_s: i64 },
    Compare { skips_markers: bool },
}

/// A key, and its versions on both sides. A restore has only one side.
struct Job {
    key: String,
    wanted: Vec<Listed>,
    found: Vec<Listed>,
}

struct Pass {
    transfer: Transfer,
    prefix: String,
    task: Task,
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
            let mapped = pass.write_map();
            outcome.context("stopped early; run the same command again once this is mended")?;
            mapped?;
            Ok(status)
        })
    }

    async fn prepare(self) -> anyhow::Result<Pass> {
        let Self { mut source, mut destination, prefix, task, options } = self;
        // A mistyped endpoint should not take minutes to show.
        let patience = options.retry_for.min(Duration::from_secs(10));
        for bucket in [&mut source, &mut destination] {
            retry(patience, || reach(bucket, &prefix)).await.with_context(|| {
                let (name, side) = (&bucket.name, bucket.side);
                format!("cannot list {name:?} at {side}; check its endpoint, key and region, and that the bucket exists")
            })?;
            bucket.settings =
                retry(patience, || Settings::read(bucket)).await.with_context(|| {
                    format!("cannot read the versioning and Object Lock of {:?}", bucket.name)
                })?;
        }
        let (ledger, is_quick, without) = match &task {
            Task::Restore { .. } => {
                // In a suspended bucket a copy would replace the null version.
                ensure!(
                    source.settings.versioning == "Enabled",
                    "versioning is not enabled in {}; if it is suspended, enable it first",
                    source.name
                );
                (None, false, Vec::new())
            }
            Task::Compare { .. } => {
                let are_versioned = [&source, &destination].map(|it| it.settings.has_versions());
                ensure!(
                    are_versioned == [true; 2],
                    "a second site and its first both have versioning"
                );
                (None, false, Vec::new())
            }
            Task::Import { state, is_quick, without } => {
                Settings::check_import(&source.settings, &destination.settings, &destination.name)?;
                // Amazon changes a bucket's date along with its policy, so the source is known by its endpoint.
                let from = at_its_host(&source);
                let to = retry(patience, || identify(&destination)).await?;
                let ledger = Ledger::open(state, &format!("from {from} to {to}"))?;
                if misses_grouping(&source, &destination, &prefix).await == Some(true) {
                    eprintln!(
                        "{0} has no grouping depth, so each listing of a folder will ask every disk. If \
                         folders are listed often, import into a bucket that is made with \
                         `cairn admin create-bucket NAME --grouping-depth N`. It cannot be added later.",
                        destination.name
                    );
                }
                (Some(ledger), *is_quick, without.clone())
            }
        };
        let (progress, parts) =
            (ProgressBar::new_spinner(), Semaphore::new(options.parts_at_once()));
        let report = Report::new(progress.clone(), options.dry_run).into();
        let transfer =
            Transfer { source, destination, ledger, is_quick, without, options, parts, progress };
        Ok(Pass { transfer, prefix, task, report })
    }
}

impl Pass {
    /// Walks both listings side by side, so that no request is needed to learn what the destination has.
    async fn list(&self, jobs: mpsc::Sender<Job>) -> Result<()> {
        let Transfer { source, destination, options, .. } = &self.transfer;
        let has_two_sides = !matches!(self.task, Task::Restore { .. });
        let listing = |bucket| Listing::new(bucket, &self.prefix, options.retry_for);
        let (mut originals, mut copies) =
            (listing(source), has_two_sides.then(|| listing(destination)));
        loop {
            let next_copy = async {
                let Some(copies) = &mut copies else { return Ok(None) };
                copies.peek().await
            };
            let (original, copy) = tokio::try_join!(originals.peek(), next_copy)?;
            let Some(key) = original.into_iter().chain(copy).min().cloned() else { return Ok(()) };
            let wanted = originals.take(&key).await?;
            let found = match &mut copies {
                Some(copies) => copies.take(&key).await?,
                None => Vec::new(),
            };
            drop(jobs.send(Job { key, wanted, found }).await);
        }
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
        let (notes, is_first) = (Notes::default(), AtomicBool::new(true));
        let attempt = || self.attempt(&job, &notes, is_first.swap(false, Relaxed));
        let outcome = retry(transfer.options.retry_for, attempt).await;
        self.report.lock().note(&job.key, notes, &outcome);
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

    async fn attempt(&self, job: &Job, notes: &Notes, is_first: bool) -> Result<()> {
        let (transfer, Job { key, wanted, found }) = (&self.transfer, job);
        if let Task::Restore { as_of_s } = self.task {
            let outcome = transfer.restore(key, wanted, as_of_s).await?;
            outcome.into_iter().for_each(|outcome| notes.add("", outcome));
            return Ok(());
        }
        if let Task::Compare { skips_markers } = self.task {
            return self.compare(job, notes, skips_markers).await;
        }
        let ledger = transfer.ledger.as_ref().expect("an import has a ledger");
        let replay = Replay { transfer, ledger, key, notes };
        if is_first {
            return replay.run(wanted, found).await;
        }
        // A write that got no answer may have happened.
        notes.stopped_at("");
        let found = Listing::of_one(&transfer.destination, key).await?;
        replay.run(wanted, &found).await
    }

    /// A key that differs gets a second look, as a write may have been on its way.
    async fn compare(&self, job: &Job, notes: &Notes, skips_markers: bool) -> Result<()> {
        let (transfer, Job { key, wanted, found }) = (&self.transfer, job);
        let outcomes = match transfer.compare_sites(key, [wanted, found], skips_markers).await {
            Ok(outcomes) if outcomes.iter().all(|it| it.1.trouble().is_none()) => outcomes,
            _ => {
                tokio::time::sleep(SECOND_LOOK_AFTER).await;
                let found = Listing::of_one(&transfer.destination, key).await?;
                let wanted = Listing::of_one(&transfer.source, key).await?;
                transfer.compare_sites(key, [&wanted, &found], skips_markers).await?
            }
        };
        outcomes.into_iter().for_each(|(id, outcome)| notes.add(&id, outcome));
        Ok(())
    }

    fn write_map(&self) -> anyhow::Result<()> {
        let Transfer { ledger, options, .. } = &self.transfer;
        let (Task::Import { state, .. }, Some(ledger), false) =
            (&self.task, ledger, options.dry_run)
        else {
            return Ok(());
        };
        let mut path = state.clone().into_os_string();
        path.push(".jsonl");
        ledger.write_map(path.as_ref()).with_context(|| format!("cannot write {}", path.display()))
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

/// Whether the source has folders, and the destination is an empty bucket of Cairn that does not group
/// them. That is the last moment to choose.
async fn misses_grouping(source: &Bucket, destination: &Bucket, prefix: &str) -> Option<bool> {
    let head = destination.exchange(Request::new(Method::HEAD, "")).await.ok()?;
    head.headers().get("x-cairn-grouping-depth").filter(|&depth| depth == "0")?;
    let list =
        || Request::new(Method::GET, "").query("list-type", "2").query("encoding-type", "url");
    let copies = destination.document(list().query("max-keys", "1")).await.ok()?;
    copies.all("Contents").next().is_none().then_some(())?;
    let originals = source.document(list().query("prefix", prefix)).await.ok()?;
    let is_in_a_folder = |key: &str| key.contains('/') || key.contains("%2F");
    Some(originals.all("Contents").any(|it| is_in_a_folder(it.text("Key"))))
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
