//! A second site: any S3 store that is kept like some of this cluster's buckets, one way.
//!
//! The change feed says which names to look at, and keeps that until it is done. `courier` has
//! [`cairn_transfer::Mirror`] bring each level, from what `source` reads afresh. `existing` gives the feed
//! what a bucket had before its `rules`, and `status` tells clients what has arrived.
//!
//! **Invariant:** a bucket's objects go only where the operator's [`Site`] says. An owner chooses which of
//! them go, and never an address or a bucket there.

mod courier;
mod existing;
mod links;
mod rules;
mod site;
mod source;
mod status;

use std::sync::Arc;

use cairn_cluster::feed::Feed;
use cairn_cluster::{Coordinator, ObjectInfo};
use cairn_map::{Bucket, FeedRules, Map};
use cairn_s3::SecondSites;
use cairn_s3::encryption::Keys;
use s3s::dto::ReplicationConfiguration;
use s3s::{S3Result, s3_error};

pub use self::rules::SITE_ARN;
pub use self::site::Site;

/// One node's part in keeping the second sites.
#[derive(Clone)]
pub struct Replicator(Arc<Parts>);

struct Parts {
    coordinator: Arc<Coordinator>,
    feed: Arc<Feed>,
    keys: Arc<Keys>,
    links: links::Links,
    errands: courier::Errands,
    knowledge: status::Knowledge,
}

impl Replicator {
    /// It only takes what the feed gives it, until it is [run](Self::run).
    pub fn new(coordinator: Arc<Coordinator>, feed: Arc<Feed>, keys: Arc<Keys>) -> Self {
        let (links, errands, knowledge) = Default::default();
        Self(Arc::new(Parts { coordinator, feed, keys, links, errands, knowledge }))
    }

    /// Never ends. It costs nothing while no bucket has rules.
    pub async fn run(self) {
        futures::join!(self.keep_listing(), self.keep_proving());
    }

    fn map(&self) -> Arc<Map> {
        self.0.coordinator.registers.node().map()
    }

    async fn until_there_are_rules(&self) -> Arc<Map> {
        let has_rules = |map: &Map| links::routes(map).next().is_some();
        self.0.coordinator.registers.node().map_where(has_rules).await;
        self.map()
    }
}

#[async_trait::async_trait]
impl SecondSites for Replicator {
    async fn accept(
        &self,
        bucket: &Bucket,
        asked: ReplicationConfiguration,
    ) -> S3Result<FeedRules> {
        let (rules, map) = (rules::parse(asked)?, self.map());
        let mut tried = Vec::from_iter(rules::targets(&bucket.settings.replication));
        for rule in &*rules.0 {
            // Which other buckets a target takes is not an owner's business.
            let site =
                Site::named(&map, &rule.target).filter(|it| it.buckets.contains_key(&bucket.name));
            let site = site.ok_or_else(rules::unknown_destination)?;
            if rules::is_enabled(rule) && !tried.contains(&rule.target.as_str()) {
                tried.push(&rule.target);
                let refused = |why| s3_error!(InvalidRequest, "the target {}: {why}", rule.target);
                self.connect(&site, bucket).await.map_err(refused)?;
            }
        }
        Ok(rules)
    }

    fn show(&self, rules: &FeedRules) -> S3Result<ReplicationConfiguration> {
        rules::show(rules)
    }

    fn includes(&self, target: &str) -> bool {
        Site::named(&self.map(), target).is_some()
    }

    fn have(&self, bucket: &Bucket, name: &str, info: &ObjectInfo, may_ask: bool) -> Option<bool> {
        let owed = rules::covering(bucket, name);
        owed.map(|rule| self.has(rule, bucket, name, info, may_ask)).reduce(|all, it| all && it)
    }
}
