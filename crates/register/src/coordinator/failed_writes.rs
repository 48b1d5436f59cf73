//! Keeping a write that has failed from undoing a conditional one.
//!
//! A conditional write sorts just above the version that it read. A put that failed earlier sorts
//! higher, and may lie on a member that the read did not ask, or still be on its way. So such a put
//! is first either copied to a quorum, where the read will find it, or shown to be nowhere and
//! fenced off. Usually two voters know that there is none, and this is one round trip.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_map::{Change, DiskId, Epoch};
use cairn_store::{Key, Stat, Version};

use super::attempts::{Access, Attempts};
use super::calls::{CallEvent, Calls, Purpose};
use super::conditional::next_step;
use crate::counters::Event;
use crate::message::{Op, Refusal, Reply, Unfinished};
use crate::policy::Backoff;
use crate::retry::Verdict;
use crate::route::{MAX_SEATS, Route, Seat};
use crate::{Error, Instant, Registers, VersionId};

/// Which writes are looked for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Sought {
    /// The plain ones that have been answered.
    Puts,
    /// Those of them that may yet be read, and sort above this version. A disk that shows nothing is not
    /// waited for, as it may be waiting for this search. It vets its writes before it shows them.
    PutsAbove(Version),
    /// The commit of a claim from an earlier epoch. Voters know nothing of it, so all must answer,
    /// but for a disk that shows nothing until this search has ended.
    Claim { hidden: Option<DiskId> },
}

struct Search<'a> {
    coordinator: &'a Arc<Registers>,
    key: &'a Key,
    sought: Sought,
    /// It is not asked, as if it were away.
    passed_over: Option<DiskId>,
    /// The first epoch in which a quorum answered. What is sought was sent no later.
    began_in: Option<Epoch>,
    /// Each seat's first answer in that epoch. Later ones could only add writes that began later.
    first: Answers,
    /// Every member has answered, and a write may still be on its way.
    needs_fence: bool,
    other_versions: BTreeSet<VersionId>,
}

/// How a search has ended.
pub struct Surfaced {
    /// It holds for this epoch. A later one may begin with the restore of a disk that has such a write.
    pub route: Route,
    /// The seats that it rests on. Any such write to another version of the name lies on one of them,
    /// or is among `other_versions`, or will never turn up.
    pub heard: Vec<Seat>,
    pub other_versions: BTreeSet<VersionId>,
    /// What members have and cannot read. A claim's commit among these is passed over, though the
    /// fault may pass.
    pub damaged: Vec<Stat>,
    /// Whether it has found any of the sought writes, or a later one.
    pub has_found: bool,
}

impl Registers {
    /// Afterwards none of the `sought` writes can turn up above what a read finds.
    pub(super) async fn surface(
        self: &Arc<Self>,
        key: &Key,
        sought: Sought,
    ) -> Result<Surfaced, Error> {
        self.surface_without(None, key, sought).await
    }

    /// The same, without a word from the disk that is `passed_over`.
    pub(super) async fn surface_without(
        self: &Arc<Self>,
        passed_over: Option<DiskId>,
        key: &Key,
        sought: Sought,
    ) -> Result<Surfaced, Error> {
        let (began, config) = (self.node.now(), &self.node.config);
        let mut attempts = Attempts::new(self, config.quorum_timeout);
        let mut backoff = Backoff::new(config.behind_after / 2, config.quorum_timeout / 2);
        let first = [None; MAX_SEATS];
        let mut search = Search {
            coordinator: self,
            key,
            sought,
            passed_over,
            began_in: None,
            first,
            needs_fence: false,
            other_versions: BTreeSet::new(),
        };
        loop {
            let route = attempts.route(key, Access::Write).await?;
            let alarm = attempts.retries.deadline.min(self.node.now() + backoff.next_delay());
            let refusal = match search.run(&route, alarm).await {
                Ok(answers) => {
                    let heard = route.seats().filter(|&seat| answers[seat].is_some()).collect();
                    let stats = answers.iter().filter_map(|it| (*it)?.stat);
                    let damaged = stats.filter(Stat::is_damaged).collect();
                    let has_found = search.newest(&route, &answers).is_some();
                    let other_versions = search.other_versions;
                    return Ok(Surfaced { route, heard, other_versions, damaged, has_found });
                }
                Err(refusal) => refusal,
            };
            // A write that is merely in progress ends sooner than this.
            if std::mem::take(&mut search.needs_fence)
                && self.node.now() - began > config.behind_after
            {
                self.fence(&route).await?;
            }
            attempts.retries.recover(refusal).await?;
        }
    }

    /// Ends the epoch of `route`, unless it has ended.
    pub async fn fence(self: &Arc<Self>, route: &Route) -> Result<(), Error> {
        let (partition, epoch) = (route.partition, route.epoch);
        self.node.counters.note(Event::Fence);
        self.node.propose(Change::Fence { partition, epoch }).await.ok();
        let is_over = self.node.peek_map().members(partition).is_some_and(|now| now.epoch > epoch);
        is_over.then_some(()).ok_or(Error::Unavailable)
    }
}

type Answers = [Option<Unfinished>; MAX_SEATS];

/// Whether `stat` records the loss of a claim's commit, and a member has answered with the very value
/// that this was to replace.
fn is_lost_step(stat: Stat, answer: Option<Unfinished>) -> bool {
    let before = answer.and_then(|it| it.stat).filter(|it| it.object.is_some());
    stat.is_lost() && before.is_some_and(|it| next_step(it.version).is_same_write(stat.version))
}

impl Search<'_> {
    async fn run(&mut self, route: &Route, alarm: Instant) -> Result<Answers, Refusal> {
        let mut calls = Calls::new(&self.coordinator.node, route.clone());
        for seat in route.seats().filter(|&it| Some(route.disks[it].disk) != self.passed_over) {
            calls.send(seat, Purpose::Search, Op::Unfinished { key: self.key.clone() });
        }
        if self.began_in != Some(route.epoch) {
            self.first = [None; MAX_SEATS];
        }
        let (mut answers, mut verdict): (Answers, Verdict) = Default::default();
        while !self.is_conclusive(route, &answers) {
            if calls.is_idle() {
                // Until a quorum has answered, ending one epoch after another would not help.
                self.needs_fence = self.began_in.is_some() && self.has_heard_all(route, &answers);
                return Err(verdict.refusal());
            }
            match calls.next(alarm).await {
                CallEvent::Answer(seat, Ok(Reply::Unfinished(answer, other_versions))) => {
                    self.other_versions.extend(other_versions);
                    answers[seat] = Some(*answer);
                    self.first[seat].get_or_insert(*answer);
                    if route.is_read_quorum(|seat| answers[seat].is_some()) {
                        self.began_in.get_or_insert(route.epoch);
                    }
                }
                CallEvent::Answer(_, Err(stale @ Refusal::Stale(_))) => return Err(stale),
                CallEvent::Answer(_, other) => {
                    verdict.note(other.err().unwrap_or(Refusal::Missing))
                }
                CallEvent::Late | CallEvent::Alarm => return Err(Refusal::Unreachable),
            }
        }
        if let Some((holder, newest)) = self.newest(route, &answers) {
            self.spread(route, &answers, holder, newest).await?;
        }
        Ok(answers)
    }

    fn is_conclusive(&self, route: &Route, answers: &Answers) -> bool {
        let newest = self.newest(route, answers).map(|(_, stat)| stat);
        let all_answered = self.has_heard_all(route, answers);
        // The third may show that it need not be spread, which cannot be done.
        if !all_answered
            && newest.is_some_and(|it| route.seats().any(|seat| is_lost_step(it, answers[seat])))
        {
            return false;
        }
        let least =
            if let Sought::PutsAbove(least) = self.sought { least } else { Version::default() };
        let newest = newest.map_or(least, |stat| stat.version);
        // A bound leaves out what the seat itself holds, so it counts only if `newest` includes that.
        let is_covered = |bound: fn(Unfinished) -> Option<Version>| {
            route.is_read_quorum(|seat| {
                answers[seat].is_some()
                    && self.first[seat].and_then(bound).is_some_and(|it| it <= newest)
            })
        };
        let is_fenced = self.began_in.is_some_and(|epoch| epoch < route.epoch);
        match self.sought {
            Sought::Claim { .. } => all_answered,
            Sought::Puts | Sought::PutsAbove(_) => {
                is_covered(|answer| answer.elsewhere)
                    || (all_answered && (is_fenced || is_covered(|answer| answer.in_flight)))
            }
        }
    }

    fn has_heard_all(&self, route: &Route, answers: &Answers) -> bool {
        let is_excused = |disk| match self.sought {
            Sought::Puts => false,
            Sought::PutsAbove(_) => !self.coordinator.node.peek_map().shows(route.partition, disk),
            Sought::Claim { hidden } => Some(disk) == hidden,
        };
        route.seats().all(|seat| answers[seat].is_some() || is_excused(route.disks[seat].disk))
    }

    /// A claim's commit that is damaged cannot be read, and sorts below whatever replaces it. If it has
    /// failed and its bytes are gone, no claim waits for it to be made void: that takes the bytes of the
    /// value before, and one that has rotted too could then never be deleted.
    fn newest(&self, route: &Route, answers: &Answers) -> Option<(Seat, Stat)> {
        let stats = answers.iter().enumerate().filter_map(|(seat, it)| Some((seat, (*it)?.stat?)));
        stats
            .filter(|(_, stat)| match self.sought {
                Sought::Puts => true,
                // A put whose fault may pass stops the search, until its bytes have been discarded.
                Sought::PutsAbove(least) => {
                    let may_be_read = stat.version.step == 0 && !stat.is_lost();
                    stat.version > least && (may_be_read || !stat.is_damaged())
                }
                Sought::Claim { .. } => !stat.is_damaged(),
            })
            .filter(|&(_, stat)| !route.is_read_quorum(|seat| is_lost_step(stat, answers[seat])))
            .max_by_key(|(_, stat)| (stat.version, !stat.is_damaged()))
    }

    /// Has a quorum hold `newest`.
    async fn spread(
        &self,
        route: &Route,
        answers: &Answers,
        holder: Seat,
        newest: Stat,
    ) -> Result<(), Refusal> {
        let has = |stat: Option<Stat>| stat.is_some_and(|stat| stat.version >= newest.version);
        let mut holds = answers.map(|answer| has(answer.and_then(|answer| answer.stat)));
        let mut calls = Calls::new(&self.coordinator.node, route.clone());
        let (version, from) = (newest.version, route.disks[holder].disk);
        for seat in route.seats().filter(|&seat| !holds[seat]) {
            calls.send(seat, Purpose::Pull, Op::Pull { key: self.key.clone(), version, from });
        }
        let deadline = self.coordinator.node.now()
            + self.coordinator.node.config.copy_timeout(newest.size_bytes());
        let mut verdict = Verdict::default();
        while !route.is_write_quorum(|seat| holds[seat]) {
            if calls.is_idle() {
                return Err(verdict.refusal());
            }
            match calls.next(deadline).await {
                CallEvent::Answer(seat, Ok(Reply::Stat(stat))) => holds[seat] = has(stat),
                CallEvent::Answer(_, Err(stale @ Refusal::Stale(_))) => return Err(stale),
                CallEvent::Answer(_, other) => {
                    verdict.note(other.err().unwrap_or(Refusal::Missing))
                }
                CallEvent::Late | CallEvent::Alarm => return Err(Refusal::Unreachable),
            }
        }
        Ok(())
    }
}
