//! The client's side of the protocol: three replicas made to act as one register.
//!
//! A coordinator keeps nothing between requests that an answer depends on, so any node can be one
//! for any key, and may die at any step.

mod attempts;
mod behind;
mod body;
mod bucket;
mod calls;
mod claim;
mod commit;
mod committed;
mod completion;
mod conditional;
mod confirm;
mod failed_writes;
mod feed;
mod get;
mod inquiry;
mod list;
mod lock;
mod multipart;
mod probe;
mod put;
mod reserve;
mod room;
mod survey;
mod tags;
mod tally;

pub(crate) use behind::Absentees;
pub use body::Body;
pub(crate) use committed::Committed;
pub use get::Object;
pub use put::Put;
