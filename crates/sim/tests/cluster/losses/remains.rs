//! When the members have lost a write, whatever any other disk still has of it must be left to accept.

use cairn_cluster::Operation;
use cairn_disk::{Faults, Image};
use cairn_map::NodeId;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Hold, trace};
use cairn_sim::cluster::{Crash, Layout, Value, ms, until};

use crate::protocol::answered_writes::{expect_for_good, fail_a_put};
use crate::regressions::rot_at;
use crate::stage::*;

/// Wipes the disks of `nodes`, and waits until that is on record.
pub async fn lose<const N: usize>(stage: &Stage, nodes: [NodeId; N]) -> Played {
    let disks = nodes.map(|node| stage.disk(node).id);
    nodes.into_iter().for_each(|node| stage.wipe(node));
    let is_lost = |disk| stage.map().disk(disk).is_none_or(|it| it.is_lost());
    until("they are lost", || disks.into_iter().all(is_lost)).await
}

/// Has an operator accept what is left, which must be `expected`.
async fn expect_to_be_left(stage: &Stage, expected: Option<Value>) -> Played {
    sleep(ms(3000)).await;
    until("it is in doubt", || stage.map().doubted().count() == 1).await?;
    stage.order(Operation::AcceptSurvivors).await?;
    match stage.client(READER).get(KEY).await {
        Ok(found) if found == expected => Ok(()),
        other => Err(Violation(format!("a get gave {other:?}, though a disk had {expected:?}"))),
    }
}

/// Gives A's seat to D. A keeps its keys until the result is dropped.
async fn move_off_a(stage: &Stage) -> Result<Hold, Violation> {
    stage.add_newcomer().await?;
    let (leaver, unasked) = (stage.disk(A).id, stage.hold(A, [B, C, D], ""));
    stage.order(Operation::Drain(vec![leaver])).await?;
    let has_ended = || !stage.holders(KEY).contains(&leaver) && !stage.map().awaits_ratification();
    until("the move has ended", has_ended).await?;
    Ok(unasked)
}

/// All members are lost. A gives its copy to one of the new ones, where it rots while A is cut off.
#[test]
fn a_rotten_copy_is_not_taken_for_a_failed_put_while_the_partition_is_in_doubt() {
    holds_uncached(async |stage| {
        let value = stage.client(WRITER).put(KEY, 200).await.expect("all are well");
        let unasked = move_off_a(&stage).await?;
        lose(&stage, [B, C, D]).await?;
        let is_ready = |node| {
            let disk = stage.map().disks_of(node).last().cloned();
            disk.is_some_and(|it| {
                !it.is_lost() && it.partitions.contains(PARTITION) && it.is_unmarked(PARTITION)
            })
        };
        until("new disks are seated", || [B, C, D].into_iter().all(is_ready)).await?;
        let only_b = stage.hold(A, [C, D], "HandOver");
        drop(unasked);
        let on_b = || stage.machine(B).drives()[0].contents().autopsy().read(&stage.store_key(KEY));
        until("B has it", || on_b().is_some()).await?;
        let away = stage.isolate(A);
        drop(only_b);
        stage.client(WRITER).put("another", 100).await.ok();
        rot_at(&stage, B).await;
        stage.operate(READER, Operation::Scrub).await.expect_err("A is away");
        sleep(ms(10_000)).await;
        drop(away);
        expect_to_be_left(&stage, Some(value)).await
    });
}

/// All three disks are restored, and only A's image has the delete. A is the first on record.
#[test]
fn a_restored_disk_keeps_its_tombstones_until_it_has_caught_up() {
    holds(async |stage| {
        let with_the_value = [B, C].map(|node| (node, stage.snapshot(node)));
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        let with_the_tombstone = stage.snapshot(A);
        stage.raise_the_floor().await?;
        stage.raise_the_floor().await?;
        let late = [B, C].map(|node| stage.hold_change(node, "RollBack"));
        stage.bring_back(A, with_the_tombstone);
        with_the_value.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
        sleep(ms(3000)).await;
        drop(late);
        expect_to_be_left(&stage, None).await
    });
}

/// The same, but A has left the partition, and comes back before the members' roll-backs are on record.
#[test]
fn a_former_member_keeps_its_tombstones_while_the_members_do_not_answer() {
    holds(async |stage| {
        let mut with_the_value = Vec::from([B, C].map(|node| (node, stage.snapshot(node))));
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        stage.add_newcomer().await?;
        with_the_value.push((D, stage.snapshot(D)));
        let (leaver, away) = (stage.disk(A).id, stage.isolate(A));
        stage.give_up(A).await?;
        until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
        stage.raise_the_floor().await?;
        stage.raise_the_floor().await?;
        let late = [B, C, D].map(|node| stage.hold_change(node, "RollBack"));
        with_the_value.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
        drop(away);
        sleep(ms(3000)).await;
        drop(late);
        expect_to_be_left(&stage, None).await
    });
}

/// The same, but two members are replaced by empty disks, which do answer.
#[test]
fn a_former_member_keeps_its_tombstones_while_only_new_members_answer() {
    holds(async |stage| {
        let with_the_value = stage.snapshot(B);
        stage.client(WRITER).delete(KEY).await.expect("all are well");
        stage.add_newcomer().await?;
        let (leaver, away) = (stage.disk(A).id, stage.isolate(A));
        stage.give_up(A).await?;
        until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
        stage.raise_the_floor().await?;
        let late = stage.hold_change(B, "RollBack");
        stage.bring_back(B, with_the_value);
        lose(&stage, [C, D]).await?;
        until("new disks have the seats", || stage.map().losses(PARTITION) == 0).await?;
        drop(away);
        sleep(ms(3000)).await;
        drop(late);
        expect_to_be_left(&stage, None).await
    });
}

/// Flips the same bit in both copies of a leaf of A's index that has names with `mark`, and not the key.
pub fn rot_a_leaf_at_a(stage: &Stage, mark: &str) {
    let (drive, geometry) = (stage.machine(A).drives()[0].clone(), stage.layout.geometry);
    let bytes = drive.disk().peek(0, geometry.disk_bytes as usize);
    let before = stage.snapshot(A);
    let half = geometry.extent_bytes as usize / 2;
    let is_at = |at: usize| bytes[at.min(bytes.len())..].starts_with(mark.as_bytes());
    // The names are in the directory too, and in runs that are no longer used.
    let spoils_a_leaf = |&at: &usize| {
        [at, at + half].into_iter().for_each(|it| drive.disk().flip_bit(it as u64));
        let autopsy = drive.contents().autopsy();
        let is_leaf = !autopsy.is_complete && autopsy.read(&stage.store_key(KEY)).is_some();
        if !is_leaf {
            drive.disk().roll_back(before.clone());
        }
        is_leaf
    };
    let mut mirrored = (0..bytes.len()).filter(|&at| is_at(at) && is_at(at + half));
    assert!(mirrored.find(spoils_a_leaf).is_some());
}

/// B and C are destroyed. The leaf that rots on A must cost only its own few keys.
#[test]
fn a_lost_disk_hands_over_the_keys_that_come_after_a_rotten_leaf() {
    const MARK: &str = "-occurs-in-names";
    let with_small_leaves = |layout: &mut Layout| {
        (layout.store.leaf_bytes, layout.store.memtable_bytes) = (256, 500);
    };
    holds_with(with_small_leaves, async |stage| {
        for nth in 0..40 {
            stage.client(WRITER).put(&format!("b{nth:02}{MARK}"), 10).await.expect("all are well");
        }
        let value = stage.client(READER).get(KEY).await.expect("all are well");
        stage.machine(A).stop().await;
        rot_a_leaf_at_a(&stage, MARK);
        lose(&stage, [B, C]).await?;
        stage.machine(A).start();
        stage.add_newcomer().await?;
        expect_to_be_left(&stage, value).await
    });
}

/// A reads its dates of deleted objects at the first delete after it has started.
#[test]
fn a_disk_that_has_lost_a_leaf_with_dates_of_deleted_objects_is_replaced() {
    let with_small_leaves = |layout: &mut Layout| {
        (layout.store.leaf_bytes, layout.store.memtable_bytes) = (256, 500);
    };
    holds_with(with_small_leaves, async |stage| {
        stage.add_newcomer().await?;
        stage.client(WRITER).put("spare", 10).await.expect("all are well");
        for name in (0..60).map(|nth| format!("b{nth:02}")) {
            stage.client(WRITER).put(&name, 10).await.expect("all are well");
            stage.client(WRITER).delete(&name).await.expect("all are well");
        }
        let damaged = stage.disk(A).id;
        stage.machine(A).stop().await;
        rot_a_leaf_at_a(&stage, "deleted/");
        stage.machine(A).start();
        sleep(ms(2000)).await;
        stage.client(WRITER).delete("spare").await.expect("two members are well");
        until("A's disk is replaced", || !stage.holders(KEY).contains(&damaged)).await?;
        stage.until_whole().await?;
        let _away = stage.isolate(B);
        stage.client(WRITER).delete(KEY).await.expect("two members are well");
        Ok(())
    });
}

/// A has left, and two members are dead. The third dies once A has had time to act on its word.
#[test]
fn a_former_member_does_not_erase_its_copy_on_the_word_of_a_single_member() {
    holds(async |stage| {
        let value = stage.client(READER).get(KEY).await.expect("all are well");
        let unasked = move_off_a(&stage).await?;
        for node in [B, C] {
            stage.machine(node).crash(Crash::Power);
            stage.order(Operation::DeclareLost(vec![stage.disk(node).id])).await?;
        }
        drop(unasked);
        sleep(ms(10_000)).await;
        assert_eq!(trace::counted("entry-forgotten"), 0);
        lose(&stage, [D, B, C]).await?;
        expect_to_be_left(&stage, value).await
    });
}

/// A has a value from below the floor. A put that failed has replaced it on B, and the only other
/// member is new, and copies nothing.
#[test]
fn a_former_member_does_not_erase_an_old_value_for_a_newer_one_that_a_single_member_has() {
    holds(async |stage| {
        stage.raise_the_floor().await?;
        let unasked = move_off_a(&stage).await?;
        let _lost = stage.hold(WRITER, [C, D], "Commit");
        assert!(stage.client(WRITER).put(KEY, 200).await.is_err());
        let rounds = stage.hold(C, [B], "Probe");
        stage.machine(D).crash(Crash::Power);
        stage.order(Operation::DeclareLost(vec![stage.disk(D).id])).await?;
        lose(&stage, [C]).await?;
        drop(unasked);
        until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
        let key = stage.store_key(KEY);
        assert!(stage.machine(C).drives()[0].contents().autopsy().read(&key).is_some());
        drop(rounds);
        Ok(())
    });
}

#[test]
fn two_disks_that_are_declared_lost_are_kept_until_a_disk_is_added() {
    holds_uncached(async |stage| {
        let value = stage.client(WRITER).put(KEY, 200).await.expect("all are well");
        stage.order(Operation::DeclareLost(vec![stage.disk(B).id, stage.disk(C).id])).await?;
        for _ in 0..5 {
            sleep(ms(1000)).await;
            [B, C].into_iter().for_each(|node| stage.machine(node).offer_drives());
        }
        sleep(ms(1000)).await;
        let (_, state) = stage.machine(B).host().expect("it runs").disks().remove(0);
        assert!(state.to_string().ends_with("add a disk"), "{state}");
        rot_at(&stage, A).await;
        stage.add_newcomer().await?;
        sleep(ms(3000)).await;
        [B, C].into_iter().for_each(|node| stage.machine(node).offer_drives());
        expect_for_good(&stage, Some(value)).await
    });
}

/// C's disk waits for a second member, so B's new one must be seated without it.
#[test]
fn three_nodes_heal_when_one_disk_is_wiped_and_another_is_lost_but_can_be_read() {
    holds(async |stage| {
        let value = stage.client(READER).get(KEY).await.expect("all are well");
        stage.order(Operation::DeclareLost(vec![stage.disk(B).id, stage.disk(C).id])).await?;
        stage.wipe(B);
        sleep(ms(2000)).await;
        stage.machine(C).offer_drives();
        stage.until_whole().await?;
        expect_for_good(&stage, value).await
    });
}

/// A failed put reaches A, and from there B, where it rots. A is declared lost. B cannot make the put
/// void, as every quorum has B in it, and A's seat is not filled before A has handed it over.
#[test]
fn a_lost_disk_hands_over_a_failed_put_that_has_rotted_on_one_of_the_other_two() {
    holds_uncached(async |stage| {
        let unread = stage.hold(C, [A, B], "Open");
        let commits = fail_a_put(&stage, [B, C]).await;
        let on_b = || {
            let found = stage.machine(B).drives()[0].contents().autopsy();
            found.read(&stage.store_key(KEY))
        };
        let before = on_b();
        stage.order(Operation::Scrub).await?;
        until("B has it", || on_b() != before).await?;
        sleep(ms(200)).await;
        let ungiven = stage.hold(A, [B, C], "LookUp");
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
        rot_at(&stage, B).await;
        stage.operate(READER, Operation::Scrub).await.ok();
        sleep(ms(2000)).await;
        drop((commits, unread));
        sleep(ms(2000)).await;
        drop(ungiven);
        let state = || stage.machine(A).host().expect("it runs").disks().remove(0).1.to_string();
        until("A has handed over", || state().contains("has handed over")).await?;
        stage.machine(A).offer_drives();
        stage.until_whole().await
    });
}

/// B is wiped and C is declared lost. C's drive dies before it has handed over, and A crashes.
#[test]
fn a_lost_disk_whose_reads_all_fail_is_not_waited_for_without_end() {
    holds_with(
        |layout| layout.upkeep.rebuild_after = ms(10_000),
        async |stage| {
            let value = stage.client(READER).get(KEY).await.expect("all are well");
            stage.add_newcomer().await?;
            stage.machine(A).crash(Crash::Power);
            stage.order(Operation::DeclareLost(vec![stage.disk(C).id])).await?;
            until("C is kept", || trace::counted("lost-disk-kept") > 0).await?;
            let drive = stage.machine(C).drives().remove(0);
            drive.disk().set_faults(Faults { failed: true, ..Faults::default() });
            lose(&stage, [B]).await?;
            stage.machine(A).start();
            until("the members have caught up", || stage.map().troubles().is_empty()).await?;
            assert_eq!(stage.client(READER).get(KEY).await, Ok(value));
            drive.disk().set_faults(Faults::default());
            Ok(())
        },
    );
}

/// A goes back past the floor. C is lost, and a put that failed has replaced the value on B, which
/// dies before A has copied that.
#[test]
fn a_restored_member_does_not_erase_an_old_value_for_a_newer_one_that_a_single_member_has() {
    holds(async |stage| {
        let value = stage.client(READER).get(KEY).await.expect("all are well");
        let old = stage.snapshot(A);
        stage.raise_the_floor().await?;
        let lost = stage.hold(WRITER, [A, C], "Commit");
        assert!(stage.client(WRITER).put(KEY, 200).await.is_err());
        stage.machine(WRITER).crash(Crash::Power);
        drop(lost);
        stage.machine(C).crash(Crash::Power);
        let rounds = stage.hold_rounds(A);
        stage.bring_back(A, old);
        let is_vetted = |it: cairn_map::Disk| !it.rolled_back.is_empty() && it.leftover.is_empty();
        until("A has gone through its keys", || is_vetted(stage.disk(A))).await?;
        lose(&stage, [B, C]).await?;
        drop(rounds);
        stage.machine(WRITER).start();
        until("it is in doubt", || stage.map().doubted().count() == 1).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        let left = stage.client(READER).get(KEY).await;
        assert!(matches!(left, Ok(Some(_))), "{left:?} is left, though A had {value:?}");
        Ok(())
    });
}

/// A's drive becomes blank or foreign while it serves. Or it keeps only a superblock, which first looks
/// like a lost leaf.
#[test]
fn members_that_have_crashed_do_not_wait_for_a_failed_drive_that_holds_no_disk_any_more() {
    for first_byte in [Some(0), Some(1), None] {
        let uncached = |layout: &mut Layout| {
            (layout.store.index_cache_bytes, layout.store.memtable_bytes) = (0, 500);
            layout.formats_unasked = false;
        };
        holds_with(uncached, async move |stage| {
            for nth in 0..40 {
                stage.client(WRITER).put(&format!("b{nth}"), 10).await.expect("all are well");
            }
            sleep(ms(2000)).await;
            let (failing, mut image) = (stage.disk(A).id, Image::default());
            let superblock = stage.machine(A).drives()[0].disk().peek(0, 4096);
            image.write(0, first_byte.map_or(superblock, |it| vec![it; 512]).into());
            stage.machine(A).drives()[0].disk().swap_medium(image);
            let value = stage.client(READER).get(KEY).await.expect("two members are well");
            // No loss is ever recorded for a foreign drive.
            let is_foreign = first_byte == Some(1);
            until("A is gone", || stage.map().seated(failing).is_gone()).await?;
            until("A is lost", || is_foreign || stage.map().seated(failing).is_lost()).await?;
            [B, C].into_iter().for_each(|node| stage.restart(node));
            sleep(ms(5000)).await;
            assert_eq!(stage.client(READER).get(KEY).await, Ok(value));
            stage.add_newcomer().await?;
            until("D has the seat", || !stage.holders(KEY).contains(&failing)).await
        });
    }
}
