//! When a request starts over, and when it gives up.

use std::sync::Arc;
use std::time::Duration;

use cairn_map::{BucketId, Epoch};

use crate::counters::Event;
use crate::message::Refusal;
use crate::policy::Backoff;
use crate::route::Route;
use crate::{Error, Instant, Node, key};

/// Whether a request may go on in a bucket that is about to be removed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Access {
    Read,
    Write,
}

/// The attempts of one step of a request. Each runs in a single epoch.
pub(super) struct Attempts<'a> {
    node: &'a Arc<Node>,
    pub deadline: Instant,
    backoff: Backoff,
    /// The epoch that the last stale attempt was told to reach.
    sought: Option<Epoch>,
    /// If the last route is into a bucket that is closed, which that is and since when.
    pub closed: Option<(BucketId, Epoch)>,
}

impl<'a> Attempts<'a> {
    pub fn new(node: &'a Arc<Node>, limit: Duration) -> Self {
        let longest = node.config.behind_after;
        let backoff = Backoff::new(longest / 32, longest);
        Self { node, deadline: node.now() + limit, backoff, sought: None, closed: None }
    }

    /// Where the next attempt goes.
    pub async fn route(&mut self, key: &[u8], access: Access) -> Result<Route, Error> {
        let bucket = key::bucket_of(key).ok_or(Error::NoSuchBucket)?;
        let mut confirmed = None;
        loop {
            let (open, route, epoch) = {
                let map = self.node.peek_map();
                let bucket = map.bucket(bucket);
                let open = bucket.is_some_and(|b| b.closing == confirmed || b.closing.is_none());
                let ratified = bucket.is_some_and(|b| b.opened_at <= map.ratified());
                self.closed = bucket.and_then(|b| Some((b.id, b.closing?)));
                (open, Route::of(&map, key).filter(|_| ratified), map.epoch())
            };
            match route {
                _ if !open => confirmed = Box::pin(self.node.settle_bucket(bucket, access)).await?,
                Some(route) => return Ok(route),
                // The first placement or the ratification of the bucket's opening is yet to come.
                None => self.recover(Refusal::Stale(Epoch(epoch.0 + 1))).await?,
            }
        }
    }

    /// Returns when another attempt is worth making after `refusal`.
    pub async fn recover(&mut self, refusal: Refusal) -> Result<(), Error> {
        let left = self.deadline - self.node.now();
        match refusal {
            Refusal::Unreachable if left.is_zero() => Err(self.node.timeout_error()),
            _ if left.is_zero() => Err(refusal.into()),
            Refusal::Stale(epoch) => {
                self.node.counters.note(Event::Restart);
                // Being told the same again means that catching up did not help: do not spin.
                if self.sought.replace(epoch) == Some(epoch) {
                    self.node.env.runtime.sleep(self.backoff.next_delay().min(left)).await;
                }
                Box::pin(self.node.catch_up(epoch)).await;
                Ok(())
            }
            // A full queue may be a stall that passes. Overload is for admission to tell.
            Refusal::Unreachable | Refusal::Missing | Refusal::Busy => {
                self.node.env.runtime.sleep(self.backoff.next_delay().min(left)).await;
                Ok(())
            }
            _ => Err(refusal.into()),
        }
    }
}

/// Why an attempt failed, from why its members did.
#[derive(Debug, Default, Clone, Copy)]
pub(super) struct Verdict(Option<Refusal>);

impl Verdict {
    /// Keeps the refusal that says most about what to do next.
    pub fn note(&mut self, refusal: Refusal) {
        let rank = |refusal: &Refusal| match *refusal {
            Refusal::Missing => (0, None),
            // Only when every member has answered is it sure that no copy is intact.
            Refusal::Damaged => (1, None),
            Refusal::Unreachable => (2, None),
            Refusal::Busy => (3, None),
            Refusal::Full => (4, None),
            Refusal::TooLarge => (5, None),
            Refusal::Sealed => (6, None),
            Refusal::Stale(epoch) => (7, Some(epoch)),
        };
        self.0 = self.0.into_iter().chain([refusal]).max_by_key(rank);
    }

    pub fn refusal(self) -> Refusal {
        self.0.unwrap_or(Refusal::Unreachable)
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Busy => Self::Overloaded,
            Refusal::Full => Self::Full,
            Refusal::TooLarge => Self::TooLarge,
            Refusal::Damaged => Self::Damaged,
            Refusal::Stale(_) | Refusal::Unreachable | Refusal::Sealed | Refusal::Missing => {
                Self::Unavailable
            }
        }
    }
}
