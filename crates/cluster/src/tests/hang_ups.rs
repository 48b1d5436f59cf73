//! Writes whose senders leave while they are under way.

use cairn_map::Setting;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tokio::time::sleep;

use super::stage::{Stage, body};
use super::world::{Fate, HOP};
use crate::{Error, Sender};

/// Runs `write` until it has waited `hops` times. Its node is then paused, its sender leaves, and
/// `later` runs to its end before the node goes on. False if `write` had ended by then.
async fn abandon<T>(hops: u32, write: impl Future<Output = T>, later: impl Future) -> bool {
    let is_connected = Arc::new(AtomicBool::new(true));
    let seen = is_connected.clone();
    let write = sleep(HOP).then(|()| write);
    let mut write = Box::pin(Sender::new(move || seen.load(Relaxed)).scope(write));
    if tokio::time::timeout(hops * HOP, &mut write).await.is_ok() {
        return false;
    }
    is_connected.store(false, Relaxed);
    sleep(10 * HOP).await;
    later.await;
    write.await;
    sleep(Duration::from_secs(1)).await;
    true
}

#[tokio::test(start_paused = true)]
async fn no_write_undoes_a_put_that_began_after_its_sender_left_at_any_step() {
    for kind in ["put", "delete", "delete if", "tags", "complete"] {
        for hops in 0.. {
            let (stage, later) = (Stage::new().await, body(2, 10));
            let (client, bucket) = (&stage.client, &stage.bucket);
            stage.put("k", &body(0, 10)).await.unwrap();
            let id = stage.begin("k").await;
            stage.put_part(id, 1, body(1, 10)).await.unwrap();
            let write = async {
                match kind {
                    "put" => stage.put("k", &body(1, 10)).await.map(drop),
                    "delete" => client.delete(bucket, "k").await.map(drop),
                    "delete if" => {
                        client.registers.delete_if(bucket, "k", &|_| true).await.map(drop)
                    }
                    "tags" => {
                        client.change_tags(bucket, "k", |_| Some("tags".into())).await.map(drop)
                    }
                    _ => stage.complete(id, &[1]).await.map(drop),
                }
            };
            if !abandon(hops, write, async { stage.put("k", &later).await.unwrap() }).await {
                break;
            }
            // This also finishes whatever claim was left.
            let is_open = client.list_parts(bucket, "k", id, 0, 1).await.is_ok();
            assert_eq!(stage.get("k").await, Ok(later), "{kind} after {hops}");
            if is_open {
                stage.complete(id, &[1]).await.unwrap();
                assert_eq!(stage.get("k").await, Ok(body(1, 10)));
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn neither_a_part_nor_an_abort_undoes_a_part_that_began_after_its_sender_left() {
    for aborts in [false, true] {
        for hops in 0.. {
            let stage = Stage::new().await;
            let id = stage.begin("k").await;
            let write = async {
                match aborts {
                    true => stage.client.abort_upload(&stage.bucket, "k", id).await,
                    false => stage.put_part(id, 1, body(1, 10)).await.map(drop),
                }
            };
            let mut outcome = Err(Error::Unavailable);
            let later = async { outcome = stage.put_part(id, 1, body(2, 10)).await };
            if !abandon(hops, write, later).await {
                break;
            } else if outcome.is_ok() {
                stage.complete(id, &[1]).await.unwrap();
                assert_eq!(stage.get("k").await, Ok(body(2, 10)), "after {hops}");
            }
        }
    }
}

/// Its version was reserved while the sender was there, and is above the conditional write's.
#[tokio::test(start_paused = true)]
async fn a_delete_that_was_fenced_off_is_not_sent_again_once_its_sender_has_left() {
    let stage = Stage::new().await;
    stage.put("k", &body(0, 10)).await.unwrap();
    stage.obstruct(&[1, 2, 3].map(|node| (node, "Commit", Fate::Refused)));
    let later = async {
        stage.obstruct(&[]);
        let put = stage.client.put(&stage.bucket, "k", 0);
        put.commit_if([0; 16], "metadata".into(), &|it| it.is_some()).await.unwrap();
    };
    assert!(abandon(10, stage.client.delete(&stage.bucket, "k"), later).await);
    assert_eq!(stage.get("k").await, Ok(Bytes::new()));
}

#[tokio::test(start_paused = true)]
async fn a_change_of_a_bucket_is_not_tried_again_once_its_sender_has_left() {
    let stage = Stage::new().await;
    let (id, abandoned) = (stage.bucket.id, Bytes::from(vec![1; 1000]));
    stage.world.longest_delta_bytes.store(abandoned.len(), Relaxed);
    let later = async {
        stage.nodes[0].configure(id, Setting::Cors("later".into())).await.unwrap();
        stage.world.longest_delta_bytes.store(usize::MAX, Relaxed);
    };
    assert!(abandon(10, stage.client.configure(id, Setting::Cors(abandoned)), later).await);
    let map = stage.client.node.refresh().await.unwrap();
    assert_eq!(map.bucket(id).unwrap().settings.cors, "later");
}

#[tokio::test(start_paused = true)]
async fn a_put_whose_sender_has_left_already_does_not_make_tags_need_every_member() {
    let stage = Stage::new().await;
    stage.put("k", &body(0, 10)).await.unwrap();
    assert!(abandon(0, stage.put("k", &body(1, 10)), async {}).await);
    stage.down(&[3]);
    stage.client.change_tags(&stage.bucket, "k", |_| Some("tags".into())).await.unwrap();
}
