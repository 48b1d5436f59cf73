//! A put should stay readable while a disk that flushed it survives. Here it does not.

use cairn_sim::Violation;
use cairn_sim::cluster::machinery::REGISTRY;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Layout, ms, until};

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

#[test]
#[should_panic(expected = "all say: a put that survives cannot be read: Unavailable")]
fn known_issue_a_survivor_does_not_serve_a_put_that_had_no_time_to_settle() {
    holds_uncached(async |stage| {
        let _unsettled = stage.hold(C, [A, B], "Holds");
        stage.put().await?;
        [A, B].into_iter().for_each(|node| stage.machine(node).die());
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
#[should_panic(expected = "all say: finding the bucket gave Unavailable")]
fn known_issue_the_only_node_left_serves_nothing_if_no_client_has_used_it() {
    serve_as_the_only_node(false, false);
}

#[test]
#[should_panic(expected = "all say: finding the bucket gave Unavailable")]
fn known_issue_the_only_node_left_serves_nothing_after_a_clean_restart() {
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
#[should_panic(expected = "all say: a put that survives cannot be read: Unavailable")]
fn known_issue_a_put_never_settles_while_an_unmarked_member_is_away() {
    lose_two_far_apart(false);
}

fn restart_a_survivor_that_is_never_restored(crashes: bool) {
    let adjust = |it: &mut Layout| (it.is_never_restored, it.config.cache_bytes) = (true, 0);
    holds_with(adjust, async move |stage| {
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
