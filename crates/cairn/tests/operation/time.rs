//! The count of the time, and `cairn admin accept-time`.

use cairn_xtask::debian;

use crate::harness::{Cluster, Process, Signal, cairn};

/// Starts every node with its clock so far ahead.
fn start_ahead(cluster: &Cluster, ahead: &str) -> [Process; 3] {
    debian::install().unwrap();
    let in_folder = |it: std::fs::DirEntry| it.path().join("faketime/libfaketimeMT.so.1");
    let mut libraries = std::fs::read_dir("/usr/lib").unwrap().flatten().map(in_folder);
    let library = libraries.find(|it| it.exists()).unwrap();
    [0, 1, 2].map(|node| {
        let mut command = cairn();
        command.args(&cluster.manifest.nodes[node].command[1..]).env("LD_PRELOAD", &library);
        command.env("FAKETIME", ahead).env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
        Process::spawn(&mut command, &cluster.folder().join(format!("ahead-{node}.log")))
    })
}

fn wait_for_warnings(cluster: &Cluster, words: &str, count: usize) {
    cluster.wait_until_whole();
    cluster.wait_for_status(&format!("{count} nodes say {words:?}"), |status| {
        status.warnings.iter().filter(|it| it.contains(words)).count() == count
    });
}

/// To the nodes, the first restart looks like an outage of five hours.
fn accept_five_hours_and_go_back(cluster: &mut Cluster, word: &str) {
    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    let ahead = start_ahead(cluster, "+5h");
    wait_for_warnings(cluster, "count of the time is 5 h", 3);
    assert_eq!(cluster.metric(1, "cairn_time_in_doubt"), 1);
    for command in [&["accept-time"][..], &["accept-time", word]] {
        let question = cluster.admin(command).unwrap_err();
        for words in
            ["The nodes' clocks show  20", "The cluster's count is  20", "Nothing was done"]
        {
            assert!(question.contains(words), "{question}");
        }
    }
    let refusal = cluster.admin(&["accept-time", "--yes"]).unwrap_err();
    assert!(refusal.contains(word), "{refusal}");
    assert_eq!(cluster.metric(1, "cairn_time_in_doubt"), 1);
    let done = cluster.admin(&["accept-time", word, "--yes"]).unwrap();
    assert_eq!(done.contains("stay as late as they were"), word.ends_with("behind"), "{done}");
    wait_for_warnings(cluster, "accept-time", 0);
    assert_eq!(cluster.metric(1, "cairn_time_in_doubt"), 0);
    assert!(ahead.into_iter().all(|mut it| it.terminate().success()));
    (0..3).for_each(|node| cluster.spawn(node, &[]));
    wait_for_warnings(cluster, "puts are refused", 3);
    let refusal = cluster.s3(2, "photos").put("refused", b"bytes").unwrap_err();
    assert!(refusal.contains("503") && refusal.contains("cairn admin accept-time"), "{refusal}");
}

#[test]
fn an_operator_moves_the_time_either_way_and_so_does_a_start_of_dev() {
    let mut cluster = Cluster::dev(&["--disks", "1"]);
    cluster.s3(0, "photos").create_bucket().unwrap();
    accept_five_hours_and_go_back(&mut cluster, "--clocks-were-right");
    cluster.admin(&["accept-time", "--yes"]).unwrap();
    (0..3).for_each(|node| cluster.s3(node, "photos").put("taken", b"bytes").unwrap());

    accept_five_hours_and_go_back(&mut cluster, "--clocks-were-behind");
    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    cluster.stop_dev();
    cluster.start_dev(&[]);
    cluster.wait_until_whole();
    (0..3).for_each(|node| cluster.s3(node, "photos").put("taken", b"bytes").unwrap());
    assert_eq!(cluster.s3(0, "photos").get("refused").unwrap(), None);
}

#[test]
fn an_upload_outlasts_a_year_and_status_shows_what_it_holds() {
    let mut cluster = Cluster::dev(&["--disks", "1"]);
    let s3 = cluster.s3(0, "photos");
    s3.create_bucket().unwrap();
    let id = s3.create_upload("video").unwrap();
    s3.put_only_part("video", &id, &[7; 3000]).unwrap();
    assert!(!cluster.admin(&["status"]).unwrap().contains("Unfinished uploads"));
    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    // A sweep comes with each start, and the second goes by a count that is a year on.
    for _ in 0..2 {
        let ahead = start_ahead(&cluster, "+365d");
        cluster.wait_until_whole();
        cluster.wait_for_status("the upload is counted", |it| it.old_uploads.bytes == 3000);
        let status = cluster.admin(&["status"]).unwrap();
        assert!(status.contains("over 7 days old: 1, with 2.9 KiB"), "{status}");
        cluster.admin(&["accept-time", "--clocks-were-right", "--yes"]).unwrap();
        assert!(ahead.into_iter().all(|mut it| it.terminate().success()));
    }
    (0..3).for_each(|node| cluster.spawn(node, &[]));
    cluster.wait_until_whole();
    cluster.admin(&["accept-time", "--yes"]).unwrap();
    s3.complete("video", &id, &[7; 3000]).unwrap();
}
