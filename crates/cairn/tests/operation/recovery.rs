//! Getting a cluster back when etcd, or more than etcd, is gone.

use std::fs;
use std::process::Command;

use cairn::{DiskState, Done, Manifest, Status, WHOLE_PATH};

use crate::harness::{Cluster, EtcdCluster, Signal, cairn, eventually, succeeded};

/// Three nodes that hold one object, and have stopped.
fn stopped_cluster(etcd: &EtcdCluster) -> Cluster {
    let mut cluster = Cluster::on_etcd(etcd, 3);
    let s3 = cluster.s3(0, "photos");
    s3.create_bucket().unwrap();
    s3.put("key", b"value").unwrap();
    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    cluster
}

pub fn start_without_a_registry(cluster: &mut Cluster) {
    (0..3).for_each(|node| cluster.spawn(node, &[]));
    (0..3).for_each(|node| cluster.wait_for_complaint(node, WHOLE_PATH, "holds no map"));
}

pub fn lose_every_state_dir(cluster: &Cluster) {
    for node in &cluster.manifest.nodes {
        let files = fs::read_dir(node.disks[0].parent().unwrap()).unwrap();
        let state = files.map(|it| it.unwrap().path()).filter(|it| !node.disks.contains(it));
        state.for_each(|file| fs::remove_file(file).unwrap());
    }
}

fn change_every_address(cluster: &mut Cluster) {
    for file in (0..3).map(|node| cluster.config_path(node)).chain([cluster.manifest_path()]) {
        let text = fs::read_to_string(&file).unwrap();
        let moved = |text: String, node| {
            text.replace(&format!("127.0.0.1{node}:"), &format!("127.0.1.1{node}:"))
        };
        fs::write(file, (1..=3).fold(text, moved)).unwrap();
    }
    cluster.manifest = Manifest::load(&cluster.manifest_path()).unwrap();
}

#[test]
fn status_names_each_step_of_a_restore_at_new_addresses() {
    let etcd = EtcdCluster::start();
    let mut cluster = stopped_cluster(&etcd);
    let disks: Vec<_> = cluster.manifest.nodes.iter().flat_map(|it| it.disks.clone()).collect();
    for disk in &disks {
        let mut copy = Command::new("cp");
        copy.arg("--sparse=always").arg(disk).arg(disk.with_extension("backup"));
        succeeded(copy.output().unwrap()).unwrap();
    }
    (0..3).for_each(|node| cluster.spawn(node, &[]));
    cluster.wait_until_whole();
    cluster.s3(0, "photos").put("key", b"later").unwrap();
    assert!(
        cluster.admin(&["accept-survivors", "--yes"]).unwrap().contains("nothing was accepted")
    );
    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    disks.iter().for_each(|disk| fs::rename(disk.with_extension("backup"), disk).unwrap());
    change_every_address(&mut cluster);
    (0..3).for_each(|node| cluster.spawn(node, &[]));

    for name in ["n1", "n2", "n3"] {
        cluster.wait_for_complaint(0, WHOLE_PATH, &format!("`cairn admin give-up {name}`"));
    }
    for name in ["n1", "n2", "n3"] {
        cluster.admin(&["give-up", name]).unwrap();
    }
    cluster.wait_for_status("the last step", |status| {
        matches!(&status.troubles[..], [only] if only.contains("`cairn admin accept-survivors`"))
    });
    cluster.admin(&["accept-survivors", "--yes"]).unwrap();
    assert_eq!(eventually("a get", || cluster.s3(0, "photos").get("key")), Some(b"value".into()));
}

#[test]
fn a_rebuild_takes_no_running_node_for_gone() {
    let mut etcd = EtcdCluster::start();
    let mut cluster = stopped_cluster(&etcd);
    etcd.wipe();
    change_every_address(&mut cluster);
    start_without_a_registry(&mut cluster);
    cluster.wait_for_complaint(0, WHOLE_PATH, "`cairn admin rebuild-registry`");

    let refusal = |more: &[&str]| {
        cluster.admin(&[&["rebuild-registry", "--yes"], more].concat()).unwrap_err()
    };
    assert!(refusal(&["--without", "n2,n3"]).contains("n2 is running"));
    assert!(refusal(&[]).contains("both --without and --with"));
    etcd.kill_all();
    assert!(refusal(&[]).contains("the registry cannot be reached"));
}

#[test]
fn a_rebuild_takes_no_node_for_gone_that_is_running_but_has_no_map_yet() {
    let mut etcd = EtcdCluster::start();
    let mut cluster = stopped_cluster(&etcd);
    cluster.extend(&etcd, 4);
    etcd.wipe();
    start_without_a_registry(&mut cluster);
    cluster.spawn(3, &[]);
    cluster.wait_for_complaint(3, WHOLE_PATH, "waiting for the registry");

    let refusal = cluster.admin(&["rebuild-registry", "--without", "n4", "--yes"]).unwrap_err();
    assert!(refusal.contains("n4 is running"));
}

#[test]
fn a_rebuild_leaves_out_a_dead_node_whose_address_another_has_taken() {
    let mut etcd = EtcdCluster::start();
    let mut cluster = stopped_cluster(&etcd);
    cluster.extend(&etcd, 4);
    let [.., heir, dead] = &cluster.manifest.nodes[..] else { unreachable!("there are four") };
    let text = fs::read_to_string(cluster.manifest_path()).unwrap();
    fs::write(cluster.manifest_path(), text.replace(&dead.admin, &heir.admin)).unwrap();
    etcd.wipe();
    start_without_a_registry(&mut cluster);

    cluster.admin(&["rebuild-registry", "--without", "n4", "--yes"]).unwrap();
    cluster.wait_until_whole();
}

#[test]
fn the_registry_is_rebuilt_when_every_node_has_a_new_address() {
    let mut etcd = EtcdCluster::start();
    let mut cluster = stopped_cluster(&etcd);
    etcd.wipe();
    change_every_address(&mut cluster);
    start_without_a_registry(&mut cluster);

    let rebuild = ["rebuild-registry", "--without", "n2,n3", "--with", "n2,n3", "--yes"];
    cluster.admin(&rebuild).unwrap();
    cluster.wait_until_whole();
    assert_eq!(eventually("a get", || cluster.s3(0, "photos").get("key")), Some(b"value".into()));
}

#[test]
fn a_rebuild_waits_for_a_node_that_only_the_operators_list_has() {
    let mut etcd = EtcdCluster::start();
    let mut cluster = stopped_cluster(&etcd);
    cluster.extend(&etcd, 4);
    etcd.wipe();
    start_without_a_registry(&mut cluster);

    let mut unlisted = cairn();
    unlisted.args(["admin", "rebuild-registry", "--yes", "--config"]).arg(cluster.config_path(0));
    assert!(succeeded(unlisted.output().unwrap()).unwrap_err().contains("--with"));

    cluster.admin(&["rebuild-registry", "--yes"]).unwrap();
    cluster.wait_for_complaint(0, WHOLE_PATH, "until node n4");
    cluster.admin(&["rebuild-registry", "--without", "n4", "--yes"]).unwrap();
    cluster.wait_until_whole();
}

/// For all that the nodes can tell, it was added after a backup and has the latest writes.
#[test]
fn a_configured_drive_that_is_missing_is_waited_for_though_the_map_lacks_it() {
    let mut etcd = EtcdCluster::start();
    let mut cluster = stopped_cluster(&etcd);
    let (path, s3) = (cluster.config_path(2), cluster.s3(0, "photos"));
    let config = fs::read_to_string(&path).unwrap();
    let longer = format!("disk1\", {:?}", cluster.folder().join("unplugged"));
    fs::write(&path, config.replace("disk1\"", &longer)).unwrap();
    let expect_waiting = |cluster: &Cluster| {
        cluster.wait_for_complaint(0, WHOLE_PATH, "unplugged has not been read");
        assert!(s3.get("key").is_err());
    };

    etcd.kill_all();
    etcd.start_all();
    (0..3).for_each(|node| cluster.spawn(node, &[]));
    expect_waiting(&cluster);
    cluster.admin(&["trust-registry", "--yes"]).unwrap();
    assert_eq!(eventually("a get", || s3.get("key")), Some(b"value".into()));

    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    etcd.wipe();
    start_without_a_registry(&mut cluster);
    cluster.admin(&["rebuild-registry", "--yes"]).unwrap();
    expect_waiting(&cluster);
    fs::write(&path, config).unwrap();
    cluster.end(2, Signal::TERM);
    cluster.spawn(2, &[]);
    cluster.wait_until_whole();
    assert_eq!(eventually("a get", || s3.get("key")), Some(b"value".into()));
}

#[test]
fn a_registry_that_holds_another_cluster_is_neither_rebuilt_nor_reported_to() {
    let mut etcd = EtcdCluster::start();
    let mut first = stopped_cluster(&etcd);
    etcd.wipe();
    let second = Cluster::on_etcd(&etcd, 3);
    (0..3).for_each(|node| first.spawn(node, &[]));
    first.wait_for_status("every node to answer", |status| {
        status.nodes.iter().all(|node| node.answers)
    });

    assert!(first.admin(&["rebuild-registry", "--yes"]).unwrap_err().contains("another cluster"));
    first.wait_for_complaint(0, WHOLE_PATH, "another cluster");
    second.s3(0, "afterwards").create_bucket().unwrap();
    second.wait_until_whole();
}

#[test]
fn cors_rules_that_were_replaced_do_not_return_with_the_folders() {
    const OLD: &str = "https://old.example";
    const NEW: &str = "https://new.example";
    let mut etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd(&etcd, 3);
    let s3 = cluster.s3(0, "photos");
    s3.create_bucket().unwrap();
    s3.allow_origin(OLD).unwrap();
    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    let files = (0..3).flat_map(|node| ["map", "vow"].map(|name| (node, name)));
    let paths =
        files.map(|(node, name)| cluster.manifest.nodes[node].disks[0].with_file_name(name));
    let backup: Vec<_> = paths.filter_map(|path| Some((fs::read(&path).ok()?, path))).collect();
    (0..3).for_each(|node| cluster.spawn(node, &[]));
    cluster.wait_until_whole();
    assert_eq!(eventually("a preflight", || s3.preflight(OLD)), 200);
    s3.allow_origin(NEW).unwrap();

    (0..3).for_each(|node| cluster.end(node, Signal::KILL));
    etcd.wipe();
    backup.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    start_without_a_registry(&mut cluster);
    assert_eq!(eventually("a preflight", || s3.preflight(OLD)), 503);
    cluster.admin(&["rebuild-registry", "--yes"]).unwrap();
    cluster.wait_until_whole();
    assert_eq!([OLD, NEW].map(|origin| s3.preflight(origin)), [Ok(403), Ok(403)]);
    s3.allow_origin(NEW).unwrap();
    assert_eq!([OLD, NEW].map(|origin| s3.preflight(origin)), [Ok(403), Ok(200)]);
}

#[test]
fn the_disks_alone_bring_back_a_cluster_that_has_lost_etcd_and_every_state_dir() {
    let mut etcd = EtcdCluster::start();
    let mut cluster = stopped_cluster(&etcd);
    etcd.wipe();
    let secret = cluster.manifest.secret_key.as_bytes();
    let disk = fs::read(&cluster.manifest.nodes[0].disks[0]).unwrap();
    assert!(!disk.windows(secret.len()).any(|it| it == secret), "a drive has an access key");
    lose_every_state_dir(&cluster);
    start_without_a_registry(&mut cluster);

    cluster.admin(&["rebuild-registry", "--yes"]).unwrap();
    cluster.wait_until_whole();
    let made = cluster.admin(&["create-key", "new", "--json"]).unwrap();
    let key = serde_json::from_str::<Done>(&made).unwrap().key.unwrap();
    cluster.admin(&["grant", &key.id, "read", "*"]).unwrap();
    let s3 = cluster.s3(0, "photos").with_key(&key.id, &key.secret);
    assert_eq!(eventually("a get", || s3.get("key")), Some(b"value".into()));
}

#[test]
fn one_rebuild_from_the_disks_is_enough_just_after_other_rebuilds() {
    let mut etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd(&etcd, 3);
    for _ in 0..2 {
        etcd.wipe();
        cluster.wait_for_complaint(0, WHOLE_PATH, "holds no map");
        cluster.admin(&["rebuild-registry", "--yes"]).unwrap();
        cluster.wait_until_whole();
    }
    eventually("a disk to get a copy of the rebuilt map", || {
        let has_one = |(_, log): &(_, String)| {
            log.rsplit_once("RebuildRegistry")
                .is_some_and(|it| it.1.contains("has a copy of the map"))
        };
        cluster.logs().iter().any(has_one).then_some(()).ok_or_else(String::new)
    });
    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    etcd.wipe();
    lose_every_state_dir(&cluster);
    start_without_a_registry(&mut cluster);

    cluster.admin(&["rebuild-registry", "--yes"]).unwrap();
    cluster.wait_until_whole();
}

/// A fourth node joins, and all are then ended by `signal`, with only their disks left.
fn rebuild_just_after_growth(signal: Signal, rebuild: impl Fn(&Cluster) -> Result<String, String>) {
    let mut etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd(&etcd, 3);
    let wait_for_copies = |cluster: &Cluster| {
        eventually("each node to have a copy of the map", || {
            let logs = cluster.logs();
            let count =
                logs.iter().filter(|(_, log)| log.contains("has a copy of the map")).count();
            (count == cluster.manifest.nodes.len()).then_some(()).ok_or(count.to_string())
        });
    };
    wait_for_copies(&cluster);
    cluster.extend(&etcd, 4);
    cluster.spawn(3, &["--format"]);
    let disks = |status: &Status| {
        let all = status.nodes.iter().flat_map(|it| &it.disks);
        Vec::from_iter(all.filter(|it| it.state != DiskState::Lost).filter_map(|it| it.id))
    };
    let grown = cluster.wait_for_status("the new disks", |status| disks(status).len() == 8);
    cluster.admin(&["wait"]).unwrap();
    wait_for_copies(&cluster);
    (0..4).for_each(|node| cluster.end(node, signal));
    etcd.wipe();
    lose_every_state_dir(&cluster);
    start_without_a_registry(&mut cluster);
    cluster.spawn(3, &[]);
    cluster.wait_for_complaint(3, WHOLE_PATH, "holds no map");

    eventually("a rebuild", || rebuild(&cluster));
    let rebuilt = cluster.wait_for_status("the rebuilt map", |status| status.epoch >> 44 > 0);
    let has_a_new_disk = disks(&grown)[6..].iter().any(|it| disks(&rebuilt).contains(it));
    assert!(has_a_new_disk, "it was rebuilt from the map of three nodes");
}

#[test]
fn a_rebuild_takes_the_map_of_a_node_that_the_first_nodes_copies_lack() {
    rebuild_just_after_growth(Signal::KILL, |it| it.admin(&["rebuild-registry", "--yes"]));
}

#[test]
fn a_node_that_stops_leaves_the_present_map_on_its_disks() {
    rebuild_just_after_growth(Signal::TERM, |cluster| {
        let mut command = cairn();
        command.args(["admin", "rebuild-registry", "--yes", "--with", "n1,n2,n3,n4", "--config"]);
        succeeded(command.arg(cluster.config_path(0)).output().unwrap())
    });
}
