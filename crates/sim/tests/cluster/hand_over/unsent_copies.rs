//! A copy that a hand-over had to send, and could not read, stays though no member lists it. It is not
//! sent without end, and it goes once nobody has a use for it.

use std::sync::atomic::Ordering::SeqCst;

use cairn_cluster::key::{self, Kind};
use cairn_cluster::{Error, Operation};
use cairn_map::{Epoch, NodeId};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{dice, trace};
use cairn_sim::cluster::{Cut, Layout, ms, until, until_nothing};
use cairn_store::Stat;

use crate::disks::full_disks::{fill, unfill};
use crate::hand_over::handing_over::*;
use crate::hand_over::returning_disks::replace_a;
use crate::hand_over::unreadable_copies::{count_from_a, until_a_has_forgotten, until_a_is_free};
use crate::losses::accepted_losses::{
    accept_an_earlier_backup, destroy_the_members, expect_dispute, go_back_and_accept, put_over,
};
use crate::protocol::answered_writes::{expect_for_good, fail_a_put};
use crate::stage::*;

const E: NodeId = NodeId(7);

/// Why A, which is away, has the only copy of a value.
#[derive(Clone, Copy, PartialEq)]
enum Cause {
    LaterPutHasRotted,
    LossWasAccepted,
}

const CAUSES: [Cause; 2] = [Cause::LaterPutHasRotted, Cause::LossWasAccepted];

async fn leave_with_the_only_copy(stage: &Stage, cause: Cause) -> Result<Cut, Violation> {
    let away = leave_with_a_put(stage, 1000).await?;
    if cause == Cause::LaterPutHasRotted {
        stage.client(WRITER).put(KEY, 500).await.expect("all are there");
        rot_byte(stage, &[B, C, D], 100).await;
    } else {
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
        destroy_the_members(stage).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        stage.raise_the_floor().await?;
    }
    Ok(away)
}

/// Gives what ends the fault.
async fn return_unreadable(
    stage: &Stage,
    cause: Cause,
) -> Result<impl FnOnce() + use<>, Violation> {
    let away = leave_with_the_only_copy(stage, cause).await?;
    let pass = rot_for_a_while(stage, A, 900, 900).await;
    drop(away);
    sleep(ms(10_000)).await;
    Ok(pass)
}

async fn until_it_is_salvaged(stage: &Stage) -> Played {
    until_nothing(async || {
        let found = stage.client(READER).get_salvaged(KEY).await;
        let is_kept = matches!(found, Ok(Some(it)) if it.size_bytes == 1000);
        (!is_kept).then(|| format!("the value is not salvaged: {found:?}"))
    })
    .await
}

async fn until_a_is_done(stage: &Stage, cause: Cause) -> Played {
    match cause {
        Cause::LaterPutHasRotted => until_a_has_forgotten(stage).await,
        Cause::LossWasAccepted => until("A is free", || !keeps_a_copy(stage)).await,
    }
}

/// What A says of its lost disk.
fn keeps_a_copy(stage: &Stage) -> bool {
    let state = stage.machine(A).host().expect("it runs").disks()[0].1.to_string();
    !state.contains("remove or replace it") && stage.machine(A).replicas().is_empty()
}

#[test]
fn a_readable_copy_is_salvaged_after_a_later_put_has_rotted_or_its_loss_was_accepted() {
    for cause in CAUSES {
        holds_uncached(async move |stage| {
            drop(leave_with_the_only_copy(&stage, cause).await?);
            until_it_is_salvaged(&stage).await
        });
    }
}

#[test]
fn an_unreadable_copy_is_kept_if_the_put_that_replaced_it_has_rotted() {
    holds_uncached(async |stage| {
        return_unreadable(&stage, Cause::LaterPutHasRotted).await?();
        until_it_is_salvaged(&stage).await?;
        until_a_has_forgotten(&stage).await
    });
}

#[test]
fn an_unreadable_copy_is_kept_after_its_loss_was_accepted() {
    holds_uncached(async |stage| {
        return_unreadable(&stage, Cause::LossWasAccepted).await?();
        until_it_is_salvaged(&stage).await?;
        until_a_is_free(&stage).await
    });
}

/// Floors go on rising meanwhile, and it stays.
#[test]
fn what_can_be_read_of_such_a_copy_is_not_sent_again() {
    for cause in CAUSES {
        holds_uncached(async move |stage| {
            let pass = return_unreadable(&stage, cause).await?;
            stage.raise_the_floor().await?;
            sleep(ms(5000)).await;
            let (sent, _counting) = count_from_a(&stage, "Append");
            stage.raise_the_floor().await?;
            sleep(ms(5000)).await;
            assert_eq!(sent.load(SeqCst), 0);
            pass();
            until_it_is_salvaged(&stage).await
        });
    }
}

#[test]
fn such_a_copy_goes_once_its_key_is_put_again_or_deleted() {
    for (cause, is_deleted) in CAUSES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        holds_uncached(async move |stage| {
            drop(return_unreadable(&stage, cause).await?);
            let value = match is_deleted {
                true => stage.client(WRITER).delete(KEY).await.map(|()| None),
                false => stage.client(WRITER).put(KEY, 100).await.map(Some),
            };
            until_a_is_done(&stage, cause).await?;
            expect_for_good(&stage, value.expect("all are there")).await
        });
    }
}

/// Gives what keeps A and B away. They have the value, and B is lost.
async fn leave_two_copies_under_a_rotten_put(stage: &Stage) -> Result<(Cut, Cut), Violation> {
    let a_is_away = leave_with_a_put(stage, 1000).await?;
    stage.add_newcomer().await?;
    let (lost, b_is_away) = (stage.disk(B).id, stage.isolate(B));
    stage.order(Operation::DeclareLost(vec![lost])).await?;
    until("E has the seat", || !stage.holders(KEY).contains(&lost)).await?;
    stage.client(WRITER).put(KEY, 500).await.expect("all are there");
    rot_byte(stage, &[C, D, E], 100).await;
    Ok((a_is_away, b_is_away))
}

/// A's copy has rotted for good. B returns later, with a whole one.
#[test]
fn it_goes_once_another_disk_has_given_the_whole_to_be_salvaged() {
    holds_uncached(async |stage| {
        let (a_is_away, b_is_away) = leave_two_copies_under_a_rotten_put(&stage).await?;
        rot_byte(&stage, &[A], 900).await;
        drop(a_is_away);
        until("A keeps its copy", || trace::counted("unreadable-copy-kept") > 0).await?;
        drop(b_is_away);
        until_it_is_salvaged(&stage).await?;
        until_a_has_forgotten(&stage).await
    });
}

/// A has given the value to be salvaged, and that has rotted unnoticed. B returns with the last good copy.
#[test]
fn a_lost_disk_is_not_erased_on_the_word_of_rotten_salvage() {
    holds_uncached(async |stage| {
        let (a_is_away, b_is_away) = leave_two_copies_under_a_rotten_put(&stage).await?;
        drop(a_is_away);
        until_a_has_forgotten(&stage).await?;
        let salvage = key::as_kind(&stage.store_key(KEY), Kind::Salvage);
        let has_it = |node| stage.machine(node).drives()[0].contents().autopsy().read(&salvage);
        until("it is set aside", || [C, D, E].into_iter().all(|it| has_it(it).is_some())).await?;
        sleep(ms(1500)).await;
        rot_bytes_of(&stage, &salvage, &[C, D, E], &[900]).await;
        drop(b_is_away);
        let state = || stage.machine(B).host().expect("it runs").disks()[0].1.to_string();
        until("B may be wiped", || state().contains("remove or replace it")).await?;
        assert!([C, D, E].into_iter().filter_map(has_it).count() >= 2, "B has the last copy");
        until_it_is_salvaged(&stage).await
    });
}

/// The members have set the value aside. None of their copies can be read while they are drained.
#[test]
fn a_move_erases_no_salvaged_value_that_cannot_be_read_just_then() {
    holds_uncached(async |stage| {
        stage.client(WRITER).put(KEY, 1000).await.expect("all are well");
        stage.until_whole().await?;
        crate::regressions::lose_a_put_that_may_have_been_acknowledged(&stage).await?;
        stage.machine(WRITER).start();
        let salvage = key::as_kind(&stage.store_key(KEY), Kind::Salvage);
        let drive = |node| stage.machine(node).drives().remove(0);
        let has_it = |node| drive(node).contents().autopsy().read(&salvage).is_some();
        until("it is set aside", || [A, B, C].into_iter().all(has_it)).await?;
        sleep(ms(1500)).await;
        let places = places_in(&stage, &drive(A), &salvage, &[900]).into_iter();
        let intact = Vec::from_iter(places.map(|it| (it, drive(A).disk().peek(it, 1))));
        rot_bytes_of(&stage, &salvage, &[A, B, C], &[900]).await;
        stage.add_newcomer().await?;
        let leaver = stage.disk(A).id;
        stage.order(Operation::Drain(vec![leaver])).await?;
        until("A has left", || !stage.holders(KEY).contains(&leaver)).await?;
        sleep(ms(10_000)).await;
        for (place, intact) in intact {
            while drive(A).disk().peek(place, 1) != intact {
                drive(A).disk().flip_bit(place);
            }
        }
        until_it_is_salvaged(&stage).await?;
        // A keeps its copy of the later put too.
        stage.put().await?;
        until_a_has_forgotten(&stage).await
    });
}

/// A member has the last copy from a backup, and must have the others keep it as disputed.
#[test]
fn a_member_keeps_an_unreadable_copy_from_a_backup_that_comes_after_the_acceptance() {
    for ending in ["the fault passes", "put", "declare-lost"] {
        holds_uncached(async move |stage| {
            let (value, [later, ..]) = accept_an_earlier_backup(&stage).await?;
            let unasked = stage.hold(A, [B, C], "LookUp");
            put_over(&stage, A, later).await?;
            let pass = rot_for_a_while(&stage, A, 100, 100).await;
            drop(unasked);
            sleep(ms(10_000)).await;
            if ending == "put" {
                let told = stage.machine(READER).perform(async |host| host.troubles().await).await;
                let names_it = |it: &String| it.contains("cannot finish") && it.contains("\"key\"");
                assert!(told.iter().flatten().any(names_it), "{told:?}");
                let value = stage.client(WRITER).put(KEY, 300).await.expect("two members vote");
                return expect_for_good(&stage, Some(value)).await;
            } else if ending == "declare-lost" {
                stage.add_newcomer().await?;
                stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
                sleep(ms(10_000)).await;
            }
            pass();
            sleep(ms(10_000)).await;
            stage.until_whole().await?;
            expect_dispute(&stage, value).await
        });
    }
}

/// Both voters lack it, as they would a failed put.
#[test]
fn it_keeps_that_copy_too_if_no_floor_has_passed_it() {
    for ending in ["it can be read at once", "the fault passes", "put", "declare-lost"] {
        holds_uncached(async move |stage| {
            let _no_seals = [A, B, C].map(|node| stage.hold_change(node, "Seal"));
            let (mut value, [later, ..]) = go_back_and_accept(&stage).await?;
            let unasked = stage.hold(A, [B, C], "LookUp");
            put_over(&stage, A, later).await?;
            let mut pass = Some(rot_for_a_while(&stage, A, 100, 100).await);
            pass.take_if(|_| ending == "it can be read at once").into_iter().for_each(|it| it());
            drop(unasked);
            sleep(ms(10_000)).await;
            if ending == "put" {
                (value, pass) = (stage.client(WRITER).put(KEY, 300).await.expect("two vote"), None);
            } else if ending == "declare-lost" {
                stage.add_newcomer().await?;
                stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
                sleep(ms(10_000)).await;
            }
            pass.into_iter().for_each(|pass| pass());
            sleep(ms(10_000)).await;
            stage.until_whole().await?;
            match stage.client(READER).get_salvaged(KEY).await {
                Ok(Some(found)) if found == value => Ok(()),
                _ => Err(Violation(format!("the last copy is gone ({ending})"))),
            }
        });
    }
}

/// A is rolled back past the floor, to a value that a put has replaced whose copies have all rotted.
#[test]
fn a_member_keeps_an_unreadable_copy_that_is_to_be_salvaged() {
    holds_uncached(async |stage| {
        stage.client(WRITER).put(KEY, 1000).await.expect("all are well");
        stage.until_whole().await?;
        stage.let_reports_pass().await;
        let earlier = stage.snapshot(A);
        stage.client(WRITER).put(KEY, 500).await.expect("all are well");
        stage.raise_the_floor().await?;
        rot_byte(&stage, &[A, B, C], 100).await;
        assert_eq!(stage.client(READER).get(KEY).await, Err(Error::Damaged));
        let unasked = stage.hold(A, [B, C], "LookUp");
        put_over(&stage, A, earlier).await?;
        let pass = rot_for_a_while(&stage, A, 900, 900).await;
        drop(unasked);
        sleep(ms(10_000)).await;
        pass();
        until_it_is_salvaged(&stage).await
    });
}

/// A put fails on A, which is replaced, and its copy rots. Gives what keeps A away.
async fn leave_with_a_rotten_failed_put(stage: &Stage) -> Result<Cut, Violation> {
    stage.add_newcomer().await?;
    let _lost = fail_a_put(stage, [B, C]).await;
    let away = stage.isolate(A);
    replace_a(stage).await?;
    rot_byte(stage, &[A], 100).await;
    Ok(away)
}

fn failed_put_at_a(stage: &Stage) -> Option<Stat> {
    let autopsy = stage.machine(A).drives()[0].contents().autopsy();
    autopsy.stat(&stage.store_key(KEY)).filter(|it| it.size_bytes() == 200)
}

/// No member lists A's write. As for a whole copy, it takes two members with room, and any two.
#[test]
fn a_damaged_failed_put_goes_once_two_members_have_its_pieces_and_a_floor_has_passed_it() {
    for full in [&[B][..], &[C], &[D], &[B, C], &[B, D], &[C, D]] {
        holds_uncached(async move |stage| {
            let no_seals = [A, B, C, D].map(|node| stage.hold_change(node, "Seal"));
            let away = leave_with_a_rotten_failed_put(&stage).await?;
            for &node in full {
                fill(&stage, node, 0).await;
            }
            drop(away);
            sleep(ms(5000)).await;
            assert!(failed_put_at_a(&stage).is_some(), "it has gone with no floor");
            let has_given_its_pieces = trace::counted("unreadable-copy-kept") > 0;
            assert_eq!(has_given_its_pieces, full.len() == 1, "{full:?} are full");
            drop(no_seals);
            sleep(ms(10_000)).await;
            assert!(full.len() == 1 || failed_put_at_a(&stage).is_some(), "{full:?} are full");
            // A floor waits for every member's round, which takes room.
            for &node in full {
                unfill(&stage, node).await;
            }
            until("it has gone", || failed_put_at_a(&stage).is_none()).await?;
            until_a_has_forgotten(&stage).await
        });
    }
}

/// Nothing is deleted for a while, not even a scrap, so no member has a cause to seal.
#[test]
fn a_disk_asks_for_the_seal_that_lets_a_rotten_failed_put_go() {
    let rare_sweeps = |layout: &mut Layout| layout.config.sweep_every = ms(20_000);
    for is_lost in [false, true] {
        holds_with(rare_sweeps, async move |stage| {
            let value = stage.client(READER).get(KEY).await.expect("all are well");
            let away = leave_with_a_rotten_failed_put(&stage).await?;
            if is_lost {
                stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
            }
            let born = failed_put_at_a(&stage).expect("A is away").version.born_in();
            let seal = || stage.map().partition(PARTITION).expect("there is one").seal;
            drop(away);
            until("A keeps its copy", || trace::counted("unreadable-copy-kept") > 0).await?;
            until("it is sealed", || seal() > Epoch(0)).await?;
            assert_eq!(seal(), Epoch(born + 1), "that is not the seal that A needs");
            match is_lost {
                true => until("A is free", || !keeps_a_copy(&stage)).await?,
                false => until_a_has_forgotten(&stage).await?,
            }
            expect_for_good(&stage, value).await
        });
    }
}

#[test]
fn the_members_ask_for_it_if_that_disk_is_gone_and_has_left_scraps() {
    holds_uncached(async |stage| {
        let _no_seal = stage.hold_change(A, "Seal");
        drop(leave_with_a_rotten_failed_put(&stage).await?);
        until("A keeps its copy", || trace::counted("unreadable-copy-kept") > 0).await?;
        stage.machine(A).die();
        let has_scraps = |node| {
            let autopsy = stage.machine(node).drives()[0].contents().autopsy();
            autopsy
                .entries
                .iter()
                .any(|(key, it)| Kind::Scrap.is_kind_of(key) && it.object.is_some())
        };
        assert!([B, C, D].into_iter().any(has_scraps));
        until("the scraps have gone", || ![B, C, D].into_iter().any(has_scraps)).await
    });
}

/// A floor takes three members, and no other disk could have the seat of A. Without a new node, the
/// finale's operator must put in the blank drive that A asks for.
#[test]
fn a_lost_disk_with_no_successor_keeps_a_rotten_failed_put_until_a_disk_is_added() {
    for adds_a_node in [false, true] {
        holds_uncached(async move |stage| {
            let value = stage.client(READER).get(KEY).await.expect("all are well");
            let lost = fail_a_put(&stage, [B, C]).await;
            let away = stage.isolate(A);
            stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
            rot_byte(&stage, &[A], 100).await;
            drop((lost, away));
            let state = || stage.machine(A).host().expect("it runs").disks()[0].1.to_string();
            until("A asks for a drive", || state().contains("a blank drive")).await?;
            sleep(ms(10_000)).await;
            assert!(failed_put_at_a(&stage).is_some(), "it has gone with no floor");
            if adds_a_node {
                stage.add_newcomer().await?;
                until("A is free", || !keeps_a_copy(&stage)).await?;
            }
            assert_eq!(stage.client(READER).get(KEY).await, Ok(value));
            Ok(())
        });
    }
}

/// Random runs seldom rot every copy of one key while its disks move or go back.
#[test]
fn random_rot_among_moves_and_roll_backs_erases_no_last_copy_and_heals() {
    let counters = holds_uncached(async |stage| {
        for _ in 0..2 {
            stage.add_newcomer().await?;
        }
        let (mut backups, mut cuts) = (Vec::new(), Vec::new());
        for _ in 0..14 {
            let node = [A, B, C, D, E][dice::within(0..5_usize)];
            let disks = Vec::from_iter(stage.map().disks_of(node).map(|it| it.id));
            let client = stage.client(WRITER).hanging_up_after(ms(1000));
            let order = async |operation| stage.operate(READER, operation).await.ok();
            match dice::within(0..12_u32) {
                0 | 1 => drop(client.put(KEY, 1000).await),
                2 => drop(client.delete("another").await),
                3 => rot_where_it_is_good(&stage, &[node]),
                4 | 5 => rot_where_it_is_good(
                    &stage,
                    &Vec::from_iter([A, B, C, D, E].into_iter().filter(|&it| it != node)),
                ),
                6 => drop(order(Operation::Drain(disks)).await),
                7 => drop(order(Operation::DeclareLost(disks)).await),
                8 if cuts.is_empty() => {
                    cuts.push(stage.isolate(node));
                    order(Operation::GiveUp(disks)).await;
                }
                8 | 9 => cuts.clear(),
                10 => backups.push((node, stage.snapshot(node))),
                _ => backups.pop().into_iter().for_each(|(node, it)| stage.bring_back(node, it)),
            }
            sleep(ms(dice::within(1500..3000))).await;
        }
        Ok(())
    });
    let has_all_seeds = std::env::var_os("CAIRN_SEEDS").is_none();
    assert!(counters.get("unreadable-copy-kept") > 0 || !has_all_seeds, "no run has kept a copy");
}

fn rot_where_it_is_good(stage: &Stage, nodes: &[NodeId]) {
    let key = stage.store_key(KEY);
    for drive in nodes.iter().map(|&node| stage.machine(node).drives().remove(0)) {
        if drive.contents().autopsy().read(&key).is_some() {
            let places = places_in(stage, &drive, &key, &[50]);
            places.into_iter().for_each(|it| drive.disk().flip_bit(it));
        }
    }
}
