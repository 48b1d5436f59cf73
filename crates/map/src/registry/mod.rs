//! The registry: where the map is kept, as a log of deltas that grows by compare-and-swap.
//!
//! Nothing here knows what a map or a change means. The two registries that do I/O are behind the
//! feature `io`, which keeps runtimes and clocks out of reach of the code that is simulated.

mod api;
mod call;
#[cfg(feature = "io")]
mod embedded;
#[cfg(feature = "io")]
mod etcd;
mod state;

pub use api::{
    Entry, Error, Position, Registry, Reply, Report, Run, RunId, Snapshot, Tail, Voter,
    WATCH_TIMEOUT, leap, skipped_by,
};
pub use call::{Answer, Call, Service};
#[cfg(feature = "io")]
pub use embedded::Embedded;
#[cfg(feature = "io")]
pub use etcd::{Etcd, EtcdConfig, EtcdTls, Neighbours};
pub use state::State;
