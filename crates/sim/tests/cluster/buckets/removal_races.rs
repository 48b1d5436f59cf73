//! Removing a bucket while a put into it is under way.

use cairn_cluster::{Error, KeptBucket, Operation};
use cairn_map::BucketId;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::ms;

use super::bucket_removal::{BUCKET, Request, ask};
use crate::stage::*;

type Answer = Result<(), Error>;

async fn create(stage: &Stage) -> BucketId {
    assert_eq!(ask(stage, READER, Request::Create).await, Ok(()));
    stage.map().bucket_named(BUCKET).expect("it was made").id
}

/// A put reaches only A before the bucket closes. The remover hears from A and B, and asks for a read
/// repair. Then C's late vote shows that it needs none. Gives the answers to the put and the removal.
async fn race(stage: &Stage, is_resent: bool) -> Result<[Answer; 2], Violation> {
    let [closing, last_step] =
        ["CloseBucket", "RemoveBucket"].map(|it| stage.hold_change(WRITER, it));
    let commits = stage.hold(READER, [B, C], "Commit");
    let put = async {
        stage.until_caught(&closing, 1).await?;
        let direct = async {
            stage.until_caught(&commits, 2).await?;
            sleep(ms(200)).await;
            if !is_resent {
                stage.restart(READER);
            }
            let vote = stage.hold(WRITER, [C], "Attest");
            let repairs = stage.hold(WRITER, [B, C], "Pull");
            closing.release();
            stage.until_caught(&repairs, 1).await?;
            vote.release();
            stage.until_caught(&last_step, 1).await?;
            repairs.release();
            sleep(ms(500)).await;
            last_step.release();
            sleep(ms(2000)).await;
            commits.release();
            Ok(())
        };
        futures::try_join!(async { Ok(ask(stage, READER, Request::Put).await) }, direct)
    };
    let (put, removal) = futures::join!(put, ask(stage, WRITER, Request::Remove));
    put.map(|(put, ())| [put, removal])
}

/// The finale knows nothing of this bucket's keys.
async fn clear_up(stage: &Stage) -> Played {
    if stage.map().bucket_named(BUCKET).is_some() {
        assert_eq!(ask(stage, WRITER, Request::Delete).await, Ok(()));
    }
    Ok(())
}

#[test]
fn a_put_that_is_sent_again_does_not_succeed_along_with_the_removal_of_its_bucket() {
    holds(async |stage| {
        create(&stage).await;
        let [put, removal] = race(&stage, true).await?;
        assert!(put.is_ok() != removal.is_ok(), "the put gave {put:?}, the removal {removal:?}");
        assert_eq!(ask(&stage, READER, Request::Get).await.is_ok(), put.is_ok());
        clear_up(&stage).await
    });
}

#[test]
fn a_removals_own_read_repair_of_a_failed_put_does_not_bring_the_bucket_back() {
    holds(async |stage| {
        let bucket = create(&stage).await;
        let [_, removal] = race(&stage, false).await?;
        sleep(stage.layout.config.sweep_every * 2).await;
        assert!(removal.is_err() || stage.map().bucket(bucket).is_none(), "its removal was undone");
        clear_up(&stage).await
    });
}

/// Whatever brings the bucket back, its name is no longer the one that the put was sent to.
#[test]
fn a_put_from_before_a_removal_writes_nothing_into_the_bucket_that_has_come_back() {
    for step in ["Reserve", "Commit"] {
        holds(async move |stage| {
            let bucket = create(&stage).await;
            let late = stage.hold(READER, [A, B, C], step);
            let direct = async {
                stage.until_caught(&late, 2).await?;
                assert_eq!(ask(&stage, WRITER, Request::Remove).await, Ok(()));
                let (creation, grouping_depth, has_versions, partitions) = Default::default();
                let kept =
                    KeptBucket { id: bucket, creation, grouping_depth, has_versions, partitions };
                stage.order(Operation::ReviveBucket(kept)).await?;
                sleep(ms(500)).await;
                late.release();
                Played::Ok(())
            };
            let (put, directed) = futures::join!(ask(&stage, READER, Request::Put), direct);
            directed?;
            assert_eq!(put, Err(Error::Unavailable));
            let back = stage.map().bucket(bucket).expect("it is back").clone();
            assert_eq!(stage.client(WRITER).in_bucket(back).remove_bucket().await, Ok(()));
            Ok(())
        });
    }
}

/// C has missed a delete, and a later put of that key fails on A. Neither has copied anything.
#[test]
fn a_missed_delete_and_a_failed_put_of_one_key_do_not_bring_a_removed_bucket_back() {
    holds(async |stage| {
        let bucket = create(&stage).await;
        assert_eq!(ask(&stage, READER, Request::Put).await, Ok(()));
        let _behind = stage.hold_rounds(C);
        let lost = stage.hold(READER, [C], "Commit");
        assert_eq!(ask(&stage, READER, Request::Delete).await, Ok(()));
        let also_lost = stage.hold(READER, [B], "Commit");
        let crash = async {
            sleep(ms(500)).await;
            stage.restart(READER);
        };
        assert!(futures::join!(ask(&stage, READER, Request::Put), crash).0.is_err());
        drop((lost, also_lost));
        let _unrepaired = stage.hold(WRITER, [C], "Pull");
        let removal = ask(&stage, WRITER, Request::Remove).await;
        sleep(stage.layout.config.sweep_every * 2).await;
        assert!(removal.is_err() || stage.map().bucket(bucket).is_none(), "its removal was undone");
        clear_up(&stage).await
    });
}

#[test]
fn a_removal_that_has_failed_does_not_take_a_bucket_that_was_then_said_to_exist() {
    holds(async |stage| {
        let id = create(&stage).await;
        let last_step = stage.hold_change(WRITER, "RemoveBucket");
        assert_eq!(ask(&stage, WRITER, Request::Remove).await, Err(Error::Unavailable));
        assert_eq!(ask(&stage, READER, Request::Create).await, Err(Error::BucketExists));
        assert_eq!(stage.map().bucket(id).map(|it| it.closing), Some(None));
        last_step.release();
        sleep(ms(1000)).await;
        assert!(stage.map().bucket(id).is_some());
        Ok(())
    });
}
