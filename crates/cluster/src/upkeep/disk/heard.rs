//! Up to which epoch the members are known to have [heard](cairn_map::Map::has_heard_since) a disk.
//!
//! An acceptance after that may have given up what the disk has. The map cannot say so, as a backup may
//! be put over a disk that took part. So the note lies on the disk, and goes back with its keys.
//!
//! It is the version of a tombstone, as those can be written to a full disk.

use cairn_map::{Epoch, Map};
use cairn_store::{Error, Key, Version};

use super::ServingDisk;
use crate::upkeep::Host;

impl ServingDisk {
    pub async fn last_heard(&self) -> Result<Epoch, Error> {
        Ok(Epoch(self.replica.store.stat(key()).await?.map_or(0, |it| it.version.epoch)))
    }
}

impl Host {
    /// Ends only if the disk fails.
    pub(super) async fn keep_noting_acceptances(&self, disk: &ServingDisk) -> Result<(), Error> {
        self.follower().until(Map::has_had_doubts).await;
        loop {
            let heard = disk.last_heard().await?;
            let is_heard = |map: &Map| {
                let entry = map.disk(disk.id()).filter(|_| disk.ending(map).is_none());
                entry.is_some_and(|it| map.has_heard_since(it, heard))
            };
            let epoch = self.follower().until(is_heard).await.epoch().0;
            // A machine that has been turned back with its memory is not the one that took part.
            if self.confirm_last_report().await.is_some() {
                let version = Version { epoch, ..Version::default() };
                disk.replica.store.delete_when_full(key(), version).await?;
            }
            self.sleep(self.upkeep.report_every).await;
        }
    }
}

fn key() -> Key {
    crate::key::local(b"heard")
}
