//! What healing costs, and what it must not give up on.

use cairn_cluster::{Error, Operation};
use cairn_disk::Faults;
use cairn_map::registry::State;
use cairn_map::{Change, DiskId, Presence};
use cairn_sim::cluster::machinery::REGISTRY;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Layout, ms, script, until};
use cairn_sim::{Campaign, Violation};

use crate::stage::{A, B, C, D, KEY, PARTITION, Played, READER, REBUILD, Stage, WRITER, holds};

fn disk_ids(stage: &Stage) -> [DiskId; 3] {
    [A, B, C].map(|node| stage.disk(node).id)
}

#[test]
fn a_node_that_missed_a_change_learns_it_from_its_peers_while_the_registry_is_down() {
    holds(async |stage| {
        let _reader_cut_off = stage.cut(READER, [REGISTRY]);
        stage.operate(WRITER, Operation::Split).await.map_err(Violation)?;
        let has_split =
            |node| stage.machine(node).host().unwrap().node().map().partition_count() > 1;
        until("the replicas know", || [A, B, C].into_iter().all(has_split)).await?;
        let _outage = stage.isolate(REGISTRY);
        assert!(!has_split(READER));
        assert!(matches!(stage.client(READER).get(KEY).await, Ok(Some(_))));
        Ok(())
    });
}

#[test]
fn nobody_is_given_up_for_having_been_silent_while_the_registry_was_down() {
    let layout = || {
        let mut layout = Layout::plain(4);
        layout.upkeep.rebuild_after = ms(4000);
        // Otherwise the controller would be replaced, and its timers with it.
        layout.upkeep.lease = ms(600_000);
        layout
    };
    let campaign = Campaign::new(0, 8).run(|run| {
        let played = script(run, layout, async |world| {
            let outage = world.isolate(REGISTRY);
            sleep(ms(20_000)).await;
            drop(outage);
            for _ in 0..500 {
                assert!(world.map().disks().all(|disk| disk.presence != Presence::GivenUp));
                sleep(ms(10)).await;
            }
            Ok(())
        });
        played.map(|passed| passed.counters)
    });
    campaign.expect_no_violation();
}

/// C misses a write. A and B come back as they were after it, or before it, less a later one.
async fn bring_back_two_old_disks(stage: &Stage, with_the_write: bool) -> Played {
    let (_rounds, before) = (stage.hold_rounds(C), [A, B].map(|node| stage.snapshot(node)));
    stage.put_without(C).await?;
    let after = [A, B].map(|node| stage.snapshot(node));
    stage.put_without(C).await?;
    stage.let_reports_pass().await;
    let images = if with_the_write { after } else { before };
    [A, B].into_iter().zip(images).for_each(|(node, image)| stage.bring_back(node, image));
    Ok(())
}

#[test]
fn two_old_disks_with_nothing_that_the_survivor_lacks_make_room_for_new_writes() {
    holds(async |stage| {
        bring_back_two_old_disks(&stage, false).await?;
        until("the partition is in doubt", || stage.map().doubted().next().is_some()).await?;
        stage.put().await
    });
}

#[test]
fn the_last_copy_of_an_object_on_an_old_disk_is_given_to_the_survivor() {
    holds(async |stage| {
        let (rounds, cut) = (stage.hold_rounds(C), stage.cut(WRITER, [C]));
        let mut last_copies = Vec::new();
        for (name, size_bytes) in [("empty", 0), ("long", 40_000)] {
            let put = stage.client(WRITER).put(name, size_bytes).await;
            last_copies.push((name, put.expect("two members answer")));
        }
        // Those versions could no longer be committed. Nor could the writer's next put, if it
        // began before the writer knew of the seal.
        let seal = Change::Seal { partition: PARTITION, seal: stage.map().epoch() };
        stage.machine(WRITER).perform(async |host| host.node().propose(seal).await).await;
        let disks = disk_ids(&stage);
        bring_back_two_old_disks(&stage, true).await?;
        stage.probe().await;
        assert_eq!(disk_ids(&stage), disks);

        drop((rounds, cut));
        until("the partition is in doubt", || stage.map().doubted().next().is_some()).await?;
        stage.put().await?;
        for (name, value) in last_copies {
            assert_eq!(stage.client(READER).get(name).await, Err(Error::PossiblyStale));
            assert_eq!(stage.client(READER).get_salvaged(name).await, Ok(Some(value)));
        }
        Ok(())
    });
}

#[test]
fn two_disks_that_were_given_up_are_believed_when_they_return() {
    holds(async |stage| {
        let disks = disk_ids(&stage);
        stage.put_without(C).await?;
        for node in [A, B] {
            stage.machine(node).crash(Crash::Power);
            stage.give_up(node).await?;
        }
        stage.probe().await;
        [A, B].into_iter().for_each(|node| stage.machine(node).start());
        stage.until_whole().await?;
        assert_eq!(disk_ids(&stage), disks);
        Ok(())
    });
}

#[test]
fn an_error_that_strikes_all_three_disks_and_passes_loses_none() {
    holds(async |stage| {
        let disks = disk_ids(&stage);
        let drives = [A, B, C].map(|node| stage.machine(node).drives()[0].clone());
        for drive in &drives {
            drive.disk().set_faults(Faults { failed: true, ..Faults::default() });
        }
        assert!(stage.put().await.is_err());
        stage.let_reports_pass().await;
        drives.iter().for_each(|drive| drive.disk().set_faults(Faults::default()));
        stage.until_whole().await?;
        assert_eq!(disk_ids(&stage), disks);
        Ok(())
    });
}

#[test]
fn a_disk_that_goes_back_while_the_registry_is_lost_is_still_found_to_be_old() {
    let counters = holds(async |stage| {
        let (disk, image) = (stage.disk(A).id, stage.snapshot(A));
        stage.registry.restore(State::default());
        for _ in 0..5 {
            stage.put().await?;
        }
        stage.let_reports_pass().await;
        stage.bring_back(A, image);
        until("it runs", || stage.machine(A).host().is_some()).await?;
        stage.order(REBUILD).await?;
        until("that is on record", || stage.map().seated(disk).rolled_back.contains(PARTITION))
            .await
    });
    assert!(counters.get("old-disk") > 0);
}

#[test]
fn a_node_that_was_down_since_the_backup_does_not_go_on_from_a_restored_registry() {
    let counters = holds(async |stage| {
        stage.machine(C).crash(Crash::Power);
        let backup = stage.registry.backup();
        stage.put().await?;
        stage.registry.restore(backup);
        stage.let_reports_pass().await;
        stage.machine(C).start();
        stage.let_reports_pass().await;
        let host = stage.machine(C).host().expect("it starts from its own copy of the map");
        assert!(host.registry_problem().is_some() && host.replicas().is_empty());
        Ok(())
    });
    assert_eq!(counters.get("a restored registry was written to"), 0);
}

#[test]
fn a_joining_disk_saves_the_map_before_it_takes_a_write() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let _no_round = stage.hold(D, [A, B, C], "Probe");
        stage.order(Operation::Drain(vec![stage.disk(A).id])).await?;
        until("the move begins", || stage.holders(KEY).len() == 4).await?;
        let replica = stage.replica(&stage.disk(D)).expect("it serves");
        while replica.store.stat(stage.store_key(KEY)).await == Ok(None) {
            stage.put().await?;
        }
        assert!(stage.machine(D).archived() >= stage.map().partition(PARTITION).unwrap().seated_at);
        Ok(())
    });
}

#[test]
fn disks_that_swap_paths_keep_their_ids() {
    let campaign = Campaign::new(0, 8).run(|run| {
        let played = script(
            run,
            || Layout { drives: 2, ..Layout::plain(3) },
            async |world| {
                let (machine, before) = (world.machine(A), world.map());
                machine.stop().await;
                let drives = machine.drives();
                let [first, second] = [0, 1].map(|slot| drives[slot].disk().snapshot());
                drives[0].disk().roll_back(second);
                drives[1].disk().roll_back(first);
                machine.start();
                until("both serve", || machine.replicas().len() == 2).await?;
                for disk in before.disks_of(A) {
                    assert!(
                        world
                            .map()
                            .disk(disk.id)
                            .is_some_and(|it| !it.is_lost() && it.path != disk.path)
                    );
                }
                Ok(())
            },
        );
        played.map(|passed| passed.counters)
    });
    campaign.expect_no_violation();
}

/// The crash falls at each point between the node's reports and the controller's looks at them.
#[test]
fn the_last_report_of_a_dead_node_does_not_undo_giving_it_up() {
    for tenths in 0..10 {
        holds(async move |stage| {
            sleep(stage.layout.upkeep.report_every * (30 + tenths) / 10).await;
            stage.machine(A).crash(Crash::Power);
            stage.give_up(A).await?;
            sleep(stage.layout.upkeep.report_every * 4).await;
            assert_eq!(stage.disk(A).presence, Presence::GivenUp);
            Ok(())
        });
    }
}
