//! The device of a flash cache, which may fail or hang at any time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use cairn_disk::{
    Activity, Buffer, Command, Completion, Device, Io, IoError, IoId, Priority, SECTOR_BYTES, Sink,
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::counters::{Counters, Event};
use crate::policy::{Budget, Share};
use crate::{Instant, Runtime};

/// With so many reads overdue, gets pass the cache by. One lost request must not be enough for that.
const OVERDUE_READS: usize = 4;
/// The memory of the reads that gets have in flight.
const READING_BYTES: u64 = 64 << 20;

/// The cache's device, with a limit on how long it is waited for.
pub struct Drive {
    device: Arc<dyn Device>,
    runtime: Arc<dyn Runtime>,
    counters: Arc<Counters>,
    /// How long a get waits for a read.
    timeout: Duration,
    reading: Budget,
    next_id: AtomicU64,
    in_flight: Arc<Mutex<BTreeMap<IoId, Request>>>,
    sink: Sink,
}

struct Request {
    began: Instant,
    answer: oneshot::Sender<Result<Bytes, IoError>>,
    /// Only a get's read has one.
    share: Option<Share>,
}

impl Drive {
    /// A command that takes over `timeout` is overdue.
    pub fn new(
        device: Arc<dyn Device>,
        runtime: Arc<dyn Runtime>,
        counters: Arc<Counters>,
        timeout: Duration,
    ) -> Self {
        let in_flight = Arc::new(Mutex::new(BTreeMap::<_, Request>::new()));
        let requests = in_flight.clone();
        let sink = Arc::new(move |Completion { id, result }| {
            let request = requests.lock().remove(&id);
            request.into_iter().for_each(|it| drop(it.answer.send(result.clone())));
        });
        let (reading, next_id) = (Budget::new(READING_BYTES), AtomicU64::new(0));
        Self { device, runtime, counters, timeout, reading, next_id, in_flight, sink }
    }

    /// Reads for a get. `None` if that takes too long, or probably would.
    pub async fn read_in_time(&self, span: Range<u64>) -> Option<Result<Bytes, IoError>> {
        let share = self.reading.take(span.end - span.start).filter(|_| !self.hangs());
        let read = match share {
            Some(_) => self.runtime.within(self.timeout, self.read_with(span, share)).await,
            None => None,
        };
        if read.is_none() {
            self.counters.note(Event::FlashTimeout);
        }
        read
    }

    /// Whether several reads for clients are overdue.
    pub fn hangs(&self) -> bool {
        let in_flight = self.in_flight.lock();
        let nth_oldest = in_flight.values().filter(|it| it.share.is_some()).nth(OVERDUE_READS - 1);
        nth_oldest.is_some_and(|it| self.runtime.now() - it.began >= self.timeout)
    }

    /// Reads the bytes in `span`, which need not be aligned.
    pub async fn read(&self, span: Range<u64>) -> Result<Bytes, IoError> {
        self.read_with(span, None).await
    }

    async fn read_with(&self, span: Range<u64>, share: Option<Share>) -> Result<Bytes, IoError> {
        let offset = span.start - span.start % SECTOR_BYTES as u64;
        let wanted = (span.start - offset) as usize..(span.end - offset) as usize;
        let len = wanted.end.next_multiple_of(SECTOR_BYTES);
        Ok(self.run(Command::Read { offset, len }, share).await?.slice(wanted))
    }

    /// Writes `parts` one after another, and pads them to a whole sector.
    pub async fn write(&self, offset: u64, parts: &[Bytes]) -> Result<(), IoError> {
        let len = parts.iter().map(Bytes::len).sum::<usize>().next_multiple_of(SECTOR_BYTES);
        if len == 0 {
            return Ok(());
        }
        let mut buffer = Buffer::with_capacity(len);
        parts.iter().for_each(|part| buffer.extend_from_slice(part));
        buffer.resize(len);
        self.counters.add(Event::FlashWrittenByte, len as u64);
        self.run(Command::Write { offset, data: buffer.freeze() }, None).await.map(drop)
    }

    /// Makes what has been written durable.
    pub async fn flush(&self) -> Result<(), IoError> {
        self.run(Command::Flush, None).await.map(drop)
    }

    async fn run(&self, command: Command, share: Option<Share>) -> Result<Bytes, IoError> {
        let (id, (answer, answered)) =
            (IoId(self.next_id.fetch_add(1, Relaxed)), oneshot::channel());
        let priority = if share.is_some() { Priority::Foreground } else { Priority::Background };
        self.in_flight.lock().insert(id, Request { began: self.runtime.now(), answer, share });
        self.device.submit(Io { id, command, priority, activity: Activity::Get }, &self.sink);
        let result = answered.await.expect("a request is kept until it is answered");
        result.inspect_err(|error| {
            if self.counters.get(Event::FlashError).count_ones() <= 1 {
                tracing::warn!(%error, "the flash cache fails, so gets go to the disks; check its drive");
            }
            self.counters.note(Event::FlashError);
        })
    }
}
