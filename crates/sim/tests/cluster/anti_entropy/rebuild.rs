//! A disk fails at 85% full, and is rebuilt while its keys are written and nodes crash.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use cairn_disk::Faults;
use cairn_map::{Disk, PartitionId};
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Timing, dice, trace};
use cairn_sim::cluster::{Crash, Layout, World, ms, script, until, until_nothing};
use cairn_sim::{Counters, Violation};
use cairn_store::Geometry;
use futures::future::{join, join_all};

use crate::stage::campaign;

const SEEDS: u64 = 4;
const OBJECT_BYTES: u64 = 3000;
const CLIENTS: usize = 8;
const CRASHES: u64 = 6;

const RACING_WRITES: &str = "writes to a partition that was being rebuilt";
const OUTLASTED: &str = "rebuilds that were under way at every crash";
const SPLIT: &str = "disks that had small extents after the rebuild";
const SERVED: &str = "requests served while the disk was gone";

fn layout(nodes: u32, drives: usize) -> Layout {
    let mut layout = Layout::plain(nodes);
    (layout.drives, layout.geometry, layout.timing) = (drives, Geometry::tiny(96), Timing::Hdd);
    layout.scheduling.shuffled = true;
    layout.config.quorum_timeout = ms(5000);
    layout.config.behind_after = ms(200);
    layout.upkeep.partitions_per_disk = 16;
    layout.upkeep.seal_every = ms(5000);
    layout
}

/// Fills all partitions alike until `disk` is 85% full, and gives the names of what it holds.
async fn fill(world: &Rc<World>, disk: &Disk) -> Result<Vec<String>, Violation> {
    let map = world.map();
    let store = world.replica(disk).expect("the cluster is whole").store.clone();
    let mut candidates = (0..).map(|number| format!("photo {number}"));
    let mut held = Vec::new();
    while store.stats().used_bytes * 100 < store.stats().capacity_bytes * 85 {
        let mut layer = BTreeMap::<PartitionId, String>::new();
        while layer.len() < map.partition_count() as usize {
            let name = candidates.next().expect("numbers do not run out");
            layer.insert(world.partition(&map, &name), name);
        }
        let put = |name| async move {
            let put = async || world.client(world.any_machine().id).put(name, OBJECT_BYTES).await;
            until_nothing(async || put().await.err().map(|error| error.to_string())).await
        };
        join_all(layer.values().map(String::as_str).map(put))
            .await
            .into_iter()
            .try_for_each(|it| it)?;
        layer.retain(|&partition, _| disk.partitions.contains(partition));
        held.extend(layer.into_values());
    }
    world.until_whole().await?;
    Ok(held)
}

/// Overwrites, deletes and reads `names` until `work` is done, most of all those being copied.
/// A name that is not `deletable` is overwritten in place of being deleted.
async fn under_load<T>(
    world: &Rc<World>,
    names: &[String],
    deletable: &[String],
    work: impl Future<Output = T>,
) -> T {
    let done = Cell::new(false);
    let is_moving = |name: &String| world.holders(name).len() > 3;
    let client = async |_| {
        while !done.get() {
            let mut draws = (0..4).filter_map(|_| dice::pick(names));
            let name =
                draws.find(|name| is_moving(name)).or(dice::pick(names)).expect("it is full");
            let (client, moving) = (world.client(world.any_machine().id), is_moving(name));
            let (served, wrote) = match dice::within(0..8) {
                3 if deletable.contains(name) => (client.delete(name).await.is_ok(), true),
                0..=3 => (client.put(name, OBJECT_BYTES).await.is_ok(), true),
                _ => (client.get(name).await.is_ok(), false),
            };
            if served {
                trace::count(SERVED);
            }
            if served && wrote && moving {
                trace::count(RACING_WRITES);
            }
            sleep(dice::up_to(ms(50))).await;
        }
    };
    let work = async {
        let outcome = work.await;
        done.set(true);
        outcome
    };
    join(work, join_all((0..CLIENTS).map(client))).await.0
}

/// Any disk, once it is 85% full and has failed; and the names of what it held.
async fn fill_and_fail(world: &Rc<World>) -> Result<(Disk, Vec<String>), Violation> {
    let disk = dice::pick(world.map().disks()).expect("there are disks").clone();
    let names = fill(world, &disk).await?;
    world.drive(&disk).disk().set_faults(Faults { failed: true, ..Faults::default() });
    Ok((disk, names))
}

/// The finale expects every drive to work.
fn repair(world: &World, disk: &Disk) {
    world.drive(disk).disk().set_faults(Faults::default());
}

#[test]
fn a_full_disk_is_rebuilt_under_overwrites_deletes_and_crashes() {
    // How long a rebuild lasts is chance, so there are seeds to spare.
    let counters = rebuild_a_full_disk(3 * SEEDS, || layout(8, 2));
    assert!(counters.get(OUTLASTED) >= SEEDS && counters.get(Counters::CRASHES) >= SEEDS * CRASHES);
}

#[test]
fn a_full_disk_with_small_extents_is_rebuilt_under_overwrites_deletes_and_crashes() {
    let counters = rebuild_a_full_disk(SEEDS, || {
        let mut layout = layout(8, 2);
        layout.keep_bodies_apart();
        layout.store.rotational = true;
        layout
    });
    assert!(counters.get(OUTLASTED) > 0 && counters.get(SPLIT) > 0);
}

#[test]
fn a_full_disk_with_its_log_on_flash_is_rebuilt_under_overwrites_deletes_and_crashes() {
    let counters = rebuild_a_full_disk(SEEDS, || {
        let mut layout = layout(8, 2);
        layout.keep_bodies_apart();
        layout.keep_logs_on_flash(6);
        layout.store.rotational = true;
        layout
    });
    assert!(counters.get(OUTLASTED) > 0 && counters.get("flash-taken-over") >= SEEDS * 16);
}

fn rebuild_a_full_disk(seeds: u64, layout: fn() -> Layout) -> Counters {
    let scene = async |world: Rc<World>| {
        let (failed, names) = fill_and_fail(&world).await?;
        let rebuilding = || world.map().moving().next().is_some();
        let rebuild = async {
            until("the rebuild starts", rebuilding).await?;
            for _ in 0..CRASHES {
                sleep(dice::within(ms(0)..ms(300))).await;
                if !rebuilding() {
                    return world.until_whole().await;
                }
                let machine = world.any_machine();
                machine.crash(dice::one_of([Crash::Process, Crash::Power]));
                sleep(dice::up_to(ms(1000))).await;
                machine.start();
            }
            trace::count(OUTLASTED);
            world.until_whole().await
        };
        under_load(&world, &names, &names, rebuild).await?;
        assert!(world.map().disk(failed.id).is_none_or(|disk| disk.partitions.is_empty()));
        assert!(trace::counted(RACING_WRITES) > 0);
        let replicas = world.machines().into_iter().flat_map(|machine| machine.replicas());
        replicas.filter(|it| it.store.stats().split_extents > 0).for_each(|_| trace::count(SPLIT));
        repair(&world, &failed);
        Ok(())
    };
    campaign(seeds)
        .run(|run| script(run, layout, scene).map(|passed| passed.counters))
        .expect_no_violation()
}

#[test]
fn with_no_room_to_rebuild_the_cluster_keeps_serving_and_says_so() {
    let scene = async |world: Rc<World>| {
        let (failed, names) = fill_and_fail(&world).await?;
        let silent_about_room = async || {
            let troubles = world.any_machine().perform(async |host| host.troubles().await).await?;
            let said = troubles.iter().any(|trouble| trouble.contains("room"));
            (!said).then(|| format!("nothing is said of room: {troubles:?}"))
        };
        let keeps_serving = async || {
            for name in names.iter().step_by(10) {
                let client = world.client(world.any_machine().id);
                let value = client.put(name, OBJECT_BYTES).await.expect("two replicas are left");
                assert_eq!(client.get(name).await, Ok(Some(value)));
            }
        };
        // Three disks would each be 113% full, and still over 100% without a tenth of the names.
        let few = &names[..names.len() / 10];
        under_load(&world, &names, few, until_nothing(silent_about_room)).await?;

        // Long enough for a rebuild that ignored the lack of room to have filled the others.
        under_load(&world, &names, few, sleep(ms(20_000))).await;
        assert!(world.trouble().is_some());
        assert_eq!(silent_about_room().await, None);
        keeps_serving().await;

        // Deletes of any name make room, maybe enough, and the rebuild takes it as it comes.
        under_load(&world, &names, &names, sleep(ms(20_000))).await;
        keeps_serving().await;

        world.add_machine(2).start();
        under_load(&world, &names, &names, world.until_whole()).await?;
        repair(&world, &failed);
        Ok(())
    };
    // Seeds 7 and 23 once had clients refused.
    campaign(6 * SEEDS)
        .run(|run| script(run, || layout(4, 1), scene).map(|passed| passed.counters))
        .expect_no_violation();
}
