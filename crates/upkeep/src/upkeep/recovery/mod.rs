//! The background jobs of [recovery](crate::recovery), which need all of a node's disks.
//!
//! | After | A node |
//! |---|---|
//! | the registry restarts | waits until it is [vouched for](vouching); [`cold_start`] warns of what would hold that up |
//! | the registry is rebuilt | answers the [roll call](roll_call), and has each [witness] pass on its floors |
//! | either | counts no [drive that it has not read](unread_drives) as empty |
//! | a peer asks | speaks for its disks' [catalogs](catalog) |
//! | it starts | looks for a [twin]: a copy of its machine that is running |

mod catalog;
mod cold_start;
mod roll_call;
mod twin;
mod unread_drives;
mod vouching;
pub(super) mod witness;

pub use catalog::Voters;
pub use twin::TwinWatch;
pub use unread_drives::UnreadDrives;
