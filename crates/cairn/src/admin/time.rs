//! The node's side of `cairn admin accept-time`.

use std::sync::Arc;

use anyhow::Result;
use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use cairn_cluster::{Host, Operation};
use cairn_map::Level;
use serde::{Deserialize, Serialize};

use super::{Answer, Shared, unavailable};
use crate::daemon::Daemon;

/// A get gives [`Times`].
pub const PATH: &str = "/v1/time";

/// In milliseconds since 1970.
#[derive(Serialize, Deserialize)]
pub struct Times {
    /// What most of the nodes' clocks show.
    pub clocks_ms: u64,
    /// What expiry and locks go by, if anything.
    pub count_ms: Option<u64>,
}

/// These need the token.
pub(super) fn routes() -> Router<Arc<Daemon>> {
    let times = async |State(daemon): Shared| -> Answer<_> {
        read(&daemon).await.map(Json).map_err(unavailable)
    };
    Router::new().route(PATH, get(times))
}

async fn read(daemon: &Daemon) -> Result<Times> {
    let node = daemon.host()?.node();
    Ok(Times { clocks_ms: node.time_to_accept().await?, count_ms: node.time_count().sure_ms })
}

/// Gives what to tell the operator.
pub(super) async fn accept(host: &Host, seen_ms: Option<u64>) -> Result<String> {
    let is_told_to_all = host.node().map().active_level() >= Level::FOURTH;
    let withheld = || host.node().time_count().withheld.map(|it| (it.until_ms, it.by_ms));
    let before = withheld();
    host.operate(Operation::AcceptTime { seen_ms }).await?;
    Ok(match is_told_to_all {
        true if withheld() > before => format!(
            "The cluster now counts the time from what its clocks show. They may have stood still in \
            an earlier outage, so expiry and locks stay late by up to {} minutes for what has been \
            written since that.",
            withheld().map_or(0, |(_, by_ms)| by_ms.div_ceil(60_000))
        ),
        true => "The cluster now counts the time from what its clocks show.".into(),
        false => {
            "This node now counts the time from what the clocks show. Until `raise-level`, run \
            this with --config on each node that `status` still warns of."
                .into()
        }
    })
}
