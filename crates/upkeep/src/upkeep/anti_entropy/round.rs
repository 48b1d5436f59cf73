//! Deciding when a disk needs a round, and with whom; and recording it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cairn_map::{
    Change, DiskId, Epoch, Grade, Map, Partition, PartitionId, REPLICAS, Rule, Synced,
};
use futures::StreamExt;
use futures::future::join_all;
use smallvec::SmallVec;

use super::digests::Table;
use super::pull::{Pull, PullGroup};
use crate::Instant;
use crate::jobs::{Blocker, Job};
use crate::message::{Question, Refusal};
use crate::policy::Backoff;
use crate::upkeep::Host;
use crate::upkeep::disk::ServingDisk;

/// How many partitions one round of the bulk lane takes on. Each round costs its sources a pass
/// over their indexes, but nothing counts until the round is recorded.
const BULK_PARTITIONS: usize = 64;
const SOURCES_AT_ONCE: usize = 12;
/// The most debounce periods that a round waits for peers to stop opening.
const MAX_DEBOUNCES: usize = 16;

/// Each disk runs two rounds at a time, so that getting its vote back never waits for hours of
/// rebuilding.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    /// Clears the marks of a member.
    CatchUp,
    /// Copies whole partitions, and settles seals.
    Bulk,
}

/// One partition's part in a round.
struct Assignment {
    partition: PartitionId,
    sources: SmallVec<[DiskId; REPLICAS]>,
}

/// What a round's pulls have left undone.
struct Pulled {
    /// The sources that could not give all that they have of a partition.
    failures: BTreeMap<(PartitionId, DiskId), Refusal>,
    /// These two are those of [`PullGroup`].
    passed_over: BTreeSet<PartitionId>,
    outdated: BTreeSet<PartitionId>,
}

struct Rounds<'a> {
    host: &'a Host,
    disk: &'a ServingDisk,
    lane: Lane,
    job: &'a Job,
    /// What made the last round fail.
    obstacles: Vec<Blocker>,
    /// A disk that is too slow falls behind again and again. Each time costs a few puts a wait for
    /// the registry, so it tries ever less often.
    begin_backoff: Backoff,
    began_at: Option<Instant>,
    /// The latest opening of a peer, when that was last looked at.
    seen_opening: Option<Epoch>,
    /// Whether the next round settles seals. They come from a hundred peers, each at its own time,
    /// and a round for each would keep the map of a large cluster changing without pause.
    settling: bool,
}

impl Host {
    pub(in crate::upkeep) async fn keep_syncing(&self, disk: &ServingDisk, lane: Lane) {
        let name = if lane == Lane::CatchUp { "catch-up" } else { "rebuild" };
        let job = &self.node.disk_job(name, disk.id(), "partitions");
        let begin_backoff = self.upkeep.backoff();
        let mut rounds = Rounds {
            host: self,
            disk,
            lane,
            job,
            obstacles: Vec::new(),
            begin_backoff,
            began_at: None,
            seen_opening: None,
            settling: false,
        };
        let mut backoff = self.upkeep.backoff();
        let settle_every = self.upkeep.seal_every / 2;
        let mut settle_at = self.node.now() + self.some_of(settle_every);
        loop {
            rounds.settling = self.node.now() >= settle_at;
            if rounds.settling {
                settle_at = self.node.now() + settle_every;
            }
            let map = self.node.map();
            let epoch = map.epoch();
            let left = rounds.assignments(&map, |_| true).len();
            job.set_left(left);
            if left == 0 {
                drop(map);
                disk.lacks_room.lock()[lane as usize] = false;
                disk.awaited.lock()[lane as usize] = None;
                backoff = self.upkeep.backoff();
                let change = self.follower().after(epoch);
                self.node.env.runtime.within(settle_at - self.node.now(), change).await;
                // Lets a burst of changes pass, and bounds what a busy map costs an idle disk.
                self.sleep(self.upkeep.retry_after.max(self.debounce())).await;
                continue;
            }
            drop(map);
            // While it works out its digests the disk is slow, and had better stay on record as
            // behind.
            job.wait(Blocker::Index, self.table(disk)).await.ok();
            let map = rounds.await_openings().await;
            if let Some(count) = rounds.run(&map).await {
                job.advance(count);
                backoff = self.upkeep.backoff();
            } else {
                let _blocked: Vec<_> = rounds.obstacles.iter().map(|&it| job.block(it)).collect();
                if let Some(obstacle) = rounds.obstacles.first() {
                    job.fail(format_args!(
                        "a round failed for want of {}",
                        obstacle.describe(&map)
                    ));
                }
                self.node.env.runtime.within(backoff.next_delay(), rounds.peer_opened(&map)).await;
            }
        }
    }
}

impl Rounds<'_> {
    /// Waits a little while the disk's peers are still opening. A round proves nothing about one
    /// that opens later, so after a crash of all each disk would need many.
    async fn await_openings(&mut self) -> Arc<Map> {
        let mut map = self.host.node.map();
        for _ in 0..MAX_DEBOUNCES {
            let opening = self.latest_opening(&map);
            if std::mem::replace(&mut self.seen_opening, opening) == opening {
                break;
            }
            self.host.sleep(self.host.debounce()).await;
            map = self.host.node.map();
        }
        map
    }

    /// Done when a peer has opened since `map`.
    async fn peer_opened(&self, map: &Map) {
        let (opening, mut epoch) = (self.latest_opening(map), map.epoch());
        loop {
            let map = self.host.follower().after(epoch).await;
            if self.latest_opening(&map) > opening {
                return;
            }
            epoch = map.epoch();
            self.host.sleep(self.host.debounce()).await;
        }
    }

    /// One round. Gives the number of partitions that it recorded, or `None` if it achieved nothing.
    async fn run(&mut self, map: &Map) -> Option<usize> {
        let (host, job, id) = (self.host, self.job, self.disk.id());
        // It has served through a rebuild, and must not vote before it has said what that lost.
        if self.lane == Lane::CatchUp && self.disk.opened_at < map.rebuilt_at() {
            self.disk.replica.catalog.recall().await.ok()?;
        }
        let present = self.probe(map).await?;
        let present = |disk| present.contains(&disk);
        let wanted = self.assignments(map, |_| true).into_iter().flat_map(|it| it.sources);
        let absent: BTreeSet<_> = wanted.filter(|&it| !present(it)).map(Blocker::Absent).collect();
        self.obstacles = absent.into_iter().collect();
        self.begin_if_behind(map, &self.assignments(map, present)).await?;

        let map = &host.node.map();
        let table = host.table_of(self.disk, map.partition_count()).await.ok()?;
        self.disk.replica.drain().await.ok()?;
        let mut assignments = self.assignments(map, present);
        self.avoid_the_unratified(map, &mut assignments);
        self.prioritize(map, &mut assignments);
        // So that a registry rebuilt from the nodes lacks at most the end of one move (after two,
        // none of the members that it knew of need have the latest writes), and knows who has copies.
        let seated = assignments.iter().filter_map(|it| self.rests_on(map, it));
        let secured = host.guard.secure(map.landmark(seated.max()?));
        job.wait(Blocker::Majority, secured)
            .await
            .inspect_err(|_| self.obstacles = vec![Blocker::Majority])
            .ok()?;
        host.guard.vow(map.landmark(map.epoch())).await.ok()?;

        let before_pulls = host.node.now();
        let Pulled { failures, passed_over, outdated } = self.pull(map, &table, &assignments).await;
        let no_room = failures.values().any(|why| matches!(why, Refusal::Full | Refusal::TooLarge));
        self.disk.lacks_room.lock()[self.lane as usize] = no_room;
        if no_room {
            self.obstacles = vec![Blocker::Room];
        }

        // A source that has refused may have gone on in another history since it was probed.
        if failures.values().any(|why| matches!(why, Refusal::Unreachable)) {
            self.probe(map).await?;
        }
        self.regain_votes(map, &assignments, &failures, &outdated).await;
        for Assignment { partition, sources } in &mut assignments {
            sources.retain(|source| !failures.contains_key(&(*partition, *source)));
        }
        self.confirm_sources(map, &mut assignments).await;
        self.await_the_lost(map, &mut assignments).await;
        self.await_the_opening(map, &mut assignments, present).await;
        self.await_a_majority(map, &mut assignments).await;
        // Below the floor, a write that two members have is taken to be on the third too.
        let unsettled = &self.seals_to_leave(map, &assignments, before_pulls).await | &passed_over;
        let proved = |Assignment { partition, sources }| {
            let grade = self.gain(map, partition, &sources)?;
            let seal = map.partition(partition)?.seal;
            let seal = if unsettled.contains(&partition) { Epoch(0) } else { seal };
            Some(Synced { partition, began: map.epoch(), sources, grade, seal })
        };
        let synced: Vec<_> = assignments.into_iter().filter_map(proved).collect();
        if synced.is_empty() {
            return None;
        }
        synced.iter().for_each(|synced| trace(id, synced));
        self.inherit_floors(map, &synced).await?;
        self.note_as_kept(map, &synced).await;
        let (stamp, opened_at) = (self.disk.raise_stamp(host).await.ok()?, self.disk.opened_at);
        let count = synced.len();
        let only_settles = |it: &Synced| map.settled_members(it.partition).any(|it| it == id);
        if self.lane == Lane::Bulk && synced.iter().all(only_settles) {
            host.until_seal_tick().await;
        }
        let record = map.record_round(map.disk(id)?, opened_at, stamp, synced);
        let verdicts = host.persist(|| host.follower().propose_each(record.clone()));
        job.wait(Blocker::Registry, verdicts).await.iter().any(Result::is_ok).then_some(count)
    }

    /// Gets the disk's vote back where both peers were heard, and only a lack of room keeps it behind.
    ///
    /// An old disk must catch up before it votes. Where machines may be restored, one that has crashed
    /// cannot be told from an old one, so it waits while it is `outdated` about any key.
    async fn regain_votes(
        &self,
        map: &Map,
        assignments: &[Assignment],
        failures: &BTreeMap<(PartitionId, DiskId), Refusal>,
        outdated: &BTreeSet<PartitionId>,
    ) {
        let (disk, began) = (self.disk.id(), map.epoch());
        let is_due = |&&Assignment { partition, ref sources }: &&Assignment| {
            let mut refusals =
                sources.iter().filter_map(|&it| failures.get(&(partition, it))).peekable();
            (map.is_never_restored() || !outdated.contains(&partition))
                && refusals.peek().is_some()
                && refusals.all(|why| matches!(why, Refusal::Full | Refusal::TooLarge))
                && sources.len() == REPLICAS - 1
                && map.may_vote_while_behind(partition, disk, began)
        };
        let partitions = Vec::from_iter(assignments.iter().filter(is_due).map(|it| it.partition));
        if !partitions.is_empty() {
            tracing::debug!(path = "vote-without-room", "{disk} in {partitions:?}");
            self.host.ensure(Change::RegainVote { disk, began, partitions }).await.ok();
        }
    }

    /// Notes the floors below which the disk has only now got everything.
    async fn inherit_floors(&self, map: &Map, synced: &[Synced]) -> Option<()> {
        let disk = map.disk(self.disk.id())?;
        let is_new = |&&Synced { partition: id, .. }: &&Synced| {
            map.partition(id).is_some_and(|it| it.floor > Epoch(0))
                && !map.may_lack_members(id)
                && (disk.rolled_back.contains(id)
                    || map.settled_members(id).all(|it| it != disk.id))
        };
        let rounds = Vec::from_iter(synced.iter().filter(is_new));
        if !rounds.is_empty() {
            let refresh = self.host.persist(|| self.host.follower().refresh());
            self.job.wait(Blocker::Registry, refresh).await;
            self.disk.replica.floors.inherit(map, disk.id, &rounds).await.ok()?;
        }
        Some(())
    }

    /// Notes the partitions that have a floor, or may get one by this round. Getting a vote back does
    /// not depend on that: without the note, a rebuild would only trust the disk too little.
    async fn note_as_kept(&self, map: &Map, synced: &[Synced]) {
        let bears_on_floor = |synced: &&Synced| {
            map.partition(synced.partition).is_some_and(|it| {
                it.floor > Epoch(0)
                    || synced.grade == Grade::Synced && it.awaits_settling(self.disk.id())
            })
        };
        let kept = Vec::from_iter(synced.iter().filter(bears_on_floor).map(|it| it.partition));
        if !kept.is_empty() {
            self.disk.replica.floors.keep(map, &kept).await.ok();
        }
    }

    /// The partitions whose seals this round must not settle. Getting a vote back waits for no claim,
    /// and not for the change feed.
    async fn seals_to_leave(
        &self,
        map: &Map,
        assignments: &[Assignment],
        before_pulls: Instant,
    ) -> BTreeSet<PartitionId> {
        let (host, disk, may_wait) = (self.host, self.disk, self.lane == Lane::Bulk);
        let awaits =
            |&id: &PartitionId| map.partition(id).is_some_and(|it| it.awaits_settling(disk.id()));
        let due: BTreeSet<_> = assignments.iter().map(|it| it.partition).filter(awaits).collect();
        let unfinished = match map.obeys(Rule::CompletionsBeforeFloors) {
            true => host.with_unfinished_completions(disk, map, &due, may_wait).await,
            false => Some(BTreeSet::new()),
        };
        let Some(unfinished) = unfinished else { return due };
        let owed_by =
            if map.obeys(Rule::FeedIsOwedAfterPulls) { host.node.now() } else { before_pulls };
        &host.feed.unreported(&disk.tap, &due - &unfinished, owed_by, may_wait).await | &unfinished
    }

    /// Copies from every source.
    /// A partition's sources work side by side, so each gives as much of it as it has time for.
    async fn pull(&self, map: &Map, table: &Table, assignments: &[Assignment]) -> Pulled {
        let mut by_source = BTreeMap::<_, Vec<_>>::new();
        for assignment in assignments {
            assignment
                .sources
                .iter()
                .for_each(|&it| by_source.entry(it).or_default().push(assignment.partition));
        }
        let group = &PullGroup::of(by_source.len().min(SOURCES_AT_ONCE));
        let pull = |(source, partitions): (DiskId, Vec<PartitionId>)| {
            let pull =
                Pull { host: self.host, job: self.job, disk: self.disk, map, table, group, source };
            async move {
                let unreachable = || partitions.iter().map(|&it| (it, Refusal::Unreachable));
                let (node, pull) = (&self.host.node, pull.run(&partitions));
                let shortfalls =
                    self.job.in_background(&node.cpu_throttle, &node.counters, pull).await;
                (source, shortfalls.unwrap_or_else(|| unreachable().collect()))
            }
        };
        // Each disk starts with those after itself, or all would crowd the same few sources.
        let later = by_source.split_off(&self.disk.id());
        let sources = later.into_iter().chain(by_source);
        let mut pulls = futures::stream::iter(sources).map(pull).buffer_unordered(SOURCES_AT_ONCE);
        let mut failures = BTreeMap::new();
        while let Some((source, shortfalls)) = pulls.next().await {
            failures.extend(shortfalls.into_iter().map(|(it, why)| ((it, source), why)));
        }
        let ahead_of = std::mem::take(&mut *group.ahead_of.lock());
        self.host.offer_partial_writes(self.disk, map, ahead_of).await;
        let [passed_over, outdated] =
            [&group.passed_over, &group.outdated].map(|it| std::mem::take(&mut *it.lock()));
        Pulled { failures, passed_over, outdated }
    }

    /// The partitions of this lane that a round with the `present` disks would do some good.
    fn assignments(&self, map: &Map, present: impl Fn(DiskId) -> bool) -> Vec<Assignment> {
        let Some(disk) = map.disk(self.disk.id()) else { return Vec::new() };
        let assignment = |(id, partition): (PartitionId, Partition)| {
            let lane = match partition.seat_of(disk.id) {
                None => Lane::Bulk,
                Some(seat) if partition.newcomers[seat] => Lane::Bulk,
                Some(_) if !disk.is_unmarked(id) => Lane::CatchUp,
                Some(_) if self.settling && partition.awaits_settling(disk.id) => Lane::Bulk,
                Some(_) => return None,
            };
            if lane != self.lane {
                return None;
            }
            let usable = |&peer: &DiskId| peer != disk.id && map.shows(id, peer) && present(peer);
            // A joining disk is a source only where the members are not enough.
            let members = partition.seats.into_iter().filter(usable).collect();
            let choices: [SmallVec<_>; 2] = [members, partition.disks().filter(usable).collect()];
            let sources = choices.into_iter().find(|it| self.gain(map, id, it).is_some())?;
            Some(Assignment { partition: id, sources })
        };
        map.partitions_of(disk).filter_map(assignment).collect()
    }

    /// The last change of seats that this round would act on.
    fn rests_on(&self, map: &Map, assignment: &Assignment) -> Option<Epoch> {
        let disks = assignment.sources.iter().copied().chain([self.disk.id()]);
        disks.map(|disk| map.seat_rests_on(assignment.partition, disk)).max()
    }

    /// Keeps a catch-up to what needs no majority, if there is any such thing, as there may be none
    /// for long. The rest is left to the next round.
    fn avoid_the_unratified(&self, map: &Map, assignments: &mut Vec<Assignment>) {
        if self.lane != Lane::CatchUp {
            return;
        }
        for Assignment { partition, sources } in assignments.iter_mut() {
            let mut old = sources.clone();
            old.retain(|disk| map.seat_rests_on(*partition, *disk) <= map.ratified());
            if old != *sources && self.gain(map, *partition, &old).is_some() {
                *sources = old;
            }
        }
        let is_free = |it: &Assignment| self.rests_on(map, it) <= Some(map.ratified());
        if assignments.iter().any(is_free) {
            assignments.retain(is_free);
        }
    }

    /// What a round with `sources` would prove, if that would change anything.
    fn gain(&self, map: &Map, id: PartitionId, sources: &[DiskId]) -> Option<Grade> {
        let (disk, partition) = (map.disk(self.disk.id())?, map.partition(id)?);
        let wants_any = !disk.is_unmarked(id) || partition.is_joined_by(disk.id);
        map.grade(id, disk.id, sources).filter(|&grade| wants_any || grade == Grade::Synced)
    }

    /// Passes over the partitions in which a member was not heard, if a source's node cannot show
    /// that it has not been turned back. Nothing else would ever make up for what it has lost.
    async fn confirm_sources(&self, map: &Map, assignments: &mut Vec<Assignment>) {
        let witnesses = |Assignment { partition, sources }: &Assignment| {
            let took_part = |seat: &DiskId| *seat == self.disk.id() || sources.contains(seat);
            let all_heard =
                map.partition(*partition).is_some_and(|it| it.seats.iter().all(took_part));
            if all_heard { SmallVec::new() } else { sources.clone() }
        };
        let sources: BTreeSet<_> = assignments.iter().flat_map(witnesses).collect();
        let asked = sources.into_iter().map(|disk| async move {
            let question = Question::Confirm { disk, since: map.epoch() };
            self.host.ask(map.seated(disk).node, question).await.map(|_| disk)
        });
        let confirmed: BTreeSet<_> = join_all(asked).await.into_iter().flatten().collect();
        assignments.retain(|it| witnesses(it).iter().all(|disk| confirmed.contains(disk)));
    }

    /// Passes over the partitions of which a lost disk within reach has yet to hand over what it has,
    /// where that may be a write that a member lost in its crash.
    async fn await_the_lost(&self, map: &Map, assignments: &mut Vec<Assignment>) {
        let waits =
            |it: &Assignment| map.may_need_the_lost(it.partition, self.disk.id(), &it.sources);
        let partitions: Vec<_> =
            assignments.iter().filter(|it| waits(it)).map(|it| it.partition).collect();
        let awaited = if partitions.is_empty() {
            None
        } else {
            self.host.any_handing_over(&partitions).await
        };
        if awaited.is_some() {
            assignments.retain(|assignment| !partitions.contains(&assignment.partition));
        }
        self.disk.awaited.lock()[self.lane as usize] = awaited;
    }

    /// Passes over the partitions that would rest on members which have all crashed, while another
    /// member is being opened. They may have been restored from a backup along with the registry.
    async fn await_the_opening(
        &self,
        map: &Map,
        assignments: &mut Vec<Assignment>,
        present: impl Fn(DiskId) -> bool,
    ) {
        let missing = |Assignment { partition, sources }: &Assignment| {
            let members = map.members(*partition)?;
            let members = || members.disks.iter().take(REPLICAS);
            let took_part = |disk| disk == self.disk.id() || sources.contains(&disk);
            let has_voter = members().any(|it| it.votes && took_part(it.disk));
            let is_missing =
                |&disk: &DiskId| !took_part(disk) && !present(disk) && !map.seated(disk).is_gone();
            members().map(|it| it.disk).find(is_missing).filter(|_| !has_voter)
        };
        let disks: BTreeSet<_> = assignments.iter().filter_map(missing).collect();
        let asked = disks.into_iter().map(|disk| async move {
            let answer = self.host.ask_briefly(map.seated(disk).node, Question::Opening(disk));
            answer.await.map(|_| disk)
        });
        let opening: BTreeSet<_> = join_all(asked).await.into_iter().flatten().collect();
        assignments.retain(|it| missing(it).is_none_or(|disk| !opening.contains(&disk)));
    }

    /// Leaves the moves unfinished whose leaving member still serves, if their end could not be ratified.
    /// Until it is, the partition would need both members that stay, where now it can do without one.
    async fn await_a_majority(&mut self, map: &Map, assignments: &mut Vec<Assignment>) {
        let can_wait = |it: &Assignment| {
            let moving = map.partition(it.partition).and_then(|it| it.moving);
            moving.is_some_and(|it| it.to == self.disk.id() && !map.seated(it.from).is_gone())
        };
        if assignments.iter().any(can_wait) && !self.host.has_majority().await {
            assignments.retain(|it| !can_wait(it));
            self.obstacles = vec![Blocker::Majority];
        }
    }

    /// Which of the peers that could help are there. `None` if the map's marks cannot be trusted.
    async fn probe(&mut self, map: &Map) -> Option<BTreeSet<DiskId>> {
        let assignments = self.assignments(map, |_| true);
        let sources = assignments.into_iter().flat_map(|assignment| assignment.sources);
        let peers = sources.map(|disk| map.seated(disk).node).collect();
        let obstacle = match self.job.wait(Blocker::Peers, self.host.probe_all(peers)).await {
            Ok(Some(present)) => return Some(present),
            Ok(None) => Blocker::Rebuild,
            Err(_) => Blocker::Registry,
        };
        self.obstacles = vec![obstacle];
        None
    }

    /// A behind record goes on covering new writes until a round has fenced them off.
    async fn begin_if_behind(&mut self, map: &Map, assignments: &[Assignment]) -> Option<()> {
        let (host, disk) = (self.host, map.disk(self.disk.id())?);
        let behind =
            assignments.iter().any(|assignment| disk.behind.contains(assignment.partition));
        if self.lane == Lane::Bulk || !behind || disk.catching_up_since.is_some() {
            return (!assignments.is_empty()).then_some(());
        }
        match self.began_at.map(|at| host.node.now() - at) {
            Some(since) if since < host.upkeep.max_backoff * 2 => {
                host.sleep(self.begin_backoff.next_delay().saturating_sub(since)).await;
            }
            _ => self.begin_backoff = host.upkeep.backoff(),
        }
        self.began_at = Some(host.node.now());
        let begin = Change::BeginRound { disk: disk.id, opened_at: self.disk.opened_at };
        let begun = self.job.wait(Blocker::Registry, host.ensure(begin)).await;
        begun.inspect_err(|error| self.job.fail(error)).ok()
    }

    /// Puts the partitions with the fewest copies first. Otherwise the order is random, which
    /// lets none that is stuck hold up the rest.
    fn prioritize(&self, map: &Map, assignments: &mut Vec<Assignment>) {
        let random = || self.host.node.env.runtime.random();
        if self.lane == Lane::CatchUp {
            return;
        }
        let copies = |assignment: &Assignment| {
            let partition = map.partition(assignment.partition)?;
            let seats = partition.seats.into_iter().zip(partition.newcomers);
            let copies = seats.filter(|&(seat, new)| !new && !map.seated(seat).is_gone()).count();
            Some((copies, !partition.is_joined_by(self.disk.id())))
        };
        assignments.sort_by_cached_key(|assignment| (copies(assignment), random()));
        let most_urgent = assignments.first().and_then(copies);
        let settling = most_urgent == Some((REPLICAS, true));
        assignments.truncate(if settling { usize::MAX } else { BULK_PARTITIONS });
    }

    /// When a disk that shares a partition with this one last opened.
    fn latest_opening(&self, map: &Map) -> Option<Epoch> {
        let partitions = map.partitions_of(map.disk(self.disk.id())?);
        partitions.flat_map(|(_, it)| it.seats).map(|seat| map.seated(seat).opened_at).max()
    }
}

fn trace(disk: DiskId, synced: &Synced) {
    let path = match synced.grade {
        Grade::Doubtful => "round-doubtful",
        Grade::CaughtUp => "round-caught-up",
        Grade::Synced => "round-synced",
    };
    tracing::debug!(path, "{disk} has {} from {:?}", synced.partition, synced.sources);
}
