//! The only reasons for which a key may still give errors once the faults have been lifted.
//!
//! The simulated operator gives up an object or a bucket, or accepts a survivor, only for these. Any
//! other error stays, and the run fails as stuck.

use std::collections::BTreeSet;
use std::rc::Rc;

use cairn_cluster::key::{self, Kind};
use cairn_cluster::{ObjectInfo, Operation, VersionId};
use cairn_map::{Bucket, Change, Disk, DiskId, Epoch, Map, Partition, PartitionId};
use cairn_store::{Birth, Key, Stat, Version};

use super::copies::{Copies, State, Timeline};
use super::{Excuse, Order};
use crate::cluster::machinery::{Autopsy, Drive, Revision, executor};
use crate::cluster::{Machine, World, ms};

/// Whether the newest version that a member has of `key` is intact on no drive within reach, and cannot
/// be put together from the disks that the map has it on.
///
/// A write that failed on its way to a second drive must not cost the value before it, so there
/// that is not enough: the other members must have been in no state to say that they never had it, or
/// that value must be beyond repair too.
pub fn is_beyond_repair(world: &World, key: &Key) -> bool {
    let map = world.map();
    let acknowledged = world.history.newest_acknowledged().get(key).map(|write| write.version);
    // Nodes that run on wrecked drives still know of a write that no autopsy finds.
    let is_wreck = |disk: &Disk| {
        let drive = world.drive(disk);
        drive.is_harmed() && drive.contents().autopsy().opened.is_err()
    };
    let are_wrecks = world.disks_for(&map, key).into_iter().all(is_wreck);
    let newest = versions_on_disks(world, key).pop_last().or(acknowledged.filter(|_| are_wrecks));
    newest.is_some_and(|it| is_version_beyond_repair(world, key, it))
}

fn versions_on_disks(world: &World, key: &Key) -> BTreeSet<Version> {
    let version = |disk| Some(world.drive(disk).contents().autopsy().stat(key)?.version);
    world.disks_for(&world.map(), key).into_iter().filter_map(version).collect()
}

fn is_version_beyond_repair(world: &World, key: &Key, newest: Version) -> bool {
    let (map, now) = (world.map(), executor::now());
    let acknowledged = world.history.newest_acknowledged().get(key).map(|write| write.version);
    let holds = |drive: &Drive| drive.contents().autopsy().holds(key, newest);
    // A running store goes by the index in its memory, and cannot find what another medium has.
    let mut alive = world.drives().filter(|(machine, _)| !machine.is_dead());
    if alive.any(|(machine, drive)| holds(&drive) && !world.is_swapped(&machine, &drive)) {
        return false;
    }
    let id = key::partition(&map, key);
    let has_it =
        |it: &&Disk| id.is_some_and(|id| it.partitions.contains(id) || it.leftover.contains(id));
    let is_at_hand = |it: &&Disk| {
        let machine = world.machine_of(it);
        !it.is_lost() && !machine.is_dead() && !world.is_swapped(&machine, &world.drive(it))
    };
    let disks = map.disks().filter(has_it).filter(is_at_hand);
    let stores = Vec::from_iter(disks.map(|it| world.drive(it).contents().autopsy()));
    let entry = stores.iter().filter_map(|it| it.stat(key)).find(|it| it.version == newest);
    if entry.is_some_and(|it| Autopsy::make_whole(&stores, key, it)) {
        return false;
    }

    // When each drive took it. A mere note that its bytes are lost does not count.
    let arrival = |timeline: &Timeline| {
        let first = timeline.until(now).iter().find(|state| state.shows(newest))?;
        first.entry.is_some_and(|entry| !entry.is_damaged()).then_some(first.since)
    };
    let copies = Copies::of(world, key);
    let arrivals: Vec<_> = copies.0.iter().filter_map(arrival).collect();
    // Only a fault may have spoiled a copy, and never a node.
    let is_well = |it: &&Timeline| !it.drive.is_harmed() && !it.machine.is_dead();
    let has_spoiled_it = |it: &Timeline| {
        let mut unbroken = it.until(now).iter().rev().take_while(|state| state.shows(newest));
        unbroken.any(|state| state.entry.is_some_and(|entry| !entry.is_damaged()))
    };
    if copies.0.iter().filter(is_well).any(has_spoiled_it) {
        return false;
    }
    let has_no_witness = |map: &Map| {
        let Some(partition) = cairn_cluster::key::partition(map, key) else { return false };
        let is_marked = |disk: &&&Disk| disk.is_gone() || !disk.is_unmarked(partition);
        world.disks_for(map, key).iter().filter(is_marked).count() > 1
    };
    let is_excused = match arrivals[..] {
        [] => copies.0.iter().any(|it| it.drive.is_harmed()),
        [only] if acknowledged != Some(newest) => {
            world.registry.maps_since(only).iter().any(|map| has_no_witness(map))
                || copies.with_twins(key).0.iter().filter_map(arrival).count() > 1
                || (versions_on_disks(world, key).range(..newest).next_back())
                    .is_some_and(|&before| is_version_beyond_repair(world, key, before))
        }
        _ => true,
    };
    is_excused.then(|| Excuse::NoIntactCopy.invoke()).is_some()
}

/// Whether `key` has a failed write that has rotted on one of two members. It takes three to make it void.
pub fn awaits_a_third(world: &World, key: &Key) -> bool {
    let map = world.map();
    let members = world.disks_for(&map, key).into_iter().filter(|it| !it.is_lost());
    let mut stats =
        Vec::from_iter(members.map(|it| world.drive(it).contents().autopsy().stat(key)));
    stats.sort_by_key(|it| it.map(|it| it.version));
    let [older, Some(newer)] = stats[..] else { return false };
    let acknowledged = world.history.newest_acknowledged().get(key).map(|write| write.version);
    newer.is_damaged() && older.map(|it| it.version).max(acknowledged) < Some(newer.version)
}

/// Whether `bucket` is in doubt, and some history of the map had truly removed it.
pub fn is_rightly_doubted(world: &World, bucket: &Bucket) -> bool {
    bucket.in_doubt
        && world.registry.revisions().iter().any(|it| it.map.removed_buckets().contains(&bucket.id))
}

/// How many of the drives that have ever had a seat for `key` are harmed, or in a dead machine.
pub fn harmed_drives_of(world: &World, key: &Key) -> usize {
    let revisions = world.registry.revisions();
    let seated = revisions.iter().flat_map(|it| world.disks_for(&it.map, key));
    let own = Vec::from_iter(seated.map(|disk| world.drive(disk)));
    let harmed = world.drives().filter(|(machine, drive)| machine.is_dead() || drive.is_harmed());
    harmed.filter(|(_, drive)| own.contains(drive)).count()
}

/// Whether two members list a value as set aside for `key`, one has it intact, and none has a later
/// entry. Every quorum then finds it.
pub fn has_value_set_aside(world: &World, key: &Key) -> bool {
    let (map, salvage) = (world.map(), key::as_kind(key, Kind::Salvage));
    let members = world.members_for(&map, key).into_iter();
    let stores = Vec::from_iter(members.map(|it| world.drive(it).contents().in_use()));
    let newest = stores.iter().filter_map(|it| it.stat(&salvage)).max_by_key(|it| it.version);
    let Some(newest) = newest else { return false };
    let listing = Vec::from_iter(stores.iter().filter(|it| it.shows(&salvage, newest.version)));
    let is_good = |store: &Autopsy| {
        store.holds(&salvage, newest.version)
            && store.stat(&salvage).is_some_and(|it| !it.is_damaged())
    };
    let is_a_value = ObjectInfo::of(&newest).is_some_and(|it| !it.is_marker());
    is_a_value && listing.len() > 1 && listing.iter().any(|it| is_good(it))
}

/// Whether a node wrote the record of a loss over a good copy of the last acknowledged value of `key`,
/// and no drive has ever set that aside.
pub fn was_buried(world: &World, key: &Key) -> bool {
    let Some(last) = world.history.newest_acknowledged().remove(key) else { return false };
    let is_good = |it: Stat| it.version == last.version && it.object.is_some() && !it.is_damaged();
    let buries_it = |[before, after]: &[State; 2]| {
        before.holds(last.version)
            && before.entry.is_some_and(is_good)
            && after.entry.is_some_and(|it| it.is_lost() && !it.version.is_same_write(last.version))
            && after.shows(last.version)
            && !after.by_fault
            && before.disk.is_some_and(|(disk, count)| after.disk == Some((disk, count + 1)))
    };
    let (now, salvage) = (executor::now(), key::as_kind(key, Kind::Salvage));
    let is_set_aside = |it: &Timeline| it.had_flushed(last.version, now);
    Copies::of(world, key).0.iter().any(|it| it.until(now).array_windows().any(buries_it))
        && !Copies::of(world, &salvage).with_twins(&salvage).0.iter().any(is_set_aside)
}

/// Whether the registry was rebuilt from a copy that lacked a floor which had been ratified.
fn has_lost_a_floor(world: &World) -> bool {
    let (mut risen, mut ratified) = (BTreeSet::new(), Epoch(0));
    world.registry.revisions().iter().any(|Revision { map, .. }| {
        let is_lost = map.epoch() == map.rebuilt_at() && map.floor_rose_at() < ratified;
        risen.insert(map.floor_rose_at());
        ratified = risen.range(..=map.ratified()).fold(ratified, |last, &it| last.max(it));
        is_lost
    })
}

/// Whether the doubt that `partition` is in now is the very one that was cast for such a floor.
fn is_doubted_for_a_floor(world: &World, partition: PartitionId) -> bool {
    let doubt = world.map().partition(partition).and_then(|it| it.doubt);
    // If there were no partitions at the time, it is cast when they are placed.
    let casts_it = |it: &Change| matches!(it, Change::RecallFloor { .. } | Change::Place { .. });
    let revisions = world.registry.revisions();
    revisions.iter().any(|it| Some(it.map.epoch()) == doubt && it.changes.iter().any(casts_it))
        && has_lost_a_floor(world)
}

/// Whether two histories can have written to one partition. The vows forbid that, unless a node has
/// forgotten its own, or an operator has given up the disks that had made them.
///
/// `drive` may be unable to show that they have not, if it has lost part of its index.
/// So may one that has missed the rebuild before, which is a known issue.
pub fn may_have_diverged(world: &World, drive: &Drive) -> bool {
    let is_restored =
        |it: &Rc<Machine>| !it.folder().replacements(ms(0), executor::now()).is_empty();
    let gives_up = |it: &Order| matches!(it.operation, Operation::DeclareLost(_));
    let is_excused = (world.registry.has_forked() || world.registry.restorations() > 1)
        && (world.machines().iter().any(is_restored) || world.orders().iter().any(gives_up));
    let has_lost_a_leaf = || {
        let past = drive.past();
        let mut since_spoilt = past.iter().skip_while(|it| !it.is_spoilt());
        since_spoilt.any(|it| it.outline().has_lost_a_leaf())
    };
    let is_excused = is_excused || has_lost_a_leaf() || has_missed_a_rebuild(world, drive);
    is_excused.then(|| Excuse::Diverged.invoke()).is_some()
}

fn has_held(world: &World, drive: &Drive, disk: DiskId) -> bool {
    drive.past().iter().rev().any(|it| world.disk_in(&it.autopsy()) == Some(disk))
}

/// Whether `drive` had no write from after either of the last two rebuilds when its disk diverged.
/// Nor may it have opened since them, unless it has been harmed.
fn has_missed_a_rebuild(world: &World, drive: &Drive) -> bool {
    let revisions = world.registry.revisions();
    revisions.iter().any(|Revision { at, map, changes }| {
        changes.iter().any(|change| {
            let Change::NoteDiverged { disk: (disk, _), .. } = change else { return false };
            let store = drive.between(*at, *at)[0].autopsy();
            let objects = store.entries.iter().filter(|it| key::Parsed::of(it.0).is_some());
            let Some(last) = objects.map(|it| Epoch(it.1.version.born_in())).max() else {
                return false;
            };
            let opened_at =
                map.disk(*disk).filter(|_| !drive.was_harmed_by(*at)).map(|it| it.opened_at);
            let last = last.max(opened_at.unwrap_or(last));
            world.disk_in(&store) == Some(*disk)
                && map.rebuilds().filter(|&it| last < it).count() > 1
        })
    })
}

/// Whether a diverged disk has put `partition` in doubt, and that has not been accepted since.
fn is_doubted_for_a_diverged_disk(world: &World, partition: PartitionId) -> bool {
    let revisions = world.registry.revisions();
    let changes = revisions.iter().flat_map(|it| it.changes.iter()).rev();
    let mut changes = changes.take_while(|it| **it != Change::AcceptSurvivor { partition });
    let has_cause = |disk| {
        world.drives().any(|(_, it)| has_held(world, &it, disk) && may_have_diverged(world, &it))
    };
    changes.any(|it| {
        matches!(it, Change::NoteDiverged { disk, partition_count, partitions }
            if partitions.contains(PartitionId(partition.0 % partition_count)) && has_cause(disk.0))
    })
}

/// Whether a member has `key` as disputed, and that write really lay below a floor before a rebuild,
/// or below one that has fallen. It must not be the last that was acknowledged, unless that floor rose in another history.
/// Or else an operator may have given it up, and it hides no value that was acknowledged since.
pub fn is_rightly_disputed(world: &World, key: &Key) -> bool {
    let map = world.map();
    let version = |disk| Some(world.drive(disk).contents().autopsy().stat(key)?.version);
    let newest = world.disks_for(&map, key).into_iter().filter_map(version).max();
    let Some(disputed) = newest.filter(|it| it.is_disputed()) else { return false };
    let acknowledged = world.history.newest_acknowledged().remove(key);
    let live = acknowledged.filter(|it| it.version.is_same_write(disputed));
    let is_cause = |Revision { at, map: old, .. }: &Revision| {
        let partition = key::partition(old, key).and_then(|id| old.partition(id));
        let Some(it) = partition.filter(|it| disputed.epoch < it.floor.0) else { return false };
        old.epoch() < map.rebuilt_at()
            && live.as_ref().is_none_or(|write| {
                world.registry.has_forked()
                    && it.floor_rose_at == old.epoch()
                    && world.registry.was_lost(write.began.min(*at), write.told.max(*at))
            })
    };
    let excuse = if live.is_some() { Excuse::DisputedAcrossHistories } else { Excuse::Disputed };
    let has_cause = world.registry.revisions().iter().any(is_cause)
        || (live.is_none() && has_floor_fallen_from_above(world, key, disputed));
    let has_failed = live.is_none() && acknowledged.is_none_or(|it| it.version < disputed);
    let seems_failed =
        || has_failed || live.is_some_and(|it| has_a_drive_lost(world, key, it.version));
    let excuse = match has_cause {
        true => Some(excuse),
        false if was_passed_over_unprovably(world, key, disputed, seems_failed()) => {
            Some(Excuse::DisputedFailedPut)
        }
        false => (may_have_been_given_up(world, key, disputed)
            && acknowledged.is_none_or(|it| may_be_gone(world, key, it.version)))
        .then_some(Excuse::DisputedAfterAcceptance),
    };
    excuse.map(Excuse::invoke).is_some()
}

/// Whether a drive has flushed `version` of `key`, and a fault has then taken it.
fn has_a_drive_lost(world: &World, key: &Key, version: Version) -> bool {
    Copies::of(world, key).with_twins(key).0.iter().any(|it| {
        let mut since = it.until(executor::now()).iter().skip_while(|it| !it.shows(version));
        let is_member = |state: &State| {
            state.disk.is_none_or(|(disk, _)| world.was_member(disk, key, state.since))
        };
        since.find(|it| !it.shows(version)).is_some_and(|state| {
            state.by_fault || (it.drive.was_harmed_by(state.since) && is_member(state))
        })
    })
}

/// Whether a claim on another version of its name came after `version` of `register`, and at some time
/// after that claim its partition was in doubt, or fewer than two members had a vote, none of them known
/// to have every write. Unless it `seems_failed` anyway, at most one member must have had it then.
fn was_passed_over_unprovably(
    world: &World,
    register: &Key,
    version: Version,
    seems_failed: bool,
) -> bool {
    let lacks_voters = |map: &Map| {
        let Some(id) = key::partition(map, register) else { return false };
        map.members(id).is_some_and(|members| {
            let voters = members.disks.iter().filter(|it| it.votes);
            let voters = Vec::from_iter(voters.map(|it| it.disk));
            !members.is_quorum(|it| it.votes) && !map.have_every_write(id, &voters)
        })
    };
    let is_in_doubt =
        |map: &Map| key::partition(map, register).and_then(|id| map.partition(id)?.doubt).is_some();
    let copies = Copies::of(world, register);
    let is_lone = |Revision { at, map, .. }: &Revision| {
        let members = world.members_for(map, register).into_iter().filter(|it| !it.is_gone());
        let members = Vec::from_iter(members.map(|it| it.id));
        let has_it = |it: &State| {
            it.entry.is_some_and(|it| it.version.is_same_write(version))
                && it.disk.is_some_and(|it| members.contains(&it.0))
        };
        copies.0.iter().map(|it| it.at(*at)).filter(has_it).count() < 2
    };
    let revisions = world.registry.revisions();
    let unsure = revisions.iter().filter(|it| lacks_voters(&it.map) || is_in_doubt(&it.map));
    // In a doubt there may be voters, and so claims in that very epoch.
    let end = |it: &Revision| it.map.epoch().0 + u64::from(is_in_doubt(&it.map));
    let last = unsure.filter(|it| seems_failed || is_lone(it)).map(end).max();
    let is_version = |key: &Key| {
        key::Parsed::of(key).is_some_and(|it| matches!(it.kind, Kind::Object | Kind::Version))
    };
    let has_versions = revisions.iter().any(|it| {
        let bucket = key::bucket_of(register).and_then(|id| it.map.bucket(id));
        bucket.is_some_and(|it| it.settings.versioning.has_versions())
    });
    let is_claim = |(other, Stat { version: theirs, .. }): (&Key, &Stat)| {
        // A put that was sent again sorts lower, and may have replaced what such a claim wrote.
        let is_resent = theirs.step == 0 && *theirs < version && !theirs.is_same_write(version);
        is_version(other)
            && (other != register || (is_resent && has_versions))
            && key::null_of(other) == key::null_of(register)
            && !matches!(key::version_id(other), VersionId::Own(it) if it.step == 0 && theirs.step == 0)
            && version.born_in() < theirs.born_in()
            && Some(theirs.born_in()) < last
    };
    let has_had_one =
        |it: Drive| it.past().iter().any(|it| it.autopsy().entries.iter().any(is_claim));
    is_version(register) && world.machines().iter().flat_map(|it| it.drives()).any(has_had_one)
}

/// Whether a floor had passed `version`, and then fell for want of a member that had settled it.
fn has_floor_fallen_from_above(world: &World, key: &Key, version: Version) -> bool {
    let floor = |map: &Map| Some(map.partition(key::partition(map, key)?)?.floor.0);
    world.registry.revisions().array_windows().any(|[before, after]| {
        floor(&before.map) > Some(version.epoch) && floor(&after.map) == Some(0)
    })
}

/// Whether the acknowledged `version` is a delete, or may have been deleted or given up.
fn may_be_gone(world: &World, key: &Key, version: Version) -> bool {
    let deletes_it =
        |it: Stat| it.object.is_none() && it.version >= Version { born: Birth::MIN, ..version };
    // A conditional write has the epoch of what it replaced.
    may_have_been_given_up(world, key, Version { epoch: version.born_in(), ..version })
        || Copies::of(world, key).entries(executor::now()).any(deletes_it)
}

/// Whether `version` is from before a doubt of its partition that an operator has accepted, and a floor
/// has risen there since.
pub fn may_have_been_given_up(world: &World, key: &Key, version: Version) -> bool {
    let mut accepted_at = None;
    world.registry.revisions().array_windows().any(|[before, after]| {
        let Some(id) = key::partition(&before.map, key) else { return false };
        let Some(Partition { doubt, floor_rose_at, .. }) = before.map.partition(id) else {
            return false;
        };
        if doubt > Some(Epoch(version.epoch))
            && after.changes.contains(&Change::AcceptSurvivor { partition: id })
        {
            accepted_at.get_or_insert(after.map.epoch());
        }
        let now = after.map.partition(id).map_or(floor_rose_at, |it| it.floor_rose_at);
        accepted_at.is_some_and(|at| at < now)
    })
}

/// Whether a member was said to have left `partition`, though no map before had it leave.
fn is_leaving_made_up(world: &World, partition: PartitionId) -> bool {
    let revisions = world.registry.revisions();
    revisions.iter().enumerate().any(|(at, Revision { map, changes, .. })| {
        let count = map.partition_count().max(1);
        let id = PartitionId(partition.0 % count);
        let has_left = |disk, old: &Map| {
            let both = count.min(old.partition_count());
            let is_it = |it: PartitionId| it.0 % both == id.0 % both;
            old.disk(disk).is_some_and(|it| it.leftover.iter().any(is_it))
        };
        changes.iter().any(|change| {
            matches!(change, Change::RecallLeaving { disk, partitions } if partitions.contains(&id)
                && !revisions[..at].iter().any(|it| has_left(*disk, &it.map)))
        })
    })
}

/// Whether, since `partition` was last sound, two of its members had truly lost their writes, and
/// the third had too, was on record as behind, or had gone down with the registry. A crash or a
/// timeout is none of those. The only other causes are a floor that a rebuild has lost, and a disk
/// that has diverged.
pub fn may_be_in_doubt(world: &World, partition: PartitionId) -> bool {
    if is_doubted_for_a_floor(world, partition) || is_doubted_for_a_diverged_disk(world, partition)
    {
        return true;
    } else if is_leaving_made_up(world, partition) {
        return false;
    }
    let is_declared = |disk: &Disk| {
        let names_it =
            |it: &Operation| matches!(it, Operation::DeclareLost(all) if all.contains(&disk.id));
        world.orders().iter().any(|order| names_it(&order.operation))
    };
    let has_lost_writes = |disk: &Disk, id| match disk.is_lost() {
        true => world.drive(disk).is_harmed() || is_declared(disk),
        false => world.drive(disk).is_harmed() && disk.rolled_back.contains(id),
    };
    let revisions = world.registry.revisions();
    let maps = revisions.iter().rev().map(|revision| &*revision.map);
    let states = maps.filter_map(|map| {
        // A split gives each half the past of the whole.
        let id = PartitionId(partition.0.checked_rem(map.partition_count())?);
        Some((map, id, map.partition(id)?))
    });
    let is_sound = |(map, id, it): &(&Map, PartitionId, Partition)| {
        let is_well = |disk: &Disk| !disk.is_lost() && disk.is_unmarked(*id);
        it.doubt.is_none() && it.seats.iter().all(|&seat| is_well(map.seated(seat)))
    };
    // A restored registry may have had a sound history of its own meanwhile.
    let is_conclusive = |state: &_| is_sound(state) && !world.registry.has_forked();
    let is_unvouched = |disk: &Disk, id| {
        disk.unvouched.contains(id)
            && world.registry.has_restarted()
            && world.machine_of(disk).starts().len() > 1
    };
    let excuse = states.take_while(|state| !is_conclusive(state)).find_map(|(map, id, it)| {
        let seats = it.seats.iter().map(|&seat| map.seated(seat)).zip(it.newcomers);
        let mut survivors = seats.filter(|&(disk, is_new)| !is_new && !has_lost_writes(disk, id));
        match (survivors.next(), survivors.next()) {
            (None, _) => Some(Excuse::SurvivorBehind),
            (Some((disk, _)), None) if disk.behind.contains(id) => Some(Excuse::SurvivorBehind),
            (Some((disk, _)), None) if is_unvouched(disk, id) => Some(Excuse::SurvivorUnvouched),
            _ => None,
        }
    });
    excuse.map(Excuse::invoke).is_some()
}
