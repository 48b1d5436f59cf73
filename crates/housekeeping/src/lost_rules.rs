//! Sparing the uploads that a lifecycle rule was keeping, when a restore has cost that rule.

use cairn_map::Epoch;

use crate::{Instant, Node, RestoreGuard, key};

/// The last rebuild of the registry, and since when this node has known of it.
#[derive(Clone, Copy)]
pub struct SeenRebuild {
    rebuilt_at: Epoch,
    since: Instant,
}

impl SeenRebuild {
    pub fn new(node: &Node) -> Self {
        Self { rebuilt_at: node.peek_map().rebuilt_at(), since: node.now() }
    }

    pub fn renew(&mut self, node: &Node) {
        if self.rebuilt_at != node.peek_map().rebuilt_at() {
            *self = Self::new(node);
        }
    }

    /// Whether `upload_lifetime` must not end the upload at `record` now.
    pub fn may_have_cost_a_rule(self, node: &Node, guard: &RestoreGuard, record: &[u8]) -> bool {
        // Read before the map, which then has what the other disks' catalogs say.
        let is_unconfirmed = guard.must_confirm_catalog();
        let map = node.peek_map();
        // Where the disks cannot tell, an operator gets one lifetime to set the rules again.
        let is_recent = self.rebuilt_at != map.rebuilt_at()
            || node.now() - self.since <= node.config.upload_lifetime;
        let is_unknown = is_unconfirmed || (is_recent && !map.notes_upload_rules());
        (is_unknown && map.rebuilt_at() > Epoch(0))
            || key::bucket_of(record).is_some_and(|it| map.has_lost_upload_rules(it))
    }
}
