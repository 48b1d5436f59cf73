//! Listing the current versions.
//!
//! A listing goes through its range in stretches. It walks each once, and then takes second looks only
//! at the names that need one. What it is sure of stays, so writers cannot make it start over.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_store::Key;
use futures::future::try_join_all;

use super::list::Lines;
use super::second_look::{Look, Name};
use super::walk::{Next, Walk, one_name};
use crate::coordinator::list::{DISPUTES_AT_ONCE, Item, Scope};
use crate::{Error, Registers, key};

/// A stretch ends once it has so many changes, to bound its memory.
const CHANGES_PER_STRETCH: usize = 4096;

/// What a first look has found.
struct Stretch {
    /// In order. It lacks those that are surely hidden by a marker.
    names: Vec<Name>,
    /// Those of them for whose sake the rest of a common prefix was skipped.
    witnesses: BTreeSet<Key>,
    /// Where the next one begins.
    rest: Key,
}

impl Registers {
    /// The first `limit` current versions in `scope` that are no markers, and their common prefixes.
    pub(in crate::coordinator) async fn current_objects(
        self: &Arc<Self>,
        mut scope: Scope,
        limit: usize,
    ) -> Result<Vec<Item>, Error> {
        let (mut lines, mut has_lost_a_witness) = (Lines::new(limit), false);
        while lines.items.len() < limit && !scope.range.is_empty() {
            let wanted = limit - lines.items.len();
            let Stretch { mut names, witnesses, mut rest } =
                self.first_look(&scope, wanted, has_lost_a_witness).await?;
            self.make_sure(&scope, &mut names, wanted).await?;
            for Name { null, current, .. } in names {
                match current.filter(|(_, info)| !info.is_marker()) {
                    _ if null < scope.range.start => {}
                    Some((register, info)) => match lines.add(&scope, register, info) {
                        Some(Next::Stop) => return Ok(lines.items),
                        Some(Next::From(beyond)) => scope.range.start = beyond,
                        Some(Next::Older) | None => {}
                    },
                    None if witnesses.contains(&null) => {
                        (rest, has_lost_a_witness) = (key::successor(&null), true);
                        break;
                    }
                    None => {}
                }
            }
            scope.range.start = rest.max(scope.range.start);
        }
        Ok(lines.items)
    }

    /// Walks until `wanted` names seem to show. A listing that `has_lost_a_witness` takes only sure ones
    /// from then on, or it could follow a deleter through a folder, and start over at each name.
    async fn first_look(
        self: &Arc<Self>,
        scope: &Scope,
        wanted: usize,
        has_lost_a_witness: bool,
    ) -> Result<Stretch, Error> {
        let (mut names, mut witnesses) = (Vec::<Name>::new(), BTreeSet::new());
        let (mut rest, mut shown, mut changes) = (scope.range.end.clone(), 0, 0);
        let look = Look::begin(&self.node, scope);
        let visit = |register: Key, stat, is_null_unanimous| {
            let null = key::null_of(&register);
            let mut name = match names.pop_if(|it| it.null == null) {
                Some(name) => name,
                None if changes < CHANGES_PER_STRETCH => Name::unseen(null),
                None => {
                    rest = null;
                    return Ok(Next::Stop);
                }
            };
            changes -= name.changes.len();
            look.note(&mut name, register, stat, is_null_unanimous)?;
            changes += name.changes.len();
            name.is_sure = name.changes.is_empty();
            let shows = name.current.as_ref().is_some_and(|(_, info)| !info.is_marker());
            let may_witness = shows && (name.is_sure || !has_lost_a_witness);
            let next = match may_witness.then(|| scope.common_prefix(&name.null)).flatten() {
                Some(prefix) => {
                    witnesses.insert(name.null.clone());
                    Some(key::beyond(prefix))
                }
                None => name.current.is_some().then(|| key::successor(&name.null)),
            };
            if shows || !name.is_sure {
                names.push(name);
            }
            shown += usize::from(shows);
            Ok(match next {
                None => Next::Older,
                Some(next) if shown < wanted => Next::From(next),
                Some(next) => {
                    rest = next;
                    Next::Stop
                }
            })
        };
        let walk = Walk { limit: wanted, only_current: true, only_objects: true, beneath: None };
        self.walk_with_unanimity(scope.clone(), walk, visit).await?;
        Ok(Stretch { names, witnesses, rest })
    }

    /// One walk settles nearly all of `names`, however many they are. But it may take longer than a busy
    /// name stays the same, so each of the rest is then read as a get would.
    async fn make_sure(
        self: &Arc<Self>,
        scope: &Scope,
        names: &mut [Name],
        limit: usize,
    ) -> Result<(), Error> {
        if names.iter().filter(|it| !it.is_sure).count() > DISPUTES_AT_ONCE {
            self.look_at(scope, names, limit).await?;
        }
        let mut busy = Vec::from_iter(names.iter_mut().filter(|it| !it.is_sure));
        for some in busy.chunks_mut(DISPUTES_AT_ONCE) {
            let (share, mut looks) = (limit / some.len(), Vec::new());
            for name in some {
                let own = Scope { possibly_stale: scope.possibly_stale, ..one_name(&name.null) };
                looks.push(async move { self.look_until_sure(&own, name, share).await });
            }
            try_join_all(looks).await?;
        }
        Ok(())
    }
}
