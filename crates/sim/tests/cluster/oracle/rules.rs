//! Each rule of the protocol is needed, and the simulator notices when it is left out.
//!
//! Here are scenes for the rules that no counterexample already shows to be needed.

use cairn_cluster::Operation;
use cairn_map::Rule;
use cairn_sim::cluster::machinery::REGISTRY;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, ms, until};

use crate::stage::*;

#[test]
fn a_value_that_one_get_has_shown_is_shown_by_the_next() {
    holds_thanks_to(Rule::ReadRepair, async |stage| {
        let _commits = stage.hold(WRITER, [B, C], "Commit");
        drop(stage.client(WRITER).hanging_up_after(ms(100)).put(KEY, 100));
        sleep(ms(200)).await;
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn a_put_that_is_acknowledged_survives_a_blackout_that_follows_at_once() {
    holds_thanks_to(Rule::DurableVersions, async |stage| {
        for node in [A, B, C] {
            stage.machine(node).drives()[0].stick_flushes(ms(100));
        }
        stage.put().await?;
        for node in [A, B, C] {
            stage.restart(node);
        }
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn a_joining_disk_and_one_that_is_behind_are_no_quorum() {
    holds_thanks_to(Rule::JointQuorums, async |stage| {
        stage.add_newcomer().await?;
        let _rounds = [C, D].map(|node| stage.hold_rounds(node));
        stage.put_without(C).await?;
        stage.order(Operation::Drain(vec![stage.disk(B).id])).await?;
        stage.order(Operation::GiveUp(vec![stage.disk(B).id])).await?;
        until("D is joining", || stage.map().moving().next().is_some()).await?;
        let _cut = stage.cut(READER, [A, B]);
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn a_disk_whose_last_write_is_lost_in_a_crash_does_not_vote_for_the_one_before() {
    holds_with_and_thanks_to(on_physical_machines, Rule::UnsyncedDoNotVote, async |stage| {
        let (_rounds, before_w) = (stage.hold_rounds(C), stage.back_up(A));
        // With no report of the flush, nothing shows that the machine has gone back.
        let unreported = stage.cut(A, [REGISTRY]);
        stage.put_without(C).await?;
        stage.machine(A).crash(Crash::Power);
        drop(unreported);
        let _cut = stage.isolate(B);
        stage.restore(A, before_w);
        stage.machine(A).start();
        stage.probe().await;
        Ok(())
    });
}
