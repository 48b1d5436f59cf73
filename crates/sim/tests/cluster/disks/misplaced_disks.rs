//! Drives that hold a disk of this cluster, and cannot serve as that disk where they are.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use cairn_cluster::{DiskSpec, DiskState, Env, Format, Host, Operation, Setup, key};
use cairn_disk::Image;
use cairn_map::NodeId;
use cairn_map::registry::Call;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::{Process, sleep};
use cairn_sim::cluster::machinery::{Drive, Hold, Message, REGISTRY, SimRuntime, trace};
use cairn_sim::cluster::{Crash, Folder, Layout, ms, until};
use cairn_sim::store::Rig;
use cairn_store::{Handle, Start, Version};

use crate::losses::accepting::lose_a_put;
use crate::stage::*;

/// Restarts `node` with one more drive, which holds `image`.
fn attach(stage: &Stage, node: NodeId, image: Image) {
    let machine = stage.machine(node);
    machine.crash(Crash::Power);
    machine.add_drive();
    stage.roll_back(node, machine.drives().len() - 1, image);
    machine.start();
}

fn state(stage: &Stage, node: NodeId, slot: usize) -> Option<DiskState> {
    Some(stage.machine(node).host()?.disks().get(slot)?.1.clone())
}

async fn accept_with_the_original_in(node: NodeId, stage: Stage) -> Played {
    let (value, original) = lose_a_put(&stage).await?;
    attach(&stage, node, original);
    until("it runs", || stage.machine(node).host().is_some()).await?;
    sleep(ms(1000)).await;
    stage.order(Operation::AcceptSurvivors).await?;
    stage.until_whole().await?;
    assert_eq!(stage.client(READER).get(KEY).await, Ok(Some(value)));
    assert_eq!(stage.disk(A).path, "0", "the drive that the map has goes on serving");
    Ok(())
}

#[test]
fn an_original_beside_its_backup_hands_over_before_survivors_are_accepted() {
    holds(async |stage| accept_with_the_original_in(A, stage).await);
}

#[test]
fn so_does_a_disk_in_the_wrong_node() {
    holds(async |stage| accept_with_the_original_in(WRITER, stage).await);
}

/// The first drive got the id in a history that is lost, where it had replaced a member.
#[test]
fn one_id_on_two_drives_of_a_node_does_not_stop_the_roll_call() {
    holds(async |stage| {
        stage.let_reports_pass().await;
        let registry = stage.registry.backup();
        let folders = Vec::from_iter(stage.machines().iter().map(|it| it.folder().files()));
        let (drives, member) = ([B, C].map(|node| (node, stage.snapshot(node))), stage.disk(A).id);
        stage.wipe(A);
        until("it is replaced", || !stage.holders(KEY).contains(&member)).await?;
        let id = stage.disk(A).id;

        for (machine, files) in stage.machines().into_iter().zip(folders) {
            machine.crash(Crash::Power);
            machine.folder().replace(files);
        }
        drives.into_iter().for_each(|(node, image)| stage.roll_back(node, 0, image));
        stage.registry.restore(registry);
        // As an operator might wrongly do while A is away. Otherwise no second history would begin.
        let run = stage.registry.backup().run().id;
        stage.registry.execute(Call::Vouch { run }).expect("it is in that run");
        stage.machines().iter().for_each(|machine| machine.start());
        until("the first is read", || matches!(state(&stage, A, 0), Some(DiskState::Unused(_))))
            .await?;
        stage.machine(A).add_drive();
        until("the second has its id", || state(&stage, A, 1) == Some(DiskState::Serving(id)))
            .await?;

        stage.order(REBUILD).await?;
        until("all have answered", || stage.map().unheard().next().is_none()).await?;
        stage.until_whole().await?;
        assert_eq!(state(&stage, A, 1), Some(DiskState::Serving(id)));
        Ok(())
    });
}

#[test]
fn leave_to_format_ends_with_the_attempt_that_is_refused() {
    holds_in_production(async |stage| {
        let lost = stage.disk(A).id;
        stage.order(Operation::DeclareLost(vec![lost])).await?;
        let machine = stage.machine(A);
        let is_left_alone =
            || state(&stage, A, 0).is_some_and(|it| it.to_string().contains("replace"));
        until("it has handed over", is_left_alone).await?;
        sleep(ms(100)).await;

        let unheard = stage.cut(A, [B, C]);
        machine.offer_drives();
        until("it is refused", || state(&stage, A, 0) == Some(DiskState::Kept(lost))).await?;
        drop(unheard);
        until("it is dealt with", || is_left_alone() || !machine.replicas().is_empty()).await?;
        assert!(machine.replicas().is_empty(), "it was formatted after the refusal");
        Ok(())
    });
}

/// Starts a process with A's name and address, an empty folder, and `image` on its drive. Calls to A
/// still reach A. The flag is set when the clone ends itself.
fn start_clone(stage: &Stage, image: Option<Image>) -> (Process, Arc<AtomicBool>) {
    launch_clone(stage, image, Address::Shared)
}

/// What a clone has of A's address.
#[derive(Clone, Copy, PartialEq)]
enum Address {
    Shared,
    /// Calls to A reach the clone from its start on.
    Taken,
    /// It knows that the address does not lead to it, as a node that has moved does.
    Left,
}

fn launch_clone(stage: &Stage, image: Option<Image>, claim: Address) -> (Process, Arc<AtomicBool>) {
    let (process, map) = (Process::start("clone".into()), stage.map());
    let Layout { geometry, timing, store, upkeep, config, .. } = stage.layout.clone();
    let drive = Drive::new(geometry.disk_bytes, geometry.sector_bytes as usize, timing);
    image.into_iter().for_each(|image| drive.disk().roll_back(image));
    let (path, device) = (stage.disk(A).path, drive.plug_into(process));
    let disks = vec![DiskSpec { path, device, geometry, store, format: Format::Never }];
    let cairn_map::Node { name, zone, address, .. } = map.node(A).expect("it joined").clone();
    let archive = Arc::new(Folder::default());
    let setup = Setup {
        name,
        zone,
        address,
        holds_address: claim != Address::Left,
        disks,
        absent: Vec::new(),
        upkeep,
        archive,
    };
    let env = Env {
        runtime: Arc::new(SimRuntime::new(process)),
        transport: stage.network.transport(WRITER),
        registry: stage.registry.client(WRITER),
    };
    let has_ended = Arc::new(AtomicBool::new(false));
    let (flag, network) = (has_ended.clone(), stage.network.clone());
    process.spawn(async move {
        let host = Host::start(env, config, setup).await.expect("the map is readable");
        if claim == Address::Taken {
            network.listen(A, process, host.node().clone());
        }
        host.until_identity_is_lost().await;
        flag.store(true, SeqCst);
    });
    (process, has_ended)
}

fn as_in_production(layout: &mut Layout) {
    layout.formats_unasked = false;
    layout.upkeep.alone_after = layout.upkeep.report_every * 4;
}

/// Leaves the clone with nothing but the reports to go by.
fn silence_peers(stage: &Stage) -> Hold {
    stage.network.hold(|it| (it.text)().starts_with("WhoIs"))
}

/// The clone is left running after it should have ended. A must be none the worse for it.
async fn outlast_a_clone(stage: &Stage, image: Option<Image>) -> Played {
    let (process, has_ended) = start_clone(stage, image);
    for _ in 0..300 {
        sleep(ms(20)).await;
        assert!(!stage.disk(A).is_lost(), "the clone had a healthy disk recorded as lost");
        assert!(stage.disk(A).rolled_back.is_empty(), "it had one recorded as rolled back");
    }
    process.kill();
    assert!(has_ended.load(SeqCst), "the clone runs on");
    Ok(())
}

#[test]
fn a_clone_with_the_same_ip_address_has_no_healthy_disk_recorded_as_lost() {
    let counters = holds_with(as_in_production, async |stage| {
        let _unheard = silence_peers(&stage);
        outlast_a_clone(&stage, None).await
    });
    assert_eq!(counters.get("identity_lost"), 0, "the original gave way");
}

#[test]
fn a_clone_with_the_same_ip_address_and_an_old_disk_has_none_recorded_as_rolled_back() {
    let counters = holds_with(as_in_production, async |stage| {
        let image = stage.snapshot(A);
        stage.put().await?;
        stage.let_reports_pass().await;
        let _unheard = silence_peers(&stage);
        outlast_a_clone(&stage, Some(image)).await
    });
    assert_eq!(counters.get("identity_lost"), 0, "the original gave way");
}

#[test]
fn a_node_that_starts_together_with_its_clone_keeps_its_disk() {
    let counters = holds_with(as_in_production, async |stage| {
        let _unheard = silence_peers(&stage);
        stage.restart(A);
        outlast_a_clone(&stage, None).await
    });
    assert_eq!(counters.get("identity_lost"), 0, "the original gave way");
}

/// Its peers still reach it, and only the registry is asked.
#[test]
fn a_clone_has_no_disk_recorded_as_lost_while_its_original_is_cut_off_from_the_registry() {
    holds_with(as_in_production, async |stage| {
        let _cut = stage.cut(REGISTRY, [A]);
        outlast_a_clone(&stage, None).await
    });
}

#[test]
fn a_clone_with_a_current_disk_does_not_take_over_from_its_original() {
    holds_with(as_in_production, async |stage| {
        stage.let_reports_pass().await;
        outlast_a_clone(&stage, Some(stage.snapshot(A))).await
    });
}

/// Nothing could tell the clone from a restart. Both have been alone for long when they meet.
#[test]
fn a_clone_that_started_while_its_original_was_cut_off_from_all_ends_when_that_is_back() {
    let counters = holds_with(as_in_production, async |stage| {
        sleep(ms(3000)).await;
        let (away, opened_at) = (stage.isolate(A), stage.disk(A).opened_at);
        let (clone, has_ended) = start_clone(&stage, Some(stage.snapshot(A)));
        until("the clone has opened its disk", || stage.disk(A).opened_at > opened_at).await?;
        sleep(ms(3000)).await;
        drop(away);
        until("the clone ends", || has_ended.load(SeqCst)).await?;
        clone.kill();
        Ok(())
    });
    assert_eq!(counters.get("identity_lost"), 0, "the original gave way");
}

/// Starts a clone while A is down, and A once the clone has put a disk in the map's care or had A's
/// recorded as lost. Only A and B have the last put.
async fn return_to_a_clone(
    stage: &Stage,
    is_current: bool,
) -> Result<(Process, Arc<AtomicBool>), Violation> {
    stage.put_without(C).await?;
    stage.machine(A).crash(Crash::Power);
    let disk = stage.disk(A);
    let clone = start_clone(stage, is_current.then(|| stage.snapshot(A)));
    let is_noticed = |it: &cairn_map::Disk| it.is_lost() || it.opened_at > disk.opened_at;
    until("it has A's place", || stage.map().disk(disk.id).is_none_or(is_noticed)).await?;
    sleep(ms(3000)).await;
    stage.machine(A).start();
    Ok(clone)
}

#[test]
fn a_clone_that_started_while_its_original_was_down_costs_no_write_and_no_right_answer() {
    for is_current in [false, true] {
        holds_with(as_in_production, async move |stage| {
            let (clone, _) = return_to_a_clone(&stage, is_current).await?;
            for _ in 0..2 {
                stage.probe().await;
                stage.put().await?;
            }
            clone.kill();
            if stage.disk(A).is_lost() {
                stage.add_newcomer().await?;
            }
            Ok(())
        });
    }
}

#[test]
fn a_node_does_not_give_way_to_a_clone_that_started_while_it_was_down() {
    let counters = holds_with(as_in_production, async |stage| {
        let (clone, _) = return_to_a_clone(&stage, true).await?;
        sleep(ms(6000)).await;
        clone.kill();
        Ok(())
    });
    assert_eq!(counters.get("identity_lost"), 0, "the original gave way");
}

/// An init system starts the clone again, sooner than the original can find itself alone.
#[test]
fn a_node_takes_its_place_back_from_a_clone_that_no_peer_has_reached() {
    let counters = holds_with(as_in_production, async |stage| {
        let (mut clone, disk) = (return_to_a_clone(&stage, true).await?, stage.disk(A).id);
        let image = stage.snapshot(A);
        for _ in 0..10 {
            until("the clone ends", || clone.1.load(SeqCst)).await?;
            clone.0.kill();
            sleep(stage.layout.upkeep.alone_after / 2).await;
            clone = start_clone(&stage, Some(image.clone()));
        }
        assert_eq!(state(&stage, A, 0), Some(DiskState::Serving(disk)));
        clone.0.kill();
        Ok(())
    });
    assert_eq!(counters.get("identity_lost"), 0, "the original gave way");
}

/// Has A restart where no call comes to it, and gives the address to a clone once A serves.
async fn lose_the_address(stage: &Stage, image: Option<Image>) -> Result<Process, Violation> {
    let calls = stage.network.hold(|it| it.to == A && it.from != REGISTRY);
    stage.restart(A);
    until("A serves", || !stage.machine(A).replicas().is_empty()).await?;
    let (clone, _) = launch_clone(stage, image, Address::Taken);
    sleep(ms(200)).await;
    drop(calls);
    Ok(clone)
}

/// A must keep its disk, and go on serving it.
async fn outlast_a_usurper(stage: &Stage, clone: Process) -> Played {
    sleep(ms(6000)).await;
    assert_eq!(trace::counted("identity_lost"), 0, "the original gave way");
    assert_eq!(trace::counted("old-disk"), 0, "its disk was recorded as rolled back");
    assert!(!stage.disk(A).is_lost());
    clone.kill();
    stage.restart(A);
    Ok(())
}

#[test]
fn a_blank_clone_that_has_taken_the_address_does_not_stop_a_node_that_nobody_reaches() {
    holds_with(as_in_production, async |stage| {
        outlast_a_usurper(&stage, lose_the_address(&stage, None).await?).await
    });
}

/// Restarts A. A clone has the address by the time that A's peers look whom they reach.
async fn start_beside_a_usurper(
    stage: &Stage,
    image: Option<Image>,
    meanwhile: impl Future<Output = ()>,
) -> Result<(Process, Arc<AtomicBool>), Violation> {
    let question = stage.hold(A, [B, C, WRITER, READER], "WhoIs");
    stage.restart(A);
    stage.until_caught(&question, 1).await?;
    meanwhile.await;
    let clone = launch_clone(stage, image, Address::Taken);
    sleep(ms(30)).await;
    question.release();
    Ok(clone)
}

/// What is on A's drive before a put that all three take.
async fn old_image(stage: &Stage) -> Result<Option<Image>, Violation> {
    let image = stage.snapshot(A);
    stage.put().await?;
    stage.let_reports_pass().await;
    Ok(Some(image))
}

#[test]
fn nor_does_it_keep_that_node_from_starting() {
    holds_with(as_in_production, async |stage| {
        outlast_a_usurper(&stage, start_beside_a_usurper(&stage, None, async {}).await?.0).await
    });
}

/// The power was cut, and the map has yet to hear that B and C are not back. They may never be.
#[test]
fn an_old_clone_does_not_stop_a_node_whose_partners_are_up_only_in_the_map() {
    for away in [&[B, C][..], &[B]] {
        holds_with(as_in_production, async move |stage| {
            let image = old_image(&stage).await?;
            away.iter().for_each(|&node| stage.machine(node).crash(Crash::Power));
            let (clone, has_ended) = start_beside_a_usurper(&stage, image, async {}).await?;
            // Its reports call A's disk old, and A would believe the last of them at its next start.
            until("the clone ends", || has_ended.load(SeqCst)).await?;
            outlast_a_usurper(&stage, clone).await?;
            away.iter().for_each(|&node| stage.machine(node).start());
            Ok(())
        });
    }
}

#[test]
fn one_call_keeps_a_node_that_is_starting_from_giving_way_to_an_old_clone() {
    holds_with(as_in_production, async |stage| {
        let image = old_image(&stage).await?;
        let call = async {
            stage.client(WRITER).hanging_up_after(ms(20)).put(KEY, 100).await.ok();
        };
        outlast_a_usurper(&stage, start_beside_a_usurper(&stage, image, call).await?.0).await
    });
}

#[test]
#[should_panic(expected = "all say: the original gave way")]
fn known_issue_an_old_clone_that_takes_the_address_replaces_a_node_that_has_had_no_call() {
    holds_with(as_in_production, async |stage| {
        let image = old_image(&stage).await?;
        outlast_a_usurper(&stage, start_beside_a_usurper(&stage, image, async {}).await?.0).await
    });
}

async fn return_after_a_blank_clone(stage: Stage) -> Played {
    let disk = stage.disk(A).id;
    stage.put_without(C).await?;
    stage.machine(A).crash(Crash::Power);
    let (clone, _) = start_clone(&stage, None);
    sleep(ms(10_000)).await;
    stage.machine(A).start();
    clone.kill();
    sleep(ms(6000)).await;
    assert!(stage.map().disk(disk).is_some_and(|it| !it.is_lost()), "its healthy disk is lost");
    Ok(())
}

#[test]
fn a_disk_that_was_taken_for_blank_is_taken_back_and_brings_no_removed_bucket_along() {
    holds_in_production(async |stage| {
        let (writer, disk) = (stage.client(WRITER), stage.disk(A).id);
        let bucket = writer.find_or_create_bucket("albums").await.expect("all is well");
        let client = writer.in_bucket(bucket.clone());
        client.put(KEY, 100).await.expect("all is well");
        stage.machine(A).stop().await;
        let (clone, _) = start_clone(&stage, None);
        let is_lost = || stage.map().disk(disk).is_none_or(|it| it.is_lost());
        until("it is taken for blank", is_lost).await?;
        client.delete(KEY).await.expect("two members are there");
        client.remove_bucket().await.expect("it is empty");
        stage.machine(A).start();
        clone.kill();
        sleep(ms(10_000)).await;
        assert!(!is_lost(), "a sound disk needs an operator");
        stage.until_whole().await?;
        assert!(stage.map().bucket(bucket.id).is_none(), "its removal was undone");
        Ok(())
    });
}

#[test]
fn a_disk_that_a_blank_clone_had_recorded_as_lost_is_taken_back() {
    holds_with(as_in_production, return_after_a_blank_clone);
}

#[test]
#[should_panic(expected = "all say: its healthy disk is lost")]
fn known_issue_a_blank_clone_has_the_disk_of_a_node_that_is_down_recorded_as_lost() {
    holds_with(as_in_production, async |stage| {
        // The rebuild then has somewhere to go.
        stage.add_newcomer().await?;
        stage.until_whole().await?;
        return_after_a_blank_clone(stage).await
    });
}

#[test]
#[should_panic(expected = "the original gave way")]
fn known_issue_a_node_gives_way_to_a_clone_that_came_first_while_a_partner_is_behind() {
    let counters = holds_with(as_in_production, async |stage| {
        let _behind = stage.hold_rounds(C);
        let (clone, _) = return_to_a_clone(&stage, true).await?;
        sleep(ms(6000)).await;
        clone.kill();
        Ok(())
    });
    assert_eq!(counters.get("identity_lost"), 0, "the original gave way");
}

/// The clone runs only while A is down, and not for long enough to record anything in the map.
#[test]
#[should_panic(expected = "all say: its current disk was recorded as rolled back")]
fn known_issue_the_last_report_of_an_old_clone_has_a_current_disk_recorded_as_rolled_back() {
    holds_with(as_in_production, async |stage| {
        let image = old_image(&stage).await?;
        stage.machine(A).crash(Crash::Power);
        let (clone, _) = start_clone(&stage, image);
        stage.let_reports_pass().await;
        clone.kill();
        assert_eq!(trace::counted("old-disk"), 0, "the clone ran for too long");
        stage.machine(A).start();
        sleep(ms(6000)).await;
        assert_eq!(trace::counted("old-disk"), 0, "its current disk was recorded as rolled back");
        Ok(())
    });
}

/// Raises the flush count of `image`, as garbage collection may as soon as a store is open.
fn flushed_further(stage: &Stage, image: Image) -> Image {
    let rig = Rig::new(stage.layout.geometry, 0, 0);
    rig.disk().roll_back(image);
    let start = Handle::start(rig.device(), Start::Existing, Default::default(), 0, drop);
    let (store, _) = rig.drive(start, u64::MAX).expect("it ends").expect("it opens");
    for counter in 0..20 {
        let write = store.delete(key::local(b"filler"), Version { counter, ..Version::default() });
        rig.drive(write, u64::MAX).expect("it ends").expect("it has room");
    }
    rig.disk().snapshot()
}

/// A's last start finds what it does in the scene before: a report that calls its disk old, and a
/// folder that does not.
#[test]
fn a_disk_that_only_the_last_report_calls_old_is_recorded_as_rolled_back() {
    holds_with(as_in_production, async |stage| {
        let (image, folder) = stage.back_up(A);
        stage.put().await?;
        stage.let_reports_pass().await;
        stage.bring_back(A, image);
        stage.let_reports_pass().await;
        stage.machine(A).crash(Crash::Power);
        assert_eq!(trace::counted("old-disk"), 0, "it was recorded too soon");
        stage.restore(A, (flushed_further(&stage, stage.snapshot(A)), folder));
        stage.machine(A).start();
        sleep(ms(6000)).await;
        assert_eq!(trace::counted("old-disk"), 1, "the old disk passed for current");
        Ok(())
    });
}

#[test]
fn nor_does_an_old_one_while_the_node_has_one_of_the_two_copies_of_a_write() {
    holds_with(as_in_production, async |stage| {
        let (image, _behind) = (stage.snapshot(A), stage.hold_rounds(C));
        stage.put_without(C).await?;
        stage.let_reports_pass().await;
        outlast_a_usurper(&stage, lose_the_address(&stage, Some(image)).await?).await
    });
}

/// A closes its disk when it reads the clone's report, and is slow to open it again.
#[test]
fn an_old_clone_that_has_taken_the_address_does_not_stop_a_node_that_has_had_calls() {
    holds_with(as_in_production, async |stage| {
        let image = old_image(&stage).await?;
        let (reopening, reports) = (stage.hold_change(A, "OpenDisk"), stage.cut(REGISTRY, [A]));
        let (clone, _) = launch_clone(&stage, image, Address::Taken);
        sleep(ms(700)).await;
        drop(reports);
        sleep(ms(2000)).await;
        reopening.release();
        outlast_a_usurper(&stage, clone).await
    });
}

/// The questions of its earlier lives are passed on to a later one, and its own are never answered.
#[test]
fn a_node_that_restarts_neither_stops_nor_hangs_when_its_peers_are_slow_to_say_whom_they_reach() {
    let counters = holds_with(as_in_production, async |stage| {
        for pause in [0, 5, 20, 100, 700] {
            let late = silence_peers(&stage);
            stage.restart(A);
            until("A serves", || !stage.machine(A).replicas().is_empty()).await?;
            stage.restart(A);
            sleep(ms(pause)).await;
            late.release();
            stage.until_whole().await?;
        }
        Ok(())
    });
    assert_eq!(counters.get("identity_lost"), 0);
}

/// No peer can tell it of the original. C misses each put, and B is avoided by some gets.
#[test]
fn a_clone_that_is_taken_for_its_original_causes_no_wrong_answer() {
    for is_current in [false, true] {
        holds_with(as_in_production, async move |stage| {
            stage.let_reports_pass().await;
            let cut = (stage.cut(REGISTRY, (!is_current).then_some(A)), silence_peers(&stage));
            let (clone, _) = start_clone(&stage, is_current.then(|| stage.snapshot(A)));
            for _ in 0..2 {
                let without_c = stage.cut(WRITER, [C]);
                stage.client(WRITER).hanging_up_after(ms(1000)).put(KEY, 100).await.ok();
                drop(without_c);
                stage.probe().await;
            }
            clone.kill();
            drop(cut);
            if stage.disk(A).is_lost() {
                stage.add_newcomer().await?;
            }
            Ok(())
        });
    }
}

/// A and B had the put, and B is away. A is restarted sooner than it can find itself alone, and the
/// registry goes away in its last wait.
#[test]
fn a_blank_or_old_disk_takes_part_in_nothing_while_its_node_waits_for_a_twin() {
    for is_blank in [false, true] {
        let waits_long = |layout: &mut Layout| layout.upkeep.alone_after = ms(4000);
        holds_with(waits_long, async move |stage| {
            let image = if is_blank { Image::default() } else { stage.snapshot(A) };
            stage.put_without(C).await?;
            let (disk, away) = (stage.disk(A), stage.isolate(B));
            stage.bring_back(A, image);
            for _ in 0..2 {
                stage.client(READER).hanging_up_after(ms(1000)).get(KEY).await.ok();
                assert!(stage.machine(A).replicas().is_empty());
                stage.restart(A);
            }
            sleep(ms(1000)).await;
            let no_registry = stage.isolate(REGISTRY);
            stage.probe().await;
            assert!(stage.machine(A).replicas().is_empty());
            drop(no_registry);
            let is_noticed = |it: &cairn_map::Disk| it.is_lost() || it.opened_at > disk.opened_at;
            until("it is noticed", || stage.map().disk(disk.id).is_none_or(is_noticed)).await?;
            stage.probe().await;
            drop(away);
            Ok(())
        });
    }
}

/// The reports of its earlier lives, which served more, reach the registry only after it has started.
#[test]
fn a_node_that_restarts_quickly_does_not_take_its_former_self_for_a_twin() {
    let counters = holds_with(as_in_production, async |stage| {
        for pause in [0, 5, 20, 100, 700] {
            let late = stage.hold_reports();
            stage.let_reports_pass().await;
            stage.restart(A);
            sleep(ms(pause)).await;
            late.release();
            until("A serves", || !stage.machine(A).replicas().is_empty()).await?;
        }
        Ok(())
    });
    assert_eq!(counters.get("identity_lost"), 0);
}

/// Each gets one report through, as every start must, and so neither learns that it is alone.
#[test]
fn only_a_start_that_misses_a_disk_waits_to_see_whether_it_has_a_twin() {
    holds_in_production(async |stage| {
        stage.machine(A).crash(Crash::Power);
        stage.roll_back(B, 0, Image::default());
        let unreported = [A, B].map(|node| {
            let sent = Cell::new(0);
            stage.network.hold(move |it: &Message| {
                let is_report = it.from == node && it.to == REGISTRY && (it.text)() == "Report";
                is_report && sent.replace(sent.get() + 1) > 0
            })
        });
        [A, B].into_iter().for_each(|node| stage.machine(node).start());
        until("A serves", || !stage.machine(A).replicas().is_empty()).await?;
        until("B says why it waits", || {
            state(&stage, B, 0).is_some_and(|it| it.to_string().ends_with("takes reports"))
        })
        .await?;
        assert!(!stage.disk(B).is_lost());
        drop(unreported);
        until("the loss is recorded", || stage.disk(B).is_lost()).await
    });
}

/// Everything is restored, the registry too, so the original's versions are from epochs yet to come.
#[test]
fn an_original_that_has_seen_a_later_map_does_not_hand_over_until_the_registry_is_rebuilt() {
    holds(async |stage| {
        stage.let_reports_pass().await;
        let registry = stage.registry.backup();
        let folders = Vec::from_iter(stage.machines().iter().map(|it| it.folder().files()));
        let drives = [A, B, C].map(|node| (node, stage.snapshot(node)));
        for _ in 0..10 {
            stage.restart(A);
            stage.until_whole().await?;
        }
        stage.put().await?;
        let original = stage.snapshot(A);

        for (machine, files) in stage.machines().into_iter().zip(folders) {
            machine.crash(Crash::Power);
            machine.folder().replace(files);
        }
        drives.into_iter().for_each(|(node, image)| stage.roll_back(node, 0, image));
        stage.registry.restore(registry);
        stage.machines().iter().for_each(|machine| machine.start());
        stage.until_whole().await?;
        let value = stage.client(WRITER).put(KEY, 200).await.expect("all are well");

        attach(&stage, A, original);
        until("it is read", || matches!(state(&stage, A, 1), Some(DiskState::Unused(_)))).await?;
        sleep(ms(2000)).await;
        assert_eq!(stage.client(READER).get(KEY).await, Ok(Some(value)));
        let advice = state(&stage, A, 1).expect("it is attached").to_string();
        assert!(advice.ends_with("rebuild the registry"), "{advice}");
        stage.machine(A).crash(Crash::Power);
        stage.roll_back(A, 1, Image::default());
        stage.machine(A).start();
        Ok(())
    });
}

/// Whether a process that has A's name elsewhere ends itself, if `meanwhile` comes during its wait.
/// It has no disk, so it can never take A's place.
async fn ends_as_a_twin(stage: &Stage, meanwhile: impl FnOnce()) -> bool {
    let silent_after = stage.layout.upkeep.silent_after;
    let (process, has_ended) = launch_clone(stage, None, Address::Left);
    sleep(silent_after / 2).await;
    meanwhile();
    sleep(silent_after * 4).await;
    process.kill();
    has_ended.load(SeqCst)
}

#[test]
fn a_node_that_has_moved_takes_no_restore_of_the_registry_for_a_twin() {
    for event in ["wiped", "restored", "turned back", "restored to a later backup"] {
        holds(async move |stage| {
            stage.let_reports_pass().await;
            let earlier = stage.registry.backup();
            stage.let_reports_pass().await;
            stage.machine(A).crash(Crash::Power);
            sleep(ms(100)).await;
            let later = stage.registry.backup();
            if event == "restored to a later backup" {
                stage.registry.restore(earlier.clone());
            }
            let has_ended = ends_as_a_twin(&stage, || match event {
                "wiped" => stage.registry.restore(Default::default()),
                "restored" => stage.registry.restore(earlier),
                "turned back" => stage.registry.turn_back(earlier),
                _ => stage.registry.restore(later),
            });
            assert!(!has_ended.await, "it found a twin in a registry that was {event}");
            stage.machine(A).start();
            Ok(())
        });
    }
}

/// The original answers no probe, so only its reports show it.
#[test]
fn a_twin_at_another_address_ends_though_the_registry_restarts_during_its_wait() {
    holds(async |stage| {
        let _unanswered = stage.hold(WRITER, [A], "Probe");
        assert!(ends_as_a_twin(&stage, || stage.registry.restart()).await, "the twin runs on");
        Ok(())
    });
}

#[test]
fn a_node_that_has_moved_takes_no_later_snapshot_of_the_registry_for_a_twin() {
    holds(async |stage| {
        stage.let_reports_pass().await;
        let earlier = stage.registry.backup();
        stage.let_reports_pass().await;
        stage.machine(A).crash(Crash::Power);
        sleep(ms(100)).await;
        let later = stage.registry.backup();
        stage.registry.turn_back(earlier);
        assert!(!ends_as_a_twin(&stage, || stage.registry.turn_back(later)).await, "it found one");
        stage.machine(A).start();
        Ok(())
    });
}
