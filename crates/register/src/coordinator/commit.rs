//! Making a write durable.
//!
//! The commit goes to every disk of the partition. It is done when a quorum has flushed it, and
//! each of the others has too or is marked behind in the map.

use std::sync::Arc;

use cairn_map::{Epoch, Level, Rule};
use cairn_store::{Key, Version};

use super::attempts::{Access, Attempts};
use super::behind::{Lacking, StragglerWait};
use super::calls::{CallEvent, Calls, Purpose};
use super::restream::Restreamed;
use crate::counters::Event;
use crate::entry::holds;
use crate::extension::{ObjectExtension, SharedDate};
use crate::key::{self, Kind};
use crate::message::{Content, Op, Refusal, Reply, Reservation, Response, Source};
use crate::retry::Verdict;
use crate::route::{JOINER, MAX_SEATS, Route, Seat};
use crate::{Error, Instant, Registers, Sender};

/// Whether a commit is sent again when its partition changes epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Resend {
    /// In any epoch, with nothing done first.
    Freely,
    /// The voters of the new epoch must first know of it, in case it fails there.
    OnceReserved,
    /// It rests on what was read in this epoch.
    OnlyIn(Epoch),
}

impl Resend {
    /// For a write of `key` that has no condition.
    pub fn of_plain_write(key: &Key) -> Self {
        if key::has_tracked_writes(key) { Self::OnceReserved } else { Self::Freely }
    }
}

impl Registers {
    /// Done once `version`, or a higher one, may be acknowledged. Gives it as it was last
    /// [sent](Self::as_sent).
    pub async fn commit(
        self: &Arc<Self>,
        key: &Key,
        version: Version,
        content: &Content,
        size_bytes: u64,
        mut resend: Resend,
    ) -> Result<Version, Error> {
        if resend == Resend::OnceReserved && !self.node.peek_map().obeys(Rule::RenewedReservations)
        {
            resend = Resend::Freely;
        }
        let mut reserved_in = Epoch(version.born_in());
        let timeout =
            self.node.admission.commit_timeout(&self.node.config, size_bytes, self.node.now());
        let mut attempts = Attempts::new(self, timeout);
        let mut route = attempts.route(key, Access::Write).await?;
        let mut restreamed: Option<Box<Restreamed>> = None;
        loop {
            let content = restreamed.as_ref().map_or(content, |it| &it.content);
            match resend {
                // It was given its register under another mode, or would land beneath a conditional write.
                Resend::OnceReserved
                    if route.unseen_before.0 > version.epoch
                        && self.obeys(Rule::NoResendAcrossModes) =>
                {
                    return Err(Error::Unavailable);
                }
                Resend::OnceReserved if route.epoch != reserved_in => {
                    let renewal = self.reserve_at_quorum(key, Reservation::Resent(version));
                    reserved_in = Box::pin(renewal).await.or(Err(Error::Unavailable))?.epoch;
                    // A conditional write may have fenced it off, and have been acknowledged.
                    Sender::confirm()?;
                    route = attempts.route(key, Access::Write).await.map_err(once_sent)?;
                    continue;
                }
                Resend::OnlyIn(epoch) if route.epoch != epoch => return Err(Error::Unavailable),
                _ => {}
            }
            let (first, version) = (version, self.as_sent(version, resend, &route));
            let marked = (version != first).then(|| Box::new(as_raced(content.clone())));
            let content = marked.as_deref().unwrap_or(content);
            let calls = Calls::new(&self.node, route);
            let slot = self.node.admission.commits.join_with(size_bytes, self.node.now());
            let mut commit = Commit {
                coordinator: self,
                key,
                version,
                calls,
                deadline: attempts.retries.deadline,
                progress: [Progress::Sent; MAX_SEATS],
                verdict: Verdict::default(),
            };
            let outcome = commit.run(content).await;
            let stranded_in = commit.lacks_body().then(|| commit.calls.route.clone());
            // Its call to this node's own disk may hold a lock, and nothing would poll it.
            drop(commit);
            match outcome {
                Ok(()) => {
                    slot.served(self.node.now());
                    return Ok(version);
                }
                Err(refusal) => {
                    slot.failed(self.node.now());
                    // A claim can still be refused, if its proposer withdraws it.
                    if matches!(refusal, Refusal::Replaced | Refusal::TooLarge)
                        && Kind::Claim.is_kind_of(key)
                    {
                        return Err(refusal.into());
                    }
                    if let Some(route) = stranded_in
                        && !matches!(refusal, Refusal::Stale(_))
                        && let Some(again) = Box::pin(self.restream(key, content, &route)).await
                    {
                        // That took as long as the body is.
                        (restreamed, attempts) = (Some(again), Attempts::new(self, timeout));
                    } else {
                        attempts.retries.recover(refusal).await.map_err(once_sent)?;
                    }
                    route = attempts.route(key, Access::Write).await.map_err(once_sent)?;
                }
            }
        }
    }

    /// A plain write is born in the epoch in which it is sent. So a conditional write that was born
    /// later and sorts lower shows that it has failed, and not that it was sent again afterwards.
    ///
    /// One that has been sealed off stays as it is, and is refused: what replaced it may be forgotten.
    fn as_sent(&self, version: Version, resend: Resend, route: &Route) -> Version {
        let is_born_anew = resend == Resend::OnceReserved
            && (route.seal.0..route.epoch.0).contains(&version.born_in())
            // An earlier release cannot give a new birth to a body that it has committed.
            && self.node.peek_map().active_level() >= Level::FOURTH
            && [Rule::Seal, Rule::ResentWritesAreBornAnew].into_iter().all(|it| self.obeys(it));
        if is_born_anew { version.reborn_in(route.epoch.0) } else { version }
    }
}

/// A conditional write may have fenced a put off, and be shown beneath it with the same date.
fn as_raced(mut content: Content) -> Content {
    if let Content::Object { attributes, .. } = &mut content {
        *attributes = ObjectExtension::change(*attributes, |it| {
            it.shared_date = (!it.is_marker).then_some(SharedDate::Raced);
        });
    }
    content
}

/// What to say of a write that may have taken effect. Clients take every other error to mean that it
/// has not, though a delete may be the very reason why its bucket could be removed, and one member
/// may have flushed what is too large for another.
pub fn once_sent(error: Error) -> Error {
    match error {
        Error::Full | Error::TooLarge => Error::Full,
        Error::Damaged | Error::PossiblyStale => error,
        _ => Error::Unavailable,
    }
}

/// How far a commit has come at one member.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Progress {
    Sent,
    Flushed,
    Refused(Refusal),
}

/// One attempt, in one epoch. Acknowledgements from another may since have been forgotten.
struct Commit<'a> {
    coordinator: &'a Arc<Registers>,
    key: &'a Key,
    version: Version,
    calls: Calls,
    deadline: Instant,
    progress: [Progress; MAX_SEATS],
    verdict: Verdict,
}

impl Commit<'_> {
    async fn run(&mut self, content: &Content) -> Result<(), Refusal> {
        for seat in self.calls.route.clone().seats() {
            let commit = Op::Commit {
                key: self.key.clone(),
                version: self.version,
                content: content.clone(),
            };
            self.calls.send(seat, Purpose::Commit, commit);
        }
        let sent = self.calls.node.now();
        self.await_quorum().await?;
        self.await_the_rest(content, sent).await?;
        self.before_ack();
        self.coordinator.committed.insert(self.key, self.version);
        Ok(())
    }

    /// Every acknowledgement passes here. A seat that is not ratified counts toward no quorum, and each
    /// replica has passed its own gate, so no restore can undo the write either.
    fn before_ack(&self) {
        let (route, progress) = (&self.calls.route, &self.progress);
        let has_flushed = |seat: Seat| progress[seat] == Progress::Flushed;
        assert!(route.is_write_quorum(has_flushed), "no quorum has flushed: {progress:?}");
        assert!(route.unexcused().all(has_flushed), "a disk is behind unmarked: {progress:?}");
    }

    async fn await_quorum(&mut self) -> Result<(), Refusal> {
        let mut rescued = [false; MAX_SEATS];
        while !self.calls.route.is_write_quorum(|seat| self.progress[seat] == Progress::Flushed) {
            // A member that missed the body is worth a copy only if the quorum may need it.
            let hopeful = |seat| match self.progress[seat] {
                Progress::Refused(_) => false,
                progress => progress == Progress::Flushed || !self.calls.is_tripped(seat),
            };
            if !self.calls.route.is_write_quorum(hopeful) {
                // What has been replaced does not come back, however long this waits.
                if self.progress.contains(&Progress::Refused(Refusal::Replaced)) {
                    return Err(self.verdict.refusal());
                }
                self.rescue(&mut rescued);
            }
            let possible = |seat: Seat| match self.progress[seat] {
                Progress::Refused(refusal) => refusal == Refusal::Missing && !rescued[seat],
                _ => true,
            };
            if self.calls.is_idle() || !self.calls.route.is_write_quorum(possible) {
                return Err(self.verdict.refusal());
            }
            let alarm = self.alarm();
            match self.calls.next(alarm).await {
                // The other two could still make a quorum in this epoch, but one may be silent.
                CallEvent::Answer(_, Err(stale @ Refusal::Stale(_))) => return Err(stale),
                CallEvent::Answer(seat, response) => self.record(seat, response),
                CallEvent::Alarm if alarm < self.deadline => {
                    let latest = self.calls.node.route(self.key)?;
                    if self.calls.route.has_probationer() && !latest.has_probationer() {
                        return Err(Refusal::Stale(latest.map_epoch()));
                    } else if self.joiner_lacks_body() {
                        self.rescue(&mut rescued);
                    }
                }
                CallEvent::Late | CallEvent::Alarm => return Err(Refusal::Unreachable),
            }
        }
        Ok(())
    }

    /// No answer tells that a seat has been ratified. Only looking at the map ends the wait for a
    /// silent member that the quorum then no longer needs.
    fn alarm(&self) -> Instant {
        let node = &self.calls.node;
        match self.calls.route.has_probationer() || self.joiner_lacks_body() {
            true => {
                self.deadline.min(node.now() + node.config.behind_after.max(node.config.min_hedge))
            }
            false => self.deadline,
        }
    }

    /// Whether members have said that they lack the body, and none has it to be copied from.
    fn lacks_body(&self) -> bool {
        self.progress.contains(&Progress::Refused(Refusal::Missing))
            && !self.progress.contains(&Progress::Flushed)
    }

    /// As when its move began after the body was sent. The quorum may then wait for a silent member.
    fn joiner_lacks_body(&self) -> bool {
        self.progress[JOINER] == Progress::Refused(Refusal::Missing)
    }

    /// Has each member that missed the streamed body copy it from one that has flushed it.
    fn rescue(&mut self, rescued: &mut [bool; MAX_SEATS]) {
        let Some(holder) = self.progress.iter().position(|p| *p == Progress::Flushed) else {
            return;
        };
        let from = self.calls.route.disks[holder].disk;
        for (seat, rescued) in rescued.iter_mut().enumerate() {
            if self.progress[seat] == Progress::Refused(Refusal::Missing) && !*rescued {
                (*rescued, self.progress[seat]) = (true, Progress::Sent);
                self.calls.node.counters.note(Event::Rescue);
                let pull = Op::Pull { key: self.key.clone(), version: self.version, from };
                self.calls.send(seat, Purpose::Pull, pull);
            }
        }
    }

    /// Any seat may become the last survivor, and must then have this write or know that it may not.
    async fn await_the_rest(&mut self, content: &Content, sent: Instant) -> Result<(), Refusal> {
        let quorum_took = self.calls.node.now() - sent;
        let mut stragglers = StragglerWait::new(self.coordinator, quorum_took, self.deadline);
        if matches!(content, Content::Object { body: Source::Streamed(_), .. }) {
            stragglers.allow_for_body(quorum_took, self.deadline);
        }
        loop {
            let lacks = |seat: Seat| match self.progress[seat] {
                Progress::Sent => Some((seat, None)),
                Progress::Flushed => None,
                Progress::Refused(refusal) => Some((seat, Some(refusal))),
            };
            let lacking: Lacking = self.calls.route.unexcused().filter_map(lacks).collect();
            if lacking.is_empty() {
                return Ok(());
            }
            if let Some((seat, response)) =
                stragglers.next(&mut self.calls, self.key, &lacking).await?
            {
                self.record(seat, response);
            }
        }
    }

    fn record(&mut self, seat: Seat, response: Response) {
        self.progress[seat] = match response {
            Ok(Reply::Done) => Progress::Flushed,
            Ok(Reply::Stat(stat)) if holds(stat, self.version) => Progress::Flushed,
            other => {
                let refusal = other.err().unwrap_or(Refusal::Missing);
                self.verdict.note(refusal);
                Progress::Refused(refusal)
            }
        };
    }
}
