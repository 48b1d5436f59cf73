//! No machine is restored, so no disk may be taken for one of another history.

use cairn_cluster::Operation;
use cairn_map::registry::{Call, State};
use cairn_map::{Change, NodeId};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Value, ms, until};

use crate::disks::full_disks::fill;
use crate::recovery::registry_runs::{FOUNDERS, cut_all_power, expect_service, serves, start};
use crate::recovery::two_histories::{diverged, put_at_once};
use crate::stage::*;

const ALL_BUT_A: [NodeId; 4] = [B, C, WRITER, READER];

/// The power fails, and the registry is lost, just after a restart and a put. So the maps that the
/// nodes have saved may end before the disks' timelines do. Leaves every machine down.
async fn lose_the_registry_after_a_put(stage: &Stage) -> Played {
    stage.let_reports_pass().await;
    for node in [B, C] {
        stage.restart(node);
        until("it serves", || serves(stage, node)).await?;
    }
    put_at_once(stage).await?;
    sleep(ms(20)).await;
    cut_all_power(stage);
    stage.registry.restore(State::default());
    Ok(())
}

/// Gives a put that B and C take under the rebuilt map.
async fn rebuild_without_a(stage: &Stage) -> Result<Value, Violation> {
    let (without, with) = (vec!["n1".into()], Vec::new());
    stage.order(Operation::RebuildRegistry { without, with }).await?;
    let has_opened = |node| stage.disk(node).opened_at > stage.map().rebuilt_at();
    until("both have opened", || has_opened(B) && has_opened(C)).await?;
    stage.operate(READER, Operation::DeclareLost(vec![stage.disk(A).id])).await.ok();
    put_at_once(stage).await
}

async fn expect_all_to_be_admitted(stage: &Stage, last: Value) -> Played {
    sleep(ms(10_000)).await;
    match diverged(stage).as_slice() {
        [] => expect_service(stage, last).await,
        nodes => Err(Violation(format!("nothing was restored, and {nodes:?} diverged"))),
    }
}

#[test]
fn a_disk_that_was_away_over_several_rebuilds_does_not_diverge() {
    for rebuilds in [1, 2, 3] {
        holds_uncached(async move |stage| {
            lose_the_registry_after_a_put(&stage).await?;
            start(&stage, ALL_BUT_A);
            let mut last = rebuild_without_a(&stage).await?;
            for _ in 1..rebuilds {
                stage.registry.restore(State::default());
                last = rebuild_without_a(&stage).await?;
            }
            stage.machine(A).start();
            expect_all_to_be_admitted(&stage, last).await
        });
    }
}

#[test]
fn nor_does_one_that_answers_the_second_roll_call() {
    holds_uncached(async |stage| {
        lose_the_registry_after_a_put(&stage).await?;
        start(&stage, ALL_BUT_A);
        let last = rebuild_without_a(&stage).await?;
        stage.let_reports_pass().await;
        cut_all_power(&stage);
        stage.registry.restore(State::default());
        start(&stage, FOUNDERS);
        stage.order(REBUILD).await?;
        expect_all_to_be_admitted(&stage, last).await
    });
}

/// Each has as many notes to add to its timeline as it will ever keep.
#[test]
fn full_disks_open_after_more_epochs_than_a_map_remembers_and_take_deletes() {
    holds_uncached(async |stage| {
        for node in [A, B, C] {
            fill(&stage, node, 0).await;
        }
        cut_all_power(&stage);
        let head = stage.registry.backup().head();
        let (mut head, delta) = (head.expect("it has a log"), Change::encode(&[]));
        for _ in 0..(1 << 15) + 1000 {
            let append = Call::Append { after: head, delta: delta.clone() };
            stage.registry.execute(append).expect("that is its head");
            head = head.after(&delta);
        }
        start(&stage, FOUNDERS);
        until("all serve", || [A, B, C].into_iter().all(|it| serves(&stage, it))).await?;
        stage.until_whole().await?;
        stage.registry.restore(State::default());
        stage.order(REBUILD).await?;
        sleep(ms(10_000)).await;
        assert_eq!(diverged(&stage), []);
        stage.client(WRITER).delete(KEY).await.expect("a full disk takes a delete");
        assert_eq!(stage.client(READER).get(KEY).await, Ok(None));
        Ok(())
    });
}
