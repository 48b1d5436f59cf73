//! A put that fails after reaching one disk, and rots there.

use cairn_cluster::Operation;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Message, REGISTRY};
use cairn_sim::cluster::{ms, until};
use futures::future::join;

use crate::regressions::rot_at_a;
use crate::stage::*;

const ACKNOWLEDGED_BYTES: u64 = 150;

/// A and B acknowledge a put that C misses. A put that fails then replaces it on A, and rots.
async fn cover_an_acknowledged_put(stage: &Stage) {
    let cut = stage.cut(WRITER, [C]);
    stage.client(WRITER).put(KEY, ACKNOWLEDGED_BYTES).await.expect("A and B flush it");
    drop(cut);
    let _lost = stage.hold(WRITER, [B, C], "Commit");
    assert!(stage.client(WRITER).put(KEY, 200).await.is_err());
    rot_at_a(stage).await;
}

async fn expect_the_acknowledged_put(stage: &Stage) -> Played {
    stage.until_whole().await?;
    match stage.client(READER).get(KEY).await.map(|it| it.map(|it| it.size_bytes)) {
        Ok(Some(ACKNOWLEDGED_BYTES)) => Ok(()),
        other => Err(Violation(format!("the acknowledged put is gone: a get gave {other:?}"))),
    }
}

#[test]
fn a_joining_disk_copies_the_acknowledged_put_beneath_a_failed_one() {
    holds_uncached(async |stage| {
        stage.add_newcomer().await?;
        let rounds = stage.hold_rounds(C);
        cover_an_acknowledged_put(&stage).await;
        // B is away for long enough to be given up, so D copies from A and C.
        let (leaver, slow) = (stage.disk(B).id, stage.hold(D, [A, C], "Compare"));
        let away = stage.isolate(B);
        stage.give_up(B).await?;
        stage.until_caught(&slow, 2).await?;
        // B returns, but A cannot mend its own copy from it.
        let link = stage.cut(A, [B]);
        drop(away);
        sleep(ms(1500)).await;
        slow.release();
        until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
        drop((link, rounds));
        expect_the_acknowledged_put(&stage).await
    });
}

#[test]
fn a_member_that_catches_up_copies_the_acknowledged_put_beneath_a_failed_one() {
    holds_uncached(async |stage| {
        let slow = stage.hold(C, [A, B], "Probe");
        cover_an_acknowledged_put(&stage).await;
        // C's round has only A for a source. Afterwards B's disk dies.
        let apart = (stage.hold(C, [B], "Probe"), stage.cut(A, [B]));
        drop(slow);
        until("C has caught up", || stage.disk(C).is_unmarked(PARTITION)).await?;
        stage.wipe(B);
        drop(apart);
        sleep(ms(1000)).await;
        expect_the_acknowledged_put(&stage).await
    });
}

#[test]
fn a_read_waits_for_a_slow_confirmation_rather_than_take_a_failed_put_that_has_rotted() {
    holds_uncached(async |stage| {
        let _not_void = stage.hold(A, [B, C], "Attest");
        let lost = stage.hold(WRITER, [B, C], "Commit");
        assert!(stage.client(WRITER).put(KEY, 200).await.is_err());
        drop(lost);
        rot_at_a(&stage).await;
        stage.order(Operation::Scrub).await?;
        until("A knows", || stage.machine(A).replicas()[0].damaged_count() > 0).await?;

        let slow = stage.hold(READER, [A, B, C], "Confirm");
        let confirm_late = async {
            sleep(ms(2000)).await;
            slow.release();
        };
        let (read, ()) = join(stage.client(READER).get(KEY), confirm_late).await;
        read.map(drop).map_err(|error| Violation(format!("the get failed: {error}")))
    });
}

#[test]
fn a_failed_put_that_rots_before_a_power_cut_does_not_cost_the_acknowledged_value() {
    holds_uncached(async |stage| {
        stage.client(WRITER).put(KEY, ACKNOWLEDGED_BYTES).await.expect("all are well");
        let lost = stage.hold(WRITER, [B, C], "Commit");
        assert!(stage.client(WRITER).put(KEY, 200).await.is_err());
        drop(lost);
        rot_at_a(&stage).await;
        [A, B, C].into_iter().for_each(|node| stage.restart(node));
        sleep(ms(3000)).await;
        stage.order(Operation::Scrub).await?;
        sleep(ms(10_000)).await;
        expect_the_acknowledged_put(&stage).await
    });
}

/// Only A is left, and its copy of an acknowledged put has rotted. Both new members lack it. C is
/// told of the loss and ends its round after it has answered B, and before B has read the marks.
#[test]
fn a_member_that_has_caught_up_since_it_answered_is_no_proof_that_a_put_failed() {
    holds_uncached(async |stage| {
        stage.client(WRITER).put(KEY, 200).await.expect("all are well");
        stage.let_reports_pass().await;
        rot_at_a(&stage).await;
        let (round_of_c, question) =
            (stage.hold(C, [A, B], "Open"), stage.hold(B, [A, C], "Attest"));
        [B, C].into_iter().for_each(|node| stage.wipe(node));
        stage.until_caught(&question, 1).await?;
        let marks = stage.network.hold(|it: &Message| it.from == B && it.to == REGISTRY);
        question.release();
        sleep(ms(50)).await;
        round_of_c.release();
        until("C has caught up", || stage.disk(C).is_unmarked(PARTITION)).await?;
        marks.release();
        until("B has caught up", || stage.disk(B).is_unmarked(PARTITION)).await?;
        let held = stage.machine(B).drives()[0].contents().autopsy().stat(&stage.store_key(KEY));
        if !held.is_some_and(|stat| stat.is_damaged()) {
            return Err(Violation(format!("B took the put for one that failed, and has {held:?}")));
        }
        stage.put().await
    });
}
