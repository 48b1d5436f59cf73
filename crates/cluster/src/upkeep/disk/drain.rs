//! Keeping one store's writes from landing under the next.

use std::sync::Arc;
use std::time::Duration;

use cairn_disk::{Command, Device, Io, Sink};
use tokio::sync::watch;

/// A device that counts the writes that are under way. A store that fails leaves some behind, and
/// they would overwrite what the next store on the device has written.
pub(super) struct Counted {
    device: Arc<dyn Device>,
    writes: watch::Sender<usize>,
}

impl Counted {
    pub fn new(device: Arc<dyn Device>) -> Arc<Self> {
        Arc::new(Self { device, writes: watch::Sender::new(0) })
    }

    /// Done when no write is under way.
    pub async fn drained(&self) {
        self.writes.subscribe().wait_for(|&writes| writes == 0).await.ok();
    }
}

impl Device for Counted {
    fn size_bytes(&self) -> u64 {
        self.device.size_bytes()
    }

    fn now(&self) -> Duration {
        self.device.now()
    }

    fn submit(&self, io: Io, sink: &Sink) {
        if !matches!(io.command, Command::Write { .. }) {
            return self.device.submit(io, sink);
        }
        self.writes.send_modify(|writes| *writes += 1);
        let (writes, sink) = (self.writes.clone(), sink.clone());
        let counting: Sink = Arc::new(move |completion| {
            sink(completion);
            writes.send_modify(|writes| *writes -= 1);
        });
        self.device.submit(io, &counting);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use cairn_disk::{Activity, Completion, IoId, Priority};
    use futures::FutureExt;
    use parking_lot::Mutex;

    use super::*;

    #[derive(Default)]
    struct Stalled(Mutex<Vec<(IoId, Sink)>>);

    impl Device for Stalled {
        fn size_bytes(&self) -> u64 {
            0
        }

        fn submit(&self, io: Io, sink: &Sink) {
            self.0.lock().push((io.id, sink.clone()));
        }
    }

    #[test]
    fn a_device_is_drained_only_when_its_last_write_has_ended() {
        let (stalled, sink): (_, Sink) = (Arc::new(Stalled::default()), Arc::new(drop));
        let device = Counted::new(stalled.clone());
        for id in [IoId(1), IoId(2)] {
            let command = Command::Write { offset: 0, data: Bytes::new() };
            let (priority, activity) = (Priority::Foreground, Activity::Commit);
            device.submit(Io { id, command, priority, activity }, &sink);
        }
        for (id, sink) in stalled.0.lock().drain(..) {
            assert!(device.drained().now_or_never().is_none());
            sink(Completion { id, result: Ok(Bytes::new()) });
        }
        assert!(device.drained().now_or_never().is_some());
    }
}
