//! The `hdd` profiles in real time.
//!
//! The real I/O runs while the modelled disk works, and a request completes when both are over.
//! Under the fault layer it runs afterwards instead, so that a power cut can undo a write for as
//! long as its flush is waiting.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::Driver;
use super::control::ControlFile;
use crate::{Command, Completion, Hdd, Io, Sink, Usage, WritePolicy};

pub(super) struct Paced(Arc<Shared>);

struct Shared {
    driver: Arc<dyn Driver>,
    control: Option<Arc<ControlFile>>,
    origin: Instant,
    state: Mutex<State>,
    work: Condvar,
}

struct State {
    hdd: Hdd<Held>,
    held: usize,
    closed: bool,
}

/// A request whose time has not come.
enum Held {
    Running(Arc<Gate>),
    Waiting(Io, Sink),
}

impl Paced {
    pub fn start(
        driver: Arc<dyn Driver>,
        control: Option<Arc<ControlFile>>,
        size_bytes: u64,
        policy: WritePolicy,
    ) -> std::io::Result<Self> {
        let state = Mutex::new(State { hdd: Hdd::new(size_bytes, policy), held: 0, closed: false });
        let (origin, work) = (Instant::now(), Condvar::new());
        let shared = Arc::new(Shared { driver, control, origin, state, work });
        let paced = Self(shared.clone());
        std::thread::Builder::new().name("disk-hdd".into()).spawn(move || shared.run())?;
        Ok(paced)
    }

    pub fn usage(&self) -> Usage {
        self.0.state.lock().hdd.usage()
    }
}

impl Driver for Paced {
    fn submit(&self, io: Io, sink: &Sink) {
        let Shared { driver, control, origin, state, work } = &*self.0;
        if matches!(io.command, Command::Yield(_)) {
            return driver.submit(io, sink);
        }
        let hold = |held| {
            let mut state = state.lock();
            state.hdd.push(origin.elapsed(), io.clone(), held);
            state.held += 1;
            work.notify_one();
        };
        if control.is_some() {
            return hold(Held::Waiting(io.clone(), sink.clone()));
        }
        let gate = Arc::new(Gate { sink: sink.clone(), state: Mutex::default() });
        hold(Held::Running(gate.clone()));
        let behind_gate: Sink =
            Arc::new(move |completion| gate.update(|state| state.completion = Some(completion)));
        driver.submit(io, &behind_gate);
    }
}

impl Drop for Paced {
    fn drop(&mut self) {
        self.0.state.lock().closed = true;
        self.0.work.notify_one();
    }
}

impl Shared {
    fn run(&self) {
        let mut state = self.state.lock();
        while !(state.closed && state.held == 0) {
            state.hdd.set_slowdown(self.control.as_ref().map_or(1, |it| it.current().slowdown));
            if let Some(held) = state.hdd.poll(self.origin.elapsed()) {
                state.held -= 1;
                MutexGuard::unlocked(&mut state, || match held {
                    Held::Running(gate) => gate.update(|state| state.open = true),
                    Held::Waiting(io, sink) => self.driver.submit(io, &sink),
                });
            } else if let Some(at) = state.hdd.next_event() {
                self.work.wait_until(&mut state, self.origin + at);
            } else {
                self.work.wait(&mut state);
            }
        }
    }
}

/// Holds a completion back until its time has come.
struct Gate {
    sink: Sink,
    state: Mutex<GateState>,
}

#[derive(Default)]
struct GateState {
    open: bool,
    completion: Option<Completion>,
}

impl Gate {
    fn update(&self, change: impl FnOnce(&mut GateState)) {
        let mut state = self.state.lock();
        change(&mut state);
        let passing = if state.open { state.completion.take() } else { None };
        drop(state);
        if let Some(completion) = passing {
            (self.sink)(completion);
        }
    }
}
