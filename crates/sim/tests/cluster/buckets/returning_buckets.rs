//! A removed bucket that has come back with a rebuilt registry takes writes and serves reads.

use std::sync::Arc;

use cairn_bench::history::Condition;
use cairn_cluster::{Operation, key};
use cairn_map::registry::State;
use cairn_map::{Bucket, Change, Epoch};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Files, Machine, Value, ms, until, until_nothing};

use super::catalogs::{propose, put_unaware_of_a_removal, stage_a_later_report};
use super::kept_values::{expect_kept, expect_revival};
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

/// Nothing is restored. C `leaves`, and misses a delete and the removal. The registry is then lost.
fn a_removal_outlasts_a_rebuild(leaves: impl AsyncFn(&Stage) + Copy + Sync + 'static) {
    holds(async move |stage| {
        let bucket =
            stage.client(WRITER).find_or_create_bucket("albums").await.expect("all is well");
        let client = stage.client(WRITER).in_bucket(bucket.clone());
        client.put(KEY, 100).await.expect("all is well");
        stage.let_reports_pass().await;
        let (drive, name) = (stage.drive(&stage.disk(C)), key::object(&bucket, KEY));
        let has_it = || drive.contents().autopsy().stat(name.as_ref().expect("it is short"));
        leaves(&stage).await;
        client.delete(KEY).await.expect("two members are well");
        client.remove_bucket().await.expect("it is empty");
        stage.let_reports_pass().await;
        assert!(has_it().is_some_and(|it| it.object.is_some()));

        stage.registry.restore(State::default());
        stage.machine(C).start();
        stage.order(REBUILD).await?;
        stage.until_whole().await?;
        sleep(stage.layout.config.sweep_every * 2).await;
        assert!(stage.map().bucket(bucket.id).is_none(), "its removal was undone");
        assert!(!stage.disk(C).is_lost());
        stage.machine(C).stop().await;
        assert!(has_it().is_none_or(|it| it.object.is_none()), "it is never deleted");
        stage.machine(C).start();
        Ok(())
    });
}

#[test]
fn a_rebuild_brings_no_bucket_back_that_was_removed_while_a_node_was_down() {
    a_removal_outlasts_a_rebuild(async |stage| stage.machine(C).crash(Crash::Power));
}

#[test]
fn a_rebuild_brings_no_bucket_back_that_was_removed_while_a_node_was_stopped() {
    a_removal_outlasts_a_rebuild(async |stage| stage.machine(C).stop().await);
}

/// A and B stand in for machines that are restored with their memory, and C for one that was cut off.
/// The rebuilt map has it as behind.
#[test]
fn a_put_into_a_removed_bucket_outlasts_a_rebuild_though_its_last_holder_was_away() {
    holds(async |stage| {
        let images = [A, B].map(|node| (node, stage.snapshot(node)));
        let (bucket, value) = put_unaware_of_a_removal(&stage, &[A, B, C]).await;
        propose(&stage, Change::MarkBehind { disk: stage.disk(C).id, partition: PARTITION }).await;
        stage.let_reports_pass().await;
        stage.registry.restore(State::default());
        images.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
        stage.machine(C).start();
        stage.order(REBUILD).await?;
        sleep(ms(5000)).await;
        stage.order(Operation::AcceptSurvivors).await?;
        expect_revival(&stage, bucket, value).await
    });
}

/// C has an object whose delete it missed, and A is away. B is then restored, and has only C to go by.
async fn catch_up_beside_a_missed_delete(stage: Stage, is_removed: bool) -> Played {
    let bucket = stage.client(WRITER).find_or_create_bucket("albums").await.expect("all is well");
    let client = stage.client(WRITER).in_bucket(bucket);
    client.put(KEY, 100).await.expect("all is well");
    stage.let_reports_pass().await;
    stage.machine(C).stop().await;
    until_nothing(async || client.delete(KEY).await.err().map(|it| it.to_string())).await?;
    if is_removed {
        client.remove_bucket().await.expect("it is empty");
    }
    stage.machine(A).stop().await;
    stage.machine(C).start();
    let puts_work = async || until_nothing(async || stage.put().await.err().map(|it| it.0)).await;
    puts_work().await?;
    until("C has caught up", || stage.disk(C).behind.is_empty()).await?;
    let image = stage.snapshot(B);
    stage.put().await?;
    stage.let_reports_pass().await;
    stage.bring_back(B, image);
    until("it is found old", || stage.disk(B).rolled_back_at > Epoch(0)).await?;
    assert!(puts_work().await.is_ok(), "it does not catch up");
    stage.machine(A).start();
    stage.until_whole().await
}

#[test]
fn a_restored_disk_catches_up_from_one_that_had_missed_a_delete_while_the_third_is_away() {
    holds(async |stage| catch_up_beside_a_missed_delete(stage, false).await);
}

#[test]
fn so_it_does_if_its_source_has_missed_a_removal_too() {
    holds(async |stage| catch_up_beside_a_missed_delete(stage, true).await);
}

#[test]
fn a_put_into_a_removed_bucket_is_kept_if_one_holder_is_restored_while_another_is_away() {
    holds(async |stage| {
        let [of_a, of_b] = [A, B].map(|node| stage.snapshot(node));
        let (bucket, value) = put_unaware_of_a_removal(&stage, &[A, B]).await;
        stage.bring_back(A, of_a);
        sleep(ms(5000)).await;
        stage.bring_back(B, of_b);
        expect_revival(&stage, bucket, value).await
    });
}

/// A's disk goes back to before a delete, a removal and a move, and so may its folder. A is left down.
async fn restore_past_a_move(
    stage: &Stage,
    with_its_folder: bool,
) -> Result<(Arc<Bucket>, Value), Violation> {
    let writer = stage.client(WRITER);
    let bucket = writer.find_or_create_bucket("albums").await.expect("all is well");
    let client = writer.in_bucket(bucket.clone());
    let value = client.put(KEY, 100).await.expect("all is well");
    let (image, files) = stage.back_up(A);
    client.delete(KEY).await.expect("all is well");
    client.remove_bucket().await.expect("it is empty");
    let name = key::object(&bucket, KEY).expect("it is short");
    let has_it = |node| stage.drive(&stage.disk(node)).contents().autopsy().stat(&name).is_some();
    until("the tombstones are dropped", || ![A, B, C].into_iter().any(has_it)).await?;
    stage.add_newcomer().await?;
    stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
    until("D has the seat", || stage.holders(KEY).contains(&stage.disk(D).id)).await?;
    stage.until_whole().await?;
    stage.let_reports_pass().await;
    match with_its_folder {
        true => stage.restore(A, (image, files)),
        false => stage.roll_back(A, 0, image),
    }
    Ok((bucket, value))
}

/// A serves again, and the object is kept.
async fn start_a_and_expect_revival(
    stage: &Stage,
    (bucket, value): &(Arc<Bucket>, Value),
) -> Played {
    let disk = stage.disk(A).id;
    stage.machine(A).start();
    expect_revival(stage, bucket.id, *value).await?;
    assert!(!stage.map().seated(disk).is_lost(), "a sound disk needs an operator");
    Ok(())
}

/// Not even a node that may format unasked erases the objects.
#[test]
fn one_old_disk_brings_no_removed_bucket_back_after_a_move() {
    holds(async |stage| {
        start_a_and_expect_revival(&stage, &restore_past_a_move(&stage, false).await?).await
    });
}

#[test]
fn one_old_machine_brings_no_removed_bucket_back_after_a_move() {
    holds_in_production(async |stage| {
        start_a_and_expect_revival(&stage, &restore_past_a_move(&stage, true).await?).await
    });
}

#[test]
fn nor_does_it_if_a_fellow_member_is_away_when_it_opens() {
    holds_in_production(async |stage| {
        let old = restore_past_a_move(&stage, true).await?;
        let apart = stage.cut(A, [B]);
        stage.machine(A).start();
        sleep(ms(10_000)).await;
        drop(apart);
        start_a_and_expect_revival(&stage, &old).await
    });
}

#[test]
fn nor_does_it_if_the_registry_is_rebuilt_afterwards() {
    holds_in_production(async |stage| {
        let old = restore_past_a_move(&stage, false).await?;
        stage.machine(A).start();
        expect_kept(&stage, old.0.id).await?;
        stage.registry.restore(State::default());
        stage.restart(A);
        stage.order(REBUILD).await?;
        expect_revival(&stage, old.0.id, old.1).await
    });
}

/// Makes a bucket with one object, and then adds the newcomer.
async fn bucket_with_an_object(stage: &Stage) -> Result<Arc<Bucket>, Violation> {
    let bucket = stage.client(WRITER).find_or_create_bucket("albums").await.expect("all is well");
    stage.client(WRITER).in_bucket(bucket.clone()).put(KEY, 100).await.expect("all is well");
    stage.add_newcomer().await.map(|()| bucket)
}

/// A has missed the delete and the removal, and its reports say that it has gone back since. It looks just
/// like a machine with the last copy of a put that came after the removal.
#[test]
fn a_machine_that_is_restored_with_its_memory_brings_no_removed_bucket_back() {
    holds(async |stage| {
        let bucket = bucket_with_an_object(&stage).await?;
        let client = stage.client(WRITER).in_bucket(bucket.clone());
        stage.until_whole().await?;
        stage.let_reports_pass().await;
        let away = stage.isolate(A);
        client.delete(KEY).await.expect("two members are well");
        client.remove_bucket().await.expect("it is empty");
        let (partition, from, to) = (PARTITION, stage.disk(C).id, stage.disk(D).id);
        propose(&stage, Change::StartMove { partition, from, to }).await;
        stage_a_later_report(&stage, A);
        drop(away);
        sleep(stage.layout.config.sweep_every * 2).await;
        stage.until_whole().await?;
        assert!(stage.map().bucket(bucket.id).is_none(), "its removal was undone");
        Ok(())
    });
}

/// Nothing is restored. A's drive is out of sight while the bucket is removed, and then B's is too.
#[test]
fn a_disk_that_is_needed_back_after_it_seemed_blank_brings_no_removed_bucket_back() {
    holds_in_production(async |stage| {
        let bucket = bucket_with_an_object(&stage).await?;
        let client = stage.client(WRITER).in_bucket(bucket.clone());
        stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
        until("D has the seat", || stage.holders(KEY).contains(&stage.disk(D).id)).await?;
        stage.until_whole().await?;
        let hide_drive = async |node| {
            stage.machine(node).stop().await;
            let (disk, image) = (stage.disk(node).id, stage.snapshot(node));
            stage.wipe(node);
            until("it is lost", || stage.map().seated(disk).is_lost()).await.map(|()| image)
        };
        let of_a = hide_drive(A).await?;
        client.delete(KEY).await.expect("two members are well");
        client.remove_bucket().await.expect("it is empty");
        let of_b = hide_drive(B).await?;
        for (node, image) in [(A, of_a), (B, of_b)] {
            stage.bring_back(node, image);
            sleep(ms(10_000)).await;
        }
        assert!(stage.map().bucket(bucket.id).is_none(), "its removal was undone");
        stage.add_newcomer().await
    });
}
