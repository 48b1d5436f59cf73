//! Removing a bucket, against reads that find an object in it and registries that forget it.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use cairn_cluster::{ByteRange, Coordinator, Error, Host, ListQuery, Operation, key};
use cairn_map::registry::State;
use cairn_map::{Change, NodeId};
use cairn_sim::cluster::machinery::executor::{sleep, timeout};
use cairn_sim::cluster::{Crash, ms, until, until_nothing};
use futures::future::select;

use crate::stage::*;

/// The simulator's clients and oracle use another bucket, which must stay.
pub const BUCKET: &str = "doomed";

#[derive(Debug, Clone, Copy)]
pub enum Request {
    Create,
    Put,
    Delete,
    Get,
    List,
    Remove,
}

impl Request {
    async fn send_to(self, node: Arc<Coordinator>) -> Result<(), Error> {
        if let Self::Create = self {
            node.create_bucket(BUCKET, 0, Default::default()).await?;
        }
        let bucket = node.bucket(BUCKET).await?;
        match self {
            Self::Create => Ok(()),
            Self::Put => node.put(&bucket, KEY, 0).commit([7; 16], Bytes::new()).await.map(drop),
            Self::Delete => node.delete(&bucket, KEY).await.map(drop),
            Self::Get => node.registers.get(&bucket, KEY, ByteRange::ALL.into()).await.map(drop),
            Self::List => {
                let page = node
                    .registers
                    .list(&bucket, &ListQuery { limit: 9, ..Default::default() })
                    .await?;
                page.entries.first().map(drop).ok_or(Error::NoSuchKey)
            }
            Self::Remove => node.delete_bucket(bucket.id).await,
        }
    }
}

pub async fn ask(stage: &Stage, through: NodeId, request: Request) -> Result<(), Error> {
    let machine = stage.machine(through);
    let answer = machine.perform(move |host| request.send_to(host.coordinator().clone())).await;
    answer.unwrap_or(Err(Error::Unavailable))
}

/// A and B have the tombstone of the bucket's one object. C is down, and still has the object.
async fn delete_without_c(stage: &Stage) {
    assert_eq!(ask(stage, WRITER, Request::Create).await, Ok(()));
    assert_eq!(ask(stage, WRITER, Request::Put).await, Ok(()));
    sleep(ms(100)).await;
    stage.machine(C).crash(Crash::Process);
    assert_eq!(ask(stage, WRITER, Request::Delete).await, Ok(()));
}

/// Goes as far as the removal's entry in the map, and does not wait for its ratification.
async fn begin_removal(stage: &Stage) -> Played {
    let removed = until("it is removed", || stage.map().bucket_named(BUCKET).is_none());
    select(pin!(ask(stage, WRITER, Request::Remove)), pin!(removed)).await;
    until("it is removed", || stage.map().bucket_named(BUCKET).is_none()).await
}

#[test]
fn a_delete_does_not_revert_when_the_registry_is_rebuilt_without_its_buckets_removal() {
    holds(async |stage| {
        delete_without_c(&stage).await;
        sleep(ms(3000)).await;
        stage.machines().iter().for_each(|it| it.folder().set_slowness(Some(ms(60_000))));
        begin_removal(&stage).await?;
        sleep(ms(30)).await;
        stage.machines().iter().for_each(|it| it.crash(Crash::Power));
        stage.registry.restore(State::default());
        for machine in stage.machines() {
            machine.folder().set_slowness(None);
            machine.start();
        }
        sleep(ms(500)).await;
        stage.order(REBUILD).await?;
        stage.until_whole().await?;
        let get = ask(&stage, READER, Request::Get).await;
        assert!(matches!(get, Err(Error::NoSuchKey | Error::NoSuchBucket)), "{get:?}");
        Ok(())
    });
}

/// Rounds may pass over a removed bucket, so the floor can rise while C still has the deleted value.
#[test]
fn tombstones_of_a_removed_bucket_outlast_the_floor_until_the_removal_is_ratified() {
    holds(async |stage| {
        delete_without_c(&stage).await;
        let name = key::object(stage.map().bucket_named(BUCKET).expect("it was made"), KEY);
        let name = name.expect("it is short");
        let entry_at = async |node| {
            let (replica, name) = (stage.machine(node).replicas().remove(0), name.clone());
            let stat = stage.machine(node).perform(move |_| replica.store.stat(name)).await;
            stat.expect("it runs").expect("its index is sound")
        };
        let unvowed = [A, B, C, WRITER, READER].map(|it| stage.hold(it, [A, B, C], "Vow"));
        begin_removal(&stage).await?;
        let removed_at = stage.map().epoch();
        stage.machine(C).start();
        stage.until_whole().await?;
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        let horizon = || stage.map().partition(PARTITION).expect("it is placed").horizon;
        until("the horizon has passed the tombstone", || horizon() >= removed_at).await?;
        sleep(stage.layout.config.sweep_every * 2).await;
        assert!(stage.map().awaits_ratification());
        assert!(entry_at(A).await.is_some() && entry_at(B).await.is_some(), "dropped too soon");

        drop(unvowed);
        let left = async || entry_at(A).await.or(entry_at(C).await).map(|it| format!("{it:?}"));
        until_nothing(left).await
    });
}

#[test]
fn a_bucket_is_not_removed_as_empty_once_a_read_has_shown_an_object_in_it() {
    for (read, copied_first) in [(Request::Get, false), (Request::Get, true), (Request::List, true)]
    {
        holds(async move |stage| {
            assert_eq!(ask(&stage, WRITER, Request::Create).await, Ok(()));
            let lost = stage.hold(WRITER, [B, C], "Commit");
            assert!(ask(&stage, WRITER, Request::Put).await.is_err());
            drop(lost);
            // The remover hears only from B and C, to which the bucket is empty.
            let _unheard = stage.cut(WRITER, [A]);
            let last_step = stage.hold_change(WRITER, "RemoveBucket");
            let reading = async {
                stage.until_caught(&last_step, 1).await?;
                if copied_first {
                    // After a scrub, disks copy whatever their peers have that is newer.
                    stage.order(Operation::Scrub).await?;
                    sleep(ms(500)).await;
                }
                let _cut = stage.cut(READER, [C]);
                let shown = ask(&stage, READER, read).await;
                last_step.release();
                Ok(shown)
            };
            let (removed, shown) = futures::join!(ask(&stage, WRITER, Request::Remove), reading);
            assert_eq!(shown?, Ok(()), "the scene needs the {read:?} to find the object");
            assert!(removed.is_err(), "a {read:?} showed an object, and its bucket was removed");
            assert_eq!(ask(&stage, READER, Request::Get).await, Ok(()));
            for request in [Request::Delete, Request::Remove] {
                assert_eq!(ask(&stage, READER, request).await, Ok(()));
            }
            Ok(())
        });
    }
}

/// Until then a restored registry could still take the removal, in a second history.
#[test]
fn a_read_shows_no_object_in_a_closed_bucket_until_the_reopening_is_ratified() {
    holds(async |stage| {
        assert_eq!(ask(&stage, WRITER, Request::Create).await, Ok(()));
        assert_eq!(ask(&stage, WRITER, Request::Put).await, Ok(()));
        let bucket = stage.map().bucket_named(BUCKET).expect("it was made").id;
        let close = async move |host: Arc<Host>| {
            host.node().propose(Change::CloseBucket { bucket }).await.is_ok()
        };
        assert_eq!(stage.machine(READER).perform(close).await, Some(true));
        let all = [A, B, C, WRITER, READER];
        let unvowed = all.map(|it| stage.hold(it, all, "Vow"));
        let mut get = pin!(ask(&stage, READER, Request::Get));
        let early = timeout(ms(2000), &mut get).await;
        assert_eq!(early, None, "the get did not wait");
        assert_eq!(stage.map().bucket(bucket).map(|it| it.closing), Some(None));
        unvowed.into_iter().for_each(|it| it.release());
        assert_eq!(get.await, Ok(()));
        for request in [Request::Delete, Request::Remove] {
            assert_eq!(ask(&stage, READER, request).await, Ok(()));
        }
        Ok(())
    });
}

/// The members' round waits for the lost disk, so that must not wait for their round.
#[test]
fn a_lost_disk_with_a_removed_buckets_tombstone_does_not_hold_up_two_members_that_went_back() {
    holds(async |stage| {
        for request in [Request::Create, Request::Put, Request::Delete] {
            assert_eq!(ask(&stage, WRITER, request).await, Ok(()));
        }
        sleep(ms(100)).await;
        stage.machine(C).crash(Crash::Power);
        let old = [A, B].map(|node| (node, stage.snapshot(node)));
        assert_eq!(ask(&stage, WRITER, Request::Remove).await, Ok(()));
        stage.order(Operation::DeclareLost(vec![stage.disk(C).id])).await?;
        stage.put().await?;
        old.into_iter().for_each(|(node, image)| stage.roll_back(node, 0, image));
        let rounds = [A, B].map(|node| stage.hold_rounds(node));
        [A, B].into_iter().for_each(|node| stage.machine(node).start());
        until("both are old", || stage.map().members_to_refill(PARTITION) == 2).await?;
        stage.machine(C).start();
        sleep(ms(1000)).await;
        drop(rounds);
        until("it is in doubt", || stage.map().doubted().count() == 1).await
    });
}
