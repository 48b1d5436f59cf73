//! A token bucket that can be overdrawn, as a request's bytes are known only once they have moved.

use std::time::Duration;

/// It holds a second's worth at most. Without a rate, it allows everything.
#[derive(Debug, Default)]
pub struct Allowance {
    per_second: Option<f64>,
    balance: f64,
    at: Duration,
}

impl Allowance {
    /// One that had no rate starts full.
    pub fn set_rate(&mut self, per_second: Option<f64>, now: Duration) {
        self.refill(now);
        if self.per_second.is_none() {
            self.balance = per_second.unwrap_or_default();
        }
        self.per_second = per_second;
    }

    /// Keeps what has been saved up under `saved`, and the debt under `owed`, as times at its rate.
    pub fn confine(&mut self, owed: Duration, saved: Duration) {
        let worth = |time: Duration| self.per_second.unwrap_or_default() * time.as_secs_f64();
        self.balance = self.balance.clamp(-worth(owed), worth(saved));
    }

    /// How long it takes until nothing is owed.
    pub fn wait(&mut self, now: Duration) -> Duration {
        self.refill(now);
        let owed = (-self.balance).max(0.0);
        self.per_second.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(owed / rate))
    }

    pub fn spend(&mut self, amount: f64, now: Duration) {
        self.refill(now);
        self.balance -= amount;
    }

    fn refill(&mut self, now: Duration) {
        let rate = self.per_second.unwrap_or_default();
        self.balance = match self.per_second {
            Some(_) => (self.balance + rate * now.saturating_sub(self.at).as_secs_f64()).min(rate),
            None => 0.0,
        };
        self.at = self.at.max(now);
    }
}
