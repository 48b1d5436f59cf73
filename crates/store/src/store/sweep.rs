//! Reading the live chunks of surveyed extents in disk order, and verifying them. Reclamation and
//! scrub both do this, and differ in what they do next.
//!
//! A chunk that cannot be read is moved as zeros, and its extent reset. So after each failed read
//! comes a *control read* elsewhere. If those fail too, the fault is not the chunk's, and the store
//! stops rather than destroy everything that it sweeps.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use cairn_disk::Priority;

use super::survey::Survey;
use super::walks::Job;
use super::{Reading, Store};
use crate::chunk::{Chunk, Sectors};
use crate::entry::Entry;
use crate::extent::Role;
use crate::place::{ExtentId, Place};
use crate::probe::ATTEMPTS;
use crate::{Edge, Geometry};

/// A survey takes on no more extents once it expects this many entries, as they stay in memory.
const SURVEY_ENTRIES: u64 = 128 * 1024;
/// Nor more than this share of the disk.
const SURVEY_SHARE: u32 = 8;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Reclaim,
    Scrub,
}

/// A chunk, and the best that could be read of it.
pub struct Swept {
    pub chunk: Chunk,
    /// `None` if no read succeeded.
    pub bytes: Option<Bytes>,
    pub intact: bool,
    /// Reads of this chunk alone.
    attempts: u8,
}

impl Swept {
    fn take_from(&mut self, sectors: &Sectors, geometry: &Geometry) {
        self.bytes = sectors.slice(self.chunk.place, self.chunk.footprint(geometry));
        self.intact = self.chunk.slots(geometry).all(|slot| slot.verify(sectors).is_some());
    }
}

/// What a sweep is reading.
enum InFlight {
    /// These chunks of the stretch.
    Chunks(Range<usize>),
    /// The start of this one of the log's extents. Any would do, but no one sector can be relied on.
    Control(usize),
}

#[derive(Default)]
pub struct Sweeper {
    pub survey: Option<Survey>,
    /// The extents that a pass over the index is at work on, if one is.
    surveying: Option<BTreeSet<ExtentId>>,
    /// Surveyed extents that have not been swept.
    pub unswept: Vec<ExtentId>,
    /// Where the sweep goes on. Its extent is pinned.
    pub at: Option<Place>,
    /// The chunks of the current stretch. They are for the taking when no read is in flight.
    pub stretch: Vec<Swept>,
    reading: Option<InFlight>,
}

impl Sweeper {
    pub fn note(&mut self, key: &[u8], entry: Option<&Entry>) {
        if let Some(survey) = &mut self.survey {
            survey.note(key, entry);
        }
    }

    /// Takes an entry from the pass over the index.
    pub fn visit(&mut self, key: &[u8], entry: Option<&Entry>) {
        let sought =
            |chunk: &Chunk| self.surveying.iter().any(|it| it.contains(&chunk.place.extent));
        if entry.is_some_and(|entry| entry.chunks().iter().any(sought)) {
            self.note(key, entry);
        }
    }

    pub fn forget(&mut self, extent: ExtentId) {
        self.surveying.iter_mut().for_each(|extents| _ = extents.remove(&extent));
        self.unswept.retain(|&other| other != extent);
        if let Some(survey) = &mut self.survey {
            survey.forget(extent);
        }
    }

    pub fn end_survey(&mut self) {
        self.unswept.extend(self.surveying.take().into_iter().flatten());
    }

    pub fn is_surveying(&self) -> bool {
        self.surveying.is_some()
    }

    pub fn is_reading(&self) -> bool {
        self.reading.is_some()
    }

    /// Whether it waits for the index or the disk.
    pub fn is_busy(&self) -> bool {
        self.is_surveying() || self.is_reading()
    }
}

impl Store {
    pub(super) fn sweeper(&mut self, purpose: Purpose) -> &mut Sweeper {
        match purpose {
            Purpose::Reclaim => &mut self.reclaim.sweeper,
            Purpose::Scrub => &mut self.scrub.sweeper,
        }
    }

    /// Surveys as many of `extents`, from the first on, as is worth one pass over the index.
    /// Those that are surveyed already can be swept meanwhile, and those `being_left` are still
    /// followed. Returns the ones that it took.
    pub(super) fn begin_survey(
        &mut self,
        purpose: Purpose,
        mut extents: Vec<ExtentId>,
        being_left: &[ExtentId],
    ) -> Vec<ExtentId> {
        let table = &self.medium.extents;
        let bytes_per_entry = table.live_bytes / self.index.tally.entries.max(1);
        let mut bytes = 0;
        let fitting = extents.iter().take_while(|&&extent| {
            bytes += table[extent].usage.live_bytes;
            bytes <= SURVEY_ENTRIES.saturating_mul(bytes_per_entry)
        });
        let most = (self.medium.geometry.extents() / SURVEY_SHARE) as usize;
        let count = fitting.count().clamp(1, most);
        extents.truncate(count);

        let sweeper = self.sweeper(purpose);
        let mut sought: BTreeSet<_> = extents.iter().copied().collect();
        sweeper.unswept.retain(|extent| sought.remove(extent));
        let followed = extents.iter().chain(being_left).copied().collect();
        sweeper.survey.get_or_insert_default().turn_to(followed);
        let table = &self.medium.extents;
        if let Some(born) = sought.iter().map(|&extent| table[extent].usage.born).min() {
            self.sweeper(purpose).surveying = Some(sought);
            self.walks.start(Job::Survey(purpose, born));
            self.stats.surveys += 1;
        }
        extents
    }

    pub(super) fn begin_sweep(&mut self, purpose: Purpose, extent: ExtentId) {
        self.medium.extents.pin(extent);
        let sweeper = self.sweeper(purpose);
        sweeper.unswept.retain(|&other| other != extent);
        sweeper.at = Some(Place::start_of(extent));
    }

    /// Reads the next stretch of the extent being swept, or ends the sweep if there is none.
    pub(super) fn sweep_on(&mut self, purpose: Purpose) {
        let Some(at) = self.sweeper(purpose).at.take() else { return };
        let geometry = self.medium.geometry;
        let mut chunks = Vec::new();
        let reach_bytes = self.stretch_bytes(purpose);
        if self.medium.extents[at.extent].held_bytes > 0 && purpose == Purpose::Reclaim {
            let ahead = at..Place { offset: geometry.extent_bytes, ..at };
            chunks.extend(self.holds.chunks().filter(|chunk| ahead.contains(&chunk.place)));
        }
        let sweeper = self.sweeper(purpose);
        let indexed = || sweeper.survey.iter().flat_map(|survey| survey.chunks_from(at));
        let Some(first) = indexed().take(1).chain(chunks.iter().copied()).min() else {
            return self.medium.extents.unpin(at.extent);
        };
        let limit = first.place.plus(reach_bytes);
        chunks.extend(indexed().take_while(|chunk| chunk.place < limit));
        chunks.sort_unstable();
        chunks.dedup();
        chunks.truncate(chunks.iter().take_while(|chunk| chunk.end(&geometry) <= limit).count());

        sweeper.at = chunks.last().map(|last| last.place.plus(1));
        let unread = |chunk| Swept { chunk, bytes: None, intact: false, attempts: 0 };
        sweeper.stretch = chunks.into_iter().map(unread).collect();
        let all = 0..sweeper.stretch.len();
        self.read_stretch(purpose, all);
    }

    /// A hard disk reclaims in longer stretches, to seek less, unless they would go ahead of clients.
    fn stretch_bytes(&self, purpose: Purpose) -> u32 {
        let long = purpose == Purpose::Reclaim
            && self.medium.scheduler.seeks()
            && self.housekeeping_priority() == Priority::Background;
        self.medium.geometry.sweep_bytes() * if long { 2 } else { 1 }
    }

    pub(super) fn handle_sweep_read(&mut self, purpose: Purpose, sectors: Option<Sectors>) {
        let geometry = self.medium.geometry;
        let sweeper = self.sweeper(purpose);
        match (sweeper.reading.take(), &sectors) {
            (None, _) => return,
            (Some(InFlight::Chunks(read)), Some(sectors)) => {
                sweeper.stretch[read]
                    .iter_mut()
                    .for_each(|swept| swept.take_from(sectors, &geometry));
            }
            (Some(InFlight::Chunks(_)), None) => return self.control_sweep(purpose, 0),
            (Some(InFlight::Control(nth)), None) => return self.control_sweep(purpose, nth + 1),
            (Some(InFlight::Control(_)), Some(_)) => {}
        }
        // A fault that passes must not cost a chunk, and one bad sector must not cost its neighbours.
        let doubtful =
            sweeper.stretch.iter().position(|swept| !swept.intact && swept.attempts < ATTEMPTS);
        if let Some(nth) = doubtful {
            sweeper.stretch[nth].attempts += 1;
            self.stats.rereads += 1;
            self.read_stretch(purpose, nth..nth + 1);
        }
    }

    fn control_sweep(&mut self, purpose: Purpose, nth: usize) {
        self.sweeper(purpose).reading = Some(InFlight::Control(nth));
        self.read_control(nth, self.sweep_priority(purpose), Reading::Sweep(purpose));
    }

    fn read_stretch(&mut self, purpose: Purpose, which: Range<usize>) {
        let geometry = self.medium.geometry;
        let sweeper = self.sweeper(purpose);
        let chunks = sweeper.stretch[which.clone()].iter().map(|swept| swept.chunk);
        let start = sweeper.stretch[which.start].chunk.place;
        let end = chunks.map(|chunk| chunk.end(&geometry)).max().unwrap_or(start);
        sweeper.reading = Some(InFlight::Chunks(which));

        // Chunks that are still in the log may be on their way to the disk.
        let extent = &self.medium.extents[start.extent];
        let after =
            if extent.role == Role::Log { self.log.dependency() } else { extent.replayed_until };
        let after = self.medium.scheduler.edge(Edge::BatchBeforeSweep, after);
        let priority = self.sweep_priority(purpose);
        self.medium.read((start, end), priority, after, Reading::Sweep(purpose));
    }

    fn sweep_priority(&self, purpose: Purpose) -> Priority {
        match purpose {
            Purpose::Reclaim => self.housekeeping_priority(),
            Purpose::Scrub => Priority::Background,
        }
    }
}
