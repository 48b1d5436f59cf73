//! What the map and the members say about an entry. Nothing here gives or drops one.

use std::collections::BTreeMap;
use std::ops::Range;

use cairn_map::{Change, DiskId, Epoch, Map, Partition, PartitionId, Presence, REPLICAS, Rule};
use cairn_store::{Key, Stat, Version};
use futures::future::join_all;

use super::decision::{Bucket, Role, Standing, holders, is_below};
use super::{Entry, HandOver, QUORUM};
use crate::coordinator::Veto;
use crate::entry::{counts, is_later_conditional};
use crate::floors::{dispute_notice, may_be_below_forgotten_floor};
use crate::key::{self, Kind};
use crate::message::{Answer, Question, Refusal};
use crate::recovery::Stamp;
use crate::route::{Route, Seat};
use crate::upkeep::anti_entropy::passed_over::Births;

impl HandOver<'_> {
    /// What the map of this pass says about an entry.
    pub(super) fn standing(&self, (key, stat): &Entry) -> Option<Standing> {
        let (map, id) = (self.map, key::partition(self.map, key)?);
        let Partition { floor, horizon, .. } = map.partition(id)?;
        let role = match self.is_in(id) {
            false => Role::Former,
            true if self.is_past_floor(id) => Role::MemberPastFloor,
            true => Role::Member,
        };
        let bucket = match key::is_in_removed_bucket(map, key) {
            false => Bucket::Exists,
            true if key::is_kept(map, key) && stat.object.is_some() => Bucket::IsKept,
            true => Bucket::IsRemoved,
        };
        Some(Standing {
            role,
            bucket,
            is_below_floor: is_below(stat.version, floor),
            counts: counts(stat, horizon),
            is_lost_delete: self.is_lost_delete(map, id, key, *stat),
            members_to_refill: map.members_to_refill(id),
            is_vetted: key::is_vetted_after_restore(key)
                && map.obeys(Rule::RestoredWritesAreVetted),
            is_handed_over: map.obeys(Rule::HandOver),
        })
    }

    pub(super) fn is_in(&self, id: PartitionId) -> bool {
        self.map.disk(self.disk).is_some_and(|disk| !disk.is_lost() && disk.partitions.contains(id))
    }

    /// Whether the disk, which is in the partition, may have values that were deleted below the floor.
    pub(super) fn is_past_floor(&self, id: PartitionId) -> bool {
        self.map.partition(id).is_some_and(|it| {
            it.floor > Epoch(0) && it.seat_of(self.disk).is_none_or(|seat| it.newcomers[seat])
        })
    }

    /// What the members have under each key, as far as they say. These calls are not fenced, so only
    /// what they have counts, and never what they lack.
    pub(super) async fn look_up(&self, entries: &[Entry]) -> Vec<Vec<Option<Stat>>> {
        let mut by_disk = BTreeMap::<_, Vec<_>>::new();
        for (at, (key, _)) in entries.iter().enumerate() {
            let Some(id) = key::partition(self.map, key) else { continue };
            let asked = match self.is_in(id) {
                true => self.map.settled_members(id).collect(),
                false => live_members(self.map, id),
            };
            for disk in asked.into_iter().filter(|&disk| is_there(self.map, id, disk)) {
                by_disk.entry(disk).or_default().push(at);
            }
        }
        let answers = join_all(by_disk.iter().map(|(&disk, places)| {
            let keys = places.iter().map(|&at| entries[at].0.clone()).collect();
            self.ask(self.map.seated(disk).node, disk, Question::LookUp { disk, keys })
        }));
        let mut found = vec![Vec::new(); entries.len()];
        for (places, answer) in by_disk.values().zip(answers.await) {
            if let Some(Answer::Stats(stats)) = answer {
                places.iter().zip(stats).for_each(|(&at, stat)| found[at].push(stat));
            }
        }
        found
    }

    /// The usual case after a move: all members have the object, and two of them can read it.
    pub(super) async fn is_well_kept(&self, (key, stat): &Entry, theirs: &[Option<Stat>]) -> bool {
        let id = key::partition(self.map, key).filter(|&id| !self.is_in(id));
        let Some(members) = id.map(|id| live_members(self.map, id)) else { return false };
        let read = |&member: &DiskId| self.have_read(self.map.seated(member).node, member, key);
        holders(theirs, stat.version) >= REPLICAS
            && join_all(members.iter().take(QUORUM).map(read)).await.iter().all(Result::is_ok)
    }

    /// Whether a disk that has left has a delete of a lost history, which the floor has leapt over. The
    /// members have never had that tombstone, however old it is.
    pub(super) fn is_lost_delete(&self, map: &Map, id: PartitionId, key: &Key, ours: Stat) -> bool {
        ours.object.is_none()
            && key::is_vetted_after_restore(key)
            && !self.is_in(id)
            && map.has_floor_leapt_over(id, Epoch(ours.version.born_in()))
    }

    /// Whether a disk that has left has a salvaged value of a key that is still lost. That keeps its
    /// old version, so it may have been set aside after the floor had passed it.
    pub(super) async fn is_wanted_salvage(
        &self,
        route: &Route,
        settled: &[Seat],
        (key, ours): &Entry,
    ) -> Result<bool, Refusal> {
        let is_salvage = Kind::Salvage.is_kind_of(key) || Kind::Spare.is_kind_of(key);
        if !is_salvage || ours.object.is_none() || self.is_in(route.partition) {
            return Ok(false);
        }
        let seat = *settled.first().ok_or(Refusal::Unreachable)?;
        let Some(owner) = key::owner_of_scraps(key) else { return Ok(false) };
        let held = self.stat(route, seat, &owner).await?;
        Ok(held.is_some_and(|it| it.is_damaged() && it.version > ours.version))
    }

    /// When the writes were born that an operator may have given up while this disk was out of reach.
    pub fn given_up(&self, map: &Map, id: PartitionId) -> Option<Range<Epoch>> {
        match self.image {
            Some((image, heard)) => map.given_up_without_image(id, image, heard),
            None => map.given_up_without_disk(id, self.disk, self.heard),
        }
    }

    /// Whether an object that a settled member lacks below the floor may be one of those, and nothing
    /// shows that it has been deleted or replaced since. Tags that were kept apart go with it.
    ///
    /// So is an object of a revived bucket, if it is from before a move. Floors may have risen without a
    /// look at it while the bucket was removed.
    pub(super) async fn may_have_been_given_up(
        &self,
        route: &Route,
        key: &Key,
        ours: Stat,
        theirs: Option<Stat>,
    ) -> bool {
        let (map, born) = (self.host.node.map(), Epoch(ours.version.born_in()));
        (key::is_revived_after_a_move(&map, key, &ours)
            || self.given_up(&map, route.partition).is_some_and(|it| it.contains(&born)))
            && key::can_be_given_up(key)
            && ours.object.is_some()
            && theirs.is_none_or(|it| !is_later_conditional(it.version, ours.version))
            && self.hidden_tombstone(route, key, ours).await.is_none()
    }

    /// A member's tombstone above `value` that is below the horizon. That member says that it has
    /// nothing, yet takes no copy. And it keeps that tombstone in a doubt, which waits for this disk.
    pub(super) async fn hidden_tombstone(
        &self,
        route: &Route,
        key: &Key,
        value: Stat,
    ) -> Option<Version> {
        let theirs = self.look_up(&[(key.clone(), value)]).await.concat();
        let hides = |it: &Stat| it.version > value.version && !counts(it, route.horizon);
        theirs.into_iter().flatten().find(hides).map(|it| it.version)
    }

    /// Whether what the settled `member` lacks below the floor has been deleted. If not, nobody can
    /// tell, and it must be neither erased nor served.
    ///
    /// A rebuilt map may not know that it has begun to forget the partition. An earlier release made no
    /// note of that. So a member with none is recalled by a disk that may have taken its place.
    pub(super) async fn believe(
        &self,
        map: &Map,
        id: PartitionId,
        member: DiskId,
    ) -> Result<bool, Refusal> {
        if map.partition(id).is_none_or(|it| it.floor >= map.rebuilt_at()) {
            return Ok(true);
        }
        match self.is_settled(map, id, member).await? {
            Some(true) => return Ok(true),
            None => return Ok(!map.may_lack_members(id)),
            Some(false) => {}
        }
        // All at once, or each would catch up with the next, and count as settled again.
        let mut left = vec![member];
        for other in map.settled_members(id).filter(|&it| it != member) {
            if self.is_settled(map, id, other).await? == Some(false) {
                left.push(other);
            }
        }
        tracing::warn!(path = "leaving-found-out", "{left:?} have left {id}");
        let recall = |disk| Change::RecallLeaving { disk, partitions: vec![id] };
        self.host.follower().propose_each(left.into_iter().map(recall).collect()).await.ok();
        Err(Refusal::Unreachable)
    }

    /// `None` if neither its notes nor the past of this disk say.
    async fn is_settled(
        &self,
        map: &Map,
        id: PartitionId,
        disk: DiskId,
    ) -> Result<Option<bool>, Refusal> {
        let question = Question::IsSettled { disk, partition: id };
        match self.ask(map.seated(disk).node, disk, question).await {
            Some(Answer::Settled(Some(noted))) => Ok(Some(noted)),
            Some(Answer::Settled(None)) => {
                let (stamp, seen) = self.last_seen().await?;
                Ok(map.may_have_joined_unseen(id, self.disk, stamp, seen).then_some(false))
            }
            _ => Err(Refusal::Unreachable),
        }
    }

    /// The highest stamp that the disk may have had, and the latest epoch that it may have served in.
    async fn last_seen(&self) -> Result<(u64, Epoch), Refusal> {
        match Stamp::read(self.store).await {
            Err(cairn_store::Error::Unknown) => Ok((u64::MAX, Epoch(u64::MAX))),
            stamp => Ok(stamp.map(|it| (it.count(), it.seen.epoch))?),
        }
    }

    /// Whether a write may have been acknowledged, though only the members in `listing` list it. The
    /// marks say nothing of the writes from before a doubt.
    pub(super) fn may_be_acknowledged(
        &self,
        route: &Route,
        ours: Stat,
        listing: &[DiskId],
    ) -> bool {
        let (map, id) = (self.host.node.map(), route.partition);
        let mut lacking = live_members(&map, id);
        lacking.retain(|disk| !listing.contains(disk));
        route.doubt.is_some_and(|doubt| ours.version.epoch < doubt.0)
            || !map.have_every_write(id, &lacking)
    }

    /// Whether one of `seats` knows `ours` for a completion that did not happen, or they show that
    /// a claim on another version has passed it over. In a doubt it is wanted all the same.
    pub async fn is_vetoed(
        &self,
        route: &Route,
        seats: &[Seat],
        key: &Key,
        ours: Stat,
    ) -> Result<bool, Refusal> {
        for veto in Veto::possible(key, ours).iter().filter(|_| route.doubt.is_none()) {
            for &seat in seats {
                if veto.is_cast(self.stat(route, seat, &veto.key).await?) {
                    return Ok(true);
                }
            }
        }
        let is_passed_over = self.is_passed_over(route, seats, key, ours).await?;
        // That claim has come since this pass decided. The next one hands it over as disputed.
        if is_passed_over && self.may_have_been_given_up(route, key, ours, None).await {
            return Err(Refusal::Unreachable);
        }
        Ok(is_passed_over)
    }

    /// Whether `seats` would have `ours` unless it failed, and a claim on another version of its name
    /// has come after it. That takes two voters. Where there are none, the marks must show it, since
    /// the members may get their votes back only after this hand-over.
    pub(super) async fn is_passed_over(
        &self,
        route: &Route,
        seats: &[Seat],
        key: &Key,
        ours: Stat,
    ) -> Result<bool, Refusal> {
        let would_have_it = if route.is_read_quorum(|_| true) {
            route.is_read_quorum(|it| seats.contains(&it))
        } else {
            let disks = Vec::from_iter(seats.iter().map(|&it| route.disks[it].disk));
            let have_all = self.host.node.peek_map().have_every_write(route.partition, &disks);
            have_all
                && route.versioning.has_versions()
                && !self.may_have_been_given_up(route, key, ours, None).await
        };
        // Below the floor, only what an operator may have given up gets this far.
        let can_tell =
            would_have_it && !is_below(ours.version, route.floor) && route.doubt.is_none();
        Ok(can_tell && self.host.coordinator().registers.is_passed_over(key, ours, None).await?)
    }

    /// The same for a value that `seats` lack, where neither votes nor marks show that they would have
    /// it. It has probably failed. But that claim may have seen it, and it may have been acknowledged by
    /// members that have lost it. So it is neither dropped nor served, but disputed.
    ///
    /// While a doubt is only due, a member leaves that to the [rounds](crate::upkeep::anti_entropy::passed_over).
    ///
    /// This waits for every member, as none gets its vote back without them all.
    pub(super) async fn seems_passed_over(
        &self,
        route: &Route,
        seats: &[Seat],
        key: &Key,
        mut ours: Stat,
    ) -> Result<bool, Refusal> {
        let (map, id) = (self.host.node.map(), route.partition);
        let heard = Vec::from_iter(seats.iter().map(|&it| route.disks[it].disk));
        let is_a_version = route.versioning.has_versions()
            && (key::is_version(key) || Kind::Object.is_kind_of(key))
            && ours.object.is_some()
            && !is_below(ours.version, route.floor);
        let can_tell = route.doubt.is_none()
            && (route.is_read_quorum(|_| true) || map.have_every_write(id, &heard));
        let is_doubtful = route.doubt.is_some() || map.is_bound_for_doubt(id);
        let is_left_as_it_is = key::is_in_doubted_bucket(&map, key)
            || (is_doubtful && route.doubt.is_none() && self.is_in(id));
        if !is_a_version || can_tell || is_left_as_it_is {
            return Ok(false);
        }
        let mut others = live_members(&map, id);
        others.retain(|&it| it != self.disk && (is_doubtful || map.shows(id, it)));
        if !others.iter().all(|it| heard.contains(it) || !map.shows(id, *it)) {
            return Err(Refusal::Unreachable);
        }
        // The members may lack it only because they have lost it, or this disk has taken a seat of theirs.
        // A claim from while the disk still took writes has not missed it.
        if is_doubtful || map.awaits_roll_call(id) {
            let last = Births::on(self.store, key).await?.last_write;
            ours.version = ours.version.reborn_in(last.max(ours.version.born_in()));
        }
        let is_found =
            self.host.coordinator().registers.is_passed_over(key, ours, Some(&others)).await?;
        if is_found {
            tracing::warn!(path = "passed-over", "{}", dispute_notice(&map, key));
        }
        Ok(is_found)
    }

    /// Whether one of `seats` is a witness against a value. A claim has that born anew, so they could
    /// not tell when it arrives.
    pub(super) async fn is_disputed(
        &self,
        route: &Route,
        seats: &[Seat],
        key: &Key,
        version: Version,
    ) -> Result<bool, Refusal> {
        if !may_be_below_forgotten_floor(&self.host.node.peek_map(), key, version) {
            return Ok(false);
        }
        for member in seats.iter().map(|&seat| &route.disks[seat]) {
            let judge = Question::Judge { disk: member.disk, key: key.clone(), version };
            match self.ask(member.node, member.disk, judge).await {
                Some(Answer::Disputed(false)) => {}
                Some(Answer::Disputed(true)) => return Ok(true),
                _ => return Err(Refusal::Unreachable),
            }
        }
        Ok(false)
    }

    /// A store that has lost part of its index can no longer make a note of damage.
    pub(super) async fn is_damaged_here(&self, key: &Key) -> Result<bool, Refusal> {
        let is_noted = self.store.stat(key.clone()).await?.is_some_and(|ours| ours.is_damaged());
        Ok(is_noted || self.store.flush().await == Err(cairn_store::Error::Unknown))
    }
}

/// The members that are expected to keep a partition.
pub(in crate::upkeep) fn live_members(map: &Map, id: PartitionId) -> Vec<DiskId> {
    let seats = map.partition(id).into_iter().flat_map(|partition| partition.seats);
    seats.filter(|&seat| !map.seated(seat).is_gone()).collect()
}

pub(in crate::upkeep) fn is_there(map: &Map, id: PartitionId, disk: DiskId) -> bool {
    map.seated(disk).presence == Presence::Up && map.shows(id, disk)
}

/// The members among `answers` that list the very write of `ours`.
pub(super) fn members_listing(
    route: &Route,
    answers: &[(Seat, Option<Stat>)],
    ours: Stat,
) -> Vec<DiskId> {
    let lists_it = |theirs: Stat| theirs.version.is_same_write(ours.version);
    let listing = answers.iter().filter(|(_, theirs)| theirs.is_some_and(lists_it));
    listing.map(|&(seat, _)| route.disks[seat].disk).collect()
}

/// A voter that seems to be away may still be taking part in conditional writes.
pub(super) fn needs_claim(route: &Route, key: &Key) -> bool {
    key::is_written_by_claims(key) && route.doubt.is_none() && route.is_read_quorum(|_| true)
}
