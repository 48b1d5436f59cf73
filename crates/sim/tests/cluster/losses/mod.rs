//! A partition or an object has lost two copies or more.

pub mod accepted_losses;
pub mod accepting;
pub mod fallen_floors;
pub mod lone_members;
pub mod remains;
pub mod salvage;
pub mod survivors;
