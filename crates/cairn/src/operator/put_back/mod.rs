//! `cairn admin put-back`: writing what `cairn check-disk --export` has saved into a cluster.

mod plan;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::path::{Component, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{self, SHA256};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use serde::Serialize;

use self::plan::Leave;
use super::client::{InDoubt, PutBackSession};
use super::{AdminArgs, AdminClient};
use crate::admin::api::Status;
use crate::admin::put_back::Request;
use crate::offline::listing::{ExportedBucket, LIST_FILE, Line, SUMMARY_FILE, Summary};

const KEYS_AT_ONCE: usize = 8;

#[derive(clap::Args)]
pub struct PutBackArgs {
    /// What `cairn check-disk --export` wrote
    folder: PathBuf,
    /// Only this bucket, or only its keys that begin so
    #[arg(long, value_name = "BUCKET[/PREFIX]")]
    only: Option<String>,
    #[command(flatten)]
    leave: Leave,
}

/// In keys, each with all its versions.
#[derive(Default, Serialize)]
struct Outcome {
    put_back: usize,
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

/// The versions of each key of one bucket, oldest first.
type Keys = BTreeMap<String, Vec<Line>>;

impl PutBackArgs {
    /// Fails if anything is left or unfinished. To run it again repeats nothing.
    pub fn run(&self, args: &AdminArgs, client: &AdminClient, status: &Status) -> Result<ExitCode> {
        let (summary, buckets) = self.load()?;
        let bar = ProgressBar::new(buckets.values().map(|keys| keys.len() as u64).sum());
        let sessions: Vec<_> =
            (0..KEYS_AT_ONCE).map(|_| client.put_back()).collect::<Result<_>>()?;
        let outcome = Mutex::new(Outcome::default());
        for (id, keys) in &buckets {
            let bucket = match destination(*id, &summary.buckets[id], status) {
                Ok(name) => name,
                Err(why) => {
                    outcome.lock().leave(keys.len(), why.to_string());
                    continue;
                }
            };
            let queue = Mutex::new(bar.wrap_iter(keys.iter()));
            let work = |session| {
                for (key, lines) in std::iter::from_fn(|| queue.lock().next()) {
                    match self.put_back(session, bucket, key, lines) {
                        Ok(Progress::PutBack) => outcome.lock().put_back += 1,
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

    /// Reads the whole list before anything is written.
    fn load(&self) -> Result<(Summary, BTreeMap<u64, Keys>)> {
        let [summary_path, list_path] = [SUMMARY_FILE, LIST_FILE].map(|it| self.folder.join(it));
        let text = fs::read_to_string(&summary_path).with_context(|| {
            format!("this is no export, or an unfinished one, or one of 0.2.0, which saved only bytes: {}", summary_path.display())
        })?;
        // An operator may have written a bucket's name into it.
        let summary: Summary = serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .with_context(|| summary_path.display().to_string())?;
        let list = File::open(&list_path).with_context(|| list_path.display().to_string())?;
        let only = self.only.as_deref().map(|it| it.split_once('/').unwrap_or((it, "")));
        let (mut buckets, mut count) = (BTreeMap::<u64, Keys>::new(), 0);
        for text in BufReader::new(list).lines() {
            count += 1;
            let place = || format!("line {count} of {}", list_path.display());
            let line: Line =
                serde_json::from_str(&text.with_context(place)?).with_context(place)?;
            let bucket = summary.buckets.get(&line.bucket);
            let bucket = bucket
                .with_context(|| format!("{SUMMARY_FILE} lacks the bucket of {}", place()))?;
            if only.is_none_or(|(name, prefix)| {
                bucket.name.as_deref() == Some(name) && line.key.starts_with(prefix)
            }) {
                let line = Line { disputed: line.disputed || bucket.removed, ..line };
                buckets
                    .entry(line.bucket)
                    .or_default()
                    .entry(line.key.clone())
                    .or_default()
                    .push(line);
            }
        }
        ensure!(
            count == summary.lines,
            "{} has {count} lines, and was written with {}; to put back a part, use --only",
            list_path.display(),
            summary.lines
        );
        ensure!(only.is_none() || !buckets.is_empty(), "nothing in the export matches --only");
        for lines in buckets.values_mut().flat_map(Keys::values_mut) {
            lines.sort_by(|one, other| one.order.cmp(&other.order));
        }
        Ok((summary, buckets))
    }

    /// An error means that the key is as it was.
    fn put_back(
        &self,
        session: &PutBackSession,
        bucket: &str,
        key: &str,
        lines: &[Line],
    ) -> Result<Progress> {
        let held = session.holdings(bucket, key)?;
        let steps = plan::steps(lines, &held, self.leave)?;
        // The node checks each file too, but too late for the writes before it.
        steps.iter().skip(1).try_for_each(|line| self.check_file(line))?;
        let mut over = held.current.clone();
        for (done, line) in steps.iter().enumerate() {
            let object = line.description.clone().zip(line.sha256.clone());
            let request = Request {
                bucket: bucket.into(),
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
        Ok(if steps.is_empty() { Progress::AlreadyThere } else { Progress::PutBack })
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

/// The bucket to write to. None is created, as an export does not say who may use it.
fn destination<'a>(id: u64, bucket: &'a ExportedBucket, status: &Status) -> Result<&'a str> {
    let name = bucket
        .name
        .as_ref()
        .with_context(|| format!("bucket {id}: it has no name; write that into {SUMMARY_FILE}"))?;
    let settings = match bucket {
        ExportedBucket { has_object_lock: true, .. } => " and Object Lock",
        ExportedBucket { has_versions: true, .. } => " and versioning",
        _ => "",
    };
    let depth = bucket.grouping_depth;
    ensure!(
        status.buckets.contains(name),
        "{name}: there is no such bucket; create it, with a grouping depth of {depth}{settings}"
    );
    Ok(name)
}
