//! The registry restarts, is lost or is restored, alone or together with machines.

pub mod backups;
pub mod forgotten_floors;
mod late_images;
mod lost_marks;
pub mod never_restored;
pub mod one_history;
pub mod registry_runs;
pub mod restored;
pub mod roll_call;
pub mod slow_backups;
pub mod two_histories;
pub mod whole_restores;
