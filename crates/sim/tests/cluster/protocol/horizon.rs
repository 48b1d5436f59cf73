//! A tombstone must outlast every value that it replaced, even one that was born after it.

use cairn_bench::history::Condition;
use cairn_map::{Change, Epoch, Level, Rule};
use cairn_sim::cluster::machinery::Message;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Layout, ms, until};

use crate::hand_over::handing_over::version_at;
use crate::protocol::answered_writes::expect_for_good;
use crate::stage::*;

fn epoch(stage: &Stage) -> Epoch {
    stage.map().members(PARTITION).expect("it is placed").epoch
}

fn with_rare_seals(layout: &mut Layout) {
    layout.upkeep.seal_every = ms(16_000);
}

/// From the fourth level on the sweep would find the delete, and leave its commit out.
fn with_a_blind_sweep(layout: &mut Layout) {
    with_rare_seals(layout);
    layout.first_level = Level::THIRD;
}

/// A conditional write is interrupted after its claim, and a delete reaches B and fails. The sweep
/// commits the claim in the next epoch, and the floor stops between the two. A misses the spreading
/// of the delete.
async fn fail_a_delete_over_a_conditional_write(stage: &Stage, does_a_leave: bool) -> Played {
    let value = stage.client(READER).get(KEY).await.expect("all are well").expect("it was put");
    let unswept = [A, B, C].map(|node| stage.hold(node, [A, B, C], "Reserve"));
    let commit = format!("Commit {{ key: {:?}", stage.store_key(KEY));
    let uncommitted = stage
        .network
        .hold(move |it: &Message| it.from == READER && (it.text)().starts_with(&commit));
    let hasty = stage.client(READER).hanging_up_after(ms(200));
    assert!(hasty.put_if(KEY, 300, Condition::Is(value.id)).await.is_err());
    stage.restart(READER);
    let _lost = stage.hold(WRITER, [A, C], "Commit");
    assert!(stage.client(WRITER).hanging_up_after(ms(50)).delete(KEY).await.is_err());
    stage.restart(WRITER);
    let fence = Change::Fence { partition: PARTITION, epoch: epoch(stage) };
    until("the reader runs", || stage.machine(READER).host().is_some()).await?;
    stage.machine(READER).perform(async |host| host.node().propose(fence).await.is_ok()).await;
    unswept.into_iter().for_each(|hold| hold.release());
    let on_a = || stage.machine(A).drives()[0].contents().autopsy().stat(&stage.store_key(KEY));
    until("A has the write", || on_a().is_some_and(|it| it.size_bytes() == 300)).await?;
    drop(uncommitted);
    bring_back_the_value(stage, does_a_leave).await
}

/// The same with a plain put, which is fenced off and born anew.
async fn fail_a_delete_over_a_put_that_is_sent_again(stage: &Stage, does_a_leave: bool) -> Played {
    let stall = stage.hold(READER, [A, B, C], "Commit");
    let put = stage.client(READER).put(KEY, 300);
    stage.until_caught(&stall, 3).await?;
    let _lost = stage.hold(WRITER, [A, C], "Commit");
    assert!(stage.client(WRITER).hanging_up_after(ms(50)).delete(KEY).await.is_err());
    stage.restart(WRITER);
    stage.fence().await;
    sleep(ms(100)).await;
    stall.release();
    put.await.expect("it is sent again");
    let (value, tombstone) = (|| version_at(stage, A), version_at(stage, B));
    until("A has the new birth", || value().born_in() > tombstone.born_in()).await?;
    assert!(value() < tombstone);
    bring_back_the_value(stage, does_a_leave).await
}

/// Only A has the value, which was born in the present epoch.
async fn bring_back_the_value(stage: &Stage, does_a_leave: bool) -> Played {
    let (seal, with_the_value, leaver) = (epoch(stage), stage.snapshot(A), stage.disk(A).id);
    let away = does_a_leave.then(|| stage.isolate(A));
    if does_a_leave {
        stage.add_newcomer().await?;
        stage.give_up(A).await?;
        until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
    }
    stage.raise_floor_to(seal).await?;
    assert_eq!(stage.client(READER).get(KEY).await, Ok(None));
    sleep(ms(2000)).await;
    match away {
        Some(away) => drop(away),
        None => stage.bring_back(A, with_the_value),
    }
    sleep(ms(3000)).await;
    expect_for_good(stage, None).await
}

#[test]
fn a_former_member_does_not_bring_back_a_conditional_write_that_a_failed_delete_replaced() {
    holds_with_and_thanks_to(with_a_blind_sweep, Rule::Horizon, async |stage| {
        fail_a_delete_over_a_conditional_write(&stage, true).await
    });
}

#[test]
fn a_rolled_back_member_does_not_bring_back_a_conditional_write_that_a_failed_delete_replaced() {
    holds_with_and_thanks_to(with_a_blind_sweep, Rule::Horizon, async |stage| {
        fail_a_delete_over_a_conditional_write(&stage, false).await
    });
}

#[test]
fn a_former_member_does_not_bring_back_a_put_that_was_born_anew_beneath_a_failed_delete() {
    holds_with_and_thanks_to(with_rare_seals, Rule::Horizon, async |stage| {
        fail_a_delete_over_a_put_that_is_sent_again(&stage, true).await
    });
}

#[test]
fn a_rolled_back_member_does_not_bring_back_a_put_that_was_born_anew_beneath_a_failed_delete() {
    holds_with_and_thanks_to(with_rare_seals, Rule::Horizon, async |stage| {
        fail_a_delete_over_a_put_that_is_sent_again(&stage, false).await
    });
}
