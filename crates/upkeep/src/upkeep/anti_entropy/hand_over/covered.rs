//! Dealing with a failed put that has reached the members before a later conditional one.
//!
//! While the members have no quorum, disks hand over in any order. If the put comes first, nothing
//! at the members tells against it. So each disk looks for such a pair after it has given its writes.
//!
//! - Among versions, the last to give sees both, and has the put disputed.
//! - In one register, the disk that has the conditional write gives it in the put's place. A member that
//!   has it takes no such put afterwards.

use std::collections::BTreeSet;

use cairn_map::{Level, Map, Rule};
use cairn_store::Key;
use futures::StreamExt;
use futures::future::join_all;

use super::gaps::Absentees;
use super::{Entry, HandOver, KEYS_AT_ONCE, QUORUM, is_below, is_there, live_members};
use crate::entry::{displaces, is_gathered};
use crate::key;
use crate::message::Refusal;
use crate::route::{Route, Seat};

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
        self.host
            .coordinator()
            .registers
            .dispute_covering_puts(&route, seats_there(&map, &route), null)
            .await
    }

    pub(super) fn gathered_conditional_writes(&self, entries: &[Entry]) -> Vec<Entry> {
        let is_due = |(key, stat): &&Entry| {
            stat.version.step > 0
                && Route::of(self.map, key).is_some_and(|route| {
                    is_gathered(self.map, &route, key) && !is_below(stat.version, route.floor)
                })
        };
        entries.iter().filter(is_due).cloned().collect()
    }

    /// Those of the `conditional` writes for which that fails are not `released`.
    pub(super) async fn displace_failed_puts(
        &mut self,
        conditional: Vec<Entry>,
        released: &mut Vec<Entry>,
    ) {
        let this = &*self;
        let look = |entry| async move { this.displace(&entry).await.err().map(|_| entry.0) };
        let looks = futures::stream::iter(conditional).map(look).buffered(KEYS_AT_ONCE);
        let failed = BTreeSet::from_iter(looks.collect::<Vec<_>>().await.into_iter().flatten());
        released.retain(|(key, _)| !failed.contains(key));
        self.unfinished.extend(failed.iter().filter_map(|it| key::partition(self.map, it)));
    }

    async fn displace(&self, (key, ours): &Entry) -> Result<(), Refusal> {
        let map = self.host.node.map();
        let route = &Route::of(&map, key).ok_or(Refusal::Unreachable)?;
        if route.is_bucket_removed || !is_gathered(&map, route, key) {
            return Ok(());
        }
        let (mut heard, mut covered) = (Vec::new(), Vec::new());
        for seat in self.still_heard(route, seats_there(&map, route)) {
            let theirs = match self.stat(route, seat, key).await {
                Err(stale @ Refusal::Stale(_)) => return Err(stale),
                Err(_) => continue,
                Ok(theirs) => theirs,
            };
            let is_covered =
                theirs.is_some_and(|it| displaces(&map, route, ours.version, it.version));
            heard.push(seat);
            covered.extend(is_covered.then_some(seat));
        }
        if heard.len() < QUORUM && !self.is_in(route.partition) {
            return Err(Refusal::Unreachable);
        } else if covered.is_empty() || self.is_vetoed(route, &heard, key, *ours).await? {
            return Ok(());
        }
        let gift = (ours.version, Absentees::PassedOver);
        let gifts = covered.iter().map(|&seat| self.give(route, seat, key, *ours, gift, None));
        self.tally(covered.len(), key, join_all(gifts).await).await.map(drop)
    }
}

fn seats_there(map: &Map, route: &Route) -> Vec<Seat> {
    let members = live_members(map, route.partition).into_iter();
    let there = members.filter(|&it| is_there(map, route.partition, it));
    there.filter_map(|it| route.seat_of(it)).collect()
}
