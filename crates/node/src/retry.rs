//! When a step of a request is tried again, and when it gives up.

use std::sync::Arc;
use std::time::Duration;

use cairn_map::Epoch;

use crate::counters::Event;
use crate::message::Refusal;
use crate::policy::Backoff;
use crate::{Error, Instant, Node};

/// The attempts that are left for one step.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Retries<'a> {
    node: &'a Arc<Node>,
    pub deadline: Instant,
    backoff: Backoff,
    /// The epoch that the last stale attempt was told to reach.
    sought: Option<Epoch>,
}

impl<'a> Retries<'a> {
    /// Attempts that end after `limit`.
    pub fn new(node: &'a Arc<Node>, limit: Duration) -> Self {
        let longest = node.config.behind_after;
        Self {
            node,
            deadline: node.now() + limit,
            backoff: Backoff::new(longest / 32, longest),
            sought: None,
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
pub struct Verdict(Option<Refusal>);

impl Verdict {
    /// Keeps the refusal that says most about what to do next.
    pub fn note(&mut self, refusal: Refusal) {
        let rank = |refusal: &Refusal| match *refusal {
            Refusal::Missing => (0, None),
            // Only when every member has answered is it sure that no copy is intact.
            Refusal::Damaged => (1, None),
            Refusal::Unreachable => (2, None),
            Refusal::Busy => (3, None),
            Refusal::Overloaded => (4, None),
            Refusal::Full => (5, None),
            Refusal::TooLarge => (6, None),
            Refusal::Sealed => (7, None),
            Refusal::Replaced => (8, None),
            Refusal::Stale(epoch) => (9, Some(epoch)),
        };
        self.0 = self.0.into_iter().chain([refusal]).max_by_key(rank);
    }

    /// What to tell the caller.
    pub fn refusal(self) -> Refusal {
        self.0.unwrap_or(Refusal::Unreachable)
    }
}
