//! What a backup needs beside the images of the disks: all that a [drive's copy](Map::without_access)
//! of the map leaves out.

mod adoption;

use serde::{Deserialize, Serialize};

pub use self::adoption::SavedBucket;
use crate::topic::CountedTerms;
use crate::{
    AccessKey, AfterRestore, BucketId, BucketLock, CatalogEntry, Change, ClusterId, Grant, Map,
    Privilege, Setting, Topic, Versioning,
};

/// Access keys with their secrets, rights, and the settings that a restore turns off.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedSettings {
    /// Whose they are.
    pub cluster: ClusterId,
    /// In the order in which they are restored.
    pub items: Vec<SavedSetting>,
    /// What the disks keep too. Only another cluster needs it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub buckets: Vec<SavedBucket>,
}

/// One key, right or setting, or the end of one.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedSetting {
    /// For people.
    pub name: String,
    value: Value,
    /// How often it had been withdrawn before.
    withdrawals: u64,
    /// Only for lifecycle rules.
    safeguards: Option<Safeguards>,
}

/// The settings that decide what a bucket's lifecycle rules destroy. They come back from the images,
/// which may be older than the file.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Safeguards {
    versioning: Versioning,
    lock: Option<BucketLock>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Value {
    /// With no rights.
    Key(AccessKey),
    Revoked(String),
    Grant(String, Grant),
    Setting(BucketId, Setting),
    Withdrawn(Privilege),
    Terms(Topic, CountedTerms),
}

/// Why a saved setting is not restored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each has its message")]
pub enum NotRestored {
    #[error("it has been changed or taken away since it was saved")]
    Changed,
    #[error("its key is revoked or missing")]
    NoKey,
    #[error("its bucket was removed, or is in none of the images")]
    NoBucket,
    #[error("it may have been changed since the restore; set it yourself if it is wrong")]
    MayHaveChanged,
    #[error(
        "its bucket's versioning or object lock is not as when it was saved, so it could destroy \
         what it then kept; set those as the file has them, and run this again"
    )]
    OtherSafeguards,
}

impl Value {
    fn privilege(&self) -> Option<Privilege> {
        Some(match self {
            Self::Key(_) | Self::Revoked(_) | Self::Terms(..) => return None,
            Self::Grant(id, Grant::AllBuckets(_)) => Privilege::AllBuckets(id.clone()),
            Self::Grant(id, Grant::Creation(_)) => Privilege::Creation(id.clone()),
            Self::Grant(id, Grant::Bucket(bucket, _) | Grant::Prefixes(bucket, _)) => {
                Privilege::Bucket(id.clone(), *bucket)
            }
            Self::Setting(bucket, setting) => setting.privilege(*bucket),
            Self::Withdrawn(privilege) => privilege.clone(),
        })
    }
}

fn without_rights(key: &AccessKey) -> AccessKey {
    AccessKey { all_buckets: None, creates_buckets: false, ..key.clone() }
}

impl Map {
    /// For a backup.
    pub fn saved_settings(&self) -> SavedSettings {
        let keys = self.access_keys().map(|it| Value::Key(without_rights(it)));
        let revoked = self.revocations.keys().filter(|id| self.access_key(id).is_none());
        let of_keys = self.access_keys().flat_map(|it| {
            [Privilege::AllBuckets(it.id.clone()), Privilege::Creation(it.id.clone())]
        });
        let of_buckets = self.buckets().flat_map(|bucket| {
            let ids = bucket.grants.keys().chain(bucket.prefix_grants.keys());
            let lost = bucket.settings.all().filter(|it| it.after_restore() == AfterRestore::Off);
            let rights = ids.map(|id| Privilege::Bucket(id.clone(), bucket.id));
            rights.chain(lost.map(|it| it.privilege(bucket.id)))
        });
        let former_rights = self
            .withdrawals
            .keys()
            .filter(|it| matches!(it, Privilege::Bucket(..)) && self.value_of(it).is_none());
        let privileges = of_keys.chain(of_buckets).chain(former_rights.cloned()).filter_map(|it| {
            let was_withdrawn = self.withdrawals.contains_key(&it);
            self.value_of(&it).or(was_withdrawn.then_some(Value::Withdrawn(it)))
        });
        // Before the rights that they may narrow.
        let terms = self.additions.terms.clone().into_iter().map(|(of, it)| Value::Terms(of, it));
        let values =
            revoked.cloned().map(Value::Revoked).chain(keys).chain(terms).chain(privileges);
        let save = |value| SavedSetting {
            name: self.name_of(&value),
            withdrawals: self.withdrawals_of(&value),
            safeguards: self.safeguards_of(&value),
            value,
        };
        let buckets = self.buckets().map(|it| SavedBucket::of(it)).collect();
        SavedSettings { cluster: self.cluster(), items: values.map(save).collect(), buckets }
    }

    /// The changes, in order, that bring `saved` back. They undo nothing that may be later.
    pub fn changes_to_restore(&self, saved: &SavedSetting) -> Result<Vec<Change>, NotRestored> {
        let (value, times) = (&saved.value, saved.withdrawals);
        let known = self.withdrawals_of(value);
        let change = match value.clone() {
            Value::Key(key) => {
                return match self.access_key(&key.id) {
                    Some(held) if without_rights(held) == key => Ok(Vec::new()),
                    None if known == 0 => Ok(vec![Change::ImportAccessKey(key)]),
                    _ => Err(NotRestored::Changed),
                };
            }
            Value::Revoked(id) => {
                (known < times).then_some(Change::Recall(CatalogEntry::Revoked { id, times }))
            }
            Value::Terms(topic, saved) => return self.changes_to_restore_terms(&topic, &saved),
            Value::Withdrawn(_) => None,
            Value::Grant(id, _) if self.access_key(&id).is_none() => {
                return Err(NotRestored::NoKey);
            }
            Value::Grant(id, grant) => Some(Change::Grant { id, grant }),
            Value::Setting(bucket, setting) => Some(Change::Configure { bucket, setting }),
        };
        let Some(privilege) = value.privilege() else { return Ok(Vec::from_iter(change)) };
        let is_gone = |id| self.bucket(id).is_none_or(|it| it.in_doubt);
        match self.value_of(&privilege) {
            held if change.is_none() && (held.is_none() || known >= times) => {}
            Some(held) if held == *value => return Ok(Vec::new()),
            _ if privilege.bucket().is_some_and(is_gone) => return Err(NotRestored::NoBucket),
            Some(_) if known >= times => return Err(NotRestored::Changed),
            None if known > times => return Err(NotRestored::Changed),
            // Nothing says when it was turned on.
            Some(_) => return Err(NotRestored::MayHaveChanged),
            None if !self.is_from_before_the_restore(known) => {
                return Err(NotRestored::MayHaveChanged);
            }
            None if saved.safeguards != self.safeguards_of(value) => {
                return Err(NotRestored::OtherSafeguards);
            }
            None => {}
        }
        // The count comes back too, or the next withdrawal would not be seen to be later than the backup.
        let count = CatalogEntry::Withdrawn { privilege, times };
        let recall = (known < times && self.lacks(&count)).then_some(Change::Recall(count));
        Ok(recall.into_iter().chain(change).collect())
    }

    /// Whether that is sure of all the withdrawals in a `count`.
    fn is_from_before_the_restore(&self, count: u64) -> bool {
        count == 0 || (self.dates_withdrawals() && count < self.rebuilt_at.0)
    }

    /// What was turned off at a lower feature level may have been so since the last rebuild.
    pub(crate) fn date_all_withdrawals(&mut self) {
        let is_saved = |it: &Privilege| match self.setting_under(it) {
            Some((_, setting)) => setting.after_restore() == AfterRestore::Off,
            None => matches!(
                it,
                Privilege::Bucket(..) | Privilege::AllBuckets(_) | Privilege::Creation(_)
            ),
        };
        let off = self.withdrawals.keys().filter(|it| is_saved(it) && self.value_of(it).is_none());
        if self.dates_withdrawals() {
            Vec::from_iter(off.cloned()).into_iter().for_each(|it| self.date_withdrawal(it));
        }
    }

    fn safeguards_of(&self, value: &Value) -> Option<Safeguards> {
        let Value::Setting(bucket, Setting::Lifecycle(_)) = value else { return None };
        let settings = &self.bucket(*bucket)?.settings;
        Some(Safeguards { versioning: settings.versioning, lock: settings.lock })
    }

    /// `None` if it is off.
    fn value_of(&self, privilege: &Privilege) -> Option<Value> {
        let (id, grant) = match privilege {
            Privilege::AllBuckets(id) => {
                (id, Grant::AllBuckets(Some(self.access_key(id)?.all_buckets?)))
            }
            Privilege::Creation(id) => {
                (id, self.access_key(id)?.creates_buckets.then_some(Grant::Creation(true))?)
            }
            Privilege::Bucket(id, bucket) => {
                let held = self.bucket(*bucket)?;
                match held.prefix_grants.get(id) {
                    Some(part) => (id, Grant::Prefixes(*bucket, part.clone())),
                    None => (id, Grant::Bucket(*bucket, Some(*held.grants.get(id)?))),
                }
            }
            _ => {
                let (bucket, setting) = self.setting_under(privilege)?;
                return (setting != setting.off()).then_some(Value::Setting(bucket, setting));
            }
        };
        Some(Value::Grant(id.clone(), grant))
    }

    fn withdrawals_of(&self, value: &Value) -> u64 {
        let count = match value {
            Value::Key(AccessKey { id, .. }) | Value::Revoked(id) => self.revocations.get(id),
            _ => value.privilege().and_then(|it| self.withdrawals.get(&it)),
        };
        count.copied().unwrap_or(0)
    }

    fn name_of(&self, value: &Value) -> String {
        if let Value::Key(AccessKey { id, .. }) | Value::Revoked(id) = value {
            return format!("the key {id}");
        }
        if let Value::Terms(topic, _) = value {
            let bucket = topic.bucket().and_then(|id| self.bucket(id)).map_or("", |it| &it.name);
            return match topic {
                Topic::Host(name) => format!("the host {name}"),
                Topic::HostsAreListed => "the refusal of unknown hosts".into(),
                Topic::KeyPolicy(id) => format!("the policy of {id}"),
                Topic::KeyLimit(id) => format!("the limit of {id}"),
                Topic::AdminToken(name) => format!("the admin token {name}"),
                Topic::BucketPolicy(_) => format!("the policy of {bucket}"),
                Topic::PublicAccessBlock(_) => format!("the public access block of {bucket}"),
                Topic::Ownership(_) => format!("the ownership controls of {bucket}"),
                Topic::Target(name) => format!("the target {name}"),
            };
        }
        let privilege = value.privilege();
        let bucket = privilege.as_ref().and_then(|it| self.bucket(it.bucket()?));
        let bucket = bucket.map_or("'*'", |it| &it.name);
        match privilege {
            Some(Privilege::Bucket(id, _) | Privilege::AllBuckets(id)) => {
                format!("the right of {id} on {bucket}")
            }
            Some(Privilege::Creation(id)) => format!("the right of {id} to create buckets"),
            Some(Privilege::PublicRead(_)) => format!("public reading of {bucket}"),
            Some(Privilege::Cors(_)) => format!("the CORS rules of {bucket}"),
            Some(Privilege::Lifecycle(_)) => format!("the lifecycle rules of {bucket}"),
            _ => format!("a setting of {bucket}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Epoch, Level, Lifecycle, PrefixRight, Public, Right};

    fn founded() -> Map {
        let mut map = Map::new(ClusterId(1), (2, 3));
        let key = AccessKey { id: "app".into(), secret: "secret".into(), ..AccessKey::default() };
        let (name, access) = ("photos".into(), Default::default());
        let create = Change::CreateBucket { name, created_ms: 1, grouping_depth: 0, access };
        map.apply(&[Change::PutAccessKey(key), create]).unwrap();
        map
    }

    fn changes() -> impl Strategy<Value = Vec<Change>> {
        let bucket = founded().last_bucket;
        let part = PrefixRight { right: Right::Read, prefixes: vec!["a/".into()] };
        let grants = [None, Some(Right::Read), Some(Right::Owner)]
            .into_iter()
            .flat_map(|it| [Grant::Bucket(bucket, it), Grant::AllBuckets(it)])
            .chain([Grant::Creation(true), Grant::Creation(false), Grant::Prefixes(bucket, part)]);
        let settings = (0..3).flat_map(|nth| {
            [
                Setting::PublicRead([Public::No, Public::Unlisted, Public::Listed][nth]),
                Setting::Cors(vec![1; nth].into()),
                Setting::Lifecycle(Lifecycle(vec![Default::default(); nth].into())),
            ]
        });
        let all = (grants.map(|grant| Change::Grant { id: "app".into(), grant }))
            .chain(settings.map(|setting| Change::Configure { bucket, setting }))
            .chain([Change::RemoveAccessKey { id: "app".into() }]);
        prop::collection::vec(prop::sample::select(Vec::from_iter(all)), 0..12)
    }

    fn after(map: &Map, changes: Vec<Change>) -> Map {
        let mut map = map.clone();
        changes.iter().for_each(|it| _ = map.amend(it));
        map
    }

    /// Gives how many it left.
    fn restore(map: &mut Map, saved: &SavedSettings) -> usize {
        let is_left =
            |it: &&_| map.changes_to_restore(it).map(|it| map.apply(&it).unwrap()).is_err();
        saved.items.iter().filter(is_left).count()
    }

    fn access(map: &Map) -> impl PartialEq + std::fmt::Debug + use<> {
        let bucket = crate::Bucket::clone(map.bucket(map.last_bucket).unwrap());
        let keys = Vec::from_iter(map.access_keys().cloned());
        (keys, bucket.grants, bucket.prefix_grants, bucket.settings)
    }

    #[test]
    fn a_rule_waits_for_the_versioning_and_the_lock_that_it_was_saved_with() {
        let set = |setting| Change::Configure { bucket: founded().last_bucket, setting };
        let safeguards =
            [Setting::Versioning(Versioning::Enabled), Setting::Lock(Some(Default::default()))]
                .map(set);
        let rule = set(Setting::Lifecycle(Lifecycle(vec![Default::default()].into())));
        let map = after(&after(&founded(), safeguards.to_vec()), vec![rule]);
        let (saved, mut restored) =
            (map.saved_settings(), founded().without_access().rebuilt(Epoch(0)));
        for safeguard in safeguards {
            assert_eq!(restore(&mut restored, &saved), 1);
            assert_eq!(restored.lifecycle_revision(map.last_bucket), None);
            restored.apply(&[safeguard]).unwrap();
        }
        assert_eq!(restore(&mut restored, &saved), 0);
        assert_eq!(access(&restored), access(&map));
    }

    proptest! {
        #[test]
        fn no_change_since_the_restore_is_undone_at_any_level(
            [before_the_images, before_the_file, later] in [changes(), changes(), changes()],
            level in prop::sample::select(&[Level(2), Level::THIRD][..]),
            is_rebuilt in any::<bool>(),
            raise in 0..3_usize,
        ) {
            let imaged = after(&Map { level: crate::level::LevelState::active(level), ..founded() }, before_the_images);
            let saved = after(&imaged, before_the_file).saved_settings();
            let restored = if is_rebuilt { imaged.without_access().rebuilt(Epoch(0)) } else { imaged };
            let key = Change::ImportAccessKey(AccessKey::clone(founded().access_key("app").unwrap()));
            let changed = after(&after(&restored, vec![key]), later.clone());
            let raises = [
                Change::RaiseLevel { level: Level::THIRD, last_node: changed.last_node },
                Change::Recall(CatalogEntry::Level(Level::THIRD)),
            ];
            let mut map = after(&changed, Vec::from_iter(raises.get(raise).cloned()));
            restore(&mut map, &saved);
            for change in later {
                let value = match change {
                    Change::Configure { bucket, setting } => Value::Setting(bucket, setting),
                    Change::Grant { id, grant } if map.access_key(&id).is_some() => Value::Grant(id, grant),
                    _ => continue,
                };
                let privilege = value.privilege().unwrap();
                prop_assert!(map.value_of(&privilege) == changed.value_of(&privilege), "{privilege:?}");
            }
        }

        #[test]
        fn all_comes_back_and_a_repeat_undoes_nothing_later(
            [before_the_images, before_the_file, later] in [changes(), changes(), changes()],
        ) {
            let imaged = after(&founded(), before_the_images);
            let map = after(&imaged, before_the_file);
            let (saved, mut restored) = (map.saved_settings(), imaged.without_access().rebuilt(Epoch(0)));
            prop_assert_eq!(restore(&mut restored, &saved), 0);
            prop_assert_eq!(access(&restored), access(&map));

            let mut changed = after(&restored, later);
            let expected = access(&changed);
            restore(&mut changed, &saved);
            prop_assert_eq!(access(&changed), expected);
        }
    }
}
