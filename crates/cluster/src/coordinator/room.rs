//! Refusing a put, before anything is written, when its members are running out of room.
//!
//! Two members are enough to acknowledge a put. But one that is full cannot copy what it has missed,
//! and so cannot regain its vote after a crash. If that happened to two, there would be no quorum
//! for the deletes that make room. So a full member is left behind only while the others have ample
//! room. Members say in their answers to commits when they are nearly full, and until one has,
//! nobody is asked.

use std::sync::Arc;

use cairn_map::{Presence, REPLICAS};
use cairn_store::Key;
use futures::future::join_all;

use crate::message::{Op, Refusal, Reply, Room};
use crate::policy::Cost;
use crate::retry::Verdict;
use crate::route::{Route, Seat};
use crate::{Coordinator, Error};

impl Coordinator {
    /// Fails if a put to `key` should be refused for lack of room.
    pub(super) async fn require_room(
        self: &Arc<Self>,
        key: &Key,
        body_bytes: u64,
        metadata_bytes: usize,
    ) -> Result<(), Error> {
        // A streamed body is taken in before its key is known.
        let replaces = (body_bytes <= self.node.config.window_bytes).then(|| key.clone());
        let size_bytes = body_bytes + metadata_bytes as u64;
        self.poll_members(key, Op::Room { size_bytes, replaces }, false).await
    }

    /// The same for a claim that links so many bytes. Nothing is streamed, so this alone finds out in
    /// time that a long one does not fit on members that are far from full.
    pub(super) async fn require_room_to_link(
        self: &Arc<Self>,
        key: &Key,
        size_bytes: u64,
    ) -> Result<(), Error> {
        let is_long = size_bytes > self.node.config.window_bytes;
        self.poll_members(key, Op::Room { size_bytes, replaces: None }, is_long).await
    }

    /// Puts `ask` to the members of `key` if one is nearly full, or `always`.
    async fn poll_members(self: &Arc<Self>, key: &Key, ask: Op, always: bool) -> Result<(), Error> {
        let Ok(route) = self.node.route(key) else { return Ok(()) };
        // One that has been given up is being replaced, and need never catch up.
        let counts =
            |&seat: &Seat| seat < REPLICAS && route.disks[seat].presence != Presence::GivenUp;
        let members = || route.seats().filter(counts);
        let is_nearly_full = |seat: Seat| self.node.health.is_nearly_full(route.disks[seat].disk);
        if !always && !members().any(is_nearly_full) {
            return Ok(());
        }
        let ask_all = |asks_tripped: bool| {
            let (route, ask) = (&route, &ask);
            join_all(
                members().map(move |it| self.ask_for_room(route, it, ask.clone(), asks_tripped)),
            )
        };
        let mut answers = ask_all(false).await;
        // A breaker says whom not to wait for, and is no reason to refuse. So only a put that hangs on
        // a missing answer waits for a member that may be dead.
        let at_best = |&it: &_| if it == Err(Refusal::Unreachable) { Ok(Room::Ample) } else { it };
        if !is_enough(&answers) && is_enough(&Vec::from_iter(answers.iter().map(at_best))) {
            answers = ask_all(true).await;
        }
        if is_enough(&answers) {
            return Ok(());
        }
        let mut verdict = Verdict::default();
        answers.into_iter().filter_map(Result::err).for_each(|refusal| verdict.note(refusal));
        Err(verdict.refusal().into())
    }

    /// A member that does not answer is taken to be as it last was.
    async fn ask_for_room(
        self: &Arc<Self>,
        route: &Route,
        seat: Seat,
        ask: Op,
        asks_tripped: bool,
    ) -> Result<Room, Refusal> {
        let (disk, presence) = (route.disks[seat].disk, route.disks[seat].presence);
        let mut answer = None;
        let is_tripped = self.node.health.breaker(disk, Cost::Memory).is_tripped();
        if presence == Presence::Up && (asks_tripped || !is_tripped) {
            let asked = self.node.ask(route, seat, ask);
            answer = self.node.env.runtime.within(self.node.config.behind_after, asked).await;
        }
        match answer {
            Some(Ok(Reply::Room(room))) => {
                self.node.health.set_nearly_full(disk, room == Room::NearlyFull);
                Ok(room)
            }
            Some(Err(refusal @ (Refusal::Full | Refusal::TooLarge))) => Err(refusal),
            _ if self.node.health.is_nearly_full(disk) => Err(Refusal::Unreachable),
            _ => Ok(Room::Ample),
        }
    }
}

/// Whether every member has room, or most have ample room.
fn is_enough(answers: &[Result<Room, Refusal>]) -> bool {
    let ample = answers.iter().filter(|&&room| room == Ok(Room::Ample)).count();
    answers.iter().all(Result::is_ok) || ample > REPLICAS / 2
}
