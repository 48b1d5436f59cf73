//! A simulated disk whose I/O completes one at a time, when told, and in a random order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::time::Duration;

use cairn_disk::{Device, Io, IoId, Part, SimDisk, Sink};
use cairn_store::Geometry;
use futures::FutureExt;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::Crash;
use super::damage::Damage;

/// See the [module](self).
#[derive(Clone)]
pub struct Rig(Arc<Mutex<State>>);

type Choice = dyn Fn(&Io) -> bool + Send;

struct State {
    disk: SimDisk,
    /// What is in flight, by when it is due.
    due: BinaryHeap<Reverse<(u64, IoId)>>,
    /// Which requests do not complete for now, and those of them that have fallen due.
    holds_back: Option<Box<Choice>>,
    held: Vec<IoId>,
    /// Kept only where there are faults.
    damage: Option<Damage>,
    sink: Option<Sink>,
    now: u64,
    /// Counts processes, so that one that has crashed can do no more.
    process: u64,
    stragglers: u32,
    /// The only part that a power cut strikes, if it does not strike both.
    fused: Option<Part>,
    /// Without one no time passes, as far as a store can tell.
    clock: Option<Clock>,
    rng: Xoshiro256PlusPlus,
}

impl State {
    fn next_due(&mut self) -> Option<(u64, IoId)> {
        loop {
            let Reverse((due, id)) = self.due.pop()?;
            let picks = |which: &Choice| self.disk.in_flight().any(|io| io.id == id && which(io));
            if !self.holds_back.as_deref().is_some_and(picks) {
                return Some((due, id));
            }
            self.held.push(id);
        }
    }
}

/// The time of a hard disk. It has quick spells too, so that a store changes its mind about it.
#[derive(Default)]
struct Clock {
    now: Duration,
    quick: bool,
}

impl Clock {
    fn pass_request(&mut self, rng: &mut impl Rng) {
        self.quick ^= rng.random_ratio(1, if self.quick { 50 } else { 500 });
        self.now += Duration::from_millis(if self.quick { 0 } else { rng.random_range(0..30) });
    }
}

/// One process's way to the disk.
struct Cable {
    rig: Rig,
    process: u64,
}

impl Rig {
    /// A blank disk, on which `stragglers` in a hundred I/Os are overtaken by many others.
    pub fn new(geometry: Geometry, stragglers: u32, seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            disk: SimDisk::new(geometry.disk_bytes, geometry.sector_bytes as usize, seed),
            due: BinaryHeap::new(),
            holds_back: None,
            held: Vec::new(),
            damage: None,
            sink: None,
            now: 0,
            process: 0,
            stragglers,
            fused: None,
            clock: None,
            rng: Xoshiro256PlusPlus::seed_from_u64(!seed),
        })))
    }

    /// Has each request take milliseconds, so that a store takes it for a hard disk.
    pub fn seek(&self) {
        self.0.lock().clock = Some(Clock::default());
    }

    /// Keeps a record of what faults hit from now on.
    pub(super) fn record_damage(&self, geometry: Geometry) {
        self.0.lock().damage = Some(Damage::new(geometry));
    }

    /// Adds to that record what a store that starts now will find.
    pub(super) fn note_start(&self) {
        if let State { damage: Some(damage), disk, .. } = &mut *self.0.lock() {
            damage.note_start(disk);
        }
    }

    /// That record, if it is kept.
    pub(super) fn damage(&self) -> Option<MappedMutexGuard<'_, Damage>> {
        MutexGuard::try_map(self.0.lock(), |state| state.damage.as_mut()).ok()
    }

    /// The disk itself, to be looked at or harmed.
    pub fn disk(&self) -> MappedMutexGuard<'_, SimDisk> {
        MutexGuard::map(self.0.lock(), |state| &mut state.disk)
    }

    /// The disk as the current process sees it.
    pub fn device(&self) -> Arc<dyn Device> {
        Arc::new(Cable { rig: self.clone(), process: self.0.lock().process })
    }

    /// Leaves the requests that `which` picks in flight, until they are [released](Self::release).
    /// It replaces any earlier choice, but what is held already stays so.
    pub fn hold_back(&self, which: impl Fn(&Io) -> bool + Send + 'static) {
        self.0.lock().holds_back = Some(Box::new(which));
    }

    /// Lets the requests that were held back complete.
    pub fn release(&self) {
        let State { due, holds_back, held, now, .. } = &mut *self.0.lock();
        *holds_back = None;
        due.extend(held.drain(..).map(|id| Reverse((*now, id))));
    }

    /// Completes the next I/O. Returns whether there was one.
    pub fn step(&self) -> bool {
        let mut state = self.0.lock();
        let Some((due, id)) = state.next_due() else { return false };
        state.now = due;
        if let State { clock: Some(clock), rng, .. } = &mut *state {
            clock.pass_request(rng);
        }
        let (completion, sink) = (state.disk.complete(id), state.sink.clone());
        if let State { damage: Some(damage), disk, .. } = &mut *state {
            disk.last_harm().iter().for_each(|harm| damage.note_harm(harm));
        }
        drop(state);
        sink.expect("it came with the request")(completion);
        true
    }

    /// Completes up to `steps` I/Os until `future` is ready. Gives up if there are no more.
    pub fn drive<T>(&self, future: impl Future<Output = T>, steps: u64) -> Option<T> {
        let mut future = std::pin::pin!(future);
        for _ in 0..steps {
            if let Some(output) = future.as_mut().now_or_never() {
                return Some(output);
            } else if !self.step() {
                break;
            }
        }
        None
    }

    /// From now on a power cut strikes only this `part`, or with `None` both.
    pub fn cut_only(&self, part: Option<Part>) {
        self.0.lock().fused = part;
    }

    /// Ends the current process.
    pub fn crash(&self, crash: Crash) {
        let mut state = self.0.lock();
        state.process += 1;
        state.due.clear();
        state.held.clear();
        match (crash, state.fused) {
            (Crash::Process, _) => state.disk.kill_process(),
            (Crash::Power, None) => state.disk.lose_power(),
            (Crash::Power, Some(part)) => state.disk.lose_power_of(part),
        }
    }
}

impl Device for Cable {
    fn size_bytes(&self) -> u64 {
        self.rig.disk().size_bytes()
    }

    fn flash_bytes(&self) -> u64 {
        self.rig.disk().flash_bytes()
    }

    fn now(&self) -> Duration {
        self.rig.0.lock().clock.as_ref().map_or(Duration::ZERO, |clock| clock.now)
    }

    fn submit(&self, io: Io, sink: &Sink) {
        let state = &mut *self.rig.0.lock();
        if state.process == self.process {
            let straggles = state.rng.random_ratio(state.stragglers, 100);
            let delay = state.rng.random_range(0..if straggles { 3_000 } else { 30 });
            state.due.push(Reverse((state.now + delay, io.id)));
            state.sink = Some(sink.clone());
            state.damage.iter_mut().for_each(|damage| damage.note_request(&io));
            state.disk.submit(io);
        }
    }
}
