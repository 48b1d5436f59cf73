//! The controller: one elected node that notices silence and decides what moves where.
//!
//! It keeps nothing that is not in the map, but for timers, so it may die at any step. And two at
//! once would only waste work, as each change is checked against the map that it lands on.

mod early_reliefs;
mod election;
mod liveness;
mod quotas;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};

use cairn_map::placement::{Obstacles, RELIEF_FILL_PERCENT, Reason};
use cairn_map::{
    Change, Disk, DiskId, Epoch, Level, Loss, Map, NodeId, OpenMarks, PartitionId, Presence,
    Shortfall, placement, registry,
};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::early_reliefs::EarlyReliefs;
use self::liveness::Liveness;
use super::Host;
use super::operate::stored_bytes;
use crate::jobs::{Blocker, Job};
use crate::message::{Answer, Question};
use crate::recovery::NO_MAJORITY;
use crate::{Instant, Upkeep};

/// How many partitions may be joining one disk for no more urgent reason than balance.
const IDLE_JOINS: usize = 32;
/// A plan is made again after so many reporting periods, in case the room to rebuild has changed.
const PLAN_PERIODS: u32 = 10;
/// The pause between two tries to move a seat off a full disk doubles so many times.
const MAX_DOUBLINGS: u32 = 8;
/// While a large cluster heals, every epoch calls for a new plan. The controller rests for so many
/// times as long as the last one took, or it would have no time to renew its lease and to relay.
const REST_AFTER_PLANNING: u32 = 8;
/// A node that is further behind than the log goes back must fetch the whole map. So the log is
/// kept `compact_every` deltas longer for each so many partitions.
const PARTITIONS_PER_LOG: u32 = 32 * 1024;
/// A shortfall names no more than so many of the disks that are draining.
const NAMED_DISKS: usize = 8;
const CONSULTED_PEERS: usize = 7;

struct Controller<'a> {
    host: &'a Host,
    job: Job,
    liveness: Liveness,
    /// The peers that have been asked how long disks had been silent.
    consulted: BTreeSet<NodeId>,
    /// What the last plan was made for, and until when it is good.
    planned: Option<(u64, Instant)>,
    /// How often each partition was to leave a full disk, and when it may be tried again. Its size is
    /// only estimated, so each try may fill the disk that it goes to, and be cancelled.
    reliefs: BTreeMap<PartitionId, (u32, Instant)>,
    /// The least that each disk has held since those tries began.
    least_used_bytes: BTreeMap<DiskId, u64>,
    early_reliefs: EarlyReliefs,
    /// The disks that are given up, and answered when they were last asked.
    doomed: BTreeSet<DiskId>,
    /// What a split that is due still waits for.
    marks_before_split: Option<OpenMarks>,
    lost_disks: usize,
    /// How many had been added then, and had yet to open.
    unopened_disks: usize,
    /// How many partitions were moving when it last looked.
    moving: usize,
    /// No plan is made before then.
    hold_until: Instant,
    /// When it last compacted the log, or else was elected.
    compacted_at: Epoch,
}

impl<'a> Controller<'a> {
    fn new(host: &'a Host) -> Self {
        Self {
            host,
            job: host.node.job("controller", None, "moves"),
            liveness: Liveness::new(host.follower().absences()),
            consulted: BTreeSet::new(),
            planned: None,
            reliefs: BTreeMap::new(),
            least_used_bytes: BTreeMap::new(),
            early_reliefs: EarlyReliefs::default(),
            doomed: BTreeSet::new(),
            marks_before_split: None,
            lost_disks: 0,
            unopened_disks: 0,
            moving: 0,
            hold_until: Instant::default(),
            compacted_at: host.node.map().epoch(),
        }
    }

    /// Keeps in `peers` the other nodes that report.
    async fn run(mut self, has_quota: &Notify, peers: &Mutex<Vec<NodeId>>) {
        let Host { node, upkeep, .. } = self.host;
        let mut reports_due = node.now();
        loop {
            let placed = node.map().partition_count() > 0;
            if node.now() >= reports_due {
                let period = if placed { upkeep.report_every } else { upkeep.retry_after };
                reports_due = node.now() + period;
                if let Ok(reports) = node.env.registry.reports(None).await {
                    self.liveness.forget_ended_absences(&node.follower.absences());
                    self.liveness.hear(reports, node.now(), upkeep);
                    *peers.lock() = self
                        .liveness
                        .reporting(upkeep)
                        .map(|it| it.0)
                        .filter(|&it| it != node.id)
                        .collect();
                    self.consult_peers().await;
                    self.doomed = self.find_doomed(&node.map()).await;
                }
                if node.map().buckets().any(|it| it.settings.quota_bytes.is_some()) {
                    has_quota.notify_one();
                }
                let expired = self.host.expired_maintenance(&node.map()).await;
                if let Err(error) = node.follower.propose_each(expired).await {
                    self.job.fail(error);
                }
            }
            let epoch = node.map().epoch();
            if let Err(error) = self.act().await {
                self.job.fail(error);
                self.planned = None;
            }
            self.host.sleep(upkeep.retry_after.max(self.host.debounce() / 2)).await;
            node.env.runtime.within(reports_due - node.now(), node.follower.after(epoch)).await;
        }
    }

    /// This process may be younger than the silence of a disk.
    async fn consult_peers(&mut self) {
        let host = self.host;
        if !self.liveness.began_after_a_silence() || host.node.map().active_level() < Level::FOURTH
        {
            return;
        }
        let peers = self.liveness.reporting(&host.upkeep).map(|it| it.0);
        let peers = peers.filter(|it| *it != host.id() && !self.consulted.contains(it));
        let peers = Vec::from_iter(peers.take(CONSULTED_PEERS - self.consulted.len()));
        self.consulted.extend(&peers);
        let asked = peers.into_iter().map(|peer| host.ask_briefly(peer, Question::Absences));
        for answer in join_all(asked).await {
            if let Some(Answer::Absences(theirs)) = answer {
                self.liveness.hear_of_absences(theirs);
            }
        }
    }

    /// A report does not tell a disk that has left its path from one that hangs, so their nodes are
    /// asked. That matters only where another member is gone too.
    async fn find_doomed(&self, map: &Map) -> BTreeSet<DiskId> {
        let blocks_a_rebuild = |disk: &&Disk| {
            let mut seats = map.partitions_of(disk).flat_map(|(_, it)| it.seats);
            disk.presence == Presence::GivenUp
                && seats.any(|it| it != disk.id && map.seated(it).is_gone())
        };
        let unfit = self.liveness.unfit(&self.host.upkeep).filter_map(|id| map.disk(id));
        let asked = unfit.filter(blocks_a_rebuild).map(async |disk| {
            match self.host.ask_briefly(disk.node, Question::Probe).await {
                Some(Answer::Serving(disks, _)) if disks.contains(&disk.id) => Some(disk.id),
                _ => None,
            }
        });
        join_all(asked).await.into_iter().flatten().collect()
    }

    async fn act(&mut self) -> Result<(), registry::Error> {
        let Host { node, upkeep, .. } = self.host;
        let map = node.map();
        let mut changes = self.liveness.verdicts(&map, upkeep);
        let spent = map.disks().filter(|disk| disk.partitions.is_empty() && map.may_erase(disk.id));
        let spent = spent.filter(|_| !map.may_lack_any_members());
        changes.extend(spent.map(|disk| Change::RemoveDisk { disk: disk.id }));
        self.job.wait(Blocker::Registry, node.follower.propose_each(changes)).await?;

        let map = node.map();
        let changes = if map.partition_count() == 0 { self.place(&map) } else { self.plan(&map) };
        self.job.wait(Blocker::Registry, node.follower.propose_each(changes)).await?;
        let moving = node.map().moving().count();
        self.job.advance(std::mem::replace(&mut self.moving, moving).saturating_sub(moving));
        self.job.set_left(moving);
        self.host.shortfall.lock().iter().for_each(|shortfall| self.job.fail(shortfall));

        // At fixed epochs, so that a change of controller neither hastens it nor puts it off.
        let logs = map.partition_count().div_ceil(PARTITIONS_PER_LOG).max(1);
        let period = |epoch: Epoch| epoch.0 / (upkeep.compact_every * u64::from(logs));
        if period(map.epoch()) > period(self.compacted_at) {
            node.env.registry.compact(node.follower.snapshot()).await?;
            self.compacted_at = map.epoch();
        }
        Ok(())
    }

    fn place(&self, map: &Map) -> Vec<Change> {
        let upkeep = &self.host.upkeep;
        let in_map = |id| map.disk(id).is_some_and(|disk| disk.presence == Presence::Up);
        let started = self.liveness.reports().filter(|report| {
            let mut serving = report.disks.iter().filter(|disk| disk.serving).peekable();
            report.started && serving.peek().is_some() && serving.all(|disk| in_map(disk.disk))
        });
        if started.count() < upkeep.first_nodes {
            return Vec::new();
        }
        if let Some(why) = self.lack_of_founders(map) {
            *self.host.shortfall.lock() = Some(why);
            return Vec::new();
        }
        let placed = placement::first(&without_unopened_disks(map), upkeep.partitions_per_disk);
        *self.host.shortfall.lock() = placed.as_ref().err().map(ToString::to_string);
        placed.into_iter().collect()
    }

    /// Where `first_nodes` is no majority, two sets of nodes could each begin the cluster, one of them
    /// after a restore of the registry. So it must be a majority of the head of the list.
    fn lack_of_founders(&self, map: &Map) -> Option<String> {
        let upkeep @ &Upkeep { first_nodes, .. } = &self.host.upkeep;
        let head = Vec::from_iter(map.node_ids().take((2 * first_nodes).saturating_sub(1)));
        let running = self.liveness.reporting(upkeep).filter(|(id, _)| head.contains(id));
        let is_short = head.len() < map.nodes().count() && running.count() < first_nodes;
        is_short.then(|| {
            format!(
                "a new cluster needs {first_nodes} of the first {} nodes that `cairn setup` was \
                 given; start those",
                head.len()
            )
        })
    }

    fn plan(&mut self, map: &Map) -> Vec<Change> {
        let (now, upkeep) = (self.host.node.now(), &self.host.upkeep);
        self.early_reliefs.watch(map, now);
        let lost_disks = map.disks().filter(|disk| disk.is_lost()).count();
        let unopened = map.disks().filter(|it| !it.is_lost() && it.opened_at == Epoch(0)).count();
        let more_are_lost = lost_disks > std::mem::replace(&mut self.lost_disks, lost_disks);
        let has_changed = unopened != std::mem::replace(&mut self.unopened_disks, unopened);
        if more_are_lost || (lost_disks > 0 && unopened > 0 && has_changed) {
            // A disk that was wiped rejoins within moments, and is the best place for what it held.
            // Where several were, the first to open must not set off a plan that lacks the others.
            self.hold_until = self.hold_until.max(now + upkeep.report_every / 2);
        }
        // Until it is ratified, to start or cancel a move only makes quorums harder to find.
        if !self.liveness.has_majority(map, upkeep) {
            let must_move = map.disks().any(|it| !it.is_in_service() && !it.partitions.is_empty());
            *self.host.shortfall.lock() = must_move.then(|| NO_MAJORITY.into());
            self.planned = None;
            return Vec::new();
        }
        let mut obstacles = self.liveness.obstacles();
        obstacles.doomed = self.doomed.clone();
        self.review_reliefs(map);
        let tried = self.reliefs.iter().filter(|(_, (_, due))| now < *due).map(|(&id, _)| id);
        obstacles.tried = tried.collect();
        self.early_reliefs.inform(&mut obstacles, now, upkeep.report_every);
        let split = self.due_split(map);
        let shape = shape(map, &obstacles);
        let still_good =
            self.planned.is_some_and(|(made_for, until)| made_for == shape && now < until);
        if (still_good && split.is_none()) || now < self.hold_until {
            return Vec::new();
        }
        self.planned = Some((shape, now + upkeep.report_every * PLAN_PERIODS));

        if let Some(split) = split {
            return vec![split];
        }
        let stored_bytes = stored_bytes(map, self.liveness.reports());
        let plan = placement::plan(map, stored_bytes, IDLE_JOINS, &obstacles);
        let planned_at = self.host.node.now();
        self.hold_until = planned_at + (planned_at - now) * REST_AFTER_PLANNING;
        *self.host.shortfall.lock() = plan.shortfall.map(|shortfall| explain(map, &shortfall));
        // Beside a member on probation, every quorum would need a disk that may not yet take keys.
        let (early, mut due): (Vec<_>, _) = plan.steps.into_iter().partition(
            |it| matches!(it.change, Change::StartMove { partition, .. } if map.has_probation(partition)),
        );
        self.planned.take_if(|_| !early.is_empty());
        if placement::keep_first_wave(map, &mut due) {
            tracing::debug!(path = "wave-of-moves");
            self.hold_until = self.hold_until.max(planned_at + upkeep.report_every);
            self.planned = None;
        }
        for step in &due {
            self.early_reliefs.note(step);
            if let Some(partition) = step.moves_for(Reason::Full) {
                let (tries, due) = self.reliefs.entry(partition).or_default();
                *due = now + upkeep.report_every * (PLAN_PERIODS << *tries);
                *tries = (*tries + 1).min(MAX_DOUBLINGS);
            }
        }
        due.into_iter().map(|step| step.change).collect()
    }

    /// A split voids the rounds under way, so it waits until the cluster is whole.
    fn due_split(&mut self, map: &Map) -> Option<Change> {
        let open = self.marks_before_split.take();
        let split = placement::split(map, self.host.upkeep.partitions_per_disk)?;
        let mut open = open.unwrap_or_else(|| OpenMarks::of(map));
        let view = open.review(map);
        self.marks_before_split = view.is_only_catching_up().then_some(open);
        view.troubles().is_empty().then_some(split)
    }

    /// Forgets the tries that are no longer needed, and makes all pauses as short as the first if there
    /// is any new room. What a cancelled try gives back is not new.
    fn review_reliefs(&mut self, map: &Map) {
        self.reliefs.retain(|&id, _| {
            let is_behind = |seat| map.seated(seat).behind.contains(id);
            map.partition(id).is_some_and(|it| it.seats.into_iter().any(is_behind))
        });
        let serves =
            |id| map.disk(id).is_some_and(|it| it.presence == Presence::Up && it.is_in_service());
        self.least_used_bytes.retain(|&id, _| !self.reliefs.is_empty() && serves(id));
        let mut has_new_room = false;
        for it in self.liveness.reports().flat_map(|it| &it.disks).filter(|it| serves(it.disk)) {
            if self.least_used_bytes.get(&it.disk).is_none_or(|&least| it.used_bytes < least) {
                self.least_used_bytes.insert(it.disk, it.used_bytes);
                has_new_room = true;
            }
        }
        if has_new_room {
            // Not at once, or steady deletes would leave no pause at all.
            let soon = self.host.node.now() + self.host.upkeep.report_every * PLAN_PERIODS;
            self.reliefs.values_mut().for_each(|(tries, due)| (*tries, *due) = (0, soon.min(*due)));
        }
    }
}

/// The `shortfall`, and the first few disks that are passed over only because they are draining.
fn explain(map: &Map, shortfall: &Shortfall) -> String {
    let draining = map.disks().filter(|it| it.draining && !it.is_gone()).take(NAMED_DISKS);
    let places = draining
        .filter_map(|it| Some(format!("{} ({} on {})", it.id, it.path, map.node(it.node)?.name)));
    match Vec::from_iter(places).join(", ") {
        none if none.is_empty() => shortfall.to_string(),
        disks => format!("{shortfall}; or `cairn admin undrain` one of: {disks}"),
    }
}

/// A hash of all that a plan depends on. Planning costs in proportion to the cluster, and most
/// epochs change nothing that bears on it.
fn shape(map: &Map, obstacles: &Obstacles) -> u64 {
    let mut hasher = xxhash_rust::xxh3::Xxh3::new();
    (&obstacles.severed, &obstacles.full, &obstacles.doomed).hash(&mut hasher);
    obstacles.long_absent.hash(&mut hasher);
    for disk in map.disks() {
        (disk.id, std::mem::discriminant(&disk.presence), disk.draining).hash(&mut hasher);
        (disk.partitions.len(), disk.leftover.len(), disk.unsynced.len()).hash(&mut hasher);
        disk.behind.is_empty().hash(&mut hasher);
        obstacles
            .fill_percent
            .get(&disk.id)
            .filter(|&&it| it > RELIEF_FILL_PERCENT)
            .map(|it| (it, obstacles.outdated.contains(&disk.id)))
            .hash(&mut hasher);
    }
    hasher.finish()
}

/// The drive of such a disk may have failed to be formatted. It gets its share once it has opened.
fn without_unopened_disks(map: &Map) -> Map {
    let mut opened = map.clone();
    for disk in map.disks().filter(|it| it.opened_at == Epoch(0)) {
        opened.apply(&[Change::LoseDisk { disk: disk.id, loss: Loss::Blank }]).ok();
    }
    opened
}
