//! Background work that goes through the index, a slice at a time.
//!
//! Between slices the store yields, so a pass over millions of entries delays no request by more
//! than one slice. That is enough for writers, who leave their requests and go. A reader waits for
//! the store several times, and holds up its thread meanwhile, so with readers about the slices are
//! short, and the store rests between them.
//!
//! Checkpoints and compactions make leaves faster than a disk takes them. They get no slice while
//! the index has its share of the write window, or their output would fill memory and stop every
//! put.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use super::audit::Audit;
use super::extent_scan::Purpose;
use super::operation::Reply;
use super::survey::Survey;
use super::{Loader, Medium, Outcome, Store};
use crate::entry::Entry;
use crate::index::{Layers, Load, PinnedLeaves, Stop};
use crate::scheduler::Dependency;
use crate::summary::{Change, Summary};
use crate::tuning::{GENTLE_SHARE, GENTLE_SLICES, REST, SLICE_BYTES, UNCLAIMED_SUMMARY_BYTES};
use crate::{Control, Geometry, Observer};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct WalkId(u64);

/// What a walk is for.
pub enum Job {
    /// Fills the cache after opening.
    Warm,
    /// Shows an observer what is there. It is also told of changes behind the walk.
    Observe(Box<dyn Observer>, Reply<()>),
    /// The same, for one that only checks the store's observer.
    Recount(Box<dyn Observer>, Reply<()>),
    /// Recounts everything, likewise.
    Audit(Audit),
    /// Finds the pieces of the extents that were split, likewise.
    Survey(Survey),
    /// Of extents that were taken into use no earlier than this, by their clock.
    ReverseIndex(Purpose, u64),
    Checkpoint,
    /// Feeds the compaction that has this walk's id.
    Compaction,
}

struct Walk {
    job: Job,
    /// Everything before this key has been visited.
    from: Vec<u8>,
    pinned: PinnedLeaves,
    loading: bool,
}

impl Walk {
    fn is_ready(&self, medium: &Medium) -> bool {
        let writes = matches!(self.job, Job::Checkpoint | Job::Compaction);
        !(self.loading || (writes && medium.is_index_backlogged()))
    }
}

#[derive(Default)]
pub struct Walks {
    walks: BTreeMap<WalkId, Walk>,
    next_id: u64,
    yielding: bool,
    gentle_slices: u32,
    /// The observer, once it has seen the whole index.
    observer: Option<Box<dyn Observer>>,
    /// What an earlier opening's observer knew, until one takes that over.
    summary: Option<Summary>,
}

impl Walks {
    pub fn new(summary: Option<Summary>) -> Self {
        Self { summary, ..Self::default() }
    }

    /// Starts a walk over everything. It fills the cache too, and two would each load every leaf.
    pub fn start_in_place_of_warming(&mut self, job: Job) {
        self.walks.retain(|_, walk| !matches!(walk.job, Job::Warm));
        self.start(job);
    }

    pub fn start(&mut self, job: Job) -> WalkId {
        self.next_id += 1;
        let walk = Walk { job, from: Vec::new(), pinned: PinnedLeaves::default(), loading: false };
        self.walks.insert(WalkId(self.next_id), walk);
        WalkId(self.next_id)
    }

    pub fn any(&self) -> bool {
        !self.walks.is_empty()
    }

    /// A reader has come, and others are likely to follow.
    pub fn make_way(&mut self) {
        self.gentle_slices = GENTLE_SLICES;
    }

    pub fn cancel(&mut self, id: WalkId) {
        self.walks.remove(&id);
    }

    pub fn clear(&mut self) {
        self.walks.clear();
    }

    pub fn pinned(&mut self, id: WalkId) -> Option<&mut PinnedLeaves> {
        self.walks.get_mut(&id).map(|walk| &mut walk.pinned)
    }

    pub fn wake(&mut self, id: WalkId) {
        self.walks.entry(id).and_modify(|walk| walk.loading = false);
    }

    /// Tells those who have already passed `key`.
    pub fn entry_changed(
        &mut self,
        key: &[u8],
        old: Option<&Entry>,
        new: Option<&Entry>,
        geometry: &Geometry,
    ) {
        let change =
            Change { key, old: old.map(Entry::appearance), new: new.map(Entry::appearance) };
        if let Some(observer) = &mut self.observer {
            let contents = |it: Option<&Entry>| {
                let object = it?.object.as_ref()?;
                Some((object.attributes.etag, object.attributes.modified_ms))
            };
            let is_amended = contents(old).is_some_and(|it| Some(it) == contents(new));
            match change
                .old
                .zip(change.new)
                .filter(|(old, new)| is_amended && old != new && old.size_bytes == new.size_bytes)
            {
                Some((old, new)) => observer.amended(key, old, new),
                None => change.tell(&mut **observer),
            }
        } else if let Some(summary) = &mut self.summary {
            summary.append(&change);
        }
        for walk in self.walks.values_mut().filter(|walk| key < &walk.from[..]) {
            match &mut walk.job {
                Job::Observe(observer, _) | Job::Recount(observer, _) => {
                    change.tell(&mut **observer)
                }
                Job::Audit(audit) => audit.count(key, old, new, geometry),
                Job::Survey(survey) => survey.count(old, new, geometry),
                _ => {}
            }
        }
    }
}

impl Store {
    pub fn observe(&mut self, mut observer: Box<dyn Observer>) -> Outcome<()> {
        self.when_running(|store, reply| {
            store.walks.walks.retain(|_, walk| !matches!(walk.job, Job::Observe(..)));
            if store.walks.summary.take().and_then(|it| it.restore(&mut *observer)).is_some() {
                store.stats.restored_observers += 1;
                store.walks.observer = Some(observer);
                store.answer(reply, Ok(()), Dependency::NONE);
            } else {
                store.walks.start_in_place_of_warming(Job::Observe(observer, reply));
            }
        })
    }

    pub fn recount(&mut self, observer: Box<dyn Observer>) -> Outcome<()> {
        self.when_running(|store, reply| {
            store.walks.start(Job::Recount(observer, reply));
        })
    }

    /// What a checkpoint that began now should keep for the next opening's observer.
    pub(super) fn summary_to_keep(&mut self) -> Option<Summary> {
        let Walks { observer, summary, .. } = &mut self.walks;
        summary.take_if(|it| it.0.len() > UNCLAIMED_SUMMARY_BYTES);
        let summary = observer.as_deref().map_or_else(|| summary.clone(), Summary::of)?;
        let least_index_bytes = (summary.0.len() as u64).saturating_mul(self.config.summary_ratio);
        (self.index.tally.bytes >= least_index_bytes).then_some(summary)
    }

    pub(super) fn warm_index(&mut self) {
        if !self.index.runs.is_empty() {
            self.walks.start(Job::Warm);
        }
    }

    pub(super) fn schedule_walks(&mut self) {
        let Walks { walks, yielding, gentle_slices, .. } = &mut self.walks;
        let ready = walks.values().filter(|walk| walk.is_ready(&self.medium)).count() as u32;
        if walks.values().filter(|walk| !walk.loading).count() as u32 > ready {
            self.controls.note(Control::IndexBackpressure);
        }
        if ready > 0 && !std::mem::replace(yielding, true) {
            let rest = if *gentle_slices > 0 { REST * ready } else { Duration::ZERO };
            self.medium.scheduler.yield_for(rest);
        }
    }

    /// Gives each walk that is not waiting for the disk one slice.
    pub(super) fn step_walks(&mut self) {
        self.walks.yielding = false;
        if self.walks.gentle_slices > 0 {
            self.controls.note(Control::WalkThrottle);
        }
        let ready = self.walks.walks.iter().filter(|(_, walk)| walk.is_ready(&self.medium));
        for id in ready.map(|(id, _)| *id).collect::<Vec<_>>() {
            let Some(mut walk) = self.walks.walks.remove(&id) else { continue };
            match self.walk_slice(id, &mut walk) {
                Stop::End => self.end_walk(id, walk.job),
                stop => {
                    walk.loading = matches!(stop, Stop::Missed(_));
                    self.walks.walks.insert(id, walk);
                    if let Stop::Missed(miss) = stop {
                        self.load_leaves(Load::new(miss), Loader::Walk(id));
                    }
                }
            }
        }
        self.walks.gentle_slices = self.walks.gentle_slices.saturating_sub(1);
    }

    fn walk_slice(&mut self, id: WalkId, Walk { job, from, pinned, .. }: &mut Walk) -> Stop {
        let share = if self.walks.gentle_slices > 0 { GENTLE_SHARE } else { 1 };
        let Self { index, config, medium, .. } = self;
        let geometry = &medium.geometry;
        let mut slice = |layers: Layers, visit: &mut dyn FnMut(&[u8], &[u8])| {
            let (mut left, mut bytes) = (config.slice_entries.div_ceil(share), 0);
            index.walk(layers, from, pinned, |key, value, _| {
                visit(key, value);
                (left, bytes) = (left - 1, bytes + key.len() + value.len());
                let is_over = left == 0 || bytes >= SLICE_BYTES;
                if is_over { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            })
        };
        match job {
            Job::Warm if !index.cache_has_room() => Stop::End,
            Job::Warm => slice(Layers::All, &mut |_, _| {}),
            Job::Observe(observer, _) | Job::Recount(observer, _) => {
                slice(Layers::All, &mut |key, value| {
                    let new = Entry::decode(value).map(|it| it.appearance());
                    Change { key, old: None, new }.tell(&mut **observer);
                })
            }
            Job::Audit(audit) => slice(Layers::All, &mut |key, value| {
                audit.count(key, None, Entry::decode(value).as_ref(), geometry);
            }),
            Job::Survey(survey) => slice(Layers::All, &mut |key, value| {
                let entry = Entry::decode(value);
                survey.count(None, entry.as_ref(), geometry);
                let mut chunks = entry.iter().flat_map(Entry::chunks);
                if chunks.any(|chunk| geometry.is_flash(chunk.place.extent)) {
                    self.gc.scanner.note(key, entry.as_ref());
                }
            }),
            Job::ReverseIndex(purpose, born) => {
                let scanner = match purpose {
                    Purpose::Gc => &mut self.gc.scanner,
                    Purpose::Scrub => &mut self.scrub.scanner,
                };
                slice(Layers::Since(*born), &mut |key, value| {
                    scanner.visit(key, Entry::decode(value).as_ref())
                })
            }
            Job::Checkpoint => {
                let builder = self.checkpoints.builder();
                slice(Layers::Frozen, &mut |key, value| builder.push(key, value))
            }
            Job::Compaction => {
                let compaction = self.compactions.get(id);
                slice(Layers::Runs(&compaction.inputs), &mut |key, value| {
                    // The empty value of a forgotten key can go once there is nothing older under it.
                    if !(value.is_empty() && compaction.is_bottom) {
                        compaction.builder.push(key, value);
                    }
                })
            }
        }
    }

    fn end_walk(&mut self, id: WalkId, job: Job) {
        match job {
            Job::Warm => {}
            Job::Observe(observer, reply) => {
                self.walks.observer = Some(observer);
                // An idle disk would otherwise have to go through it all again after a crash.
                if self.index.tally.bytes > self.config.checkpoint_bytes {
                    self.checkpoints.request();
                }
                self.answer(reply, Ok(()), Dependency::NONE);
            }
            Job::Recount(mut observer, reply) => {
                // The walk passes over the entries of a lost leaf.
                if self.lost_leaves() == 0 {
                    observer.end_recount();
                }
                self.answer(reply, Ok(()), Dependency::NONE);
            }
            Job::Audit(audit) => self.end_audit(audit),
            Job::Survey(survey) => self.end_survey(survey),
            Job::ReverseIndex(purpose, _) => self.scanner(purpose).end_indexing(),
            Job::Checkpoint => self.checkpoints.builder().finish(),
            Job::Compaction => self.compactions.get(id).builder.finish(),
        }
    }
}
