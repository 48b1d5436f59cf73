//! Objects of which every copy is damaged, each in another place.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;

use super::stage::{Stage, WINDOW, body, drain};
use super::world::Fate;
use crate::{ByteRange, Error};

/// Rots another block of the window at `start` on each of `disks`.
fn rot_apart(stage: &Stage, disks: &[u32], bytes: &Bytes, start: usize) {
    for &disk in disks {
        stage.rot(disk, &bytes[start + (disk as usize - 1) * WINDOW * 3 / 8 + 100..][..16]);
    }
}

async fn assert_mended(stage: &Stage, disks: &[u32]) {
    sleep(Duration::from_secs(60)).await;
    for &disk in disks {
        assert!(!stage.stat(disk, "k").await.unwrap().is_damaged(), "disk {disk}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_object_whose_copies_have_each_lost_another_block_is_read_and_mended() {
    for (size, start) in [(WINDOW, 0), (9 * WINDOW, 0), (9 * WINDOW, 5 * WINDOW)] {
        let (stage, bytes) = (Stage::new().await, body(1, size));
        stage.put("k", &bytes).await.unwrap();
        rot_apart(&stage, &[1, 2, 3], &bytes, start);
        assert_eq!(stage.get("k").await, Ok(bytes.clone()));
        assert_mended(&stage, &[1, 2, 3]).await;
        assert_eq!(stage.get("k").await, Ok(bytes));
    }
}

#[tokio::test(start_paused = true)]
async fn the_metadata_and_the_bytes_may_come_from_different_copies() {
    let (stage, bytes, metadata) = (Stage::new().await, body(1, 1000), body(2, 300));
    let mut put = stage.client.put(&stage.bucket, "k", 1000);
    put.write(bytes.clone()).await.unwrap();
    put.commit([0; 16], metadata.clone()).await.unwrap();
    stage.rot(1, &bytes[100..116]);
    [2, 3].into_iter().for_each(|disk| stage.rot(disk, &metadata[100..116]));
    let mut object =
        stage.client.registers.get(&stage.bucket, "k", ByteRange::ALL.into()).await.unwrap();
    assert_eq!((drain(&mut object.body).await, object.metadata), (Ok(bytes), metadata));
    assert_mended(&stage, &[1, 2, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn two_damaged_copies_mend_each_other_while_the_third_member_is_away() {
    let (stage, bytes) = (Stage::new().await, body(1, 9 * WINDOW));
    stage.put("k", &bytes).await.unwrap();
    stage.obstruct(&[(3, "", Fate::Refused)]);
    rot_apart(&stage, &[1, 2], &bytes, 5 * WINDOW);
    assert_eq!(stage.get("k").await, Ok(bytes));
    assert_mended(&stage, &[1, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn a_get_puts_its_version_together_although_the_key_has_been_overwritten() {
    let (stage, bytes) = (Stage::new().await, body(1, 20 * WINDOW));
    stage.put("k", &bytes).await.unwrap();
    let mut object =
        stage.client.registers.get(&stage.bucket, "k", ByteRange::ALL.into()).await.unwrap();
    let mut got = Vec::new();
    while got.len() < 3 * WINDOW {
        got.extend(object.body.next().await.unwrap().unwrap());
    }
    stage.put("k", &body(2, 10)).await.unwrap();
    rot_apart(&stage, &[1, 2, 3], &bytes, 10 * WINDOW);
    rot_apart(&stage, &[1, 2, 3], &bytes, 15 * WINDOW);
    got.extend(drain(&mut object.body).await.unwrap());
    assert!(got == bytes);
}

#[tokio::test(start_paused = true)]
async fn a_long_object_whose_first_window_is_lost_fails_before_any_byte_is_promised() {
    let (stage, bytes) = (Stage::new().await, body(1, 9 * WINDOW));
    stage.put("k", &bytes).await.unwrap();
    (1..=3).for_each(|disk| stage.rot(disk, &bytes[WINDOW / 2 + 100..][..16]));
    let opened = stage.client.registers.get(&stage.bucket, "k", ByteRange::ALL.into()).await;
    assert_eq!(opened.err(), Some(Error::Damaged));
}

#[tokio::test(start_paused = true)]
async fn a_repair_writes_nothing_more_until_the_block_that_it_lacked_can_be_had() {
    for rotten in [&[1, 2, 3][..], &[1, 2]] {
        let (stage, bytes) = (Stage::new().await, body(1, 20 * WINDOW));
        stage.put("k", &bytes).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        stage.down(&[1, 2, 3][rotten.len()..]);
        rotten.iter().for_each(|&disk| stage.rot(disk, &bytes[18 * WINDOW + 100..][..16]));
        assert!(stage.get("k").await.is_err());
        sleep(Duration::from_secs(120)).await;
        let writes = stage.disk_writes();
        sleep(Duration::from_secs(120)).await;
        assert_eq!(stage.disk_writes(), writes);
        if rotten.len() == 2 {
            stage.down(&[]);
            assert_mended(&stage, rotten).await;
        }
    }
}
