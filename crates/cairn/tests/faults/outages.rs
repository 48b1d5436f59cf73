//! Nodes are killed, paused and cut off, and their disks are left as that leaves them.

use std::time::Instant;

use cairn::WHOLE_PATH;
use cairn_bench::Probe;

use crate::firewall;
use crate::isolation::isolated;
use crate::rig::{A, ALL, B, C, FEW, Rig, WITNESS_KEYS, load_plan};

#[derive(Clone, Copy)]
enum Outage {
    Killed,
    Paused,
    CutOff,
}

impl Outage {
    fn begin(self, rig: &mut Rig, nodes: &[usize]) {
        match self {
            Self::Killed => rig.kill(nodes),
            Self::Paused => nodes.iter().for_each(|&node| rig.pause(node)),
            Self::CutOff => nodes.iter().copied().for_each(firewall::cut_off),
        }
    }

    fn end(self, rig: &mut Rig, nodes: &[usize]) {
        match self {
            Self::Killed => rig.start_nodes(nodes),
            Self::Paused => nodes.iter().for_each(|&node| rig.resume(node)),
            Self::CutOff => firewall::heal(),
        }
    }
}

/// Each node has a turn, so that one of them is the controller.
fn the_others_carry_on(outage: Outage) {
    let mut rig = Rig::start(&[]);
    for node in [A, B, C] {
        let others = rig.others(node);
        outage.begin(&mut rig, &[node]);
        rig.expect_progress(&others);
        rig.expect(others[0], Probe::Put, 2);
        rig.expect(others[1], Probe::Delete, 3);
        others.iter().for_each(|&other| rig.expect(other, Probe::Get, ALL));

        outage.end(&mut rig, &[node]);
        // It has missed those writes, and is asked for them at once.
        rig.expect_soon(node, Probe::Get, ALL);
        rig.wait_until_whole();
    }
    rig.finish();
}

#[test]
fn clients_of_the_others_carry_on_while_any_one_node_is_killed() {
    isolated(|| the_others_carry_on(Outage::Killed));
}

#[test]
fn clients_of_the_others_carry_on_while_any_one_node_is_paused() {
    isolated(|| the_others_carry_on(Outage::Paused));
}

#[test]
fn clients_of_the_others_carry_on_while_any_one_node_is_cut_off() {
    isolated(|| the_others_carry_on(Outage::CutOff));
}

fn no_write_is_acknowledged(outage: Outage) {
    let mut rig = Rig::start(&[]);
    // So that some of the deletes below are of absent keys, which must be refused too.
    rig.expect(A, Probe::Delete, 2 * FEW);
    outage.begin(&mut rig, &[A, B]);
    let alone_since = Some(Instant::now());
    for probe in [Probe::Delete, Probe::Put] {
        assert_eq!(rig.attempt(C, probe, FEW), WITNESS_KEYS.div_ceil(FEW), "{probe:?} succeeded");
    }
    assert!(
        rig.findings().last_acknowledged_write < alone_since,
        "one of the load's writes succeeded"
    );
    let refusals = rig.witnesses.findings().failed;
    assert!(refusals.keys().all(|cause| cause.starts_with("503")), "{refusals:?}");
    outage.end(&mut rig, &[A, B]);
    rig.finish();
}

#[test]
fn no_write_is_acknowledged_with_two_of_three_killed() {
    isolated(|| no_write_is_acknowledged(Outage::Killed));
}

#[test]
fn no_write_is_acknowledged_with_two_of_three_paused() {
    isolated(|| no_write_is_acknowledged(Outage::Paused));
}

#[test]
fn no_write_is_acknowledged_with_two_of_three_cut_off() {
    isolated(|| no_write_is_acknowledged(Outage::CutOff));
}

#[test]
fn every_acknowledged_write_survives_a_sigkill_of_all_nodes() {
    isolated(|| {
        let mut rig = Rig::start(&[]);
        for node in [A, B, C] {
            // The power goes the moment that these are acknowledged.
            rig.expect(node, Probe::Delete, 3);
            rig.expect(node, Probe::Put, 2);
            rig.kill(&[A, B, C]);
            rig.start_nodes(&[A, B, C]);
            rig.expect_soon(node, Probe::Get, ALL);
            rig.wait_until_whole();
            rig.expect_progress(&[A, B, C]);
        }
        rig.finish();
    });
}

/// All lose power, and A stays away.
fn lose_power_and_a(rig: &mut Rig) {
    rig.kill(&[A, B, C]);
    rig.start_nodes(&[B, C]);
}

fn the_others_serve_without_a(mut rig: Rig) {
    rig.expect_soon(B, Probe::Get, FEW);
    rig.add_load(&load_plan(2));
    for node in [B, C] {
        rig.expect_soon(node, Probe::Get, ALL);
        rig.expect_soon(node, Probe::Put, 2);
    }
    rig.expect_progress(&[B, C]);
    rig.stop_loads();
    rig.expect_everything_readable(&[B, C]);
}

#[test]
fn all_lose_power_and_one_never_returns_and_the_others_serve_without_waiting_for_it() {
    isolated(|| {
        let mut rig = Rig::start(&["--set", "cluster.rebuild_after=1day"]);
        // Under load a node can fall behind at any moment, which is the next test's case.
        rig.stop_loads();
        rig.expect(A, Probe::Put, 2);
        rig.wait_until_whole();
        lose_power_and_a(&mut rig);
        the_others_serve_without_a(rig);
    });
}

#[test]
fn all_lose_power_and_one_never_returns_and_another_had_missed_writes() {
    isolated(|| {
        let mut rig = Rig::start(&["--set", "cluster.rebuild_after=10s"]);
        rig.pause(C);
        rig.expect_progress(&[A, B]);
        rig.expect(A, Probe::Put, 2);
        rig.expect(B, Probe::Delete, 3);
        lose_power_and_a(&mut rig);
        // B may have lost its last flush unnoticed, and only A could tell. No timeout changes that.
        rig.cluster.wait_for_complaint(B, WHOLE_PATH, "away too long");
        rig.cluster.wait_for_complaint(B, WHOLE_PATH, "declare it lost");
        assert!(rig.attempt(B, Probe::Get, FEW) > 0);
        rig.cluster.admin(&["declare-lost", "n1", "--yes"]).expect("its disks are in the map");
        the_others_serve_without_a(rig);
    });
}
