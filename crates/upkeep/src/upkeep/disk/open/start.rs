//! Starting a store on a device, once earlier ones can do no more harm there.

use std::sync::Arc;
use std::time::Duration;

use cairn_disk::{Device, IoError};
use cairn_store::{Handle, OpenError, Start};
use tokio::sync::mpsc;

use super::{Candidate, DiskOpener};
use crate::upkeep::disk::fence::Fence;
use crate::upkeep::disk::watchdog::Watchdog;
use crate::upkeep::disk::{Format, label};

/// A drive that takes longer than this to end a write is reported, and treated as one that fails.
const LAST_WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// A drive is asked nothing more while the requests of so many stores are unanswered, as each keeps
/// its memory and perhaps a thread. With one, a single lost read would keep a drive closed for good.
const MAX_HUNG_STORES: usize = 4;

impl DiskOpener<'_> {
    pub(super) async fn start(&self, start: Start) -> Result<Candidate, OpenError> {
        let fence = self.fence();
        let admitted = fence.admit(self.spec.device.clone());
        let Some(device) = self.host.node.env.runtime.within(LAST_WRITE_TIMEOUT, admitted).await
        else {
            let reason = "a write from before it failed has yet to end; check its drive";
            return Err(OpenError::Io(IoError(reason.into())));
        };
        self.start_on(device, start, self.gives_up_flash || self.format >= Format::Own).await
    }

    pub(super) fn fence(&self) -> Fence {
        self.host.slots.read(|slots| slots[&self.spec.path].fence.clone())
    }

    pub(super) async fn start_on(
        &self,
        device: Arc<dyn Device>,
        start: Start,
        may_lose_flash: bool,
    ) -> Result<Candidate, OpenError> {
        let (sender, events) = mpsc::unbounded_channel();
        let mut store = cairn_store::Config { may_lose_flash, ..self.spec.store.clone() };
        let cluster = self.host.node.map().cluster();
        let noted = self.host.flush_counts().into_iter();
        store.noted_flush_counts = noted
            .map(|(disk, reported)| {
                (label::write(cluster, disk), reported.max(self.host.guard.flush_notes.saved(disk)))
            })
            .collect();
        let runtime = &self.host.node.env.runtime;
        let seed = runtime.random();
        let tell = move |event| drop(sender.send(event));
        let hung = || OpenError::Io(IoError("its drive does not answer".into()));
        let watchdog = Watchdog::new(device);
        {
            let mut earlier = self.earlier.lock();
            earlier.retain(|it| !it.is_idle());
            if earlier.len() == MAX_HUNG_STORES {
                return Err(hung());
            }
            earlier.push(watchdog.clone());
        }
        let starting = Handle::start(watchdog.clone(), start, store, seed, tell);
        let started = watchdog.unless_hung(&**runtime, &self.host.upkeep, starting).await;
        let (store, opened) = started.ok_or_else(hung)??;
        Ok(Candidate { store, opened, events, watchdog })
    }
}
