//! What a second site is known to have. Nothing is stored for each object.
//!
//! Whoever is about to destroy a version asks the site itself. Clients are told by the floors, which is
//! late and costs nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cairn_map::{Epoch, Map, Rule};
use cairn_objects::coordinator::quorum_read::Goal;
use cairn_objects::key::{self, Parsed};
use cairn_objects::{Error, ListQuery, ObjectInfo};
use cairn_store::{Key, Version};
use futures::future::join_all;

use crate::record::Sighting;
use crate::spool::{homes, parse};
use crate::{Feed, Record};

/// Proof that one target has taken all that the feed owed it below the floors of a map.
#[derive(Clone)]
pub struct Sent(Arc<Map>);

impl Sent {
    /// The map whose floors those are.
    pub fn map(&self) -> &Map {
        &self.0
    }

    /// Whether `version` of `key` lies below them.
    pub fn covers(&self, key: &[u8], version: Version) -> bool {
        let partition = key::partition(&self.0, key).and_then(|id| self.0.partition(id));
        partition.is_some_and(|it| Epoch(version.born_in()) < it.floor)
    }
}

impl Feed {
    /// The proof for `map`, unless the spool still has a batch for `target` that may be from before it.
    pub async fn sent_by(&self, target: &str, map: Arc<Map>) -> Result<Option<Sent>, Error> {
        let query = ListQuery { prefix: format!("{target}/"), limit: 1, ..Default::default() };
        let now = self.node().map();
        for home in Vec::from_iter(homes(&now)) {
            let first = self.coordinator.registers.list(home, &query).await?.entries.pop();
            if first.is_some_and(|(name, _)| parse(&name).is_none_or(|it| it.1 <= map.epoch())) {
                return Ok(None);
            }
        }
        Ok(Some(Sent(map)))
    }

    /// Has the second sites take these versions, each with the key of its name's null version. Gives the
    /// keys of those that one may still lack.
    pub async fn send_now(&self, versions: &[(&Key, ObjectInfo)]) -> BTreeSet<Key> {
        let (map, mut unsent) = (self.node().map(), BTreeSet::new());
        let mut by_target = BTreeMap::<&str, Vec<Record>>::new();
        let owed = versions.iter().filter(|_| map.obeys(Rule::ExpiryAwaitsTheSecondSite));
        let reads = owed.map(async |(null, info)| (*null, self.records_of(&map, null, info).await));
        for (null, records) in join_all(reads).await {
            let Some(records) = records else {
                unsent.insert(null.clone());
                continue;
            };
            records.into_iter().for_each(|(to, it)| by_target.entry(to).or_default().push(it));
        }
        for (target, mut records) in by_target {
            let mut count = usize::MAX;
            while (1..count).contains(&records.len()) && self.take_turn(target) {
                count = records.len();
                self.send(target, &mut records, None).await;
            }
            let null = |it: &Record| key::stored(map.bucket(it.bucket)?, &it.name).ok();
            unsent.extend(records.iter().filter_map(null));
        }
        unsent
    }

    /// What a quorum shows of a version that one disk has, for each target. `None` if that must wait.
    async fn records_of<'a>(
        &self,
        map: &'a Map,
        null: &Key,
        judged: &ObjectInfo,
    ) -> Option<Vec<(&'a str, Record)>> {
        let (Parsed { bucket, name, .. }, version_id) = (Parsed::of(null)?, judged.version_id);
        let bucket = map.bucket(bucket)?;
        let rules = bucket.settings.replication.0.iter().filter(|it| it.covers(name));
        if rules.clone().all(|it| it.kinds.is_empty()) {
            return Some(Vec::new());
        }
        let register = key::register(null, version_id);
        let finding = self.coordinator.registers.read_quorum(&register, Goal::Stat).await.ok()?;
        let found = finding.holding;
        // It is a failed put. One from before the rules is owed to nobody, and no round may be due for it.
        let is_owed = map.replication_set_in(bucket.id) <= Epoch(judged.version.born_in());
        if is_owed && found.map(|it| it.version) < Some(judged.version) {
            return None;
        }
        let Some(stat) = found.filter(|it| it.object.is_some()) else { return Some(Vec::new()) };
        finding.certain(false).ok().filter(|_| !stat.version.is_disputed())?;
        let sighting = Sighting {
            bucket,
            name: &String::from_utf8_lossy(name),
            version_id,
            version: stat.version,
            object: ObjectInfo::of(&stat),
            seen_ms: self.node().env.runtime.wall_ms(),
        };
        Some(rules.filter_map(|it| Some((&*it.target, sighting.record(it, false)?))).collect())
    }
}
