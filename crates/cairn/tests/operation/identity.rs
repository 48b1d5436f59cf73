//! A node's name at another address: a clone, or a move.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use cairn::Status;

use crate::NO_FAILURES;
use crate::harness::{Cluster, Load, Process, Signal, cairn, eventually, succeeded};

const NEW_HOST: &str = "127.0.0.19";

fn cluster() -> Cluster {
    let cluster = Cluster::dev(&["--disks", "1", "--set", "cluster.rebuild_after=1h"]);
    cluster.s3(1, "photos").create_bucket().unwrap();
    cluster
}

/// Copies the folder of the first node, for a machine at another address.
fn copy_first_node(cluster: &Cluster, name: &str, with_disk: bool) -> PathBuf {
    let (original, copy) = (cluster.folder().join("n1"), cluster.folder().join(name));
    succeeded(Command::new("cp").arg("-a").args([&original, &copy]).output().unwrap()).unwrap();
    if !with_disk {
        fs::remove_file(copy.join("disk1")).unwrap();
    }
    let config = fs::read_to_string(copy.join("cairn.toml")).unwrap();
    fs::write(copy.join("cairn.toml"), config.replace("127.0.0.11", NEW_HOST)).unwrap();
    copy
}

fn start(folder: &Path) -> Process {
    let config = folder.join("cairn.toml");
    Process::spawn(cairn().args(["node", "--config"]).arg(config), &folder.with_extension("log"))
}

/// The first node's address and disks, as the map has them.
fn identity(status: &Status) -> (String, Vec<Option<u32>>) {
    let node = status.nodes.iter().find(|node| node.name == "n1").unwrap();
    (node.address.clone(), node.disks.iter().map(|disk| disk.id).collect())
}

fn present_identity(cluster: &Cluster) -> (String, Vec<Option<u32>>) {
    identity(&cluster.wait_for_status("an answer", |_| true))
}

/// Waits for `words` in the log of the node in `folder`, which must not get the identity meanwhile.
fn expect_refusal(cluster: &Cluster, folder: &Path, words: &str) {
    eventually(words, || {
        assert!(!present_identity(cluster).0.starts_with(NEW_HOST), "the clone took over");
        let log = fs::read_to_string(folder.with_extension("log")).unwrap();
        log.contains(words).then_some(()).ok_or(log)
    });
}

fn wait_until_moved(cluster: &Cluster) -> Status {
    cluster.wait_for_status("the node to serve at its new address", |status| {
        identity(status).0.starts_with(NEW_HOST) && status.troubles.is_empty()
    })
}

#[test]
fn a_clone_of_a_running_node_stops_and_changes_nothing() {
    let cluster = cluster();
    let before = present_identity(&cluster);
    let copies = [true, false].map(|it| copy_first_node(&cluster, &format!("clone-{it}"), it));
    let load = Load::start(&cluster, &[0, 1]);
    for copy in copies {
        let mut clone = start(&copy);
        expect_refusal(&cluster, &copy, "is running at 127.0.0.11");
        assert!(!eventually("it to end", || clone.status().ok_or_else(String::new)).success());
        assert_eq!(present_identity(&cluster), before);
    }
    assert_eq!(load.finish(&cluster, 0), NO_FAILURES);
}

#[test]
fn a_clone_with_an_old_disk_or_none_does_not_replace_a_node_that_is_down_for_a_moment() {
    let mut cluster = cluster();
    let before = present_identity(&cluster);
    let copies = [true, false].map(|it| copy_first_node(&cluster, &format!("clone-{it}"), it));
    cluster.s3(1, "photos").put("key", b"since the copy").unwrap();
    cluster.end(0, Signal::TERM);
    for copy in copies {
        let _clone = start(&copy);
        expect_refusal(&cluster, &copy, "cairn admin give-up n1");
    }
    cluster.start(0);
    cluster.wait_until_whole();
    assert_eq!(present_identity(&cluster), before);
}

#[test]
fn a_node_moves_to_a_new_address_with_its_disk_and_the_old_machine_cannot_undo_that() {
    let mut cluster = cluster();
    let (s3, before) = (cluster.s3(1, "photos"), present_identity(&cluster));
    s3.put("key", b"before the move").unwrap();
    cluster.end(0, Signal::KILL);
    let _moved = start(&copy_first_node(&cluster, "moved", true));
    assert_eq!(identity(&wait_until_moved(&cluster)).1, before.1);

    let mut old = start(&cluster.folder().join("n1"));
    assert!(!eventually("it to end", || old.status().ok_or_else(String::new)).success());
    assert_eq!(identity(&wait_until_moved(&cluster)).1, before.1);
    cluster.end(2, Signal::KILL);
    assert_eq!(s3.get("key"), Ok(Some(b"before the move".into())));
}

#[test]
fn an_empty_machine_replaces_a_node_that_is_given_up_and_that_stops_if_it_wakes() {
    let cluster = cluster();
    let copy = copy_first_node(&cluster, "empty", false);
    cluster.signal(0, Signal::STOP);
    let second = cluster.config_path(1);
    eventually("it to be given up", || {
        succeeded(
            cairn().args(["admin", "give-up", "n1", "--config"]).arg(&second).output().unwrap(),
        )
    });
    let _replacement = start(&copy);
    eventually("the replacement to serve", || {
        let log = fs::read_to_string(copy.with_extension("log")).unwrap();
        log.contains("serving as").then_some(()).ok_or(log)
    });
    cluster.signal(0, Signal::CONT);
    eventually("the old node to end", || {
        (!crate::harness::is_running(cluster.pid(0))).then_some(()).ok_or_else(String::new)
    });
    wait_until_moved(&cluster);
}

#[test]
fn a_command_for_a_dead_node_is_not_carried_out_by_the_node_that_has_its_address() {
    let mut cluster = cluster();
    cluster.end(0, Signal::TERM);
    cluster.end(1, Signal::KILL);
    let config = fs::read_to_string(cluster.config_path(0)).unwrap();
    fs::write(cluster.config_path(0), config.replace("127.0.0.11", "127.0.0.12")).unwrap();
    cluster.spawn(0, &[]);
    let third = cluster.config_path(2);
    let admin = |words: &[&str]| {
        succeeded(
            cairn()
                .arg("admin")
                .args(words)
                .args(["--yes", "--config"])
                .arg(&third)
                .output()
                .unwrap(),
        )
    };
    cluster.wait_for_status("the move", |status| identity(status).0.starts_with("127.0.0.12"));
    eventually("the moved node to answer", || {
        admin(&["add", "n1"]).or_else(|refusal| {
            if refusal.contains("does not answer") { Err(refusal) } else { Ok(refusal) }
        })
    });
    let refusal = admin(&["add", "n2"]).unwrap_err();
    assert!(refusal.contains("now that of n1"), "{refusal}");
}

/// Its peers still have connections to the process that was killed, and one of them may hang.
#[test]
fn a_node_that_is_killed_and_started_at_once_does_not_take_itself_for_a_clone() {
    let mut cluster = cluster();
    let before = present_identity(&cluster);
    for round in 0..6 {
        let paused = [0, 1].into_iter().nth(round % 3);
        paused.inspect(|&node| cluster.signal(node, Signal::STOP));
        cluster.end(0, Signal::KILL);
        cluster.spawn(0, &[]);
        cluster.wait_until_started(0);
        paused.inspect(|&node| cluster.signal(node, Signal::CONT));
        cluster.wait_until_whole();
    }
    assert_eq!(present_identity(&cluster), before);
    assert!(cluster.logs().iter().all(|(_, log)| !log.contains("n1 is running at")));
}

#[test]
fn a_clone_that_advertises_the_address_of_its_original_loses_no_disk() {
    let mut cluster = cluster();
    let before = present_identity(&cluster);
    let copy = copy_first_node(&cluster, "twin", false);
    let config = fs::read_to_string(copy.join("cairn.toml")).unwrap();
    let advertised = format!("[listen]\nadvertise = {:?}", before.0);
    fs::write(copy.join("cairn.toml"), config.replace("[listen]", &advertised)).unwrap();

    let mut twin = start(&copy);
    expect_refusal(&cluster, &copy, "n1 is running at 127.0.0.11");
    assert!(!eventually("it to end", || twin.status().ok_or_else(String::new)).success());

    cluster.end(0, Signal::TERM);
    let twin = start(&copy);
    eventually("it to wait for the disk", || {
        let log = fs::read_to_string(copy.with_extension("log")).unwrap();
        log.contains("cairn admin give-up n1").then_some(()).ok_or(log)
    });
    drop(twin);
    cluster.start(0);
    cluster.wait_until_whole();
    assert_eq!(present_identity(&cluster), before);
}

/// The shipped unit starts the old machine's node again and again, so one start meets such an absence.
#[test]
fn a_replaced_machine_takes_its_name_back_only_on_an_operators_word() {
    let mut cluster = Cluster::dev(&["--disks", "1", "--set", "cluster.rebuild_after=6s"]);
    cluster.s3(1, "photos").create_bucket().unwrap();
    let old = copy_first_node(&cluster, "replaced", true);
    cluster.s3(1, "photos").put("key", b"since the copy").unwrap();
    cluster.end(0, Signal::TERM);
    let second = cluster.config_path(1);
    eventually("it to be given up", || {
        let status = cairn().args(["admin", "status", "--config"]).arg(&second).output().unwrap();
        let status = String::from_utf8_lossy(&status.stdout).into_owned();
        status.contains("given-up").then_some(()).ok_or(status)
    });
    let _old = start(&old);
    expect_refusal(&cluster, &old, "cairn admin give-up n1");
    eventually("the word to be taken", || {
        succeeded(
            cairn().args(["admin", "give-up", "n1", "--config"]).arg(&second).output().unwrap(),
        )
    });
    wait_until_moved(&cluster);
}
