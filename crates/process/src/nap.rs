//! Pauses between chores that end together, so that an idle process seldom wakes.

use std::sync::LazyLock;
use std::time::Duration;

/// Naps end at whole multiples of this, or of their own period if that is shorter.
const TICK: Duration = Duration::from_secs(1);

/// Sleeps for about `period`, and wakes together with other naps.
pub fn nap(period: Duration) -> tokio::time::Sleep {
    static FIRST: LazyLock<tokio::time::Instant> = LazyLock::new(tokio::time::Instant::now);
    tokio::time::sleep_until(*FIRST + end_of_nap(FIRST.elapsed(), period))
}

fn end_of_nap(now: Duration, period: Duration) -> Duration {
    let past_a_tick_ns = (now + period).as_nanos().checked_rem(period.min(TICK).as_nanos());
    now + period - Duration::from_nanos(past_a_tick_ns.unwrap_or(0) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn naps_end_together_and_neither_late_nor_at_once() {
        let ms = Duration::from_millis;
        let end = |(now, period)| end_of_nap(ms(now), ms(period)).as_millis();
        assert_eq!(
            [(3000, 1000), (3001, 1000), (3999, 1000), (2, 4000), (3501, 500)].map(end),
            [4000; 5]
        );
        assert_eq!([(3001, 500), (3500, 0)].map(end), [3500; 2]);
    }
}
