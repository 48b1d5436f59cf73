//! The oracle itself: each excuse is granted where its limit applies, and withheld just short of it.

use std::time::Duration;

use cairn_bench::history::Condition;
use cairn_cluster::{Error, Operation};
use cairn_disk::{Faults, Image};
use cairn_map::{NodeId, Rule};
use cairn_sim::cluster::machinery::executor::{limit_steps, sleep};
use cairn_sim::cluster::machinery::{Hold, trace};
use cairn_sim::cluster::{Crash, Excuse, ms, until, until_nothing};
use cairn_sim::{Counters, Violation};

use crate::hand_over::handing_over::leave_with_a_put;
use crate::oracle::planted_faults::{notice_rot, touch};
use crate::regressions::{rot_at, rot_at_a};
use crate::stage::*;

fn needed(counters: &Counters) -> Vec<Excuse> {
    Excuse::ALL.into_iter().filter(|excuse| counters.get(excuse.counter()) > 0).collect()
}

async fn until_it_works<F: Future<Output = Result<(), Error>>>(request: impl Fn() -> F) -> Played {
    until_nothing(async || Some(request().await.err()?.to_string())).await
}

/// A put is acknowledged, and `nodes` are then restored to before it.
pub async fn undo_a_put(stage: &Stage, nodes: &[NodeId], is_on_record: bool) -> Played {
    undo(stage, nodes, is_on_record, stage.put()).await
}

/// The same for any `write`.
pub async fn undo(
    stage: &Stage,
    nodes: &[NodeId],
    is_on_record: bool,
    write: impl Future<Output = Played>,
) -> Played {
    stage.let_reports_pass().await;
    let backups: Vec<_> = nodes.iter().map(|&node| (node, stage.back_up(node))).collect();
    let _unreported = (!is_on_record).then(|| stage.hold_reports());
    write.await?;
    if is_on_record {
        stage.let_reports_pass().await;
    }
    for (node, backup) in backups {
        stage.restore(node, backup);
        stage.machine(node).start();
    }
    Ok(())
}

#[test]
fn a_put_that_every_disk_loses_unrecorded_may_be_forgotten() {
    let counters = holds_uncached(async |stage| {
        undo_a_put(&stage, &[A, B, C], false).await?;
        stage.probe().await;
        Ok(())
    });
    assert_eq!(needed(&counters), [Excuse::LostWithoutRecord]);
}

#[test]
fn but_not_one_that_a_lone_machine_loses_in_a_restore_even_if_that_was_said_never_to_happen() {
    for is_never_restored in [true, false] {
        let counters = holds_with(
            move |layout| layout.is_never_restored = is_never_restored,
            async |stage| {
                let put_and_leave = async {
                    stage.put().await?;
                    [B, C].into_iter().for_each(|node| stage.machine(node).crash(Crash::Power));
                    Ok(())
                };
                undo(&stage, &[A], false, put_and_leave).await?;
                sleep(ms(5000)).await;
                stage.probe().await;
                Ok(())
            },
        );
        assert_eq!(needed(&counters), []);
    }
}

/// An autopsy cuts off the rotten batch, and so finds less than was noted. Its node does not.
#[test]
fn so_may_one_that_is_undone_by_backups_whose_last_batch_has_rotted() {
    let counters = holds_uncached(async |stage| {
        stage.let_reports_pass().await;
        stage.client(WRITER).put("another", 200).await.expect("all are well");
        sleep(ms(100)).await;
        let unreported = stage.hold_reports();
        let backups = [A, B, C].map(|node| {
            let drive = stage.machine(node).drives().remove(0);
            let stat = drive.contents().autopsy().stat(&stage.store_key("another"));
            let copy = stat.and_then(|it| it.object).expect("the put reached it");
            drive.disk().flip_bit(copy.position + 100);
            (node, stage.back_up(node))
        });
        stage.put().await?;
        for (node, backup) in backups {
            stage.restore(node, backup);
            stage.machine(node).start();
        }
        drop(unreported);
        stage.probe().await;
        Ok(())
    });
    assert!(needed(&counters).contains(&Excuse::LostWithoutRecord));
}

/// Two frames in a row have a flipped bit each, which only a store with a note corrects.
#[test]
fn so_may_one_that_is_undone_by_backups_that_no_autopsy_opens() {
    let counters = holds_uncached(async |stage| {
        stage.let_reports_pass().await;
        for name in ["first", "second", "third", "fourth"] {
            stage.client(WRITER).put(name, 10).await.expect("all are well");
            sleep(ms(20)).await;
        }
        let (unreported, sector) =
            (stage.hold_reports(), u64::from(stage.layout.geometry.sector_bytes));
        let backups = [A, B, C].map(|node| {
            let drive = stage.machine(node).drives().remove(0);
            let store = drive.contents().autopsy();
            for name in ["first", "second"] {
                let copy = store.stat(&stage.store_key(name)).and_then(|it| it.object);
                drive.disk().flip_bit(copy.expect("it is there").position / sector * sector + 20);
            }
            assert!(drive.contents().autopsy().opened.is_err());
            (node, stage.back_up(node))
        });
        stage.put().await?;
        for (node, backup) in backups {
            stage.restore(node, backup);
            stage.machine(node).start();
        }
        drop(unreported);
        stage.probe().await;
        Ok(())
    });
    assert!(needed(&counters).contains(&Excuse::LostWithoutRecord));
}

#[test]
fn a_put_that_every_disk_loses_on_record_may_not_be_forgotten_until_an_operator_says_so() {
    let scene = async |stage: Stage| {
        undo_a_put(&stage, &[A, B, C], true).await?;
        stage.probe().await;
        Ok(())
    };
    holds_thanks_to(Rule::OldDisks, scene);
    assert_eq!(needed(&holds(scene)), [Excuse::GivenUp, Excuse::SurvivorBehind]);
}

#[test]
fn two_nodes_that_go_back_unrecorded_while_the_third_is_away_are_counted_apart() {
    let counters = holds_uncached(async |stage| {
        let _no_rounds = [A, B].map(|node| stage.cut(C, [node]));
        undo_a_put(&stage, &[A, B], false).await?;
        let _away = stage.isolate(C);
        stage.probe().await;
        Ok(())
    });
    assert_eq!(needed(&counters), [Excuse::TurnedBack]);
}

#[test]
fn one_node_that_goes_back_unrecorded_is_no_excuse() {
    holds_thanks_to(Rule::CompleteRounds, async |stage| {
        stage.machine(C).crash(Crash::Process);
        stage.put().await?;
        undo_a_put(&stage, &[A], false).await?;
        let _away = stage.isolate(B);
        stage.machine(C).start();
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn the_last_copies_may_be_given_up_with_their_dead_nodes() {
    let counters = holds_uncached(async |stage| {
        let _rounds = stage.hold_rounds(C);
        stage.put_without(C).await?;
        [A, B].into_iter().for_each(|node| stage.machine(node).die());
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id, stage.disk(B).id])).await?;
        stage.probe().await;
        Ok(())
    });
    assert_eq!(needed(&counters), [Excuse::GivenUp, Excuse::SurvivorBehind]);
}

#[test]
fn an_object_that_rots_on_every_disk_may_give_errors() {
    let counters = holds_uncached(async |stage| {
        for machine in [A, B, C].map(|node| stage.machine(node)) {
            let drive = &machine.drives()[0];
            let copy = || drive.contents().autopsy().stat(&stage.store_key(KEY))?.object;
            until("it has the object", || copy().is_some()).await?;
            // Until a later commit vouches for it, rot would look like a torn write.
            sleep(ms(1500)).await;
            let position = copy().expect("it stays").position;
            drive.disk().flip_bit(position + 50);
        }
        Ok(())
    });
    assert_eq!(needed(&counters), [Excuse::NoIntactCopy]);
}

#[test]
fn tags_that_every_disk_loses_unrecorded_are_seen_to_be_missing() {
    let counters = holds_uncached(async |stage| {
        stage.let_reports_pass().await;
        let images = [A, B, C]
            .map(|node| (node, stage.snapshot(node), stage.machine(node).folder().files()));
        stage.client(WRITER).set_tags(KEY).await.expect("all are well");
        for (node, image, files) in images {
            stage.roll_back(node, 0, image);
            stage.machine(node).folder().replace(files);
            stage.machine(node).start();
        }
        until_it_works(|| stage.client(READER).get_tags(KEY)).await
    });
    assert_eq!(needed(&counters), [Excuse::LostWithoutRecord]);
}

/// A put replaces the object before the commit of the tags comes, so no drive ever shows them.
#[test]
fn so_are_tags_that_were_replaced_before_they_were_stored() {
    let counters = holds_uncached(async |stage| {
        let tag_and_replace = async {
            let late = stage.hold_commits([A, B, C], false);
            let tags = stage.client(WRITER).set_tags(KEY);
            stage.until_caught(&late, 3).await?;
            stage.client(READER).put(KEY, 100).await.expect("all are well");
            late.release();
            tags.await.expect("all are well");
            Ok(())
        };
        undo(&stage, &[A, B, C], false, tag_and_replace).await?;
        until_it_works(|| stage.client(READER).get_tags(KEY)).await
    });
    assert_eq!(needed(&counters), [Excuse::LostWithoutRecord]);
}

/// An object is forgotten, and its forerunner is given tags. When the object turns up, it is dropped.
#[test]
fn tags_that_are_set_while_an_object_is_lost_unrecorded_are_not_that_objects() {
    let counters = holds_uncached(async |stage| {
        let mut with_it = None;
        let put = async {
            stage.put().await?;
            with_it = Some(stage.snapshot(A));
            Ok(())
        };
        undo(&stage, &[A, B, C], false, put).await?;
        until_it_works(|| stage.client(WRITER).set_tags(KEY)).await?;
        stage.bring_back(A, with_it.expect("it was put"));
        stage.probe().await;
        until_it_works(|| stage.client(READER).get_tags(KEY)).await
    });
    assert_eq!(needed(&counters), [Excuse::LostWithoutRecord]);
}

/// An upload is completed or aborted, every machine is restored, and a client asks for the opposite.
async fn end_an_upload_twice(stage: Stage, completes_first: bool, is_on_record: bool) -> Played {
    let client = stage.client(WRITER);
    let mut upload = client.create_upload(KEY, 100).await.expect("all are well");
    client.put_part(&mut upload, 100).await.expect("all are well");
    let end = async |completes: bool| match completes {
        true => client.complete(upload.clone()).await.map(drop),
        false => client.abort(&upload).await,
    };
    let first = async {
        until_it_works(|| end(completes_first)).await?;
        // Its coordinator goes on to delete the parts, which must be undone too.
        sleep(ms(100)).await;
        Ok(())
    };
    undo(&stage, &[A, B, C], is_on_record, first).await?;
    stage.probe().await;
    until_it_works(|| end(!completes_first)).await
}

#[test]
fn an_upload_whose_ending_every_disk_loses_unrecorded_may_end_the_other_way() {
    for completes in [true, false] {
        let scene = async move |stage| end_an_upload_twice(stage, completes, false).await;
        assert_eq!(needed(&holds_uncached(scene)), [Excuse::LostWithoutRecord]);
    }
}

/// A lost completion would be caught sooner, as a write that the members lack.
#[test]
fn an_upload_whose_abort_every_disk_loses_on_record_may_not_be_completed() {
    let scene = async |stage| end_an_upload_twice(stage, false, true).await;
    let summary = play(|layout| layout.omit = Some(Rule::OldDisks), scene);
    let is_named = |(_, it): &(u64, Violation)| it.0.contains("both completed and aborted");
    assert!(summary.violations.iter().any(is_named), "{summary}");
}

#[test]
fn a_later_medium_that_is_slipped_under_a_running_node_is_out_of_reach() {
    let counters = holds_uncached(async |stage| {
        let old = stage.snapshot(C);
        // The store that opens the old medium must not reach the later one's flush count.
        for _ in 0..200 {
            stage.put().await?;
        }
        stage.let_reports_pass().await;
        let later = stage.snapshot(C);
        stage.bring_back(C, old);
        stage.wipe_a_and_b();
        until("it is in doubt", || stage.map().doubted().next().is_some()).await?;
        sleep(ms(2000)).await;
        stage.machine(C).drives()[0].disk().swap_medium(later);
        stage.order(Operation::AcceptSurvivor(PARTITION)).await?;
        stage.probe().await;
        Ok(())
    });
    assert!(needed(&counters).contains(&Excuse::GivenUp));
}

/// `cluster` seed 118358124911736.
#[test]
fn a_medium_that_is_slipped_under_a_running_node_may_not_open_for_a_while() {
    holds_uncached(async |stage| {
        // The store will write over the middle of this log, and then over its end.
        for _ in 0..30 {
            stage.put().await?;
        }
        stage.let_reports_pass().await;
        let old = stage.snapshot(C);
        [A, B, C].into_iter().for_each(|node| stage.wipe(node));
        until("it is in doubt", || stage.map().doubted().next().is_some()).await?;
        sleep(ms(2000)).await;
        stage.order(Operation::AcceptSurvivor(PARTITION)).await?;
        stage.until_whole().await?;
        stage.machine(C).drives()[0].disk().swap_medium(old);
        for _ in 0..150 {
            stage.client(WRITER).put("another", 100).await.ok();
        }
        Ok(())
    });
}

#[test]
fn a_run_that_goes_in_circles_fails() {
    let summary = play(
        |_| (),
        async |_| {
            limit_steps(10_000);
            loop {
                sleep(Duration::from_nanos(1)).await;
            }
        },
    );
    let is_named = |(_, it): &(u64, Violation)| it.0.contains("far too many steps");
    assert_eq!(summary.violations.iter().filter(|it| is_named(it)).count() as u64, summary.runs);
}

#[test]
fn a_failed_put_that_comes_back_from_below_the_floor_may_be_dropped() {
    holds(async |stage| {
        // A drive that has gone back once still shows what it flushes afterwards.
        let oldest = stage.snapshot(C);
        stage.put().await?;
        stage.bring_back(C, oldest);
        sleep(ms(1000)).await;
        stage.until_whole().await?;

        let before = [A, B].map(|node| (node, stage.snapshot(node)));
        let away = stage.isolate(C);
        let unrecorded = stage.hold_change(WRITER, "MarkBehind");
        assert!(stage.client(WRITER).hanging_up_after(ms(300)).put("failed", 100).await.is_err());
        stage.machine(WRITER).crash(Crash::Power);
        let with_the_put = stage.snapshot(A);
        before.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
        drop((away, unrecorded));
        stage.machine(WRITER).start();
        stage.raise_the_floor().await?;

        stage.put_without(C).await?;
        stage.until_whole().await?;
        stage.bring_back(A, with_the_put);
        sleep(ms(1000)).await;
        stage.until_whole().await?;
        assert_eq!(stage.client(READER).get("failed").await, Ok(None));
        Ok(())
    });
}

/// Slips a blank medium under the running store of A, which goes on flushing to it.
fn swap_the_medium_of_a(stage: &Stage) {
    stage.machine(A).drives()[0].disk().swap_medium(Image::default());
}

#[test]
fn a_read_of_a_delete_lapses_with_it_though_one_holder_had_its_medium_swapped_twice() {
    let counters = holds_uncached(async |stage| {
        let old = stage.snapshot(B);
        stage.machine(C).die();
        stage.order(Operation::DeclareLost(vec![stage.disk(C).id])).await?;
        swap_the_medium_of_a(&stage);
        stage.client(WRITER).delete(KEY).await.expect("two answer");
        swap_the_medium_of_a(&stage);
        assert_eq!(stage.client(READER).get(KEY).await, Ok(None));
        stage.wipe(A);
        stage.bring_back(B, old);
        until("it is in doubt", || stage.map().doubted().next().is_some()).await?;
        stage.order(Operation::AcceptSurvivors).await
    });
    assert!(needed(&counters).contains(&Excuse::GivenUp));
}

#[test]
fn a_slow_read_of_a_delete_lapses_with_it_though_a_swapped_holder_restarts_before_the_answer() {
    let counters = holds_uncached(async |stage| {
        let old = stage.snapshot(B);
        stage.machine(C).die();
        stage.order(Operation::DeclareLost(vec![stage.disk(C).id])).await?;
        swap_the_medium_of_a(&stage);
        stage.client(WRITER).delete(KEY).await.expect("two answer");
        let confirmations = stage.hold(READER, [A, B], "Confirm");
        let restart = async {
            stage.until_caught(&confirmations, 2).await?;
            let reader = stage.machine(READER).life().expect("it runs").process;
            reader.pause();
            confirmations.release();
            sleep(ms(100)).await;
            stage.restart(A);
            sleep(ms(10)).await;
            reader.resume();
            Ok(())
        };
        let (found, restarted): (_, Played) =
            futures::join!(stage.client(READER).get(KEY), restart);
        restarted?;
        assert_eq!(found, Ok(None));
        sleep(ms(10)).await;
        stage.wipe(A);
        stage.bring_back(B, old);
        until("it is in doubt", || stage.map().doubted().next().is_some()).await?;
        stage.order(Operation::AcceptSurvivors).await
    });
    assert!(needed(&counters).contains(&Excuse::GivenUp));
}

#[test]
fn a_disk_that_was_formatted_since_cannot_deny_that_its_drive_flushed_a_write() {
    let counters = holds_uncached(async |stage| {
        let rounds = stage.hold_rounds(C);
        stage.put_without(C).await?;
        let _cut = stage.cut(WRITER, [C]);
        let (disk, commits) = (stage.disk(A).id, stage.hold(WRITER, [A, B], "Commit"));
        let lose_both = async {
            stage.until_caught(&commits, 2).await?;
            let writer = stage.machine(WRITER).life().expect("it runs").process;
            writer.pause();
            swap_the_medium_of_a(&stage);
            commits.release();
            sleep(ms(200)).await;
            stage.wipe_a_and_b();
            drop(rounds);
            until("A has a new seat", || !stage.holders(KEY).contains(&disk)).await?;
            sleep(ms(500)).await;
            writer.resume();
            Ok(())
        };
        let (_, lost) = futures::join!(stage.client(WRITER).delete(KEY), lose_both);
        lost
    });
    assert!(counters.get("acknowledgements checked against the twins") > 0);
}

#[test]
fn a_failed_put_on_one_member_and_a_joining_disk_may_be_dropped_below_the_floor() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let (leaver, rounds) = (stage.disk(A).id, stage.hold_rounds(D));
        stage.order(Operation::Drain(vec![leaver])).await?;
        until("D is joining", || stage.disk(D).partitions.contains(PARTITION)).await?;
        sleep(ms(500)).await;
        let (before, commits) = (stage.snapshot(D), stage.hold(WRITER, [B, C], "Commit"));
        assert!(stage.client(WRITER).hanging_up_after(ms(300)).put("failed", 100).await.is_err());
        stage.restart(WRITER);

        // A stays away with its copy, and D loses its own.
        let away = stage.isolate(A);
        stage.bring_back(D, before);
        drop((commits, rounds));
        stage.give_up(A).await?;
        until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
        // Until the end of the move is ratified, only B and C make a quorum.
        sleep(ms(1000)).await;
        for member in [B, C] {
            stage.put_without(member).await?;
        }
        stage.raise_the_floor().await?;
        drop(away);
        until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
        assert_eq!(stage.client(READER).get("failed").await, Ok(None));
        Ok(())
    });
}

/// Lets the requests that `hold` has caught reach all three replicas, and keeps `node` from hearing
/// the answers until it is resumed.
async fn pause_before_the_answers(stage: &Stage, node: NodeId, hold: Hold) -> Played {
    stage.until_caught(&hold, 3).await?;
    stage.machine(node).life().expect("it runs").process.pause();
    hold.release();
    sleep(ms(200)).await;
    Ok(())
}

#[test]
fn a_put_that_is_read_and_given_up_before_its_acknowledgement_lapses_when_it_is_given_up() {
    let counters = holds_uncached(async |stage| {
        let old = [A, B, C].map(|node| (node, stage.snapshot(node)));
        let commits = stage.hold(WRITER, [A, B, C], "Commit");
        let lose_it = async {
            pause_before_the_answers(&stage, WRITER, commits).await?;
            let new = stage.client(READER).get(KEY).await.expect("all are well");
            old.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
            until("it is in doubt", || stage.map().doubted().next().is_some()).await?;
            stage.order(Operation::AcceptSurvivors).await?;
            assert_ne!(stage.client(READER).get(KEY).await.expect("it is accepted"), new);
            stage.machine(WRITER).life().expect("it runs").process.resume();
            Ok(())
        };
        futures::try_join!(stage.put(), lose_it).map(drop)
    });
    assert!(needed(&counters).contains(&Excuse::GivenUp));
}

#[test]
fn a_read_of_nothing_lapses_with_its_delete_though_two_disks_flushed_a_later_one_meanwhile() {
    let counters = holds_uncached(async |stage| {
        let old = [A, B].map(|node| (node, stage.snapshot(node)));
        let delete_twice = async {
            stage.client(WRITER).delete(KEY).await.expect("all are well");
            let votes = stage.hold(READER, [A, B, C], "");
            let delete_again = async {
                pause_before_the_answers(&stage, READER, votes).await?;
                let _missed = stage.cut(WRITER, [C]);
                let _unrecorded = stage.hold_change(WRITER, "MarkBehind");
                assert!(stage.client(WRITER).hanging_up_after(ms(300)).delete(KEY).await.is_err());
                stage.machine(WRITER).crash(Crash::Power);
                stage.machine(READER).life().expect("it runs").process.resume();
                Ok(())
            };
            let reader = stage.client(READER);
            let (found, deleted) = futures::join!(reader.get(KEY), delete_again);
            assert_eq!(found, Ok(None));
            old.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
            deleted
        };
        undo(&stage, &[C], false, delete_twice).await?;
        stage.machine(WRITER).start();
        stage.probe().await;
        Ok(())
    });
    assert_eq!(needed(&counters), [Excuse::LostWithoutRecord]);
}

/// `cluster` seed 173508208394060. No state of any drive has the tombstone.
#[test]
fn a_read_of_nothing_lapses_with_a_delete_that_a_put_replaced_within_one_flush() {
    let counters = holds_uncached(async |stage| {
        stage.let_reports_pass().await;
        let old = [A, B, C].map(|node| (node, stage.snapshot(node)));
        let [deletes, puts] = [WRITER, READER].map(|it| stage.hold(it, [A, B, C], "Commit"));
        let deleted = stage.client(WRITER).delete(KEY);
        stage.until_caught(&deletes, 3).await?;
        let put = stage.client(READER).put(KEY, 100);
        stage.until_caught(&puts, 3).await?;
        [A, B, C].iter().for_each(|&it| stage.machine(it).drives()[0].stick_flushes(ms(200)));
        let in_the_way = stage.client(A).put("another", 10);
        sleep(ms(50)).await;
        deletes.release();
        sleep(ms(5)).await;
        let found = stage.client(WRITER).get(KEY);
        sleep(ms(50)).await;
        puts.release();
        let (found, ..) = futures::join!(found, deleted, put, in_the_way);
        if found == Ok(None) {
            trace::count("reads of a tombstone that was replaced");
        }
        stage.let_reports_pass().await;
        old.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
        until("it is in doubt", || stage.map().doubted().next().is_some()).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        stage.probe().await;
        Ok(())
    });
    assert!(counters.get("reads of a tombstone that was replaced") > 0);
    assert!(needed(&counters).contains(&Excuse::GivenUp));
}

#[test]
fn a_copy_is_out_of_reach_on_a_medium_that_was_swapped_in_under_a_running_store() {
    let counters = holds_uncached(async |stage| {
        stage.client(WRITER).put(KEY, 200).await.expect("nothing is amiss");
        stage.client(WRITER).put("another", 10).await.expect("nothing is amiss");
        sleep(ms(100)).await;
        let image = stage.snapshot(A);
        // Restarts move A's log, and a repair moves the object. So the old medium will still open.
        for _ in 0..3 {
            stage.restart(A);
            sleep(ms(500)).await;
            stage.until_whole().await?;
        }
        rot_at_a(&stage).await;
        stage.order(Operation::Scrub).await?;
        sleep(ms(100)).await;
        stage.machine(A).drives()[0].disk().swap_medium(image);
        rot_at(&stage, B).await;
        rot_at(&stage, C).await;
        Ok(())
    });
    assert_eq!(needed(&counters), [Excuse::NoIntactCopy]);
}

#[test]
fn a_holder_whose_drive_takes_no_writes_is_away_from_two_nodes_that_go_back() {
    let counters = holds_uncached(async |stage| {
        let unwritable = Faults { write_error: 1.0, ..Faults::default() };
        let put_and_fail = async {
            stage.put().await?;
            sleep(ms(100)).await;
            stage.machine(C).drives()[0].disk().set_faults(unwritable);
            stage.client(WRITER).put("another", 100).await.ok();
            Ok(())
        };
        undo(&stage, &[A, B], false, put_and_fail).await?;
        sleep(ms(3000)).await;
        stage.client(READER).get(KEY).await.ok();
        stage.machine(C).drives()[0].disk().set_faults(Faults::default());
        Ok(())
    });
    assert!(needed(&counters).contains(&Excuse::TurnedBack));
}

#[test]
fn a_holder_that_is_cut_off_between_two_looks_has_been_away() {
    let counters = holds_uncached(async |stage| {
        let _no_rounds = [A, B].map(|node| stage.hold(node, [C], ""));
        undo_a_put(&stage, &[A, B], false).await?;
        sleep(ms(1)).await;
        drop(stage.isolate(C));
        sleep(ms(3000)).await;
        stage.client(READER).get(KEY).await.ok();
        Ok(())
    });
    assert_eq!(needed(&counters), [Excuse::TurnedBack]);
}

/// A put of `name` fails and is seen only on A, which drops it below the floor. B and C have been
/// harmed, so either may hide a flush. `meanwhile` runs while A has it.
pub async fn drop_a_failed_put_beside_harmed_drives(
    stage: &Stage,
    name: &str,
    meanwhile: impl AsyncFnOnce(),
) -> Played {
    let (before, commits) = (stage.snapshot(A), stage.hold(WRITER, [B, C], "Commit"));
    assert!(stage.client(WRITER).hanging_up_after(ms(300)).put(name, 100).await.is_err());
    meanwhile().await;
    let with_the_put = stage.snapshot(A);
    stage.restart(WRITER);
    stage.bring_back(A, before);
    drop(commits);
    stage.raise_the_floor().await?;
    for node in [B, C] {
        let same = stage.snapshot(node);
        stage.machine(node).drives()[0].disk().swap_medium(same);
    }
    stage.put().await?;
    stage.bring_back(A, with_the_put);
    sleep(ms(1000)).await;
    stage.until_whole().await
}

/// No answer has named it.
#[test]
fn a_failed_put_on_one_drive_may_be_dropped_below_the_floor_though_the_others_were_harmed() {
    holds(async |stage| {
        drop_a_failed_put_beside_harmed_drives(&stage, "failed", async || ()).await?;
        assert_eq!(stage.client(READER).get("failed").await, Ok(None));
        Ok(())
    });
}

/// A put of `name` is flushed by A and B, but C is never put on record as behind, so it fails. A
/// goes back, B is lost, and a conditional write finds the key absent. Then A returns with the put,
/// and drops it. C has been harmed, so it may hide a flush. `meanwhile` runs while A and B have it.
pub async fn pass_over_a_put_that_awaited_a_harmed_member(
    stage: &Stage,
    name: &str,
    meanwhile: impl AsyncFnOnce(),
) -> Played {
    let same = stage.snapshot(C);
    stage.machine(C).drives()[0].disk().swap_medium(same);
    stage.put().await?;
    let (before, missed) = (stage.snapshot(A), stage.cut(C, [A, B, WRITER]));
    let unrecorded = stage.hold_change(WRITER, "MarkBehind");
    assert!(stage.client(WRITER).hanging_up_after(ms(300)).put(name, 100).await.is_err());
    stage.machine(WRITER).crash(Crash::Power);
    meanwhile().await;
    stage.let_reports_pass().await;
    let with_the_put = stage.snapshot(A);
    stage.machine(B).die();
    stage.bring_back(A, before);
    drop((missed, unrecorded));
    stage.machine(WRITER).start();
    stage.order(Operation::DeclareLost(vec![stage.disk(B).id])).await?;
    until_it_works(|| stage.client(READER).delete_if(name, Condition::Absent)).await?;
    sleep(ms(100)).await;
    stage.bring_back(A, with_the_put);
    let (drive, key) = (stage.machine(A).drives().remove(0), stage.store_key(name));
    let has_it = || drive.contents().autopsy().stat(&key).is_some_and(|it| it.object.is_some());
    assert!(has_it());
    until("A drops the put", || !has_it()).await
}

/// No answer has named it.
#[test]
fn a_failed_put_on_two_members_may_be_passed_over_though_the_third_was_harmed() {
    holds(async |stage| {
        pass_over_a_put_that_awaited_a_harmed_member(&stage, "failed", async || ()).await?;
        assert_eq!(stage.client(READER).get("failed").await, Ok(None));
        Ok(())
    });
}

/// Rots every superblock of `node`, one fault after another. Its drive would not open again, but
/// its store runs on.
pub fn wreck(stage: &Stage, node: NodeId) {
    let (drive, geometry) = (stage.machine(node).drives().remove(0), stage.layout.geometry);
    let bytes = drive.disk().peek(0, geometry.disk_bytes as usize);
    let sectors = (0..bytes.len()).step_by(geometry.sector_bytes as usize);
    for superblock in sectors.filter(|&at| bytes[at..].starts_with(&bytes[..8])) {
        [20, 21].into_iter().for_each(|at| drive.disk().flip_bit((superblock + at) as u64));
    }
    assert!(drive.contents().autopsy().opened.is_err());
}

/// Only D is seen to have the object when A forgets it, but B and C have read theirs too.
#[test]
fn a_disk_may_hand_over_to_members_whose_drives_would_not_open_and_have_rotted_again() {
    let counters = holds_uncached(async |stage| {
        let away = leave_with_a_put(&stage, 200).await?;
        // So that the faults are the last that happens to those drives.
        sleep(ms(1500)).await;
        [B, C].into_iter().for_each(|member| wreck(&stage, member));
        drop(away);
        until("A has handed over", || stage.disk(A).leftover.is_empty()).await
    });
    assert!(counters.get("copies that only their store knew") > 0);
}

/// No autopsy sees A and B flush the put, and both are struck again before it is acknowledged.
#[test]
fn a_put_may_be_lost_unrecorded_by_wrecked_drives_that_were_harmed_again_before_the_answer() {
    let counters = holds_uncached(async |stage| {
        let unrecorded = stage.hold_change(WRITER, "MarkBehind");
        let harm_again = async {
            stage.until_caught(&unrecorded, 1).await?;
            sleep(ms(50)).await;
            [A, B].into_iter().for_each(|node| touch(&stage, node));
            unrecorded.release();
            Ok(())
        };
        let put = async {
            [A, B].into_iter().for_each(|node| wreck(&stage, node));
            futures::try_join!(stage.put_without(C), harm_again).map(drop)
        };
        undo(&stage, &[A, B], false, put).await?;
        stage.probe().await;
        Ok(())
    });
    assert_eq!(needed(&counters), [Excuse::LostWithoutRecord]);
}

/// Only a 404 tells of the delete, and only the twins of A and B show that they flushed it.
#[test]
fn a_404_lapses_with_a_failed_delete_that_no_autopsy_has_seen() {
    let counters = holds_uncached(async |stage| {
        let delete = async {
            [A, B].into_iter().for_each(|node| wreck(&stage, node));
            let _missed = stage.cut(C, [A, B, WRITER, READER]);
            fail_a_delete_and_read_it(&stage).await;
            Ok(())
        };
        undo(&stage, &[A, B], false, delete).await?;
        stage.probe().await;
        Ok(())
    });
    assert_eq!(needed(&counters), [Excuse::LostWithoutRecord]);
    assert!(counters.get("answers that were traced through twins") > 0);
}

/// A and B flush it, but C is not put on record as behind in time.
pub async fn fail_a_delete_and_read_it(stage: &Stage) {
    let unheard = (stage.cut(WRITER, [C]), stage.hold_change(WRITER, "MarkBehind"));
    assert!(stage.client(WRITER).hanging_up_after(ms(300)).delete(KEY).await.is_err());
    stage.restart(WRITER);
    drop(unheard);
    assert_eq!(stage.client(READER).get(KEY).await, Ok(None));
    sleep(ms(10)).await;
}

/// By the time that B's drive opens again, its copy is marked as damaged.
#[test]
fn a_failed_put_that_rots_on_two_drives_may_give_errors_though_no_autopsy_saw_it_reach_the_second()
{
    let counters = holds_uncached(async |stage| {
        wreck(&stage, B);
        let unheard = (stage.cut(C, [A, B, WRITER]), stage.hold_change(WRITER, "MarkBehind"));
        assert!(stage.client(WRITER).hanging_up_after(ms(100)).put(KEY, 200).await.is_err());
        stage.restart(WRITER);
        for node in [A, B] {
            rot_at(&stage, node).await;
            notice_rot(&stage, node).await;
        }
        stage.machine(B).replicas()[0].store.checkpoint().await.expect("it runs");
        drop(unheard);
        Ok(())
    });
    assert_eq!(needed(&counters), [Excuse::NoIntactCopy]);
}

/// No node can make the failed put void, as that takes the value before it.
#[test]
fn so_may_one_that_rots_on_its_only_drive_if_every_copy_of_the_value_before_has_rotted_too() {
    let counters = holds_uncached(async |stage| {
        stage.client(WRITER).put(KEY, 200).await.expect("all are well");
        let unheard = (stage.cut(A, [B, C]), stage.hold(WRITER, [B, C], "Commit"));
        assert!(stage.client(WRITER).hanging_up_after(ms(100)).put(KEY, 200).await.is_err());
        stage.restart(WRITER);
        for node in [A, B, C] {
            rot_at(&stage, node).await;
        }
        drop(unheard);
        Ok(())
    });
    assert_eq!(needed(&counters), [Excuse::NoIntactCopy]);
}
