//! A removed bucket that has come back with a rebuilt registry takes writes and serves reads.

use std::sync::Arc;

use cairn_bench::history::Condition;
use cairn_cluster::Operation;
use cairn_map::Bucket;
use cairn_map::registry::State;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Files, Machine, ms, until};

use crate::recovery::forgotten_floors::{folders, go_back};
use crate::stage::*;

/// C is down, and has missed the removal. Gives folders from before that.
async fn remove_without_c(stage: &Stage) -> (Arc<Bucket>, Vec<Files>) {
    let bucket = stage.client(WRITER).find_or_create_bucket("albums").await.expect("all is well");
    let folders = folders(stage).await;
    stage.machine(C).crash(Crash::Power);
    stage.client(WRITER).in_bucket(bucket.clone()).remove_bucket().await.expect("it is empty");
    stage.let_reports_pass().await;
    (bucket, folders)
}

#[test]
fn no_kind_of_write_is_acknowledged_while_the_return_is_not_ratified() {
    holds(async |stage| {
        let (bucket, folders) = remove_without_c(&stage).await;
        go_back(&stage, State::default(), &folders);
        let untold = [A, B].map(|node| stage.hold_change(node, "Recall"));
        stage.machines().iter().for_each(|machine| machine.start());
        stage.order(REBUILD).await?;
        until("it is ratified", || stage.map().ratified() >= stage.map().rebuilt_at()).await?;
        let unratified = [A, B, C, WRITER, READER].map(|node| stage.hold_change(node, "Ratify"));
        drop(untold);
        until("all vote", || [A, B, C].iter().all(|&it| stage.disk(it).unsynced.is_empty()))
            .await?;
        let back = stage.map().bucket(bucket.id).expect("it is back").clone();
        let client = stage.client(WRITER).in_bucket(back).hanging_up_after(ms(1000));
        assert!(client.put("small", 100).await.is_err());
        assert!(client.put("streamed", 20_000).await.is_err());
        assert!(client.put_if("conditional", 100, Condition::Absent).await.is_err());
        assert!(client.delete(KEY).await.is_err());
        assert!(client.create_upload("upload", 100).await.is_err());
        drop(unratified);
        stage.until_whole().await?;
        client.hanging_up_after(ms(10_000)).put("small", 100).await.expect("all is well");
        Ok(())
    });
}

/// A and B are cut off, so their disks meet the rebuilt map while they serve. They are slow to tell it
/// of the removal.
#[test]
fn a_disk_that_serves_through_a_rebuild_does_not_vote_before_it_has_told_of_a_removal() {
    holds(async |stage| {
        let (bucket, folders) = remove_without_c(&stage).await;
        let cut_off = [A, B].map(|node| stage.isolate(node));
        stage.registry.restore(State::default());
        for (machine, files) in stage.machines().into_iter().zip(folders).skip(2) {
            machine.crash(Crash::Power);
            machine.folder().replace(files);
            machine.start();
        }
        let away = Vec::from([A, B].map(Machine::name));
        stage.order(Operation::RebuildRegistry { without: away.clone(), with: away }).await?;
        let untold = [A, B].map(|node| stage.hold_change(node, "Recall"));
        drop(cut_off);
        sleep(ms(3000)).await;
        let client = stage.client(READER).in_bucket(bucket).hanging_up_after(ms(1000));
        let found = client.get(KEY).await;
        assert!(found.is_err(), "it is read with no doubt, and gives {found:?}");
        assert!(client.put(KEY, 100).await.is_err(), "it takes a write before its return is noted");
        drop(untold);
        stage.until_whole().await
    });
}

#[test]
#[should_panic(expected = "all say: its removal was undone")]
fn known_issue_one_old_disk_brings_a_removed_bucket_back_after_a_move() {
    holds(async |stage| {
        let writer = stage.client(WRITER);
        let bucket = writer.find_or_create_bucket("albums").await.expect("all is well");
        let client = writer.in_bucket(bucket.clone());
        client.put(KEY, 100).await.expect("all is well");
        let image = stage.snapshot(A);
        client.delete(KEY).await.expect("all is well");
        client.remove_bucket().await.expect("it is empty");
        stage.add_newcomer().await?;
        stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
        until("D has the seat", || stage.holders(KEY).contains(&stage.disk(D).id)).await?;
        stage.until_whole().await?;
        stage.let_reports_pass().await;
        stage.bring_back(A, image);
        sleep(stage.layout.config.sweep_every * 2).await;
        stage.until_whole().await?;
        assert!(stage.map().bucket(bucket.id).is_none(), "its removal was undone");
        Ok(())
    });
}
