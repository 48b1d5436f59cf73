//! A pass over the index leaves a busy store to its requests most of the time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use cairn_disk::{Command, Device, Io, SimDisk, Sink};
use cairn_store::{Config, Geometry, Handle, Key, Label, Start, Version};
use futures::FutureExt;
use parking_lot::Mutex;

const KEYS: u32 = 2000;

/// Completes requests one by one, in order, and takes a microsecond over each.
struct Drive(Mutex<State>);

struct State {
    disk: SimDisk,
    queue: VecDeque<(Io, Sink)>,
    completed: u64,
}

impl Device for Drive {
    fn size_bytes(&self) -> u64 {
        self.0.lock().disk.size_bytes()
    }

    fn now(&self) -> Duration {
        Duration::from_micros(self.0.lock().completed)
    }

    fn submit(&self, io: Io, sink: &Sink) {
        let mut state = self.0.lock();
        state.disk.submit(io.clone());
        state.queue.push_back((io, sink.clone()));
    }
}

impl Drive {
    /// Runs until `work` is done. Gives its answer, and the percentage of requests that were yields.
    fn run<T>(&self, work: impl Future<Output = T>, mut meanwhile: impl FnMut()) -> (T, u32) {
        let (mut work, mut all, mut yields) = (std::pin::pin!(work), 0, 0);
        loop {
            if let Some(answer) = work.as_mut().now_or_never() {
                return (answer, 100 * yields / all);
            }
            meanwhile();
            let mut state = self.0.lock();
            let (io, sink) = state.queue.pop_front().expect("the store has not hung");
            let completion = state.disk.complete(io.id);
            state.completed += 1;
            drop(state);
            (all, yields) = (all + 1, yields + u32::from(matches!(io.command, Command::Yield)));
            sink(completion);
        }
    }
}

#[test]
fn a_walk_rests_between_slices_only_while_the_store_is_busy() {
    let geometry = Geometry::new(1 << 30, None);
    let disk = SimDisk::new(geometry.disk_bytes, 512, 0);
    let drive = Arc::new(Drive(Mutex::new(State { disk, queue: VecDeque::new(), completed: 0 })));
    let start = Start::Format { label: Label([0; 32]), geometry };
    let config = Config { slice_entries: 10, ..Config::default() };
    let (store, _) =
        drive.run(Handle::start(drive.clone(), start, config, 0, drop), || ()).0.unwrap();
    let mut counter = 0;
    let mut write = || {
        counter += 1;
        let key = Key::copy_from_slice(&(counter % KEYS).to_be_bytes());
        drop(store.delete(key, Version { counter: counter.into(), ..Version::default() }));
    };
    (0..KEYS).for_each(|_| write());
    drive.run(store.flush(), || ()).0.unwrap();

    let (idle_findings, idle_percent) = drive.run(store.audit(), || ());
    let (busy_findings, busy_percent) = drive.run(store.audit(), write);
    assert_eq!((idle_findings, busy_findings), (Ok(Vec::new()), Ok(Vec::new())));
    assert!(idle_percent > 90 && busy_percent < 5, "{idle_percent}% and {busy_percent}%");
}
