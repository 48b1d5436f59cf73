//! The commands for encryption. Those that visit many keys go page by page.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cairn_cipher::MasterId;
use cairn_s3::encryption::{FolderKey, Rewrapped};
use serde_json::json;

use super::{AdminArgs, AdminClient, confirm};
use crate::admin::encryption::{Folder, Inspected, PATH, Step};

const RESTORED_AT_ONCE: usize = 32;
/// An erasure stops once it has deleted so many more than there were, as somebody is writing.
const MOST_NEWCOMERS: u64 = 10_000;
const SAFE_TO_REPEAT: &str = "this is unfinished, and safe to run again";

#[derive(clap::Subcommand)]
pub enum Action {
    /// Wraps every key with the master key on the first line of each node's file. No object is rewritten
    RotateMasterKey,
    /// Gives each folder of a bucket a key of its own, so that `erase-folder` leaves nothing readable
    SetKeyDepth {
        /// The bucket's name
        bucket: String,
        /// How many segments such a folder has: 2 for users/7/. It cannot be changed
        #[arg(value_parser = clap::value_parser!(u8).range(1..))]
        depth: u8,
    },
    /// Deletes every version and upload in a folder, and then its key
    EraseFolder(Folder),
    /// Saves the folders' keys, wrapped by the master key
    SaveFolderKeys {
        /// A new file
        file: PathBuf,
    },
    /// Brings back those that the cluster lacks, even if they were erased
    RestoreFolderKeys {
        /// What `save-folder-keys` wrote, or folder-keys.jsonl of an export
        file: PathBuf,
    },
}

impl Action {
    pub fn run(&self, args: &AdminArgs, client: &AdminClient) -> Result<()> {
        match self {
            Self::RotateMasterKey => rotate(args, client),
            &Self::SetKeyDepth { ref bucket, depth } => {
                let step = Step::SetKeyDepth { bucket: bucket.clone(), depth };
                let is_default: bool = client.put(PATH, &step)?;
                let mut text =
                    format!("What is encrypted in {bucket} from now on has its folder's key.");
                if !is_default {
                    text += " The bucket has no default encryption yet; have an owner set that.";
                }
                args.show(&json!({ "encrypts_by_default": is_default }), text)
            }
            Self::EraseFolder(folder) => erase(args, client, folder),
            Self::SaveFolderKeys { file } => save(args, client, file),
            Self::RestoreFolderKeys { file } => restore(args, client, file),
        }
    }
}

fn rotate(args: &AdminArgs, client: &AdminClient) -> Result<()> {
    let (master, mut lacking): (MasterId, BTreeSet<MasterId>) = client.put(PATH, &Step::Rotate)?;
    let (mut folder_keys, mut after) = (0, None);
    loop {
        let page: Rewrapped = (client.put(PATH, &Step::Rewrap { master, after }))
            .context("remove no master key yet: this is unfinished, and safe to run again")?;
        folder_keys += page.done;
        lacking.extend(page.lacking);
        let Some(next) = page.next else { break };
        after = Some(next);
    }
    ensure!(
        lacking.is_empty(),
        "new objects now use {master}, but older ones still need {}. Add that to each node's keys, \
         below the first line, and run this again",
        Vec::from_iter(lacking.iter().map(MasterId::to_string)).join(" and ")
    );
    let text = format!(
        "The cluster's keys, and {folder_keys} keys of folders, are wrapped by {master}. It needs no \
         other now. A backup or an export still needs the one that was in use when it was made."
    );
    args.show(&json!({ "master_key": hex::encode(master.0), "folder_keys": folder_keys }), text)
}

fn erase(args: &AdminArgs, client: &AdminClient, folder: &Folder) -> Result<()> {
    let (mut versions, mut unencrypted, mut after) = (0, 0, None);
    loop {
        let page: Inspected = client.put(PATH, &Step::Inspect { folder: folder.clone(), after })?;
        (versions, unencrypted) = (versions + page.versions, unencrypted + page.unencrypted);
        let Some(next) = page.next else { break };
        after = Some(next);
    }
    let name = format!("{}/{}", folder.bucket, folder.folder);
    if !args.yes {
        confirm(&format!(
            "This destroys all {versions} versions in {name:?}, and its key, for ever."
        ))?;
    }
    let mut deleted = 0;
    while deleted <= versions + MOST_NEWCOMERS {
        match client.put::<u64>(PATH, &Step::Empty(folder.clone())).context(SAFE_TO_REPEAT)? {
            0 => break,
            count => deleted += count,
        }
    }
    let keys: u64 = client.put(PATH, &Step::EraseKeys(folder.clone())).context(SAFE_TO_REPEAT)?;
    let mut text = format!(
        "Erased {name:?}: {deleted} versions and uploads, and {keys} keys. What those keys encrypted \
         is beyond recovery once the master key has been rotated, and the old one destroyed."
    );
    if unencrypted > 0 {
        text += &format!(
            " {unencrypted} of the versions were not encrypted, and may remain on drives."
        );
    }
    args.show(&json!({ "deleted": deleted, "keys": keys, "unencrypted": unencrypted }), text)
}

fn save(args: &AdminArgs, client: &AdminClient, file: &Path) -> Result<()> {
    let file = std::path::absolute(file)?;
    let (folder, name) = (file.parent().context("name a file")?, file.display());
    // After a loss, to save in place of restoring would destroy the only copy.
    ensure!(!file.exists(), "{name} exists, and may belong to a backup; name a new file");
    let draft =
        tempfile::NamedTempFile::new_in(folder).with_context(|| format!("cannot write {name}"))?;
    let (mut lines, mut count, mut after) = (BufWriter::new(draft), 0, None);
    loop {
        let (keys, next): (Vec<FolderKey>, Option<String>) =
            client.put(PATH, &Step::Save { after })?;
        for key in &keys {
            writeln!(lines, "{}", serde_json::to_string(key)?)?;
        }
        count += keys.len();
        let Some(next) = next else { break };
        after = Some(next);
    }
    lines.into_inner()?.persist_noclobber(&file)?.sync_all()?;
    File::open(folder)?.sync_all()?;
    args.show(&json!({ "saved": count }), format!("Saved {count} keys of folders in {name}."))
}

fn restore(args: &AdminArgs, client: &AdminClient, file: &Path) -> Result<()> {
    let name = file.display();
    let lines =
        BufReader::new(File::open(file).with_context(|| format!("cannot read {name}"))?).lines();
    if !args.yes {
        confirm(
            "This also brings back the keys of folders that were erased since. Erase those again.",
        )?;
    }
    let mut keys = (1..).zip(lines).map(|(number, line): (u64, _)| {
        serde_json::from_str(&line?).with_context(|| format!("line {number} of {name}"))
    });
    let (mut restored, mut all) = (0, 0);
    loop {
        let some = keys.by_ref().take(RESTORED_AT_ONCE).collect::<Result<Vec<FolderKey>>>()?;
        if some.is_empty() {
            break;
        }
        all += some.len();
        restored += client.put::<usize>(PATH, &Step::Restore(some)).context(SAFE_TO_REPEAT)?;
    }
    let already_there = all - restored;
    let text = format!("Restored: {restored}. Already there: {already_there}.");
    args.show(&json!({ "restored": restored, "already_there": already_there }), text)
}
