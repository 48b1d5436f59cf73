//! Logging when a control loop starts and stops acting.
//!
//! The monitor samples what the loops export anyway, so it costs requests nothing.

use std::collections::BTreeMap;

use super::tuning::QUIET_TIME;
use crate::Instant;

/// What shows whether a control loop is acting.
#[derive(Debug, Clone, Copy)]
pub enum Signal {
    /// Whether it is at this moment.
    Level(bool),
    /// How often it has, in all.
    Count(u64),
}

/// Writes at most two lines about each loop in one [`QUIET_TIME`].
#[derive(Default)]
pub struct Monitor(BTreeMap<&'static str, Activity>);

#[derive(Default)]
struct Activity {
    count: u64,
    /// When it first and last acted, unless it has been quiet since.
    period: Option<(Instant, Instant)>,
}

impl Monitor {
    /// `doing` completes the sentence "started ...". Says whether a line was logged.
    pub fn observe(&mut self, doing: &'static str, signal: Signal, now: Instant) -> bool {
        let Activity { count, period } = self.0.entry(doing).or_default();
        let is_acting = match signal {
            Signal::Level(is_acting) => is_acting,
            Signal::Count(total) => total > std::mem::replace(count, total),
        };
        let was_acting = period.is_some();
        if is_acting {
            period.get_or_insert((now, now)).1 = now;
            if !was_acting {
                tracing::info!("started {doing}");
            }
        } else if let Some((first, last)) = period.take_if(|(_, last)| now - *last >= QUIET_TIME) {
            tracing::info!(
                lasted_s = (last - first).as_secs(),
                "stopped {doing} {QUIET_TIME:?} ago"
            );
        }
        was_acting != period.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loop_that_flaps_is_logged_once_as_it_starts_and_once_when_it_has_stayed_quiet() {
        let level = |step: u32| Signal::Level((5..50).contains(&step) && step % 2 == 1);
        let count = |step: u32| Signal::Count((step.clamp(4, 50) - 3).div_euclid(2).into());
        for signal in [level, count] {
            let mut monitor = Monitor::default();
            let logs =
                |&step: &u32| monitor.observe("", signal(step), Instant(QUIET_TIME / 10 * step));
            assert_eq!((0..100).filter(logs).collect::<Vec<_>>(), [5, 59]);
        }
    }
}
