//! A get leaves no version open on a member, however it ends.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::stage::{Stage, WINDOW, body, drain};
use super::world::Fate;
use crate::ByteRange;

const SECOND: Duration = Duration::from_secs(1);

/// A get loses its source, and opens the object on another member. The key is overwritten afterwards.
async fn overwrite_after_a_get_has_turned_elsewhere(hangs_up: bool) {
    let (stage, size_bytes) = (Stage::new().await, 20 * WINDOW);
    stage.put("k", &body(1, size_bytes)).await.unwrap();
    let mut object =
        stage.client.registers.get(&stage.bucket, "k", ByteRange::ALL.into()).await.unwrap();
    let obstacles = |node| [(node, "Read", Fate::Refused), (node, "Open", Fate::Delayed(SECOND))];
    stage.obstruct([1, 2, 3].map(obstacles).as_flattened());
    let patience = if hangs_up { SECOND / 2 } else { 100 * SECOND };
    let got = timeout(patience, drain(&mut object.body)).await.ok();
    assert_eq!(got, (!hangs_up).then(|| Ok(body(1, size_bytes))));
    drop(object);
    stage.obstruct(&[]);
    sleep(SECOND).await;
    expect_no_room_held(&stage, size_bytes).await;
}

async fn expect_no_room_held(stage: &Stage, size_bytes: usize) {
    stage.put("k", &body(2, 10)).await.unwrap();
    sleep(10 * SECOND).await;
    for disk in 1..=3 {
        let used_bytes = stage.store(disk).stats().used_bytes;
        assert!(used_bytes < size_bytes as u64, "a version that nobody reads still takes room");
    }
}

#[tokio::test(start_paused = true)]
async fn a_get_that_has_turned_to_another_member_holds_no_room_once_it_ends() {
    overwrite_after_a_get_has_turned_elsewhere(false).await;
}

#[tokio::test(start_paused = true)]
async fn a_get_that_hangs_up_as_it_turns_to_another_member_holds_no_room() {
    overwrite_after_a_get_has_turned_elsewhere(true).await;
}

#[tokio::test(start_paused = true)]
async fn an_open_that_is_answered_long_after_its_get_has_failed_holds_no_room() {
    let (stage, size_bytes) = (Stage::new().await, 20 * WINDOW);
    stage.put("k", &body(1, size_bytes)).await.unwrap();
    let delay = 3 * Stage::config().quorum_timeout;
    stage.obstruct(&[1, 2, 3].map(|node| (node, "Open", Fate::Delayed(delay))));
    stage.get("k").await.unwrap_err();
    stage.obstruct(&[]);
    sleep(delay).await;
    expect_no_room_held(&stage, size_bytes).await;
}
