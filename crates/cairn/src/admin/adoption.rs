//! The node's side of `cairn admin adopt-settings`.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use axum::extract::State;
use axum::routing::put;
use axum::{Json, Router};
use cairn_cluster::Error;
use cairn_map::{BucketId, Change, ClusterId, SavedBucket, SavedSetting, Setting, Topic};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::settings::{Restored, make};
use super::{Answer, Shared, unavailable};
use crate::daemon::Daemon;
use crate::targets::Address;

/// A put takes whose settings they are, and a [`Step`].
pub const PATH: &str = "/v1/adoption";

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Step {
    /// Makes it if it is missing, and gives its id here.
    Bucket(SavedBucket),
    /// Gives [`Restored`].
    Items(Vec<SavedSetting>),
}

/// This needs the token.
pub(super) fn routes() -> Router<Arc<Daemon>> {
    let take = async |State(daemon): Shared, Json((from, step))| -> Answer<_> {
        take(&daemon, from, step).await.map(Json).map_err(unavailable)
    };
    Router::new().route(PATH, put(take))
}

async fn take(daemon: &Arc<Daemon>, from: ClusterId, step: Step) -> Result<Value> {
    let map = daemon.host()?.coordinator().current_map().await?;
    ensure!(from != map.cluster(), "these are this cluster's own settings; run `restore-settings`");
    Ok(match step {
        Step::Bucket(saved) => json!(prepare(daemon, &saved).await?),
        Step::Items(items) => json!(adopt(daemon, items).await?),
    })
}

async fn prepare(daemon: &Arc<Daemon>, saved: &SavedBucket) -> Result<BucketId> {
    let (coordinator, name) = (daemon.host()?.coordinator(), &saved.name);
    ensure!(cairn_s3::is_valid_bucket_name(name), "{name:?} is no bucket's name");
    if coordinator.current_map().await?.bucket_named(name).is_none() {
        tracing::info!(name, "an operator adopts a bucket");
        match coordinator.create_bucket(name, saved.grouping_depth, Default::default()).await {
            Err(Error::BucketExists) => {}
            created => created?,
        }
    }
    let map = coordinator.current_map().await?;
    let bucket = map.bucket_named(name).with_context(|| format!("{name} has been removed"))?;
    for setting in saved.first_settings(bucket) {
        apply(daemon, Change::Configure { bucket: bucket.id, setting }).await?;
    }
    Ok(bucket.id)
}

async fn adopt(daemon: &Arc<Daemon>, items: Vec<SavedSetting>) -> Result<Restored> {
    let mut outcome = Restored::default();
    for item in items {
        match daemon.host()?.node().map().change_to_adopt(&item) {
            Err(why) => outcome.left.push(format!("{}: {why}", item.name)),
            Ok(None) => outcome.already_there += 1,
            // That may be this very cluster.
            Ok(Some(Change::SetTerms { topic: Topic::Target(_), text }))
                if matches!(Address::parse(&text), Ok(Address::S3(_))) => {}
            Ok(Some(change)) => {
                tracing::info!(what = item.name, "an operator adopts a setting");
                apply(daemon, change)
                    .await
                    .with_context(|| format!("cannot adopt {}", item.name))?;
                outcome.restored += 1;
            }
        }
    }
    Ok(outcome)
}

/// With all that a change rests on.
async fn apply(daemon: &Arc<Daemon>, change: Change) -> Result<()> {
    let (host, keys) = (daemon.host()?, daemon.keys()?);
    let prepared = match &change {
        Change::Configure { setting: Setting::Encryption(_), .. } => keys.prepare().await.map(drop),
        Change::Configure { setting: Setting::KeyDepth(_), .. } => {
            keys.prepare_folders().await.map(drop)
        }
        Change::SetTerms { topic: Topic::Target(_), .. } => Ok(host.feed.prepare_spool().await?),
        _ => Ok(()),
    };
    prepared.map_err(|it| anyhow!("{}", it.message().unwrap_or(it.code().as_str())))?;
    make(host, change).await
}
