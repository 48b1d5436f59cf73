//! Operators' commands, large clusters and upgrades.

pub mod commands;
pub mod growth;
mod late_disks;
pub mod maintenance;
pub mod old_notes;
pub mod scale;
pub mod unknown_kinds;
pub mod unsafe_layouts;
pub mod upgrades;
