//! A disk gives its keys to the members before it forgets them or is erased.

pub mod erasing;
mod few_passes;
pub mod handing_over;
pub mod last_copies;
pub mod loss_records;
pub mod old_copies;
pub mod returning_disks;
pub mod unreadable_copies;
pub mod unsent_copies;
