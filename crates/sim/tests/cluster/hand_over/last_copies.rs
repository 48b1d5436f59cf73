//! Nothing is erased that may be the last copy, and what is left of a partition can be read.

use cairn_cluster::{Error, ListQuery, Operation};
use cairn_disk::Faults;
use cairn_map::{NodeId, Presence, Rule};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::trace;
use cairn_sim::cluster::{Crash, Value, Workload, ms, until, until_nothing};

use crate::stage::*;

/// What [`KEY`] holds now.
async fn current(stage: &Stage) -> Value {
    stage.client(READER).get(KEY).await.expect("it can be read").expect("it was put")
}

async fn until_in_doubt(stage: &Stage) -> Played {
    until_nothing(async || match stage.client(READER).get(KEY).await {
        Err(Error::PossiblyStale) => None,
        other => Some(format!("a get gave {other:?}")),
    })
    .await
}

async fn until_it_reads(stage: &Stage, value: Value) -> Played {
    until_nothing(async || match stage.client(READER).get(KEY).await {
        Ok(found) if found == Some(value) => None,
        other => Some(format!("a get gave {other:?}")),
    })
    .await
}

/// The disks of `nodes` lose one write of another key, which their nodes have reported.
async fn lose_a_later_write<const N: usize>(stage: &Stage, nodes: [NodeId; N]) {
    stage.let_reports_pass().await;
    let images = nodes.map(|node| stage.snapshot(node));
    stage.client(WRITER).put("another", 10).await.expect("two are well");
    stage.let_reports_pass().await;
    nodes.into_iter().zip(images).for_each(|(node, image)| stage.roll_back(node, 0, image));
    nodes.into_iter().for_each(|node| stage.machine(node).start());
}

/// Adds spare disks, and gives the value of a put that C has missed by being down.
async fn put_while_c_is_down(stage: &Stage) -> Result<Value, Violation> {
    stage.add_newcomer().await?;
    stage.add_newcomer().await?;
    stage.machine(C).crash(Crash::Process);
    stage.put().await?;
    Ok(current(stage).await)
}

#[test]
fn three_disks_from_a_backup_are_not_erased_and_accepting_them_brings_everything_back() {
    holds_in_production(async |stage| {
        for _ in 0..3 {
            stage.add_newcomer().await?;
        }
        let (value, formats) = (current(&stage).await, trace::counted("format"));
        lose_a_later_write(&stage, [A, B, C]).await;
        until_in_doubt(&stage).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        until_it_reads(&stage, value).await?;
        assert_eq!(trace::counted("format"), formats);
        Ok(())
    });
}

#[test]
fn three_disks_from_before_the_floor_rose_are_believed_as_there_is_nothing_else() {
    holds_in_production(async |stage| {
        let (value, images) = (current(&stage).await, [A, B, C].map(|node| stage.snapshot(node)));
        stage.raise_the_floor().await?;
        [A, B, C].into_iter().zip(images).for_each(|(node, it)| stage.roll_back(node, 0, it));
        for node in [A, B, C] {
            stage.machine(node).start();
            sleep(ms(2000)).await;
        }
        until_in_doubt(&stage).await?;
        stage.order(Operation::AcceptSurvivor(PARTITION)).await?;
        until_it_reads(&stage, value).await
    });
}

#[test]
fn two_old_disks_keep_what_the_third_has_missed() {
    holds(async |stage| {
        let value = put_while_c_is_down(&stage).await?;
        lose_a_later_write(&stage, [A, B]).await;
        sleep(ms(6000)).await;
        stage.machine(C).start();
        until_in_doubt(&stage).await?;
        assert_eq!(stage.client(READER).get_salvaged(KEY).await, Ok(Some(value)));
        Ok(())
    });
}

#[test]
fn an_old_disk_is_not_erased_for_a_peer_that_is_behind_and_one_that_is_dead() {
    holds(async |stage| {
        let value = put_while_c_is_down(&stage).await?;
        let (image, disk) = (stage.snapshot(A), stage.disk(A).id);
        stage.client(WRITER).put("another", 10).await.expect("two are well");
        stage.let_reports_pass().await;
        let away = stage.isolate(B);
        stage.bring_back(A, image);
        stage.machine(C).start();
        stage.probe().await;
        assert_eq!(stage.disk(A).id, disk);

        stage.wipe(B);
        drop(away);
        until_in_doubt(&stage).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        until_it_reads(&stage, value).await
    });
}

/// Gives the value of a put that A, B and the joining disk D have flushed, while C is behind.
async fn put_during_a_move(stage: &Stage) -> Result<(Value, impl Sized + use<>), Violation> {
    stage.add_newcomer().await?;
    let no_join = stage.hold(D, [A, B, C], "Probe");
    stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
    until("the move begins", || stage.holders(KEY).len() == 4).await?;
    sleep(ms(1000)).await;
    let no_catching_up = stage.hold_rounds(C);
    stage.put_without(C).await?;
    stage.order(Operation::Undrain(vec![stage.disk(C).id])).await?;
    let _no_read_repair = stage.cut(READER, [C]);
    Ok((current(stage).await, (no_join, no_catching_up)))
}

#[test]
fn a_disk_whose_move_is_cancelled_hands_over_the_last_copy() {
    holds_thanks_to(Rule::HandOver, async |stage| {
        let (_, holds) = put_during_a_move(&stage).await?;
        stage.wipe_a_and_b();
        drop(holds);
        until_in_doubt(&stage).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn survivors_are_not_accepted_before_a_disk_within_reach_has_handed_over() {
    holds(async |stage| {
        let (value, holds) = put_during_a_move(&stage).await?;
        let slow = stage.hold(D, [A, B, C], "HandOver");
        stage.wipe_a_and_b();
        drop(holds);
        until_in_doubt(&stage).await?;
        let refused = stage.operate(READER, Operation::AcceptSurvivors).await;
        assert!(refused.is_err_and(|reason| reason.contains("hand over")));
        drop(slow);
        stage.order(Operation::AcceptSurvivors).await?;
        assert_eq!(current(&stage).await, value);
        Ok(())
    });
}

#[test]
fn disks_that_are_declared_lost_hand_over_what_only_they_have() {
    holds_in_production(async |stage| {
        let value = put_while_c_is_down(&stage).await?;
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id, stage.disk(B).id])).await?;
        stage.machine(C).start();
        until_in_doubt(&stage).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        assert_eq!(current(&stage).await, value);
        Ok(())
    });
}

#[test]
fn disks_that_fail_for_longer_than_the_rebuild_timeout_are_not_lost() {
    holds_with(
        |layout| (layout.formats_unasked, layout.upkeep.rebuild_after) = (false, ms(2000)),
        async |stage| {
            let value = current(&stage).await;
            let drives = [A, B, C].map(|node| stage.machine(node).drives()[0].clone());
            for drive in &drives {
                drive.disk().set_faults(Faults { failed: true, ..Faults::default() });
            }
            assert!(
                stage.client(WRITER).hanging_up_after(ms(1000)).put("another", 10).await.is_err()
            );
            sleep(ms(10_000)).await;
            assert!(stage.map().disks().all(|disk| disk.presence == Presence::GivenUp));
            drives.iter().for_each(|drive| drive.disk().set_faults(Faults::default()));
            stage.until_whole().await?;
            until_it_reads(&stage, value).await
        },
    );
}

#[test]
fn a_survivor_that_only_crashed_answers_for_every_key_with_no_operator() {
    holds_in_production(async |stage| {
        stage.add_newcomer().await?;
        stage.add_newcomer().await?;
        stage.put().await?;
        let value = current(&stage).await;
        stage.machine(C).crash(Crash::Power);
        stage.wipe_a_and_b();
        stage.machine(C).start();
        until_it_reads(&stage, value).await?;
        let listing =
            stage.client(READER).list(ListQuery { limit: 10, ..ListQuery::default() }).await;
        assert_eq!(listing.map(|page| page.entries.len()), Ok(1));
        Ok(())
    });
}

#[test]
fn a_missed_write_puts_only_its_own_partition_in_doubt_and_each_is_accepted_by_itself() {
    holds_with(
        |layout| layout.upkeep.partitions_per_disk = 8,
        async |stage| {
            let names: Vec<_> = (0..24).map(Workload::name).collect();
            for name in &names {
                stage.client(WRITER).put(name, 10).await.expect("all are well");
            }
            let partition = |name: &str| stage.partition(&stage.map(), name);
            let second = names.iter().find(|name| partition(name) != partition(KEY));
            let second = second.expect("the names are spread");
            let (rounds, cut) = (stage.hold_rounds(C), stage.cut(WRITER, [C]));
            for name in [KEY, second] {
                stage.client(WRITER).put(name, 20).await.expect("two are well");
            }
            stage.wipe_a_and_b();
            drop((rounds, cut));
            let is_rebuilt =
                || stage.map().disks().all(|it| !it.is_lost() || it.partitions.is_empty());
            until("both are in doubt", || is_rebuilt() && stage.map().doubted().count() == 2)
                .await?;

            stage.order(Operation::AcceptSurvivor(partition(KEY))).await?;
            for name in &names {
                let error = stage.client(READER).get(name).await.err();
                assert_eq!(
                    error,
                    (partition(name) == partition(second)).then_some(Error::PossiblyStale)
                );
            }
            Ok(())
        },
    );
}

#[test]
fn a_bucket_that_is_younger_than_a_doubt_can_be_listed() {
    holds(async |stage| {
        let rounds = stage.hold_rounds(C);
        stage.put_without(C).await?;
        stage.wipe_a_and_b();
        drop(rounds);
        until_in_doubt(&stage).await?;
        let reader = stage.machine(READER);
        let listed = reader.perform(async |host| {
            let node = host.coordinator();
            node.create_bucket("later", 0, Default::default()).await?;
            node.registers
                .list(
                    &*node.bucket("later").await?,
                    &ListQuery { limit: 1, ..ListQuery::default() },
                )
                .await
        });
        assert_eq!(listed.await.map(|it| it.map(|page| page.entries.len())), Some(Ok(0)));
        Ok(())
    });
}

#[test]
fn a_disk_that_is_still_joining_hands_over_before_survivors_are_accepted() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let _no_join = stage.hold(D, [A, B, C], "Probe");
        stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
        until("the move begins", || stage.holders(KEY).len() == 4).await?;
        stage.let_reports_pass().await;
        let (images, rounds) = ([A, B].map(|node| stage.snapshot(node)), stage.hold_rounds(C));
        stage.put_without(C).await?;
        let value = current(&stage).await;
        stage.let_reports_pass().await;
        [A, B].into_iter().zip(images).for_each(|(node, it)| stage.roll_back(node, 0, it));
        [A, B].into_iter().for_each(|node| stage.machine(node).start());
        drop(rounds);
        until("it is in doubt", || stage.map().doubted().count() == 1).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        let _unasked = stage.cut(READER, [D]);
        assert_eq!(current(&stage).await, value);
        Ok(())
    });
}

#[test]
fn a_last_copy_is_not_forgotten_because_reads_fail_for_a_while() {
    holds(async |stage| {
        let (value, holds) = put_during_a_move(&stage).await?;
        let drive = stage.machine(D).drives()[0].clone();
        drive.disk().set_faults(Faults { read_error: 1.0, ..Faults::default() });
        stage.wipe_a_and_b();
        drop(holds);
        sleep(ms(10_000)).await;
        drive.disk().set_faults(Faults::default());
        until_in_doubt(&stage).await?;
        sleep(ms(5000)).await;
        stage.order(Operation::AcceptSurvivors).await?;
        assert_eq!(current(&stage).await, value);
        Ok(())
    });
}

#[test]
fn a_lost_disk_that_was_redundant_hands_over_again_when_it_has_the_last_copy() {
    holds_in_production(async |stage| {
        stage.add_newcomer().await?;
        let (value, lost) = (current(&stage).await, stage.disk(A).id);
        stage.order(Operation::DeclareLost(vec![lost])).await?;
        until("it is replaced", || !stage.holders(KEY).contains(&lost)).await?;
        until("it is redundant", || trace::counted("lost-disk-redundant") > 0).await?;
        for _ in 0..3 {
            stage.add_newcomer().await?;
        }
        let map = stage.map();
        let members = stage.holders(KEY).into_iter().map(|disk| map.seated(disk).node);
        members.for_each(|node| stage.wipe(node));
        until_in_doubt(&stage).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        assert_eq!(stage.client(READER).get(KEY).await, Ok(Some(value)));
        Ok(())
    });
}

#[test]
fn a_member_that_comes_back_with_more_is_heard_by_the_others_before_survivors_are_accepted() {
    holds(async |stage| {
        let old = [A, B, C].map(|node| stage.snapshot(node));
        let value = stage.client(WRITER).put(KEY, 200).await.expect("all are well");
        stage.let_reports_pass().await;
        let new = stage.snapshot(A);
        stage.let_reports_pass().await;
        for (node, image) in [A, B, C].into_iter().zip(old) {
            stage.roll_back(node, 0, image);
            stage.machine(node).start();
        }
        until_in_doubt(&stage).await?;
        sleep(ms(3000)).await;
        stage.roll_back(A, 0, new);
        stage.machine(A).start();
        until("it is open", || !stage.machine(A).replicas().is_empty()).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        let _unasked = stage.cut(READER, [A]);
        assert_eq!(current(&stage).await, value);
        Ok(())
    });
}

#[test]
fn a_joining_disk_does_not_spare_crashed_members_the_wait_for_a_lost_disk() {
    holds_uncached(async |stage| {
        stage.add_newcomer().await?;
        stage.let_reports_pass().await;
        let (image, backup) = (stage.snapshot(A), stage.back_up(B));
        let unreported = stage.hold_reports();
        let value = stage.client(WRITER).put(KEY, 200).await.expect("all are well");
        // A is found to have lost the put, and B seems only to have crashed.
        stage.roll_back(A, 0, image);
        stage.restore(B, backup);
        drop(unreported);
        let slow = stage.hold(C, [A, B, D], "LookUp");
        stage.order(Operation::DeclareLost(vec![stage.disk(C).id])).await?;
        [A, B].into_iter().for_each(|node| stage.machine(node).start());
        until("the move begins", || stage.holders(KEY).len() == 4).await?;
        stage.probe().await;
        drop(slow);
        until_it_reads(&stage, value).await
    });
}
