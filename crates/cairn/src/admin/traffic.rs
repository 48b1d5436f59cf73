//! The node's side of `cairn admin top`, `trace` and `set-limit`.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use axum::extract::State;
use axum::routing::put;
use axum::{Json, Router};
use bytesize::ByteSize;
use cairn_cluster::Host;
use cairn_map::{Change, Level, Map, Topic};
use cairn_traffic::{Filter, Limit, Page};
use futures::{StreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::status::NODES_AT_ONCE;
use super::{Answer, Shared, unavailable};
use crate::daemon::{AdminCall, Daemon};

/// A put of a [`Question`] gives [`Pages`].
pub const PATH: &str = "/v1/watch";
const NAMED_KEYS: usize = 10;

/// Asks for the requests that all nodes have answered since the same watcher last asked.
#[derive(Serialize, Deserialize)]
pub struct Question {
    /// Any number that no other watcher has.
    pub watcher: u64,
    /// Which requests.
    pub filter: Filter,
}

/// By the node's name. One that does not answer has none.
pub type Pages = BTreeMap<String, Option<Page>>;

/// These need the token.
pub(super) fn routes() -> Router<Arc<Daemon>> {
    let watch = async |State(daemon): Shared, Json(question): Json<Question>| -> Answer<_> {
        let map = daemon.host().map_err(unavailable)?.node().map();
        require_level(&map).map_err(unavailable)?;
        let call = || AdminCall::Watch(question.watcher, question.filter.clone());
        Ok(Json::<Pages>(ask_all(&daemon, &map, call).await))
    };
    Router::new().route(PATH, put(watch))
}

pub(super) fn require_level(map: &Map) -> Result<()> {
    ensure!(
        map.active_level() >= Level::FOURTH,
        "this needs feature level 4; finish the upgrade with `raise-level`"
    );
    Ok(())
}

async fn ask_all<T: DeserializeOwned>(
    daemon: &Daemon,
    map: &Map,
    call: impl Fn() -> AdminCall,
) -> BTreeMap<String, Option<T>> {
    let ask =
        async |node: &cairn_map::Node| (node.name.clone(), daemon.send(node, call()).await.ok());
    stream::iter(Vec::from_iter(map.nodes().map(ask)))
        .buffer_unordered(NODES_AT_ONCE)
        .collect()
        .await
}

/// Names the keys that nodes are holding back for the sake of others.
pub(super) async fn flood_warning(daemon: &Daemon, map: &Map) -> Option<String> {
    require_level(map).ok()?;
    let answers = ask_all::<Vec<String>>(daemon, map, || AdminCall::FloodingKeys).await;
    let ids = BTreeSet::from_iter(answers.into_values().flatten().flatten());
    let name = |id: &String| match map.access_key(id) {
        Some(key) => format!("{id} ({})", key.name),
        None => "no key".into(),
    };
    let names = Vec::from_iter(ids.iter().take(NAMED_KEYS).map(name));
    (!names.is_empty()).then(|| {
        format!(
            "the cluster is overloaded, and is slowing requests with {} so that other keys are \
             served in time; see `cairn admin top`",
            names.join(", ")
        )
    })
}

/// Gives what to tell the operator.
pub(super) async fn set_limit(
    host: &Host,
    id: &str,
    requests: Option<NonZeroU64>,
    bytes: Option<&str>,
) -> Result<String> {
    require_level(&host.node().map())?;
    let read = |text| {
        let size = cairn_units::capacity(text).map_err(|why| anyhow!(why))?;
        NonZeroU64::new(size.0).context("a limit cannot be 0; leave the option out for none")
    };
    let limit = Limit { requests, bytes: bytes.map(read).transpose()? };
    let (topic, text) = (Topic::KeyLimit(id.into()), limit.to_text().into());
    host.restore_guard().reshape(Change::SetTerms { topic, text }).await?;
    Ok(format!("{id} now has {}.", describe(limit).unwrap_or("no limit".into())))
}

/// In words, if there is one.
pub fn describe(Limit { requests, bytes }: Limit) -> Option<String> {
    let requests = requests.map(|it| format!("{it} requests"));
    let parts =
        Vec::from_iter(requests.into_iter().chain(bytes.map(|it| ByteSize(it.get()).to_string())));
    (!parts.is_empty()).then(|| format!("a limit of {} a second at each node", parts.join(" and ")))
}
