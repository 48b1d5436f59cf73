//! Invariant: a removed bucket is revived or purged only if an operator has asked for that.
//!
//! A restored registry may also be told of a return that it has forgotten.

use std::time::Duration;

use cairn_cluster::Operation;
use cairn_map::{BucketId, Change};

use crate::Violation;
use crate::cluster::World;

/// Looks at every map that was made.
pub fn check_removals(world: &World) -> Result<(), Violation> {
    let revisions = world.registry.revisions();
    for (nth, revision) in revisions.iter().enumerate() {
        let at = revision.at;
        let was_asked = |is_it: &dyn Fn(&Operation) -> bool| {
            world.orders().iter().any(|it| it.at <= at && is_it(&it.operation))
        };
        let was_back = |id: BucketId| {
            world.registry.was_lost(Duration::ZERO, at)
                && revisions[..nth].iter().any(|it| it.map.bucket(id).is_some_and(|it| it.in_doubt))
        };
        for change in revision.changes.iter() {
            let is_right = match *change {
                Change::ReviveBucket { bucket, .. } => {
                    was_asked(&|it| matches!(it, Operation::ReviveBucket(it) if it.id == bucket))
                        || was_back(bucket)
                }
                Change::PurgeBucket { bucket } => {
                    was_asked(&|it| *it == Operation::PurgeBucket(bucket))
                }
                _ => true,
            };
            if !is_right {
                return Err(Violation(format!("at {at:?}: nobody had asked for {change:?}")));
            }
        }
    }
    Ok(())
}

/// Whether a removal may have overlooked an acknowledged object. That takes a restore, a harmed drive,
/// or a disk that an operator gave up. Crashes, cuts and failed puts are not enough.
pub fn may_have_overlooked(world: &World, by: Duration) -> bool {
    world.registry.was_lost(Duration::ZERO, by)
        || world.drives().any(|(_, drive)| drive.was_harmed_by(by))
        || (world.orders().iter())
            .any(|it| it.at <= by && matches!(it.operation, Operation::DeclareLost(_)))
}
