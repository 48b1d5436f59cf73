//! What stands for every target of the change feed. It fails, stalls and loses its answers.

use std::time::Duration;

use cairn_cluster::feed::{Courier, Left, Record};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::{dice, executor, trace};

/// A real courier gives up too.
const LONGEST_STALL: Duration = Duration::from_secs(4);

/// Keeps all that it is sent.
#[derive(Default)]
pub struct Sink {
    health: Mutex<SinkHealth>,
    arrivals: Mutex<Vec<Arrival>>,
}

/// What becomes of a delivery.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum SinkHealth {
    /// It is taken.
    #[default]
    Well,
    /// It is refused.
    Down,
    /// It gets no answer.
    Stalled,
    /// It may be slow, and be taken in part or whole, and still fail.
    Flaky,
    /// Its first record may be taken, and the others are given back.
    Slow,
}

/// One record that the sink has taken.
#[derive(Debug, Clone)]
pub struct Arrival {
    /// When.
    pub at: Duration,
    /// As which target.
    pub target: String,
    /// What.
    pub record: Record,
}

impl Sink {
    /// Applies to the deliveries that begin from now on.
    pub fn set_health(&self, health: SinkHealth) {
        tracing::info!("the sink is {health:?}");
        *self.health.lock() = health;
    }

    /// In order, but for the first so many.
    pub fn arrivals_after(&self, skipped: usize) -> Vec<Arrival> {
        self.arrivals.lock()[skipped..].to_vec()
    }

    fn take(&self, target: &str, records: &[Record]) {
        for record in records {
            tracing::info!("{target} is told {:?} {:?}", record.name, record.version);
            let (at, target, record) = (executor::now(), target.into(), record.clone());
            self.arrivals.lock().push(Arrival { at, target, record });
        }
    }
}

impl Courier for Sink {
    fn deliver<'a>(
        &'a self,
        target: &'a str,
        _: &'a str,
        records: &'a [Record],
        _: Option<Duration>,
    ) -> BoxFuture<'a, Result<Left, String>> {
        Box::pin(async move {
            let health = *self.health.lock();
            let (delay, taken, is_answered) = match health {
                SinkHealth::Well => (Duration::from_millis(1), records.len(), true),
                SinkHealth::Slow => (Duration::from_millis(1), dice::within(0..=1), true),
                SinkHealth::Down => (Duration::from_millis(1), 0, false),
                SinkHealth::Stalled => (LONGEST_STALL, 0, false),
                SinkHealth::Flaky if dice::chance(0.5) => {
                    (dice::up_to(LONGEST_STALL), records.len(), true)
                }
                SinkHealth::Flaky => {
                    (dice::up_to(LONGEST_STALL), dice::within(0..=records.len()), false)
                }
            };
            executor::sleep(delay / 2).await;
            self.take(target, &records[..taken]);
            executor::sleep(delay / 2).await;
            trace::count(if is_answered { "deliveries" } else { "failed deliveries" });
            let left = Left { records: records[taken..].into(), why: None };
            is_answered.then_some(left).ok_or_else(|| format!("it is {health:?}"))
        })
    }
}
