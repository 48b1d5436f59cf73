//! Objects as files. Keys are chosen by strangers, so none may lead out of the folder.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use cairn_cluster::key::Parsed;
use cairn_store::{ObjectStat, Version};
use percent_encoding::{AsciiSet, CONTROLS, percent_encode};

const ESCAPED: &AsciiSet = &CONTROLS.add(b'%');

pub struct Export {
    folder: PathBuf,
    /// A line of JSON for each file.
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

    /// A new file named after the key, or by number if no file can have that name.
    pub fn create(&mut self, key: &Parsed) -> Result<(PathBuf, File)> {
        self.files += 1;
        let segments = key.name.split(|&byte| byte == b'/').map(|segment| match segment {
            b"" | b"." | b".." => format!("%{}", "2E".repeat(segment.len())),
            _ => percent_encode(segment, ESCAPED).to_string(),
        });
        let named = [format!("bucket-{}", key.bucket.0)].into_iter().chain(segments).collect();
        let create = |path: PathBuf| {
            let whole = self.folder.join(&path);
            whole.parent().map_or(Ok(()), fs::create_dir_all)?;
            Ok((path, File::create_new(whole)?))
        };
        create(named).or_else(|_: anyhow::Error| create(format!("numbered/{}", self.files).into()))
    }

    pub fn keep(
        &mut self,
        path: &Path,
        key: &Parsed,
        version: Version,
        object: &ObjectStat,
    ) -> Result<()> {
        let line = serde_json::json!({
            "file": path,
            "bucket": key.bucket.0,
            "key": String::from_utf8_lossy(key.name),
            "size_bytes": object.size_bytes,
            "modified_ms": object.attributes.modified_ms,
            "disputed": version.is_disputed(),
        });
        Ok(writeln!(self.list, "{line}")?)
    }

    pub fn discard(&self, path: &Path) -> Result<()> {
        Ok(fs::remove_file(self.folder.join(path))?)
    }
}
