//! Rounds: catching up, rebuilding a disk and moving a partition.

pub mod catching_up;
pub mod healing;
pub mod long_copies;
pub mod rebuild;
