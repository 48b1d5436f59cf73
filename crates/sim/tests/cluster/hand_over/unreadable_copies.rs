//! A copy that cannot be read while its disk hands over is not erased, as the fault may pass.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use cairn_cluster::{ByteRange, DiskState, Error, Operation};
use cairn_disk::Image;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Hold, Message, trace};
use cairn_sim::cluster::{Crash, ms, until, until_nothing};

use crate::hand_over::handing_over::*;
use crate::hand_over::returning_disks::rot_metadata_at;
use crate::losses::accepted_losses::keep_tags_apart;
use crate::losses::remains::lose;
use crate::recovery::forgotten_floors::{folders, go_back};
use crate::stage::*;

/// A has left, and no copy can be read. Gives what ends the fault of A.
async fn leave_beside_three_damaged_copies(
    stage: &Stage,
) -> Result<impl FnOnce() + use<>, Violation> {
    let away = leave_with_a_put(stage, 1000).await?;
    rot_byte(stage, &[B, C, D], 900).await;
    let pass = rot_for_a_while(stage, A, 900, 900).await;
    drop(away);
    sleep(ms(10_000)).await;
    Ok(pass)
}

pub async fn until_a_has_forgotten(stage: &Stage) -> Played {
    until("A has forgotten", || stage.disk(A).leftover.is_empty()).await
}

#[test]
fn an_unreadable_copy_is_kept_though_three_members_have_damaged_ones() {
    holds_uncached(async |stage| {
        leave_beside_three_damaged_copies(&stage).await?();
        until_it_is_mended(&stage).await?;
        until_a_has_forgotten(&stage).await
    });
}

#[test]
fn an_unreadable_copy_is_kept_though_its_object_has_been_given_tags_since() {
    holds_uncached(async |stage| {
        let away = leave_with_a_put(&stage, 1000).await?;
        stage.client(WRITER).set_tags(KEY).await.expect("all are there");
        rot_byte(&stage, &[B, C, D], 900).await;
        let pass = rot_for_a_while(&stage, A, 900, 900).await;
        drop(away);
        sleep(ms(10_000)).await;
        pass();
        until_it_is_mended(&stage).await?;
        until_a_has_forgotten(&stage).await
    });
}

#[test]
fn a_move_erases_no_unreadable_tags_that_an_earlier_release_kept_apart() {
    const TAGS: &str = "the tags that an earlier release has written";
    for is_deleted in [false, true] {
        holds_uncached(async move |stage| {
            for _ in 0..3 {
                stage.add_newcomer().await?;
            }
            stage.until_whole().await?;
            let key = keep_tags_apart(&stage, TAGS).await;
            sleep(ms(1500)).await;
            let drives = [A, B, C].map(|node| stage.machine(node).drives().remove(0));
            let places = drives.each_ref().map(|drive| {
                let image = drive.disk().peek(0, stage.layout.geometry.disk_bytes as usize);
                let hits = image.windows(TAGS.len()).zip(0..).filter(|it| it.0 == TAGS.as_bytes());
                Vec::from_iter(hits.map(|it| it.1))
            });
            rot_metadata_at(&stage, &[A, B, C], &key);
            let leavers = Vec::from([A, B, C].map(|node| stage.disk(node).id));
            stage.order(Operation::Drain(leavers.clone())).await?;
            let have_left = || stage.holders(KEY).iter().all(|it| !leavers.contains(it));
            until("they have left", have_left).await?;
            sleep(ms(10_000)).await;
            if is_deleted {
                stage.client(WRITER).delete(KEY).await.expect("all are there");
            } else {
                for (drive, places) in drives.iter().zip(places) {
                    for place in places {
                        while drive.disk().peek(place, 1)[0] != TAGS.as_bytes()[0] {
                            drive.disk().flip_bit(place);
                        }
                    }
                }
                until_the_tags_are(&stage, TAGS).await?;
            }
            let are_done = || stage.map().disks().all(|it| it.leftover.is_empty());
            until("all have handed over", are_done).await
        });
    }
}

async fn until_the_tags_are(stage: &Stage, expected: &str) -> Played {
    until_nothing(async || {
        let bucket = stage.map().buckets().next().cloned().expect("the stage has one");
        let reader = stage.machine(READER);
        let get = reader.perform(async move |host| {
            let read = ByteRange::Nothing.into();
            host.coordinator().get_with_tags(&bucket, KEY, read).await.map(|(_, tags)| tags)
        });
        match get.await.expect("it runs") {
            Ok(Some(tags)) if tags == expected => None,
            found => Some(format!("the tags are {found:?}")),
        }
    })
    .await
}

/// A disk that was declared lost while it served is formatted only when asked, or after a restart.
pub async fn until_a_is_free(stage: &Stage) -> Played {
    let is_free = |state: &DiskState| {
        matches!(state, DiskState::Serving(_)) || state.to_string().contains("remove or replace it")
    };
    let disks = || stage.machine(A).host().map(|it| it.disks()).unwrap_or_default();
    until("its place is free", || disks().iter().any(|it| is_free(&it.1))).await
}

#[test]
fn a_lost_disk_is_not_formatted_while_it_has_an_unreadable_copy() {
    for restarts in [false, true] {
        holds_uncached(async move |stage| {
            let pass = drain_while_unreadable(&stage, 1).await?.remove(0);
            let lost = stage.disk(A).id;
            stage.order(Operation::DeclareLost(vec![lost])).await?;
            sleep(ms(5000)).await;
            if restarts {
                stage.restart(A);
            }
            sleep(ms(5000)).await;
            pass();
            until_it_is_mended(&stage).await?;
            until_a_is_free(&stage).await
        });
    }
}

#[test]
fn a_lost_disk_that_keeps_an_unreadable_copy_says_what_frees_its_place() {
    for ending in ["put", "delete", "give up", "blank drive"] {
        holds_uncached(async move |stage| {
            drop(drain_while_unreadable(&stage, 1).await?);
            stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
            sleep(ms(5000)).await;
            let told = stage.machine(A).host().expect("it runs").disks()[0].1.to_string();
            assert!(told.contains(&format!("{KEY:?}")) && told.contains("blank drive"), "{told}");
            match ending {
                "put" => stage.put().await?,
                "delete" => stage.client(WRITER).delete(KEY).await.expect("all are there"),
                "give up" => {
                    let name = cairn_cluster::name_of_object(&stage.map(), &stage.store_key(KEY));
                    let state = stage.machine(A).replace_drive(0, vec![name]).await;
                    assert!(
                        matches!(state, Some(cairn_cluster::DiskState::Serving(_))),
                        "{state:?}"
                    );
                }
                _ => stage.bring_back(A, Image::default()),
            }
            until_a_is_free(&stage).await
        });
    }
}

/// Counts the requests of one `kind` that A sends, for as long as the hold is kept.
pub fn count_from_a(stage: &Stage, kind: &'static str) -> (Arc<AtomicUsize>, Hold) {
    let count = Arc::new(AtomicUsize::new(0));
    let counter = count.clone();
    let hold = stage.network.hold(move |it: &Message| {
        counter.fetch_add(usize::from(it.from == A && (it.text)().starts_with(kind)), SeqCst);
        false
    });
    (count, hold)
}

#[test]
fn a_disk_does_not_send_again_what_it_can_read_of_a_copy_that_it_keeps() {
    for is_lost in [false, true] {
        holds_uncached(async move |stage| {
            stage.client(WRITER).put("another", 10).await.expect("all are well");
            let pass = drain_while_unreadable(&stage, 1).await?.remove(0);
            if is_lost {
                stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
                sleep(ms(5000)).await;
            }
            let passes = trace::counted("lost-disk-redundant");
            let [(sent, _one), (asked, _other)] =
                ["Append", "Piece"].map(|it| count_from_a(&stage, it));
            sleep(ms(10_000)).await;
            // One question for each member, in each of some twenty passes.
            assert!(asked.load(SeqCst) < 150, "it has asked for {asked:?} pieces");
            assert_eq!((sent.load(SeqCst), trace::counted("lost-disk-redundant")), (0, passes));
            pass();
            until_it_is_mended(&stage).await
        });
    }
}

#[test]
fn a_rebuild_of_the_registry_neither_erases_an_unreadable_copy_nor_waits_for_it() {
    for is_lost in [false, true] {
        holds_uncached(async move |stage| {
            let pass = drain_while_unreadable(&stage, 1).await?.remove(0);
            if is_lost {
                stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
                sleep(ms(3000)).await;
            }
            stage.registry.restore(Default::default());
            stage.order(REBUILD).await?;
            until_it_serves(&stage).await?;
            sleep(ms(5000)).await;
            pass();
            until_it_is_mended(&stage).await
        });
    }
}

/// D takes A's seat and gives it back. The map that is rebuilt is from before both.
#[test]
#[should_panic(expected = "all say: the roll call waits for a disk that has given all it can read")]
fn known_issue_a_rebuild_from_before_a_disks_seat_waits_for_its_unreadable_copy() {
    holds_uncached(async |stage| {
        stage.add_newcomer().await?;
        stage.client(WRITER).put(KEY, 1000).await.expect("all are well");
        stage.until_whole().await?;
        let (older, [a, d]) = (folders(&stage).await, [A, D].map(|it| stage.disk(it).id));
        stage.order(Operation::Drain(vec![a])).await?;
        until("A has left", || !stage.holders(KEY).contains(&a)).await?;
        until_a_has_forgotten(&stage).await?;
        let rot = [D, B, C].map(|node| rot_for_a_while(&stage, node, 100, 100));
        let pass = futures::future::join_all(rot).await.remove(0);
        stage.order(Operation::Undrain(vec![a])).await?;
        stage.order(Operation::Drain(vec![d])).await?;
        until("D has left", || !stage.holders(KEY).contains(&d)).await?;
        sleep(ms(10_000)).await;

        go_back(&stage, Default::default(), &older);
        stage.machines().iter().for_each(|machine| machine.start());
        stage.order(REBUILD).await?;
        sleep(ms(30_000)).await;
        let troubles = stage.machine(READER).perform(async |host| host.troubles().await).await;
        let is_named =
            troubles.iter().flatten().any(|it| it.contains("cannot finish handing over"));
        let waits = is_named && stage.map().awaits_roll_call(PARTITION);
        pass();
        until("the roll call is over", || !stage.map().awaits_roll_call(PARTITION)).await?;
        match waits {
            true => Err(Violation(
                "the roll call waits for a disk that has given all it can read".into(),
            )),
            false => Ok(()),
        }
    });
}

async fn until_it_serves(stage: &Stage) -> Played {
    until_nothing(async || {
        let put = stage.client(WRITER).hanging_up_after(ms(500)).put("another", 10).await;
        put.err().map(|_| "the partition gives errors".into())
    })
    .await
}

/// All three members are destroyed, so none even lists the object.
#[test]
fn a_doubt_neither_erases_an_unreadable_copy_nor_waits_for_it() {
    for (is_lost, is_old) in [(false, false), (false, true), (true, false), (true, true)] {
        holds_uncached(async move |stage| {
            for _ in 0..2 {
                stage.add_newcomer().await?;
            }
            let away = leave_with_a_put(&stage, 1000).await?;
            let pass = rot_for_a_while(&stage, A, 900, 900).await;
            if is_lost {
                stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
            }
            let node_of = |disk| stage.map().seated(disk).node;
            let members = Vec::from_iter(stage.holders(KEY).into_iter().map(node_of));
            lose::<3>(&stage, members.try_into().expect("no move is under way")).await?;
            drop(away);
            sleep(ms(5000)).await;
            stage.order(Operation::AcceptSurvivors).await?;
            if is_old {
                stage.raise_the_floor().await?;
            }
            sleep(ms(5000)).await;
            assert_eq!(stage.client(READER).get(KEY).await, Err(Error::Damaged));
            pass();
            until_it_is_mended(&stage).await
        });
    }
}

/// B has lost its writes, C is behind and D has crashed, so they wait for A to hand over.
async fn have_the_members_wait_for_a(stage: &Stage) -> Result<impl FnOnce() + use<>, Violation> {
    let pass = leave_beside_three_damaged_copies(stage).await?;
    let old = stage.snapshot(B);
    let round = stage.hold_rounds(C);
    {
        let _missed = stage.cut(WRITER, [C]);
        stage.client(WRITER).put("another", 10).await.expect("two members are there");
    }
    stage.let_reports_pass().await;
    [C, D].into_iter().for_each(|node| stage.machine(node).crash(Crash::Power));
    stage.bring_back(B, old);
    until("B is found out", || !stage.disk(B).rolled_back.is_empty()).await?;
    drop(round);
    [C, D].into_iter().for_each(|node| stage.machine(node).start());
    sleep(ms(10_000)).await;
    Ok(pass)
}

#[test]
fn members_without_a_quorum_do_not_have_an_unreadable_copy_erased() {
    for declares_it_lost in [false, true] {
        holds_uncached(async move |stage| {
            let pass = have_the_members_wait_for_a(&stage).await?;
            if declares_it_lost {
                stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
                until_it_serves(&stage).await?;
            }
            pass();
            until_it_is_mended(&stage).await
        });
    }
}

#[test]
fn members_without_a_quorum_do_not_wait_for_a_disk_that_keeps_an_unreadable_copy() {
    holds_uncached(async |stage| {
        drop(have_the_members_wait_for_a(&stage).await?);
        until_it_serves(&stage).await
    });
}

/// The fault never passes, and the operator who attends the end of each run does what `status` says.
#[test]
fn the_advice_of_status_ends_the_wait_for_an_unreadable_copy() {
    holds_uncached(async |stage| have_the_members_wait_for_a(&stage).await.map(drop));
    // There is no other place for a third member.
    holds_uncached(async |stage| {
        stage.client(WRITER).put(KEY, 1000).await.expect("all are well");
        stage.until_whole().await?;
        rot_byte(&stage, &[A, B, C], 900).await;
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
        until("A keeps its copy", || trace::counted("unreadable-copy-kept") > 0).await?;
        stage.restart(A);
        Ok(())
    });
}

/// `cluster` seed 37044732050207. No partition has a trouble, and the node says what its drive needs.
#[test]
fn a_successor_that_has_not_opened_waits_for_a_blank_drive_if_a_kept_copy_comes_back() {
    holds_uncached(async |stage| {
        drop(drain_while_unreadable(&stage, 1).await?);
        let (old, image) = (stage.disk(A).id, stage.snapshot(A));
        let unopened = stage.hold_change(A, "OpenDisk");
        stage.wipe(A);
        until("it has a successor", || stage.disk(A).id != old).await?;
        stage.bring_back(A, image);
        drop(unopened);
        let told = || stage.machine(A).host().map(|it| format!("{}", it.disks()[0].1));
        until("it says why", || told().is_some_and(|it| it.contains("blank drive"))).await
    });
}
