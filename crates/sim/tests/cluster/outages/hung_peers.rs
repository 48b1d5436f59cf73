//! No background pass waits again and again for a disk that has stopped answering.

use cairn_cluster::Operation;
use cairn_map::{NodeId, Presence};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Hold, Message};
use cairn_sim::cluster::{Crash, Layout, Workload, ms, until, until_nothing};

use crate::hand_over::handing_over::{leave_with_a_put, rot_byte};
use crate::stage::*;

const KEYS: usize = 160;
/// How many keys a hand-over, and a pull from one source, work on at once.
const HANDED_OVER_AT_ONCE: usize = 32;
const PULLED_AT_ONCE: usize = 24;

async fn fill(stage: &Stage) {
    for name in (0..KEYS).map(Workload::name) {
        stage.client(WRITER).put(&name, 10).await.expect("two members are well");
    }
}

/// A hands over, and the first member never answers when it is asked to read its copies.
async fn hand_over_beside_a_hung_member(stage: &Stage, then: impl Fn(NodeId)) -> Played {
    stage.add_newcomer().await?;
    fill(stage).await;
    stage.until_whole().await?;
    let (leaver, away) = (stage.disk(A).id, stage.isolate(A));
    stage.give_up(A).await?;
    until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
    let first = stage.map().partition(PARTITION).expect("it is placed").seats[0];
    let member = stage.map().seated(first).node;
    let unanswered = stage.hold(A, [member], "Verify");
    drop(away);
    stage.until_caught(&unanswered, 1).await?;
    then(member);
    let is_stuck = || unanswered.caught() > HANDED_OVER_AT_ONCE;
    until("A has handed over", || stage.disk(A).leftover.is_empty() || is_stuck()).await?;
    match is_stuck() {
        true => Err(Violation("A goes on asking a member that does not answer".into())),
        false => Ok(()),
    }
}

#[test]
fn a_hand_over_stops_asking_a_member_that_has_gone_down_since_it_began() {
    holds(async |stage| {
        hand_over_beside_a_hung_member(&stage, |it| stage.machine(it).crash(Crash::Power)).await
    });
}

#[test]
fn a_hand_over_stops_asking_a_member_that_is_up_and_does_not_answer() {
    holds(async |stage| hand_over_beside_a_hung_member(&stage, |_| ()).await);
}

/// The value that A has was replaced below the floor.
#[test]
fn a_disk_that_was_away_for_long_hands_over_beside_a_member_that_is_up_and_does_not_answer() {
    for member in [B, C, D] {
        holds(async move |stage| {
            let away = leave_with_a_put(&stage, 1000).await?;
            stage.put().await?;
            stage.raise_the_floor().await?;
            let _unanswered = stage.hold(A, [member], "");
            drop(away);
            until("A has handed over", || stage.disk(A).leftover.is_empty()).await
        });
    }
}

#[test]
fn a_round_does_not_wait_for_a_hung_source_once_for_each_partition() {
    let many_partitions = |layout: &mut Layout| {
        layout.upkeep.partitions_per_disk = 100;
        // So that the first listing finds all that is lacking.
        layout.upkeep.first_listing_writes = 1000;
    };
    holds_with(many_partitions, async |stage| {
        let (away, copies) = (stage.isolate(C), stage.hold(C, [A, B], "Open "));
        fill(&stage).await;
        drop(away);
        stage.until_caught(&copies, 1).await?;
        let _probes = stage.hold(C, [A, B], "Probe");
        // It takes two of these to find that a copy is not coming.
        sleep(stage.layout.config.quorum_timeout * 2 + ms(5000)).await;
        match copies.caught() {
            asked if asked <= 2 * PULLED_AT_ONCE => Ok(()),
            asked => Err(Violation(format!("C has waited for {asked} copies"))),
        }
    });
}

#[test]
fn a_copy_does_not_wait_for_a_source_that_has_gone_down_since_it_was_asked() {
    holds(async |stage| {
        let away = stage.isolate(C);
        let (of_a, of_b) = (stage.hold(C, [A], "Open "), stage.hold(C, [B], "Open "));
        stage.client(WRITER).put(KEY, 200).await.expect("two members are well");
        drop(away);
        until("C asks for the object", || of_a.caught() + of_b.caught() > 0).await?;
        let (source, _unanswered, other) =
            if of_a.caught() > 0 { (A, of_a, of_b) } else { (B, of_b, of_a) };
        stage.machine(source).crash(Crash::Power);
        other.release();
        let store = stage.machine(C).replicas()[0].store.clone();
        until_nothing(async || {
            let ours = store.stat(stage.store_key(KEY)).await.expect("it is well");
            ours.is_none_or(|it| it.size_bytes() != 200).then(|| "C lacks the object".into())
        })
        .await
    });
}

/// Only B has a good copy, and is away. Gives the calls of A's repair to it, once there is one.
async fn repair_without_b(stage: &Stage, presence: Presence) -> Result<Hold, Violation> {
    stage.until_whole().await?;
    stage.machine(B).crash(Crash::Power);
    if presence == Presence::GivenUp {
        stage.give_up(B).await?;
    }
    until("B is missed", || stage.disk(B).presence == presence).await?;
    let is_of_repair = |text: String| ["Open ", "Hold "].iter().any(|it| text.starts_with(it));
    let calls = stage
        .network
        .hold(move |it: &Message| (it.from, it.to) == (A, B) && is_of_repair((it.text)()));
    rot_byte(stage, &[A, C], 0).await;
    stage.operate(READER, Operation::Scrub).await.ok();
    stage.until_caught(&calls, 1).await.map(|()| calls)
}

#[test]
fn a_repair_waits_no_longer_than_usual_for_a_member_that_is_down() {
    for presence in [Presence::Silent, Presence::GivenUp] {
        holds_uncached(async move |stage| {
            let calls = repair_without_b(&stage, presence).await?;
            sleep(stage.layout.config.quorum_timeout + ms(5000)).await;
            assert!(calls.caught() > 1, "the repair still waits for B");
            Ok(())
        });
    }
}

#[test]
fn a_repair_stops_waiting_for_a_silent_member_when_that_is_given_up() {
    holds_uncached(async |stage| {
        let calls = repair_without_b(&stage, Presence::Silent).await?;
        assert_eq!((calls.caught(), stage.disk(B).presence), (1, Presence::Silent));
        stage.give_up(B).await?;
        sleep(ms(5000)).await;
        assert!(calls.caught() > 1, "the repair still waits for B");
        Ok(())
    });
}
