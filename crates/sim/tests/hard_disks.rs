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
