//! The host names at which the cluster serves by path, and the step of an upgrade that lists them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, ensure};
use cairn_map::{Change, Level, Map, Topic};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::status::NODES_AT_ONCE;
use crate::daemon::{AdminCall, Daemon};

/// In place of a name: all that nodes have seen, and that are not named otherwise.
const THE_REST: &str = "*";
/// A refusal names no more than so many.
const NAMED_HOSTS: usize = 20;

/// What becomes of the hosts that nodes have served during an upgrade to level 4.
#[derive(Debug, Clone, Default, clap::Args, Serialize, Deserialize)]
pub struct HostChoices {
    /// Go on serving this host, such as a balancer's or a CDN's; '*' for all others that were seen
    #[arg(long, value_name = "NAME")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub add_host: Vec<String>,
    /// Refuse this host from now on; '*' for all others that were seen
    #[arg(long, value_name = "NAME")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dismiss_host: Vec<String>,
}

impl HostChoices {
    /// Goes on serving all that were seen.
    pub fn keep_all() -> Self {
        Self { add_host: vec![THE_REST.into()], dismiss_host: Vec::new() }
    }

    /// The hosts to list once the level is raised. Fails if one that was seen is in neither choice.
    pub(super) async fn check(&self, daemon: &Daemon, map: &Map) -> Result<BTreeSet<String>> {
        let names = |given: &[String]| {
            given.iter().filter(|it| *it != THE_REST).map(|it| listable(daemon, it)).collect()
        };
        let (added, dismissed): (Result<BTreeSet<_>>, Result<BTreeSet<_>>) =
            (names(&self.add_host), names(&self.dismiss_host));
        let (mut added, dismissed) = (added?, dismissed?);
        let [adds_rest, dismisses_rest] =
            [&self.add_host, &self.dismiss_host].map(|given| given.iter().any(|it| it == THE_REST));
        ensure!(
            added.is_disjoint(&dismissed) && !(adds_rest && dismisses_rest),
            "a host is either added or dismissed"
        );
        if map.refuses_unknown_hosts() || daemon.host()?.release().level < Level::FOURTH {
            return Ok(added);
        }
        let mut rest = seen(daemon, map).await;
        rest.retain(|(name, _)| {
            let is_listed = map.terms(&Topic::Host(name.clone())).is_some();
            !(is_listed || added.contains(name) || dismissed.contains(name))
                && listable(daemon, name).is_ok()
        });
        if adds_rest {
            added.extend(rest.drain(..).map(|(name, _)| name));
        }
        let named = rest
            .iter()
            .take(NAMED_HOSTS)
            .map(|(name, count)| format!("{name} (requests: {count})"));
        let more = rest.len().checked_sub(NAMED_HOSTS + 1).map(|it| format!("and {} more", it + 1));
        ensure!(
            rest.is_empty() || dismisses_rest,
            "nothing was done, as level 4 refuses hosts that are not listed, and clients use these: {}. \
             Run this again with --add-host NAME for each that is the cluster's, a balancer's or a \
             CDN's, and --dismiss-host NAME for the others. If one begins with the bucket that its \
             client means, set `s3.domain` instead",
            Vec::from_iter(named.chain(more)).join(", ")
        );
        Ok(added)
    }
}

/// By the nodes that answer, the most used first.
async fn seen(daemon: &Daemon, map: &Map) -> Vec<(String, u64)> {
    let ask = |node| daemon.send::<BTreeMap<String, u64>>(node, AdminCall::SeenHosts);
    let answers =
        stream::iter(Vec::from_iter(map.nodes().map(ask))).buffer_unordered(NODES_AT_ONCE);
    let mut sums = BTreeMap::<_, u64>::new();
    for (name, count) in answers.collect::<Vec<_>>().await.into_iter().flatten().flatten() {
        *sums.entry(name).or_default() += count;
    }
    let mut sums = Vec::from_iter(sums);
    sums.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
    sums
}

/// Follows a raise of the level. No host is refused until all of `added` are listed.
pub async fn list_all(daemon: &Daemon, added: BTreeSet<String>) -> Result<()> {
    let host = daemon.host()?;
    let map = host.node().map();
    let is_unfinished = map.level() >= Level::FOURTH && !map.refuses_unknown_hosts();
    let last = is_unfinished
        .then(|| Change::SetTerms { topic: Topic::HostsAreListed, text: "yes".into() });
    for change in added.iter().map(|name| Change::list_host(name, true)).chain(last) {
        host.restore_guard().reshape(change).await?;
    }
    Ok(())
}

/// Carries out `add-host` or `remove-host`.
pub async fn list(daemon: &Daemon, name: &str, is_listed: bool) -> Result<String> {
    let host = daemon.host()?;
    ensure!(
        host.node().map().active_level() >= Level::FOURTH,
        "below feature level 4 every host is served; list it with `cairn admin raise-level --add-host NAME`"
    );
    // One that was listed before `s3.domain` was set can still be removed.
    let name = match host.node().map().hosts().any(|it| it == name) && !is_listed {
        true => name.into(),
        false => listable(daemon, name)?,
    };
    let map = host.restore_guard().reshape(Change::list_host(&name, is_listed)).await?;
    Ok(match Vec::from_iter(map.hosts()).join(", ") {
        none if none.is_empty() => "No host is listed.".into(),
        hosts => format!("These hosts are listed: {hosts}."),
    })
}

fn listable(daemon: &Daemon, name: &str) -> Result<String> {
    cairn_s3::host_to_list(name, daemon.config.s3.domain.as_deref())
        .map_err(|why| anyhow!("{name:?}: {why}"))
}

/// For a raise that was cut short before the hosts were listed.
pub fn warning(map: &Map) -> Option<String> {
    (map.active_level() >= Level::FOURTH && !map.refuses_unknown_hosts()).then(|| {
        "the upgrade has yet to list the cluster's hosts; run `cairn admin raise-level` again"
            .into()
    })
}
