//! Listing objects without looking at the *hidden* names between them, which show none.
//!
//! A listing resolves a tombstone only so that no later read shows the object beneath it. If every member
//! has answered, none lags, and none has an object under the key, there is none to show. Such a pass is
//! *whole*. The same goes for a name that each member has beneath a marker from before the floor.
//!
//! So while all disks are well, they are asked to leave such names out. A pass that then turns out not to
//! be whole proves nothing, and is repeated with them. Nor does it settle a name that only some have left out.

use std::ops::Range;

use cairn_map::Level;
use cairn_store::Key;

use super::{Pass, QuorumScan, is_stale, is_well};
use crate::coordinator::tally::Tally;
use crate::message::Page;
use crate::route::Route;
use crate::{Node, key};

impl Pass {
    /// Whether the disks may be asked for their objects alone.
    pub(super) fn expects_every_page(&self, node: &Node) -> bool {
        let mut disks = self.disks().into_iter().map(|disk| self.map.seated(disk));
        self.map.active_level() >= Level::FOURTH
            && disks.all(|disk| is_well(node, disk) && !is_stale(disk))
    }

    fn is_whole(&self) -> bool {
        let has_told_all =
            |disk| self.pages.contains_key(&disk) && !is_stale(self.map.seated(disk));
        self.alone.members.is_empty() && self.disks().into_iter().all(has_told_all)
    }
}

impl QuorumScan {
    /// If so, nothing may be concluded from it.
    pub fn has_left_out_too_much(&self) -> bool {
        self.passes().any(|pass| pass.pages.values().any(Page::lacks_hidden) && !pass.is_whole())
    }

    /// Tells whether a key under which no page has an object needs no closer look.
    pub fn absence_test(&self) -> impl Fn(&[u8]) -> bool {
        let is_whole = self.first.is_whole();
        let is_disturbed = |key: &[u8]| {
            !self.disturbed.is_empty()
                && key::partition(&self.first.map, key)
                    .is_some_and(|id| self.disturbed.contains(&id))
        };
        move |key| is_whole && !is_disturbed(key)
    }

    /// Whether a member that seems to have nothing may have left out a tombstone. Then it does not bear
    /// out the other two, which may have been restored to before the delete.
    pub(super) fn may_have_left_out(&self, route: &Route, tally: &Tally) -> bool {
        let page = |seat: usize| self.first.pages.get(&route.disks[seat].disk);
        route
            .seats()
            .any(|it| tally.holding(it).is_none() && page(it).is_some_and(Page::lacks_hidden))
    }

    /// In a scan of versions, whether some member may have left out the whole name `null`.
    pub fn may_lack_name(&self, null: &Key) -> bool {
        let lacks_it = |page: &Page| {
            let has_any = |range: Range<Key>| {
                let at = page.entries.partition_point(|(key, _)| *key < range.start);
                let mut entries = page.entries[at..].iter().take_while(|(key, _)| *key < range.end);
                entries.any(|(key, _)| key::null_of(key) == null)
            };
            page.lacks_hidden()
                && !has_any(key::versions_of(null))
                && !has_any(null.clone()..key::successor(null))
        };
        self.passes().any(|Pass { map, pages, .. }| {
            let partition = key::partition(map, null).and_then(|id| map.partition(id));
            partition.is_some_and(|it| it.disks().filter_map(|disk| pages.get(&disk)).any(lacks_it))
        })
    }
}
