//! Whether a version has arrived, for `x-amz-replication-status`. It may be late, and costs no write.
//!
//! The floors and the spool prove it of all that is some minutes old. Of a younger version the site itself
//! is asked, but no client waits for that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cairn_cluster::feed::Sent;
use cairn_cluster::{ObjectInfo, key};
use cairn_map::{Bucket, BucketId, Epoch, FeedRule, Map, Target};
use parking_lot::RwLock;
use quick_cache::sync::Cache;
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::xxh3_128;

use crate::Replicator;
use crate::existing::listing_of;
use crate::links::routes;

/// Each proof takes a listing of all disks, so a large cluster's nodes make them less often.
const PAUSE_PER_NODE: Duration = Duration::from_millis(400);
const QUESTIONS_AT_ONCE: usize = 4;
const KNOWN_ARRIVALS: usize = 16 * 1024;

pub struct Knowledge {
    /// By target.
    proofs: RwLock<BTreeMap<String, (Sent, Listed)>>,
    /// The digests of the versions that a site has been found to have.
    arrivals: Cache<u128, ()>,
    questions: Arc<Semaphore>,
}

/// The buckets whose existing objects had all been spooled, each with the name of that listing.
type Listed = BTreeMap<BucketId, String>;

impl Default for Knowledge {
    fn default() -> Self {
        let questions = Semaphore::new(QUESTIONS_AT_ONCE).into();
        Self { proofs: RwLock::default(), arrivals: Cache::new(KNOWN_ARRIVALS), questions }
    }
}

impl Replicator {
    pub(crate) async fn keep_proving(&self) {
        // Each is kept until it is proved, as a newer one may never be while the spool is in use.
        let mut claims = BTreeMap::<String, (Arc<Map>, Listed)>::new();
        loop {
            let map = self.until_there_are_rules().await;
            let targets = std::collections::BTreeSet::from_iter(routes(&map).map(|it| it.1));
            claims.retain(|target, _| targets.contains(target.as_str()));
            for target in targets {
                let claim = match claims.remove(target) {
                    None => self.next_claim(&map, target).await,
                    claim => claim,
                };
                let Some((map, listed)) = claim else { continue };
                match self.0.feed.sent_by(target, map.clone()).await {
                    Ok(Some(sent)) => {
                        self.0.knowledge.proofs.write().insert(target.into(), (sent, listed));
                    }
                    _ => drop(claims.insert(target.into(), (map, listed))),
                }
            }
            tokio::time::sleep(PAUSE_PER_NODE * map.node_count().max(1) as u32).await;
            self.0.links.prune(&self.map());
        }
    }

    /// `None` if it would say no more than the last proof.
    async fn next_claim(&self, map: &Arc<Map>, target: &str) -> Option<(Arc<Map>, Listed)> {
        let last = self.0.knowledge.proofs.read().get(target).cloned();
        let mut listed = Listed::new();
        for (bucket, _) in Vec::from_iter(routes(map).filter(|it| it.1 == target)) {
            let Some(listing) = listing_of(map, bucket, target) else { continue };
            let is_known = last.as_ref().is_some_and(|it| it.1.get(&bucket.id) == Some(&listing));
            if is_known || self.is_listed(&listing).await == Ok(true) {
                listed.insert(bucket.id, listing);
            }
        }
        if last.is_some_and(|it| it.0.map().epoch() == map.epoch() && it.1 == listed) {
            return None;
        }
        // The listings' batches are of no later epoch than this.
        let now = self.0.coordinator.current_map().await.ok()?;
        listed.retain(|&id, listing| {
            now.bucket(id).and_then(|it| listing_of(&now, it, target)).as_ref() == Some(listing)
        });
        Some((now, listed))
    }

    pub(crate) fn has(
        &self,
        rule: &FeedRule,
        bucket: &Bucket,
        name: &str,
        info: &ObjectInfo,
        may_ask: bool,
    ) -> bool {
        let (map, knowledge, target) = (self.map(), &self.0.knowledge, &rule.target);
        let (set_in, Target::At(address)) = (map.replication_set_in(bucket.id), map.target(target))
        else {
            return false;
        };
        let is_proved = |(sent, listed): &(Sent, Listed)| {
            let is_passed =
                || key::stored(bucket, name).is_ok_and(|it| sent.covers(&it, info.version));
            listed.contains_key(&bucket.id)
                && sent.map().replication_set_in(bucket.id) == set_in
                && sent.map().target(target) == Target::At(address)
                && (Epoch(info.version.born_in()) < set_in || is_passed())
        };
        if knowledge.proofs.read().get(target).is_some_and(is_proved) {
            return true;
        }
        let version = (address, bucket.id, name, info.version_id, info.version);
        let digest = xxh3_128(&postcard::to_stdvec(&version).expect("it is plain data"));
        let has_arrived = knowledge.arrivals.get(&digest).is_some();
        if may_ask
            && !has_arrived
            && let Some(bucket) = map.bucket(bucket.id).cloned()
            && let Ok(turn) = knowledge.questions.clone().try_acquire_owned()
        {
            let (this, target, address) = (self.clone(), target.clone(), address.to_owned());
            let (name, id) = (name.to_owned(), info.version_id.to_string());
            tokio::spawn(async move {
                if let Ok(mirror) = this.mirror(&bucket, &target, &address).await
                    && let Ok(true) = mirror.has(&name, &id).await
                {
                    this.0.knowledge.arrivals.insert(digest, ());
                }
                drop(turn);
            });
        }
        has_arrived
    }
}
