//! Where the sign of a failed put, a later claim that found it absent, misleads or comes too late.

use cairn_cluster::Operation;
use cairn_cluster::key::Kind;
use cairn_disk::Image;
use cairn_map::registry::State;
use cairn_map::{Level, Rule};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Excuse, until};
use cairn_store::{Key, Version};

use super::failed_puts::{back_up_folders, forget_every_map_since, put_conditionally};
use super::*;
use crate::hand_over::handing_over::{rot_byte, rot_for_a_while, version_at};
use crate::oracle::excuses::undo;
use crate::oracle::planted_faults::erase;

/// A put is fenced off, sent again, and acknowledged by A and C. B misses it. If it `is_overtaken`, a
/// conditional put comes in between.
async fn send_a_put_again(stage: &Stage, is_overtaken: bool) -> Result<Value, Violation> {
    let (stall, _missed) =
        (stage.hold(WRITER, [A, C], "Commit"), stage.hold(WRITER, [B], "Commit"));
    let put = stage.client(WRITER).put(KEY, 200);
    stage.until_caught(&stall, 2).await?;
    if is_overtaken {
        put_conditionally(stage).await.ok();
    } else {
        stage.fence().await;
    }
    sleep(ms(100)).await;
    stall.release();
    Ok(put.await.expect("two members are well"))
}

/// C is then wiped. A keeps the put, though the registry `is_lost` or else A is restored.
async fn keep_it_on_one_disk(stage: Stage, is_overtaken: bool, is_lost: bool) -> Played {
    let no_rounds = [A, B, C].map(|node| stage.hold_rounds(node));
    let value = send_a_put_again(&stage, is_overtaken).await?;
    if is_lost {
        stage.registry.restore(State::default());
        stage.wipe(C);
        stage.order(REBUILD).await?;
    } else {
        let with = stage.snapshot(A);
        stage.client(WRITER).put("another", 100).await.expect("all are well");
        stage.let_reports_pass().await;
        stage.wipe(C);
        stage.bring_back(A, with);
    }
    no_rounds.into_iter().for_each(|it| it.release());
    sleep(ms(15_000)).await;
    stage.operate(READER, Operation::AcceptSurvivors).await.ok();
    stage.until_whole().await?;
    match stage.current().await == Ok(Some(value)) {
        true => Ok(()),
        false => Err(Violation("an acknowledged put is lost".into())),
    }
}

#[test]
fn a_put_that_was_sent_again_survives_on_one_disk() {
    for is_lost in [false, true] {
        holds_with(with_versions, async move |stage| {
            keep_it_on_one_disk(stage, false, is_lost).await
        });
    }
}

#[test]
fn a_restored_disk_keeps_a_put_that_was_sent_again_after_a_conditional_one() {
    holds_with(with_versions, async |stage| keep_it_on_one_disk(stage, true, false).await);
}

#[test]
fn a_rebuild_keeps_a_put_that_was_sent_again_after_a_conditional_one() {
    holds_with(with_versions, async |stage| keep_it_on_one_disk(stage, true, true).await);
}

/// A version is acknowledged, and `nodes` lose it with no record of that. Gives it, and a backup of A that
/// has it.
async fn lose_a_version(stage: &Stage, nodes: &[NodeId]) -> Result<(Kept, Image), Violation> {
    let mut lost = None;
    let add = async {
        lost = Some((stage.add().await, stage.snapshot(A)));
        Ok(())
    };
    undo(stage, nodes, false, add).await?;
    Ok(lost.expect("it was added"))
}

#[test]
fn a_version_that_was_lost_unrecorded_is_dropped_if_it_comes_back_after_a_claim() {
    let counters = holds_once_enabled(async |stage| {
        let (lost, image) = lose_a_version(&stage, &[A, B, C]).await?;
        stage.until_whole().await?;
        let claimed = put_conditionally(&stage).await;
        stage.bring_back(A, image);
        sleep(ms(2000)).await;
        stage.until_whole().await?;
        assert_eq!(stage.by_id(lost.id).await, Ok(None));
        stage.until_current(claimed).await
    });
    assert!(counters.get(Excuse::LostWithoutRecord.counter()) > 0, "{counters}");
}

#[test]
fn but_to_drop_one_that_came_back_and_was_read_before_the_claim_is_caught() {
    let scene = async |stage: Stage| {
        let no_rounds = stage.cut(C, [A, B]);
        let (lost, _) = lose_a_version(&stage, &[A, B]).await?;
        let (register, away) = (key::register(&stage.store_key(KEY), lost.id), stage.isolate(C));
        stage.probe().await;
        drop((no_rounds, away));
        let has_it =
            |node| stage.machine(node).drives()[0].contents().autopsy().stat(&register).is_some();
        until("C has given it back", || has_it(A) && has_it(B)).await?;
        stage.until_whole().await?;
        assert_eq!(stage.by_id(lost.id).await, Ok(Some(lost.value)));
        put_conditionally(&stage).await.ok();
        for node in [A, B, C] {
            erase(&stage, node, &register).await;
            // Or the check of running replicas would notice first.
            stage.machine(node).die();
        }
        Ok(())
    };
    let summary = play(with_versions, enabled(scene));
    let is_it = |(_, Violation(it)): &&(u64, Violation)| it.contains("which the members lack");
    assert!(summary.violations.iter().filter(is_it).count() as u64 * 2 > summary.runs, "{summary}");
}

/// A and B have used up the streamed body when they are sent the commit again, and C is silent.
#[test]
fn a_streamed_put_is_born_anew_where_its_first_commit_has_landed() {
    holds(async |stage| {
        let _silent = stage.hold(WRITER, [C], "");
        let mark = stage.hold_change(WRITER, "MarkBehind");
        let put = stage.client(WRITER).put(KEY, 3 * stage.layout.config.window_bytes);
        stage.until_caught(&mark, 1).await?;
        let first = version_at(&stage, A);
        stage.fence().await;
        mark.release();
        let value = put.await.expect("two members have the body");
        for held in [A, B].map(|node| version_at(&stage, node)) {
            assert!(held.is_same_write(first) && held.born_in() > first.born_in(), "{held:?}");
        }
        assert_eq!(stage.client(READER).get(KEY).await, Ok(Some(value)));
        Ok(())
    });
}

/// The oracle must know the put under its new birth, or A seems to have dropped an acknowledged one.
#[test]
fn a_put_that_is_still_under_way_may_be_dropped_as_failed_and_then_be_born_anew() {
    holds_once_enabled(async |stage| {
        stage.add_newcomer().await?;
        let stall = stage.hold(WRITER, [B, C, D], "Commit");
        let put = stage.client(WRITER).put(KEY, 200);
        stage.until_caught(&stall, 2).await?;
        sleep(ms(100)).await;
        let (leaver, away) = (stage.disk(A).id, stage.isolate(A));
        stage.give_up(A).await?;
        until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
        put_conditionally(&stage).await.ok();
        drop(away);
        until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
        stall.release();
        put.await.expect("it is sent again");
        Ok(())
    });
}

const E: NodeId = NodeId(7);

/// One newcomer has a failed put, and the other the only copy of the claim that passed it over. The rebuilt
/// map has forgotten that either had a seat, and its members are restored to before both.
async fn hand_over_from_two_forgotten_disks(stage: Stage, is_claim_first: bool) -> Played {
    stage.add_newcomer().await?;
    stage.add_newcomer().await?;
    let folders = back_up_folders(&stage).await;
    let images = [A, B, C].map(|node| (node, stage.snapshot(node)));
    let has_a_seat = |node| stage.holders(KEY).contains(&stage.disk(node).id);
    stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
    until("the seat has moved", || !has_a_seat(C)).await?;
    stage.until_whole().await?;
    let (of_the_put, of_the_claim) = if has_a_seat(D) { (D, E) } else { (E, D) };
    drop(stage.fail_put([A, B]).await);
    let away = stage.isolate(of_the_put);
    stage.give_up(of_the_put).await?;
    until("it has moved again", || !has_a_seat(of_the_put)).await?;
    let claimed = put_conditionally(&stage).await;
    forget_every_map_since(&stage, folders);
    drop(away);
    images.into_iter().for_each(|(node, image)| stage.roll_back(node, 0, image));
    stage.machines().iter().for_each(|it| it.start());
    stage.order(REBUILD).await?;
    let slow = stage.hold(if is_claim_first { of_the_put } else { of_the_claim }, [A, B, C], "");
    sleep(ms(5000)).await;
    drop(slow);
    is_uncovered(&stage, claimed).await
}

async fn is_uncovered(stage: &Stage, claimed: Result<Option<Value>, Error>) -> Played {
    sleep(ms(5000)).await;
    stage.operate(READER, Operation::AcceptSurvivors).await.ok();
    stage.until_whole().await?;
    match stage.current().await {
        Err(Error::PossiblyStale) => Ok(()),
        found if found == claimed => Ok(()),
        Ok(Some(found)) if found.size_bytes == 200 => {
            Err(Violation("a failed put covers a later one, which is not linearizable".into()))
        }
        found => Err(Violation(format!("a get gives {found:?}"))),
    }
}

#[test]
fn a_failed_put_stays_hidden_if_it_is_handed_over_after_the_only_copy_of_the_claim() {
    holds_once_enabled(async |stage| hand_over_from_two_forgotten_disks(stage, true).await);
}

#[test]
fn a_failed_put_stays_hidden_if_it_is_handed_over_before_the_only_copy_of_the_claim() {
    holds_once_enabled(async |stage| hand_over_from_two_forgotten_disks(stage, false).await);
}

/// A claim's coordinator dies, and a put then fails with one copy, on A. Gives the version before both, and
/// what keeps A away.
async fn fail_a_put_beside_a_dead_claim(
    stage: &Stage,
) -> Result<(Version, impl Sized + use<>), Violation> {
    let commit = format!("Commit {{ key: {:?}", stage.store_key(KEY)).leak();
    let unsent = stage.hold(READER, [A, B, C], commit);
    let claim = stage.client(READER).put_if(KEY, 300, stage.unchanged().await);
    stage.until_caught(&unsent, 3).await?;
    let (old, partial) = (version_at(stage, A), stage.hold(WRITER, [B, C], "Commit"));
    let put = stage.client(WRITER).put(KEY, 200);
    until("A has the put", || version_at(stage, A) > old).await?;
    let away = stage.isolate(A);
    [READER, WRITER].into_iter().for_each(|it| stage.restart(it));
    assert!(claim.await.is_err() && put.await.is_err());
    drop((unsent, partial));
    until("the reader runs", || stage.machine(READER).host().is_some()).await?;
    Ok((old, away))
}

/// The claim is finished in a later epoch
/// while that copy is away or `is_unreadable`, if it can be, and only then is the put read.
async fn read_a_put_beside_a_dead_claim(stage: Stage, is_unreadable: bool) -> Played {
    let no_rounds = [A, B, C].map(|node| stage.hold_rounds(node));
    let (old, away) = fail_a_put_beside_a_dead_claim(&stage).await?;
    let (mut away, mut fault) = (Some(away), None);
    if is_unreadable {
        // A answers again, but does not get as far as making the put void.
        fault = Some((rot_for_a_while(&stage, A, 100, 100).await, stage.hold(A, [B, C], "")));
        away = None;
    }
    stage.fence().await;
    let is_finished = || [B, C].iter().all(|&it| version_at(&stage, it) > old);
    let finished = until("the claim is finished", is_finished);
    futures::future::select(Box::pin(finished), Box::pin(sleep(ms(20_000)))).await;
    drop(away);
    if let Some((pass, unvoided)) = fault {
        pass();
        unvoided.release();
    }
    sleep(ms(500)).await;
    let without_c = stage.cut(WRITER, [C]);
    let read = stage.client(WRITER).get(KEY).await.expect("two members are well");
    // On some seeds the conditional put comes out on top, and the other is never read.
    if read.is_some_and(|it| it.size_bytes == 300) {
        return Ok(());
    }
    assert_eq!(read.map(|it| it.size_bytes), Some(200));
    let with = stage.snapshot(A);
    stage.client(WRITER).put("another", 100).await.expect("two members are well");
    stage.let_reports_pass().await;
    stage.wipe(B);
    stage.bring_back(A, with);
    drop(without_c);
    no_rounds.into_iter().for_each(|it| it.release());
    sleep(ms(15_000)).await;
    stage.operate(READER, Operation::AcceptSurvivors).await.ok();
    stage.until_whole().await?;
    match stage.current().await == Ok(read) {
        true => Ok(()),
        false => Err(Violation("a put that was read is lost, which is not linearizable".into())),
    }
}

#[test]
fn a_put_that_was_read_does_not_look_failed_for_a_dead_claim_beside_it() {
    holds_with_and_thanks_to(with_versions, Rule::FailedPutsBeforeEachBirth, async |stage| {
        read_a_put_beside_a_dead_claim(stage, false).await
    });
}

#[test]
fn a_put_that_was_unreadable_beside_a_dead_claim_is_kept_if_it_is_then_read() {
    holds_with(with_versions, async |stage| read_a_put_beside_a_dead_claim(stage, true).await);
}

/// The claim waits for the put to be discarded, which must not wait for the claim.
#[test]
fn a_put_that_rots_for_good_beside_a_dead_claim_does_not_stop_its_key() {
    holds_with(with_versions, async |stage| {
        let (_, away) = fail_a_put_beside_a_dead_claim(&stage).await?;
        rot_byte(&stage, &[A], 100).await;
        drop(away);
        stage.fence().await;
        until_nothing(async || {
            let found = stage.current().await.map(|it| it.map(|it| it.size_bytes));
            (found != Ok(Some(300))).then(|| format!("a get gives {found:?}"))
        })
        .await?;
        stage.until_whole().await?;
        let claimed = put_conditionally(&stage).await;
        stage.until_current(claimed).await
    });
}

fn at_the_third_level(layout: &mut Layout) {
    with_versions(layout);
    layout.first_level = Level::THIRD;
}

#[test]
#[should_panic(expected = "all say: a put that was read is lost")]
fn known_issue_below_the_fourth_level_a_put_that_was_read_beside_a_dead_claim_is_lost() {
    holds_with(at_the_third_level, async |stage| {
        read_a_put_beside_a_dead_claim(stage, false).await
    });
}

#[test]
#[should_panic(expected = "all say: an acknowledged put is lost")]
fn known_issue_below_the_fourth_level_a_put_that_was_sent_again_is_lost() {
    holds_with(at_the_third_level, async |stage| keep_it_on_one_disk(stage, true, false).await);
}

#[test]
fn with_no_versions_a_failed_put_is_dropped_if_it_is_handed_over_after_the_claim() {
    holds_with(with_versions, async |stage| hand_over_from_two_forgotten_disks(stage, true).await);
}

#[test]
fn with_no_versions_a_failed_put_is_displaced_if_it_is_handed_over_before_the_claim() {
    let scene = async |stage| hand_over_from_two_forgotten_disks(stage, false).await;
    assert!(holds_with(with_versions, scene).get("put-displaced") > 0);
}

/// Two machines that flushed the claim went back with the registry. But the roll call waits for the third.
#[test]
fn the_oracle_does_not_excuse_it_if_it_is_not() {
    let rule = Rule::VetHandOversByName;
    let without = move |layout: &mut Layout| {
        with_versions(layout);
        layout.omit = Some(rule);
    };
    let unchecked = async |stage| hand_over_from_two_forgotten_disks(stage, false).await.or(Ok(()));
    expect_broken_promise(rule, &play(without, unchecked));
}

/// The put's disk has left, and returns when two members are blank and the third is away.
#[test]
fn a_failed_put_is_not_handed_over_behind_the_back_of_the_one_member_that_has_the_claim() {
    holds_with_and_thanks_to(with_versions, Rule::VetHandOversByName, async |stage| {
        stage.add_newcomer().await?;
        drop(stage.fail_put([B, C]).await);
        let (leaver, away) = (stage.disk(A).id, stage.isolate(A));
        stage.give_up(A).await?;
        until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
        let claimed = put_conditionally(&stage).await;
        sleep(ms(500)).await;
        let survivor = stage.isolate(B);
        [C, D].into_iter().for_each(|it| stage.wipe(it));
        sleep(ms(5000)).await;
        drop(away);
        sleep(ms(8000)).await;
        drop(survivor);
        is_uncovered(&stage, claimed).await
    });
}

/// Nothing shows whether a claim came between the two births, and has been replaced by the second.
#[test]
fn after_a_rebuild_a_failed_put_of_the_null_version_is_disputed_above_one_that_was_sent_again() {
    let counters = holds_once_enabled(async |stage| {
        stage.set_mode(Versioning::Suspended).await;
        let no_rounds = [A, B, C].map(|node| stage.hold_rounds(node));
        let stall = stage.hold(READER, [A, B, C], "Commit");
        let resent = stage.client(READER).put(KEY, 300);
        stage.until_caught(&stall, 3).await?;
        let (old, partial) = (version_at(&stage, A), stage.hold(WRITER, [B, C], "Commit"));
        let failed = stage.client(WRITER).put(KEY, 200);
        until("A has the put", || version_at(&stage, A) > old).await?;
        stage.restart(WRITER);
        assert!(failed.await.is_err());
        drop(partial);
        stage.fence().await;
        stall.release();
        resent.await.expect("it is sent again");
        assert!(version_at(&stage, B).born_in() > version_at(&stage, A).born_in());
        stage.machines().iter().for_each(|it| it.crash(Crash::Power));
        stage.registry.restore(State::default());
        drop(no_rounds);
        stage.machines().iter().for_each(|it| it.start());
        stage.order(REBUILD).await?;
        stage.until_whole().await?;
        stage.until_current(Err(Error::PossiblyStale)).await
    });
    assert!(counters.get(Excuse::DisputedFailedPut.counter()) > 0, "{counters}");
}

/// What `node` has flushed of `register`.
fn flushed(stage: &Stage, node: NodeId, register: &Key) -> Option<Version> {
    Some(stage.machine(node).drives()[0].contents().autopsy().stat(register)?.version)
}

/// A new version reaches A and B, and is fenced off while it waits for C. Its second commit misses those
/// that are `unreached`. Gives its register, once A has it under both births.
async fn give_a_version_two_births<const N: usize>(
    stage: &Stage,
    unreached: [NodeId; N],
) -> Result<Key, Violation> {
    let (missed, mark) =
        (stage.hold(WRITER, [C], "Commit"), stage.hold_change(WRITER, "MarkBehind"));
    let put = stage.client(WRITER).hanging_up_after(ms(3000)).put(KEY, 200);
    stage.until_caught(&mark, 1).await?;
    let store = stage.machine(A).drives()[0].contents().autopsy();
    let register = store.entries.keys().find(|it| Kind::Version.is_kind_of(it)).cloned();
    let register = register.expect("A has flushed it");
    let first = flushed(stage, A, &register);
    stage.fence().await;
    let second_missed = stage.hold(WRITER, unreached, "Commit");
    drop(missed);
    mark.release();
    until("it is born anew", || flushed(stage, A, &register) > first).await?;
    put.await.ok();
    stage.restart(WRITER);
    drop(second_missed);
    until("the writer runs", || stage.machine(WRITER).host().is_some()).await?;
    Ok(register)
}

/// The put has taken effect under its first birth. Only A has the second, which a claim then passes over.
#[test]
fn a_birth_that_reached_one_disk_may_be_dropped_if_the_members_have_the_put_under_another() {
    let counters = holds_once_enabled(async |stage| {
        let no_rounds = [A, B, C].map(|node| stage.hold_rounds(node));
        let register = give_a_version_two_births(&stage, [B, C]).await?;
        let (id, with) = (key::version_id(&register), stage.snapshot(A));
        stage.client(WRITER).put("another", 100).await.expect("all are well");
        stage.let_reports_pass().await;
        stage.machine(A).crash(Crash::Power);
        let read = stage.by_id(id).await;
        assert_eq!(read.map(|it| it.map(|it| it.size_bytes)), Ok(Some(200)));
        stage.fence().await;
        stage.bring_back(A, with);
        let vetting = stage.hold(A, [B, C], "");
        until_nothing(async || {
            let erased = stage.client(WRITER).delete_version(KEY, VersionId::Null).await;
            erased.err().map(|it| it.to_string())
        })
        .await?;
        vetting.release();
        no_rounds.into_iter().for_each(|it| it.release());
        stage.until_whole().await?;
        assert_eq!(stage.by_id(id).await, read);
        Ok(())
    });
    assert!(counters.get("destroyed births that had failed") > 0, "{counters}");
}

/// The first birth may look failed, and be dropped in its turn. So it is no copy of one that was acknowledged.
#[test]
fn but_to_drop_the_last_copy_of_a_birth_that_was_acknowledged_is_caught() {
    let scene = async |stage: Stage| {
        let _no_rounds = [A, B, C].map(|node| stage.hold_rounds(node));
        let register = give_a_version_two_births(&stage, [B]).await?;
        assert!(flushed(&stage, B, &register) < flushed(&stage, C, &register));
        stage.roll_back(C, 0, Image::default());
        erase(&stage, A, &register).await;
        // Or the check of running replicas would notice first.
        stage.machine(A).die();
        Ok(())
    };
    let summary = play(with_versions, enabled(scene));
    let is_it = |(_, Violation(it)): &&(u64, Violation)| it.contains("which the members lack");
    assert_eq!(summary.violations.iter().filter(is_it).count() as u64, summary.runs, "{summary}");
}
