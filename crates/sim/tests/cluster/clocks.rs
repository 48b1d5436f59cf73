//! One node's wall clock is days out.

use cairn_cluster::Error;
use cairn_map::NodeId;
use cairn_sim::cluster::machinery::executor::sleep;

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
