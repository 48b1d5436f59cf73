//! Reading an export, all of it before anything is written.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;

use crate::admin::parting::History;
use crate::offline::listing::{
    ABSENT_FILE, Absence, Absent, HISTORY_FILE, LIST_FILE, Line, SUMMARY_FILE, Summary,
};

/// The part of an export that is wanted.
pub struct Export {
    pub summary: Summary,
    pub history: History,
    /// By id.
    pub buckets: BTreeMap<u64, Keys>,
}

pub type Keys = BTreeMap<String, Exported>;

/// What the disk had of one key.
#[derive(Default)]
pub struct Exported {
    /// Oldest first.
    pub lines: Vec<Line>,
    pub absent: Vec<Absent>,
}

impl Exported {
    /// What shows that the last line may not be the key's newest version, and the same in words.
    pub fn lost_newest(&self) -> Option<(&Absent, &'static str)> {
        self.absent.iter().find_map(|it| match it.why {
            Absence::Deleted => None,
            Absence::Damaged => Some((it, "its newest version was damaged on the disk")),
            Absence::IndexLost => Some((it, "the disk's index may have lost its newest version")),
        })
    }

    pub fn has_only_deletes(&self) -> bool {
        self.lines.is_empty() && self.absent.iter().all(Absent::is_deleted)
    }
}

impl Export {
    /// `is_wanted` is shown a bucket's name and a key.
    pub fn load(folder: &Path, is_wanted: impl Fn(Option<&str>, &str) -> bool) -> Result<Self> {
        let summary_path = folder.join(SUMMARY_FILE);
        ensure!(
            summary_path.try_exists()?,
            "this is no export, or an unfinished one, or one of 0.2.0, which saved only bytes: it lacks {}",
            summary_path.display()
        );
        let summary: Summary = read(&summary_path)?;
        let is_wanted = |id: u64, key: &str| {
            let bucket = summary.buckets.get(&id);
            let bucket = bucket.with_context(|| format!("{SUMMARY_FILE} lacks its bucket"))?;
            anyhow::Ok(is_wanted(bucket.name.as_deref(), key))
        };
        let history = read(&folder.join(HISTORY_FILE))?;
        let mut buckets = BTreeMap::<u64, Keys>::new();
        read_lines(&folder.join(LIST_FILE), summary.lines, |it: Line| {
            if is_wanted(it.bucket, &it.key)? {
                let keys = buckets.entry(it.bucket).or_default();
                keys.entry(it.key.clone()).or_default().lines.push(it);
            }
            Ok(())
        })?;
        read_lines(&folder.join(ABSENT_FILE), summary.absent, |it: Absent| {
            if is_wanted(it.bucket, &it.key)? {
                let keys = buckets.entry(it.bucket).or_default();
                keys.entry(it.key.clone()).or_default().absent.push(it);
            }
            Ok(())
        })?;
        for key in buckets.values_mut().flat_map(Keys::values_mut) {
            key.lines.sort_by(|one, other| one.order.cmp(&other.order));
        }
        Ok(Self { summary, history, buckets })
    }
}

fn read<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let place = || path.display().to_string();
    let text = fs::read_to_string(path).with_context(place)?;
    // An operator may have edited it.
    serde_json::from_str(text.trim_start_matches('\u{feff}')).with_context(place)
}

fn read_lines<T: DeserializeOwned>(
    path: &Path,
    written: u64,
    mut take: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    let (name, mut count) = (path.display(), 0);
    for text in BufReader::new(File::open(path).with_context(|| name.to_string())?).lines() {
        count += 1;
        let place = || format!("line {count} of {name}");
        let line = serde_json::from_str(&text.with_context(place)?).with_context(place)?;
        take(line).with_context(place)?;
    }
    ensure!(
        count == written,
        "{name} has {count} lines, and was written with {written}; to put back a part, use --only"
    );
    Ok(())
}
