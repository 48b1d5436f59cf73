//! What a node says about itself, and whether the cluster is whole.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use cairn_map::{DiskId, Map, Node, NodeId, Presence, Trouble, registry};
use futures::future::{select, try_join_all};
use futures::{FutureExt, StreamExt};

use super::Host;
use super::fitness::{Fault, place};
use crate::jobs::Blocker;
use crate::message::{Answer, Question};
use crate::{Archive, DiskReport, FlushCounts, NodeReport, Release};

const NODES_AT_ONCE: usize = 256;
/// Marks the registry's warnings among a report's problems. Many nodes may have the same.
const OF_THE_REGISTRY: &str = "of the registry: ";
const NO_CONTROLLER: &str = "there is no controller, so no dead disk is noticed or rebuilt; check that \
    etcd lets Cairn take a lease, and that nothing else writes the key `controller` under \
    `registry.prefix`";
/// The time between the checks of its report that requests make a node do, for each node of the
/// cluster. All together then read the registry no more than 10,000 times a second.
const CONFIRMATION_PERIOD_PER_NODE: Duration = Duration::from_micros(100);

/// Which of its reports a node found in the registry, if any.
pub type Revision = Option<u64>;
/// The same, with what it says if that can be read.
pub type LastReport = (Revision, Option<Arc<NodeReport>>);

/// What an operator should know of a cluster.
#[derive(Debug, Clone, Default)]
pub struct Diagnosis {
    /// Why it is not whole; nothing if it is.
    pub troubles: Vec<String>,
    /// What is broken though it is whole, such as a node whose partitions have been rebuilt.
    pub warnings: Vec<String>,
    /// What each node runs, or ran when it last reported.
    pub releases: BTreeMap<NodeId, Release>,
}

impl Diagnosis {
    /// The troubles, for somebody who may see no bucket or object. Only the account of the copies
    /// that a disk keeps and cannot read names one, as an example.
    pub fn public_troubles(&self) -> Vec<String> {
        let cut = |trouble: &String| match trouble.split_once(", such as \"") {
            Some((before, _)) => format!("{before}; `cairn admin status` says more"),
            None => trouble.clone(),
        };
        self.troubles.iter().map(cut).collect()
    }
}

impl Host {
    /// Every node's latest report, however old.
    pub async fn reports(&self) -> Result<Vec<(NodeId, NodeReport)>, registry::Error> {
        let reports = self.node.env.registry.reports(None).await?.into_iter();
        Ok(reports.filter_map(|it| Some((it.node, NodeReport::decode(&it.body)?))).collect())
    }

    /// Only [`Diagnosis::troubles`].
    pub async fn troubles(&self) -> Vec<String> {
        self.diagnose().await.troubles
    }

    pub(super) async fn ask_for_reports(&self) -> Vec<(NodeId, Option<Answer>)> {
        let nodes: Vec<_> = self.node.map().node_ids().collect();
        let ask = |node| async move { (node, self.ask_briefly(node, Question::Report).await) };
        futures::stream::iter(nodes).map(ask).buffered(NODES_AT_ONCE).collect().await
    }

    /// Asks every node, because the map takes seconds to hear of a death and never hears of damage.
    pub async fn diagnose(&self) -> Diagnosis {
        let runtime = &self.node.env.runtime;
        let answers = self.ask_for_reports().await;
        let releases = self.releases(&answers).await;
        // Afterwards, so that the map knows of whatever opening a node has reported.
        runtime.within(self.upkeep.peer_timeout, self.follower().refresh()).await;
        // A healthy disk that missed one write catches up in moments, which is no news.
        let map = self.outlast_marks(Map::is_only_catching_up).await.review(&self.node.map());
        let vouching = self.vouching_trouble(&map, &answers).await;
        Diagnosis { releases, ..self.judge_cluster(&map, answers, vouching) }
    }

    /// As much of that as this node knows without asking another: of the map, and of itself.
    pub fn diagnose_alone(&self) -> Diagnosis {
        // A report drops the counts of disks that the map lacks, and until then the map may be old.
        let own = self.has_started().then(|| (self.id(), Some(Answer::Report(self.report()))));
        self.judge_cluster(&self.node.map(), Vec::from_iter(own), None)
    }

    /// Has this node report `problems` beside its own, in place of the last on that `topic`.
    pub fn set_outside_problems(&self, topic: &'static str, problems: Vec<String>) {
        self.outside_problems.lock().insert(topic, problems);
    }

    /// Why the registry has taken none of this node's reports for some time, if that is so.
    pub fn why_unreported(&self) -> Option<String> {
        let is_lasting = |it: &(_, _)| self.node.now() - it.0 >= self.upkeep.silent_after;
        self.unreported.lock().clone().filter(is_lasting).map(|(_, why)| why)
    }

    fn judge_cluster(
        &self,
        map: &Map,
        answers: Vec<(NodeId, Option<Answer>)>,
        vouching: impl IntoIterator<Item = String>,
    ) -> Diagnosis {
        let holds_data = |disk: &&cairn_map::Disk| !disk.partitions.is_empty() && !disk.is_gone();
        let is_up = |disk: &cairn_map::Disk| disk.presence == Presence::Up;
        let cold_start = self.cold_start_warning(map, &answers);
        let known = map.troubles();
        let doubts = known
            .iter()
            .filter(|it| matches!(it, Trouble::Doubted { .. } | Trouble::Forked { .. }))
            .count();
        let mut troubles: Vec<_> = known.iter().map(|it| describe(map, it)).collect();
        troubles.extend(self.lone_member_trouble(map));
        // These come first, as one of them may explain many lines about disks.
        let mut causes = Vec::from_iter(super::maintenance::needed_nodes(map).chain(vouching));
        let (mut problems, mut unreported) = (map.zone_warnings(), Vec::new());
        let mut cautions = BTreeMap::new();
        for (id, answer) in answers {
            let Some(node) = map.node(id) else { continue };
            let matters = map.disks_of(id).any(|disk| holds_data(&disk));
            let Some(Answer::Report(report)) = answer else {
                let Node { name, address, .. } = node;
                let silence = format!("node {name} does not answer at {address}; check it");
                match matters {
                    true if map.maintenance_until_ms(id).is_some() => {
                        causes.push(format!("node {name} is away for maintenance"));
                    }
                    // The fault may be this node's, and the controller has yet to miss that one.
                    true if self.has_started()
                        && map.disks_of(id).filter(holds_data).all(is_up) =>
                    {
                        causes.push(format!(
                            "{silence}, and the network of {}, which was asked",
                            self.name
                        ));
                    }
                    true => causes.push(format!(
                        "{silence}. If it is dead, or has moved without its disks as they were, \
                         `cairn admin give-up {name}` ends the wait"
                    )),
                    false => problems.push(silence),
                }
                continue;
            };
            for disk in map.disks_of(id).filter(holds_data) {
                let fault = Fault::of(disk, &report).filter(|&it| it != Fault::Full);
                troubles.extend(fault.map(|fault| format!("{} {fault}", place(map, disk.id))));
            }
            causes.extend(report.registry_trouble.filter(|it| !causes.contains(it)));
            for problem in &report.problems {
                match problem.strip_prefix(OF_THE_REGISTRY) {
                    Some(caution) => _ = cautions.insert(caution.to_owned(), &node.name),
                    None => problems.push(format!("node {}: {problem}", node.name)),
                }
            }
            unreported.extend(report.unreported.filter(|_| matters).map(|why| (&node.name, why)));
        }
        if let Some((name, why)) = unreported.first() {
            let count = unreported.len();
            troubles.push(format!(
                "the registry takes no reports from {count} nodes, such as {name} ({why}); check \
                 that it can be reached, and that it has room"
            ));
        }
        troubles.splice(..0, causes);
        // A problem may explain a trouble, but is none by itself. A doubt needs no explaining, and an
        // operator waits for it to be the only trouble.
        if troubles.len() > doubts {
            troubles.append(&mut problems);
        }
        problems.extend(cautions.iter().map(|(it, name)| format!("{it} (seen by {name})")));
        problems.extend(cold_start);
        Diagnosis { troubles, warnings: problems, ..Diagnosis::default() }
    }

    /// The state of this node and its disks, for the controller and operators.
    pub fn report(&self) -> NodeReport {
        let serving: Vec<_> = self.serving.lock().values().cloned().collect();
        let mut problems: Vec<_> = self.shortfall.lock().iter().cloned().collect();
        problems.extend(self.guard.ratification_problem());
        problems.extend(self.mismatch_problem());
        problems.extend(self.node.time_problem());
        let unsaved = self.guard.archive.failure();
        problems.extend(unsaved.iter().map(|why| format!("cannot write its `state_dir`: {why}")));
        let cautions = self.node.env.registry.warnings();
        problems.extend(cautions.iter().map(|it| format!("{OF_THE_REGISTRY}{it}")));
        problems.extend(self.outside_problems.lock().values().flatten().cloned());
        let no_controller = self.follower().finds_no_controller().then(|| NO_CONTROLLER.into());
        for disk in &serving {
            problems.extend(disk.problem());
            problems.extend(disk.replica.date_problem());
            problems.extend(disk.unreadable_problem(&self.name));
            self.note(disk.report());
        }
        self.slots.read(|slots| {
            // One that has data is not refused, or a cluster of such disks would serve nothing.
            let in_use = slots.iter().filter(|(_, slot)| slot.is_serving());
            problems.extend(in_use.filter_map(|(path, it)| {
                Some(format!("{path} should be drained: {}", it.hazard.as_ref()?))
            }));
        });
        let stuck = self.disks().into_iter().filter(|(_, state)| state.is_problem());
        problems.extend(stuck.map(|(path, state)| format!("{path}: {state}")));

        let map = self.node.map();
        problems.extend(serving.iter().filter_map(|disk| disk.lone_member_problem(&map)));
        problems.extend(self.vouching_problems(&map));
        problems.extend(self.unread_drive_problems(&map));
        let severed = self.severed();
        let names = severed.iter().filter_map(|&peer| Some(&map.node(peer)?.name));
        problems.extend(names.map(|name| format!("cannot reach {name}; check the network")));

        let mut ledger = self.ledger.lock();
        // A rebuilt registry may lack a loss, and the disk's count then matters again.
        let matters = |id| map.disk(id).is_some() || map.awaits_ratification();
        ledger.retain(|&id, _| matters(id));
        self.guard.flush_notes.retain(matters);
        let unlost = |it: &&DiskReport| map.disk(it.disk).is_some_and(|disk| !disk.is_lost());
        let is_serving = |id| serving.iter().any(|disk| disk.id() == id);
        let disks = ledger
            .values()
            .filter(unlost)
            .map(|it| DiskReport { serving: is_serving(it.disk), ..*it });
        let disks = disks.collect();
        drop(ledger);
        NodeReport {
            started: self.has_started(),
            disks,
            problems,
            cannot_save: unsaved.is_some(),
            unreported: self.why_unreported(),
            severed,
            trust: self.trust(),
            process: self.process,
            twin: self.twin_watch.read(|watch| watch.twin),
            is_unreached: !self.node.was_reached(),
            unreadable_drives: self.unreadable_drives(),
            registry_trouble: no_controller.or(self.node.env.registry.trouble()),
            release: Some(self.release()),
        }
    }

    /// Of all this node's disks, as they are now.
    pub(super) fn flush_counts(&self) -> FlushCounts {
        let serving: Vec<_> = self.serving.lock().values().cloned().collect();
        serving.iter().for_each(|disk| self.note(disk.report()));
        self.ledger.lock().values().map(|it| (it.disk, it.flush_count)).collect()
    }

    pub(super) fn note(&self, report: DiskReport) {
        self.ledger.lock().insert(report.disk, report);
    }

    /// Takes over the flush counts of this node's last run. They stay in each report until their
    /// disks open, or a disk that is missing for one run could return old in the next, unnoticed.
    pub(super) async fn recall_report(&self) -> Result<Revision, registry::Error> {
        let reports = self.node.env.registry.reports(Some(self.id())).await?;
        let last = reports.first().and_then(|report| NodeReport::decode(&report.body));
        self.decide_whether_to_wait(last.as_ref()).await?;
        last.into_iter().flat_map(|report| report.disks).for_each(|disk| self.note(disk));
        for (disk, flush_count) in self.guard.archive.load_flush_counts().await {
            let mut ledger = self.ledger.lock();
            let known = ledger.entry(disk).or_insert(DiskReport { disk, ..DiskReport::default() });
            known.flush_count = known.flush_count.max(flush_count);
        }
        self.guard.flush_notes.recall(self.flush_counts().into_iter().collect());
        Ok(reports.first().map(|report| report.revision))
    }

    /// Goes on from the lower `flush_count` of a disk whose roll-back is on record. Wherever the
    /// higher one were left, the disk would be found rolled back again at its next opening.
    pub(super) async fn reset_flush_count(
        &self,
        disk: DiskId,
        flush_count: u64,
    ) -> Result<(), String> {
        self.note(DiskReport { disk, flush_count, ..DiskReport::default() });
        self.guard.flush_notes.reset(disk, flush_count).await?;
        self.send_report().await.map(drop)
    }

    /// Compares this node's last report with what it remembers sending. A machine that is restored
    /// from a snapshot with its memory never opens its disks, so nothing else would find it out.
    ///
    /// Those who ask while the registry is being read share the next reading.
    pub(super) async fn confirm_last_report(&self) -> Option<LastReport> {
        let asked_after = self.confirmations_begun.load(SeqCst);
        let mut latest = self.latest_confirmation.lock().await;
        if latest.0 <= asked_after {
            let number = self.confirmations_begun.fetch_add(1, SeqCst) + 1;
            *latest = (number, self.compare_last_report().await);
        }
        latest.1.clone()
    }

    /// The same for a request, of which there may be any number.
    pub(super) async fn confirm_for_a_request(self: &Arc<Self>) -> Option<()> {
        let host = self.clone();
        let confirm = move || {
            let host = host.clone();
            async move { host.confirm_last_report().await.is_some() }.boxed()
        };
        let period = CONFIRMATION_PERIOD_PER_NODE * self.node.peek_map().node_count() as u32;
        self.requested_confirmations.run(period, confirm).await?.then_some(())
    }

    async fn compare_last_report(&self) -> Option<LastReport> {
        if self.registry_problem() == Some(registry::Error::OtherCluster) {
            return None;
        }
        let reports = self.node.env.registry.reports(Some(self.id())).await.ok()?;
        let revision = reports.first().map(|report| report.revision);
        let Some(last) = reports.first().and_then(|it| NodeReport::decode(&it.body)) else {
            return Some((revision, None));
        };
        let serving: Vec<_> = self.serving.lock().values().cloned().collect();
        let is_turned_back = serving.iter().any(|disk| {
            let sent = (disk.opened_at, disk.reported_flush_count.load(SeqCst));
            last.disk(disk.id()).is_some_and(|it| (it.opened_at, it.flush_count) > sent)
        });
        if is_turned_back {
            tracing::error!(
                path = "turned-back",
                "this machine has gone back to before its last report"
            );
            serving.iter().for_each(|disk| disk.turned_back.notify_one());
        }
        (!is_turned_back).then(|| (revision, Some(Arc::new(last))))
    }

    /// Gives what was sent.
    async fn send_report(&self) -> Result<NodeReport, String> {
        let _turn = self.reporting.lock().await;
        if self.follower().may_be_in_another_cluster() {
            return Err("the registry does not have this cluster's map".into());
        }
        let mut may_retry = true;
        loop {
            let last = self.confirm_last_report().await;
            let (revision, last) = last.ok_or("the registry did not confirm the last report")?;
            last.map_or(Ok(()), |it| self.watch_for_twin(&it)).map_err(|why| why.to_string())?;
            match self.replace_report(revision).await {
                // A twin that is always just ahead would otherwise never hear of this process.
                Err(registry::Error::Conflict) if may_retry => may_retry = false,
                sent => return sent.map_err(|error| error.to_string()),
            }
        }
    }

    pub(super) async fn replace_report(
        &self,
        last: Revision,
    ) -> Result<NodeReport, registry::Error> {
        let mut report = self.report();
        // The registry may lose its reports, so it must never be alone in knowing a count.
        for disk in &mut report.disks {
            disk.flush_count = self.guard.flush_notes.saved(disk.disk);
            if let Some(serving) = self.serving.lock().get(&disk.disk) {
                serving.reported_flush_count.fetch_max(disk.flush_count, SeqCst);
            }
        }
        self.node.env.registry.report(self.id(), last, Some(report.encode())).await?;
        self.count_quiet_time();
        Ok(report)
    }

    /// Notes the flushes that no request has waited for, so that they too can be reported.
    pub(super) async fn archive_flush_counts(&self) -> Result<(), String> {
        let raise = |(disk, count)| self.guard.flush_notes.raise(disk, count);
        try_join_all(self.flush_counts().into_iter().map(raise)).await.map(drop)
    }

    pub(super) async fn keep_flush_counts(&self) {
        let job = self.node.job("save-flush-counts", None, "times");
        loop {
            self.persist(|| job.attempt(Blocker::StateDir, self.archive_flush_counts())).await;
            self.report_due.notify_one();
            self.nap(self.upkeep.report_every).await;
        }
    }

    fn note_sent(&self, error: Option<&String>) {
        if error.is_none() {
            self.follower().note_report();
        }
        let mut unreported = self.unreported.lock();
        let since = unreported.take().map_or(self.node.now(), |(since, _)| since);
        *unreported = error.map(|error| (since, error.clone()));
    }

    pub(super) async fn keep_reporting(&self) {
        let job = self.node.job("report", None, "times");
        loop {
            // A failure needs no handling: the next report is due soon, and says more.
            let sent = job.attempt(Blocker::Registry, self.send_report()).await;
            self.note_sent(sent.as_ref().err());
            let had_started = sent.ok().is_none_or(|report| report.started);
            let started = self
                .slots
                .until(|slots| !had_started && slots.values().all(|slot| slot.is_decided()));
            let due = self.report_due.notified();
            let (started, due) = (pin!(started), pin!(due));
            let timeout = self.upkeep.report_every * 5 / 4;
            self.node.env.runtime.within(timeout, select(started, due)).await;
        }
    }
}

/// Says where to find a disk that an operator must bring back.
fn describe(map: &Map, trouble: &Trouble) -> String {
    if let Trouble::Silent { disk } = *trouble
        && map.maintenance_until_ms(map.seated(disk).node).is_some()
    {
        return format!("{disk} does not answer, and its node is in maintenance");
    }
    let Trouble::Awaited { disk, .. } = *trouble else { return trouble.to_string() };
    let disk = map.seated(disk);
    let node = map.node(disk.node).map_or("?", |node| &node.name);
    format!("{trouble} (it is {} on {node})", disk.path)
}
