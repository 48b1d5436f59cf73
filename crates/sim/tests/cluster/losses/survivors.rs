//! A put should stay readable while a disk that flushed it survives.

use cairn_cluster::Operation;
use cairn_disk::Image;
use cairn_map::NodeId;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::REGISTRY;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Files, Layout, ms, until};

use crate::hand_over::handing_over::places_of;
use crate::recovery::registry_runs::{cut_all_power, start};
use crate::stage::*;

async fn expect_to_be_served(stage: &Stage) -> Played {
    sleep(ms(10_000)).await;
    match stage.client(READER).hanging_up_after(ms(5000)).get(KEY).await {
        Ok(_) => Ok(()),
        Err(error) => Err(Violation(format!("a put that survives cannot be read: {error:?}"))),
    }
}

/// C has missed a write of another key.
#[test]
#[should_panic(expected = "all say: a put that survives cannot be read: PossiblyStale")]
fn known_issue_a_survivor_that_is_behind_serves_none_of_its_keys() {
    holds_uncached(async |stage| {
        let away = stage.isolate(C);
        stage.client(WRITER).put("another", 100).await.expect("two members are well");
        stage.wipe_a_and_b();
        drop(away);
        expect_to_be_served(&stage).await
    });
}

/// C has a put that has not settled, when the `dead` die.
fn die_before_a_put_settles(dead: &'static [NodeId]) {
    holds_uncached(async move |stage| {
        let _unsettled = stage.hold(C, [A, B], "Holds");
        stage.put().await?;
        dead.iter().for_each(|&node| stage.machine(node).die());
        expect_to_be_served(&stage).await
    });
}

#[test]
fn a_survivor_serves_a_put_that_had_no_time_to_settle_if_its_coordinator_runs() {
    die_before_a_put_settles(&[A, B]);
}

#[test]
#[should_panic(expected = "all say: a put that survives cannot be read: Unavailable")]
fn known_issue_a_survivor_does_not_serve_an_unsettled_put_whose_coordinator_has_died_too() {
    die_before_a_put_settles(&[A, B, WRITER]);
}

#[test]
fn a_survivor_does_not_settle_a_failed_put_by_asking_its_coordinator() {
    holds_uncached(async |stage| {
        let (_lost, _unspread) = (stage.hold(WRITER, [A, B], "Commit"), stage.cut(C, [A, B]));
        assert!(stage.client(WRITER).hanging_up_after(ms(100)).put(KEY, 200).await.is_err());
        let _away = [A, B].map(|node| stage.isolate(node));
        let asked = stage.hold(C, [WRITER], "WereAnswered");
        stage.until_caught(&asked, 1).await?;
        asked.release();
        assert!(expect_to_be_served(&stage).await.is_err());
        Ok(())
    });
}

#[test]
fn a_put_settles_though_a_new_epoch_begins_during_the_pass() {
    holds_uncached(async |stage| {
        sleep(stage.layout.upkeep.seal_every * 2).await;
        let pass = stage.hold(C, [A, B], "Holds");
        stage.put().await?;
        stage.until_caught(&pass, 2).await?;
        stage.fence().await;
        let _later_passes = stage.hold(C, [A, B], "Holds");
        pass.release();
        sleep(ms(100)).await;
        [A, B, WRITER].into_iter().for_each(|node| stage.machine(node).die());
        expect_to_be_served(&stage).await
    });
}

#[test]
#[should_panic(expected = "all say: a put that survives cannot be read: Unavailable")]
fn known_issue_two_members_serve_nothing_while_the_third_and_the_registry_are_down() {
    holds_uncached(async |stage| {
        let _down = stage.isolate(REGISTRY);
        stage.machine(C).crash(Crash::Power);
        expect_to_be_served(&stage).await
    });
}

/// Gets [`KEY`] through C as the S3 frontend does, which first finds the bucket by its name.
async fn get_by_name_through_c(stage: &Stage) {
    let name = stage.bucket.name.clone();
    let machine = stage.machine(C);
    let found = machine.perform(async move |host| host.coordinator().bucket(&name).await).await;
    found.expect("it runs").unwrap_or_else(|error| panic!("finding the bucket gave {error:?}"));
    stage.client(C).get(KEY).await.unwrap_or_else(|error| panic!("the get gave {error:?}"));
}

/// C has every write, and is the only node left.
fn serve_as_the_only_node(was_used: bool, restarts: bool) {
    holds_uncached(async move |stage| {
        if was_used {
            get_by_name_through_c(&stage).await;
        }
        sleep(stage.layout.upkeep.seal_every * 2).await;
        let _away = [A, B, WRITER, READER].map(|node| stage.isolate(node));
        if restarts {
            stage.machine(C).stop().await;
            stage.machine(C).start();
            until("C serves", || !stage.machine(C).replicas().is_empty()).await?;
        }
        sleep(ms(10_000)).await;
        get_by_name_through_c(&stage).await;
        Ok(())
    });
}

#[test]
fn the_only_node_left_serves_if_a_client_has_used_it() {
    serve_as_the_only_node(true, false);
}

#[test]
fn the_only_node_left_serves_though_no_client_has_used_it() {
    serve_as_the_only_node(false, false);
}

#[test]
fn the_only_node_left_serves_after_a_clean_restart() {
    serve_as_the_only_node(true, true);
}

/// A put reaches all three. A goes, and with no further write B goes ten seals later.
fn lose_two_far_apart(settles_first: bool) {
    holds_uncached(async move |stage| {
        let seal_every = stage.layout.upkeep.seal_every;
        let unsettled = (!settles_first).then(|| stage.hold(C, [A, B], "Holds"));
        stage.put().await?;
        sleep(if settles_first { seal_every * 2 } else { ms(100) }).await;
        let _first = stage.isolate(A);
        drop(unsettled);
        sleep(stage.layout.config.quorum_timeout + seal_every * 10).await;
        let _second = stage.isolate(B);
        expect_to_be_served(&stage).await
    });
}

#[test]
fn a_survivor_serves_a_put_that_settled_before_the_first_member_went() {
    lose_two_far_apart(true);
}

#[test]
fn a_put_settles_while_an_unmarked_member_is_away() {
    lose_two_far_apart(false);
}

#[test]
#[should_panic(expected = "all say: a put that survives cannot be read: Unavailable")]
fn known_issue_a_put_never_settles_on_a_member_that_cannot_reach_one_peer() {
    holds_uncached(async |stage| {
        let _link = stage.cut(C, [A]);
        stage.put().await?;
        sleep(stage.layout.upkeep.seal_every * 10).await;
        let _away = [A, B, WRITER].map(|node| stage.isolate(node));
        expect_to_be_served(&stage).await
    });
}

/// A mark would put every key in doubt if the other two were then lost.
#[test]
fn a_member_that_is_away_is_not_marked_if_all_has_settled() {
    holds(async |stage| {
        sleep(stage.layout.upkeep.seal_every * 2).await;
        let _away = stage.isolate(A);
        sleep(stage.layout.upkeep.seal_every * 10).await;
        assert!(stage.disk(A).is_unmarked(PARTITION));
        Ok(())
    });
}

/// B and C have a failed put that A lacks. Once C has shown it, A must not show the value before.
#[test]
fn a_put_that_settled_without_a_member_is_not_undone_when_that_is_left_alone() {
    holds_uncached(async |stage| {
        let seal_every = stage.layout.upkeep.seal_every;
        sleep(seal_every * 2).await;
        let (first, unmarked) = (stage.isolate(A), stage.hold_change(WRITER, "MarkBehind"));
        let put = stage.client(WRITER).hanging_up_after(ms(2000)).put(KEY, 200).await;
        assert!(put.is_err());
        stage.machine(WRITER).crash(Crash::Power);
        drop(unmarked);
        sleep(stage.layout.config.quorum_timeout + seal_every * 10).await;
        let _second = stage.isolate(B);
        let shown = stage.client(READER).get(KEY).await.expect("it has settled");
        assert_eq!(shown.map(|it| it.size_bytes), Some(200));
        let _third = stage.isolate(C);
        drop(first);
        sleep(ms(5000)).await;
        assert!(stage.client(READER).hanging_up_after(ms(5000)).get(KEY).await.is_err());
        Ok(())
    });
}

fn never_restored(layout: &mut Layout) {
    (layout.is_never_restored, layout.config.cache_bytes) = (true, 0);
}

fn restart_a_survivor_that_is_never_restored(crashes: bool) {
    holds_with(never_restored, async move |stage| {
        sleep(stage.layout.upkeep.seal_every * 2).await;
        let _away = [A, B].map(|node| stage.isolate(node));
        match crashes {
            true => stage.machine(C).crash(Crash::Power),
            false => stage.machine(C).stop().await,
        }
        stage.machine(C).start();
        expect_to_be_served(&stage).await
    });
}

#[test]
fn a_survivor_that_is_never_restored_serves_after_a_clean_restart() {
    restart_a_survivor_that_is_never_restored(false);
}

#[test]
#[should_panic(expected = "all say: a put that survives cannot be read: Unavailable")]
fn known_issue_a_survivor_that_is_never_restored_serves_nothing_after_a_crash() {
    restart_a_survivor_that_is_never_restored(true);
}

/// Its disk loses the last put. Its notes show that, or else are lost too, and it then crashes once more
/// when it has saved new ones.
#[test]
fn a_survivor_that_is_never_restored_serves_nothing_if_it_may_have_lost_a_flush() {
    for loses_its_notes in [false, true] {
        holds_with(never_restored, async move |stage| {
            sleep(stage.layout.upkeep.seal_every * 2).await;
            let (image, unreported) = (stage.snapshot(C), stage.hold_reports());
            stage.client(WRITER).put("another", 100).await.expect("all is well");
            let _away = [A, B].map(|node| stage.isolate(node));
            stage.roll_back(C, 0, image);
            drop(unreported);
            if loses_its_notes {
                stage.machine(C).folder().replace(Files::default());
                let _unopened = stage.hold_change(C, "OpenDisk");
                stage.machine(C).start();
                sleep(ms(5000)).await;
                stage.machine(C).crash(Crash::Power);
            }
            stage.machine(C).start();
            sleep(ms(10_000)).await;
            let get = stage.client(READER).hanging_up_after(ms(5000)).get("another").await;
            assert!(get.is_err(), "{get:?}");
            Ok(())
        });
    }
}

/// Its `state_dir` loses the note of the last put, and `harm` befalls that put on its drive.
fn lose_the_last_put_with_its_note(harm: fn(&Stage, Image)) {
    holds_with(never_restored, async move |stage| {
        sleep(stage.layout.upkeep.seal_every * 2).await;
        let ((image, notes), unreported) = (stage.back_up(C), stage.hold_reports());
        stage.client(WRITER).put("another", 1000).await.expect("all is well");
        let _away = [A, B].map(|node| stage.isolate(node));
        stage.machine(C).crash(Crash::Power);
        harm(&stage, image);
        stage.machine(C).folder().replace(notes);
        drop(unreported);
        stage.machine(C).start();
        sleep(ms(10_000)).await;
        match stage.client(READER).hanging_up_after(ms(5000)).get("another").await {
            Ok(None) => Err(Violation("an acknowledged put is denied".into())),
            _ => Ok(()),
        }
    });
}

#[test]
fn a_survivor_that_is_never_restored_denies_no_put_that_rots_when_its_note_is_lost() {
    lose_the_last_put_with_its_note(|stage, _| {
        let drive = stage.machine(C).drives().remove(0);
        let places = places_of(stage, &drive, "another", &[900]);
        places.into_iter().for_each(|it| drive.disk().flip_bit(it));
    });
}

#[test]
fn a_survivor_that_is_never_restored_denies_no_put_that_vanishes_with_its_note() {
    lose_the_last_put_with_its_note(|stage, image| stage.roll_back(C, 0, image));
}

#[test]
fn a_disk_that_is_never_restored_still_has_a_round_after_a_crash_if_its_peers_serve() {
    holds_with(never_restored, async |stage| {
        let _rounds = stage.hold_rounds(C);
        stage.restart(C);
        until("C serves", || !stage.machine(C).replicas().is_empty()).await?;
        assert!(stage.disk(C).unsynced.contains(PARTITION));
        Ok(())
    });
}

#[test]
fn after_a_power_cut_with_one_member_behind_a_dead_one_must_be_declared_lost() {
    holds_with(never_restored, async |stage| {
        let rounds = stage.hold_rounds(B);
        stage.put_without(B).await?;
        cut_all_power(&stage);
        drop(rounds);
        start(&stage, [B, C, WRITER, READER]);
        assert!(expect_to_be_served(&stage).await.is_err(), "C may have lost that put unnoticed");
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
        expect_to_be_served(&stage).await?;
        stage.put().await?;
        stage.wipe(A);
        Ok(())
    });
}
