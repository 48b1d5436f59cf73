//! Lanternfold's cluster, 150 nodes of 12 disks in ten racks, and the losses that it must survive.

use std::cell::Cell;
use std::rc::Rc;

use cairn_disk::Faults;
use futures::future::join;
use futures::{StreamExt, TryStreamExt};

use super::machinery::executor::{now, sleep};
use super::machinery::{dice, trace};
use super::{Crash, Layout, Machine, Workload, World, ms, script, until, until_nothing};
use crate::{Counters, Run, Violation};

const KEYS: usize = 3000;
const CLIENTS: usize = 50;

#[derive(Clone, Copy)]
enum Loss {
    Disk,
    Node,
    Zone,
    Power,
}

/// One seed of `cairn-sim large`. Any four seeds in a row go through all four losses.
pub fn simulate_large(run: Run) -> Result<Counters, Violation> {
    let loss = [Loss::Disk, Loss::Node, Loss::Zone, Loss::Power][run.seed as usize % 4];
    let passed = script(run, layout, async move |world| {
        fill(&world).await?;
        let mut workload = Workload::draw();
        (workload.clients, workload.keys) = (CLIENTS, KEYS);
        let busy = Cell::new(true);
        let outage = async {
            sleep(ms(500)).await;
            let survived = survive(&world, loss).await;
            busy.set(false);
            survived
        };
        join(outage, workload.run(&world, || busy.get())).await.0
    });
    passed.map(|passed| passed.counters)
}

fn layout() -> Layout {
    let mut layout = Layout { drives: 12, zones: 10, ..Layout::plain(150) };
    layout.upkeep.partitions_per_disk = 4;
    layout.upkeep.rebuild_after = ms(2000);
    layout.upkeep.compact_every = 500;
    layout
}

async fn fill(world: &Rc<World>) -> Result<(), Violation> {
    let put = async |key| {
        let put =
            async || world.client(world.any_machine().id).put(&Workload::name(key), 100).await;
        until_nothing(async || put().await.err().map(|error| error.to_string())).await
    };
    futures::stream::iter(0..KEYS).map(Ok).try_for_each_concurrent(CLIENTS, put).await
}

/// Returns when the cluster is whole again, without what it lost.
async fn survive(world: &Rc<World>, loss: Loss) -> Result<(), Violation> {
    let map = world.map();
    let disk = map.seated(world.holders(&Workload::name(dice::within(0..KEYS)))[0]);
    let zone = |machine: &Machine| machine.id.0 % world.layout.zones;
    let home = world.machine(disk.node);
    let struck = world.machines().into_iter().filter(|machine| match loss {
        Loss::Disk => false,
        Loss::Node => machine.id == home.id,
        Loss::Zone => zone(machine) == zone(&home),
        Loss::Power => true,
    });
    let began = now();
    struck.for_each(|machine| machine.crash(Crash::Power));
    match loss {
        Loss::Disk => {
            world.drive(disk).disk().set_faults(Faults { failed: true, ..Faults::default() });
            let replaced = || world.map().disk(disk.id).is_none_or(|it| it.partitions.is_empty());
            until("others have the failed disk's seats", replaced).await?;
        }
        Loss::Power => {
            sleep(ms(1000)).await;
            world.machines().iter().for_each(|machine| machine.start());
        }
        Loss::Node | Loss::Zone => {}
    }
    world.until_whole().await?;
    tracing::info!("whole again after {:.1?}", now() - began);
    trace::count(match loss {
        Loss::Disk => "whole again without a disk",
        Loss::Node => "whole again without a node",
        Loss::Zone => "whole again without a zone",
        Loss::Power => "whole again after every node lost power",
    });
    // The finale expects every drive to work.
    world.drive(disk).disk().set_faults(Faults::default());
    Ok(())
}
