//! Which disks should hold each partition, and the moves that get there.
//!
//! Everything here is a function of the map alone. There is no target layout to store, so a
//! controller can die, or the cluster change again, in the middle of any plan.
//!
//! A partition's disks lie in three different *domains*: zones if three are in service, and
//! otherwise nodes. Within that rule, seats are shared out by capacity in the way that
//! Sainte-Laguë shared out a parliament's: a disk with `n` seats claims the next with the strength
//! `capacity / (n + ½)`, and a seat moves only to a disk with a stronger claim to it than its
//! holder has. Each such move lowers the sum of `seats² / capacity`, so moving comes to an end.

mod first;
mod fleet;
mod layout;
mod leftovers;
mod mix;
mod pace;
mod plan;
mod room;
mod triples;

pub use first::{PARTITIONS_PER_DISK, first, split};
pub use pace::keep_first_wave;
pub use plan::{Obstacles, Plan, Reason, Step, plan};
pub use room::{RELIEF_FILL_PERCENT, check_removal, room_bytes};
