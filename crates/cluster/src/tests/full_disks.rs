//! What frees no room leaves rounds their half of the headroom. What frees room goes on.

use std::time::Duration;

use bytes::Bytes;
use cairn_store::{Attributes, Block, Header, Version};
use futures::future::join_all;
use tokio::time::sleep;

use super::stage::{Stage, WINDOW, body};
use super::world::Fate;
use crate::{ByteRange, Error, UploadId, key};

const MEMBERS: [u32; 3] = [1, 2, 3];

fn long_name(number: usize) -> String {
    format!("{number:k<200}")
}

impl Stage {
    fn headroom_bytes(&self) -> u64 {
        self.store(1).capacity_bytes() / 50
    }

    /// Fills `disks` as other partitions would, until no more than `free_bytes` are left.
    async fn fill_to(&self, disks: &[u32], free_bytes: u64) {
        for store in disks.iter().map(|&disk| self.store(disk)) {
            while let left_bytes @ 1.. = store.free_bytes().saturating_sub(free_bytes) {
                let header = Header {
                    key: key::local(&left_bytes.to_be_bytes()),
                    version: Version::default(),
                    attributes: Attributes::default(),
                    metadata: Bytes::new(),
                };
                let blocks = Block::split(body(0, (left_bytes / 2).min(20_000) as usize));
                if store.put(header, blocks.collect()).await.is_err() {
                    break;
                }
            }
        }
    }

    /// Makes `request` for each of 200 long names. Some must be refused, and no member left short.
    async fn flood<T>(&self, request: impl AsyncFn(usize, &str) -> Result<T, Error>) {
        self.fill_to(&MEMBERS, self.headroom_bytes()).await;
        let mut refusals = Vec::new();
        for number in 0..200 {
            refusals.extend(request(number, &long_name(number)).await.err());
        }
        sleep(Duration::from_secs(1)).await;
        for free_bytes in MEMBERS.map(|disk| self.store(disk).free_bytes()) {
            assert!(free_bytes > self.headroom_bytes() / 2, "only {free_bytes} bytes are left");
        }
        assert!((1..200).contains(&refusals.len()), "{} were refused", refusals.len());
        assert!(refusals.iter().all(|it| *it == Error::Full), "{refusals:?}");
    }

    async fn upload_of(&self, name: &str, part_bytes: Option<usize>) -> UploadId {
        let id = self.client.create_upload(&self.bucket, name, Bytes::new()).await.unwrap();
        if let Some(size) = part_bytes {
            let put = self.client.put_part(&self.bucket, name, id, 1, size as u64);
            let mut put = put.await.unwrap();
            put.write(body(1, size)).await.unwrap();
            put.commit([1; 16], Bytes::new()).await.unwrap();
        }
        id
    }

    async fn many_uploads(&self, part_bytes: Option<usize>) -> Vec<UploadId> {
        let mut ids = Vec::new();
        for number in 0..200 {
            ids.push(self.upload_of(&long_name(number), part_bytes).await);
        }
        ids
    }
}

#[tokio::test(start_paused = true)]
async fn deletes_of_absent_keys_stop_short_of_rounds_and_of_all_that_is_real() {
    let stage = Stage::new().await;
    let Stage { client, bucket, .. } = &stage;
    for name in ["plain", "conditional"] {
        stage.put(name, &body(1, 1)).await.unwrap();
    }
    let upload = stage.upload_of("aborted", None).await;
    stage.flood(async |_, name| client.delete(bucket, name).await).await;
    assert_eq!(client.registers.delete_if(bucket, "absent", &|_| true).await, Err(Error::Full));
    client.delete(bucket, &long_name(0)).await.expect("it has a tombstone already");
    client.registers.delete_if(bucket, "conditional", &|_| true).await.unwrap();
    client.abort_upload(bucket, "aborted", upload).await.unwrap();
    client.delete(bucket, "plain").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn deletes_that_free_nothing_have_their_share_though_rounds_have_used_theirs() {
    let stage = Stage::new().await;
    let Stage { client, bucket, .. } = &stage;
    stage.fill_to(&MEMBERS, stage.headroom_bytes() * 3 / 2).await;
    let upload = stage.upload_of("aborted", None).await;
    stage.fill_to(&MEMBERS, stage.headroom_bytes() / 2).await;
    client.abort_upload(bucket, "aborted", upload).await.unwrap();
    client.delete(bucket, "absent").await.unwrap();
    for name in (0..200).map(long_name) {
        client.delete(bucket, &name).await.ok();
    }
    assert_eq!(client.delete(bucket, "one more").await.map(drop), Err(Error::Full));
    assert!(stage.store(1).free_bytes() > stage.headroom_bytes() / 4);
}

#[tokio::test(start_paused = true)]
async fn conditional_deletes_that_free_less_than_their_claims_take_stop_short_of_rounds() {
    let stage = Stage::new().await;
    for number in 0..200 {
        stage.put(&long_name(number), &body(1, 1)).await.unwrap();
    }
    stage
        .flood(async |_, name| {
            stage.client.registers.delete_if(&stage.bucket, name, &|_| true).await
        })
        .await;
    stage.client.delete(&stage.bucket, &long_name(199)).await.unwrap();
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "an object is not deleted on full disks: Err(Full)")]
async fn known_issue_conditional_deletes_of_tiny_objects_are_refused_on_full_disks() {
    let stage = Stage::new().await;
    let names = Vec::from_iter((0..200).map(long_name));
    for name in &names {
        stage.put(name, &body(1, 1)).await.unwrap();
    }
    stage.fill_to(&MEMBERS, stage.headroom_bytes()).await;
    for name in &names {
        let deleted =
            stage.client.registers.delete_if(&stage.bucket, name, &|it| it.is_some()).await;
        assert!(deleted.is_ok(), "an object is not deleted on full disks: {deleted:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn aborts_of_empty_uploads_stop_short_of_rounds() {
    let stage = Stage::new().await;
    let ids = stage.many_uploads(None).await;
    stage
        .flood(async |at, name| stage.client.abort_upload(&stage.bucket, name, ids[at]).await)
        .await;
}

#[tokio::test(start_paused = true)]
async fn completions_of_tiny_uploads_stop_short_of_rounds() {
    let stage = Stage::new().await;
    let (Stage { client, bucket, .. }, ids) = (&stage, stage.many_uploads(Some(1)).await);
    let complete = async |at: usize, name: &str| {
        let parts = [(1, [1; 16])];
        client.complete_upload(bucket, name, ids[at], &parts, [0; 16], |_| Bytes::new()).await
    };
    stage.flood(complete).await;
}

#[tokio::test(start_paused = true)]
async fn a_disk_with_no_room_at_all_takes_every_delete_that_frees_some() {
    let stage = Stage::new().await;
    let Stage { client, bucket, .. } = &stage;
    stage.put("conditional", &body(1, WINDOW)).await.unwrap();
    let upload = stage.upload_of("aborted", Some(WINDOW)).await;
    stage.put("first", &body(1, 1)).await.unwrap();
    stage.down(&[3]);
    stage.put("missed", &body(1, 1)).await.unwrap();
    stage.fill_to(&MEMBERS, 0).await;
    stage.down(&[]);
    client.delete(bucket, "first").await.unwrap();
    stage.down(&[1]);
    client.delete(bucket, "missed").await.expect("the second has it, and the third makes a quorum");
    stage.obstruct(&MEMBERS.map(|node| (node, "Room", Fate::Ignored)));
    client.registers.delete_if(bucket, "conditional", &|_| true).await.unwrap();
    client.abort_upload(bucket, "aborted", upload).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_object_is_deleted_though_no_member_says_in_time_that_it_has_it() {
    let stage = Stage::new().await;
    stage.fill_to(&MEMBERS, stage.headroom_bytes() * 3 / 2).await;
    stage.put("k", &body(1, 1)).await.unwrap();
    stage.obstruct(&MEMBERS.map(|node| (node, "Room", Fate::Ignored)));
    stage.client.delete(&stage.bucket, "k").await.unwrap();
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "tombstones have taken the headroom")]
async fn known_issue_deletes_of_absent_keys_use_up_the_headroom_of_one_full_disk() {
    let stage = Stage::new().await;
    let Stage { client, bucket, .. } = &stage;
    stage.fill_to(&[3], stage.headroom_bytes() / 2).await;
    for number in 0..3 {
        client.delete(bucket, &long_name(number)).await.expect("two have ample room");
    }
    for name in (3..200).map(long_name) {
        client.delete(bucket, &name).await.ok();
        client.create_upload(bucket, &name, Bytes::new()).await.expect("two have ample room");
    }
    let is_left = stage.store(3).free_bytes() > stage.headroom_bytes() / 8;
    assert!(is_left, "tombstones have taken the headroom");
}

/// All of them would be told that there is room before the first had taken any.
#[tokio::test(start_paused = true)]
async fn a_crowd_of_deletes_does_not_all_count_on_the_same_room() {
    let stage = Stage::new().await;
    stage.fill_to(&MEMBERS, 1 << 20).await;
    for disk in MEMBERS {
        stage.client.node.health.set_nearly_full(cairn_map::DiskId(disk), true);
    }
    stage.obstruct(&MEMBERS.map(|node| (node, "Commit", Fate::Ignored)));
    let names = Vec::from_iter((0..1000).map(long_name));
    let deletes = join_all(names.iter().map(|name| stage.client.delete(&stage.bucket, name)));
    tokio::time::timeout(Duration::from_millis(200), deletes).await.unwrap_err();
    let asked = stage.calls("Room").await.len() / MEMBERS.len();
    assert!((100..500).contains(&asked), "{asked} have asked");
}

#[tokio::test(start_paused = true)]
async fn on_large_disks_deletes_that_are_stuck_keep_no_other_waiting() {
    let stage = Stage::with_nominal_capacity(1 << 40).await;
    stage.obstruct(&MEMBERS.map(|node| (node, "Commit", Fate::Ignored)));
    let names = Vec::from_iter((0..1000).map(long_name));
    let stuck = join_all(names.iter().map(|name| stage.client.delete(&stage.bucket, name)));
    let mut stuck = std::pin::pin!(stuck);
    tokio::time::timeout(Duration::from_millis(100), &mut stuck).await.unwrap_err();
    stage.obstruct(&[]);
    stage.client.delete(&stage.bucket, "other").await.unwrap();
}

/// Only an answer can tell the coordinator that they have room again.
#[tokio::test(start_paused = true)]
async fn members_that_were_full_and_are_slow_to_answer_do_not_refuse_deletes_for_ever() {
    let stage = Stage::new().await;
    let node = &stage.client.node;
    [1, 2, 3].into_iter().for_each(|it| node.health.set_nearly_full(cairn_map::DiskId(it), true));
    let slow = Fate::Delayed(node.config.behind_after * 2);
    stage.obstruct(&[1, 2, 3].map(|node| (node, "RoomForEntry", slow)));
    stage.client.delete(&stage.bucket, "absent").await.ok();
    sleep(node.config.quorum_timeout).await;
    assert_eq!(stage.client.delete(&stage.bucket, "absent").await.map(drop), Ok(()));
}

/// The coordinator has not heard that two members are full, so the third takes the claim.
#[tokio::test(start_paused = true)]
async fn a_conditional_put_that_members_refuse_for_lack_of_room_leaves_no_claim() {
    let stage = Stage::new().await;
    stage.fill_to(&[1, 2], stage.headroom_bytes()).await;
    let mut put = stage.client.put(&stage.bucket, "k", 1000);
    put.write(body(1, 1000)).await.unwrap();
    let refused = put.commit_if([0; 16], Bytes::from_static(b"metadata"), &|_| true).await;
    assert_eq!(refused, Err(Error::Full));
    sleep(Duration::from_secs(1)).await;
    let claims = stage.objects_on(3).await;
    // So that the sweep's quorum includes the third.
    stage.down(&[1]);
    sleep(Stage::config().sweep_every * 2).await;
    assert_eq!((claims, stage.get("k").await.map(drop)), (0, Err(Error::NoSuchKey)));
}

/// One member is full and another misses the claim, so only the third takes it.
#[tokio::test(start_paused = true)]
async fn a_change_of_tags_that_is_refused_for_lack_of_room_is_not_applied_by_the_sweep() {
    let stage = Stage::new().await;
    let Stage { client, bucket, .. } = &stage;
    stage.fill_to(&[3], stage.headroom_bytes() * 3 / 2).await;
    stage.put("k", &body(1, 10)).await.unwrap();
    stage.fill_to(&[3], stage.headroom_bytes() * 3 / 4).await;
    stage.down(&[1]);
    assert_eq!(client.change_tags(bucket, "k", |_| Some(body(2, 100))).await, Err(Error::Full));
    sleep(Stage::config().sweep_every * 2).await;
    stage.down(&[]);
    let object = client.registers.get(bucket, "k", ByteRange::Nothing.into()).await.unwrap();
    assert!(object.metadata == "metadata", "the tags have changed");
}

/// Four disks, of which the third is full and the first two have so many headrooms free.
async fn beside_a_full_disk(headrooms: [f64; 2]) -> Stage {
    let stage = Stage::with(4, vec![MEMBERS], Stage::config()).await;
    for (disk, share) in MEMBERS.into_iter().zip([headrooms[0], headrooms[1], 0.5]) {
        stage.fill_to(&[disk], (stage.headroom_bytes() as f64 * share) as u64).await;
    }
    stage.client.node.health.set_nearly_full(cairn_map::DiskId(3), true);
    stage.put("first", &body(1, 10)).await.expect("the cluster has room");
    stage
}

#[tokio::test(start_paused = true)]
async fn a_full_member_is_not_left_behind_once_no_other_disk_has_room_for_its_seat() {
    let stage = beside_a_full_disk([3.0, 3.0]).await;
    stage.client.node.health.set_nearly_full(cairn_map::DiskId(4), true);
    assert_eq!(stage.put("before", &body(1, 10)).await, Err(Error::Full));
    stage.down(&[3]);
    stage.put("after", &body(1, 10)).await.expect("the others are not nearly full");
    stage.fill_to(&[2], stage.headroom_bytes() * 3 / 2).await;
    stage.put("too much", &body(1, 10)).await.expect_err("only one has room to spare");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a full member is left behind in a full cluster")]
async fn known_issue_a_node_takes_a_full_disk_that_it_has_not_written_to_for_one_with_room() {
    let stage = beside_a_full_disk([3.0, 3.0]).await;
    stage.fill_to(&[4], stage.headroom_bytes()).await;
    let put = stage.put("before", &body(1, 10)).await;
    assert!(matches!(put, Ok(_) | Err(Error::Full)), "{put:?}");
    assert!(put.is_err(), "a full member is left behind in a full cluster");
}

async fn create_many_buckets_on_full_disks(has_written: bool) {
    let stage = Stage::new().await;
    stage.fill_to(&MEMBERS, stage.headroom_bytes()).await;
    if has_written {
        assert_eq!(stage.put("k", &body(1, 10)).await, Err(Error::Full));
    }
    let mut last = Ok(());
    for number in 0..stage.headroom_bytes() / 2 / 1024 {
        last = stage.client.create_bucket(&format!("{number:b<63}"), 0, Default::default()).await;
        assert!(number > 0 || last.is_ok(), "there is room for a few");
    }
    assert_eq!(last, Err(Error::Full), "buckets may take the rounds' headroom");
}

#[tokio::test(start_paused = true)]
async fn new_buckets_stop_short_of_rounds() {
    create_many_buckets_on_full_disks(true).await;
}

#[tokio::test(start_paused = true)]
async fn so_do_those_of_a_node_that_has_written_nothing() {
    create_many_buckets_on_full_disks(false).await;
}
