//! `cairn admin save-settings`, `restore-settings` and `adopt-settings`: the part of a backup that is on no disk.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use cairn_map::{SavedSetting, SavedSettings};

use super::{AdminArgs, AdminClient};
use crate::admin::adoption::{self, Step};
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
    let SavedSettings { cluster, items, .. } = read_private_json(file)?;
    let send = |items| client.put(PATH, &SavedSettings { cluster, items, buckets: Vec::new() });
    // A refusal of the whole file has its own remedy.
    send(Vec::new())?;
    send_all(args, &items, send)
}

pub fn adopt(
    args: &AdminArgs,
    client: &AdminClient,
    file: &Path,
    only_buckets: bool,
) -> Result<()> {
    let SavedSettings { cluster, items, mut buckets } = read_private_json(file)?;
    buckets.retain(|it| !cairn_s3::is_hidden_bucket(&it.name));
    ensure!(
        !buckets.is_empty(),
        "{} names no bucket; release 0.3.0 or later saves them",
        file.display()
    );
    let mut ids = BTreeMap::new();
    for bucket in &buckets {
        ids.insert(
            bucket.id,
            client.put(adoption::PATH, &(cluster, Step::Bucket(bucket.clone())))?,
        );
    }
    if only_buckets {
        let names = Vec::from_iter(buckets.iter().map(|it| it.name.as_str()));
        let message = format!("These buckets are ready to be filled: {}.", names.join(", "));
        return args.show(&serde_json::json!({ "buckets": names }), message);
    }
    let all = items.into_iter().chain(buckets.iter().flat_map(|it| it.later_settings()));
    let all = Vec::from_iter(all.filter_map(|it| it.renumbered(&ids)));
    send_all(args, &all, |items| client.put(adoption::PATH, &(cluster, Step::Items(items))))
}

fn send_all(
    args: &AdminArgs,
    items: &[SavedSetting],
    send: impl Fn(Vec<SavedSetting>) -> Result<Restored>,
) -> Result<()> {
    let mut all = Restored::default();
    for some in items.chunks(ITEMS_PER_CALL) {
        let outcome = send(some.into())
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
