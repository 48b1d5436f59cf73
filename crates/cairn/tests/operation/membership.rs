//! Nodes and disks come and go, under load.

use std::fs;

use cairn::{DiskState, WHOLE_PATH};

use crate::NO_FAILURES;
use crate::disks::{state, wait_until_in_service};
use crate::harness::{Cluster, EtcdCluster, Load, Signal, eventually};

#[test]
fn a_node_and_a_disk_are_added_and_others_drained_and_forgotten_with_no_failed_request() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd(&etcd, 3);
    let load = Load::start(&cluster, &[0, 1]);
    assert!(cluster.admin(&["drain", "n3"]).unwrap_err().contains("nodes"));
    assert!(cluster.admin(&["forget", "n3", "--yes"]).unwrap_err().contains("drain"));

    cluster.extend(&etcd, 4);
    cluster.spawn(3, &["--format"]);
    wait_until_in_service(&cluster, &cluster.manifest.nodes[3].disks[0]);

    let old = cluster.manifest.nodes[0].disks[1].clone();
    let new = old.with_file_name("disk3");
    let add = || cluster.admin(&["add", "n1", new.to_str().unwrap(), "--yes"]);
    assert!(add().unwrap_err().contains("`disks`"));
    let config = fs::read_to_string(cluster.config_path(0)).unwrap();
    fs::write(cluster.config_path(0), config.replace("n1/disk2\"", "n1/disk2\", \"n1/disk3\""))
        .unwrap();
    add().unwrap();
    wait_until_in_service(&cluster, &new);

    cluster.admin(&["drain", "n1", old.to_str().unwrap()]).unwrap();
    cluster.admin(&["drain", "n3"]).unwrap();
    cluster.admin(&["wait"]).unwrap();
    cluster.admin(&["forget", "n1", old.to_str().unwrap(), "--yes"]).unwrap();
    cluster.admin(&["forget", "n3", "--yes"]).unwrap();
    cluster.end(2, Signal::TERM);
    cluster.wait_for_status("both to be gone", |status| {
        let gone = status.nodes.len() == 3 && state(status, &old) == Some((DiskState::Unused, 0));
        gone && status.troubles.is_empty()
    });
    assert_eq!(load.finish(&cluster, 3), NO_FAILURES);
}

#[test]
fn a_node_whose_joining_a_rebuilt_registry_lacks_stops_and_joins_anew() {
    let mut etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd(&etcd, 3);
    cluster.wait_until_whole();
    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    etcd.save_snapshot();
    cluster.extend(&etcd, 4);
    cluster.spawn(3, &["--format"]);
    let until_it_says = |cluster: &Cluster, words: &str| {
        eventually("the newcomer's log", || {
            let mut logs = cluster.logs().into_iter();
            logs.any(|(_, log)| log.contains(words)).then_some(()).ok_or(format!("no {words}"))
        });
    };
    until_it_says(&cluster, "started name=\"n4\"");

    etcd.restore_snapshot();
    cluster.wait_for_complaint(3, WHOLE_PATH, "restore");
    (0..3).for_each(|node| cluster.spawn(node, &[]));
    (0..3).for_each(|node| cluster.wait_for_complaint(node, WHOLE_PATH, "restore"));
    eventually("the rebuild", || cluster.admin(&["rebuild-registry", "--yes"]));
    until_it_says(&cluster, "start it again, and it joins anew");

    cluster.spawn(3, &["--format"]);
    wait_until_in_service(&cluster, &cluster.manifest.nodes[3].disks[0]);
    cluster.wait_until_whole();
}

#[test]
fn a_dead_node_is_declared_lost_rebuilt_and_forgotten() {
    let mut cluster = Cluster::dev(&["--nodes", "4", "--set", "cluster.rebuild_after=1h"]);
    let load = Load::start(&cluster, &[0, 1, 2]);
    cluster.end(3, Signal::KILL);
    assert!(cluster.admin(&["declare-lost", "n4"]).unwrap_err().contains("Nothing was done"));
    cluster.admin(&["declare-lost", "n4", "--yes"]).unwrap();
    cluster.wait_until_whole();
    assert!(cluster.admin(&["forget", "n4", "--yes"]).unwrap().contains("the only copy"));
    cluster.wait_for_status("three nodes", |status| status.nodes.len() == 3);
    assert_eq!(load.finish(&cluster, 0), NO_FAILURES);
}

/// A lock keeps it shut here, as permissions do not bind root.
#[test]
fn no_survivors_are_accepted_while_a_drive_cannot_be_opened_for_writing() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd_with(&etcd, 3, &["--disks", "{name}/disk1"]);
    let s3 = cluster.s3(1, "photos");
    s3.create_bucket().unwrap();
    s3.put("key", b"the last copy").unwrap();
    cluster.wait_until_whole();
    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    let disks = Vec::from_iter(cluster.manifest.nodes.iter().map(|it| it.disks[0].clone()));
    disks[1..].iter().for_each(|it| fs::remove_file(it).unwrap());
    let shut = fs::File::open(&disks[0]).unwrap();
    shut.lock_shared().unwrap();
    cluster.extend(&etcd, 4);
    cluster.spawn(0, &[]);
    (1..4).for_each(|node| cluster.spawn(node, &["--format"]));
    eventually("a loss", || cluster.admin(&["declare-lost", "n1", "--yes"]));
    cluster.wait_for_complaint(0, WHOLE_PATH, "accept-survivors");

    let refusal = cluster.admin(&["accept-survivors", "--yes"]).unwrap_err();
    let named = format!("{} on n1 cannot be opened for writing", disks[0].display());
    assert!(refusal.contains(&named), "{refusal}");
    shut.unlock().unwrap();
    eventually("an acceptance", || cluster.admin(&["accept-survivors", "--yes"]));
    assert_eq!(eventually("a get", || s3.get("key")), Some(b"the last copy".into()));
}

#[test]
fn a_survivor_that_missed_writes_answers_only_once_it_is_accepted() {
    let mut cluster = Cluster::dev(&["--disks", "1"]);
    let s3 = cluster.s3(1, "photos");
    s3.create_bucket().unwrap();
    s3.put("key", b"first").unwrap();
    cluster.wait_until_whole();
    cluster.end(0, Signal::TERM);
    s3.put("key", b"second").unwrap();
    for node in [1, 2] {
        cluster.end(node, Signal::KILL);
        fs::remove_file(&cluster.manifest.nodes[node].disks[0]).unwrap();
    }
    (0..3).for_each(|node| cluster.spawn(node, &[]));

    cluster.wait_for_status(
        "only the doubt to be left",
        |status| matches!(&status.troubles[..], [trouble] if trouble.contains("accept")),
    );
    s3.get("key").unwrap_err();
    cluster.admin(&["accept-survivors", "--yes"]).unwrap();
    cluster.wait_until_whole();
    assert_eq!(s3.get("key"), Ok(Some(b"first".into())));
}
