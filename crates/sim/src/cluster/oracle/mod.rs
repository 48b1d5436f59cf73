//! What the cluster is held to. Each invariant has one checker, and a file of its own.

mod allowances;
mod autopsy;
mod flushed;
mod history;
mod versions;

use std::rc::Rc;

pub use allowances::Allowances;
pub use autopsy::Autopsy;
pub use flushed::check_acknowledgement;
pub use history::History;

use super::World;
use super::layout::ms;
use super::machinery::executor;

/// Looks at the maps and the replicas a few times a second, for the whole run.
pub async fn watch(world: Rc<World>) {
    let mut versions = versions::Versions::default();
    loop {
        executor::timeout(ms(400), world.registry.next_change()).await;
        for map in world.registry.take_maps().into_iter().filter(|map| map.partition_count() > 0) {
            world.allowances.review(&world, &map);
            versions.review(&map);
        }
        versions.check(&world);
        // Many keys take long to look at, and each changes seldom.
        executor::sleep(ms(50 + world.history.key_count() as u64 / 16)).await;
    }
}
