use cairn_map::Setting;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cairn_map::{Change, DiskId};
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use super::stage::{Stage, body};
use super::world::{Fate, HOP};
use crate::Error;

#[tokio::test(start_paused = true)]
async fn a_new_bucket_is_usable_at_once_through_a_node_that_has_not_heard_of_it() {
    let mut stage = Stage::new().await;
    assert_eq!(stage.client.bucket("new").await, Err(Error::NoSuchBucket));
    stage.nodes[0].create_bucket("new", 0, Default::default()).await.unwrap();
    assert_eq!(
        stage.nodes[1].create_bucket("new", 0, Default::default()).await,
        Err(Error::BucketExists)
    );
    stage.bucket = stage.client.bucket("new").await.unwrap();
    stage.put("k", &body(1, 10)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_bucket_goes_only_when_empty_and_leaves_only_tombstones() {
    let stage = Stage::new().await;
    stage.put("k", &body(1, 10)).await.unwrap();
    stage.client.create_upload(&stage.bucket, "open", body(2, 10)).await.unwrap();
    assert_eq!(stage.nodes[0].delete_bucket(stage.bucket.id).await, Err(Error::BucketNotEmpty));
    stage.client.delete(&stage.bucket, "k").await.unwrap();
    stage.nodes[0].delete_bucket(stage.bucket.id).await.unwrap();
    assert_eq!(stage.put("k", &body(1, 10)).await, Err(Error::NoSuchBucket));
    stage.announce().await;
    stage.calls("").await;
    let value = stage.stat(1, "k").await.map(|it| it.object);
    assert_eq!((value, stage.objects_on(1).await), (Some(None), 0));
}

#[tokio::test(start_paused = true)]
async fn a_put_and_the_removal_of_its_bucket_never_both_succeed() {
    let mut outcomes = Vec::new();
    for delay in (0..100).step_by(3) {
        let stage = Stage::new().await;
        stage.obstruct(&[1, 2, 3].map(|node| (node, "Commit", Fate::Delayed(HOP * delay))));
        let bytes = body(1, 10);
        let (put, removal) =
            tokio::join!(stage.put("k", &bytes), stage.nodes[3].delete_bucket(stage.bucket.id));
        assert_ne!(put.is_ok(), removal.is_ok(), "{delay}: {put:?} {removal:?}");
        outcomes.push(put.is_ok());
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

/// The bucket can go only because the delete has taken effect, at two members of three.
#[tokio::test(start_paused = true)]
async fn a_delete_that_has_emptied_its_bucket_is_not_told_that_there_was_none() {
    for is_conditional in [false, true] {
        let mut overtaken = 0;
        for delay in (0..100).step_by(3) {
            let stage = Stage::new().await;
            stage.put("k", &body(1, 10)).await.unwrap();
            stage.obstruct(&[(3, "Commit", Fate::Delayed(HOP * delay))]);
            let delete = async {
                match is_conditional {
                    true => stage
                        .client
                        .registers
                        .delete_if(&stage.bucket, "k", &|_| true)
                        .await
                        .map(drop),
                    false => stage.client.delete(&stage.bucket, "k").await.map(drop),
                }
            };
            let removal = async {
                while stage.stat(1, "k").await.is_some_and(|it| it.object.is_some()) {
                    sleep(HOP).await;
                }
                stage.nodes[3].delete_bucket(stage.bucket.id).await
            };
            let (delete, removal) = tokio::join!(delete, removal);
            if removal.is_ok() && delete.is_err() {
                assert_eq!(delete, Err(Error::Unavailable), "{delay}");
                overtaken += 1;
            }
        }
        assert!(overtaken > 0, "conditional: {is_conditional}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_that_waits_for_room_on_its_second_disk_keeps_its_bucket_from_looking_empty() {
    let stage = Stage::new().await;

    stage
        .client
        .node
        .propose(Change::MarkBehind { disk: DiskId(3), partition: cairn_map::PartitionId(0) })
        .await
        .unwrap();
    stage.slow_disk(2, Duration::from_millis(100));
    let _cramping = stage.cramp(2);
    let bytes = body(1, 10);
    stage.obstruct(&[(3, "Commit", Fate::Refused)]);
    let removal = async {
        while stage.stat(1, "k").await.is_none() {
            sleep(HOP).await;
        }
        stage.obstruct(&[(1, "Stat", Fate::Refused)]);
        stage.nodes[3].delete_bucket(stage.bucket.id).await
    };
    let (put, removal) = tokio::join!(stage.put("k", &bytes), removal);
    assert!(put.is_ok() && removal.is_err(), "{put:?} {removal:?}");
}

#[tokio::test(start_paused = true)]
async fn a_bucket_left_closed_by_a_dead_node_is_reopened_by_the_next_put() {
    let stage = Stage::new().await;
    stage.change(Change::CloseBucket { bucket: stage.bucket.id }).await;
    assert_eq!(stage.get("k").await, Err(Error::NoSuchKey));
    stage.put("k", &body(1, 10)).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(stage.client.bucket("b").await.unwrap().closing, None);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_missed_a_buckets_replacement_does_not_answer_from_the_old_one() {
    let stage = Stage::new().await;
    stage.nodes[0].delete_bucket(stage.bucket.id).await.unwrap();
    stage.nodes[0].create_bucket("b", 0, Default::default()).await.unwrap();
    assert_eq!(stage.get("k").await, Err(Error::Unavailable));
    assert_ne!(stage.client.bucket("b").await.unwrap().id, stage.bucket.id);
}

#[tokio::test(start_paused = true)]
async fn a_disks_change_does_not_wait_behind_a_clients_that_keeps_losing() {
    let stage = Stage::new().await;
    stage.world.longest_delta_bytes.store(32 << 10, Relaxed);
    let (client, bucket) = (stage.client.clone(), stage.bucket.id);
    let long =
        tokio::spawn(async move { client.configure(bucket, Setting::Cors(body(1, 60_000))).await });
    sleep(Duration::from_secs(1)).await;
    let behind = Change::MarkBehind { disk: DiskId(3), partition: cairn_map::PartitionId(0) };
    timeout(Duration::from_secs(60), stage.client.node.propose(behind)).await.unwrap().unwrap();
    assert!(!long.is_finished());
}

#[tokio::test(start_paused = true)]
async fn long_changes_of_clients_do_not_pile_up_in_one_delta() {
    let stage = Stage::new().await;
    stage.world.longest_delta_bytes.store(100_000, Relaxed);
    let changes = (0..8)
        .map(|seed| stage.client.configure(stage.bucket.id, Setting::Cors(body(seed, 60_000))));
    timeout(Duration::from_secs(60), try_join_all(changes)).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_node_at_the_addresses_of_others_is_not_counted_as_them() {
    let stage = Stage::new().await;
    stage.down(&[2, 3, 4, 5]);
    let alone = stage.nodes[0].create_bucket("alone", 0, Default::default()).await;
    assert_eq!(alone, Err(Error::Unavailable));
    stage.down(&[]);
    stage.world.nodes.lock().fill(Arc::downgrade(&stage.nodes[0].node));
    let everywhere = stage.nodes[0].create_bucket("everywhere", 0, Default::default()).await;
    assert_eq!(everywhere, Err(Error::Unavailable));
}

/// A call to the node's own disk runs in its request's task, which may be waiting for something else:
/// for its client, or for a bucket to reopen, and that takes a saved map too.
#[tokio::test(start_paused = true)]
async fn a_call_that_is_not_polled_does_not_keep_the_map_from_being_saved() {
    let stage = Stage::new().await;
    stage.nodes[1].create_bucket("new", 0, Default::default()).await.unwrap();
    stage.announce().await;
    let (guard, later) = (&stage.servers[0].guard, cairn_map::Epoch(u64::MAX));
    let mut idle = std::pin::pin!(guard.archive_through(later));
    assert!(futures::poll!(idle.as_mut()).is_pending());
    let removal = stage.nodes[0].delete_bucket(stage.bucket.id);
    assert_eq!(timeout(Duration::from_secs(600), removal).await, Ok(Ok(())));
}

#[tokio::test(start_paused = true)]
async fn without_the_registry_a_current_map_takes_most_nodes_and_has_a_buckets_first_cors_rules() {
    let stage = Stage::new().await;
    stage.nodes[0].configure(stage.bucket.id, Setting::Cors("rules".into())).await.unwrap();
    stage.announce().await;
    stage.world.registry_down.store(true, Relaxed);
    stage.down(&[1, 2, 3]);
    assert_eq!(stage.client.current_map().await.err(), Some(Error::Unavailable));
    stage.down(&[1]);
    let map = stage.client.current_map().await.unwrap();
    assert_eq!(map.bucket(stage.bucket.id).unwrap().settings.cors, "rules");
}

/// The registry is down, and the client's node has missed a bucket's CORS rules and 300 changes since.
async fn far_behind() -> Stage {
    let stage = Stage::new().await;
    stage.nodes[0].configure(stage.bucket.id, Setting::Cors("rules".into())).await.unwrap();
    let key = crate::key::object(&stage.bucket, "k").unwrap();
    for _ in 0..300 {
        let route = stage.nodes[0].node.route(&key).unwrap();
        stage.change(Change::Fence { partition: route.partition, epoch: route.epoch }).await;
    }
    stage.world.registry_down.store(true, Relaxed);
    stage
}

async fn current_cors(stage: &Stage) -> Result<bytes::Bytes, Error> {
    let map = stage.client.current_map().await?;
    Ok(map.bucket(stage.bucket.id).unwrap().settings.cors.clone())
}

#[tokio::test(start_paused = true)]
async fn without_the_registry_a_node_that_lags_by_more_than_its_peers_keep_has_no_current_map() {
    let stage = far_behind().await;
    stage.obstruct(&[1, 2, 3].map(|node| (node, "MapPiece", Fate::Refused)));
    assert_eq!(current_cors(&stage).await, Err(Error::Unavailable));
    stage.world.registry_down.store(false, Relaxed);
    assert_eq!(current_cors(&stage).await, Ok("rules".into()));
}

#[tokio::test(start_paused = true)]
async fn unless_one_of_them_gives_it_the_whole_map() {
    assert_eq!(current_cors(&far_behind().await).await, Ok("rules".into()));
}

/// The call to its own disk is noting the object's date, under a lock, when the others say that the
/// bucket has been closed. Removing the bucket takes that lock too.
#[tokio::test(start_paused = true)]
async fn a_delete_that_waits_for_a_closed_bucket_holds_no_lock_of_its_own_disk() {
    let stage = Stage::new().await;
    // A date in the first second is not noted.
    sleep(Duration::from_secs(2)).await;
    stage.put("k", &body(1, 10)).await.unwrap();
    stage.obstruct(&[2, 3].map(|node| (node, "Commit", Fate::Delayed(Duration::from_millis(100)))));
    stage.slow_disk(1, Duration::from_millis(200));
    let _writes = stage.cramp(1);
    let mut delete = std::pin::pin!(stage.nodes[0].delete(&stage.bucket, "k"));
    timeout(Duration::from_millis(50), &mut delete).await.unwrap_err();
    stage.change(Change::CloseBucket { bucket: stage.bucket.id }).await;
    timeout(Duration::from_millis(100), &mut delete).await.unwrap_err();
    stage.slow_disk(1, Duration::from_millis(1));
    let replica = stage.servers[0].replica(DiskId(1)).unwrap();
    let dates = replica.deleted_dates().await.unwrap();
    assert_eq!(timeout(Duration::from_secs(600), replica.inherit_dates(&dates)).await, Ok(Ok(())));
}
