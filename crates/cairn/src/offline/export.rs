//! Objects as files. Keys are chosen by strangers, so none may lead out of the folder.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use aws_lc_rs::digest::{self, SHA256};
use bytes::Bytes;
use cairn_cluster::key::{self, Kind, Parsed};
use cairn_cluster::{Description, VersionId, read_catalog, read_floors, read_timeline};
use cairn_map::{BucketId, CatalogEntry};
use cairn_s3::ObjectDescription;
use cairn_s3::encryption::{FolderKey, is_home_of_keys};
use cairn_s3::is_hidden_bucket;
use cairn_store::{Error, Handle, Key, Label, Version};
use serde::Serialize;

use super::current::may_have_lost_a_newer;
use super::listing::{
    ABSENT_FILE, Absence, Absent, ExportedBucket, HISTORY_FILE, LIST_FILE, Line, SUMMARY_FILE,
    Summary,
};
use super::{Found, describe, read};
use crate::admin::parting::History;
use crate::admin::put_back::order_of;

const NUMBERED: &str = "numbered";
const FOLDER_KEYS_FILE: &str = "folder-keys.jsonl";
const PAGE_ENTRIES: usize = 64;

pub struct Export {
    store: Handle,
    catalog: BTreeSet<CatalogEntry>,
    folder: PathBuf,
    list: BufWriter<File>,
    absent: BufWriter<File>,
    summary: Summary,
    remarks: Remarks,
}

/// Where an export differs from the disk, apart from damage.
#[derive(Default, Serialize)]
pub struct Remarks {
    /// How many files have a number for a name.
    numbered_files: u64,
    /// How many files are ciphertext.
    encrypted_files: u64,
    /// How many keys of folders the disk has.
    folder_keys: u64,
    /// What is no object, and so is never exported.
    left_out: Vec<String>,
    /// The ids of buckets whose names the disk does not have.
    unnamed_buckets: Vec<u64>,
    /// What should have been saved whole, and was not.
    pub incomplete: Vec<String>,
}

impl Remarks {
    pub fn print(&self) {
        if self.numbered_files > 0 {
            let count = self.numbered_files;
            println!(
                "{count} keys can be no file's name. Their files are in {NUMBERED}/, and {LIST_FILE} has the keys."
            );
        }
        if let count @ 1.. = self.encrypted_files {
            println!(
                "{count} files are encrypted. To read them, put them back into a cluster that has their \
                 master key, and the keys of their folders if they have any."
            );
        }
        if let count @ 1.. = self.folder_keys {
            println!(
                "{FOLDER_KEYS_FILE} has {count} keys of folders, for `cairn admin restore-folder-keys`."
            );
        }
        for id in &self.unnamed_buckets {
            println!("The disk lacks the name of bucket {id}. `put-back` calls it bucket-{id}.");
        }
        self.left_out.iter().for_each(|what| println!("left out, as it is no object: {what:?}"));
        self.incomplete.iter().for_each(|what| println!("NOT EXPORTED: {what:?}"));
    }
}

impl Export {
    pub async fn begin(store: &Handle, label: Label, folder: &Path) -> Result<Self> {
        fs::create_dir(folder)
            .with_context(|| format!("--export needs a new folder: {}", folder.display()))?;
        let timeline = match read_timeline(store).await {
            Err(Error::Unknown) => None,
            timeline => timeline?,
        };
        // With a part of its index gone, what it lacks shows nothing.
        let floors = match read_floors(store).await {
            Err(Error::Unknown) => None,
            floors => Some(floors?),
        };
        let floors = floors.filter(|_| store.lost_leaves() == Ok(0));
        let list = BufWriter::new(File::create(folder.join(LIST_FILE))?);
        let history = serde_json::to_string(&History { label: label.0, timeline, floors })?;
        fs::write(folder.join(HISTORY_FILE), history)?;
        Ok(Self {
            store: store.clone(),
            catalog: read_catalog(store).await?,
            folder: folder.into(),
            list,
            absent: BufWriter::new(File::create(folder.join(ABSENT_FILE))?),
            summary: Summary { lines: 0, absent: 0, buckets: BTreeMap::new() },
            remarks: Remarks::default(),
        })
    }

    /// Saves an object or a delete marker. Returns whether it is intact.
    pub async fn save(&mut self, key: &Parsed<'_>, found: &Found) -> Result<bool> {
        if self.holds_keys(key.bucket) {
            return self.save_folder_key(key, found).await;
        } else if self.is_hidden(key.bucket) {
            // A resync makes up for the events that were waiting.
            return Ok(true);
        }
        let info = found.info();
        let bucket = self.bucket(key.bucket);
        let has_versions = bucket.has_versions || info.version_id != VersionId::Null;
        let mut line = Line {
            bucket: key.bucket.0,
            bucket_name: bucket.name.clone(),
            key: String::from_utf8_lossy(key.name).into(),
            size_bytes: info.size_bytes,
            modified_ms: info.attributes.modified_ms,
            disputed: info.version.is_disputed(),
            version_id: info.version_id.to_string(),
            current: found.is_current,
            order: order_of(&info),
            write: info.version,
            ..Line::default()
        };
        if !info.is_marker() {
            let ((path, mut file), mut digest) =
                (self.create(&line)?, digest::Context::new(&SHA256));
            let write = |bytes: &[u8]| {
                digest.update(bytes);
                file.write_all(bytes)
            };
            let Some(metadata) = read(&self.store, &found.key, write).await? else {
                fs::remove_file(self.folder.join(path))?;
                let why = if found.is_current { Absence::Damaged } else { Absence::DamagedOlder };
                self.note_absent(&found.key, found.version, why)?;
                return Ok(false);
            };
            self.remarks.numbered_files += u64::from(path.starts_with(NUMBERED));
            (line.file, line.sha256) = (Some(path), Some(hex::encode(digest.finish())));
            line.description = self.description(found, metadata).await?;
            if let Some(description) = line.description.as_mut().filter(|it| it.is_encrypted()) {
                self.remarks.encrypted_files += 1;
                if !description.carry_key_from(&self.catalog) {
                    self.remarks
                        .incomplete
                        .push(format!("the cluster key of {}", describe(&found.key)));
                }
            } else if line.description.is_none() {
                self.remarks
                    .incomplete
                    .push(format!("the headers, tags and lock of {}", describe(&found.key)));
            }
        }
        writeln!(self.list, "{}", serde_json::to_string(&line)?)?;
        self.summary.lines += 1;
        if has_versions
            && found.is_current
            && may_have_lost_a_newer(&self.store, &found.key).await?
        {
            self.note_absent(&found.key, found.version, Absence::IndexLost)?;
        }
        Ok(true)
    }

    fn holds_keys(&mut self, bucket: BucketId) -> bool {
        self.bucket(bucket).name.as_deref().is_some_and(is_home_of_keys)
    }

    fn is_hidden(&mut self, bucket: BucketId) -> bool {
        self.bucket(bucket).name.as_deref().is_some_and(is_hidden_bucket)
    }

    /// Not as an object, which could be put back over a later wrapping of it.
    async fn save_folder_key(&mut self, key: &Parsed<'_>, found: &Found) -> Result<bool> {
        let mut stored = Vec::new();
        if read(&self.store, &found.key, |bytes| stored.write_all(bytes)).await?.is_none() {
            return Ok(false);
        }
        let line = serde_json::to_string(&FolderKey::new(
            String::from_utf8_lossy(key.name).into(),
            &stored,
        ))?;
        let path = self.folder.join(FOLDER_KEYS_FILE);
        writeln!(File::options().create(true).append(true).open(path)?, "{line}")?;
        self.remarks.folder_keys += 1;
        Ok(true)
    }

    /// Lists the version at `key` as absent, if that is an object's.
    pub fn note_absent(&mut self, key: &Key, write: Version, why: Absence) -> Result<()> {
        let Some(parsed) =
            Parsed::of(key).filter(|it| it.kind.is_exported() && !self.is_hidden(it.bucket))
        else {
            return Ok(());
        };
        let absent = Absent {
            why,
            bucket: parsed.bucket.0,
            bucket_name: self.bucket(parsed.bucket).name.clone(),
            key: String::from_utf8_lossy(parsed.name).into(),
            version_id: key::version_id(key).to_string(),
            write,
        };
        writeln!(self.absent, "{}", serde_json::to_string(&absent)?)?;
        self.summary.absent += 1;
        Ok(())
    }

    fn bucket(&mut self, id: BucketId) -> &ExportedBucket {
        self.summary.buckets.entry(id.0).or_insert_with(|| ExportedBucket::find(id, &self.catalog))
    }

    /// Notes a value that is neither an object nor a delete marker.
    pub fn pass_over(&mut self, key: &Key) {
        match Parsed::of(key).map(|it| it.kind) {
            Some(Kind::Upload | Kind::Salvage) => self.remarks.left_out.push(describe(key)),
            None if key::is_unknown(key) => self.remarks.incomplete.push(describe(key)),
            _ => {}
        }
    }

    /// Makes it all durable, as the disk may be erased next.
    pub fn finish(mut self) -> Result<Remarks> {
        // The disk's side may have deleted all that a bucket had.
        for entry in self.catalog.clone() {
            if let CatalogEntry::Created { id, .. } = entry {
                self.bucket(id);
            }
        }
        self.summary.buckets.retain(|_, it| !it.name.as_deref().is_some_and(is_hidden_bucket));
        self.absent.flush()?;
        // The list was opened first, so this also reports a failed write of any other file.
        rustix::fs::syncfs(self.list.into_inner()?)?;
        let mut summary = File::create_new(self.folder.join(SUMMARY_FILE))?;
        writeln!(summary, "{}", serde_json::to_string_pretty(&self.summary)?)?;
        summary.sync_all()?;
        File::open(&self.folder)?.sync_all()?;
        let unnamed = self.summary.buckets.iter().filter(|(_, it)| it.name.is_none());
        self.remarks.unnamed_buckets.extend(unnamed.map(|(id, _)| id));
        Ok(self.remarks)
    }

    /// `None` if a part of it is damaged, or of an unknown format.
    async fn description(
        &self,
        found: &Found,
        metadata: Bytes,
    ) -> Result<Option<ObjectDescription>> {
        let tags_apart = match self.key_of_tags_apart(found).await {
            Ok(None) => None,
            Ok(Some(key)) => match read(&self.store, &key, |_| Ok(())).await? {
                None => return Ok(None),
                tags => tags,
            },
            Err(Error::Unknown) => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        Ok(ObjectDescription::of(&found.info(), Description { metadata, tags_apart }))
    }

    async fn key_of_tags_apart(&self, found: &Found) -> Result<Option<Key>, Error> {
        if found.info().version_id != VersionId::Null {
            return Ok(None);
        }
        let range = key::tags_apart(&found.key, &found.info());
        let (mut next, mut last) = (Some(range.start.clone()), None);
        while let Some(start) = next {
            let page = self.store.scan(start, Some(range.end.clone()), PAGE_ENTRIES).await?;
            let mut values = page.entries.into_iter().filter(|(_, it)| it.object.is_some());
            last = values.rfind(|(key, _)| key.len() == range.start.len()).or(last);
            next = page.next;
        }
        Ok(last.map(|(key, _)| key))
    }

    /// A new file whose name is exactly the key, or else a number. Versions that are not current go
    /// apart, or whoever copies a bucket's folder would undo deletes.
    fn create(&self, line: &Line) -> io::Result<(PathBuf, File)> {
        let create = |path: PathBuf| {
            let whole = self.folder.join(&path);
            whole.parent().map_or(Ok(()), fs::create_dir_all)?;
            io::Result::Ok((path, File::create_new(whole)?))
        };
        let numbered = || create(Path::new(NUMBERED).join((self.summary.lines + 1).to_string()));
        let is_odd = |it: &str| matches!(it, "" | "." | "..") || it.contains(char::is_control);
        if line.key.split('/').any(is_odd) {
            return numbered();
        }
        let mut named = PathBuf::from(format!("bucket-{}/{}", line.bucket, line.key));
        if !line.current {
            named = Path::new("noncurrent").join(named).join(&line.version_id);
        }
        create(named).or_else(|_| numbered())
    }
}
