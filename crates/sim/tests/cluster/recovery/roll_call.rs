//! A registry that is rebuilt from maps which are older than what the disks hold.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use cairn_cluster::{Error, Operation};
use cairn_disk::{Faults, Image};
use cairn_map::registry::{Call, State};
use cairn_map::{Change, NodeId, Presence};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::{executor::sleep, trace};
use cairn_sim::cluster::{Crash, Files, Machine, Value, ms, until, until_nothing};
use futures::future::select;

use crate::hand_over::old_copies::delete_without_trace;
use crate::stage::*;

/// Both copies of the superblock lie within so many bytes from the start of a drive.
const SUPERBLOCK_AREA_BYTES: u64 = 8192;

/// The folders of the first five nodes, and the drives of the three members.
struct Backup(Vec<Files>, [Image; 3]);

type Found = Result<Option<Value>, Error>;

async fn back_up(stage: &Stage) -> Backup {
    stage.let_reports_pass().await;
    let folders = [A, B, C, WRITER, READER].map(|node| stage.machine(node).folder().files());
    Backup(folders.into(), [A, B, C].map(|node| stage.snapshot(node)))
}

/// Loses the registry, and puts back all that is in the backup.
fn restore(stage: &Stage, Backup(folders, drives): Backup) {
    stage.registry.restore(State::default());
    for (machine, files) in stage.machines().into_iter().zip(folders) {
        machine.crash(Crash::Power);
        machine.folder().replace(files);
    }
    [A, B, C].into_iter().zip(drives).for_each(|(node, image)| stage.roll_back(node, 0, image));
    [A, B, C, WRITER, READER].into_iter().for_each(|node| stage.machine(node).start());
}

/// Moves C's seat to the one spare disk, and makes a write that only that disk and A have.
async fn write_after_a_move(stage: &Stage) -> Played {
    let leaving = stage.disk(C).id;
    stage.order(Operation::Drain(vec![leaving])).await?;
    let has_ended = || !stage.holders(KEY).contains(&leaving) && !stage.map().awaits_ratification();
    until("the move has ended", has_ended).await?;
    stage.let_reports_pass().await;
    let _rounds = stage.hold(B, [A, WRITER, D], "Compare");
    stage.put_without(B).await?;
    stage.machine(B).crash(Crash::Power);
    Ok(())
}

/// The writer's disk is slow to hand over afterwards.
async fn forget_a_move_to_the_writer(stage: &Stage, backup: Backup) -> Played {
    write_after_a_move(stage).await?;
    let _slow = stage.hold(WRITER, [A, B, C], "LookUp");
    restore(stage, backup);
    stage.order(REBUILD).await?;
    stage.probe().await;
    Ok(())
}

/// Leaves the nodes down, and only their disks as they were.
fn go_back_to_the_founding(stage: &Stage) {
    for machine in stage.machines() {
        machine.crash(Crash::Power);
        machine.folder().replace(Files::default());
    }
    stage.registry.restore(State::default());
    stage.registry.execute(stage.founding.clone()).expect("it is empty");
}

fn rebuild(without: &[NodeId], with: &[NodeId]) -> Operation {
    let names = |nodes: &[NodeId]| nodes.iter().map(|&node| Machine::name(node)).collect();
    Operation::RebuildRegistry { without: names(without), with: names(with) }
}

#[test]
fn a_node_that_joined_after_every_saved_map_is_waited_for() {
    holds(async |stage| {
        let backup = back_up(&stage).await;
        stage.add_newcomer().await?;
        write_after_a_move(&stage).await?;
        let _away = stage.isolate(D);
        restore(&stage, backup);
        stage.order(rebuild(&[], &[D])).await?;
        stage.probe().await;
        Ok(())
    });
}

/// Two newcomers.
const LATE: [NodeId; 2] = [D, NodeId(7)];

/// Who has heard of the nodes that the map forgets.
#[derive(Clone, Copy, PartialEq)]
enum Knows {
    TheMembers,
    /// And A and B have had the time to note that they have left.
    MembersThatHaveForgotten,
    /// One that the map forgets too.
    ALateDisk,
    NoDisk,
}

/// D and another newcomer take the seats of A and B, and a put that C misses. They are away when the
/// registry is lost and the other folders go back. Leaves the two down, and gives their images from
/// before the put.
async fn forget_two_nodes(stage: &Stage, knows: Knows) -> Result<[Image; 2], Violation> {
    let mut backup = back_up(stage).await;
    for _ in LATE {
        stage.add_newcomer().await?;
    }
    stage.order(Operation::Drain([A, B].map(|node| stage.disk(node).id).into())).await?;
    let has_left = |&node| stage.disk(node).partitions.is_empty();
    until("they have left", || [A, B].iter().all(has_left)).await?;
    if stage.map().doubted().next().is_none() {
        stage.until_whole().await?;
    }
    if knows == Knows::ALateDisk {
        stage.machine(WRITER).add_drive();
        until("it serves", || !stage.machine(WRITER).replicas().is_empty()).await?;
        stage.until_whole().await?;
        stage.let_reports_pass().await;
    }
    if knows == Knows::MembersThatHaveForgotten {
        let has_forgotten = |&node| stage.disk(node).leftover.is_empty();
        until("they have forgotten", || [A, B].iter().all(has_forgotten)).await?;
    }
    let images = LATE.map(|node| stage.snapshot(node));
    let _rounds = stage.hold(C, LATE, "Compare");
    stage.put_without(C).await?;
    stage.machines().iter().for_each(|machine| machine.crash(Crash::Power));
    if matches!(knows, Knows::TheMembers | Knows::MembersThatHaveForgotten) {
        backup.1 = [A, B, C].map(|node| stage.snapshot(node));
    }
    restore(stage, backup);
    Ok(images)
}

/// An error is fine. Starts the two in the end.
async fn wait_untold_for_two_nodes(stage: &Stage, knows: Knows) -> Played {
    let old = stage.client(READER).get(KEY).await;
    forget_two_nodes(stage, knows).await?;
    rebuild_and_expect_a_wait(stage, &old).await
}

async fn rebuild_and_expect_a_wait(stage: &Stage, old: &Found) -> Played {
    stage.order(REBUILD).await?;
    sleep(ms(4000)).await;
    let found = stage.client(READER).hanging_up_after(ms(2000)).get(KEY).await;
    assert_ne!(&found, old, "the old value is served");
    assert!(stage.map().unheard().eq(LATE.map(Machine::name).iter()));
    LATE.into_iter().for_each(|node| stage.machine(node).start());
    Ok(())
}

async fn rebuild_untold_of_two_nodes(stage: &Stage, knows: Knows) -> Played {
    wait_untold_for_two_nodes(stage, knows).await?;
    stage.until_whole().await.map_err(|it| Violation(format!("after the rebuild, {it}")))?;
    stage.probe().await;
    Ok(())
}

/// That A and B have left casts a doubt. The acceptance must cost no write.
fn wait_untold_and_accept(knows: Knows) {
    holds_uncached(async move |stage| {
        let old = stage.client(READER).get(KEY).await;
        wait_untold_for_two_nodes(&stage, knows).await?;
        accept_and_expect_the_put(&stage, &old).await
    });
}

async fn accept_and_expect_the_put(stage: &Stage, old: &Found) -> Played {
    stage.probe().await;
    let is_in_doubt = || stage.map().doubted().eq([PARTITION]);
    until("it is whole or in doubt", || is_in_doubt() || stage.trouble().is_none()).await?;
    if is_in_doubt() {
        stage.order(Operation::AcceptSurvivors).await?;
    }
    stage.until_whole().await?;
    let found = stage.client(READER).get(KEY).await;
    assert!(matches!(found, Ok(Some(_))) && found != *old, "the put is lost: {found:?}");
    stage.probe().await;
    Ok(())
}

#[test]
fn a_node_that_only_the_disks_know_of_is_waited_for_though_the_operator_does_not_name_it() {
    wait_untold_and_accept(Knows::TheMembers);
}

#[test]
fn so_is_one_that_is_known_only_to_a_disk_which_the_map_lacks() {
    wait_untold_and_accept(Knows::ALateDisk);
}

/// The two have gone back to before their notes, and their successors speak for them.
#[test]
#[should_panic(
    expected = "all say: after the rebuild, stuck since N.Ns: in N partitions two disks"
)]
fn known_issue_a_rebuild_needs_an_acceptance_if_only_the_successors_know_that_two_have_left() {
    holds_uncached(async |stage| rebuild_untold_of_two_nodes(&stage, Knows::ALateDisk).await);
}

/// Nothing was lost, but nothing tells this from the next scene.
#[test]
#[should_panic(
    expected = "all say: after the rebuild, stuck since N.Ns: in N partitions two disks"
)]
fn known_issue_a_rebuild_that_seats_two_members_which_have_left_needs_an_acceptance() {
    holds_uncached(async |stage| rebuild_untold_of_two_nodes(&stage, Knows::TheMembers).await);
}

async fn lose_the_put_of_the_successors(stage: &Stage, knows: Knows) -> Played {
    let images = forget_two_nodes(stage, knows).await?;
    for (node, image) in LATE.into_iter().zip(images) {
        stage.roll_back(node, 0, image);
        stage.machine(node).start();
    }
    stage.order(REBUILD).await?;
    expect_errors_and_a_doubt(stage).await
}

async fn expect_errors_and_a_doubt(stage: &Stage) -> Played {
    for _ in 0..30 {
        let found = stage.client(READER).hanging_up_after(ms(500)).get(KEY).await;
        assert!(found.is_err(), "a lost put is answered with {found:?}");
        sleep(ms(300)).await;
    }
    until("it is in doubt", || stage.map().doubted().eq([PARTITION])).await
}

#[test]
fn no_old_value_is_served_if_two_members_have_left_and_their_successors_go_back() {
    holds_uncached(async |stage| {
        lose_the_put_of_the_successors(&stage, Knows::MembersThatHaveForgotten).await
    });
}

/// On some seeds one has yet to note that it has left.
#[test]
fn a_member_that_has_not_noted_that_it_left_does_not_count_as_current() {
    holds_uncached(async |stage| lose_the_put_of_the_successors(&stage, Knows::TheMembers).await);
}

#[test]
fn nor_do_members_that_have_gone_back_to_before_they_left() {
    holds_uncached(async |stage| lose_the_put_of_the_successors(&stage, Knows::ALateDisk).await);
}

/// A is down while D takes its seat. The moment that this is ratified, B and D take a put and go
/// back to before it. Only their folders are not restored.
async fn go_back_just_after_a_move(stage: &Stage) -> Played {
    stage.add_newcomer().await?;
    stage.until_whole().await?;
    let mut backup = back_up(stage).await;
    let leaving = stage.disk(A).id;
    stage.machine(A).crash(Crash::Power);
    stage.give_up(A).await?;
    let has_ended = || !stage.holders(KEY).contains(&leaving) && !stage.map().awaits_ratification();
    until("the move has ended", has_ended).await?;
    let ([of_a, of_b, of_c], of_d) = ([A, B, C].map(|it| stage.snapshot(it)), stage.snapshot(D));
    let rounds = stage.hold_rounds(C);
    stage.put_without(C).await?;
    stage.machines().iter().for_each(|machine| machine.crash(Crash::Power));
    (backup.0[1], backup.1) = (stage.machine(B).folder().files(), [of_a, of_b, of_c]);
    drop(rounds);
    restore(stage, backup);
    stage.bring_back(D, of_d);
    Ok(())
}

async fn lose_a_put_just_after_a_move(stage: &Stage, unasked: &[NodeId]) -> Played {
    go_back_just_after_a_move(stage).await?;
    stage.order(rebuild(unasked, unasked)).await?;
    expect_errors_and_a_doubt(stage).await
}

#[test]
fn nor_does_one_whose_move_had_only_just_ended() {
    holds_uncached(async |stage| lose_a_put_just_after_a_move(&stage, &[]).await);
}

/// As when they have new addresses.
#[test]
fn nor_does_it_if_the_rebuild_could_not_ask_the_nodes_that_know() {
    holds_uncached(async |stage| lose_a_put_just_after_a_move(&stage, &[B, D]).await);
}

/// They have the rebuilt map by then, and must not save it over the one that knows better.
async fn restart_before_naming_who_has_left(stage: &Stage, is_clean: bool) -> Played {
    go_back_just_after_a_move(stage).await?;
    let unnamed = [B, D].map(|node| stage.hold_change(node, "RecallLeaving"));
    stage.order(rebuild(&[B, D], &[B, D])).await?;
    stage.until_caught(&unnamed[1], 1).await?;
    stage.let_reports_pass().await;
    for machine in [B, D].map(|node| stage.machine(node)) {
        if is_clean {
            machine.stop().await;
        }
        machine.crash(Crash::Power);
    }
    drop(unnamed);
    [B, D].into_iter().for_each(|node| stage.machine(node).start());
    expect_errors_and_a_doubt(stage).await
}

#[test]
fn nor_does_it_if_those_crash_before_they_have_said_so() {
    holds_uncached(async |stage| restart_before_naming_who_has_left(&stage, false).await);
}

#[test]
fn nor_does_it_if_those_are_stopped_before_they_have_said_so() {
    holds_uncached(async |stage| restart_before_naming_who_has_left(&stage, true).await);
}

/// The value before the lost put is later than that doubt. Only A and B know that they have left.
#[test]
fn members_that_have_left_cast_a_new_doubt_where_the_saved_maps_have_an_old_one() {
    holds_uncached(async |stage| {
        let rounds = stage.hold_rounds(C);
        stage.put_without(C).await?;
        stage.wipe_a_and_b();
        until("both are lost", || stage.map().disks().filter(|it| it.is_lost()).count() > 1)
            .await?;
        drop(rounds);
        let is_refilled = || {
            let map = stage.map();
            let is_member = |node| {
                map.disks_of(node).any(|it| {
                    !it.is_lost() && it.partitions.contains(PARTITION) && it.is_unmarked(PARTITION)
                })
            };
            map.doubted().eq([PARTITION]) && [A, B, C].into_iter().all(is_member)
        };
        until("it is in doubt, with three members", is_refilled).await?;
        stage.put().await?;
        let images = forget_two_nodes(&stage, Knows::MembersThatHaveForgotten).await?;
        for (node, image) in LATE.into_iter().zip(images) {
            stage.machine(node).folder().replace(Files::default());
            stage.bring_back(node, image);
        }
        stage.order(REBUILD).await?;
        expect_errors_and_a_doubt(&stage).await
    });
}

/// A new doubt would cover the put, and undo the acceptance.
#[test]
fn members_that_have_left_cast_no_second_doubt_when_they_restart() {
    holds_uncached(async |stage| {
        lose_the_put_of_the_successors(&stage, Knows::MembersThatHaveForgotten).await?;
        until_nothing(async || stage.put().await.err().map(|it| it.0)).await?;
        let doubt = || stage.map().partition(PARTITION).and_then(|it| it.doubt);
        for accepts in [false, true] {
            if accepts {
                stage.order(Operation::AcceptSurvivors).await?;
            }
            let before = doubt();
            stage.machines().iter().for_each(|machine| stage.restart(machine.id));
            let get = async || Some(stage.client(READER).get(KEY).await.err()?.to_string());
            until_nothing(get).await?;
            stage.probe().await;
            assert_eq!(doubt(), before);
        }
        Ok(())
    });
}

/// Nothing that is left knows of them. The oracle sees the members vote without the put.
#[test]
#[should_panic(expected = "all say: disk N has no mark, and lacks")]
fn known_issue_a_rebuild_does_not_wait_for_a_node_that_neither_the_operator_nor_a_disk_names() {
    static REBUILDS: AtomicU64 = AtomicU64::new(0);
    let summary = play(
        |layout| layout.config.cache_bytes = 0,
        async |stage| {
            let old = stage.client(READER).get(KEY).await;
            forget_two_nodes(&stage, Knows::NoDisk).await?;
            REBUILDS.fetch_add(1, Relaxed);
            rebuild_and_expect_a_wait(&stage, &old).await?;
            accept_and_expect_the_put(&stage, &old).await
        },
    );
    assert_eq!(REBUILDS.load(Relaxed), summary.runs, "some runs ended before the rebuild");
    summary.expect_no_violation();
}

#[test]
fn a_node_that_only_the_disks_know_of_can_be_given_up_at_once_or_later() {
    for is_at_once in [true, false] {
        holds(async move |stage| {
            forget_two_nodes(&stage, Knows::TheMembers).await?;
            LATE.into_iter().for_each(|node| stage.machine(node).die());
            if !is_at_once {
                stage.order(REBUILD).await?;
                until("they are awaited", || stage.map().is_unheard(&Machine::name(D))).await?;
            }
            stage.order(rebuild(&LATE, &[])).await?;
            until("nobody is awaited", || stage.map().unheard().next().is_none()).await
        });
    }
}

/// Writes wait for the seats to be saved, which C's node cannot do.
#[test]
fn puts_and_a_move_go_on_while_the_folder_of_another_member_hangs_or_fails() {
    for hangs in [true, false] {
        holds(async move |stage| {
            stage.add_newcomer().await?;
            stage.until_whole().await?;
            let (leaving, machine) = (stage.disk(A).id, stage.machine(C));
            stage.order(Operation::Drain(vec![leaving])).await?;
            until("D is joining", || !stage.disk(D).partitions.is_empty()).await?;
            machine.folder().set_hung(hangs);
            machine.folder().set_failing(!hangs);
            for _ in 0..20 {
                stage.put().await?;
                sleep(ms(50)).await;
            }
            until("the move has ended", || !stage.holders(KEY).contains(&leaving)).await?;
            stage.put().await?;
            machine.folder().set_hung(false);
            machine.folder().set_failing(false);
            Ok(())
        });
    }
}

#[test]
fn a_node_that_was_forgotten_is_not_waited_for() {
    holds(async |stage| {
        stage.let_reports_pass().await;
        stage.machine(WRITER).die();
        stage.order(Operation::ForgetNode(WRITER)).await?;
        stage.let_reports_pass().await;
        stage.registry.restore(State::default());
        stage.order(REBUILD).await?;
        until("nobody is awaited", || stage.map().unheard().next().is_none()).await
    });
}

#[test]
fn a_disk_that_joined_after_every_saved_map_hands_over_before_any_key_is_served() {
    holds(async |stage| {
        let backup = back_up(&stage).await;
        stage.machine(WRITER).add_drive();
        until("it serves", || !stage.machine(WRITER).replicas().is_empty()).await?;
        forget_a_move_to_the_writer(&stage, backup).await
    });
}

#[test]
fn so_does_a_disk_that_the_saved_maps_have_in_no_seat() {
    holds(async |stage| {
        stage.machine(WRITER).add_drive();
        until("it serves", || !stage.machine(WRITER).replicas().is_empty()).await?;
        stage.until_whole().await?;
        assert!(stage.disk(WRITER).partitions.is_empty());
        let backup = back_up(&stage).await;
        forget_a_move_to_the_writer(&stage, backup).await
    });
}

#[test]
fn a_disk_that_no_saved_map_knows_is_waited_for_while_it_cannot_be_read() {
    holds(async |stage| {
        let backup = back_up(&stage).await;
        stage.machine(WRITER).add_drive();
        until("it serves", || !stage.machine(WRITER).replicas().is_empty()).await?;
        write_after_a_move(&stage).await?;
        restore(&stage, backup);
        let drive = &stage.machine(WRITER).drives()[0];
        drive.disk().set_faults(Faults { failed: true, ..Faults::default() });
        stage.order(REBUILD).await?;
        stage.probe().await;
        drive.disk().set_faults(Faults::default());
        Ok(())
    });
}

#[test]
fn so_it_is_if_the_saved_maps_have_a_lost_disk_at_its_path() {
    holds(async |stage| {
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
        let mut backup = back_up(&stage).await;
        stage.wipe(A);
        stage.until_whole().await?;
        stage.put().await?;
        stage.machine(A).crash(Crash::Power);
        backup.1[0] = stage.snapshot(A);
        restore(&stage, backup);
        let drive = &stage.machine(A).drives()[0];
        drive.disk().set_faults(Faults { failed: true, ..Faults::default() });
        stage.order(REBUILD).await?;
        sleep(ms(4000)).await;
        assert!(stage.map().is_unheard(&Machine::name(A)));
        drive.disk().set_faults(Faults::default());
        Ok(())
    });
}

/// The saved maps seat A, which has the value, and no disk has the tombstone any more.
async fn rebuild_without_a_floor(stage: &Stage) -> Played {
    stage.add_newcomer().await?;
    stage.until_whole().await?;
    let folders = Vec::from_iter(stage.machines().iter().map(|it| it.folder().files()));
    let replaced = stage.disk(A).id;
    stage.machine(A).crash(Crash::Power);
    stage.give_up(A).await?;
    until("it is replaced", || !stage.holders(KEY).contains(&replaced)).await?;
    delete_without_trace(stage).await?;

    stage.registry.restore(State::default());
    for (machine, files) in stage.machines().into_iter().zip(folders) {
        machine.crash(Crash::Power);
        machine.folder().replace(files);
    }
    stage.machines().iter().for_each(|machine| machine.start());
    stage.order(REBUILD).await?;
    until("all have answered", || stage.map().unheard().next().is_none()).await?;
    stage.probe().await;
    let get = async || stage.client(READER).get(KEY).await.map(drop);
    until_nothing(async || match get().await {
        Err(Error::PossiblyStale) => None,
        other => Some(format!("the deleted key gives {other:?}")),
    })
    .await
}

#[test]
fn a_floor_that_every_saved_map_lacks_puts_older_keys_in_doubt() {
    holds(async |stage| rebuild_without_a_floor(&stage).await);
}

#[test]
fn a_floor_that_the_saved_maps_have_casts_no_doubt() {
    holds(async |stage| {
        delete_without_trace(&stage).await?;
        for _ in 0..2 {
            stage.registry.restore(State::default());
            [A, B, C, WRITER, READER].into_iter().for_each(|node| stage.restart(node));
            stage.order(REBUILD).await?;
            stage.until_whole().await?;
            assert_eq!(stage.map().doubted().count(), 0);
        }
        Ok(())
    });
}

/// The cluster's first map is all that is left, and new disks get the ids of the old ones.
#[test]
fn partitions_that_are_placed_anew_wait_for_the_disks_of_the_first_placement() {
    holds(async |stage| {
        let _slow = [A, B, C].map(|node| stage.hold(node, [D, NodeId(7), NodeId(8)], "LookUp"));
        go_back_to_the_founding(&stage);
        (0..3).for_each(|_| drop(stage.add_machine(1)));
        let unplaced = Vec::from_iter(stage.addresses().map(|it| stage.hold_change(it, "Place")));
        stage.machines().iter().for_each(|machine| machine.start());
        stage.order(REBUILD).await?;
        drop(unplaced);
        until("it is placed", || stage.map().partition_count() > 0).await?;
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn no_disk_is_erased_while_there_are_no_partitions_to_hand_over_to() {
    holds(async |stage| {
        let formats = trace::counted("format");
        go_back_to_the_founding(&stage);
        stage.machines().iter().for_each(|machine| machine.start());
        stage.order(REBUILD).await?;
        sleep(ms(5000)).await;
        assert_eq!((stage.map().partition_count(), trace::counted("format")), (0, formats));
        Ok(())
    });
}

#[test]
fn a_disk_notices_a_restored_registry_that_has_come_as_far_by_another_way() {
    holds(async |stage| {
        let (seen, name) = (stage.map().epoch(), Machine::name(WRITER));
        go_back_to_the_founding(&stage);
        for zone in 0..seen.0 {
            let (name, zone, address) = (name.clone(), zone.to_string(), name.clone());
            let delta = Change::encode(&[Change::PutNode { name, zone, address }]);
            let after = stage.registry.backup().head().expect("it is founded");
            stage.registry.execute(Call::Append { after, delta }).expect("nobody else writes");
        }
        stage.machines().iter().for_each(|machine| machine.start());
        stage.order(REBUILD).await
    });
}

#[test]
fn a_node_that_dies_before_it_has_answered_is_given_up_by_the_same_command() {
    holds(async |stage| {
        let answer = stage.hold_change(WRITER, "AnswerRollCall");
        stage.registry.restore(State::default());
        stage.order(REBUILD).await?;
        stage.until_caught(&answer, 1).await?;
        stage.machine(WRITER).die();
        sleep(ms(3000)).await;
        assert!(stage.client(READER).hanging_up_after(ms(500)).get(KEY).await.is_err());
        stage.order(rebuild(&[WRITER], &[])).await?;
        stage.until_whole().await
    });
}

/// The drive's durable state still opens, so an autopsy finds nothing wrong with it.
#[test]
fn a_drive_that_does_not_open_with_what_is_in_its_cache_does_not_hold_up_the_roll_call() {
    holds(async |stage| {
        let (machine, geometry) = (stage.machine(A), stage.layout.geometry);
        let (drive, sector_bytes) = (machine.drives().remove(0), geometry.sector_bytes as usize);
        let read = || drive.disk().peek(0, geometry.disk_bytes as usize);
        stage.let_reports_pass().await;
        stage.restart(A);
        let before = read();
        let superblock = || drive.disk().peek(0, sector_bytes);
        while superblock() == before[..sector_bytes] {
            sleep(Duration::from_micros(1)).await;
        }
        machine.crash(Crash::Process);
        // The opening has written a manifest, and a superblock that is not flushed names it.
        let after = read();
        let sectors = before.chunks(sector_bytes).zip(after.chunks(sector_bytes));
        for (offset, (was, is)) in (0..).step_by(sector_bytes).zip(sectors) {
            if was != is && offset >= SUPERBLOCK_AREA_BYTES {
                drive.disk().spoil_sector(offset);
            }
        }
        machine.start();
        stage.registry.restore(State::default());
        stage.order(REBUILD).await
    });
}

/// Two histories can each open a disk in the same epoch. If the map is rebuilt from the one in which
/// that opening has stopped, the other one could never be up.
#[test]
fn a_disk_that_serves_opens_again_if_the_map_has_its_opening_as_stopped() {
    holds(async |stage| {
        let (disk, opened_at) = (stage.disk(A).id, stage.disk(A).opened_at);
        let delta = Change::encode(&[Change::StopDisk { disk, opened_at, flush_count: 0 }]);
        let after = stage.registry.backup().head().expect("it is founded");
        stage.registry.execute(Call::Append { after, delta }).expect("nobody else writes");
        assert_eq!(stage.disk(A).presence, Presence::Silent);
        until("it is up", || stage.disk(A).presence == Presence::Up).await
    });
}

/// An operator's script may do that. The drive is being opened whenever a timer looks.
#[test]
fn a_useless_drive_that_is_offered_again_and_again_does_not_hold_up_the_roll_call() {
    holds_in_production(async |stage| {
        let disk = stage.disk(A).id;
        stage.wipe(A);
        until("it is lost", || stage.map().seated(disk).is_lost()).await?;
        let offers = async {
            loop {
                stage.machine(A).try_drive(0).await;
                sleep(Duration::from_micros(1)).await;
            }
        };
        let roll_call = async {
            stage.registry.restore(State::default());
            stage.order(REBUILD).await?;
            until("all have answered", || stage.map().unheard().next().is_none()).await
        };
        select(pin!(offers), pin!(roll_call)).await.factor_first().0
    });
}
