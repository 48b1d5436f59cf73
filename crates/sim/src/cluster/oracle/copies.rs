//! What every drive has held of one key, from the start of the run. This is the ground truth.
//!
//! It takes an autopsy of each state of each drive, so it is gathered only once something looks
//! wrong.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use cairn_cluster::read_label;
use cairn_map::DiskId;
use cairn_store::{Birth, Key, Stat, Version};

use crate::cluster::machine::Start;
use crate::cluster::machinery::{Contents, Drive};
use crate::cluster::{Machine, World};

/// Stands for a write that only drives which had been harmed can have flushed, where no autopsy
/// finds it.
pub(super) const UNSEEN: Version =
    Version { epoch: u64::MAX, counter: 0, writer: 0, step: 0, born: Birth::MIN };

/// The past of one key on all drives.
pub(super) struct Copies(pub Vec<Timeline>);

/// The past of one key on one drive.
#[derive(Clone)]
pub(super) struct Timeline {
    pub machine: Rc<Machine>,
    pub drive: Drive,
    /// In order. The first is the blank drive.
    states: Rc<Vec<State>>,
}

/// The timelines that have been gathered, so that no state is read twice for the same key.
#[derive(Default)]
pub struct Timelines(RefCell<BTreeMap<Key, Vec<Timeline>>>);

#[derive(Clone, Copy)]
pub(super) struct State {
    pub since: Duration,
    /// Which disk the drive was, and how often that had flushed, if it would have opened.
    pub disk: Option<(DiskId, u64)>,
    pub entry: Option<Stat>,
    /// Whether every byte of the entry could be read.
    is_intact: bool,
    pub by_fault: bool,
}

impl State {
    fn of(world: &World, contents: &Contents, key: &Key) -> Self {
        let (outline, &Contents { since, by_fault, .. }) = (contents.outline(), contents);
        let autopsy = outline.may_have(key).then(|| contents.autopsy());
        let entry = autopsy.as_ref().and_then(|it| it.stat(key));
        let is_intact = autopsy.is_some_and(|it| it.holds(key, Version::default()));
        let disk = outline
            .opened
            .and_then(|it| Some((read_label(it.label, world.map().cluster())?, it.flush_count)));
        Self { since, disk, entry, is_intact, by_fault }
    }

    /// Whether its index has `version` or a higher one.
    pub fn shows(&self, version: Version) -> bool {
        self.entry.is_some_and(|entry| entry.version >= version)
    }

    /// Whether it has that intact.
    pub fn holds(&self, version: Version) -> bool {
        self.shows(version) && self.is_intact
    }
}

impl Timeline {
    /// Every state up to the one at `time`.
    pub fn until(&self, time: Duration) -> &[State] {
        &self.states[..self.states.partition_point(|state| state.since <= time).max(1)]
    }

    /// The state at `time`.
    pub fn at(&self, time: Duration) -> State {
        self.until(time)[self.until(time).len() - 1]
    }

    /// Its node's starts that had found it without `version` by `now`. A node may wait long before it
    /// opens a drive, so one counts from a later fault if it had written nothing there until then.
    pub fn starts_without(&self, version: Version, now: Duration) -> Vec<Start> {
        let starts = self.machine.starts();
        let ends = starts.iter().skip(1).map(|next| next.down_since).chain([Duration::MAX]);
        let finds_it_gone = |(start, end): (&Start, Duration)| {
            let later = self.until(now).iter().skip(self.until(start.at).len());
            let faults = later.take_while(|it| it.by_fault && it.since < end).map(|it| it.since);
            let at =
                [start.at].into_iter().chain(faults).find(|&at| !self.at(at).shows(version))?;
            (at <= now).then(|| Start { at, ..start.clone() })
        };
        starts.iter().zip(ends).filter_map(finds_it_gone).collect()
    }

    /// The disk and the flush count that its node found at a `start` without `version` of `key`. A drive
    /// that no autopsy opens may still open with the node's note.
    pub fn found_at(&self, start: &Start, key: &Key, version: Version) -> Option<(DiskId, u64)> {
        self.at(start.at).disk.or_else(|| {
            let (disk, _) = self.until(start.at).iter().rev().find_map(|it| it.disk)?;
            let past = self.drive.between(Duration::ZERO, start.at);
            let label = past.iter().rev().find_map(|it| it.outline().opened)?.label;
            let notes = start.in_folder.iter().chain(&start.in_registry);
            let noted = notes.filter(|it| it.0 == disk).map(|it| it.1).max()?;
            let store = past.last()?.autopsy_with_note(label, noted);
            let opened = store.opened.as_ref().ok().filter(|_| !store.shows(key, version))?;
            Some((disk, opened.flush_count))
        })
    }

    /// Whether it may have flushed at `time` what its states do not show.
    pub fn may_hide(&self, time: Duration) -> bool {
        self.machine.writes_on_after_harm(&self.drive, time)
    }

    /// The states of `key` as its running stores had flushed them, where rot hides that from an autopsy.
    fn with_twins(&self, key: &Key) -> Self {
        let mut states = self.states.to_vec();
        for (state, contents) in states.iter_mut().zip(self.drive.past()) {
            if contents.store().is_some()
                && contents.outline_in_use().may_have(key)
                && let Some(entry) = contents.in_use().stat(key)
                && !state.shows(entry.version)
            {
                state.entry = Some(entry);
            }
        }
        Self { states: states.into(), ..self.clone() }
    }

    /// Whether it may have flushed something unseen by `time`, which a further fault does not undo.
    fn may_have_hidden(&self, time: Duration) -> bool {
        let last_write = self.until(time).iter().rfind(|state| !state.by_fault);
        match self.at(time).by_fault {
            true => last_write.is_some_and(|state| self.may_hide(state.since)),
            false => self.may_hide(time),
        }
    }

    /// The highest version that its states show up to `time`.
    fn highest(&self, time: Duration) -> Option<Version> {
        self.until(time).iter().filter_map(|it| Some(it.entry?.version)).max()
    }

    /// Whether a node gave it a good copy of that very write after `time`.
    pub fn receives(&self, version: Version, time: Duration) -> bool {
        let has_it = |it: &State| {
            it.is_intact && it.entry.is_some_and(|it| it.version.is_same_write(version))
        };
        let mut steps = self.states.windows(2).filter(|it| it[1].since >= time && !it[1].by_fault);
        steps.any(|it| !has_it(&it[0]) && has_it(&it[1]))
    }

    /// Whether `noted` is a flush count from before it had `version`, and just the one with which a
    /// node that has the note opens it at `time`. Such a note shows no loss.
    pub fn matches_note(&self, noted: u64, version: Version, time: Duration) -> bool {
        let with_it = self.until(time).iter().find(|it| it.shows(version)).and_then(|it| it.disk);
        let matches = with_it.is_some_and(|(_, count)| noted < count)
            && self.drive.between(time, time)[0].bears_out(noted);
        if matches {
            let bare = self.at(time).disk;
            tracing::info!("{bare:?} opens at its note of {noted}; the write came at {with_it:?}");
        }
        matches
    }

    /// Whether it had flushed `version` or a higher one by `time`.
    pub fn had_flushed(&self, version: Version, time: Duration) -> bool {
        self.until(time).iter().any(|state| state.shows(version))
    }
}

/// Each change, for the trace.
impl fmt::Display for Timeline {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a drive of n{}:", self.machine.id.0)?;
        let gist =
            |it: &State| (it.disk.map(|it| it.0), it.entry.map(|it| it.version), it.is_intact);
        for state in self.states.chunk_by(|a, b| gist(a) == gist(b)).map(|run| run[0]) {
            let cause = if state.by_fault { ", by a fault" } else { "" };
            write!(f, "\n    from {:.6?}{cause}: {:?}", state.since, gist(&state))?;
        }
        Ok(())
    }
}

impl Copies {
    pub fn of(world: &World, key: &Key) -> Self {
        let mut known = world.timelines.0.borrow_mut();
        let timelines = known.entry(key.clone()).or_default();
        for (machine, drive) in world.drives() {
            if timelines.iter().all(|it| it.drive != drive) {
                timelines.push(Timeline { machine, drive, states: Rc::default() });
            }
        }
        for timeline in timelines.iter_mut() {
            let new = &timeline.drive.past()[timeline.states.len()..];
            Rc::make_mut(&mut timeline.states)
                .extend(new.iter().map(|it| State::of(world, it, key)));
            tracing::info!("{key:?} on {timeline}");
        }
        Self(timelines.clone())
    }

    /// The same, with what harmed drives hide. That takes a second autopsy of each of their states.
    pub fn with_twins(&self, key: &Key) -> Self {
        Self(self.0.iter().map(|it| it.with_twins(key)).collect())
    }

    /// Every entry that any drive had flushed by `time`, many times over.
    pub fn entries(&self, time: Duration) -> impl Iterator<Item = Stat> {
        self.0.iter().flat_map(move |it| it.until(time)).filter_map(|state| state.entry)
    }

    /// When the first drive had flushed `version` or a higher one.
    pub fn first_flush(&self, version: Version) -> Option<Duration> {
        let states = self.0.iter().flat_map(|timeline| timeline.states.iter());
        states.filter(|state| state.shows(version)).map(|state| state.since).min()
    }

    /// When the second had.
    pub fn second_flush(&self, version: Version) -> Option<Duration> {
        let first = |it: &Timeline| Some(it.states.iter().find(|it| it.shows(version))?.since);
        let mut flushes = Vec::from_iter(self.0.iter().filter_map(first));
        flushes.sort_unstable();
        flushes.get(1).copied()
    }

    /// The highest tombstone that any drive had flushed by `time`, of those no higher than `highest`.
    pub fn tombstone_up_to(&self, highest: Option<Version>, time: Duration) -> Option<Version> {
        let tombstones = self.entries(time).filter(|it| it.object.is_none()).map(|it| it.version);
        tombstones.filter(|&version| Some(version) <= highest).max()
    }

    /// The highest version that two drives had reached by `time`, or [`UNSEEN`] if two may hide
    /// theirs. No answer shows a higher one.
    pub fn highest_on_two(&self, time: Duration) -> Option<Version> {
        self.highest_on_two_during(time, time)
    }

    /// The same for an answer that was asked for at `asked`. It may rest on what a drive said at any
    /// moment since, even if that drive's node has restarted before the answer.
    pub fn highest_on_two_during(&self, asked: Duration, time: Duration) -> Option<Version> {
        let hides = |it: &Timeline| {
            let changes = it.until(time).iter().map(|state| state.since).filter(|&at| at > asked);
            changes.chain([asked, time]).any(|at| it.may_have_hidden(at))
        };
        self.second_highest(|it| if hides(it) { Some(UNSEEN) } else { it.highest(time) })
    }

    /// The highest version that two drives are seen to have reached by `time`.
    pub fn highest_seen_on_two(&self, time: Duration) -> Option<Version> {
        self.second_highest(|it| it.highest(time))
    }

    fn second_highest(&self, of: impl Fn(&Timeline) -> Option<Version>) -> Option<Version> {
        let mut highest: Vec<_> = self.0.iter().map(of).collect();
        highest.sort_unstable();
        highest.into_iter().nth_back(1).flatten()
    }
}
