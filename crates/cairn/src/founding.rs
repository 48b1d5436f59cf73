//! Giving a new cluster its first map.

use anyhow::Result;
use cairn_map::registry::{Error, Position, Registry, Snapshot};
use cairn_map::{AccessKey, Change, ClusterId, Level, Map, Right};
use serde::{Deserialize, Serialize};

use crate::secrets;

/// What `--never-restored` puts in the map.
pub const NEVER_RESTORED: Change = Change::SetNeverRestored { is_never_restored: true };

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
    /// The first map has `changes`. Nodes enrol themselves, but those that it has need not compete to.
    pub async fn carry_out(
        &self,
        registry: &dyn Registry,
        changes: &[Change],
        level: Level,
    ) -> Result<()> {
        let mut map = Map::new(ClusterId(rand::random()), rand::random()).starting_at(level);
        map.apply(&[&[Change::PutAccessKey(self.key.clone())], changes].concat())?;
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

/// Puts [`NEVER_RESTORED`] in a map that exists, with no node's help. It applies to any map.
pub async fn say_never_restored(registry: &dyn Registry) -> Result<(), Error> {
    loop {
        let head = registry.read(None).await?.end().ok_or(Error::Empty)?;
        match registry.append(head, Change::encode(&[NEVER_RESTORED])).await {
            Err(Error::Conflict) => {}
            appended => return appended.map(drop),
        }
    }
}
