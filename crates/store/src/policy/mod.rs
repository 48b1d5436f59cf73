//! When to collect garbage or compact, and what.
//!
//! These types take numbers and give numbers. They know nothing of the log or the scheduler, and a
//! wrong choice here costs time or room, never data.

mod compaction_reserve;
mod headroom;
mod padding;
mod size_tiered;
mod victim;
mod watermarks;

pub use self::compaction_reserve::{CompactionReserve, Demand};
pub use self::headroom::Headroom;
pub use self::padding::PaddingBudget;
pub use self::size_tiered::runs_to_compact;
pub use self::victim::Policy;
pub use self::watermarks::Watermarks;
