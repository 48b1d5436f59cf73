//! The registry goes down together with nodes, and nothing shows whether they were restored.

use cairn_cluster::{Error, Operation, OperationError};
use cairn_disk::{Faults, Image};
use cairn_map::registry::State;
use cairn_map::{AccessKey, Change, Grant, Map, NodeId, Right, Rule};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::REGISTRY;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Cut, Files, Layout, Value, ms, until, until_nothing};

use crate::losses::remains::rot_a_leaf_at_a;
use crate::regressions::rot_at_a;
use crate::stage::*;

pub const FOUNDERS: [NodeId; 5] = [A, B, C, WRITER, READER];

/// The registry, every folder and some drives, at one moment.
#[derive(Clone)]
pub struct Backup {
    pub registry: State,
    folders: Vec<Files>,
    drives: Vec<(NodeId, Image)>,
}

impl Backup {
    pub async fn with_drives_of(stage: &Stage, nodes: &[NodeId]) -> Self {
        stage.let_reports_pass().await;
        Self {
            registry: stage.registry.backup(),
            folders: stage.machines().iter().map(|it| it.folder().files()).collect(),
            drives: nodes.iter().map(|&node| (node, stage.snapshot(node))).collect(),
        }
    }

    /// Leaves every machine down.
    pub fn restore(self, stage: &Stage) {
        stage.machines().into_iter().for_each(|machine| machine.crash(Crash::Power));
        self.restore_only(stage, &FOUNDERS);
    }

    /// Of the folders, only those of `nodes`, which are left down.
    pub fn restore_only(self, stage: &Stage, nodes: &[NodeId]) {
        for &node in nodes {
            stage.machine(node).crash(Crash::Power);
            stage.machine(node).folder().replace(self.folders[node.0 as usize - 1].clone());
        }
        self.drives.into_iter().for_each(|(node, image)| stage.roll_back(node, 0, image));
        stage.registry.restore(self.registry);
    }
}

pub fn start(stage: &Stage, nodes: impl IntoIterator<Item = NodeId>) {
    nodes.into_iter().for_each(|node| stage.machine(node).start());
}

pub async fn value(stage: &Stage) -> Value {
    stage.client(READER).get(KEY).await.expect("all are well").expect("it was put")
}

/// An error is fine.
async fn expect_not(stage: &Stage, old: Value) -> Played {
    sleep(ms(4000)).await;
    match stage.client(READER).hanging_up_after(ms(2000)).get(KEY).await {
        Ok(Some(found)) if found == old => {
            Err(Violation("the cluster went back on an acknowledged write".into()))
        }
        _ => Ok(()),
    }
}

pub async fn expect_service(stage: &Stage, value: Value) -> Played {
    until_nothing(async || {
        let found = stage.client(READER).hanging_up_after(ms(500)).get(KEY).await;
        (found != Ok(Some(value))).then(|| format!("a get gives {found:?}"))
    })
    .await?;
    stage.put().await
}

pub async fn troubles(stage: &Stage) -> String {
    let reader = stage.machine(READER);
    reader.perform(async |host| host.troubles().await.join("\n")).await.expect("it runs")
}

/// Nothing is restored. Leaves every machine down.
pub fn cut_all_power(stage: &Stage) {
    stage.machines().into_iter().for_each(|machine| machine.crash(Crash::Power));
    stage.registry.restart();
}

pub fn serves(stage: &Stage, node: NodeId) -> bool {
    !stage.machine(node).replicas().is_empty()
}

#[test]
fn a_restored_registry_is_not_believed_while_a_node_has_not_been_heard() {
    holds_thanks_to(Rule::RegistryRuns, async |stage| {
        let (old, backup) = (value(&stage).await, Backup::with_drives_of(&stage, &[B, C]).await);
        stage.put_without(C).await?;
        backup.restore(&stage);
        start(&stage, [B, C, WRITER, READER]);
        expect_not(&stage, old).await
    });
}

/// The lost history has gone on for so many epochs that its put would outrank a new one.
#[test]
fn a_write_of_a_lost_history_does_not_undo_one_that_was_acknowledged_later() {
    holds(async |stage| {
        let backup = Backup::with_drives_of(&stage, &[B, C]).await;
        for _ in 0..10 {
            stage.restart(A);
            until("it serves", || serves(&stage, A)).await?;
        }
        stage.until_whole().await?;
        stage.put_without(C).await?;
        backup.restore(&stage);
        start(&stage, [B, C, WRITER, READER]);
        sleep(ms(3000)).await;
        let later = stage.client(WRITER).hanging_up_after(ms(2000)).put(KEY, 300).await;
        stage.machine(A).start();
        stage.order(REBUILD).await?;
        stage.until_whole().await?;
        match (later, value(&stage).await) {
            (Ok(later), found) if found != later => {
                Err(Violation("the cluster went back on its last put".into()))
            }
            _ => Ok(()),
        }
    });
}

/// All three flush a put, and it rots on A. All else then goes back, so A has the only record of it.
async fn rebuild_with_only_a_rotten_copy(stage: Stage, has_left: bool) -> Played {
    let (old, backup) = (value(&stage).await, Backup::with_drives_of(&stage, &[B, C]).await);
    stage.client(WRITER).put(KEY, 200).await.expect("all are well");
    let no_hand_over = stage.cut(A, [B, C]);
    rot_at_a(&stage).await;
    if has_left {
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
    }
    stage.let_reports_pass().await;
    let others = [B, C, WRITER, READER];
    Backup { registry: State::default(), ..backup }.restore_only(&stage, &others);
    start(&stage, others);
    drop(no_hand_over);
    stage.order(REBUILD).await?;
    sleep(ms(6000)).await;
    expect_not(&stage, old).await?;
    stage.put().await
}

#[test]
fn a_members_rotten_copy_keeps_the_value_before_it_from_being_served_after_a_rebuild() {
    holds_uncached(async |stage| rebuild_with_only_a_rotten_copy(stage, false).await);
}

#[test]
fn a_disk_that_has_left_hands_over_the_only_record_of_a_put_after_a_rebuild() {
    holds_uncached(async |stage| rebuild_with_only_a_rotten_copy(stage, true).await);
}

/// All three flush the put, so the map does not change, and A has nothing to object to.
#[test]
fn restored_members_do_not_merge_without_a_third_that_has_only_agreed_with_the_registry() {
    holds_thanks_to(Rule::UnvouchedDisks, async |stage| {
        let (old, backup) = (value(&stage).await, Backup::with_drives_of(&stage, &[B, C]).await);
        stage.put().await?;
        backup.restore(&stage);
        let uncompared = [B, C].map(|node| stage.hold(node, [A], "Compare"));
        start(&stage, FOUNDERS);
        until("A serves", || serves(&stage, A)).await?;
        stage.machine(A).crash(Crash::Power);
        drop(uncompared);
        sleep(ms(10_000)).await;
        expect_not(&stage, old).await
    });
}

#[test]
fn nor_do_they_if_the_third_has_only_answered_the_roll_call() {
    holds_uncached(async |stage| {
        let (old, backup) = (value(&stage).await, Backup::with_drives_of(&stage, &[B, C]).await);
        stage.put().await?;
        backup.restore(&stage);
        let uncompared = [B, C].map(|node| stage.hold(node, [A], "Compare"));
        stage.registry.restore(State::default());
        start(&stage, FOUNDERS);
        stage.order(REBUILD).await?;
        until("all have answered", || serves(&stage, A) && stage.map().unheard().next().is_none())
            .await?;
        stage.machine(A).crash(Crash::Power);
        drop(uncompared);
        sleep(ms(10_000)).await;
        expect_not(&stage, old).await
    });
}

/// A finds a rotten leaf, on most seeds while it serves, and is lost. It can still read the put, once it opens again.
#[test]
fn nor_do_they_before_a_third_that_has_just_failed_has_handed_over() {
    const MARK: &str = "-occurs-in-names";
    let with_small_leaves = |layout: &mut Layout| {
        (layout.store.leaf_bytes, layout.store.memtable_bytes) = (256, 500);
        (layout.config.cache_bytes, layout.store.index_cache_bytes) = (0, 0);
    };
    holds_with(with_small_leaves, async |stage| {
        let (old, backup) = (value(&stage).await, Backup::with_drives_of(&stage, &[B, C]).await);
        stage.put().await?;
        for nth in 0..80 {
            // The first leaf has the disk's notes, without which it would not open.
            let mark = if nth < 30 { "" } else { MARK };
            stage.client(WRITER).put(&format!("b{nth:02}{mark}"), 10).await.expect("all are well");
        }
        let (new, failing) = (value(&stage).await, stage.disk(A).id);
        stage.machine(A).stop().await;
        // A report that is still on its way would give the restore away.
        [B, C].into_iter().for_each(|node| stage.machine(node).crash(Crash::Power));
        sleep(ms(100)).await;
        backup.restore(&stage);
        rot_a_leaf_at_a(&stage, MARK);
        let uncompared = [B, C].map(|node| stage.hold(node, [A], "Compare"));
        let loss = stage.hold_change(A, "LoseDisk");
        start(&stage, FOUNDERS);
        stage.until_caught(&loss, 1).await?;
        // So that B and C are quicker than its next opening.
        let drive = stage.machine(A).drives()[0].clone();
        drive.disk().set_faults(Faults { failed: true, ..Faults::default() });
        loss.release();
        until("A is lost", || stage.map().seated(failing).is_lost()).await?;
        drop(uncompared);
        expect_not(&stage, old).await?;
        drive.disk().set_faults(Faults::default());
        expect_service(&stage, new).await
    });
}

/// Each start opens their stores, and the operator speaks the truth.
#[test]
fn old_disks_are_found_out_however_often_their_nodes_restart_while_they_wait() {
    holds_uncached(async |stage| {
        let (old, images) = (value(&stage).await, [B, C].map(|node| (node, stage.snapshot(node))));
        stage.put().await?;
        cut_all_power(&stage);
        images.into_iter().for_each(|(node, image)| stage.roll_back(node, 0, image));
        start(&stage, [B, C, WRITER, READER]);
        for _ in 0..8 {
            sleep(ms(500)).await;
            [B, C].into_iter().for_each(|node| stage.restart(node));
        }
        stage.order(Operation::TrustRegistry).await?;
        expect_not(&stage, old).await
    });
}

/// The second restore takes back the marks, and the reports that agreed.
#[test]
fn a_registry_that_is_restored_again_at_any_step_of_the_vouching_is_not_believed() {
    for delay in [0, 20, 100, 300, 600, 1200] {
        holds_uncached(async move |stage| {
            let (old, backup) =
                (value(&stage).await, Backup::with_drives_of(&stage, &[B, C]).await);
            stage.put().await?;
            let again = backup.registry.clone();
            backup.restore(&stage);
            let uncompared = [B, C].map(|node| stage.hold(node, [A], "Compare"));
            start(&stage, FOUNDERS);
            sleep(ms(delay)).await;
            stage.machine(A).crash(Crash::Power);
            stage.registry.restore(again);
            drop(uncompared);
            sleep(ms(6000)).await;
            expect_not(&stage, old).await
        });
    }
}

/// They would need no round at all.
#[test]
fn members_that_are_restored_to_a_clean_stop_wait_too() {
    holds_thanks_to(Rule::RegistryRuns, async |stage| {
        let old = value(&stage).await;
        for node in [B, C] {
            stage.machine(node).stop().await;
        }
        let backup = Backup::with_drives_of(&stage, &[B, C]).await;
        start(&stage, [B, C]);
        stage.until_whole().await?;
        stage.put().await?;
        backup.restore(&stage);
        start(&stage, [B, C, WRITER, READER]);
        expect_not(&stage, old).await
    });
}

/// C has run on without hearing that it is behind. Only the disk of A knows, and it is slow to open.
#[test]
fn a_member_with_no_mark_is_not_believed_while_the_only_disk_that_knows_better_is_being_read() {
    holds_thanks_to(Rule::RegistryRuns, async |stage| {
        let (old, backup) = (value(&stage).await, Backup::with_drives_of(&stage, &[B]).await);
        let unaware = [C, READER].map(|node| stage.isolate(node));
        stage.put().await?;
        backup.restore_only(&stage, &[A, B, WRITER]);
        stage.machine(A).drives()[0].stick_flushes(ms(10_000));
        start(&stage, [A, B, WRITER]);
        drop(unaware);
        expect_not(&stage, old).await
    });
}

/// The disk of A was declared lost before the backup. Its node has followed the map since, and is the
/// only one left that knows of the change after which B and C took a put.
#[test]
fn the_node_of_a_disk_that_was_declared_lost_is_heard_if_it_answers() {
    let in_production = |layout: &mut Layout| layout.formats_unasked = false;
    holds_with_and_thanks_to(in_production, Rule::RegistryRuns, async |stage| {
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
        stage.wipe(A);
        let (old, backup) = (value(&stage).await, Backup::with_drives_of(&stage, &[B, C]).await);
        stage.restart(B);
        until("it serves", || serves(&stage, B)).await?;
        expect_service(&stage, old).await?;
        let _deaf = stage.cut(A, [REGISTRY]);
        backup.restore_only(&stage, &[B, C, WRITER, READER]);
        start(&stage, FOUNDERS);
        expect_not(&stage, old).await
    });
}

#[test]
fn a_disk_that_fails_or_is_foreign_is_waited_for_as_an_absent_node_is() {
    for is_foreign in [false, true] {
        holds_in_production(async move |stage| {
            let (old, backup) =
                (value(&stage).await, Backup::with_drives_of(&stage, &[B, C]).await);
            stage.put().await?;
            backup.restore(&stage);
            let (drive, with_the_put) = (stage.machine(A).drives()[0].clone(), stage.snapshot(A));
            if is_foreign {
                stage.roll_back(A, 0, Image::default());
                (0..4096).for_each(|byte| drive.disk().flip_bit(byte));
            } else {
                drive.disk().set_faults(Faults { failed: true, ..Faults::default() });
            }
            start(&stage, FOUNDERS);
            expect_not(&stage, old).await?;
            assert!(!serves(&stage, B));
            // By its number: the map has it as up, so its path would be refused.
            let advice = format!("`cairn admin declare-lost n1 {}`", stage.disk(A).id.0);
            assert!(troubles(&stage).await.contains(&advice));
            drive.disk().set_faults(Faults::default());
            stage.bring_back(A, with_the_put);
            Ok(())
        });
    }
}

/// B has forgotten its vows, so with it a second history could have a majority.
#[test]
fn a_node_that_waits_ratifies_nothing() {
    holds(async |stage| {
        stage.let_reports_pass().await;
        [A, B].into_iter().for_each(|node| stage.machine(node).crash(Crash::Power));
        stage.registry.restart();
        stage.machine(B).start();
        stage.order(Operation::Split).await?;
        sleep(ms(5000)).await;
        assert!(stage.map().awaits_ratification());
        Ok(())
    });
}

/// No node has restarted, so none can have been restored. B then reports to the new run, so a restore
/// of B would be found out.
#[test]
fn nodes_that_run_through_a_restart_of_the_registry_serve_and_restart_while_another_is_away() {
    holds(async |stage| {
        stage.machine(A).crash(Crash::Power);
        stage.put().await?;
        stage.registry.restart();
        stage.put().await?;
        sleep(ms(5000)).await;
        let value = value(&stage).await;
        stage.restart(B);
        expect_service(&stage, value).await
    });
}

#[test]
fn a_cluster_starts_by_itself_after_a_power_cut_that_took_the_registry_too() {
    for one_is_destroyed in [false, true] {
        holds(async move |stage| {
            let value = value(&stage).await;
            cut_all_power(&stage);
            if one_is_destroyed {
                stage.wipe(A);
            }
            start(&stage, FOUNDERS);
            stage.until_whole().await?;
            expect_service(&stage, value).await
        });
    }
}

async fn expect_doubt(stage: &Stage) -> Played {
    until("it is in doubt", || stage.map().doubted().next().is_some()).await?;
    until_nothing(async || match stage.client(READER).hanging_up_after(ms(500)).get(KEY).await {
        Err(Error::PossiblyStale) => None,
        found => Some(format!("a get gives {found:?}")),
    })
    .await?;
    assert!(troubles(stage).await.contains("`cairn admin accept-survivors`"));
    Ok(())
}

/// It looks just like the restore in `a_value_does_not_return_when_its_tombstones_are_destroyed_...`.
#[test]
fn the_lone_survivor_of_a_power_cut_that_took_the_registry_serves_once_it_is_accepted() {
    holds(async |stage| {
        let value = value(&stage).await;
        cut_all_power(&stage);
        stage.wipe_a_and_b();
        start(&stage, FOUNDERS);
        expect_doubt(&stage).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        stage.until_whole().await?;
        expect_service(&stage, value).await
    });
}

#[test]
fn an_operator_is_told_who_waits_for_whom_and_has_three_ways_to_end_the_wait() {
    for way in 0..3 {
        holds(async move |stage| {
            let value = value(&stage).await;
            stage.let_reports_pass().await;
            cut_all_power(&stage);
            start(&stage, [B, C, WRITER, READER]);
            sleep(ms(5000)).await;
            assert!(!serves(&stage, B) && !serves(&stage, C));
            let told = troubles(&stage).await;
            assert!(told.starts_with("n2, n3, n4, n5 went down together"), "{told}");
            assert!(told.contains("heard from n1, ") && told.contains("trust-registry"), "{told}");

            if way == 0 {
                stage.order(Operation::TrustRegistry).await?;
                return expect_service(&stage, value).await;
            }
            stage.machine(A).die();
            if way == 1 {
                let (without, with) = (vec!["n1".into()], Vec::new());
                stage.order(Operation::RebuildRegistry { without, with }).await?;
            }
            stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
            expect_service(&stage, value).await
        });
    }
}

#[test]
fn an_operator_can_end_the_wait_for_a_member_that_agreed_and_then_died() {
    holds(async |stage| {
        let value = value(&stage).await;
        cut_all_power(&stage);
        let unopened = stage.hold_change(A, "OpenDisk");
        start(&stage, FOUNDERS);
        stage.until_caught(&unopened, 1).await?;
        stage.machine(A).crash(Crash::Power);
        drop(unopened);
        sleep(ms(10_000)).await;
        assert!(stage.client(READER).hanging_up_after(ms(500)).get(KEY).await.is_err());
        assert!(troubles(&stage).await.contains("trust-registry"));
        stage.order(Operation::TrustRegistry).await?;
        expect_service(&stage, value).await
    });
}

#[test]
fn the_registry_is_not_trusted_while_a_node_that_answers_knows_better() {
    holds(async |stage| {
        let backup = Backup::with_drives_of(&stage, &[B, C]).await;
        stage.put_without(C).await?;
        let _deaf = stage.cut(A, [REGISTRY]);
        backup.restore_only(&stage, &[B, C, WRITER, READER]);
        start(&stage, FOUNDERS);
        sleep(ms(2000)).await;
        let refusal = OperationError::RegistryIsRestored.to_string();
        assert_eq!(stage.operate(READER, Operation::TrustRegistry).await, Err(refusal));
        Ok(())
    });
}

/// An operator trusts the registry by mistake. A then says so.
async fn learn_of_a_restore(stage: &Stage) -> Played {
    let backup = Backup::with_drives_of(stage, &[B, C]).await;
    stage.put_without(C).await?;
    stage.client(WRITER).put("new", 100).await.expect("all are well");
    stage.machine(A).crash(Crash::Power);
    backup.restore_only(stage, &[B, C, WRITER, READER]);
    start(stage, [B, C, WRITER, READER]);
    stage.order(Operation::TrustRegistry).await?;
    until("they serve", || serves(stage, B) && serves(stage, C)).await?;
    sleep(ms(4000)).await;
    stage.machine(A).start();
    sleep(ms(4000)).await;
    Ok(())
}

async fn expect_no_denial(stage: &Stage) -> Played {
    match stage.client(READER).hanging_up_after(ms(2000)).get("new").await {
        Ok(None) => Err(Violation("the cluster went back on an acknowledged write".into())),
        _ => Ok(()),
    }
}

#[test]
fn members_that_are_told_of_a_restore_deny_no_key_without_the_third() {
    holds_uncached(async |stage| {
        learn_of_a_restore(&stage).await?;
        expect_no_denial(&stage).await
    });
}

#[test]
fn members_that_refused_a_registry_serve_without_the_third_once_it_is_rebuilt() {
    holds_uncached(async |stage| {
        learn_of_a_restore(&stage).await?;
        stage.order(REBUILD).await?;
        stage.until_whole().await?;
        stage.machine(A).crash(Crash::Power);
        assert!(matches!(stage.client(READER).get("new").await, Ok(Some(_))));
        assert_eq!(stage.client(READER).get("never written").await, Ok(None));
        Ok(())
    });
}

#[test]
fn members_do_not_forget_a_restore_when_they_restart() {
    holds_uncached(async |stage| {
        learn_of_a_restore(&stage).await?;
        stage.machine(A).crash(Crash::Power);
        [B, C, WRITER, READER].into_iter().for_each(|node| stage.restart(node));
        sleep(ms(4000)).await;
        expect_no_denial(&stage).await
    });
}

/// When it is back, the last that they know of it is that it did not answer.
#[test]
fn members_do_not_forget_a_restore_when_the_registry_is_away_for_a_moment() {
    holds_uncached(async |stage| {
        learn_of_a_restore(&stage).await?;
        let cut = stage.cut(REGISTRY, [B, C]);
        let misses_it = |node| {
            let problem = stage.machine(node).host().and_then(|it| it.registry_problem());
            matches!(problem, Some(cairn_map::registry::Error::Unavailable(_)))
        };
        until("they miss it", || misses_it(B) && misses_it(C)).await?;
        drop(cut);
        expect_no_denial(&stage).await
    });
}

#[test]
fn a_rebuild_asks_again_when_a_call_to_a_node_that_is_starting_fails() {
    holds(async |stage| {
        stage.let_reports_pass().await;
        stage.machine(A).stop().await;
        stage.registry.restore(State::default());
        let start_late = async {
            sleep(ms(50)).await;
            stage.machine(A).start();
        };
        futures::join!(stage.operate(READER, REBUILD), start_late).0.map_err(Violation)
    });
}

/// Nothing that is left knows of D.
#[test]
#[should_panic(expected = "all say: the cluster went back on an acknowledged write")]
fn known_issue_a_restored_cluster_serves_without_a_node_that_joined_after_the_backup() {
    holds_uncached(async |stage| {
        let (old, backup) = (value(&stage).await, Backup::with_drives_of(&stage, &[A, B, C]).await);
        stage.add_newcomer().await?;
        let leaver = stage.disk(A).id;
        stage.order(Operation::Drain(vec![leaver])).await?;
        until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
        stage.put().await?;
        backup.restore(&stage);
        start(&stage, FOUNDERS);
        expect_not(&stage, old).await
    });
}

/// Only A's configuration knows of its second drive.
#[test]
fn a_restored_cluster_does_not_serve_without_a_disk_that_was_added_after_the_backup() {
    holds_uncached(async |stage| {
        let (old, backup) = (value(&stage).await, Backup::with_drives_of(&stage, &[A, B, C]).await);
        let leaver = stage.disk(A).id;
        stage.machine(A).add_drive();
        until("it serves", || stage.machine(A).replicas().len() == 2).await?;
        stage.order(Operation::Drain(vec![leaver])).await?;
        until("it has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
        stage.put().await?;
        backup.restore(&stage);
        set_failed(&stage, 1, true);
        start(&stage, FOUNDERS);
        expect_not(&stage, old).await?;
        set_failed(&stage, 1, false);
        Ok(())
    });
}

/// The map has the path of the new disk as that of one which was declared lost.
#[test]
fn nor_without_one_that_has_since_replaced_a_lost_disk() {
    holds_uncached(async |stage| {
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
        let (old, backup) = (value(&stage).await, Backup::with_drives_of(&stage, &[B, C]).await);
        stage.wipe(A);
        stage.until_whole().await?;
        stage.put().await?;
        backup.restore(&stage);
        set_failed(&stage, 0, true);
        start(&stage, [A]);
        until("A answers", || stage.machine(A).host().is_some()).await?;
        start(&stage, [B, C, WRITER, READER]);
        expect_not(&stage, old).await?;
        assert!(troubles(&stage).await.contains("take it out of the configuration"));
        set_failed(&stage, 0, false);
        Ok(())
    });
}

fn set_failed(stage: &Stage, slot_of_a: usize, failed: bool) {
    stage.machine(A).drives()[slot_of_a].disk().set_faults(Faults { failed, ..Faults::default() });
}

#[test]
fn an_operator_can_end_the_wait_for_a_drive_that_fails() {
    for is_in_the_map in [true, false] {
        holds(async move |stage| {
            let (value, slot) = (value(&stage).await, usize::from(!is_in_the_map));
            cut_all_power(&stage);
            if !is_in_the_map {
                stage.machine(A).add_drive();
            }
            set_failed(&stage, slot, true);
            start(&stage, FOUNDERS);
            sleep(ms(4000)).await;
            assert!(!serves(&stage, B));
            let declare = Operation::DeclareLost(vec![stage.disk(A).id]);
            stage.order(if is_in_the_map { declare } else { Operation::TrustRegistry }).await?;
            expect_service(&stage, value).await?;
            set_failed(&stage, slot, false);
            Ok(())
        });
    }
}

/// But for A, all is as a power cut would have left it, after which the operator would be right.
#[test]
#[should_panic(expected = "all say: the cluster went back on an acknowledged write")]
fn known_issue_a_restored_registry_is_believed_if_an_operator_says_that_it_was_not_restored() {
    holds_uncached(async |stage| {
        let (old, backup) = (value(&stage).await, Backup::with_drives_of(&stage, &[B, C]).await);
        stage.put_without(C).await?;
        backup.restore(&stage);
        start(&stage, [B, C, WRITER, READER]);
        stage.order(Operation::TrustRegistry).await?;
        expect_not(&stage, old).await
    });
}

/// A then looks like a member that has missed a delete.
#[test]
fn a_bucket_that_is_removed_after_that_word_leaves_its_hidden_objects_to_an_operator() {
    // The false word itself leaves two members unmarked that lack the put.
    let adjust = |it: &mut cairn_sim::cluster::Layout| it.checks_marks = false;
    holds_with(adjust, async |stage| {
        let bucket = stage.client(WRITER).find_or_create_bucket("albums").await.expect("it is new");
        let name = cairn_cluster::key::object(&bucket, KEY).expect("it is short");
        let backup = Backup::with_drives_of(&stage, &[B, C]).await;
        let client = stage.client(WRITER).in_bucket(bucket.clone());
        let value = client.put(KEY, 100).await.expect("all is well");
        stage.let_reports_pass().await;
        let drive = stage.drive(&stage.disk(A));
        let is_on_a = || drive.contents().autopsy().stat(&name).is_some();
        assert!(is_on_a(), "the put has missed A");

        backup.restore(&stage);
        start(&stage, [B, C, WRITER, READER]);
        stage.order(Operation::TrustRegistry).await?;
        until_nothing(async || Some(client.remove_bucket().await.err()?.to_string())).await?;
        stage.machine(A).start();
        stage.until_whole().await?;
        sleep(stage.layout.config.sweep_every * 4).await;
        stage.machine(A).stop().await;
        assert!(is_on_a(), "the last copy is swept away");
        stage.machine(A).start();
        crate::buckets::kept_values::expect_revival(&stage, bucket.id, value).await
    });
}

fn uncached_with_memory_snapshots(layout: &mut cairn_sim::cluster::Layout) {
    with_memory_snapshots(layout);
    layout.config.cache_bytes = 0;
}

/// It is as if only the nodes had lost power, after which they do not wait for A.
#[test]
#[should_panic(expected = "all say: the cluster went back on an acknowledged write")]
fn known_issue_a_registry_that_is_turned_back_with_its_memory_is_believed() {
    holds_with(uncached_with_memory_snapshots, async |stage| {
        let (old, backup) = (value(&stage).await, Backup::with_drives_of(&stage, &[B, C]).await);
        stage.put_without(C).await?;
        let with_memory = backup.registry.clone();
        backup.restore(&stage);
        stage.registry.turn_back(with_memory);
        start(&stage, [B, C, WRITER, READER]);
        expect_not(&stage, old).await
    });
}

#[test]
fn a_value_does_not_return_when_its_tombstones_are_destroyed_and_the_registry_is_restored() {
    holds_thanks_to(Rule::UnvouchedSurvivors, async |stage| {
        let (old, backup) = (value(&stage).await, Backup::with_drives_of(&stage, &[]).await);
        stage.machine(C).crash(Crash::Power);
        stage.client(WRITER).delete(KEY).await.expect("two members are well");
        backup.restore(&stage);
        stage.wipe_a_and_b();
        start(&stage, FOUNDERS);
        until("C votes", || stage.disk(C).unsynced.is_empty() && serves(&stage, C)).await?;
        expect_not(&stage, old).await?;
        expect_doubt(&stage).await?;
        // No record of the delete is left, so the operator accepts the value.
        stage.order(Operation::AcceptSurvivors).await?;
        expect_service(&stage, old).await
    });
}

/// Whatever happens before its first round, the survivor stays unvouched.
#[test]
fn nor_does_it_if_the_survivor_restarts_or_the_registry_is_rebuilt_first() {
    for event in ["crash", "stop", "power cut", "rebuild"] {
        holds(async move |stage| {
            let (old, backup) = (value(&stage).await, Backup::with_drives_of(&stage, &[]).await);
            stage.machine(C).crash(Crash::Power);
            stage.client(WRITER).delete(KEY).await.expect("two members are well");
            backup.restore(&stage);
            stage.wipe_a_and_b();
            let no_rounds = [A, B, C].map(|node| stage.hold_change(node, "FinishRound"));
            start(&stage, FOUNDERS);
            until("C serves", || serves(&stage, C)).await?;
            match event {
                "crash" => stage.restart(C),
                "stop" => {
                    stage.machine(C).stop().await;
                    start(&stage, [C]);
                }
                "power cut" => {
                    cut_all_power(&stage);
                    start(&stage, FOUNDERS);
                }
                _ => {
                    stage.let_reports_pass().await;
                    stage.registry.restore(State::default());
                    stage.order(REBUILD).await?;
                }
            }
            drop(no_rounds);
            until("C votes", || stage.disk(C).unsynced.is_empty() && serves(&stage, C)).await?;
            expect_not(&stage, old).await?;
            expect_doubt(&stage).await
        });
    }
}

/// The simulator cannot copy a process. Four machines that hear nothing after some moment are in
/// the state that they would be turned back to, so they stand in for those. They are the members and
/// [`READER`]. Gives the cuts, the other nodes, and the registry as it was at that moment.
pub async fn replace_unaware_members(
    stage: &Stage,
) -> Result<(Vec<Cut>, Vec<NodeId>, State), Violation> {
    for _ in 0..3 {
        stage.add_newcomer().await?;
    }
    stage.until_whole().await?;
    let former = stage.holders(KEY);
    let members = former.iter().filter_map(|&disk| Some(stage.map().disk(disk)?.node));
    let frozen: Vec<_> = members.chain([READER]).collect();
    let others: Vec<_> = stage.addresses().filter(|it| !frozen.contains(it)).collect();
    let apart: Vec<_> = frozen.iter().map(|&node| stage.cut(node, others.clone())).collect();
    let backup = stage.registry.backup();

    let replace = Operation::DeclareLost(former);
    until_nothing(async || stage.operate(WRITER, replace.clone()).await.err()).await?;
    Ok((apart, others, backup))
}

async fn turn_back_former_members(stage: Stage, registry_is_restored: bool) -> Played {
    let old = value(&stage).await;
    let (apart, others, backup) = replace_unaware_members(&stage).await?;
    let put = || stage.client(WRITER).hanging_up_after(ms(500)).put(KEY, 100);
    until_nothing(async || Some(put().await.err()?.to_string())).await?;
    if registry_is_restored {
        let away = stage.machines().into_iter().filter(|it| others.contains(&it.id));
        away.for_each(|machine| machine.crash(Crash::Power));
        stage.registry.restore(backup);
        drop(apart);
    }
    expect_not(&stage, old).await
}

#[test]
#[should_panic(expected = "all say: the cluster went back on an acknowledged write")]
fn known_issue_former_members_that_are_turned_back_with_their_memory_serve_an_old_value() {
    holds_with(uncached_with_memory_snapshots, async |stage| {
        turn_back_former_members(stage, false).await
    });
}

/// They seem to have run through a restart of the registry, so they do not wait.
#[test]
#[should_panic(expected = "all say: the cluster went back on an acknowledged write")]
fn known_issue_nodes_that_are_turned_back_with_their_memory_believe_a_restored_registry() {
    holds_with(uncached_with_memory_snapshots, async |stage| {
        turn_back_former_members(stage, true).await
    });
}

#[test]
fn a_withdrawn_right_does_not_return_with_a_restored_registry() {
    holds(async |stage| {
        let reshape = async |change| {
            let writer = stage.machine(WRITER);
            let made = writer.perform(async |host| host.restore_guard().reshape(change).await);
            made.await.expect("it runs").expect("all is well");
        };
        let (id, secret, name) = ("reader".into(), "secret".into(), "backups".into());
        let key = AccessKey {
            id,
            secret,
            name,
            all_buckets: Some(Right::Read),
            creates_buckets: false,
            expires_s: None,
        };
        reshape(Change::PutAccessKey(key)).await;
        let backup = Backup::with_drives_of(&stage, &[]).await;
        reshape(Change::Grant { id: "reader".into(), grant: Grant::AllBuckets(None) }).await;
        backup.restore(&stage);
        start(&stage, FOUNDERS);
        sleep(ms(4000)).await;

        let reader = stage.machine(READER);
        let is_allowed = reader.perform(async |host| {
            let right =
                |map: &Map| map.access_key("reader").and_then(|it| it.all_buckets).ok_or(());
            matches!(host.coordinator().look_up(right).await, Ok(Ok(_)))
        });
        match is_allowed.await {
            Some(true) => Err(Violation("a right that was withdrawn is back".into())),
            _ => Ok(()),
        }
    });
}
