//! Carrying out an operator's commands.

use anyhow::{Context, Result, ensure};
use cairn_cluster::Operation;
use cairn_map::{Change, Disk, DiskId, Map};

use serde::de::IgnoredAny;

use super::api::{Command, Done, Target};
use crate::node::{Daemon, Errand};
use crate::secrets;

pub async fn execute(daemon: &Daemon, command: Command) -> Result<Done> {
    let host = daemon.host()?;
    // Names are resolved in the latest map if there is one to be had. Rebuilding needs none.
    let _ = host.node().refresh().await;
    let map = host.node().map();
    let live = |target| disks(&map, target, |disk| !disk.is_lost());
    let mut key = None;
    let message = match &command {
        Command::Add(target) => {
            daemon
                .send::<IgnoredAny>(
                    node(&map, &target.node)?,
                    Errand::AddDisks(target.disk.clone()),
                )
                .await?;
            format!("Added {target}. Partitions now move there.")
        }
        Command::Replace { node: name, disk } => {
            daemon.send::<IgnoredAny>(node(&map, name)?, Errand::ReplaceDisk(disk.clone())).await?;
            format!("Replaced {} on {name}. It is now being filled.", disk.display())
        }
        Command::Drain(target) => {
            host.operate(Operation::Drain(live(target)?)).await?;
            format!("Draining {target}.")
        }
        Command::Undrain(target) => {
            host.operate(Operation::Undrain(live(target)?)).await?;
            format!("No longer draining {target}.")
        }
        Command::GiveUp(target) => {
            host.operate(Operation::GiveUp(live(target)?)).await?;
            format!("No longer waiting for {target}.")
        }
        Command::DeclareLost(target) => {
            host.operate(Operation::DeclareLost(live(target)?)).await?;
            format!("Declared {target} lost.")
        }
        Command::Forget(Target { node: name, disk: None }) => {
            host.operate(Operation::ForgetNode(node(&map, name)?.id)).await?;
            format!(
                "Forgot {name}. Stop it if it still runs; it joins anew if it is started again."
            )
        }
        Command::Forget(target) => {
            host.operate(Operation::ForgetDisks(disks(&map, target, |_| true)?)).await?;
            format!("Forgot {target}. Take it out of the node's configuration.")
        }
        Command::AcceptSurvivors => {
            host.operate(Operation::AcceptSurvivors).await?;
            "Accepted what survived.".into()
        }
        Command::RebuildRegistry { without } => {
            let without =
                without.iter().map(|name| Ok(node(&map, name)?.id)).collect::<Result<_>>()?;
            host.operate(Operation::RebuildRegistry { without }).await?;
            "Rebuilt the registry. Every disk is now synced with its peers again.".into()
        }
        Command::Scrub => {
            host.operate(Operation::Scrub).await?;
            "Scrubbing every disk.".into()
        }
        Command::CreateKey { name } => {
            let new = key.insert(secrets::new_access_key(name));
            host.node().propose(Change::PutAccessKey(new.clone())).await?;
            format!("Made a key for {name}. Its secret is not shown again.")
        }
        Command::RevokeKey { id } => {
            host.node().propose(Change::RemoveAccessKey { id: id.clone() }).await?;
            format!("Revoked {id}.")
        }
    };
    Ok(Done { message, key })
}

pub(super) fn node<'a>(map: &'a Map, name: &str) -> Result<&'a cairn_map::Node> {
    map.node_named(name).with_context(|| {
        format!("no node is called {name}; a new one joins when it is first started")
    })
}

/// The disks of `target` that are `wanted`.
fn disks(map: &Map, target: &Target, wanted: fn(&Disk) -> bool) -> Result<Vec<DiskId>> {
    let named = |disk: &Disk| target.disk.as_ref().is_none_or(|path| *path == *disk.path);
    let all = map.disks_of(node(map, &target.node)?.id);
    let found: Vec<_> =
        all.filter(|disk| named(disk) && wanted(disk)).map(|disk| disk.id).collect();
    ensure!(
        !found.is_empty(),
        "{target}: no such disk is in service; `cairn admin status` lists them"
    );
    Ok(found)
}
