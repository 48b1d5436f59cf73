//! Gets and deletes go on when disks are full, and unequally so.

use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use cairn_cluster::{Error, Operation, key};
use cairn_map::{NodeId, PartitionId};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::Message;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Layout, World, ms, script, until, until_nothing};
use cairn_store::{Attributes, Block, Geometry, Header, Version};

use crate::stage::*;

/// Fills the disk of `node` as other partitions would, until about `spare_bytes` are left.
pub async fn fill(world: &World, node: NodeId, spare_bytes: u64) {
    let replica = world.machine(node).replicas().remove(0);
    let filling = async move {
        for number in 0_u32.. {
            let (store, stats) = (&replica.store, replica.stats());
            let left_bytes = (stats.capacity_bytes - stats.used_bytes).saturating_sub(spare_bytes);
            let header = Header {
                key: key::local(&number.to_be_bytes()),
                version: Version::default(),
                attributes: Attributes::default(),
                metadata: Bytes::new(),
            };
            let body = vec![Block::new(vec![0; (left_bytes / 2).min(20_000) as usize].into())];
            if left_bytes == 0 || store.put(header, body).await.is_err() {
                break;
            }
        }
    };
    world.machine(node).perform(|_| filling).await;
}

/// Undoes [`fill`].
pub async fn unfill(world: &World, node: NodeId) {
    let machine = world.machine(node);
    let store = machine.replicas().remove(0).store.clone();
    let emptying = async move {
        for number in 0..1000_u32 {
            store.forget(key::local(&number.to_be_bytes()), Version::default()).await.ok();
        }
    };
    machine.perform(|_| emptying).await;
}

/// Puts new objects until twenty in a row are refused, and gives the names of the rest.
async fn put_until_full(stage: &Stage, size_bytes: u64) -> Vec<String> {
    let (mut stored, mut refusals) = (Vec::new(), 0);
    for name in (0..).map(|number| format!("filler-{number}")) {
        match stage.client(WRITER).put(&name, size_bytes).await {
            Ok(_) => (stored.push(name), refusals = 0).0,
            Err(Error::Full) if refusals < 20 => refusals += 1,
            Err(Error::Full) => break,
            Err(error) => panic!("{name} got {error:?}"),
        }
    }
    assert!(stored.len() > 3, "only {} fitted", stored.len());
    stored
}

async fn get_and_delete(stage: &Stage, names: &[String]) {
    for name in names {
        let get = stage.client(READER).get(name).await;
        assert!(matches!(get, Ok(Some(_))), "{name} got {get:?}");
    }
    for name in names {
        assert!(stage.client(READER).delete(name).await.is_ok(), "{name} was not deleted");
    }
}

/// One size that travels with its commit, and one that is streamed.
const SIZES: [u64; 2] = [1000, 6000];

async fn fill_unequally(stage: &Stage) {
    for (node, spare_bytes) in [(A, 300_000), (B, 150_000), (C, 70_000)] {
        fill(stage, node, spare_bytes).await;
    }
}

#[test]
fn a_get_that_finds_no_room_to_write_back_a_failed_put_gives_the_value_before() {
    holds(async |stage| {
        fill(&stage, B, 0).await;
        fill(&stage, C, 0).await;
        assert_eq!(stage.client(WRITER).put(KEY, 1000).await, Err(Error::Full));
        sleep(ms(100)).await;
        // Whichever member gets are sent to first, at times it is not to be had.
        for slow in [None, Some(B), Some(C)] {
            let slow = slow.map(|node| stage.hold(READER, [node], ""));
            let mend = async {
                sleep(ms(200)).await;
                slow.into_iter().for_each(|it| it.release());
            };
            let (get, ()) = futures::join!(stage.client(READER).get(KEY), mend);
            assert_eq!(get.map(|it| it.map(|it| it.size_bytes)), Ok(Some(100)));
        }
        assert!(stage.client(READER).delete(KEY).await.is_ok());
        Ok(())
    });
}

#[test]
fn gets_and_deletes_go_on_when_the_disks_are_full_and_the_emptiest_is_away() {
    for size_bytes in SIZES {
        holds(async move |stage| {
            fill_unequally(&stage).await;
            let stored = put_until_full(&stage, size_bytes).await;
            stage.machine(A).crash(Crash::Power);
            get_and_delete(&stage, &stored).await;
            Ok(())
        });
    }
}

#[test]
fn full_disks_get_their_votes_back_after_a_power_cut() {
    for size_bytes in SIZES {
        holds(async move |stage| {
            fill_unequally(&stage).await;
            let stored = put_until_full(&stage, size_bytes).await;
            [A, B, C].into_iter().for_each(|node| stage.restart(node));
            let unread = async || Some(stage.client(READER).get(KEY).await.err()?.to_string());
            until_nothing(unread).await?;
            get_and_delete(&stage, &stored).await;
            Ok(())
        });
    }
}

#[test]
fn five_disks_that_puts_have_filled_become_whole_after_a_power_cut() {
    let scene = async |world: Rc<World>| {
        let (machines, mut refusals) = (world.machines(), 0);
        for number in 0.. {
            let client = world.client(machines[number % machines.len()].id);
            match client.put(&format!("filler-{number}"), SIZES[number % 2]).await {
                Ok(_) => refusals = 0,
                Err(Error::Full) if refusals < 20 => refusals += 1,
                Err(Error::Full) => break,
                Err(error) => panic!("put {number} got {error:?}"),
            }
        }
        machines.iter().for_each(|it| it.crash(Crash::Power));
        machines.iter().for_each(|it| it.start());
        world.until_whole().await
    };
    let play = |run| script(run, || Layout::plain(5), scene).map(|it| it.counters);
    campaign(8).run(play).expect_no_violation();
}

#[test]
fn the_others_do_not_take_what_a_full_disk_that_is_away_could_never_copy() {
    holds(async |stage| {
        fill_unequally(&stage).await;
        let stored = put_until_full(&stage, 1000).await;
        stage.machine(C).crash(Crash::Power);
        for number in 0..100 {
            stage.client(WRITER).put(&format!("more-{number}"), 1000).await.ok();
        }
        stage.machine(C).start();
        stage.until_whole().await?;
        get_and_delete(&stage, &stored).await;
        Ok(())
    });
}

#[test]
#[should_panic(expected = "all say: only one node is away, and a get gives Err(Unavailable)")]
fn known_issue_a_disk_that_is_too_full_to_catch_up_gives_errors_with_one_node_away() {
    holds(async |stage| {
        fill(&stage, C, 0).await;
        stage.client(WRITER).put("missed", 6000).await.expect("A and B have ample room");
        stage.machine(A).crash(Crash::Power);
        let get = stage.client(READER).get("missed").await;
        assert!(get.is_ok(), "only one node is away, and a get gives {get:?}");
        // C could never catch up with that value.
        stage.machine(A).start();
        until_nothing(async || Some(stage.client(READER).delete("missed").await.err()?.to_string()))
            .await
    });
}

/// The first get hears from B and C just what it does in the scene before.
#[test]
fn a_get_does_not_show_a_failed_put_that_one_member_has_and_a_full_one_cannot_copy() {
    holds(async |stage| {
        fill(&stage, C, 0).await;
        let commits = stage.hold(WRITER, [A], "Commit");
        stage.client(WRITER).hanging_up_after(ms(100)).put(KEY, 1000).await.ok();
        let away = stage.isolate(A);
        stage.client(READER).get(KEY).await.ok();
        let b_is_away = stage.isolate(B);
        drop(away);
        stage.client(A).get(KEY).await.ok();
        drop(b_is_away);
        commits.release();
        // C could never catch up with that value.
        until_nothing(async || Some(stage.client(READER).delete(KEY).await.err()?.to_string()))
            .await
    });
}

#[test]
fn one_full_disk_refuses_no_put_and_keeps_room_for_the_read_repairs_of_gets() {
    holds(async |stage| {
        fill(&stage, C, 70_000).await;
        let names: Vec<_> = (0..100).map(|number| format!("filler-{number}")).collect();
        for name in &names {
            stage.client(WRITER).put(name, 1000).await.expect("A and B have ample room");
        }
        sleep(ms(3000)).await;
        stage.machine(A).crash(Crash::Power);
        let (replica, mut missed) = (stage.machine(C).replicas().remove(0), Vec::new());
        for name in &names {
            let (store, key) = (replica.store.clone(), stage.store_key(name));
            if stage.machine(C).perform(move |_| store.stat(key)).await == Some(Ok(None)) {
                missed.push(name.clone());
            }
        }
        get_and_delete(&stage, &missed[..4]).await;
        for name in &names {
            stage.client(READER).delete(name).await.expect("B and C are there");
        }
        Ok(())
    });
}

/// Until its parts are deleted, the chunks of a completed upload count more than once.
#[test]
fn a_completion_that_takes_the_disks_beyond_their_capacity_while_a_member_is_away_ends() {
    holds(async |stage| {
        for node in [A, B, C] {
            fill(&stage, node, 200_000).await;
        }
        let client = stage.client(WRITER);
        let mut upload = client.create_upload("large", 140_000).await.expect("there is room");
        for _ in 0..7 {
            client.put_part(&mut upload, 20_000).await.expect("there is room");
        }
        stage.machine(C).crash(Crash::Power);
        assert_eq!(client.complete(upload).await.map(drop), Ok(()));
        until_nothing(async || Some(client.put(KEY, 1000).await.err()?.to_string())).await?;
        get_and_delete(&stage, &["large".into()]).await;
        Ok(())
    });
}

const FULL: NodeId = NodeId(5);
const LEAVING: NodeId = NodeId(6);

/// By the number of its seats, `FULL` seems to have as much room as the others.
fn among_six_that_have_room(scene: impl AsyncFn(&Rc<World>) -> Played + Copy + Sync + 'static) {
    let layout = || {
        let mut layout = Layout::plain(6);
        layout.geometry = Geometry::tiny(96);
        (layout.upkeep.partitions_per_disk, layout.upkeep.rebuild_after) = (25, ms(4000));
        layout
    };
    let scene = async move |world: Rc<World>| {
        world.fill(15).await?;
        scene(&world).await?;
        let is_empty = || world.map().disks_of(LEAVING).all(|it| it.partitions.is_empty());
        until("all its seats have moved", is_empty).await
    };
    campaign(4).run(|run| script(run, layout, scene).map(|it| it.counters)).expect_no_violation();
}

#[test]
fn a_rebuild_passes_over_a_disk_that_is_full() {
    among_six_that_have_room(async |world| {
        fill(world, FULL, 0).await;
        world.machine(LEAVING).crash(Crash::Power);
        Ok(())
    });
}

#[test]
fn a_rebuild_leaves_a_disk_that_fills_up_meanwhile() {
    among_six_that_have_room(async |world| {
        let is_copy = |it: &Message| it.from == FULL && (it.text)().starts_with("Open");
        let copies = world.network.hold(is_copy);
        world.machine(LEAVING).crash(Crash::Power);
        until("the rebuild has begun", || world.map().moving().next().is_some()).await?;
        fill(world, FULL, 0).await;
        copies.release();
        Ok(())
    });
}

#[test]
fn a_disk_that_is_too_full_to_catch_up_gives_its_seat_to_one_that_has_room() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        fill(&stage, C, 0).await;
        stage.client(WRITER).put("missed", 6000).await.expect("A and B have ample room");
        let full = stage.disk(C).id;
        until("C has left", || !stage.holders("missed").contains(&full)).await?;
        stage.until_whole().await?;
        stage.machine(A).crash(Crash::Power);
        get_and_delete(&stage, &["missed".into()]).await;
        Ok(())
    });
}

#[test]
fn a_drain_passes_over_a_disk_that_is_full() {
    among_six_that_have_room(async |world| {
        fill(world, FULL, 0).await;
        sleep(ms(2000)).await;
        let drain = Operation::Drain(world.map().disks_of(LEAVING).map(|it| it.id).collect());
        until_nothing(async || world.operate(A, drain.clone()).await.err()).await
    });
}

/// The moves that start in `span`. Each that gives `FULL` a partition after it has caught up has that.
async fn moves_within(world: &World, span: std::time::Duration) -> Vec<Option<PartitionId>> {
    let (mut moves, mut before) = (Vec::new(), Vec::new());
    for _ in 0..span.as_millis() / 10 {
        let map = world.map();
        let moving = Vec::from_iter(map.moving());
        let new = moving.iter().filter(|&it| !before.contains(it));
        let goes_to = |id| Some(map.seated(map.partition(id)?.moving?.to).node);
        moves.extend(new.map(|&id| (goes_to(id) == Some(FULL) && !is_behind(world)).then_some(id)));
        before = moving;
        sleep(ms(10)).await;
    }
    moves
}

fn six_small_disks() -> Layout {
    let mut layout = Layout::plain(6);
    layout.geometry = Geometry::tiny(96);
    layout.upkeep.partitions_per_disk = 25;
    layout
}

#[test]
fn a_disk_that_is_nearly_full_gives_up_seats_before_it_misses_a_write_and_gets_none_back() {
    let scene = async |world: Rc<World>| {
        world.fill(15).await?;
        let stats = || world.machine(FULL).replicas().remove(0).store.stats();
        fill(&world, FULL, stats().capacity_bytes / 20).await;
        let has_room = || stats().used_bytes * 100 <= stats().capacity_bytes * 93;
        assert!(!has_room());
        until("it has room again", has_room).await?;
        sleep(ms(10_000)).await;
        assert_eq!(moves_within(&world, ms(20_000)).await, []);
        assert!(has_room() && world.map().disks_of(FULL).all(|it| it.partitions.len() > 10));
        Ok(())
    };
    let runs = campaign(4).run(|run| script(run, six_small_disks, scene).map(|it| it.counters));
    runs.expect_no_violation();
}

/// `FULL` misses so many large objects of one partition, and the disks outside that are as full.
async fn miss_what_fits_nowhere(
    world: &Rc<World>,
    spare_bytes: u64,
    count: usize,
) -> Result<Vec<String>, Violation> {
    world.fill(15).await?;
    let full = world.map().disks_of(FULL).next().expect("it has one").id;
    let mut names = (0..).map(|number| format!("large-{number}"));
    let first = names.find(|it| world.holders(it).contains(&full)).expect("it has seats");
    let partition = |name: &str| key::partition(&world.map(), &world.store_key(name));
    let names = Vec::from_iter(names.filter(|it| partition(it) == partition(&first)).take(count));
    let seats = world.holders(&first);
    for disk in world.map().disks().filter(|it| it.id == full || !seats.contains(&it.id)) {
        fill(world, disk.node, spare_bytes).await;
    }
    for name in &names {
        world.client(A).put(name, 100_000).await.ok();
    }
    Ok(names)
}

/// Where the others lack room too, a seat that is handed on could go round for ever.
#[test]
fn seats_seldom_move_when_no_disk_has_room_for_what_a_full_one_has_missed() {
    for (spare_bytes, count) in [(50_000, 1), (300_000, 5), (600_000, 8)] {
        let scene = async move |world: Rc<World>| {
            let names = miss_what_fits_nowhere(&world, spare_bytes, count).await?;
            sleep(ms(40_000)).await;
            let moves = moves_within(&world, ms(40_000)).await.len();
            assert!(moves <= count, "{moves} moves began, for {count} objects");
            for name in &names {
                world.client(A).get(name).await.expect("two members have it");
                world.client(A).delete(name).await.expect("a delete needs no room");
            }
            Ok(())
        };
        campaign(4)
            .run(|run| script(run, six_small_disks, scene).map(|it| it.counters))
            .expect_no_violation();
    }
}

/// `act` begins early in a pause of minutes, which is longer than a scene waits.
fn after_many_tries(act: impl AsyncFn(&Rc<World>) -> Played + Copy + Sync + 'static) {
    let scene = async move |world: Rc<World>| {
        miss_what_fits_nowhere(&world, 300_000, 5).await?;
        sleep(ms(100_000)).await;
        let tried = world.map().epoch();
        until("it is tried again", || world.map().epoch() > tried).await?;
        sleep(ms(10_000)).await;
        assert!(is_behind(&world));
        act(&world).await
    };
    campaign(2)
        .run(|run| script(run, six_small_disks, scene).map(|it| it.counters))
        .expect_no_violation();
}

fn is_behind(world: &World) -> bool {
    world.map().disks_of(FULL).any(|it| !it.behind.is_empty())
}

fn a_seat_that_fitted_nowhere_moves(make_room: impl AsyncFn(&World) + Copy + Sync + 'static) {
    after_many_tries(async move |world| {
        make_room(world).await;
        until("all have three copies", || !is_behind(world)).await
    });
}

/// Undoes [`fill`] on all but `FULL`.
async fn empty_the_others(world: &World) {
    for machine in world.machines().into_iter().filter(|it| it.id != FULL) {
        unfill(world, machine.id).await;
    }
}

/// Deletes so many small objects, one each half second, and counts the tries that start in 20 s.
/// Once `FULL` is rid of its large partitions it is due small ones, and the first move of each is no try.
async fn moves_beside_deletes(world: &Rc<World>, count: usize) -> usize {
    let deletes = async {
        for name in world.names().iter().filter(|it| !it.starts_with("large")).take(count) {
            world.client(A).delete(name).await.expect("a delete needs no room");
            sleep(ms(500)).await;
        }
    };
    let ((), moves) = futures::join!(deletes, moves_within(world, ms(20_000)));
    empty_the_others(world).await;
    moves.len() - BTreeSet::from_iter(moves.iter().flatten()).len()
}

#[test]
fn a_seat_that_fitted_nowhere_for_long_is_tried_again_soon_after_a_little_is_deleted() {
    after_many_tries(async |world| {
        assert!(moves_beside_deletes(world, 1).await > 0, "the pause goes on");
        Ok(())
    });
}

#[test]
fn steady_deletes_leave_a_pause_between_the_tries() {
    after_many_tries(async |world| {
        let moves = moves_beside_deletes(world, 40).await;
        assert!(moves <= 4, "{moves} moves began in four of the shortest pauses");
        Ok(())
    });
}

#[test]
fn a_seat_that_fitted_nowhere_for_long_moves_soon_after_a_disk_is_added() {
    a_seat_that_fitted_nowhere_moves(async |world| world.add_machine(1).start());
}

#[test]
fn a_seat_that_fitted_nowhere_for_long_moves_soon_after_other_disks_are_emptied() {
    a_seat_that_fitted_nowhere_moves(empty_the_others);
}

#[test]
fn what_a_full_disk_missed_outlives_a_disk_that_is_destroyed_while_its_seat_moves() {
    for destroyed in [A, C, D] {
        holds(async move |stage| {
            stage.add_newcomer().await?;
            let rounds = stage.hold_rounds(D);
            fill(&stage, C, 0).await;
            let value = stage.client(WRITER).put("missed", 6000).await.expect("A and B have room");
            stage.until_caught(&rounds, 1).await?;
            stage.wipe(destroyed);
            rounds.release();
            let get = async || stage.client(READER).get("missed").await;
            until_nothing(async || Some(get().await.err()?.to_string())).await?;
            assert_eq!(get().await.map(|it| it.map(|it| it.id)), Ok(Some(value.id)));
            stage.until_whole().await
        });
    }
}

/// Its room, which is negative beyond its capacity.
fn free_bytes(stage: &Stage, node: NodeId) -> i64 {
    let stats = stage.machine(node).replicas()[0].store.stats();
    stats.capacity_bytes as i64 - stats.used_bytes as i64
}

/// Gives each of `names` long tags, and says how many were refused.
async fn give_long_tags(stage: &Stage, names: &[String]) -> usize {
    let mut refused = 0;
    for name in names {
        match stage.client(WRITER).set_long_tags(name, 400).await {
            Err(Error::Full) => refused += 1,
            other => assert_eq!(other, Ok(())),
        }
    }
    refused
}

#[test]
fn tags_leave_full_disks_the_room_to_get_their_votes_back() {
    holds(async |stage| {
        for node in [A, B, C] {
            fill(&stage, node, 120_000).await;
        }
        let stored = put_until_full(&stage, 100).await;
        let before = free_bytes(&stage, A);
        let refused = give_long_tags(&stage, &stored).await;
        assert!(free_bytes(&stage, A) > before / 2, "tags have used the headroom");
        assert!(refused > 0);
        [A, B, C].into_iter().for_each(|node| stage.restart(node));
        stage.until_whole().await?;
        get_and_delete(&stage, &stored[1..]).await;
        assert_eq!(give_long_tags(&stage, &stored[..1]).await, 0, "there is room again");
        Ok(())
    });
}

#[test]
fn tags_go_on_without_one_full_disk_and_leave_it_room_for_read_repairs() {
    holds(async |stage| {
        let names = Vec::from_iter((0..100).map(|number| format!("tagged-{number}")));
        for name in &names {
            stage.client(WRITER).put(name, 100).await.expect("there is room");
        }
        let headroom_bytes = 4 * stage.layout.config.window_bytes;
        fill(&stage, C, headroom_bytes).await;
        let rounds = stage.hold_rounds(C);
        assert_eq!(give_long_tags(&stage, &names).await, 0, "A and B have ample room");
        let on_c = stage.machine(C).drives()[0].contents().autopsy();
        let step = |name: &String| on_c.stat(&stage.store_key(name)).map(|it| it.version.step);
        // A claim that a change of epoch interrupts is finished on every member.
        let tagged = names.iter().filter(|it| step(it) != Some(0)).count();
        assert!(tagged < 5, "the tags of {tagged} objects have used the headroom");
        unfill(&stage, C).await;
        drop(rounds);
        Ok(())
    });
}

#[test]
fn deletes_of_absent_keys_leave_full_disks_the_room_to_get_their_votes_back() {
    holds(async |stage| {
        fill_unequally(&stage).await;
        let stored = put_until_full(&stage, 1000).await;
        for name in (0..150).map(|number| format!("{number:k<200}")) {
            let delete = stage.client(WRITER).delete(&name).await;
            assert!(matches!(delete, Ok(()) | Err(Error::Full)), "{delete:?}");
        }
        [A, B, C].into_iter().for_each(|node| stage.restart(node));
        stage.until_whole().await?;
        get_and_delete(&stage, &stored).await;
        Ok(())
    });
}

/// The flood must fill the headroom between two seals.
fn a_full_disk_gets_its_vote_back_after_deletes_of_absent_keys(
    count: usize,
    is_never_restored: bool,
    is_freed: bool,
) {
    let seldom_sealed = move |layout: &mut Layout| {
        (layout.upkeep.seal_every, layout.is_never_restored) = (ms(20_000), is_never_restored);
    };
    holds_with(seldom_sealed, async move |stage| {
        fill(&stage, C, 4 * stage.layout.config.window_bytes).await;
        for name in (0..count).map(|number| format!("{number:k<200}")) {
            stage.client(WRITER).delete(&name).await.expect("A and B have ample room");
        }
        stage.restart(C);
        sleep(ms(10_000)).await;
        stage.machine(A).crash(Crash::Power);
        let get = stage.client(READER).get(KEY).await;
        assert!(get.is_ok(), "only one node is away, and a get gives {get:?}");
        let delete = stage.client(WRITER).delete(KEY).await;
        assert!(delete.is_ok(), "only one node is away, and a delete gives {delete:?}");
        // It has its vote without having caught up.
        if is_freed {
            unfill(&stage, C).await;
        }
        Ok(())
    });
}

#[test]
fn a_full_disk_gets_its_vote_back_after_a_few_deletes_of_absent_keys() {
    a_full_disk_gets_its_vote_back_after_deletes_of_absent_keys(3, false, false);
}

#[test]
fn a_full_disk_gets_its_vote_back_after_many_deletes_of_absent_keys() {
    a_full_disk_gets_its_vote_back_after_deletes_of_absent_keys(150, true, true);
}

#[test]
fn a_full_disk_that_may_have_been_restored_gets_it_back_too_as_it_lacks_only_such_tombstones() {
    a_full_disk_gets_its_vote_back_after_deletes_of_absent_keys(150, false, true);
}

/// It cannot copy the last of them, so no seal ends, and none of them is ever dropped.
#[test]
#[should_panic(
    expected = "all say: stuck since N.Ns: disk N may have missed writes in N partitions"
)]
fn known_issue_a_full_disk_stays_behind_after_many_deletes_of_absent_keys() {
    a_full_disk_gets_its_vote_back_after_deletes_of_absent_keys(150, false, false);
}

async fn leave_percent_free(stage: &Stage, percents: impl IntoIterator<Item = u64>) {
    let capacity_bytes = stage.machine(A).replicas()[0].store.stats().capacity_bytes;
    for (node, free_percent) in [A, B, C].into_iter().zip(percents) {
        fill(stage, node, capacity_bytes * free_percent / 100).await;
    }
}

#[test]
fn puts_go_on_while_a_nearly_full_disk_is_away_and_the_others_are_well_filled() {
    holds(async |stage| {
        leave_percent_free(&stage, [10, 10, 3]).await;
        stage.client(WRITER).put("before", 100).await.expect("all have room");
        stage.machine(C).crash(Crash::Power);
        let error = stage.client(WRITER).put("after", 100).await.err();
        assert!(error.is_none(), "only one node is away, and a put gives {error:?}");
        Ok(())
    });
}

#[test]
fn with_a_fourth_node_puts_go_on_while_a_full_disk_is_away_until_another_is_full() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let rounds = stage.hold_rounds(D);
        leave_percent_free(&stage, [6, 6, 1]).await;
        stage.client(WRITER).put("unasked", 100).await.ok();
        stage.client(WRITER).put("before", 100).await.expect("A, B and D have room");
        stage.machine(C).crash(Crash::Power);
        stage.client(WRITER).put("after", 100).await.expect("A and B have room");
        leave_percent_free(&stage, [6, 3]).await;
        stage.client(WRITER).put("more", 100).await.expect("A and B still have room");
        leave_percent_free(&stage, [6, 1]).await;
        stage.client(WRITER).put("too much", 100).await.expect_err("only A has room");
        let on_a = stage.machine(A).drives()[0].contents().autopsy();
        assert!(on_a.stat(&stage.store_key("too much")).is_none(), "a refused put was written");
        unfill(&stage, B).await;
        stage.machine(C).start();
        until("C is back", || !stage.machine(C).replicas().is_empty()).await?;
        unfill(&stage, C).await;
        drop(rounds);
        Ok(())
    });
}

#[test]
fn puts_go_on_without_a_nearly_full_disk_though_it_once_refused_a_long_one() {
    holds(async |stage| {
        leave_percent_free(&stage, [10, 10, 3]).await;
        let long_bytes = stage.machine(C).replicas()[0].store.stats().capacity_bytes / 25;
        let client = stage.client(WRITER);
        client.put("first", 100).await.expect("all have room");
        assert_eq!(client.put("long", long_bytes as _).await, Err(Error::Full));
        client.put("before", 100).await.expect("all have room");
        stage.machine(C).crash(Crash::Power);
        client.put("after", 100).await.expect("only one node is away");
        Ok(())
    });
}

/// Four disks are about 85% full on average, and the move that would relieve C has not ended.
fn put_beside_the_fullest_disk(free_percent: u64) {
    holds(async move |stage| {
        stage.add_newcomer().await?;
        let _rounds = stage.hold_rounds(D);
        let capacity_bytes = stage.machine(A).replicas()[0].store.capacity_bytes();
        for (node, percent) in [(D, 37), (A, 11), (B, 11), (C, free_percent)] {
            fill(&stage, node, capacity_bytes * percent / 100).await;
        }
        for name in ["first", "second", "third"] {
            let put = stage.client(WRITER).put(name, 100).await;
            put.unwrap_or_else(|error| panic!("the cluster has room, and a put gave {error:?}"));
        }
        for node in [A, B, C, D] {
            unfill(&stage, node).await;
        }
        Ok(())
    });
}

#[test]
fn puts_go_on_at_a_mean_of_85_percent_while_no_disk_is_full() {
    put_beside_the_fullest_disk(3);
}

#[test]
fn one_full_disk_refuses_no_put_at_a_mean_of_85_percent() {
    put_beside_the_fullest_disk(1);
}
