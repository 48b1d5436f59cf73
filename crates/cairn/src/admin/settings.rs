//! The node's side of `cairn admin save-settings` and `restore-settings`.

use std::sync::Arc;

use anyhow::{Result, ensure};
use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use cairn_cluster::Host;
use cairn_map::{Change, Map, SavedSettings, Topic};
use serde::{Deserialize, Serialize};

use super::{Answer, Shared, unavailable};
use crate::daemon::Daemon;

/// A get gives [`SavedSettings`]. A put takes some of them, and gives [`Restored`].
pub const PATH: &str = "/v1/settings";

#[derive(Default, Serialize, Deserialize)]
pub struct Restored {
    pub restored: usize,
    pub already_there: usize,
    /// Which were left as they are, and why.
    pub left: Vec<String>,
}

/// These need the token.
pub(super) fn routes() -> Router<Arc<Daemon>> {
    let save = async |State(daemon): Shared| -> Answer<_> {
        save(&daemon).await.map(Json).map_err(unavailable)
    };
    let restore = async |State(daemon): Shared, Json(saved)| -> Answer<_> {
        restore(&daemon, saved).await.map(Json).map_err(unavailable)
    };
    Router::new().route(PATH, get(save).put(restore))
}

/// Names the buckets whose uploads wait for their rules to be restored.
pub(super) fn lost_rules_warning(map: &Map) -> Option<String> {
    let lost = map.buckets().filter(|it| map.has_lost_upload_rules(it.id));
    let names = Vec::from_iter(lost.map(|it| it.name.as_str())).join(", ");
    (!names.is_empty()).then(|| {
        format!(
            "a restore has lost the lifecycle rules of {names}, so no unfinished upload expires \
             there; put or delete the rules, or run `cairn admin restore-settings` if you have not \
             yet. That ends this only if its file has rules for them"
        )
    })
}

/// Names the policies whose `Allow` a restore has turned off.
pub(super) fn lost_policies_warning(map: &Map) -> Option<String> {
    let of_buckets = map.buckets().map(|it| (it.name.as_str(), Topic::BucketPolicy(it.id)));
    let of_keys = map.access_keys().map(|it| (it.id.as_str(), Topic::KeyPolicy(it.id.clone())));
    let lost = of_buckets
        .chain(of_keys)
        .filter(|it| map.terms(&it.1).is_some_and(|it| cairn_s3::has_lost_an_allow(&it)));
    let names = Vec::from_iter(lost.map(|it| it.0)).join(", ");
    (!names.is_empty()).then(|| {
        format!(
            "since a restore, the policies of {names} forbid what they did and allow nothing; set them \
             again, or run `cairn admin restore-settings`"
        )
    })
}

async fn save(daemon: &Daemon) -> Result<SavedSettings> {
    let coordinator = daemon.host()?.coordinator();
    coordinator.current_map().await?;
    tracing::info!("an operator is saving the access keys and settings");
    Ok(coordinator.confirmed_map().await?.saved_settings())
}

async fn restore(daemon: &Daemon, saved: SavedSettings) -> Result<Restored> {
    let host = daemon.host()?;
    let map = host.node().refresh().await?;
    ensure!(
        saved.cluster == map.cluster(),
        "these settings were saved from another cluster; name the file of this one's backup, or run \
         `adopt-settings` if this cluster takes that one's place"
    );
    // Any disk may know of a later revocation.
    ensure!(
        map.unheard().next().is_none(),
        "not every node has been heard since the rebuild; see `cairn admin status`, and try again"
    );
    host.coordinator().confirmed_map().await?;
    let mut outcome = Restored::default();
    for item in saved.items {
        match host.node().map().changes_to_restore(&item) {
            Err(why) => outcome.left.push(format!("{}: {why}", item.name)),
            Ok(changes) if changes.is_empty() => outcome.already_there += 1,
            Ok(changes) => {
                tracing::info!(what = item.name, "an operator is restoring a setting");
                for change in changes {
                    make(host, change).await?;
                }
                outcome.restored += 1;
            }
        }
    }
    Ok(outcome)
}

pub(super) async fn make(host: &Host, change: Change) -> Result<()> {
    match change {
        Change::Configure { bucket, setting } => {
            host.coordinator().configure(bucket, setting).await?
        }
        Change::SetTerms { topic, text } if topic.bears_on_rights() => {
            host.coordinator().set_terms(topic, &text).await?;
        }
        change => drop(host.restore_guard().reshape(change).await?),
    }
    Ok(())
}
