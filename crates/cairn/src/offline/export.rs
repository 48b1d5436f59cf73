//! Objects as files. Keys are chosen by strangers, so none may lead out of the folder.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use cairn_cluster::key::Parsed;
use percent_encoding::{AsciiSet, CONTROLS, percent_encode};

use super::Found;

const ESCAPED: &AsciiSet = &CONTROLS.add(b'%');

pub struct Export {
    folder: PathBuf,
    /// A line of JSON for each file and delete marker.
    list: File,
    files: u64,
}

impl Export {
    pub fn to(folder: &Path) -> Result<Self> {
        fs::create_dir(folder)
            .with_context(|| format!("--export needs a new folder: {}", folder.display()))?;
        Ok(Self {
            folder: folder.into(),
            list: File::create(folder.join("objects.jsonl"))?,
            files: 0,
        })
    }

    /// A new file named after the key, or by number if no file can have that name. Versions that
    /// are not current go apart, or whoever puts a bucket's folder back would undo deletes.
    pub fn create(&mut self, key: &Parsed, found: &Found) -> Result<(PathBuf, File)> {
        self.files += 1;
        let segments = key.name.split(|&byte| byte == b'/').map(|segment| match segment {
            b"" | b"." | b".." => format!("%{}", "2E".repeat(segment.len())),
            _ => percent_encode(segment, ESCAPED).to_string(),
        });
        let mut named: PathBuf =
            [format!("bucket-{}", key.bucket.0)].into_iter().chain(segments).collect();
        if !found.is_current {
            named = Path::new("noncurrent").join(named).join(found.info().version_id.to_string());
        }
        let create = |path: PathBuf| {
            let whole = self.folder.join(&path);
            whole.parent().map_or(Ok(()), fs::create_dir_all)?;
            Ok((path, File::create_new(whole)?))
        };
        create(named).or_else(|_: anyhow::Error| create(format!("numbered/{}", self.files).into()))
    }

    /// Lists a file, or a delete marker, which has none.
    pub fn keep(&mut self, path: Option<&Path>, key: &Parsed, found: &Found) -> Result<()> {
        let object = found.info();
        let line = serde_json::json!({
            "file": path,
            "bucket": key.bucket.0,
            "key": String::from_utf8_lossy(key.name),
            "size_bytes": object.size_bytes,
            "modified_ms": object.attributes.modified_ms,
            "disputed": object.version.is_disputed(),
            "version_id": object.version_id.to_string(),
            "current": found.is_current,
        });
        Ok(writeln!(self.list, "{line}")?)
    }

    pub fn discard(&self, path: &Path) -> Result<()> {
        Ok(fs::remove_file(self.folder.join(path))?)
    }
}
