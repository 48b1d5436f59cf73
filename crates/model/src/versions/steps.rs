//! Turns a history into the steps that the search puts in order.
//!
//! A listing becomes reads of single versions. A failed write gets each effect that some answer may
//! have shown, and is left out if there is none.

use std::collections::{BTreeMap, BTreeSet};

use super::modes::Modes;
use super::{Action, Content, History, Id, Mode, Operation, Rank, Sight, Tags, Version};

/// A change of the stack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Effect<R> {
    Add(Version<R>),
    Remove(Id<R>),
    Tag(Version<R>, Tags),
}

impl<R: Rank> Effect<R> {
    pub fn id(self) -> Id<R> {
        match self {
            Self::Add(version) | Self::Tag(version, _) => version.id,
            Self::Remove(id) => id,
        }
    }
}

/// What happens at one instant.
#[derive(Debug)]
pub(super) struct Step<R> {
    pub start: u64,
    pub end: u64,
    /// Otherwise it may never have happened.
    pub is_done: bool,
    /// What must hold just before it.
    pub sight: Option<Sight<R>>,
    /// It has one of these. A read has none.
    pub effects: Vec<Effect<R>>,
    /// Whether it ends every write that had failed before it began.
    pub settles: bool,
}

pub(super) struct Plan<R> {
    /// In order of their start.
    pub steps: Vec<Step<R>>,
    /// When a client was first told of each id.
    pub told: BTreeMap<R, u64>,
    /// When the acknowledged put of each id began.
    pub put_at: BTreeMap<R, u64>,
    /// When the first delete of each id began.
    pub doomed_at: BTreeMap<Id<R>, u64>,
    /// The markers that are in no stack, and may still hide what is beneath them.
    pub loose_markers: BTreeSet<Id<R>>,
}

struct Planner<'a, R> {
    history: &'a History<R>,
    modes: Modes<'a, R>,
    /// The ids that each content was met under.
    ids: BTreeMap<Content, BTreeSet<Id<R>>>,
    /// The version that each set of tags was read with.
    tagged: BTreeMap<Tags, Version<R>>,
    /// When a delete of each id was first acknowledged.
    gone_at: BTreeMap<Id<R>, u64>,
    plan: Plan<R>,
}

impl<R: Rank> Plan<R> {
    /// Fails if a promise is broken whatever the order.
    pub fn of(history: &History<R>) -> Result<Self, &'static str> {
        let markers = history.markers().into_iter().map(Id::Own).chain([Id::Null]);
        let ignored = markers.filter(|it| history.ignored.contains(it));
        let unnamed = history.unnamed_markers.iter().copied().map(Id::Own);
        let (steps, told, put_at, doomed_at, ids, tagged, gone_at) = Default::default();
        let loose_markers = ignored.chain(unnamed).collect();
        let plan = Self { steps, told, put_at, doomed_at, loose_markers };
        let mut planner =
            Planner { history, modes: Modes::of(history), ids, tagged, gone_at, plan };
        history.operations.iter().for_each(|it| planner.index(it));
        let own = Vec::from_iter(planner.ids.values().flatten().filter(|&&id| id != Id::Null));
        if BTreeSet::from_iter(&own).len() < own.len() {
            return Err("not linearizable: one id has had two contents");
        }
        history.operations.iter().try_for_each(|it| planner.add(it))?;
        planner.plan.steps.sort_by_key(|it| it.start);
        Ok(planner.plan)
    }

    pub fn was_told_before(&self, id: Id<R>, time: u64) -> bool {
        matches!(id, Id::Own(rank) if self.told.get(&rank).is_some_and(|&told| told < time))
    }

    pub fn may_be_deleted_by(&self, id: Id<R>, time: u64) -> bool {
        self.doomed_at.get(&id).is_some_and(|&at| at <= time)
    }
}

fn keep_earliest<K: Ord>(times: &mut BTreeMap<K, u64>, key: K, time: u64) {
    times.entry(key).and_modify(|it| *it = time.min(*it)).or_insert(time);
}

impl<R: Rank> Planner<'_, R> {
    fn index(&mut self, operation: &Operation<R>) {
        for Version { id, content } in operation.versions() {
            if !self.history.ignored.contains(&id) {
                self.ids.entry(content).or_default().insert(id);
                if let (Id::Own(rank), true) = (id, operation.is_done()) {
                    keep_earliest(&mut self.plan.told, rank, operation.end());
                }
            }
        }
        if let Some((version, Some(tags))) = operation.sight().and_then(Sight::shown) {
            self.tagged.insert(tags, version);
        }
        match operation.action {
            Action::Put { id: Some(Id::Own(rank)), .. } => {
                self.plan.put_at.insert(rank, operation.start);
            }
            Action::Remove(id, _) => {
                keep_earliest(&mut self.plan.doomed_at, id, operation.start);
                if operation.is_done() {
                    keep_earliest(&mut self.gone_at, id, operation.end());
                }
            }
            _ => {}
        }
    }

    fn add(&mut self, operation: &Operation<R>) -> Result<(), &'static str> {
        let (effects, settles) = match operation.action {
            Action::Put { content, over, id } => {
                (self.effects_of_put(operation, content, id)?, over.is_some())
            }
            Action::Remove(Id::Own(_), Some(Sight::Missing(_))) => (vec![], false),
            Action::Remove(id, found) => {
                (vec![Effect::Remove(id)], found != Some(Sight::Missing(id)))
            }
            Action::Tag { content, id, tags } => {
                let fits =
                    |it: &Version<R>| it.content == content && id.is_none_or(|id| id == it.id);
                let version = match operation.is_done() {
                    true => id.map(|id| Version { id, content }),
                    false => self.tagged.get(&tags).copied().filter(fits),
                };
                (Vec::from_iter(version.map(|it| Effect::Tag(it, tags))), true)
            }
            Action::List { ref versions, is_paged } => {
                return self.add_listing(operation, versions, is_paged);
            }
            Action::Read(_) | Action::SetMode(_) => (vec![], false),
        };
        // Whatever became of an ignored version, it is not current while a newer one exists.
        if let Some(Sight::Current(Version { id: id @ Id::Own(_), .. }, _)) = operation.sight()
            && self.history.ignored.contains(&id)
            && operation.is_done()
        {
            self.add_absences(operation, |it| it > id);
        }
        self.push(operation, operation.sight(), effects, settles);
        Ok(())
    }

    fn push(
        &mut self,
        operation: &Operation<R>,
        sight: Option<Sight<R>>,
        mut effects: Vec<Effect<R>>,
        settles: bool,
    ) {
        let counts = |id| !self.history.ignored.contains(&id);
        // Only a check that looks at the disks can ask for an id that no client has been told.
        let is_guess = |it| matches!(it, Sight::Missing(id @ Id::Own(_)) if !self.plan.was_told_before(id, operation.start));
        let sight = sight.filter(|&it| it.id().is_none_or(counts) && !is_guess(it));
        effects.retain(|it| counts(it.id()));
        let (start, end, is_done) = (operation.start, operation.end(), operation.is_done());
        if !effects.is_empty() || (is_done && sight.is_some()) {
            self.plan.steps.push(Step { start, end, is_done, sight, effects, settles });
        }
    }

    fn effects_of_put(
        &self,
        put: &Operation<R>,
        content: Content,
        id: Option<Id<R>>,
    ) -> Result<Vec<Effect<R>>, &'static str> {
        let modes = self.modes.during(put);
        let is_allowed = |id: &Option<Id<R>>| match id {
            Some(Id::Own(_)) => modes.contains(&Mode::Enabled),
            Some(Id::Null) if modes.contains(&Mode::Suspended) => true,
            _ => modes.contains(&Mode::Unversioned) && id.is_none() == (content == Content::Marker),
        };
        let effect = |id: Option<Id<R>>| {
            id.map_or(Effect::Remove(Id::Null), |id| Effect::Add(Version { id, content }))
        };
        if put.is_done() {
            let effects = is_allowed(&id).then(|| vec![effect(id)]);
            return effects
                .ok_or("not linearizable: a write went by a mode that the bucket was not in");
        }
        let is_free = |id: &Id<R>| !matches!(id, Id::Own(it) if self.plan.put_at.contains_key(it));
        let met = self.ids.get(&content).into_iter().flatten().copied();
        let met = met.filter(|id| is_free(id) && self.may_lie_on(*id, put.sight()));
        let mut ids = BTreeSet::from_iter(met.map(Some));
        if content == Content::Marker {
            ids.extend([None, Some(Id::Null)]);
        }
        Ok(ids.into_iter().filter(is_allowed).map(effect).collect())
    }

    /// False if `id` cannot have been put while the version of `sight` was current: it is no higher, or one
    /// between the two was there by then.
    fn may_lie_on(&self, id: Id<R>, sight: Option<Sight<R>>) -> bool {
        let (Id::Own(new), Some(Sight::Current(Version { id: on @ Id::Own(old), .. }, _))) =
            (id, sight)
        else {
            return true;
        };
        let Plan { told, .. } = &self.plan;
        let was_there = |(&between, &told_between): (&R, &u64)| {
            between != old
                && !self.plan.may_be_deleted_by(id, told_between)
                && told
                    .get(&new)
                    .is_some_and(|&by| !self.plan.may_be_deleted_by(Id::Own(between), by))
        };
        self.history.ignored.contains(&on) || (old < new && !told.range(old..new).any(was_there))
    }

    fn add_listing(
        &mut self,
        listing: &Operation<R>,
        versions: &[Version<R>],
        is_paged: bool,
    ) -> Result<(), &'static str> {
        for &version in versions {
            let is_certain = self.plan.was_told_before(version.id, listing.start)
                && !self.plan.may_be_deleted_by(version.id, listing.end());
            if !is_certain {
                self.push(listing, Some(Sight::Exists(version, None)), vec![], false);
            }
        }
        let listed = BTreeSet::from_iter(versions.iter().map(|it| it.id));
        self.add_absences(listing, |id| !listed.contains(&id));
        let may_move_null = |it: &Operation<R>| match it.action {
            _ if it.start > listing.end() => false,
            Action::Put { id, .. } if it.is_done() => {
                id == Some(Id::Null) && it.end() >= listing.start
            }
            Action::Put { .. } => self.modes.during(it).iter().any(|&it| it != Mode::Enabled),
            _ => false,
        };
        let may_have_moved = is_paged && self.history.operations.iter().any(may_move_null);
        let may_have_gone = is_paged && self.plan.may_be_deleted_by(Id::Null, listing.end());
        if !self.is_in_order(versions, may_have_moved || may_have_gone) {
            return Err("not linearizable: a listing has versions out of order");
        }
        if !listed.contains(&Id::Null) && !may_have_moved {
            self.push(listing, Some(Sight::Missing(Id::Null)), vec![], false);
        }
        Ok(())
    }

    /// Has `read` find those missing that `is_missing` names, of the ids that were known before it.
    fn add_absences(&mut self, read: &Operation<R>, is_missing: impl Fn(Id<R>) -> bool) {
        let known = self.plan.told.iter().filter(|it| *it.1 < read.start).map(|it| Id::Own(*it.0));
        let is_news = |id: &Id<R>| self.gone_at.get(id).is_none_or(|&at| at >= read.start);
        for id in Vec::from_iter(known.filter(|&id| is_missing(id)).filter(is_news)) {
            self.push(read, Some(Sight::Missing(id)), vec![], false);
        }
    }

    /// Ids must fall. The null version must lie above all that was over before its put began, and
    /// beneath every acknowledged put that began after its answer.
    fn is_in_order(&self, versions: &[Version<R>], is_null_adrift: bool) -> bool {
        let own = versions.iter().map(|it| it.id).filter(|&id| id != Id::Null);
        let is_placed = |(at, null): (usize, &Version<R>)| {
            let is_its_put = |it: &&Operation<R>| {
                matches!(it.action, Action::Put { content, id: None | Some(Id::Null), .. }
                    if content == null.content)
            };
            self.history.operations.iter().filter(is_its_put).any(|put| {
                let is_later = |it: &Version<R>| {
                    matches!(it.id, Id::Own(rank) if self.plan.put_at.get(&rank) > Some(&put.end()))
                        && !self.history.ignored.contains(&it.id)
                };
                !versions[..at].iter().any(|it| self.plan.was_told_before(it.id, put.start))
                    && !versions[at..].iter().any(is_later)
            })
        };
        let mut nulls = versions.iter().enumerate().filter(|it| it.1.id == Id::Null);
        own.is_sorted_by(|newer, older| newer > older)
            && (is_null_adrift || self.history.ignored.contains(&Id::Null) || nulls.all(is_placed))
    }
}
