//! Anti-entropy, in *rounds*: the one procedure by which a disk catches up, is rebuilt, takes over
//! a partition or agrees with its peers that tombstones may go.
//!
//! A round belongs to the disk that gains by it, and only pulls. It is the same every time:
//!
//! 1. [`round`] reads from the map what is wanting, and from the peers who is there.
//! 2. [`source`]: each peer reaches that map's epoch and finishes what it had accepted.
//! 3. [`search`] compares [`digests`] and finds whatever is newer, and [`pull`] copies it.
//! 4. [`round`] flushes, and tells the map, which decides what that was worth.
//!
//! Nothing of a round's progress is stored. One that is cut short starts again, and the digests
//! pass over what it had done.

mod absentees;
mod compare;
mod digests;
mod gc;
mod hand_over;
mod last_writes;
pub mod listing;
mod partial_writes;
mod passed_over;
mod pull;
mod recent;
mod round;
pub mod seal;
mod search;
mod settle;
pub mod source;
mod unsettled;

pub use digests::Digests;
pub use hand_over::{HandOver, Unreadable, name_of_object};
pub(super) use hand_over::{is_there, live_members};
pub(super) use listing::PAGE_ENTRIES;
pub use listing::yield_now;
pub use partial_writes::PartialWrites;
pub use round::Lane;
pub use settle::SettledRecord;
