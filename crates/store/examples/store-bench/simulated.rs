//! A disk in simulated time, where computing takes none.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use cairn_disk::{Command, Device, Hdd, Io, IoId, Profile, SECTOR_BYTES, SimDisk, Sink, Usage};
use futures::channel::oneshot;
use parking_lot::Mutex;

/// Without the `hdd` profile it is flash, which takes so long over anything, and moves so much.
const FLASH_LATENCY: Duration = Duration::from_micros(50);
const FLASH_BYTES_PER_MICROSECOND: u64 = 2000;

pub struct SimulatedDisk(Mutex<State>);

struct State {
    disk: SimDisk,
    profile: Profile,
    hdd: Hdd<Sink>,
    flash: VecDeque<(Io, Sink)>,
    now: Duration,
    yields: VecDeque<(IoId, Sink)>,
    serving: Option<(Duration, IoId, Sink)>,
    sleepers: BTreeMap<Duration, Vec<oneshot::Sender<()>>>,
    woken: bool,
}

impl State {
    fn next_to_serve(&mut self) -> Option<(Io, Sink, Duration)> {
        let Some((io, sink)) = self.flash.pop_front() else { return self.hdd.pop() };
        let bytes = io.command.span().map_or(0, |span| span.end - span.start);
        Some((io, sink, FLASH_LATENCY + Duration::from_micros(bytes / FLASH_BYTES_PER_MICROSECOND)))
    }
}

impl SimulatedDisk {
    pub fn new(size_bytes: u64, profile: Profile) -> Arc<Self> {
        Arc::new(Self(Mutex::new(State {
            disk: SimDisk::new(size_bytes, SECTOR_BYTES, 0),
            profile,
            hdd: Hdd::default(),
            now: Duration::ZERO,
            flash: VecDeque::new(),
            yields: VecDeque::new(),
            serving: None,
            sleepers: BTreeMap::new(),
            woken: false,
        })))
    }

    pub fn usage(&self) -> Usage {
        self.0.lock().hdd.usage()
    }

    pub async fn sleep_until(&self, time: Duration) {
        let (alarm, rung) = oneshot::channel();
        self.0.lock().sleepers.entry(time).or_default().push(alarm);
        rung.await.expect("every alarm is rung");
    }

    /// Runs `future`, and moves time on whenever it waits.
    pub fn block_on<T>(self: &Arc<Self>, future: impl Future<Output = T>) -> T {
        let (mut future, waker) = (pin!(future), Waker::from(self.clone()));
        loop {
            if let Poll::Ready(value) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
                return value;
            }
            while !std::mem::take(&mut self.0.lock().woken) {
                self.next_event();
            }
        }
    }

    fn next_event(&self) {
        let mut state = self.0.lock();
        if state.serving.is_none()
            && state.yields.is_empty()
            && let Some((io, sink, time)) = state.next_to_serve()
        {
            state.serving = Some((state.now + time, io.id, sink));
        }
        let alarm = state.sleepers.keys().next().copied().unwrap_or(Duration::MAX);
        let immediate = state.yields.pop_front().map(|(id, sink)| (state.now, id, sink));
        if let Some((time, id, sink)) =
            immediate.or_else(|| state.serving.take_if(|s| s.0 <= alarm))
        {
            state.now = time;
            let completion = state.disk.complete(id);
            drop(state);
            sink(completion);
        } else {
            let (time, alarms) = state.sleepers.pop_first().expect("the store must not hang");
            state.now = state.now.max(time);
            drop(state);
            alarms.into_iter().for_each(|alarm| _ = alarm.send(()));
        }
    }
}

impl Wake for SimulatedDisk {
    fn wake(self: Arc<Self>) {
        self.0.lock().woken = true;
    }
}

impl Device for SimulatedDisk {
    fn size_bytes(&self) -> u64 {
        self.0.lock().disk.size_bytes()
    }

    fn now(&self) -> Duration {
        self.0.lock().now
    }

    fn submit(&self, io: Io, sink: &Sink) {
        let mut state = self.0.lock();
        state.disk.submit(io.clone());
        match io.command {
            Command::Yield(_) => state.yields.push_back((io.id, sink.clone())),
            _ if state.profile == Profile::Hdd => state.hdd.push(io, sink.clone()),
            _ => state.flash.push_back((io, sink.clone())),
        }
    }
}
