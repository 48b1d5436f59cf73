//! Known issues that a short scene shows. Each asserts the right behaviour, and so fails.

use std::time::Duration;

use cairn_cluster::Operation;
use cairn_map::{NodeId, Versioning};
use cairn_sim::cluster::machinery::REGISTRY;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Ailment, Crash, Layout, ms, until};

use crate::disks::full_disks::{fill, unfill};
use crate::stage::*;

const REBUILD_AFTER: Duration = ms(20_000);

fn with_rebuilds(layout: &mut Layout) {
    layout.upkeep.rebuild_after = REBUILD_AFTER;
}

#[test]
#[should_panic(expected = "all say: the rebuild waits for the node that is away")]
fn known_issue_a_rebuild_waits_for_a_target_in_maintenance() {
    holds_with(with_rebuilds, async |stage| {
        let spares = [D, NodeId(D.0 + 1)];
        for _ in spares {
            stage.add_newcomer().await?;
        }
        stage.until_whole().await?;
        let held = spares.map(|node| stage.hold_rounds(node));
        stage.machine(C).crash(Crash::Power);
        stage.give_up(C).await?;
        let is_seated = |node: &NodeId| !stage.disk(*node).partitions.is_empty();
        until("the rebuild begins", || spares.iter().any(is_seated)).await?;
        let [target, other] = if is_seated(&D) { spares } else { [spares[1], D] };
        stage.order(Operation::StartMaintenance(vec![target], REBUILD_AFTER * 1000)).await?;
        stage.machine(target).crash(Crash::Power);
        drop(held);
        sleep(REBUILD_AFTER * 3).await;
        assert!(is_seated(&other), "the rebuild waits for the node that is away");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "all say: the dead node was never given up")]
fn known_issue_short_outages_of_the_registry_put_off_a_rebuild() {
    holds_with(with_rebuilds, async |stage| {
        stage.add_newcomer().await?;
        stage.until_whole().await?;
        stage.machine(C).crash(Crash::Power);
        for _ in 0..6 {
            sleep(REBUILD_AFTER / 2).await;
            let _down = stage.isolate(REGISTRY);
            sleep(ms(3000)).await;
        }
        assert!(stage.disk(C).is_gone(), "the dead node was never given up");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "all say: it is still the controller")]
fn known_issue_a_controller_that_reaches_no_peer_keeps_its_lease() {
    holds(async |stage| {
        stage.until_whole().await?;
        let first = stage.registry.controller().expect("a whole cluster has one");
        let _severed = stage.afflict(first, Ailment::Severed);
        sleep(ms(60_000)).await;
        assert!(stage.registry.controller() != Some(first), "it is still the controller");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "all say: a delete gave Full")]
fn known_issue_full_disks_refuse_deletes_in_a_versioned_bucket() {
    let with_versions = |layout: &mut Layout| layout.has_versions = true;
    holds_with(with_versions, async |stage| {
        let client = stage.client(WRITER);
        client.set_versioning(Versioning::Enabled).await.expect("all is well");
        let keys = Vec::from_iter((0..100).map(|n| format!("{n:0100}")));
        for key in &keys {
            client.put(key, 200).await.expect("there is room");
        }
        for node in [A, B, C] {
            fill(&stage, node, 60_000).await;
        }
        for n in 0.. {
            if client.put(&format!("filler-{n}"), 3000).await.is_err() {
                break;
            }
        }
        for key in &keys {
            client.delete(key).await.unwrap_or_else(|error| panic!("a delete gave {error:?}"));
        }
        for node in [A, B, C] {
            unfill(&stage, node).await;
        }
        Ok(())
    });
}
