//! Objects are put and deleted while every node's clock is ahead. `date_marks.py` has the requests.

use std::fs;

use super::harness::{Process, Signal, cairn};
use super::{cluster, debian, run};

#[test]
fn after_clocks_were_ahead_no_condition_takes_a_new_object_for_a_deleted_one() {
    debian::install().unwrap();
    let in_folder = |it: fs::DirEntry| it.path().join("faketime/libfaketimeMT.so.1");
    let library = fs::read_dir("/usr/lib").unwrap().flatten().map(in_folder).find(|it| it.exists());
    let (library, mut cluster) = (library.unwrap(), cluster(&["--disks", "1"]));
    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    let start_ahead = |node: usize| {
        let mut command = cairn();
        command.args(&cluster.manifest.nodes[node].command[1..]).env("LD_PRELOAD", &library);
        // Signatures allow clocks to differ by 15 minutes.
        command.env("FAKETIME", "+800").env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
        Process::spawn(&mut command, &cluster.folder().join(format!("ahead-{node}.log")))
    };
    let ahead = [0, 1, 2].map(start_ahead);
    (0..3).for_each(|node| cluster.wait_until_ready(node));
    cluster.wait_until_whole();
    run("date_marks.WhileAhead", &cluster);
    assert!(ahead.into_iter().all(|mut it| it.terminate().success()));
    (0..3).for_each(|node| cluster.spawn(node, &[]));
    (0..3).for_each(|node| cluster.wait_until_ready(node));
    cluster.wait_until_whole();

    run("date_marks.Afterwards", &cluster);
    let warns = || cluster.admin(&["status"]).unwrap().contains("forget-future-dates");
    let refusal = cluster.admin(&["forget-future-dates"]).unwrap_err();
    assert!(refusal.contains("gets 304") && warns(), "{refusal}");
    cluster.admin(&["forget-future-dates", "--yes"]).unwrap();
    assert!(!warns());
    run("date_marks.OnceForgotten", &cluster);
}

#[test]
fn an_object_does_not_pass_for_one_of_the_same_second() {
    run("date_marks.InOneSecond", &cluster(&["--disks", "1"]));
}
