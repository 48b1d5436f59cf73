//! A cluster far larger than random runs draw.

use std::cell::Cell;

use cairn_sim::Run;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Layout, Workload, ms, script};

#[test]
fn thirty_nodes_of_twelve_disks_lose_a_node_under_load() {
    let layout = || {
        let mut layout = Layout { drives: 12, zones: 3, ..Layout::plain(30) };
        layout.upkeep.partitions_per_disk = 4;
        layout.upkeep.rebuild_after = ms(2000);
        layout.upkeep.compact_every = 500;
        layout
    };
    let passed = script(Run::quiet(0), layout, async |world| {
        let (machine, busy) = (world.any_machine(), Cell::new(true));
        let outage = async {
            sleep(ms(500)).await;
            machine.crash(Crash::Power);
            let rebuilt = world.until_whole().await;
            busy.set(false);
            rebuilt
        };
        let mut workload = Workload::draw();
        (workload.clients, workload.keys) = (20, 1000);
        futures::future::join(outage, workload.run(&world, || busy.get())).await.0
    });
    passed.expect("no promise is broken");
}
