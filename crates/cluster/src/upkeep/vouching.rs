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

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;

use cairn_map::registry::{Error, RunId};
use cairn_map::{Change, Disk, Epoch, Map, Node, NodeId, Refusal, Rule, VoterRole};
use futures::future::join_all;

use super::Host;
use super::disk::Slot;
use crate::jobs::Blocker;
use crate::message::{Answer, Question};
use crate::{NodeReport, OperationError, Trust};

/// How many nodes a message names.
const MAX_NAMES: usize = 12;

impl Host {
    pub(super) fn trust(&self) -> Trust {
        self.trust.read(|trust| *trust)
    }

    pub(super) fn set_trust(&self, trust: Trust) {
        self.guard.abstains.store(!matches!(trust, Trust::Believed(_)), SeqCst);
        self.trust.update(|it| *it = trust);
    }

    /// For a node that starts, and has read its `last` report. If that names the run which still goes
    /// on, it was written in that run, and so really is the last.
    pub(super) async fn decide_whether_to_wait(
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

    pub(super) async fn keep_following_runs(&self) {
        let job = self.node.job("follow-restarts", None, "times");
        loop {
            if self.trust().waits() {
                let read = self.slots.until(|slots| slots.values().all(Slot::has_had_its_say));
                self.node.env.runtime.within(self.upkeep.report_every, read).await;
            }
            job.attempt(Blocker::Registry, self.follow_run()).await.ok();
            let looks = if self.trust().waits() { 4 } else { 1 };
            self.sleep(self.upkeep.report_every / looks).await;
        }
    }

    async fn follow_run(&self) -> Result<(), Error> {
        let (registry, before) = (&self.node.env.registry, self.trust());
        let mut run = registry.run().await?;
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
            let agrees =
                are_read && self.unread(&map).is_empty() && self.unread_drives(&map).is_empty();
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
    pub(super) async fn keep_vouching(&self) {
        let (registry, job) = (&self.node.env.registry, self.node.job("vouch", None, "times"));
        let mut check_due = self.node.now();
        loop {
            let is_due = self.node.now() >= check_due;
            if is_due {
                check_due = self.node.now() + self.upkeep.silent_after;
            }
            let look = async {
                match if is_due { registry.check_run() } else { registry.run() }.await? {
                    run if run.is_vouched => Ok(()),
                    run => self.vouch_if_all_agree(run.id).await,
                }
            };
            job.attempt(Blocker::Registry, look).await.ok();
            let looks = if self.trust().waits() { 2 } else { 1 };
            self.sleep(self.upkeep.report_every / looks).await;
        }
    }

    async fn vouch_if_all_agree(&self, run: RunId) -> Result<(), Error> {
        let map = self.follower().refresh().await?;
        let trusts = self.trusts().await?;
        if !self.unheard(&map, run, &trusts).await.is_empty() {
            return Ok(());
        }
        // To agree is not to have every write: one that all members flushed has changed no map.
        let kept_running = |node| trusts.get(&node) == Some(&Trust::Believed(run));
        let waited = |disk: &&Disk| !kept_running(disk.node);
        let disks = map.disks().filter(|disk| has_opened(disk) && !disk.is_lost()).filter(waited);
        let marks = disks.map(|it| Change::MarkUnvouched { disk: it.id, opened_at: it.opened_at });
        let verdicts = self.follower().propose_each(marks.collect()).await?;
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
        let heard = [Trust::Believed(run), Trust::Agrees(run)];
        let others =
            map.nodes().filter(|it| !trusts.get(&it.id).is_some_and(|it| heard.contains(it)));
        let counted = others.map(|node| async move {
            let counts = node.voter_role != VoterRole::WrittenOff
                || self.ask_briefly(node.id, Question::Probe).await.is_some();
            counts.then_some(node)
        });
        join_all(counted).await.into_iter().flatten().collect()
    }

    /// Takes an operator's word that the registry was not restored, unless a node knows better.
    pub(super) async fn trust_registry(&self) -> Result<(), OperationError> {
        let run = self.node.env.registry.check_run().await?;
        let nodes = self.follower().refresh().await?.node_ids().collect();
        self.probe_all(nodes).await?.ok_or(OperationError::RegistryIsRestored)?;
        if !run.is_vouched {
            self.leap().await?;
        }
        self.node.env.registry.vouch(run.id).await?;
        let map = self.follower().refresh().await?;
        let marked = map.disks().filter(|disk| !disk.unvouched.is_empty());
        let changes = marked.map(|disk| Change::ClearUnvouched { disk: disk.id }).collect();
        self.follower().propose_each(changes).await?;
        Ok(())
    }

    /// Why this node does not agree.
    pub(super) fn vouching_problems(&self, map: &Map) -> Vec<String> {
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
    pub(super) async fn vouching_trouble(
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
        let unheard = match read {
            Some((run, trusts)) if !run.is_vouched => self.unheard(map, run.id, &trusts).await,
            _ => Vec::new(),
        };
        let waiting = format!("{} went down together with the registry", names(&waiting));
        Some(match unheard.is_empty() {
            true => format!("{waiting}, and will open their disks once it has heard every node"),
            false => format!(
                "{waiting}, and open no disk until it has heard from {}, with every disk. Start \
                 those. {WAY_OUT}. If it was, run `cairn admin rebuild-registry`, with --without for \
                 nodes that are gone for good",
                names(&unheard)
            ),
        })
    }
}

fn has_opened(disk: &Disk) -> bool {
    disk.opened_at > Epoch(0)
}

fn names(nodes: &[&Node]) -> String {
    let named: Vec<_> = nodes.iter().take(MAX_NAMES).map(|node| node.name.as_str()).collect();
    match nodes.len() - named.len() {
        0 => named.join(", "),
        more => format!("{} and {more} more", named.join(", ")),
    }
}
