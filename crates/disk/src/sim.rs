//! A disk in memory that does nothing until it is told to.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use indexmap::IndexMap;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxBuildHasher;

use crate::cache::{CachedWrite, WriteCache, WriteCount};
use crate::crash::{Crash, Fate};
use crate::faults::{Fault, Placement};
use crate::{Command, Completion, FLASH_OFFSET, Faults, Image, Io, IoError, IoId};

/// A smaller disk keeps the zeros that it is given too, so that rot may strike them.
const SPARSE_FROM_BYTES: u64 = 64 << 20;

/// A simulated disk, with no threads or clock. The same seed and calls give the same results.
///
/// A request takes effect when the caller completes it. One that is unaligned or out of bounds is
/// a bug in the submitter, and panics.
#[derive(Debug, Clone)]
pub struct SimDisk {
    size_bytes: u64,
    flash_bytes: u64,
    sector_bytes: usize,
    rng: Xoshiro256PlusPlus,
    faults: Faults,
    flash_faults: Option<Faults>,
    medium: Image,
    revision: u64,
    /// One for each [`Part`].
    caches: [WriteCache; 2],
    unreadable_sectors: BTreeSet<u64>,
    zeroed_reads: u64,
    in_flight: IndexMap<IoId, InFlight, FxBuildHasher>,
    by_age: BTreeMap<u64, IoId>,
    counters: Counters,
    harm: Vec<Harm>,
}

/// One of the two drives of a disk that has a [flash area](FLASH_OFFSET).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Part {
    /// All but that area.
    Platter,
    /// The area.
    Flash,
}

impl Part {
    const BOTH: [Self; 2] = [Self::Platter, Self::Flash];

    fn at(offset: u64) -> Self {
        if offset < FLASH_OFFSET { Self::Platter } else { Self::Flash }
    }

    fn of(command: &Command) -> Self {
        if command.is_for_flash() { Self::Flash } else { Self::Platter }
    }
}

#[derive(Debug, Clone)]
struct InFlight {
    io: Io,
    serial: u64,
    submitted_at: WriteCount,
}

/// Bytes that a fault made wrong or unreadable. Only a test can know this.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Harm {
    /// Which bytes.
    pub span: Range<u64>,
    /// They stay so until they are written again. Otherwise it befell only one read.
    pub lasting: bool,
}

/// What a simulated disk has done and suffered.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Counters {
    /// Requests of any kind that were submitted.
    pub submitted: u64,
    /// The bytes asked for by reads that completed, well or badly.
    pub read_bytes: u64,
    /// Writes that completed, well or badly.
    pub writes: u64,
    /// Requests that failed.
    pub errors: u64,
    /// Requests that succeeded with a wrong bit.
    pub flips: u64,
    /// Writes that landed in the wrong place.
    pub misdirected_writes: u64,
}

impl SimDisk {
    /// A healthy disk of zeros.
    pub fn new(size_bytes: u64, sector_bytes: usize, seed: u64) -> Self {
        Self {
            size_bytes,
            flash_bytes: 0,
            sector_bytes,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            faults: Faults::default(),
            flash_faults: None,
            medium: Image::default(),
            revision: 0,
            caches: Default::default(),
            unreadable_sectors: BTreeSet::new(),
            zeroed_reads: 0,
            in_flight: IndexMap::default(),
            by_age: BTreeMap::new(),
            counters: Counters::default(),
            harm: Vec::new(),
        }
    }

    /// The disk's size.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// The size of its flash area. A new disk has none.
    pub fn flash_bytes(&self) -> u64 {
        self.flash_bytes
    }

    /// Adds, resizes or with 0 unplugs the flash area. What it holds is there again once it fits.
    pub fn set_flash_bytes(&mut self, bytes: u64) {
        self.flash_bytes = bytes;
        self.revision += 1;
    }

    /// Makes the flash area what it is in `image`: blank, another disk's, or as it once was. What
    /// is cached or unreadable there is forgotten, and the platter stays as it is.
    pub fn replace_flash(&mut self, image: &Image) {
        self.take_cached(Part::Flash);
        self.unreadable_sectors.split_off(&(FLASH_OFFSET / self.sector_bytes as u64));
        self.medium.copy_from(image, FLASH_OFFSET..u64::MAX);
        self.revision += 1;
    }

    /// Gives the flash area faults of its own. With `None` it has those of the platter.
    pub fn set_flash_faults(&mut self, faults: Option<Faults>) {
        self.flash_faults = faults;
    }

    /// What has happened so far.
    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// What the last request to complete has spoilt unannounced, or could not read rightly.
    pub fn last_harm(&self) -> &[Harm] {
        &self.harm
    }

    /// Starts a new random sequence, so that clones can meet different fates.
    pub fn reseed(&mut self, seed: u64) {
        self.rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    }

    /// Applies to requests that complete from now on, and outlasts crashes.
    pub fn set_faults(&mut self, faults: Faults) {
        self.faults = faults;
    }

    /// The next so many `reads` give zeros, whatever the medium holds. This outlasts crashes too.
    pub fn read_as_zeros(&mut self, reads: u64) {
        self.zeroed_reads = reads;
    }

    /// What was last set.
    pub fn faults(&self) -> Faults {
        self.faults
    }

    /// Puts `io` in flight.
    pub fn submit(&mut self, io: Io) {
        let part = Part::of(&io.command);
        if let Err(error) = io.command.check(self.end_of(part), self.sector_bytes) {
            panic!("{error}");
        }
        let (id, serial) = (io.id, self.counters.submitted);
        self.counters.submitted += 1;
        self.by_age.insert(serial, id);
        let request = InFlight { io, serial, submitted_at: self.cache(part).completed() };
        assert!(self.in_flight.insert(id, request).is_none(), "{id:?} is already in flight");
    }

    /// The requests in flight, oldest first.
    pub fn in_flight(&self) -> impl ExactSizeIterator<Item = &Io> + DoubleEndedIterator {
        self.by_age.values().map(|id| &self.in_flight[id].io)
    }

    /// How many writes have completed and are not yet durable.
    pub fn unflushed_writes(&self) -> usize {
        self.caches.iter().map(WriteCache::len).sum()
    }

    /// Completes the request that has waited longest.
    pub fn complete_oldest(&mut self) -> Option<Completion> {
        let id = *self.by_age.values().next()?;
        Some(self.complete(id))
    }

    /// Completes the request that `choice` picks, modulo their number, in constant time.
    pub fn complete_any(&mut self, choice: usize) -> Option<Completion> {
        let (&id, _) = self.in_flight.get_index(choice.checked_rem(self.in_flight.len())?)?;
        Some(self.complete(id))
    }

    /// Carries out `id`, which must be in flight.
    pub fn complete(&mut self, id: IoId) -> Completion {
        let request = self.in_flight.swap_remove(&id).expect("only what is in flight completes");
        self.by_age.remove(&request.serial);
        let command = request.io.command;
        let part = Part::of(&command);
        let (faults, end) = (self.faults_of(part), self.end_of(part));
        let fault = faults.draw(&mut self.rng, &command, end, self.sector_bytes);
        self.harm = self.harm_of(&command, fault);
        let mut result = Ok(Bytes::new());
        match command {
            Command::Read { offset, len } => result = self.read(offset, len, fault),
            Command::Write { offset, data } => self.write(offset, &data, fault),
            Command::Flush | Command::FlushFlash => self.flush(part, request.submitted_at, fault),
            Command::Yield(_) => {}
        }
        let result = fault.and_then(Fault::error).map_or(result, Err);
        self.counters.errors += u64::from(result.is_err());
        self.counters.flips += u64::from(matches!(fault, Some(Fault::Flip(_))));
        Completion { id, result }
    }

    /// The submitter dies and the power stays on. Completed writes stay readable and volatile.
    /// Those in flight join them wholly, partly or not at all. Nothing in flight completes.
    pub fn kill_process(&mut self) {
        self.crash(&[]);
    }

    /// The power fails: every write that is not durable is kept, dropped or torn, in any order.
    /// Nothing in flight completes.
    pub fn lose_power(&mut self) {
        self.crash(&Part::BOTH);
    }

    /// The same for one part. To the other, only the submitter has died.
    pub fn lose_power_of(&mut self, part: Part) {
        self.crash(&[part]);
    }

    fn crash(&mut self, without_power: &[Part]) {
        let in_flight = self.abandon_in_flight();
        for part in Part::BOTH {
            let has_power = !without_power.contains(&part);
            let mut writes = if has_power { Vec::new() } else { self.take_cached(part) };
            writes.extend(in_flight.iter().filter(|it| Part::at(it.offset) == part).cloned());
            // A disk with no flash draws nothing for it, so that its seeds keep their meaning.
            if part == Part::Flash && writes.is_empty() {
                continue;
            }
            let kept = self.after_power_cut(writes);
            match has_power {
                true => kept.into_iter().for_each(|write| self.keep_in_cache(write)),
                false => self.persist(kept),
            }
        }
    }

    /// A random byte that was durably written, if any was.
    pub fn random_written_offset(&mut self) -> Option<u64> {
        let pieces = self.medium.written().len();
        let piece = self.medium.written().nth(self.rng.random_range(0..pieces.max(1)))?;
        Some(self.rng.random_range(piece))
    }

    /// Rot: inverts one random bit of the durable byte at `offset`.
    pub fn flip_bit(&mut self, offset: u64) {
        let mut byte = self.medium.read(offset, 1);
        Fault::Flip(self.rng.random_range(0..8)).corrupt(&mut byte);
        self.medium.write(offset, byte.into());
        self.revision += 1;
    }

    /// Rot: reads of the sector that holds `offset` fail until it is written again.
    pub fn spoil_sector(&mut self, offset: u64) {
        self.unreadable_sectors.insert(offset / self.sector_bytes as u64);
        self.revision += 1;
    }

    /// What a faultless read would return now.
    pub fn peek(&self, offset: u64, len: usize) -> Vec<u8> {
        let mut bytes = self.medium.read(offset, len);
        self.cache(Part::at(offset)).lay_over(offset, &mut bytes);
        bytes
    }

    /// What is durable now.
    pub fn snapshot(&self) -> Image {
        self.medium.clone()
    }

    /// Rises whenever what is durable changes.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// An idle disk with what is durable on this one, and the same bad sectors.
    pub fn durable(&self) -> Self {
        let (medium, unreadable_sectors) = (self.medium.clone(), self.unreadable_sectors.clone());
        let blank = Self::new(self.size_bytes, self.sector_bytes, 0);
        Self { medium, unreadable_sectors, flash_bytes: self.flash_bytes, ..blank }
    }

    /// Makes `image` the disk's contents, and forgets all else: what is in flight, cached or
    /// unreadable. An empty image makes a blank disk.
    pub fn roll_back(&mut self, image: Image) {
        self.abandon_in_flight();
        self.swap_medium(image);
    }

    /// The same behind the submitter's back: what is in flight goes on, and meets `image`.
    pub fn swap_medium(&mut self, image: Image) {
        Part::BOTH.into_iter().for_each(|part| drop(self.take_cached(part)));
        self.unreadable_sectors.clear();
        self.medium = image;
        self.revision += 1;
    }

    fn end_of(&self, part: Part) -> u64 {
        match part {
            Part::Platter => self.size_bytes,
            Part::Flash => FLASH_OFFSET + self.flash_bytes,
        }
    }

    fn faults_of(&self, part: Part) -> Faults {
        self.flash_faults.filter(|_| part == Part::Flash).unwrap_or(self.faults)
    }

    fn cache(&self, part: Part) -> &WriteCache {
        &self.caches[part as usize]
    }

    fn keep_in_cache(&mut self, write: CachedWrite) {
        self.caches[Part::at(write.offset) as usize].push(write.offset, write.data);
    }

    fn take_cached(&mut self, part: Part) -> Vec<CachedWrite> {
        let cache = &mut self.caches[part as usize];
        cache.take_before(cache.completed())
    }

    fn harm_of(&self, command: &Command, fault: Option<Fault>) -> Vec<Harm> {
        let Some(span) = command.span() else { return Vec::new() };
        let (start, len) = (span.start, span.end - span.start);
        let lasting = matches!(command, Command::Write { .. });
        let at = |start: u64, len: u64, lasting| Harm { span: start..start + len, lasting };
        let mut harm = match fault {
            Some(Fault::Flip(bit)) => vec![at(start + bit as u64 / 8, 1, lasting)],
            Some(Fault::Misdirected(to)) => vec![at(start, len, true), at(to, len, true)],
            Some(Fault::Refused) if !lasting => vec![at(start, len, false)],
            _ => Vec::new(),
        };
        if !lasting {
            let sector_bytes = self.sector_bytes as u64;
            let unreadable = self.unreadable_sectors.range(self.sectors(start, len as usize));
            harm.extend(unreadable.map(|sector| at(sector * sector_bytes, sector_bytes, true)));
        }
        harm
    }

    fn read(&mut self, offset: u64, len: usize, fault: Option<Fault>) -> Result<Bytes, IoError> {
        self.counters.read_bytes += len as u64;
        if self.zeroed_reads > 0 {
            self.zeroed_reads -= 1;
            return Ok(vec![0; len].into());
        }
        if let Some(sector) = self.unreadable_sectors.range(self.sectors(offset, len)).next() {
            return Err(IoError(format!("sector {sector} is unreadable")));
        }
        if fault.is_none()
            && !self.cache(Part::at(offset)).touches(offset, len)
            && let Some(bytes) = self.medium.share(offset, len)
        {
            return Ok(bytes);
        }
        let mut bytes = self.peek(offset, len);
        if let Some(fault) = fault {
            fault.corrupt(&mut bytes);
        }
        Ok(bytes.into())
    }

    fn write(&mut self, offset: u64, data: &[u8], fault: Option<Fault>) {
        self.counters.writes += 1;
        self.counters.misdirected_writes += u64::from(matches!(fault, Some(Fault::Misdirected(_))));
        // A copy, because the submitter's buffer may be far larger than the write.
        let data = Bytes::copy_from_slice(data);
        let Placement { offset, data, fate } = Placement::of(&mut self.rng, offset, data, fault);
        if fate == Fate::Kept {
            let sectors = self.sectors(offset, data.len());
            self.unreadable_sectors.retain(|sector| !sectors.contains(sector));
        }
        for part in self.landed(CachedWrite { offset, data }, fate) {
            self.keep_in_cache(part);
        }
    }

    fn flush(&mut self, part: Part, completed: WriteCount, fault: Option<Fault>) {
        if fault != Some(Fault::Refused) {
            let writes = self.caches[part as usize].take_before(completed);
            let writes = if fault.is_some() { self.after_power_cut(writes) } else { writes };
            self.persist(writes);
        }
    }

    fn persist(&mut self, writes: Vec<CachedWrite>) {
        self.revision += u64::from(!writes.is_empty());
        for write in writes {
            match self.size_bytes >= SPARSE_FROM_BYTES {
                true => self.medium.write_sparsely(write.offset, write.data),
                false => self.medium.write(write.offset, write.data),
            }
        }
    }

    /// Forgets what is in flight, and returns the writes among it that could still land.
    fn abandon_in_flight(&mut self) -> Vec<CachedWrite> {
        let writes = self.in_flight().filter_map(|io| match &io.command {
            Command::Write { offset, data } if !self.faults_of(Part::at(*offset)).failed => {
                Some(CachedWrite { offset: *offset, data: Bytes::copy_from_slice(data) })
            }
            _ => None,
        });
        let writes = writes.collect();
        self.in_flight.clear();
        self.by_age.clear();
        writes
    }

    /// What one crash leaves of `writes`, in the order in which it lands.
    fn after_power_cut(&mut self, writes: Vec<CachedWrite>) -> Vec<CachedWrite> {
        let crash = Crash::draw(&mut self.rng, writes.len());
        let mut kept = Vec::new();
        for (index, write) in writes.into_iter().enumerate() {
            let fate = crash.fate(&mut self.rng, index);
            kept.extend(self.landed(write, fate));
        }
        if self.rng.random() {
            kept.shuffle(&mut self.rng);
        }
        kept
    }

    fn landed(
        &mut self,
        write: CachedWrite,
        fate: Fate,
    ) -> impl Iterator<Item = CachedWrite> + use<> {
        let parts = fate.parts(&mut self.rng, write.offset, &write.data, self.sector_bytes);
        parts.map(|(offset, data)| CachedWrite { offset, data })
    }

    fn sectors(&self, offset: u64, len: usize) -> Range<u64> {
        let first = offset / self.sector_bytes as u64;
        first..first + (len / self.sector_bytes) as u64
    }
}
