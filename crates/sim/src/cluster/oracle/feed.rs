//! Invariant: the change feed reports only writes that have taken effect, and all of those.
//!
//! The first half always holds. The second rests on the floors and on the spool, which is no safer than
//! any object. So once a run [may have lost either](may_need_a_resync), it asks only that a resync makes
//! the sink know of every value that is left.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cairn_cluster::feed::{Record, Sent, decode_batch, is_spool};
use cairn_cluster::key::{self, Kind, Parsed};
use cairn_cluster::{ObjectInfo, Operation};
use cairn_map::{Disk, DiskId, Epoch, FeedRule, Map, WriteKind};
use cairn_store::{Key, Stat, Version};

use super::copies::Copies;
use super::limits::Write;
use crate::cluster::machinery::{Arrival, Drive, executor, trace};
use crate::cluster::{Value, World, mirror_rule, ms};

/// What the feed has promised, and what it has delivered.
#[derive(Default)]
pub struct Feed {
    /// Each rule, and when it was acknowledged.
    promises: RefCell<Vec<(Duration, FeedRule)>>,
    /// By target and register.
    told: RefCell<BTreeMap<(String, Key), Vec<Record>>>,
    reviewed: Cell<usize>,
    /// The writes that have been seen in the spool, with their targets.
    spooled: RefCell<BTreeSet<(String, Key, Version)>>,
}

impl Feed {
    /// These rules are acknowledged now.
    pub fn promise(&self, rules: &[FeedRule]) {
        self.promises.borrow_mut().extend(rules.iter().map(|it| (executor::now(), it.clone())));
    }

    /// The rules that were acknowledged by `time`, and are about `key`.
    fn promised(&self, world: &World, key: &Key, time: Duration) -> Vec<FeedRule> {
        let Some(key) = object_in(world, key) else { return Vec::new() };
        let promises = self.promises.borrow();
        let due = promises.iter().filter(|(at, rule)| *at < time && rule.covers(key.name));
        due.map(|it| it.1.clone()).collect()
    }

    fn has_told(&self, rule: &FeedRule, key: &Key, what: impl Fn(&Record) -> bool) -> bool {
        let told = self.told.borrow();
        told.get(&(rule.target.clone(), key.clone())).is_some_and(|it| it.iter().any(what))
    }

    /// Checks what the sink has taken since the last time.
    pub fn review(&self, world: &World) {
        for arrival in world.sink.arrivals_after(self.reviewed.get()) {
            self.reviewed.set(self.reviewed.get() + 1);
            let key = register(world, &arrival.record);
            let mut told = self.told.borrow_mut();
            let earlier = told.entry((arrival.target.clone(), key.clone())).or_default();
            match earlier.iter().any(|it| it.version == arrival.record.version) {
                true => trace::count("events that came again"),
                false => check_truth(world, &key, &arrival),
            }
            earlier.push(arrival.record);
        }
    }
}

fn object_in<'a>(world: &World, key: &'a Key) -> Option<Parsed<'a>> {
    Parsed::of(key).filter(|it| {
        it.bucket == world.bucket.id && matches!(it.kind, Kind::Object | Kind::Version)
    })
}

fn register(world: &World, record: &Record) -> Key {
    key::register(&world.store_key(&record.name), record.version_id)
}

/// Whether `key` is of a bucket that some history has had for its spool.
pub fn is_in_spool(world: &World, key: &Key) -> bool {
    let bucket = key::bucket_of(key).filter(|&it| world.layout.has_feed && it != world.bucket.id);
    let has_it = |id| world.registry.last_map_where(|map| map.bucket(id).is_some());
    bucket.is_some_and(|id| {
        has_it(id).is_some_and(|it| it.bucket(id).is_some_and(|it| is_spool(&it.name)))
    })
}

fn check_truth(world: &World, key: &Key, Arrival { at, record, .. }: &Arrival) {
    trace::count("events checked");
    let was_put = |it: ObjectInfo| {
        Value::of(&it).etag() == it.attributes.etag && world.history.start_of_put(&it).is_some()
    };
    if !record.info().filter(|it| !it.is_marker()).is_none_or(was_put) {
        return executor::fail(format!("the feed has reported {record:?}, which nobody put"));
    }
    let version = Some(record.version);
    let has_it =
        |it: &Drive| it.between(*at, *at)[0].autopsy().stat(key).map(|it| it.version) >= version;
    let members = world
        .disks_for(&world.map(), key)
        .into_iter()
        .map(|it| world.drive(it))
        .collect::<Vec<_>>();
    if members.into_iter().filter(has_it).nth(1).is_none()
        && Copies::of(world, key).with_twins(key).highest_on_two(*at) < version
    {
        executor::fail(format!("the feed has reported {record:?} before two flushed it"));
    }
}

/// Whether the run has had a fault that may cost the feed a floor, a write or a batch: a registry that
/// went back, a doubt, or the loss of or harm to two drives.
pub fn may_need_a_resync(world: &World) -> bool {
    let orders = world.orders();
    let declared = Vec::from_iter(orders.iter().flat_map(|it| match &it.operation {
        Operation::DeclareLost(disks) => &disks[..],
        _ => &[],
    }));
    let drive_of = |&&id: &&DiskId| {
        let map = world.registry.last_map_where(|it| it.disk(id).is_some_and(Disk::is_lost))?;
        Some(world.drive(map.seated(id)))
    };
    let declared = Vec::from_iter(declared.iter().filter_map(drive_of));
    let struck = world.drives().filter(|(machine, drive)| {
        machine.is_dead() || drive.is_harmed() || declared.contains(drive)
    });
    world.registry.restorations() > 0
        || world.registry.was_lost(Duration::ZERO, executor::now())
        || struck.count() > 1
        || world.registry.last_map_where(|it| it.doubted().next().is_some()).is_some()
}

fn harmed_drives(world: &World) -> usize {
    world.drives().filter(|(machine, drive)| machine.is_dead() || drive.is_harmed()).count()
}

/// The acknowledged writes that the sink lacks, each with a rule that wants it.
fn untold(world: &World) -> Vec<(Key, Write, FeedRule)> {
    let (feed, mut untold) = (&world.feed, Vec::new());
    for (key, write) in world.history.newest_acknowledged() {
        // The history does not say which steps changed only tags.
        let is_wanted =
            |it: &FeedRule| write.version.step == 0 || it.kinds.contains(&WriteKind::Amendment);
        let mut rules = feed.promised(world, &key, write.began);
        rules.retain(|it| {
            is_wanted(it) && !feed.has_told(it, &key, |it| covers(it.version, write.version))
        });
        untold.extend(rules.into_iter().map(|rule| (key.clone(), write, rule)));
    }
    untold
}

fn covers(told: Version, written: Version) -> bool {
    told >= written || told.is_same_write(written)
}

/// A write that the sink must come to have, and lacks.
pub fn missed_event(world: &World) -> Option<String> {
    let (map, feed) = (world.map(), &world.feed);
    feed.review(world);
    map.fed_bucket(world.bucket.id)?;
    let is_strict = !may_need_a_resync(world);
    let missed = |key: &Key, version, rule: &FeedRule| {
        format!("the feed has missed {version:?} of {key:?}, for {}", rule.target)
    };
    if let Some((key, write, rule)) = untold(world).first().filter(|_| is_strict) {
        return Some(missed(key, write.version, rule));
    }
    // These include failed writes that have taken effect, and expiries.
    for (key, stat) in entries_in_effect(world, &map) {
        let (name, born) = (object_in(world, &key)?.name, Epoch(stat.version.born_in()));
        let info = ObjectInfo::of(&stat);
        // The rules of a later step want more of a target that has kept its start.
        let began = info.and_then(|it| world.history.start_of_put(&it));
        let is_promised = |rule: &FeedRule| {
            let first = map_where_set(world, rule);
            let is_new = || began.is_some_and(|it| feed.promised(world, &key, it).contains(rule));
            // Retagged, or sent again.
            let may_be_older =
                (stat.version.step > 0 || stat.version.epoch < born.0) && info.is_some();
            first <= born
                && (rule.kinds.contains(&WriteKind::Amendment) || !may_be_older || is_new())
        };
        for rule in map.feed_rules_for(world.bucket.id, name, born).filter(|it| is_promised(it)) {
            let has_its_bytes = |it: &Record| {
                !rule.kinds.contains(&WriteKind::Amendment)
                    && it
                        .object
                        .zip(info)
                        .is_some_and(|(it, info)| it.1.etag == info.attributes.etag)
            };
            let is_it = |it: &Record| covers(it.version, stat.version) || has_its_bytes(it);
            if (is_strict || info.is_some()) && !feed.has_told(rule, &key, is_it) {
                return Some(missed(&key, stat.version, rule));
            }
        }
    }
    trace::count(if is_strict { "feeds found complete" } else { "feeds found complete in values" });
    None
}

/// The epoch since which every map has had `rule`.
fn map_where_set(world: &World, rule: &FeedRule) -> Epoch {
    let has_it = |map: &Map| {
        map.bucket(world.bucket.id).is_some_and(|it| it.settings.feed_rules().any(|it| it == rule))
    };
    world.registry.last_map_where(|it| !has_it(it)).map_or(Epoch(0), |it| Epoch(it.epoch().0 + 1))
}

/// The undisputed entries of the clients' bucket that all their members have.
fn entries_in_effect(world: &World, map: &Map) -> Vec<(Key, Stat)> {
    let mut held = BTreeMap::<_, (Stat, usize)>::new();
    for disk in map.disks().filter(|it| !it.is_lost()) {
        for (key, &stat) in &world.drive(disk).contents().in_use().entries {
            if object_in(world, key).is_some()
                && world.members_for(map, key).iter().any(|it| it.id == disk.id)
            {
                held.entry((key.clone(), stat.version)).or_insert((stat, 0)).1 += 1;
            }
        }
    }
    held.retain(|(_, version), (_, count)| *count == cairn_map::REPLICAS && !version.is_disputed());
    held.into_iter().map(|((key, _), (stat, _))| (key, stat)).collect()
}

/// Looks at the sink, and at what the floors have passed, for the rest of the run.
pub async fn watch(world: &World) {
    loop {
        executor::sleep(ms(100) + world.history.time_to_look()).await;
        world.feed.review(world);
        let mut passed = untold(world);
        passed.retain(|(key, write, _)| has_floor_passed(world, &world.map(), key, write));
        if passed.is_empty() || may_need_a_resync(world) {
            continue;
        }
        trace::count("spools checked against the floor");
        for (key, Write { version, .. }, rule) in passed {
            let write = (rule.target, key, version);
            if !world.feed.spooled.borrow().contains(&write) && !is_spooled(world, &write) {
                let (target, key, _) = write;
                return executor::fail(format!(
                    "the feed has missed {version:?} of {key:?}, for {target}: the floor has passed it"
                ));
            }
            world.feed.spooled.borrow_mut().insert(write);
        }
    }
}

/// The second site must have all that clients would be told that it has.
pub fn check_sent(world: &World, sent: &Sent) {
    if may_need_a_resync(world) {
        return;
    }
    world.feed.review(world);
    trace::count("proofs of sending checked");
    let is_wrong = |(key, write, rule): &(Key, Write, FeedRule)| {
        *rule == mirror_rule()
            && sent.covers(key, write.version)
            && has_floor_passed(world, sent.map(), key, write)
    };
    if let Some((key, write, _)) = untold(world).into_iter().find(is_wrong) {
        executor::fail(format!("the feed has called {:?} of {key:?} sent", write.version));
    }
}

/// Whether an object that was put at `written` and has expired at `expired` was owed to the second site,
/// which lacked it then.
pub(super) fn expired_unsent(
    world: &World,
    key: &Key,
    written: Duration,
    expired: Duration,
) -> bool {
    let is_it = |it: &Arrival| {
        it.at <= expired
            && it.target == mirror_rule().target
            && it.record.object.is_some()
            && register(world, &it.record) == *key
    };
    if !world.feed.promised(world, key, written).contains(&mirror_rule())
        || may_need_a_resync(world)
    {
        return false;
    }
    trace::count("expiries checked against the second site");
    !world.sink.arrivals_after(0).iter().any(is_it)
}

/// Whether the floor is above `write`, by rounds that began after that was acknowledged.
fn has_floor_passed(world: &World, map: &Map, key: &Key, write: &Write) -> bool {
    let partition = |map: &Map| map.partition(key::partition(map, key)?);
    partition(map).is_some_and(|now| {
        write.version.born_in() < now.floor.0
            && partition(&world.registry.map_at(write.told)).is_some_and(|it| it.seal < now.floor)
    })
}

/// Whether two drives have it in a batch, or one does and another has been harmed.
fn is_spooled(world: &World, (target, key, version): &(String, Key, Version)) -> bool {
    let has_it = |drive: &Drive| {
        let store = drive.contents().autopsy();
        let is_its_batch = |it: &&Key| {
            Parsed::of(it).is_some_and(|it| {
                it.kind == Kind::Object && it.name.starts_with(format!("{target}/").as_bytes())
            })
        };
        let batches = store.entries.keys().filter(is_its_batch).filter_map(|it| store.read(it));
        let mut records = batches.filter_map(|(_, body)| decode_batch(&body)).flatten();
        records.any(|it| register(world, &it) == *key && covers(it.version, *version))
    };
    let copies = world.drives().filter(|(_, drive)| has_it(drive)).count();
    copies > 0 && copies + harmed_drives(world) > 1
}
