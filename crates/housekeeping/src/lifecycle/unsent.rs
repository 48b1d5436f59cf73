//! Sparing the versions that a second site lacks.

use std::collections::BTreeSet;

use cairn_map::Versioning;
use cairn_store::Key;

use crate::Housekeeping;
use crate::coordinator::{Due, Proposal};
use crate::key;

impl Housekeeping {
    /// Sends what `batch` would destroy, and gives the names that must wait.
    pub(super) async fn unsent(&self, batch: &[Proposal]) -> BTreeSet<Key> {
        let Some(feed) = &self.feed else { return BTreeSet::new() };
        let mut doomed = Vec::new();
        for Proposal { null, due, .. } in batch {
            match due {
                // It is only covered by a marker.
                Due::Current(_)
                    if key::versioning(&self.node.peek_map(), null) == Versioning::Enabled => {}
                Due::Current(current) => doomed.push((null, *current)),
                // Without the marker above them, the site would go on showing them for good.
                Due::Versions(old) => {
                    doomed.extend(old.versions.iter().chain([&old.beneath]).map(|it| (null, *it)));
                }
            }
        }
        feed.send_now(&doomed).await
    }
}
