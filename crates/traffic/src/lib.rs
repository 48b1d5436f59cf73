//! Who asks a node for how much.
//!
//! Each access key has an [`Account`]. Its requests wait for their turn if it is over its own
//! [`Limit`], or if it floods a node that other keys use too. A [`Watch`] shows an operator the
//! requests as they are answered.
//!
//! This crate knows nothing of HTTP or the cluster, and is told the time, as [`now`] gives it.
//! Nothing in it can change an answer.

mod account;
mod allowance;
mod limit;
mod record;
mod share;
mod top;
mod traffic;
mod watch;

use std::sync::LazyLock;
use std::time::{Duration, Instant};

pub use account::{Account, Hindrance, LONGEST_WAIT, Turn};
pub use limit::Limit;
pub use record::Record;
pub use top::{Tally, Top};
pub use traffic::{Speed, Traffic};
pub use watch::{Filter, Page, Watch};

/// The time since this was first asked.
pub fn now() -> Duration {
    static BEGAN: LazyLock<Instant> = LazyLock::new(Instant::now);
    BEGAN.elapsed()
}
