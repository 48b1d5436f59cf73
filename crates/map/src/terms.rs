//! Terms of access: policies, the settings that go with them, and the cluster's host names.
//!
//! Each is a text that only the frontend reads. To lose one could allow more, so every disk keeps the
//! last. But a policy can also allow, and a disk or a backup may have one that was withdrawn since.
//! So terms that come back from there forbid what they did, and allow nothing until they are set again.

use std::sync::Arc;

use crate::feed::WITHHELD;
use crate::topic::CountedTerms;
use crate::{CatalogEntry, Change, Epoch, Map, NotRestored, Refusal, Terms, Topic};

impl Map {
    /// Those that are set for `topic`.
    pub fn terms(&self, topic: &Topic) -> Option<Terms> {
        let Terms { text, only_forbids } = &self.additions.terms.get(topic)?.terms;
        let is_in_doubt =
            || topic.bucket().and_then(|id| self.bucket(id)).is_some_and(|it| it.in_doubt);
        let only_forbids = *only_forbids || (topic.is_a_policy() && is_in_doubt());
        (!text.is_empty()).then(|| Terms { text: text.clone(), only_forbids })
    }

    /// The hosts that an operator has listed, in order.
    pub fn hosts(&self) -> impl Iterator<Item = &str> {
        let first = self.additions.terms.iter().map_while(|(topic, it)| match topic {
            Topic::Host(name) => Some((name, it)),
            _ => None,
        });
        first.filter(|(_, it)| !it.terms.text.is_empty()).map(|(name, _)| name.as_str())
    }

    /// The names of all admin tokens that there have been, in order.
    pub fn admin_tokens(&self) -> impl Iterator<Item = &str> {
        let later = self.additions.terms.range(Topic::AdminToken(String::new())..);
        later.map_while(|(topic, _)| match topic {
            Topic::AdminToken(name) => Some(name.as_str()),
            _ => None,
        })
    }

    /// Whether unknown hosts are refused. A cluster that was upgraded first has its own listed.
    pub fn refuses_unknown_hosts(&self) -> bool {
        !self.began_below_fourth_level() || self.terms(&Topic::HostsAreListed).is_some()
    }

    pub(crate) fn set_terms(&mut self, topic: &Topic, text: &Arc<str>) -> Result<(), Refusal> {
        if topic.bucket().is_some_and(|id| self.bucket(id).is_none()) {
            return Err(Refusal::NoSuchBucket);
        } else if topic.key().is_some_and(|id| self.access_key(id).is_none()) {
            return Err(Refusal::NoSuchAccessKey);
        } else if let (Topic::Target(name), "") = (topic, &**text)
            && let Some(bucket) = self.buckets_feeding(name).next()
        {
            return Err(Refusal::TargetInUse(bucket.name.clone()));
        }
        let old = self.additions.terms.get(topic).cloned().unwrap_or_default();
        self.check_room(text.len().saturating_sub(old.terms.text.len()) as u64)?;
        let terms = Terms { text: text.clone(), only_forbids: false };
        self.put_terms(topic, CountedTerms { count: old.count.max(self.epoch.0) + 1, terms });
        Ok(())
    }

    pub(crate) fn recall_terms(&mut self, topic: &Topic, count: u64, text: &Arc<str>) {
        let terms =
            Terms { text: text.clone(), only_forbids: topic.is_a_policy() && !text.is_empty() };
        self.put_terms(topic, CountedTerms { count, terms });
    }

    fn put_terms(&mut self, topic: &Topic, new: CountedTerms) {
        let old = self.additions.terms.insert(topic.clone(), new.clone()).unwrap_or_default();
        if topic.bears_on_rights() && old.terms != new.terms {
            self.fenced_at = self.epoch;
        }
    }

    /// For a bucket or a key that is gone.
    pub(crate) fn forget_terms(&mut self, topics: impl IntoIterator<Item = Topic>) {
        topics.into_iter().for_each(|topic| drop(self.additions.terms.remove(&topic)));
    }

    /// A bucket's terms are no news until the map has it. Those of a key are, as that may come back
    /// from a backup, and must not do so without them.
    pub(crate) fn lacks_terms(&self, topic: &Topic, count: u64) -> bool {
        let has_a_holder = match topic.key() {
            Some(id) => self.access_key(id).is_some() || !self.revocations.contains_key(id),
            None => topic.bucket().is_none_or(|id| self.bucket(id).is_some()),
        };
        has_a_holder && self.additions.terms.get(topic).is_none_or(|it| it.count < count)
    }

    pub(crate) fn catalog_of_terms(&self) -> impl Iterator<Item = CatalogEntry> {
        self.additions.terms.iter().map(|(topic, it)| it.catalog_entry(topic))
    }

    /// Has each policy allow nothing, and forgets the targets' addresses.
    pub(crate) fn withdraw_policies(&mut self) {
        for (topic, mut counted) in self.additions.terms.clone() {
            counted.terms.only_forbids = topic.is_a_policy() && !counted.terms.text.is_empty();
            counted.terms.text = counted.text_for_drives(&topic);
            self.additions.terms.insert(topic, counted);
        }
    }

    /// How much of the map, and of each disk, all terms take.
    pub fn terms_bytes(&self) -> usize {
        self.additions.terms.values().map(|it| it.terms.text.len()).sum()
    }

    /// The last fence that the terms of any of these `topics` may wait for. The map does not say when
    /// they changed, so the last of any kind stands in.
    pub(crate) fn terms_fenced_by(&self, topics: impl IntoIterator<Item = Topic>) -> Epoch {
        let is_any_set = topics.into_iter().any(|it| self.additions.terms.contains_key(&it));
        if is_any_set { self.fenced_at } else { Epoch(0) }
    }

    /// The changes that bring `saved` back, unless the map has later terms.
    pub(crate) fn changes_to_restore_terms(
        &self,
        topic: &Topic,
        saved: &CountedTerms,
    ) -> Result<Vec<Change>, NotRestored> {
        let held = self.additions.terms.get(topic).cloned().unwrap_or_default();
        let is_lacking = self.lacks_terms(topic, saved.count);
        if held.terms == saved.terms && !is_lacking {
            return Ok(Vec::new());
        } else if held.count > saved.count {
            return Err(NotRestored::Changed);
        } else if topic.bucket().is_some_and(|id| self.bucket(id).is_none_or(|it| it.in_doubt)) {
            return Err(NotRestored::NoBucket);
        } else if topic.key().is_some_and(|id| self.access_key(id).is_none()) {
            return Err(NotRestored::NoKey);
        }
        let Terms { text, only_forbids } = saved.terms.clone();
        let allows = topic.is_a_policy() && !only_forbids && !text.is_empty();
        let recall = is_lacking.then(|| Change::Recall(saved.catalog_entry(topic)));
        let is_withheld = text != saved.text_for_drives(topic);
        let set = (allows || is_withheld).then(|| Change::SetTerms { topic: topic.clone(), text });
        Ok(recall.into_iter().chain(set).collect())
    }
}

impl CountedTerms {
    fn catalog_entry(&self, topic: &Topic) -> CatalogEntry {
        CatalogEntry::Terms {
            topic: topic.clone(),
            count: self.count,
            text: self.text_for_drives(topic),
        }
    }

    fn text_for_drives(&self, topic: &Topic) -> Arc<str> {
        let is_secret = matches!(topic, Topic::Target(_)) && !self.terms.text.is_empty();
        if is_secret { WITHHELD.into() } else { self.terms.text.clone() }
    }
}

impl Change {
    /// Has requests for the host `name` served, or refused.
    pub fn list_host(name: &str, is_listed: bool) -> Self {
        let text = if is_listed { "listed" } else { "" }.into();
        Self::SetTerms { topic: Topic::Host(name.into()), text }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{AccessKey, ClusterId, Level, NodeId};

    fn founded() -> Map {
        let mut map = Map::new(ClusterId(1), (2, 3));
        let key = AccessKey { id: "app".into(), ..AccessKey::default() };
        let (name, access) = ("photos".into(), Default::default());
        let create = Change::CreateBucket { name, created_ms: 1, grouping_depth: 0, access };
        map.apply(&[Change::PutAccessKey(key), create]).unwrap();
        map
    }

    fn topics() -> Vec<Topic> {
        let others = [
            Topic::Host("a.test".into()),
            Topic::KeyPolicy("app".into()),
            Topic::KeyLimit("app".into()),
        ];
        Topic::of_bucket(founded().last_bucket).into_iter().chain(others).collect()
    }

    fn changes() -> impl Strategy<Value = Vec<Change>> {
        let change = (prop::sample::select(topics()), prop::sample::select(&["", "a", "b"][..]));
        prop::collection::vec(
            change.prop_map(|(topic, text)| Change::SetTerms { topic, text: text.into() }),
            0..8,
        )
    }

    fn after(map: &Map, changes: Vec<Change>) -> Map {
        let mut map = map.clone();
        changes.into_iter().for_each(|it| map.apply(&[it]).unwrap());
        map
    }

    fn recall(map: &mut Map, disk: &Map) {
        disk.catalog().for_each(|entry| _ = map.apply(&[Change::Recall(entry)]));
    }

    fn all_terms(map: &Map) -> Vec<Option<Terms>> {
        topics().iter().map(|it| map.terms(it)).collect()
    }

    proptest! {
        #[test]
        fn a_restored_map_forbids_what_the_last_did_and_allows_by_no_earlier_policy(
            [first, second, third] in [changes(), changes(), changes()],
            order in Just(vec![0, 1, 2]).prop_shuffle(),
            is_a_drives_copy in any::<bool>(),
        ) {
            let backup = after(&founded(), first);
            let middle = after(&backup, second);
            let last = after(&middle, third);
            let mut map = if is_a_drives_copy { backup.without_access() } else { backup.clone() };
            order.into_iter().for_each(|at| recall(&mut map, [&backup, &middle, &last][at]));
            for topic in topics() {
                let (found, wanted) = (map.terms(&topic), last.terms(&topic));
                let is_changed = backup.additions.terms.get(&topic) != last.additions.terms.get(&topic);
                let only_forbids = topic.is_a_policy() && (is_changed || is_a_drives_copy);
                prop_assert_eq!(found, wanted.map(|it| Terms { only_forbids, ..it }));
            }
            prop_assert_eq!(&Map::decode(&map.encode()).unwrap(), &map);
        }

        #[test]
        fn saved_terms_come_back_whole_and_undo_nothing_later(
            [before_the_images, before_the_file, later] in [changes(), changes(), changes()],
        ) {
            let imaged = after(&founded(), before_the_images);
            let last = after(&imaged, before_the_file);
            let restore = |mut map: Map| {
                for item in last.saved_settings().items {
                    map = after(&map, map.changes_to_restore(&item).unwrap_or_default());
                }
                map
            };
            let restored = restore(imaged.without_access().rebuilt(Epoch(0)));
            prop_assert_eq!(all_terms(&restored), all_terms(&last));
            let changed = after(&restored, later);
            prop_assert_eq!(all_terms(&restore(changed.clone())), all_terms(&changed));
        }
    }

    #[test]
    fn a_change_of_rights_fences_and_terms_end_with_their_holder() {
        let mut map = founded();
        let bucket = map.last_bucket;
        for topic in topics() {
            let set = Change::SetTerms { topic: topic.clone(), text: "a".into() };
            assert_eq!(
                map.is_fenced_by(&set),
                !matches!(topic, Topic::Host(_) | Topic::KeyLimit(_))
            );
            map = after(&map, vec![set.clone()]);
            assert!(!map.is_fenced_by(&set));
        }
        assert_eq!(map.settings_fenced_by(map.bucket(bucket).unwrap()), map.fenced_at());
        assert_eq!([map.rights_fenced_by("app"), map.all_rights_fenced_by()], [map.fenced_at(); 2]);
        let disk = map.clone();
        map.apply(&[Change::CloseBucket { bucket }, Change::RemoveAccessKey { id: "app".into() }])
            .unwrap();
        map.apply(&[Change::RemoveBucket { bucket, closing: map.epoch() }]).unwrap();
        recall(&mut map, &disk);
        assert_eq!((map.additions.terms.len(), Vec::from_iter(map.hosts())), (1, vec!["a.test"]));
    }

    #[test]
    fn an_upgraded_cluster_refuses_no_host_until_its_own_are_listed() {
        assert!(founded().refuses_unknown_hosts());
        let mut map = founded().starting_at(Level::THIRD);
        assert_eq!(
            map.apply(&[Change::list_host("a.test", true)]),
            Err(Refusal::NeedsLevel(Level::FOURTH))
        );
        map.apply(&[Change::RaiseLevel { level: Level::FOURTH, last_node: NodeId(0) }]).unwrap();
        map.apply(&[Change::Ratify { through: map.epoch() }]).unwrap();
        map.apply(&[Change::list_host("a.test", true)]).unwrap();
        assert!(!map.refuses_unknown_hosts());
        map.apply(&[Change::SetTerms { topic: Topic::HostsAreListed, text: "yes".into() }])
            .unwrap();
        assert!(map.refuses_unknown_hosts());
    }
}
