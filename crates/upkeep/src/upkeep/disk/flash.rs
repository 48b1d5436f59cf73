//! When a disk that serves has its log on flash: from the fourth feature level on, while its device
//! offers an area, and until it stops.

use cairn_disk::Device;
use cairn_map::Level;
use cairn_store::Handle;

use crate::upkeep::Host;

fn has_area(store: &Handle) -> bool {
    store.stats().flash.extents > 0
}

/// Comes before all else here, so that no area is taken for emptied which the disk has only lost.
pub(super) fn forget_unused_area(device: &dyn Device, store: &Handle) {
    if !has_area(store) {
        device.release_flash(false);
    }
}

async fn take_over(device: &dyn Device, store: &Handle) {
    if store.use_flash(true).await.is_ok() {
        tracing::debug!(path = "flash-taken-over");
    }
    forget_unused_area(device, store);
}

async fn leave(device: &dyn Device, store: &Handle) {
    if store.use_flash(false).await.is_ok() {
        tracing::debug!(path = "flash-left");
        device.release_flash(true);
    }
}

impl Host {
    /// Takes over the area that `device` offers, and empties one that is no longer fit.
    pub(super) async fn keep_log_on_flash(&self, device: &dyn Device, store: &Handle) {
        let mut is_on_flash = has_area(store);
        while let Some(is_fit) = device.is_flash_fit() {
            // The release before cannot read such a disk, and a node may go back to that until then.
            let may_begin = || self.node.map().active_level() >= Level::FOURTH;
            if is_fit != is_on_flash && (is_on_flash || may_begin()) {
                if is_fit {
                    take_over(device, store).await
                } else {
                    leave(device, store).await
                }
                is_on_flash = has_area(store);
            }
            self.sleep(self.upkeep.report_every / 4).await;
        }
    }

    /// For a disk that stops. It is then whole without its flash, so it can be copied or moved, and
    /// the flash changed. If this takes too long, the disk keeps its area, as after a crash.
    pub(super) async fn move_log_to_platter(&self, device: &dyn Device, store: &Handle) {
        if has_area(store) {
            self.node.env.runtime.within(self.upkeep.work_timeout(), leave(device, store)).await;
        }
    }
}
