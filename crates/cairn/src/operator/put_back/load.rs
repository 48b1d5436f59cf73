//! Reading an export, all of it before anything is written.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;

use crate::admin::parting::History;
use crate::offline::listing::{
    ABSENT_FILE, Absence, Absent, ExportedBucket, HISTORY_FILE, LIST_FILE, Line, SUMMARY_FILE,
    Summary,
};

/// The part of an export that is wanted.
pub struct Export {
    pub history: History,
    /// By id.
    pub buckets: BTreeMap<u64, Bucket>,
}

pub struct Bucket {
    /// One that the disk does not know is made from the id.
    pub name: String,
    pub settings: ExportedBucket,
    pub keys: Keys,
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
    /// Why the last line may not be the key's newest version.
    pub fn lost_newest(&self) -> Option<&'static str> {
        self.absent.iter().find_map(|it| match it.why {
            Absence::Deleted | Absence::DamagedOlder => None,
            Absence::Damaged => Some("its newest version was damaged on the disk"),
            Absence::IndexLost => Some("the disk's index may have lost its newest version"),
        })
    }
}

impl Export {
    /// With `only` that bucket, if one is given, and the keys that are wanted.
    pub fn load(
        folder: &Path,
        only: Option<&str>,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Result<Self> {
        let summary_path = folder.join(SUMMARY_FILE);
        ensure!(
            summary_path.try_exists()?,
            "this is no export, or an unfinished one, or one of 0.2.0, which saved only bytes: it lacks {}",
            summary_path.display()
        );
        let summary: Summary = read(&summary_path)?;
        let history = read(&folder.join(HISTORY_FILE))?;
        let mut buckets = BTreeMap::from_iter(summary.buckets.into_iter().map(|(id, settings)| {
            let name = settings.name.clone().unwrap_or_else(|| format!("bucket-{id}"));
            (id, Bucket { name, settings, keys: Keys::new() })
        }));
        let is_chosen = |it: &Bucket| only.is_none_or(|name| it.name == name);
        let mut add = |id, key: String, add: &mut dyn FnMut(&mut Exported)| {
            let bucket = buckets.get_mut(&id);
            let bucket = bucket.with_context(|| format!("{SUMMARY_FILE} lacks its bucket"))?;
            if is_chosen(bucket) && is_wanted(&key) {
                add(bucket.keys.entry(key).or_default());
            }
            Ok(())
        };
        read_lines(&folder.join(LIST_FILE), summary.lines, |it: Line| {
            let (id, key, mut it) = (it.bucket, it.key.clone(), Some(it));
            add(id, key, &mut |key| key.lines.extend(it.take()))
        })?;
        read_lines(&folder.join(ABSENT_FILE), summary.absent, |it: Absent| {
            let (id, key, mut it) = (it.bucket, it.key.clone(), Some(it));
            add(id, key, &mut |key| key.absent.extend(it.take()))
        })?;
        buckets.retain(|_, it| is_chosen(it));
        for key in buckets.values_mut().flat_map(|it| it.keys.values_mut()) {
            key.lines.sort_by(|one, other| one.order.cmp(&other.order));
        }
        Ok(Self { history, buckets })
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
