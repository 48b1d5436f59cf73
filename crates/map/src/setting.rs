//! A bucket's settings, and what becomes of each when the map goes back in time.
//!
//! Every setting is a [`Privilege`], so the [catalog](crate::CatalogEntry) on each disk says how far
//! it has changed. A new one needs a variant of [`Setting`] and of [`Privilege`], a field of
//! [`Settings`], and a rule in [`Setting::after_restore`]. That field is skipped when a bucket is
//! encoded: a snapshot ends with the [added](Settings::added) settings.

use std::mem::replace;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BucketId, BucketLock, FeedRule, FeedRules, Level, Lifecycle, Privilege, Public, Versioning,
};

/// One setting, with a value.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Setting {
    /// See [`Settings::public_read`].
    PublicRead(Public),
    /// See [`Settings::cors`].
    Cors(Bytes),
    /// See [`Settings::tags`].
    Tags(Bytes),
    /// See [`Settings::versioning`].
    Versioning(Versioning),
    /// See [`Settings::lifecycle`].
    Lifecycle(Lifecycle),
    /// See [`Settings::lock`].
    Lock(Option<BucketLock>),
    /// See [`Settings::quota_bytes`].
    Quota(Option<u64>),
    /// See [`Settings::encryption`].
    Encryption(Bytes),
    /// See [`Settings::key_depth`].
    KeyDepth(u8),
    /// See [`Settings::events`].
    Events(FeedRules),
    /// See [`Settings::replication`].
    Replication(FeedRules),
}

/// What becomes of a setting in a map that was restored or rebuilt from before its last change.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AfterRestore {
    /// It is off, until it is set again. This is for what allows or destroys something, where off is
    /// safe. The disks keep only a count of its withdrawals, and never its value.
    Off,
    /// It has its last value, which each disk keeps. This is for what must not be lost.
    Kept,
}

impl Setting {
    /// Its rule.
    pub fn after_restore(&self) -> AfterRestore {
        match self {
            Self::PublicRead(_) | Self::Cors(_) | Self::Lifecycle(_) => AfterRestore::Off,
            Self::Tags(_) | Self::Versioning(_) | Self::Lock(_) | Self::Quota(_) => {
                AfterRestore::Kept
            }
            Self::Encryption(_) | Self::KeyDepth(_) => AfterRestore::Kept,
            Self::Events(_) | Self::Replication(_) => AfterRestore::Kept,
        }
    }

    /// Under which its changes are counted.
    pub(crate) fn privilege(&self, bucket: BucketId) -> Privilege {
        match self {
            Self::PublicRead(_) => Privilege::PublicRead(bucket),
            Self::Cors(_) => Privilege::Cors(bucket),
            Self::Tags(_) => Privilege::Tags(bucket),
            Self::Versioning(_) => Privilege::Versioning(bucket),
            Self::Lifecycle(_) => Privilege::Lifecycle(bucket),
            Self::Lock(_) => Privilege::Lock(bucket),
            Self::Quota(_) => Privilege::Quota(bucket),
            Self::Encryption(_) => Privilege::Encryption(bucket),
            Self::KeyDepth(_) => Privilege::KeyDepth(bucket),
            Self::Events(_) => Privilege::Events(bucket),
            Self::Replication(_) => Privilege::Replication(bucket),
        }
    }

    /// The same setting, as a new bucket has it.
    pub(crate) fn off(&self) -> Self {
        Settings::default().replace(self.clone())
    }

    /// How much of the map its value takes.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::PublicRead(_) | Self::Versioning(_) | Self::Lock(_) | Self::Quota(_) => 0,
            Self::KeyDepth(_) => 0,
            Self::Cors(bytes) | Self::Tags(bytes) | Self::Encryption(bytes) => bytes.len(),
            Self::Lifecycle(rules) => rules.size_bytes(),
            Self::Events(rules) | Self::Replication(rules) => rules.size_bytes(),
        }
    }
}

/// All of one bucket's. Each is off in a new bucket.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Whether anybody may read it, even without a key.
    ///
    /// Off by default, as it shows the bucket to everybody. Turn it on to publish objects without
    /// signing URLs. See `journal/who-may-do-what.md`.
    pub public_read: Public,
    /// Its rules for browsers, as the frontend encodes them. Empty if it has none.
    pub cors: Bytes,
    /// Its tags, likewise.
    pub tags: Bytes,
    /// Whether it keeps versions.
    pub versioning: Versioning,
    /// What is to expire, and when.
    pub lifecycle: Lifecycle,
    /// Whether its versions can be locked against deletes.
    ///
    /// Off by default, as in S3: it cannot be undone, and any writer can then make data undeletable.
    /// Turn it on for what must outlast a stolen owner's key. See `journal/object-lock.md`.
    pub lock: Option<BucketLock>,
    /// Once it holds so much, it takes no new data.
    ///
    /// Off by default, as no size suits every bucket. Set it to keep one bucket from filling the
    /// cluster. See `journal/usage-and-quotas.md`.
    pub quota_bytes: Option<u64>,
    /// How new objects are encrypted unasked, as the frontend encodes that. Empty if they are not.
    ///
    /// Off by default, as a lost master key then loses the objects. Turn it on where a disk may leave
    /// the building. See `journal/encryption.md`.
    #[serde(skip)]
    pub encryption: Bytes,
    /// Encrypted objects that share so many leading path segments share a key, which can be erased.
    ///
    /// Zero, for none, by default, as such a key costs each put a read. Set it if each user has a folder,
    /// and may ask to be forgotten. See `journal/encryption.md`.
    #[serde(skip)]
    pub key_depth: u8,
    /// Which of its writes are sent to whom, as events.
    #[serde(skip)]
    pub events: FeedRules,
    /// Which of its objects are copied to which second site.
    #[serde(skip)]
    pub replication: FeedRules,
}

impl Settings {
    /// Each setting, whether it is on or off.
    pub fn all(&self) -> impl Iterator<Item = Setting> + use<> {
        let Self {
            public_read,
            cors,
            tags,
            versioning,
            lifecycle,
            lock,
            quota_bytes,
            encryption,
            key_depth,
            events,
            replication,
        } = self.clone();
        [
            Setting::PublicRead(public_read),
            Setting::Cors(cors),
            Setting::Tags(tags),
            Setting::Versioning(versioning),
            Setting::Lifecycle(lifecycle),
            Setting::Lock(lock),
            Setting::Quota(quota_bytes),
            Setting::Encryption(encryption),
            Setting::KeyDepth(key_depth),
            Setting::Events(events),
            Setting::Replication(replication),
        ]
        .into_iter()
    }

    /// All the rules that name a target.
    pub fn feed_rules(&self) -> impl Iterator<Item = &FeedRule> {
        self.events.0.iter().chain(&*self.replication.0)
    }

    /// Those that are on, and that the encoding of a bucket has no field for.
    pub(crate) fn added(&self) -> impl Iterator<Item = Setting> + use<> {
        self.all().filter(|it| it.level() >= Level::FOURTH && *it != it.off())
    }

    /// Sets one, and gives what it was.
    pub fn replace(&mut self, new: Setting) -> Setting {
        match new {
            Setting::PublicRead(it) => Setting::PublicRead(replace(&mut self.public_read, it)),
            Setting::Cors(it) => Setting::Cors(replace(&mut self.cors, it)),
            Setting::Tags(it) => Setting::Tags(replace(&mut self.tags, it)),
            Setting::Versioning(it) => Setting::Versioning(replace(&mut self.versioning, it)),
            Setting::Lifecycle(it) => Setting::Lifecycle(replace(&mut self.lifecycle, it)),
            Setting::Lock(it) => Setting::Lock(replace(&mut self.lock, it)),
            Setting::Quota(it) => Setting::Quota(replace(&mut self.quota_bytes, it)),
            Setting::Encryption(it) => Setting::Encryption(replace(&mut self.encryption, it)),
            Setting::KeyDepth(it) => Setting::KeyDepth(replace(&mut self.key_depth, it)),
            Setting::Events(it) => Setting::Events(replace(&mut self.events, it)),
            Setting::Replication(it) => Setting::Replication(replace(&mut self.replication, it)),
        }
    }

    /// Turns off all but those that are [kept](AfterRestore::Kept).
    pub(crate) fn withdraw(&mut self) {
        for setting in self.all().filter(|it| it.after_restore() == AfterRestore::Off) {
            self.replace(setting.off());
        }
    }

    pub(crate) fn kept_bytes(&self) -> u64 {
        let kept = self.all().filter(|it| it.after_restore() == AfterRestore::Kept);
        kept.map(|it| it.size_bytes() as u64).sum()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Change, ClusterId, Map};

    fn setting() -> impl Strategy<Value = Setting> {
        let value = || prop::sample::select(&["", "a", "b"][..]).prop_map(Bytes::from);
        prop_oneof![
            proptest::sample::select(&[Public::No, Public::Unlisted, Public::Listed][..])
                .prop_map(Setting::PublicRead),
            value().prop_map(Setting::Cors),
            value().prop_map(Setting::Tags),
            value().prop_map(Setting::Encryption),
            (0..3_u8).prop_map(Setting::KeyDepth),
            prop::option::of(0..3_u64).prop_map(Setting::Quota),
            (0..3_usize)
                .prop_map(|it| Setting::Lifecycle(Lifecycle(vec![Default::default(); it].into()))),
            prop::sample::select(&[Versioning::Enabled, Versioning::Suspended][..])
                .prop_map(Setting::Versioning),
        ]
    }

    fn recall(map: &mut Map, from: &Map) {
        for entry in from.catalog() {
            if map.lacks(&entry) {
                map.apply(&[Change::Recall(entry)]).unwrap();
            }
        }
    }

    proptest! {
        /// Disks of any ages are heard in any order, and one of them is up to date.
        #[test]
        fn a_restored_map_has_each_setting_as_it_last_was_or_else_off_if_its_rule_allows(
            settings in prop::collection::vec(setting(), 0..12),
            backup in any::<prop::sample::Index>(),
            [before, after] in any::<[Vec<prop::sample::Index>; 2]>(),
            is_a_drives_copy in any::<bool>(),
        ) {
            let mut map = Map::new(ClusterId(1), (2, 3));
            let mut history = vec![map.clone()];
            let (name, access) = ("photos".into(), Default::default());
            map.apply(&[Change::CreateBucket { name, created_ms: 1, grouping_depth: 0, access }])
                .unwrap();
            let bucket = map.last_bucket;
            history.push(map.clone());
            for setting in settings {
                map.apply(&[Change::Configure { bucket, setting }]).unwrap();
                prop_assert_eq!(Map::decode(&map.encode()), Ok(map.clone()));
                history.push(map.clone());
            }

            let backup = backup.get(&history);
            let mut restored = if is_a_drives_copy { backup.without_access() } else { backup.clone() };
            let [before, after] = [&before, &after].map(|it| it.iter().map(|at| at.get(&history)));
            before.chain([&map]).chain(after).for_each(|disk| recall(&mut restored, disk));

            let [last, found] = [&map, &restored].map(|it| it.bucket(bucket).unwrap().settings.all());
            for (last, found) in last.zip(found) {
                let may_be_off = last.after_restore() == AfterRestore::Off;
                prop_assert!(found == last || may_be_off && found == last.off(), "{found:?} for {last:?}");
            }
            prop_assert!(restored.catalog().eq(map.catalog()));
        }
    }

    #[test]
    fn a_change_of_versioning_fences_even_when_it_is_recalled_and_none_turns_it_off() {
        let mut map = Map::new(ClusterId(1), (2, 3));
        let (name, access) = ("photos".into(), Default::default());
        map.apply(&[Change::CreateBucket { name, created_ms: 1, grouping_depth: 0, access }])
            .unwrap();
        let (bucket, backup) = (map.last_bucket, map.clone());
        let set = |mode| Change::Configure { bucket, setting: Setting::Versioning(mode) };
        map.apply(&[set(Versioning::Enabled)]).unwrap();
        let enabled_in = map.epoch();
        map.apply(&[set(Versioning::Enabled)]).unwrap();
        assert_eq!(map.fenced_at(), enabled_in);
        assert_eq!(map.amend(&set(Versioning::Off)), Err(crate::Refusal::Overtaken));

        let mut restored = backup.rebuilt(map.epoch());
        recall(&mut restored, &map);
        let found = restored.bucket(bucket).unwrap();
        assert_eq!(found.settings.versioning, Versioning::Enabled);
        assert_eq!([found.mode_changes.last, restored.fenced_at()], [restored.epoch(); 2]);
        assert!(found.mode_changes.first <= enabled_in);
    }

    #[test]
    fn a_change_of_encryption_fences_even_when_it_is_recalled_and_shows_in_the_checksum() {
        for setting in [Setting::Encryption("on".into()), Setting::KeyDepth(2)] {
            let mut map = Map::new(ClusterId(1), (2, 3));
            let (name, access) = ("photos".into(), Default::default());
            map.apply(&[Change::CreateBucket { name, created_ms: 1, grouping_depth: 0, access }])
                .unwrap();
            let (bucket, mut restored, mut other) = (map.last_bucket, map.clone(), map.clone());
            let set = [Change::Configure { bucket, setting: setting.clone() }];
            map.apply(&set).unwrap();
            assert_eq!(map.settings_fenced_by(map.bucket(bucket).unwrap()), map.epoch());
            recall(&mut restored, &map);
            assert_eq!(restored.fenced_at(), restored.epoch());

            other.apply(&set).unwrap();
            std::sync::Arc::make_mut(&mut other.buckets[&bucket]).set(setting.off());
            assert_ne!(crate::Checksum::of(&other), crate::Checksum::of(&map));
        }
    }

    #[test]
    fn a_kept_setting_of_a_lost_history_gives_way_to_a_later_one_however_often_it_changed() {
        let mut lost = Map::new(ClusterId(1), (2, 3));
        let (name, access) = ("photos".into(), Default::default());
        lost.apply(&[Change::CreateBucket { name, created_ms: 1, grouping_depth: 0, access }])
            .unwrap();
        let (bucket, backup) = (lost.last_bucket, lost.clone());
        let tag = |tags: &'static str| {
            [Change::Configure { bucket, setting: Setting::Tags(tags.into()) }]
        };
        ["x", "y", "z"].into_iter().for_each(|it| lost.apply(&tag(it)).unwrap());
        let mut map = backup.rebuilt(lost.epoch());
        map.apply(&tag("later")).unwrap();
        recall(&mut map, &lost);
        assert_eq!(map.bucket(bucket).unwrap().settings.tags, "later");
    }
}
