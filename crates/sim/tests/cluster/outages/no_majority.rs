//! Half of the nodes are away, so no change of seats can be ratified.

use cairn_bench::history::Condition;
use cairn_cluster::Operation;
use cairn_map::{NodeId, Presence};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Hold, Message};
use cairn_sim::cluster::{Crash, Layout, ms, until, until_nothing};

use crate::stage::*;

fn hold_vows(stage: &Stage) -> Hold {
    stage.network.hold(|it: &Message| (it.text)().starts_with("Vow"))
}

fn is_moving(stage: &Stage) -> bool {
    stage.map().moving().next().is_some()
}

async fn until_readable(stage: &Stage, through: NodeId) -> Played {
    until_nothing(async || Some(stage.client(through).get(KEY).await.err()?.to_string())).await
}

async fn a_gets_its_vote_back(stage: &Stage) -> Played {
    assert!(stage.map().awaits_ratification());
    let opened_at = stage.disk(A).opened_at;
    stage.restart(A);
    until("A opens", || stage.disk(A).opened_at > opened_at).await?;
    until("A votes", || stage.disk(A).unsynced.is_empty()).await?;
    until_readable(stage, B).await?;
    assert!(stage.map().awaits_ratification());
    Ok(())
}

#[test]
fn no_move_starts_without_a_majority() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        until("D is ratified", || !stage.map().awaits_ratification()).await?;
        [C, WRITER, READER].into_iter().for_each(|it| stage.machine(it).crash(Crash::Power));
        until("C is missed", || stage.disk(C).presence == Presence::Silent).await?;
        sleep(ms(2000)).await;
        let give_up = Operation::GiveUp(vec![stage.disk(C).id]);
        until_nothing(async || stage.operate(A, give_up.clone()).await.err()).await?;
        sleep(ms(10_000)).await;
        assert!(!is_moving(&stage));
        let troubles = stage.machine(A).perform(async |host| host.troubles().await).await;
        assert!(troubles.iter().flatten().any(|it| it.contains("most nodes must")), "{troubles:?}");

        stage.machine(READER).start();
        stage.until_whole().await
    });
}

#[test]
fn a_member_catches_up_while_the_start_of_a_move_is_not_ratified() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let vows = hold_vows(&stage);
        stage.machine(C).crash(Crash::Power);
        stage.give_up(C).await?;
        until("the move starts", || is_moving(&stage)).await?;
        a_gets_its_vote_back(&stage).await?;
        vows.release();
        Ok(())
    });
}

#[test]
fn a_member_catches_up_while_the_end_of_a_move_is_not_ratified() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let rounds = stage.hold_rounds(D);
        stage.machine(C).crash(Crash::Power);
        stage.give_up(C).await?;
        stage.until_caught(&rounds, 1).await?;
        let vows = hold_vows(&stage);
        rounds.release();
        until("the move ends", || !is_moving(&stage)).await?;
        a_gets_its_vote_back(&stage).await?;
        vows.release();
        Ok(())
    });
}

#[test]
fn no_move_starts_until_the_end_of_the_last_one_is_ratified() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let rounds = stage.hold_rounds(D);
        stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
        stage.until_caught(&rounds, 1).await?;
        stage.add_newcomer().await?;
        let vows = hold_vows(&stage);
        rounds.release();
        until("the move ends", || !is_moving(&stage)).await?;
        stage.order(Operation::Drain(vec![stage.disk(B).id])).await?;
        sleep(ms(3000)).await;
        assert!(!is_moving(&stage));
        stage.put().await?;
        vows.release();
        until("B is drained", || stage.disk(B).partitions.is_empty()).await
    });
}

#[test]
fn a_drain_does_not_end_without_a_majority_so_its_partition_can_do_without_a_member() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let rounds = stage.hold_rounds(D);
        stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
        stage.until_caught(&rounds, 1).await?;
        [A, WRITER, READER].into_iter().for_each(|it| stage.machine(it).crash(Crash::Power));
        until("A is missed", || stage.disk(A).presence == Presence::Silent).await?;
        rounds.release();
        sleep(ms(10_000)).await;
        let get = stage.client(B).get(KEY).await;
        assert!(get.is_ok(), "three disks have the key, and a get gives {get:?}");
        assert!(stage.client(B).put(KEY, 100).await.is_ok() && is_moving(&stage));

        [A, READER].into_iter().for_each(|it| stage.machine(it).start());
        until("C is drained", || stage.disk(C).partitions.is_empty()).await
    });
}

/// D takes C's seat. Until the holds are released, a quorum needs both A and B.
async fn end_a_move_unratified(stage: &Stage) -> Result<[Hold; 6], Violation> {
    stage.add_newcomer().await?;
    let rounds = stage.hold_rounds(D);
    stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
    stage.until_caught(&rounds, 1).await?;
    let unratified = [A, B, C, D, WRITER, READER].map(|it| stage.hold_change(it, "Ratify"));
    rounds.release();
    until("the move ends", || !is_moving(stage)).await?;
    sleep(ms(100)).await;
    Ok(unratified)
}

#[test]
fn a_get_that_is_writing_back_to_a_silent_member_goes_on_once_the_end_of_a_move_is_ratified() {
    holds(async |stage| {
        // D does not see the key get its date, so within that second the put would wait.
        sleep(ms(1000)).await;
        let unratified = end_a_move_unratified(&stage).await?;
        let _lost = stage.hold(WRITER, [B], "Commit");
        assert!(stage.client(WRITER).hanging_up_after(ms(100)).put(KEY, 100).await.is_err());
        let (client, silent) = (stage.client(READER), stage.hold(READER, [B], "Pull"));
        let client = client.hanging_up_after(ms(5000));
        let ratify = async {
            stage.until_caught(&silent, 1).await?;
            unratified.into_iter().for_each(Hold::release);
            Ok(())
        };
        let (get, ratified) = futures::join!(client.get(KEY), ratify);
        assert!(get.is_ok(), "A and D are a quorum, and a get gives {get:?}");
        ratified
    });
}

/// With B silent, an answer must be written back to D. D's first copy stands for one from a source
/// that fell silent meanwhile.
#[test]
fn a_get_during_a_move_does_not_wait_behind_a_copy_from_a_silent_member() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let _rounds = stage.hold_rounds(D);
        stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
        until("it moves", || is_moving(&stage) && !stage.map().awaits_ratification()).await?;
        sleep(ms(100)).await;
        let _silent = stage.hold(READER, [B], "");
        let is_first = std::cell::Cell::new(true);
        let stuck = stage.network.hold(move |it: &Message| {
            it.from == D && (it.text)().starts_with("Open") && is_first.replace(false)
        });
        stage.client(READER).hanging_up_after(ms(500)).get(KEY).await.ok();
        stage.until_caught(&stuck, 1).await?;
        let get = stage.client(READER).hanging_up_after(ms(3000)).get(KEY).await;
        assert!(get.is_ok(), "the get waits behind another copy, and gives {get:?}");
        Ok(())
    });
}

/// A streamed body must outlast the scene's waits.
fn with_longer_leases(layout: &mut Layout) {
    layout.config.lease = ms(10_000);
}

/// D has none of the body, so without a copy the next three have no quorum but with B.
#[test]
fn a_streamed_put_that_a_move_overtakes_does_not_wait_for_a_silent_member() {
    holds_with(with_longer_leases, async |stage| {
        stage.add_newcomer().await?;
        let (_rounds, _silent) = (stage.hold_rounds(D), stage.hold(WRITER, [B], "Commit"));
        let late = stage.hold(WRITER, [A, B, C], "Reserve");
        let client = stage.client(WRITER).hanging_up_after(ms(8000));
        let overtake = async {
            stage.until_caught(&late, 1).await?;
            stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
            until("it moves", || is_moving(&stage) && !stage.map().awaits_ratification()).await?;
            late.release();
            Ok(())
        };
        let (put, overtaken) = futures::join!(client.put(KEY, 6000), overtake);
        assert!(put.is_ok(), "A, C and D are a quorum, and a put gives {put:?}");
        overtaken
    });
}

#[test]
fn a_streamed_put_whose_call_to_a_member_fails_waits_for_the_end_of_a_move_to_be_ratified() {
    holds_with(with_longer_leases, async |stage| {
        let unratified = end_a_move_unratified(&stage).await?;
        let (client, _cut) = (stage.client(WRITER), stage.cut(WRITER, [B]));
        let ratify = async {
            // Longer than it takes to notice a lost call.
            sleep(ms(2100)).await;
            unratified.into_iter().for_each(Hold::release);
        };
        let put = futures::join!(client.put(KEY, 6000), ratify).0;
        assert!(put.is_ok(), "A and D are a quorum, and a put gives {put:?}");
        Ok(())
    });
}

/// Until then a quorum needs B, which gives no answer.
#[test]
fn a_get_or_a_commit_that_is_under_way_goes_on_once_the_end_of_a_move_is_ratified() {
    for silent_at in ["", "Commit"] {
        holds(async move |stage| {
            let unratified = end_a_move_unratified(&stage).await?;
            let (client, _silent) = (stage.client(WRITER), stage.hold(WRITER, [B], silent_at));
            let request = async {
                match silent_at {
                    "" => client.get(KEY).await.map(drop),
                    _ => client.put(KEY, 100).await.map(drop),
                }
            };
            let ratify = async {
                sleep(ms(100)).await;
                unratified.into_iter().for_each(Hold::release);
            };
            assert_eq!(futures::join!(request, ratify).0, Ok(()), "B is silent at {silent_at:?}");
            Ok(())
        });
    }
}

/// It is then sent again, to members that have it already.
#[test]
fn a_streamed_or_conditional_write_that_is_under_way_outlasts_a_ratification() {
    for (size_bytes, is_conditional) in [(6000, false), (100, true), (6000, true)] {
        holds(async move |stage| {
            let unratified = end_a_move_unratified(&stage).await?;
            let (client, silent) = (stage.client(WRITER), stage.hold(WRITER, [B], "Commit"));
            let old = client.get(KEY).await.expect("all are there").expect("it has a value");
            let write = async {
                match is_conditional {
                    true => client.put_if(KEY, size_bytes, Condition::Is(old.id)).await,
                    false => client.put(KEY, size_bytes).await,
                }
            };
            let ratify = async {
                sleep(ms(100)).await;
                unratified.into_iter().for_each(Hold::release);
            };
            let written = futures::join!(write, ratify).0.expect("A and D are a quorum");
            stage.wipe(A);
            silent.release();
            until_readable(&stage, READER).await?;
            assert_eq!(client.get(KEY).await.map(|it| it.map(|it| it.id)), Ok(Some(written.id)));
            Ok(())
        });
    }
}

#[test]
fn a_drain_that_waits_for_a_majority_loses_nothing_if_a_disk_is_destroyed_meanwhile() {
    for destroyed in [B, C, D] {
        holds(async move |stage| {
            stage.add_newcomer().await?;
            let rounds = stage.hold_rounds(D);
            stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
            stage.until_caught(&rounds, 1).await?;
            [A, WRITER, READER].into_iter().for_each(|it| stage.machine(it).crash(Crash::Power));
            until("A is missed", || stage.disk(A).presence == Presence::Silent).await?;
            rounds.release();
            sleep(ms(5000)).await;
            let written = stage.client(B).put(KEY, 6000).await.expect("three disks are there");
            stage.wipe(destroyed);
            sleep(ms(5000)).await;
            [A, WRITER, READER].into_iter().for_each(|it| stage.machine(it).start());
            stage.until_whole().await?;
            until_readable(&stage, B).await?;
            let get = stage.client(B).get(KEY).await;
            assert_eq!(get.map(|it| it.map(|it| it.id)), Ok(Some(written.id)));
            Ok(())
        });
    }
}

#[test]
#[should_panic(expected = "all say: three disks are there, and a put gives Err(Unavailable)")]
fn known_issue_a_move_that_is_not_ratified_fails_writes_with_one_member_away() {
    holds(async |stage| {
        let _unratified = end_a_move_unratified(&stage).await?;
        stage.machine(A).crash(Crash::Power);
        let put = stage.client(WRITER).put(KEY, 100).await;
        assert!(put.is_ok(), "three disks are there, and a put gives {put:?}");
        Ok(())
    });
}

#[test]
fn a_move_that_is_not_ratified_leaves_a_new_key_readable_with_one_member_away() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let rounds = stage.hold_rounds(D);
        stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
        stage.until_caught(&rounds, 1).await?;
        let vows = hold_vows(&stage);
        rounds.release();
        until("the move ends", || !is_moving(&stage)).await?;
        stage.machine(A).crash(Crash::Power);
        let get = stage.client(READER).get(KEY).await;
        assert!(get.is_ok(), "three disks have the key, and a get gives {get:?}");
        vows.release();
        Ok(())
    });
}

/// The member that is left of the two that stayed answers alone.
#[test]
fn a_move_that_is_not_ratified_leaves_settled_keys_readable_with_one_member_away() {
    holds(async |stage| {
        sleep(stage.layout.upkeep.seal_every * 2).await;
        let _unratified = end_a_move_unratified(&stage).await?;
        stage.machine(A).crash(Crash::Power);
        assert!(stage.client(READER).get(KEY).await.is_ok_and(|it| it.is_some()));
        assert!(stage.map().has_probation(PARTITION));
        Ok(())
    });
}

/// The rebuilt registry lacks that end, and only the disks know of what came after it.
#[test]
fn what_members_do_while_the_end_of_a_move_is_not_ratified_outlasts_a_restored_registry() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let rounds = stage.hold_rounds(D);
        stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
        stage.until_caught(&rounds, 1).await?;
        let (backup, vows) = (stage.registry.backup(), hold_vows(&stage));
        let folders = Vec::from_iter(stage.machines().iter().map(|it| it.folder().files()));
        rounds.release();
        until("the move ends", || !is_moving(&stage)).await?;
        a_gets_its_vote_back(&stage).await?;
        stage.put().await?;

        stage.registry.restore(backup);
        for (machine, files) in stage.machines().iter().zip(folders) {
            machine.crash(Crash::Power);
            machine.folder().replace(files);
            machine.start();
        }
        drop(vows);
        stage.probe().await;
        stage.order(REBUILD).await?;
        stage.probe().await;
        stage.until_whole().await?;
        until_readable(&stage, READER).await
    });
}
