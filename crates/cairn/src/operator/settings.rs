//! `cairn admin save-settings` and `restore-settings`: the part of a backup that is on no disk.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use cairn_map::SavedSettings;

use super::{AdminArgs, AdminClient};
use crate::admin::settings::{PATH, Restored};
use crate::secrets::{read_private_json, write_private};

/// Each may take a change of the map, and some are long.
const ITEMS_PER_CALL: usize = 4;

pub fn save(args: &AdminArgs, client: &AdminClient, file: &Path) -> Result<()> {
    let saved: SavedSettings = client.get(PATH)?;
    // After a restore, to save in place of restoring would destroy the only copy.
    ensure!(
        !file.exists(),
        "{} exists, and may belong to a backup; name a new file",
        file.display()
    );
    write_private(&std::path::absolute(file)?, serde_json::to_string_pretty(&saved)?)?;
    let message = format!(
        "Saved the keys, rights and rules in {}. It has the keys' secrets.",
        file.display()
    );
    args.show(&serde_json::json!({ "saved": saved.items.len() }), message)
}

pub fn restore(args: &AdminArgs, client: &AdminClient, file: &Path) -> Result<()> {
    let SavedSettings { cluster, items } = read_private_json(file)?;
    // A refusal of the whole file has its own remedy.
    let mut all: Restored = client.put(PATH, &SavedSettings { cluster, items: Vec::new() })?;
    for some in items.chunks(ITEMS_PER_CALL) {
        let outcome: Restored = (client.put(PATH, &SavedSettings { cluster, items: some.into() }))
            .context("not everything is restored; it is safe to run this again")?;
        all.restored += outcome.restored;
        all.already_there += outcome.already_there;
        all.left.extend(outcome.left);
    }
    let Restored { restored, already_there, left } = &all;
    args.show(&all, format!("Restored: {restored}. Already there: {already_there}."))?;
    ensure!(left.is_empty(), "these were left as they are:\n  {}", left.join("\n  "));
    Ok(())
}
