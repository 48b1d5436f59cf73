//! Finding a name's current version: the highest of its registers that holds no tombstone.
//!
//! Nearly always that is its top, and takes one round trip (`tops.rs`). After a delete by id it lies
//! beneath tombstones, until they are dropped, and is found as a listing would find it.
//!
//! Members answer at different moments. So one may tell of a delete, or of new tags, that came only
//! after a put which none of them has told of. The answer would then be a state that never was. So a
//! read that rests on such a change takes a *second look*, unless it knew of the change before it began.
//!
//! A [late null version](may_be_late) is such a change too. It needs no second look if all three
//! members have it: two had it by the time of the second answer, and at most one had a newer version.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_map::{Epoch, Map, Rule};
use cairn_store::{Key, Stat, Version};

use super::list::Lines;
use super::walk::{Next, Walk, one_name};
use crate::coordinator::get::undisputed;
use crate::coordinator::list::{Item, Scope};
use crate::coordinator::quorum_read::{Finding, Goal};
use crate::counters::Event;
use crate::{Coordinator, Error, key};

/// How often a read of one name starts over before it gives up.
const MOST_LOOKS: usize = 8;

/// A listing takes its second look once it has passed so many new changes, to bound its memory.
const CHANGES_PER_LOOK: usize = 4096;

impl Coordinator {
    /// Reads the current version of the name whose null version is at `null`. It may be a marker.
    pub(in crate::coordinator) async fn read_current(
        self: &Arc<Self>,
        null: &Key,
        goal: Goal,
    ) -> Result<Finding, Error> {
        for _ in 0..MOST_LOOKS {
            let floor = self.node.route(null).map_or(Epoch(0), |it| it.floor);
            let was_committed = self.committed.as_of_now(null);
            let Some(finding) = self.look(null, goal).await? else { continue };
            let shows_tags =
                matches!(goal, Goal::Contents { .. }) && self.obeys(Rule::SecondLookAtChangedTags);
            let is_unsure = |it: &Stat| {
                (shows_tags && it.version.step > 0)
                    || (!finding.is_unanimous
                        && may_be_late(&self.node.peek_map(), &finding.key, it)
                        && !was_committed(it.version))
            };
            let young = finding.holding.filter(|it| it.version.born_in() >= floor.0);
            let Some(stat) = young.filter(is_unsure) else {
                return Ok(finding);
            };
            self.node.counters.note(Event::SecondLook);
            let again = self.look(null, Goal::Stat).await;
            if matches!(&again, Ok(Some(it)) if it.is_still(&finding.key, stat.version)) {
                return Ok(finding);
            }
            self.discard(finding);
            again?;
        }
        Err(Error::Unavailable)
    }

    /// `None` if what it had found to be current was gone when it came to read that.
    async fn look(self: &Arc<Self>, null: &Key, goal: Goal) -> Result<Option<Finding>, Error> {
        if self.obeys(Rule::WriteBackTombstones) {
            let top = self.read_quorum(&key::top(null), goal).await?;
            let is_current = self.is_current(&top).await;
            if is_current == Ok(true) {
                return Ok(Some(top));
            }
            self.discard(top);
            is_current?;
        }
        Box::pin(self.look_beneath_top(null, goal)).await
    }

    /// Whether a read of a name's top has found what a get may answer with.
    async fn is_current(self: &Arc<Self>, top: &Finding) -> Result<bool, Error> {
        let Finding { key, route, holding, .. } = top;
        Ok(match *holding {
            _ if key::is_top(key) => false,
            None => true,
            Some(Stat { object: None, .. }) => false,
            Some(Stat { version, .. }) => {
                self.knows_committed(route, key, version)
                    || !self.obeys(Rule::ExactHolders)
                    || Box::pin(self.read_quorum(key, Goal::Stat)).await?.is_still(key, version)
            }
        })
    }

    async fn look_beneath_top(
        self: &Arc<Self>,
        null: &Key,
        goal: Goal,
    ) -> Result<Option<Finding>, Error> {
        let (mut items, was_in_doubt) = self.current_versions(one_name(null), 1, true).await?;
        let Some(Item::Entry(register, info)) = items.pop() else {
            let route = self.node.route(null)?;
            let is_alike = route.doubt.is_some() || !was_in_doubt;
            return Ok(is_alike.then(|| Finding::of(null.clone(), route, None)));
        };
        let finding = self.read_quorum(&register, goal).await?;
        // Only the finding's route tells the caller of a doubt.
        if finding.is_still(&register, info.version)
            && (finding.route.doubt.is_some() || !was_in_doubt)
        {
            return Ok(Some(finding));
        }
        self.discard(finding);
        Ok(None)
    }

    /// The first `limit` current versions in `scope` that are no markers, and their common prefixes.
    pub(in crate::coordinator) async fn current_objects(
        self: &Arc<Self>,
        scope: Scope,
        limit: usize,
    ) -> Result<Vec<Item>, Error> {
        Ok(self.current_versions(scope, limit, false).await?.0)
    }

    /// Also says whether any of it was in doubt.
    async fn current_versions(
        self: &Arc<Self>,
        mut scope: Scope,
        limit: usize,
        shows_markers: bool,
    ) -> Result<(Vec<Item>, bool), Error> {
        let (mut lines, mut known, mut looks) = (Lines::new(limit), BTreeSet::new(), 0);
        while looks < MOST_LOOKS {
            let (map, mut passed) = (self.node.map(), BTreeSet::new());
            // The first name that needs a second look, and how many lines come before it.
            let mut unsure: Option<(Key, usize)> = None;
            let walk = Walk { limit: limit - lines.items.len(), only_current: true, beneath: None };
            let visit = |register: Key, stat: Stat, is_null_unanimous: bool| {
                let null = key::null_of(&register);
                let info = undisputed(&register, &Some(stat), scope.possibly_stale)?;
                let is_change = match info {
                    None => map.obeys(Rule::SecondLook),
                    Some(_) => {
                        !is_null_unanimous && may_be_late(&self.node.peek_map(), &register, &stat)
                    }
                };
                let floor = || Some(map.partition(key::partition(&map, &null)?)?.floor);
                if is_change && Some(Epoch(stat.version.born_in())) >= floor() {
                    let change = (register.clone(), stat.version);
                    if !known.contains(&change) {
                        let (first, _) = unsure.get_or_insert((null.clone(), lines.items.len()));
                        if *first != null && passed.len() >= known.len() + CHANGES_PER_LOOK {
                            return Ok(Next::Stop);
                        }
                    }
                    passed.insert(change);
                }
                let Some(info) = info else { return Ok(Next::Older) };
                let is_shown = shows_markers || !info.is_marker();
                let next = is_shown.then(|| lines.add(&scope, register, info)).flatten();
                Ok(next.unwrap_or_else(|| Next::From(key::successor(&null))))
            };
            let was_in_doubt = self.walk_with_unanimity(scope.clone(), walk, visit).await?;
            let Some((null, sure_lines)) = unsure else { return Ok((lines.items, was_in_doubt)) };
            self.node.counters.note(Event::SecondLook);
            lines.items.truncate(sure_lines);
            passed.retain(|(register, _)| key::null_of(register) >= null);
            looks = if null == scope.range.start { looks + 1 } else { 1 };
            (scope.range.start, known) = (null, passed);
        }
        Err(Error::Unavailable)
    }
}

/// Whether `stat` is a null version from before the last change of mode. Its put may have reached a
/// quorum only after a version with an id had covered it, so that it never was current.
///
/// `map` must be no older than the answers that gave `stat`.
fn may_be_late(map: &Map, register: &Key, stat: &Stat) -> bool {
    let bucket = || map.bucket(key::bucket_of(register)?);
    // A conditional write keeps the epoch of what it replaces. A stream of those must not keep a
    // listing from finishing.
    let written_in = match stat.version.step {
        0 => key::position(register, stat).epoch,
        _ => stat.version.born_in(),
    };
    !key::is_version(register)
        && bucket().is_some_and(|it| written_in < it.mode_changes.last.0)
        && map.obeys(Rule::SecondLook)
}

impl Finding {
    /// Whether it is `version` of `register`, or what conditional writes have made of that.
    fn is_still(&self, register: &Key, version: Version) -> bool {
        let put = |it: Version| (it.epoch, it.counter, it.writer);
        let follows = |it: Version| it >= version && put(it) == put(version);
        self.key == register
            && self.holding.is_some_and(|it| it.object.is_some() && follows(it.version))
    }
}
