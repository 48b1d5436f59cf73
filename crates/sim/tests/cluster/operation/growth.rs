//! What must stay the same as a cluster grows: its answers, and the cost of listing a folder.

use std::cell::Cell;
use std::rc::Rc;

use cairn_cluster::{Config, ListQuery, Upkeep};
use cairn_map::Level;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::{fail, sleep};
use cairn_sim::cluster::machinery::{REGISTRY, dice, trace};
use cairn_sim::cluster::{Layout, WINDOW_BYTES, World, ms, script, until, until_nothing};
use futures::future::{join, join_all};

use crate::stage::campaign;

const USERS: u32 = 40;
const SERVED: &str = "requests served while growing";
const SCANS: &str = "disks asked for a page";

/// Production's timeouts, so that a request fails only if it would there.
pub fn layout(nodes: u32, grouping_depth: u8) -> Layout {
    let plain = Layout::plain(nodes);
    let Config { quorum_timeout, behind_after, min_hedge, breaker_cooldown, .. } =
        Config::default();
    Layout {
        drives: 2,
        grouping_depth,
        config: Config {
            quorum_timeout,
            behind_after,
            min_hedge,
            breaker_cooldown,
            ..plain.config
        },
        upkeep: Upkeep { partitions_per_disk: 8, ..plain.upkeep },
        ..plain
    }
}

fn folder(prefix: String) -> ListQuery {
    ListQuery { prefix, after: None, delimiter: None, possibly_stale: false, limit: 100 }
}

async fn demand_service(world: &Rc<World>, goes_on: &Cell<bool>) {
    let founders = &world.machines()[..world.layout.nodes as usize];
    while goes_on.get() {
        let client = world.client(dice::pick(founders).expect("there are three").id);
        let user = dice::within(0..USERS);
        let name = format!("{user}/{}", dice::within(0..3));
        let served = match dice::within(0..10) {
            0 => client.delete(&name).await,
            1 => client.list(folder(format!("{user}/"))).await.map(drop),
            2 => client.put(&name, 2 * WINDOW_BYTES).await.map(drop),
            3..6 => client.put(&name, 100).await.map(drop),
            _ => client.get(&name).await.map(drop),
        };
        match served {
            Ok(()) => trace::count(SERVED),
            Err(error) => fail(format!("a request for {name} failed: {error}")),
        }
        sleep(dice::up_to(ms(10))).await;
    }
}

/// Doubles the nodes, and waits until the partitions have doubled and every disk has some.
async fn double(world: &Rc<World>) -> Result<(), Violation> {
    let (nodes, partitions) = (world.machines().len(), world.map().partition_count());
    for _ in 0..nodes {
        let machine = world.add_machine(world.layout.drives);
        machine.start();
        until("it has joined", || machine.host().is_some()).await?;
    }
    until("the new disks have their seats", || {
        let map = world.map();
        let seated = map.disks().filter(|disk| !disk.partitions.is_empty()).count();
        seated == 2 * nodes * world.layout.drives && map.moving().next().is_none()
    })
    .await?;
    assert_eq!(world.map().partition_count(), 2 * partitions);
    world.until_whole().await
}

#[test]
fn no_request_fails_while_three_nodes_become_twelve_and_the_partitions_double_twice() {
    let scene = async |world: Rc<World>| {
        let growing = Cell::new(true);
        let growth = async {
            sleep(ms(300)).await;
            let before = trace::counted(SERVED);
            for _ in 0..2 {
                double(&world).await?;
            }
            assert!(trace::counted(SERVED) > before + 100 && trace::counted("round-copy") > 0);
            growing.set(false);
            Ok(())
        };
        let growth = async { growth.await.unwrap_or_else(|Violation(why)| fail(why)) };
        join(growth, join_all((0..6).map(|_| demand_service(&world, &growing)))).await;
        Ok(())
    };
    let summary = campaign(6).run(|run| {
        script(run, move || layout(3, run.seed as u8 % 2), scene).map(|passed| passed.counters)
    });
    println!("{} {SERVED}", summary.expect_no_violation().get(SERVED));
}

#[test]
fn a_folder_that_was_grouped_before_lanes_stays_on_three_disks_of_twenty() {
    let scene = async |world: Rc<World>| {
        // A node's calls to its own disks do not cross the network.
        let outsider = world.add_machine(0);
        outsider.start();
        until("it has joined", || outsider.host().is_some()).await?;
        let client = world.client(outsider.id);
        for name in ["ann/2024/a", "ann/2025/b", "ann/c", "anna/d", "bob/e"] {
            client.put(name, 100).await.expect("nothing is wrong");
        }
        for machine in &world.machines()[..10] {
            machine.stop().await;
            machine.install(Level::LATEST);
            machine.start();
            world.until_whole().await?;
        }
        let has_risen = async || matches!(world.raise_level(outsider.id).await, Some(Ok(_)));
        until_nothing(async || (!has_risen().await).then(|| "the level stays".into())).await?;
        world.until_whole().await?;
        sleep(ms(100)).await;
        let from = outsider.id;
        assert!(cairn_cluster::Frame::is_request_name("Scan"));
        let _watch = world.network.hold(move |message| {
            if message.from == from && message.to != REGISTRY && (message.text)().contains("Scan") {
                (message.text)().matches("(Scan {").for_each(|_| trace::count(SCANS));
            }
            false
        });
        for (prefix, keys, disks) in [("ann/", 3, 3), ("ann/2024/", 1, 3), ("ann", 4, 20)] {
            let before = trace::counted(SCANS);
            let listing = client.list(folder(prefix.into())).await.expect("nothing is wrong");
            assert_eq!((listing.entries.len(), trace::counted(SCANS) - before), (keys, disks));
        }
        Ok(())
    };
    let old = || Layout { first_level: Level::THIRD, ..layout(10, 1) };
    let summary = campaign(2).run(|run| script(run, old, scene).map(|passed| passed.counters));
    summary.expect_no_violation();
}
