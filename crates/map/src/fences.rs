//! Which rights and settings fence every partition when they change.
//!
//! A request is judged by its coordinator's map, which may be old. After a fence, no replica that
//! has heard of it serves a coordinator that has not. So a change that fences is *in force* once a
//! quorum of every partition has heard of it, and until then some nodes may go on without it.

use crate::{Bucket, Change, Epoch, Level, Map, Privilege, Public, Setting, Topic};

impl Map {
    /// Whether taking a right away fences. Below this level, a node finds out only by asking.
    pub fn fences_rights(&self) -> bool {
        self.active_level() >= Level::THIRD
    }

    /// Whether `change` would fence every partition, if it were made next.
    pub fn is_fenced_by(&self, change: &Change) -> bool {
        let mut next = self.successor();
        next.amend(change).is_ok() && next.fenced_at > self.fenced_at
    }

    /// Whether a `change` to a bucket could fence, with any other changes to it landing first.
    pub fn may_be_fenced_by(&self, change: &Change) -> bool {
        match change {
            Change::Configure { setting, .. } => match *setting {
                Setting::Versioning(_) | Setting::Lock(_) | Setting::Lifecycle(_) => true,
                Setting::Encryption(_) | Setting::KeyDepth(_) => true,
                Setting::Events(_) | Setting::Replication(_) => true,
                Setting::PublicRead(public) => public < Public::Listed && self.fences_rights(),
                Setting::Cors(_) | Setting::Tags(_) | Setting::Quota(_) => false,
            },
            Change::CreateBucket { access, .. } => access.has_lock,
            Change::SetTerms { topic, .. } => topic.bears_on_rights(),
            _ => self.is_fenced_by(change),
        }
    }

    /// Comes with every change that takes away a right on objects.
    pub(crate) fn fence_rights(&mut self) {
        if self.fences_rights() {
            self.fenced_at = self.epoch;
        }
    }

    /// The settings of `bucket` are in force if the fences up to this epoch are. Zero if none has
    /// ever needed one.
    pub fn settings_fenced_by(&self, bucket: &Bucket) -> Epoch {
        let fenced_by = |setting: Setting| {
            let was_withdrawn = self.withdrawals.contains_key(&setting.privilege(bucket.id));
            // The map does not say when these changed, so the last fence of any kind stands in.
            let last_fence_if = |has_fenced| if has_fenced { self.fenced_at } else { Epoch(0) };
            match setting {
                Setting::Versioning(_) | Setting::Lock(_) => bucket.mode_changes.last,
                Setting::Lifecycle(_) => last_fence_if(was_withdrawn || setting != setting.off()),
                Setting::PublicRead(_) => last_fence_if(was_withdrawn && self.fences_rights()),
                Setting::Encryption(_) | Setting::KeyDepth(_) => last_fence_if(was_withdrawn),
                Setting::Events(_) | Setting::Replication(_) => last_fence_if(was_withdrawn),
                // No object is kept, destroyed or shown on account of these.
                Setting::Cors(_) | Setting::Tags(_) | Setting::Quota(_) => Epoch(0),
            }
        };
        let of_terms = self.terms_fenced_by(Topic::of_bucket(bucket.id));
        bucket.settings.all().map(fenced_by).fold(of_terms, Epoch::max)
    }

    /// The same, for all that has been taken from any access key.
    pub fn all_rights_fenced_by(&self) -> Epoch {
        let is_any_lost = !self.revocations.is_empty()
            || !self.withdrawals.is_empty()
            || !self.additions.terms.is_empty();
        if is_any_lost && self.fences_rights() { self.fenced_at } else { Epoch(0) }
    }

    /// The same, for all that has been taken from the access key with this `id`.
    pub fn rights_fenced_by(&self, id: &str) -> Epoch {
        let is_its = |privilege: &Privilege| match privilege {
            Privilege::Bucket(holder, _) | Privilege::AllBuckets(holder) => holder == id,
            _ => false,
        };
        let has_lost_any = self.revocations.contains_key(id) || self.withdrawals.keys().any(is_its);
        if has_lost_any && self.fences_rights() {
            self.fenced_at
        } else {
            self.terms_fenced_by([Topic::KeyPolicy(id.into())])
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AccessKey, ClusterId, Grant, PrefixRight, Right};

    #[test]
    fn only_taking_a_right_away_fences_and_only_from_the_third_level_on() {
        for level in [Level::BUCKET_TAGS, Level::THIRD] {
            let mut map = Map::new(ClusterId(1), (2, 3)).starting_at(level);
            let (name, access) = ("photos".into(), Default::default());
            let create = Change::CreateBucket { name, created_ms: 1, grouping_depth: 0, access };
            let key = AccessKey { id: "app".into(), ..Default::default() };
            map.apply(&[create, Change::PutAccessKey(key)]).unwrap();
            let bucket = map.last_bucket;
            let grant = |grant| Change::Grant { id: "app".into(), grant };
            let public = |it| Change::Configure { bucket, setting: Setting::PublicRead(it) };
            let under = |prefix: &str| {
                let right = PrefixRight { right: Right::Write, prefixes: vec![prefix.into()] };
                grant(Grant::Prefixes(bucket, right))
            };
            for (change, takes_away) in [
                (grant(Grant::Bucket(bucket, Some(Right::Owner))), false),
                (grant(Grant::Bucket(bucket, Some(Right::Write))), true),
                (under("cats/"), true),
                (under("cat"), false),
                (grant(Grant::AllBuckets(Some(Right::Read))), false),
                (grant(Grant::AllBuckets(None)), true),
                (public(Public::Listed), false),
                (public(Public::Unlisted), true),
                (public(Public::No), true),
                (public(Public::No), false),
                (Change::RemoveAccessKey { id: "app".into() }, true),
            ] {
                let fences = takes_away && level == Level::THIRD;
                assert_eq!(map.is_fenced_by(&change), fences, "{change:?} at {level}");
                map.apply(std::slice::from_ref(&change)).unwrap();
                assert_eq!(map.fenced_at() == map.epoch(), fences, "{change:?} at {level}");
                let awaited = match change {
                    Change::Configure { .. } => map.settings_fenced_by(map.bucket(bucket).unwrap()),
                    _ => map.rights_fenced_by("app"),
                };
                assert_eq!(awaited == map.epoch(), fences, "{change:?} at {level}");
            }
        }
    }
}
