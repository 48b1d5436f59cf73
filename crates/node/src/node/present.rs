//! Which clocks may date what is written now.
//!
//! Too early a date would have an object expire early, so none is given that lies far behind the
//! [count](super::calendar). Too late a date does no such harm, but a default retention that began
//! with it could never be shortened.

use std::sync::Arc;
use std::time::Duration;

use super::calendar::Reading;
use super::clock::{ClusterTime, MANY_CLOCKS, MAX_LEAD_MS};
use crate::fresh_dates::SECOND_MS;
use crate::message::Request;
use crate::{Error, Node};

/// For so long, clocks that have borne out a doubtful date are not asked again.
const READING_LASTS: Duration = Duration::from_secs(1);

/// A start with wrong clocks looks like an outage. So default retentions go by the clocks only after
/// outages of up to 30 days in all, and none can be too long by more.
const LONGEST_OUTAGE_MS: u64 = 30 * 24 * 3_600_000;

impl Node {
    /// The date of what is made now, given the few clocks that were `heard`. It costs no call if the
    /// count bears them out.
    pub async fn date_by(self: &Arc<Self>, heard: ClusterTime) -> Result<u64, Error> {
        if !heard.is_split() && self.time_count().bears_out(heard.latest_ms) {
            return Ok(heard.latest_ms);
        }
        let few = Reading { time: heard, at: self.now(), has_heard_a_count: false };
        let many = Box::pin(self.read_for_a_date(few)).await;
        let [heard, time] = [few, many].map(|it| it.time.after(self.now() - it.at));
        let count = self.time_count();
        let date_ms = if !time.is_split() {
            // These are the fresher.
            Some(if heard.is_near(time) { heard.latest_ms } else { time.latest_ms })
        } else if !count.bears_out(self.env.runtime.wall_ms()) {
            // This node's clock may be the one that was put right.
            None
        } else if count.bears_out(time.latest_ms) {
            Some(time.latest_ms)
        } else {
            // Both clocks of a machine stand still while it is suspended, so its own count is not enough.
            Some(time.earliest_ms).filter(|&it| count.bears_out(it) && many.has_heard_a_count)
        };
        date_ms.filter(|&it| !count.is_far_beyond(it)).ok_or_else(|| {
            tracing::debug!(path = "date-refused", "{time:?} is at odds with {count:?}");
            Error::WrongClocks
        })
    }

    /// When the default retention of what is dated `date_ms` begins. `None` if that date may be far ahead.
    pub fn retention_start_ms(&self, date_ms: u64) -> Option<u64> {
        let count = self.time_count();
        let has_leapt = count.is_current && date_ms > count.dating_ms.saturating_add(MAX_LEAD_MS);
        let is_in_reach = match count.sure_ms {
            Some(sure_ms) => date_ms <= sure_ms.saturating_add(LONGEST_OUTAGE_MS),
            // A node that joins then can get no count.
            None => !self.may_send(&Request::TimeLimit),
        };
        // A small step back gives dates, but must shorten no lock.
        let is_behind = date_ms.saturating_add(2 * SECOND_MS) < count.dating_ms;
        (is_in_reach && !has_leapt).then_some(if is_behind { count.dating_ms } else { date_ms })
    }

    /// Writes that come together share one reading.
    async fn read_for_a_date(self: &Arc<Self>, few: Reading) -> Reading {
        let mut last = self.calendar.for_dates.lock().await;
        let serves = |&(reading, began): &(Reading, _)| {
            began > few.at
                || (self.now() - reading.at < READING_LASTS && reading.time.is_near(few.time))
        };
        if let Some((reading, _)) = last.filter(serves) {
            return reading;
        }
        let began = self.now();
        // The writes that wait must not each try in vain.
        let reading = self.read_time(MANY_CLOCKS).await.unwrap_or(few);
        last.insert((reading, began)).0
    }
}
