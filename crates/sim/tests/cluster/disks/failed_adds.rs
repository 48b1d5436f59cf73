//! Drives that were given an id, and could then not be formatted.

use cairn_map::{Change, Epoch};
use cairn_sim::cluster::{Crash, Layout, script, until};

use crate::stage::*;

#[test]
fn the_next_drive_at_that_path_has_its_own_size_in_the_map() {
    for percent in [10, 1000] {
        holds_in_production(async move |stage| {
            let (machine, true_bytes) = (stage.machine(A), stage.disk(A).capacity_bytes);
            let (node, capacity_bytes) = (stage.disk(A).node, true_bytes * percent / 100);
            let failed = Change::AddDisk { node, path: "1".into(), capacity_bytes };
            machine.perform(async |host| host.restore_guard().reshape(failed).await.is_ok()).await;
            let entry = || stage.map().disk_at(node, "1").cloned();
            assert_eq!(entry().map(|it| it.capacity_bytes), Some(capacity_bytes));

            machine.add_drive();
            until("it has opened", || entry().is_some_and(|it| it.opened_at > Epoch(0))).await?;
            assert_eq!(entry().map(|it| it.capacity_bytes), Some(true_bytes));
            until("the other is forgotten", || stage.map().disks_of(node).count() == 2).await?;
            stage.until_whole().await
        });
    }
}

#[test]
fn the_first_placement_gives_such_a_disk_no_seat() {
    let layout = || Layout { from_birth: true, ..Layout::plain(3) };
    let summary = campaign(4).run(|run| {
        let played = script(run, layout, async |world| {
            world.machine(C).crash(Crash::Power);
            let machine = world.machine(A);
            until("A serves", || !machine.replicas().is_empty()).await?;
            let failed = Change::AddDisk { node: A, path: "1".into(), capacity_bytes: 1 << 30 };
            machine.perform(async |host| host.restore_guard().reshape(failed).await.is_ok()).await;
            world.machine(C).start();
            until("it is placed", || world.map().partition_count() > 0).await?;
            let map = world.map();
            assert!(map.disk_at(A, "1").expect("it was added").partitions.is_empty());
            machine.add_drive();
            until("it serves", || machine.replicas().len() == 2).await
        });
        played.map(|passed| passed.counters)
    });
    summary.expect_no_violation();
}
