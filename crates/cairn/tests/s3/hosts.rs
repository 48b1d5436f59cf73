//! The hosts that a cluster serves.

use std::fs;

use crate::harness::{Cluster, Signal, cairn, eventually};
use crate::{cluster, run};

#[test]
fn only_hosts_that_the_cluster_knows_are_served() {
    run("hosts.Hosts", &cluster(&["--disks", "1"]));
}

#[test]
fn a_cluster_may_be_named_after_its_bucket_if_that_name_is_its_domain() {
    run("hosts.NamedAfterItsBucket", &cluster(&["--set", "s3.domain=files.example.test"]));
}

fn with_hosts_in_use_at_level_3() -> Cluster {
    let cluster = cluster(&["--disks", "1", "--set", "cluster.max_level=3"]);
    run("hosts.BeforeTheRaise", &cluster);
    eventually("the hosts to be saved", || {
        let saved = fs::read_to_string(cluster.folder().join("n1/seen-hosts")).unwrap_or_default();
        saved.contains("stray").then_some(()).ok_or(saved)
    });
    cluster
}

#[test]
fn the_level_is_raised_only_once_each_host_in_use_is_added_or_dismissed() {
    let mut cluster = with_hosts_in_use_at_level_3();
    assert!(cluster.admin(&["add-host", "a.test"]).unwrap_err().contains("--add-host"));
    for node in 0..3 {
        let path = cluster.config_path(node);
        fs::write(&path, fs::read_to_string(&path).unwrap().replace("max_level = 3", "")).unwrap();
        cluster.end(node, Signal::TERM);
        cluster.spawn_program(cairn().get_program(), node, &[]);
        cluster.wait_until_ready(node);
    }
    let raise = |options: &[&str]| cluster.admin(&[&["raise-level", "--yes"], options].concat());
    let named = |refusal: String| {
        ["balancer.example", "stray.example", "denied.example"].map(|it| refusal.contains(it))
    };
    assert_eq!(named(raise(&[]).unwrap_err()), [true, true, false]);
    let added = ["--add-host", "balancer.example.test", "--add-host", "quiet.example.test"];
    assert_eq!(named(raise(&added).unwrap_err()), [false, true, false]);
    run("hosts.BeforeTheRaise", &cluster);
    raise(&[&added[..], &["--dismiss-host", "stray.example.test"]].concat()).unwrap();
    run("hosts.AfterTheRaise", &cluster);
}

#[test]
fn dev_finishes_an_upgrade_with_the_hosts_that_were_in_use() {
    let mut cluster = with_hosts_in_use_at_level_3();
    cluster.stop_dev();
    cluster.start_dev(&[]);
    let status = cluster.admin(&["status"]).unwrap();
    assert!(status.contains("Hosts: balancer.example.test, stray.example.test."), "{status}");
}
