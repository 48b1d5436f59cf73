//! The node's side of `cairn admin disputes` and `settle-disputes`, and their count in `status`.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::put;
use axum::{Extension, Json, Router};
use cairn_cluster::key::{self, Parsed};
use cairn_cluster::{Coordinator, Error};
use cairn_map::{DiskId, Map};
use cairn_store::Key;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::api::NodeStatus;
use super::token::{Deeds, Holder};
use super::{Answer, Shared, unavailable};
use crate::daemon::audit::Deed;
use crate::daemon::{AdminCall, Daemon};

/// A put takes a [`Search`], and gives a [`Page`].
pub const PATH: &str = "/v1/disputes";
/// The same for a search with no verdict, which a read-only token may make.
pub const LOOK: &str = "/v1/disputes?look";

const KEYS_AT_ONCE: usize = 8;

/// What is to become of a disputed object.
#[derive(Clone, Copy, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    /// Serve it again, as it was
    Keep,
    /// Delete it for good, unless it is locked
    Delete,
}

/// For the disputed objects that one disk has.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Search {
    pub disk: u32,
    pub start: Key,
    /// A bucket, or a bucket and a prefix with a slash between them.
    pub only: Option<String>,
    /// Without one, nothing is changed.
    pub verdict: Option<Verdict>,
}

#[derive(Serialize, Deserialize)]
pub struct Page {
    /// Each with the reason why it could not be read or settled, if so.
    pub found: Vec<(Disputed, Option<String>)>,
    pub next: Option<Key>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Disputed {
    pub bucket: String,
    pub key: String,
    pub version_id: String,
}

/// These need the token.
pub(super) fn routes() -> Router<Arc<Daemon>> {
    Router::new().route(PATH, put(answer))
}

async fn answer(
    State(daemon): Shared,
    holder: Option<Extension<Holder>>,
    Json(search): Json<Search>,
) -> Answer<(Deeds, Json<Page>)> {
    let verb = search.verdict.map(|verdict| match verdict {
        Verdict::Keep => "keep",
        Verdict::Delete => "delete",
    });
    if verb.is_some() && holder.is_none() {
        return Err((
            StatusCode::FORBIDDEN,
            "a request that only looks can have no verdict\n".into(),
        ));
    }
    let page = page(&daemon, search).await.map_err(unavailable)?;
    let deeds = page.found.iter().filter_map(|(it, failure)| {
        let verb = format!("{}{}", verb?, failure.as_ref().map_or("", |_| " (failed)"));
        Some(Deed::on_version(&verb, &it.bucket, &it.key, &it.version_id))
    });
    Ok((Extension(deeds.collect()), Json(page)))
}

/// How many objects are disputed, by the word of the disk that has most in each partition.
pub(super) fn count(nodes: &[NodeStatus]) -> u64 {
    let mut most = BTreeMap::<_, u64>::new();
    for &(partition, count) in nodes.iter().flat_map(|it| &it.disks).flat_map(|it| &it.disputes) {
        most.entry(partition).and_modify(|it| *it = count.max(*it)).or_insert(count);
    }
    most.values().sum()
}

/// What `status` says of so many.
pub(super) fn outage(count: u64) -> Option<String> {
    (count > 0).then(|| {
        format!(
            "{count} objects are disputed, as they may have been deleted, so gets and listings of \
             them fail; see `cairn admin disputes`, and run `cairn admin settle-disputes`"
        )
    })
}

async fn page(daemon: &Daemon, Search { disk, start, only, verdict }: Search) -> Result<Page> {
    let coordinator = daemon.host()?.coordinator();
    let (map, disk) = (coordinator.current_map().await?, DiskId(disk));
    ensure!(
        map.doubted().next().is_none(),
        "some partitions are in doubt; see `cairn admin doubts`, and end that first"
    );
    let only = only.as_deref().map(|it| it.split_once('/').unwrap_or((it, "")));
    if let Some((bucket, _)) = only {
        ensure!(map.bucket_named(bucket).is_some(), "no bucket is called {bucket}");
    }
    let node = map.disk(disk).and_then(|it| map.node(it.node)).context("there is no such disk")?;
    let (keys, next): (Vec<Key>, _) = daemon.send(node, AdminCall::Disputed(disk, start)).await?;
    let mut visits = Vec::new();
    for register in keys {
        if let Some(name) = name_of(&map, &register)
            && only
                .is_none_or(|(bucket, start)| name.bucket == bucket && name.key.starts_with(start))
        {
            visits.push(async move {
                if matches!(verdict, Some(Verdict::Delete)) && cairn_s3::encryption::is_home_of_keys(&name.bucket) {
                    let why = "objects may need this key of a folder; keep it, and erase the folder \
                               again if you had";
                    return Some((name, Some(why.into())));
                }
                match carry_out(coordinator, &register, verdict).await {
                    Ok(was_disputed) => was_disputed.then_some((name, None)),
                    Err(error) => Some((name, Some(error.to_string()))),
                }
            });
        }
    }
    let found: Vec<_> = stream::iter(visits).buffered(KEYS_AT_ONCE).collect().await;
    Ok(Page { found: found.into_iter().flatten().collect(), next })
}

fn name_of(map: &Map, register: &Key) -> Option<Disputed> {
    let parsed = Parsed::of(register)?;
    Some(Disputed {
        bucket: map.bucket(parsed.bucket)?.name.clone(),
        key: String::from_utf8_lossy(parsed.name).into(),
        version_id: key::version_id(register).to_string(),
    })
}

async fn carry_out(
    coordinator: &Arc<Coordinator>,
    register: &Key,
    verdict: Option<Verdict>,
) -> Result<bool, Error> {
    match verdict {
        None => coordinator.is_disputed(register).await,
        Some(Verdict::Keep) => coordinator.keep_disputed(register).await,
        Some(Verdict::Delete) => coordinator.delete_disputed(register).await,
    }
}
