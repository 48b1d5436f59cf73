//! A bucket's lifecycle rules, and when each makes something due to expire.
//!
//! As in S3, an age counts from a date, and ends at the first midnight in UTC after that many days.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{BucketId, Map, Privilege};

/// An object's tags, by key.
pub type TagSet = BTreeMap<String, String>;

/// All of one bucket's rules.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lifecycle(pub Arc<[LifecycleRule]>);

/// Tells a bucket's rules from any that replace them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LifecycleRevision(u64);

impl LifecycleRevision {
    /// No bucket's rules have it. It stands for deletes that a client has asked for.
    pub const OF_A_CLIENT: Self = Self(u64::MAX);
}

/// What is to expire, and when.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LifecycleRule {
    /// No other rule of its bucket has the same.
    pub id: String,
    /// Such a rule is kept, and does nothing.
    pub is_disabled: bool,
    /// What it applies to.
    pub filter: Filter,
    /// What becomes of a current version.
    pub current: Option<Expiration>,
    /// What becomes of the others.
    pub noncurrent: Option<NoncurrentExpiration>,
    /// After how many days a multipart upload is aborted.
    pub upload_days: Option<u32>,
}

/// Conditions that must all hold of a version. A delete marker has no bytes and no tags.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Filter {
    /// Its name starts with this.
    pub prefix: Option<String>,
    /// It has at least these tags.
    pub tags: TagSet,
    /// It is larger than this.
    pub above_bytes: Option<u64>,
    /// It is smaller than this.
    pub below_bytes: Option<u64>,
    /// How the conditions were written.
    pub syntax: FilterSyntax,
}

/// S3 has three ways to write a filter. Tools that compare rules expect to get their own back.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FilterSyntax {
    /// At most one condition, in a `Filter`.
    #[default]
    Single,
    /// Any number, in an `And`.
    And,
    /// At most a prefix, with no `Filter` around it.
    Bare,
}

/// When a current version expires. For a delete marker, that also takes it to be the only version left.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Expiration {
    /// So many days after it was written.
    Days(u32),
    /// At this time, in milliseconds since 1970.
    Date(u64),
    /// Objects never do. Such markers do at once, if this is true.
    LoneMarkers(bool),
}

/// When a version that is not current is deleted for good.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NoncurrentExpiration {
    /// So many days after the version above it was written,
    pub days: u32,
    /// if so many newer objects of its name are not current either.
    pub newer_versions: u32,
}

/// The length of a day, which only tests change.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Day(pub Duration);

impl Day {
    /// 24 hours.
    pub const REAL: Self = Self(Duration::from_secs(24 * 3600));

    /// The first midnight that is more than `days` after `since_ms`.
    pub fn midnight_after(self, since_ms: u64, days: u32) -> u64 {
        let day_ms = (self.0.as_millis() as u64).max(1);
        (since_ms / day_ms).saturating_add(u64::from(days) + 1).saturating_mul(day_ms)
    }
}

impl Lifecycle {
    /// The rules that are not disabled.
    pub fn in_force(&self) -> impl Iterator<Item = &LifecycleRule> {
        self.0.iter().filter(|it| !it.is_disabled)
    }

    /// Those of them that `name` has the prefix of.
    pub fn rules_for(&self, name: &[u8]) -> impl Iterator<Item = &LifecycleRule> {
        self.in_force().filter(|it| name.starts_with(it.filter.prefix().as_bytes()))
    }

    /// When an upload of `name` is to be aborted, and by which rule.
    pub fn upload_due(
        &self,
        name: &[u8],
        created_ms: u64,
        day: Day,
    ) -> Option<(u64, &LifecycleRule)> {
        let dated = self.rules_for(name).filter_map(|it| Some((it.upload_days?, it)));
        dated.min_by_key(|it| it.0).map(|(days, it)| (day.midnight_after(created_ms, days), it))
    }

    /// How much of the map the rules take.
    pub fn size_bytes(&self) -> usize {
        let size = |it| postcard::experimental::serialized_size(it).expect("a rule is plain data");
        self.0.iter().map(size).sum()
    }
}

impl LifecycleRule {
    /// When a current object with this date expires, if the filter holds of it.
    pub fn object_due_ms(&self, modified_ms: u64, day: Day) -> Option<u64> {
        match self.current? {
            Expiration::Days(days) => Some(day.midnight_after(modified_ms, days)),
            Expiration::Date(date_ms) => Some(date_ms),
            Expiration::LoneMarkers(_) => None,
        }
    }

    /// The same for a delete marker with nothing beneath it.
    pub fn lone_marker_due_ms(&self, modified_ms: u64, day: Day) -> Option<u64> {
        let is_at_once = self.current == Some(Expiration::LoneMarkers(true));
        if is_at_once { Some(0) } else { self.object_due_ms(modified_ms, day) }
    }

    /// The same for a version that has not been current since then, and has `newer` such objects above it.
    pub fn noncurrent_due_ms(&self, since_ms: u64, newer: u32, day: Day) -> Option<u64> {
        let rule = self.noncurrent.filter(|it| newer >= it.newer_versions)?;
        Some(day.midnight_after(since_ms, rule.days))
    }
}

impl Filter {
    /// Empty if it has none.
    pub fn prefix(&self) -> &str {
        self.prefix.as_deref().unwrap_or_default()
    }

    /// Whether its conditions on the size hold.
    pub fn admits_size(&self, size_bytes: u64) -> bool {
        self.above_bytes.is_none_or(|it| size_bytes > it)
            && self.below_bytes.is_none_or(|it| size_bytes < it)
    }

    /// Whether its conditions on the tags hold.
    pub fn admits_tags(&self, tags: &TagSet) -> bool {
        self.tags.iter().all(|(key, value)| tags.get(key) == Some(value))
    }
}

impl Map {
    /// That of a bucket's present rules, or `None` if it has none.
    pub fn lifecycle_revision(&self, id: BucketId) -> Option<LifecycleRevision> {
        self.bucket(id)?.settings.lifecycle.0.first()?;
        let withdrawals = self.withdrawals.get(&Privilege::Lifecycle(id));
        Some(LifecycleRevision(withdrawals.copied().unwrap_or(0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, ClusterId, Setting};

    const DAY_MS: u64 = 86_400_000;

    #[test]
    fn an_age_ends_at_the_next_midnight_and_never_overflows() {
        let due = |since_ms, days| Day::REAL.midnight_after(since_ms, days);
        assert_eq!([0, 1, DAY_MS - 1].map(|it| due(it, 3)), [4 * DAY_MS; 3]);
        assert_eq!((due(DAY_MS, 3), due(u64::MAX, u32::MAX)), (5 * DAY_MS, u64::MAX));
    }

    #[test]
    fn the_bounds_on_a_size_are_exclusive_and_every_tag_must_be_there() {
        let tags = |pairs: &[(&str, &str)]| {
            TagSet::from_iter(pairs.iter().map(|&(key, value)| (key.into(), value.into())))
        };
        let (above_bytes, below_bytes, both) = (Some(1), Some(3), [("a", "1"), ("b", "")]);
        let filter = Filter { above_bytes, below_bytes, tags: tags(&both), ..Filter::default() };
        assert_eq!([1, 2, 3].map(|it| filter.admits_size(it)), [false, true, false]);
        assert!(filter.admits_tags(&tags(&[both[0], both[1], ("c", "3")])));
        assert!(!filter.admits_tags(&tags(&both[..1])));
        assert!(!filter.admits_tags(&tags(&[both[0], ("b", "2")])));
    }

    #[test]
    fn any_change_of_rules_fences_every_partition_and_no_revision_comes_back() {
        let mut map = Map::new(ClusterId(1), (2, 3));
        let (name, access) = ("bin".into(), Default::default());
        let create = Change::CreateBucket { name, created_ms: 1, grouping_depth: 0, access };
        map.apply(&[create]).unwrap();
        let bucket = map.last_bucket;
        let outcomes = [Some(1), Some(1), Some(2), None, Some(2)].map(|upload_days| {
            let rule = upload_days.map(|_| LifecycleRule { upload_days, ..Default::default() });
            let setting = Setting::Lifecycle(Lifecycle(rule.into_iter().collect()));
            map.apply(&[Change::Configure { bucket, setting }]).unwrap();
            (map.lifecycle_revision(bucket).map(|it| it.0), map.fenced_at() == map.epoch())
        });
        assert_eq!(outcomes.map(|it| it.0), [Some(0), Some(0), Some(1), None, Some(2)]);
        assert_eq!(outcomes.map(|it| it.1), [true, false, true, true, true]);
    }
}
