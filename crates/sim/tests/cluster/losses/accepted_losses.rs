//! A disk turns up after the survivors were accepted without it, and a floor has passed that loss.

use std::cell::Cell;

use cairn_bench::history::Condition;
use cairn_cluster::key::{self, Kind};
use cairn_cluster::notes::{self, StampNote};
use cairn_cluster::{ByteRange, Error, Operation, Read};
use cairn_disk::Image;
use cairn_map::{NodeId, Presence};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Message, trace};
use cairn_sim::cluster::{Crash, Layout, Value, ms, until, until_nothing};
use cairn_store::{Header, Key, Version};

use crate::hand_over::old_copies::{delete_without_trace, plug_in};
use crate::operation::old_notes::old_stamp;
use crate::protocol::answered_writes::expect_for_good;
use crate::recovery::two_histories::put_notes_back;
use crate::stage::*;

pub async fn destroy_the_members(stage: &Stage) -> Played {
    let old = stage.holders(KEY);
    old.iter().for_each(|&it| stage.wipe(stage.map().seated(it).node));
    let is_new = |disk: &_| !old.contains(disk) && stage.map().seated(*disk).is_unmarked(PARTITION);
    until("new disks have the seats", || stage.holders(KEY).iter().all(is_new)).await
}

/// Gives the last value of [`KEY`], and a backup of it. The members that had it are destroyed.
async fn lose_a_value(stage: &Stage) -> Result<(Value, Image), Violation> {
    let value = stage.client(WRITER).put(KEY, 200).await.expect("all is well");
    stage.until_whole().await?;
    stage.let_reports_pass().await;
    let image = stage.snapshot(A);
    destroy_the_members(stage).await.map(|()| (value, image))
}

async fn accept(stage: &Stage) -> Played {
    stage.order(Operation::AcceptSurvivors).await?;
    stage.until_whole().await
}

pub async fn expect_dispute(stage: &Stage, value: Value) -> Played {
    stage.probe().await;
    let client = stage.client(READER);
    let found = (client.get(KEY).await, client.get_salvaged(KEY).await);
    match found == (Err(Error::PossiblyStale), Ok(Some(value))) {
        true => Ok(()),
        false => Err(Violation(format!("it is not kept as disputed: {found:?}"))),
    }
}

async fn hand_over_again(stage: &Stage) -> Played {
    let before = trace::counted("lost-disk-redundant");
    stage.restart(D);
    until("it is handed over", || trace::counted("lost-disk-redundant") > before).await
}

#[test]
fn a_backup_that_comes_after_the_acceptance_is_kept_as_disputed() {
    holds_in_production(async |stage| {
        let _offers = offer_drives(&stage);
        let (value, image) = lose_a_value(&stage).await?;
        accept(&stage).await?;
        stage.raise_the_floor().await?;
        plug_in(&stage, image).await?;
        expect_dispute(&stage, value).await?;
        // Floors go on rising, and it stays.
        stage.raise_the_floor().await?;
        expect_dispute(&stage, value).await?;

        delete_without_trace(&stage).await?;
        hand_over_again(&stage).await?;
        expect_for_good(&stage, None).await
    });
}

#[test]
fn a_late_backup_loses_nothing_if_the_floor_rises_during_its_hand_over() {
    let counters = holds(async |stage| {
        let (value, image) = lose_a_value(&stage).await?;
        accept(&stage).await?;

        // The first three commits store its claim, and the next three would write the object.
        let commits = Cell::new(0);
        let unwritten = stage.network.hold(move |it: &Message| {
            it.from == D
                && (it.text)().starts_with("Commit")
                && commits.replace(commits.get() + 1) >= 3
        });
        stage.add_machine(1);
        stage.bring_back(D, image);
        stage.until_caught(&unwritten, 3).await?;
        stage.raise_the_floor().await?;
        let before = trace::counted("lost-disk-redundant");
        drop(unwritten);
        until("it is handed over", || trace::counted("lost-disk-redundant") > before).await?;
        expect_dispute(&stage, value).await
    });
    assert!(counters.get("expired-gift-freed") > 0);
}

/// Has the members' nodes format blank drives, for as long as the result is kept. D formats nothing.
pub fn offer_drives(stage: &Stage) -> impl Drop + use<> {
    struct Offers(futures::future::AbortHandle);
    impl Drop for Offers {
        fn drop(&mut self) {
            self.0.abort();
        }
    }
    let machines = [A, B, C].map(|node| stage.machine(node));
    let (offers, handle) = futures::future::abortable(async move {
        loop {
            machines.iter().for_each(|it| it.offer_drives());
            sleep(ms(500)).await;
        }
    });
    cairn_sim::cluster::machinery::executor::spawn(async { _ = offers.await });
    Offers(handle)
}

#[test]
fn a_value_that_was_deleted_after_the_acceptance_is_not_served_again() {
    holds(async |stage| {
        let (value, image) = lose_a_value(&stage).await?;
        accept(&stage).await?;
        delete_without_trace(&stage).await?;
        plug_in(&stage, image).await?;
        expect_dispute(&stage, value).await
    });
}

/// It sorts below the value that was lost.
#[test]
fn a_conditional_put_after_the_acceptance_stands() {
    holds(async |stage| {
        let (_, image) = lose_a_value(&stage).await?;
        accept(&stage).await?;
        let put = stage.client(WRITER).put_if(KEY, 100, Condition::Absent).await;
        let value = put.expect("the key is absent");
        stage.raise_the_floor().await?;
        plug_in(&stage, image).await?;
        expect_for_good(&stage, Some(value)).await
    });
}

/// Both replace the same value, so their versions differ only in `born`, where a dispute is marked.
#[test]
fn a_conditional_put_that_meets_the_hand_over_of_a_lost_one_stands() {
    holds(async |stage| {
        let first = stage.client(WRITER).put(KEY, 200).await.expect("all is well");
        stage.until_whole().await?;
        stage.let_reports_pass().await;
        let earlier = [A, B, C].map(|node| (node, stage.snapshot(node)));
        let replace = async |size| {
            let put = stage.client(WRITER).put_if(KEY, size, Condition::Is(first.id)).await;
            put.expect("the key has the first value")
        };
        replace(300).await;
        stage.let_reports_pass().await;
        let later = stage.snapshot(A);
        earlier.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
        until("it is in doubt", || stage.map().doubted().count() == 1).await?;
        accept(&stage).await?;
        stage.raise_the_floor().await?;

        // The hand-over has found the first value, and has yet to take its turn.
        let before = trace::counted("lost-disk-redundant");
        let unsent = stage.hold(D, [A, B, C], "Lock");
        stage.add_machine(1);
        stage.bring_back(D, later);
        stage.until_caught(&unsent, 1).await?;
        let value = replace(400).await;
        drop(unsent);
        until("it is handed over", || trace::counted("lost-disk-redundant") > before).await?;
        expect_for_good(&stage, Some(value)).await
    });
}

/// A disk that only takes writes does not raise its stamp.
#[test]
fn a_later_snapshot_is_not_taken_for_the_one_that_came_in_time() {
    holds(async |stage| {
        stage.client(WRITER).put("another", 100).await.expect("all is well");
        stage.until_whole().await?;
        stage.let_reports_pass().await;
        let earlier = stage.snapshot(A);
        let (value, later) = lose_a_value(&stage).await?;
        plug_in(&stage, earlier).await?;
        accept(&stage).await?;
        stage.raise_the_floor().await?;
        let before = trace::counted("lost-disk-redundant");
        stage.bring_back(D, later);
        until("it is handed over", || trace::counted("lost-disk-redundant") > before).await?;
        expect_dispute(&stage, value).await
    });
}

#[test]
fn a_backup_that_came_in_time_disputes_nothing_if_it_is_left_in_its_node() {
    holds_in_production(async |stage| {
        let _offers = offer_drives(&stage);
        let (value, image) = lose_a_value(&stage).await?;
        plug_in(&stage, image).await?;
        // Nor does it keep the operator waiting.
        until_nothing(async || {
            let diagnosis = stage.machine(A).perform(async |host| host.diagnose().await).await?;
            let is_named = diagnosis.warnings.iter().any(|it| it.contains("remove or replace it"));
            (diagnosis.troubles.len() > 1 || !is_named).then(|| format!("{diagnosis:?}"))
        })
        .await?;
        accept(&stage).await?;
        expect_for_good(&stage, Some(value)).await?;
        delete_without_trace(&stage).await?;
        hand_over_again(&stage).await?;
        expect_for_good(&stage, None).await
    });
}

#[test]
fn a_backup_from_after_the_acceptance_disputes_nothing() {
    holds_in_production(async |stage| {
        let _offers = offer_drives(&stage);
        let (_, image) = lose_a_value(&stage).await?;
        plug_in(&stage, image).await?;
        accept(&stage).await?;
        stage.raise_the_floor().await?;
        let later = stage.snapshot(A);
        delete_without_trace(&stage).await?;
        let before = trace::counted("lost-disk-redundant");
        stage.bring_back(D, later);
        until("it is handed over", || trace::counted("lost-disk-redundant") > before).await?;
        expect_for_good(&stage, None).await
    });
}

#[test]
fn a_former_member_that_was_away_at_the_acceptance_keeps_the_last_copy_as_disputed() {
    holds(async |stage| {
        let value = stage.client(WRITER).put(KEY, 200).await.expect("all is well");
        stage.until_whole().await?;
        stage.add_newcomer().await?;
        let former = stage.disk(A).id;
        stage.machine(A).crash(Crash::Power);
        stage.give_up(A).await?;
        until("it has left", || !stage.holders(KEY).contains(&former)).await?;
        destroy_the_members(&stage).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        stage.raise_the_floor().await?;

        stage.machine(A).start();
        until("it has handed over", || stage.disk(A).leftover.is_empty()).await?;
        expect_dispute(&stage, value).await
    });
}

/// Every member goes back to before a put, and that is accepted. Gives its value, and later images.
pub async fn accept_an_earlier_backup(stage: &Stage) -> Result<(Value, [Image; 3]), Violation> {
    let lost = go_back_and_accept(stage).await?;
    stage.raise_the_floor().await.map(|()| lost)
}

/// The same, but no floor has passed the put.
pub async fn go_back_and_accept(stage: &Stage) -> Result<(Value, [Image; 3]), Violation> {
    stage.let_reports_pass().await;
    let earlier = [A, B, C].map(|node| (node, stage.snapshot(node)));
    let value = stage.client(WRITER).put(KEY, 200).await.expect("all is well");
    stage.until_whole().await?;
    stage.let_reports_pass().await;
    let later = [A, B, C].map(|node| stage.snapshot(node));
    earlier.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
    until("it is in doubt", || stage.map().doubted().count() == 1).await?;
    accept(stage).await.map(|()| (value, later))
}

pub async fn put_over(stage: &Stage, node: NodeId, image: Image) -> Played {
    stage.bring_back(node, image);
    until("it is on record", || stage.disk(node).rolled_back.contains(PARTITION)).await
}

#[test]
fn a_later_backup_that_is_put_over_a_member_after_the_acceptance_is_kept_as_disputed() {
    for was_absent in [true, false] {
        holds(async move |stage| {
            if was_absent {
                stage.client(WRITER).delete(KEY).await.expect("all is well");
            }
            let (value, [later, ..]) = accept_an_earlier_backup(&stage).await?;
            stage.bring_back(A, later);
            sleep(ms(10_000)).await;
            expect_dispute(&stage, value).await
        });
    }
}

/// There are then no two voters to take a claim.
#[test]
fn so_it_is_if_it_is_put_over_two() {
    holds(async |stage| {
        let (value, [of_a, of_b, _]) = accept_an_earlier_backup(&stage).await?;
        stage.bring_back(B, of_b);
        put_over(&stage, A, of_a).await?;
        stage.until_whole().await?;
        expect_dispute(&stage, value).await
    });
}

/// Its stamp no longer shows its age by then.
#[test]
fn so_it_is_if_that_member_restarts_before_it_has_handed_over() {
    holds(async |stage| {
        let (value, [later, ..]) = accept_an_earlier_backup(&stage).await?;
        let unasked = stage.hold(A, [B, C], "LookUp");
        put_over(&stage, A, later).await?;
        stage.until_caught(&unasked, 1).await?;
        stage.restart(A);
        drop(unasked);
        stage.until_whole().await?;
        expect_dispute(&stage, value).await
    });
}

#[test]
fn so_it_is_if_another_member_is_destroyed() {
    holds(async |stage| {
        let (value, [later, ..]) = accept_an_earlier_backup(&stage).await?;
        stage.machine(B).crash(Crash::Power);
        put_over(&stage, A, later).await?;
        sleep(ms(3000)).await;
        stage.wipe(B);
        stage.until_whole().await?;
        expect_dispute(&stage, value).await
    });
}

#[test]
fn so_it_is_if_that_disk_has_left_the_partition() {
    holds(async |stage| {
        let (value, [later, ..]) = accept_an_earlier_backup(&stage).await?;
        stage.add_newcomer().await?;
        let former = stage.disk(A).id;
        stage.order(Operation::Drain(vec![former])).await?;
        until("it has left", || !stage.holders(KEY).contains(&former)).await?;
        stage.until_whole().await?;
        stage.bring_back(A, later);
        sleep(ms(10_000)).await;
        expect_dispute(&stage, value).await
    });
}

/// Both replace the same value, and the mark of a dispute would lift the lost one above the other.
#[test]
fn a_backup_that_is_put_over_a_member_undoes_no_conditional_put() {
    holds(async |stage| {
        let first = stage.client(WRITER).put(KEY, 200).await.expect("all is well");
        stage.until_whole().await?;
        let (_, [later, ..]) = accept_an_earlier_backup(&stage).await?;
        let unsent = stage.hold(A, [A, B, C], "Lock");
        put_over(&stage, A, later).await?;
        stage.until_caught(&unsent, 1).await?;
        let writer = stage.client(WRITER).hanging_up_after(ms(5000));
        let put = writer.put_if(KEY, 400, Condition::Is(first.id)).await;
        drop(unsent);
        stage.until_whole().await?;
        expect_for_good(&stage, Some(put.expect("two members are well"))).await
    });
}

#[test]
fn a_member_that_goes_back_to_after_the_acceptance_disputes_nothing() {
    holds(async |stage| {
        let (_, image) = lose_a_value(&stage).await?;
        plug_in(&stage, image).await?;
        accept(&stage).await?;
        stage.let_reports_pass().await;
        let member = stage.map().seated(stage.holders(KEY)[0]).node;
        let later = stage.snapshot(member);
        delete_without_trace(&stage).await?;
        put_over(&stage, member, later).await?;
        stage.until_whole().await?;
        expect_for_good(&stage, None).await
    });
}

/// The backup is put over A while the others are in doubt. A opens with it, and is cut off at once.
async fn move_out_after_missing_the_acceptance(
    stage: Stage,
    meanwhile: impl AsyncFn(&Stage),
) -> Played {
    stage.add_newcomer().await?;
    stage.until_whole().await?;
    stage.let_reports_pass().await;
    let earlier = [A, B, C].map(|node| (node, stage.snapshot(node)));
    let value = stage.client(WRITER).put(KEY, 200).await.expect("all is well");
    stage.until_whole().await?;
    stage.let_reports_pass().await;
    let (later, former) = (stage.snapshot(A), stage.disk(A).id);
    earlier.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
    until("all have had a round", || {
        [A, B, C].iter().all(|&it| stage.disk(it).is_unmarked(PARTITION))
            && stage.map().doubted().count() == 1
    })
    .await?;
    let apart = stage.cut(A, [B, C]);
    put_over(&stage, A, later).await?;
    until("it serves", || !stage.machine(A).replicas().is_empty()).await?;
    let away = stage.isolate(A);
    until("it is silent", || stage.disk(A).presence != Presence::Up).await?;
    stage.order(Operation::AcceptSurvivors).await?;
    stage.give_up(A).await?;
    until("it has left", || !stage.holders(KEY).contains(&former)).await?;
    stage.raise_the_floor().await?;

    meanwhile(&stage).await;
    drop((apart, away));
    until("it has handed over", || stage.disk(A).leftover.is_empty()).await?;
    expect_dispute(&stage, value).await
}

#[test]
fn a_member_that_was_away_at_the_acceptance_and_then_moved_out_keeps_the_last_copy_as_disputed() {
    holds(async |stage| move_out_after_missing_the_acceptance(stage, async |_| ()).await);
    holds(async |stage| {
        move_out_after_missing_the_acceptance(stage, async |it| it.restart(A)).await
    });
}

#[test]
fn a_member_that_missed_an_acceptance_under_an_earlier_release_keeps_the_last_copy() {
    holds(async |stage| {
        let upgrade = async |stage: &Stage| {
            stop_a_under_an_earlier_release(stage).await;
            stage.machine(A).start();
        };
        move_out_after_missing_the_acceptance(stage, upgrade).await
    });
}

/// Every member goes back to a backup that has [`KEY`], which puts it in doubt. D has no seat.
async fn doubt_a_kept_value(stage: &Stage) -> Played {
    stage.add_newcomer().await?;
    stage.put().await?;
    stage.until_whole().await?;
    stage.let_reports_pass().await;
    let earlier = [A, B, C].map(|node| (node, stage.snapshot(node)));
    stage.client(WRITER).put("later", 100).await.expect("all is well");
    stage.until_whole().await?;
    stage.let_reports_pass().await;
    earlier.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
    until("all have had a round", || {
        [A, B, C].iter().all(|&it| stage.disk(it).is_unmarked(PARTITION))
            && stage.map().doubted().count() == 1
    })
    .await
}

/// A is down, and loses its seat. It returns when [`KEY`] has been deleted.
async fn delete_during_the_outage_of_a(stage: &Stage) -> Played {
    let former = stage.disk(A).id;
    stage.give_up(A).await?;
    until("it has left", || !stage.holders(KEY).contains(&former)).await?;
    delete_without_trace(stage).await?;
    stage.machine(A).start();
    until("it has handed over", || stage.disk(A).leftover.is_empty()).await
}

async fn expect_a_delete_to_outlast_the_outage_of_a(stage: &Stage) -> Played {
    delete_during_the_outage_of_a(stage).await?;
    expect_for_good(stage, None).await
}

/// Nothing is deleted in between, so no tombstone calls for a seal.
#[test]
fn a_member_that_has_caught_up_after_an_acceptance_disputes_nothing_after_a_later_outage() {
    holds(async |stage| {
        doubt_a_kept_value(&stage).await?;
        stage.machine(A).crash(Crash::Power);
        until("it is silent", || stage.disk(A).presence != Presence::Up).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        stage.machine(A).start();
        stage.until_whole().await?;
        sleep(stage.layout.upkeep.seal_every * 8).await;
        stage.machine(A).crash(Crash::Power);
        expect_a_delete_to_outlast_the_outage_of_a(&stage).await
    });
}

/// Leaves A's disk as a release that noted no acceptances would have, and stops A.
async fn stop_a_under_an_earlier_release(stage: &Stage) {
    let machine = stage.machine(A);
    let erased = machine.perform(async |host| {
        let store = &host.replicas()[0].store;
        let (note, stamp) = (key::local(b"heard"), key::local(b"stamp"));
        let last: StampNote = notes::read(store).await?.expect("it has one");
        let old = StampNote { count: last.count + 1, notes_acceptances: false, ..last };
        store.delete(stamp, old_stamp(old)).await?;
        if let Some(noted) = store.stat(note.clone()).await? {
            store.forget(note, noted.version).await?;
        }
        store.flush().await
    });
    erased.await.expect("it runs").expect("its disk is well");
    machine.crash(Crash::Power);
}

/// Nothing tells it from one that was away, and has the last copy.
#[test]
fn a_disk_that_took_part_in_an_acceptance_under_an_earlier_release_disputes_a_deleted_value() {
    holds(async |stage| {
        doubt_a_kept_value(&stage).await?;
        let value = stage.client(READER).get_salvaged(KEY).await.expect("all is well");
        accept(&stage).await?;
        stage.let_reports_pass().await;
        stop_a_under_an_earlier_release(&stage).await;
        delete_during_the_outage_of_a(&stage).await?;
        expect_dispute(&stage, value.expect("it was put")).await?;
        stage.client(WRITER).delete(KEY).await.expect("all is well");
        expect_for_good(&stage, None).await
    });
}

/// Such a release wrote no note at an acceptance, so the image's last is from before it.
#[test]
#[should_panic(expected = "all say: Err(PossiblyStale)")]
fn known_issue_a_backup_with_no_note_since_the_acceptance_disputes_a_deleted_value() {
    holds(async |stage| {
        doubt_a_kept_value(&stage).await?;
        let before = stage.map().landmark(stage.map().epoch());
        accept(&stage).await?;
        stage.let_reports_pass().await;
        let quiet = stage.isolate(A);
        sleep(ms(1000)).await;
        put_notes_back(&stage, A, before).await;
        stop_a_under_an_earlier_release(&stage).await;
        let image = stage.snapshot(A);
        drop(quiet);
        stage.machine(A).start();
        delete_without_trace(&stage).await?;
        put_over(&stage, A, image).await?;
        sleep(ms(5000)).await;
        assert_eq!(stage.client(READER).get(KEY).await, Ok(None));
        Ok(())
    });
}

#[test]
fn a_backup_that_such_a_release_made_after_the_acceptance_disputes_nothing() {
    holds(async |stage| {
        doubt_a_kept_value(&stage).await?;
        accept(&stage).await?;
        stage.raise_the_floor().await?;
        stage.let_reports_pass().await;
        stop_a_under_an_earlier_release(&stage).await;
        let image = stage.snapshot(A);
        stage.machine(A).start();
        delete_without_trace(&stage).await?;
        put_over(&stage, A, image).await?;
        stage.until_whole().await?;
        expect_for_good(&stage, None).await
    });
}

/// As 13e223f kept them: under the object's key, its tags id and its version. Gives that key.
pub async fn keep_tags_apart(stage: &Stage, tags: &'static str) -> Key {
    let (object, mut written) = (stage.store_key(KEY), Key::new());
    for node in [A, B, C] {
        let (store, object) =
            (stage.machine(node).replicas().remove(0).store.clone(), object.clone());
        let machine = stage.machine(node);
        let write = machine.perform(async move |_| {
            let held = store.stat(object.clone()).await.ok().flatten().expect("it was put");
            let Version { epoch, counter, writer, step, .. } = held.version;
            let attributes = held.object.expect("it is no tombstone").attributes;
            let id = attributes.tags_id.map_or(attributes.modified_ms as u32, |it| it.get());
            let version = [epoch, counter, writer, step].map(u64::to_be_bytes);
            let key = [&object[..], &[0], &id.to_be_bytes(), version.as_flattened()].concat();
            let (key, attributes) = (key::as_kind(&key, Kind::Tags), Default::default());
            let (version, metadata) = (held.version, tags.into());
            let header = Header { key: key.clone(), version, attributes, metadata };
            store.put(header, Vec::new()).await.map(|_| key)
        });
        written = write.await.expect("it runs").expect("its disk is well");
    }
    written
}

#[test]
fn tags_that_an_earlier_release_kept_apart_come_back_with_their_object() {
    holds(async |stage| {
        stage.put().await?;
        stage.until_whole().await?;
        keep_tags_apart(&stage, "tags").await;
        stage.let_reports_pass().await;
        let image = stage.snapshot(A);
        destroy_the_members(&stage).await?;
        accept(&stage).await?;
        stage.raise_the_floor().await?;
        plug_in(&stage, image).await?;
        sleep(stage.layout.config.sweep_every * 2).await;
        let bucket = stage.map().buckets().next().cloned().expect("the stage has one");
        let reader = stage.machine(READER);
        let get = reader.perform(async move |host| {
            let read = Read { range: ByteRange::Nothing, possibly_stale: true };
            host.coordinator().get_with_tags(&bucket, KEY, read).await.map(|(_, tags)| tags)
        });
        match get.await.expect("it runs") {
            Ok(Some(tags)) if tags == "tags" => Ok(()),
            found => Err(Violation(format!("the tags are lost: {found:?}"))),
        }
    });
}

/// Nothing tells it from one that was completed or aborted after the backup.
#[test]
#[should_panic(expected = "all say: the upload is not open again: Err(NoSuchUpload)")]
fn known_issue_an_unfinished_upload_on_a_backup_that_comes_after_the_acceptance_is_dropped() {
    let for_long = |layout: &mut Layout| layout.config.upload_lifetime = ms(3_600_000);
    holds_with(for_long, async |stage| {
        let client = stage.client(WRITER);
        let mut upload = client.create_upload("unfinished", 20).await.expect("all is well");
        client.put_part(&mut upload, 10).await.expect("all is well");
        let (_, image) = lose_a_value(&stage).await?;
        accept(&stage).await?;
        stage.raise_the_floor().await?;
        plug_in(&stage, image).await?;
        match client.put_part(&mut upload, 10).await {
            Ok(()) => Ok(()),
            refused => Err(Violation(format!("the upload is not open again: {refused:?}"))),
        }
    });
}
