//! Invariant: lifecycle rules delete only what is due by the true time.
//!
//! Each expiry that the rules allow is entered in the records as a request that begins when it falls due,
//! and is never answered. The other checks then refuse any other. That leaves out what an expiry must have
//! found in the name's other versions, which is checked here against the drives.
//!
//! A rule counts only while it may have been in force. Tags are left to the scenes.

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cairn_bench::history::{Action, Condition, Outcome};
use cairn_cluster::key::{self, Kind, Parsed};
use cairn_cluster::{ObjectInfo, Position, VersionId};
use cairn_map::{Expiration, LifecycleRule, Map};
use cairn_store::{Key, Version};

use super::feed::expired_unsent;
use super::stacks::first_lapse;
use super::{Line, Request, Sight, model_id, model_version};
use crate::Violation;
use crate::cluster::machinery::{DAWN_MS, executor};
use crate::cluster::{Value, World, ms};

/// The rules that the usual bucket has been given, and what has been entered for them.
#[derive(Default)]
pub struct Expiries {
    rules: RefCell<BTreeSet<LifecycleRule>>,
    /// Each change of rules that was acknowledged, and when.
    acknowledged: RefCell<Vec<(Duration, Vec<LifecycleRule>)>>,
    entered: RefCell<BTreeSet<Entered>>,
}

/// A name, and the other arguments of [`Expiries::enter`].
type Entered = (Key, Position, Duration, Option<usize>);

/// A version that some drive has flushed.
struct Stored {
    register: Key,
    info: ObjectInfo,
    /// No later than the true time of its write.
    written: Duration,
    flushed: Duration,
    /// When a drive first had a tombstone in its place. Unknown for a null version.
    deleted: Option<Duration>,
    /// Whether that followed its own entry, as an expiry's must. A sweep that ends a rotten claim writes
    /// a tombstone where the members have no entry.
    was_found: bool,
    /// The drives that had flushed it by then.
    drives: BTreeSet<usize>,
    /// The conditional deletes that may have been written over it, and when each was first flushed.
    covered_by: Vec<(Position, Duration)>,
    /// Whether a limit has applied to it. Each version beneath it asks, and it is dear to find out.
    has_lapsed: OnceCell<bool>,
}

/// One name's, from the oldest up.
type Versions = BTreeMap<Position, Stored>;

fn position_of(register: &Key, info: ObjectInfo) -> Position {
    ObjectInfo { version_id: key::version_id(register), ..info }.position()
}

impl Expiries {
    /// Comes before a request that sets `rules`.
    pub fn allow(&self, rules: &[LifecycleRule]) {
        self.rules.borrow_mut().extend(rules.iter().filter(|it| !it.is_disabled).cloned());
    }

    /// Comes after such a request has succeeded.
    pub fn acknowledge(&self, rules: Vec<LifecycleRule>) {
        self.acknowledged.borrow_mut().push((executor::now(), rules));
    }

    /// The first moment from `due` on at which `rule` may have been in force. It is from when a map has it
    /// until a change that lacks it is acknowledged.
    fn in_force_from(
        &self,
        world: &World,
        rule: &LifecycleRule,
        due: Duration,
    ) -> Option<Duration> {
        let changes = self.acknowledged.borrow();
        let Some(&(removed, _)) = changes.iter().rfind(|it| it.0 <= due && !it.1.contains(rule))
        else {
            return Some(due);
        };
        let has_it = |map: &Map| {
            map.bucket(world.bucket.id).is_some_and(|it| it.settings.lifecycle.0.contains(rule))
        };
        // A change that overlapped the removal may have come after it.
        if has_it(&world.registry.map_at(removed)) {
            return Some(due);
        }
        let set_again =
            world.registry.revisions().into_iter().find(|it| removed <= it.at && has_it(&it.map));
        // A restore may take the map back to before the removal.
        let restored = world.registry.losses(removed, Duration::MAX);
        set_again.map(|it| it.at).into_iter().chain(restored).min().map(|it| it.max(due))
    }

    /// All that were ever set.
    pub fn rules(&self) -> Vec<LifecycleRule> {
        self.rules.borrow().iter().cloned().collect()
    }

    /// Comes before the checks of the records.
    pub(super) fn check(&self, world: &World) -> Result<(), Violation> {
        if self.rules.borrow().is_empty() {
            return Ok(());
        }
        for (null, versions) in stored_versions(world) {
            let versions = Vec::from_iter(versions.into_values());
            for at in 0..versions.len() {
                let (below, [version, above @ ..]) = versions.split_at(at) else { continue };
                self.judge(world, &null, below, version, above)?;
            }
        }
        Ok(())
    }

    fn judge(
        &self,
        world: &World,
        null: &Key,
        below: &[Stored],
        version: &Stored,
        above: &[Stored],
    ) -> Result<(), Violation> {
        let (info, day) = (&version.info, world.layout.config.lifecycle_day.0);
        let name = Parsed::of(null).map_or(&[][..], |it| it.name);
        let mut rules = self.rules();
        rules.retain(|it| {
            name.starts_with(it.filter.prefix().as_bytes())
                && it.filter.admits_size(info.size_bytes)
        });
        let as_current = rules.iter().filter_map(|rule| {
            let due = match rule.current? {
                Expiration::Days(days) => version.written + day * days,
                Expiration::Date(date_ms) => ms(date_ms.saturating_sub(DAWN_MS)),
                Expiration::LoneMarkers(expire) => {
                    (expire && info.is_marker()).then_some(version.written)?
                }
            };
            self.in_force_from(world, rule, due)
        });
        let as_current = as_current.min();
        let due_under = |rule: &LifecycleRule, newer: &Stored| {
            self.in_force_from(world, rule, newer.written + day * rule.noncurrent?.days)
        };
        let due_beneath = |newer| rules.iter().filter_map(|rule| due_under(rule, newer)).min();
        // A request that is never answered makes the checks slow, so only those are entered that left a trace.
        let has_lapsed =
            |it: &Stored| *it.has_lapsed.get_or_init(|| first_lapse(world, &it.register).is_some());
        let surely_exists = |it: &Stored, named_by, at| {
            it.info.version_id != VersionId::Null
                && it.deleted.is_none_or(|it| it > at)
                && world.stacks.was_named(null, it.info.version_id, named_by)
                && !has_lapsed(it)
        };
        if let Some(due) = as_current.filter(|_| !info.is_marker()) {
            let may_be_its_expiry = |&&(delete, at): &&(Position, Duration)| {
                let is_between = |it: &Stored| {
                    position_of(&it.register, it.info) < delete && surely_exists(it, at, at)
                };
                due <= at && !above.iter().any(is_between)
            };
            let traces = version.covered_by.iter().filter(may_be_its_expiry).count();
            let count = if world.layout.has_versions { traces } else { 1 };
            (0..count).for_each(|nth| self.enter(world, version, due, Some(nth)));
        }
        let as_lone = as_current.filter(|_| info.is_marker());
        let due = above.iter().filter_map(due_beneath).chain(as_lone).min();
        let deleted =
            version.deleted.or((info.version_id == VersionId::Null).then_some(Duration::ZERO));
        if let Some((due, deleted)) = due.zip(deleted) {
            self.enter(world, version, due.max(deleted), None);
        }

        // A failed put that rots on its one drive is made void. An expiry first finds its version on two.
        let was_void = |at| {
            let mut drives = version.drives.iter().filter_map(|&nth| world.drives().nth(nth));
            version.drives.len() == 1
                && drives.all(|(_, it)| it.was_harmed_by(at))
                && !world.stacks.was_named(null, info.version_id, Duration::MAX)
        };
        let is_ours = |&at: &Duration| {
            version.was_found
                && !was_void(at)
                && !world.stacks.was_delete_sent(null, info.version_id, at)
        };
        let Some(deleted) = version.deleted.filter(is_ours) else { return Ok(()) };
        let put_at = world.history.start_of_put(info).filter(|_| !info.is_marker());
        if put_at.is_some_and(|at| expired_unsent(world, &version.register, at, deleted)) {
            return Err(Violation(format!(
                "the feed has not sent {:?}, which has expired",
                version.register
            )));
        }
        let may_exist = |it: &&Stored| {
            it.written <= deleted
                && (!world.stacks.was_deleted(null, it.info.version_id, it.flushed..deleted)
                    || has_lapsed(it))
        };
        let above = Vec::from_iter(above.iter().filter(may_exist));
        let newer = above.iter().rev().skip(1).filter(|it| !it.info.is_marker()).count();
        let is_due_under = |rule: &LifecycleRule| {
            rule.noncurrent.is_some_and(|it| it.newer_versions as usize <= newer)
                && above.iter().any(|it| due_under(rule, it).is_some_and(|due| due <= deleted))
        };
        let is_uncovered = |it: &Stored| surely_exists(it, version.flushed, deleted);
        let was_due = rules.iter().any(is_due_under)
            || (as_lone.is_some_and(|due| due <= deleted) && !below.iter().any(is_uncovered));
        let id = model_id(info.version_id);
        was_due.then_some(()).ok_or_else(|| {
            Violation(format!(
                "the cluster went back on {id:?} of {null:?}: it was not due at {deleted:?}"
            ))
        })
    }

    /// Enters a delete of `version`, by its id or for the nth time as the current one.
    fn enter(&self, world: &World, version: &Stored, due: Duration, as_current: Option<usize>) {
        let is_by_id = as_current.is_none();
        let Stored { register, info, .. } = version;
        let (null, position) = (key::null_of(register), position_of(register, *info));
        if !self.entered.borrow_mut().insert((null.clone(), position, due, as_current)) {
            return;
        }
        let (start, model) = (due.as_micros() as u64, model_version(info));
        if !world.layout.has_versions {
            let delete = Action::DeleteIf(Condition::Is(Value::of(info).id), Outcome::Unknown);
            if !is_by_id {
                world.history.allow(&null, start, delete);
            }
            return;
        }
        let line = Line::of_an_expiry(start);
        line.describe(Some(match is_by_id {
            true => {
                Request::Remove(model.id, (*register == null).then_some(Sight::Exists(model, None)))
            }
            false => {
                let (content, over) =
                    (cairn_model::versions::Content::Marker, Some(Sight::Current(model, None)));
                Request::Put { content, over, id: None }
            }
        }));
        world.history.allow(
            if is_by_id { register } else { &null },
            start,
            Action::Delete(Outcome::Unknown),
        );
        world.stacks.enter(null, line);
    }
}

/// Those of the usual bucket, by the key of each name's null version.
fn stored_versions(world: &World) -> BTreeMap<Key, Versions> {
    let pasts = world.drives().map(|(_, drive)| drive.past()).enumerate();
    let mut states =
        Vec::from_iter(pasts.flat_map(|(nth, past)| past.into_iter().map(move |it| (nth, it))));
    states.sort_by_key(|(_, it)| it.since);
    let is_version = |it: Parsed| {
        it.bucket == world.bucket.id && matches!(it.kind, Kind::Object | Kind::Version)
    };
    let mut names = BTreeMap::<Key, Versions>::new();
    let mut conditional_deletes = BTreeMap::new();
    for (drive, state) in states {
        for (register, stat) in
            state.in_use().entries.iter().filter(|it| Parsed::of(it.0).is_some_and(is_version))
        {
            let (version_id, position) = (key::version_id(register), key::position(register, stat));
            let is_delete =
                ObjectInfo::of(stat).map_or(version_id == VersionId::Null, |it| it.is_marker());
            if is_delete && position.step > 0 {
                conditional_deletes
                    .entry((key::null_of(register), position))
                    .or_insert(state.since);
            }
            let versions = names.entry(key::null_of(register)).or_default();
            let Some(info) = ObjectInfo::of(stat).map(|it| ObjectInfo { version_id, ..it }) else {
                let deleted = versions.get_mut(&position).filter(|_| version_id != VersionId::Null);
                if let Some(it) = deleted.filter(|it| it.deleted.is_none()) {
                    let write = |it: Version| (it.epoch, it.counter, it.writer);
                    (it.deleted, it.was_found) =
                        (Some(state.since), write(stat.version) == write(it.info.version));
                }
                continue;
            };
            let stored = versions.entry(position).or_insert_with(|| {
                // Its date may be wrong, either way.
                let dated =
                    ms(info.attributes.modified_ms.saturating_sub(DAWN_MS)).min(state.since);
                let written = dated.max(world.history.start_of_put(&info).unwrap_or_default());
                if info.is_marker() && version_id != VersionId::Null && position.step > 0 {
                    world.history.allow_marker(register, written.as_micros() as u64);
                }
                Stored {
                    register: register.clone(),
                    info,
                    written,
                    flushed: state.since,
                    deleted: None,
                    was_found: false,
                    drives: BTreeSet::new(),
                    covered_by: Vec::new(),
                    has_lapsed: OnceCell::new(),
                }
            });
            stored.drives.extend(stored.deleted.is_none().then_some(drive));
        }
    }
    for ((null, delete), flushed) in conditional_deletes {
        let versions = names.entry(null).or_default();
        let is_base =
            |it: &Position| Position { step: it.step + 1, nonce: delete.nonce, ..*it } == delete;
        // After a change of mode, or above a tombstone, its position does not tell what it has read.
        let is_known = versions.keys().any(is_base);
        for (position, version) in versions.range_mut(..delete) {
            version
                .covered_by
                .extend((is_base(position) || !is_known).then_some((delete, flushed)));
        }
    }
    names
}
