//! Recording the loss of what a device held, and formatting it as a new disk.

use cairn_map::{Change, Disk, DiskId, Epoch, Loss, Map, Refusal};
use cairn_store::{OpenError, Start};

use super::{DiskOpener, OpenFailure, ReadyDisk, Remains, Unusable, unratified};
use crate::recovery::Stamp;
use crate::upkeep::disk::{DiskSpec, Format, heard, label};

impl DiskOpener<'_> {
    /// Records the loss, and starts afresh if the remains cannot be wanted.
    pub(super) async fn replace(&self, unusable: Unusable) -> Result<ReadyDisk, OpenFailure> {
        self.lose_displaced(unusable.loss).await?;
        if self.format < unusable.needs {
            return Err(OpenFailure::Lasting(unusable.reason));
        }
        self.keep_if_wanted(&unusable.remains, &self.host.node.map())?;
        self.keep_while_members_are_damaged(&unusable.remains).await?;
        if let Some(hazard) = self.spec.device.hazard() {
            return Err(OpenFailure::Lasting(format!("it was not formatted: {hazard}")));
        }
        self.format(&unusable).await
    }

    /// Records the loss of the disk that the map expects at this path, if it has held data and is
    /// nowhere else.
    pub(super) async fn lose_displaced(&self, loss: Loss) -> Result<(), OpenFailure> {
        while let Some(disk) = self.displaced().await? {
            if self.host.is_alone() {
                self.host.insist(Change::LoseDisk { disk, loss }).await.ok();
                break;
            }
            self.await_being_alone().await?;
        }
        Ok(())
    }

    async fn displaced(&self) -> Result<Option<DiskId>, OpenFailure> {
        let host = self.host;
        let map = host.follower().refresh().await?;
        let expected = map.disk_at(host.id(), &self.spec.path).filter(|it| it.opened_at > Epoch(0));
        let Some(disk) = expected.map(|disk| disk.id) else { return Ok(None) };
        host.slots.until(|slots| slots.values().all(|slot| slot.examined)).await;
        if host.slots.read(|slots| slots.values().any(|slot| slot.label == Some(disk))) {
            return Err(OpenFailure::Passing(format!(
                "{disk} is moving from here to another path"
            )));
        }
        Ok(Some(disk))
    }

    async fn format(&self, unusable: &Unusable) -> Result<ReadyDisk, OpenFailure> {
        let Unusable { remains, needs, .. } = unusable;
        let (host, DiskSpec { path, geometry, .. }) = (self.host, self.spec);
        let capacity_bytes = geometry.disk_bytes;
        let unused =
            |map: &Map| map.disk_at(host.id(), path).filter(|it| it.opened_at == Epoch(0)).cloned();
        let fits = |disk: &Disk| disk.capacity_bytes == capacity_bytes;
        // An attempt with another drive has failed here, and a disk's share follows from its entry.
        if let Some(other) = unused(&host.node.map()).filter(|it| !fits(it)) {
            // It cannot just be removed, as the first placement may have given it seats.
            self.await_being_alone().await?;
            host.ensure(Change::LoseDisk { disk: other.id, loss: Loss::Blank }).await?;
        }
        host.ensure(Change::AddDisk { node: host.id(), path: path.clone(), capacity_bytes })
            .await?;
        let map = host.node.map();
        let disk = unused(&map).filter(fits).ok_or(Refusal::Overtaken)?.id;
        host.guard.secure(map.shape()).await.map_err(|_| unratified())?;
        // That may have taken any time.
        let latest = match remains {
            Remains::Nothing => host.node.map(),
            Remains::Unreadable => host.follower().refresh().await?,
            Remains::HandedOver(pass) => host.map_before_erasing(pass.disk).await?,
        };
        self.keep_if_wanted(remains, &latest)?;

        assert!(!host.trust().waits(), "{path} would be erased under a map that may be restored");
        tracing::info!(path = "format", "formatting {path} as {disk}");
        let label = label::write(map.cluster(), disk);
        let start = match needs {
            Format::Own | Format::Anything => Start::Format { label, geometry: *geometry },
            _ => Start::FormatBlank { label, geometry: *geometry },
        };
        let started = self.start(start).await;
        *self.has_seen_a_disk.lock() = started.as_ref().err() == Some(&OpenError::reads_as_zeros());
        let candidate = started?;
        self.note_label(Some(disk));
        let store = candidate.store.clone();
        let opening = async {
            let mut stamp = Stamp::read(&store).await?;
            stamp.admitted_under = map.rebuilt_at();
            heard::begin_noting(&store, &stamp, &map).await?;
            self.open(candidate, disk, stamp).await
        };
        let opened = opening.await;
        if opened.is_err() {
            store.close().await.ok();
        }
        opened
    }
}
