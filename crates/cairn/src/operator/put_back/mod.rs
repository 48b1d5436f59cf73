//! `cairn admin put-back`: writing what `cairn check-disk --export` has saved into a cluster.

mod load;
mod plan;

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Component, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{self, SHA256};
use cairn_map::{PartitionId, Timeline};
use cairn_store::Version;
use indicatif::ProgressBar;
use parking_lot::Mutex;
use serde::Serialize;

use self::load::{Export, Exported};
use self::plan::{Leave, Plan};
use super::client::{InDoubt, PutBackSession};
use super::{AdminArgs, AdminClient};
use crate::admin::parting::{Origin, Parting};
use crate::admin::put_back::{Comparison, Request};
use crate::offline::listing::{ExportedBucket, Line, SUMMARY_FILE};

const KEYS_AT_ONCE: usize = 8;

#[derive(clap::Args)]
pub struct PutBackArgs {
    /// What `cairn check-disk --export` wrote
    folder: PathBuf,
    /// Only this bucket, or only its keys that begin so
    #[arg(long, value_name = "BUCKET[/PREFIX]")]
    only: Option<String>,
    /// Take the prefix of --only for a whole key
    #[arg(long, requires = "only")]
    exact: bool,
    /// Write into this bucket, whoever it belongs to
    #[arg(long, value_name = "BUCKET", requires = "only")]
    into: Option<String>,
    #[command(flatten)]
    leave: Leave,
}

/// In keys, each with all its versions.
#[derive(Default, Serialize)]
struct Outcome {
    put_back: usize,
    /// With those that only the cluster has written since.
    already_there: usize,
    /// Those that are as they were.
    left: usize,
    /// Which were left, and why.
    reasons: Vec<String>,
    /// Which were or may have been changed before a failure, and how.
    unfinished: Vec<String>,
}

/// What became of a key that was not left.
enum Progress {
    AlreadyThere,
    PutBack,
    Unfinished(String),
}

/// The bucket to write to.
struct Destination<'a> {
    name: &'a str,
    id: u64,
    /// `None` unless it is the very bucket that was exported. No other has had any of the disk's writes.
    parting: Option<&'a Parting>,
    timeline: Option<&'a Timeline>,
}

impl plan::Past for Destination<'_> {
    fn origin(&self, partition: PartitionId, write: Version) -> Origin {
        match (self.parting, self.timeline) {
            (None, _) => Origin::Apart,
            (Some(_), None) => Origin::Unknown,
            (Some(parting), Some(disk)) => parting.origin(disk, partition, write),
        }
    }

    fn is_the_same_bucket(&self) -> bool {
        self.parting.is_some()
    }
}

impl PutBackArgs {
    /// Fails if anything is left or unfinished. To run it again repeats nothing.
    pub fn run(&self, args: &AdminArgs, client: &AdminClient) -> Result<ExitCode> {
        let mut export = Export::load(&self.folder, |bucket, key| self.is_wanted(bucket, key))?;
        ensure!(
            self.only.is_none() || !export.buckets.is_empty(),
            "nothing in the export matches --only"
        );
        let cluster = client.put_back()?.compare(&export.history)?;
        let buckets = std::mem::take(&mut export.buckets);
        let bar = ProgressBar::new(buckets.values().map(|keys| keys.len() as u64).sum());
        let sessions: Vec<_> =
            (0..KEYS_AT_ONCE).map(|_| client.put_back()).collect::<Result<_>>()?;
        let outcome = Mutex::new(Outcome::default());
        for (id, mut keys) in buckets {
            let destination = self.destination(id, &export, &cluster);
            // A delete says nothing of any other bucket than its own.
            if !destination.as_ref().is_ok_and(|it| it.parting.is_some()) {
                keys.retain(|_, it| !it.has_only_deletes());
                keys.values_mut().for_each(|key| key.absent.retain(|it| !it.is_deleted()));
            }
            let destination = match destination {
                Ok(destination) => destination,
                Err(_) if keys.is_empty() => continue,
                Err(why) => {
                    outcome.lock().leave(keys.len(), why.to_string());
                    continue;
                }
            };
            let (bucket, queue) = (destination.name, Mutex::new(bar.wrap_iter(keys.iter())));
            let work = |session| {
                for (key, exported) in std::iter::from_fn(|| queue.lock().next()) {
                    match self.put_back(session, &destination, key, exported) {
                        Ok(Progress::PutBack) => outcome.lock().put_back += 1,
                        Ok(Progress::AlreadyThere) if exported.has_only_deletes() => {}
                        Ok(Progress::AlreadyThere) => outcome.lock().already_there += 1,
                        Ok(Progress::Unfinished(how)) => {
                            outcome.lock().unfinished.push(format!("{key:?} in {bucket}: {how}"))
                        }
                        Err(why) => {
                            outcome.lock().leave(1, format!("{key:?} in {bucket}: {why:#}"))
                        }
                    }
                }
            };
            std::thread::scope(|scope| {
                sessions.iter().for_each(|it| drop(scope.spawn(|| work(it))))
            });
        }
        bar.finish_and_clear();
        let mut outcome = outcome.into_inner();
        outcome.reasons.sort();
        outcome.unfinished.sort();
        let Outcome { put_back, already_there, left, reasons, unfinished } = &outcome;
        let mut text = String::from_iter(reasons.iter().map(|reason| format!("left: {reason}\n")));
        text.extend(unfinished.iter().map(|how| format!("unfinished: {how}\n")));
        text +=
            &format!("Keys put back: {put_back}. Already there: {already_there}. Left: {left}.");
        if !unfinished.is_empty() {
            text += &format!(
                " Unfinished: {}. Look at those now. To finish one may take --overwrite.",
                unfinished.len()
            );
        }
        args.show(&outcome, text)?;
        Ok(if *left == 0 && unfinished.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    fn is_wanted(&self, bucket: Option<&str>, key: &str) -> bool {
        self.only.as_deref().is_none_or(|only| {
            let (name, prefix) = only.split_once('/').unwrap_or((only, ""));
            bucket == Some(name) && if self.exact { key == prefix } else { key.starts_with(prefix) }
        })
    }

    /// Where the bucket with that `id` goes. None is created, as an export does not say who may use it.
    fn destination<'a>(
        &'a self,
        id: u64,
        export: &'a Export,
        cluster: &'a Comparison,
    ) -> Result<Destination<'a>> {
        let bucket = &export.summary.buckets[&id];
        let name = (self.into.as_ref().or(bucket.name.as_ref())).with_context(|| {
            format!("bucket {id}: it has no name; write that into {SUMMARY_FILE}")
        })?;
        let was_removed = bucket.removed || cluster.removed_buckets.contains(&id);
        ensure!(
            self.leave.disputed || !was_removed,
            "{name}: the exported bucket has been removed; to put its objects into another, add \
             --disputed --only {name} --into BUCKET",
            name = bucket.name.as_ref().unwrap_or(name)
        );
        let settings = match bucket {
            ExportedBucket { has_object_lock: true, .. } => " and Object Lock",
            ExportedBucket { has_versions: true, .. } => " and versioning",
            _ => "",
        };
        let depth = bucket.grouping_depth;
        let &found = cluster.buckets.get(name).with_context(|| {
            format!("{name}: there is no such bucket; create it, with a grouping depth of {depth}{settings}")
        })?;
        let is_chosen = self.into.is_some() || bucket.name != bucket.name_on_disk;
        ensure!(
            found == id || is_chosen || cluster.parting.is_none(),
            "{name}: another bucket has that name now, and may be somebody else's; to put the \
             objects into it or a third, add --only {name} --into BUCKET"
        );
        let parting = cluster.parting.as_ref().filter(|_| found == id);
        Ok(Destination { name, id: found, parting, timeline: export.history.timeline.as_ref() })
    }

    /// An error means that the key is as it was.
    fn put_back(
        &self,
        session: &PutBackSession,
        bucket: &Destination,
        key: &str,
        exported: &Exported,
    ) -> Result<Progress> {
        let held = session.holdings(bucket.name, key)?;
        let Plan { steps, undone } = plan::make(exported, &held, bucket, self.leave)?;
        // The node checks each file too, but too late for the writes before it.
        steps.iter().skip(1).try_for_each(|line| self.check_file(line))?;
        let mut over = held.current.clone();
        for (done, line) in steps.iter().enumerate() {
            let object = line.description.clone().zip(line.sha256.clone());
            let request = Request {
                bucket: bucket.name.into(),
                bucket_id: Some(bucket.id),
                key: key.into(),
                over,
                keep_versions: held.keeps_versions,
                object,
            };
            let written = self.open(line).and_then(|file| match file {
                None => session.write(&request, io::empty()),
                Some(file) => session.write(&request, file),
            });
            over = match written {
                Ok(order) => order,
                Err(why) if done == 0 && !why.is::<InDoubt>() => return Err(why),
                Err(why) => return Ok(Progress::cut_short(&steps, done, &why)),
            };
        }
        Ok(match (steps.is_empty(), undone.is_empty()) {
            (_, false) => Progress::Unfinished(undone.join("; ")),
            (true, true) => Progress::AlreadyThere,
            (false, true) => Progress::PutBack,
        })
    }

    /// A delete marker has no file.
    fn open(&self, line: &Line) -> Result<Option<File>> {
        let Some(file) = &line.file else { return Ok(None) };
        let is_inside = file.components().all(|it| matches!(it, Component::Normal(_)));
        ensure!(is_inside, "{file:?} is outside the export");
        File::open(self.folder.join(file)).map(Some).with_context(|| format!("{file:?}"))
    }

    fn check_file(&self, line: &Line) -> Result<()> {
        let Some(file) = self.open(line)? else { return Ok(()) };
        let (mut file, mut digest) = (BufReader::new(file), digest::Context::new(&SHA256));
        while !file.fill_buf()?.is_empty() {
            digest.update(file.buffer());
            file.consume(file.buffer().len());
        }
        let is_intact = line.sha256 == Some(hex::encode(digest.finish()));
        ensure!(
            is_intact,
            "the file of version {} has changed since it was exported",
            line.version_id
        );
        Ok(())
    }
}

impl Progress {
    fn cut_short(steps: &[&Line], done: usize, why: &anyhow::Error) -> Self {
        let current = steps[..done].last().map_or_else(String::new, |last| match &last.file {
            Some(file) => format!(", which made the old version {file:?} current"),
            None => ", which made an old delete marker current".into(),
        });
        Self::Unfinished(format!("wrote {done} of {} versions{current}; {why:#}", steps.len()))
    }
}

impl Outcome {
    fn leave(&mut self, keys: usize, reason: String) {
        self.left += keys;
        self.reasons.push(reason);
    }
}
