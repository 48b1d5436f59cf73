//! Going through registers name by name, and within a name from the newest version down.
//!
//! Each register is resolved as a get would resolve it. Disks leave out what they think is not needed,
//! and say so. If it is needed after all, the round ends there and the next one asks for it.

use std::cmp::Reverse;
use std::future::ready;
use std::sync::Arc;

use cairn_map::Rule;
use cairn_store::{Key, Stat};
use futures::StreamExt;
use parking_lot::Mutex;

use crate::coordinator::list::{DISPUTES_AT_ONCE, MAX_BATCH, Scope, own_batch};
use crate::coordinator::quorum_read::Goal;
use crate::coordinator::quorum_scan::QuorumScan;
use crate::coordinator::tally::Holding;
use crate::message::{Page, Skip, VersionScan};
use crate::{Error, Position, Registers, VersionId, key};

/// The fewest entries that a round asks for. A name seldom needs more to show its current version.
pub(super) const LEAST_BATCH: usize = 8;

/// Where a visitor wants to go next.
pub enum Next {
    /// To the version beneath this one.
    Older,
    /// To the name with this null version, or the first one after it.
    From(Key),
    /// Nowhere.
    Stop,
}

/// How to walk a [`Scope`] of null versions.
#[derive(Default)]
pub struct Walk {
    /// About how many entries the visitor wants.
    pub limit: usize,
    /// Whether it wants none beneath a current version.
    pub only_current: bool,
    /// Whether it can do without the [names that show nothing](Skip::Hidden).
    pub only_objects: bool,
    /// To start beneath this position in the scope's first name, whose null version has that.
    pub beneath: Option<(Position, Holding)>,
}

/// A point in the order in which disks scan.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    null: Key,
    depth: Depth,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Depth {
    Before,
    Null,
    Own(Reverse<Position>),
}

impl Place {
    fn before(null: Key) -> Self {
        Self { null, depth: Depth::Before }
    }

    fn of(register: &Key) -> Self {
        let depth = match key::version_id(register) {
            VersionId::Null => Depth::Null,
            VersionId::Own(position) => Depth::Own(Reverse(position)),
        };
        Self { null: key::null_of(register), depth }
    }

    fn id(&self) -> Option<VersionId> {
        match self.depth {
            Depth::Before => None,
            Depth::Null => Some(VersionId::Null),
            Depth::Own(Reverse(position)) => Some(VersionId::Own(position)),
        }
    }
}

/// What the pages of a round have at some place.
enum Sighting {
    Register(Key),
    /// Some disk has said nothing from there on, up to here.
    Gap(Place, Skip),
}

/// A walk that is under way.
struct Walker<V> {
    visit: V,
    /// All up to here has been dealt with.
    done: Place,
    end: Place,
    /// The null version of the present name. Disks give it first, and it waits here for its position.
    null: Option<(Key, Stat)>,
    /// Whether the pages of all three members had that.
    is_null_unanimous: bool,
}

impl<V: FnMut(Key, Stat, bool) -> Result<Next, Error>> Walker<V> {
    fn show(&mut self, register: Key, stat: Stat) -> Result<(), Error> {
        self.done = match (self.visit)(register, stat, self.is_null_unanimous)? {
            Next::Older => return Ok(()),
            Next::From(null) => Place::before(null),
            Next::Stop => self.end.clone(),
        };
        self.null = None;
        Ok(())
    }

    /// Shows the null version that waits, if it stands above whatever is at `place`.
    fn approach(&mut self, place: &Place) -> Result<(), Error> {
        let is_due = |(null, stat): &mut (Key, Stat)| {
            *null != place.null || Depth::Own(Reverse(key::position(null, stat))) <= place.depth
        };
        self.null.take_if(is_due).map_or(Ok(()), |(null, stat)| self.show(null, stat))
    }

    fn take(&mut self, place: Place, register: Key, holding: Holding) -> Result<(), Error> {
        self.done = place;
        match holding {
            Some(stat) if key::is_version(&register) => return self.show(register, stat),
            Some(stat) => self.null = Some((register, stat)),
            None => {}
        }
        Ok(())
    }
}

impl Registers {
    /// Shows `visit` what each register in `scope` holds, tombstones included. Says whether any of that
    /// was in doubt, which is an error unless the scope allows it.
    pub async fn walk(
        self: &Arc<Self>,
        scope: Scope,
        walk: Walk,
        mut visit: impl FnMut(Key, Stat) -> Result<Next, Error>,
    ) -> Result<bool, Error> {
        self.walk_with_unanimity(scope, walk, |register, stat, _| visit(register, stat)).await
    }

    /// The same, and with a null version `visit` is told whether all three members had it at once.
    pub(super) async fn walk_with_unanimity(
        self: &Arc<Self>,
        mut scope: Scope,
        Walk { limit, only_current, mut only_objects, beneath }: Walk,
        visit: impl FnMut(Key, Stat, bool) -> Result<Next, Error>,
    ) -> Result<bool, Error> {
        let [done, end] =
            [&scope.range.start, &scope.range.end].map(|it| Place::before(it.clone()));
        let mut walker = Walker { visit, done, end, null: None, is_null_unanimous: false };
        if let Some((position, null)) = beneath {
            let null = null.filter(|it| key::position(&scope.range.start, it) < position);
            walker.null = null.map(|stat| (scope.range.start.clone(), stat));
            walker.done.depth = Depth::Own(Reverse(position));
        }
        let (mut batch, mut share) =
            (limit.clamp(LEAST_BATCH, MAX_BATCH), self.long_rounds.share());
        let (mut may_skip, mut is_stuck, mut was_in_doubt) = (true, false, false);
        while walker.done < walker.end {
            scope.range.start = walker.done.null.clone();
            let (after, only_current) = (walker.done.id(), only_current && may_skip);
            scope.versions = Some(VersionScan { after, only_current });
            batch = self.afford(&scope, batch, own_batch(limit), &mut share);
            let may_leave_out = only_objects && may_skip && !is_stuck;
            let quorum_scan = self.quorum_scan(&scope, batch, may_skip, may_leave_out).await?;
            if quorum_scan.has_left_out_too_much() {
                only_objects = false;
                continue;
            }
            was_in_doubt |= quorum_scan.is_in_doubt(&scope.anchor);
            if was_in_doubt && !scope.possibly_stale {
                return Err(Error::PossiblyStale);
            }
            let began_at = walker.done.clone();
            let ended_by = self.walk_round(&scope, &quorum_scan, &mut walker).await?;
            // A disk that has skipped too much may do so again, and each time would take a round.
            may_skip = matches!(ended_by, Skip::Rest | Skip::Hidden);
            // A page that ends at a hidden name has it, unlike the others. Then the next round can go on.
            is_stuck = ended_by == Skip::Hidden && walker.done == began_at;
            batch = self.longer_batch(&scope, batch);
        }
        Ok(was_in_doubt)
    }

    /// Goes as far as the pages do, and gives the kind of gap that was in the way.
    async fn walk_round(
        self: &Arc<Self>,
        scope: &Scope,
        quorum_scan: &QuorumScan,
        walker: &mut Walker<impl FnMut(Key, Stat, bool) -> Result<Next, Error>>,
    ) -> Result<Skip, Error> {
        let done = Mutex::new(walker.done.clone());
        let mut resolved = futures::stream::iter(self.sightings(scope, quorum_scan))
            .filter(|(place, it)| ready(matches!(it, Sighting::Gap(..)) || *place > *done.lock()))
            .map(|(place, sighting)| async move {
                let holding = match &sighting {
                    Sighting::Register(register) => self.holding(quorum_scan, register).await,
                    Sighting::Gap(..) => Ok(None),
                };
                (place, sighting, holding)
            })
            .buffered(DISPUTES_AT_ONCE);
        while walker.done < walker.end
            && let Some((place, sighting, holding)) = resolved.next().await
        {
            walker.approach(&place)?;
            match sighting {
                Sighting::Register(register) if place > walker.done => {
                    let holding = holding?;
                    if let (Depth::Null, Some(stat)) = (place.depth, holding) {
                        walker.is_null_unanimous = quorum_scan.is_unanimous(&register, stat);
                    }
                    walker.take(place, register, holding)?;
                }
                Sighting::Gap(until, skip) if until > walker.done => {
                    walker.done = place.max(walker.done.clone());
                    return Ok(skip);
                }
                _ => {}
            }
            done.lock().clone_from(&walker.done);
        }
        walker.approach(&walker.end.clone())?;
        walker.done = walker.end.clone();
        Ok(Skip::Rest)
    }

    /// In order, and a register before any gap that follows it.
    fn sightings(&self, scope: &Scope, quorum_scan: &QuorumScan) -> Vec<(Place, Sighting)> {
        let gap = |&(ref register, skip): &(Key, Skip)| {
            let (last, end) = (Place::of(register), scope.range.end.clone());
            let next_name = key::successor(&last.null);
            let (from, until) = match skip {
                Skip::Versions if !self.obeys(Rule::AskDeeper) => return None,
                Skip::Versions => (last, next_name),
                Skip::Names => {
                    (Place::before(next_name), key::beyond(scope.common_prefix(register)?))
                }
                Skip::Rest => (last, end),
                Skip::Hidden => return None,
            };
            Some((from, Sighting::Gap(Place::before(until), skip)))
        };
        let registers = quorum_scan.sightings().into_iter();
        let registers = registers.map(|(it, _)| (Place::of(&it), Sighting::Register(it)));
        let gaps = quorum_scan.pages().flat_map(|page| &page.skips).filter_map(gap);
        let mut all = Vec::from_iter(registers);
        if quorum_scan.pages().any(Page::lacks_hidden) {
            tracing::debug!(path = "names-left-out");
            let names = all.iter().map(|(place, _)| &place.null);
            let lacking = names.filter(|null| quorum_scan.may_lack_name(null)).map(|null| {
                let until = Place::before(key::successor(null));
                (Place::before(null.clone()), Sighting::Gap(until, Skip::Hidden))
            });
            all.extend(Vec::from_iter(lacking));
        }
        all.extend(gaps);
        all.sort_by(|(one, _), (other, _)| one.cmp(other));
        all
    }

    async fn holding(
        self: &Arc<Self>,
        quorum_scan: &QuorumScan,
        register: &Key,
    ) -> Result<Holding, Error> {
        if let Some(settled) = quorum_scan.settle(self, register) {
            return Ok(settled);
        }
        if !self.obeys(Rule::WriteBackTombstones) {
            let mut listed = quorum_scan.pages().flat_map(|page| &page.entries);
            if let Some((_, stat)) = listed.find(|(key, it)| key == register && it.object.is_none())
            {
                return Ok(Some(*stat));
            }
        }
        Ok(Box::pin(self.read_quorum(register, Goal::Stat)).await?.holding)
    }
}

/// The registers of one name, with no regard to doubt.
pub fn one_name(null: &Key) -> Scope {
    Scope::beside(null, null.clone()..key::successor(null))
}
