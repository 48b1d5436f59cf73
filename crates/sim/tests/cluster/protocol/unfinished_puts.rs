//! Conditional writes and deletes by id must first rule out a failed put, which can take too much.

use cairn_bench::history::Condition;
use cairn_cluster::{Error, Operation};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::REGISTRY;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, ms, until};

use crate::stage::*;

async fn expect_a_conditional_put(stage: &Stage, name: &str) -> Played {
    match stage.client(WRITER).put_if(name, 100, Condition::Absent).await {
        Ok(_) => Ok(()),
        Err(Error::Unavailable) => Err(Violation("a conditional put gets no answer".into())),
        Err(other) => Err(Violation(format!("an unexpected error: {other:?}"))),
    }
}

/// A put is reserved everywhere, none of its commits arrives, and its client hangs up.
fn abandon_a_put(is_registry_down: bool) {
    holds(async move |stage| {
        sleep(ms(3000)).await;
        let _down = is_registry_down.then(|| stage.isolate(REGISTRY));
        let _lost = stage.hold(READER, [A, B, C], "Commit");
        let client = stage.client(READER).hanging_up_after(ms(500));
        assert!(client.put("abandoned", 200).await.is_err());
        expect_a_conditional_put(&stage, "untouched").await.expect("it needs no registry");
        expect_a_conditional_put(&stage, "abandoned").await
    });
}

#[test]
fn an_abandoned_put_stops_no_conditional_one_while_the_registry_is_up() {
    abandon_a_put(false);
}

#[test]
#[should_panic(expected = "all say: a conditional put gets no answer")]
fn known_issue_an_abandoned_put_stops_conditional_ones_while_the_registry_is_down() {
    abandon_a_put(true);
}

/// Moves the seat of `A` to `D`, and kills `C` before that move ends, or after it.
fn kill_a_member(is_during_the_move: bool) {
    holds(async move |stage| {
        stage.add_newcomer().await?;
        sleep(ms(3000)).await;
        let (leaver, rounds) = (stage.disk(A).id, stage.hold_rounds(D));
        stage.order(Operation::Drain(vec![leaver])).await?;
        stage.until_caught(&rounds, 1).await?;
        if is_during_the_move {
            stage.machine(C).crash(Crash::Process);
        }
        rounds.release();
        until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
        sleep(ms(3000)).await;
        if !is_during_the_move {
            stage.machine(C).crash(Crash::Process);
        }
        stage.put().await?;
        expect_a_conditional_put(&stage, "new").await
    });
}

#[test]
fn conditional_puts_go_on_if_a_member_dies_after_a_drain() {
    kill_a_member(false);
}

#[test]
#[should_panic(expected = "all say: a conditional put gets no answer")]
fn known_issue_conditional_puts_fail_if_a_member_dies_during_a_drain() {
    kill_a_member(true);
}
