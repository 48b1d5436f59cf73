//! Disks come back rolled back, empty or rotten.

use std::path::Path;
use std::time::Duration;

use cairn::WHOLE_PATH;
use cairn_bench::Probe;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::harness::eventually;
use crate::isolation::isolated;
use crate::rig::{A, ALL, B, C, FEW, Rig, WITNESS_KEYS, load_plan};
use crate::{disks, firewall};

/// Overwrites, deletes and creations that reach only A and B. Every other witness is overwritten.
fn write_without_c(rig: &Rig) {
    rig.expect(A, Probe::Delete, 4);
    rig.wait_until_whole();
    firewall::cut_off(C);
    rig.expect_progress(&[A, B]);
    rig.expect(B, Probe::Delete, 3);
    rig.expect(A, Probe::Put, 2);
}

/// Neither A nor C has the writes, and together they are two of three.
fn two_without_the_writes_are_no_quorum(
    options: &[&str],
    image_age: Duration,
    forget: impl FnOnce(&Rig),
) {
    let mut rig = Rig::start(options);
    rig.pause(A);
    rig.disks(A).iter().for_each(|disk| disks::take_image(disk));
    rig.resume(A);
    rig.expect_progress(&[A, B, C]);
    std::thread::sleep(image_age);
    write_without_c(&rig);

    rig.kill(&[A]);
    forget(&rig);
    // Before A returns, so that it has no chance to catch up.
    firewall::cut_off_instead(B);
    rig.start_nodes(&[A]);
    rig.cluster.wait_until_started(A);
    std::thread::scope(|scope| {
        for node in [A, B, C] {
            let rig = &rig;
            scope.spawn(move || {
                [Probe::Get, Probe::Head, Probe::List].map(|p| rig.attempt(node, p, FEW))
            });
        }
    });
    rig.finish();
}

#[test]
fn an_old_disk_and_a_node_that_was_cut_off_never_serve_the_old_value() {
    isolated(|| two_without_the_writes_are_no_quorum(&[], Duration::ZERO, roll_back_a));
}

/// A disk that had merely crashed would now be let back in, so A's must be known to be old.
#[test]
fn an_old_disk_never_serves_the_old_value_even_once_the_only_holder_is_given_up_for_dead() {
    let soon = ["--set", "cluster.rebuild_after=3s"];
    isolated(|| two_without_the_writes_are_no_quorum(&soon, Duration::from_secs(3), roll_back_a));
}

/// The image is so fresh that the counts which are saved once a second mostly miss the difference.
#[test]
fn a_disk_that_lacks_only_its_last_few_writes_is_known_to_be_old() {
    isolated(|| {
        let mut rig = Rig::idle(&["--set", "cluster.rebuild_after=3s"]);
        firewall::cut_off(C);
        rig.expect_soon(B, Probe::Put, ALL);
        rig.pause(A);
        rig.disks(A).iter().for_each(|disk| disks::take_image(disk));
        rig.resume(A);
        rig.expect_soon(B, Probe::Put, FEW);
        rig.kill(&[A]);
        roll_back_a(&rig);

        firewall::cut_off_instead(B);
        rig.start_nodes(&[A]);
        rig.cluster.wait_for_complaint(C, WHOLE_PATH, "lost writes that it had flushed");
        rig.cluster.wait_for_complaint(C, WHOLE_PATH, "away too long");
        rig.attempt(C, Probe::Get, FEW);
    });
}

/// Nothing tells a running node that its file has changed. It serves on, and is later restarted.
fn damage_under_a_running_node(damage: impl Fn(&Path)) {
    let mut rig = Rig::start(&[]);
    rig.disks(A).iter().for_each(|disk| disks::take_image(disk));
    write_without_c(&rig);
    rig.disks(A).iter().for_each(|disk| damage(disk));
    firewall::cut_off_instead(B);
    for _before_and_after_a_restart in 0..2 {
        rig.attempt(A, Probe::Get, FEW);
        rig.attempt(C, Probe::Get, FEW);
        rig.kill(&[A]);
        rig.start_nodes(&[A]);
    }
    rig.finish();
}

#[test]
fn a_disk_that_is_rolled_back_under_a_running_node_gives_no_old_value() {
    isolated(|| damage_under_a_running_node(disks::roll_back_in_place));
}

#[test]
fn a_disk_that_is_cut_short_under_a_running_node_gives_no_false_404() {
    isolated(|| damage_under_a_running_node(disks::truncate));
}

fn roll_back_a(rig: &Rig) {
    rig.disks(A).iter().for_each(|disk| disks::roll_back(disk));
}

#[test]
fn an_empty_disk_and_a_node_that_was_cut_off_never_serve_the_old_value() {
    isolated(|| two_without_the_writes_are_no_quorum(&[], Duration::ZERO, |rig| rig.wipe(A)));
}

fn the_synced_survivor_restores_everything(stopped_cleanly: bool) {
    let mut rig = Rig::start(&[]);
    rig.expect(B, Probe::Delete, 3);
    // Under load the survivor could fall behind at any moment, and would not be synced.
    rig.stop_loads();
    rig.wait_until_whole();
    if stopped_cleanly {
        rig.stop_cleanly(C);
    }
    rig.kill(&[A, B]);
    rig.wipe(A);
    rig.wipe(B);
    rig.start_nodes(if stopped_cleanly { &[A, B, C] } else { &[A, B] });
    rig.cluster.wait_until_started(C);
    rig.add_load(&load_plan(2));
    rig.expect_soon(A, Probe::Get, ALL);

    // What was restored is really on A and B.
    rig.wait_until_whole();
    rig.kill(&[C]);
    rig.expect_progress(&[A, B]);
    rig.expect(B, Probe::Get, ALL);
    rig.start_nodes(&[C]);
    rig.finish();
}

#[test]
fn two_of_three_are_wiped_and_the_running_survivor_restores_everything() {
    isolated(|| the_synced_survivor_restores_everything(false));
}

#[test]
fn two_of_three_are_wiped_and_the_cleanly_stopped_survivor_restores_everything() {
    isolated(|| the_synced_survivor_restores_everything(true));
}

#[test]
fn two_of_three_are_wiped_and_a_survivor_that_missed_writes_gives_no_old_value_or_false_404() {
    isolated(|| {
        let mut rig = Rig::start(&[]);
        write_without_c(&rig);
        // A put that was read but never acknowledged may go with its two disks; none is left open.
        rig.stop_loads();
        rig.kill(&[A, B]);
        rig.wipe(A);
        rig.wipe(B);
        firewall::heal();
        rig.start_nodes(&[A, B]);
        rig.attempt(C, Probe::Get, FEW);

        // New writes come to work again, and only then is the cluster in its final state.
        rig.expect_soon(C, Probe::Put, FEW);
        rig.expect_soon(A, Probe::Get, FEW);
        for node in [A, B, C] {
            for probe in [Probe::Get, Probe::Head, Probe::List] {
                let lost = WITNESS_KEYS / 2 - WITNESS_KEYS.div_ceil(2 * FEW);
                assert!(rig.attempt(node, probe, ALL) >= lost, "{probe:?} at node {node}");
            }
            rig.loads[0].sweep(node, Probe::Get, ALL);
        }
        rig.check();
    });
}

fn flip_bits(rig: &Rig, node: usize, count: usize) {
    let random = &mut StdRng::seed_from_u64(node as u64);
    rig.disks(node).iter().for_each(|disk| disks::flip_bits(disk, count, random));
}

#[test]
fn flipped_bits_on_one_node_after_another_are_repaired_from_the_others() {
    isolated(|| {
        let mut rig = Rig::start(&[]);
        for node in [A, B, C] {
            // So many that, without repair, some object would lose all three of its copies.
            flip_bits(&rig, node, 100);
            rig.nodes().into_iter().for_each(|node| rig.expect(node, Probe::Get, ALL));
            rig.expect(node, Probe::RangedGet, ALL);

            // The index and the log are read again only now.
            rig.kill(&[node]);
            rig.start_nodes(&[node]);
            rig.wait_until_whole();
            rig.cluster.admin(&["scrub"]).unwrap();
            eventually("the scrub to end", || match rig.metric(node, "cairn_scrubs_total") {
                scrubbed if scrubbed as usize >= rig.disks(node).len() => Ok(()),
                scrubbed => Err(format!("{scrubbed} disks are done")),
            });
            rig.wait_until_whole();
        }
        rig.finish();
    });
}

#[test]
fn flipped_bits_in_every_copy_give_errors_and_never_wrong_bytes() {
    isolated(|| {
        let rig = Rig::start(&[]);
        [A, B, C].into_iter().for_each(|node| flip_bits(&rig, node, 1000));
        eventually("an object to be unreadable", || {
            let reads = [(A, Probe::Get), (B, Probe::RangedGet), (C, Probe::Get)];
            let failed: usize =
                reads.map(|(node, probe)| rig.attempt(node, probe, ALL)).iter().sum();
            if failed > 0 { Ok(()) } else { Err("the flips missed".into()) }
        });
    });
}
