//! Believing a registry that has restarted.
//!
//! A node's last report gives its machine away if that is restored from a backup. But if the registry
//! was restored with it, both look just as a power cut would have left them, and only some other node
//! can know better. So a node that went down together with the registry *waits*: it reads its disks,
//! but opens, loses and formats none, and ratifies nothing. The controller *vouches* for the registry's
//! run once it has heard every node.
//!
//! Even then a disk may be out of sight that has writes of a lost history. So the map first *leaps*
//! beyond their epochs, and they cannot undo what is written next.
//!
//! A node that kept running has forgotten nothing, and goes on as ever.
//!
//! In a cluster that is [never restored](Map::is_never_restored), an operator has vouched beforehand. Most
//! nodes are then enough, and no disk is marked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::SeqCst;

use cairn_map::registry::{Error, Run, RunId};
use cairn_map::{Change, Disk, DiskId, Epoch, Map, Node, NodeId, Refusal, Rule, VoterRole};
use futures::future::join_all;

use crate::jobs::Blocker;
use crate::message::{Answer, Question};
use crate::upkeep::Host;
use crate::upkeep::disk::Slot;
use crate::upkeep::host::Phase;
use crate::{Instant, NodeReport, OperationError, ProposeError, Trust};

/// How many nodes or disks a message names.
const MAX_NAMES: usize = 12;
/// Where most nodes are enough, the others are waited for so many times `silent_after`. If the
/// operator's word is false, one of them may know that.
const GRACE_PERIODS: u32 = 2;

/// Since when most nodes have been heard in a run.
type MajoritySince = Option<(RunId, Instant)>;

impl Host {
    pub(in crate::upkeep) fn trust(&self) -> Trust {
        self.trust.read(|trust| *trust)
    }

    pub(in crate::upkeep) fn set_trust(&self, trust: Trust) {
        let has_begun_to_wait = trust.waits() && !self.trust().waits();
        let is_running = self.phase.read(|phase| *phase == Phase::Running);
        assert!(!(has_begun_to_wait && is_running), "it must decide before any disk is opened");
        self.guard.abstains.store(!matches!(trust, Trust::Believed(_)), SeqCst);
        self.trust.update(|it| *it = trust);
    }

    /// For a node that starts, and has read its `last` report. If that names the run which still goes
    /// on, it was written in that run, and so really is the last.
    pub(in crate::upkeep) async fn decide_whether_to_wait(
        &self,
        last: Option<&NodeReport>,
    ) -> Result<(), Error> {
        let (run, map) = (self.node.env.registry.check_run().await?, self.node.map());
        let is_believed = match last {
            Some(report) => report.trust == Trust::Believed(run.id),
            None => !map.disks_of(self.id()).any(has_opened),
        };
        let waits = !is_believed && !run.is_vouched && map.obeys(Rule::RegistryRuns);
        if waits {
            tracing::info!(path = "awaits-vouching", "this node went down with the registry");
            self.begin_to_wait_for_drives(&map);
        }
        self.set_trust(if waits { Trust::Waiting } else { Trust::Believed(run.id) });
        Ok(())
    }

    pub(in crate::upkeep) async fn keep_following_runs(&self) {
        let job = self.node.job("follow-restarts", None, "times");
        loop {
            if self.trust().waits() {
                let read = self.slots.until(|slots| slots.values().all(Slot::has_had_its_say));
                self.node.env.runtime.within(self.upkeep.report_every, read).await;
            }
            job.attempt(Blocker::Registry, self.follow_run()).await.ok();
            let looks = if self.trust().waits() { 4 } else { 1 };
            self.nap(self.upkeep.report_every / looks).await;
        }
    }

    async fn follow_run(&self) -> Result<(), Error> {
        let (registry, before) = (&self.node.env.registry, self.trust());
        let mut run = registry.run().await?;
        *self.last_run.lock() = run;
        if before == Trust::Believed(run.id) {
            return Ok(());
        }
        if before.waits() && run.is_vouched {
            run = registry.check_run().await?;
        }
        // After the run was read, so that it is the log of that run or of a later one.
        let map = self.follower().refresh().await?;
        let trust = if before.waits() && run.is_vouched {
            Trust::Believed(run.id)
        } else if before.waits() {
            let are_read = self.slots.read(|slots| slots.values().all(Slot::has_had_its_say));
            let lacks_none = || self.unread(&map).is_empty() && self.unread_drives(&map).is_empty();
            let agrees = are_read && (needs_only_most_nodes(&map, run) || lacks_none());
            match agrees && !self.disks_have_seen_more_than(&map) {
                true => Trust::Agrees(run.id),
                false => Trust::Waiting,
            }
        } else if self.disks_have_seen_more_than(&map) {
            before
        } else {
            Trust::Believed(run.id)
        };
        if trust != before {
            self.set_trust(trust);
            self.report_due.notify_one();
        }
        Ok(())
    }

    /// The disks of this node, which waits, that may know anything at all.
    fn unread<'a>(&self, map: &'a Map) -> Vec<&'a Disk> {
        let live = map.disks_of(self.id()).filter(|disk| has_opened(disk) && !disk.is_lost());
        self.slots.read(|slots| live.filter(|disk| !Slot::account_for(slots, map, disk)).collect())
    }

    /// The controller's part. Its checks also keep the registry's record of its run up to date.
    pub(in crate::upkeep) async fn keep_vouching(&self) {
        let (registry, job) = (&self.node.env.registry, self.node.job("vouch", None, "times"));
        let (mut check_due, mut majority_since) = (self.node.now(), None);
        loop {
            let is_due = self.node.now() >= check_due;
            if is_due {
                check_due = self.node.now() + self.upkeep.silent_after;
            }
            let look = async {
                match if is_due { registry.check_run() } else { registry.run() }.await? {
                    run if run.is_vouched => Ok(()),
                    run => self.vouch_if_enough_agree(run, &mut majority_since).await,
                }
            };
            job.attempt(Blocker::Registry, look).await.ok();
            let looks = if self.trust().waits() { 2 } else { 1 };
            self.nap(self.upkeep.report_every / looks).await;
        }
    }

    async fn vouch_if_enough_agree(
        &self,
        run: Run,
        since: &mut MajoritySince,
    ) -> Result<(), Error> {
        let map = self.follower().refresh().await?;
        let trusts = self.trusts().await?;
        if is_refused(&map, run, &trusts) {
            return Ok(());
        }
        let are_all_heard = self.unheard(&map, run.id, &trusts).await.is_empty();
        let all_kept_running = map.node_ids().all(|node| kept_running(&trusts, node, run.id));
        if are_all_heard && (all_kept_running || !needs_only_most_nodes(&map, run)) {
            return self.vouch_as_all_agree(&map, run.id, &trusts).await;
        }
        let has_majority = needs_only_most_nodes(&map, run)
            && map.is_majority(|node| is_heard(&trusts, node, run.id));
        let (now, grace) = (self.node.now(), self.upkeep.silent_after * GRACE_PERIODS);
        *since = has_majority.then(|| since.filter(|it| it.0 == run.id).unwrap_or((run.id, now)));
        if since.is_some_and(|(_, since)| are_all_heard || now - since >= grace)
            && self.vouch_unless_a_node_knows_better(run).await?
        {
            tracing::info!(
                path = "vouched-by-most",
                "most nodes agree with the restarted registry"
            );
        }
        Ok(())
    }

    async fn vouch_as_all_agree(
        &self,
        map: &Map,
        run: RunId,
        trusts: &BTreeMap<NodeId, Trust>,
    ) -> Result<(), Error> {
        // To agree is not to have every write: one that all members flushed has changed no map.
        let kept_running = |node| kept_running(trusts, node, run);
        let waited = |disk: &&Disk| !kept_running(disk.node);
        let disks = map.disks().filter(|disk| has_opened(disk) && !disk.is_lost()).filter(waited);
        let marks = marks_after_restore_of(map, &disks.map(|it| it.id).collect());
        let verdicts = self.follower().propose_each(marks).await?;
        if verdicts.iter().all(|it| matches!(it, Ok(()) | Err(Refusal::AlreadySo))) {
            if !map.node_ids().all(kept_running) {
                self.leap().await?;
            }
            self.node.env.registry.vouch(run).await?;
            tracing::info!(path = "vouched", "every node agrees with the restarted registry");
        }
        Ok(())
    }

    async fn leap(&self) -> Result<(), Error> {
        self.follower().leap(self.node.time_of_day_ms().await).await
    }

    async fn trusts(&self) -> Result<BTreeMap<NodeId, Trust>, Error> {
        Ok(self.reports().await?.into_iter().map(|(node, report)| (node, report.trust)).collect())
    }

    /// The nodes that may know more than the log of `run`. One that has been written off counts only
    /// while it answers.
    async fn unheard<'a>(
        &self,
        map: &'a Map,
        run: RunId,
        trusts: &BTreeMap<NodeId, Trust>,
    ) -> Vec<&'a Node> {
        let others = map.nodes().filter(|it| !is_heard(trusts, it.id, run));
        let counted = others.map(|node| async move {
            let counts = node.voter_role != VoterRole::WrittenOff
                || self.ask_briefly(node.id, Question::Probe).await.is_some();
            counts.then_some(node)
        });
        join_all(counted).await.into_iter().flatten().collect()
    }

    /// False if one does.
    async fn vouch_unless_a_node_knows_better(&self, run: Run) -> Result<bool, Error> {
        let nodes = self.follower().refresh().await?.node_ids().collect();
        if self.probe_all(nodes).await?.is_none() {
            return Ok(false);
        }
        if !run.is_vouched {
            self.leap().await?;
        }
        self.node.env.registry.vouch(run.id).await.map(|()| true)
    }

    /// Takes an operator's word that the registry was not restored, unless it or a node knows better.
    pub(in crate::upkeep) async fn trust_registry(&self) -> Result<(), OperationError> {
        let run = self.node.env.registry.check_run().await?;
        if run.shows_restore && is_refused(&self.node.map(), run, &self.trusts().await?) {
            return Err(OperationError::RegistryShowsRestore);
        }
        if !self.vouch_unless_a_node_knows_better(run).await? {
            return Err(OperationError::RegistryIsRestored);
        }
        let map = self.follower().refresh().await?;
        let marked = map.disks().filter(|disk| !disk.unvouched.is_empty());
        let changes = marked.map(|disk| Change::ClearUnvouched { disk: disk.id }).collect();
        self.follower().propose_each(changes).await?;
        Ok(())
    }

    /// The word works at once, even while nodes wait and can ratify nothing. Taking it back must
    /// outlast a rebuild of the registry.
    pub(in crate::upkeep) async fn set_never_restored(
        &self,
        is_so: bool,
    ) -> Result<(), OperationError> {
        let change = Change::SetNeverRestored { is_never_restored: is_so };
        let made = match is_so {
            true => self.node.propose(change).await,
            false => self.guard.reshape(change).await,
        };
        made.map(drop).map_err(|error| match error {
            ProposeError::Refused(refusal) => refusal.into(),
            ProposeError::Registry(error) => error.into(),
            ProposeError::Unratified => OperationError::Unratified,
        })
    }

    /// Why this node does not agree.
    pub(in crate::upkeep) fn vouching_problems(&self, map: &Map) -> Vec<String> {
        if self.trust() != Trust::Waiting {
            return Vec::new();
        }
        let name = map.node(self.id()).map_or("NODE", |node| &node.name);
        let problem = |Disk { id, path, .. }: &Disk| {
            format!(
                "{id} ({path}) has not been read since the registry restarted; bring it back, or if \
                 it is destroyed run `cairn admin declare-lost {name} {}`",
                id.0
            )
        };
        self.unread(map).into_iter().map(problem).collect()
    }

    /// Who waits for whom, going by the nodes' `answers` to [`Question::Report`], and what to do.
    pub(in crate::upkeep) async fn vouching_trouble(
        &self,
        map: &Map,
        answers: &[(NodeId, Option<Answer>)],
    ) -> Option<String> {
        const WAY_OUT: &str =
            "If the registry was not restored from a backup, run `cairn admin trust-registry`";
        let waits = |(node, answer): &(NodeId, Option<Answer>)| match answer {
            Some(Answer::Report(report)) if report.trust.waits() => map.node(*node),
            _ => None,
        };
        let waiting: Vec<_> = answers.iter().filter_map(waits).collect();
        if waiting.is_empty() {
            let is_held_up = |id| map.disks().any(|disk| disk.unvouched.contains(id));
            let awaited = map.disks().find(|disk| map.awaiting(disk).any(is_held_up))?.id;
            return Some(format!(
                "disks that went down together with the registry wait for {awaited}. {WAY_OUT}"
            ));
        }
        let read =
            async { Some((self.node.env.registry.run().await.ok()?, self.trusts().await.ok()?)) };
        let read = self.node.env.runtime.within(self.upkeep.peer_timeout, read).await.flatten();
        let waiting = format!("{} went down together with the registry", names(&waiting));
        let (unheard, is_enough) = match read {
            Some((run, trusts)) if is_refused(map, run, &trusts) => {
                return Some(format!("{waiting}, and {}", OperationError::RegistryShowsRestore));
            }
            Some((run, trusts)) if !run.is_vouched => {
                (self.unheard(map, run.id, &trusts).await, needs_only_most_nodes(map, run))
            }
            _ => (Vec::new(), map.is_never_restored()),
        };
        Some(match (unheard.is_empty(), is_enough) {
            (true, false) => {
                format!("{waiting}, and will open their disks once it has heard every node")
            }
            (true, true) => {
                format!("{waiting}, and will open their disks once it has heard most nodes")
            }
            (false, true) => format!(
                "{waiting}, and will open their disks once it has heard most nodes, unless one has \
                 seen changes that it lacks. It has yet to hear from {}",
                names(&unheard)
            ),
            (false, false) => format!(
                "{waiting}, and open no disk until it has heard from {}, with every disk. Start \
                 those. {WAY_OUT}. If it was, run `cairn admin rebuild-registry`, with --without for \
                 nodes that are gone for good",
                names(&unheard)
            ),
        })
    }
}

/// An operator's word counts for nothing against the registry's own.
fn needs_only_most_nodes(map: &Map, run: Run) -> bool {
    map.is_never_restored() && !run.shows_restore
}

/// Whether only a rebuild will do. If most nodes kept running and follow the restored log, it has
/// every ratified change, as when etcd is moved to other machines by way of a snapshot.
fn is_refused(map: &Map, run: Run, trusts: &BTreeMap<NodeId, Trust>) -> bool {
    run.shows_restore && !map.is_majority(|node| kept_running(trusts, node, run.id))
}

fn kept_running(trusts: &BTreeMap<NodeId, Trust>, node: NodeId, run: RunId) -> bool {
    trusts.get(&node) == Some(&Trust::Believed(run))
}

fn is_heard(trusts: &BTreeMap<NodeId, Trust>, node: NodeId, run: RunId) -> bool {
    kept_running(trusts, node, run) || trusts.get(&node) == Some(&Trust::Agrees(run))
}

pub(in crate::upkeep) fn has_opened(disk: &Disk) -> bool {
    disk.opened_at > Epoch(0)
}

fn names(nodes: &[&Node]) -> String {
    abridge(&Vec::from_iter(nodes.iter().map(|node| node.name.clone())))
}

/// The first few of `names`, and how many more there are.
pub(in crate::upkeep) fn abridge(names: &[String]) -> String {
    match names.split_at_checked(MAX_NAMES) {
        Some((named, more @ [_, ..])) => format!("{} and {} more", named.join(", "), more.len()),
        _ => names.join(", "),
    }
}

/// What must be on record if `disks` may have been restored together with the registry.
///
/// Two of them may have gone back to when they had flushed a write, but had yet to hear that the third
/// member was marked for missing it. That one may be behind then, though it kept running.
fn marks_after_restore_of(map: &Map, disks: &BTreeSet<DiskId>) -> Vec<Change> {
    let unvouched = disks
        .iter()
        .map(|&disk| Change::MarkUnvouched { disk, opened_at: map.seated(disk).opened_at });
    let behind = map.partitions().filter_map(|(partition, it)| {
        let mut others = it.seats.into_iter().filter(|seat| !disks.contains(seat));
        let (Some(disk), None) = (others.next(), others.next()) else { return None };
        // Peers that had lost their writes could not have marked it.
        (!map.seated(disk).is_lost() && !map.have_peers_lost(partition, disk))
            .then_some(Change::MarkBehind { disk, partition })
    });
    unvouched.chain(behind).collect()
}
