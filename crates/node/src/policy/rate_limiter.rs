//! A token bucket, kept as the time at which it will be full again (the generic cell rate
//! algorithm). Costs are given as times, so the rate may change from one call to the next.

use std::time::Duration;

use parking_lot::Mutex;

use super::tuning::MIN_SLEEP;
use crate::Instant;

/// Delays work that comes faster than its rate.
pub struct RateLimiter {
    /// Any debt beyond this is forgiven, so that no delay is longer.
    max_debt: Duration,
    paid_off_at: Mutex<Instant>,
}

impl Default for RateLimiter {
    fn default() -> Self {
        Self::with_max_debt(Duration::MAX)
    }
}

impl RateLimiter {
    /// One whose debt never exceeds `max_debt`.
    pub fn with_max_debt(max_debt: Duration) -> Self {
        Self { max_debt, paid_off_at: Mutex::default() }
    }

    /// Charges `cost`, and gives the time until the debt is no more than `burst`. A wait that is not
    /// worth a timer is left for a later caller.
    pub fn delay(&self, cost: Duration, burst: Duration, now: Instant) -> Option<Duration> {
        let mut paid_off_at = self.paid_off_at.lock();
        let debt = ((*paid_off_at - now) + cost).min(self.max_debt);
        *paid_off_at = now + debt;
        debt.checked_sub(burst).filter(|&delay| delay >= MIN_SLEEP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_passes_and_the_rest_waits_up_to_a_bound() {
        let ms = Duration::from_millis;
        let limiter = RateLimiter::with_max_debt(ms(40));
        let delay_at = |now| limiter.delay(ms(10), ms(20), Instant(ms(now)));
        assert_eq!([0; 5].map(delay_at), [None, None, Some(ms(10)), Some(ms(20)), Some(ms(20))]);
        // Idle time does not add up to more than one burst.
        assert_eq!([1000; 3].map(delay_at), [None, None, Some(ms(10))]);
    }
}
