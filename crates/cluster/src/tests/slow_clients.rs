//! What a client that is slow, or has gone, may hold: all that it needs, until others need it.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use cairn_store::Upload;
use futures::future::{join_all, select};
use tokio::time::sleep;

use super::stage::{Stage, WINDOW, body, drain};
use super::world::{Fate, HOP};
use crate::{Body, ByteRange, Error, Put, Sender};

const MINUTE: Duration = Duration::from_secs(60);

/// A tenth of the room that [`tight_stage`] leaves for puts.
const TENTH: usize = 4 * WINDOW;

fn room(stage: &Stage, disk: usize) -> usize {
    let replica = &stage.servers[disk - 1].replicas()[0];
    (replica.store.free_bytes() - replica.headroom_bytes(&Stage::config())) as usize
}

/// With what takes up the rest of its disks.
async fn tight_stage() -> (Stage, Vec<Upload>) {
    let (stage, mut ballast) = (Stage::new().await, Vec::new());
    for disk in 1..=3 {
        while room(&stage, disk) > 10 * TENTH {
            ballast.push(stage.store(disk as u32).upload(WINDOW as u64).await.unwrap());
        }
    }
    (stage, ballast)
}

async fn open(stage: &Stage, windows_read: usize) -> (Body, Vec<u8>) {
    let object =
        stage.client.registers.get(&stage.bucket, "k", ByteRange::ALL.into()).await.unwrap();
    let (mut body, mut got) = (object.body, Vec::new());
    while got.len() < windows_read * WINDOW {
        got.extend(body.next().await.unwrap().unwrap());
    }
    (body, got)
}

async fn begin(stage: &Stage, declared: usize, sent: usize) -> Put {
    let mut put = stage.client.put(&stage.bucket, "slow", declared as u64);
    put.write(body(9, sent)).await.unwrap();
    put
}

/// Sends a few bytes every 5 s, for two minutes.
async fn trickle(put: &mut Put) -> usize {
    for _ in 0..24 {
        sleep(MINUTE / 12).await;
        put.write(body(9, 100)).await.unwrap();
    }
    2400
}

#[tokio::test(start_paused = true)]
async fn a_slow_get_outlives_an_overwrite_and_then_its_source() {
    for windows_read in [0, 3] {
        let (stage, bytes) = (Stage::new().await, body(1, 20 * WINDOW));
        stage.put("k", &bytes).await.unwrap();
        let source = stage.reader_of("k").await;
        let (mut rest, mut got) = open(&stage, windows_read).await;
        stage.put("k", &body(2, 10)).await.unwrap();
        sleep(10 * MINUTE).await;
        if windows_read > 0 {
            stage.down(&[source]);
        }
        got.extend(drain(&mut rest).await.unwrap());
        assert!(got == bytes);
        stage.calls("").await;
        sleep(MINUTE).await;
        assert_eq!(stage.calls("Renew").await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_get_gives_up_the_room_of_a_deleted_object_when_a_put_needs_it() {
    let (stage, _ballast) = tight_stage().await;
    let bytes = body(1, 6 * TENTH);
    stage.put("k", &bytes).await.unwrap();
    let (mut rest, _) = open(&stage, 3).await;
    stage.client.delete(&stage.bucket, "k").await.unwrap();
    assert_eq!(stage.put("other", &bytes).await.err(), Some(Error::Full));
    sleep(2 * MINUTE).await;
    stage.put("other", &bytes).await.unwrap();
    assert_eq!(drain(&mut rest).await.err(), Some(Error::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_trickles_holds_no_room_for_what_it_has_only_declared() {
    let (stage, _ballast) = tight_stage().await;
    let size = 8 * TENTH;
    let mut slow = begin(&stage, size, WINDOW).await;
    let sent = WINDOW + trickle(&mut slow).await;
    stage.put("k", &body(1, 5 * TENTH)).await.unwrap();
    // The rest no longer fits, and it is told so.
    assert_eq!(slow.write(body(9, size - sent)).await, Err(Error::Full));
    assert_eq!(stage.get("slow").await, Err(Error::NoSuchKey));
}

#[tokio::test(start_paused = true)]
async fn a_slow_upload_keeps_what_it_has_sent_until_the_bytes_of_others_need_the_room() {
    for others_send in [false, true] {
        let (stage, _ballast) = tight_stage().await;
        let (size, first) = (7 * TENTH, 6 * TENTH);
        let mut slow = begin(&stage, size, first).await;
        let sent = first + trickle(&mut slow).await;
        if others_send {
            stage.put("k", &body(1, first)).await.unwrap();
        } else {
            drop(begin(&stage, first, 2 * WINDOW).await);
            stage.calls("").await;
        }
        let finished = async {
            slow.write(body(9, size - sent)).await?;
            slow.commit([0; 16], Bytes::new()).await
        };
        assert_eq!(finished.await.is_ok(), !others_send);
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_that_stop_after_one_window_do_not_shut_out_other_puts() {
    let ((stage, _ballast), mut stopped) = (tight_stage().await, Vec::new());
    while room(&stage, 1) > TENTH {
        stopped.push(begin(&stage, 3 * WINDOW, WINDOW).await);
        sleep(5 * HOP).await;
    }
    sleep(2 * Stage::config().quorum_timeout).await;
    stage.put("k", &body(1, 5 * TENTH)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_hangs_up_before_its_first_window_has_arrived_leaves_nothing() {
    let stage = Stage::new().await;
    let free_bytes = stage.store(1).free_bytes();
    stage.obstruct(&[(1, "Append", Fate::Delayed(50 * HOP))]);
    drop(begin(&stage, 20 * WINDOW, WINDOW).await);
    assert_eq!(stage.calls("Append").await.len(), 3);
    assert_eq!(stage.store(1).free_bytes(), free_bytes);
}

async fn begin_copy(stage: &Stage, name: &str, size: usize) -> Result<Put, Error> {
    let mut put = stage.client.put(&stage.bucket, name, size as u64);
    put.announce_copy().await.map(|()| put)
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_will_not_fit_beside_the_others_is_refused_before_its_first_byte() {
    let (stage, _ballast) = tight_stage().await;
    let mut first = begin_copy(&stage, "first", 6 * TENTH).await.unwrap();
    first.write(body(1, 4 * TENTH)).await.unwrap();
    // Neither the bytes that are written nor a copy that is refused count against the last.
    let (long, short) = futures::join!(
        begin_copy(&stage, "long", 5 * TENTH + 2 * WINDOW),
        begin_copy(&stage, "short", 3 * TENTH)
    );
    assert_eq!((long.err(), short.err()), (Some(Error::Full), None));
    drop(first);
    stage.calls("").await;
    begin_copy(&stage, "long", 9 * TENTH).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_copy_whose_client_has_left_ends_and_leaves_its_room_to_the_retry() {
    let (stage, _ballast) = tight_stage().await;
    let mut first = begin_copy(&stage, "k", 6 * TENTH).await.unwrap();
    Sender::new(|| true).scope(first.write(body(1, TENTH))).await.unwrap();
    let next = Sender::new(|| false).scope(first.write(body(1, WINDOW))).await;
    assert_eq!(next, Err(Error::Unavailable));
    drop(first);
    stage.calls("").await;
    begin_copy(&stage, "k", 6 * TENTH).await.unwrap();
}

/// Slow clients of the nodes with these indexes take a window every four seconds, which leaves the
/// disks far from busy. One more client reads at full speed.
async fn get_beside_slow_downloads_through(nodes: &[usize]) {
    const SECOND: Duration = Duration::from_secs(1);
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
        let mut object =
            node.registers.get(&stage.bucket, &*name, ByteRange::ALL.into()).await.unwrap();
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
async fn slow_downloads_from_a_nodes_own_hard_disk_have_no_get_shed() {
    get_beside_slow_downloads_through(&[0, 1, 2]).await;
}
