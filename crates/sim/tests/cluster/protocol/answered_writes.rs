//! A write that has been answered with an error never undoes one that begins afterwards.

use cairn_cluster::Operation;
use cairn_map::Rule;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::Hold;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Value, ms, until};

use crate::stage::*;

/// A put fails with its commits to `held` still on their way.
pub async fn fail_a_put<const N: usize>(stage: &Stage, held: [cairn_map::NodeId; N]) -> Hold {
    let commits = stage.hold(WRITER, held, "Commit");
    assert!(stage.client(WRITER).put(KEY, 200).await.is_err());
    commits
}

/// Lets the members compare what they have, and then reads through each pair of them.
pub async fn expect_for_good(stage: &Stage, expected: Option<Value>) -> Played {
    stage.order(Operation::Scrub).await?;
    sleep(ms(5000)).await;
    stage.until_whole().await?;
    stage.probe().await;
    match stage.client(READER).get(KEY).await {
        Ok(found) if found == expected => Ok(()),
        found => Err(Violation(format!("{KEY} is not linearizable: {found:?} for {expected:?}"))),
    }
}

/// So that the order of two writes cannot come from the clock.
fn put_the_writer_ahead(stage: &Stage) {
    stage.machine(WRITER).life().expect("it runs").runtime.set_wall_error_ms(3_600_000);
}

#[test]
fn a_failed_put_on_one_disk_does_not_undo_a_later_delete() {
    holds_thanks_to(Rule::Reservations, async |stage| {
        put_the_writer_ahead(&stage);
        let _lost = fail_a_put(&stage, [B, C]).await;
        let unasked = stage.cut(READER, [A]);
        stage.client(READER).delete(KEY).await.expect("B and C flush it");
        drop(unasked);
        expect_for_good(&stage, None).await
    });
}

#[test]
fn a_failed_put_that_is_still_on_its_way_does_not_undo_a_later_put() {
    holds_thanks_to(Rule::Reservations, async |stage| {
        put_the_writer_ahead(&stage);
        let late = fail_a_put(&stage, [A, B, C]).await;
        let later = stage.client(READER).put(KEY, 300).await.expect("all are well");
        late.release();
        expect_for_good(&stage, Some(later)).await
    });
}

/// Both writers are outbid by the same counter, and would go on to the same one above it.
#[test]
fn nor_does_it_when_the_key_is_ahead_of_every_clock() {
    holds_thanks_to(Rule::Reservations, async |stage| {
        put_the_writer_ahead(&stage);
        stage.put().await?;
        stage.machine(WRITER).life().expect("it runs").runtime.set_wall_error_ms(0);
        let late = fail_a_put(&stage, [A, B, C]).await;
        let later = stage.client(READER).put(KEY, 300).await.expect("all are well");
        late.release();
        expect_for_good(&stage, Some(later)).await
    });
}

#[test]
fn nor_does_it_after_the_voters_have_restarted() {
    holds(async |stage| {
        put_the_writer_ahead(&stage);
        let _lost = fail_a_put(&stage, [B, C]).await;
        let _rounds = [B, C].map(|node| stage.hold(node, [A], "Compare"));
        for node in [B, C] {
            stage.machine(node).stop().await;
            stage.machine(node).start();
            until("it serves", || !stage.machine(node).replicas().is_empty()).await?;
        }
        let unasked = stage.cut(READER, [A]);
        let later = stage.client(READER).put(KEY, 300).await.expect("B and C flush it");
        drop((unasked, _rounds));
        expect_for_good(&stage, Some(later)).await
    });
}
