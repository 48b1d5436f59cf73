//! One node may be faulty in any way, and the clients of the others are served all the same.
//!
//! Virtual time makes this exact: a slow request is the protocol's doing, never the machine's.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use cairn_cluster::{Config, Upkeep};
use cairn_map::NodeId;
use cairn_sim::cluster::machinery::dice;
use cairn_sim::cluster::machinery::executor::{fail, now, sleep};
use cairn_sim::cluster::{Layout, Storm, WINDOW_BYTES, Workload, World, ms, script};
use futures::future::{join, join_all};

use crate::stage::campaign;

/// No single request may take longer.
const LIMIT: Duration = ms(1000);

/// Production's timeouts, as they are what is being tested.
fn layout() -> Layout {
    let plain = Layout::plain(dice::within(3..=5));
    let Config { quorum_timeout, behind_after, min_hedge, breaker_cooldown, .. } =
        Config::default();
    Layout {
        config: Config {
            quorum_timeout,
            behind_after,
            min_hedge,
            breaker_cooldown,
            ..plain.config
        },
        upkeep: Upkeep {
            first_nodes: plain.upkeep.first_nodes,
            partitions_per_disk: 2,
            rebuild_after: ms(6000),
            seal_every: ms(5000),
            ..Upkeep::default()
        },
        ..plain
    }
}

async fn demand_service(world: &Rc<World>, node: NodeId, goes_on: &Cell<bool>) {
    let client = world.client(node);
    while goes_on.get() {
        let (name, began) = (Workload::name(dice::within(0..4)), now());
        let (what, served) = match dice::within(0..8) {
            0 => ("delete", client.delete(&name).await),
            1 => ("streamed put", client.put(&name, 3 * WINDOW_BYTES).await.map(drop)),
            2 | 3 => ("put", client.put(&name, 100).await.map(drop)),
            _ => ("get", client.get(&name).await.map(drop)),
        };
        let took = now() - began;
        if served.is_err() || took > LIMIT {
            fail(format!("a {what} of {name} at {node} took {took:?}, and gave {served:?}"));
        }
        sleep(dice::up_to(ms(500))).await;
    }
}

#[test]
fn no_request_through_the_other_nodes_fails_or_takes_a_second() {
    let scene = async |world: Rc<World>| {
        let (scapegoat, raging) = (world.any_machine().id, Cell::new(true));
        let storm = async {
            Storm::rage_over(scapegoat, world.clone(), ms(15_000)).await;
            raging.set(false);
        };
        let others = world.machines().into_iter().map(|it| it.id).filter(|&id| id != scapegoat);
        join(storm, join_all(others.map(|node| demand_service(&world, node, &raging)))).await;
        Ok(())
    };
    let summary = campaign(300).run(|run| script(run, layout, scene).map(|it| it.counters));
    summary.expect_no_violation();
}
