//! A disk that is leaving gets rid of its keys in the end, and brings back nothing on the way.

use cairn_bench::history::Condition;
use cairn_cluster::key::{self, Kind, Parsed};
use cairn_cluster::{Error, Operation};
use cairn_map::NodeId;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Drive, Message, trace};
use cairn_sim::cluster::{Cut, Layout, Workload, ms, until, until_nothing};
use cairn_store::{Birth, Key, Version};

use crate::disks::full_disks::{fill, unfill};
use crate::hand_over::old_copies::delete_without_trace;
use crate::hand_over::returning_disks::{replace_a, rot_metadata_at};
use crate::protocol::answered_writes::{expect_for_good, fail_a_put};
use crate::regressions::{lose_a_put_that_may_have_been_acknowledged, rot_at};
use crate::stage::*;

#[test]
fn a_hand_over_that_stalls_while_the_floor_rises_does_not_bring_back_a_deleted_value() {
    // Each step of the claim by which the value is handed over.
    for step in ["Reserve", "Commit"] {
        let patient = |layout: &mut Layout| layout.config.lease = ms(60_000);
        holds_with(patient, async move |stage| {
            stage.add_newcomer().await?;
            let leaver = stage.disk(A).id;
            drop(fail_a_put(&stage, [B, C]).await);
            let away = stage.isolate(A);
            stage.give_up(A).await?;
            until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
            let stalled = stage.hold(A, [B, C, D], step);
            drop(away);
            stage.until_caught(&stalled, 1).await?;
            delete_without_trace(&stage).await?;
            stalled.release();
            sleep(ms(500)).await;
            stage.probe().await;
            expect_for_good(&stage, None).await
        });
    }
}

#[test]
fn a_hand_over_ends_though_its_own_calls_are_more_than_a_member_takes_at_once() {
    let short_queues = |layout: &mut Layout| {
        layout.config.disk_queue_bytes = 64 * 1024;
        // A look-up waits in the queue only if it has to read the disk.
        (layout.store.index_cache_bytes, layout.store.memtable_bytes) = (0, 500);
    };
    holds_with(short_queues, async |stage| {
        for name in (0..40).map(Workload::name) {
            stage.client(WRITER).put(&name, 10).await.expect("all are well");
        }
        stage.order(Operation::DeclareLost(vec![stage.disk(C).id])).await?;
        until("it is handed over", || trace::counted("lost-disk-redundant") > 0).await
    });
}

/// A is lost, and `meanwhile` happens while its first calls of that `kind` are on their way.
async fn hand_over_in_one_pass(
    stage: &Stage,
    kind: &'static str,
    meanwhile: impl Future,
) -> Played {
    stage.put().await?;
    stage.until_whole().await?;
    let first_pass = stage.hold(A, [B, C], kind);
    stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
    stage.until_caught(&first_pass, 1).await?;
    meanwhile.await;
    let second_pass = stage.hold(A, [B, C], "LookUp");
    first_pass.release();
    let is_done = || trace::counted("lost-disk-redundant") > 0;
    until("the pass has ended", || is_done() || second_pass.caught() > 0).await?;
    is_done().then_some(()).ok_or(Violation("the hand-over has begun again".into()))
}

/// A real disk's pass is longer than an epoch, so it would never end.
#[test]
fn a_hand_over_does_not_begin_again_because_an_epoch_has_ended() {
    holds(async |stage| {
        let fence = async {
            stage.fence().await;
            sleep(ms(50)).await;
        };
        hand_over_in_one_pass(&stage, "Stat {", fence).await
    });
}

#[test]
fn a_hand_over_does_not_begin_again_because_a_client_has_deleted_a_key() {
    holds(async |stage| {
        let delete = async { stage.client(WRITER).delete(KEY).await.expect("B and C are well") };
        hand_over_in_one_pass(&stage, "Verify", delete).await
    });
}

/// It may have got them in a history of the map that a restored registry has lost.
#[test]
fn a_disk_hands_over_and_forgets_the_keys_of_a_partition_that_the_map_never_gave_it() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let (machine, key) = (stage.machine(D), stage.store_key("stray"));
        let (store, epoch) = (machine.replicas()[0].store.clone(), stage.map().epoch().0);
        let version = Version { epoch, born: Birth::new(epoch), counter: 1, ..Version::default() };
        store.delete(key.clone(), version).await.expect("it has room");
        until_nothing(async || {
            let kept = store.stat(key.clone()).await.expect("it is well");
            kept.map(|_| "D keeps the key".into())
        })
        .await
    });
}

/// A put is on all members. A is then cut off, for as long as the result is kept, and
/// D takes its seat.
pub async fn leave_with_a_put(stage: &Stage, size_bytes: u64) -> Result<Cut, Violation> {
    stage.add_newcomer().await?;
    stage.client(WRITER).put(KEY, size_bytes).await.expect("all are well");
    stage.until_whole().await?;
    let away = stage.isolate(A);
    replace_a(stage).await.map(|()| away)
}

#[test]
fn a_disk_that_has_left_keeps_the_last_good_copy_though_all_three_members_list_the_object() {
    holds_uncached(async |stage| {
        let away = leave_with_a_put(&stage, 200).await?;
        for member in [B, C, D] {
            rot_at(&stage, member).await;
        }
        drop(away);
        until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
        let found = stage.client(READER).get(KEY).await;
        assert_eq!(found.map(|it| it.map(|it| it.size_bytes)), Ok(Some(200)));
        Ok(())
    });
}

/// No get or scrub has met the rot, so the members list the later put as good. With one of them away,
/// the key is settled by itself.
#[test]
fn a_disk_that_has_left_keeps_the_value_before_a_put_that_has_rotted_unnoticed() {
    for is_old in [false, true] {
        holds_uncached(async move |stage| {
            let away = leave_with_a_put(&stage, 1000).await?;
            stage.client(WRITER).put(KEY, 200).await.expect("all are there");
            if is_old {
                stage.raise_the_floor().await?;
            }
            rot_bytes(&stage, &[B, C, D], &[100]).await;
            let d_is_away = stage.isolate(D);
            drop(away);
            until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
            let salvaged = async || {
                let found = stage.client(READER).get_salvaged(KEY).await;
                found.map(|it| it.map(|it| it.size_bytes))
            };
            assert_eq!(salvaged().await, Ok(Some(1000)), "the hand-over has erased it");

            drop(d_is_away);
            sleep(stage.layout.config.sweep_every * 4).await;
            assert_eq!(stage.client(READER).get(KEY).await, Err(Error::Damaged));
            assert_eq!(salvaged().await, Ok(Some(1000)), "a sweep has erased it");
            Ok(())
        });
    }
}

/// A is the one disk that could take the seat of B, once it has forgotten its former keys.
#[test]
fn an_operator_is_not_told_that_no_disk_is_up_while_one_is_still_handing_over() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let (leaver, hand_over) = (vec![stage.disk(A).id], stage.hold(A, [B, C, D], "LookUp"));
        stage.order(Operation::Drain(leaver.clone())).await?;
        stage.until_caught(&hand_over, 1).await?;
        stage.order(Operation::Undrain(leaver)).await?;
        stage.machine(B).die();
        stage.give_up(B).await?;
        let advice = async || {
            let troubles = stage.machine(READER).perform(async |host| host.troubles().await).await;
            troubles.into_iter().flatten().find(|it| it.contains("need a disk"))
        };
        until_nothing(async || advice().await.is_none().then(|| "no disk is missed".into()))
            .await?;
        let told = advice().await.expect("nothing has changed");
        assert!(told.contains("still handing") && !told.contains("none is up"), "{told}");
        hand_over.release();
        until("A has the seat", || !stage.holders(KEY).contains(&stage.disk(B).id)).await
    });
}

/// Flips a bit at `offset` in the body of [`KEY`], on each of `nodes`.
pub async fn rot_byte(stage: &Stage, nodes: &[NodeId], offset: usize) {
    rot_bytes(stage, nodes, &[offset]).await;
}

pub async fn rot_bytes(stage: &Stage, nodes: &[NodeId], offsets: &[usize]) {
    rot_bytes_of(stage, &stage.store_key(KEY), nodes, offsets).await;
}

pub async fn rot_bytes_of(stage: &Stage, key: &Key, nodes: &[NodeId], offsets: &[usize]) {
    // Until a later commit vouches for it, rot would look like a torn write.
    sleep(ms(1500)).await;
    for drive in nodes.iter().map(|&node| stage.machine(node).drives().remove(0)) {
        places_in(stage, &drive, key, offsets).into_iter().for_each(|it| drive.disk().flip_bit(it));
        assert!(drive.contents().autopsy().read(key).is_none());
    }
}

/// Where `drive` has the bytes at `offsets` in the body of `name`.
pub fn places_of(stage: &Stage, drive: &Drive, name: &str, offsets: &[usize]) -> Vec<u64> {
    places_in(stage, drive, &stage.store_key(name), offsets)
}

pub fn places_in(stage: &Stage, drive: &Drive, key: &Key, offsets: &[usize]) -> Vec<u64> {
    let (_, body) = drive.contents().autopsy().read(key).expect("it is good");
    let image = drive.disk().peek(0, stage.layout.geometry.disk_bytes as usize);
    let is_hit = |it: &[u8]| offsets.iter().any(|&offset| it == &body[offset..][..32]);
    image.windows(32).enumerate().filter(|(_, it)| is_hit(it)).map(|(at, _)| at as u64).collect()
}

/// A's gap lies in the same window as the members', before or after it, or in another, or in the metadata.
#[test]
fn a_disk_that_has_left_mends_the_members_though_another_block_of_its_own_copy_has_rotted() {
    for (ours, theirs) in [(Some(100), 900), (Some(900), 100), (Some(2900), 1100), (None, 100)] {
        holds_uncached(async move |stage| {
            let away = leave_with_a_put(&stage, 3000).await?;
            match ours {
                Some(offset) => rot_byte(&stage, &[A], offset).await,
                None => rot_metadata_at(&stage, &[A], &stage.store_key(KEY)),
            }
            rot_byte(&stage, &[B, C, D], theirs).await;
            drop(away);
            until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
            let found = stage.client(READER).get(KEY).await;
            assert_eq!(found.map(|it| it.map(|it| it.size_bytes)), Ok(Some(3000)));
            Ok(())
        });
    }
}

/// B is destroyed. Whoever takes a seat beside C gets only the record of a loss, and no block.
#[test]
fn a_lost_disk_mends_the_last_member_or_gives_up_a_block_that_both_lack() {
    for ours in [100, 900] {
        holds_uncached(async move |stage| {
            stage.add_newcomer().await?;
            stage.client(WRITER).put(KEY, 1000).await.expect("all are well");
            sleep(ms(100)).await;
            let away = stage.isolate(A);
            rot_byte(&stage, &[A], ours).await;
            rot_byte(&stage, &[C], 900).await;
            stage.wipe(B);
            stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
            until("the loss is copied", || trace::counted("loss-copied") > 0).await?;
            drop(away);
            until("it is handed over", || trace::counted("lost-disk-redundant") > 0).await?;
            let outcome = if ours == 900 { Err(Error::Damaged) } else { Ok(true) };
            assert_eq!(stage.client(READER).get(KEY).await.map(|it| it.is_some()), outcome);
            Ok(())
        });
    }
}

/// A second newcomer.
pub const E: NodeId = NodeId(7);

/// A and B have left, and each has one of two blocks that no member has. Gives what keeps them away.
pub async fn leave_with_a_block_each(stage: &Stage) -> Result<[Cut; 2], Violation> {
    stage.add_newcomer().await?;
    let a_is_away = leave_with_a_put(stage, 1000).await?;
    leave_b_too(stage, &stage.store_key(KEY), a_is_away).await
}

async fn leave_b_too(stage: &Stage, key: &Key, a_is_away: Cut) -> Result<[Cut; 2], Violation> {
    let (leaver, b_is_away) = (stage.disk(B).id, stage.isolate(B));
    stage.give_up(B).await?;
    until("B has left", || !stage.holders(KEY).contains(&leaver)).await?;
    rot_a_block_each(stage, key).await;
    Ok([a_is_away, b_is_away])
}

async fn rot_a_block_each(stage: &Stage, key: &Key) {
    rot_bytes_of(stage, key, &[A], &[100]).await;
    rot_bytes_of(stage, key, &[B], &[900]).await;
    rot_bytes_of(stage, key, &[C, D, E], &[100, 900]).await;
}

async fn until_a_has_done_what_it_can(stage: &Stage) -> Played {
    let waits = || trace::counted("block-awaits-absentee") > 0;
    until("A has tried", || waits() || stage.disk(A).leftover.is_empty()).await
}

pub async fn until_it_is_mended(stage: &Stage) -> Played {
    until_nothing(async || {
        let found = stage.client(READER).get(KEY).await.map(|it| it.map(|it| it.size_bytes));
        (found != Ok(Some(1000))).then(|| format!("a get gives {found:?}"))
    })
    .await
}

#[test]
fn two_disks_that_have_left_pool_their_blocks_though_they_return_one_by_one() {
    holds_uncached(async |stage| {
        let [a_is_away, b_is_away] = leave_with_a_block_each(&stage).await?;
        drop(a_is_away);
        until_a_has_done_what_it_can(&stage).await?;
        drop(b_is_away);
        until_it_is_mended(&stage).await
    });
}

#[test]
fn lost_disks_that_can_be_read_pool_their_blocks_too() {
    for lost in [&[B][..], &[A, B]] {
        holds_uncached(async move |stage| {
            let away = leave_with_a_block_each(&stage).await?;
            let disks = lost.iter().map(|&node| stage.disk(node).id).collect();
            stage.order(Operation::DeclareLost(disks)).await?;
            drop(away);
            until_it_is_mended(&stage).await
        });
    }
}

/// A is destroyed once it has handed over what it can, so its block is only in the scraps that it left.
#[test]
fn a_disk_loses_none_of_its_blocks_while_a_lost_disk_that_has_the_rest_is_away() {
    holds_uncached(async |stage| {
        let [a_is_away, b_is_away] = leave_with_a_block_each(&stage).await?;
        stage.order(Operation::DeclareLost(vec![stage.disk(B).id])).await?;
        drop(a_is_away);
        until("A has left its scraps", || trace::counted("unreadable-copy-kept") > 0).await?;
        stage.wipe(A);
        drop(b_is_away);
        until_it_is_mended(&stage).await
    });
}

/// No disk can take the seat of D, since A has yet to hand over.
#[test]
fn a_disk_that_has_left_pools_its_blocks_with_a_member_that_was_given_up() {
    holds_uncached(async |stage| {
        let a_is_away = leave_with_a_put(&stage, 1000).await?;
        let d_is_away = stage.isolate(D);
        stage.give_up(D).await?;
        rot_byte(&stage, &[A], 100).await;
        rot_byte(&stage, &[D], 900).await;
        rot_bytes(&stage, &[B, C], &[100, 900]).await;
        drop(a_is_away);
        until_a_has_done_what_it_can(&stage).await?;
        drop(d_is_away);
        until_it_is_mended(&stage).await
    });
}

#[test]
fn the_wait_for_a_block_ends_if_its_disk_is_declared_lost_or_the_object_is_deleted() {
    for deletes in [false, true] {
        holds_uncached(async move |stage| {
            let [a_is_away, _b_is_away] = leave_with_a_block_each(&stage).await?;
            drop(a_is_away);
            until_a_has_done_what_it_can(&stage).await?;
            assert!(!stage.disk(A).leftover.is_empty());
            assert_eq!(trace::counted("unreadable-copy-kept"), 0);
            if !deletes {
                stage.order(Operation::DeclareLost(vec![stage.disk(B).id])).await?;
                // All that it still waits for is that its own fault passes.
                until("A has left its scraps", || trace::counted("unreadable-copy-kept") > 0)
                    .await?;
                assert!(scraps_at(&stage, C).await > 0);
            }
            stage.client(WRITER).delete(KEY).await.expect("all are there");
            until("A has handed over", || stage.disk(A).leftover.is_empty()).await
        });
    }
}

/// How many scraps the disk of `node` has.
pub async fn scraps_at(stage: &Stage, node: NodeId) -> usize {
    let page = stage.machine(node).replicas()[0].store.scan(Key::new(), None, 256).await;
    let entries = page.expect("it is well").entries;
    entries.iter().filter(|(key, it)| key::scrap_of(key).is_some() && it.object.is_some()).count()
}

async fn until_no_scrap_is_at(stage: &Stage, node: NodeId) -> Played {
    until_nothing(async || (scraps_at(stage, node).await > 0).then(|| "scraps stay".into())).await
}

/// Both are declared lost. A hands over, and is gone for good. Gives what keeps B away.
pub async fn leave_the_scraps_of_a(
    stage: &Stage,
    [a_is_away, b_is_away]: [Cut; 2],
) -> Result<Cut, Violation> {
    stage.order(Operation::DeclareLost(vec![stage.disk(A).id, stage.disk(B).id])).await?;
    drop(a_is_away);
    until("A has handed over", || trace::counted("lost-disk-redundant") > 0).await?;
    stage.wipe(A);
    Ok(b_is_away)
}

/// The floor rises between their visits, and the first is gone for good before the second comes.
#[test]
fn lost_disks_that_are_never_there_together_pool_their_blocks_and_no_scrap_stays() {
    holds_uncached(async |stage| {
        let away = leave_with_a_block_each(&stage).await?;
        let b_is_away = leave_the_scraps_of_a(&stage, away).await?;
        stage.raise_the_floor().await?;
        drop(b_is_away);
        until_it_is_mended(&stage).await?;
        until_no_scrap_is_at(&stage, C).await
    });
}

#[test]
fn lost_disks_pool_the_blocks_of_a_part_and_no_scrap_stays() {
    let patient = |layout: &mut Layout| {
        (layout.config.cache_bytes, layout.config.upload_lifetime) = (0, ms(600_000));
    };
    holds_with(patient, async |stage| {
        let client = stage.client(WRITER);
        let mut upload = client.create_upload(KEY, 1000).await.expect("all are well");
        client.put_part(&mut upload, 1000).await.expect("all are well");
        stage.add_newcomer().await?;
        let a_is_away = leave_with_a_put(&stage, 100).await?;
        let autopsy = stage.machine(A).drives()[0].contents().autopsy();
        let is_part = |key: &&Key| Parsed::of(key).is_some_and(|it| it.kind == Kind::Part);
        let part = autopsy.entries.keys().find(is_part).expect("it was put");
        let away = leave_b_too(&stage, part, a_is_away).await?;
        drop(leave_the_scraps_of_a(&stage, away).await?);
        let is_mended =
            |node| stage.machine(node).drives()[0].contents().autopsy().read(part).is_some();
        until("the part is mended", || {
            [C, D, E].into_iter().filter(|&it| is_mended(it)).count() > 1
        })
        .await?;
        let completed = client.complete(upload).await.expect("the part is whole");
        assert_eq!(stage.client(READER).get(KEY).await, Ok(Some(completed)));
        until_no_scrap_is_at(&stage, C).await
    });
}

#[test]
fn scraps_outlive_rot_the_loss_of_a_member_and_a_split() {
    holds_uncached(async |stage| {
        let away = leave_with_a_block_each(&stage).await?;
        let b_is_away = leave_the_scraps_of_a(&stage, away).await?;
        let hand_over = stage.hold(B, [A, C, D, E], "Append");
        drop(b_is_away);
        let autopsy = |node| stage.machine(node).drives()[0].contents().autopsy();
        let scrap = || autopsy(C).entries.keys().find(|it| key::scrap_of(it).is_some()).cloned();
        until("C has a scrap", || scrap().is_some()).await?;
        let scrap = scrap().expect("it has come");
        rot_bytes_of(&stage, &scrap, &[C], &[0]).await;
        stage.order(Operation::Scrub).await?;
        until("the scrap is mended", || autopsy(C).read(&scrap).is_some()).await?;
        let destroyed = stage.disk(D).id;
        stage.wipe(D);
        until("D is replaced", || !stage.holders(KEY).contains(&destroyed)).await?;
        stage.order(Operation::Split).await?;
        sleep(stage.layout.config.sweep_every * 2).await;
        assert!(stage.map().partition_count() > 1);
        assert_eq!(stage.client(READER).get(KEY).await, Err(Error::Damaged));
        hand_over.release();
        until_it_is_mended(&stage).await
    });
}

#[test]
fn scraps_go_when_their_object_is_deleted_or_put_again_and_keep_no_bucket_from_being_removed() {
    for ending in ["put", "delete", "remove"] {
        holds_uncached(async move |stage| {
            let away = leave_with_a_block_each(&stage).await?;
            let _b_is_away = leave_the_scraps_of_a(&stage, away).await?;
            until_nothing(async || (scraps_at(&stage, C).await == 0).then(|| "no scrap".into()))
                .await?;
            match ending {
                "put" => stage.put().await?,
                _ => stage.client(WRITER).delete(KEY).await.expect("all are there"),
            }
            if ending == "remove" {
                stage.client(WRITER).remove_bucket().await.expect("it is empty");
            }
            until_no_scrap_is_at(&stage, C).await
        });
    }
}

/// Rots two bytes. The one at `passing` can be read again once the function that this gives is called.
pub async fn rot_for_a_while(
    stage: &Stage,
    node: NodeId,
    passing: usize,
    lasting: usize,
) -> impl FnOnce() + use<> {
    sleep(ms(1500)).await;
    let drive = stage.machine(node).drives().remove(0);
    let places = places_of(stage, &drive, KEY, &[passing]).into_iter();
    let intact = Vec::from_iter(places.map(|it| (it, drive.disk().peek(it, 1))));
    rot_bytes(stage, &[node], &[passing, lasting]).await;
    move || {
        for (place, intact) in intact {
            while drive.disk().peek(place, 1) != intact {
                drive.disk().flip_bit(place);
            }
        }
    }
}

/// No disk has the second block when A hands over. Then A is destroyed, and C can read it again.
#[test]
fn a_member_whose_fault_passes_is_mended_by_what_a_disk_has_left_with_it() {
    holds_uncached(async |stage| {
        let away = leave_with_a_put(&stage, 1000).await?;
        rot_byte(&stage, &[A], 900).await;
        rot_bytes(&stage, &[B, D], &[100, 900]).await;
        let pass = rot_for_a_while(&stage, C, 900, 100).await;
        drop(away);
        until("A has handed over", || trace::counted("unreadable-copy-kept") > 0).await?;
        stage.wipe(A);
        pass();
        until_it_is_mended(&stage).await
    });
}

pub fn version_at(stage: &Stage, node: NodeId) -> Version {
    let autopsy = stage.machine(node).drives()[0].contents().autopsy();
    autopsy.stat(&stage.store_key(KEY)).expect("it has the key").version
}

/// The commit of a conditional put reaches only A, which is then away. The others finish it later.
async fn finish_a_write_without_a(stage: &Stage) -> Result<Cut, Violation> {
    let before = stage.client(READER).get(KEY).await.expect("all are well").expect("it was put");
    let commit = format!("Commit {{ key: {:?}", stage.store_key(KEY));
    let _lost = stage.network.hold(move |it: &Message| {
        it.from == WRITER && [B, C].contains(&it.to) && (it.text)().starts_with(&commit)
    });
    let old = version_at(stage, A);
    let put = stage.client(WRITER).put_if(KEY, 1000, Condition::Is(before.id));
    until("A has it", || version_at(stage, A) > old).await?;
    let (away, first) = (stage.isolate(A), version_at(stage, A));
    stage.restart(WRITER);
    assert!(put.await.is_err());
    stage.fence().await;
    until("it is finished", || [B, C].iter().all(|&it| version_at(stage, it) > first)).await?;
    assert!(version_at(stage, B).is_same_write(first));
    Ok(away)
}

/// A's copy is whole, or has another gap than theirs. It is above the floor, or below.
#[test]
fn a_disk_that_has_left_mends_a_conditional_write_that_was_finished_again_without_it() {
    for (is_whole, is_old) in [(true, false), (true, true), (false, false), (false, true)] {
        holds_uncached(async move |stage| {
            let away = finish_a_write_without_a(&stage).await?;
            stage.add_newcomer().await?;
            replace_a(&stage).await?;
            if is_old {
                stage.raise_the_floor().await?;
            }
            rot_byte(&stage, if is_whole { &[] } else { &[A] }, 100).await;
            rot_byte(&stage, &[B, C, D], 900).await;
            drop(away);
            until_it_is_mended(&stage).await
        });
    }
}

#[test]
fn members_pool_the_blocks_of_a_conditional_write_that_was_finished_twice() {
    holds_uncached(async |stage| {
        let away = finish_a_write_without_a(&stage).await?;
        rot_byte(&stage, &[A], 100).await;
        rot_byte(&stage, &[B, C], 900).await;
        drop(away);
        until_it_is_mended(&stage).await
    });
}

/// Only A, which is away, has the second block. C has the first once the function is called.
async fn spoil_a_write_that_was_finished_twice(
    stage: &Stage,
) -> Result<(Cut, impl FnOnce() + use<>), Violation> {
    let away = finish_a_write_without_a(stage).await?;
    rot_byte(stage, &[A], 100).await;
    rot_bytes(stage, &[B], &[100, 900]).await;
    Ok((away, rot_for_a_while(stage, C, 100, 900).await))
}

/// No disk has the first block when A catches up, so a record of the loss takes the place of its copy.
#[test]
fn a_member_keeps_its_blocks_when_it_copies_the_loss_of_the_same_write() {
    holds_uncached(async |stage| {
        let (away, pass) = spoil_a_write_that_was_finished_twice(&stage).await?;
        drop(away);
        until("the loss is copied", || trace::counted("loss-copied") > 0).await?;
        pass();
        until_it_is_mended(&stage).await
    });
}

/// Every machine has lost an acknowledged put, unrecorded. Two backups have it, each with a gap.
#[test]
fn backups_pool_the_blocks_of_a_write_that_no_member_lists() {
    holds_uncached(async |stage| {
        stage.let_reports_pass().await;
        let backups = [A, B, C].map(|node| (node, stage.back_up(node)));
        let unreported = stage.hold_reports();
        stage.client(WRITER).put(KEY, 1000).await.expect("all are well");
        futures::join!(rot_byte(&stage, &[A], 100), rot_byte(&stage, &[B], 900));
        let with_it = [A, B].map(|node| (node, stage.snapshot(node)));
        backups.into_iter().for_each(|(node, backup)| stage.restore(node, backup));
        drop(unreported);
        [A, B, C].into_iter().for_each(|node| stage.machine(node).start());
        for (node, image) in with_it {
            sleep(ms(1000)).await;
            stage.until_whole().await?;
            stage.bring_back(node, image);
        }
        until_it_is_mended(&stage).await
    });
}

/// The members have lost a later put, so the value that A and B have between them is to be salvaged.
#[test]
fn disks_that_have_left_pool_the_blocks_of_a_value_that_is_salvaged() {
    for is_old in [false, true] {
        holds_uncached(async move |stage| {
            let away = leave_with_a_block_each(&stage).await?;
            stage.client(WRITER).put(KEY, 200).await.expect("all are there");
            if is_old {
                stage.raise_the_floor().await?;
            }
            rot_byte(&stage, &[C, D, E], 100).await;
            assert_eq!(stage.client(READER).get(KEY).await, Err(Error::Damaged));
            drop(away);
            let have_handed_over = || [A, B].iter().all(|&it| stage.disk(it).leftover.is_empty());
            until("both have handed over", have_handed_over).await?;
            let found = stage.client(READER).get_salvaged(KEY).await;
            assert_eq!(found.map(|it| it.map(|it| it.size_bytes)), Ok(Some(1000)));
            Ok(())
        });
    }
}

/// The value was set aside before it rotted. A is gone for good before B comes.
#[test]
fn lost_disks_pool_the_blocks_of_a_value_that_rots_as_salvage_and_no_scrap_stays() {
    for is_old in [false, true] {
        holds_uncached(async move |stage| {
            let value = stage.client(WRITER).put(KEY, 1000).await.expect("all are well");
            stage.until_whole().await?;
            lose_a_put_that_may_have_been_acknowledged(&stage).await?;
            stage.machine(WRITER).start();
            let salvage = key::as_kind(&stage.store_key(KEY), Kind::Salvage);
            let has_it = |node| {
                stage.machine(node).drives()[0].contents().autopsy().read(&salvage).is_some()
            };
            until("it is set aside", || [A, B, C].into_iter().all(has_it)).await?;
            let lose = async |leaver, newcomer| {
                stage.add_newcomer().await?;
                let (disk, away) = (stage.disk(leaver).id, stage.isolate(leaver));
                stage.order(Operation::DeclareLost(vec![disk])).await?;
                let is_replaced = || !stage.holders(KEY).contains(&disk) && has_it(newcomer);
                until("it is replaced", is_replaced).await.map(|()| away)
            };
            let (a_is_away, b_is_away) = (lose(A, D).await?, lose(B, E).await?);
            rot_a_block_each(&stage, &salvage).await;
            drop(a_is_away);
            until("A has handed over", || trace::counted("lost-disk-redundant") > 0).await?;
            stage.wipe(A);
            if is_old {
                stage.raise_the_floor().await?;
            }
            sleep(stage.layout.config.sweep_every * 2).await;
            drop(b_is_away);
            until("B has handed over", || trace::counted("lost-disk-redundant") > 1).await?;
            assert_eq!(stage.client(READER).get_salvaged(KEY).await, Ok(Some(value)));
            stage.put().await?;
            until_no_scrap_is_at(&stage, C).await
        });
    }
}

/// It has no room for scraps, nor would it have for a whole copy. So it waits.
#[test]
fn a_full_member_keeps_its_blocks_and_copies_the_loss_of_the_same_write_once_it_has_room() {
    holds_uncached(async |stage| {
        let (away, pass) = spoil_a_write_that_was_finished_twice(&stage).await?;
        let own = version_at(&stage, A);
        fill(&stage, A, 0).await;
        drop(away);
        stage.client(READER).get(KEY).await.expect_err("no disk has the first block");
        sleep(ms(5000)).await;
        assert_eq!((version_at(&stage, A), trace::counted("loss-copied")), (own, 0));
        unfill(&stage, A).await;
        until("the loss is copied", || trace::counted("loss-copied") > 0).await?;
        pass();
        until_it_is_mended(&stage).await
    });
}

/// No copy of [`KEY`] can be read while the first `count` members are drained. Gives what ends the
/// fault of each.
pub async fn drain_while_unreadable(
    stage: &Stage,
    count: usize,
) -> Result<Vec<impl FnOnce() + use<>>, Violation> {
    for _ in 0..count {
        stage.add_newcomer().await?;
    }
    stage.client(WRITER).put(KEY, 1000).await.expect("all are well");
    stage.until_whole().await?;
    let rot = [A, B, C].map(|node| rot_for_a_while(stage, node, 100, 100));
    let passes = futures::future::join_all(rot).await;
    let leavers = Vec::from_iter([A, B, C][..count].iter().map(|&node| stage.disk(node).id));
    stage.order(Operation::Drain(leavers.clone())).await?;
    until("they have left", || stage.holders(KEY).iter().all(|it| !leavers.contains(it))).await?;
    sleep(ms(10_000)).await;
    Ok(passes)
}

#[test]
fn a_move_erases_no_copy_that_cannot_be_read_just_then() {
    holds_uncached(async |stage| {
        drain_while_unreadable(&stage, 3).await?.into_iter().for_each(|pass| pass());
        until_it_is_mended(&stage).await?;
        until("all have handed over", || stage.map().disks().all(|it| it.leftover.is_empty())).await
    });
}

/// The copies that stay behind have rotted for good, and it is the fault of a leaver that passes.
#[test]
fn any_one_of_the_unreadable_copies_mends_the_members_after_a_move() {
    for count in [1, 2, 3] {
        holds_uncached(async move |stage| {
            drain_while_unreadable(&stage, count).await?.remove(0)();
            until_it_is_mended(&stage).await
        });
    }
}

#[test]
fn a_disk_that_keeps_an_unreadable_copy_forgets_the_rest_and_says_what_ends_the_wait() {
    for ending in ["put", "delete", "declare-lost"] {
        holds_uncached(async move |stage| {
            stage.client(WRITER).put("later in order", 10).await.expect("all are well");
            drop(drain_while_unreadable(&stage, 1).await?);
            let (disk, autopsy) = (stage.disk(A).id, stage.machine(A).drives()[0].contents());
            assert_eq!(autopsy.autopsy().stat(&stage.store_key("later in order")), None);
            assert!(stage.operate(READER, Operation::ForgetDisks(vec![disk])).await.is_err());
            let advice = async || {
                let found = stage.machine(READER).perform(async |host| host.diagnose().await).await;
                let mut lines =
                    found.into_iter().flat_map(|it| [it.troubles, it.warnings].concat());
                lines.find(|it| it.contains("cannot finish handing over"))
            };
            let told = advice().await.expect("the wait is named");
            assert!(told.contains(&format!("{KEY:?}")) && told.contains("declare-lost"), "{told}");
            let diagnosis = cairn_cluster::Diagnosis { troubles: vec![told], ..Default::default() };
            let public = diagnosis.public_troubles().concat();
            assert!(
                public.ends_with("no disk can read; `cairn admin status` says more"),
                "{public}"
            );
            match ending {
                "put" => stage.put().await?,
                "delete" => stage.client(WRITER).delete(KEY).await.expect("all are there"),
                _ => stage.order(Operation::DeclareLost(vec![disk])).await?,
            }
            until_nothing(advice).await?;
            let is_free = |it: &cairn_map::Disk| it.is_lost() || it.leftover.is_empty();
            until("A is free", || stage.map().disk(disk).is_none_or(is_free)).await
        });
    }
}
