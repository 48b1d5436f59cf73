//! Two nodes that are both up, and cannot reach each other.

use std::rc::Rc;

use cairn_sim::cluster::{Crash, Layout, World, script, until, until_nothing};

use crate::stage::*;

#[test]
fn a_rebuild_whose_target_cannot_reach_a_source_is_given_to_another() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let _cut = stage.cut(D, [B]);
        stage.machine(C).crash(Crash::Power);
        stage.give_up(C).await?;
        until("the rebuild starts", || stage.holders(KEY).contains(&stage.disk(D).id)).await?;

        let keeps_quiet = async || {
            let troubles = stage.machine(A).perform(async |host| host.troubles().await).await?;
            let said = troubles.iter().any(|trouble| trouble.contains("cannot reach"));
            (!said).then(|| format!("nothing is said of the network: {troubles:?}"))
        };
        until_nothing(keeps_quiet).await?;
        assert!(stage.holders(KEY).contains(&stage.disk(D).id), "nobody else could take it");

        let another = stage.add_machine(1);
        another.start();
        stage.until_whole().await?;
        assert!(stage.holders(KEY).contains(&stage.disk(another.id).id));
        Ok(())
    });
}

/// A partition has one move at a time, so one that never ended would keep it from being rebuilt.
#[test]
fn a_move_for_balance_that_cannot_end_is_given_up_and_made_when_the_network_is_mended() {
    let layout = || {
        let mut layout = Layout::plain(3);
        layout.upkeep.partitions_per_disk = 4;
        layout
    };
    let scene = async |world: Rc<World>| {
        let newcomer = world.add_machine(1);
        let cut = world.cut(newcomer.id, [A, B, C]);
        newcomer.start();
        until("moves start", || world.map().moving().next().is_some()).await?;
        until("they are given up", || world.map().moving().next().is_none()).await?;
        drop(cut);
        let seated = || world.map().disks_of(newcomer.id).any(|it| !it.partitions.is_empty());
        until("it has seats", || seated() && world.map().moving().next().is_none()).await
    };
    campaign(8).run(|run| script(run, layout, scene).map(|it| it.counters)).expect_no_violation();
}
