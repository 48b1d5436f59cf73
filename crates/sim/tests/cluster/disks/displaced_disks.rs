//! Disks that have left their paths serve until their nodes stop, and are rebuilt before that.

use cairn_cluster::Operation;
use cairn_map::{NodeId, Presence};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::Hang;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Layout, ms, until};

use crate::stage::*;

fn soon_gives_up(layout: &mut Layout) {
    layout.upkeep.rebuild_after = ms(4000);
}

/// So many that most nodes are well, whatever happens to the members. They take no seat until the
/// order is given that this returns.
async fn add_spares(stage: &Stage) -> Result<Operation, Violation> {
    for _ in 0..4 {
        stage.add_newcomer().await?;
    }
    let spares = Vec::from_iter((D.0..D.0 + 4).map(|it| stage.disk(NodeId(it)).id));
    stage.order(Operation::Drain(spares.clone())).await?;
    stage.until_whole().await.map(|()| Operation::Undrain(spares))
}

/// `displaced` leave their paths, and `dead` die. In the end all of them are destroyed.
fn rebuild(displaced: &'static [NodeId], dead: &'static [NodeId], are_declared_lost: bool) {
    holds_with(soon_gives_up, async move |stage| {
        let use_the_spares = add_spares(&stage).await?;
        let value = stage.client(READER).get(KEY).await;
        let disks = |nodes: &[NodeId]| Vec::from_iter(nodes.iter().map(|&it| stage.disk(it).id));
        let (gone, drive) = (disks(&[displaced, dead].concat()), |it| stage.machine(it).drives());
        displaced.iter().for_each(|&it| drive(it)[0].set_in_place(false));
        let is_given_up = |&node: &NodeId| stage.disk(node).presence == Presence::GivenUp;
        dead.iter().for_each(|&it| stage.machine(it).die());
        until("they are given up", || displaced.iter().chain(dead).all(is_given_up)).await?;
        if are_declared_lost {
            stage.order(Operation::DeclareLost(disks(dead))).await?;
        }
        stage.order(use_the_spares).await?;
        let is_rebuilt = || stage.holders(KEY).iter().all(|it| !gone.contains(it));
        stage.under_light_load(until("the partition is rebuilt", is_rebuilt)).await?;
        for &node in displaced {
            drive(node)[0].set_in_place(true);
            stage.wipe(node);
        }
        stage.until_whole().await?;
        assert_eq!(stage.client(READER).get(KEY).await, value);
        Ok(())
    });
}

#[test]
fn disks_that_leave_their_paths_at_once_are_rebuilt() {
    rebuild(&[A, B], &[], false);
    rebuild(&[A, B, C], &[], false);
}

#[test]
fn a_disk_that_has_left_its_path_helps_to_rebuild_a_dead_one() {
    for are_declared_lost in [false, true] {
        rebuild(&[A], &[B], are_declared_lost);
        rebuild(&[B], &[A], are_declared_lost);
    }
}

/// Their nodes report the same of them, but such a move could not end.
#[test]
fn no_move_begins_beside_a_disk_that_hangs() {
    holds_with(soon_gives_up, async |stage| {
        let use_the_spares = add_spares(&stage).await?;
        let drives = [A, B].map(|node| stage.machine(node).drives().remove(0));
        drives.iter().for_each(|it| it.set_hang(Some(Hang::All)));
        let is_given_up = |node| stage.disk(node).presence == Presence::GivenUp;
        until("they are given up", || [A, B].into_iter().all(is_given_up)).await?;
        stage.order(use_the_spares).await?;
        sleep(ms(5000)).await;
        assert_eq!(stage.map().moving().count(), 0);
        drives.iter().for_each(|it| it.set_hang(None));
        Ok(())
    });
}
