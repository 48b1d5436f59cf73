//! A full disk votes without having caught up only where that can hide no write.

use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Layout, Value, ms, until};

use super::full_disks::{fill, unfill};
use crate::stage::*;

/// More than a full disk keeps free for catching up.
const LONG_BYTES: u64 = 40_000;

fn seldom_sealed(layout: &mut Layout) {
    layout.upkeep.seal_every = ms(20_000);
}

fn c_votes(stage: &Stage) -> bool {
    !stage.disk(C).unsynced.contains(PARTITION)
}

/// C is behind, takes a put that `missing` does not, and is restored to before it. Then it fills up.
async fn restore_c_and_fill_it<const N: usize>(
    stage: &Stage,
    missing: [cairn_map::NodeId; N],
    is_noticed: bool,
) -> Value {
    let _rounds = stage.hold_rounds(C);
    stage.put_without(C).await.expect("two are well");
    let reports = (!is_noticed).then(|| stage.hold_reports());
    let (image, cut) = (stage.back_up(C), stage.cut(WRITER, missing));
    let value = stage.client(WRITER).put(KEY, LONG_BYTES).await.expect("two are well");
    drop(cut);
    if is_noticed {
        stage.let_reports_pass().await;
    }
    stage.restore(C, image);
    drop(reports);
    stage.machine(C).start();
    until("C serves", || !stage.machine(C).replicas().is_empty()).await.expect("it is intact");
    fill(stage, C, 0).await;
    assert_eq!(stage.disk(C).rolled_back.contains(PARTITION), is_noticed);
    value
}

async fn expect_from_a_and_c_once_there_is_room(stage: &Stage, value: Value) -> Played {
    stage.probe().await;
    unfill(stage, C).await;
    stage.until_whole().await?;
    let _away = stage.cut(READER, [B]);
    assert_eq!(stage.client(READER).get(KEY).await, Ok(Some(value)));
    Ok(())
}

/// Only B has the put. A and C would make a quorum without it.
#[test]
fn a_full_disk_that_was_restored_unnoticed_has_no_vote_until_it_has_caught_up() {
    holds_with(seldom_sealed, async |stage| {
        let rounds = stage.hold_rounds(A);
        let value = restore_c_and_fill_it(&stage, [A], false).await;
        sleep(ms(3000)).await;
        stage.probe().await;
        assert!(!c_votes(&stage));
        drop(rounds);
        sleep(ms(10_000)).await;
        assert!(!c_votes(&stage) && stage.disk(A).is_unmarked(PARTITION));
        expect_from_a_and_c_once_there_is_room(&stage, value).await
    });
}

#[test]
fn a_full_disk_that_is_known_to_be_old_has_no_vote_until_it_has_caught_up() {
    let never_restored = |layout: &mut Layout| {
        seldom_sealed(layout);
        layout.is_never_restored = true;
    };
    holds_with(never_restored, async |stage| {
        let rounds = stage.hold_rounds(A);
        let value = restore_c_and_fill_it(&stage, [A], true).await;
        drop(rounds);
        sleep(ms(10_000)).await;
        assert!(!c_votes(&stage) && [A, B].iter().all(|&it| stage.disk(it).is_unmarked(PARTITION)));
        expect_from_a_and_c_once_there_is_room(&stage, value).await
    });
}
