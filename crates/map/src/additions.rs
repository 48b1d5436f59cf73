//! The parts of the map that [`Level::FOURTH`](crate::Level::FOURTH) has added.

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::checksum::{Sum, Table};
use crate::{BucketId, ClusterKey, DiskId};

/// A snapshot ends with these only if one is set, and only a change of that level may set one. So
/// until then, earlier releases read the same bytes and get the same checksum.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Additions {
    /// See [`Map::is_released`](crate::Map::is_released).
    pub released: OrdSet<DiskId>,
    /// See [`Map::terms`](crate::Map::terms).
    pub terms: imbl::OrdMap<crate::Topic, crate::topic::CountedTerms>,
    /// See [`Map::purged_buckets`](crate::Map::purged_buckets).
    pub purged: OrdSet<BucketId>,
    /// By id.
    pub keys: OrdMap<u64, ClusterKey>,
    /// For each bucket with feed rules, since when they have named each of their targets.
    pub feeds: OrdMap<BucketId, std::collections::BTreeMap<String, crate::Epoch>>,
}

impl Additions {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl Table for Additions {
    fn compare(&self, after: &Self, sum: &mut Sum) {
        let Self { released, terms, purged, keys, feeds } = self;
        sum.set(released, &after.released);
        sum.map(terms, &after.terms);
        sum.set(purged, &after.purged);
        sum.map(keys, &after.keys);
        sum.map(feeds, &after.feeds);
    }
}
