//! What slow and absent nodes cost the registry, and the other nodes.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use cairn_cluster::ListQuery;
use cairn_map::{NodeId, Presence};
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Message, REGISTRY, trace};
use cairn_sim::cluster::{Crash, Layout, Workload, World, ms, script, until};
use futures::future::{Either, join, join_all, select};

use crate::census::Census;
use crate::stage::*;

const WINDOW: Duration = ms(6000);
const REQUESTS: u64 = 200;

fn holds_in(
    layout: impl Fn() -> Layout + Copy + Sync + 'static,
    scene: impl AsyncFn(Rc<World>) -> Played + Copy + Sync + 'static,
) {
    let scene = async move |world| scene(world).await;
    campaign(4).run(|run| script(run, layout, scene).map(|it| it.counters)).expect_no_violation();
}

/// The calls to the registry in one [`WINDOW`], in which so many of each kind of request go through A.
async fn calls_beside(world: &Rc<World>, requests: u64) -> BTreeMap<String, u64> {
    let (census, client) = (Census::of(world, |it| it.to == REGISTRY), world.client(A));
    let request = async |number: u64| {
        sleep(WINDOW / 2 * number as u32 / REQUESTS as u32).await;
        let name = Workload::name(number as usize % 20);
        client.put(&name, 10).await.expect("two members are well");
        client.get(name.as_str()).await.expect("two members are well");
        client.list(ListQuery { limit: 5, ..ListQuery::default() }).await.expect("so are they");
    };
    join(sleep(WINDOW), join_all((0..requests).map(request))).await;
    census.by_name()
}

/// How many more calls the registry gets with requests than without, beside a slow and a dead C.
async fn calls_for_requests(world: &Rc<World>) -> [u64; 2] {
    let excess = async || {
        let (idle, busy) = (calls_beside(world, 0).await, calls_beside(world, REQUESTS).await);
        // Each node's timers may fire once more in one window than in another.
        let usual = |name| idle.get(name).unwrap_or(&0) + u64::from(world.layout.nodes);
        busy.iter().map(|(name, count)| count.saturating_sub(usual(name))).sum()
    };
    let delays = async {
        loop {
            // Reads do without it. If it were later still, puts would have it marked.
            let late = world.network.hold(|it: &Message| it.to == C);
            sleep(ms(9)).await;
            late.release();
        }
    };
    let hedges = trace::counted("hedges");
    let while_slow = match select(Box::pin(excess()), Box::pin(delays)).await {
        Either::Left((count, _)) => count,
        Either::Right(_) => unreachable!("the delays go on"),
    };
    assert!(trace::counted("hedges") > hedges, "no read found it slow");

    world.machine(C).crash(Crash::Power);
    world.client(A).put("first", 10).await.expect("it is marked");
    let is_missed = || world.map().disks_of(C).all(|it| it.presence == Presence::Silent);
    until("it is missed", is_missed).await.expect("it is dead");
    sleep(WINDOW).await;
    let while_dead = excess().await;
    world.machine(C).start();
    [while_slow, while_dead]
}

fn three_nodes(memory_snapshots: bool) -> Layout {
    let mut layout = Layout::plain(3);
    layout.config.answer_memory_snapshots(memory_snapshots);
    layout
}

#[test]
fn with_no_memory_snapshots_a_slow_or_dead_member_costs_requests_no_call_to_the_registry() {
    holds_in(
        || three_nodes(false),
        async |world| {
            assert_eq!(calls_for_requests(&world).await, [0, 0]);
            Ok(())
        },
    );
}

/// This also shows that the count sees such calls.
#[test]
fn with_memory_snapshots_the_registry_confirms_what_two_members_say() {
    holds_in(
        || three_nodes(true),
        async |world| {
            let counts = calls_for_requests(&world).await;
            assert!(counts.iter().all(|&it| it > REQUESTS / 4), "{counts:?}");
            Ok(())
        },
    );
}

fn nodes_of_twelve_disks() -> Layout {
    let mut layout = Layout { drives: 12, zones: 3, ..Layout::plain(3) };
    layout.upkeep.partitions_per_disk = 20;
    (layout.upkeep.silent_after, layout.upkeep.seal_every) = (ms(60_000), ms(20_000));
    layout
}

/// Each delta is a wait for some put, and every node is sent it.
#[test]
fn a_silent_node_is_marked_in_a_few_deltas_even_if_it_is_the_controller() {
    for is_controller in [false, true] {
        holds_in(nodes_of_twelve_disks, async move |world| {
            let pick =
                |wanted: &dyn Fn(NodeId) -> bool| [A, B, C].into_iter().find(|&it| wanted(it));
            let controls = |it| world.registry.controller() == Some(it);
            let silent = pick(&|it| controls(it) == is_controller).expect("one controls");
            let writer = pick(&|it| it != silent && !controls(it)).expect("there are three");
            let relayed = Census::of(&world, move |it| {
                it.to == silent && (it.text)().contains("MarkNodeBehind")
            });
            let (_cut, before) = (world.isolate(silent), world.map().epoch().0);
            for key in 0..200 {
                world.client(writer).put(&Workload::name(key), 100).await.expect("two are well");
            }
            let deltas = world.map().epoch().0 - before;
            assert!(deltas < 10, "{deltas} deltas");
            assert_eq!(relayed.total(), 0, "the silent node was asked to mark itself");
            Ok(())
        });
    }
}

#[test]
fn a_node_that_answers_is_marked_only_where_its_disks_have_missed_writes() {
    holds_in(nodes_of_twelve_disks, async |world| {
        let is_held = |text: String| text.starts_with("Commit") || text.starts_with("Compare");
        let _lost = world
            .network
            .hold(move |it: &Message| [it.to, it.from].contains(&C) && is_held((it.text)()));
        for key in 0..8 {
            world.client(A).put(&Workload::name(key), 100).await.expect("two are well");
        }
        let marks = Vec::from_iter(world.map().disks_of(C).map(|it| it.behind.len()));
        assert!(marks.iter().filter(|&&it| it > 0).count() > 1, "{marks:?}");
        assert!(marks.iter().sum::<usize>() <= 8, "{marks:?}");
        Ok(())
    });
}

const MANY: u32 = 24;
const DEPUTIES: [NodeId; 3] = [A, B, C];

fn many_nodes() -> Layout {
    let mut layout = Layout { zones: 3, ..Layout::plain(MANY) };
    layout.config.answer_memory_snapshots(false);
    layout.upkeep.partitions_per_disk = 4;
    layout
}

/// How many nodes get a vouched map if all ask at once, and how many probes that takes.
async fn all_check_the_registry(world: &World) -> (usize, u64) {
    let (census, machines) = (Census::of(world, |_| true), world.machines());
    let checks = machines.iter().map(|it| it.perform(async |it| it.guard.vouched_map().await));
    (join_all(checks).await.into_iter().flatten().flatten().count(), census.named("Probe"))
}

#[test]
fn if_the_checker_of_lone_reads_is_late_only_the_deputies_ask_every_node() {
    for late in 1..=3 {
        holds_in(many_nodes, async move |world| {
            let _late = world.network.hold(move |it: &Message| {
                DEPUTIES[..late].contains(&it.to) && (it.text)().starts_with("CheckRegistry")
            });
            let (served, probes) = all_check_the_registry(&world).await;
            // A deputy's second round is for those that asked during its first.
            assert!(probes <= 6 * u64::from(MANY), "{probes} probes");
            assert_eq!(served, if late < 3 { MANY as usize } else { DEPUTIES.len() });
            Ok(())
        });
    }
}

#[test]
fn a_node_does_not_wait_for_the_same_silent_deputies_at_each_check() {
    holds_in(many_nodes, async |world| {
        let last = world.machine(NodeId(MANY));
        let silent = world.network.hold(|it: &Message| {
            DEPUTIES[..2].contains(&it.to) && (it.text)().starts_with("CheckRegistry")
        });
        let check = || last.perform(async |it| it.guard.vouched_map().await.is_some());
        for _ in 0..5 {
            assert_eq!(check().await, Some(true));
        }
        assert_eq!(silent.caught(), 2);
        drop(silent);
        sleep(world.layout.config.quorum_timeout * 4).await;
        let census = Census::of(&world, |it| it.to == A);
        assert_eq!((check().await, census.named("CheckRegistry")), (Some(true), 1));
        Ok(())
    });
}

#[test]
fn a_node_whose_deputies_cannot_check_the_registry_does_so_itself() {
    holds_in(
        || {
            let mut layout = many_nodes();
            (layout.config.quorum_timeout, layout.upkeep.silent_after) = (ms(5000), ms(20_000));
            layout
        },
        async |world| {
            let _cut = world.cut(REGISTRY, DEPUTIES);
            assert_eq!(all_check_the_registry(&world).await.0, MANY as usize - DEPUTIES.len());
            Ok(())
        },
    );
}

#[test]
fn after_a_start_of_all_a_few_rounds_confirm_the_catalog_for_every_node() {
    holds_in(many_nodes, async |world| {
        let machines = world.machines();
        machines.iter().for_each(|it| it.crash(Crash::Power));
        machines.iter().for_each(|it| it.start());
        world.until_whole().await?;
        let census = Census::of(&world, |_| true);
        let looks = machines.iter().map(|it| {
            it.perform(async |host| {
                host.coordinator().bucket("photos").await.is_ok()
                    && !host.guard.must_confirm_catalog()
            })
        });
        assert!(join_all(looks).await.into_iter().all(|it| it == Some(true)));
        let calls = census.named("SyncCatalog");
        assert!(calls <= 3 * u64::from(MANY), "{calls} calls");
        Ok(())
    });
}

#[test]
fn a_deputy_that_hears_too_few_nodes_confirms_no_catalog() {
    holds_in(many_nodes, async |world| {
        let last = world.machine(NodeId(MANY));
        last.crash(Crash::Power);
        let _unheard = world
            .network
            .hold(|it: &Message| it.to.0 > MANY / 2 && (it.text)().starts_with("SyncCatalog"));
        last.start();
        world.until_whole().await?;
        let look = last.perform(async |host| {
            host.guard.come_to_trust_catalog().await.ok();
            host.guard.must_confirm_catalog()
        });
        assert_eq!(look.await, Some(true));
        Ok(())
    });
}
