//! What hand-overs cost while a cluster grows.

use std::rc::Rc;

use cairn_sim::cluster::machinery::trace;
use cairn_sim::cluster::{Layout, World, ms, script, until};
use futures::future::join_all;

use crate::stage::campaign;

const RECHECKS: &str = "hand-over-rechecked";

/// Puts so many `keys`, adds a node, and fails if the old disks read the map more than `most` times.
fn grow(layout: fn() -> Layout, keys: u32, most: u64) {
    let scene = async move |world: Rc<World>| {
        let names = Vec::from_iter((0..keys).map(|it| it.to_string()));
        let client = world.client(world.any_machine().id);
        for some in names.chunks(16) {
            let puts = join_all(some.iter().map(|name| client.put(name, 1))).await;
            assert!(puts.iter().all(Result::is_ok));
        }
        let machine = world.add_machine(1);
        machine.start();
        until("the new disk has its share, and the others have handed over", || {
            let map = world.map();
            let seats = machine.disk_in(&map, 0).map_or(0, |it| it.partitions.len());
            seats + 1 >= 3 * map.partition_count() as usize / map.disks().count()
                && map.moving().next().is_none()
                && map.disks().all(|it| it.leftover.is_empty())
        })
        .await?;
        let rechecks = trace::counted(RECHECKS);
        assert!((1..=most).contains(&rechecks), "{rechecks} rechecks");
        Ok(())
    };
    let run = |run| script(run, layout, scene).map(|passed| passed.counters);
    campaign(1).run(run).expect_no_violation();
}

fn with_partitions(nodes: u32, partitions_per_disk: u32) -> Layout {
    let mut layout = Layout::plain(nodes);
    layout.upkeep.partitions_per_disk = partitions_per_disk as _;
    layout.upkeep.seal_every = ms(20_000);
    layout
}

#[test]
fn a_disk_hands_over_once_for_all_its_moves() {
    grow(|| with_partitions(11, 120), 400, 11);
}
