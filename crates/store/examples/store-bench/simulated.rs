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
    /// Without one it is flash.
    hdd: Option<Hdd<(IoId, Sink)>>,
    /// The requests to that, or to a flash area. In order, each with when it completes.
    flash: VecDeque<(Duration, IoId, Sink)>,
    now: Duration,
    yields: VecDeque<(IoId, Sink)>,
    sleepers: BTreeMap<Duration, Vec<oneshot::Sender<()>>>,
    woken: bool,
}

impl State {
    /// The next request to complete, unless that would be after `limit`. Time moves on to it.
    fn next_completion(&mut self, limit: Duration) -> Option<(IoId, Sink)> {
        if let Some(hdd) = &mut self.hdd {
            let limit = self.flash.front().map_or(limit, |next| next.0.min(limit));
            while let Some(at) = hdd.next_event().filter(|&at| at <= limit) {
                self.now = at;
                if let Some(complete) = hdd.poll(at) {
                    return Some(complete);
                }
            }
        }
        let (at, id, sink) = self.flash.pop_front_if(|next| next.0 <= limit)?;
        self.now = at;
        Some((id, sink))
    }

    fn submit(&mut self, io: Io, sink: Sink) {
        self.disk.submit(io.clone());
        if matches!(io.command, Command::Yield(_)) {
            self.yields.push_back((io.id, sink));
        } else if let Some(hdd) = self.hdd.as_mut().filter(|_| !io.command.is_for_flash()) {
            hdd.push(self.now, io.clone(), (io.id, sink));
        } else {
            let bytes = io.command.span().map_or(0, |span| span.end - span.start);
            let time = FLASH_LATENCY + Duration::from_micros(bytes / FLASH_BYTES_PER_MICROSECOND);
            let start = self.flash.back().map_or(self.now, |last| last.0);
            self.flash.push_back((start + time, io.id, sink));
        }
    }
}

impl SimulatedDisk {
    pub fn new(size_bytes: u64, profile: Profile) -> Arc<Self> {
        Arc::new(Self(Mutex::new(State {
            disk: SimDisk::new(size_bytes, SECTOR_BYTES, 0),
            hdd: profile.write_policy().map(|policy| Hdd::new(size_bytes, policy)),
            now: Duration::ZERO,
            flash: VecDeque::new(),
            yields: VecDeque::new(),
            sleepers: BTreeMap::new(),
            woken: false,
        })))
    }

    pub fn add_flash(&self, bytes: u64) {
        self.0.lock().disk.set_flash_bytes(bytes);
    }

    pub fn usage(&self) -> Usage {
        self.0.lock().hdd.as_ref().map(Hdd::usage).unwrap_or_default()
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
        let alarm = state.sleepers.keys().next().copied().unwrap_or(Duration::MAX);
        if let Some((id, sink)) = state.yields.pop_front().or_else(|| state.next_completion(alarm))
        {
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

    fn flash_bytes(&self) -> u64 {
        self.0.lock().disk.flash_bytes()
    }

    fn now(&self) -> Duration {
        self.0.lock().now
    }

    fn submit(&self, io: Io, sink: &Sink) {
        self.0.lock().submit(io, sink.clone());
    }
}
