//! `cairn admin revive-bucket` and `purge-bucket`, and the count in `status` of what they are for.

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use cairn_cluster::{KeptBucket, Operation, OperationError};
use cairn_map::{BucketId, Level, Map, Refusal};
use serde::{Deserialize, Serialize};

use super::api::{DiskState, NodeStatus};
use super::status;
use crate::daemon::Daemon;

/// A removed bucket of which the disks keep objects.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RemovedBucket {
    /// What the commands take.
    pub id: String,
    /// The name that it had, unless no disk with its objects knows that.
    pub name: Option<String>,
    /// Versions and delete markers count too.
    pub objects: u64,
    /// Of one copy.
    pub bytes: u64,
}

impl RemovedBucket {
    /// What `status` says of it.
    pub(super) fn warning(&self) -> String {
        let Self { id, objects, bytes, .. } = self;
        let name = self.name.as_deref().unwrap_or("of unknown name");
        format!(
            "the disks keep {objects} objects ({}) of the removed bucket {name}, and serve none. They \
             were deleted or their puts failed, unless a restore or a loss hid them from the removal; \
             run `cairn admin purge-bucket {id}`, or `revive-bucket {id}` to look at them",
            ByteSize(*bytes)
        )
    }
}

/// Those of which the disks of `nodes` keep objects.
pub(super) fn count(nodes: &[NodeStatus]) -> Vec<RemovedBucket> {
    let describe = |kept: KeptBucket| RemovedBucket {
        id: format!("{:x}", kept.id.0),
        objects: kept.usage().objects,
        bytes: kept.usage().bytes,
        name: kept.creation.map(|(name, _)| name),
    };
    kept_by(nodes).into_iter().map(describe).collect()
}

fn kept_by(nodes: &[NodeStatus]) -> Vec<KeptBucket> {
    KeptBucket::merge(nodes.iter().flat_map(|it| &it.disks).flat_map(|it| it.kept.clone()))
}

pub(super) async fn revive(daemon: &Daemon, map: &Map, id: &str) -> Result<String> {
    let (host, bucket) = (daemon.host()?, parse(id)?);
    if map.bucket(bucket).is_none_or(|it| !it.in_doubt) {
        require_removed(map, bucket)?;
        let kept = kept_by(&status::gather(daemon).await?.nodes);
        let kept = kept.into_iter().find(|it| it.id == bucket);
        let kept = kept.context("no disk in reach keeps an object of that bucket")?;
        match host.operate(Operation::ReviveBucket(kept)).await {
            Err(OperationError::HandingOver(disk)) => {
                bail!("{disk} could not copy the objects, so nothing was done; try again later")
            }
            done => done?,
        }
    }
    let name = host.node().map().bucket(bucket).context("it has been removed again")?.name.clone();
    Ok(format!(
        "It is back as {name}, and private. Read it with the header `x-cairn-read: possibly-stale`, \
         as it may have objects that were deleted. Then empty it, and remove it again."
    ))
}

pub(super) async fn purge(daemon: &Daemon, map: &Map, id: &str) -> Result<String> {
    let bucket = parse(id)?;
    require_removed(map, bucket)?;
    if let Err(Refusal::NeedsLevel(level)) = map.require_level(Level::FOURTH) {
        bail!("that takes {level}; finish the upgrade with `cairn admin raise-level`");
    }
    for node in status::gather(daemon).await?.nodes {
        ensure!(
            node.disks.iter().all(|it| it.state != DiskState::Silent),
            "a disk of {} is silent, and may have objects that were not counted; bring it back, or \
             `give-up` on it",
            node.name
        );
    }
    daemon.host()?.operate(Operation::PurgeBucket(bucket)).await?;
    Ok("The disks now erase what they keep of that bucket.".into())
}

fn parse(id: &str) -> Result<BucketId> {
    let id = u64::from_str_radix(id, 16).map(BucketId);
    id.ok().context("give the bucket's id, as `cairn admin status` shows it, and not its name")
}

fn require_removed(map: &Map, bucket: BucketId) -> Result<()> {
    ensure!(map.removed_buckets().contains(&bucket), "no removed bucket has that id");
    Ok(())
}
