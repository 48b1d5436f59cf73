//! Making sure that what a walk took for a name's current version ever was that.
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

use super::walk::{Next, Walk};
use crate::coordinator::get::undisputed;
use crate::coordinator::list::Scope;
use crate::counters::Event;
use crate::{Error, Node, ObjectInfo, Registers, key};

/// How often a read of one name starts over before it gives up.
pub(super) const MOST_LOOKS: usize = 8;

/// What the last look has found of one name.
pub struct Name {
    pub null: Key,
    /// Its current version, which may be a marker, and the register of that.
    pub current: Option<(Key, ObjectInfo)>,
    /// The changes on which that rests.
    pub changes: BTreeSet<(Key, Version)>,
    /// Whether all of those were known before that look began.
    pub is_sure: bool,
}

impl Name {
    pub fn unseen(null: Key) -> Self {
        Self { null, current: None, changes: BTreeSet::new(), is_sure: false }
    }
}

/// One walk in search of current versions.
pub struct Look<'a> {
    node: &'a Node,
    /// From before it began. Changes beneath this map's floors count as known.
    map: Arc<Map>,
    possibly_stale: bool,
}

impl<'a> Look<'a> {
    pub fn begin(node: &'a Node, scope: &Scope) -> Self {
        Self { node, map: node.map(), possibly_stale: scope.possibly_stale }
    }

    /// Takes in the next register of `name`.
    pub fn note(
        &self,
        name: &mut Name,
        register: Key,
        stat: Stat,
        is_null_unanimous: bool,
    ) -> Result<(), Error> {
        let (map, info) = (&self.map, undisputed(&register, &Some(stat), self.possibly_stale)?);
        let is_change = match info {
            None => map.obeys(Rule::SecondLook),
            Some(_) => !is_null_unanimous && may_be_late(&self.node.peek_map(), &register, &stat),
        };
        let floor = || Some(map.partition(key::partition(map, &register)?)?.floor);
        if is_change && Some(Epoch(stat.version.born_in())) >= floor() {
            name.changes.insert((register.clone(), stat.version));
        }
        name.current = info.map(|info| (register, info));
        Ok(())
    }
}

impl Registers {
    /// Looks at nothing but `name`, so that a look is over before the next change comes.
    pub(super) async fn look_until_sure(
        self: &Arc<Self>,
        scope: &Scope,
        name: &mut Name,
        limit: usize,
    ) -> Result<bool, Error> {
        for _ in 0..MOST_LOOKS {
            let was_in_doubt = self.look_at(scope, std::slice::from_mut(name), limit).await?;
            if name.is_sure {
                return Ok(was_in_doubt);
            }
        }
        Err(Error::Unavailable)
    }

    /// Looks once at those of `names` that are not sure, asking for `limit` entries at first. They must
    /// be in order. Says whether any of them was in doubt.
    pub(super) async fn look_at(
        self: &Arc<Self>,
        scope: &Scope,
        names: &mut [Name],
        limit: usize,
    ) -> Result<bool, Error> {
        let mut names = Vec::from_iter(names.iter_mut().filter(|it| !it.is_sure));
        let (Some(first), Some(last)) = (names.first(), names.last()) else { return Ok(false) };
        let range = first.null.clone()..key::successor(&last.null);
        let known = Vec::from_iter(names.iter_mut().map(|name| {
            name.current = None;
            std::mem::take(&mut name.changes)
        }));
        if known.iter().any(|changes| !changes.is_empty()) {
            self.node.counters.note(Event::SecondLook);
        }
        let look = Look::begin(&self.node, scope);
        let visit = |register: Key, stat, is_null_unanimous| {
            let null = key::null_of(&register);
            let next = match names.binary_search_by(|name| name.null.cmp(&null)) {
                Ok(at) => {
                    look.note(names[at], register, stat, is_null_unanimous)?;
                    if names[at].current.is_none() {
                        return Ok(Next::Older);
                    }
                    at + 1
                }
                Err(at) => at,
            };
            Ok(names.get(next).map_or(Next::Stop, |name| Next::From(name.null.clone())))
        };
        let walk = Walk { limit, only_current: true, ..Walk::default() };
        let was_in_doubt =
            self.walk_with_unanimity(Scope { range, ..scope.clone() }, walk, visit).await?;
        for (name, known) in names.into_iter().zip(known) {
            name.is_sure = name.changes.is_subset(&known);
        }
        Ok(was_in_doubt)
    }
}

/// Whether `stat` is a null version from before the last change of mode. Its put may have reached a
/// quorum only after a version with an id had covered it, so that it never was current.
///
/// `map` must be no older than the answers that gave `stat`.
pub(super) fn may_be_late(map: &Map, register: &Key, stat: &Stat) -> bool {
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
