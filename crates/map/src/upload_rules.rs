//! Remembering that a bucket had a lifecycle rule on uploads, when the rule itself is lost.
//!
//! A restore turns rules [off](crate::AfterRestore::Off), which is safe for all that they delete. But
//! such a rule also keeps uploads beyond the cluster's `upload_lifetime`. So each disk's catalog says
//! whether there should be one.

use crate::{BucketId, Level, Lifecycle, Map, Privilege};

impl Lifecycle {
    pub(crate) fn cover_uploads(&self) -> bool {
        self.in_force().any(|it| it.upload_days.is_some())
    }
}

impl Map {
    /// Whether a restore has cost the bucket a rule on uploads, and nobody has set or removed its
    /// rules since.
    pub fn has_lost_upload_rules(&self, id: BucketId) -> bool {
        self.wants_upload_rules(id)
            && self.bucket(id).is_some_and(|it| !it.settings.lifecycle.cover_uploads())
    }

    /// Whether such a loss would be known.
    pub fn notes_upload_rules(&self) -> bool {
        self.level() >= Level::THIRD
    }

    fn wants_upload_rules(&self, id: BucketId) -> bool {
        self.withdrawals.get(&Privilege::UploadRules(id)).is_some_and(|count| count % 2 == 1)
    }

    pub(crate) fn note_upload_rules(&mut self, id: BucketId, are_wanted: bool) {
        if self.notes_upload_rules() && are_wanted != self.wants_upload_rules(id) {
            self.count_withdrawal(Privilege::UploadRules(id));
        }
    }

    /// For the rules that were set at a lower feature level.
    pub(crate) fn note_all_upload_rules(&mut self) {
        let ruled = self.buckets().filter(|it| it.settings.lifecycle.cover_uploads());
        for id in Vec::from_iter(ruled.map(|it| it.id)) {
            self.note_upload_rules(id, true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, ClusterId, Epoch, LifecycleRule, Setting};

    fn set(map: &mut Map, days: Option<u32>) {
        let rule = days.map(|_| LifecycleRule { upload_days: days, ..Default::default() });
        let setting = Setting::Lifecycle(Lifecycle(rule.into_iter().collect()));
        map.apply(&[Change::Configure { bucket: map.last_bucket, setting }]).unwrap();
    }

    #[test]
    fn a_map_from_any_backup_knows_whether_it_lacks_a_rule_until_the_owner_speaks() {
        let mut map = Map::new(ClusterId(1), (2, 3));
        let (name, access) = ("photos".into(), Default::default());
        let mut history = vec![map.clone()];
        map.apply(&[Change::CreateBucket { name, created_ms: 1, grouping_depth: 0, access }])
            .unwrap();
        let id = map.last_bucket;
        let rules = |map: &Map| map.bucket(id).unwrap().settings.lifecycle.clone();
        for days in [Some(30), Some(60), None, Some(90), None] {
            history.push(map.clone());
            set(&mut map, days);
            for copy in
                history.iter().chain([&map]).flat_map(|it| [it.clone(), it.without_access()])
            {
                let mut rebuilt = copy.rebuilt(Epoch(0));
                map.catalog().for_each(|it| _ = rebuilt.amend(&Change::Recall(it)));
                assert_eq!(rebuilt.has_lost_upload_rules(id), rules(&rebuilt) != rules(&map));
                set(&mut rebuilt, None);
                assert!(!rebuilt.has_lost_upload_rules(id));
            }
        }
    }
}
