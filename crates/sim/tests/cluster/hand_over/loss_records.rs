//! The record that an object is lost keeps the value before it from being served. So a disk that has left
//! forgets it only once two members have it, as it does with a copy.

use cairn_cluster::{Error, Operation};
use cairn_map::{Change, NodeId};
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::trace;
use cairn_sim::cluster::{ms, until};

use crate::hand_over::handing_over::{drain_while_unreadable, rot_byte};
use crate::stage::*;

const E: NodeId = NodeId(7);

/// Whether the drive of `node` has the put of 1,000 bytes, with or without those.
fn lists_it(stage: &Stage, node: NodeId) -> bool {
    let autopsy = stage.machine(node).drives()[0].contents().autopsy();
    autopsy.stat(&stage.store_key(KEY)).is_some_and(|it| it.size_bytes() == 1000)
}

/// D has left with the record. Of the members only B lists the object, as the others are new and empty.
#[test]
fn a_former_member_gives_the_record_of_a_loss_to_members_that_are_new() {
    holds_uncached(async |stage| {
        drop(drain_while_unreadable(&stage, 1).await?);
        let _gone = stage.isolate(A);
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
        stage.add_newcomer().await?;
        let (former, unasked) = (stage.disk(D).id, stage.hold(D, [B, C, E], "LookUp"));
        stage.order(Operation::Drain(vec![former])).await?;
        until("E has the seat", || !stage.holders(KEY).contains(&former)).await?;

        let (old, _no_rounds) = (stage.holders(KEY), [C, E].map(|node| stage.hold_rounds(node)));
        [C, E].into_iter().for_each(|node| stage.wipe(node));
        let new_members =
            || stage.holders(KEY).iter().take(3).filter(|it| !old.contains(it)).count();
        until("both have a successor", || new_members() == 2).await?;
        drop(unasked);
        until("D has forgotten", || stage.disk(D).leftover.is_empty()).await?;
        assert!(lists_it(&stage, C) || lists_it(&stage, E), "only one member lists it");
        Ok(())
    });
}

/// D copied the loss in a move that was cancelled. A is destroyed, and C has missed the put. With B and C
/// voting, only a claim could bring C that write, and none carries the record of a loss.
#[test]
fn a_former_joiner_keeps_the_record_of_a_loss_until_a_member_that_is_behind_has_copied_it() {
    holds_uncached(async |stage| {
        stage.add_newcomer().await?;
        let no_rounds = stage.hold_rounds(C);
        let missed = stage.cut(WRITER, [C]);
        stage.client(WRITER).put(KEY, 1000).await.expect("two members are there");
        drop(missed);
        rot_byte(&stage, &[A, B], 900).await;
        let propose = async |change| {
            let writer = stage.machine(WRITER);
            writer.perform(async |host| host.node().propose(change).await.ok()).await;
        };
        let (partition, from, to) = (PARTITION, stage.disk(A).id, stage.disk(D).id);
        let (unfinished, unasked) =
            (stage.hold_change(D, "FinishRound"), stage.hold(D, [A, B, C], "LookUp"));
        propose(Change::StartMove { partition, from, to }).await;
        until("D has the record", || lists_it(&stage, D)).await?;
        propose(Change::CancelMove { partition }).await;
        let _no_successor = stage.hold_rounds(A);
        stage.wipe(A);
        until("A is lost", || stage.map().disk(from).is_none_or(|it| it.is_lost())).await?;
        let passes = trace::counted("hand-over-rechecked");
        drop((unfinished, unasked));
        sleep(ms(10_000)).await;
        assert!(trace::counted("hand-over-rechecked") > passes, "D has made no pass");
        assert!(lists_it(&stage, D) || lists_it(&stage, C), "only one member lists it");
        drop(no_rounds);
        until("D has forgotten", || stage.disk(D).leftover.is_empty()).await?;
        assert_eq!(stage.client(READER).get(KEY).await, Err(Error::Damaged));
        Ok(())
    });
}
