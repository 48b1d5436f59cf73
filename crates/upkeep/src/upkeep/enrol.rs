//! Taking a node's place in the map, perhaps from another address.
//!
//! A node is known by its name. One that starts at a new address may have been moved there, or may
//! be a copy of a node that is still in use, which would open stale disks in place of the live ones
//! or report those as lost. So it takes over only if the old address is silent, and it has every
//! disk that the cluster still counts on, with all that the disk was known to have flushed. The
//! same goes for one that cannot show that its address leads to itself.
//!
//! A machine that has only outdated disks may have been replaced, and booted again. So a timeout does
//! not let it take over from its successor: an operator must have given that up.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_disk::Device;
use cairn_map::{Change, Disk, DiskId, Epoch, Map, Node, Refusal, registry};
use cairn_store::Handle;

use super::{Host, read_label};
use crate::follower::{Follower, IdentityLost, ProposeError};
use crate::message::{Answer, Question, Reply, Request};

/// How a node describes itself.
#[derive(Clone)]
pub struct Enrolment {
    pub name: String,
    pub zone: String,
    pub address: String,
    pub holds_address: bool,
}

/// Why a node is not in the map as it describes itself.
#[derive(Debug, thiserror::Error)]
pub enum Unenrolled {
    #[error(transparent)]
    Unmade(#[from] ProposeError),
    #[error(transparent)]
    Registry(#[from] registry::Error),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    IdentityLost(IdentityLost),
    #[error(
        "{name} was last at {address}, and its {disk} is not here or is an old copy; bring the \
         disk, or if it is gone for good run `cairn admin give-up {name}`"
    )]
    LacksDisk { name: String, address: String, disk: DiskId },
    #[error("the reports of this node's namesake neither stood still nor kept coming")]
    WatchInterrupted,
}

impl Enrolment {
    /// Puts the node in the map, unless its name is there with an address other than `expected`.
    pub async fn propose(&self, follower: &Follower, expected: &str) -> Result<(), ProposeError> {
        let Self { name, zone, address, .. } = self.clone();
        let (own, expected) = (self.clone(), expected.to_owned());
        let is_allowed = move |map: &Map| {
            map.check_zone(&own.name, &own.zone)?;
            match map.node_named(&own.name) {
                Some(node) if node.address != expected => Err(Refusal::Overtaken),
                _ => Ok(()),
            }
        };
        let change = Change::PutNode { name, zone, address };
        Ok(follower.propose_together(vec![change], is_allowed).await??)
    }
}

impl Host {
    /// Done when the map has this node at its own address. Until then it must not serve.
    pub async fn until_enrolled(&self) {
        self.follower().until_address_is_own().await;
    }

    /// Brings the map's entry for this node up to date, and reads what it last reported of its disks.
    pub(super) async fn enrol(
        &self,
        enrolment: &Enrolment,
        devices: &[Arc<dyn Device>],
    ) -> Result<(), Unenrolled> {
        let map = self.follower().refresh().await?;
        if map.partition_count() == 0 && map.rebuilt_at() == Epoch(0) {
            self.node.let_time_count_begin();
        }
        // First, as its disks then raise their stamps.
        self.recall_leavings().await?;
        let known = map.node(self.id()).ok_or(Refusal::NoSuchNode(self.id()))?;
        if known.address != enrolment.address || !enrolment.holds_address {
            self.require_silence(known).await?;
            self.recall_report().await?;
            self.require_disks(known, devices).await?;
            tracing::warn!(path = "node-moved", "taking over from {}", known.address);
        } else if map.disks_of(known.id).any(|it| it.opened_at > Epoch(0) && it.stopped.is_none()) {
            // Not for long: after a crash of all, no peer is there to answer the first that starts.
            let (asked, limit) =
                (self.give_way_if_peers_reach_a_twin(), self.upkeep.peer_timeout / 5);
            let verdict = self.node.env.runtime.within(limit, asked).await;
            verdict.unwrap_or(Ok(())).map_err(Unenrolled::IdentityLost)?;
        }
        enrolment.propose(self.follower(), &known.address).await?;
        self.follower().assume(&enrolment.name, &enrolment.address);
        // A report of the last run may still be on its way, with counts that this run has not seen.
        // Once the one that was read has been replaced, it can no longer arrive.
        let last = self.recall_report().await?;
        Ok(self.replace_report(last).await.map(drop)?)
    }

    /// Ends this process if the node at the `known` address reports, or still serves its disks.
    async fn require_silence(&self, known: &Node) -> Result<(), Unenrolled> {
        let env = &self.node.env;
        let last_report = async || {
            let reports = env.registry.reports(Some(known.id)).await;
            reports.map(|reports| reports.first().map(|report| report.revision))
        };
        let before = last_report().await?;
        self.sleep(self.upkeep.silent_after / 2).await;
        let midway = last_report().await?;
        self.sleep(self.upkeep.silent_after / 2).await;
        // It may be cut off from the registry only. Or another node may have its address by now.
        let probe = self.node.call_remote(known.id, Request::Upkeep(Question::Probe.into()));
        let serves = match env.runtime.within(self.upkeep.peer_timeout, probe).await {
            Some(Ok(Reply::Upkeep(answer))) => {
                matches!(*answer, Answer::Serving(disks, _) if disks.iter().any(|it| known.disks.contains(it)))
            }
            _ => false,
        };
        if !serves {
            let after = last_report().await?;
            if before == midway && midway == after {
                return Ok(());
            }
            // A restore changes the report too, and so does a late one of this node's last run.
            if midway <= before || after <= midway {
                return Err(Unenrolled::WatchInterrupted);
            }
        }
        let (name, address) = (known.name.clone(), known.address.clone());
        let duplicate = IdentityLost::Duplicate { name, address };
        self.follower().give_up_identity(duplicate.clone());
        Err(Unenrolled::IdentityLost(duplicate))
    }

    async fn require_disks(
        &self,
        known: &Node,
        devices: &[Arc<dyn Device>],
    ) -> Result<(), Unenrolled> {
        let map = self.node.map();
        let mut present = BTreeMap::new();
        for device in devices {
            if let Ok(found) = Handle::inspect(&**device).await {
                present.extend(read_label(found.label, map.cluster()).zip(Some(found.flush_count)));
            }
        }
        let reported = BTreeMap::from_iter(self.flush_counts());
        let is_here = |disk: &Disk| {
            let least = reported.get(&disk.id).copied().max(disk.stopped).unwrap_or(0);
            present.get(&disk.id).is_some_and(|&count| count >= least)
        };
        let may_have_been_replaced =
            !present.is_empty() && !map.disks_of(known.id).any(|it| !it.is_lost() && is_here(it));
        let is_lacking = |disk: &&Disk| {
            let is_spared = match may_have_been_replaced {
                true => disk.is_lost() || map.is_released(disk),
                false => disk.is_gone(),
            };
            disk.opened_at > Epoch(0) && !is_spared && !is_here(disk)
        };
        let Some(disk) = map.disks_of(known.id).find(is_lacking) else { return Ok(()) };
        let (name, address) = (known.name.clone(), known.address.clone());
        Err(Unenrolled::LacksDisk { name, address, disk: disk.id })
    }
}
