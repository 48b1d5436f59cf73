//! Disputing a failed put that covers a later conditional one, once both have reached the members.
//!
//! In a roll call, disks that the map has forgotten hand over in any order. If the put comes first,
//! nothing at the members tells against it. So each disk looks for such a pair after it has
//! given its versions, and the last to give sees both.

use std::collections::BTreeSet;

use cairn_map::{Level, Rule};
use cairn_store::Key;
use futures::StreamExt;

use super::{Entry, HandOver, KEYS_AT_ONCE, is_below, is_there, live_members};
use crate::key;
use crate::message::Refusal;
use crate::route::Route;

impl HandOver<'_> {
    /// Keeps only those of `released` whose names need no such look, or have had it.
    pub(super) async fn dispute_what_covers_claims(&mut self, released: &mut Vec<Entry>) {
        // Before that level, a put that was sent again after the conditional one looks the same.
        if self.map.active_level() < Level::FOURTH || !self.map.obeys(Rule::VetHandOversByName) {
            return;
        }
        let is_due = |(key, stat): &&Entry| {
            key::is_version(key)
                && stat.object.is_some()
                && key::partition(self.map, key).is_some_and(|id| {
                    let floor = self.map.partition(id).map(|it| it.floor).unwrap_or_default();
                    self.map.awaits_roll_call(id) && !is_below(stat.version, floor)
                })
        };
        let names =
            BTreeSet::from_iter(released.iter().filter(is_due).map(|it| key::null_of(&it.0)));
        let this = &*self;
        let look = |null| async move { this.dispute_above_claims(&null).await.err().map(|_| null) };
        let looks = futures::stream::iter(names).map(look).buffered(KEYS_AT_ONCE);
        let failed = BTreeSet::from_iter(looks.collect::<Vec<_>>().await.into_iter().flatten());
        released.retain(|(key, _)| !key::is_version(key) || !failed.contains(&key::null_of(key)));
        self.unfinished.extend(failed.iter().filter_map(|it| key::partition(self.map, it)));
    }

    async fn dispute_above_claims(&self, null: &Key) -> Result<(), Refusal> {
        let map = self.host.node.map();
        let route = Route::of(&map, null).ok_or(Refusal::Unreachable)?;
        if route.is_bucket_removed {
            return Ok(());
        }
        let members = live_members(&map, route.partition).into_iter();
        let there = members.filter(|&it| is_there(&map, route.partition, it));
        let asked = Vec::from_iter(there.filter_map(|it| route.seat_of(it)));
        self.host.coordinator().dispute_covering_puts(&route, asked, null).await
    }
}
