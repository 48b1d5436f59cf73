//! A load for exploring the interleavings of a driver. A lost wake-up shows as a deadlock.

use std::sync::Arc;

use cairn_interleave::{Condvar, Mutex, thread};

use super::Driver;
use crate::{Activity, Command, Io, IoId, Priority, Sink};

/// More than may be in flight in the background.
const REQUESTS: u64 = 6;

/// Submits requests from two threads, and another from each one's sink. Waits until all have
/// completed, and drops the driver.
pub(super) fn exercise(driver: impl Driver + 'static) {
    let (driver, completed) =
        (Arc::new(driver), Arc::new((Mutex::new(Vec::new()), Condvar::new())));
    let io = |id, priority| Io {
        id: IoId(id),
        command: Command::Flush,
        priority,
        activity: Activity::Commit,
    };
    let noted = completed.clone();
    let note: Sink = Arc::new(move |completion| {
        noted.0.lock().push(completion.id.0);
        noted.1.notify_one();
    });
    let again = driver.clone();
    let follow_up: Sink = Arc::new(move |completion| {
        again.submit(io(completion.id.0 + REQUESTS, Priority::Foreground), &note);
        note(completion);
    });
    for first in [0, 1] {
        let (driver, sink) = (driver.clone(), follow_up.clone());
        thread::spawn(move || {
            for id in (first..REQUESTS).step_by(2) {
                let priority = if id == 0 { Priority::Foreground } else { Priority::Background };
                driver.submit(io(id, priority), &sink);
            }
        });
    }
    let mut ids = completed.0.lock();
    while ids.len() < 2 * REQUESTS as usize {
        completed.1.wait(&mut ids);
    }
    ids.sort_unstable();
    assert!(ids.iter().copied().eq(0..2 * REQUESTS), "{:?}", *ids);
}
