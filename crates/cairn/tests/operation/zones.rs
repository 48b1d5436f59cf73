//! A zone that could be mistaken for another is refused.

use std::fs;

use crate::harness::{Cluster, EtcdCluster, Process, Signal, cairn, eventually, succeeded};

#[test]
fn setup_refuses_two_spellings_of_a_zone_and_writes_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let hosts = "127.0.0.11 rack-1\n127.0.0.12 rack-2\n127.0.0.13 Rack-1\n";
    fs::write(folder.path().join("hosts"), hosts).unwrap();
    let etcd = EtcdCluster::start();
    let arguments = ["setup", "hosts", "--disks", "disk", "--etcd", &etcd.endpoints().join(",")];
    let refusal =
        succeeded(cairn().args(arguments).current_dir(&folder).output().unwrap()).unwrap_err();
    assert!(
        refusal.contains("n3") && refusal.contains(r#""Rack-1" differs from "rack-1""#),
        "{refusal}"
    );
    assert!(!folder.path().join("cairn-cluster").exists());
}

#[test]
fn a_node_neither_joins_in_nor_moves_to_another_spelling_of_a_zone() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::set_up_with(&etcd, 3, &["--set", "zone=rack-1"]);
    (0..3).for_each(|node| cluster.spawn(node, &["--format"]));
    cluster.wait_until_whole();
    cluster.extend(&etcd, 4);
    cluster.end(2, Signal::TERM);
    for node in [2, 3] {
        let (path, log) = (cluster.config_path(node), cluster.folder().join("refused.log"));
        let text = fs::read_to_string(&path).unwrap();
        let set_zone = |zone: &str| {
            let mut config: toml::Table = text.parse().unwrap();
            config.insert("zone".into(), zone.into());
            fs::write(&path, config.to_string()).unwrap();
        };
        for zone in ["Rack-1", "rack-2 "] {
            set_zone(zone);
            let mut refused = Process::spawn(cairn().args(["node", "--config"]).arg(&path), &log);
            let status =
                eventually("it to be refused", || refused.status().ok_or_else(String::new));
            let complaint = fs::read_to_string(&log).unwrap();
            assert!(
                !status.success() && complaint.contains(&format!("{zone:?} differs")),
                "{complaint}"
            );
        }
        set_zone("rack-1");
        cluster.spawn(node, &["--format"]);
        cluster.wait_until_ready(node);
    }
    cluster.wait_for_status("one zone", |it| {
        it.nodes.len() == 4 && it.nodes.iter().all(|node| node.zone == "rack-1")
    });
}

#[test]
fn setup_makes_no_second_zone_of_stray_marks() {
    let (folder, etcd) = (tempfile::tempdir().unwrap(), EtcdCluster::start());
    let set_up = |zone| {
        let hosts =
            format!("127.0.0.11 {zone}\n127.0.0.12 Zu\u{308}rich/机房_2.a\n127.0.0.13 rack-1\n");
        fs::write(folder.path().join("hosts"), hosts).unwrap();
        let arguments =
            ["setup", "hosts", "--disks", "disk", "--etcd", &etcd.endpoints().join(",")];
        succeeded(cairn().args(arguments).current_dir(&folder).output().unwrap())
    };
    for zone in [
        "rack-1#new",
        "rack-1# new",
        "\"rack-1\"",
        "“rack-1”",
        "rack-1,",
        "rack-\u{ad}1",
        "rack-1\u{200e}",
    ] {
        let refusal = set_up(zone).unwrap_err();
        assert!(refusal.contains("a zone of its own"), "{zone}: {refusal}");
        assert!(!folder.path().join("cairn-cluster").exists());
    }
    set_up("rack-1 #new").unwrap();
}
