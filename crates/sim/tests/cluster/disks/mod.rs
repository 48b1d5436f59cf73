//! One disk is full, fails, rots, goes back in time or is in the wrong place.

pub mod displaced_disks;
mod failed_adds;
mod flash_logs;
pub mod full_disks;
pub mod late_writes;
mod markers_on_full_disks;
pub mod misplaced_disks;
mod needless_drives;
pub mod regained_votes;
pub mod roll_backs;
pub mod scrubs;
pub mod unreadable_disks;
pub mod zeros;
