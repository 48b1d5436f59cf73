//! Changes to who may do what.

use std::mem::replace;
use std::sync::Arc;

use super::{Applied, require};
use crate::format::Format;
use crate::{AccessKey, Bucket, BucketId, Epoch, Grant, Level, Map, Privilege, Refusal};

impl Map {
    pub(super) fn grant(&mut self, id: &str, grant: Grant) -> Applied {
        let key = self.access_keys.get_mut(id).ok_or(Refusal::NoSuchAccessKey)?;
        let (privilege, is_withdrawn) = match grant {
            Grant::AllBuckets(right) => {
                let old = replace(&mut Arc::make_mut(key).all_buckets, right);
                (Privilege::AllBuckets(id.into()), right.is_none() || right < old)
            }
            Grant::Creation(allowed) => {
                Arc::make_mut(key).creates_buckets = allowed;
                self.creations.remove(id);
                (Privilege::Creation(id.into()), !allowed)
            }
            Grant::Bucket(bucket, right) => {
                let Bucket { grants, prefix_grants, .. } = self.bucket_mut(bucket)?;
                let old = match right {
                    Some(right) => grants.insert(id.into(), right),
                    None => grants.remove(id),
                };
                let old = old.or(prefix_grants.remove(id).map(|it| it.right));
                (Privilege::Bucket(id.into(), bucket), right.is_none() || right < old)
            }
            Grant::Prefixes(bucket, new) => {
                let Bucket { grants, prefix_grants, .. } = self.bucket_mut(bucket)?;
                let is_narrower = grants.remove(id).is_some()
                    || prefix_grants.get(id).is_some_and(|old| !new.includes(old));
                prefix_grants.insert(id.into(), new);
                (Privilege::Bucket(id.into(), bucket), is_narrower)
            }
        };
        if is_withdrawn {
            // A bucket is created by a swap of the very map that was judged, which needs no fence.
            if !matches!(privilege, Privilege::Creation(_)) {
                self.fence_rights();
            }
            self.date_withdrawal(privilege);
        }
        Ok(())
    }

    /// To withdraw what this map does not grant counts too, as some backup may grant it.
    pub(crate) fn count_withdrawal(&mut self, privilege: Privilege) {
        if self.has_rules_of(Format::V9) {
            *self.withdrawals.entry(privilege).or_default() += 1;
            (self.reshaped_at, self.catalog_changed_at) = (self.epoch, self.epoch);
        }
    }

    /// Counts one so that it shows as later than the last rebuild: the count leaps beyond that epoch, and
    /// so beyond every count of the history that was lost.
    pub(crate) fn date_withdrawal(&mut self, privilege: Privilege) {
        if self.dates_withdrawals() {
            let count = self.withdrawals.entry(privilege.clone()).or_default();
            *count = self.rebuilt_at.0.max(*count);
        }
        self.count_withdrawal(privilege);
    }

    pub(crate) fn dates_withdrawals(&self) -> bool {
        self.level() >= Level::THIRD && self.rebuilt_at > Epoch(0)
    }

    pub(super) fn forget_withdrawals(&mut self, bucket: BucketId) {
        self.forget_terms(crate::Topic::of_bucket(bucket));
        self.additions.feeds.remove(&bucket);
        let about_it = self.withdrawals.keys().filter(|it| it.bucket() == Some(bucket));
        for privilege in about_it.cloned().collect::<Vec<_>>() {
            self.withdrawals.remove(&privilege);
        }
    }

    /// Leaves nothing of a privilege, since the catalog does not say how much of it remained. Its
    /// key or its bucket may be missing from this map.
    pub(super) fn recall_withdrawal(&mut self, privilege: &Privilege, times: u64) {
        let withdrawn = match *privilege {
            Privilege::Bucket(ref id, bucket) => self.grant(id, Grant::Bucket(bucket, None)),
            Privilege::AllBuckets(ref id) => self.grant(id, Grant::AllBuckets(None)),
            Privilege::Creation(ref id) => self.grant(id, Grant::Creation(false)),
            Privilege::PublicRead(_)
            | Privilege::Cors(_)
            | Privilege::Lifecycle(_)
            | Privilege::Tags(_)
            | Privilege::Lock(_)
            | Privilege::Quota(_)
            | Privilege::Encryption(_)
            | Privilege::KeyDepth(_)
            | Privilege::Events(_)
            | Privilege::Replication(_)
            | Privilege::Versioning(_) => self
                .setting_under(privilege)
                .map_or(Ok(()), |(bucket, setting)| self.configure(bucket, &setting.off())),
            Privilege::Recovered(id) => self.bucket_mut(id).map(Bucket::withdraw_privileges),
            Privilege::UploadRules(_) => Ok(()),
        };
        withdrawn.ok();
        self.withdrawals.insert(privilege.clone(), times);
    }

    /// An id that was revoked stays so, or its presigned URLs and temporary credentials would return.
    pub(super) fn import_access_key(&mut self, key: &AccessKey) -> Applied {
        let is_free = self.access_key(&key.id).is_none_or(|it| **it == *key);
        require(is_free && !self.revocations.contains_key(&key.id), Refusal::AccessKeyIdIsTaken)?;
        self.access_keys.insert(key.id.clone(), Arc::new(key.clone()));
        Ok(())
    }

    pub(super) fn remove_access_key(&mut self, id: &str) -> Applied {
        self.access_keys.remove(id).ok_or(Refusal::NoSuchAccessKey)?;
        self.creations.remove(id);
        self.forget_terms(
            [crate::Topic::KeyPolicy, crate::Topic::KeyLimit].map(|topic| topic(id.into())),
        );
        *self.revocations.entry(id.into()).or_default() += 1;
        self.fence_rights();
        let granted = self
            .buckets()
            .filter(|it| it.grants.contains_key(id) || it.prefix_grants.contains_key(id));
        for bucket in granted.map(|bucket| bucket.id).collect::<Vec<_>>() {
            let bucket = self.bucket_mut(bucket)?;
            bucket.grants.remove(id);
            bucket.prefix_grants.remove(id);
        }
        Ok(())
    }
}
