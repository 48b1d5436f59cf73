//! A registry that is restored from a backup, and written to before anybody who knows better can.

use cairn_cluster::Operation;
use cairn_disk::Faults;
use cairn_map::registry::{Call, Position, Snapshot, State};
use cairn_map::{Epoch, Rule};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Hold, REGISTRY, SimRegistry};
use cairn_sim::cluster::{Crash, Files, Layout, Machine, WINDOW_BYTES, ms, simulate_fork, until};

use crate::stage::*;

async fn lose_the_record_that_c_is_behind(
    stage: Stage,
    restore: fn(&SimRegistry, State),
) -> Played {
    stage.let_reports_pass().await;
    let away = [C, READER].map(|node| stage.isolate(node));
    // The nodes save the map for this change, and then not for a while.
    stage.operate(WRITER, Operation::GiveUp(vec![stage.disk(C).id])).await.ok();
    sleep(ms(50)).await;
    let backup = stage.registry.backup();
    stage.put().await?;

    stage.restart(WRITER);
    stage.wipe_a_and_b();
    restore(&stage.registry, backup);
    drop(away);
    stage.probe().await;
    Ok(())
}

#[test]
fn a_survivor_is_not_promoted_because_its_behind_record_was_lost_with_the_registry() {
    holds(async |stage| lose_the_record_that_c_is_behind(stage, SimRegistry::restore).await);
}

/// Nothing shows a restart then, so only the vows can tell.
#[test]
fn nor_is_it_if_the_registry_went_back_with_its_memory() {
    holds_thanks_to(Rule::Vows, async |stage| {
        lose_the_record_that_c_is_behind(stage, SimRegistry::turn_back).await
    });
}

#[test]
fn a_move_that_is_finished_in_one_history_and_abandoned_in_another_makes_no_two_quorums() {
    holds_thanks_to(Rule::Probation, async |stage| {
        stage.add_newcomer().await?;
        let record = stage.hold_change(D, "FinishRound");
        stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
        stage.until_caught(&record, 1).await?;
        let (backup, joining) = (stage.registry.backup(), stage.disk(D).id);

        let (aware, unaware) = ([A, D, WRITER], [B, C, READER]);
        let _apart = aware.map(|node| stage.cut(node, unaware));
        let deaf = stage.cut(REGISTRY, unaware);
        record.release();
        until("the move ends", || stage.holders(KEY).len() == 3).await?;
        stage.client(WRITER).hanging_up_after(ms(1000)).put(KEY, 100).await.ok();

        let _deafened = stage.cut(REGISTRY, aware);
        stage.registry.restore(backup);
        drop(deaf);
        stage.order(Operation::DeclareLost(vec![joining])).await?;
        stage.probe().await;
        Ok(())
    });
}

/// B opens its disk in a history in which D is still joining, so its map seems the later one. It then
/// goes back. That is one loss, and no cause for a doubt.
#[test]
fn a_member_that_took_its_seat_in_another_history_is_not_said_to_have_left() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let image = stage.snapshot(B);
        let record = stage.hold_change(D, "FinishRound");
        stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
        stage.until_caught(&record, 1).await?;
        stage.let_reports_pass().await;
        let (backup, most) = (stage.registry.backup(), [A, C, D, WRITER, READER]);
        let away = stage.isolate(B);
        record.release();
        let has_ended = || stage.holders(KEY).len() == 3 && !stage.map().awaits_ratification();
        until("the move has ended", has_ended).await?;
        stage.let_reports_pass().await;

        let apart = [B, REGISTRY].map(|it| stage.cut(it, most));
        stage.registry.restore(backup);
        drop(away);
        // Or it would wait for the others, as one that went down with the registry.
        sleep(ms(4000)).await;
        let stamp = stage.disk(B).stamp;
        stage.restart(B);
        until("B has opened its disk", || stage.disk(B).stamp > stamp).await?;
        stage.let_reports_pass().await;
        stage.roll_back(B, 0, image);
        drop(apart);

        let late = vec![Machine::name(B)];
        stage.order(Operation::RebuildRegistry { without: late.clone(), with: late }).await?;
        stage.machine(B).start();
        stage.until_whole().await?;
        stage.client(READER).get(KEY).await.expect("two members have it");
        Ok(())
    });
}

/// Until the end of the move is ratified, a quorum needs B, which is away.
#[test]
fn a_streamed_put_goes_on_once_the_end_of_a_move_is_ratified() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let (leaver, record) = (stage.disk(C).id, stage.hold_change(D, "FinishRound"));
        stage.order(Operation::Drain(vec![leaver])).await?;
        stage.until_caught(&record, 1).await?;
        let unratified = [A, B, C, D, WRITER, READER].map(|it| stage.hold_change(it, "Ratify"));
        record.release();
        until("the move ends", || !stage.holders(KEY).contains(&leaver)).await?;
        sleep(ms(100)).await;

        let _away = stage.hold(WRITER, [B], "");
        let put = stage.client(WRITER).hanging_up_after(ms(10_000)).put(KEY, 3 * WINDOW_BYTES);
        sleep(ms(100)).await;
        unratified.into_iter().for_each(Hold::release);
        put.await.map(drop).map_err(|error| Violation(format!("the put failed: {error}")))
    });
}

#[test]
fn a_loss_after_a_rebuild_that_only_the_lost_registry_knew_of_gives_errors_and_nothing_worse() {
    let counters = holds(async |stage| {
        let record = stage.hold_change(A, "FinishRound");
        stage.wipe(A);
        stage.until_caught(&record, 1).await?;
        let deaf = stage.cut_ways(stage.addresses().map(|node| (REGISTRY, node)));
        record.release();
        stage.until_whole().await?;

        stage.wipe(B);
        stage.registry.restore(State::default());
        drop(deaf);
        stage.order(REBUILD).await?;
        stage.probe().await;
        Ok(())
    });
    assert!(counters.get("an operator had to accept survivors") > 0);
}

/// As when one of two rebuilds is held up until the registry has been lost a second time.
#[test]
fn a_second_rebuild_from_a_copy_that_lacks_the_first_is_not_followed() {
    holds(async |stage| {
        // As far beyond the first as a clock can put it.
        let late = stage.map().rebuilt(Epoch(1000).at_time(u64::MAX));
        stage.registry.restore(State::default());
        stage.order(REBUILD).await?;
        stage.until_whole().await?;
        stage.put().await?;
        stage.let_reports_pass().await;

        stage.registry.restore(State::default());
        let snapshot =
            Snapshot { position: Position::founding(7, late.epoch()), map: late.encode() };
        stage.registry.execute(Call::Found { replacing: None, snapshot }).expect("it is empty");
        until("its log is ended", || stage.registry.has_amnesia()).await?;
        assert!(stage.machines().iter().all(|machine| machine.archived() < late.epoch()));
        Ok(())
    });
}

#[test]
fn most_nodes_remember_a_newcomer_before_its_disk_is_formatted() {
    holds(async |stage| {
        let before = stage.map().epoch();
        stage.add_newcomer().await?;
        let machines = stage.machines();
        let remembering = machines.iter().filter(|machine| machine.archived() > before);
        assert!(remembering.count() > machines.len() / 2);
        Ok(())
    });
}

#[test]
fn of_two_nodes_that_got_one_id_in_two_histories_one_joins_anew() {
    let counters = holds(async |stage| {
        stage.let_reports_pass().await;
        let backup = stage.registry.backup();
        let deaf = stage.cut(REGISTRY, [A, B, C, WRITER, READER]);
        let join = async || {
            let machine = stage.add_machine(1);
            let apart = stage.cut(machine.id, [A, B, C, WRITER, READER]);
            machine.start();
            until("it has joined", || machine.host().is_some()).await.map(|()| apart)
        };
        let first = (join().await?, stage.isolate(D));
        stage.registry.restore(backup);
        let second = join().await?;
        let ids = stage.machines().into_iter().filter_map(|it| Some(it.host()?.node().id()));
        assert_eq!(ids.filter(|&id| id == D).count(), 2);

        drop((first, second, deaf));
        stage.order(REBUILD).await?;
        let serving = || stage.machines().iter().flat_map(|it| it.replicas()).count();
        until("both serve a disk of their own", || serving() == 5).await?;
        assert!(stage.map().disks().all(|disk| !disk.is_lost()));
        Ok(())
    });
    assert!(counters.get("identity_lost") > 0);
}

#[test]
fn a_node_that_got_two_ids_in_two_histories_does_not_hold_up_the_rebuild() {
    holds(async |stage| {
        stage.let_reports_pass().await;
        let (backup, elders) = (stage.registry.backup(), [A, B, C, WRITER, READER]);
        let twice = stage.add_machine(0);
        twice.start();
        let knows_it =
            |id| stage.machine(id).host().is_some_and(|it| it.node().map().node(D).is_some());
        until("all know it", || elders.iter().all(|&it| knows_it(it))).await?;
        twice.crash(Crash::Power);
        twice.folder().replace(Files::default());

        let deaf = stage.cut(REGISTRY, elders);
        stage.registry.restore(backup);
        let mut apart = Vec::new();
        for machine in [stage.add_machine(0), twice.clone()] {
            apart.push(stage.cut(machine.id, elders));
            machine.start();
            until("it has joined", || machine.host().is_some()).await?;
        }
        assert_ne!(twice.host().expect("it has joined").node().id(), D);
        drop((apart, deaf));
        stage.order(REBUILD).await
    });
}

#[test]
fn storms_across_a_fork_break_no_promise() {
    let counters = campaign(60).run(simulate_fork).expect_no_violation();
    for path in ["a restored registry was written to", "other-history-refused"] {
        assert!(counters.get(path) > 0, "no run reached: {path}");
    }
}

#[test]
fn reads_that_fail_now_and_then_make_no_disk_diverge_after_a_rebuild() {
    let reading_every_leaf = |layout: &mut Layout| {
        (layout.store.index_cache_bytes, layout.store.memtable_bytes) = (0, 500);
    };
    let healthy = Faults::default();
    for faults in [Faults { read_error: 0.1, ..healthy }, Faults { read_flip: 0.1, ..healthy }] {
        let counters = holds_with(reading_every_leaf, async move |stage| {
            let set = |faults| {
                [A, B, C].map(|it| stage.machine(it).drives()[0].disk().set_faults(faults))
            };
            set(faults);
            stage.let_reports_pass().await;
            stage.registry.restore(State::default());
            [A, B, C].into_iter().for_each(|node| stage.restart(node));
            stage.order(REBUILD).await?;
            stage.until_whole().await?;
            set(healthy);
            Ok(())
        });
        assert_eq!(counters.get("disk-without-timeline"), 0);
    }
}

/// The last rebuild starts from older maps than those before, and so does not get as far.
#[test]
fn a_registry_is_rebuilt_again_for_disks_that_remember_more_than_any_folder() {
    holds(async |stage| {
        stage.let_reports_pass().await;
        let folders: Vec<_> = stage.machines().iter().map(|it| it.folder().files()).collect();
        for _ in 0..2 {
            stage.registry.restore(State::default());
            stage.order(REBUILD).await?;
            stage.until_whole().await?;
        }

        stage.registry.restore(State::default());
        for (machine, files) in stage.machines().into_iter().zip(folders) {
            machine.crash(Crash::Power);
            machine.folder().replace(files);
        }
        Ok(())
    });
}

/// The nodes are in a rebuilt history when the old log comes back, and a newcomer goes on from that.
#[test]
fn a_log_from_before_a_rebuild_is_ended_and_ratified_by_nobody_who_has_followed_the_rebuild() {
    holds(async |stage| {
        let (backup, founders) = (stage.registry.backup(), [A, B, C, WRITER, READER]);
        stage.registry.restore(State::default());
        stage.order(REBUILD).await?;
        stage.until_whole().await?;
        let ratified = stage.map().ratified();

        let deaf = stage.cut(REGISTRY, founders);
        stage.registry.restore(backup);
        stage.add_machine(1).start();
        until("it has joined the old history", || stage.map().epoch() < ratified).await?;
        sleep(ms(3000)).await;
        assert!(stage.map().awaits_ratification());
        drop(deaf);
        Ok(())
    });
}

/// The nodes have not been level with the registry since they ended its first log.
#[test]
fn a_registry_that_is_restored_twice_has_its_log_ended_twice() {
    holds(async |stage| {
        let backup = stage.registry.backup();
        stage.put_without(C).await?;
        stage.until_whole().await?;
        stage.let_reports_pass().await;
        for _ in 0..2 {
            stage.registry.restore(backup.clone());
            until("its log is ended", || stage.registry.backup().head() != backup.head()).await?;
            sleep(ms(5000)).await;
        }
        Ok(())
    });
}

/// Epochs are used again, so the lost write has a later one than the doubt.
#[test]
fn a_doubt_covers_a_write_that_was_lost_in_a_later_epoch_of_another_history() {
    holds(async |stage| {
        stage.let_reports_pass().await;
        let drives = [A, B, C].map(|node| (node, stage.snapshot(node)));
        stage.put().await?;
        stage.let_reports_pass().await;
        let folders: Vec<_> = stage.machines().iter().map(|it| it.folder().files()).collect();
        let backup = stage.registry.backup();
        for _ in 0..8 {
            stage.restart(C);
            stage.until_whole().await?;
        }
        stage.let_reports_pass().await;
        let deaf = stage.cut(REGISTRY, stage.addresses());
        stage.registry.restore(backup);
        sleep(ms(10)).await;
        stage.put().await?;
        let written_in = stage.map().epoch();

        drives.into_iter().for_each(|(node, image)| stage.roll_back(node, 0, image));
        for (machine, files) in stage.machines().into_iter().zip(folders) {
            machine.crash(Crash::Power);
            machine.folder().replace(files);
        }
        drop(deaf);
        stage.registry.pass_for_current();
        stage.machines().iter().for_each(|machine| machine.start());
        until("it is in doubt", || stage.map().doubted().next().is_some()).await?;
        let disk = vec![stage.disk(C).id];
        while stage.map().epoch() <= written_in {
            stage.order(Operation::GiveUp(disk.clone())).await?;
            sleep(ms(500)).await;
        }
        assert!(stage.client(READER).get(KEY).await.is_err());
        Ok(())
    });
}

#[test]
fn a_newer_map_of_another_history_does_not_undo_a_floor_whose_tombstones_are_gone() {
    holds_uncached(async |stage| {
        let with_the_value = stage.snapshot(C);
        let unaware = stage.isolate(READER);
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        let deleted_at = stage.map().epoch();
        let mut backup = stage.registry.backup();
        let partition = || stage.map().partition(PARTITION).expect("it is placed");
        while partition().floor <= deleted_at {
            backup = stage.registry.backup();
            stage.registry.next_change().await;
        }
        until("the horizon has passed the tombstone", || partition().horizon > deleted_at).await?;
        sleep(stage.layout.upkeep.seal_every * 2).await;

        // The one node that has not heard of the floor takes the restored registry further.
        let aware = [A, B, C, WRITER].map(|node| stage.cut(node, [REGISTRY, READER]));
        stage.registry.restore(backup);
        drop(unaware);
        for node in [A, B, C] {
            stage.give_up(node).await?;
        }
        drop(aware);
        stage.order(REBUILD).await?;
        stage.bring_back(C, with_the_value);
        stage.probe().await;
        Ok(())
    });
}
