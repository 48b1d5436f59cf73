//! Giving a new cluster its first map.

use anyhow::Result;
use cairn_map::registry::{Position, Registry, Snapshot};
use cairn_map::{AccessKey, Change, ClusterId, Level, Map, Right};
use serde::{Deserialize, Serialize};

use crate::secrets;

/// What is drawn at random for a new cluster.
#[derive(Serialize, Deserialize)]
pub struct Founding {
    pub key: AccessKey,
    /// Tells a founding that is being repeated from somebody else's.
    pub lineage: u64,
}

impl Founding {
    pub fn new() -> Self {
        let (all_buckets, creates_buckets) = (Some(Right::Owner), true);
        let key = AccessKey { all_buckets, creates_buckets, ..secrets::new_access_key("first") };
        Self { key, lineage: rand::random() }
    }

    /// Founds the cluster, unless this founding already has. Safe to repeat after any failure.
    ///
    /// Nodes enrol themselves, but those that are in `enrolments` need not compete to.
    pub async fn carry_out(
        &self,
        registry: &dyn Registry,
        enrolments: &[Change],
        level: Level,
    ) -> Result<()> {
        let mut map = Map::new(ClusterId(rand::random()), rand::random()).starting_at(level);
        map.apply(&[&[Change::PutAccessKey(self.key.clone())], enrolments].concat())?;
        let position = Position::founding(self.lineage, map.epoch());
        if let Err(error) = registry.found(None, Snapshot { position, map: map.encode() }).await {
            let Some(head) = registry.read(None).await.ok().and_then(|tail| tail.end()) else {
                return Err(error.into());
            };
            anyhow::ensure!(
                head.lineage == self.lineage,
                "the registry already holds a cluster; to found another beside it, set `registry.prefix`"
            );
        }
        Ok(())
    }
}
