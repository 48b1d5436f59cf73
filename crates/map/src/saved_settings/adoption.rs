//! Giving one cluster's saved settings to another, whose buckets have the same names and other ids.
//!
//! The two share no history, so nothing says which is later. What the file has is set, and nothing else
//! is taken away.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{SavedSetting, Value, without_rights};
use crate::{
    AfterRestore, Bucket, BucketId, BucketLock, Change, Grant, Map, NotRestored, Setting, Topic,
    Versioning,
};

/// A bucket, with those of its settings that are [kept](AfterRestore::Kept) and on.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedBucket {
    /// In the cluster that it was saved from.
    pub id: BucketId,
    /// What clients call it.
    pub name: String,
    /// See [`Bucket::grouping_depth`].
    pub grouping_depth: u8,
    settings: Vec<Setting>,
}

impl SavedBucket {
    pub(super) fn of(bucket: &Bucket) -> Self {
        let is_saved = |it: &Setting| it.after_restore() == AfterRestore::Kept && *it != it.off();
        let Bucket { id, name, grouping_depth, settings, .. } = bucket;
        let settings = settings.all().filter(is_saved).collect();
        Self { id: *id, name: name.clone(), grouping_depth: *grouping_depth, settings }
    }

    /// What `empty` needs before it can be filled with copies of this one's versions.
    pub fn first_settings(&self, empty: &Bucket) -> Vec<Setting> {
        let has = &empty.settings;
        let first = |setting: &Setting| match setting {
            Setting::Versioning(_) if !has.versioning.has_versions() => {
                Some(Setting::Versioning(Versioning::Enabled))
            }
            Setting::Lock(_) if has.lock.is_none() => {
                Some(Setting::Lock(Some(BucketLock::default())))
            }
            Setting::KeyDepth(_) if has.key_depth == 0 => Some(setting.clone()),
            _ => None,
        };
        self.settings.iter().filter_map(first).collect()
    }

    /// The others, as items. Rules for a second site are left out, as that may be this very cluster.
    pub fn later_settings(&self) -> impl Iterator<Item = SavedSetting> {
        let is_later =
            |it: &&Setting| !matches!(it, Setting::Replication(_) | Setting::KeyDepth(_));
        self.settings.iter().filter(is_later).map(|it| SavedSetting {
            name: format!("a setting of {}", self.name),
            value: Value::Setting(self.id, it.clone()),
            withdrawals: 0,
            safeguards: None,
        })
    }
}

impl SavedSetting {
    /// The same for a cluster in which the buckets have these `ids`. `None` if it has no place there.
    pub fn renumbered(self, ids: &BTreeMap<BucketId, BucketId>) -> Option<Self> {
        let new = |id| ids.get(&id).copied();
        let value = match self.value {
            Value::Revoked(_) | Value::Withdrawn(_) => return None,
            Value::Terms(_, saved) if saved.terms.text.is_empty() => return None,
            Value::Grant(key, Grant::Bucket(id, right)) => {
                Value::Grant(key, Grant::Bucket(new(id)?, right))
            }
            Value::Grant(key, Grant::Prefixes(id, part)) => {
                Value::Grant(key, Grant::Prefixes(new(id)?, part))
            }
            Value::Setting(id, setting) => Value::Setting(new(id)?, setting),
            Value::Terms(topic, saved) if let Some(id) = topic.bucket() => {
                let at = Topic::of_bucket(id).iter().position(|it| *it == topic)?;
                Value::Terms(Topic::of_bucket(new(id)?)[at].clone(), saved)
            }
            value => value,
        };
        Some(Self { value, ..self })
    }
}

impl Map {
    /// The change that gives this cluster a [renumbered](SavedSetting::renumbered) item, unless it has that.
    pub fn change_to_adopt(&self, saved: &SavedSetting) -> Result<Option<Change>, NotRestored> {
        let value = &saved.value;
        if value.privilege().is_some_and(|it| self.value_of(&it).as_ref() == Some(value)) {
            return Ok(None);
        }
        Ok(Some(match value.clone() {
            Value::Revoked(_) | Value::Withdrawn(_) => return Ok(None),
            Value::Key(key) => match self.access_key(&key.id) {
                Some(held) if without_rights(held) == key => return Ok(None),
                None if !self.revocations.contains_key(&key.id) => Change::ImportAccessKey(key),
                _ => return Err(NotRestored::Changed),
            },
            Value::Grant(id, _) | Value::Terms(Topic::KeyPolicy(id), _)
                if self.access_key(&id).is_none() =>
            {
                return Err(NotRestored::NoKey);
            }
            Value::Grant(id, grant) => Change::Grant { id, grant },
            Value::Setting(bucket, setting) => Change::Configure { bucket, setting },
            // It must not come to allow what a restore had withdrawn.
            Value::Terms(_, saved) if saved.terms.only_forbids => {
                return Err(NotRestored::MayHaveChanged);
            }
            Value::Terms(topic, saved) if self.terms(&topic).as_ref() == Some(&saved.terms) => {
                return Ok(None);
            }
            Value::Terms(topic, saved) => Change::SetTerms { topic, text: saved.terms.text },
        }))
    }
}
