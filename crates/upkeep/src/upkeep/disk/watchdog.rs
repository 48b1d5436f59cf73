//! Noticing a drive that has stopped answering, has died while nobody used it, or has left its path.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use cairn_disk::{Activity, Command, Device, Io, IoId, Priority, SECTOR_BYTES, Sink};
use futures::future::{Either, OptionFuture, join, join_all, select};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::{Runtime, Upkeep};

/// In how many places all over a drive reads must fail, so that neither passing errors nor a few bad
/// sectors condemn it.
const PROBED_PLACES: u64 = 16;
const PROBE: IoId = IoId(u64::MAX);

/// A device, and whether its requests end in time.
///
/// Only the device is timed, not the store: a queue of clients is no fault of the drive's.
pub struct Watchdog {
    device: Arc<dyn Device>,
    /// The requests that were submitted since the last check began.
    recent: Mutex<Arc<Cohort>>,
    /// Those that it waits for.
    checked: Mutex<Arc<Cohort>>,
    is_hung: AtomicBool,
    has_hung: Notify,
    is_displaced: AtomicBool,
    is_unreadable: AtomicBool,
    has_refused_a_write: Arc<AtomicBool>,
    /// When the last read was submitted, by the device's clock.
    read_at: Mutex<Duration>,
    /// Held by whoever [looks afresh](Self::look_afresh).
    looking: tokio::sync::Mutex<()>,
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
        let (is_unreadable, has_refused_a_write, read_at, looking) = Default::default();
        Arc::new(Self {
            device,
            recent,
            checked,
            is_hung,
            has_hung,
            is_displaced,
            is_unreadable,
            has_refused_a_write,
            read_at,
            looking,
        })
    }

    /// Whether the last check failed. A drive that answers once a minute never passes one.
    pub fn is_hung(&self) -> bool {
        self.is_hung.load(SeqCst)
    }

    /// Whether its path no longer led to it at the last check. It would be missing at the next start.
    pub fn is_displaced(&self) -> bool {
        self.is_displaced.load(SeqCst)
    }

    /// Whether every read of the last probe failed.
    pub fn is_unreadable(&self) -> bool {
        self.is_unreadable.load(SeqCst)
    }

    /// Whether any write or flush has failed.
    pub fn has_refused_a_write(&self) -> bool {
        self.has_refused_a_write.load(SeqCst)
    }

    /// Probes the drive, unless it was read within `max_age`. The store judges its own reads.
    pub async fn look_afresh(&self, max_age: Duration) {
        let _turn = self.looking.lock().await;
        let age = self.now().saturating_sub(*self.read_at.lock());
        if age >= max_age && !self.is_hung() {
            self.probe().await;
        }
    }

    /// Whether it hangs, and yet answers a read.
    pub async fn hangs_only_on_writes(&self, runtime: &dyn Runtime, upkeep: &Upkeep) -> bool {
        self.is_hung()
            && runtime.within(upkeep.peer_timeout, self.probe()).await.is_some()
            && !self.is_unreadable()
    }

    /// Submits a read of the first sector at once. If that fails, it tries other places.
    fn probe(&self) -> impl Future<Output = ()> {
        let sector_bytes = SECTOR_BYTES as u64;
        let step_bytes = self.size_bytes() / PROBED_PLACES / sector_bytes * sector_bytes;
        let first = self.can_read(0);
        async move {
            let all = (0..PROBED_PLACES).map(|nth| self.can_read(nth * step_bytes));
            let works = first.await == Ok(true) || join_all(all).await.contains(&Ok(true));
            if !self.is_unreadable.swap(!works, SeqCst) && !works {
                tracing::warn!(path = "disk-unreadable", "a drive fails every read");
            }
        }
    }

    /// Whether any superblock reads as more than zeros, which is all that some dead drives give.
    pub async fn shows_a_superblock(&self) -> bool {
        let read = |offset| self.reads_as(offset, |sector| sector.iter().any(|&byte| byte != 0));
        join_all(cairn_store::superblock_offsets(self.size_bytes()).map(read))
            .await
            .contains(&Ok(true))
    }

    fn can_read(&self, offset: u64) -> oneshot::Receiver<bool> {
        self.reads_as(offset, |_| true)
    }

    fn reads_as(&self, offset: u64, wanted: fn(&[u8]) -> bool) -> oneshot::Receiver<bool> {
        let (tell, outcome) = oneshot::channel();
        let tell = Mutex::new(Some(tell));
        let sink: Sink = Arc::new(move |completion| {
            tell.lock().take().map(|tell| tell.send(completion.result.is_ok_and(|it| wanted(&it))));
        });
        let command = Command::Read { offset, len: SECTOR_BYTES };
        let (priority, activity) = (Priority::Foreground, Activity::Scrub);
        self.submit(Io { id: PROBE, command, priority, activity }, &sink);
        outcome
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
            runtime.nap(upkeep.silent_after).await;
            let is_unproven = !self.recent.lock().has_read.load(SeqCst) || self.is_unreadable();
            let probe = OptionFuture::from(is_unproven.then(|| self.probe()));
            let cohort = self.due();
            let mut check = pin!(join(probe, cohort.ended()));
            let is_late = runtime.within(upkeep.work_timeout(), &mut check).await.is_none();
            self.is_hung.store(is_late, SeqCst);
            if is_late {
                tracing::warn!(path = "disk-hangs", "a drive has stopped answering");
                self.has_hung.notify_waiters();
                check.await;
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

    fn flash_bytes(&self) -> u64 {
        self.device.flash_bytes()
    }

    fn name_flash(&self, identity: u128, bytes: u64) {
        self.device.name_flash(identity, bytes);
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
        let is_read = matches!(io.command, Command::Read { .. });
        if is_read {
            *self.read_at.lock() = self.now();
        }
        let cohort = {
            let recent = self.recent.lock();
            recent.submitted.fetch_add(1, SeqCst);
            // Whoever asked for a probe may not have waited for its end.
            recent.has_read.fetch_or(is_read && io.id != PROBE, SeqCst);
            recent.clone()
        };
        let sink = sink.clone();
        let refused = (!is_read).then(|| self.has_refused_a_write.clone());
        let counting: Sink = Arc::new(move |completion| {
            if let (Some(refused), Err(_)) = (&refused, &completion.result) {
                refused.store(true, SeqCst);
            }
            cohort.completed.fetch_add(1, SeqCst);
            cohort.progress.notify_one();
            sink(completion);
        });
        self.device.submit(io, &counting);
    }
}
