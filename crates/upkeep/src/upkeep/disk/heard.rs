//! Up to which epoch the members are known to have [heard](cairn_map::Map::has_heard_since) a disk.
//!
//! An acceptance after that may have given up what the disk has. The map cannot say so, as a backup may
//! be put over a disk that took part. So the note lies on the disk, and goes back with its keys.

use cairn_map::{Epoch, Map};
use cairn_store::{Error, Handle};

use super::ServingDisk;
use crate::notes::{self, Heard};
use crate::recovery::Stamp;
use crate::upkeep::Host;

impl ServingDisk {
    /// Up to which epoch the members are known to have heard this disk.
    pub async fn last_heard(&self) -> Result<Epoch, Error> {
        last_heard(&self.replica.store).await
    }
}

pub(super) async fn last_heard(store: &Handle) -> Result<Epoch, Error> {
    Ok(notes::read(store).await?.map_or(Epoch(0), |Heard(epoch)| epoch))
}

/// Gives a first note to a disk that is new, or was last run by a release that kept none. With no note it
/// would count as away at every acceptance so far. A new disk has nothing that can have been given up.
/// Any other may have missed each acceptance that it has not seen.
pub(super) async fn begin_noting(store: &Handle, stamp: &Stamp, map: &Map) -> Result<(), Error> {
    if stamp.notes_acceptances
        || !map.has_had_doubts()
        || notes::read::<Heard>(store).await?.is_some()
    {
        return Ok(());
    }
    note(store, if stamp.count() == 0 { map.epoch() } else { stamp.seen.epoch }).await
}

async fn note(store: &Handle, epoch: Epoch) -> Result<(), Error> {
    notes::write(store, &(), &Heard(epoch)).await.map(drop)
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
            let epoch = self.follower().until(is_heard).await.epoch();
            // A machine that has been turned back with its memory is not the one that took part.
            if self.confirm_last_report().await.is_some() {
                note(&disk.replica.store, epoch).await?;
            }
            self.sleep(self.upkeep.report_every).await;
        }
    }
}
