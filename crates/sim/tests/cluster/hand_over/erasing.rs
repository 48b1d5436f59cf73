//! What the members said during a hand-over counts only while nothing has happened to them.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use cairn_cluster::Operation;
use cairn_cluster::key::{Kind, Parsed};
use cairn_map::{NodeId, Rule};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Message, REGISTRY, trace};
use cairn_sim::cluster::{Crash, Layout, Value, ms, until};

use crate::regressions::rot_at;
use crate::stage::*;

/// Gives the value of a put that is on every member.
async fn put_on_all(stage: &Stage) -> Result<Value, Violation> {
    stage.put().await?;
    stage.until_whole().await?;
    Ok(stage.client(READER).get(KEY).await.expect("all are well").expect("it was put"))
}

/// Wipes `nodes`, and waits until that is on record.
async fn lose<const N: usize>(stage: &Stage, nodes: [NodeId; N]) -> Played {
    let disks = nodes.map(|node| stage.disk(node).id);
    nodes.into_iter().for_each(|node| stage.wipe(node));
    let is_lost = |disk| stage.map().disk(disk).is_none_or(|it| it.is_lost());
    until("they are lost", || disks.into_iter().all(is_lost)).await
}

/// Has an operator accept what is left, which must include `value`.
async fn expect_to_recover(stage: &Stage, value: Value) -> Played {
    sleep(ms(3000)).await;
    until("it is in doubt", || stage.map().doubted().count() == 1).await?;
    stage.order(Operation::AcceptSurvivors).await?;
    match stage.client(READER).get(KEY).await {
        Ok(Some(found)) if found == value => Ok(()),
        other => Err(Violation(format!("a get gave {other:?} for a put which the members lack"))),
    }
}

#[test]
fn a_lost_disk_is_not_formatted_if_the_members_are_lost_after_it_has_handed_over() {
    holds_thanks_to(Rule::HandOversAreRechecked, async |stage| {
        let value = put_on_all(&stage).await?;
        stage.machine(A).crash(Crash::Process);
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
        let new_id = stage.hold_change(A, "AddDisk");
        stage.machine(A).start();
        stage.until_caught(&new_id, 1).await?;
        lose(&stage, [B, C]).await?;
        stage.add_newcomer().await?;
        new_id.release();
        expect_to_recover(&stage, value).await
    });
}

#[test]
fn a_former_member_does_not_forget_if_the_members_are_lost_after_they_have_answered() {
    holds_thanks_to(Rule::HandOversAreRechecked, async |stage| {
        let value = put_on_all(&stage).await?;
        stage.add_newcomer().await?;
        let last_question = stage.hold(A, [B, C, D], "Verify");
        let disk = stage.disk(A).id;
        stage.order(Operation::Drain(vec![disk])).await?;
        stage.until_caught(&last_question, 1).await?;
        let process = stage.machine(A).life().expect("it runs").process;
        process.pause();
        last_question.release();
        sleep(ms(100)).await;
        lose(&stage, [B, C, D]).await?;
        process.resume();
        expect_to_recover(&stage, value).await
    });
}

#[test]
fn a_lost_disk_hands_over_again_before_a_member_that_has_crashed_since_is_believed() {
    let scene = async |stage: Stage| {
        let rounds = stage.hold_rounds(C);
        stage.let_reports_pass().await;
        let (image, folder) = (stage.snapshot(B), stage.machine(B).folder().files());
        let unreported = stage.cut(B, [REGISTRY]);
        stage.put_without(C).await?;
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
        until("it is redundant", || trace::counted("lost-disk-redundant") > 0).await?;
        stage.roll_back(B, 0, image);
        stage.machine(B).folder().replace(folder);
        stage.wipe(C);
        drop((unreported, rounds));
        stage.machine(B).start();
        sleep(ms(3000)).await;
        stage.probe().await;
        Ok(())
    };
    // The disk is left alone, where otherwise it would be formatted.
    let adjust = |layout: &mut Layout| {
        on_physical_machines(layout);
        layout.formats_unasked = false;
    };
    holds_with_and_thanks_to(adjust, Rule::HandOversAreRechecked, scene);
}

#[test]
fn a_copy_that_is_found_damaged_in_the_middle_of_a_hand_over_is_replaced() {
    holds_uncached(async |stage| {
        let value = stage.client(WRITER).put(KEY, 200).await.expect("all are well");
        stage.until_whole().await?;
        stage.machine(A).crash(Crash::Process);
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
        // The first two say that a member has it. The third is asked before that reads its copy.
        let third = [B, C].map(|member| {
            let stats = AtomicU32::new(0);
            stage.network.hold(move |message: &Message| {
                let is_asked = (message.from, message.to) == (A, member);
                is_asked
                    && (message.text)().starts_with("Stat {")
                    && stats.fetch_add(1, Relaxed) == 2
            })
        });
        stage.machine(A).start();
        until("A asks", || third.iter().any(|hold| hold.caught() > 0)).await?;
        rot_at(&stage, B).await;
        rot_at(&stage, C).await;
        stage.order(Operation::Scrub).await?;
        let knows = |node| stage.machine(node).replicas()[0].damaged_count() > 0;
        until("both find the damage", || knows(B) && knows(C)).await?;
        third.into_iter().for_each(|hold| hold.release());
        until("A is redundant", || trace::counted("lost-disk-redundant") > 0).await?;
        stage.until_whole().await?;
        assert_eq!(stage.client(READER).get(KEY).await, Ok(Some(value)));
        Ok(())
    });
}

/// Unlike an object's, a part's earlier value is never served.
#[test]
fn a_part_that_was_replaced_may_be_erased_though_the_new_one_has_rotted_everywhere() {
    holds_uncached(async |stage| {
        let client = stage.client(WRITER);
        let mut upload = client.create_upload(KEY, 200).await.expect("all are well");
        client.put_part(&mut upload.clone(), 200).await.expect("all are well");
        stage.until_whole().await?;
        stage.machine(A).crash(Crash::Process);
        client.put_part(&mut upload, 200).await.expect("B and C flush it");
        // Rot in the last flush would pass for a torn write.
        stage.put().await?;
        for member in [B, C] {
            let machine = stage.machine(member);
            let (drive, autopsy) = (&machine.drives()[0], machine.drives()[0].contents().autopsy());
            let is_part = |key: &[u8]| Parsed::of(key).is_some_and(|it| it.kind == Kind::Part);
            let (_, part) = autopsy.entries.iter().find(|it| is_part(it.0)).expect("it was put");
            drive.disk().flip_bit(part.object.expect("it has bytes").position + 100);
            // Of a store that writes on after rot, the oracle cannot tell what it holds.
            stage.restart(member);
        }
        sleep(ms(1000)).await;
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
        stage.machine(A).start();
        until("A is formatted", || !stage.machine(A).replicas().is_empty()).await?;
        // The oracle compares the drives as they are at each fault, so it sees A without the part.
        stage.wipe(A);
        client.abort(&upload).await.ok();
        Ok(())
    });
}
