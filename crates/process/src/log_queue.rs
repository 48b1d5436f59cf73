//! Lines of the log go to standard error by way of a queue and a thread of their own.
//!
//! So a reader that stalls, or a disk that hangs under the log, costs lines and not service.

use std::io::{self, Write};
use std::sync::Once;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

const QUEUE_BYTES: usize = 1 << 20;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

static QUEUE: Mutex<Queue> = Mutex::new(Queue { bytes: Vec::new(), dropped: 0, is_writing: false });
static CHANGED: Condvar = Condvar::new();

struct Queue {
    bytes: Vec<u8>,
    /// How many lines have found it full since the thread last emptied it.
    dropped: u64,
    is_writing: bool,
}

/// One line, which joins the queue when it is dropped.
#[derive(Default)]
pub struct Line(Vec<u8>);

impl Write for Line {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        static THREAD: Once = Once::new();
        THREAD.call_once(|| drop(std::thread::spawn(keep_writing)));
        let mut queue = QUEUE.lock();
        match queue.bytes.len() < QUEUE_BYTES {
            true => queue.bytes.append(&mut self.0),
            false => queue.dropped += 1,
        }
        CHANGED.notify_all();
    }
}

fn keep_writing() {
    loop {
        let mut queue = QUEUE.lock();
        queue.is_writing = false;
        CHANGED.notify_all();
        CHANGED.wait_while(&mut queue, |queue| queue.bytes.is_empty());
        queue.is_writing = true;
        let (bytes, dropped) =
            (std::mem::take(&mut queue.bytes), std::mem::take(&mut queue.dropped));
        drop(queue);
        // There is nowhere to say that the log cannot be written.
        let _ = io::stderr().write_all(&bytes);
        if dropped > 0 {
            tracing::warn!(dropped, "lines of the log were dropped, as it was not read in time");
        }
    }
}

/// Waits, but not for long, until all that was logged has been written.
pub fn drain() {
    let is_busy = |queue: &mut Queue| queue.is_writing || !queue.bytes.is_empty();
    if let Some(mut queue) = QUEUE.try_lock_for(DRAIN_TIMEOUT) {
        CHANGED.wait_while_for(&mut queue, is_busy, DRAIN_TIMEOUT);
    }
}

/// Calls [`drain`] when it is dropped.
pub struct DrainOnDrop;

impl Drop for DrainOnDrop {
    fn drop(&mut self) {
        drain();
    }
}
