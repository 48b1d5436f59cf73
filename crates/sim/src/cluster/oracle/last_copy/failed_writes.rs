//! Whether a destroyed entry was of a write that has failed, and must or may never take effect.

use std::sync::Arc;
use std::time::Duration;

use cairn_cluster::{VersionId, Veto, key};
use cairn_map::{Change, Disk, Level, Map};
use cairn_store::{Birth, Key, Stat, Version};

use super::Destruction;
use crate::cluster::machinery::{Drive, Revision, trace};
use crate::cluster::oracle::copies::{Copies, State, Timeline};
use crate::cluster::oracle::limits::{Limits, Write};

impl Destruction<'_> {
    /// Whether it lies below the floor, where what the members lack counts as deleted, and they were
    /// right to lack it: it failed on its way to a second drive or to the third, or one of the limits
    /// applies to it.
    pub(super) fn is_void_below_the_floor(&self, map: &Map) -> bool {
        let (version, partition) = (self.entry.version, key::partition(map, self.key));
        partition
            .and_then(|id| map.partition(id))
            .is_some_and(|it| version.born < Birth::new(it.floor.0))
            && {
                let limits = Limits::of(self.world, self.key);
                let began = limits.copies.first_flush(version).unwrap_or_default();
                let highest = limits.copies.highest_on_two(self.at);
                let is_untold = !self.world.history.has_named(self.key, self.entry);
                // A harmed drive passes for a second holder of anything, so the history must decide.
                let is_seen_on_one = limits.copies.highest_seen_on_two(self.at) < Some(version);
                highest < Some(version)
                    || (is_untold && is_seen_on_one && self.entry.object.is_some())
                    || (highest == Some(version)
                        && is_untold
                        && (self.never_reached_two_members(&limits.copies)
                            || self.still_awaits_a_member(map, &limits.copies, Timeline::may_hide)))
                    || limits
                        .lapse(Write { version, began, told: began })
                        .is_some_and(|it| it.0 <= self.at)
            }
    }

    /// Whether no two of the drives that flushed it have been members together since the write began.
    /// A joining disk is no part of the previous members' quorum, so nobody has been told of it.
    pub(super) fn never_reached_two_members(&self, copies: &Copies) -> bool {
        let version = self.entry.version;
        let may_have = |it: &&Timeline| {
            it.until(self.at).iter().any(|state| state.shows(version) || it.may_hide(state.since))
        };
        let holders: Vec<_> = copies.0.iter().filter(may_have).map(|it| &it.drive).collect();
        let revisions = self.world.registry.revisions();
        let mut since = revisions
            .iter()
            .filter(|it| it.at <= self.at && Birth::new(it.map.epoch().0) >= version.born);
        since.all(|revision| {
            let members = self.world.members_for(&revision.map, self.key).into_iter();
            members.filter(|it| holders.contains(&&self.world.drive(it))).count() < 2
        })
    }

    /// Whether some member has never flushed it, and has been a member and never on record as behind
    /// from when the write began until the floor had passed it with no drive showing it. Then nobody
    /// has been told of it. A member that `may_hide` a flush is taken to have had it.
    /// Neither a mark nor its leaving counts while none of the partition's disks is one that has flushed
    /// the write. A flush that a roll-back on record has undone is none.
    fn still_awaits_a_member(
        &self,
        map: &Map,
        copies: &Copies,
        may_hide: fn(&Timeline, Duration) -> bool,
    ) -> bool {
        let (version, revisions) = (self.entry.version, self.world.registry.revisions());
        let is_over = |revision: &&Revision| {
            let (map, at) = (&revision.map, revision.at);
            let partition = key::partition(map, self.key).and_then(|id| map.partition(id));
            partition.is_some_and(|it| version.born < Birth::new(it.floor.0))
                && !copies.0.iter().any(|it| it.at(at).shows(version) || it.may_hide(at))
        };
        let end = revisions.iter().find(is_over).map_or(self.at, |it| it.at.min(self.at));
        let may_have_flushed = |disk: &Disk, at: Duration| {
            let rolls_it_back =
                |it: &Change| matches!(it, Change::RollBack { disk: id, .. } if *id == disk.id);
            let mut so_far = revisions.iter().filter(|it| it.at <= at);
            let went_back = so_far.rfind(|it| it.changes.iter().any(rolls_it_back));
            let is_its = |it: &&State| it.disk.is_none_or(|(id, _)| id == disk.id);
            copies.0.iter().filter(|it| it.drive == self.world.drive(disk)).any(|it| {
                let undone = went_back.map_or(0, |back| it.until(back.at).len() - 1);
                let mut states = it.until(self.at).iter().skip(undone).filter(is_its);
                states.any(|state| state.shows(version) || may_hide(it, state.since))
            })
        };
        let could_show_it = |it: &Revision| {
            let mut disks = self.world.disks_for(&it.map, self.key).into_iter();
            disks.any(|disk| may_have_flushed(disk, it.at))
        };
        let since = revisions
            .iter()
            .filter(|it| it.at <= end && Birth::new(it.map.epoch().0) >= version.born);
        let first = since.clone().next().map(|it| &*it.map);
        let maps = [map].into_iter().chain(first);
        maps.flat_map(|map| self.world.members_for(map, self.key)).any(|member| {
            let is_awaited = |map: &Map| {
                let members = self.world.members_for(map, self.key);
                let member = members.iter().find(|it| it.id == member.id);
                member
                    .zip(key::partition(map, self.key))
                    .is_some_and(|(it, id)| !it.behind.contains(id))
            };
            let drive = self.world.drive(member);
            let never_flushed = |it: &Timeline| {
                !it.until(end).iter().any(|state| state.shows(version) || may_hide(it, state.since))
            };
            copies.0.iter().any(|it| it.drive == drive && never_flushed(it))
                && since.clone().all(|it| is_awaited(&it.map) || !could_show_it(it))
        })
    }

    /// Whether it failed on its way to a second member or to the third, and a conditional write of a
    /// later epoch has replaced the value beneath it. It sorts higher, but must never take effect.
    pub(super) fn was_passed_over(&self, map: &Map) -> bool {
        let (own, copies) = (self.entry.version, Copies::of(self.world, self.key));
        let passes_it_over = |it: Version| it < own && it.step > 0 && it.born > own.born;
        let has_passed_it_over = |drive: &&Timeline| {
            let entries = drive.until(self.at).iter().filter_map(|state| state.entry);
            entries.map(|entry| entry.version).any(passes_it_over)
        };
        // A harmed drive, which may hide any version, passes for a second holder of this one, and so
        // does a joining disk. In those cases the history must say that nobody was told of it.
        // If it has been on no quorum, another copy may still spread, and be read.
        let is_passed_by_two = copies.0.iter().filter(has_passed_it_over).count() >= 2;
        let history = &self.world.history;
        copies.highest_on_two(self.at).is_some_and(passes_it_over)
            || (!history.has_named(self.key, self.entry)
                && (copies.highest_seen_on_two(self.at).is_some_and(passes_it_over)
                    || (is_passed_by_two
                        && self.still_awaits_a_member(map, &copies, |_, _| false))))
            || (is_passed_by_two
                && !history.had_named(self.key, self.entry, self.at)
                && self.never_reached_two_members(&copies))
            || self.had_lapsed_when_passed_over(&copies, passes_it_over)
            || self.was_displaced(&copies, passes_it_over)
    }

    /// Whether it is a conditional write that somebody was told of, and a roll call has left two members with
    /// a put that it has passed over. That sorts higher, but has not replaced it.
    pub(super) fn yields_to_a_failed_put(&self, map: &Map) -> bool {
        let (own, history) = (self.entry.version, &self.world.history);
        let is_due = own.step > 0
            && self.was_intact
            && map.active_level() >= Level::FOURTH
            && key::partition(map, self.key).is_some_and(|id| map.awaits_roll_call(id))
            && history.had_named(self.key, self.entry, self.at);
        let floor =
            key::partition(map, self.key).and_then(|id| map.partition(id)).map(|it| it.floor);
        let has_failed = |stat @ Stat { version: it, .. }| {
            (own < it && it.step == 0 && it.born < own.born && !own.is_disputed())
                && it.born_in() >= floor.unwrap_or_default().max(map.level_raised_at()).0
                && !history.had_named(self.key, stat, self.at)
        };
        is_due && {
            let (copies, members) =
                (Copies::of(self.world, self.key), self.world.members_for(map, self.key));
            let of_members = copies
                .0
                .iter()
                .filter(|it| members.iter().any(|&disk| self.world.drive(disk) == it.drive));
            of_members.filter(|it| it.at(self.at).entry.is_some_and(has_failed)).count() >= 2
        }
    }

    /// Whether it reached a second drive only after two had a write that `passes` it over, nobody has been
    /// told of it, and a drive still has such a write to give in its place. Only a plain write is
    /// displaced, and only at the fourth level while the members have no quorum.
    fn was_displaced(&self, copies: &Copies, passes: impl Fn(Version) -> bool) -> bool {
        let has_it = |state: &State| state.entry.is_some_and(|it| passes(it.version));
        let gathers = |map: &Map| {
            let members = key::partition(map, self.key).and_then(|id| map.members(id));
            map.active_level() >= Level::FOURTH
                && members.is_some_and(|it| !it.is_quorum(|it| it.votes))
        };
        let has_gathered_since = |spread| {
            let revisions = self.world.registry.revisions();
            let mut later = revisions.iter().filter(|it| (spread..=self.at).contains(&it.at));
            gathers(&self.world.registry.map_at(spread)) || later.any(|it| gathers(&it.map))
        };
        self.entry.version.step == 0
            && copies.second_flush(self.entry.version).is_some_and(|spread| {
                copies.0.iter().filter(|it| it.until(spread).iter().any(has_it)).count() >= 2
                    && has_gathered_since(spread)
            })
            && copies.0.iter().any(|it| has_it(&it.at(self.at)))
            && !self.world.history.had_named(self.key, self.entry, self.at)
    }

    /// Whether it failed likewise and was told to nobody, and a member has what a claim of a later epoch
    /// has written to another version of its name. Only a plain put of a new version is sure to be none.
    /// Instead of failing, it may have lapsed under a limit before any member had such a claim.
    pub(super) fn was_passed_over_by_name(&self, map: &Map) -> bool {
        let (own, null) = (self.entry.version, key::null_of(self.key));
        let is_later_claim = |(other, stat): (&Key, &Stat)| {
            let is_plain = matches!(key::version_id(other), VersionId::Own(it) if it.step == 0);
            other != self.key
                && key::null_of(other) == null
                && stat.version.born_in() > own.born_in()
                && !(is_plain && stat.version.step == 0)
        };
        let asked = || trace::last_pass(self.disk, self.at).unwrap_or(self.at);
        let a_member_has_one = |since, until| {
            self.world.members_for(map, self.key).into_iter().any(|member| {
                let states = self.world.drive(member).between(since, until);
                states.iter().rev().any(|it| it.in_use().entries.iter().any(is_later_claim))
            })
        };
        let had_lapsed_before = |began| {
            let write = Write { version: own, began, told: began };
            let limits = Limits::of(self.world, self.key);
            limits.lapse(write).is_some_and(|(at, _)| {
                at <= self.at && !a_member_has_one(began, at) && !self.binds_again(&limits, at)
            })
        };
        let has_failed = |copies: &Copies| {
            (!self.world.history.had_named(self.key, self.entry, self.at) || self.was_sent_anew())
                && (copies.highest_seen_on_two(self.at) < Some(own)
                    || self.never_reached_two_members(copies)
                    || self.still_awaits_a_member(map, copies, |_, _| false))
        };
        self.world.layout.has_versions && a_member_has_one(asked(), self.at) && {
            let copies = Copies::of(self.world, self.key);
            has_failed(&copies) || copies.first_flush(own).is_some_and(had_lapsed_before)
        }
    }

    /// Whether an answer has named it since it `lapsed`, while every quorum had it, and no limit has applied
    /// to it after that.
    fn binds_again(&self, limits: &Limits, lapsed: Duration) -> bool {
        self.world.history.writes_told(self.key, limits).into_iter().any(|write| {
            write.version == self.entry.version
                && (lapsed..self.at).contains(&write.told)
                && limits.is_back(write)
                && limits.since(lapsed).lapse(write).is_none_or(|it| it.0 > self.at)
        })
    }

    /// Whether its put was still under way, and got it onto two further drives before anybody was told.
    fn was_sent_anew(&self) -> bool {
        let own = self.entry.version;
        let told = self.world.history.first_named(self.key, own);
        let got_it_between = |drive: &&Timeline| {
            let mut states = drive.until(told.unwrap_or_default()).iter();
            let first = states.find(|it| it.entry.is_some_and(|it| it.version.is_same_write(own)));
            first.is_some_and(|it| it.since > self.at)
        };
        Copies::of(self.world, self.key).0.iter().filter(got_it_between).count() >= 2
    }

    /// Whether it is a completion that reached one drive and was told to nobody, and two drives have its
    /// own veto. One must be a member's, and in a doubt no veto is obeyed.
    pub(super) fn was_vetoed(&self, maps: &[(Duration, Arc<Map>)]) -> bool {
        let (own, vetoes) = (self.entry.version, Veto::possible(self.key, self.entry));
        let has_veto = |drive: &Drive| {
            let store = drive.between(self.at, self.at)[0].in_use();
            let mut entries = vetoes.iter().filter_map(|it| store.stat(&it.key));
            entries.any(|it| it.object.is_none() && Birth::new(it.version.epoch) >= own.born)
        };
        let is_obeyed = |(_, map): &(_, Arc<Map>)| {
            let partition = key::partition(map, self.key).and_then(|id| map.partition(id));
            let mut members = self.world.members_for(map, self.key).into_iter();
            partition.is_some_and(|it| it.doubt.is_none())
                && members.any(|it| has_veto(&self.world.drive(it)))
        };
        self.entry.object.is_some_and(|it| it.attributes.parts > 0)
            && !self.world.history.has_named(self.key, self.entry)
            && Copies::of(self.world, self.key).highest_seen_on_two(self.at) < Some(own)
            && self.world.drives().filter(|(_, drive)| has_veto(drive)).count() >= 2
            && self.known_when_deciding(maps).last().is_some_and(is_obeyed)
    }

    /// Whether a limit had cost it before two drives flushed a conditional write on the value beneath
    /// it. It could come back only by undoing that write.
    fn had_lapsed_when_passed_over(
        &self,
        copies: &Copies,
        passes: impl Fn(Version) -> bool,
    ) -> bool {
        let version = self.entry.version;
        let flushed = |drive: &Timeline| {
            let mut states = drive.until(self.at).iter();
            Some(states.find(|it| it.entry.is_some_and(|it| passes(it.version)))?.since)
        };
        let mut flushes: Vec<_> = copies.0.iter().filter_map(flushed).collect();
        flushes.sort_unstable();
        let began = copies.first_flush(version).unwrap_or_default();
        flushes.get(1).is_some_and(|&second| {
            let lapse =
                Limits::of(self.world, self.key).lapse(Write { version, began, told: began });
            lapse.is_some_and(|it| it.0 <= second)
        })
    }
}
