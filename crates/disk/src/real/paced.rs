//! The `hdd` profile in real time.
//!
//! The modelled disk has a timeline of its own: a request starts when the one before it was due
//! to end, however late this thread woke, so errors of sleeping do not add up. The real I/O runs
//! meanwhile, and a request completes when both are over.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::Driver;
use super::control::ControlFile;
use crate::{Command, Completion, Hdd, Io, Sink, Usage};

pub(super) struct Paced(Arc<Shared>);

struct Shared {
    driver: Arc<dyn Driver>,
    control: Option<Arc<ControlFile>>,
    state: Mutex<State>,
    work: Condvar,
}

#[derive(Default)]
struct State {
    hdd: Hdd<(Instant, Sink)>,
    closed: bool,
}

impl Paced {
    pub fn start(
        driver: Arc<dyn Driver>,
        control: Option<Arc<ControlFile>>,
    ) -> std::io::Result<Self> {
        let shared = Shared { driver, control, state: Mutex::default(), work: Condvar::new() };
        let shared = Arc::new(shared);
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
        if matches!(io.command, Command::Yield(_)) {
            return self.0.driver.submit(io, sink);
        }
        self.0.state.lock().hdd.push(io, (Instant::now(), sink.clone()));
        self.0.work.notify_one();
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
        let mut free_at = Instant::now();
        let mut state = self.state.lock();
        loop {
            if let Some((io, (arrived_at, sink), time)) = state.hdd.pop() {
                MutexGuard::unlocked(&mut state, || {
                    let slowdown = self.control.as_ref().map_or(1, |file| file.current().slowdown);
                    free_at = free_at.max(arrived_at) + time * slowdown.max(1);
                    self.serve(io, sink, free_at);
                });
            } else if state.closed {
                return;
            } else {
                self.work.wait(&mut state);
            }
        }
    }

    fn serve(&self, io: Io, sink: Sink, due: Instant) {
        let gate = Arc::new(Gate { sink, state: Mutex::default() });
        let behind_gate: Sink = Arc::new({
            let gate = gate.clone();
            move |completion| gate.update(|state| state.completion = Some(completion))
        });
        self.driver.submit(io, &behind_gate);
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        gate.update(|state| state.open = true);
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
