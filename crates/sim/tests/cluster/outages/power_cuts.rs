//! A well-filled cluster loses power, and its nodes return later than `rebuild_after`.

use std::rc::Rc;
use std::time::Duration;

use cairn_cluster::Error;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Message, Timing, dice};
use cairn_sim::cluster::{Crash, Layout, World, ms, script};
use cairn_store::Geometry;

use crate::stage::campaign;

fn layout() -> Layout {
    let mut layout = Layout::plain(6);
    (layout.geometry, layout.timing) = (Geometry::tiny(192), Timing::Random(ms(5)));
    layout.config.quorum_timeout = ms(5000);
    layout.config.behind_after = ms(200);
    layout.upkeep.partitions_per_disk = 100;
    layout.upkeep.rebuild_after = ms(4000);
    layout.upkeep.seal_every = ms(5000);
    layout
}

fn power_cut(first_is_alone_for: Duration, longest_gap: Duration) {
    let scene = async move |world: Rc<World>| {
        world.fill(85).await?;
        let machines = world.machines();
        machines.iter().for_each(|it| it.crash(Crash::Power));
        machines[0].start();
        sleep(first_is_alone_for).await;
        // A real move takes hours, so none ends while the nodes are coming back.
        let copies = world.network.hold(|it: &Message| (it.text)().starts_with("Open"));
        for machine in &machines[1..] {
            machine.start();
            sleep(dice::up_to(longest_gap)).await;
        }
        drop(copies);
        world.until_settled().await
    };
    campaign(6).run(|run| script(run, layout, scene).map(|it| it.counters)).expect_no_violation();
}

#[test]
fn every_move_ends_when_nodes_return_one_by_one_after_they_were_given_up() {
    power_cut(ms(8000), ms(2000));
}

/// The control.
#[test]
fn every_move_ends_when_nodes_return_in_time() {
    power_cut(ms(100), ms(400));
}

#[test]
fn puts_go_on_after_a_node_returns_to_a_well_filled_cluster() {
    put_after_a_return(85, 4, 3);
}

/// The rebuild fits, so it ends, and leaves the others less room than the cluster has.
#[test]
#[should_panic(expected = "the cluster has room")]
fn known_issue_puts_are_refused_after_a_node_returns_whose_rebuild_has_ended() {
    put_after_a_return(75, 9, 1);
}

/// The cluster is `percent` full, and gets `more` before any seat has moved back.
fn put_after_a_return(percent: u64, more: u64, seeds: u64) {
    let scene = async move |world: Rc<World>| {
        world.fill(percent).await?;
        let late = world.machines().remove(5);
        let id = late.id;
        late.crash(Crash::Power);
        sleep(ms(60_000)).await;
        // A real move takes hours.
        let copies = world
            .network
            .hold(move |it: &Message| it.from == id && (it.text)().starts_with("Open"));
        late.start();
        world.until_whole().await?;
        // That is no trouble where no node has been away.
        for number in 0..world.names().len() as u64 * more / percent {
            let put =
                world.client(world.machines()[0].id).put(&format!("new {number}"), 3000).await;
            assert!(put != Err(Error::Full), "the cluster has room: {:?}", world.fills());
        }
        drop(copies);
        Ok(())
    };
    campaign(seeds)
        .run(|run| script(run, layout, scene).map(|it| it.counters))
        .expect_no_violation();
}
