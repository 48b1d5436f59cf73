//! What a second site is known to have. Nothing is stored for each object.
//!
//! Whoever is about to destroy a version asks the site itself. Clients are told by the floors, which is
//! late and costs nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cairn_map::{Epoch, Map, Rule};
use cairn_objects::key::{self, Parsed};
use cairn_objects::{Error, ListQuery, ObjectInfo};
use cairn_store::{Key, Version};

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
            let first = self.coordinator.list(home, &query).await?.entries.pop();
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
        for &(null, info) in versions.iter().filter(|_| map.obeys(Rule::ExpiryAwaitsTheSecondSite))
        {
            let Some(key) = Parsed::of(null) else { continue };
            let Some(bucket) = map.bucket(key.bucket) else { continue };
            for rule in bucket.settings.replication.0.iter().filter(|it| it.covers(key.name)) {
                let sighting = Sighting {
                    bucket,
                    name: &String::from_utf8_lossy(key.name),
                    version_id: info.version_id,
                    version: info.version,
                    object: Some(info),
                    seen_ms: self.node().env.runtime.wall_ms(),
                };
                by_target.entry(&rule.target).or_default().extend(sighting.record(rule, false));
            }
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
}
