//! What the console plots: the whole cluster's traffic, `cairn verify`, and pictures of disks.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use axum::extract::{Path, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use cairn_store::Fill;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::api::{VERIFY_PATH, Verification};
use super::status::NODES_AT_ONCE;
use super::{Answer, Metrics, Shared, commands, unavailable};
use crate::node::{Daemon, Errand};

const PICTURE_CELLS: usize = 256;

/// What a node keeps for the console.
#[derive(Default)]
pub struct Pulse {
    metrics: OnceLock<Metrics>,
    verification: Mutex<Option<(Instant, Verification)>>,
}

/// One node's part of the plots.
#[derive(Default, Serialize, Deserialize)]
pub struct Vitals {
    /// The front door's series that are not zero, by the names that they have in `/metrics`.
    series: BTreeMap<String, f64>,
    /// The last that `cairn verify` told it, and how many seconds ago.
    verification: Option<(u64, Verification)>,
}

impl Pulse {
    pub fn follow(&self, metrics: Metrics) {
        self.metrics.get_or_init(|| metrics);
    }

    pub fn vitals(&self) -> Vitals {
        let page = self.metrics.get().map(Metrics::render).unwrap_or_default();
        let series = page.lines().filter_map(|line| {
            let (name, value) = line.strip_prefix("cairn_s3_")?.rsplit_once(' ')?;
            Some((name.to_owned(), value.parse().ok().filter(|value| *value != 0.0)?))
        });
        let verification = self.verification.lock().clone();
        Vitals {
            series: series.collect(),
            verification: verification.map(|(at, it)| (at.elapsed().as_secs(), it)),
        }
    }
}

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
        async move { Some((node.name.clone(), daemon.send(&node, Errand::Vitals).await.ok()?)) }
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
    daemon.send(node, Errand::Picture(PICTURE_CELLS)).await.map(Json).map_err(unavailable)
}

async fn note_verification(State(daemon): Shared, Json(verification): Json<Verification>) {
    *daemon.pulse.verification.lock() = Some((Instant::now(), verification));
}
