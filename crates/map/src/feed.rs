//! Who is told of which writes: an operator's *targets*, and the rules by which buckets name them.
//!
//! A target is a name, and an address that only the couriers read. The address may hold a secret, so
//! like an access key it is on no drive. A drive knows only that the target exists, or was removed.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::{Bucket, BucketId, Epoch, FeedRule, FeedRules, Map, Privilege, Refusal, Topic};

/// What a drive has in place of a target's address.
pub(crate) const WITHHELD: &str = "withheld";

/// What the map knows of a target.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Target<'a> {
    /// It is at this address.
    At(&'a str),
    /// A restore has lost its address, or all of it.
    Lost,
    /// An operator has removed it. Nothing from before this epoch need be delivered.
    Removed(Epoch),
}

impl Map {
    /// The buckets that have [feed rules](crate::Settings::feed_rules), in order of id.
    pub fn fed_buckets(&self) -> impl Iterator<Item = &Arc<Bucket>> {
        self.additions.feeds.keys().filter_map(|&id| self.fed_bucket(id))
    }

    /// One of them. No answer about a bucket in doubt is certain, so none is reported.
    pub fn fed_bucket(&self, id: BucketId) -> Option<&Arc<Bucket>> {
        self.additions.feeds.get(&id).and_then(|_| self.bucket(id)).filter(|it| !it.in_doubt)
    }

    /// The rules of a bucket that are about the object `name`, and its writes that were `born` then.
    pub fn feed_rules_for<'a>(
        &'a self,
        id: BucketId,
        name: &'a [u8],
        born: Epoch,
    ) -> impl Iterator<Item = &'a FeedRule> {
        let since = move |rule: &FeedRule| self.additions.feeds.get(&id)?.get(&rule.target);
        let rules = self.fed_bucket(id).into_iter().flat_map(|it| it.settings.feed_rules());
        rules.filter(move |it| it.covers(name) && since(it).is_some_and(|&since| since <= born))
    }

    /// The names of the targets that are not removed, in order.
    pub fn targets(&self) -> impl Iterator<Item = &str> {
        let all = self.additions.terms.range(Topic::Target(String::new())..);
        all.filter_map(|(topic, it)| match topic {
            Topic::Target(name) if !it.terms.text.is_empty() => Some(name.as_str()),
            _ => None,
        })
    }

    /// One target.
    pub fn target(&self, name: &str) -> Target<'_> {
        match self.additions.terms.get(&Topic::Target(name.into())) {
            Some(it) if it.terms.text.is_empty() => Target::Removed(Epoch(it.count)),
            Some(it) if *it.terms.text != *WITHHELD => Target::At(&it.terms.text),
            _ => Target::Lost,
        }
    }

    /// The buckets whose rules name a target.
    pub fn buckets_feeding<'a>(&'a self, target: &'a str) -> impl Iterator<Item = &'a Arc<Bucket>> {
        self.fed_buckets().filter(move |it| it.settings.feed_rules().any(|it| it.target == target))
    }

    /// When a bucket's rules for a second site were last set. They are told of all that is born from then on.
    pub fn replication_set_in(&self, id: BucketId) -> Epoch {
        let count = self.withdrawals.get(&Privilege::Replication(id));
        Epoch(count.map_or(0, |it| it.saturating_sub(1)))
    }

    pub(crate) fn require_targets(&self, rules: &FeedRules) -> Result<(), Refusal> {
        match rules.0.iter().all(|rule| self.targets().any(|it| it == rule.target)) {
            true => Ok(()),
            false => Err(Refusal::NoSuchTarget),
        }
    }

    /// Follows a change of a bucket's rules. It fences, so that later writes are born later.
    ///
    /// A target that the bucket has named all along keeps its start, and so what was still owed to it.
    pub(crate) fn date_feeds(&mut self, id: BucketId) {
        let old = self.additions.feeds.remove(&id).unwrap_or_default();
        let rules = self.bucket(id).into_iter().flat_map(|it| it.settings.feed_rules());
        let start =
            |it: &FeedRule| (it.target.clone(), *old.get(&it.target).unwrap_or(&self.epoch));
        let starts = BTreeMap::from_iter(rules.map(start));
        if !starts.is_empty() {
            self.additions.feeds.insert(id, starts);
        }
        self.fenced_at = self.epoch;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, Checksum, ClusterId, Level, Setting};

    fn target(name: &str, address: &str) -> Change {
        Change::SetTerms { topic: Topic::Target(name.into()), text: address.into() }
    }

    fn founded() -> Map {
        let mut map = Map::new(ClusterId(1), (2, 3));
        let (name, access) = ("photos".into(), Default::default());
        let create = Change::CreateBucket { name, created_ms: 1, grouping_depth: 0, access };
        map.apply(&[create, target("a", "secret a"), target("b", "secret b")]).unwrap();
        map
    }

    fn set(map: &mut Map, rules: &[(&str, &str)]) -> Result<(), Refusal> {
        let rule = |&(target, prefix): &(&str, &str)| FeedRule {
            target: target.into(),
            prefix: prefix.into(),
            ..FeedRule::default()
        };
        let setting = Setting::Events(FeedRules(rules.iter().map(rule).collect()));
        map.apply(&[Change::Configure { bucket: map.last_bucket, setting }])
    }

    fn told(map: &Map, name: &str, born: Epoch) -> Vec<String> {
        let rules = map.feed_rules_for(map.last_bucket, name.as_bytes(), born);
        rules.map(|it| it.target.clone()).collect()
    }

    #[test]
    fn a_target_is_told_of_what_was_born_since_the_bucket_first_named_it() {
        let mut map = founded();
        let before = map.clone();
        set(&mut map, &[("a", "cats/")]).unwrap();
        let first = map.epoch();
        set(&mut map, &[("b", ""), ("a", "c")]).unwrap();
        assert_eq!(map.settings_fenced_by(map.bucket(map.last_bucket).unwrap()), map.epoch());
        assert!(told(&map, "cats/1", before.epoch()).is_empty());
        assert_eq!(told(&map, "cats/1", first), ["a"]);
        assert_eq!(told(&map, "cats/1", map.epoch()), ["b", "a"]);
        assert_eq!(told(&map, "dogs/1", map.epoch()), ["b"]);
        assert_eq!(Map::decode(&map.encode()).as_ref(), Ok(&map));
        assert_eq!(Checksum::of(&before).updated(&before, &map), Checksum::of(&map));
    }

    #[test]
    fn rules_for_a_second_site_are_dated_and_feed_beside_those_for_events() {
        let mut map = founded();
        let (bucket, rule) =
            (map.last_bucket, FeedRule { target: "b".into(), ..Default::default() });
        let setting = Setting::Replication(FeedRules([rule].into()));
        map.apply(&[Change::Configure { bucket, setting }]).unwrap();
        let set_in = map.epoch();
        set(&mut map, &[("a", "")]).unwrap();
        assert_eq!(map.replication_set_in(bucket), set_in);
        assert_eq!(told(&map, "key", set_in), ["b"]);
        assert_eq!(told(&map, "key", map.epoch()), ["a", "b"]);
        assert_eq!(map.apply(&[target("b", "")]), Err(Refusal::TargetInUse("photos".into())));
        assert_eq!(Map::decode(&map.encode()).as_ref(), Ok(&map));
    }

    #[test]
    fn rules_need_their_level_and_their_target_which_then_stays() {
        let too_early = set(&mut founded().starting_at(Level::THIRD), &[]);
        assert_eq!(too_early, Err(Refusal::NeedsLevel(Level::FOURTH)));
        let mut map = founded();
        assert_eq!(set(&mut map, &[("c", "")]), Err(Refusal::NoSuchTarget));
        set(&mut map, &[("a", "")]).unwrap();
        assert_eq!(map.apply(&[target("a", "")]), Err(Refusal::TargetInUse("photos".into())));
        let bucket = map.last_bucket;
        map.apply(&[Change::CloseBucket { bucket }]).unwrap();
        map.apply(&[Change::RemoveBucket { bucket, closing: map.epoch() }, target("a", "")])
            .unwrap();
        assert!(map.additions.feeds.is_empty() && map.targets().eq(["b"]));
    }

    #[test]
    fn no_drive_has_an_address_and_saved_settings_bring_it_back() {
        let mut last = founded();
        let backup = last.clone();
        set(&mut last, &[("a", "")]).unwrap();
        last.apply(&[target("b", "")]).unwrap();
        let on_a_drive =
            format!("{:?} {:?}", last.without_access(), Vec::from_iter(last.catalog()));
        assert!(!on_a_drive.contains("secret"));

        let mut map = backup.without_access().rebuilt(last.epoch());
        last.catalog().for_each(|it| _ = map.apply(&[Change::Recall(it)]));
        assert_eq!(told(&map, "key", map.epoch()), ["a"]);
        assert!(map.target("a") == Target::Lost && matches!(map.target("b"), Target::Removed(_)));
        for item in last.saved_settings().items {
            map.apply(&map.changes_to_restore(&item).unwrap()).unwrap();
        }
        assert!(map.target("a") == Target::At("secret a") && map.targets().eq(["a"]));
    }
}
