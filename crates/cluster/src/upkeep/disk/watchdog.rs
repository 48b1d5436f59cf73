//! Noticing a drive that has stopped answering, and gives no error, or that has left its path.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use cairn_disk::{Activity, Command, Device, Io, IoId, Priority, SECTOR_BYTES, Sink};
use futures::future::{Either, select};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{Runtime, Upkeep};

/// A device, and whether its requests end in time.
///
/// Only the device is timed, not the store: a queue of clients is no fault of the drive's.
pub(in crate::upkeep) struct Watchdog {
    device: Arc<dyn Device>,
    /// The requests that were submitted since the last check began.
    recent: Mutex<Arc<Cohort>>,
    /// Those that it waits for.
    checked: Mutex<Arc<Cohort>>,
    is_hung: AtomicBool,
    has_hung: Notify,
    is_displaced: AtomicBool,
}

#[derive(Default)]
struct Cohort {
    submitted: AtomicUsize,
    completed: AtomicUsize,
    has_read: AtomicBool,
    progress: Notify,
}

impl Watchdog {
    pub fn new(device: Arc<dyn Device>) -> Arc<Self> {
        let (recent, checked, is_hung, has_hung, is_displaced) = Default::default();
        Arc::new(Self { device, recent, checked, is_hung, has_hung, is_displaced })
    }

    /// Whether the last check failed. A drive that answers once a minute never passes one.
    pub fn is_hung(&self) -> bool {
        self.is_hung.load(SeqCst)
    }

    /// Whether its path no longer led to it at the last check. It would be missing at the next start.
    pub fn is_displaced(&self) -> bool {
        self.is_displaced.load(SeqCst)
    }

    /// Whether every request has ended.
    pub fn is_idle(&self) -> bool {
        [&self.checked, &self.recent].iter().all(|cohort| cohort.lock().has_ended())
    }

    /// What `work` gives, or `None` if the drive hangs meanwhile.
    pub async fn unless_hung<T>(
        &self,
        runtime: &dyn Runtime,
        upkeep: &Upkeep,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let (watch, hung) = (pin!(self.watch(runtime, upkeep)), pin!(self.has_hung.notified()));
        match select(pin!(work), select(hung, watch)).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }

    /// Checks now and then that all which was submitted ends. A drive that nobody reads is given
    /// a read to do.
    pub async fn watch(&self, runtime: &dyn Runtime, upkeep: &Upkeep) {
        loop {
            runtime.sleep(upkeep.silent_after).await;
            if !self.recent.lock().has_read.load(SeqCst) {
                let command = Command::Read { offset: 0, len: SECTOR_BYTES };
                let (priority, activity) = (Priority::Foreground, Activity::Scrub);
                let ignore: Sink = Arc::new(drop);
                self.submit(Io { id: IoId(u64::MAX), command, priority, activity }, &ignore);
            }
            let cohort = self.due();
            let is_late = runtime.within(upkeep.work_timeout(), cohort.ended()).await.is_none();
            self.is_hung.store(is_late, SeqCst);
            if is_late {
                tracing::warn!(path = "disk-hangs", "a drive has stopped answering");
                self.has_hung.notify_waiters();
                cohort.ended().await;
            }
            // This blocks, so it is asked only of a drive that has just answered.
            self.is_displaced.store(!self.is_in_place(), SeqCst);
        }
    }

    /// The cohort to wait for: that of a check which was cut short, or else the recent one.
    fn due(&self) -> Arc<Cohort> {
        let mut checked = self.checked.lock();
        if checked.has_ended() {
            *checked = std::mem::take(&mut *self.recent.lock());
        }
        checked.clone()
    }
}

impl Cohort {
    fn has_ended(&self) -> bool {
        self.completed.load(SeqCst) == self.submitted.load(SeqCst)
    }

    async fn ended(&self) {
        while !self.has_ended() {
            self.progress.notified().await;
        }
    }
}

impl Device for Watchdog {
    fn size_bytes(&self) -> u64 {
        self.device.size_bytes()
    }

    fn now(&self) -> Duration {
        self.device.now()
    }

    fn traits(&self) -> cairn_disk::Traits {
        self.device.traits()
    }

    fn is_in_place(&self) -> bool {
        self.device.is_in_place()
    }

    fn submit(&self, io: Io, sink: &Sink) {
        if matches!(io.command, Command::Yield(_)) {
            return self.device.submit(io, sink);
        }
        let cohort = {
            let recent = self.recent.lock();
            recent.submitted.fetch_add(1, SeqCst);
            recent.has_read.fetch_or(matches!(io.command, Command::Read { .. }), SeqCst);
            recent.clone()
        };
        let sink = sink.clone();
        let counting: Sink = Arc::new(move |completion| {
            cohort.completed.fetch_add(1, SeqCst);
            cohort.progress.notify_one();
            sink(completion);
        });
        self.device.submit(io, &counting);
    }
}
