//! `cairn admin put-back`: writing what `cairn check-disk --export` has saved into a cluster.
//!
//! Nothing says which side of a divergence wrote later, or what clients have deleted since. So each run
//! writes only into buckets that it has made, and an operator copies from there.

mod compare;
mod load;

use std::fmt::Write;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Component, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::digest::{self, SHA256};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use serde::Serialize;

use self::compare::Difference;
use self::load::{Bucket, Export, Exported};
use super::client::{InDoubt, PutBackSession};
use super::{AdminArgs, AdminClient};
use crate::admin::parting::Comparison;
use crate::admin::put_back::{NewBucket, Request};
use crate::offline::listing::{ExportedBucket, Line};

const KEYS_AT_ONCE: usize = 8;
const LONGEST_NAME_CHARS: usize = 63;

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
    /// Give the new bucket this name, which must be free [default: BUCKET-put-back]
    #[arg(long, value_name = "NAME", requires = "only")]
    into: Option<String>,
    /// Write nothing, and only say where the export differs from the cluster
    #[arg(long, conflicts_with = "into")]
    compare: bool,
}

/// What came of one exported bucket.
#[derive(Default, Serialize)]
struct Outcome {
    bucket: String,
    /// The new bucket, if one was made.
    into: Option<String>,
    /// In keys, each with all its versions.
    put_back: usize,
    /// What is not there in full, or could not be compared, and why.
    failures: Vec<String>,
    /// The keys that were disputed on the disk.
    disputed: Vec<String>,
    /// `None` if the cluster does not have the bucket.
    differences: Option<Vec<Difference>>,
}

/// The bucket to write to.
struct Destination {
    settings: NewBucket,
    id: u64,
}

impl PutBackArgs {
    /// Fails unless every key is written in full, and every bucket compared.
    pub fn run(&self, args: &AdminArgs, client: &AdminClient) -> Result<ExitCode> {
        let export = Export::load(&self.folder, self.only().unzip().0, |key| self.is_wanted(key))?;
        let count = export.buckets.len();
        ensure!(self.only.is_none() || count > 0, "nothing in the export matches --only");
        ensure!(
            self.into.is_none() || count == 1,
            "the export has {count} buckets of that name; leave out --into"
        );
        let sessions: Vec<_> =
            (0..KEYS_AT_ONCE).map(|_| client.put_back()).collect::<Result<_>>()?;
        let mut outcomes = Vec::new();
        for (&id, bucket) in &export.buckets {
            let mut outcome = Outcome { bucket: bucket.name.clone(), ..Outcome::default() };
            let disputed = bucket.keys.iter().filter(|it| it.1.lines.iter().any(|it| it.disputed));
            outcome.disputed.extend(disputed.map(|(key, _)| key.clone()));
            if !self.compare
                && let Err(why) = self.write_bucket(&sessions, bucket, &mut outcome)
            {
                outcome.failures.push(format!("no key was written: {why:#}"));
            }
            let prefix = self.only().unzip().1.unwrap_or_default().into();
            let question =
                Comparison { disk: export.history.clone(), bucket: id, prefix, after: None };
            match compare::differences(&sessions[0], question, &bucket.keys, |it| {
                self.is_wanted(it)
            }) {
                Ok(differences) => outcome.differences = differences,
                Err(why) => outcome.failures.push(format!("try again with --compare: {why:#}")),
            }
            let is_compared = outcome.differences.is_some();
            if is_compared && (export.history.floors.is_none() || export.history.timeline.is_none())
            {
                let why = "the export cannot show older deletes, as the disk's index is damaged or \
                           an earlier build made it";
                outcome.failures.push(why.into());
            }
            outcomes.push(outcome);
        }
        let mut text = String::new();
        outcomes.iter().try_for_each(|it| it.describe(&mut text))?;
        let put_back: usize = outcomes.iter().map(|it| it.put_back).sum();
        let failures: usize = outcomes.iter().map(|it| it.failures.len()).sum();
        args.show(&outcomes, format!("{text}Keys put back: {put_back}. Failures: {failures}."))?;
        Ok(if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    /// A bucket and a prefix.
    fn only(&self) -> Option<(&str, &str)> {
        self.only.as_deref().map(|only| only.split_once('/').unwrap_or((only, "")))
    }

    fn is_wanted(&self, key: &str) -> bool {
        let is_it = |(_, prefix)| if self.exact { key == prefix } else { key.starts_with(prefix) };
        self.only().is_none_or(is_it)
    }

    fn write_bucket(
        &self,
        sessions: &[PutBackSession],
        bucket: &Bucket,
        outcome: &mut Outcome,
    ) -> Result<()> {
        let (keys, unsaved): (Vec<_>, Vec<_>) =
            bucket.keys.iter().partition(|(_, it)| !it.lines.is_empty());
        let losses = unsaved.into_iter().filter_map(|(key, it)| Some((key, it.lost_newest()?)));
        outcome.failures.extend(losses.map(|(key, loss)| format!("{key:?}: {loss}")));
        if keys.is_empty() {
            ensure!(self.into.is_none(), "no object in the export matches --only");
            return Ok(());
        }
        let destination = self.create(&sessions[0], bucket)?;
        outcome.into = Some(destination.settings.name.clone());
        let bar = ProgressBar::new(keys.len() as u64);
        let (queue, outcome) = (Mutex::new(bar.wrap_iter(keys.into_iter())), Mutex::new(outcome));
        let work = |session| {
            for (key, exported) in std::iter::from_fn(|| queue.lock().next()) {
                match self.write_key(session, &destination, exported) {
                    Ok(()) => outcome.lock().put_back += 1,
                    Err(why) => outcome.lock().failures.push(format!("{key:?}: {why:#}")),
                }
            }
        };
        std::thread::scope(|scope| sessions.iter().for_each(|it| drop(scope.spawn(|| work(it)))));
        bar.finish_and_clear();
        outcome.lock().failures.sort();
        Ok(())
    }

    fn create(&self, session: &PutBackSession, bucket: &Bucket) -> Result<Destination> {
        let lines = || bucket.keys.values().flat_map(|it| &it.lines);
        let is_locked =
            |it: &Line| it.description.as_ref().is_some_and(|it| it.lock != Default::default());
        let has_lock = bucket.settings.has_object_lock || lines().any(is_locked);
        let has_versions = has_lock
            || bucket.settings.has_versions
            || lines().any(|it| it.version_id != "null" || it.file.is_none());
        let ExportedBucket { grouping_depth, ref encryption, key_depth, .. } = bucket.settings;
        for nth in 1.. {
            let name = self.into.clone().unwrap_or_else(|| name_of_copy(&bucket.name, nth));
            let settings = NewBucket {
                name,
                grouping_depth,
                has_versions,
                has_lock,
                encryption: encryption.clone(),
                key_depth,
            };
            match session.create(&settings)? {
                Some(id) => return Ok(Destination { settings, id }),
                None if self.into.is_some() => break,
                None => {}
            }
        }
        bail!("that bucket exists, and `put-back` writes only into a new one; choose another name")
    }

    /// Writes the key's versions, oldest first. Each write fails if a client has been quicker.
    fn write_key(
        &self,
        session: &PutBackSession,
        bucket: &Destination,
        exported: &Exported,
    ) -> Result<()> {
        let lines = &exported.lines;
        let is_whole =
            |it: &Line| it.file.is_some() == (it.description.is_some() && it.sha256.is_some());
        ensure!(lines.iter().all(is_whole), "the export has only its bytes; put them by hand");
        // The node checks each file too, but too late for the writes before it.
        lines.iter().skip(1).try_for_each(|line| self.check_file(line))?;
        let mut over = None;
        for (done, line) in lines.iter().enumerate() {
            let request = Request {
                bucket: bucket.settings.name.clone(),
                bucket_id: bucket.id,
                key: line.key.clone(),
                over,
                keep_versions: bucket.settings.has_versions,
                object: line.description.clone().zip(line.sha256.clone()),
            };
            let written = self.open(line).and_then(|file| match file {
                None => session.write(&request, io::empty()),
                Some(file) => session.write(&request, file),
            });
            over = match written {
                Err(why) if done > 0 || why.is::<InDoubt>() => {
                    bail!(
                        "only {done} of its {} versions are sure to be there: {why:#}",
                        lines.len()
                    )
                }
                written => written?,
            };
        }
        exported.lost_newest().map_or(Ok(()), |loss| bail!("{loss}, so an older one is current"))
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

impl Outcome {
    fn describe(&self, text: &mut String) -> std::fmt::Result {
        let Self { bucket, put_back, .. } = self;
        if let Some(into) = &self.into {
            writeln!(text, "{bucket}: {put_back} keys are in the new bucket {into}")?;
            if self.differences.is_none() && self.failures.is_empty() {
                writeln!(text, "{bucket}: it has been removed, or was never in this cluster")?;
            }
        }
        for Difference { kind, key, version_id } in self.differences.iter().flatten() {
            writeln!(text, "{bucket}: {}: {key:?}, version {version_id}", kind.in_words())?;
        }
        for key in &self.disputed {
            writeln!(text, "{bucket}: disputed on the disk, so it may have been deleted: {key:?}")?;
        }
        self.failures.iter().try_for_each(|why| writeln!(text, "{bucket}: FAILED: {why}"))
    }
}

/// For the `nth` copy of `bucket`.
fn name_of_copy(bucket: &str, nth: u32) -> String {
    let ending = if nth == 1 { "-put-back".into() } else { format!("-put-back-{nth}") };
    let start = String::from_iter(bucket.chars().take(LONGEST_NAME_CHARS - ending.len()));
    start.trim_end_matches('.').to_owned() + &ending
}

#[cfg(test)]
mod tests {
    use super::name_of_copy;

    #[test]
    fn the_copies_of_a_bucket_with_a_long_name_have_valid_names() {
        for length in 1..62 {
            let bucket = format!("{}.{}", "a".repeat(length), "b".repeat(62 - length));
            let names = [1, 2, 10].map(|nth| name_of_copy(&bucket, nth));
            assert!(names.iter().all(|it| cairn_s3::is_valid_bucket_name(it)), "{names:?}");
        }
    }
}
