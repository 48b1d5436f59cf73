//! A cluster goes on from a backup, and then a disk of the history that it has lost returns.

use std::cell::Cell;
use std::time::Duration;

use cairn_bench::history::Condition;
use cairn_cluster::notes::{self, StampNote, Vow};
use cairn_cluster::{Error, Operation, OperationError, key};
use cairn_map::registry::{Call, State};
use cairn_map::{Change, Landmark, NodeId, Rule};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::trace;
use cairn_sim::cluster::{Crash, Layout, Value, ms, until, until_nothing};

use crate::dates::clocks::set_clock;
use crate::hand_over::old_copies::delete_without_trace;
use crate::losses::remains::rot_a_leaf_at_a;
use crate::operation::old_notes::old_vow;
use crate::recovery::registry_runs::{
    Backup, FOUNDERS, cut_all_power, expect_service, replace_unaware_members, serves, start,
    troubles, value,
};
use crate::stage::*;

const E: NodeId = NodeId(7);
const F: NodeId = NodeId(8);

/// A keeps a write of a lost history, and is declared lost while it is away. B and C then take a put,
/// and A returns. If `is_conditional`, both writes replace one version, and differ only in `born`.
async fn outlive_a_lost_history(
    stage: Stage,
    is_conditional: bool,
    rebuilds_first: bool,
) -> Played {
    let (old, backup) = (value(&stage).await, Backup::with_drives_of(&stage, &[B, C]).await);
    for _ in 0..20 {
        stage.restart(A);
        until("it serves", || serves(&stage, A)).await?;
    }
    stage.until_whole().await?;
    let (writer, is_old) = (stage.client(WRITER), Condition::Is(old.id));
    match is_conditional {
        true => writer.delete_if(KEY, is_old).await.expect("all are well"),
        false => stage.put().await?,
    }
    backup.restore(&stage);
    start(&stage, [B, C, WRITER, READER]);
    if rebuilds_first {
        let (without, with) = (vec!["n1".into()], Vec::new());
        stage.order(Operation::RebuildRegistry { without, with }).await?;
    }
    stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
    until("both serve", || serves(&stage, B) && serves(&stage, C)).await?;
    sleep(ms(3000)).await;
    let later = match is_conditional {
        true => writer.put_if(KEY, 300, is_old).await,
        false => writer.put(KEY, 300).await,
    };
    let later = later.expect("B and C flush it");
    if !rebuilds_first {
        return expect_to_outlast_the_return(&stage, A, later).await;
    }
    expect_to_outlast_a_late_return(&stage, later).await
}

/// The registry was rebuilt without A, so A asks for no rebuild.
async fn expect_to_outlast_a_late_return(stage: &Stage, later: Value) -> Played {
    stage.machine(A).start();
    until("it has diverged", || diverged(stage) == [A]).await?;
    expect_divergence(stage, &[A]).await?;
    give_up_the_diverged(stage).await?;
    expect_service(stage, later).await
}

fn undone() -> Violation {
    Violation("the cluster went back on a later put, for a write of the lost history".into())
}

#[test]
fn a_disk_that_was_declared_lost_after_a_restore_returns_and_undoes_no_put() {
    holds_uncached(async |stage| outlive_a_lost_history(stage, false, false).await);
}

#[test]
fn a_disk_that_was_declared_lost_after_a_restore_returns_and_undoes_no_conditional_put() {
    holds_uncached(async |stage| outlive_a_lost_history(stage, true, false).await);
}

#[test]
fn a_lost_history_undoes_no_put_if_the_registry_is_rebuilt_before_its_disk_is_declared_lost() {
    for is_conditional in [false, true] {
        holds_uncached(async move |stage| {
            outlive_a_lost_history(stage, is_conditional, true).await
        });
    }
}

/// How an operator has B and C serve without A.
#[derive(Clone, Copy, PartialEq)]
enum Word {
    DeclareLost,
    Trust,
    Rebuild,
}

async fn go_on_without_a(stage: &Stage, word: Word) -> Played {
    start(stage, [B, C, WRITER, READER]);
    if word == Word::Rebuild {
        let (without, with) = (vec!["n1".into()], Vec::new());
        stage.order(Operation::RebuildRegistry { without, with }).await?;
    }
    let declare = Operation::DeclareLost(vec![stage.disk(A).id]);
    stage.order(if word == Word::Trust { Operation::TrustRegistry } else { declare }).await?;
    until("both serve", || serves(stage, B) && serves(stage, C)).await
}

/// Takes more epochs than a restored cluster needs to serve again, and ratifies the last of them.
async fn put_much_later(stage: &Stage) -> Played {
    for _ in 0..20 {
        stage.restart(A);
        until("it serves", || serves(stage, A)).await?;
    }
    stage.until_whole().await?;
    stage.raise_the_floor().await?;
    stage.put().await
}

/// As soon as the cluster takes it.
pub async fn put_at_once(stage: &Stage) -> Result<Value, Violation> {
    let acknowledged = Cell::new(None);
    until_nothing(async || {
        let outcome = stage.client(WRITER).put(KEY, 300).await;
        outcome.map(|it| acknowledged.set(Some(it))).err().map(|error| format!("{error:?}"))
    })
    .await?;
    Ok(acknowledged.get().expect("it was just set"))
}

pub fn diverged(stage: &Stage) -> Vec<NodeId> {
    let machines = stage.machines().into_iter();
    machines.filter(|it| !it.diverged_slots().is_empty()).map(|it| it.id).collect()
}

/// Done when every disk has either been admitted or has diverged.
async fn rebuild(stage: &Stage, operation: Operation) -> Played {
    stage.order(operation.clone()).await?;
    // If the lost history was rebuilt too, its disk may ask for one more.
    sleep(ms(3000)).await;
    if troubles(stage).await.contains("seen a later map") {
        stage.order(operation).await?;
    }
    until("all have answered", || stage.map().unheard().next().is_none()).await?;
    sleep(ms(7000)).await;
    Ok(())
}

/// Until an operator has chosen, [`KEY`] gives errors, the disks of `nodes` keep what they had, and the
/// status says what to do.
pub async fn expect_divergence(stage: &Stage, nodes: &[NodeId]) -> Played {
    let found = stage.client(READER).hanging_up_after(ms(2000)).get(KEY).await;
    if found.is_ok() {
        return Err(Violation(format!("two histories were merged, and a get gives {found:?}")));
    }
    assert_eq!(diverged(stage), nodes);
    let told = troubles(stage).await;
    for advice in ["has diverged", "--export FOLDER", "`cairn admin accept-survivors`"] {
        assert!(told.contains(advice), "{told}");
    }
    Ok(())
}

/// Takes the diverged disks out, and accepts what the others have.
pub async fn give_up_the_diverged(stage: &Stage) -> Played {
    for node in diverged(stage) {
        let map = stage.map();
        let own = map.node_named(&format!("n{}", node.0)).into_iter().flat_map(|it| &it.disks);
        let live = Vec::from_iter(own.copied().filter(|&it| !map.seated(it).is_lost()));
        stage.order(Operation::DeclareLost(live)).await?;
        stage.wipe(node);
    }
    until_nothing(async || {
        stage.operate(READER, Operation::AcceptSurvivors).await.ok();
        sleep(ms(500)).await;
        stage.map().troubles().first().map(ToString::to_string)
    })
    .await
}

/// What a client that reads [`KEY`] from an export of the drive of `node` would get.
fn exported(stage: &Stage, node: NodeId) -> Option<Vec<u8>> {
    let autopsy = stage.machine(node).drives()[0].contents().autopsy();
    autopsy.read(&stage.store_key(KEY)).map(|(_, body)| body)
}

/// The other side has taken the `later` put. `node` returns, and the disks of `losers` diverge.
async fn expect_to_outlast(stage: &Stage, node: NodeId, losers: &[NodeId], later: Value) -> Played {
    let exports = || Vec::from_iter(losers.iter().map(|&it| exported(stage, it)));
    let before = exports();
    stage.machine(node).start();
    rebuild(stage, REBUILD).await?;
    let salvaged = stage.client(READER).hanging_up_after(ms(2000)).get_salvaged(KEY).await;
    if salvaged.is_ok_and(|it| it != Some(later)) {
        return Err(undone());
    }
    expect_divergence(stage, losers).await?;
    assert_eq!(exports(), before);
    give_up_the_diverged(stage).await?;
    expect_service(stage, later).await
}

async fn expect_to_outlast_the_return(stage: &Stage, node: NodeId, later: Value) -> Played {
    expect_to_outlast(stage, node, &[node], later).await
}

/// A floor of the lost history may have cast a doubt.
async fn expect_to_stay(stage: &Stage, later: Value) -> Played {
    sleep(ms(10_000)).await;
    let found = stage.client(READER).get_salvaged(KEY).await;
    match found.expect("all are well") == Some(later) {
        true => Ok(()),
        false => Err(undone()),
    }
}

/// A is still a member when it returns.
#[test]
fn a_lost_history_undoes_no_put_after_the_registry_was_trusted_by_mistake() {
    holds_uncached(async |stage| {
        let backup = Backup::with_drives_of(&stage, &[B, C]).await;
        put_much_later(&stage).await?;
        backup.restore(&stage);
        go_on_without_a(&stage, Word::Trust).await?;
        expect_to_outlast_the_return(&stage, A, put_at_once(&stage).await?).await
    });
}

/// Its version is only a step above the old one, and so below the lost put's. A must not be a member
/// again, though it keeps the map of the lost history.
#[test]
fn a_plain_put_of_a_lost_history_undoes_no_later_conditional_one() {
    for is_ratified in [true, false] {
        holds_uncached(async move |stage| {
            let (old, backup) =
                (value(&stage).await, Backup::with_drives_of(&stage, &[B, C]).await);
            put_much_later(&stage).await?;
            stage.let_reports_pass().await;
            stage.machine(A).crash(Crash::Power);
            backup.restore_only(&stage, &[B, C, WRITER, READER]);
            let held = (!is_ratified).then(|| FOUNDERS.map(|it| stage.hold_change(it, "Ratify")));
            go_on_without_a(&stage, Word::DeclareLost).await?;
            sleep(ms(3000)).await;
            let writer = stage.client(WRITER).hanging_up_after(ms(2000));
            let later = writer.put_if(KEY, 300, Condition::Is(old.id)).await;
            assert!(later.is_ok() || !is_ratified);
            if let Ok(later) = later {
                drop(held);
                return expect_to_outlast_the_return(&stage, A, later).await;
            }
            stage.machine(A).start();
            stage.order(REBUILD).await
        });
    }
}

/// As after a backup for which everything was stopped.
#[test]
fn a_lost_history_that_has_leapt_too_undoes_no_put() {
    for word in [Word::DeclareLost, Word::Trust] {
        holds_uncached(async move |stage| {
            let backup = Backup::with_drives_of(&stage, &[B, C]).await;
            for _ in 0..2 {
                cut_all_power(&stage);
                start(&stage, FOUNDERS);
                until("it serves", || serves(&stage, A)).await?;
                stage.until_whole().await?;
            }
            put_much_later(&stage).await?;
            backup.restore(&stage);
            go_on_without_a(&stage, word).await?;
            expect_to_outlast_the_return(&stage, A, put_at_once(&stage).await?).await
        });
    }
}

/// Gives a backup from before the rebuild.
async fn put_in_a_rebuilt_history(stage: &Stage) -> Result<Backup, Violation> {
    let backup = Backup::with_drives_of(stage, &[B, C]).await;
    stage.registry.restore(State::default());
    stage.order(REBUILD).await?;
    stage.until_whole().await?;
    put_much_later(stage).await?;
    Ok(backup)
}

async fn outlive_a_rebuilt_history(stage: Stage, word: Word) -> Played {
    put_in_a_rebuilt_history(&stage).await?.restore(&stage);
    go_on_without_a(&stage, word).await?;
    expect_to_outlast_the_return(&stage, A, put_at_once(&stage).await?).await
}

#[test]
fn a_lost_history_that_was_rebuilt_undoes_no_put_after_another_rebuild_from_the_same_copies() {
    holds_uncached(async |stage| outlive_a_rebuilt_history(stage, Word::Rebuild).await);
}

/// A rebuild goes beyond every leap, so no leap goes beyond a rebuild.
#[test]
fn a_lost_history_that_was_rebuilt_undoes_no_put() {
    holds_thanks_to(Rule::OneHistory, async |stage| {
        outlive_a_rebuilt_history(stage, Word::DeclareLost).await
    });
}

/// The mirror image of that scene. The rebuilt history has the later put, and the earlier clocks.
#[test]
fn a_history_that_was_rebuilt_under_slow_clocks_keeps_its_put_against_one_that_had_leapt() {
    holds_uncached(async |stage| {
        let first = Backup::with_drives_of(&stage, &[A, B, C]).await;
        cut_all_power(&stage);
        go_on_without_a(&stage, Word::DeclareLost).await?;
        put_at_once(&stage).await?;
        let leapt = Backup::with_drives_of(&stage, &[B, C]).await;

        first.restore(&stage);
        stage.registry.restore(State::default());
        start(&stage, FOUNDERS);
        FOUNDERS.into_iter().for_each(|node| set_clock(&stage, node, -3_600_000));
        stage.order(REBUILD).await?;
        stage.until_whole().await?;
        stage.order(Operation::AcceptTime { seen_ms: None }).await?;
        let later = put_at_once(&stage).await?;
        stage.let_reports_pass().await;

        stage.machine(A).crash(Crash::Power);
        leapt.restore_only(&stage, &[B, C, WRITER, READER]);
        start(&stage, [B, C, WRITER, READER]);
        expect_to_outlast(&stage, A, &[B, C], later).await
    });
}

/// The rebuilt history has the earlier put, and is restored once more. A has only its later one.
#[test]
fn a_rebuilt_history_that_is_restored_does_not_undo_a_later_put_of_another() {
    holds_thanks_to(Rule::OneHistory, async |stage| {
        let first = Backup::with_drives_of(&stage, &[A, B, C]).await;
        cut_all_power(&stage);
        stage.registry.restore(State::default());
        go_on_without_a(&stage, Word::Rebuild).await?;
        let earlier = put_at_once(&stage).await?;
        let rebuilt = Backup::with_drives_of(&stage, &[B, C]).await;

        first.restore(&stage);
        start(&stage, FOUNDERS);
        let later = put_at_once(&stage).await?;
        stage.until_whole().await?;
        rebuilt.restore(&stage);
        start(&stage, FOUNDERS);
        sleep(ms(10_000)).await;
        if stage.client(READER).hanging_up_after(ms(2000)).get(KEY).await == Ok(Some(earlier)) {
            return Err(undone());
        }
        expect_divergence(&stage, &[A]).await?;
        assert_eq!(exported(&stage, A), Some(later.bytes(0..later.size_bytes).to_vec()));
        give_up_the_diverged(&stage).await?;
        // The operator puts it back from the export.
        let put_back = put_at_once(&stage).await?;
        expect_service(&stage, put_back).await
    });
}

/// The restored machines take it to be an hour before the lost history.
async fn outlive_with_slow_clocks(stage: Stage, has_leapt: bool, word: Word) -> Played {
    let backup = Backup::with_drives_of(&stage, &[B, C]).await;
    if has_leapt {
        cut_all_power(&stage);
        start(&stage, FOUNDERS);
        until("it serves", || serves(&stage, A)).await?;
    }
    put_much_later(&stage).await?;
    backup.restore(&stage);
    for node in [B, C, WRITER, READER] {
        stage.machine(node).start();
        let life = stage.machine(node).life().expect("it has started");
        life.runtime.set_wall_error_ms(-3_600_000);
    }
    go_on_without_a(&stage, word).await?;
    stage.order(Operation::AcceptTime { seen_ms: None }).await?;
    let later = put_at_once(&stage).await?;
    if word != Word::Rebuild {
        return expect_to_outlast_the_return(&stage, A, later).await;
    }
    expect_to_outlast_a_late_return(&stage, later).await
}

#[test]
fn a_rebuild_is_beyond_a_leap_that_its_copies_never_saw_whatever_the_clocks_say() {
    holds_uncached(async |stage| outlive_with_slow_clocks(stage, true, Word::Rebuild).await);
}

#[test]
fn a_lost_history_that_has_not_leapt_undoes_no_put_whatever_the_clocks_say() {
    holds_uncached(async |stage| outlive_with_slow_clocks(stage, false, Word::DeclareLost).await);
}

#[test]
fn a_lost_history_that_has_leapt_undoes_no_put_if_the_clocks_went_back_too() {
    holds_thanks_to(Rule::OneHistory, async |stage| {
        outlive_with_slow_clocks(stage, true, Word::DeclareLost).await
    });
}

/// The registry goes back with its memory, so nothing leaps, and B and C use the epochs of the lost history
/// again. Gives their put. A is away, and has its own folder if it `remembers`.
async fn go_back_with_memory(
    stage: &Stage,
    has_leapt: bool,
    remembers: bool,
) -> Result<Value, Violation> {
    let backup = Backup::with_drives_of(stage, &[B, C]).await;
    if has_leapt {
        cut_all_power(stage);
        start(stage, FOUNDERS);
        until("it serves", || serves(stage, A)).await?;
    }
    put_much_later(stage).await?;
    stage.let_reports_pass().await;
    let with_memory = backup.registry.clone();
    stage.machine(A).crash(Crash::Power);
    backup.restore_only(stage, &FOUNDERS[usize::from(remembers)..]);
    stage.registry.turn_back(with_memory);
    start(stage, [B, C, WRITER, READER]);
    put_at_once(stage).await
}

#[test]
fn a_lost_history_undoes_no_put_after_the_registry_went_back_with_its_memory() {
    for has_leapt in [false, true] {
        holds_thanks_to(Rule::OneHistory, async move |stage| {
            let later = go_back_with_memory(&stage, has_leapt, false).await?;
            expect_to_outlast_the_return(&stage, A, later).await
        });
    }
}

/// The lost put changed no map, so A has nothing to object to. A conditional put sorts below it.
#[test]
fn a_put_that_changed_no_map_undoes_no_later_conditional_one() {
    for (is_declared_lost, is_rebuilt) in
        [(false, false), (true, false), (false, true), (true, true)]
    {
        holds_uncached(async move |stage| {
            let (old, backup) =
                (value(&stage).await, Backup::with_drives_of(&stage, &[B, C]).await);
            let lost = put_at_once(&stage).await?;
            let after = backup.registry.head().expect("it has a log");
            stage
                .registry
                .execute(Call::Append { after, delta: Change::encode(&[]) })
                .expect("that is its head");
            let with_memory = backup.registry.clone();
            backup.restore(&stage);
            stage.registry.turn_back(with_memory);
            start(&stage, [B, C, WRITER, READER]);
            if is_declared_lost {
                stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
            }
            sleep(ms(5000)).await;
            let writer = stage.client(WRITER).hanging_up_after(ms(2000));
            let later = writer.put_if(KEY, 300, Condition::Is(old.id)).await;
            // Members that have restarted ask the third for failed puts, unless it is lost.
            assert_eq!(later.is_ok(), is_declared_lost);
            if is_rebuilt {
                stage.registry.restore(State::default());
            }
            stage.machine(A).start();
            if is_rebuilt {
                rebuild(&stage, REBUILD).await?;
            }
            match later {
                Ok(later) => expect_to_stay(&stage, later).await,
                Err(_) => expect_to_stay(&stage, lost).await,
            }
        });
    }
}

/// The lost history changed the map, but no disk opened in it, so A is admitted though it is late.
#[test]
fn a_late_disk_that_only_went_further_than_the_copy_undoes_no_conditional_put() {
    holds_uncached(async |stage| {
        let (old, backup) = (value(&stage).await, Backup::with_drives_of(&stage, &[B, C]).await);
        stage.raise_the_floor().await?;
        stage.put().await?;
        backup.restore(&stage);
        go_on_without_a(&stage, Word::Rebuild).await?;
        sleep(ms(3000)).await;
        let later = stage.client(WRITER).put_if(KEY, 300, Condition::Is(old.id)).await;
        stage.machine(A).start();
        expect_to_stay(&stage, later.expect("B and C flush it")).await
    });
}

/// The members and the registry go back with their memory, to before the members were replaced. Their
/// put changes no map, so it looks as if it had been taken just before that moment.
#[test]
#[should_panic(expected = "all say: the cluster went back on a later put")]
fn known_issue_a_put_is_undone_if_its_members_and_the_registry_went_back_with_their_memory() {
    holds_uncached(async |stage| {
        let (apart, others, with_memory) = replace_unaware_members(&stage).await?;
        put_at_once(&stage).await?;
        let away =
            Vec::from_iter(stage.machines().into_iter().filter(|it| others.contains(&it.id)));
        away.iter().for_each(|machine| machine.crash(Crash::Power));
        stage.registry.turn_back(with_memory);
        drop(apart);
        let later = stage.client(READER).put(KEY, 300).await.expect("its members flush it");
        away.iter().for_each(|machine| machine.start());
        rebuild(&stage, REBUILD).await?;
        match stage.client(READER).hanging_up_after(ms(2000)).get(KEY).await {
            Ok(found) if found != Some(later) => Err(undone()),
            _ => Ok(()),
        }
    });
}

pub fn pass_epochs(stage: &Stage, count: usize) {
    let (mut head, delta) =
        (stage.registry.backup().head().expect("it has a log"), Change::encode(&[]));
    for _ in 0..count {
        let append = Call::Append { after: head, delta: delta.clone() };
        stage.registry.execute(append).expect("that is its head");
        head = head.after(&delta);
    }
}

/// A has no digest left of the epochs that B and C have used again.
#[test]
fn nor_does_one_that_went_on_for_more_epochs_than_a_map_remembers() {
    holds_uncached(async |stage| {
        let backup = Backup::with_drives_of(&stage, &[B, C]).await;
        pass_epochs(&stage, (1 << 15) + 1000);
        stage.raise_the_floor().await?;
        stage.put().await?;
        let with_memory = backup.registry.clone();
        backup.restore(&stage);
        stage.registry.turn_back(with_memory);
        start(&stage, [B, C, WRITER, READER]);
        expect_to_outlast_the_return(&stage, A, put_at_once(&stage).await?).await
    });
}

/// The map of A is ratified further, so the registry is rebuilt from that, and B and C diverge.
#[test]
fn an_operator_can_keep_the_side_that_has_diverged() {
    for has_leapt in [false, true] {
        holds_uncached(async move |stage| {
            let later = go_back_with_memory(&stage, has_leapt, true).await?;
            stage.machine(A).start();
            rebuild(&stage, REBUILD).await?;
            expect_divergence(&stage, &[B, C]).await?;
            assert!(troubles(&stage).await.contains("To keep its side instead, stop the nodes"));
            let refusal = OperationError::RegistryIsSound.to_string();
            assert_eq!(stage.operate(READER, REBUILD).await, Err(refusal));

            stage.machine(A).stop().await;
            let (without, with) = (vec!["n1".into()], Vec::new());
            stage.order(Operation::RebuildRegistry { without, with }).await?;
            [B, C].into_iter().for_each(|node| stage.restart(node));
            until("both serve", || serves(&stage, B) && serves(&stage, C)).await?;
            stage.machine(A).start();
            until("it has diverged", || diverged(&stage) == [A]).await?;
            expect_divergence(&stage, &[A]).await?;
            give_up_the_diverged(&stage).await?;
            expect_service(&stage, later).await
        });
    }
}

/// Every folder goes back once more, so the copy is from before the two histories parted.
#[test]
fn two_histories_that_both_go_beyond_the_copy_are_not_merged() {
    holds_uncached(async |stage| {
        let first = Backup::with_drives_of(&stage, &[]).await;
        go_back_with_memory(&stage, false, false).await?;
        first.restore(&stage);
        start(&stage, FOUNDERS);
        rebuild(&stage, REBUILD).await?;
        let losers = if diverged(&stage) == [A] { vec![A] } else { vec![B, C] };
        expect_divergence(&stage, &losers).await
    });
}

/// The disk that diverged is still there, and has been declared lost.
#[test]
fn a_diverged_disk_stays_closed_through_a_power_cut_and_another_rebuild() {
    holds_uncached(async |stage| {
        let later = go_back_with_memory(&stage, false, false).await?;
        let before = exported(&stage, A);
        stage.machine(A).start();
        rebuild(&stage, REBUILD).await?;
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        stage.let_reports_pass().await;
        for is_lost in [false, true] {
            cut_all_power(&stage);
            start(&stage, FOUNDERS);
            if is_lost {
                stage.registry.restore(State::default());
                rebuild(&stage, REBUILD).await?;
            }
            until("it has diverged", || diverged(&stage) == [A]).await?;
            until_nothing(async || {
                let found = stage.client(READER).hanging_up_after(ms(500)).get(KEY).await;
                (found != Ok(Some(later))).then(|| format!("a get gives {found:?}"))
            })
            .await?;
            assert_eq!(exported(&stage, A), before);
        }
        Ok(())
    });
}

/// A is away all the while, or comes back from an old image, and each step is followed by a put.
#[test]
fn power_cuts_rebuilds_and_long_absences_make_no_disk_diverge() {
    for is_old_image in [false, true] {
        let counters = holds_uncached(async move |stage| {
            let image = stage.snapshot(A);
            put_much_later(&stage).await?;
            stage.machine(A).crash(Crash::Power);
            for folders_lag in [false, true, true] {
                let backup = Backup::with_drives_of(&stage, &[]).await;
                stage.restart(B);
                put_at_once(&stage).await?;
                cut_all_power(&stage);
                start(&stage, [B, C, WRITER, READER]);
                stage.order(Operation::TrustRegistry).await?;
                put_at_once(&stage).await?;
                if folders_lag {
                    backup.restore_only(&stage, &[B, C, WRITER, READER]);
                    start(&stage, [B, C, WRITER, READER]);
                }
                stage.registry.restore(State::default());
                let (without, with) = (vec!["n1".into()], Vec::new());
                rebuild(&stage, Operation::RebuildRegistry { without, with }).await?;
                stage.operate(READER, Operation::DeclareLost(vec![stage.disk(A).id])).await.ok();
                until_nothing(async || {
                    stage.operate(READER, Operation::AcceptSurvivors).await.ok();
                    stage.put().await.err().map(|it| it.0)
                })
                .await?;
            }
            let last = value(&stage).await;
            match is_old_image {
                true => stage.bring_back(A, image),
                false => stage.machine(A).start(),
            }
            stage.until_whole().await?;
            expect_service(&stage, last).await
        });
        assert_eq!(counters.get("disk-diverged"), 0);
    }
}

/// Its vow is in an earlier release's form, and it has no timeline.
pub async fn forget_timeline(stage: &Stage, node: NodeId) {
    let machine = stage.machine(node);
    let erased = machine.perform(async |host| {
        let store = &host.replicas()[0].store;
        let page =
            store.scan(key::local(b"timeline/"), Some(key::local(b"timeline0")), 4096).await?;
        assert!(!page.entries.is_empty());
        for (key, stat) in page.entries {
            store.forget(key, stat.version).await?;
        }
        let vow: Vow = notes::read(store).await?.expect("it has one");
        notes::forget::<Vow>(store, &()).await?;
        store.delete(key::local(b"vow"), old_vow(vow)).await?;
        store.flush().await
    });
    erased.await.expect("it runs").expect("its disk is well");
    stage.machine(node).crash(Crash::Power);
}

#[test]
fn disks_of_an_earlier_release_are_admitted_and_keep_a_timeline_from_their_first_start() {
    for is_rebuilt in [false, true] {
        holds_uncached(async move |stage| {
            put_much_later(&stage).await?;
            let last = value(&stage).await;
            for node in [A, B, C] {
                forget_timeline(&stage, node).await;
            }
            start(&stage, [A, B, C]);
            if is_rebuilt {
                stage.registry.restore(State::default());
                rebuild(&stage, REBUILD).await?;
            }
            expect_service(&stage, last).await?;
            stage.until_whole().await?;
            let later = go_back_with_memory(&stage, false, false).await?;
            expect_to_outlast_the_return(&stage, A, later).await
        });
    }
}

#[test]
fn a_lost_history_undoes_no_put_if_its_disk_has_not_opened_since_the_upgrade() {
    holds_uncached(async |stage| {
        let backup = put_in_a_rebuilt_history(&stage).await?;
        forget_timeline(&stage, A).await;
        backup.restore(&stage);
        go_on_without_a(&stage, Word::DeclareLost).await?;
        expect_to_outlast_the_return(&stage, A, put_at_once(&stage).await?).await
    });
}

pub async fn put_notes_back(stage: &Stage, node: NodeId, landmark: Landmark) {
    let machine = stage.machine(node);
    let put_back = machine.perform(async move |host| {
        let store = &host.replicas()[0].store;
        let stamp: StampNote = notes::read(store).await?.expect("it has one");
        notes::forget::<StampNote>(store, &()).await?;
        notes::forget::<Vow>(store, &()).await?;
        notes::write(store, &(), &StampNote { landmark, ..stamp }).await?;
        notes::write(store, &(), &Vow { landmark, blocks: 0 }).await
    });
    put_back.await.expect("it runs").expect("its disk is well");
}

/// Every disk has a put from after its last note.
async fn crash_under_an_earlier_release(stage: &Stage) -> Result<Value, Violation> {
    let landmark = stage.registry.backup().head().expect("it has a log").into();
    pass_epochs(stage, 50);
    stage.raise_the_floor().await?;
    stage.put().await?;
    let (last, quiet) = (value(stage).await, [A, B, C].map(|node| stage.isolate(node)));
    sleep(ms(1000)).await;
    for node in [A, B, C] {
        put_notes_back(stage, node, landmark).await;
        forget_timeline(stage, node).await;
    }
    drop(quiet);
    Ok(last)
}

/// The registry is then lost during the upgrade.
async fn rebuild_from_disks_of_an_earlier_release(stage: &Stage) -> Result<Value, Violation> {
    let last = crash_under_an_earlier_release(stage).await?;
    stage.registry.restore(State::default());
    start(stage, [A, B, C]);
    stage.order(REBUILD).await?;
    Ok(last)
}

/// The images of a backup that such a release took are just like those disks.
#[test]
#[should_panic(expected = "all say: disks of one history have diverged")]
fn known_issue_a_backup_of_an_earlier_release_diverges() {
    holds_uncached(async |stage| {
        rebuild_from_disks_of_an_earlier_release(&stage).await?;
        let is_judged = |node| serves(&stage, node) || diverged(&stage).contains(&node);
        until("each disk is judged", || [A, B, C].into_iter().all(is_judged)).await?;
        match diverged(&stage).is_empty() {
            true => Ok(()),
            false => Err(Violation("disks of one history have diverged".into())),
        }
    });
}

#[test]
fn diverged_disks_of_an_earlier_release_are_admitted_on_the_word_that_nothing_was_restored() {
    holds_uncached(async |stage| {
        let last = rebuild_from_disks_of_an_earlier_release(&stage).await?;
        until("all have diverged", || diverged(&stage) == [A, B, C]).await?;
        assert!(stage.client(READER).get(KEY).await.is_err());

        stage.order(Operation::SetNeverRestored(true)).await?;
        [A, B, C].into_iter().for_each(|node| stage.restart(node));
        until("all serve", || [A, B, C].into_iter().all(|node| serves(&stage, node))).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        expect_service(&stage, last).await
    });
}

/// An earlier release noted no epoch for a put that reached every member, so A's notes are put back to
/// before it. The restored registry then uses the put's epoch again, and is never rebuilt.
/// The clock of the first put's node is `ahead_ms`.
async fn put_again_while_a_has_no_timeline(
    stage: &Stage,
    ahead_ms: i64,
) -> Result<Value, Violation> {
    let backup = Backup::with_drives_of(stage, &[B, C]).await;
    let landmark = backup.registry.head().expect("it has a log").into();
    pass_epochs(stage, 50);
    stage.raise_the_floor().await?;
    stage.set_wall_error_ms(WRITER, ahead_ms);
    stage.put().await?;
    stage.set_wall_error_ms(WRITER, 0);
    let quiet = stage.isolate(A);
    sleep(ms(1000)).await;
    put_notes_back(stage, A, landmark).await;
    forget_timeline(stage, A).await;
    drop(quiet);

    let with_memory = backup.registry.clone();
    backup.restore(stage);
    stage.registry.turn_back(with_memory);
    start(stage, [B, C, WRITER, READER]);
    let later = put_at_once(stage).await?;
    pass_epochs(stage, 100);
    Ok(later)
}

#[test]
fn a_disk_with_no_timeline_undoes_no_put_if_the_registry_went_back_with_its_memory() {
    holds_uncached(async |stage| {
        let later = put_again_while_a_has_no_timeline(&stage, 0).await?;
        let before = exported(&stage, A);
        stage.machine(A).start();
        expect_to_stay(&stage, later).await?;
        expect_divergence(&stage, &[A]).await?;
        assert_eq!(exported(&stage, A), before);
        give_up_the_diverged(&stage).await?;
        expect_service(&stage, later).await
    });
}

#[test]
fn a_disk_with_no_timeline_undoes_no_put_if_it_opens_while_its_peers_are_away() {
    holds_uncached(async |stage| {
        let later = put_again_while_a_has_no_timeline(&stage, 0).await?;
        let apart = stage.cut(A, [B, C]);
        stage.machine(A).start();
        until("A serves or waits", || serves(&stage, A) || trace::counted("peers-awaited") > 0)
            .await?;
        drop(apart);
        expect_to_stay(&stage, later).await?;
        expect_divergence(&stage, &[A]).await
    });
}

#[test]
fn a_disk_with_no_timeline_undoes_no_put_if_its_own_came_from_a_clock_that_was_ahead() {
    holds_uncached(async |stage| {
        let later = put_again_while_a_has_no_timeline(&stage, 600_000).await?;
        stage.machine(A).start();
        expect_to_stay(&stage, later).await?;
        expect_divergence(&stage, &[A]).await
    });
}

/// Nothing is restored, but the disks are as if A had outlived a restore of the others.
#[test]
fn a_disk_with_no_timeline_and_a_failed_put_opens_on_the_word_that_nothing_was_restored() {
    holds_uncached(async |stage| {
        let landmark = stage.registry.backup().head().expect("it has a log").into();
        pass_epochs(&stage, 50);
        stage.raise_the_floor().await?;
        let (_lost, unspread) = (stage.hold(WRITER, [B, C], "Commit"), stage.cut(A, [B, C]));
        assert!(stage.client(WRITER).hanging_up_after(ms(100)).put(KEY, 200).await.is_err());
        let quiet = stage.isolate(A);
        put_notes_back(&stage, A, landmark).await;
        forget_timeline(&stage, A).await;
        drop((quiet, unspread));
        stage.machine(A).start();
        until("A has diverged", || diverged(&stage) == [A]).await?;

        stage.order(Operation::SetNeverRestored(true)).await?;
        stage.restart(A);
        until("A serves", || serves(&stage, A)).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        stage.until_whole().await
    });
}

/// The same for a disk whose notes have all rotted. The simulated operator then replaces it.
#[test]
fn a_disk_with_a_rotten_timeline_and_a_failed_put_costs_no_acknowledged_one() {
    let with_few_leaves = |layout: &mut Layout| {
        (layout.store.leaf_bytes, layout.store.memtable_bytes) = (2048, 500);
        layout.config.cache_bytes = 0;
    };
    let counters = holds_with(with_few_leaves, async |stage| {
        for nth in 0..40 {
            stage.client(WRITER).put(&format!("b{nth:02}"), 10).await.expect("all are well");
        }
        let (lost, unspread) = (stage.hold(WRITER, [B, C], "Commit"), stage.cut(A, [B, C]));
        assert!(stage.client(WRITER).hanging_up_after(ms(100)).put(KEY, 200).await.is_err());
        stage.machine(A).crash(Crash::Power);
        stage.restart(WRITER);
        drop((lost, unspread));
        rot_a_leaf_at_a(&stage, "vow");
        stage.machine(A).start();
        sleep(ms(5000)).await;
        stage.probe().await;
        Ok(())
    });
    assert!(counters.get("write-unproven") > 0, "no disk had to show its history");
}

/// Nothing is restored.
async fn start_one_disk_of_an_earlier_release(stage: &Stage) -> Result<Value, Violation> {
    let last = crash_under_an_earlier_release(stage).await?;
    stage.machine(A).start();
    until("A waits", || trace::counted("peers-awaited") > 0).await?;
    Ok(last)
}

#[test]
fn two_disks_with_no_timeline_answer_each_other_and_open_without_the_third() {
    holds_uncached(async |stage| {
        let last = start_one_disk_of_an_earlier_release(&stage).await?;
        stage.machine(B).start();
        until("both serve", || serves(&stage, A) && serves(&stage, B)).await?;
        stage.machine(C).start();
        expect_service(&stage, last).await
    });
}

#[test]
fn a_disk_with_no_timeline_opens_once_its_peers_are_declared_lost() {
    holds_uncached(async |stage| {
        start_one_disk_of_an_earlier_release(&stage).await?;
        stage.order(Operation::DeclareLost(vec![stage.disk(B).id, stage.disk(C).id])).await?;
        until("A serves", || serves(&stage, A)).await
    });
}

/// The registry is rebuilt from the map of A. If A is admitted, its writes must be on record.
#[test]
fn a_disk_that_has_not_opened_since_the_upgrade_keeps_the_other_side_out() {
    holds_uncached(async |stage| {
        let backup = Backup::with_drives_of(&stage, &[B, C]).await;
        put_much_later(&stage).await?;
        let (kept, with_memory) = (value(&stage).await, backup.registry.clone());
        stage.let_reports_pass().await;
        forget_timeline(&stage, A).await;
        backup.restore_only(&stage, &FOUNDERS[1..]);
        stage.registry.turn_back(with_memory);
        start(&stage, [B, C, WRITER, READER]);
        let later = put_at_once(&stage).await?;
        stage.machine(A).start();
        stage.order(REBUILD).await?;
        sleep(ms(10_000)).await;
        // The map that A had saved may end just before its disk's last epoch. Then A diverges, and the
        // roll call waits for the operator, as B and C have gone back and must hand over to it.
        let is_admitted = trace::counted("disk-without-timeline") == 0;
        expect_divergence(&stage, if is_admitted { &[B, C] } else { &[A] }).await?;
        for (node, value) in [(A, kept), (B, later)] {
            assert_eq!(exported(&stage, node), Some(value.bytes(0..value.size_bytes).to_vec()));
        }
        give_up_the_diverged(&stage).await?;
        // The operator puts it back from the export.
        expect_service(&stage, put_at_once(&stage).await?).await
    });
}

#[test]
fn a_lost_history_undoes_no_put_if_both_copies_of_its_disks_stamp_or_timeline_have_rotted() {
    let with_small_leaves = |layout: &mut Layout| {
        (layout.store.leaf_bytes, layout.store.memtable_bytes) = (256, 500);
        layout.config.cache_bytes = 0;
    };
    for (note, is_registry_lost) in
        [("stamp", true), ("stamp", false), ("timeline/", true), ("vow", true), ("vow", false)]
    {
        holds_with(with_small_leaves, async move |stage| {
            let backup = put_in_a_rebuilt_history(&stage).await?;
            // These push the notes out of the log, and into a leaf.
            for nth in 0..40 {
                stage.client(WRITER).put(&format!("b{nth:02}"), 10).await.expect("all are well");
            }
            stage.machine(A).crash(Crash::Power);
            rot_a_leaf_at_a(&stage, note);
            backup.restore(&stage);
            go_on_without_a(&stage, Word::DeclareLost).await?;
            let (later, before) = (put_at_once(&stage).await?, exported(&stage, A));
            stage.machine(A).start();
            match is_registry_lost {
                true => stage.registry.restore(State::default()),
                false => expect_to_stay(&stage, later).await?,
            }
            rebuild(&stage, REBUILD).await?;
            expect_to_stay(&stage, later).await?;
            expect_divergence(&stage, &[A]).await?;
            assert_eq!(exported(&stage, A), before);
            give_up_the_diverged(&stage).await?;
            expect_service(&stage, later).await
        });
    }
}

/// A is lost, and in the middle of handing over, when it is suspended and the others go back.
#[test]
fn a_hand_over_that_began_in_the_lost_history_does_not_go_on_under_the_rebuilt_map() {
    let reads_its_index = |layout: &mut Layout| {
        (layout.store.memtable_bytes, layout.store.index_cache_bytes) = (500, 0);
        layout.config.cache_bytes = 0;
    };
    holds_with(reads_its_index, async |stage| {
        let backup = Backup::with_drives_of(&stage, &[B, C]).await;
        put_much_later(&stage).await?;
        let life = stage.machine(A).life().expect("it runs");
        let pause = async {
            while trace::counted("hand-over-begun") == 0 {
                sleep(Duration::from_micros(10)).await;
            }
            life.process.pause();
        };
        let declare = stage.order(Operation::DeclareLost(vec![stage.disk(A).id]));
        futures::join!(declare, pause).0?;

        let with_memory = backup.registry.clone();
        backup.restore_only(&stage, &[B, C, WRITER, READER]);
        stage.registry.turn_back(with_memory);
        start(&stage, [B, C, WRITER, READER]);
        let later = put_at_once(&stage).await?;
        stage.registry.restore(State::default());
        go_on_without_a(&stage, Word::Rebuild).await?;
        sleep(ms(3000)).await;
        let look_ups = stage.hold(A, [B, C], "LookUp");
        life.process.resume();
        let (host, rebuilt_at) = (stage.machine(A).host(), stage.map().rebuilt_at());
        let node = host.expect("it runs").node().clone();
        until("A follows", || node.map().rebuilt_at() == rebuilt_at).await?;
        look_ups.release();
        sleep(ms(10_000)).await;
        expect_to_stay(&stage, later).await?;
        expect_divergence(&stage, &[A]).await?;
        give_up_the_diverged(&stage).await?;
        expect_service(&stage, later).await
    });
}

/// Every node that the restored cluster knows of is heard, so no operator is asked.
#[test]
fn a_node_that_joined_after_the_backup_undoes_no_later_put() {
    holds_uncached(async |stage| {
        let backup = Backup::with_drives_of(&stage, &[A, B, C]).await;
        put_much_later(&stage).await?;
        stage.add_newcomer().await?;
        let leaver = stage.disk(A).id;
        stage.order(Operation::Drain(vec![leaver])).await?;
        until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
        stage.put().await?;
        backup.restore(&stage);
        start(&stage, FOUNDERS);
        expect_to_outlast_the_return(&stage, D, put_at_once(&stage).await?).await
    });
}

/// Gives a backup from before they joined.
async fn move_to_later_nodes(stage: &Stage) -> Result<Backup, Violation> {
    let backup = Backup::with_drives_of(stage, &[A, B, C]).await;
    for _ in [D, E, F] {
        stage.add_newcomer().await?;
    }
    let leavers = [A, B, C].map(|node| stage.disk(node).id);
    stage.order(Operation::Drain(leavers.into())).await?;
    until("all have left", || !stage.holders(KEY).iter().any(|it| leavers.contains(it))).await?;
    stage.until_whole().await?;
    for _ in 0..4 {
        stage.raise_the_floor().await?;
    }
    Ok(backup)
}

async fn go_on_without_the_later_nodes(stage: &Stage, backup: Backup) -> Played {
    backup.restore(stage);
    start(stage, FOUNDERS);
    until("all serve", || [A, B, C].into_iter().all(|node| serves(stage, node))).await?;
    stage.raise_the_floor().await
}

/// Both sides have written, so the later nodes' disks diverge. They still have what they had.
async fn bring_back_the_later_nodes(stage: &Stage) -> Played {
    let exports = || [D, E, F].map(|node| exported(stage, node));
    let before = exports();
    start(stage, [D, E, F]);
    let with = [D, E, F].map(|node| format!("n{}", node.0)).into();
    rebuild(stage, Operation::RebuildRegistry { without: Vec::new(), with }).await?;
    expect_divergence(stage, &[D, E, F]).await?;
    assert_eq!(exports(), before);
    Ok(())
}

/// Only nodes that joined after the backup have the last write. The restored cluster deletes another key,
/// and raises its floor, before they return.
#[test]
fn a_floor_that_has_leapt_over_a_put_does_not_erase_it() {
    holds_uncached(async |stage| {
        let backup = move_to_later_nodes(&stage).await?;
        let put = put_at_once(&stage).await?;
        go_on_without_the_later_nodes(&stage, backup).await?;
        bring_back_the_later_nodes(&stage).await?;
        assert_eq!(exported(&stage, D), Some(put.bytes(0..put.size_bytes).to_vec()));
        give_up_the_diverged(&stage).await?;
        // The operator puts it back from the export.
        expect_service(&stage, put_at_once(&stage).await?).await
    });
}

/// What an operator does who keeps the side that lacks it.
async fn repeat_the_delete(stage: &Stage) -> Played {
    give_up_the_diverged(stage).await?;
    stage.client(WRITER).delete(KEY).await.expect("the doubt has been accepted");
    stage.until_whole().await?;
    assert_eq!(stage.client(READER).get(KEY).await, Ok(None));
    Ok(())
}

#[test]
fn a_floor_that_has_leapt_over_a_delete_does_not_undo_it() {
    holds_uncached(async |stage| {
        let backup = move_to_later_nodes(&stage).await?;
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        go_on_without_the_later_nodes(&stage, backup).await?;
        bring_back_the_later_nodes(&stage).await?;
        repeat_the_delete(&stage).await
    });
}

/// Only the floor notes of the later nodes say that it was deleted.
#[test]
fn a_floor_that_has_leapt_over_a_dropped_tombstone_does_not_undo_its_delete() {
    holds_uncached(async |stage| {
        let backup = move_to_later_nodes(&stage).await?;
        delete_without_trace(&stage).await?;
        go_on_without_the_later_nodes(&stage, backup).await?;
        bring_back_the_later_nodes(&stage).await?;
        match stage.client(READER).get(KEY).await {
            Err(Error::PossiblyStale) => repeat_the_delete(&stage).await,
            found => Err(Violation(format!("it is not in doubt: {found:?}"))),
        }
    });
}

/// The conditional put is only a step above the old value, and so sorts below the tombstone.
#[test]
fn a_delete_that_a_floor_has_leapt_over_undoes_no_later_put() {
    for is_conditional in [false, true] {
        holds_uncached(async move |stage| {
            let (old, backup) = (value(&stage).await, move_to_later_nodes(&stage).await?);
            // No client hears of it, as none could then find the old value.
            let bucket = stage.map().buckets().next().cloned().expect("the stage has one");
            let writer = stage.machine(WRITER);
            let delete =
                writer.perform(async move |it| it.coordinator().delete(&bucket, KEY).await);
            delete.await.expect("it runs").expect("all are well");
            go_on_without_the_later_nodes(&stage, backup).await?;
            let later = match is_conditional {
                true => stage.client(WRITER).put_if(KEY, 300, Condition::Is(old.id)).await,
                false => stage.client(WRITER).put(KEY, 300).await,
            };
            bring_back_the_later_nodes(&stage).await?;
            give_up_the_diverged(&stage).await?;
            expect_service(&stage, later.expect("all are well")).await
        });
    }
}
