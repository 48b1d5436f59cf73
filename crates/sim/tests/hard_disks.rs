//! The `hard-disks` command, which designs are judged by.

#![cfg(test)]

use std::process::Command;

fn run(options: &str) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_hard-disks"));
    let output = command.args(options.split_whitespace()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// The milliseconds of a disk's second that go to `activity`.
fn busy_ms(report: &str, activity: &str) -> u32 {
    let row = report.lines().find(|line| line.trim_start().starts_with(&format!("{activity} ")));
    row.map_or(0, |row| row.split_whitespace().nth(4).unwrap().parse().unwrap())
}

#[test]
fn it_repeats_itself_and_charges_each_activity_only_when_there_is_some() {
    const DISKS: &str = "--size 4KiB..512KiB --disks 1 --disk-gib 1 --phase 60x10";
    let aged = format!("{DISKS} --full 70 --age-turnovers 1.5 --compact-every-seconds 1");
    let report = run(&aged);
    assert_eq!(report, run(&aged));
    for activity in ["get", "commit", "gc", "scrub", "index"] {
        assert!(busy_ms(&report, activity) > 0, "no {activity} in {report}");
    }
    assert!(busy_ms(&report, "all") <= 1000, "{report}");

    let report = run(&format!("{DISKS} --full 5 --no-scrub"));
    assert!(report.contains("within the limits"), "{report}");
    assert_eq!(["gc", "scrub", "repair"].map(|it| busy_ms(&report, it)), [0; 3], "{report}");
}

/// The share of the disks that was free at each sample of the last phase.
fn free_percents(report: &str) -> Vec<f64> {
    let (_, rest) = report.rsplit_once("of the spare room: ").unwrap();
    rest.lines().next().unwrap().split(' ').map(|it| it.parse().unwrap()).collect()
}

#[test]
fn a_rebuild_leaves_free_extents_to_the_clients() {
    let report = run("--size 4KiB..512KiB --nodes 6 --disks 1 --disk-gib 1 --full 65 \
         --age-turnovers 1 --no-scrub --phase 50x5 --phase 50x10 --fail-in 2");
    let free = free_percents(&report);
    assert!(report.contains("copied_bytes"), "{report}");
    assert!(free.iter().all(|&percent| percent > free[0] / 2.0), "{report}");
}

#[test]
fn a_dead_node_of_one_disk_is_marked_behind_after_a_few_writes() {
    let report = run("--size 4KiB..32KiB --nodes 4 --disks 1 --disk-gib 1 --objects 500 \
         --no-scrub --mix 0,1,0 --phase 20x1 --phase 20x3 --kill-in 2");
    let (before, _) = report.rsplit_once(" behind_waits").unwrap();
    let waits: u32 = before.rsplit(' ').next().unwrap().parse().unwrap();
    assert!(waits <= 10 && report.matches(" 0 failed").count() == 2, "{report}");
}

#[test]
fn a_crowd_of_uploads_is_served_or_told_to_slow_down() {
    let report = run("--size 8MiB..32MiB --parts-at-once 4 --mix 0,1,0 --disks 1 --disk-gib 8 \
         --objects 10 --closed-loop --phase 1x5 --phase 30x1");
    assert_eq!(report.matches("as overload, 0 failed").count(), 2, "{report}");
    assert!(report.contains("disk_shed_calls"), "{report}");
}

fn expect_no_failure_in_a_surge_of_small_objects(seed: u64) {
    let report = run(&format!(
        "--size 32KiB..128KiB --popularity uniform --mix 120,68,0 --disks 1 --disk-gib 1 \
         --extent-mib 4 --full 75 --age-turnovers 1 --flash-log 10 --no-scrub --no-retries \
         --phase 40x5 --phase 200x20 --seed {seed}"
    ));
    assert_eq!(report.matches("as overload, 0 failed").count(), 2, "some timed out: {report}");
    assert!(report.contains("disk_shed_calls"), "{report}");
}

#[test]
fn small_puts_that_full_disks_cannot_take_from_their_flash_are_told_to_slow_down() {
    expect_no_failure_in_a_surge_of_small_objects(1);
}

#[test]
#[should_panic(expected = "some timed out")]
fn known_issue_a_steep_surge_onto_full_hard_disks_times_out_some_puts() {
    (2..=6).for_each(expect_no_failure_in_a_surge_of_small_objects);
}

#[test]
fn with_the_log_on_flash_commits_take_none_of_the_platters_time() {
    let report = run("--size 4KiB..512KiB --disks 1 --disk-gib 2 --full 5 --flash-log 10 \
         --phase 60x10 --phase 60x10");
    let (_, last) = report.rsplit_once("operations a second").unwrap();
    assert!(last.contains("within the limits") && last.contains(" 0.0 spills"), "{report}");
    assert!(busy_ms(last, "commit") < 10 && busy_ms(last, "gc") > 0, "{report}");
}

#[test]
fn cloned_disks_are_full_and_serve_the_objects_of_the_one_that_fails() {
    let report = run("--size 4KiB..2MiB --nodes 12 --disks 1 --disk-gib 2 --full 50 --cloned \
         --mix 180,0,40 --phase 10x2 --phase 10x15 --fail-in 2");
    assert!(report.contains(" 50.") && report.contains("rebuilt "), "{report}");
    assert_eq!(report.matches("0 refused as overload, 0 failed").count(), 2, "{report}");
}
