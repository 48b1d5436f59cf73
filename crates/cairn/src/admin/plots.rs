//! What the console plots: the whole cluster's traffic, `cairn verify`, and pictures of disks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use axum::extract::{Path, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use cairn_store::Fill;
use futures::{StreamExt, stream};

use super::api::VERIFY_PATH;
use super::status::NODES_AT_ONCE;
use super::{Answer, Shared, commands, unavailable};
use crate::daemon::{AdminCall, Daemon, Verification, Vitals};

const PICTURE_CELLS: usize = 256;

pub(super) fn routes() -> Router<Arc<Daemon>> {
    Router::new()
        .route("/v1/vitals", get(vitals))
        .route("/v1/nodes/{name}/extents", get(extents))
        .route(VERIFY_PATH, post(note_verification))
}

/// By node, so that the console can leave out of a rate one that has just stopped or started.
async fn vitals(State(daemon): Shared) -> Answer<Json<BTreeMap<String, Vitals>>> {
    let map = daemon.host().map_err(unavailable)?.node().map();
    let ask = |node: cairn_map::Node| {
        let daemon = &daemon;
        async move { Some((node.name.clone(), daemon.send(&node, AdminCall::Vitals).await.ok()?)) }
    };
    let asked: Vec<_> = map.nodes().cloned().map(ask).collect();
    let answers: Vec<_> = stream::iter(asked).buffer_unordered(NODES_AT_ONCE).collect().await;
    Ok(Json(answers.into_iter().flatten().collect()))
}

async fn extents(
    State(daemon): Shared,
    Path(name): Path<String>,
) -> Answer<Json<BTreeMap<String, Vec<Fill>>>> {
    let map = daemon.host().map_err(unavailable)?.node().map();
    let node = commands::node(&map, &name).map_err(unavailable)?;
    daemon.send(node, AdminCall::Picture(PICTURE_CELLS)).await.map(Json).map_err(unavailable)
}

async fn note_verification(State(daemon): Shared, Json(verification): Json<Verification>) {
    *daemon.console.verification.lock() = Some((Instant::now(), verification));
}
