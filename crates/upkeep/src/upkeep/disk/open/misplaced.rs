//! A disk that cannot serve where it was found, such as a second copy of one.

use cairn_map::{DiskId, Loss};
use cairn_store::Handle;

use super::{DiskOpener, NO_DISK, OpenFailure};
use crate::recovery::Stamp;
use crate::upkeep::disk::diverged::unless_lost;

impl DiskOpener<'_> {
    /// The other path at which `disk` was found, if the device here must give way to that. The one
    /// that is where the map has the disk goes first.
    pub async fn rival(&self, disk: DiskId) -> Result<Option<String>, OpenFailure> {
        let (host, path, map) = (self.host, &self.spec.path, self.host.node.map());
        let home = map.disk(disk).filter(|it| it.node == host.id()).map(|it| &it.path);
        let examined = host
            .slots
            .until(|slots| home.and_then(|home| slots.get(home)).is_none_or(|slot| slot.examined));
        host.node.env.runtime.within(host.upkeep.work_timeout(), examined).await;
        host.slots.update(|slots| {
            let rival = slots.iter().find(|(at, slot)| *at != path && slot.label == Some(disk));
            let Some((at, is_serving)) = rival.map(|(at, slot)| (at.clone(), slot.is_serving()))
            else {
                return Ok(None);
            };
            if home == Some(path) && !is_serving {
                return Err(OpenFailure::Passing(format!("{at} has yet to give up {disk}")));
            }
            slots.entry(path.clone()).and_modify(|it| (it.label, it.is_second_copy) = (None, true));
            Ok(Some(at))
        })
    }

    /// It is never formatted, as both paths may lead to one drive.
    pub(super) async fn hand_over_second_copy<T>(
        &self,
        disk: DiskId,
        rival: &str,
        store: &Handle,
    ) -> Result<T, OpenFailure> {
        let mut stamp = unless_lost(Stamp::read(store).await)?;
        // Versions from epochs that the map has yet to reach would outrank later writes.
        if let Some(divergence) = self.await_belief(disk, store, stamp.as_mut()).await? {
            return Err(self.leave_alone(divergence).await?);
        }
        // A history that was lost has formatted the disk that this one expects here.
        if stamp.is_some_and(|it| it.seen.epoch < self.host.node.map().rebuilt_at()) {
            self.lose_displaced(Loss::Blank).await?;
        }
        let what = format!("it is a second copy of {disk}, which is at {rival}");
        self.hand_over_misplaced(disk, store, &what, "it has handed over, so take it out").await
    }

    /// A disk that cannot serve where it is may still have writes that the members lack.
    pub(super) async fn hand_over_misplaced<T>(
        &self,
        disk: DiskId,
        store: &Handle,
        what: &str,
        advice: &str,
    ) -> Result<T, OpenFailure> {
        Err(match self.hand_over(NO_DISK, disk, store).await {
            Ok(_) => OpenFailure::Lasting(format!("{what}; {advice}")),
            Err(OpenFailure::Kept(_)) => {
                OpenFailure::Passing(format!("{what}, and is handing over"))
            }
            Err(failure) => failure,
        })
    }
}
