//! I/O fencing: keeping one store's writes from landing under the next.
//!
//! A store that fails leaves writes in flight, and one that has become read-only cannot be closed and
//! goes on with those that it had queued. Either would overwrite what its successor has written.

use std::sync::Arc;
use std::time::Duration;

use cairn_disk::{Command, Completion, Device, Io, IoError, Sink};
use tokio::sync::watch;

/// Lets one store at a time use the device at a path.
#[derive(Clone, Default)]
pub struct Fence(watch::Sender<State>);

#[derive(Default)]
struct State {
    /// Only the store that was admitted in this generation may submit requests.
    generation: u64,
    /// The writes and flushes in flight. A late flush could be told of an error that the next store's
    /// own flush then misses.
    in_flight: usize,
}

impl Fence {
    /// Shuts out every earlier store, and waits for what they have in flight. Gives `device` as the
    /// next store is to see it.
    pub async fn admit(&self, device: Arc<dyn Device>) -> Arc<dyn Device> {
        self.shut_out();
        let generation = self.0.borrow().generation;
        self.0.subscribe().wait_for(|state| state.in_flight == 0).await.ok();
        Arc::new(Fenced { device, fence: self.clone(), generation })
    }

    /// Refuses all further requests of the stores so far.
    pub fn shut_out(&self) {
        self.0.send_modify(|state| state.generation += 1);
    }

    /// Whether a write or a flush has yet to end.
    pub fn has_writes_in_flight(&self) -> bool {
        self.0.borrow().in_flight > 0
    }
}

struct Fenced {
    device: Arc<dyn Device>,
    fence: Fence,
    generation: u64,
}

impl Device for Fenced {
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
        let is_counted =
            matches!(io.command, Command::Write { .. } | Command::Flush | Command::FlushFlash);
        let mut is_admitted = false;
        self.fence.0.send_if_modified(|state| {
            is_admitted = state.generation == self.generation;
            state.in_flight += usize::from(is_admitted && is_counted);
            false
        });
        if is_admitted && !is_counted {
            return self.device.submit(io, sink);
        }
        let (fence, sink) = (self.fence.clone(), sink.clone());
        if is_admitted {
            let counting: Sink = Arc::new(move |completion| {
                fence.0.send_if_modified(|state| {
                    state.in_flight -= 1;
                    state.in_flight == 0
                });
                sink(completion);
            });
            self.device.submit(io, &counting);
        } else {
            // No completion may come from inside this call, so the device is asked to do nothing.
            let refusing: Sink = Arc::new(move |Completion { id, .. }| {
                sink(Completion { id, result: Err(IoError("the disk was opened again".into())) });
            });
            self.device.submit(Io { command: Command::Yield(Duration::ZERO), ..io }, &refusing);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use bytes::Bytes;
    use cairn_disk::{Activity, IoId, Priority};
    use futures::FutureExt;
    use parking_lot::Mutex;

    use super::*;

    #[derive(Default)]
    struct Stalled(Mutex<Vec<(Io, Sink)>>);

    impl Device for Stalled {
        fn size_bytes(&self) -> u64 {
            0
        }

        fn submit(&self, io: Io, sink: &Sink) {
            self.0.lock().push((io, sink.clone()));
        }
    }

    impl Stalled {
        fn complete_last(&self) -> Command {
            let (Io { id, command, .. }, sink) = self.0.lock().pop().unwrap();
            sink(Completion { id, result: Ok(Bytes::new()) });
            command
        }
    }

    fn write(id: u64) -> Io {
        let command = Command::Write { offset: 0, data: Bytes::new() };
        Io { id: IoId(id), command, priority: Priority::Foreground, activity: Activity::Commit }
    }

    #[test]
    fn a_store_is_admitted_only_when_the_last_write_of_the_one_before_has_ended() {
        let (stalled, fence) = (Arc::new(Stalled::default()), Fence::default());
        let first = fence.admit(stalled.clone()).now_or_never().unwrap();
        let sink: Sink = Arc::new(drop);
        (1..=2).for_each(|id| first.submit(write(id), &sink));
        let mut second = pin!(fence.admit(stalled.clone()));
        for _ in 1..=2 {
            assert!(second.as_mut().now_or_never().is_none());
            stalled.complete_last();
        }
        assert!(second.now_or_never().is_some());
    }

    #[test]
    fn a_write_that_the_store_before_submits_later_fails_and_does_not_reach_the_device() {
        let (stalled, fence) = (Arc::new(Stalled::default()), Fence::default());
        let [first, _second] =
            [(); 2].map(|()| fence.admit(stalled.clone()).now_or_never().unwrap());
        let (sender, results) = std::sync::mpsc::channel();
        let sink: Sink = Arc::new(move |completion| sender.send(completion.result).unwrap());
        first.submit(write(1), &sink);
        assert!(matches!(stalled.complete_last(), Command::Yield(_)));
        assert!(results.try_recv().unwrap().is_err());
    }
}
