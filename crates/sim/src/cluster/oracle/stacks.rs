//! Invariant: in a bucket with versions, what clients are told of each name fits one stack of versions.
//!
//! Each version is also a register, which `history.rs` holds to the limits write by write. This check
//! spans a name's registers, and leaves one out from the moment at which a limit applies to it.

use std::cell::RefCell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cairn_cluster::key::{self, Parsed};
use cairn_cluster::{ObjectInfo, Position, VersionId};
use cairn_map::{BucketId, CatalogEntry, Setting, Versioning};
use cairn_model::versions::{self as model, Content, Id, Mode, Outcome};
use cairn_store::Key;
use parking_lot::Mutex;

use super::Excuse;
use super::history::time;
use super::limits::{Limits, Write};
use super::records::{was_duly_flushed, was_every_record_lost};
use crate::Violation;
use crate::cluster::machinery::{executor, trace};
use crate::cluster::{Value, World};

/// A version's position, which prints more briefly.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Rank(Position);

impl std::fmt::Debug for Rank {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Position { epoch, counter, writer, step, nonce } = self.0;
        write!(f, "{epoch}.{counter}.{}.{step}.{}", writer % 1000, nonce % 1000)
    }
}

/// A request, as the model knows it.
pub type Request = model::Action<Rank>;
/// What an answer has shown.
pub type Sight = model::Sight<Rank>;

/// What the model calls `id`.
pub fn model_id(id: VersionId) -> Id<Rank> {
    match id {
        VersionId::Null => Id::Null,
        VersionId::Own(position) => Id::Own(Rank(position)),
    }
}

fn version_id(id: Id<Rank>) -> VersionId {
    match id {
        Id::Null => VersionId::Null,
        Id::Own(Rank(position)) => VersionId::Own(position),
    }
}

/// What the model calls the version that `info` describes.
pub fn model_version(info: &ObjectInfo) -> model::Version<Rank> {
    let object = Content::Object(Value::of(info).id.0);
    let content = if info.is_marker() { Content::Marker } else { object };
    model::Version { id: model_id(info.version_id), content }
}

/// One request in the record. If it is never answered, its outcome stays unknown.
#[derive(Clone)]
pub struct Line {
    start: u64,
    is_a_clients: bool,
    /// With no request, it has shown nothing and can have had no effect.
    state: Arc<Mutex<(Option<Request>, Outcome)>>,
}

impl Line {
    /// One that is in no record.
    pub fn new(start: u64) -> Self {
        Self { start, is_a_clients: true, state: Arc::new((None, Outcome::Unknown).into()) }
    }

    /// One for what a lifecycle rule may do.
    pub(super) fn of_an_expiry(start: u64) -> Self {
        Self { is_a_clients: false, ..Self::new(start) }
    }

    /// Says what the request is, as far as that is known by now.
    pub fn describe(&self, request: Option<Request>) {
        self.state.lock().0 = request;
    }

    /// What was last said.
    pub fn request(&self) -> Option<Request> {
        self.state.lock().0.clone()
    }

    /// The request is answered.
    pub fn answer(&self, outcome: Outcome) {
        self.state.lock().1 = outcome;
        tracing::info!("answered {:?}", self.operation());
    }

    fn operation(&self) -> Option<model::Operation<Rank>> {
        let outcome = self.state.lock().1;
        Some(model::Operation { start: self.start, outcome, action: self.request()? })
    }
}

/// The record of a run with versions.
#[derive(Default)]
pub struct Stacks {
    /// By the key of each name's null version.
    names: RefCell<BTreeMap<Key, Vec<Line>>>,
    modes: RefCell<Vec<(BucketId, Line)>>,
}

/// From which tick, and why, nothing is promised of each version that has been looked into.
type Lapses = BTreeMap<Id<Rank>, Option<(u64, Excuse)>>;

impl Stacks {
    /// Enters a request about the name whose null version is at `null`.
    pub fn enter(&self, null: Key, line: Line) {
        self.names.borrow_mut().entry(null).or_default().push(line);
    }

    /// Enters a change of a bucket's mode.
    pub fn enter_mode(&self, bucket: BucketId, line: Line) {
        self.modes.borrow_mut().push((bucket, line));
    }

    /// The ids that answers about a name have had, oldest first, but for those known to be deleted.
    pub fn known_ids(&self, null: &Key) -> Vec<VersionId> {
        let operations = self.history(null).operations;
        let mut ids =
            BTreeSet::from_iter(operations.iter().flat_map(|it| it.versions()).map(|it| it.id));
        for operation in operations {
            if let (Request::Remove(id, _), Outcome::Done(_)) =
                (operation.action, operation.outcome)
            {
                ids.remove(&id);
            }
        }
        ids.into_iter().map(version_id).collect()
    }

    /// Whether a client had begun to delete a version by its id, `by` then.
    pub(super) fn was_delete_sent(&self, null: &Key, id: VersionId, by: Duration) -> bool {
        self.has_request(null, |it| is_delete_of(it, id) && time(it.start) <= by)
    }

    /// Whether such a delete began and was acknowledged within `span`.
    pub(super) fn was_deleted(&self, null: &Key, id: VersionId, span: Range<Duration>) -> bool {
        self.has_request(null, |it| {
            is_delete_of(it, id) && span.contains(&time(it.start)) && was_done(it, span.end)
        })
    }

    /// Whether an answer had named the version.
    pub(super) fn was_named(&self, null: &Key, id: VersionId, by: Duration) -> bool {
        self.has_request(null, |it| {
            it.versions().any(|it| it.id == model_id(id)) && was_done(it, by)
        })
    }

    fn has_request(&self, null: &Key, is_it: impl Fn(&model::Operation<Rank>) -> bool) -> bool {
        let names = self.names.borrow();
        let lines = names.get(null).into_iter().flatten().filter(|it| it.is_a_clients);
        lines.filter_map(Line::operation).any(|it| is_it(&it))
    }

    fn history(&self, null: &Key) -> model::History<Rank> {
        let (names, modes) = (self.names.borrow(), self.modes.borrow());
        let bucket = Parsed::of(null).map(|it| it.bucket);
        let modes = modes.iter().filter(|it| Some(it.0) == bucket).map(|it| &it.1);
        let lines = names.get(null).into_iter().flatten().chain(modes);
        model::History::new(Mode::Unversioned, lines.filter_map(Line::operation).collect())
    }

    /// Checks each name against the reference model.
    pub fn check(&self, world: &World) -> Result<(), Violation> {
        self.names.borrow().keys().try_for_each(|null| {
            trace::count("names with versions checked");
            let mut history = self.history(null);
            if history.holds() {
                return Ok(());
            }
            history.unnamed_markers = &markers_on_drives(world, null) - &history.markers();
            check_across_lost_modes(world, null, history)
                .map_err(|violation| Violation(format!("the name {null:?} is {violation}")))
        })
    }
}

fn is_delete_of(request: &model::Operation<Rank>, id: VersionId) -> bool {
    matches!(request.action, Request::Remove(it, _) if it == model_id(id))
}

fn was_done(request: &model::Operation<Rank>, by: Duration) -> bool {
    matches!(request.outcome, Outcome::Done(end) if time(end) < by)
}

/// Every marker of a name that a drive has ever flushed. A listing or a condition may have met one
/// and not named it.
fn markers_on_drives(world: &World, null: &Key) -> BTreeSet<Rank> {
    let mut markers = BTreeSet::new();
    for state in world.drives().flat_map(|(_, drive)| drive.past()) {
        for (key, stat) in &state.in_use().entries {
            if let VersionId::Own(position) = key::version_id(key)
                && ObjectInfo::of(stat).is_some_and(|it| it.is_marker())
                && key::null_of(key) == null
            {
                markers.insert(Rank(position));
            }
        }
    }
    markers
}

/// An acknowledged change of mode counts as one that failed from when every record of it is lost.
fn check_across_lost_modes(
    world: &World,
    null: &Key,
    mut history: model::History<Rank>,
) -> Result<(), model::Violation<Rank>> {
    while let Err(violation) = check_within_limits(world, null, &history) {
        let is_lost = |it: &&mut model::Operation<Rank>| {
            let (Request::SetMode(mode), Outcome::Done(end)) = (&it.action, it.outcome) else {
                return false;
            };
            let until = time(violation.at.min(world.history.tick()));
            was_mode_lost(world, null, *mode, time(it.start)..time(end), until)
        };
        let Some(change) = history.operations.iter_mut().rfind(is_lost) else {
            return Err(violation);
        };
        if let Outcome::Done(end) = change.outcome {
            change.outcome = Outcome::Failed(end);
        }
        Excuse::LostWithoutRecord.invoke();
    }
    Ok(())
}

/// Whether the drives had flushed a record of a `change` to `mode` when that was acknowledged, and faults
/// had taken every record by `until`. An entry from before the change is no record of it, even with the
/// same mode. One that outdates it takes its place on a drive, and then faults must have taken those too.
fn was_mode_lost(
    world: &World,
    null: &Key,
    mode: Mode,
    change: Range<Duration>,
    until: Duration,
) -> bool {
    if !world.registry.was_lost(change.start, until) {
        return false;
    }
    let revisions = world.registry.revisions();
    let entries_within = |span: Range<Duration>| {
        let revisions = revisions.iter().filter(|it| span.contains(&it.at));
        BTreeSet::from_iter(revisions.flat_map(|it| it.map.catalog()))
    };
    // After a restore, the change may have made the very entry that a lost history had.
    let mut earlier =
        &entries_within(Duration::ZERO..change.start) - &entries_within(change.clone());
    earlier.extend(world.registry.map_at(change.start).catalog());
    let were_lost = |is_it: &dyn Fn(&CatalogEntry) -> bool| {
        was_every_record_lost(world, (change.start, until), |it| is_it(it) && !earlier.contains(it))
    };
    let is_as_new = |it: &CatalogEntry| ends_a_mode(null, it) && !earlier.contains(it);
    was_duly_flushed(world, (change.start, change.end), is_as_new)
        && (were_lost(&|it| is_record_of(mode, null, it)) || were_lost(&|it| ends_a_mode(null, it)))
}

/// Whether `entry` has any mode for the bucket of `null`, or its removal.
fn ends_a_mode(null: &Key, entry: &CatalogEntry) -> bool {
    let (&CatalogEntry::Kept { bucket, setting: Setting::Versioning(_), .. }
    | &CatalogEntry::Removed(bucket)) = entry
    else {
        return false;
    };
    Parsed::of(null).is_some_and(|it| it.bucket == bucket)
}

/// Whether `entry` has `mode` for the bucket of `null`.
fn is_record_of(mode: Mode, null: &Key, entry: &CatalogEntry) -> bool {
    let &CatalogEntry::Kept { bucket, setting: Setting::Versioning(kept), .. } = entry else {
        return false;
    };
    Parsed::of(null).is_some_and(|it| it.bucket == bucket)
        && (kept == Versioning::Enabled) == (mode == Mode::Enabled)
}

/// It is dear to look into a version's past, so only those are looked into that a violation names.
fn check_within_limits(
    world: &World,
    null: &Key,
    history: &model::History<Rank>,
) -> Result<(), model::Violation<Rank>> {
    let mut lapses = Lapses::new();
    while let Err(violation) = check_between_lapses(history, &lapses) {
        // Only a lapse can change the verdict, and each search may take seconds.
        let mut has_lapsed = |&id: &Id<Rank>| {
            let Entry::Vacant(new) = lapses.entry(id) else { return false };
            let lapse = first_lapse(world, &key::register(null, version_id(id)));
            tracing::info!("{id:?} has lapsed: {lapse:?}");
            lapse.iter().filter(|it| it.0 <= violation.at).for_each(|it| it.1.invoke());
            new.insert(lapse).is_some()
        };
        if !violation.ids.iter().rev().any(&mut has_lapsed) {
            return Err(violation);
        }
        // Among many expiries that are never answered, a search may not end while any lapse is unknown.
        if !world.expiries.rules().is_empty() {
            let named = history.operations.iter().flat_map(|it| it.versions());
            named.for_each(|it| _ = has_lapsed(&it.id));
        }
    }
    Ok(())
}

/// Checks the history as it stood just before each lapse, and at the end. So no answer is excused
/// by what came after it.
fn check_between_lapses(
    history: &model::History<Rank>,
    lapses: &Lapses,
) -> Result<(), model::Violation<Rank>> {
    let moments = lapses.values().flatten().map(|it| it.0).chain([u64::MAX]);
    BTreeSet::from_iter(moments).into_iter().try_for_each(|now| {
        let lapsed = lapses.iter().filter(|(_, lapse)| lapse.is_some_and(|it| it.0 < now));
        model::History { ignored: lapsed.map(|it| *it.0).collect(), ..history.before(now) }.check()
    })
}

/// When a limit first applied to a write of `register` that an answer has named, or may have rested
/// on. A get of the name does not say which tombstones it has passed.
pub(super) fn first_lapse(world: &World, register: &Key) -> Option<(u64, Excuse)> {
    let (limits, now) = (Limits::of(world, register), executor::now());
    let copies = limits.copies.with_twins(register);
    let versions = BTreeSet::from_iter(copies.entries(now).map(|it| it.version));
    let on_two = versions.into_iter().filter_map(|version| {
        Some(Write {
            version,
            began: copies.first_flush(version)?,
            told: copies.second_flush(version)?,
        })
    });
    let writes = world.history.writes_told(register, &limits).into_iter().chain(on_two);
    let (at, excuse) = writes.filter_map(|write| limits.lapse(write)).min()?;
    Some((at.as_micros() as u64, excuse))
}
