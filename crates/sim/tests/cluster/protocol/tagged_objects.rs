//! A change of tags writes no bytes, so it must cost an object none of its copies.

use bytes::Bytes;
use cairn_cluster::key::{self, Kind};
use cairn_cluster::{ByteRange, Error, Operation};
use cairn_map::NodeId;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Value, ms, until, until_nothing};
use futures::TryStreamExt;

use crate::hand_over::handing_over::{leave_with_a_put, rot_byte};
use crate::hand_over::returning_disks::rot_metadata_at;
use crate::protocol::answered_writes::expect_for_good;
use crate::stage::*;

/// Puts a value on all three, and changes its tags twice while C is stopped.
async fn tag_without_c(stage: &Stage, size_bytes: u64) -> Result<Value, Violation> {
    let value = stage.client(WRITER).put(KEY, size_bytes).await.expect("all are well");
    stage.until_whole().await?;
    stage.machine(C).stop().await;
    for _ in 0..2 {
        stage.client(WRITER).set_tags(KEY).await.expect("two are well");
    }
    Ok(value)
}

async fn expect_with_tags(stage: &Stage, value: Value) -> Played {
    expect_for_good(stage, Some(value)).await?;
    assert_eq!(stage.client(READER).get_tags(KEY).await, Ok(()));
    Ok(())
}

async fn until_it_has_the_loss(stage: &Stage, node: NodeId) -> Played {
    let entry = || stage.machine(node).drives()[0].contents().autopsy().stat(&stage.store_key(KEY));
    until("the loss is on record", || entry().is_some_and(|it| it.is_lost())).await
}

#[test]
fn a_member_that_missed_the_tags_mends_the_object() {
    for (size_bytes, offset) in [(1000, 100), (6000, 5000)] {
        holds_uncached(async move |stage| {
            let value = tag_without_c(&stage, size_bytes).await?;
            rot_byte(&stage, &[A, B], offset).await;
            stage.machine(C).start();
            expect_with_tags(&stage, value).await
        });
    }
}

#[test]
fn a_member_that_missed_the_tags_mends_the_one_copy_that_has_them() {
    holds_uncached(async |stage| {
        let value = tag_without_c(&stage, 1000).await?;
        rot_byte(&stage, &[A], 100).await;
        stage.wipe(B);
        stage.machine(C).start();
        expect_with_tags(&stage, value).await
    });
}

#[test]
fn a_disk_that_left_before_the_tags_mends_the_object_even_if_another_block_of_its_own_has_rotted() {
    for own in [None, Some(900)] {
        holds_uncached(async move |stage| {
            let away = leave_with_a_put(&stage, 1000).await?;
            let value = stage.client(READER).get(KEY).await.expect("three are well");
            stage.client(WRITER).set_tags(KEY).await.expect("three are well");
            rot_byte(&stage, &[B, C, D], 100).await;
            if let Some(offset) = own {
                rot_byte(&stage, &[A], offset).await;
            }
            drop(away);
            until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
            expect_with_tags(&stage, value.expect("it was put")).await?;
            let salvage = key::as_kind(&stage.store_key(KEY), Kind::Salvage);
            let kept = || stage.machine(B).drives()[0].contents().autopsy().stat(&salvage);
            until("the salvage is swept", || kept().is_none_or(|it| it.object.is_none())).await
        });
    }
}

#[test]
fn an_object_can_be_read_though_every_copy_of_its_new_tags_has_rotted() {
    holds_uncached(async |stage| {
        let value = tag_without_c(&stage, 1000).await?;
        sleep(ms(1500)).await;
        rot_metadata_at(&stage, &[A, B], &stage.store_key(KEY));
        stage.machine(C).start();
        until_it_has_the_loss(&stage, C).await?;
        until_nothing(async || {
            let bucket = stage.map().buckets().next().expect("there is one").clone();
            let reader = stage.machine(READER);
            let read = reader.perform(async move |host| {
                let node = host.coordinator();
                let object =
                    node.registers.get_ignoring_tags(&bucket, KEY, ByteRange::ALL.into()).await?;
                let pieces: Vec<Bytes> = object.body.into_stream().try_collect().await?;
                Ok::<_, Error>((object.metadata, pieces.concat()))
            });
            let read = read.await;
            let is_right = read == Some(Ok((value.metadata(), value.bytes(0..1000).into())));
            (!is_right).then(|| format!("a get gives {read:?}"))
        })
        .await?;
        assert_eq!(stage.client(READER).get_tags(KEY).await, Err(Error::Damaged));
        stage.put().await
    });
}

/// A put that failed has rotted on A, so the value is written again above it. C misses that.
#[test]
fn a_member_that_missed_the_voiding_of_a_failed_put_mends_the_object() {
    holds_uncached(async |stage| {
        let value = stage.client(WRITER).put(KEY, 1000).await.expect("all are well");
        stage.until_whole().await?;
        let lost = stage.hold(WRITER, [B, C], "Commit");
        assert!(stage.client(WRITER).hanging_up_after(ms(500)).put(KEY, 200).await.is_err());
        stage.machine(WRITER).crash(Crash::Power);
        drop(lost);
        let unspread = [B, C].map(|node| stage.hold_rounds(node));
        rot_byte(&stage, &[A], 100).await;
        let missed = (stage.hold(A, [C], "Commit"), stage.hold(C, [A, B], "Open"));
        stage.operate(READER, Operation::Scrub).await.ok();
        let size_on_a = || {
            let autopsy = stage.machine(A).drives()[0].contents().autopsy();
            autopsy.stat(&stage.store_key(KEY)).map(|it| it.size_bytes())
        };
        until("the put is void", || size_on_a() == Some(1000)).await?;
        stage.machine(C).crash(Crash::Process);
        stage.machine(WRITER).start();
        rot_byte(&stage, &[A, B], 100).await;
        drop((missed, unspread));
        stage.machine(C).start();
        expect_for_good(&stage, Some(value)).await
    });
}

/// The put is sent again, and is born anew, after the change of tags has read it.
#[test]
fn a_new_birth_of_the_object_does_not_pass_for_its_replacement() {
    holds(async |stage| {
        let _no_rounds = [A, B, C].map(|node| stage.hold_rounds(node));
        let late = stage.hold(WRITER, [B, C], "Commit");
        let put = stage.client(WRITER).put(KEY, 200);
        stage.until_caught(&late, 2).await?;
        sleep(ms(20)).await;
        let claim = stage.hold(READER, [A, B, C], "Commit");
        let tags = stage.client(READER).set_tags(KEY);
        stage.until_caught(&claim, 3).await?;
        stage.fence().await;
        late.release();
        put.await.expect("all are well");
        claim.release();
        tags.await.ok();
        assert_eq!(stage.client(READER).get_tags(KEY).await, Ok(()));
        Ok(())
    });
}
