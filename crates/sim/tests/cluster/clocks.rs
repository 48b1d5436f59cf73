//! One node's wall clock is days out.

use cairn_bench::history::Condition;
use cairn_cluster::Error;
use cairn_map::NodeId;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::ms;

use crate::stage::*;

const EIGHT_DAYS_MS: i64 = 8 * 24 * 3600 * 1000;

pub fn set_clock(stage: &Stage, node: NodeId, error_ms: i64) {
    stage.machine(node).life().expect("it runs").runtime.set_wall_error_ms(error_ms);
}

/// An upload made through `WRITER` must be open near the end of its lifetime, and gone soon after.
async fn expect_timely_expiry(stage: &Stage, after_creation: impl FnOnce()) -> Played {
    let client = stage.client(WRITER);
    let mut upload = client.create_upload(KEY, 20).await.expect("a quorum is there");
    after_creation();
    let config = &stage.layout.config;
    sleep(config.upload_lifetime * 9 / 10).await;
    assert_eq!(client.put_part(&mut upload, 10).await, Ok(()), "it expired early");
    sleep(config.upload_lifetime / 10 + config.sweep_every * 2).await;
    assert_eq!(client.put_part(&mut upload, 10).await, Err(Error::NoSuchUpload));
    Ok(())
}

#[test]
fn a_replica_whose_clock_is_wrong_does_not_change_when_an_upload_expires() {
    for error_ms in [EIGHT_DAYS_MS, -EIGHT_DAYS_MS] {
        holds(async move |stage| {
            expect_timely_expiry(&stage, || set_clock(&stage, A, error_ms)).await
        });
    }
}

#[test]
fn a_coordinator_whose_clock_is_wrong_does_not_change_when_its_upload_expires() {
    for error_ms in [-EIGHT_DAYS_MS, EIGHT_DAYS_MS] {
        holds(async move |stage| {
            set_clock(&stage, WRITER, error_ms);
            expect_timely_expiry(&stage, || set_clock(&stage, WRITER, 0)).await
        });
    }
}

/// It cannot tell which of the two clocks is right, and must go by the earlier.
#[test]
fn a_replica_whose_clock_is_ahead_expires_nothing_when_only_one_other_clock_answers() {
    holds(async |stage| {
        let _unanswered = stage.hold(A, [C, WRITER, READER], "Clock");
        expect_timely_expiry(&stage, || set_clock(&stage, A, EIGHT_DAYS_MS)).await
    });
}

/// The date that B has for the key.
async fn date_ms(stage: &Stage) -> u64 {
    let (replica, key) = (stage.machine(B).replicas().remove(0), stage.store_key(KEY));
    let stat = stage.machine(B).perform(move |_| replica.store.stat(key)).await;
    stat.and_then(|stat| stat.ok()??.object).expect("it has an object").attributes.modified_ms
}

/// With the settings of physical machines, a member may hear only one other clock.
#[test]
fn an_object_is_dated_rightly_through_a_node_whose_clock_is_wrong() {
    for (node, error_ms) in [(WRITER, -8000), (WRITER, 8000), (A, -8000), (A, 8000)] {
        holds_with(on_physical_machines, async move |stage| {
            set_clock(&stage, node, error_ms);
            let client = stage.client(node);
            for kind in ["put", "conditional put", "completion"] {
                let before_ms = date_ms(&stage).await;
                sleep(ms(3000)).await;
                let written = match kind {
                    "put" => client.put(KEY, 100).await,
                    "conditional put" => client.put_if(KEY, 100, Condition::Present).await,
                    _ => {
                        let mut upload = client.create_upload(KEY, 10).await.expect("all are well");
                        client.put_part(&mut upload, 10).await.expect("all are well");
                        client.complete(upload).await
                    }
                };
                written.expect("all are well");
                sleep(ms(100)).await;
                let later_ms = date_ms(&stage).await as i64 - before_ms as i64;
                assert!((2000..5000).contains(&later_ms), "a {kind} is {later_ms} ms later");
            }
            Ok(())
        });
    }
}

#[test]
fn an_object_that_wrong_clocks_dated_in_the_future_is_replaced_by_one_of_a_later_second() {
    holds(async |stage| {
        let set_all = |error_ms| [A, B, C, WRITER].map(|node| set_clock(&stage, node, error_ms));
        set_all(60_000);
        stage.put().await?;
        set_all(0);
        let first_ms = date_ms(&stage).await;
        stage.put().await?;
        let second_ms = date_ms(&stage).await;
        stage.client(WRITER).put_if(KEY, 100, Condition::Present).await.expect("all are well");
        let seconds = [first_ms, second_ms, date_ms(&stage).await].map(|it| it / 1000);
        assert!(seconds.is_sorted_by(|a, b| a < b), "{seconds:?}");
        Ok(())
    });
}
