//! The members that took a streamed body leave the partition before its commit.

use bytes::Bytes;
use cairn_bench::history::Condition;
use cairn_cluster::{Error, Operation, key};
use cairn_map::NodeId;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::trace;
use cairn_sim::cluster::{Crash, Layout, WINDOW_BYTES, ms, until};
use cairn_store::{Block, Header, Version};
use futures::future::try_join_all;

use crate::stage::*;

const SIZE_BYTES: u64 = 3 * WINDOW_BYTES + 17;
const RESTREAMED: &str = "body-restreamed";

/// The moves take longer than a scene's usual lease and timeout.
fn patient(layout: &mut Layout) {
    (layout.config.lease, layout.config.quorum_timeout) = (ms(60_000), ms(20_000));
}

/// Has `leavers` give up their seats while `write` waits for its `step`, and then does `meanwhile`.
async fn move_during<T, const N: usize>(
    stage: &Stage,
    step: &'static str,
    leavers: [NodeId; N],
    write: impl Future<Output = Result<T, Error>>,
    meanwhile: impl AsyncFnOnce(),
) -> Result<Result<T, Error>, Violation> {
    let hold = stage.hold(WRITER, [A, B, C, D, NodeId(7), NodeId(8)], step);
    let moves = async {
        stage.until_caught(&hold, 2).await?;
        for _ in leavers {
            stage.add_newcomer().await?;
        }
        stage.order(Operation::Drain(leavers.map(|it| stage.disk(it).id).into())).await?;
        until("they have left", || leavers.iter().all(|&it| stage.disk(it).partitions.is_empty()))
            .await?;
        meanwhile().await;
        hold.release();
        Ok::<_, Violation>(())
    };
    let (written, moved) = futures::join!(write, moves);
    moved.map(|()| written)
}

/// The oracle checks its bytes too.
async fn expect_to_read_it(stage: &Stage) {
    assert_eq!(trace::counted(RESTREAMED), 1);
    stage.client(READER).get(KEY).await.expect("all are well").expect("it was written");
}

#[test]
fn a_put_succeeds_though_all_three_members_move_before_its_commit() {
    for step in ["Append", "Reserve", "Commit"] {
        holds_with(patient, async move |stage| {
            let put = stage.client(WRITER).put(KEY, SIZE_BYTES);
            move_during(&stage, step, [A, B, C], put, async || ()).await?.expect("all are well");
            expect_to_read_it(&stage).await;
            Ok(())
        });
    }
}

#[test]
fn so_does_a_conditional_put() {
    holds_with(patient, async |stage| {
        let put = stage.client(WRITER).put_if(KEY, SIZE_BYTES, Condition::Present);
        move_during(&stage, "Append", [A, B, C], put, async || ()).await?.expect("all are well");
        expect_to_read_it(&stage).await;
        Ok(())
    });
}

#[test]
fn so_does_a_part() {
    holds_with(patient, async |stage| {
        let client = stage.client(WRITER);
        let mut upload = client.create_upload(KEY, SIZE_BYTES).await.expect("all are well");
        let part = client.put_part(&mut upload, SIZE_BYTES);
        move_during(&stage, "Append", [A, B, C], part, async || ()).await?.expect("all are well");
        client.complete(upload).await.expect("all are well");
        expect_to_read_it(&stage).await;
        Ok(())
    });
}

#[test]
fn so_does_a_copy_onto_itself() {
    holds_with(patient, async |stage| {
        stage.client(WRITER).put(KEY, SIZE_BYTES).await.expect("all are well");
        let copy = stage.client(WRITER).copy_onto_itself(KEY);
        move_during(&stage, "Append", [A, B, C], copy, async || ()).await?.expect("all are well");
        expect_to_read_it(&stage).await;
        Ok(())
    });
}

#[test]
fn one_former_member_is_enough_and_with_none_the_put_fails() {
    for restarted in [&[A, B][..], &[A, B, C]] {
        holds_with(patient, async move |stage| {
            let put = stage.client(WRITER).put(KEY, SIZE_BYTES);
            let restart = async || restarted.iter().for_each(|&node| stage.restart(node));
            let put = move_during(&stage, "Reserve", [A, B, C], put, restart).await?;
            assert_eq!(put.err(), (restarted.len() == 3).then_some(Error::Unavailable));
            stage.probe().await;
            Ok(())
        });
    }
}

#[test]
fn a_former_member_gives_the_body_back_if_the_one_that_stayed_has_lost_it() {
    holds_with(patient, async |stage| {
        let put = stage.client(WRITER).put(KEY, SIZE_BYTES);
        let restart = async || stage.restart(C);
        move_during(&stage, "Reserve", [A, B], put, restart).await?.expect("a quorum is there");
        expect_to_read_it(&stage).await;
        Ok(())
    });
}

#[test]
fn a_later_put_is_not_undone_by_a_body_that_is_streamed_again() {
    holds_with(patient, async |stage| {
        let recall = stage.hold(WRITER, [A, B, C], "Recall");
        let put = stage.client(WRITER).put(KEY, SIZE_BYTES);
        let overtake = async {
            stage.until_caught(&recall, 1).await?;
            stage.client(READER).put(KEY, 100).await.expect("all are well");
            let later = stage.client(READER).get(KEY).await.expect("all are well");
            recall.release();
            Ok::<_, Violation>(later)
        };
        let first = move_during(&stage, "Commit", [A, B, C], put, async || ());
        let (first, later) = futures::join!(first, overtake);
        first?.expect("all are well");
        assert_eq!(trace::counted(RESTREAMED), 1);
        assert_eq!(stage.client(READER).get(KEY).await, Ok(later?));
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn a_body_that_a_crash_leaves_under_the_local_key_is_freed() {
    leave_a_body_behind(0);
}

#[test]
fn so_is_one_whose_entry_is_in_a_leaf_that_nothing_else_reads() {
    leave_a_body_behind(40);
}

/// So many entries are written after it, on either side of its key.
fn leave_a_body_behind(neighbours: usize) {
    let with_small_leaves = |layout: &mut Layout| {
        (layout.store.leaf_bytes, layout.store.memtable_bytes) = (256, 500);
        layout.store.index_cache_bytes = 0;
    };
    holds_with(with_small_leaves, async move |stage| {
        let (machine, key) = (stage.machine(A), key::local(b"recalled"));
        let store = || machine.replicas().remove(0).store.clone();
        let (version, attributes, metadata) =
            (Version::default(), Default::default(), Bytes::new());
        let (header, handle) =
            (Header { key: key.clone(), version, attributes, metadata }, store());
        let put = move |_| handle.put(header, vec![Block::new(vec![7; 100].into())]);
        machine.perform(put).await.expect("it runs").expect("its disk is well");
        let handle = store();
        let names = (0..neighbours).map(|nth| format!("recalle{}{nth}", ["c", "e"][nth % 2]));
        let keys = Vec::from_iter(names.map(|it| key::local(it.as_bytes())));
        let pad = move |_| try_join_all(keys.into_iter().map(|it| handle.delete(it, version)));
        machine.perform(pad).await.expect("it runs").expect("its disk is well");
        machine.crash(Crash::Power);
        sleep(ms(10)).await;
        machine.start();
        until("it serves", || !machine.replicas().is_empty()).await?;
        // It is looked for only once, as that brings its leaf into memory.
        sleep(stage.layout.config.lease).await;
        let store = store();
        match machine.perform(move |_| store.stat(key)).await {
            Some(Ok(None)) => Ok(()),
            _ => Err(Violation("the body stays".into())),
        }
    });
}
