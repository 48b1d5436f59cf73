//! Known issues of the data path. Each asserts the right behaviour, and so fails.
//! The plain test before it stages the same without the trigger.

use std::pin::pin;
use std::time::Duration;

use cairn_map::Versioning;
use futures::future::{join_all, select};
use tokio::time::{sleep, timeout};

use super::stage::{Stage, WINDOW, body, drain};
use super::world::Fate;
use crate::ByteRange;

const SECOND: Duration = Duration::from_secs(1);

/// A get loses its source, and opens the object on another member. The key is overwritten afterwards.
async fn overwrite_after_a_get_has_turned_elsewhere(hangs_up: bool) {
    let (stage, size_bytes) = (Stage::new().await, 20 * WINDOW);
    stage.put("k", &body(1, size_bytes)).await.unwrap();
    let mut object = stage.client.get(&stage.bucket, "k", ByteRange::ALL.into()).await.unwrap();
    let obstacles = |node| [(node, "Read", Fate::Refused), (node, "Open", Fate::Delayed(SECOND))];
    stage.obstruct([1, 2, 3].map(obstacles).as_flattened());
    let patience = if hangs_up { SECOND / 2 } else { 100 * SECOND };
    let got = timeout(patience, drain(&mut object.body)).await.ok();
    assert_eq!(got, (!hangs_up).then(|| Ok(body(1, size_bytes))));
    drop(object);
    stage.obstruct(&[]);
    sleep(SECOND).await;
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
#[should_panic(expected = "a version that nobody reads still takes room")]
async fn known_issue_a_get_that_hangs_up_as_it_turns_to_another_member_holds_room() {
    overwrite_after_a_get_has_turned_elsewhere(true).await;
}

/// Slow clients of the nodes with these indexes take a window every four seconds, which leaves the
/// disks far from busy. One more client reads at full speed.
async fn get_beside_slow_downloads_through(nodes: &[usize]) {
    const SLOW_CLIENTS: u32 = 120;
    let stage = &Stage::with(3, vec![[1, 2, 3]], Stage::config()).await;
    let (video, bytes) = (|n: u32| format!("video-{}", n % 20), body(1, 3 * WINDOW));
    for n in 0..20 {
        stage.put(&video(n), &body(2, 20 * WINDOW)).await.unwrap();
    }
    stage.put("k", &bytes).await.unwrap();
    stage.seek("k").await;
    let download = async |n: u32| {
        sleep(4 * SECOND * n / SLOW_CLIENTS).await;
        let (node, name) = (&stage.nodes[nodes[n as usize % nodes.len()]], video(n));
        let mut object = node.get(&stage.bucket, &*name, ByteRange::ALL.into()).await.unwrap();
        while object.body.next_blocks().await.unwrap().is_some() {
            sleep(4 * SECOND).await;
        }
    };
    let get_quickly = async {
        for _ in 0..60 {
            sleep(SECOND / 3).await;
            let got = stage.get("k").await;
            assert_eq!(got.unwrap_or_else(|error| panic!("a quick get gave {error:?}")), bytes);
        }
    };
    select(join_all((0..SLOW_CLIENTS).map(download)), pin!(get_quickly)).await;
}

#[tokio::test(start_paused = true)]
async fn slow_downloads_through_a_node_with_no_disk_have_no_get_shed() {
    get_beside_slow_downloads_through(&[3]).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a quick get gave Overloaded")]
async fn known_issue_slow_downloads_make_idle_hard_disks_shed_other_gets() {
    get_beside_slow_downloads_through(&[0, 1, 2]).await;
}

/// A failed put is on a member that is away, and four clients keep trying conditional puts of its key.
async fn end_uploads_beside_failing_conditions(has_versions: bool) {
    let stage = &Stage::new().await;
    if has_versions {
        stage.set_versioning(Versioning::Enabled).await;
    }
    stage.put("k", &body(1, 10)).await.unwrap();
    let (aborted, completed) = (stage.begin("k").await, stage.begin("k").await);
    stage.put_part(completed, 1, body(2, 10)).await.unwrap();
    stage.obstruct(&[1, 2].map(|node| (node, "Commit", Fate::Refused)));
    stage.put("k", &body(3, 10)).await.unwrap_err();
    stage.down(&[3]);
    let keep_trying = async |n: u32| {
        sleep(SECOND * n / 3).await;
        loop {
            let put = stage.client.put(&stage.bucket, "k", 0);
            put.commit_if([0; 16], "metadata".into(), &|it| it.is_some()).await.ok();
            sleep(SECOND / 10).await;
        }
    };
    let end_uploads = async {
        sleep(2 * SECOND).await;
        let abort = stage.client.abort_upload(&stage.bucket, "k", aborted).await;
        let error = abort.err().or(stage.complete(completed, &[1]).await.err());
        assert!(error.is_none(), "ending an upload gave {error:?}");
    };
    select(join_all((0..4).map(keep_trying)), pin!(end_uploads)).await;
}

#[tokio::test(start_paused = true)]
async fn without_versions_failing_conditional_puts_hold_up_no_abort_or_completion() {
    end_uploads_beside_failing_conditions(false).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "ending an upload gave Some(Overloaded)")]
async fn known_issue_failing_conditional_puts_shut_out_aborts_and_completions() {
    end_uploads_beside_failing_conditions(true).await;
}
