//! What clients sent and got back about one name, and the promises that this must keep.
//!
//! All answers must fit one order of the requests, each at an instant between its start and its
//! answer. A write that failed takes effect before every acknowledged write that began after its
//! answer, or never. There are two exceptions, which `docs/promises.md` states.
//!
//! 1. A listing is no snapshot. It reads each version by itself, and may leave out one of which no
//!    client had been told.
//! 2. A plain put or delete does not end a failed write to the null version or to one that exists,
//!    unless it writes that version too. Such a write still never lands above it.

use std::collections::BTreeSet;
use std::fmt;

use super::search::{Verdict, search};
use super::steps::Plan;
use super::{Content, Id, Mode, Rank, Tags, Version};

/// What an answer has shown. Not every answer shows the tags.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Sight<R> {
    /// This is the newest version.
    Current(Version<R>, Option<Tags>),
    /// The name has no version.
    Nothing,
    /// It has none, or the newest is a marker.
    NoObject,
    /// This version exists.
    Exists(Version<R>, Option<Tags>),
    /// No version has this id.
    Missing(Id<R>),
}

impl<R: Rank> Sight<R> {
    pub(super) fn shown(self) -> Option<(Version<R>, Option<Tags>)> {
        match self {
            Self::Current(version, tags) | Self::Exists(version, tags) => Some((version, tags)),
            Self::Nothing | Self::NoObject | Self::Missing(_) => None,
        }
    }

    pub(super) fn id(self) -> Option<Id<R>> {
        match self {
            Self::Missing(id) => Some(id),
            _ => self.shown().map(|it| it.0.id),
        }
    }
}

/// A request, with what is known of its answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action<R> {
    /// A put, a completion, or with [`Content::Marker`] a delete of the name.
    Put {
        /// What it writes.
        content: Content,
        /// If it has a condition, what that was found to hold of.
        over: Option<Sight<R>>,
        /// The id in its acknowledgement. A delete in an unversioned bucket has none.
        id: Option<Id<R>>,
    },
    /// A delete by id, and what it found if the answer says so.
    Remove(Id<R>, Option<Sight<R>>),
    /// A change of tags.
    Tag {
        /// What the version holds that it met.
        content: Content,
        /// Which that was. A failed request for the current version does not say.
        id: Option<Id<R>>,
        /// The new tags.
        tags: Tags,
    },
    /// A get, a line in a listing of objects, or a condition that did not hold.
    Read(Sight<R>),
    /// A listing of all the name's versions.
    List {
        /// Newest first.
        versions: Vec<Version<R>>,
        /// Whether it took several requests, between which the null version may have moved.
        is_paged: bool,
    },
    /// A change of the bucket's versioning.
    SetMode(Mode),
}

/// What a client learned of its request. One that was refused, and a read that failed, are left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It was answered or acknowledged at this time.
    Done(u64),
    /// It was answered with an error at this time, and may yet take effect.
    Failed(u64),
    /// No answer came.
    Unknown,
}

/// One line of a history. Times come from one clock, and those that touch count as concurrent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Operation<R> {
    /// A time before the request was sent.
    pub start: u64,
    /// How and when it ended.
    pub outcome: Outcome,
    /// What was asked and answered.
    pub action: Action<R>,
}

impl<R: Rank> Operation<R> {
    pub(super) fn end(&self) -> u64 {
        match self.outcome {
            Outcome::Done(end) | Outcome::Failed(end) => end,
            Outcome::Unknown => u64::MAX,
        }
    }

    pub(super) fn is_done(&self) -> bool {
        matches!(self.outcome, Outcome::Done(_))
    }

    pub(super) fn sight(&self) -> Option<Sight<R>> {
        match self.action {
            Action::Put { over: sight, .. } | Action::Remove(_, sight) => sight,
            Action::Read(sight) => Some(sight),
            Action::Tag { .. } | Action::List { .. } | Action::SetMode(_) => None,
        }
    }

    /// The versions that it has met or made.
    pub fn versions(&self) -> impl Iterator<Item = Version<R>> {
        let (own, listed) = match &self.action {
            &Action::Put { content, id, .. } | &Action::Tag { content, id, .. } => {
                (id.map(|id| Version { id, content }), &[][..])
            }
            Action::List { versions, .. } => (None, &versions[..]),
            _ => (None, &[][..]),
        };
        let seen = self.sight().and_then(Sight::shown).map(|it| it.0);
        seen.into_iter().chain(own).chain(listed.iter().copied())
    }
}

/// Every request about one name, and every change of its bucket's mode, in any order.
#[derive(Clone, Debug)]
pub struct History<R> {
    /// The bucket's mode at the start, when the name has no versions.
    pub first_mode: Mode,
    /// The requests.
    pub operations: Vec<Operation<R>>,
    /// Versions that may come and go at will, because nothing is promised of them.
    pub ignored: BTreeSet<Id<R>>,
    /// Markers that failed deletes have left, and no answer names. They too may come and go.
    pub unnamed_markers: BTreeSet<R>,
}

/// A small part of a history that breaks a promise by itself.
#[derive(Clone, Debug)]
pub struct Violation<R> {
    /// When the answer came that nothing explains.
    pub at: u64,
    /// The versions that it takes.
    pub ids: BTreeSet<Id<R>>,
    reason: &'static str,
    operations: Vec<Operation<R>>,
}

impl<R: Rank> History<R> {
    /// One in which every version counts.
    pub fn new(first_mode: Mode, operations: Vec<Operation<R>>) -> Self {
        Self { first_mode, operations, ignored: BTreeSet::new(), unnamed_markers: BTreeSet::new() }
    }

    /// Whether it keeps every promise. This spends no time on saying why not.
    pub fn holds(&self) -> bool {
        matches!(self.verdict(), Verdict::Holds)
    }

    /// Checks every promise. A history that takes too long to decide fails too.
    pub fn check(&self) -> Result<(), Violation<R>> {
        match self.verdict() {
            Verdict::Holds => Ok(()),
            Verdict::Broken(reason) => Err(self.shrink(reason)),
            Verdict::Undecided => Err(self.violation(u64::MAX, "too tangled to be checked")),
        }
    }

    /// The history as it stood just before `now`.
    #[must_use]
    pub fn before(&self, now: u64) -> Self {
        let as_it_stood = |it: &Operation<R>| {
            let action = match it.action {
                _ if it.end() < now => return Some(it.clone()),
                Action::Read(_) | Action::List { .. } => return None,
                Action::Put { content, over, .. } => Action::Put { content, over, id: None },
                Action::Remove(id, _) => Action::Remove(id, None),
                Action::Tag { .. } | Action::SetMode(_) => it.action.clone(),
            };
            Some(Operation { start: it.start, outcome: Outcome::Unknown, action })
        };
        let begun = self.operations.iter().filter(|it| it.start < now);
        let mut past = Self { operations: begun.filter_map(as_it_stood).collect(), ..self.clone() };
        let named = past.markers();
        // A marker that was acknowledged is the work of that request alone.
        let later = self.operations.iter().filter(|it| it.start >= now);
        let later = BTreeSet::from_iter(later.filter_map(|it| match it.action {
            Action::Put { id: Some(Id::Own(rank)), .. } => Some(rank),
            _ => None,
        }));
        past.unnamed_markers.extend(&(&self.markers() - &named) - &later);
        past
    }

    /// The markers that answers have named, but for null ones.
    pub fn markers(&self) -> BTreeSet<R> {
        let rank = |it| match it {
            Version { id: Id::Own(rank), content: Content::Marker } => Some(rank),
            _ => None,
        };
        self.operations.iter().flat_map(Operation::versions).filter_map(rank).collect()
    }

    fn ids(&self) -> BTreeSet<Id<R>> {
        let named = self.operations.iter().flat_map(Operation::versions).map(|it| it.id);
        named.chain([Id::Null]).filter(|it| !self.ignored.contains(it)).collect()
    }

    fn verdict(&self) -> Verdict {
        Plan::of(self).map_or_else(Verdict::Broken, |plan| search(&plan))
    }

    /// Cuts off the end, and then ignores ever fewer versions at a time, while it stays broken.
    fn shrink(&self, mut reason: &'static str) -> Violation<R> {
        let mut is_broken = |history: &Self| match history.verdict() {
            Verdict::Broken(why) => {
                reason = why;
                true
            }
            _ => false,
        };
        let done = self.operations.iter().filter(|it| it.is_done());
        let ends = Vec::from_iter(BTreeSet::from_iter(done.map(Operation::end)));
        let first = ends.partition_point(|&end| !is_broken(&self.before(end + 1)));
        let at = ends.get(first).copied().unwrap_or(u64::MAX - 1);
        let mut least = self.before(at + 1);
        let mut count = least.ids().len();
        while count > 1 {
            count = count.div_ceil(2);
            for ids in Vec::from_iter(least.ids()).chunks(count) {
                least.ignored.extend(ids);
                if !is_broken(&least) {
                    least.ignored.retain(|it| !ids.contains(it));
                }
            }
        }
        least.violation(at, reason)
    }

    fn violation(&self, at: u64, reason: &'static str) -> Violation<R> {
        let ids = self.ids();
        let versions = self.operations.iter().flat_map(Operation::versions);
        let contents = versions.filter(|it| ids.contains(&it.id)).map(|it| it.content);
        let contents = BTreeSet::from_iter(contents);
        let matters = |it: &&Operation<R>| match it.action {
            _ if it.end() == at || it.versions().any(|it| ids.contains(&it.id)) => true,
            Action::Put { content, id: None, .. } | Action::Tag { content, id: None, .. } => {
                contents.contains(&content) || content == Content::Marker && ids.contains(&Id::Null)
            }
            Action::Remove(id, _) | Action::Read(Sight::Missing(id)) => ids.contains(&id),
            Action::SetMode(_) => ids.is_empty() || ids.contains(&Id::Null),
            _ => false,
        };
        let mut operations = Vec::from_iter(self.operations.iter().filter(matters).cloned());
        for operation in &mut operations {
            if let Action::List { versions, .. } = &mut operation.action {
                versions.retain(|it| ids.contains(&it.id));
            }
        }
        operations.sort_by_key(|it| it.start);
        Violation { at, ids, reason, operations }
    }
}

impl<R: Rank> fmt::Display for Violation<R> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, at {}, with the versions {:?}", self.reason, self.at, self.ids)?;
        self.operations.iter().try_for_each(|Operation { start, outcome, action }| {
            write!(f, "\n{start:>14} .. {outcome:?}  {action:?}")
        })
    }
}
