//! A power cut that takes the registry, in a cluster whose operator has said that it is never restored.

use cairn::{Status, WHOLE_PATH};

use crate::harness::{Cluster, EtcdCluster, Load, Signal, eventually};

const NODES: usize = 4;

fn found(etcd: &EtcdCluster) -> Cluster {
    let options = ["--never-restored", "--set", "storage.faults=true"];
    let mut cluster = Cluster::set_up_with(etcd, NODES, &options);
    (0..NODES).for_each(|node| cluster.spawn(node, &["--format"]));
    (0..NODES).for_each(|node| cluster.wait_until_ready(node));
    cluster.wait_until_whole();
    cluster
}

/// Behind the fault layer, a node that is killed loses what its disks had not flushed.
fn cut_power(cluster: &mut Cluster, etcd: &mut EtcdCluster) {
    // So that none has the time to record another's death.
    (0..NODES).for_each(|node| cluster.signal(node, Signal::STOP));
    etcd.kill_all();
    (0..NODES).for_each(|node| cluster.end(node, Signal::KILL));
}

fn warns_of(status: &Status, words: &str) -> bool {
    status.warnings.iter().any(|it| it.contains("after a power cut") && it.contains(words))
}

#[test]
fn under_load_it_comes_back_by_itself_with_a_node_still_dead_and_every_write() {
    let mut etcd = EtcdCluster::start();
    let mut cluster = found(&etcd);
    let load = Load::start(&cluster, &[0, 1, 2, 3]);
    load.wait_for_progress();
    cluster.wait_until_whole();
    cut_power(&mut cluster, &mut etcd);

    (0..3).for_each(|node| cluster.spawn(node, &[]));
    etcd.start_all();
    load.wait_for_progress();
    let list = || cluster.s3(1, "load").get_bucket(&[("list-type", "2")]);
    eventually("a listing, which needs every partition", list);
    load.finish(&cluster, 1);
}

#[test]
fn an_etcd_that_was_restored_from_a_snapshot_is_refused_until_it_is_rebuilt() {
    let mut etcd = EtcdCluster::start();
    let mut cluster = found(&etcd);
    let photos = cluster.s3(0, "photos");
    photos.create_bucket().unwrap();
    photos.put("key", b"value").unwrap();
    // No node can know better than this snapshot, so only etcd itself shows the restore.
    (0..NODES).for_each(|node| cluster.end(node, Signal::KILL));
    etcd.save_snapshot();
    etcd.restore_snapshot();

    (0..NODES).for_each(|node| cluster.spawn(node, &[]));
    cluster.wait_for_complaint(0, WHOLE_PATH, "Raft index shows that it was restored");
    let refusal = cluster.admin(&["trust-registry", "--yes"]).unwrap_err();
    assert!(refusal.contains("run `cairn admin rebuild-registry`"), "{refusal}");
    photos.get("key").unwrap_err();
    cluster.admin(&["rebuild-registry", "--yes"]).unwrap();
    cluster.wait_until_whole();
    assert_eq!(eventually("a get", || photos.get("key")), Some(b"value".into()));
}

#[test]
fn dev_takes_the_word_and_an_operator_can_take_it_back_and_is_then_warned() {
    let mut cluster = Cluster::dev(&["--nodes", "4", "--never-restored"]);
    cluster.end(3, Signal::KILL);
    let status = cluster.wait_for_status("n4 to be missed", |it| !it.nodes[3].answers);
    assert!(status.never_restored && !warns_of(&status, ""));

    cluster.admin(&["never-restored", "false"]).unwrap();
    cluster.wait_for_status("a warning", |it| !it.never_restored && warns_of(it, "node n4"));
    let refusal = cluster.admin(&["never-restored", "true"]).unwrap_err();
    assert!(refusal.contains("Add --yes"), "{refusal}");
    cluster.admin(&["never-restored", "true", "--yes"]).unwrap();
    cluster.wait_for_status("no warning", |it| it.never_restored && !warns_of(it, ""));
}

/// Neither is in the map, and the cluster is whole.
#[test]
fn without_the_word_a_configured_drive_that_is_missing_or_foreign_is_warned_of() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd(&etcd, 3);
    cluster.end(0, Signal::TERM);
    let path = cluster.config_path(0);
    std::fs::write(path.with_file_name("foreign"), vec![7; 256 << 20]).unwrap();
    let config = std::fs::read_to_string(&path).unwrap();
    let config = config.replace("disks = [", "disks = [\"missing\", \"foreign\",");
    std::fs::write(path, config).unwrap();
    cluster.start(0);
    cluster.wait_for_status("a warning of both", |it| {
        it.troubles.is_empty() && warns_of(it, "foreign on n1") && warns_of(it, "missing on n1")
    });
}
