//! What one access key has lately asked of a node, and when its next request may begin.

use std::num::NonZeroU64;
use std::time::Duration;

use parking_lot::Mutex;

use crate::Limit;
use crate::allowance::Allowance;

/// A request whose turn is further off is refused.
pub const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// So many bytes are as much work as one request, roughly, for a processor and for a hard disk.
const BYTES_PER_UNIT: f64 = 256.0 * 1024.0;
/// A long download must not shut its key out for long after a flood.
const LONGEST_DEBT: Duration = Duration::from_secs(3);
/// A key's usual rate is its mean over about so long.
const HABIT: Duration = Duration::from_secs(30);
/// It may always go that far beyond, to make up for lost time.
const HEADROOM: f64 = 1.2;

/// The state of one key at one node.
#[derive(Default)]
pub struct Account(Mutex<State>);

#[derive(Default)]
struct State {
    limit: Limit,
    requests: Allowance,
    bytes: Allowance,
    /// In units of work, while the node is shared out.
    share: Allowance,
    period: Usage,
    usual_rate: f64,
    asked_at: Duration,
}

/// What a key has used since it was last reviewed.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub units: f64,
    /// Whether its share has delayed or refused a request.
    pub was_held: bool,
}

/// When a request may begin.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Turn {
    /// At once.
    Now,
    /// After so long. It has been counted.
    After(Duration, Hindrance),
    /// Not at all.
    Refused(Hindrance),
}

/// What holds a request back.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Hindrance {
    /// Its key's [`Limit`].
    Limit,
    /// Its key's share of an overloaded node.
    Share,
}

impl Account {
    /// Counts a request, unless it is refused.
    pub fn take_turn(&self, limit: Limit, now: Duration) -> Turn {
        let state = &mut *self.0.lock();
        state.asked_at = now;
        if state.limit != limit {
            // What is owed under a limit that was too low would outlast it.
            (state.limit, state.requests, state.bytes) =
                (limit, Allowance::default(), Allowance::default());
            let rate = |it: Option<NonZeroU64>| it.map(|it| it.get() as f64);
            state.requests.set_rate(rate(limit.requests), now);
            state.bytes.set_rate(rate(limit.bytes), now);
        }
        let for_limit = state.requests.wait(now).max(state.bytes.wait(now));
        let for_share = state.share.wait(now);
        let hindrance = if for_share > for_limit { Hindrance::Share } else { Hindrance::Limit };
        state.period.was_held |= hindrance == Hindrance::Share;
        let wait = for_limit.max(for_share);
        if wait > LONGEST_WAIT {
            return Turn::Refused(hindrance);
        }
        state.requests.spend(1.0, now);
        state.work(1.0, now);
        if wait.is_zero() { Turn::Now } else { Turn::After(wait, hindrance) }
    }

    /// Counts `bytes` that have been sent or received. They delay the key's later requests.
    pub fn moved(&self, bytes: u64, now: Duration) {
        let state = &mut *self.0.lock();
        state.bytes.spend(bytes as f64, now);
        state.work(bytes as f64 / BYTES_PER_UNIT, now);
    }

    /// Ends a period, and gives when the key last asked for anything too.
    pub(crate) fn end_period(&self) -> (Usage, Duration) {
        let state = &mut *self.0.lock();
        (std::mem::take(&mut state.period), state.asked_at)
    }

    /// Moves its usual rate toward the `rate` that it had for `time`.
    pub(crate) fn learn(&self, rate: f64, time: Duration) {
        let usual_rate = &mut self.0.lock().usual_rate;
        *usual_rate += (rate - *usual_rate) * time.div_duration_f64(HABIT).min(1.0);
    }

    /// Allows it `share` units a second, or more if that is usual for it.
    pub(crate) fn set_share(&self, share: Option<f64>, may_burst: bool, now: Duration) {
        let state = &mut *self.0.lock();
        state.share.set_rate(share.map(|it| it.max(state.usual_rate * HEADROOM)), now);
        state.share.confine(LONGEST_DEBT, if may_burst { LONGEST_DEBT } else { Duration::ZERO });
    }

    pub(crate) fn is_in_debt(&self, now: Duration) -> bool {
        !self.0.lock().bytes.wait(now).is_zero()
    }
}

impl State {
    fn work(&mut self, units: f64, now: Duration) {
        self.share.spend(units, now);
        self.period.units += units;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn limit(requests: u64, bytes: u64) -> Limit {
        Limit { requests: NonZeroU64::new(requests), bytes: NonZeroU64::new(bytes) }
    }

    #[test]
    fn a_limit_lets_a_seconds_worth_through_queues_another_and_refuses_the_rest() {
        let account = Account::default();
        let turns = Vec::from_iter((0..100).map(|_| account.take_turn(limit(10, 0), SECOND)));
        assert!(turns[..11].iter().all(|it| *it == Turn::Now));
        assert!(turns[11..21].iter().all(|it| matches!(it, Turn::After(_, Hindrance::Limit))));
        assert!(turns[21..].iter().all(|it| *it == Turn::Refused(Hindrance::Limit)));
        assert_eq!(account.take_turn(limit(10, 0), 3 * SECOND), Turn::Now);
    }

    #[test]
    fn later_requests_pay_for_a_large_transfer_unless_the_limit_is_changed() {
        let account = Account::default();
        assert_eq!(account.take_turn(limit(0, 1000), SECOND), Turn::Now);
        account.moved(11_000, SECOND);
        assert_eq!(account.take_turn(limit(0, 1000), 9 * SECOND), Turn::Refused(Hindrance::Limit));
        assert_eq!(account.take_turn(limit(0, 1000), 11 * SECOND), Turn::Now);
        account.moved(1 << 40, 11 * SECOND);
        assert_eq!(account.take_turn(limit(0, 2000), 11 * SECOND), Turn::Now);
    }
}
