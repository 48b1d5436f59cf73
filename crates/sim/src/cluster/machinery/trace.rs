//! What a run says about itself: a readable trace, a hash of all that happened, and counters.
//!
//! The shipped code and the simulator both speak through `tracing`. An event with a field `path`
//! is counted under that name, and the rest cost next to nothing unless the trace is printed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::fmt::{self, Write};
use std::sync::Once;
use std::time::Duration;

use cairn_map::DiskId;
use futures::channel::oneshot;
use tracing::field::{Field, Visit};
use tracing::span::{Attributes, Id, Record};
use tracing::subscriber::Interest;
use tracing::{Event, Metadata, Subscriber};

use super::dice;
use super::executor::{self, Passed};
use crate::Counters;

const PATH_FIELD: &str = "path";
/// Names a disk that is about to read the map, and destroy what that allows.
const ERASING_FIELD: &str = "erasing";
/// Names a disk that is about to ask the members what they have, for that purpose.
const ASKING_FIELD: &str = "asking";

thread_local! {
    static PRINTING: Cell<bool> = const { Cell::new(false) };
    static HASH: Cell<u64> = const { Cell::new(0) };
    static WATCHERS: RefCell<Vec<oneshot::Sender<String>>> = RefCell::default();
    static RECHECKS: RefCell<Vec<(u64, Duration)>> = RefCell::default();
    static PASSES: RefCell<Vec<(u64, Duration)>> = RefCell::default();
    static COUNTERS: RefCell<Counters> = RefCell::default();
    /// Each thread has its own, as all runs would queue for a lock on a shared one.
    static PATH_NAMES: RefCell<BTreeSet<&'static str>> = RefCell::default();
}

pub(super) fn begin(printing: bool) {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        tracing::subscriber::set_global_default(Tracer).expect("nothing else subscribes");
    });
    PRINTING.set(printing);
    HASH.set(0);
    COUNTERS.take();
    WATCHERS.take();
    RECHECKS.take();
    PASSES.take();
}

pub(super) fn end() -> Passed {
    let trace_hash = HASH.get();
    tracing::info!("trace hash {trace_hash:016x}");
    Passed { counters: COUNTERS.take(), trace_hash }
}

/// The trace hash so far, or that of this thread's last run.
pub fn hash() -> u64 {
    HASH.get()
}

/// Makes `word` part of the trace hash.
pub fn absorb(word: u64) {
    HASH.set((HASH.get().rotate_left(23) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15));
}

/// Makes `bytes` part of the trace hash.
pub fn absorb_bytes(bytes: &[u8]) {
    absorb(xxhash_rust::xxh3::xxh3_64(bytes));
}

/// Counts `name` once.
pub fn count(name: &'static str) {
    add(name, 1);
}

/// Counts `name` so many times.
pub fn add(name: &'static str, times: u64) {
    COUNTERS.with_borrow_mut(|counters| counters.add(name, times));
}

/// All that has been counted in this run, or in this thread's last if that failed.
pub fn counters() -> Counters {
    COUNTERS.with_borrow(Clone::clone)
}

/// How often `name` has been counted in this run.
pub fn counted(name: &str) -> u64 {
    COUNTERS.with_borrow(|counters| counters.get(name))
}

/// When `disk` last asked for the map in order to destroy something, at or before `time`.
pub fn last_recheck(disk: DiskId, time: Duration) -> Option<Duration> {
    RECHECKS.with_borrow(|all| last(all, disk, time))
}

/// When it began to ask the members, before that.
pub fn last_pass(disk: DiskId, time: Duration) -> Option<Duration> {
    PASSES.with_borrow(|all| last(all, disk, last_recheck(disk, time)?))
}

fn last(all: &[(u64, Duration)], disk: DiskId, time: Duration) -> Option<Duration> {
    all.iter().rfind(|&&(it, at)| it == u64::from(disk.0) && at <= time).map(|it| it.1)
}

/// Done as some process takes a path, and gives its name. The rarer a path has been in this run, the
/// likelier it is to be the one.
pub async fn rare_path() -> Option<String> {
    let (tell, told) = oneshot::channel();
    WATCHERS.with_borrow_mut(|watchers| watchers.push(tell));
    told.await.ok()
}

fn take_path(name: &'static str) {
    count(name);
    if WATCHERS.with_borrow(|it| !it.is_empty()) && dice::chance(1.0 / counted(name) as f64) {
        WATCHERS.take().into_iter().for_each(|it| drop(it.send(executor::current_name())));
    }
}

struct Tracer;

fn is_noted(metadata: &Metadata<'_>) -> bool {
    [PATH_FIELD, ASKING_FIELD].iter().any(|name| metadata.fields().field(name).is_some())
}

impl Subscriber for Tracer {
    fn register_callsite(&self, metadata: &'static Metadata<'static>) -> Interest {
        if metadata.is_event() { Interest::sometimes() } else { Interest::never() }
    }

    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        PRINTING.get() || is_noted(metadata)
    }

    fn event(&self, event: &Event<'_>) {
        let mut line = Line(PRINTING.get().then(String::new));
        event.record(&mut line);
        if let Line(Some(text)) = line {
            let seconds = executor::now().as_secs_f64();
            println!("{seconds:11.6} {:<9}{text}", executor::current_name());
        }
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record<'_>) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}

    fn exit(&self, _: &Id) {}
}

/// The text of one event, if it is wanted.
struct Line(Option<String>);

impl Visit for Line {
    fn record_str(&mut self, field: &Field, value: &str) {
        if field.name() == PATH_FIELD {
            take_path(interned(value));
        }
        self.record_debug(field, &value);
    }

    fn record_u64(&mut self, field: &Field, value: u64) {
        if field.name() == ERASING_FIELD {
            RECHECKS.with_borrow_mut(|all| all.push((value, executor::now())));
        } else if field.name() == ASKING_FIELD {
            PASSES.with_borrow_mut(|all| all.push((value, executor::now())));
        }
        self.record_debug(field, &value);
    }

    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        if let Some(text) = &mut self.0 {
            let written = match field.name() {
                "message" => write!(text, " {value:?}"),
                name => write!(text, " {name}={value:?}"),
            };
            written.expect("a string takes any text");
        }
    }
}

/// Paths are literals, but `tracing` forgets that they live for ever.
fn interned(name: &str) -> &'static str {
    PATH_NAMES.with_borrow_mut(|names| {
        names.get(name).copied().unwrap_or_else(|| {
            let name = String::leak(name.into());
            names.insert(name);
            name
        })
    })
}
