//! Refusing a put, before anything is written, when its members are running out of room.
//!
//! Two members are enough to acknowledge a put. But one that is full cannot copy what it has missed,
//! and so cannot regain its vote after a crash. If that happened to two, there would be no quorum
//! for the deletes that make room. So a full member is left behind only while the others have ample
//! room, or the rest of the cluster has room for its seat. Members say in their answers to commits when
//! they are nearly full, and until one has, nobody is asked.
//!
//! An outage must not fail puts that were taken before it. So while a nearly full member is away,
//! it is also enough that the others are not, if it still took puts or there is another node.
//!
//! A delete that frees no room is a put in this respect: its tombstone, or that of its claim, is one
//! more entry on every member until the next seal.

use std::sync::Arc;

use cairn_map::{DiskId, Presence, REPLICAS, Versioning};
use cairn_store::{Key, entry_bytes};
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::SemaphorePermit;

use super::get::Subject;
use super::quorum_read::Goal;
use crate::key::{self, Kind};
use crate::message::{EntryFor, Op, Refusal, Reply, Room, Source};
use crate::policy::Cost;
use crate::retry::Verdict;
use crate::route::{Route, Seat};
use crate::{Error, ObjectInfo, Registers};

/// Deletes come by the thousand, and all that are under way count on the same free room. So a
/// coordinator has only so much under way: some 900 tombstones of short keys, or 100 of the longest.
pub(super) const TOMBSTONE_BYTES_AT_ONCE: usize = 512 << 10;
/// That much is allowed for each so many bytes of a disk, as its headroom grows with it. Once the
/// limit is reached, deletes that are stuck on one partition keep all others waiting.
const CAPACITY_PER_ALLOWANCE_BYTES: u64 = 512 << 20;
/// An object of so many windows is far from too long for the smallest extents.
const WINDOWS_THAT_FIT: u64 = 64;
/// A bucket takes up to 1 KiB of every disk. At one for so much capacity, that is an eighth of the headroom.
const CAPACITY_PER_BUCKET_BYTES: u64 = 400 << 10;

/// What a member says of its room.
type Answer = (Seat, Result<Room, Refusal>);

impl Registers {
    /// To be held from before a delete of `key` asks for room until it has been written.
    pub async fn turn_to_delete(&self, key: &Key) -> Result<SemaphorePermit<'_>, Error> {
        let allowances = (self.least_capacity_bytes(key) / CAPACITY_PER_ALLOWANCE_BYTES).max(1);
        let bytes = entry_bytes(key).div_ceil(allowances) as u32;
        if let Ok(turn) = self.tombstone_bytes.try_acquire_many(bytes) {
            return Ok(turn);
        }
        let turn = self.tombstone_bytes.acquire_many(bytes);
        let turn = self.node.env.runtime.within(self.node.config.quorum_timeout, turn).await;
        turn.and_then(Result::ok).ok_or(Error::Overloaded)
    }

    /// That of the smallest member of `key`.
    fn least_capacity_bytes(&self, key: &Key) -> u64 {
        let map = self.node.peek_map();
        let Some(route) = Route::of(&map, key) else { return 0 };
        let capacities =
            route.seats().map(|seat| map.seated(route.disks[seat].disk).capacity_bytes);
        capacities.min().unwrap_or(0)
    }

    /// Fails if a put to `key` should be refused for lack of room.
    pub async fn require_room(
        self: &Arc<Self>,
        key: &Key,
        body_bytes: u64,
        metadata_bytes: usize,
    ) -> Result<(), Error> {
        // A streamed body is taken in before its key is known.
        let replaces = body_bytes <= self.node.config.window_bytes && !self.keeps_replaced(key);
        let replaces = replaces.then(|| key.clone());
        let size_bytes = body_bytes + metadata_bytes as u64;
        self.poll_members(key, Op::Room { size_bytes, replaces }, false).await
    }

    /// Fails if a disk of `key` says that it could never hold an object so long. The others must not
    /// outvote it, as it would stay behind for good.
    pub async fn require_fit(self: &Arc<Self>, key: &Key, size_bytes: u64) -> Result<(), Error> {
        if size_bytes <= WINDOWS_THAT_FIT * self.node.config.window_bytes {
            return Ok(());
        }
        let Ok(route) = self.node.route(key) else { return Ok(()) };
        let ask = Op::Room { size_bytes, replaces: Some(key.clone()) };
        let asked = route.seats().map(|seat| self.ask_for_room(&route, seat, ask.clone(), false));
        let is_too_long = join_all(asked).await.contains(&Err(Refusal::TooLarge));
        if is_too_long { Err(Error::TooLarge) } else { Ok(()) }
    }

    /// The body of a claim that links the bytes of `object`, if there is room to put those again: a
    /// member that misses it must copy them. For a long one, even members far from full are asked.
    ///
    /// A claim that most members refused would hold that room on the other until a sweep. So only
    /// one may refuse it: one that is nearly full while the others are not. And none may refuse a
    /// long one, which takes far less room to link than to copy later.
    pub async fn link_if_room(
        self: &Arc<Self>,
        key: &Key,
        object: &ObjectInfo,
        metadata_bytes: usize,
    ) -> Result<Source, Error> {
        let size_bytes = object.size_bytes + metadata_bytes as u64;
        let is_long = size_bytes > self.node.config.window_bytes;
        self.poll_members(key, Op::Room { size_bytes, replaces: None }, is_long).await?;
        let (route, linked) = (self.node.route(key), Box::new((key.clone(), object.version)));
        let disks = route.iter().flat_map(|it| members(it).map(|seat| it.disks[seat].disk));
        Ok(match Vec::from_iter(disks.filter(|&it| self.node.health.is_nearly_full(it)))[..] {
            [disk] if !is_long => Source::SharedIfRoom(linked, disk),
            _ => Source::Shared(linked),
        })
    }

    /// Whether a write of `key` adds a version, and so frees nothing.
    fn keeps_replaced(&self, key: &Key) -> bool {
        key::versioning(&self.node.peek_map(), key) == Versioning::Enabled
            && Kind::Object.is_kind_of(key)
    }

    /// Fails if a delete of `key` would free nothing, and there is no room for its tombstone or marker.
    /// The rest of the headroom is left to the deletes by id that make room.
    pub async fn require_room_to_delete(self: &Arc<Self>, key: &Key) -> Result<(), Error> {
        let purpose = EntryFor::Absence;
        let outcome = if self.keeps_replaced(key) {
            self.poll_members(key, Op::RoomForEntry { key: key::top(key), purpose }, false).await
        } else {
            self.require_room_for_entry(key, purpose).await
        };
        let adds_marker = || {
            key::versioning(&self.node.peek_map(), key).has_versions()
                && Kind::Object.is_kind_of(key)
        };
        match outcome {
            // Nobody has refused, and a member that is away keeps room for this marker as the others do.
            Err(Error::Unavailable) if adds_marker() => {
                let current =
                    Box::pin(self.locate(&Subject::Current(key.clone()), Goal::Stat)).await?;
                let object = current.certain(true)?.filter(|it| !it.is_marker());
                object.map(drop).ok_or(Error::Unavailable)
            }
            outcome => outcome,
        }
    }

    /// Fails if `key` has no object to replace, and there is no room for one more entry.
    pub async fn require_room_for_entry(
        self: &Arc<Self>,
        key: &Key,
        purpose: EntryFor,
    ) -> Result<(), Error> {
        let ask = Op::RoomForEntry { key: key.clone(), purpose };
        let Err(refusal) = self.poll_members(key, ask, false).await else { return Ok(()) };
        // The members that have the object may only have been slow to say so.
        match self.read_quorum(key, Goal::Stat).await {
            Ok(finding) => finding.holding.and_then(|it| it.object).map(drop).ok_or(refusal),
            Err(Error::Damaged) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// The same for a claim on `key`, unless it frees as much as it takes. `freed_bytes` is awaited
    /// only if room is short.
    pub async fn require_room_for_claim(
        self: &Arc<Self>,
        key: &Key,
        purpose: EntryFor,
        freed_bytes: impl Future<Output = Result<u64, Error>>,
    ) -> Result<(), Error> {
        let is_short = self.node.route(key).is_ok_and(|it| self.has_a_nearly_full_member(&it));
        if !is_short || freed_bytes.await? >= entry_bytes(key) {
            return Ok(());
        }
        self.require_room_for_entry(&key::as_kind(key, Kind::Claim), purpose).await
    }

    /// Fails if a nearly full disk has its share of buckets already. It would write the new one's entry
    /// in its catalog regardless.
    pub async fn require_room_for_bucket(self: &Arc<Self>, name: &str) -> Result<(), Error> {
        let asked =
            self.disks_with_their_share_of_buckets(name).into_iter().map(async |(route, seat)| {
                let ask = Op::Room { size_bytes: 0, replaces: None };
                self.ask_for_room(&route, seat, ask, false).await
            });
        let has_room = |it: &Result<Room, Refusal>| matches!(it, Ok(Room::Ample | Room::Scarce));
        if join_all(asked).await.iter().all(has_room) { Ok(()) } else { Err(Error::Full) }
    }

    /// A seat of each, or none if the bucket `name` is not new.
    fn disks_with_their_share_of_buckets(&self, name: &str) -> Vec<(Route, Seat)> {
        let map = self.node.peek_map();
        if map.bucket_named(name).is_some() {
            return Vec::new();
        }
        let needed_bytes = map.buckets().count() as u64 * CAPACITY_PER_BUCKET_BYTES;
        let small = map.disks().filter(|it| it.is_in_service() && it.capacity_bytes < needed_bytes);
        let seated = small.filter_map(|disk| {
            let route = Route::of_partition(&map, disk.partitions.iter().next()?)?;
            route.seat_of(disk.id).map(|seat| (route, seat))
        });
        seated.collect()
    }

    /// Whether one has said so, in its last answer.
    pub fn has_a_nearly_full_member(&self, route: &Route) -> bool {
        members(route).any(|seat| self.node.health.is_nearly_full(route.disks[seat].disk))
    }

    /// Puts `ask` to the members of `key` if one is nearly full, or `always`.
    async fn poll_members(self: &Arc<Self>, key: &Key, ask: Op, always: bool) -> Result<(), Error> {
        let Ok(route) = self.node.route(key) else { return Ok(()) };
        if !always && !self.has_a_nearly_full_member(&route) {
            return Ok(());
        }
        Box::pin(self.poll(&route, ask)).await
    }

    async fn poll(self: &Arc<Self>, route: &Route, ask: Op) -> Result<(), Error> {
        let ask_all = |asks_tripped: bool| {
            let ask_one = |seat| {
                self.ask_for_room(route, seat, ask.clone(), asks_tripped).map(move |it| (seat, it))
            };
            let mut asked = FuturesUnordered::from_iter(members(route).map(ask_one));
            async move {
                let mut answers = Vec::new();
                while !is_needless(&answers)
                    && let Some(answer) = asked.next().await
                {
                    answers.push(answer);
                }
                answers
            }
        };
        let mut answers = ask_all(false).await;
        // A breaker says whom not to wait for, and is no reason to refuse. So only a put that hangs on
        // a missing answer waits for a member that may be dead.
        let at_best = |&(seat, it): &Answer| {
            (seat, if it == Err(Refusal::Unreachable) { Ok(Room::Ample) } else { it })
        };
        if self.is_enough(route, &answers) {
            return Ok(());
        } else if self.is_enough(route, &Vec::from_iter(answers.iter().map(at_best))) {
            answers = ask_all(true).await;
            if self.is_enough(route, &answers) {
                return Ok(());
            }
        }
        let mut verdict = Verdict::default();
        answers.into_iter().filter_map(|it| it.1.err()).for_each(|refusal| verdict.note(refusal));
        Err(verdict.refusal().into())
    }

    /// Whether no room is needed, or every member has room, or two may go on without the third.
    fn is_enough(&self, route: &Route, answers: &[Answer]) -> bool {
        let most = |is_fit: &dyn Fn(Seat, Room) -> bool| {
            let fit = answers.iter().filter(|(seat, it)| it.is_ok_and(|room| is_fit(*seat, room)));
            fit.count() > REPLICAS / 2
        };
        // One that is behind already needs what room it has, or two could not catch up.
        let can_carry = |seat: Seat, room| room != Room::NearlyFull || !route.disks[seat].behind;
        let has_absentee = answers.iter().any(|it| it.1 == Err(Refusal::Unreachable));
        is_needless(answers)
            || answers.iter().all(|it| it.1.is_ok())
            || most(&|_, room| room == Room::Ample)
            || (most(&can_carry) && self.has_room_elsewhere(route))
            || (has_absentee
                && most(&|_, room| room != Room::NearlyFull)
                && self.may_outgrow_absentee(route))
    }

    fn may_outgrow_absentee(&self, route: &Route) -> bool {
        !members(route).any(|seat| self.node.health.has_refused(route.disks[seat].disk))
            || !self.spare_disks(route).is_empty()
    }

    /// Whether most disks that could take a seat have not said that they are nearly full. Once they
    /// have, it is the cluster that is full, and nothing would relieve a member that fell behind.
    fn has_room_elsewhere(&self, route: &Route) -> bool {
        let spare = self.spare_disks(route);
        2 * spare.iter().filter(|&&it| self.node.health.is_nearly_full(it)).count() < spare.len()
    }

    /// The disks that may be given a seat, on nodes outside the partition.
    fn spare_disks(&self, route: &Route) -> Vec<DiskId> {
        let map = self.node.peek_map();
        let seated = Vec::from_iter(members(route).map(|seat| route.disks[seat].node));
        let spare = map.disks().filter(|it| it.is_in_service() && !seated.contains(&it.node));
        spare.map(|it| it.id).collect()
    }

    /// A member that does not answer is taken to be as it last was.
    pub async fn ask_for_room(
        self: &Arc<Self>,
        route: &Route,
        seat: Seat,
        ask: Op,
        asks_tripped: bool,
    ) -> Result<Room, Refusal> {
        let (disk, presence) = (route.disks[seat].disk, route.disks[seat].presence);
        let (mut answer, is_for_put) = (None, matches!(ask, Op::Room { .. }));
        let is_tripped = self.node.health.breaker(disk, Cost::Memory).is_tripped();
        if presence == Presence::Up && (asks_tripped || !is_tripped) {
            let mut asked = self.node.ask(route, seat, ask);
            answer = self.node.env.runtime.within(self.node.config.behind_after, &mut asked).await;
            // One that is merely slow must be heard in the end, or it would count as full for ever.
            if answer.is_none() && asks_tripped {
                let node = self.node.clone();
                self.node.spawn(async move {
                    let late = node.env.runtime.within(node.config.quorum_timeout, asked).await;
                    if let Some(Ok(Reply::Room(Room::Ample | Room::Scarce))) = late {
                        node.health.set_nearly_full(disk, false);
                    }
                });
            }
        }
        match answer {
            Some(Ok(Reply::Room(Room::Needless))) => Ok(Room::Needless),
            Some(Ok(Reply::Room(room))) => {
                self.node.health.set_nearly_full(disk, room == Room::NearlyFull);
                if is_for_put {
                    self.node.health.set_has_refused(disk, false);
                }
                Ok(room)
            }
            Some(Err(Refusal::Full)) => {
                self.node.health.set_has_refused(disk, true);
                Err(Refusal::Full)
            }
            Some(Err(Refusal::TooLarge)) => Err(Refusal::TooLarge),
            _ if self.node.health.is_nearly_full(disk) => Err(Refusal::Unreachable),
            _ => Ok(Room::Ample),
        }
    }
}

/// One that has been given up is being replaced, and need never catch up.
fn members(route: &Route) -> impl Iterator<Item = Seat> {
    route.seats().filter(|&seat| seat < REPLICAS && route.disks[seat].presence != Presence::GivenUp)
}

fn is_needless(answers: &[Answer]) -> bool {
    answers.iter().any(|it| it.1 == Ok(Room::Needless))
}
