//! Whether machines are restored with their memory: the question that ends an upgrade, and its effect.

use std::fs;

use crate::harness::{Cluster, EtcdCluster, Signal, eventually};

/// A cluster that 13063706 has set up, once its nodes run this build.
fn upgraded(etcd: &EtcdCluster) -> Cluster {
    let mut cluster = Cluster::set_up_with(etcd, 3, &["--set", "cluster.max_level=3"]);
    for node in 0..3 {
        let text = fs::read_to_string(cluster.config_path(node)).unwrap();
        let text = text.replace("max_level = 3", "").replace("memory_snapshots = false", "");
        fs::write(cluster.config_path(node), text).unwrap();
        cluster.spawn(node, &["--format"]);
    }
    (0..3).for_each(|node| cluster.wait_until_ready(node));
    cluster.wait_until_whole();
    cluster
}

fn raise(cluster: &Cluster) -> Result<String, String> {
    cluster.admin(&["raise-level", "--yes"])
}

#[test]
fn the_level_is_raised_only_once_each_node_has_the_answer_and_true_ends_lone_reads() {
    let etcd = EtcdCluster::start();
    let mut cluster = upgraded(&etcd);
    let photos = cluster.s3(0, "photos");
    photos.create_bucket().unwrap();
    let refusal = raise(&cluster).unwrap_err();
    assert!(refusal.contains("`cluster.memory_snapshots` is not set on"), "{refusal}");

    // Until then it is as before.
    cluster.end(1, Signal::TERM);
    cluster.end(2, Signal::TERM);
    assert_eq!(eventually("a lone read", || photos.get("absent")), None);

    assert!(cluster.run_setup(&etcd, &["--memory-snapshots", "true"]).contains("changed for n1"));
    (1..3).for_each(|node| cluster.start(node));
    assert!(raise(&cluster).unwrap_err().contains("is not set on n1."));
    cluster.end(0, Signal::TERM);
    cluster.start(0);
    cluster.wait_until_whole();
    assert!(raise(&cluster).unwrap().contains("now at feature level 4"));

    cluster.end(1, Signal::TERM);
    cluster.end(2, Signal::TERM);
    let says_why = |it: &String| it.contains("`memory_snapshots` is not false");
    cluster.wait_for_status("the reason", |it| it.troubles.iter().any(says_why));
    assert!(photos.get("absent").unwrap_err().starts_with("503"));
}

#[test]
fn a_cluster_that_is_never_restored_needs_no_answer() {
    let etcd = EtcdCluster::start();
    let cluster = upgraded(&etcd);
    raise(&cluster).unwrap_err();
    cluster.admin(&["never-restored", "true", "--yes"]).unwrap();
    assert!(raise(&cluster).unwrap().contains("now at feature level 4"));
}
