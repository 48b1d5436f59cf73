//! Adding and removing the targets of the change feed, and showing how they fare.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::put;
use axum::{Extension, Json, Router};
use cairn_cluster::feed::{Backlog, ResyncCursor, TargetState};
use cairn_cluster::{Error, Host, ProposeError};
use cairn_map::{Change, Level, Map, Target, Topic};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::objects::refused;
use super::status::NODES_AT_ONCE;
use super::token::Deeds;
use super::{Answer, Shared, unavailable};
use crate::daemon::audit::Deed;
use crate::daemon::{AdminCall, Daemon};
use crate::targets::{Address, arn, check_name};

pub const PATH: &str = "/v1/targets";
/// Every node keeps each address in memory.
const MAX_ADDRESS_BYTES: usize = 32 << 10;
/// `status` warns of a backlog that is older.
const OVERDUE_S: u64 = 60;

/// These are no [commands](super::api::Command), as those are logged.
#[derive(Serialize, Deserialize)]
#[serde(tag = "step", rename_all = "kebab-case", deny_unknown_fields)]
pub enum Step {
    Add { name: String, address: Address },
    Remove { name: String },
    Resync { name: String, at: ResyncCursor },
}

/// One target, as the nodes that answer see it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TargetStatus {
    /// The operator's name for it.
    pub name: String,
    /// What a bucket's rules call it.
    pub arn: String,
    /// Its kind, scheme, host and port. `None` if a restore has lost them.
    pub address: Option<String>,
    /// Those whose rules name it.
    pub buckets: Vec<String>,
    /// How many records wait for it in the spool.
    pub backlog: u64,
    /// How long the oldest has.
    pub backlog_age_s: u64,
    /// The age of the oldest write that it may lack, even one that has yet to reach the spool.
    pub lag_s: u64,
    /// If it is a second site, the buckets whose existing objects are still being listed for it.
    pub unlisted: Option<Vec<String>>,
    /// How many batches of them are damaged.
    pub damaged_batches: u64,
    /// Why it did not take them, as some node last saw that.
    pub failure: Option<String>,
}

/// These need the token.
pub(super) fn routes() -> Router<Arc<Daemon>> {
    Router::new().route(PATH, put(answer))
}

fn bad(why: impl std::fmt::Display) -> (StatusCode, String) {
    (StatusCode::BAD_REQUEST, format!("{why}\n"))
}

async fn answer(State(daemon): Shared, Json(step): Json<Step>) -> (Deeds, Answer<Json<Value>>) {
    let (verb, name) = match &step {
        Step::Add { name, .. } => ("add-target", name),
        Step::Remove { name } => ("remove-target", name),
        Step::Resync { name, .. } => ("resync", name),
    };
    (Extension(vec![Deed::of_command(verb, None, Some(name))]), take(daemon, step).await)
}

async fn take(daemon: Arc<Daemon>, step: Step) -> Answer<Json<Value>> {
    let host = daemon.host().map_err(unavailable)?;
    let map = host.coordinator().current_map().await.map_err(refused)?;
    map.require_level(Level::FOURTH).map_err(bad)?;
    Ok(Json(match step {
        Step::Add { name, address } => {
            check_name(&name).and_then(|()| address.check()).map_err(bad)?;
            let text = serde_json::to_string(&address).expect("it is plain data");
            if text.len() > MAX_ADDRESS_BYTES {
                return Err(bad(
                    "a target's URLs, secrets and authorities may take 32 KiB together",
                ));
            } else if is_a_site(&map, &name)
                .is_some_and(|it| it != matches!(address, Address::S3(_)))
            {
                return Err(bad("a target of another kind has that name; remove it first"));
            }
            tracing::info!(name, address = address.describe(), "an operator adds a target");
            host.feed.prepare_spool().await.map_err(refused)?;
            set(host, &name, &text).await?;
            json!({ "name": name, "arn": address.arn(&name), "address": address.describe() })
        }
        Step::Remove { name } => {
            check_name(&name).map_err(bad)?;
            // What a restore has left in the spool may be all that there is of it.
            if !statuses(&daemon, &map).await.iter().any(|it| it.name == name) {
                return Err(bad(cairn_map::Refusal::NoSuchTarget));
            }
            tracing::info!(name, "an operator removes a target");
            set(host, &name, "").await?;
            json!({ "name": name })
        }
        Step::Resync { name, at } => {
            if !map.targets().any(|it| it == name) {
                return Err(bad(cairn_map::Refusal::NoSuchTarget));
            }
            json!(host.feed.resync(&name, at).await.map_err(refused)?)
        }
    }))
}

/// `None` if there is no such target, or nothing tells its kind.
fn is_a_site(map: &Map, name: &str) -> Option<bool> {
    if let Target::At(text) = map.target(name) {
        return Some(matches!(Address::parse(text).ok()?, Address::S3(_)));
    }
    Some(
        map.buckets_feeding(name).next()?.settings.replication.0.iter().any(|it| it.target == name),
    )
}

async fn set(host: &Host, name: &str, text: &str) -> Answer<()> {
    let change = Change::SetTerms { topic: Topic::Target(name.into()), text: text.into() };
    match host.restore_guard().reshape(change).await {
        Ok(_) => Ok(()),
        Err(ProposeError::Refused(why)) => Err((StatusCode::CONFLICT, format!("{why}\n"))),
        Err(_) => Err(refused(Error::Unavailable)),
    }
}

/// Asks no node if the cluster has never had a target.
pub(super) async fn statuses(daemon: &Daemon, map: &Map) -> Vec<TargetStatus> {
    let has_spool = map.buckets().any(|it| cairn_cluster::feed::is_spool(&it.name));
    let ask = |node| daemon.send::<(BTreeMap<String, TargetState>, u64)>(node, AdminCall::Targets);
    let asked = Vec::from_iter(map.nodes().filter(|_| has_spool).map(ask));
    let answers: Vec<_> = stream::iter(asked).buffer_unordered(NODES_AT_ONCE).collect().await;
    let named = map.fed_buckets().flat_map(|it| it.settings.feed_rules()).map(|it| &*it.target);
    let mut all = BTreeMap::from_iter(
        map.targets().chain(named).map(|it| (it.to_owned(), TargetState::default())),
    );
    let unspooled_s = answers.iter().flatten().map(|it| it.1).max().unwrap_or(0);
    for (name, state) in answers.into_iter().flatten().flat_map(|it| it.0) {
        let is_removed = matches!(map.target(&name), Target::Removed(_));
        if all.contains_key(&name) || (!is_removed && state.backlog.records > 0) {
            let sum = all.entry(name).or_default();
            sum.backlog.add(state.backlog);
            sum.failure = sum.failure.take().or(state.failure);
        }
    }
    let mut unlisted = BTreeMap::new();
    for name in Vec::from_iter(all.keys().filter(|it| is_a_site(map, it) == Some(true))) {
        if let Some(replicator) = daemon.replicator.get() {
            unlisted.insert(name.clone(), replicator.unlisted(name).await);
        }
    }
    let now_ms = daemon.host().map_or(0, |it| it.node().env.runtime.wall_ms());
    let status = |(name, TargetState { backlog, failure, .. }): (String, _)| {
        let Backlog { records, damaged_batches, .. } = backlog;
        TargetStatus {
            arn: arn(&name, is_a_site(map, &name) == Some(true)),
            lag_s: backlog.age_s(now_ms).max(unspooled_s),
            unlisted: unlisted.get(&name).cloned(),
            address: match map.target(&name) {
                Target::At(text) => {
                    Some(Address::parse(text).map_or_else(|it| it, |it| it.describe()))
                }
                Target::Lost | Target::Removed(_) => None,
            },
            buckets: map.buckets_feeding(&name).map(|it| it.name.clone()).collect(),
            backlog: records,
            backlog_age_s: backlog.age_s(now_ms),
            damaged_batches,
            // A node learns that it is over only when it has more to send.
            failure: failure.filter(|_| records > 0),
            name,
        }
    };
    all.into_iter().map(status).collect()
}

impl TargetStatus {
    /// What waits for it, if anything does. A second site always has its line.
    pub fn describe_backlog(&self) -> Option<String> {
        let age = humantime::format_duration(Duration::from_secs(self.backlog_age_s));
        let why = self.failure.as_ref().map(|it| format!(": {it}")).unwrap_or_default();
        if let Some(unlisted) = self.unlisted.as_ref().filter(|_| !self.buckets.is_empty()) {
            let lag = humantime::format_duration(Duration::from_secs(self.lag_s));
            let listing = match unlisted.is_empty() {
                true => String::new(),
                false => format!(
                    ", and the existing objects of {} still to be listed",
                    unlisted.join(", ")
                ),
            };
            let (name, backlog) = (&self.name, self.backlog);
            return Some(format!(
                "the second site {name} is {lag} behind, with a backlog of {backlog} writes{listing}{why}"
            ));
        }
        (self.backlog > 0).then(|| {
            format!(
                "the target {} has a backlog of {} events, for up to {age}{why}",
                self.name, self.backlog
            )
        })
    }

    pub(super) fn warning(&self) -> Option<String> {
        let name = &self.name;
        if self.address.is_none() {
            Some(format!(
                "a restore has lost the address of the target {name}, so its events wait; run `cairn \
                 admin restore-settings`, or `add-target` again"
            ))
        } else if self.damaged_batches > 0 {
            Some(format!(
                "events for the target {name} are damaged; if that stays, run `cairn admin resync {name}`"
            ))
        } else {
            self.describe_backlog().filter(|_| self.backlog_age_s >= OVERDUE_S)
        }
    }
}
