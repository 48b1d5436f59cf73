//! Steps of `docs/operation.md` and `docs/runbooks.md`, carried out as written. The others are in
//! `disks`, `etcd` and `membership`, and among the fault tests.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use cairn::{READY_PATH, WHOLE_PATH};

use crate::NO_FAILURES;
use crate::disks::wait_until_in_service;
use crate::harness::{Cluster, EtcdCluster, Load, Process, S3, Signal, cairn, eventually};

type Answer = Result<Option<Vec<u8>>, String>;

/// Restarts each of three nodes in turn. No request may fail for a client that tries the next node.
pub fn restart_in_turn(cluster: &mut Cluster, load: &Load, bucket: &str) {
    let nodes = [0, 1, 2].map(|node| cluster.s3(node, bucket));
    nodes[0].create_bucket().unwrap();
    let (done, mut restarted) = (AtomicBool::new(false), Ok(()));

    std::thread::scope(|scope| {
        for client in 0..6 {
            let (nodes, done) = (&nodes, &done);
            scope.spawn(move || {
                let in_turn = || nodes.iter().cycle().skip(client).take(3);
                let retry = |request: &dyn Fn(&S3) -> Answer| {
                    in_turn().find_map(|s3| request(s3).ok()).expect("three attempts failed")
                };
                for count in (0u64..).take_while(|_| !done.load(SeqCst)) {
                    // A new key each time, as an attempt that failed may still take effect.
                    let (key, body) = (format!("{client}/{count}"), count.to_le_bytes());
                    retry(&|s3| s3.put(&key, &body).map(|()| None));
                    assert_eq!(retry(&|s3| s3.get(&key)), Some(body.into()));
                }
            });
        }
        restarted = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            for node in 0..3 {
                cluster.end(node, Signal::TERM);
                load.wait_for_progress();
                cluster.start(node);
                cluster.admin(&["wait"]).unwrap();
            }
        }));
        done.store(true, SeqCst);
    });
    restarted.unwrap();
}

#[test]
fn a_new_cluster_that_is_started_as_the_systemd_unit_does_serves_once_its_disks_are_added() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::set_up(&etcd, 3);
    (0..3).for_each(|node| cluster.spawn(node, &[]));
    (0..3).for_each(|node| cluster.wait_for_complaint(node, READY_PATH, "first_nodes"));
    for name in ["n1", "n2", "n3"] {
        cluster.admin(&["add", name, "--yes"]).unwrap();
    }
    cluster.admin(&["wait"]).unwrap();
    let s3 = cluster.s3(0, "photos");
    s3.create_bucket().unwrap();
    s3.put("first", b"bytes").unwrap();
    assert_eq!(cluster.s3(2, "photos").get("first"), Ok(Some(b"bytes".into())));
}

#[test]
fn a_rolling_restart_fails_no_request_from_a_client_that_tries_the_next_node() {
    let mut cluster = Cluster::dev(&[]);
    let load = Load::start(&cluster, &[0, 1, 2]);
    restart_in_turn(&mut cluster, &load, "retried");
    // These clients stay with their node, so some requests fail. None may be answered wrongly.
    load.finish(&cluster, 0);
}

#[test]
fn wait_waits_for_nodes_that_are_still_starting() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd(&etcd, 3);
    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    let mut wait = cairn();
    wait.args(["admin", "wait", "--cluster"]).arg(cluster.manifest_path());
    let log = cluster.folder().join("wait.log");
    let mut wait = Process::spawn(&mut wait, &log);
    eventually("it to find no node", || {
        let said = fs::read_to_string(&log).unwrap();
        if said.contains("no node gave its status") { Ok(()) } else { Err(said) }
    });
    (0..3).for_each(|node| cluster.spawn(node, &[]));
    assert!(eventually("it to end", || wait.status().ok_or_else(String::new)).success());
}

#[test]
fn a_dead_machine_is_given_up_rebuilt_and_forgotten() {
    let mut cluster = Cluster::dev(&["--nodes", "4"]);
    let load = Load::start(&cluster, &[0, 1, 2]);
    cluster.end(3, Signal::KILL);
    cluster.wait_for_status("the node to fall silent", |status| {
        status.troubles.iter().filter(|trouble| trouble.contains("check its node")).count() == 2
    });
    for command in [&["give-up", "n4"][..], &["wait"], &["forget", "n4", "--yes"]] {
        cluster.admin(command).unwrap();
    }
    cluster.wait_for_status("three whole nodes", |status| {
        status.nodes.len() == 3 && status.troubles.is_empty()
    });
    assert_eq!(load.finish(&cluster, 0), NO_FAILURES);
}

#[test]
fn a_full_cluster_takes_puts_again_once_each_node_has_another_disk() {
    let cluster = Cluster::dev(&["--disks", "1", "--disk-size", "128MiB"]);
    let s3 = cluster.s3(0, "photos");
    s3.create_bucket().unwrap();
    let body = |number: u8| vec![number; 1 << 20];
    let put = |number| s3.put(&format!("{number}"), &body(number));
    let is_refused = |&number: &u8| {
        eventually("a put to be taken, or refused for want of room", || match put(number) {
            Err(refusal) if refusal.contains("InsufficientStorage") => Ok(true),
            other => other.map(|()| false),
        })
    };
    let fitted = (0..=128).find(is_refused).unwrap();
    assert!(s3.get("0") == Ok(Some(body(0))));

    let mut added = Vec::new();
    for (node, name) in ["n1", "n2", "n3"].into_iter().enumerate() {
        let (path, disk) = (cluster.config_path(node), cluster.folder().join(name).join("disk2"));
        let longer = format!("disk1\", {disk:?}");
        fs::write(&path, fs::read_to_string(&path).unwrap().replace("disk1\"", &longer)).unwrap();
        cluster.admin(&["add", name, disk.to_str().unwrap(), "--yes"]).unwrap();
        added.push(disk);
    }
    added.iter().for_each(|disk| wait_until_in_service(&cluster, disk));
    cluster.admin(&["wait"]).unwrap();
    let more = fitted + fitted / 4;
    (fitted..more).for_each(|number| eventually("a put to fit", || put(number)));
    for number in 0..more {
        assert!(s3.get(&format!("{number}")) == Ok(Some(body(number))), "{number}");
    }
}

#[test]
fn lost_etcd_is_rebuilt_without_a_machine_that_died_with_it() {
    let mut etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd(&etcd, 4);
    let load = Load::start(&cluster, &[0, 1, 2]);
    load.wait_for_progress();
    etcd.wipe();
    cluster.end(3, Signal::KILL);
    (0..3).for_each(|node| cluster.wait_for_complaint(node, WHOLE_PATH, "holds no map"));

    assert!(cluster.admin(&["rebuild-registry", "--yes"]).unwrap_err().contains("n4"));
    cluster.admin(&["rebuild-registry", "--without", "n4", "--yes"]).unwrap();
    load.wait_for_progress();
    for command in [&["give-up", "n4"][..], &["wait"], &["forget", "n4", "--yes"]] {
        cluster.admin(command).unwrap();
    }
    cluster.wait_until_whole();
    load.finish(&cluster, 0);
}
