//! Whether the members had an entry when a disk destroyed its own copy.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cairn_cluster::key::{self, Kind};
use cairn_map::{Disk, Map};
use cairn_store::{Key, Stat, Version};

use super::Destruction;
use crate::cluster::machinery::{Autopsy, Contents, trace};
use crate::cluster::oracle::copies::Copies;

/// What is asked of a member's store, about a version of a key.
type Has<'a> = dyn Fn(&Autopsy, &Key, Version) -> bool + 'a;

impl Destruction<'_> {
    /// Whether two members had it intact at some time since this disk began to ask them, having left
    /// the partition and come by the entry. It cannot know of a fault that struck one after its answer.
    /// A disk that is still a member is one of the two, as it is about to copy what the other has.
    pub(super) fn was_handed_over(&self, maps: &[(Duration, Arc<Map>)]) -> bool {
        let has = if self.was_intact { Autopsy::holds } else { Autopsy::shows };
        // Most drops of a deleted value end here. To let `was_deleted` find that takes far longer.
        let has_deleted = |store: &Autopsy, key: &Key, version| {
            key == self.key
                && store.stat(key).is_some_and(|it| it.object.is_none() && it.version > version)
        };
        self.two_members(&has, self.asked(), maps)
            || self.two_members(&has_deleted, Duration::ZERO, maps)
    }

    /// Whether it is a put that was sent again and failed under this birth, while the members have it intact
    /// under an earlier one. That is no copy of a birth that has taken effect, since it may look failed.
    pub(super) fn was_needless_birth(&self, maps: &[(Duration, Arc<Map>)]) -> bool {
        let own = self.entry.version;
        let is_earlier_birth = |it: &Stat| {
            it.object.is_some()
                && it.version.is_same_write(own)
                && it.version.is_disputed() == own.is_disputed()
        };
        let has = |store: &Autopsy, key: &Key, _| {
            store.stat(key).filter(is_earlier_birth).is_some_and(|it| store.holds(key, it.version))
        };
        let has_failed = || {
            let copies = Copies::of(self.world, self.key).with_twins(self.key);
            copies.highest_seen_on_two(self.at) < Some(own)
                || self.never_reached_two_members(&copies)
        };
        let is_needless = own.step == 0
            && own.born_in() > own.epoch
            && self.two_members(&has, self.asked(), maps)
            && has_failed();
        is_needless.then(|| trace::count("destroyed births that had failed")).is_some()
    }

    /// When the disk began to ask the members. An operator acts on what the node has said, however long ago.
    fn asked(&self) -> Duration {
        match self.world.wipes.borrow().contains(&(self.machine.id, self.at)) {
            true => Duration::ZERO,
            false => trace::last_pass(self.disk, self.at).unwrap_or(self.at),
        }
    }

    /// Whether each of two members `has` it at some time since `asked`, since this disk left, and since
    /// it came by the entry.
    fn two_members(&self, has: &Has, asked: Duration, maps: &[(Duration, Arc<Map>)]) -> bool {
        let (mut arrival, mut earlier) = (self.at, self.times_held());
        let is_in = |map: &Map| {
            self.world.disks_for(map, self.key).iter().any(|it| it.id == self.disk && !it.is_lost())
        };
        // The disk must know of each loss that was on record when it decided.
        let decided_in = self.known_when_deciding(maps).last().filter(|(_, map)| !is_in(map));
        let is_trusted = |member: &&&Disk| {
            let is_live =
                |(_, map): &(_, Arc<Map>)| map.disk(member.id).is_some_and(|it| !it.is_lost());
            member.id != self.disk && maps.last().into_iter().chain(decided_in).any(is_live)
        };
        let (mut until, mut heirs) = (self.at, BTreeSet::new());
        heirs.extend(maps.last().filter(|(_, map)| is_in(map)).map(|_| self.disk));
        for (since, map) in maps.iter().rev() {
            let members = self.world.members_for(map, self.key);
            let mut had_it = |since| {
                members.iter().filter(is_trusted).any(|member| {
                    let is_new =
                        !heirs.contains(&member.id) && self.was_held(has, member, since, until);
                    heirs.extend(is_new.then_some(member.id));
                    heirs.len() > 1
                })
            };
            if had_it(until) {
                return true;
            } else if is_in(map) {
                break;
            }
            while *since <= arrival
                && arrival > asked
                && let Some(time) = earlier.next()
            {
                arrival = time.max(asked);
            }
            if had_it((*since).max(arrival).min(until)) {
                return true;
            } else if *since <= arrival {
                break;
            }
            until = *since;
        }
        false
    }

    /// When each state came about in which the drive had the entry, from the last back to a break.
    /// Each takes an autopsy, and a full disk has thousands: go no further back than is needed.
    fn times_held(&self) -> impl Iterator<Item = Duration> {
        let before = self.past.iter().rev().skip_while(|it| it.since >= self.at);
        let with_it = before.take_while(|it| (self.view)(it).shows(self.key, self.entry.version));
        with_it.map(|it| it.since)
    }

    /// Those of `maps` that had been made when the node asked for the map for the last time. Nothing
    /// can keep a change from coming between that and the flush. A node that did not ask, in this
    /// life and since it came by the entry, is held to them all.
    pub(super) fn known_when_deciding<'m>(
        &self,
        maps: &'m [(Duration, Arc<Map>)],
    ) -> &'m [(Duration, Arc<Map>)] {
        let asked = trace::last_recheck(self.disk, self.at).filter(|&asked| {
            let has_restarted =
                self.machine.starts().iter().any(|it| asked < it.at && it.at < self.at);
            !has_restarted && (asked == self.at || self.times_held().any(|since| since <= asked))
        });
        &maps[..maps.partition_point(|(since, _)| *since <= asked.unwrap_or(self.at))]
    }

    /// Whether `member` `has` it at some time between two.
    fn was_held(&self, has: &Has, member: &Disk, since: Duration, until: Duration) -> bool {
        // A member whose newer version is damaged keeps this one beside it.
        let keys = [self.key.clone(), key::as_kind(self.key, Kind::Salvage)];
        let has_it = |it: Arc<Autopsy>| keys.iter().any(|key| has(&it, key, self.entry.version));
        let drive = self.world.drive(member);
        let states = drive.between(since, until);
        let mut in_use = states.iter().rev().filter(|it| drive.is_still_open(it, since));
        let is_in_use = |it: &Arc<Contents>| has_it(it.in_use());
        states.iter().rev().any(|it| has_it(it.autopsy()))
            || in_use
                .any(is_in_use)
                .then(|| trace::count("copies that only their store knew"))
                .is_some()
    }
}
