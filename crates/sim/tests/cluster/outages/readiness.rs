//! What a node tells a load balancer.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use cairn_cluster::{Readiness, Unready};
use cairn_map::NodeId;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Message, REGISTRY};
use cairn_sim::cluster::{Crash, Layout, Workload, World, ms, script, until};

use crate::census::Census;
use crate::dates::clocks::set_clock;
use crate::stage::*;

const MAX_CLOCK_ERROR: Duration = Duration::from_secs(900);

async fn watch(world: &World, node: NodeId) -> Result<Arc<Readiness>, Violation> {
    let machine = world.machine(node);
    let watch = machine.perform(async |host| Readiness::watch(&host, MAX_CLOCK_ERROR));
    let readiness = watch.await.expect("it runs");
    until("it is ready", || readiness.verdict().is_ok()).await?;
    Ok(readiness)
}

async fn expect_to_stay_ready(readiness: &Readiness) {
    for _ in 0..400 {
        assert_eq!(readiness.verdict(), Ok(()));
        sleep(ms(10)).await;
    }
}

#[test]
fn a_node_is_not_ready_while_it_is_cut_off_or_the_disks_are_down() {
    holds(async |stage| {
        let readiness = watch(&stage, A).await?;
        let cut = stage.cut(A, [B, C]);
        until("it is not ready", || readiness.verdict() == Err(Unready::NoQuorum)).await?;
        drop(cut);
        until("it is ready again", || readiness.verdict().is_ok()).await?;

        [B, C].into_iter().for_each(|node| stage.machine(node).crash(Crash::Power));
        until("it is not ready", || readiness.verdict() == Err(Unready::NoQuorum)).await
    });
}

#[test]
fn only_the_node_whose_clock_is_wrong_is_not_ready() {
    for error_ms in [1_000_000, -1_000_000] {
        holds(async move |stage| {
            let (wrong, right) = (watch(&stage, A).await?, watch(&stage, B).await?);
            set_clock(&stage, A, error_ms);
            expect_to_stay_ready(&right).await;
            assert!(matches!(wrong.verdict(), Err(Unready::WrongClock(_))));
            set_clock(&stage, A, error_ms / 2);
            until("it is ready again", || wrong.verdict().is_ok()).await
        });
    }
}

#[test]
fn a_node_stays_ready_while_one_peer_or_the_registry_comes_and_goes() {
    holds(async |stage| {
        let readiness = watch(&stage, A).await?;
        for away in [B, C, REGISTRY] {
            let cut = stage.isolate(away);
            expect_to_stay_ready(&readiness).await;
            drop(cut);
        }
        stage.restart(C);
        expect_to_stay_ready(&readiness).await;
        Ok(())
    });
}

#[test]
fn a_node_is_not_ready_until_it_may_use_its_buckets_and_keys() {
    holds(async |stage| {
        let _unconfirmed = stage.hold(READER, [A, B, C], "SyncCatalog");
        let (cut, reader) = (stage.cut(READER, [REGISTRY]), stage.machine(READER));
        let watch = reader.perform(async |host| Readiness::watch(&host, MAX_CLOCK_ERROR));
        let readiness = watch.await.expect("it runs");
        until("it has checked", || readiness.verdict() != Err(Unready::NoQuorum)).await?;
        assert_eq!(readiness.verdict(), Err(Unready::UnconfirmedCatalog));
        drop(cut);
        until("the registry stands in", || readiness.verdict().is_ok()).await
    });
}

const NODES: u32 = 12;

fn among_twelve(scene: impl AsyncFn(Rc<World>) -> Played + Copy + Sync + 'static) {
    let layout = || {
        let mut layout = Layout::plain(NODES);
        layout.upkeep.partitions_per_disk = 8;
        layout
    };
    let scene = async move |world| scene(world).await;
    campaign(6).run(|run| script(run, layout, scene).map(|it| it.counters)).expect_no_violation();
}

#[test]
fn a_check_takes_four_calls_on_an_idle_node_and_little_more_than_one_on_a_busy_one() {
    among_twelve(async |world| {
        const CHECKS: u32 = 15;
        let (readiness, period) = (watch(&world, A).await?, world.layout.upkeep.silent_after / 4);
        // No client's key is in that bucket.
        let is_probe =
            |text: String| text.starts_with("Clock") || text.contains(r"\xff\xff\xff\xff");
        let census = || Census::of(&world, move |it| it.from == A && is_probe((it.text)()));
        let idle = census();
        sleep(period * CHECKS).await;
        assert!((2 * CHECKS..=4 * CHECKS).contains(&(idle.total() as u32)), "{:?}", idle.by_name());

        let busy = census();
        for number in 0..CHECKS as usize * 60 {
            let (client, name) = (world.client(A), Workload::name(number));
            futures::join!(client.get(name.as_str()), sleep(period / 60)).0.expect("all is well");
        }
        assert!(busy.named("Stat") < CHECKS.into(), "{:?}", busy.by_name());
        assert_eq!(readiness.verdict(), Ok(()));
        Ok(())
    });
}

#[test]
fn a_node_that_is_cut_off_from_most_others_is_not_ready_though_it_serves_some_keys() {
    among_twelve(async |world| {
        let (readiness, grace) = (watch(&world, A).await?, world.layout.upkeep.silent_after);
        let _cut = world.network.hold(|it: &Message| it.from == A && it.to.0 > 2);
        for number in 0..30 {
            let (client, name) =
                (world.client(A).hanging_up_after(grace / 30), Workload::name(number));
            futures::join!(client.get(name.as_str()), sleep(grace / 30)).0.ok();
        }
        // Requests from before the cut can stand in for one check.
        sleep(grace / 4).await;
        assert_eq!(readiness.verdict(), Err(Unready::NoQuorum));
        Ok(())
    });
}

#[test]
fn a_node_that_reaches_no_quorum_reads_no_clocks() {
    among_twelve(async |world| {
        let _no_votes =
            world.network.hold(|it: &Message| it.from == A && (it.text)().starts_with("Stat"));
        let census = Census::of(&world, |it| it.from == A);
        let machine = world.machine(A);
        let watch = machine.perform(async |host| Readiness::watch(&host, MAX_CLOCK_ERROR));
        let readiness = watch.await.expect("it runs");
        sleep(ms(5000)).await;
        assert_eq!((readiness.verdict(), census.named("Clock")), (Err(Unready::NoQuorum), 0));
        Ok(())
    });
}
