//! Logs on flash outlast power cuts, and are lost, swapped, rolled back, unmounted and taken away.

use std::fs;
use std::path::PathBuf;

use cairn::Status;
use cairn_bench::Probe;
use cairn_disk::{Control, Faults};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::harness::{cairn, eventually, succeeded};
use crate::isolation::{isolated, run, tool};
use crate::rig::{A, ALL, B, C, FEW, Rig};
use crate::{disks, firewall};

const OPTIONS: [&str; 2] = ["--flash-log-size", "8MiB"];
const NODES: [usize; 3] = [A, B, C];

fn folder(rig: &Rig, node: usize) -> PathBuf {
    rig.cluster.folder().join(format!("n{}/flash-log", node + 1))
}

/// What the folder has, by the part of each name before its dash.
fn kinds(rig: &Rig, node: usize) -> Vec<String> {
    let names = fs::read_dir(folder(rig, node)).unwrap().map(|it| it.unwrap().file_name());
    let mut kinds: Vec<String> =
        names.map(|it| it.to_str().unwrap().split('-').next().unwrap().into()).collect();
    kinds.sort();
    kinds
}

fn files_in(status: &Status, node: usize) -> Vec<PathBuf> {
    let logs = status.nodes[node].disks.iter().filter_map(|disk| disk.flash_log.clone());
    logs.map(|it| it.file).collect()
}

/// Waits until both disks of `node` have their logs on flash, and gives the files.
#[track_caller]
fn until_on_flash(rig: &Rig, node: usize) -> Vec<PathBuf> {
    let is_done = |status: &Status| {
        files_in(status, node).iter().filter(|it| it.exists()).count() == rig.disks(node).len()
    };
    files_in(&rig.cluster.wait_for_status("logs on flash", is_done), node)
}

fn on_flash(rig: Rig) -> Rig {
    NODES.into_iter().for_each(|node| drop(until_on_flash(&rig, node)));
    rig.expect_soon(A, Probe::Put, ALL);
    rig
}

/// How often a disk was found to have gone back.
fn old_disks(rig: &Rig) -> usize {
    rig.cluster.logs().iter().map(|(_, log)| log.matches("\"old-disk\"").count()).sum()
}

fn edit_config(rig: &Rig, node: usize, from: &str, to: &str) {
    let (path, text) =
        (rig.cluster.config_path(node), fs::read_to_string(rig.cluster.config_path(node)));
    assert!(text.as_ref().unwrap().contains(from), "{text:?}");
    fs::write(path, text.unwrap().replace(from, to)).unwrap();
}

/// From its next start on, the node makes and gives up nothing unasked.
fn as_in_production(rig: &Rig, node: usize) {
    edit_config(rig, node, "format_unasked = true", "format_unasked = false");
}

#[test]
fn every_acknowledged_write_survives_power_cuts_of_all_nodes_with_their_logs_on_flash() {
    isolated(|| {
        let mut rig = on_flash(Rig::start(&OPTIONS));
        for _ in 0..3 {
            rig.expect_soon(B, Probe::Put, 2);
            rig.expect_progress(&NODES);
            assert!(rig.metric(A, "cairn_disk_flash_log_written_bytes") > 1 << 20);
            rig.kill(&NODES);
            rig.start_nodes(&NODES);
            rig.expect_soon(C, Probe::Get, ALL);
        }
        assert_eq!(old_disks(&rig), 0);
        rig.finish();
    });
}

#[test]
fn flash_that_is_deleted_swapped_old_or_rotten_never_brings_an_old_value_back() {
    isolated(|| {
        let mut rig = on_flash(Rig::start(&OPTIONS));
        let harms: [fn(&[PathBuf]); 4] = [
            |files| fs::remove_dir_all(files[0].parent().unwrap()).unwrap(),
            |files| {
                disks::take_image(&files[0]);
                fs::copy(&files[1], &files[0]).unwrap();
                fs::copy(files[0].with_extension("image"), &files[1]).unwrap();
            },
            |files| files.iter().for_each(|file| disks::roll_back(file)),
            |files| {
                disks::flip_bits(&files[0], 200, &mut StdRng::seed_from_u64(1));
                disks::truncate(&files[1]);
            },
        ];
        for harm in harms {
            rig.wait_until_whole();
            let (files, before) = (until_on_flash(&rig, A), old_disks(&rig));
            files.iter().for_each(|file| disks::take_image(file));
            firewall::cut_off(C);
            rig.expect_soon(B, Probe::Delete, 3);
            rig.expect_soon(A, Probe::Put, 2);
            rig.kill(&[A]);
            harm(&files);
            firewall::cut_off_instead(B);
            rig.start_nodes(&[A]);
            eventually("it to be found old", || match old_disks(&rig) > before {
                true => Ok(()),
                false => Err("it was not".into()),
            });
            rig.attempt(C, Probe::Get, FEW);
            firewall::heal();
        }
        rig.finish();
    });
}

#[test]
fn flash_that_is_lost_on_all_nodes_gives_errors_and_no_old_values() {
    isolated(|| {
        let mut rig = on_flash(Rig::idle(&OPTIONS));
        rig.expect(B, Probe::Put, FEW);
        rig.kill(&NODES);
        NODES.into_iter().for_each(|node| fs::remove_dir_all(folder(&rig, node)).unwrap());
        rig.start_nodes(&NODES);
        rig.cluster.wait_for_status("doubts", |status| status.doubted > 0);
        assert!(rig.attempt(A, Probe::Get, FEW) > 0);
        rig.expect_soon(B, Probe::Put, ALL);
        rig.expect_soon(C, Probe::Get, ALL);
    });
}

#[test]
fn disks_wait_for_flash_that_is_not_mounted_and_go_on_without_it_only_when_told() {
    isolated(|| {
        let mut rig = on_flash(Rig::start(&OPTIONS));
        let (mounted, away) = (folder(&rig, A), folder(&rig, A).with_extension("away"));
        let says = |rig: &Rig, words: &str| {
            rig.cluster.wait_for_status(words, |it| format!("{it:?}").contains(words));
        };
        let unmount = |rig: &mut Rig| {
            fs::rename(&mounted, &away).unwrap();
            rig.start_nodes(&[A]);
            says(rig, "run `cairn admin give-up-flash n1`");
            rig.expect_progress(&[B, C]);
            assert!(!mounted.exists());
        };
        let files = until_on_flash(&rig, A);
        as_in_production(&rig, A);
        rig.kill(&[A]);
        // The drives change their names at the same boot.
        let names = rig.disks(A);
        let names = [&names[0], &names[1], &names[0].with_extension("aside")];
        for (from, to) in [(0, 2), (1, 0), (2, 1)] {
            fs::rename(names[from], names[to]).unwrap();
        }
        unmount(&mut rig);
        fs::rename(&away, &mounted).unwrap();
        assert_eq!(until_on_flash(&rig, A), [files[1].clone(), files[0].clone()]);
        rig.wait_until_whole();
        assert_eq!(old_disks(&rig), 0);

        rig.kill(&[A]);
        unmount(&mut rig);
        let refusal = rig.cluster.admin(&["give-up-flash", "n1"]).unwrap_err();
        assert!(refusal.contains("Nothing was done"), "{refusal}");
        rig.cluster.admin(&["give-up-flash", "n1", "--yes"]).unwrap();
        says(&rig, "mount the flash, and if it is new, make that folder");
        rig.wait_until_whole();
        assert!(old_disks(&rig) >= 2 && !mounted.exists());

        // The old logs are not written over, even now.
        let old = files.iter().map(|it| fs::read(away.join(it.file_name().unwrap())).unwrap());
        let old = Vec::from_iter(old);
        fs::rename(&away, &mounted).unwrap();
        until_on_flash(&rig, A);
        rig.expect_progress(&NODES);
        assert!(files.iter().zip(old).all(|(file, bytes)| fs::read(file).unwrap() == bytes));
        rig.finish();
    });
}

#[test]
fn flash_that_fails_or_hangs_stops_no_client_and_costs_no_write() {
    isolated(|| {
        let rig = on_flash(Rig::start(&OPTIONS));
        let failed = Faults { failed: true, ..Faults::default() };
        let fails = Control { faults: failed, ..Control::default() };
        for control in [fails, Control { slowdown: u32::MAX, ..Control::default() }] {
            control.apply_to(&folder(&rig, A)).unwrap();
            rig.cluster.wait_for_status("its disks to be out", |status| {
                status.nodes[A].disks.iter().all(|disk| disk.problem.is_some())
            });
            rig.expect_soon(A, Probe::Put, FEW);
            rig.expect_progress(&NODES);
            Control::default().apply_to(&folder(&rig, A)).unwrap();
            rig.wait_until_whole();
        }
        assert_eq!(old_disks(&rig), 0);
        rig.finish();
    });
}

#[test]
fn files_that_are_deleted_under_running_nodes_are_emptied_and_made_again() {
    isolated(|| {
        let mut rig = on_flash(Rig::idle(&OPTIONS));
        NODES.into_iter().for_each(|node| run(tool("rm").arg("-r").arg(folder(&rig, node))));
        NODES.into_iter().for_each(|node| drop(until_on_flash(&rig, node)));
        rig.kill(&NODES);
        rig.start_nodes(&NODES);
        rig.wait_until_whole();
        rig.expect_everything_readable(&[A]);
        assert_eq!(old_disks(&rig), 0);
    });
}

#[test]
fn a_disk_needs_its_flash_only_after_a_crash_and_then_leaves_it_if_it_is_taken_away() {
    isolated(|| {
        let mut rig = on_flash(Rig::idle(&OPTIONS));
        let (disk, flash) = (rig.disks(A).remove(0), folder(&rig, A));
        let check = |options: &[&str]| {
            let output = cairn().arg("check-disk").arg(&disk).args(options).output().unwrap();
            let printed = String::from_utf8_lossy(&output.stdout).into_owned();
            succeeded(output).map_err(|complaint| printed + &complaint)
        };
        as_in_production(&rig, A);
        rig.stop_cleanly(A);
        assert_eq!(kinds(&rig, A), ["spare", "spare"]);
        assert!(check(&[]).unwrap().contains("stopped cleanly"));

        rig.start_nodes(&[A]);
        until_on_flash(&rig, A);
        rig.wait_until_whole();
        rig.expect(A, Probe::Put, ALL);
        rig.kill(&[A]);
        assert_eq!(kinds(&rig, A), ["log", "log"]);
        assert!(check(&[]).unwrap_err().contains("--flash-log"));
        assert!(check(&["--without-flash"]).unwrap_err().contains("has lost its log on flash"));
        assert!(check(&["--flash-log", flash.to_str().unwrap()]).unwrap().contains("Damaged: 0."));

        edit_config(&rig, A, &format!("{}B", 8 << 20), "0B");
        rig.start_nodes(&[A]);
        eventually("the files to go", || match kinds(&rig, A) {
            none if none.is_empty() => Ok(()),
            some => Err(format!("{some:?}")),
        });
        rig.wait_until_whole();
        rig.kill(&[B, C]);
        rig.start_nodes(&[B]);
        rig.expect_soon(A, Probe::Get, ALL);
        assert_eq!(old_disks(&rig), 0);
    });
}
