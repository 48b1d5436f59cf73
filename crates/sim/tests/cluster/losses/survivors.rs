//! A put should stay readable while a disk that flushed it survives. Here it does not.

use cairn_sim::Violation;
use cairn_sim::cluster::machinery::REGISTRY;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, ms};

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
