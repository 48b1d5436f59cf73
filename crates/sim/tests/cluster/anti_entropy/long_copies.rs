//! Copies that take long, or need more room than the headroom.

use cairn_cluster::{Operation, Upkeep};
use cairn_map::NodeId;
use cairn_sim::cluster::machinery::Message;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Layout, Value, ms, until};

use crate::disks::full_disks::{fill, unfill};
use crate::hand_over::handing_over::rot_byte;
use crate::protocol::answered_writes::expect_for_good;
use crate::stage::*;

/// About twice the headroom.
const LONG_BYTES: u64 = 40_000;

async fn put_long(stage: &Stage) -> Value {
    stage.client(WRITER).put(KEY, LONG_BYTES).await.expect("there is room")
}

fn used_bytes(stage: &Stage, node: NodeId) -> u64 {
    stage.machine(node).replicas().first().map_or(0, |it| it.store.stats().used_bytes)
}

/// Leaves a little less than the headroom, as puts do.
async fn fill_up(stage: &Stage, nodes: &[NodeId]) {
    for &node in nodes {
        let capacity_bytes = stage.machine(node).replicas()[0].store.capacity_bytes();
        fill(stage, node, capacity_bytes / 50).await;
    }
}

/// Changes the tags after every few windows that C reads, until the cluster is whole or C could have
/// made several copies. Gives the most that any disk has used.
async fn tag_while_c_copies(stage: &Stage) -> u64 {
    let mut most_bytes = 0;
    for turn in 0..100 {
        let reads = stage.hold(C, [A, B], "Read");
        sleep(ms(100)).await;
        stage.client(WRITER).set_tags(KEY).await.ok();
        sleep(ms(100)).await;
        most_bytes =
            [A, B, C].map(|it| used_bytes(stage, it)).into_iter().fold(most_bytes, u64::max);
        if turn > 10 && stage.trouble().is_none() {
            break;
        }
        reads.release();
    }
    most_bytes
}

#[test]
fn a_copy_ends_though_the_tags_keep_changing() {
    for is_wiped in [false, true] {
        holds(async move |stage| {
            stage.machine(C).stop().await;
            let value = put_long(&stage).await;
            if is_wiped {
                stage.wipe(C)
            } else {
                stage.machine(C).start()
            }
            tag_while_c_copies(&stage).await;
            assert_eq!(stage.trouble(), None, "the copy has not ended");
            stage.machine(A).crash(Crash::Power);
            assert_eq!(stage.client(READER).get_tags(KEY).await, Ok(()));
            stage.machine(A).start();
            expect_for_good(&stage, Some(value)).await
        });
    }
}

fn counts_while_it_is_copied(most_times: u64) {
    holds(async move |stage| {
        stage.machine(C).stop().await;
        put_long(&stage).await;
        stage.machine(C).start();
        let times = tag_while_c_copies(&stage).await / LONG_BYTES;
        assert!(times <= most_times, "the object has counted {times} times");
        Ok(())
    });
}

/// A disk may hold the object, its claim, and one version each for a round and for two commits.
#[test]
fn commits_that_wait_for_a_copy_hold_no_room_on_its_sources() {
    counts_while_it_is_copied(5);
}

#[test]
fn an_object_counts_at_most_three_times_if_its_tags_change_while_it_is_copied() {
    counts_while_it_is_copied(3);
}

/// C copies the object for the commit of a claim, while its round copies both the object and the claim.
#[test]
#[should_panic(expected = "all say: the object has counted N times")]
fn known_issue_an_object_counts_more_than_twice_if_its_tags_change_while_it_is_copied() {
    holds(async |stage| {
        stage.machine(C).stop().await;
        put_long(&stage).await;
        let (rounds, reads) = (stage.hold_rounds(C), stage.hold(C, [A, B], "Read"));
        let after_the_claim = stage.network.hold(|it: &Message| {
            let text = (it.text)();
            let head = text.split("version").next().unwrap_or_default();
            it.from == WRITER && head.starts_with("Commit") && !head.contains("\\x05key")
        });
        stage.machine(C).start();
        stage.until_caught(&rounds, 1).await?;
        let copy = async {
            stage.until_caught(&after_the_claim, 2).await?;
            rounds.release();
            sleep(ms(500)).await;
            let times = used_bytes(&stage, C) / LONG_BYTES;
            assert!(times <= 2, "the object has counted {times} times");
            [after_the_claim, reads].into_iter().for_each(|it| it.release());
            Played::Ok(())
        };
        futures::join!(stage.client(WRITER).set_tags(KEY), copy).1?;
        Ok(())
    });
}

/// C's commits to its own disk are dropped once A and B have answered, some while they open a source.
#[test]
fn commits_that_are_dropped_leave_no_version_open_on_their_sources() {
    holds(async |stage| {
        stage.machine(C).stop().await;
        put_long(&stage).await;
        let _held = (stage.hold_rounds(C), stage.hold(C, [A, B], "Read"));
        stage.machine(C).start();
        until("it serves", || !stage.machine(C).replicas().is_empty()).await?;
        sleep(ms(500)).await;
        let mut changes = 0;
        for _ in 0..20 {
            let change = stage.client(C).hanging_up_after(ms(200)).set_tags(KEY).await;
            changes += u32::from(change.is_ok());
        }
        sleep(ms(200)).await;
        let times = used_bytes(&stage, A).max(used_bytes(&stage, B)) / LONG_BYTES;
        assert!(times <= 2, "the object still counts {times} times");
        assert!(changes >= 10, "only {changes} changes went through");
        Ok(())
    });
}

#[test]
fn a_full_disk_catches_up_with_the_tags_of_a_long_object() {
    holds(async |stage| {
        let value = put_long(&stage).await;
        stage.until_whole().await?;
        fill_up(&stage, &[C]).await;
        stage.machine(C).stop().await;
        stage.client(WRITER).set_tags(KEY).await.expect("two are well");
        stage.machine(C).start();
        stage.until_whole().await?;
        stage.machine(A).crash(Crash::Power);
        assert_eq!(stage.client(READER).get_tags(KEY).await, Ok(()));
        stage.machine(A).start();
        expect_for_good(&stage, Some(value)).await
    });
}

fn listing_as_in_production(layout: &mut Layout) {
    layout.upkeep.first_listing_writes = Upkeep::default().first_listing_writes;
}

#[test]
fn a_full_disk_copies_a_long_overwrite_before_new_keys_take_the_room_for_it() {
    holds_with(listing_as_in_production, async |stage| {
        let client = stage.client(WRITER);
        put_long(&stage).await;
        for number in 0..100 {
            client.put(&format!("old-{number}"), 500).await.expect("there is room");
        }
        stage.until_whole().await?;
        fill_up(&stage, &[A, B, C]).await;
        stage.machine(C).stop().await;
        for number in 0..100 {
            client.delete(&format!("old-{number}")).await.expect("a delete needs no room");
        }
        let value = put_long(&stage).await;
        for number in 0..50 {
            client.put(&format!("new-{number}"), 500).await.expect("there is room");
        }
        stage.machine(C).start();
        stage.until_whole().await?;
        expect_for_good(&stage, Some(value)).await
    });
}

/// C has the objects `before` and `spare_bytes` of room, and misses the puts `after`.
async fn catch_up_in(
    stage: &Stage,
    spare_bytes: u64,
    before: &[(&str, u64)],
    after: &[(&str, u64)],
) -> Played {
    let put_all = async |objects: &[(&str, u64)]| {
        for &(name, size_bytes) in objects {
            stage.client(WRITER).put(name, size_bytes).await.expect("there is room");
        }
    };
    put_all(before).await;
    stage.until_whole().await?;
    fill(stage, C, spare_bytes).await;
    stage.machine(C).stop().await;
    put_all(after).await;
    stage.machine(C).start();
    assert!(stage.until_whole().await.is_ok(), "a catch-up that fits does not end");
    Ok(())
}

#[test]
fn a_full_disk_copies_an_overwrite_that_shrinks_before_one_that_needs_its_room() {
    holds_with(listing_as_in_production, async |stage| {
        let before = [("same", 80_000), ("shrinks", 200_000)];
        let after = [("shrinks", 10_000), ("same", 80_000), ("new", 180_000)];
        catch_up_in(&stage, 40_000, &before, &after).await
    });
}

#[test]
fn a_full_disk_copies_the_longest_of_the_overwrites_that_grow_first() {
    holds_with(listing_as_in_production, async |stage| {
        let before = [("film", 120_000), ("clip", 4_000)];
        let after = [("film", 180_000), ("clip", 54_000)];
        catch_up_in(&stage, 215_000, &before, &after).await
    });
}

#[test]
fn a_full_disk_copies_a_long_overwrite_that_it_has_missed() {
    holds(async |stage| {
        put_long(&stage).await;
        stage.until_whole().await?;
        let rounds = stage.hold_rounds(C);
        let cut = stage.cut(WRITER, [C]);
        put_long(&stage).await;
        fill_up(&stage, &[A, B, C]).await;
        drop((cut, rounds));
        let is_whole = stage.until_whole().await.is_ok();
        assert!(is_whole, "a disk that needs no more room than its peers stays behind");
        Ok(())
    });
}

#[test]
fn a_full_disk_keeps_the_value_before_while_it_cannot_see_two_copies_of_the_overwrite() {
    holds(async |stage| {
        put_long(&stage).await;
        stage.until_whole().await?;
        let on_c = || stage.machine(C).drives()[0].contents().autopsy().stat(&stage.store_key(KEY));
        let before = on_c().map(|it| it.version);
        let held = (stage.cut(WRITER, [C]), stage.hold_rounds(C));
        put_long(&stage).await;
        fill_up(&stage, &[A, B, C]).await;
        let unseen = stage.hold(C, [B], "Attest");
        drop(held);
        stage.until_caught(&unseen, 2).await?;
        assert_eq!(on_c().map(|it| it.version), before);
        unseen.release();
        stage.until_whole().await
    });
}

async fn rot_on_a_full_disk(stage: &Stage, has_headroom: bool) -> Played {
    put_long(stage).await;
    stage.until_whole().await?;
    fill_up(stage, &[A, B, C]).await;
    if !has_headroom {
        fill(stage, A, 0).await;
    }
    rot_byte(stage, &[A], 20_000).await;
    stage.order(Operation::Scrub).await?;
    until("the rot is found", || stage.trouble().is_some()).await
}

#[test]
fn a_repair_that_lacks_room_says_so_and_ends_once_there_is_some() {
    holds_uncached(async |stage| {
        rot_on_a_full_disk(&stage, false).await?;
        let host = stage.machine(A).host().expect("it runs");
        let repair = || host.node().jobs().into_iter().find(|it| it.name == "repair");
        until("it waits", || repair().is_some_and(|it| !it.waiting_for.is_empty())).await?;
        let repair = repair().expect("it waits");
        assert_eq!(repair.waiting_for, ["room on the disk"]);
        assert!(repair.last_error.is_some_and(|it| it.starts_with("no room")));
        unfill(&stage, A).await;
        stage.until_whole().await
    });
}

#[test]
fn a_full_disk_repairs_a_long_object() {
    holds_uncached(async |stage| {
        rot_on_a_full_disk(&stage, true).await?;
        let is_whole = stage.until_whole().await.is_ok();
        assert!(is_whole, "the damage stays, though both peers have intact copies");
        // Its copy outlasts a crash, and is good enough to be the only one.
        stage.restart(A);
        stage.until_whole().await?;
        rot_byte(&stage, &[B, C], 20_000).await;
        let get = stage.client(READER).get(KEY).await;
        assert_eq!(get.map(|it| it.map(|it| it.size_bytes)), Ok(Some(LONG_BYTES)));
        Ok(())
    });
}
