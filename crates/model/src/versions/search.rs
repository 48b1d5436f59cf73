//! Looks for an order of the steps that the model allows, depth first.
//!
//! A wrong choice among concurrent puts may show only in a listing at the very end. So the search
//! goes by the order of the ids, and gives up on a state as soon as a later answer rules it out.
//! Every such shortcut only leaves orders out, so none can make a wrong history pass.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use super::steps::{Effect, Plan, Step};
use super::{Content, Id, Rank, Sight, Stack, Tags, Version};

/// After so many states the search gives up.
const MOST_STATES: usize = 1_500_000;
/// The same for a second search, which seldom finds an order where the first has found none.
const MOST_STATES_AGAIN: usize = 100_000;

pub(super) enum Verdict {
    Holds,
    Broken(&'static str),
    Undecided,
}

#[derive(Clone)]
struct State<R> {
    stack: Stack<R>,
    /// The steps that must still be taken.
    due: Vec<usize>,
    /// The failed writes that still may be.
    possible: Vec<usize>,
    /// The ids that no version has had yet.
    unused: BTreeSet<R>,
    /// What answers have shown, only a failed write can have done, and none has done yet.
    owed: Vec<Effect<R>>,
    /// The latest start of an acknowledged write so far: of any, of one to the null version, and of
    /// one that settles.
    written: u64,
    null_written: u64,
    settled: u64,
}

impl<R: Rank> State<R> {
    /// Whether it is too late for the failed `write` to have `effect`.
    fn has_ended(&self, write: &Step<R>, effect: Effect<R>) -> bool {
        let by = match effect {
            _ if effect.id() == Id::Null => self.null_written.max(self.settled),
            Effect::Add(_) => self.written,
            Effect::Remove(_) | Effect::Tag(..) => self.settled,
        };
        write.end < by
    }
}

struct Search<'a, R> {
    plan: &'a Plan<R>,
    /// The steps that must be taken while a version exists, and the tags that they need it to have.
    witnesses: BTreeMap<Version<R>, Vec<(usize, Option<Tags>)>>,
    /// The versions that any step needs, even one that failed.
    shown: BTreeSet<Version<R>>,
    /// The steps that can have each effect.
    authors: BTreeMap<Effect<R>, Vec<usize>>,
    /// Whether a failed conditional put is left out unless it adds what is owed.
    is_thrifty: bool,
    /// Whether any was.
    has_saved: Cell<bool>,
}

/// A conditional put that may yet happen keeps its version from being deleted out of hand, and the deletes
/// of many such versions have too many orders. So those that no answer calls for are first left out.
pub(super) fn search<R: Rank>(plan: &Plan<R>) -> Verdict {
    let thrifty = Search { is_thrifty: true, ..Search::new(plan) };
    match run(&thrifty, MOST_STATES) {
        Verdict::Broken(_) if thrifty.has_saved.get() => run(&Search::new(plan), MOST_STATES_AGAIN),
        verdict => verdict,
    }
}

fn run<R: Rank>(search: &Search<R>, most_states: usize) -> Verdict {
    let mut states = vec![search.first_state()];
    let mut seen = BTreeMap::<u64, Vec<Vec<usize>>>::new();
    for _ in 0..most_states {
        let Some(mut state) = states.pop() else { return Verdict::Broken("not linearizable") };
        search.take_harmless_steps(&mut state);
        if state.due.is_empty() {
            return Verdict::Holds;
        }
        // A state is no better than the same with more failed writes to draw on.
        let gist = (&state.stack, &state.due, &state.unused, &state.owed);
        let alike = seen.entry(BuildHasherDefault::<DefaultHasher>::new().hash_one(gist));
        let alike = alike.or_default();
        let covers = |it: &Vec<usize>| state.possible.iter().all(|at| it.binary_search(at).is_ok());
        if !alike.iter().any(covers) {
            states.extend(search.successors(&state).into_iter().rev());
            alike.push(state.possible);
        }
    }
    Verdict::Undecided
}

impl<'a, R: Rank> Search<'a, R> {
    fn new(plan: &'a Plan<R>) -> Self {
        let mut search = Self {
            plan,
            witnesses: BTreeMap::new(),
            shown: BTreeSet::new(),
            authors: BTreeMap::new(),
            is_thrifty: false,
            has_saved: Cell::new(false),
        };
        for (at, step) in plan.steps.iter().enumerate() {
            let mut shown = step.sight.and_then(Sight::shown);
            for &effect in &step.effects {
                search.authors.entry(effect).or_default().push(at);
                if let Effect::Tag(version, _) = effect {
                    shown = Some((version, None));
                }
            }
            search.shown.extend(shown.map(|it| it.0));
            if let Some((version, tags)) = shown.filter(|_| step.is_done) {
                search.witnesses.entry(version).or_default().push((at, tags));
            }
        }
        search
    }

    fn first_state(&self) -> State<R> {
        let steps = &self.plan.steps;
        let mut owed = BTreeSet::new();
        for (&version, witnesses) in &self.witnesses {
            let tags = witnesses.iter().filter_map(|it| it.1).filter(|&it| it != Tags::FIRST);
            owed.extend(tags.map(|it| Effect::Tag(version, it)).chain([Effect::Add(version)]));
        }
        for step in steps.iter().filter(|it| it.is_done) {
            if let Some(Sight::Missing(id)) = step.sight
                && self.plan.was_told_before(id, step.start)
            {
                owed.insert(Effect::Remove(id));
            }
        }
        owed.retain(|&it| !self.authors_of(it).iter().any(|&at| steps[at].is_done));
        let rank = |it: &Effect<R>| match it {
            Effect::Add(Version { id: Id::Own(rank), .. }) => Some(*rank),
            _ => None,
        };
        let (due, possible) = (0..steps.len()).partition(|&at| steps[at].is_done);
        State {
            stack: Stack::EMPTY,
            due,
            possible,
            unused: self.authors.keys().filter_map(rank).collect(),
            owed: owed.into_iter().collect(),
            written: 0,
            null_written: 0,
            settled: 0,
        }
    }

    fn authors_of(&self, effect: Effect<R>) -> &[usize] {
        self.authors.get(&effect).map_or(&[], Vec::as_slice)
    }

    /// Those of `among` that may come next, the most urgent first.
    fn ready(&self, state: &State<R>, among: &[usize]) -> Vec<(usize, &'a Step<R>)> {
        let steps = &self.plan.steps;
        let deadline = state.due.iter().map(|&at| steps[at].end).min().unwrap_or(0);
        let among = among.iter().map(|&at| (at, &steps[at]));
        let mut ready = Vec::from_iter(among.take_while(|it| it.1.start <= deadline));
        ready.sort_by_key(|it| it.1.end);
        ready
    }

    /// Takes the reads that fit, and the writes that no other step can need to precede.
    fn take_harmless_steps(&self, state: &mut State<R>) {
        loop {
            let left = state.due.len() + state.possible.len();
            for (at, step) in self.ready(state, &state.due) {
                if step.effects.is_empty() && self.fits(&state.stack, step.sight) {
                    state.due.retain(|&it| it != at);
                } else if self.need_not_wait(state, at) {
                    self.take_unless_it_ends_a_write(state, at);
                }
            }
            for (at, step) in self.ready(state, &state.possible) {
                if let [effect @ Effect::Remove(id)] = step.effects[..]
                    && self.is_spent(state, id, at)
                    && let Some(next) = self.after(state, at, effect, 0)
                {
                    *state = next;
                }
            }
            if left == state.due.len() + state.possible.len() {
                return;
            }
        }
    }

    /// Whether step `at` is a delete that found nothing or whose version is spent, or a change of tags
    /// that no other races.
    fn need_not_wait(&self, state: &State<R>, at: usize) -> bool {
        let step = &self.plan.steps[at];
        match step.effects[..] {
            [Effect::Remove(id)] => {
                step.sight == Some(Sight::Missing(id)) || self.is_spent(state, id, at)
            }
            [Effect::Tag(version, _)] => !self.others(state, at).any(|other| {
                other.start <= step.end
                    && matches!(other.effects[..], [Effect::Tag(it, _)] if it == version)
            }),
            _ => false,
        }
    }

    fn others(&self, state: &State<R>, own: usize) -> impl Iterator<Item = &'a Step<R>> {
        let left = state.due.iter().chain(&state.possible);
        left.filter(move |&&at| at != own).map(|&at| &self.plan.steps[at])
    }

    /// Whether the version with this id of its own exists, and no step but `own` has any use for it.
    fn is_spent(&self, state: &State<R>, id: Id<R>, own: usize) -> bool {
        let Some((version, _)) = state.stack.get(id).filter(|_| id != Id::Null) else {
            return false;
        };
        let needs_it = |sight| match sight {
            Sight::NoObject => version.content == Content::Marker,
            _ => sight.shown().is_some_and(|it| it.0 == version),
        };
        let mut others = self.others(state, own);
        !others.any(|it| it.sight.is_some_and(needs_it) && !self.is_left_out(state, it))
    }

    fn is_left_out(&self, state: &State<R>, step: &Step<R>) -> bool {
        let is_left_out = self.is_thrifty
            && !step.is_done
            && step.sight.is_some()
            && step.effects.iter().any(|it| matches!(it, Effect::Add(_)))
            && !step.effects.iter().any(|it| state.owed.contains(it));
        self.has_saved.update(|it| it || is_left_out);
        is_left_out
    }

    fn take_unless_it_ends_a_write(&self, state: &mut State<R>, at: usize) {
        let steps = &self.plan.steps;
        let Some(next) = self.after(state, at, steps[at].effects[0], 0) else { return };
        let is_cut = |it: &Step<R>| {
            it.effects.iter().any(|&e| next.has_ended(it, e) && !state.has_ended(it, e))
        };
        if !state.possible.iter().any(|&it| is_cut(&steps[it])) {
            *state = next;
        }
    }

    /// Takes the puts of the null version that no answer has shown, as it is about to be replaced.
    fn with_unseen_puts(&self, state: &State<R>, but: usize) -> State<R> {
        let mut state = state.clone();
        for (at, step) in self.ready(&state, &state.due) {
            if let [Effect::Add(it @ Version { id: Id::Null, content: Content::Object(_) })] =
                step.effects[..]
                && at != but
                && step.sight.is_none()
                && !self.shown.contains(&it)
            {
                self.take_unless_it_ends_a_write(&mut state, at);
            }
        }
        state
    }

    fn successors(&self, state: &State<R>) -> Vec<State<R>> {
        let mut successors = Vec::new();
        for (at, step) in self.ready(state, &state.due) {
            successors.extend(step.effects.iter().filter_map(|&effect| match effect {
                Effect::Add(Version { id: Id::Null, .. }) | Effect::Remove(Id::Null)
                    if step.sight.is_none() =>
                {
                    self.after(&self.with_unseen_puts(state, at), at, effect, 0)
                }
                _ => self.after(state, at, effect, 0),
            }));
        }
        // Of failed writes that are alike, the one that ends first is spent first.
        let mut tried = Vec::new();
        let ready = self.ready(state, &state.possible).into_iter();
        for (at, step) in ready.filter(|it| !self.is_left_out(state, it.1)) {
            for &effect in step.effects.iter().filter(|&&it| !state.has_ended(step, it)) {
                for depth in self.depths(state, step, effect) {
                    let attempt = (effect, depth, step.sight, &step.effects);
                    if !tried.contains(&attempt)
                        && let Some(next) = self.after(state, at, effect, depth)
                    {
                        tried.push(attempt);
                        successors.push(next);
                    }
                }
            }
        }
        successors
    }

    /// Beneath how many versions the failed `write` may land. Only one to the null version can be late.
    fn depths(&self, state: &State<R>, write: &Step<R>, effect: Effect<R>) -> Vec<usize> {
        let has_a_place = matches!(effect, Effect::Add(_)) || write.sight.is_some();
        if effect.id() != Id::Null || !has_a_place {
            return vec![0];
        }
        let may_be_above =
            |it: &Version<R>| it.id != Id::Null && !self.plan.was_told_before(it.id, write.start);
        let must_be_above = |it: Version<R>| matches!(it.id, Id::Own(rank) if self.plan.put_at.get(&rank) > Some(&write.end));
        let least = state.stack.list().zip(1..).filter(|it| must_be_above(it.0)).last();
        let most = state.stack.list().take_while(may_be_above).count();
        (least.map_or(0, |it| it.1)..=most).collect()
    }

    /// The state once step `at` has had `effect` beneath `depth` versions, unless that leads nowhere.
    fn after(
        &self,
        state: &State<R>,
        at: usize,
        effect: Effect<R>,
        depth: usize,
    ) -> Option<State<R>> {
        let step = &self.plan.steps[at];
        if !self.is_in_turn(state, effect)
            || self.destroys_what_is_needed(state, at, effect)
            || self.adds_what_must_be_missing(state, at, effect)
        {
            return None;
        }
        let mut next = state.clone();
        let above = next.stack.0.split_off(state.stack.0.len() - depth);
        self.fits(&next.stack, step.sight).then_some(())?;
        match effect {
            Effect::Add(version) => next.stack.add(version),
            Effect::Remove(id) => next.stack.remove(id),
            Effect::Tag(version, tags) => next.stack.tag(version, tags).then_some(())?,
        }
        next.stack.0.extend(above);
        (step.is_done || next.stack != state.stack).then_some(())?;
        if let Effect::Add(Version { id: Id::Own(rank), .. }) = effect {
            next.unused.remove(&rank);
        }
        if step.is_done {
            let raise = |time: &mut u64, applies: bool| {
                *time = if applies { step.start.max(*time) } else { *time };
            };
            raise(&mut next.written, true);
            raise(&mut next.null_written, effect.id() == Id::Null);
            raise(&mut next.settled, step.settles);
        }
        let may_have = |at: usize, effect| !next.has_ended(&self.plan.steps[at], effect);
        let is_open = |&it: &usize| self.plan.steps[it].effects.iter().any(|&e| may_have(it, e));
        let others = state.possible.iter().copied().filter(|&it| it != at);
        let possible = Vec::from_iter(others.filter(is_open));
        let can_be_paid = |&owed: &Effect<R>| {
            let mut authors = self.authors_of(owed).iter().rev();
            authors.any(|&it| may_have(it, owed) && possible.binary_search(&it).is_ok())
        };
        state.owed.iter().filter(|&&it| it != effect).all(can_be_paid).then_some(())?;
        next.due.retain(|&it| it != at);
        next.owed.retain(|&it| it != effect);
        Some(State { possible, ..next })
    }

    /// A new id must be above all in the stack. Each lower one that is yet to come must be able to
    /// wait until this one is deleted.
    fn is_in_turn(&self, state: &State<R>, effect: Effect<R>) -> bool {
        let Effect::Add(Version { id: id @ Id::Own(rank), .. }) = effect else { return true };
        let can_wait = |lower| {
            self.plan.told.get(lower).is_none_or(|&told| self.plan.may_be_deleted_by(id, told))
        };
        state.unused.contains(&rank)
            && state.unused.range(..rank).all(can_wait)
            && state.stack.list().take(2).all(|it| it.id < id)
    }

    fn destroys_what_is_needed(&self, state: &State<R>, own: usize, effect: Effect<R>) -> bool {
        let Some((version, tags)) = state.stack.get(effect.id()) else { return false };
        let may_return = version.id == Id::Null && self.authors_of(Effect::Add(version)).len() > 1;
        let needs_it = |&(at, wanted): &(usize, Option<Tags>)| {
            let is_spoiled = !matches!(effect, Effect::Tag(..)) || wanted == Some(tags);
            is_spoiled && at != own && state.due.binary_search(&at).is_ok()
        };
        !may_return && self.witnesses.get(&version).is_some_and(|it| it.iter().any(needs_it))
    }

    /// Whether an answer is yet to find no null version, and nothing could delete this one by then.
    fn adds_what_must_be_missing(&self, state: &State<R>, own: usize, effect: Effect<R>) -> bool {
        let Effect::Add(Version { id: id @ Id::Null, .. }) = effect else { return false };
        let misses = |it: &Step<R>| it.sight == Some(Sight::Missing(id));
        let deletes = |it: &Step<R>| it.effects.contains(&Effect::Remove(id)) && !misses(it);
        let miss = self.others(state, own).find(|it| it.is_done && misses(it));
        miss.is_some_and(|by| !self.others(state, own).any(|it| it.start <= by.end && deletes(it)))
    }

    fn fits(&self, stack: &Stack<R>, sight: Option<Sight<R>>) -> bool {
        let is = |found: Option<(Version<R>, Tags)>, version, tags: Option<Tags>| {
            found.is_some_and(|it| it.0 == version && tags.is_none_or(|tags| tags == it.1))
        };
        match sight {
            None => true,
            Some(Sight::Current(version, tags)) => is(stack.current(), version, tags),
            Some(Sight::Exists(version, tags)) => is(stack.get(version.id), version, tags),
            Some(Sight::Missing(id)) => stack.get(id).is_none(),
            Some(Sight::Nothing) => stack.current().is_none(),
            Some(Sight::NoObject) => stack.current().is_none_or(|(top, _)| {
                let loose = &self.plan.loose_markers;
                top.content == Content::Marker
                    || loose.contains(&Id::Null)
                    || loose.last() > stack.list().take(2).map(|it| it.id).max().as_ref()
            }),
        }
    }
}
