//! Reading the live chunks of chosen extents in disk order, and verifying them. Garbage collection
//! and scrub both do this, and differ in what they do next.
//!
//! A block that cannot be read is moved as zeros, and its extent reset. So after each failed read
//! comes a *control read* elsewhere. If those fail too, the fault is not the chunk's, and the store
//! stops rather than destroy everything that it scans. One follows each wrong read of a block too.
//! Garbage collection holds nothing against the block unless that one verifies, and otherwise waits.

use std::collections::{BTreeMap, BTreeSet};

use cairn_disk::Priority;

use super::reverse_index::ReverseIndex;
use super::scanned::Scanned;
use super::walks::Job;
use super::{Reading, Store};
use crate::chunk::{Chunk, Sectors};
use crate::entry::Entry;
use crate::extent::Role;
use crate::place::{ExtentId, Place};
use crate::probe::{ATTEMPTS, MOST_READINGS};
use crate::superblock::{self, Superblock};
use crate::tuning::{REVERSE_INDEX_SHARE, reverse_index_entries};
use crate::{Edge, Key};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Gc,
    Scrub,
}

/// What a scan wants to have read.
#[derive(Clone, Copy)]
enum Target {
    Stretch,
    /// A doubtful block of this chunk of the stretch.
    Block(usize),
}

struct InFlight {
    target: Target,
    /// The read of that went wrong, and this copy of the superblock is being read.
    control: Option<usize>,
    /// One of these reads gave bytes, though not the right ones.
    has_answered: bool,
}

#[derive(Default)]
pub struct ExtentScanner {
    pub reverse_index: Option<ReverseIndex>,
    /// The extents that a pass over the index is at work on, if one is.
    indexing: Option<BTreeSet<ExtentId>>,
    /// Extents in the reverse index that have not been scanned.
    pub unscanned: Vec<ExtentId>,
    /// Where the scan goes on. Its extent is pinned.
    pub at: Option<Place>,
    /// The chunks of the current stretch. They are for the taking when no read is in flight.
    pub stretch: Vec<Scanned>,
    reading: Option<InFlight>,
}

impl ExtentScanner {
    pub fn note(&mut self, key: &[u8], entry: Option<&Entry>) {
        if let Some(reverse_index) = &mut self.reverse_index {
            reverse_index.note(key, entry);
        }
    }

    /// Takes an entry from the pass over the index.
    pub fn visit(&mut self, key: &[u8], entry: Option<&Entry>) {
        let sought =
            |chunk: &Chunk| self.indexing.iter().any(|it| it.contains(&chunk.place.extent));
        if entry.is_some_and(|entry| entry.chunks().iter().any(sought)) {
            self.note(key, entry);
        }
    }

    pub fn forget(&mut self, extent: ExtentId) {
        self.indexing.iter_mut().for_each(|extents| _ = extents.remove(&extent));
        self.unscanned.retain(|&other| other != extent);
        if let Some(reverse_index) = &mut self.reverse_index {
            reverse_index.forget(extent);
        }
    }

    /// Drops all but what it knows of the flash.
    pub fn clear(&mut self) {
        let reverse_index = self.reverse_index.take().and_then(ReverseIndex::without_chosen);
        *self = Self { reverse_index, ..Self::default() };
    }

    pub fn first_owner_on_flash(&self) -> Option<(Key, Entry)> {
        let (key, entry) = self.reverse_index.as_ref()?.first_lasting_owner()?;
        Some((key.clone(), entry.clone()))
    }

    pub fn end_indexing(&mut self) {
        self.unscanned.extend(self.indexing.take().into_iter().flatten());
    }

    pub fn is_indexing(&self) -> bool {
        self.indexing.is_some()
    }

    pub fn is_reading(&self) -> bool {
        self.reading.is_some()
    }

    /// Whether it waits for the index or the disk.
    pub fn is_busy(&self) -> bool {
        self.is_indexing() || self.is_reading()
    }
}

impl Store {
    pub(super) fn scanner(&mut self, purpose: Purpose) -> &mut ExtentScanner {
        match purpose {
            Purpose::Gc => &mut self.gc.scanner,
            Purpose::Scrub => &mut self.scrub.scanner,
        }
    }

    /// Builds the reverse index for as many of `extents`, from the first on, as is worth one pass
    /// over the index. Those that it has already can be scanned meanwhile, and those `being_left`
    /// are still followed. Returns the ones that it took.
    pub(super) fn begin_indexing(
        &mut self,
        purpose: Purpose,
        mut extents: Vec<ExtentId>,
        being_left: &[ExtentId],
    ) -> Vec<ExtentId> {
        let table = &self.medium.extents;
        let bytes_per_entry = table.live_bytes / self.index.tally.entries.max(1);
        let (mut bytes, most_entries) = (0, reverse_index_entries(self.index.tally.entries));
        let fitting = extents.iter().take_while(|&&extent| {
            bytes += table[extent].usage.live_bytes;
            bytes <= most_entries.saturating_mul(bytes_per_entry)
        });
        let most = (self.medium.geometry.extents() / REVERSE_INDEX_SHARE) as usize;
        let count = fitting.count().clamp(1, most);
        extents.truncate(count);

        let scanner = self.scanner(purpose);
        let mut sought: BTreeSet<_> = extents.iter().copied().collect();
        scanner.unscanned.retain(|extent| sought.remove(extent));
        let followed = extents.iter().chain(being_left).copied().collect();
        scanner.reverse_index.get_or_insert_default().turn_to(followed);
        let table = &self.medium.extents;
        if let Some(born) = sought.iter().map(|&extent| table[extent].usage.born).min() {
            self.scanner(purpose).indexing = Some(sought);
            self.walks.start(Job::ReverseIndex(purpose, born));
            self.stats.reverse_index_builds += 1;
        }
        extents
    }

    pub(super) fn begin_scan(&mut self, purpose: Purpose, extent: ExtentId) {
        self.medium.extents.pin(extent);
        let scanner = self.scanner(purpose);
        scanner.unscanned.retain(|&other| other != extent);
        scanner.at = Some(Place::start_of(extent));
    }

    /// Reads the next stretch of the extent being scanned, or ends the scan if there is none.
    pub(super) fn continue_scan(&mut self, purpose: Purpose) {
        let Some(at) = self.scanner(purpose).at.take() else { return };
        let geometry = self.medium.geometry;
        let mut chunks = Vec::new();
        let reach_bytes = self.stretch_bytes();
        if self.medium.extents[at.extent].held_bytes > 0 && purpose == Purpose::Gc {
            let ahead = at..Place { offset: geometry.extent_bytes, ..at };
            chunks.extend(self.holds.chunks().filter(|chunk| ahead.contains(&chunk.place)));
        }
        let scanner = self.scanner(purpose);
        let indexed =
            || scanner.reverse_index.iter().flat_map(|reverse_index| reverse_index.chunks_from(at));
        let Some(first) = indexed().take(1).chain(chunks.iter().copied()).min() else {
            return self.medium.extents.unpin(at.extent);
        };
        let limit = first.place.plus(reach_bytes);
        chunks.extend(indexed().take_while(|chunk| chunk.place < limit));
        chunks.sort_unstable();
        chunks.dedup();
        chunks.truncate(chunks.iter().take_while(|chunk| chunk.end(&geometry) <= limit).count());

        scanner.at = chunks.last().map(|last| last.place.plus(1));
        let end = chunks.iter().map(|chunk| chunk.end(&geometry)).max().unwrap_or(first.place);
        scanner.stretch = chunks.into_iter().map(Scanned::unread).collect();
        self.read_for_scan(purpose, Target::Stretch, (first.place, end));
    }

    /// A hard disk is read in longer stretches, to seek less.
    fn stretch_bytes(&self) -> u32 {
        self.medium.geometry.scan_bytes() * if self.medium.scheduler.seeks() { cairn_disk::knob!("stretch", 2) as u32 } else { 1 }
    }

    pub(super) fn handle_scan_read(
        &mut self,
        purpose: Purpose,
        start: Place,
        sectors: Option<Sectors>,
    ) {
        let geometry = self.medium.geometry;
        let scanner = self.scanner(purpose);
        let Some(InFlight { target, control, has_answered }) = scanner.reading.take() else {
            return;
        };
        let (sectors, stretch) = (sectors.as_ref(), &mut scanner.stretch);
        let has_answered = has_answered || sectors.is_some();
        let wants_control = match (target, control) {
            (Target::Stretch, None) => {
                stretch.iter_mut().for_each(|it| it.take_stretch(sectors, &geometry));
                !has_answered
            }
            (Target::Block(nth), None) => !stretch[nth].take_block(sectors, &geometry),
            (_, Some(_)) if purpose == Purpose::Scrub => sectors.is_none(),
            (_, Some(copy)) => {
                let has_verified =
                    sectors.is_some_and(|it| superblock::is_sound_control(&it.bytes));
                let is_over = has_verified || (has_answered && copy + 1 == Superblock::COPIES);
                if let (true, Target::Block(nth)) = (is_over, target) {
                    stretch[nth].take_control(has_verified.then_some(copy));
                }
                !is_over
            }
        };
        if wants_control {
            let copy = control.map_or(0, |copy| copy + 1);
            scanner.reading = Some(InFlight { target, control: Some(copy), has_answered });
            let priority = self.scan_priority(purpose);
            return self.read_control(start, copy, priority, Reading::ExtentScan(purpose));
        }
        // A fault that passes must not cost a block, and one bad sector must not cost its neighbours.
        let mut doubtful = scanner.stretch.iter().enumerate().filter(|(_, it)| it.is_doubtful());
        let next = match purpose {
            // It cannot get past a chunk that stays doubtful.
            Purpose::Gc => {
                doubtful.next().and_then(|(nth, it)| Some((nth, it.to_reread(MOST_READINGS)?)))
            }
            Purpose::Scrub => doubtful.find_map(|(nth, it)| Some((nth, it.to_reread(ATTEMPTS)?))),
        };
        if let Some((nth, slot)) = next {
            self.stats.rereads += 1;
            self.read_for_scan(purpose, Target::Block(nth), (slot.place, slot.end()));
        }
    }

    /// Has the owners of `chunks`, which a scan could not verify, repaired.
    pub(super) fn report_scanned(&mut self, purpose: Purpose, chunks: impl Iterator<Item = Chunk>) {
        let Some(reverse_index) = &self.scanner(purpose).reverse_index else { return };
        let mut damaged = BTreeMap::new();
        for chunk in chunks {
            for (key, entry) in reverse_index.owners_of(chunk) {
                damaged.insert(key.clone(), (entry.version, chunk.nonce));
            }
        }
        for (key, (version, nonce)) in damaged {
            self.record_damage(key, version, nonce, None);
        }
    }

    fn read_for_scan(&mut self, purpose: Purpose, target: Target, (start, end): (Place, Place)) {
        self.scanner(purpose).reading =
            Some(InFlight { target, control: None, has_answered: false });
        // Chunks that are still in the log may be on their way to the disk.
        let extent = &self.medium.extents[start.extent];
        let after =
            if extent.role == Role::Log { self.log.dependency() } else { extent.replayed_until };
        let after = self.medium.scheduler.edge(Edge::BatchBeforeScan, after);
        let priority = self.scan_priority(purpose);
        self.medium.read((start, end), priority, after, Reading::ExtentScan(purpose));
    }

    fn scan_priority(&self, purpose: Purpose) -> Priority {
        match purpose {
            Purpose::Gc => self.background_priority(),
            Purpose::Scrub => Priority::Background,
        }
    }
}
