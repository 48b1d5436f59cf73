//! The node's side of `cairn admin accept-time`.

use std::sync::Arc;

use anyhow::{Result, ensure};
use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use cairn_cluster::{Host, PastClocks};
use cairn_map::Level;
use serde::{Deserialize, Serialize};

use super::{Answer, Shared, unavailable};
use crate::daemon::Daemon;

/// A get gives [`Times`].
pub const PATH: &str = "/v1/time";

/// Why the count does not go forward without the operator's word.
pub const NEEDS_A_WORD: &str = "Nothing was done. The nodes cannot tell whether they took writes while \
    most clocks were behind the true time, as after a pause of the machines. Those writes are younger \
    than their dates, and could now expire or lose their retention early.\n\n\
    If that has not happened since the time was last accepted (or ever, if the count is lost), repeat \
    this with --clocks-were-right.\n\
    If it may have, use --clocks-were-behind. What is stored then stays as late as it is now, for good.";

/// What an operator says with `accept-time`.
#[derive(Debug, Clone, Copy, Default, clap::Args, Serialize, Deserialize)]
#[serde(default)]
pub struct Acceptance {
    /// Nothing was written while most clocks were behind, so all that is stored ages with the time
    #[arg(long, conflicts_with = "clocks_were_behind")]
    pub clocks_were_right: bool,
    /// They may have been, as after a pause of the machines, so nothing that is stored ages by this
    #[arg(long)]
    pub clocks_were_behind: bool,
    /// What the operator has seen them show, in milliseconds since 1970
    #[arg(skip)]
    pub seen_ms: Option<u64>,
}

impl Acceptance {
    pub fn past(self) -> PastClocks {
        match (self.clocks_were_behind, self.clocks_were_right) {
            (true, _) => PastClocks::Behind,
            (false, true) => PastClocks::Right,
            (false, false) => PastClocks::Unknown,
        }
    }
}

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
pub(super) async fn accept(host: &Host, acceptance: Acceptance) -> Result<String> {
    let is_told_to_all = host.node().map().active_level() >= Level::FOURTH;
    let withheld = || host.node().time_count().withheld.map(|it| (it.until_ms, it.by_ms));
    let before = withheld();
    let past = acceptance.past();
    ensure!(
        is_told_to_all || past != PastClocks::Behind,
        "--clocks-were-behind needs feature level 4; finish the upgrade with `raise-level` first"
    );
    ensure!(host.node().accept_time(acceptance.seen_ms, past).await?, NEEDS_A_WORD);
    Ok(match is_told_to_all {
        true if past == PastClocks::Behind => {
            "The cluster now counts the time from what its clocks show. Expiry and locks stay as late \
            as they were for what has been written so far."
                .into()
        }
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
