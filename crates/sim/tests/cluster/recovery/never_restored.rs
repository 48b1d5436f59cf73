//! An operator has said that the cluster is never restored, or has not and is warned of the cost.

use cairn_cluster::{Operation, OperationError};
use cairn_disk::Faults;
use cairn_map::NodeId;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{REGISTRY, trace};
use cairn_sim::cluster::{Crash, Layout, ms, until, until_nothing};

use crate::recovery::registry_runs::{
    cut_all_power, expect_service, serves, start, troubles, value,
};
use crate::stage::*;

const ALL_BUT_A: [NodeId; 4] = [B, C, WRITER, READER];

fn never_restored(layout: &mut Layout) {
    layout.is_never_restored = true;
}

async fn expect_no_disk_to_open(stage: &Stage) {
    sleep(ms(15_000)).await;
    assert!(![A, B, C].into_iter().any(|node| serves(stage, node)));
}

async fn warnings(stage: &Stage) -> String {
    let found = stage.machine(READER).perform(async |host| host.diagnose().await).await;
    found.expect("it runs").warnings.join("\n")
}

fn fail_drive(stage: &Stage, node: NodeId, failed: bool) {
    stage.machine(node).drives()[0].disk().set_faults(Faults { failed, ..Faults::default() });
}

#[test]
fn it_starts_by_itself_with_a_node_dead() {
    holds_with(never_restored, async |stage| {
        let value = value(&stage).await;
        cut_all_power(&stage);
        start(&stage, ALL_BUT_A);
        expect_service(&stage, value).await
    });
}

/// Those that agree with every disk in hand are two of five.
#[test]
fn a_node_with_a_dead_drive_counts_among_most_nodes() {
    holds_with(never_restored, async |stage| {
        let value = value(&stage).await;
        cut_all_power(&stage);
        fail_drive(&stage, A, true);
        start(&stage, [A, B, C]);
        until("two disks open", || serves(&stage, B) && serves(&stage, C)).await?;
        start(&stage, [WRITER, READER]);
        expect_service(&stage, value).await?;
        fail_drive(&stage, A, false);
        Ok(())
    });
}

#[test]
fn fewer_than_most_nodes_do_not_start() {
    holds_with(never_restored, async |stage| {
        cut_all_power(&stage);
        start(&stage, [B, C]);
        expect_no_disk_to_open(&stage).await;
        Ok(())
    });
}

/// Otherwise all three disks would be unvouched, and the two that are left would wait for the third.
#[test]
fn a_node_may_die_just_after_all_have_agreed() {
    holds_with(never_restored, async |stage| {
        let value = value(&stage).await;
        cut_all_power(&stage);
        let rounds = [A, B, C].map(|node| stage.hold_rounds(node));
        start(&stage, ALL_BUT_A.into_iter().chain([A]));
        until("all open", || [A, B, C].into_iter().all(|node| serves(&stage, node))).await?;
        stage.machine(A).crash(Crash::Power);
        drop(rounds);
        expect_service(&stage, value).await
    });
}

#[test]
fn two_members_serve_reads_without_the_registry_only_while_the_word_stands() {
    holds(async |stage| {
        for is_never_restored in [true, false] {
            stage.order(Operation::SetNeverRestored(is_never_restored)).await?;
            stage.put().await?;
            let value = value(&stage).await;
            sleep(ms(500)).await;
            let _cuts = (stage.isolate(A), stage.isolate(REGISTRY));
            let found = stage.client(READER).hanging_up_after(ms(3000)).get(KEY).await;
            assert_eq!(found.ok(), is_never_restored.then_some(Some(value)));
        }
        Ok(())
    });
}

/// The reader is cut off while the word is taken back, and can then learn that only from the members.
#[test]
fn a_node_that_missed_the_taking_back_of_the_word_does_not_read_by_it() {
    holds_with(never_restored, async |stage| {
        let value = value(&stage).await;
        let away = stage.isolate(READER);
        assert_eq!(stage.operate(WRITER, Operation::SetNeverRestored(false)).await, Ok(()));
        sleep(ms(500)).await;
        let cuts = (stage.isolate(A), stage.isolate(REGISTRY));
        drop(away);
        let found = stage.client(READER).hanging_up_after(ms(3000)).get(KEY).await;
        assert_eq!(found.ok(), None);
        drop(cuts);
        expect_service(&stage, value).await
    });
}

#[test]
fn the_word_can_be_given_while_nodes_wait() {
    holds(async |stage| {
        let value = value(&stage).await;
        cut_all_power(&stage);
        start(&stage, ALL_BUT_A);
        expect_no_disk_to_open(&stage).await;
        assert_eq!(stage.operate(READER, Operation::SetNeverRestored(true)).await, Ok(()));
        expect_service(&stage, value).await
    });
}

#[test]
fn a_word_that_was_taken_back_stays_so_through_a_rebuild() {
    holds_with(never_restored, async |stage| {
        // One whose saved map lacks it cannot start without the registry, and a rebuild must name it.
        until("all have saved a map", || stage.machines().iter().all(|it| it.has_joined())).await?;
        stage.order(Operation::SetNeverRestored(false)).await?;
        cut_all_power(&stage);
        stage.registry.restore(Default::default());
        start(&stage, ALL_BUT_A.into_iter().chain([A]));
        stage.order(REBUILD).await?;
        stage.until_whole().await?;
        cut_all_power(&stage);
        start(&stage, ALL_BUT_A);
        expect_no_disk_to_open(&stage).await;
        Ok(())
    });
}

/// B and C go back with the registry. A has the later put, and is away.
#[test]
fn a_registry_that_shows_its_restore_is_refused_whatever_an_operator_says() {
    for is_never_restored in [true, false] {
        let adjust = move |layout: &mut Layout| layout.is_never_restored = is_never_restored;
        holds_with(adjust, async |stage| {
            stage.let_reports_pass().await;
            let backup = stage.registry.backup();
            let machines = [B, C].map(|node| (node, stage.back_up(node)));
            let folders = [WRITER, READER].map(|it| (it, stage.machine(it).folder().files()));
            stage.put().await?;
            let later = value(&stage).await;
            cut_all_power(&stage);
            machines.into_iter().for_each(|(node, machine)| stage.restore(node, machine));
            folders.into_iter().for_each(|(it, files)| stage.machine(it).folder().replace(files));
            stage.registry.restore_snapshot(backup);
            start(&stage, ALL_BUT_A);
            expect_no_disk_to_open(&stage).await;

            let refusal = OperationError::RegistryShowsRestore.to_string();
            assert!(troubles(&stage).await.contains(&refusal));
            assert_eq!(stage.operate(READER, Operation::TrustRegistry).await, Err(refusal));
            stage.machine(A).start();
            expect_no_disk_to_open(&stage).await;
            stage.order(REBUILD).await?;
            expect_service(&stage, later).await
        });
    }
}

/// As when etcd is moved to other machines. With a node away it is not vouched for by itself.
#[test]
fn a_snapshot_that_lacks_nothing_is_followed_by_running_nodes_and_can_be_trusted() {
    holds_with(never_restored, async |stage| {
        let value = value(&stage).await;
        stage.machine(A).crash(Crash::Power);
        sleep(ms(5000)).await;
        stage.registry.restore_snapshot(stage.registry.backup());
        sleep(ms(5000)).await;
        assert!(warnings(&stage).await.contains("run `cairn admin trust-registry`"));
        stage.order(Operation::TrustRegistry).await?;
        stage.let_reports_pass().await;
        assert_eq!(warnings(&stage).await, "");
        cut_all_power(&stage);
        start(&stage, ALL_BUT_A);
        expect_service(&stage, value).await
    });
}

#[test]
fn a_node_that_knows_better_is_heeded_though_the_word_was_given() {
    holds_with(never_restored, async |stage| {
        stage.let_reports_pass().await;
        let backup = stage.registry.backup();
        let folders = ALL_BUT_A.map(|it| (it, stage.machine(it).folder().files()));
        let images = [B, C].map(|node| (node, stage.snapshot(node)));
        stage.put_without(C).await?;
        let later = value(&stage).await;
        cut_all_power(&stage);
        images.into_iter().for_each(|(node, image)| stage.roll_back(node, 0, image));
        folders.into_iter().for_each(|(it, files)| stage.machine(it).folder().replace(files));
        stage.registry.restore(backup);
        // It cannot end the restored log itself.
        let cut = stage.cut(A, [REGISTRY]);
        start(&stage, ALL_BUT_A.into_iter().chain([A]));
        expect_no_disk_to_open(&stage).await;
        assert_eq!(trace::counted("vouched-by-most"), 0);
        drop(cut);
        stage.order(REBUILD).await?;
        expect_service(&stage, later).await
    });
}

#[test]
fn without_the_word_status_names_what_a_cold_start_would_wait_for() {
    holds(async |stage| {
        let until_warned = async |words: &str, is_so: bool| {
            until_nothing(async || {
                Some(warnings(&stage).await).filter(|it| it.contains(words) != is_so)
            })
            .await
        };
        assert_eq!(warnings(&stage).await, "");
        stage.machine(WRITER).crash(Crash::Power);
        until_warned("nothing would be served without node n4.", true).await?;
        stage.machine(WRITER).start();
        fail_drive(&stage, A, true);
        stage.restart(A);
        until_warned("nothing would be served without 0 on n1.", true).await?;
        let alone =
            stage.machine(A).perform(async |it| it.diagnose_alone()).await.expect("it runs");
        assert!(alone.warnings.concat().contains("power cut"), "its metrics would not count that");
        stage.order(Operation::SetNeverRestored(true)).await?;
        until_warned("power cut", false).await?;
        fail_drive(&stage, A, false);
        Ok(())
    });
}
