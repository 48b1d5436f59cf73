use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;

use super::stage::{Stage, body};
use super::world::Fate;
use crate::{ByteRange, Error};

impl Stage {
    async fn set_tags(&self, tags: &'static str) -> Result<(), Error> {
        self.client.set_tags(&self.bucket, "k", tags.into()).await
    }

    async fn tags(&self) -> Result<Option<Bytes>, Error> {
        Ok(self.client.get_with_tags(&self.bucket, "k", ByteRange::Nothing.into()).await?.1)
    }

    /// Sets tags whose commit arrives only once `meanwhile` is done.
    async fn set_tags_late(&self, meanwhile: impl Future<Output = ()>) {
        self.obstruct(&[1, 2, 3].map(|node| (node, "Commit", Fate::Delayed(PAUSE * 10))));
        let (late, ()) = futures::join!(self.set_tags("late"), async {
            // The first commit is the one that settles the key's claim.
            sleep(PAUSE * 11).await;
            self.obstruct(&[]);
            meanwhile.await;
        });
        late.unwrap();
    }

    async fn replace(&self, keeps_tags: bool) {
        let old = self.client.get(&self.bucket, "k", ByteRange::Nothing.into()).await.unwrap().info;
        let mut put = self.client.put(&self.bucket, "k", 0);
        if keeps_tags {
            put.keep_tags_of(&old);
        }
        put.commit_if([0; 16], Bytes::new(), &|now| now == Some(&old)).await.unwrap();
    }

    async fn await_sweeps(&self) {
        sleep(Stage::config().sweep_every * 2).await;
    }
}

const PAUSE: Duration = Duration::from_millis(50);

#[tokio::test(start_paused = true)]
async fn tags_leave_the_object_as_it_is_and_end_with_it() {
    let stage = Stage::new().await;
    assert_eq!(stage.set_tags("early").await, Err(Error::NoSuchKey));
    stage.put("k", &body(1, 10)).await.unwrap();
    let before = stage.stat(1, "k").await;
    for (down, tags) in [(1, "one"), (2, "two"), (3, "three")] {
        stage.down(&[down]);
        stage.set_tags(tags).await.unwrap();
        stage.down(&[down % 3 + 1]);
        assert_eq!(stage.tags().await, Ok(Some(tags.into())));
    }
    stage.obstruct(&[]);
    stage.await_sweeps().await;
    assert_eq!((stage.stat(1, "k").await, stage.tags().await), (before, Ok(Some("three".into()))));

    stage.put("k", &body(1, 10)).await.unwrap();
    assert_eq!(stage.tags().await, Ok(None));
    stage.await_sweeps().await;
    assert_eq!(stage.objects_on(1).await, 1);
}

#[tokio::test(start_paused = true)]
async fn tags_that_come_late_undo_neither_a_put_nor_its_tags() {
    let stage = Stage::new().await;
    stage.put("k", &body(1, 10)).await.unwrap();
    let replace = async {
        stage.put("k", &body(2, 10)).await.unwrap();
        stage.set_tags("new").await.unwrap();
    };
    stage.set_tags_late(replace).await;
    assert_eq!(stage.get("k").await, Ok(body(2, 10)));
    assert_eq!(stage.tags().await, Ok(Some("new".into())));
}

#[tokio::test(start_paused = true)]
async fn tags_that_come_late_do_not_bring_a_deleted_object_back() {
    let stage = Stage::new().await;
    stage.put("k", &body(1, 10)).await.unwrap();
    stage
        .set_tags_late(async { stage.client.delete(&stage.bucket, "k").await.map(drop).unwrap() })
        .await;
    assert_eq!(stage.tags().await, Err(Error::NoSuchKey));
    assert_eq!(stage.objects_on(1).await, 1);
    stage.await_sweeps().await;
    assert_eq!(stage.objects_on(1).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_value_that_is_restored_above_a_partial_write_keeps_its_tags() {
    let (stage, partial) = (Stage::new().await, body(2, 1000));
    stage.put("k", &body(1, 10)).await.unwrap();
    stage.set_tags("kept").await.unwrap();
    super::gets::strand(&stage, &partial).await;
    stage.rot(1, &partial[100..116]);
    stage.down(&[3]);
    assert_eq!(stage.get("k").await, Err(Error::Unavailable));
    stage.obstruct(&[]);
    stage.await_sweeps().await;
    assert_eq!(stage.stat(2, "k").await.unwrap().version.step, 1);
    assert_eq!(stage.tags().await, Ok(Some("kept".into())));
    stage.set_tags("changed").await.unwrap();
    assert_eq!(stage.tags().await, Ok(Some("changed".into())));
}

#[tokio::test(start_paused = true)]
async fn tags_that_come_late_follow_an_object_that_is_copied_onto_itself() {
    let stage = Stage::new().await;
    stage.put("k", &body(1, 10)).await.unwrap();
    stage.set_tags("early").await.unwrap();
    stage.set_tags_late(stage.replace(true)).await;
    stage.replace(true).await;
    stage.await_sweeps().await;
    assert_eq!(stage.tags().await, Ok(Some("late".into())));
    stage.set_tags("new").await.unwrap();
    assert_eq!(stage.tags().await, Ok(Some("new".into())));

    stage.replace(false).await;
    assert_eq!(stage.tags().await, Ok(None));
    stage.await_sweeps().await;
    assert_eq!(stage.objects_on(1).await, 1);
}

#[tokio::test(start_paused = true)]
async fn tags_are_not_set_while_a_failed_put_may_lie_on_a_member_that_is_away() {
    let stage = Stage::new().await;
    stage.put("k", &body(1, 10)).await.unwrap();
    super::gets::strand(&stage, &body(2, 10)).await;
    stage.down(&[1]);
    assert_eq!(stage.set_tags("early").await, Err(Error::Unavailable));
    stage.obstruct(&[]);
    stage.set_tags("kept").await.unwrap();
    stage.down(&[3]);
    assert_eq!(stage.tags().await, Ok(Some("kept".into())));
}

#[tokio::test(start_paused = true)]
async fn a_conditional_put_that_failed_does_not_undo_later_tags() {
    let stage = Stage::new().await;
    stage.put("k", &body(1, 10)).await.unwrap();
    stage.obstruct(&[2, 3].map(|node| (node, "Commit", Fate::Ignored)));
    let put = stage.client.put(&stage.bucket, "k", 0);
    assert_eq!(put.commit_if([0; 16], Bytes::new(), &|_| true).await, Err(Error::Unavailable));
    stage.down(&[1]);
    stage.set_tags("kept").await.unwrap();
    stage.down(&[3]);
    stage.await_sweeps().await;
    assert_eq!(stage.tags().await, Ok(Some("kept".into())));
}
