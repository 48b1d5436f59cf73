//! A drive that takes no writes, or misses its log on flash, cannot be opened as it is, but may have
//! the last copy of something.

use std::sync::Arc;

use cairn_map::{DiskId, Map};
use cairn_store::{Handle, Start};

use super::{Candidate, DiskOpener, NO_DISK, OpenFailure};
use crate::recovery::Stamp;
use crate::upkeep::disk::diverged::unless_lost;
use crate::upkeep::disk::{Overlay, label};

impl DiskOpener<'_> {
    /// Hands over what can be read, if a write has failed or hangs. `Ok` if there is no more
    /// to give. It is part of that attempt, for which an acceptance of survivors waits.
    pub(super) async fn hand_over_if_unwritable(&self) -> Result<(), OpenFailure> {
        let map = self.host.node.map();
        let is_unwritable = self.misses_flash
            || self.fence().has_writes_in_flight()
            || self.earlier.lock().last().is_some_and(|it| it.has_refused_a_write());
        if !is_unwritable || self.host.trust().waits() || !self.may_be_wanted(&map) {
            return Ok(());
        }
        // The overlay writes nothing, so it need not wait for the writes that hang.
        self.fence().shut_out();
        let device = Arc::new(Overlay::over(self.spec.device.clone()));
        let Ok(Candidate { store, opened, .. }) =
            self.start_on(device, Start::Existing, true).await
        else {
            return Ok(());
        };
        let outcome = match label::read(opened.label, map.cluster()) {
            Some(disk) => self.hand_over_unwritten(disk, &store).await,
            None => Ok(()),
        };
        store.close().await.ok();
        outcome
    }

    /// A pass has the members read every object. So a disk that may yet serve again makes none in a
    /// cluster that has never missed a write.
    fn may_be_wanted(&self, map: &Map) -> bool {
        let pending = self.host.slots.read(|it| it[&self.spec.path].handing_over.clone());
        match pending {
            Some(pending) => !pending.is_nothing(map),
            None => map.has_had_doubts() || map.disk_at(self.host.id(), &self.spec.path).is_none(),
        }
    }

    async fn hand_over_unwritten(&self, disk: DiskId, store: &Handle) -> Result<(), OpenFailure> {
        let mut stamp = unless_lost(Stamp::read(store).await)?;
        if self.await_belief(disk, store, stamp.as_mut()).await?.is_some() {
            return Ok(());
        }
        tracing::debug!(path = "unwritable-disk-read");
        self.hand_over(NO_DISK, disk, store).await.map(drop).map_err(|failure| match failure {
            OpenFailure::Kept(_) => OpenFailure::Passing(format!(
                "the drive of {disk} takes no writes, and is handing over"
            )),
            other => other,
        })
    }
}
