//! Reporting what a stranger can make happen at will, without letting them fill the log.

use std::fmt::Display;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::time::Instant;

/// The least time between two lines about one kind of incident.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// One kind of incident. Each is counted, and at most one in ten seconds is logged.
pub struct Incidents {
    message: String,
    counter: Counter,
    last_logged: Mutex<Option<Instant>>,
}

impl Incidents {
    /// They are logged with `message`, and counted in `counter`.
    pub fn new(message: impl Into<String>, counter: Counter) -> Self {
        Self { message: message.into(), counter, last_logged: Mutex::default() }
    }

    /// Reports one that `client` was involved in.
    pub fn report(&self, client: impl Display) {
        let total = self.counter.inc() + 1;
        if self.is_line_due() {
            tracing::warn!(%client, total, "{}", self.message);
        }
    }

    fn is_line_due(&self) -> bool {
        let mut last_logged = self.last_logged.lock();
        let is_due = last_logged.is_none_or(|at| at.elapsed() >= LOG_INTERVAL);
        if is_due {
            *last_logged = Some(Instant::now());
        }
        is_due
    }
}
