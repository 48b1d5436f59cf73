//! The settings that say when data is deleted. As with [clocks](super::clock), one node's is never
//! enough to delete anything early.

use std::sync::Arc;
use std::time::Duration;

use cairn_map::{Day, Rule};

use super::clock::{CLOCKS, medians};
use crate::Node;
use crate::message::{Reply, Request};

impl Node {
    /// The day by which lifecycle rules are applied: this node's setting if most of a few nodes have
    /// the same or it makes nothing early, and otherwise a real one.
    pub(super) async fn agreed_day(self: &Arc<Self>) -> Day {
        let own = self.config.lifecycle_day;
        let is_agreed = own.0 >= Day::REAL.0
            || !self.peek_map().obeys(Rule::LifetimesAreAgreed)
            || self.median_settings(|| Request::LifecycleDay, own.0).await == Some([own.0; 2]);
        if is_agreed { own } else { Day::REAL }
    }

    /// Whether other nodes too would remove an upload of this `age`. Until they can be asked, it is
    /// taken that they would, as in earlier releases.
    pub async fn others_would_end_upload(self: &Arc<Self>, age: Duration) -> bool {
        if !self.peek_map().obeys(Rule::LifetimesAreAgreed)
            || !self.may_send(&Request::UploadLifetime)
        {
            return true;
        }
        let found = self.median_settings(|| Request::UploadLifetime, self.config.upload_lifetime);
        found.await.is_some_and(|[_, longer]| age > longer)
    }

    pub(super) fn may_send(&self, request: &Request) -> bool {
        request.level() <= self.peek_map().active_level()
    }

    /// The lower and the upper median of a setting. `None` if no other node tells its own.
    async fn median_settings(
        self: &Arc<Self>,
        request: fn() -> Request,
        own: Duration,
    ) -> Option<[Duration; 2]> {
        self.may_send(&request()).then_some(())?;
        let reading = |reply| if let Reply::Lifetime(it) = reply { Some(it) } else { None };
        medians(&self.poll(CLOCKS, request, reading, own, |low, high| low == high).await)
    }
}
