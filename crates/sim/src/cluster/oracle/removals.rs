//! Invariant: a removed bucket comes back only if the removal may have overlooked an object.
//!
//! That takes a restore, a harmed drive, or a disk that an operator gave up. Crashes, cuts and failed puts
//! are not enough.

use std::time::Duration;

use cairn_cluster::Operation;
use cairn_map::Change;

use crate::Violation;
use crate::cluster::World;

/// Looks at every map that was made.
pub fn check_removals(world: &World) -> Result<(), Violation> {
    for revision in world.registry.revisions() {
        for change in revision.changes.iter() {
            if let Change::ReviveBucket { name, .. } = change
                && !world.buckets_may_return.get()
                && !may_have_overlooked(world, revision.at)
            {
                let at = revision.at;
                return Err(Violation(format!(
                    "the cluster went back on the removal of {name} at {at:?}"
                )));
            }
        }
    }
    Ok(())
}

fn may_have_overlooked(world: &World, by: Duration) -> bool {
    world.registry.was_lost(Duration::ZERO, by)
        || world.drives().any(|(_, drive)| drive.was_harmed_by(by))
        || (world.orders().iter())
            .any(|it| it.at <= by && matches!(it.operation, Operation::DeclareLost(_)))
}
