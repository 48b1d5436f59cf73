//! A registry that is rebuilt from maps which are older than a floor.

use cairn_bench::history::Condition;
use cairn_cluster::notes::{self, StampNote};
use cairn_cluster::{Error, ListQuery, Operation, key};
use cairn_disk::Image;
use cairn_map::registry::State;
use cairn_map::{Change, DiskId, Level, NodeId, PartitionId, Refusal};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::{Message, executor::sleep, trace};
use cairn_sim::cluster::{
    Crash, Files, Layout, Machine, Value, Workload, ms, until, until_nothing,
};
use cairn_store::{Birth, Handle, Version};

use crate::disks::full_disks::fill;
use crate::hand_over::handing_over::{places_of, rot_for_a_while, scraps_at};
use crate::hand_over::old_copies::delete_without_trace;
use crate::hand_over::returning_disks::rot_metadata_at;
use crate::operation::old_notes::old_stamp;
use crate::recovery::two_histories::{
    diverged, expect_divergence, forget_timeline, give_up_the_diverged,
};
use crate::stage::*;

const E: NodeId = NodeId(7);
const F: NodeId = NodeId(8);
/// A key that is as old as [`KEY`], and is never deleted.
const KEPT: &str = "kept";

async fn put(stage: &Stage, name: &str) -> Result<Value, Violation> {
    let put = stage.client(WRITER).put(name, 100).await;
    put.map_err(|error| Violation(format!("a put that should work failed: {error}")))
}

/// Writes [`KEPT`], and adds so many nodes with a disk that has no seat.
async fn prepare(stage: &Stage, spares: usize) -> Result<Value, Violation> {
    for _ in 0..spares {
        stage.add_newcomer().await?;
    }
    stage.until_whole().await?;
    put(stage, KEPT).await
}

pub async fn folders(stage: &Stage) -> Vec<Files> {
    stage.let_reports_pass().await;
    stage.machines().iter().map(|it| it.folder().files()).collect()
}

/// Leaves the nodes down.
pub fn go_back(stage: &Stage, registry: State, folders: &[Files]) {
    stage.registry.restore(registry);
    for (machine, files) in stage.machines().into_iter().zip(folders) {
        machine.crash(Crash::Power);
        machine.folder().replace(files.clone());
    }
}

async fn rebuild_from(stage: &Stage, folders: &[Files]) -> Played {
    go_back(stage, State::default(), folders);
    stage.machines().iter().for_each(|machine| machine.start());
    stage.order(REBUILD).await?;
    // A disk that has been through an earlier rebuild may ask for one that goes further.
    until_nothing(async || {
        let unheard =
            stage.map().unheard().next().map(|node| format!("{node} has not answered"))?;
        stage.operate(READER, REBUILD).await.ok();
        Some(unheard)
    })
    .await
}

/// The disk of `node` keeps all that it has.
async fn replace_while_away(stage: &Stage, node: NodeId) -> Played {
    let replaced = stage.disk(node).id;
    stage.machine(node).crash(Crash::Power);
    stage.give_up(node).await?;
    until("it is replaced", || !stage.holders(KEY).contains(&replaced)).await
}

/// Their disks forget the partition.
async fn drain(stage: &Stage, nodes: &[NodeId]) -> Played {
    let disks: Vec<DiskId> = nodes.iter().map(|&node| stage.disk(node).id).collect();
    stage.order(Operation::Drain(disks)).await?;
    let is_empty = |&node| {
        let disk = stage.disk(node);
        disk.partitions.is_empty() && disk.leftover.is_empty()
    };
    until("they are empty", || nodes.iter().all(is_empty)).await
}

async fn accept(stage: &Stage) -> Played {
    assert!(stage.map().doubted().next().is_some(), "no floor was forgotten");
    stage.order(Operation::AcceptSurvivors).await
}

async fn until_served(stage: &Stage, name: &str, value: Value) -> Played {
    until_nothing(async || {
        let found = stage.client(READER).get(name).await;
        (found != Ok(Some(value))).then(|| format!("{name} gives {found:?}"))
    })
    .await
}

/// It is neither served nor listed nor said to be absent, and its bytes are still there.
async fn expect_disputed(stage: &Stage, name: &str) -> Played {
    stage.until_whole().await?;
    let client = stage.client(READER);
    let found = client.get(name).await;
    assert!(!matches!(found, Ok(Some(_))), "the deleted value is back");
    assert_eq!(found, Err(Error::PossiblyStale));
    let query = ListQuery { limit: 10, ..ListQuery::default() };
    assert_eq!(client.list(query).await.map(drop), Err(Error::PossiblyStale));
    assert!(matches!(client.get_salvaged(name).await, Ok(Some(_))), "{name} has been erased");
    Ok(())
}

/// Only the deleted key is left in doubt.
async fn accept_and_check(stage: &Stage, kept: Value) -> Played {
    accept(stage).await?;
    stage.probe().await;
    until_served(stage, KEPT, kept).await?;
    expect_disputed(stage, KEY).await
}

/// A misses the delete, and is a member in the folders that this gives.
async fn delete_without_a(stage: &Stage) -> Result<Vec<Files>, Violation> {
    let folders = folders(stage).await;
    replace_while_away(stage, A).await?;
    delete_without_trace(stage).await.map(|()| folders)
}

#[test]
fn accepting_survivors_after_a_forgotten_floor_brings_no_deleted_value_back() {
    holds(async |stage| {
        let kept = prepare(&stage, 1).await?;
        rebuild_from(&stage, &delete_without_a(&stage).await?).await?;
        accept_and_check(&stage, kept).await?;

        stage.client(WRITER).delete(KEY).await.expect("all are well");
        assert_eq!(stage.client(READER).get(KEY).await, Ok(None));
        let listing = stage.client(READER).list(ListQuery { limit: 10, ..ListQuery::default() });
        assert_eq!(listing.await.map(|it| it.entries.len()), Ok(1));
        Ok(())
    });
}

#[test]
fn nor_does_accepting_them_as_early_as_that_is_allowed() {
    holds(async |stage| {
        let kept = prepare(&stage, 2).await?;
        let folders = folders(&stage).await;
        // So only one member is a witness.
        replace_while_away(&stage, A).await?;
        replace_while_away(&stage, B).await?;
        delete_without_trace(&stage).await?;
        go_back(&stage, State::default(), &folders);
        stage.machines().iter().for_each(|machine| machine.start());
        stage.order(REBUILD).await?;
        until("it is in doubt", || stage.map().doubted().next().is_some()).await?;
        accept_and_check(&stage, kept).await
    });
}

#[test]
fn a_disputed_key_can_be_put_again() {
    holds(async |stage| {
        let kept = prepare(&stage, 1).await?;
        rebuild_from(&stage, &delete_without_a(&stage).await?).await?;
        accept_and_check(&stage, kept).await?;
        until_served(&stage, KEY, put(&stage, KEY).await?).await
    });
}

#[test]
fn a_dispute_outlasts_later_floors_and_a_move() {
    holds(async |stage| {
        let kept = prepare(&stage, 1).await?;
        rebuild_from(&stage, &delete_without_a(&stage).await?).await?;
        accept_and_check(&stage, kept).await?;
        stage.raise_the_floor().await?;
        drain(&stage, &[B]).await?;
        expect_disputed(&stage, KEY).await
    });
}

#[test]
fn a_second_restore_to_the_same_folders_brings_no_deleted_value_back() {
    holds(async |stage| {
        let kept = prepare(&stage, 1).await?;
        let folders = delete_without_a(&stage).await?;
        rebuild_from(&stage, &folders).await?;
        accept_and_check(&stage, kept).await?;
        let later = put(&stage, "later").await?;
        stage.raise_the_floor().await?;
        sleep(stage.layout.upkeep.seal_every).await;
        rebuild_from(&stage, &folders).await?;
        accept(&stage).await?;
        until_served(&stage, KEPT, kept).await?;
        until_served(&stage, "later", later).await?;
        expect_disputed(&stage, KEY).await
    });
}

/// B and C have forgotten the partition, so A has the only word among the members.
#[test]
fn witnesses_that_have_no_seat_in_the_rebuilt_map_pass_their_floor_on() {
    holds(async |stage| {
        let kept = prepare(&stage, 3).await?;
        let folders = delete_without_a(&stage).await?;
        drain(&stage, &[B, C]).await?;
        let later = put(&stage, "later").await?;
        stage.raise_the_floor().await?;
        rebuild_from(&stage, &folders).await?;
        assert!(trace::counted("floor-passed-on") > 0);
        accept_and_check(&stage, kept).await?;
        until_served(&stage, "later", later).await
    });
}

/// No saved map knows their disks, so they hand over as lost ones.
#[test]
fn so_do_witnesses_that_the_rebuilt_map_has_never_heard_of() {
    holds(async |stage| {
        let spares = Vec::from_iter((0..3).map(|_| stage.add_machine(0)));
        spares.iter().for_each(|machine| machine.start());
        until("they serve", || spares.iter().all(|it| it.host().is_some())).await?;
        let kept = prepare(&stage, 0).await?;
        let folders = folders(&stage).await;
        spares.iter().for_each(|machine| machine.add_drive());
        until("they have disks", || spares.iter().all(|it| !it.replicas().is_empty())).await?;
        replace_while_away(&stage, A).await?;
        drain(&stage, &[B, C]).await?;
        delete_without_trace(&stage).await?;
        rebuild_from(&stage, &folders).await?;
        accept_and_check(&stage, kept).await
    });
}

/// And waits until the tombstones below them are dropped.
async fn raise_every_floor(stage: &Stage) -> Played {
    let epoch = stage.map().epoch();
    let has_risen = || stage.map().partitions().all(|(_, it)| it.horizon > epoch);
    until_nothing(async || {
        for nth in 0..8 {
            stage.client(READER).delete(&format!("another {nth}")).await.ok();
        }
        sleep(ms(500)).await;
        (!has_risen()).then(|| "the floors do not rise".into())
    })
    .await?;
    sleep(stage.layout.upkeep.seal_every).await;
    Ok(())
}

#[test]
fn a_split_that_is_forgotten_with_the_floor_changes_nothing() {
    holds(async |stage| {
        let kept = prepare(&stage, 1).await?;
        let folders = folders(&stage).await;
        replace_while_away(&stage, A).await?;
        stage.order(Operation::Split).await?;
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        raise_every_floor(&stage).await?;
        rebuild_from(&stage, &folders).await?;
        accept_and_check(&stage, kept).await
    });
}

/// A was replaced before the backup, and its node is given up for the rebuild.
#[test]
fn a_disk_that_returns_after_the_survivors_were_accepted_brings_no_deleted_value_back() {
    holds(async |stage| {
        let kept = prepare(&stage, 2).await?;
        replace_while_away(&stage, A).await?;
        stage.until_whole().await.ok();
        let folders = folders(&stage).await;
        delete_without_trace(&stage).await?;
        go_back(&stage, State::default(), &folders);
        stage.machines().iter().filter(|it| it.id != A).for_each(|machine| machine.start());
        let without = vec![Machine::name(A)];
        stage.order(Operation::RebuildRegistry { without, with: Vec::new() }).await?;
        until("all have answered", || stage.map().unheard().next().is_none()).await?;
        let votes = || stage.map().members(PARTITION).unwrap().disks.iter().all(|it| it.votes);
        until("the members vote", votes).await?;
        let no_floor = stage.hold_change(B, "FinishRound");
        accept(&stage).await?;
        stage.machine(A).start();
        until("it has handed over", || stage.disk(A).leftover.is_empty()).await?;
        stage.probe().await;
        drop(no_floor);
        until_served(&stage, KEPT, kept).await?;
        expect_disputed(&stage, KEY).await
    });
}

/// A has the claim of a conditional put, and has missed both its commit and the delete.
#[test]
fn an_old_claim_does_not_write_a_deleted_value_again() {
    holds(async |stage| {
        let kept = prepare(&stage, 1).await?;
        let (value, folders) = (put(&stage, KEY).await?, folders(&stage).await);
        let commits = stage.hold_commits([A, B, C], false);
        let write = stage.client(WRITER).put_if(KEY, 300, Condition::Is(value.id));
        stage.until_caught(&commits, 3).await?;
        stage.machine(A).crash(Crash::Power);
        commits.release();
        write.await.expect("two are well");
        replace_while_away(&stage, A).await?;
        delete_without_trace(&stage).await?;
        rebuild_from(&stage, &folders).await?;
        accept(&stage).await?;
        until_served(&stage, KEPT, kept).await?;
        sleep(stage.layout.config.sweep_every * 4).await;
        expect_disputed(&stage, KEY).await
    });
}

#[test]
fn an_upload_that_was_aborted_cannot_be_completed() {
    let for_long = |layout: &mut Layout| layout.config.upload_lifetime = ms(3_600_000);
    holds_with(for_long, async |stage| {
        let (kept, client) = (prepare(&stage, 1).await?, stage.client(WRITER));
        let mut upload = client.create_upload("upload", 100).await.expect("all are well");
        client.put_part(&mut upload, 100).await.expect("all are well");
        let folders = folders(&stage).await;
        replace_while_away(&stage, A).await?;
        client.abort(&upload).await.expect("all are well");
        delete_without_trace(&stage).await?;
        rebuild_from(&stage, &folders).await?;
        accept_and_check(&stage, kept).await?;
        assert_eq!(client.complete(upload.clone()).await, Err(Error::PossiblyStale));
        assert_eq!(client.abort(&upload).await, Err(Error::Unavailable));
        assert_eq!(client.abort(&upload).await, Err(Error::NoSuchUpload));
        Ok(())
    });
}

/// Gives how many there were.
async fn forget_notes(store: &Handle) -> usize {
    let (start, end) = (key::local(b"floors/"), key::local(b"floors0"));
    let notes = store.scan(start, Some(end), 100).await.expect("it is well").entries;
    for (key, stat) in &notes {
        store.forget(key.clone(), stat.version).await.expect("it is well");
    }
    store.flush().await.expect("it is well");
    notes.len()
}

/// Makes the disks of `nodes` look as an earlier release would have left them, and stops the nodes.
async fn erase_floor_notes(stage: &Stage, nodes: &[NodeId]) {
    for machine in nodes.iter().map(|&node| stage.machine(node)) {
        let erased = machine.perform(async |host| {
            let store = &host.replicas()[0].store;
            let notes = forget_notes(store).await;
            loop {
                store.flush().await.expect("it is well");
                let stamp: StampNote =
                    notes::read(store).await.ok().flatten().expect("it has opened");
                if stamp.notes_floors_since.is_none() {
                    break notes;
                }
                let old = old_stamp(StampNote { notes_floors_since: None, ..stamp });
                store.delete(key::local(b"stamp"), old).await.expect("it has room");
            }
        });
        assert!(erased.await > Some(0));
        machine.crash(Crash::Power);
    }
}

#[test]
fn one_witness_among_disks_with_no_notes_is_enough() {
    holds(async |stage| {
        let kept = prepare(&stage, 1).await?;
        let folders = delete_without_a(&stage).await?;
        erase_floor_notes(&stage, &[B, C]).await;
        rebuild_from(&stage, &folders).await?;
        accept_and_check(&stage, kept).await
    });
}

#[test]
fn no_deleted_value_returns_though_no_disk_has_noted_the_forgotten_floor() {
    holds(async |stage| {
        let kept = prepare(&stage, 1).await?;
        let folders = delete_without_a(&stage).await?;
        erase_floor_notes(&stage, &[B, C, D]).await;
        rebuild_from(&stage, &folders).await?;
        accept(&stage).await?;
        until_served(&stage, KEPT, kept).await?;
        expect_disputed(&stage, KEY).await
    });
}

/// A build before 0.1.0 deletes [`KEY`] without A, and then the registry and all folders go back. A is
/// down, so that nobody has met its value yet.
async fn rebuild_under_0_1_0(stage: &Stage) -> Played {
    let folders = delete_without_a(stage).await?;
    erase_floor_notes(stage, &[B, C, D]).await;
    go_back(stage, State::default(), &folders);
    stage.machines().iter().filter(|it| it.id != A).for_each(|it| it.start());
    stage
        .order(Operation::RebuildRegistry { without: vec!["n1".into()], with: Vec::new() })
        .await?;
    let serves = |&node| !stage.machine(node).replicas().is_empty();
    until("they serve", || [B, C, D].iter().all(serves)).await?;
    sleep(ms(5000)).await;
    Ok(())
}

/// Leaves the notes of an opening that presumed nothing. With a `later_rise`, the disk
/// has dropped a tombstone since.
async fn undo_presumptions(stage: &Stage, node: NodeId, later_rise: bool) {
    let machine = stage.machine(node);
    let undone = machine.perform(async move |host| {
        let store = &host.replicas()[0].store;
        forget_notes(store).await;
        if later_rise {
            let rise = notes::FloorRise(host.node().map().floor_rose_at());
            notes::write(store, &(), &rise).await.expect("it has room");
        }
        store.flush().await
    });
    assert_eq!(undone.await, Some(Ok(())));
}

#[test]
fn no_deleted_value_returns_if_0_1_0_was_the_first_to_open_the_disks_after_the_rebuild() {
    for later_rise in [false, true] {
        holds(async move |stage| {
            let kept = prepare(&stage, 1).await?;
            rebuild_under_0_1_0(&stage).await?;
            for node in [B, C, D] {
                undo_presumptions(&stage, node, later_rise).await;
                forget_timeline(&stage, node).await;
            }
            [A, B, C, D].into_iter().for_each(|node| stage.machine(node).start());
            accept(&stage).await?;
            expect_disputed(&stage, KEY).await?;
            assert_eq!(stage.client(READER).get_salvaged(KEPT).await, Ok(Some(kept)));
            stage.client(WRITER).delete(KEY).await.expect("all are well");
            assert_eq!(stage.client(READER).get(KEY).await, Ok(None));
            until_served(&stage, KEPT, put(&stage, KEPT).await?).await
        });
    }
}

/// Only D has yet to be upgraded, and it has handed over and noted that it has left.
#[test]
fn nor_if_the_only_disk_that_0_1_0_was_the_first_to_open_has_left_the_partition() {
    holds(async |stage| {
        prepare(&stage, 1).await?;
        rebuild_under_0_1_0(&stage).await?;
        for node in [B, C] {
            undo_presumptions(&stage, node, false).await;
            stage.machine(node).crash(Crash::Power);
        }
        forget_timeline(&stage, D).await;
        [A, B, C, D].into_iter().for_each(|node| stage.machine(node).start());
        until("it serves", || !stage.machine(D).replicas().is_empty()).await?;
        accept(&stage).await?;
        expect_disputed(&stage, KEY).await
    });
}

/// The survivors are accepted with no floor presumed, as by 0.1.0, and only then are the disks upgraded.
#[test]
#[should_panic(expected = "the deleted value is back")]
fn known_issue_a_deleted_value_stays_if_an_earlier_release_has_accepted_it() {
    holds(async |stage| {
        prepare(&stage, 1).await?;
        rebuild_under_0_1_0(&stage).await?;
        for node in [B, C, D] {
            undo_presumptions(&stage, node, false).await;
            stage.machine(node).crash(Crash::Power);
        }
        [A, B, C, D].into_iter().for_each(|node| stage.machine(node).start());
        accept(&stage).await?;
        stage.until_whole().await?;
        for node in [B, C, D] {
            forget_timeline(&stage, node).await;
            stage.machine(node).start();
        }
        until("they serve", || {
            [B, C, D].iter().all(|&it| !stage.machine(it).replicas().is_empty())
        })
        .await?;
        expect_disputed(&stage, KEY).await
    });
}

/// Until the last tombstone of the partition is dropped.
async fn until_only_objects_are_on(stage: &Stage, nodes: &[NodeId]) -> Played {
    let has_tombstones = |&node: &NodeId| {
        let (map, autopsy) = (stage.map(), stage.machine(node).drives()[0].contents().autopsy());
        autopsy
            .entries
            .iter()
            .any(|(key, it)| it.object.is_none() && key::partition(&map, key).is_some())
    };
    until("no tombstone is left", || !nodes.iter().any(has_tombstones)).await
}

/// The partition is empty after the delete, so only their seats show what the members may have known.
#[test]
fn nor_if_the_members_that_have_no_notes_have_no_keys_either() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        stage.until_whole().await?;
        let folders = delete_without_a(&stage).await?;
        until_only_objects_are_on(&stage, &[B, C, D]).await?;
        erase_floor_notes(&stage, &[B, C, D]).await;
        rebuild_from(&stage, &folders).await?;
        accept(&stage).await?;
        expect_disputed(&stage, KEY).await
    });
}

/// A, B and C are the members in the rebuilt map, and all have the deleted value. It has heard of the
/// disks that took their seats, or it has not.
async fn delete_without_the_members(stage: &Stage, are_known: bool) -> Played {
    let spares = Vec::from_iter((0..3).map(|_| stage.add_machine(usize::from(are_known))));
    spares.iter().for_each(|machine| machine.start());
    until("they serve", || spares.iter().all(|it| it.host().is_some())).await?;
    let have_disks = || spares.iter().all(|it| !it.replicas().is_empty());
    until("they have disks", || !are_known || have_disks()).await?;
    stage.until_whole().await?;
    let folders = folders(stage).await;
    spares.iter().filter(|_| !are_known).for_each(|machine| machine.add_drive());
    until("they have disks", have_disks).await?;
    let unasked = [A, B, C].map(|node| stage.hold(node, [A, B, C, D, E, F], "LookUp"));
    let members = stage.holders(KEY);
    stage.order(Operation::Drain(members.clone())).await?;
    until("they have left", || stage.holders(KEY).iter().all(|it| !members.contains(it))).await?;
    delete_without_trace(stage).await?;
    until_only_objects_are_on(stage, &[D, E, F]).await?;
    erase_floor_notes(stage, &[D, E, F]).await;
    go_back(stage, State::default(), &folders);
    drop(unasked);
    rebuild_from(stage, &folders).await?;
    accept(stage).await
}

#[test]
fn nor_if_the_disks_that_have_no_notes_have_no_seats_in_the_rebuilt_map() {
    for are_known in [true, false] {
        holds(async move |stage| {
            let kept = prepare(&stage, 0).await?;
            delete_without_the_members(&stage, are_known).await?;
            until_served(&stage, KEPT, kept).await?;
            expect_disputed(&stage, KEY).await
        });
    }
}

/// No member can read the value when it is told to dispute it.
#[test]
fn a_dispute_erases_no_copy_that_cannot_be_read_just_then() {
    holds_uncached(async |stage| {
        prepare(&stage, 0).await?;
        let passes = [A, B, C].map(|node| rot_for_a_while(&stage, node, 50, 50));
        let passes = futures::future::join_all(passes).await;
        delete_without_the_members(&stage, true).await?;
        passes.into_iter().for_each(|pass| pass());
        sleep(ms(10_000)).await;
        expect_disputed(&stage, KEY).await
    });
}

/// The rebuild has lost nothing. A has dropped tombstones, and is copying a partition whose floor is older.
#[test]
fn an_upgrade_after_an_ordinary_rebuild_disputes_nothing_that_a_disk_is_copying() {
    for quiet in [0, 1].map(PartitionId) {
        holds(async move |stage| {
            prepare(&stage, 1).await?;
            stage.order(Operation::Split).await?;
            let is_quiet =
                |name: &String| key::partition(&stage.map(), &stage.store_key(name)) == Some(quiet);
            let names = || (0..32).map(Workload::name);
            let [kept, deleted] = [true, false]
                .map(|it| names().find(|name| is_quiet(name) == it).expect("both have keys"));
            let (value, busy) = (put(&stage, &kept).await?, PartitionId(1 - quiet.0));
            let raise_the_busy_floor = async || {
                let epoch = stage.map().epoch();
                until_nothing(async || {
                    stage.client(READER).delete(&deleted).await.ok();
                    sleep(ms(500)).await;
                    (stage.map().partition(busy)?.horizon <= epoch).then(|| "no floor".into())
                })
                .await?;
                sleep(stage.layout.upkeep.seal_every * 4).await;
                Played::Ok(())
            };
            raise_the_busy_floor().await?;
            drain(&stage, &[A]).await?;
            let (rounds, joiner) = (stage.hold_rounds(A), stage.disk(A).id);
            stage.order(Operation::Undrain(vec![joiner])).await?;
            until("it joins", || !stage.disk(A).partitions.is_empty()).await?;
            rebuild_from(&stage, &folders(&stage).await).await?;
            if !stage.disk(A).partitions.contains(busy) {
                raise_the_busy_floor().await?;
            }
            until("it serves", || !stage.machine(A).replicas().is_empty()).await?;
            erase_floor_notes(&stage, &[A]).await;
            stage.machine(A).start();
            drop(rounds);
            stage.until_whole().await?;
            sleep(ms(5000)).await;
            assert_eq!(stage.client(READER).get(&kept).await, Ok(Some(value)));
            Ok(())
        });
    }
}

/// Nothing shows that those disks were ever in the partition.
#[test]
fn no_deleted_value_returns_if_the_disks_that_knew_have_no_note_no_seat_and_no_key() {
    for are_known in [true, false] {
        holds(async move |stage| {
            delete_without_the_members(&stage, are_known).await?;
            expect_disputed(&stage, KEY).await?;
            stage.client(WRITER).delete(KEY).await.expect("all are well");
            assert_eq!(stage.client(READER).get(KEY).await, Ok(None));
            let query = ListQuery { limit: 10, ..ListQuery::default() };
            assert_eq!(stage.client(READER).list(query).await.map(|it| it.entries.len()), Ok(0));
            until_served(&stage, KEY, put(&stage, KEY).await?).await
        });
    }
}

/// The roll call waits for D, E and F until the operator has done what they say.
async fn rebuild_and_raise_the_level(stage: &Stage, folders: &[Files]) -> Played {
    go_back(stage, State::default(), folders);
    stage.machines().iter().for_each(|machine| machine.install(Level::LATEST));
    stage.machines().iter().for_each(|machine| machine.start());
    stage.order(REBUILD).await?;
    let names_the_remedy = |node| {
        let disks = stage.machine(node).host().map(|it| it.disks()).unwrap_or_default();
        disks.iter().any(|(_, state)| state.to_string().contains("raise-level"))
    };
    until("they name the remedy", || [D, E, F].into_iter().all(names_the_remedy)).await?;
    sleep(ms(8000)).await;
    assert_eq!(stage.map().unheard().count(), 3);
    crate::operation::upgrades::raise(stage).await?;
    until("all have answered", || stage.map().unheard().next().is_none()).await
}

/// A, B and C have all left, and are the members in the rebuilt map. Those that presume the floor pass it
/// on and are gone before an old image of A brings the value.
async fn pass_a_presumed_floor_to_members_that_have_left(stage: Stage) -> Played {
    prepare(&stage, 3).await?;
    let (folders, image) = (folders(&stage).await, stage.snapshot(A));
    drain(&stage, &[A, B, C]).await?;
    delete_without_trace(&stage).await?;
    until_only_objects_are_on(&stage, &[D, E, F]).await?;
    erase_floor_notes(&stage, &[D, E, F]).await;
    match stage.map().level() < Level::THIRD {
        true => rebuild_and_raise_the_level(&stage, &folders).await?,
        false => rebuild_from(&stage, &folders).await?,
    }
    sleep(ms(8000)).await;
    stage.bring_back(D, image);
    sleep(ms(8000)).await;
    accept(&stage).await?;
    stage.until_whole().await?;
    let found = stage.client(READER).get(KEY).await;
    assert!(matches!(found, Ok(None) | Err(Error::PossiblyStale)), "the deleted value is back");
    stage.wipe(D);
    Ok(())
}

#[test]
fn members_that_have_all_left_keep_a_presumed_floor() {
    holds(pass_a_presumed_floor_to_members_that_have_left);
}

#[test]
fn below_level_3_a_disk_that_would_presume_a_floor_waits_until_the_level_is_raised() {
    let at_level_2 = |layout: &mut Layout| layout.first_level = Level::BUCKET_TAGS;
    holds_with(at_level_2, pass_a_presumed_floor_to_members_that_have_left);
}

/// After the folders that this gives, D joins, drops a tombstone and leaves. Without its notes, it looks
/// like a member that has dropped the tombstone of [`KEPT`] too.
async fn delete_while_d_is_a_member(stage: &Stage) -> Result<Vec<Files>, Violation> {
    let folders = folders(stage).await;
    drain(stage, &[A]).await?;
    delete_without_trace(stage).await?;
    stage.order(Operation::Undrain(vec![stage.disk(A).id])).await?;
    drain(stage, &[D]).await.map(|()| folders)
}

#[test]
fn a_live_object_that_such_a_disk_lacks_is_disputed_and_can_be_put_again() {
    holds(async |stage| {
        let kept = prepare(&stage, 1).await?;
        let folders = delete_while_d_is_a_member(&stage).await?;
        erase_floor_notes(&stage, &[A, B, C, D]).await;
        rebuild_from(&stage, &folders).await?;
        accept(&stage).await?;
        expect_disputed(&stage, KEPT).await?;
        assert_eq!(stage.client(READER).get_salvaged(KEPT).await, Ok(Some(kept)));
        until_served(&stage, KEPT, put(&stage, KEPT).await?).await
    });
}

#[test]
fn such_a_disk_disputes_nothing_if_it_is_upgraded_after_the_acceptance() {
    holds(async |stage| {
        let kept = prepare(&stage, 1).await?;
        rebuild_from(&stage, &delete_while_d_is_a_member(&stage).await?).await?;
        accept(&stage).await?;
        let no_floor = [A, B, C].map(|node| stage.hold_change(node, "FinishRound"));
        upgrade(&stage, &[D]).await?;
        sleep(stage.layout.upkeep.seal_every * 2).await;
        drop(no_floor);
        stage.until_whole().await?;
        assert_eq!(stage.client(READER).get(KEPT).await, Ok(Some(kept)));
        Ok(())
    });
}

/// An earlier release dropped the tombstone. The members open under this one, and no more.
#[test]
fn a_disk_notes_its_floors_before_it_serves_under_this_release() {
    holds(async |stage| {
        let kept = prepare(&stage, 1).await?;
        let folders = delete_without_a(&stage).await?;
        let no_rounds = [B, C, D].map(|node| stage.hold_rounds(node));
        upgrade(&stage, &[B, C, D]).await?;
        go_back(&stage, State::default(), &folders);
        drop(no_rounds);
        rebuild_from(&stage, &folders).await?;
        accept(&stage).await?;
        until_served(&stage, KEPT, kept).await?;
        expect_disputed(&stage, KEY).await
    });
}

#[test]
fn full_disks_note_their_floors_and_serve_after_an_upgrade_and_a_rebuild() {
    holds(async |stage| {
        let kept = prepare(&stage, 0).await?;
        delete_without_trace(&stage).await?;
        for node in [A, B, C] {
            fill(&stage, node, 0).await;
        }
        upgrade(&stage, &[A, B, C]).await?;
        until_served(&stage, KEPT, kept).await?;
        rebuild_from(&stage, &folders(&stage).await).await?;
        expect_no_doubt(&stage).await?;
        until_served(&stage, KEPT, kept).await
    });
}

/// All that dropped the tombstone have taken their notes back. The new members never had it.
#[test]
fn a_disk_notes_the_floor_before_it_takes_a_seat() {
    let rare_collection = |layout: &mut Layout| layout.upkeep.seal_every = ms(4000);
    holds_with(rare_collection, async |stage| {
        let kept = prepare(&stage, 1).await?;
        let spares = Vec::from_iter((0..3).map(|_| stage.add_machine(0)));
        spares.iter().for_each(|machine| machine.start());
        until("they serve", || spares.iter().all(|it| it.host().is_some())).await?;
        let folders = delete_without_a(&stage).await?;
        spares.iter().for_each(|machine| machine.add_drive());
        until("they have disks", || spares.iter().all(|it| !it.replicas().is_empty())).await?;
        drain(&stage, &[B, C, D]).await?;
        rebuild_from(&stage, &folders).await?;
        accept(&stage).await?;
        until_served(&stage, KEPT, kept).await?;
        expect_disputed(&stage, KEY).await
    });
}

/// The registry is turned back with its memory, so it uses the epochs below the forgotten floor again.
/// The witnesses lack what is written then, just as if it had been deleted. Either side may be admitted
/// first, and the other then diverges.
#[test]
fn a_write_of_a_second_history_that_lies_below_a_forgotten_floor_is_not_erased() {
    holds(async |stage| {
        let kept = prepare(&stage, 3).await?;
        let folders = folders(&stage).await;
        let (registry, drives) = (stage.registry.backup(), [A, B, C].map(|it| stage.snapshot(it)));
        drain(&stage, &[A, B, C]).await?;
        for _ in 0..4 {
            stage.raise_the_floor().await?;
        }
        delete_without_trace(&stage).await?;
        let floor = stage.map().partition(PARTITION).expect("it is placed").floor;

        go_back(&stage, registry.clone(), &folders);
        stage.registry.turn_back(registry);
        [A, B, C].into_iter().zip(drives).for_each(|(node, image)| stage.roll_back(node, 0, image));
        [A, B, C, WRITER, READER].into_iter().for_each(|node| stage.machine(node).start());
        until_served(&stage, KEPT, kept).await?;
        let second = put(&stage, "second").await?;
        assert!(stage.map().epoch() < floor && stage.machine(E).host().is_none());

        go_back(&stage, State::default(), &folders);
        stage.machines().iter().for_each(|machine| machine.start());
        stage.order(REBUILD).await?;
        until("three have diverged", || diverged(&stage).len() == 3).await?;
        let is_second_kept = diverged(&stage).contains(&D);
        expect_divergence(&stage, if is_second_kept { &[D, E, F] } else { &[A, B, C] }).await?;
        assert!(stage.client(READER).hanging_up_after(ms(2000)).get("second").await.is_err());
        for node in [A, B, C] {
            let autopsy = stage.machine(node).drives()[0].contents().autopsy();
            let exported = autopsy.read(&stage.store_key("second")).map(|(_, body)| body);
            assert_eq!(exported, Some(second.bytes(0..second.size_bytes).to_vec()));
        }
        give_up_the_diverged(&stage).await?;
        until_served(&stage, KEPT, kept).await?;
        if is_second_kept {
            return until_served(&stage, "second", second).await;
        }
        assert_eq!(stage.client(READER).get(KEY).await, Ok(None));
        Ok(())
    });
}

/// The saved maps have a floor above every key, and seat three disks that are empty now.
async fn forget_that_all_members_have_left(stage: &Stage, without_notes: &[NodeId]) -> Played {
    let kept = prepare(stage, 3).await?;
    stage.raise_the_floor().await?;
    let folders = folders(stage).await;
    drain(stage, &[A, B, C]).await?;
    erase_floor_notes(stage, without_notes).await;
    rebuild_from(stage, &folders).await?;
    expect_kept(stage, kept).await
}

#[test]
fn members_that_have_since_forgotten_a_partition_do_not_have_its_keys_dropped() {
    holds(async |stage| forget_that_all_members_have_left(&stage, &[]).await);
}

#[test]
fn nor_do_those_that_forgot_it_under_an_earlier_release() {
    holds(async |stage| forget_that_all_members_have_left(&stage, &[A, B, C]).await);
}

/// The one witness copies the value last, while the others already vote with it.
#[test]
fn every_member_has_the_dispute_before_survivors_are_accepted() {
    holds(async |stage| {
        prepare(&stage, 2).await?;
        let folders = folders(&stage).await;
        replace_while_away(&stage, A).await?;
        replace_while_away(&stage, B).await?;
        delete_without_trace(&stage).await?;
        erase_floor_notes(&stage, &[D, E]).await;
        let (late, _untold) = (stage.hold_rounds(C), stage.hold(C, [A, B], "Gather"));
        rebuild_from(&stage, &folders).await?;
        until("A and B vote", || [A, B].iter().all(|&it| stage.disk(it).unsynced.is_empty()))
            .await?;
        sleep(ms(1000)).await;
        let release = async {
            sleep(ms(300)).await;
            late.release();
        };
        futures::join!(accept(&stage), release).0?;
        for node in [A, B, C] {
            let held = stage.machine(node).replicas()[0].store.peek(&stage.store_key(KEY));
            assert!(held.flatten().is_some_and(|it| it.version.is_disputed()), "{node}: {held:?}");
        }
        Ok(())
    });
}

/// What is handed over later would be served before a witness had seen it.
#[test]
fn survivors_are_not_accepted_during_the_roll_call() {
    holds(async |stage| {
        let kept = prepare(&stage, 1).await?;
        let folders = delete_without_a(&stage).await?;
        let answer = stage.hold_change(WRITER, "AnswerRollCall");
        go_back(&stage, State::default(), &folders);
        stage.machines().iter().for_each(|machine| machine.start());
        stage.order(REBUILD).await?;
        until("only one is unheard", || stage.map().unheard().count() == 1).await?;
        assert!(stage.operate(READER, Operation::AcceptSurvivors).await.is_err());
        drop(answer);
        accept_and_check(&stage, kept).await
    });
}

/// Accepts whatever is in doubt, until [`KEPT`] is served.
async fn expect_kept(stage: &Stage, kept: Value) -> Played {
    until_nothing(async || {
        stage.operate(READER, Operation::AcceptSurvivors).await.ok();
        let found = stage.client(READER).get(KEPT).await;
        assert_ne!(found, Ok(None), "the key has been erased");
        (found != Ok(Some(kept))).then(|| format!("it gives {found:?}"))
    })
    .await
}

/// All members leave. A is cut off during the rebuild, so its disk meets the rebuilt map while it serves.
async fn rebuild_without_a_former_member(stage: &Stage, away: &[NodeId]) -> Played {
    let kept = prepare(stage, 3).await?;
    // So that a majority is left.
    for _ in away {
        stage.add_machine(0).start();
    }
    stage.raise_the_floor().await?;
    let folders = folders(stage).await;
    drain(stage, &[A, B, C]).await?;
    let cut_off = stage.isolate(A);
    stage.registry.restore(State::default());
    for (machine, files) in stage.machines().into_iter().zip(folders).filter(|it| it.0.id != A) {
        machine.crash(Crash::Power);
        machine.folder().replace(files);
        if !away.contains(&machine.id) {
            machine.start();
        }
    }
    let without = [A].iter().chain(away).map(|&node| Machine::name(node)).collect();
    stage.order(Operation::RebuildRegistry { without, with: Vec::new() }).await?;
    sleep(ms(1000)).await;
    drop(cut_off);
    sleep(stage.layout.upkeep.seal_every * 2).await;
    assert_ne!(stage.client(READER).get(KEPT).await, Ok(None), "it is taken for deleted");
    // An operator who accepted the survivors before these had handed over would give up their keys.
    away.iter().for_each(|&node| stage.machine(node).start());
    sleep(stage.layout.upkeep.seal_every * 2).await;
    expect_kept(stage, kept).await
}

#[test]
fn a_member_that_has_left_and_serves_through_the_rebuild_has_no_key_dropped() {
    holds(async |stage| rebuild_without_a_former_member(&stage, &[]).await);
}

#[test]
fn nor_does_it_if_the_true_members_return_later() {
    holds(async |stage| rebuild_without_a_former_member(&stage, &[D, E, F]).await);
}

/// Any key will do for those that a disk had yet to forget.
async fn leave_one_key(stage: &Stage, node: NodeId) {
    let (key, epoch) = (stage.store_key("unreached"), stage.map().epoch().0);
    let machine = stage.machine(node);
    let leave_one = machine.perform(async move |host| {
        let version = Version { epoch, born: Birth::new(epoch), ..Version::default() };
        host.replicas()[0].store.delete(key, version).await.expect("it has room");
    });
    leave_one.await;
}

/// An earlier release left no note, and had forgotten only some keys when it was stopped.
async fn stop_halfway(stage: &Stage, are_known: bool) -> Result<(Value, Vec<Files>), Violation> {
    let spares = Vec::from_iter((0..3).map(|_| stage.add_machine(usize::from(are_known))));
    spares.iter().for_each(|machine| machine.start());
    until("they serve", || spares.iter().all(|it| it.host().is_some())).await?;
    let kept = prepare(stage, 0).await?;
    stage.raise_the_floor().await?;
    let folders = folders(stage).await;
    spares.iter().filter(|_| !are_known).for_each(|machine| machine.add_drive());
    until("they have disks", || spares.iter().all(|it| !it.replicas().is_empty())).await?;
    drain(stage, &[A, B, C]).await?;
    for node in [A, B, C] {
        leave_one_key(stage, node).await;
        erase_floor_notes(stage, &[node]).await;
    }
    Ok((kept, folders))
}

async fn forget_halfway(stage: &Stage, are_known: bool) -> Played {
    let (kept, folders) = stop_halfway(stage, are_known).await?;
    // They have time to note the floors that the rebuilt map has for them, which they must not.
    let hand_over = stage.network.hold(|it: &Message| (it.text)().starts_with("LookUp"));
    let release = async {
        let caught = stage.until_caught(&hand_over, 1).await;
        sleep(stage.layout.upkeep.seal_every * 2).await;
        hand_over.release();
        caught
    };
    futures::try_join!(rebuild_from(stage, &folders), release)?;
    expect_kept(stage, kept).await
}

#[test]
fn members_that_an_earlier_release_stopped_halfway_through_leaving_have_no_key_dropped() {
    holds(async |stage| forget_halfway(&stage, true).await);
    holds(async |stage| forget_halfway(&stage, false).await);
}

/// The true members are given up for the rebuild, and return before any survivor is accepted.
async fn forget_halfway_and_return_late(stage: &Stage, are_known: bool, declare: bool) -> Played {
    let (kept, folders) = stop_halfway(stage, are_known).await?;
    let away = [D, E, F];
    go_back(stage, State::default(), &folders);
    stage.machines().iter().filter(|it| !away.contains(&it.id)).for_each(|it| it.start());
    let without = away.map(Machine::name).into();
    stage.order(Operation::RebuildRegistry { without, with: Vec::new() }).await?;
    if declare {
        stage.order(Operation::DeclareLost(away.map(|it| stage.disk(it).id).into())).await?;
    }
    until("all have answered", || stage.map().unheard().next().is_none()).await?;
    sleep(stage.layout.upkeep.seal_every * 3).await;
    let meanwhile = stage.client(READER).get(KEPT).await;
    away.iter().for_each(|&node| stage.machine(node).start());
    until("they have found their disks", || {
        away.iter().all(|&it| stage.machine(it).host().is_some())
    })
    .await?;
    sleep(ms(200)).await;
    expect_kept(stage, kept).await?;
    assert!(meanwhile.is_err(), "it was taken for deleted");
    Ok(())
}

#[test]
fn nor_do_they_if_the_true_members_were_given_up_for_the_rebuild() {
    holds(async |stage| forget_halfway_and_return_late(&stage, true, true).await);
    holds(async |stage| forget_halfway_and_return_late(&stage, true, false).await);
}

#[test]
fn nor_if_the_rebuilt_map_has_never_heard_of_those() {
    holds(async |stage| forget_halfway_and_return_late(&stage, false, false).await);
}

/// D had the highest id, so that does not tell it from a disk that was added after the backup.
async fn plug_in_a_forgotten_disk(stage: &Stage, without_notes: &[NodeId]) -> Played {
    plug_in_a_disk(stage, without_notes, false).await
}

/// If it `came_back`, it has opened under the floor, and was taken out before it had handed over.
async fn plug_in_a_disk(stage: &Stage, without_notes: &[NodeId], came_back: bool) -> Played {
    let kept = prepare(stage, 1).await?;
    drain(stage, &[A]).await?;
    stage.order(Operation::Undrain(vec![stage.disk(A).id])).await?;
    let disks = vec![stage.disk(D).id];
    replace_while_away(stage, D).await?;
    if came_back {
        delete_without_trace(stage).await?;
        let hand_over = stage.hold(D, [A, B, C], "LookUp");
        stage.machine(D).start();
        stage.until_caught(&hand_over, 1).await?;
        stage.machine(D).crash(Crash::Power);
    }
    stage.order(Operation::DeclareLost(disks.clone())).await?;
    until_nothing(async || {
        stage.operate(READER, Operation::ForgetDisks(disks.clone())).await.ok();
        stage.map().disk(disks[0]).map(|_| "it is still in the map".into())
    })
    .await?;
    if !came_back {
        delete_without_trace(stage).await?;
    }
    erase_floor_notes(stage, without_notes).await;
    rebuild_from(stage, &folders(stage).await).await?;
    expect_kept(stage, kept).await?;
    let found = stage.client(READER).get(KEY).await;
    assert!(!matches!(found, Ok(Some(_))), "the deleted value is back");
    Ok(())
}

#[test]
fn a_forgotten_disk_at_the_roll_call_brings_no_deleted_value_back() {
    holds(async |stage| plug_in_a_forgotten_disk(&stage, &[]).await);
    holds(async |stage| plug_in_a_forgotten_disk(&stage, &[A, B, C]).await);
}

#[test]
fn nor_does_one_that_has_seen_the_floor() {
    holds(async |stage| plug_in_a_disk(&stage, &[A, B, C], true).await);
}

/// The members are as if no garbage collection had begun since they joined. The rebuilt map has not heard
/// that A was rolled back past the floor, so A looks like a disk that took a seat after the backup.
#[test]
fn members_that_have_yet_to_note_a_floor_are_not_recalled_for_a_value_that_was_deleted_below_it() {
    holds(async |stage| {
        let (kept, image) = (prepare(&stage, 3).await?, stage.snapshot(A));
        delete_without_trace(&stage).await?;
        drain(&stage, &[A, B, C]).await?;
        let folders = folders(&stage).await;
        let hand_over = stage.hold(A, [D, E, F], "LookUp");
        stage.bring_back(A, image);
        stage.until_caught(&hand_over, 1).await?;
        for machine in [D, E, F].map(|node| stage.machine(node)) {
            machine.perform(async |host| forget_notes(&host.replicas()[0].store).await).await;
            machine.crash(Crash::Power);
        }
        stage.machine(A).crash(Crash::Power);
        drop(hand_over);
        rebuild_from(&stage, &folders).await?;
        expect_kept(&stage, kept).await?;
        assert_eq!(stage.client(READER).get(KEY).await, Ok(None), "it was deleted");
        assert_eq!(trace::counted("leaving-found-out"), 0, "a member is said to have left");
        Ok(())
    });
}

/// A has the claim and B has left. They vote before the one witness has copied it.
#[test]
fn an_old_claim_is_not_finished_before_a_witness_has_seen_it() {
    holds(async |stage| {
        let kept = prepare(&stage, 2).await?;
        let (value, folders) = (put(&stage, KEY).await?, folders(&stage).await);
        let commits = stage.hold_commits([A, B, C], false);
        let write = stage.client(WRITER).put_if(KEY, 300, Condition::Is(value.id));
        stage.until_caught(&commits, 3).await?;
        stage.machine(A).crash(Crash::Power);
        commits.release();
        write.await.expect("two are well");
        replace_while_away(&stage, A).await?;
        drain(&stage, &[B]).await?;
        delete_without_trace(&stage).await?;
        erase_floor_notes(&stage, &[D, E]).await;
        let late = stage.hold_rounds(C);
        rebuild_from(&stage, &folders).await?;
        sleep(stage.layout.config.sweep_every * 4).await;
        late.release();
        accept_and_check(&stage, kept).await
    });
}

/// The members had yet to note the floor and to drop the tombstone when the first rebuild came.
#[test]
fn no_tombstone_is_dropped_without_a_note_during_a_roll_call() {
    holds(async |stage| {
        let (kept, key) = (prepare(&stage, 1).await?, stage.store_key(KEY));
        let older = folders(&stage).await;
        replace_while_away(&stage, A).await?;
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        let held = |node| stage.machine(node).replicas()[0].store.peek(&key).flatten();
        let tombstone = [B, C, D].into_iter().filter_map(held).map(|it| it.version).max().unwrap();
        stage.raise_the_floor().await?;
        sleep(stage.layout.upkeep.seal_every).await;
        let newer = folders(&stage).await;
        for node in [B, C, D] {
            let (machine, key) = (stage.machine(node), key.clone());
            let put_back = machine.perform(async move |host| {
                host.replicas()[0].store.delete(key, tombstone).await.expect("it has room");
            });
            put_back.await;
        }
        erase_floor_notes(&stage, &[B, C, D]).await;
        go_back(&stage, State::default(), &newer);
        stage.machines().iter().filter(|it| it.id != A).for_each(|machine| machine.start());
        let away = vec![Machine::name(A)];
        stage.order(Operation::RebuildRegistry { without: away.clone(), with: away }).await?;
        sleep(stage.layout.upkeep.seal_every * 2).await;
        rebuild_from(&stage, &older).await?;
        expect_kept(&stage, kept).await?;
        assert_eq!(stage.client(READER).get(KEY).await, Ok(None));
        Ok(())
    });
}

#[test]
fn nothing_that_depends_on_a_disputed_value_takes_effect() {
    holds(async |stage| {
        let (kept, value) = (prepare(&stage, 1).await?, put(&stage, KEY).await?);
        rebuild_from(&stage, &delete_without_a(&stage).await?).await?;
        accept_and_check(&stage, kept).await?;
        let (client, stale) = (stage.client(WRITER), Err(Error::PossiblyStale));
        for condition in [Condition::Is(value.id), Condition::Absent] {
            assert_eq!(client.put_if(KEY, 100, condition).await.map(drop), stale);
        }
        assert_eq!(client.delete_if(KEY, Condition::Is(value.id)).await.map(drop), stale);
        assert_eq!(client.set_tags(KEY).await, stale);
        assert_eq!(client.get_tags(KEY).await, stale);
        assert_eq!(client.copy_onto_itself(KEY).await, stale);
        assert_eq!(client.remove_bucket().await.ok(), None);
        expect_disputed(&stage, KEY).await?;

        let mut upload = client.create_upload(KEY, 100).await.expect("all are well");
        client.put_part(&mut upload, 100).await.expect("all are well");
        until_served(&stage, KEY, client.complete(upload).await.expect("all are well")).await
    });
}

/// Only C is a witness, and the completion does not reach it.
#[test]
fn an_aborted_upload_that_is_handed_over_late_is_disputed_on_every_member() {
    hand_over_an_aborted_upload(false);
}

/// A also brings the deleted value of [`KEY`]. For a while B and D have that as disputed, and C has nothing.
#[test]
fn members_that_dispute_a_deleted_value_are_not_taken_to_lack_its_delete() {
    hand_over_an_aborted_upload(true);
}

fn is_commit_of_key_to_c(message: &Message) -> bool {
    let is_it = |text: String| text.starts_with("Commit") && text.contains("\\0\\0key\"");
    (message.from, message.to) == (A, C) && is_it((message.text)())
}

fn hand_over_an_aborted_upload(is_c_late: bool) {
    let for_long = |layout: &mut Layout| layout.config.upload_lifetime = ms(3_600_000);
    holds_with(for_long, async move |stage| {
        let (kept, client) = (prepare(&stage, 1).await?, stage.client(WRITER));
        let mut upload = client.create_upload("upload", 100).await.expect("all are well");
        client.put_part(&mut upload, 100).await.expect("all are well");
        sleep(ms(100)).await;
        replace_while_away(&stage, A).await?;
        let folders = folders(&stage).await;
        client.abort(&upload).await.expect("all are well");
        delete_without_trace(&stage).await?;
        erase_floor_notes(&stage, &[B, D]).await;
        go_back(&stage, State::default(), &folders);
        stage.machines().iter().filter(|it| it.id != A).for_each(|machine| machine.start());
        let without = vec![Machine::name(A)];
        stage.order(Operation::RebuildRegistry { without, with: Vec::new() }).await?;
        let votes = || {
            stage.map().members(PARTITION).expect("it is placed").disks.iter().all(|it| it.votes)
        };
        until("the members vote", votes).await?;
        let no_rounds = [B, D].map(|node| stage.hold_change(node, "FinishRound"));
        accept(&stage).await?;
        let no_merges = [B, D].map(|node| stage.hold_rounds(node));
        stage.machine(A).start();
        if is_c_late {
            let (late, _no_copies) =
                (stage.network.hold(is_commit_of_key_to_c), stage.hold_rounds(C));
            stage.until_caught(&late, 1).await?;
            sleep(ms(300)).await;
            late.release();
        }
        until("it has handed over", || stage.disk(A).leftover.is_empty()).await?;
        let cut = stage.cut(WRITER, [C]);
        assert_eq!(client.complete(upload).await, Err(Error::PossiblyStale));
        drop((cut, no_rounds, no_merges));
        until_served(&stage, KEPT, kept).await
    });
}

/// The end of A's move is not ratified, so A has forgotten nothing.
#[test]
fn a_member_that_was_only_about_to_forget_a_partition_still_counts() {
    holds(async |stage| {
        let kept = prepare(&stage, 1).await?;
        stage.raise_the_floor().await?;
        let (folders, finish) = (folders(&stage).await, stage.hold_change(D, "FinishRound"));
        stage.order(Operation::Drain(vec![stage.disk(A).id])).await?;
        stage.until_caught(&finish, 1).await?;
        let unratified = [A, B, C, D, WRITER, READER].map(|it| stage.hold_change(it, "Ratify"));
        finish.release();
        until("A has left", || stage.disk(A).partitions.is_empty()).await?;
        sleep(ms(1000)).await;
        assert!(stage.map().ratified() < stage.map().shape().epoch);
        go_back(&stage, State::default(), &folders);
        drop(unratified);
        rebuild_from(&stage, &folders).await?;
        assert_eq!(trace::counted("leaving-recalled"), 0);
        expect_kept(&stage, kept).await
    });
}

/// One partition has a floor and no key. Its members have had no time to note that floor, and their
/// stamps are past the saved maps.
fn rebuild_just_after_a_floor(movers: &'static [NodeId]) {
    let rare_collection = |layout: &mut Layout| layout.upkeep.seal_every = ms(16_000);
    holds_with(rare_collection, async move |stage| {
        for _ in movers {
            stage.add_newcomer().await?;
        }
        stage.order(Operation::Split).await?;
        stage.until_whole().await?;
        // A rebuild seals every partition, and the rounds that follow it may settle that.
        while stage.map().partitions().any(|(_, it)| it.floor.0 == 0) {
            rebuild_from(&stage, &folders(&stage).await).await?;
            stage.until_whole().await?;
        }
        if !movers.is_empty() {
            drain(&stage, movers).await?;
            stage.until_whole().await?;
        }
        let folders = folders(&stage).await;
        stage.machines().iter().for_each(|machine| machine.crash(Crash::Power));
        stage.machines().iter().for_each(|machine| machine.start());
        stage.until_whole().await?;

        rebuild_from(&stage, &folders).await?;
        assert_eq!(trace::counted("leaving-recalled"), 0, "a member is said to have left");
        stage.until_whole().await
    });
}

#[test]
fn members_of_an_empty_partition_are_not_taken_to_have_left_it() {
    rebuild_just_after_a_floor(&[]);
}

#[test]
fn nor_are_those_that_have_only_just_joined_it() {
    rebuild_just_after_a_floor(&[A, B, C]);
}

/// Two partitions with floors, of which one has no key.
async fn with_an_empty_partition(stage: &Stage) -> Played {
    stage.order(Operation::Split).await?;
    stage.until_whole().await?;
    while stage.map().partitions().any(|(_, it)| it.floor.0 == 0) {
        rebuild_from(stage, &folders(stage).await).await?;
        stage.until_whole().await?;
    }
    // A floor that rose by a rebuild is noted by the next garbage collection.
    sleep(stage.layout.upkeep.seal_every * 2).await;
    Ok(())
}

async fn upgrade(stage: &Stage, nodes: &[NodeId]) -> Played {
    erase_floor_notes(stage, nodes).await;
    nodes.iter().for_each(|&node| stage.machine(node).start());
    until("they serve", || nodes.iter().all(|&it| !stage.machine(it).replicas().is_empty())).await
}

async fn expect_no_doubt(stage: &Stage) -> Played {
    until("all have answered", || stage.map().unheard().next().is_none()).await?;
    sleep(ms(1000)).await;
    assert_eq!(stage.map().doubted().count(), 0, "nothing was lost, and yet there is a doubt");
    stage.until_whole().await
}

/// Only the registry is lost: once while the nodes serve, and once with a power cut.
async fn lose_only_the_registry(stage: &Stage, upgraded: &[NodeId]) -> Played {
    with_an_empty_partition(stage).await?;
    upgrade(stage, upgraded).await?;
    stage.until_whole().await?;
    stage.let_reports_pass().await;
    stage.registry.restore(State::default());
    stage.order(REBUILD).await?;
    expect_no_doubt(stage).await?;
    rebuild_from(stage, &folders(stage).await).await?;
    expect_no_doubt(stage).await
}

#[test]
fn a_rebuild_with_nothing_lost_needs_no_acceptance() {
    holds(async |stage| lose_only_the_registry(&stage, &[]).await);
}

#[test]
fn nor_does_it_once_the_disks_have_had_a_round_since_their_upgrade() {
    holds(async |stage| lose_only_the_registry(&stage, &[A, B, C]).await);
}

#[test]
fn nor_if_they_have_opened_again_since_the_last_saved_map() {
    holds(async |stage| {
        with_an_empty_partition(&stage).await?;
        upgrade(&stage, &[A, B, C]).await?;
        stage.until_whole().await?;
        let folders = folders(&stage).await;
        [A, B, C].into_iter().for_each(|node| stage.restart(node));
        stage.until_whole().await?;
        rebuild_from(&stage, &folders).await?;
        expect_no_doubt(&stage).await
    });
}

#[test]
#[should_panic(expected = "all say: nothing was lost, and yet there is a doubt")]
fn known_issue_a_rebuild_from_a_map_that_an_earlier_release_saved_needs_an_acceptance() {
    holds(async |stage| {
        stage.raise_the_floor().await?;
        let folders = folders(&stage).await;
        erase_floor_notes(&stage, &[A, B, C]).await;
        rebuild_from(&stage, &folders).await?;
        expect_no_doubt(&stage).await
    });
}

/// The disks have opened under this release, and open again before their first round.
#[test]
fn a_rebuild_just_after_an_upgrade_puts_no_empty_partition_in_doubt() {
    holds(async |stage| {
        with_an_empty_partition(&stage).await?;
        let no_rounds = [A, B, C].map(|node| stage.hold_rounds(node));
        upgrade(&stage, &[A, B, C]).await?;
        sleep(ms(200)).await;
        let folders = Vec::from_iter(stage.machines().iter().map(|it| it.folder().files()));
        [A, B, C].into_iter().for_each(|node| stage.restart(node));
        until("they serve", || {
            [A, B, C].iter().all(|&it| !stage.machine(it).replicas().is_empty())
        })
        .await?;
        go_back(&stage, State::default(), &folders);
        drop(no_rounds);
        rebuild_from(&stage, &folders).await?;
        expect_no_doubt(&stage).await
    });
}

/// A has died with the registry. The operator does as the runbook says.
async fn rebuild_without_a_dead_member(stage: &Stage, without_notes: &[NodeId]) -> Played {
    let (kept, dead) = (prepare(stage, 1).await?, stage.disk(A).id);
    stage.raise_the_floor().await?;
    let folders = folders(stage).await;
    erase_floor_notes(stage, without_notes).await;
    go_back(stage, State::default(), &folders);
    stage.machines().iter().filter(|it| it.id != A).for_each(|machine| machine.start());
    let without = vec![Machine::name(A)];
    stage.order(Operation::RebuildRegistry { without, with: Vec::new() }).await?;
    stage.order(Operation::DeclareLost(vec![dead])).await?;
    until("all have answered", || stage.map().unheard().next().is_none()).await?;
    if !without_notes.is_empty() {
        accept(stage).await?;
    }
    until("the lost disk has left the map", || stage.map().disk(dead).is_none()).await?;
    until_served(stage, KEPT, kept).await?;
    stage.raise_the_floor().await
}

#[test]
fn a_lost_disk_leaves_a_rebuilt_map_and_floors_rise_again() {
    holds(async |stage| rebuild_without_a_dead_member(&stage, &[]).await);
}

#[test]
fn so_it_does_after_the_doubt_of_an_upgrade() {
    holds(async |stage| rebuild_without_a_dead_member(&stage, &[B, C]).await);
}

/// The rebuilt map has never heard of the true members' disks, and only the first of them returns.
async fn return_after_a_new_disk(stage: &Stage, is_forgotten: bool) -> Played {
    let (kept, folders) = stop_halfway(stage, false).await?;
    let away = [D, E, F];
    // They joined all at once, so the map may have numbered them in another order.
    let disk_of = |&it: &NodeId| {
        stage.map().node_named(&Machine::name(it)).map(|node| stage.disk(node.id).id)
    };
    let first = away.into_iter().min_by_key(disk_of).expect("there are three");
    go_back(stage, State::default(), &folders);
    stage.machines().iter().filter(|it| !away.contains(&it.id)).for_each(|it| it.start());
    let without = away.map(Machine::name).into();
    stage.order(Operation::RebuildRegistry { without, with: Vec::new() }).await?;
    until("all have answered", || stage.map().unheard().next().is_none()).await?;
    stage.machine(WRITER).add_drive();
    until("it has a disk", || !stage.machine(WRITER).replicas().is_empty()).await?;
    if is_forgotten {
        let added = stage.disk(WRITER).id;
        stage.order(Operation::DeclareLost(vec![added])).await?;
        if let Err(why) = stage.operate(READER, Operation::ForgetDisks(vec![added])).await {
            assert!(why.contains(&Refusal::StillRebuilding.to_string()), "{why}");
        }
    }
    stage.machine(first).start();
    sleep(stage.layout.upkeep.seal_every * 3).await;
    expect_kept(stage, kept).await?;
    away.iter().filter(|&&it| it != first).for_each(|&node| stage.machine(node).start());
    Ok(())
}

#[test]
fn one_true_member_that_returns_late_is_enough() {
    holds(async |stage| return_after_a_new_disk(&stage, false).await);
}

#[test]
fn so_it_is_if_the_operator_tries_to_forget_a_new_disk_before_it_returns() {
    holds(async |stage| return_after_a_new_disk(&stage, true).await);
}

/// Where the last copy of [`KEPT`] lies. The saved maps have it in the partition already, so nothing
/// says that it has taken the place of A.
#[derive(Clone, Copy, PartialEq)]
enum Survivor {
    /// On D, which they have as joining.
    Joiner,
    /// On C, which has gone back to before the floor.
    OldMember,
    /// Its metadata on that C, and its body on that D.
    Both,
    /// Only its body, on that D.
    DamagedJoiner,
}

/// A has forgotten the partition under an earlier release: all of it, or all but one key.
async fn outlive_a_member_with_no_note(
    stage: &Stage,
    survivor: Survivor,
    is_halfway: bool,
) -> Result<Value, Violation> {
    let kept = prepare(stage, 1).await?;
    stage.let_reports_pass().await;
    if survivor == Survivor::Both {
        sleep(ms(1500)).await;
        let drive = stage.machine(C).drives().remove(0);
        places_of(stage, &drive, KEPT, &[0]).into_iter().for_each(|it| drive.disk().flip_bit(it));
    }
    let old = stage.snapshot(C);
    stage.raise_the_floor().await?;
    let finish = stage.hold_change(D, "FinishRound");
    if survivor != Survivor::OldMember {
        stage.order(Operation::Drain(vec![stage.disk(A).id])).await?;
        stage.until_caught(&finish, 1).await?;
    }
    let folders = folders(stage).await;
    finish.release();
    drain(stage, &[A]).await?;
    if is_halfway {
        leave_one_key(stage, A).await;
    }
    erase_floor_notes(stage, &[A]).await;
    if matches!(survivor, Survivor::Both | Survivor::DamagedJoiner) {
        sleep(ms(1500)).await;
        rot_metadata_at(stage, &[D], &stage.store_key(KEPT));
    }
    go_back(stage, State::default(), &folders);
    let images = match survivor {
        Survivor::Both => vec![(B, Image::default()), (C, old)],
        Survivor::Joiner | Survivor::DamagedJoiner => {
            vec![(B, Image::default()), (C, Image::default())]
        }
        Survivor::OldMember => vec![(B, Image::default()), (C, old), (D, Image::default())],
    };
    images.into_iter().for_each(|(node, image)| stage.roll_back(node, 0, image));
    rebuild_from(stage, &folders).await.map(|()| kept)
}

/// Only the search for its keys shows that A has left.
#[test]
fn the_last_copy_is_served_though_a_member_with_no_note_and_no_key_lacks_it() {
    for survivor in [Survivor::Joiner, Survivor::OldMember] {
        holds(async move |stage| {
            let kept = outlive_a_member_with_no_note(&stage, survivor, false).await?;
            expect_kept(&stage, kept).await
        });
    }
}

/// Nothing shows that A has left, and the key could as well have been deleted.
#[test]
fn the_last_copy_is_not_erased_on_the_word_of_a_member_that_was_stopped_halfway() {
    for survivor in [Survivor::Joiner, Survivor::OldMember, Survivor::Both] {
        holds(async move |stage| {
            let kept = outlive_a_member_with_no_note(&stage, survivor, true).await?;
            until_nothing(async || {
                stage.operate(READER, Operation::AcceptSurvivors).await.ok();
                stage.map().troubles().first().map(ToString::to_string)
            })
            .await?;
            expect_disputed(&stage, KEPT).await?;
            assert_eq!(stage.client(READER).get_salvaged(KEPT).await, Ok(Some(kept)));
            put(&stage, KEY).await?;
            until_served(&stage, KEPT, put(&stage, KEPT).await?).await
        });
    }
}

/// Another disk may yet bring the rest. Scraps alone would be swept, and the key would read as absent.
#[test]
fn a_disputed_copy_with_a_gap_leaves_a_record_of_its_loss_and_its_scraps() {
    holds(async |stage| {
        outlive_a_member_with_no_note(&stage, Survivor::DamagedJoiner, true).await?;
        until_nothing(async || {
            stage.operate(READER, Operation::AcceptSurvivors).await.ok();
            stage.map().troubles().first().map(ToString::to_string)
        })
        .await?;
        stage.raise_the_floor().await?;
        sleep(stage.layout.config.sweep_every * 2).await;
        assert_eq!(stage.client(READER).get(KEPT).await, Err(Error::PossiblyStale));
        for disk in stage.holders(KEY) {
            assert!(scraps_at(&stage, stage.map().seated(disk).node).await > 0);
        }
        put(&stage, KEY).await?;
        until_served(&stage, KEPT, put(&stage, KEPT).await?).await
    });
}

/// A has kept one half of the partition, and has dropped tombstones of it. So all that an earlier
/// release has left on it would fit a disk that knows the other half to be deleted.
#[test]
fn a_floor_that_no_disk_has_noted_costs_no_live_object_though_it_may_put_it_in_dispute() {
    holds(async |stage| {
        prepare(&stage, 1).await?;
        let mut values = Vec::new();
        for name in (0..8).map(Workload::name) {
            values.push((put(&stage, &name).await?, name));
        }
        let folders = folders(&stage).await;
        stage.order(Operation::Split).await?;
        let (partition, from, to) = (PARTITION, stage.disk(A).id, stage.disk(D).id);
        let has_one_half = |node| stage.disk(node).partitions.len() == 1;
        until_nothing(async || {
            let (writer, change) =
                (stage.machine(WRITER), Change::StartMove { partition, from, to });
            writer.perform(async |host| host.node().propose(change).await.ok()).await;
            (![A, B, C].into_iter().any(has_one_half)).then(|| "none has left a half".into())
        })
        .await?;
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        raise_every_floor(&stage).await?;
        erase_floor_notes(&stage, &[A, B, C, D]).await;
        rebuild_from(&stage, &folders).await?;
        accept(&stage).await?;
        stage.until_whole().await?;
        for (mut value, name) in values {
            if stage.client(READER).get(&name).await == Err(Error::PossiblyStale) {
                assert_eq!(stage.client(READER).get_salvaged(&name).await, Ok(Some(value)));
                value = put(&stage, &name).await?;
            }
            until_served(&stage, &name, value).await?;
        }
        Ok(())
    });
}

/// In a doubt, D takes the first seat, and so is the member that a hand-over asks. It has neither a
/// note of the floor nor the tombstone of [`KEY`], which is below the horizon. The other two have yet
/// to drop that. Gives the node of the lost disk, which is down and has the value, and those two.
async fn lose_a_disk_with_a_deleted_value(stage: &Stage) -> Result<[NodeId; 3], Violation> {
    let (map, key) = (stage.map(), stage.store_key(KEY));
    let seats = map.partition(PARTITION).expect("it is placed").seats;
    let nodes @ [first, second, third] = seats.map(|it| map.seated(it).node);
    let store = |node| stage.machine(node).replicas()[0].store.clone();
    stage.let_reports_pass().await;
    let old = stage.snapshot(first);
    stage.client(WRITER).delete(KEY).await.expect("all are well");
    sleep(ms(100)).await;
    let tombstone = store(second).stat(key.clone()).await.expect("it is well").expect("it has one");
    assert!(tombstone.object.is_none());
    stage.raise_the_floor().await?;
    let before_the_put = stage.snapshot(second);
    put(stage, "later").await?;
    let folders = folders(stage).await;
    let stays_behind = stage.hold_rounds(third);
    rebuild_from(stage, &folders).await?;
    stage.roll_back(first, 0, old);
    stage.bring_back(second, before_the_put);
    stage.restart(third);
    stage.order(Operation::DeclareLost(vec![seats[0]])).await?;
    let is_found_out = || stage.disk(second).rolled_back.contains(PARTITION);
    until("the roll-back is on record", is_found_out).await?;
    drop(stays_behind);
    until("it is in doubt", || stage.map().doubted().next().is_some()).await?;
    stage.add_newcomer().await?;
    until("D has the seat", || !stage.holders(KEY).contains(&seats[0])).await?;
    for node in [second, third] {
        // As if the crash had come before their garbage collection.
        store(node).delete(key.clone(), tombstone.version).await.expect("it has room");
    }
    Ok(nodes)
}

#[test]
fn a_hand_over_ends_though_tombstones_below_the_horizon_keep_its_value_out() {
    for is_one_away in [false, true] {
        holds(async move |stage| {
            let kept = prepare(&stage, 0).await?;
            let [lost, _, third] = lose_a_disk_with_a_deleted_value(&stage).await?;
            let away = is_one_away.then(|| stage.isolate(third));
            stage.machine(lost).start();
            until("it is handed over", || trace::counted("lost-disk-redundant") > 0).await?;
            drop(away);
            accept(&stage).await?;
            stage.probe().await;
            stage.raise_the_floor().await?;
            assert_eq!(stage.client(READER).get(KEY).await, Ok(None));
            until_served(&stage, KEPT, kept).await
        });
    }
}

#[test]
fn so_it_does_if_the_value_was_disputed_before_those_tombstones_were_seen() {
    holds(async |stage| {
        let kept = prepare(&stage, 0).await?;
        let [lost, second, third] = lose_a_disk_with_a_deleted_value(&stage).await?;
        let unseen = stage.hold(lost, [second, third], "LookUp");
        stage.machine(lost).start();
        until("D is given the value", || trace::counted("disputed") > 0).await?;
        drop(unseen);
        until("it is handed over", || trace::counted("lost-disk-redundant") > 0).await?;
        stage.probe().await;
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        accept(&stage).await?;
        until_served(&stage, KEPT, kept).await
    });
}

#[test]
fn a_dispute_ends_when_the_hand_over_sees_a_tombstone_below_the_horizon() {
    holds(async |stage| {
        prepare(&stage, 0).await?;
        let [lost, second, third] = lose_a_disk_with_a_deleted_value(&stage).await?;
        let unseen = stage.hold(lost, [second, third], "LookUp");
        stage.machine(lost).start();
        until("D is given the value", || trace::counted("disputed") > 0).await?;
        drop(unseen);
        until("it is handed over", || trace::counted("lost-disk-redundant") > 0).await?;
        accept(&stage).await?;
        stage.probe().await;
        stage.raise_the_floor().await?;
        assert_eq!(stage.client(READER).get(KEY).await, Ok(None));
        Ok(())
    });
}
