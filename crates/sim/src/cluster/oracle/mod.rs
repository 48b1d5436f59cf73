//! What the cluster is held to. Each invariant has one checker, and a file of its own.

mod allowances;
mod autopsy;
mod flushed;
mod history;
mod marks;
mod versions;

use std::cell::RefCell;
use std::rc::Rc;

pub use allowances::Allowances;
pub use autopsy::Autopsy;
pub use flushed::check_acknowledgement;
pub use history::History;
pub use marks::watch_marks;

use super::World;
use super::layout::ms;
use super::machinery::executor;

/// Looks at each map as it is made, and at the replicas a few times a second, for the whole run.
pub async fn watch(world: Rc<World>) {
    let versions = RefCell::new(versions::Versions::default());
    let review = || {
        let maps = world.registry.take_maps();
        for (map, changes) in maps.iter().filter(|(map, _)| map.partition_count() > 0) {
            world.allowances.review(&world, map, changes);
            versions.borrow_mut().review(map);
        }
    };
    let maps = async {
        loop {
            review();
            world.registry.next_change().await;
        }
    };
    let replicas = async {
        loop {
            // Many keys take long to look at, and each changes seldom.
            executor::sleep(ms(150 + world.history.key_count() as u64 / 16)).await;
            review();
            versions.borrow_mut().check(&world);
        }
    };
    futures::join!(maps, replicas);
}
