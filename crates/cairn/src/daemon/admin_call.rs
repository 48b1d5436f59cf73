//! What one node asks of another on an operator's behalf, so that any admin endpoint serves for
//! the whole cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use cairn_cluster::{DiskState, Format, Leave};
use cairn_map::DiskId;
use cairn_net::{Client, Lane, Message, Peer};
use cairn_store::Key;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, to_value};

use super::Daemon;
use crate::offline::current_version;

/// A disk that takes longer for a small write would fail clients' writes too.
const TRIAL_TIMEOUT: Duration = Duration::from_secs(8);

/// Unless it says otherwise, an admin call is answered with the state of the node's disks afterwards.
#[derive(Serialize, Deserialize)]
pub enum AdminCall {
    /// Changes nothing.
    Disks,
    /// Takes this disk into service; or with `None`, each configured one that is not.
    AddDisks(Option<PathBuf>),
    /// Takes this disk into service, whatever is on it.
    ReplaceDisk(PathBuf),
    /// Answered with the status of each background job.
    Jobs,
    /// Answered with the node's counters, for the console.
    Vitals,
    /// Answered with each disk's path and a picture of its extents, in so many cells.
    Picture(usize),
    /// Answered with what this disk's index has for this store key.
    Stat(DiskId, Key),
    /// Tries the configured disks that could not be opened once more.
    OpenMissingDisks,
    /// Answered with where a browser finds the node's admin endpoint.
    AdminUrl,
    /// Answered with a number that no other process has.
    Identify,
    /// Answered with whether the node is stopping, and still has requests to finish.
    IsFinishing,
    /// Answered with whether the node has been told to stop.
    IsStopping,
    /// Answered with the version that is current on this disk, given the null version's key. It needs
    /// the third feature level.
    CurrentVersion(DiskId, Key),
    /// Answered with some of this disk's disputed objects from this key on, and where to go on.
    Disputed(DiskId, Key),
    /// Answered with the disks that fail a trial, and how. The node must know the third feature level.
    ExerciseDisks,
    /// Like `ReplaceDisk`, even if it has the last good copies of these objects. It needs the fourth
    /// feature level.
    ReplaceDiskGivingUp(PathBuf, Vec<String>),
    /// Answered with the unlisted hosts that the node has served. It must know the fourth feature level.
    SeenHosts,
    /// Answered with `cluster.memory_snapshots`, if that is set. The node must know the fourth level.
    MemorySnapshots,
    /// Answered with the ids of the node's master keys, or why it has none. It needs the fourth feature level.
    MasterKeys {
        /// Whether to read them first.
        anew: bool,
    },
    /// Lets the disks that miss their logs on flash open without. The node must know the fourth level.
    GiveUpFlash,
    /// Answered with how each target fares at the node. It needs the fourth feature level.
    Targets,
    /// Answered with the requests since this watcher last asked. The node must know the fourth level.
    Watch(u64, cairn_traffic::Filter),
    /// Answered with the ids of the keys that are flooding the node. It must know the fourth level.
    FloodingKeys,
}

/// An admin call, and the name of the node that it is for. Another may have its address by now.
#[derive(Serialize, Deserialize)]
pub(super) struct Addressed {
    to: String,
    admin_call: AdminCall,
}

impl Addressed {
    /// An admin call has no header, as every call of the cluster's own has one.
    pub(super) fn from_message(message: &Message) -> Option<Self> {
        let json = message.payload.first().filter(|_| message.header.is_empty())?;
        serde_json::from_slice(json).ok()
    }
}

impl AdminCall {
    fn timeout(&self) -> Duration {
        Duration::from_secs(match self {
            Self::Disks | Self::Jobs | Self::Vitals | Self::Picture(_) | Self::Stat(..) => 3,
            Self::AdminUrl | Self::CurrentVersion(..) => 3,
            Self::IsFinishing => 1,
            Self::Watch(..) | Self::FloodingKeys => 3,
            Self::GiveUpFlash => 90,
            Self::SeenHosts | Self::Targets => 3,
            Self::Identify | Self::IsStopping | Self::MemorySnapshots => 3,
            Self::MasterKeys { anew: false } => 3,
            Self::MasterKeys { anew: true } => crate::config::KEY_COMMAND_TIMEOUT.as_secs() + 2,
            Self::ExerciseDisks => TRIAL_TIMEOUT.as_secs() + 2,
            Self::OpenMissingDisks | Self::Disputed(..) => 30,
            Self::AddDisks(_) | Self::ReplaceDisk(_) | Self::ReplaceDiskGivingUp(..) => 90,
        })
    }
}

impl Daemon {
    /// Has `node`, which may be this one, run `admin_call`.
    pub async fn send<T: DeserializeOwned>(
        &self,
        node: &cairn_map::Node,
        admin_call: AdminCall,
    ) -> Result<T> {
        let peer =
            self.network.peer(node.id).with_context(|| format!("{} has no address", node.name))?;
        call(&peer, &node.name, admin_call).await
    }

    /// Whether calls to the advertised address are known to come here. Fails if another process
    /// answers them, as when a node's file has been copied to a second machine.
    pub async fn holds_its_address(&self) -> Result<bool> {
        let address = self.config.listen.advertised();
        if address == self.config.listen.nodes {
            return Ok(true);
        }
        let (peer, name) = (self.network.peer_at(address), &self.config.name);
        let answer = call::<u64>(&peer, name, AdminCall::Identify).await;
        let Ok(instance) = answer else { return Ok(false) };
        ensure!(
            instance == self.instance,
            "{name} is running at {address}; correct `listen.advertise`, or stop that one first"
        );
        Ok(true)
    }

    /// The names of the other nodes that answer calls through `client`.
    pub(super) async fn peers_that_answer(
        &self,
        client: &Client,
        map: &cairn_map::Map,
    ) -> BTreeSet<String> {
        let answers = async |node: &cairn_map::Node| {
            let peer = client.peer(node.address.parse().ok()?);
            call::<u64>(&peer, &node.name, AdminCall::Identify).await.ok()?;
            Some(node.name.clone())
        };
        let others = map.nodes().filter(|it| it.name != self.config.name);
        futures::future::join_all(others.map(answers)).await.into_iter().flatten().collect()
    }

    pub(super) async fn answer_admin_call(self: Arc<Self>, call: Addressed) -> Message {
        let outcome = self.carry_out(call).await.map_err(|error| format!("{error:#}"));
        to_message(&outcome)
    }

    async fn carry_out(self: Arc<Self>, Addressed { to, admin_call }: Addressed) -> Result<Value> {
        let name = &self.config.name;
        ensure!(to == *name, "it does not run at its address, which is now that of {name}");
        let store = |disk| {
            anyhow::Ok(self.host()?.replica(disk).context("it is not serving")?.store.clone())
        };
        match admin_call {
            AdminCall::Disks => {}
            AdminCall::OpenMissingDisks => {
                self.open_missing_disks().await;
                return Ok(to_value(self.probed_disks().await?)?);
            }
            AdminCall::ExerciseDisks => {
                return Ok(to_value(self.host()?.exercise_disks(TRIAL_TIMEOUT).await)?);
            }
            AdminCall::SeenHosts => return Ok(to_value(self.hosts.seen())?),
            AdminCall::MasterKeys { anew: true } => {
                return Ok(to_value(self.read_master_keys().await)?);
            }
            AdminCall::MasterKeys { anew: false } => {
                return Ok(to_value(self.master_keys_last_read())?);
            }
            AdminCall::Watch(watcher, filter) => {
                return Ok(to_value(self.traffic.watch.turn_page(
                    watcher,
                    filter,
                    cairn_traffic::now(),
                ))?);
            }
            AdminCall::FloodingKeys => {
                return Ok(self.traffic.held_back(cairn_traffic::now()).into());
            }
            AdminCall::Identify => return Ok(to_value(self.instance)?),
            AdminCall::MemorySnapshots => return Ok(self.config.cluster.memory_snapshots.into()),
            AdminCall::AdminUrl => {
                let listen = &self.config.listen;
                return Ok(self.config.url(listen.reachable(listen.admin)).into());
            }
            AdminCall::AddDisks(path) => self.add_disks(path, Format::Blank.into()).await?,
            AdminCall::ReplaceDisk(path) => {
                self.add_disks(Some(path), Format::Anything.into()).await?
            }
            AdminCall::ReplaceDiskGivingUp(path, given_up) => {
                self.add_disks(Some(path), Leave { given_up, ..Format::Anything.into() }).await?
            }
            AdminCall::GiveUpFlash => self.give_up_flash().await?,
            AdminCall::Targets => {
                let feed = &self.host()?.feed;
                return Ok(to_value((feed.targets(), feed.lag().as_secs()))?);
            }
            AdminCall::Jobs => return Ok(to_value(self.host()?.node().jobs())?),
            AdminCall::IsFinishing => return Ok(self.is_finishing().into()),
            AdminCall::IsStopping => return Ok(self.stopping.get().is_some().into()),
            AdminCall::Vitals => return Ok(to_value(self.console.vitals())?),
            AdminCall::Stat(disk, key) => return Ok(to_value(store(disk)?.stat(key).await?)?),
            AdminCall::CurrentVersion(disk, null) => {
                return Ok(to_value(current_version(&store(disk)?, &null).await?)?);
            }
            AdminCall::Disputed(disk, start) => {
                let is_clear = self.host()?.disputes_on(disk).is_some_and(|it| it.is_empty());
                let start = (!is_clear).then_some(start);
                return Ok(to_value(super::disputed::page(&store(disk)?, start).await?)?);
            }
            AdminCall::Picture(cells) => {
                let pictures = self.host()?.disks().into_iter().filter_map(|(path, state)| {
                    let DiskState::Serving(disk) = state else { return None };
                    Some((path, store(disk).ok()?.extent_map(cells)))
                });
                return Ok(to_value(pictures.collect::<BTreeMap<_, _>>())?);
            }
        }
        Ok(to_value(self.local_disks()?)?)
    }
}

async fn call<T: DeserializeOwned>(peer: &Peer, name: &str, admin_call: AdminCall) -> Result<T> {
    let (limit, addressed) = (admin_call.timeout(), Addressed { to: name.into(), admin_call });
    let call = tokio::time::timeout(limit, peer.call(Lane::Small, to_message(&addressed)));
    let silent = || format!("{name} does not answer");
    let reply = call.await.with_context(silent)?.with_context(silent)?;
    let outcome: Result<T, String> =
        serde_json::from_slice(reply.payload.first().with_context(silent)?)?;
    outcome.map_err(|why| anyhow!("{name}: {why}"))
}

fn to_message(value: &impl Serialize) -> Message {
    let json = serde_json::to_vec(value).expect("plain data always encodes");
    Message { header: Bytes::new(), payload: vec![json.into()] }
}
