//! Conditional writes.

use bytes::Bytes;
use futures::future::join_all;

use super::stage::{Stage, WINDOW, body};
use super::world::{Fate, HOP};
use crate::{Condition, Error, ObjectInfo};

const ABSENT: &Condition<'_> = &|found| found.is_none();
const PRESENT: &Condition<'_> = &|found| found.is_some();

impl Stage {
    /// Through the node of this index.
    async fn put_if(
        &self,
        node: usize,
        bytes: &Bytes,
        condition: &Condition<'_>,
    ) -> Result<ObjectInfo, Error> {
        let mut put =
            self.nodes[node % self.nodes.len()].put(&self.bucket, "k", bytes.len() as u64);
        put.write(bytes.clone()).await?;
        put.commit_if([0; 16], Bytes::from_static(b"metadata"), condition).await
    }

    /// Adds one to the length of the object, however often that takes.
    async fn lengthen(&self, node: usize) {
        loop {
            let seen = self.get("k").await.unwrap().len();
            let unchanged = |found: Option<&ObjectInfo>| found.unwrap().size_bytes == seen as u64;
            match self.put_if(node, &body(0, seen + 1), &unchanged).await {
                Ok(_) => return,
                Err(error) => assert_eq!(error, Error::ConditionFailed { exists: true }),
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_happens_only_if_its_condition_holds_and_leaves_no_claim_behind() {
    for size in [0, 10, 3 * WINDOW] {
        let (stage, first, second) = (Stage::new().await, body(1, size), body(2, size + 1));
        let unmet = |exists| Some(Error::ConditionFailed { exists });
        assert_eq!(stage.put_if(4, &first, PRESENT).await.err(), unmet(false));
        stage.put_if(4, &first, ABSENT).await.unwrap();
        assert_eq!(stage.put_if(4, &second, ABSENT).await.err(), unmet(true));
        assert_eq!(stage.client.delete_if(&stage.bucket, "k", ABSENT).await.err(), unmet(true));
        assert_eq!(stage.get("k").await, Ok(first));
        stage.put_if(4, &second, PRESENT).await.unwrap();
        assert_eq!(stage.get("k").await, Ok(second));
        stage.client.delete_if(&stage.bucket, "k", PRESENT).await.unwrap();
        assert_eq!(stage.get("k").await, Err(Error::NoSuchKey));
        stage.calls("").await;
        for disk in 1..=3 {
            assert_eq!(stage.objects_on(disk).await, 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn of_many_who_create_a_key_at_once_one_wins_and_the_rest_are_told_so() {
    let stage = Stage::new().await;
    let values: Vec<_> = (0..50).map(|seed| body(seed, 10)).collect();
    let puts = values.iter().enumerate().map(|(node, value)| stage.put_if(node, value, ABSENT));
    let outcomes = join_all(puts).await;
    let lost = outcomes.iter().filter(|it| **it == Err(Error::ConditionFailed { exists: true }));
    assert_eq!(lost.count(), 49);
    let winner = outcomes.iter().position(Result::is_ok).unwrap();
    assert_eq!(stage.get("k").await.as_ref(), Ok(&values[winner]));
}

#[tokio::test(start_paused = true)]
async fn a_counter_that_many_raise_at_once_misses_nobody() {
    let stage = Stage::new().await;
    stage.put("k", &body(0, 0)).await.unwrap();
    join_all((0..30).map(|node| stage.lengthen(node))).await;
    assert_eq!(stage.get("k").await.unwrap().len(), 30);
    assert_eq!(stage.count("outbid_claims"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_plain_puts_starves_neither_them_nor_a_conditional_one() {
    let (stage, value) = (Stage::new().await, body(1, 10));
    stage.put("k", &value).await.unwrap();
    let plain = async |_| {
        for _ in 0..100 {
            stage.put("k", &value).await.unwrap();
        }
    };
    let conditional = async {
        for node in 0..10 {
            stage.put_if(node, &value, PRESENT).await.unwrap();
        }
    };
    futures::join!(join_all((0..8).map(plain)), conditional);
    assert_eq!(stage.count("fenced_writes"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_takes_a_conditional_delete_and_an_abort() {
    let stage = Stage::new().await;
    stage.put("k", &body(1, 10)).await.unwrap();
    let upload = stage.client.create_upload(&stage.bucket, "k", Bytes::new()).await.unwrap();
    for size in [WINDOW, 0] {
        for name in (0..).map(|number| format!("{size}/{number}")) {
            if stage.put(&name, &body(2, size)).await == Err(Error::Full) {
                break;
            }
        }
    }
    stage.client.abort_upload(&stage.bucket, "k", upload).await.unwrap();
    stage.client.delete_if(&stage.bucket, "k", PRESENT).await.unwrap();
    assert_eq!(stage.get("k").await, Err(Error::NoSuchKey));
}

#[tokio::test(start_paused = true)]
async fn a_slow_writer_keeps_its_turn() {
    let (stage, value) = (Stage::new().await, body(1, 10));
    let slow = Fate::Delayed(stage.client.node.config.lock_term() * 3 / 2);
    stage.obstruct(&[1, 2, 3].map(|node| (node, "Commit", slow)));
    let (first, second) = futures::join!(stage.put_if(4, &value, ABSENT), async {
        tokio::time::sleep(HOP * 100).await;
        stage.put_if(3, &value, ABSENT).await
    });
    assert_eq!((first.err(), second.err()), (None, Some(Error::ConditionFailed { exists: true })));
    assert_eq!(stage.count("adopted_claims"), 0);
}
