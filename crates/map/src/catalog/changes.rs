//! What has changed in the catalog between two maps, at the cost of that and not of all its entries.

use std::collections::BTreeSet;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;

use crate::additions::Additions;
use crate::{CatalogEntry, Map, Privilege};

/// The catalog of some map. It shares its memory with that map and with later ones.
#[derive(Debug, Clone)]
pub struct CatalogView(Map);

impl Map {
    /// Keeps this map's catalog, without its disks and partitions.
    pub fn catalog_view(&self) -> CatalogView {
        let (disks, partitions) = Default::default();
        CatalogView(Self { disks, partitions, ..self.clone() })
    }

    /// A part of the `earlier` catalog, and the part of this map's that replaces it. The rest is the
    /// same in both. `None` if the registry has been rebuilt, or this map is of another history.
    pub fn catalog_since(&self, earlier: &CatalogView) -> Option<[BTreeSet<CatalogEntry>; 2]> {
        let CatalogView(old) = earlier;
        if self.rebuilt_at != old.rebuilt_at || !self.has_passed(old.landmark(old.epoch)) {
            return None;
        }
        // The entry of a kept setting has its count from one table, and its value from the other.
        let mut privileges = changed(&old.withdrawals, &self.withdrawals);
        let mut buckets = changed(&old.buckets, &self.buckets);
        buckets.extend(privileges.iter().filter_map(Privilege::bucket));
        for bucket in buckets.iter().flat_map(|&id| [old.bucket(id), self.bucket(id)]).flatten() {
            privileges.extend(bucket.settings.all().map(|it| it.privilege(bucket.id)));
        }
        let removed = old.removed_buckets.diff(&self.removed_buckets).map(|it| match it {
            imbl::ordset::DiffItem::Add(&id) | imbl::ordset::DiffItem::Remove(&id) => id,
        });
        let removed = Vec::from_iter(removed);
        let revoked = changed(&old.revocations, &self.revocations);
        let topics = changed(&old.additions.terms, &self.additions.terms);
        // Whatever is not named here is listed whole, which costs only time.
        let part = |map: &Self| {
            let buckets = only(&map.buckets, &buckets);
            let removed = removed.iter().copied().filter(|it| map.removed_buckets.contains(it));
            let terms = only(&map.additions.terms, &topics);
            Self {
                bucket_names: buckets.values().map(|it| (it.name.clone(), it.id)).collect(),
                buckets,
                removed_buckets: removed.collect(),
                revocations: only(&map.revocations, &revoked),
                withdrawals: only(&map.withdrawals, &privileges),
                additions: Additions { terms, ..map.additions.clone() },
                ..map.clone()
            }
        };
        Some([old, self].map(|map| part(map).catalog().collect()))
    }
}

/// The keys under which the two differ. What they share is skipped.
fn changed<K: Ord + Clone, V: PartialEq>(old: &OrdMap<K, V>, new: &OrdMap<K, V>) -> BTreeSet<K> {
    let keys = old.diff(new).map(|it| match it {
        DiffItem::Add(key, _) | DiffItem::Remove(key, _) => key,
        DiffItem::Update { new: (key, _), .. } => key,
    });
    keys.cloned().collect()
}

fn only<K: Ord + Clone, V: Clone>(table: &OrdMap<K, V>, keys: &BTreeSet<K>) -> OrdMap<K, V> {
    keys.iter().filter_map(|key| Some((key.clone(), table.get(key)?.clone()))).collect()
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::{
        AccessKey, BucketId, Change, ClusterId, Epoch, Grant, Right, Setting, Topic, Versioning,
    };

    fn create(name: String) -> Change {
        Change::CreateBucket { name, created_ms: 1, grouping_depth: 0, access: Default::default() }
    }

    fn add_key(id: String) -> Change {
        Change::PutAccessKey(AccessKey { id, ..AccessKey::default() })
    }

    /// Many of these are refused.
    fn any_change(map: &Map, step: u64) -> Change {
        let draw = |nth: u64, of: u64| xxh3_64(&(step * 8 + nth).to_le_bytes()) % of.max(1);
        let ids = map.buckets().map(|it| it.id).chain(map.removed_buckets().iter().copied());
        let ids = Vec::from_iter(ids);
        let bucket = ids.get(draw(0, ids.len() as u64) as usize).copied().unwrap_or(BucketId(1));
        let (id, name) = (format!("key{}", draw(1, 4)), format!("bucket{}", draw(2, 9)));
        let (is_on, text) = (draw(3, 2) == 0, draw(4, 3).to_string());
        let set = |setting| Change::Configure { bucket, setting };
        let closing = map.bucket(bucket).and_then(|it| it.closing).unwrap_or_default();
        match draw(5, 13) {
            0 => create(name),
            1 => add_key(id),
            2 => Change::RemoveAccessKey { id },
            3 => Change::Grant { id, grant: Grant::Bucket(bucket, is_on.then_some(Right::Read)) },
            4 => set(Setting::PublicRead(is_on.into())),
            5 => set(Setting::Tags(text.into())),
            6 if is_on => set(Setting::Versioning(Versioning::Enabled)),
            6 => set(Setting::Versioning(Versioning::Suspended)),
            7 => Change::SetTerms { topic: Topic::Ownership(bucket), text: text.into() },
            8 => Change::SetTerms { topic: Topic::KeyPolicy(id), text: text.into() },
            9 => Change::CloseBucket { bucket },
            10 => Change::RemoveBucket { bucket, closing },
            11 if is_on => Change::Recall(CatalogEntry::Removed(bucket)),
            11 => Change::ReviveBucket { bucket, name, created_ms: 1, grouping_depth: 0 },
            _ => set(Setting::Quota(is_on.then_some(draw(6, 3)))),
        }
    }

    #[test]
    fn the_changed_part_takes_any_earlier_catalog_to_the_present_one() {
        let mut maps = vec![Map::new(ClusterId(1), (2, 3))];
        for step in 0..1500 {
            let mut map = maps[maps.len() - 1].clone();
            if map.apply(&[any_change(&map, step)]).is_err() {
                continue;
            }
            map.leave_trail(step);
            for earlier in maps.iter().rev().step_by(5).take(3) {
                let [before, after] = map.catalog_since(&earlier.catalog_view()).unwrap();
                let old = BTreeSet::from_iter(earlier.catalog());
                assert!(before.is_subset(&old));
                assert_eq!(&(&old - &before) | &after, map.catalog().collect(), "step {step}");
            }
            maps.push(map);
        }
        assert!(maps.len() > 500);
    }

    #[test]
    fn one_change_among_a_thousand_buckets_costs_a_few_entries_and_a_rebuild_costs_all() {
        let mut map = Map::new(ClusterId(1), (2, 3));
        map.apply(&Vec::from_iter((0..1000).map(|it| create(format!("b{it}"))))).unwrap();
        map.apply(&[add_key("key".into())]).unwrap();
        let bucket = map.bucket_named("b7").unwrap().id;
        let changes = [
            create("new".into()),
            Change::RemoveAccessKey { id: "key".into() },
            Change::Configure { bucket, setting: Setting::Versioning(Versioning::Enabled) },
        ];
        for change in changes {
            map.leave_trail(map.epoch().0);
            let view = map.catalog_view();
            map.apply(&[change]).unwrap();
            let [before, after] = map.catalog_since(&view).unwrap();
            assert!(before != after && before.len() + after.len() <= 6, "{before:?} {after:?}");
            assert!(map.rebuilt(Epoch(0)).catalog_since(&view).is_none());
        }
    }
}
