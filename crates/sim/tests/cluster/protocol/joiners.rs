//! Gets of young versions, while a disk joins.

use cairn_cluster::Operation;
use cairn_map::Rule;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::trace;
use cairn_sim::cluster::{Layout, ms, until};

use crate::stage::*;

const SKIPPED: &str = "read-of-settled-version";

/// So that the floor does not pass the scene's versions.
fn seldom_sealed(layout: &mut Layout) {
    layout.upkeep.seal_every = ms(10_000);
}

async fn let_it_settle(stage: &Stage) {
    sleep(stage.layout.upkeep.report_every * 3).await;
}

async fn move_c_to_d(stage: &Stage) -> Played {
    stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
    until("D is joining", || stage.map().moving().next().is_some()).await
}

/// D is then the only member that is left.
async fn finish_the_move_and_lose_the_others(stage: &Stage) -> Played {
    until("D has its seat", || stage.map().moving().next().is_none()).await?;
    stage.wipe_a_and_b();
    stage.probe().await;
    Ok(())
}

#[test]
fn a_get_of_a_settled_version_does_not_wait_for_the_joining_disk() {
    holds_with(seldom_sealed, async |stage| {
        stage.add_newcomer().await?;
        let_it_settle(&stage).await;
        let (round, pulls) = (stage.hold_rounds(D), stage.hold(READER, [D], "Pull"));
        move_c_to_d(&stage).await?;
        sleep(ms(100)).await;
        assert!(matches!(stage.client(READER).get(KEY).await, Ok(Some(_))));
        assert_eq!((pulls.caught(), trace::counted(SKIPPED)), (0, 1));
        assert!(stage.disk(D).is_unmarked(PARTITION));
        drop((round, pulls));
        finish_the_move_and_lose_the_others(&stage).await
    });
}

#[test]
fn a_failed_put_that_the_joiners_round_has_missed_reaches_it_before_it_is_shown() {
    let rule = Rule::OnlySettledVersionsSkipTheJoiner;
    holds_with_and_thanks_to(seldom_sealed, rule, async |stage| {
        stage.add_newcomer().await?;
        let record = stage.hold_change(D, "FinishRound");
        move_c_to_d(&stage).await?;
        stage.until_caught(&record, 1).await?;

        let _commit = stage.hold(WRITER, [D], "Commit");
        let _mark = stage.hold_change(WRITER, "MarkBehind");
        assert!(stage.client(WRITER).hanging_up_after(ms(100)).put(KEY, 200).await.is_err());
        let _copies = (stage.hold_rounds(D), stage.hold(C, [A, B, D], "HandOver"));
        let_it_settle(&stage).await;
        stage.client(READER).get(KEY).await.expect("every disk answers");
        drop(record);
        finish_the_move_and_lose_the_others(&stage).await
    });
}
