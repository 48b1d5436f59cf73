//! Replica selection: reading from the first disk that is idle, or else from the shortest queue.
//!
//! A read names the longest wait that it will accept. A replica whose disk would take longer
//! quotes its wait instead of reading, and the reader chooses again with that knowledge. The quote
//! includes the seek, so of three heads the nearest tends to get the read.

use std::ops::Range;
use std::time::Duration;

use super::tuning::{NEGLIGIBLE_WAIT, SEEK_WEIGHT, WORTH_CACHING};
use crate::message::SMALL_LANE_BYTES;

/// How good a source a replica is likely to be, best first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// It has the version, and its disk may be idle.
    Holds,
    /// It has not been heard from, but is worth asking before a disk that is known to be busy.
    Unknown,
    /// It has the version, and has quoted this wait.
    Queued(Duration),
    /// Its copy is damaged.
    Damaged,
    /// It is unlikely to answer.
    Unhealthy,
    /// It had too old a version a moment ago, and may have the new one by now.
    Lagged,
}

/// What a read asks of its source.
#[derive(Debug, Clone, Copy)]
pub struct Terms {
    /// The longest wait that is accepted, if there is a better source to turn to.
    pub max_wait: Option<Duration>,
    /// How much later than usual the read is hedged, since it is expected to queue.
    pub hedge_later_by: Duration,
}

impl Terms {
    /// For the first source, when nothing is known of any.
    pub const FIRST: Self =
        Self { max_wait: Some(NEGLIGIBLE_WAIT), hedge_later_by: Duration::ZERO };
}

/// The best of `sources`, or the first of those that are equally good. `quote` gives the wait that
/// a source has quoted.
pub fn choose<T: Copy>(
    sources: &mut [(Rank, T)],
    quote: impl FnOnce(T) -> Option<Duration>,
) -> Option<(T, Terms)> {
    sources.sort_by_key(|&(rank, _)| rank);
    let max_wait = match *sources {
        [_, (Rank::Holds | Rank::Unknown, _), ..] => Some(NEGLIGIBLE_WAIT),
        [(Rank::Holds | Rank::Unknown, _), (Rank::Queued(wait), _), ..] => Some(wait),
        _ => None,
    };
    let &(_, best) = sources.first()?;
    let expected = quote(best).or(max_wait).filter(|&wait| wait > NEGLIGIBLE_WAIT);
    Some((best, Terms { max_wait, hedge_later_by: expected.unwrap_or_default() * 2 }))
}

/// What a replica quotes, if its disk has so much `queued` and its head is a `seek` from the object.
pub fn quote(queued: Duration, seek: Duration) -> Duration {
    queued + seek * SEEK_WEIGHT
}

/// Whether a replica whose cache would keep what it reads should do so despite its queue. What is
/// read elsewhere is not cached, and so will be missed again.
pub fn is_worth_caching(queued: Duration, max_wait: Duration) -> bool {
    queued <= max_wait + WORTH_CACHING
}

/// Whether a get of `range` that passes a key's busy home by sends it the bytes afterwards, for its
/// cache. Such a get need not wait there, and costs only one seek however often it is repeated.
pub fn is_sent_home(range: &Range<u64>, size_bytes: u64) -> bool {
    *range == (0..size_bytes) && size_bytes <= SMALL_LANE_BYTES
}
