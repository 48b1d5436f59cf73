//! A cluster far larger than random runs draw.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use cairn_cluster::{Host, ListQuery};
use cairn_map::{Change, Map};
use cairn_sim::Run;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{DELTA_BYTES, dice, trace};
use cairn_sim::cluster::{Crash, Layout, Workload, World, ms, script, until};
use futures::future::{join, join_all};

use crate::stage::campaign;

fn layout() -> Layout {
    let mut layout = Layout { drives: 12, zones: 3, ..Layout::plain(30) };
    layout.upkeep.partitions_per_disk = 4;
    layout.upkeep.rebuild_after = ms(2000);
    layout.upkeep.compact_every = 500;
    layout
}

#[test]
fn thirty_nodes_of_twelve_disks_lose_a_node_under_load() {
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
        join(outage, workload.run(&world, || busy.get())).await.0
    });
    passed.expect("no promise is broken");
}

#[test]
fn every_listing_is_answered_though_some_partition_changes_epoch_during_each() {
    let layout = || {
        let mut layout = layout();
        // Among hundreds of disks one always answers late.
        (layout.weather.straggle_chance, layout.weather.longest_straggle) = (0.05, ms(40));
        layout
    };
    let passed = script(Run::quiet(0), layout, async |world| {
        let (client, busy) = (world.client(world.any_machine().id), Cell::new(true));
        for key in 0..200 {
            client.put(&Workload::name(key), 100).await.expect("nothing is wrong");
        }
        let churn = async |_| {
            while busy.get() {
                let (partition, entry) =
                    dice::pick(world.map().partitions()).expect("it is placed");
                let disk = entry.seats[0];
                let mark = async move |host: Arc<Host>| {
                    host.node().propose(Change::MarkBehind { disk, partition }).await.is_ok()
                };
                world.any_machine().perform(mark).await;
            }
        };
        let listings = async {
            sleep(ms(300)).await;
            for _ in 0..5 {
                let before = world.map().epoch();
                let page = client.list(ListQuery { limit: 1000, ..ListQuery::default() }).await;
                assert!(world.map().epoch() > before, "no partition changed epoch meanwhile");
                assert_eq!(page.map(|page| page.entries.len()), Ok(200));
            }
            busy.set(false);
        };
        join(listings, join_all((0..4).map(churn))).await;
        Ok(())
    });
    passed.expect("no promise is broken");
}

/// Every node is sent every delta, so this is what limits the size of a cluster that can recover.
#[test]
fn recovering_from_a_crash_of_each_node_takes_the_registry_less_than_a_byte_for_each_seat() {
    let layout = || {
        let mut layout = Layout { drives: 1, ..layout() };
        layout.upkeep.partitions_per_disk = 100;
        layout
    };
    let passed = script(Run::quiet(0), layout, async |world| {
        let before = trace::counted(DELTA_BYTES);
        for machine in world.machines() {
            machine.crash(Crash::Power);
            machine.start();
            world.until_whole().await?;
        }
        let (bytes, seats) =
            (trace::counted(DELTA_BYTES) - before, 3 * world.map().partition_count());

        assert!(bytes < seats.into(), "{bytes} bytes for {seats} seats");
        Ok(())
    });
    passed.expect("no promise is broken");
}

#[test]
fn recovering_from_a_crash_of_all_takes_the_registry_less_than_a_byte_for_each_seat() {
    recover_from_a_crash_of_all(ms(2), 48, 100);
}

#[test]
fn that_holds_too_if_nodes_start_so_slowly_that_rounds_begin_without_them() {
    recover_from_a_crash_of_all(ms(40), 8, 100);
}

/// Rounds that do not hear them take over 85% of that limit, and now and then all of it.
#[test]
fn a_round_hears_the_peers_that_open_while_it_waits_for_one_that_is_down() {
    recover_from_a_crash_of_all(ms(40), 1, 85);
}

/// Lost races would make it pause, and then wait for that controller again. Its disks then open late.
#[test]
fn a_node_that_has_waited_for_the_controller_in_vain_appends_to_the_log_as_it_is_by_then() {
    let layout = || {
        let mut layout = Layout::plain(5);
        layout.upkeep.partitions_per_disk = 8;
        layout
    };
    let scene = async |world: Rc<World>| {
        // Until the contention of the first start is forgotten.
        sleep(ms(4000)).await;
        let mut others = world.machines();
        others.retain(|it| Some(it.id) != world.registry.controller());
        let disk = world.map().disks_of(others[0].id).next().expect("it has one").clone();
        let _no_rounds = world.isolate(disk.node);
        let mark = |nth| {
            let partition = disk.partitions.iter().nth(nth).expect("it has several");
            Change::MarkBehind { disk: disk.id, partition }
        };
        let relayed = world.network.hold(|it| (it.text)().starts_with("Propose"));
        let (conflicts, [first, second, third]) = (trace::counted("conflict"), [0, 1, 2].map(mark));
        // The log is busy after the first, so the second is relayed.
        let waiting = others[1].perform(async move |host| {
            host.node().propose(first).await.is_ok() && host.node().propose(second).await.is_ok()
        });
        let overtaking = async {
            sleep(ms(20)).await;
            others[2].perform(async move |host| host.node().propose(third).await.is_ok()).await
        };
        assert_eq!(join(waiting, overtaking).await, (Some(true), Some(true)));
        assert_eq!(relayed.caught(), 1);
        assert_eq!(trace::counted("conflict"), conflicts, "it ran a race that it could not win");
        Ok(())
    };
    campaign(8).run(|run| script(run, layout, scene).map(|it| it.counters)).expect_no_violation();
}

fn recover_from_a_crash_of_all(between_starts: Duration, seeds: u64, limit_percent: u64) {
    let layout = || {
        let mut layout = Layout { drives: 2, ..layout() };
        layout.upkeep.partitions_per_disk = 100;
        layout
    };
    let scene = async move |world: Rc<World>| {
        let before = trace::counted(DELTA_BYTES);
        world.machines().iter().for_each(|machine| machine.crash(Crash::Power));
        for machine in world.machines() {
            machine.start();
            sleep(between_starts).await;
        }
        world.until_whole().await?;
        let bytes = trace::counted(DELTA_BYTES) - before;
        let seats = 3 * u64::from(world.map().partition_count());
        assert!(bytes * 100 < seats * limit_percent, "{bytes} bytes for {seats} seats");
        Ok(())
    };
    campaign(seeds)
        .run(|run| script(run, layout, scene).map(|it| it.counters))
        .expect_no_violation();
}

#[test]
fn dropping_tombstones_costs_each_disk_a_few_rounds_however_many_partitions_it_has() {
    let layout = || {
        let mut layout = Layout { drives: 1, ..layout() };
        (layout.upkeep.partitions_per_disk, layout.upkeep.seal_every) = (50, ms(20_000));
        layout
    };
    let passed = script(Run::quiet(0), layout, async |world| {
        // Disks that have opened at different times seal at different times.
        for machine in world.machines() {
            machine.crash(Crash::Process);
            machine.start();
            sleep(ms(600)).await;
        }
        world.until_whole().await?;
        let names: Vec<_> = (0..1000).map(Workload::name).collect();
        let client = world.client(world.any_machine().id);
        join_all(names.iter().map(|name| client.delete(name))).await;
        let before = world.map();
        let has_risen = |name: &String| {
            let map = world.map();
            map.partition(world.partition(&map, name)).is_some_and(|it| it.floor.0 > 0)
        };
        until("every floor has risen", || names.iter().all(has_risen)).await?;
        // Each round raises its disk's stamp.
        let stamps = |map: &Map| map.disks().map(|disk| disk.stamp).sum::<u64>();
        let rounds = stamps(&world.map()) - stamps(&before);
        assert!(rounds < 6 * before.disks().count() as u64, "{rounds} rounds");
        Ok(())
    });
    passed.expect("no promise is broken");
}

#[test]
fn a_cycle_of_seals_takes_a_few_bytes_for_each_disk_in_shared_deltas() {
    let layout = || {
        let mut layout = Layout { drives: 12, zones: 3, ..Layout::plain(12) };
        (layout.upkeep.partitions_per_disk, layout.upkeep.seal_every) = (50, ms(20_000));
        layout
    };
    let passed = script(Run::quiet(0), layout, async |world| {
        let before = world.map();
        let named = (0..10 * before.partition_count() as usize).map(Workload::name);
        let names = BTreeMap::from_iter(named.map(|it| (world.partition(&before, &it), it)));
        let client = world.client(world.any_machine().id);
        for names in Vec::from_iter(names.values()).chunks(500) {
            join_all(names.iter().map(|name| client.delete(name))).await;
        }
        let (epoch, bytes) = (world.map().epoch().0, trace::counted(DELTA_BYTES));
        let have_risen = |map: &Map| names.keys().all(|&id| map.partition(id).unwrap().floor.0 > 0);
        for seconds in 0.. {
            if have_risen(&world.map()) {
                break;
            }
            assert!(seconds < 60, "a floor has not risen in three periods");
            sleep(ms(1000)).await;
        }
        let (deltas, bytes) = (world.map().epoch().0 - epoch, trace::counted(DELTA_BYTES) - bytes);
        let disks = before.disks().count() as u64;
        println!("{deltas} deltas and {bytes} bytes, for {disks} disks and {} seals", names.len());
        assert!(deltas < 3 * disks && bytes < 100 * disks, "{deltas} deltas of {bytes} bytes");
        Ok(())
    });
    passed.expect("no promise is broken");
}
