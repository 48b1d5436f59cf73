//! Drives that a node is configured with and has not read, while the map may have gone back.
//!
//! Such a drive may be a disk that was added after a backup, and have the latest writes. So its node
//! neither agrees with a restarted registry nor answers a roll call, whatever the map has at that path.

use std::collections::BTreeSet;

use cairn_map::{Disk, DiskId, Loss, Map, Presence};
use parking_lot::Mutex;

use crate::upkeep::Host;
use crate::upkeep::disk::Slot;

/// The drives that this node is configured with and has not read.
pub struct UnreadDrives {
    /// The paths that did not open when the node started.
    absent: Vec<String>,
    /// The disks that had been declared lost when the wait began. Each may have been replaced since.
    declared_before: Mutex<BTreeSet<DiskId>>,
}

impl UnreadDrives {
    /// `absent` are those that were missing at the start.
    pub fn new(absent: Vec<String>) -> Self {
        Self { absent, declared_before: Mutex::default() }
    }
}

impl Host {
    /// From now on, to declare a disk lost is to say that the drive at its path has nothing.
    pub(in crate::upkeep) fn begin_to_wait_for_drives(&self, map: &Map) {
        *self.unread_drives.declared_before.lock() = self.declared(map).map(|it| it.id).collect();
    }

    /// The paths of those that no operator has written off since.
    pub(in crate::upkeep) fn unread_drives(&self, map: &Map) -> Vec<String> {
        let waits = self.trust().waits();
        let mut paths = self.drives_absent_or(|slot| slot.is_unread(waits));
        let before = self.unread_drives.declared_before.lock();
        for disk in self.declared(map).filter(|it| !before.contains(&it.id)) {
            paths.retain(|path| *path != disk.path);
        }
        paths
    }

    /// Those that would be unread if this node had to wait at its next start.
    pub(in crate::upkeep) fn unreadable_drives(&self) -> Vec<String> {
        self.drives_absent_or(|slot| slot.is_failing() || slot.is_foreign)
    }

    fn drives_absent_or(&self, is_unread: impl Fn(&Slot) -> bool) -> Vec<String> {
        self.slots.read(|slots| {
            let unread = slots.iter().filter(|(_, it)| is_unread(it)).map(|(path, _)| path);
            let absent = self.unread_drives.absent.iter().filter(|it| !slots.contains_key(*it));
            unread.chain(absent).cloned().collect()
        })
    }

    /// What to do about those at whose paths the map has no disk to miss.
    pub(in crate::upkeep) fn unread_drive_problems(&self, map: &Map) -> Vec<String> {
        if !self.trust().waits() && !map.is_unheard(&self.name) {
            return Vec::new();
        }
        let is_unexplained = |path: &String| {
            map.disk_at(self.id(), path).is_none() && !self.seen_by_disks.lock().contains_key(path)
        };
        let problem = |path| {
            format!(
                "{path} has not been read, and may have writes that the registry knows nothing of; \
                 bring it back, or take it out of the configuration and restart the node"
            )
        };
        self.unread_drives(map).into_iter().filter(is_unexplained).map(problem).collect()
    }

    fn declared<'a>(&self, map: &'a Map) -> impl Iterator<Item = &'a Disk> {
        map.disks_of(self.id()).filter(|it| it.presence == Presence::Lost(Loss::Declared))
    }
}
