//! "Drained", "whole" and "safe to stop" are true when they are said.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use cairn::{AdminClient, DiskState, WHOLE_PATH};
use cairn_disk::{Control, Faults};

use crate::harness::{Cluster, EtcdCluster, Signal, agent, body, eventually};

fn wait_until_idle(cluster: &Cluster, node: usize) {
    eventually("the disk to be idle", || {
        let before = cluster.metric(node, "cairn_disk_writes");
        std::thread::sleep(Duration::from_secs(6));
        (cluster.metric(node, "cairn_disk_writes") == before).then_some(()).ok_or_else(String::new)
    });
}

fn wait_for_metric(cluster: &Cluster, node: usize, name: &str, wanted: fn(u64) -> bool) {
    eventually(name, || {
        let value = cluster.metric(node, name);
        wanted(value).then_some(()).ok_or(value.to_string())
    });
}

#[test]
fn a_node_that_reads_as_drained_can_be_forgotten_at_once() {
    let cluster = Cluster::dev(&["--nodes", "4", "--disks", "1", "--faults"]);
    let s3 = cluster.s3(0, "photos");
    s3.create_bucket().unwrap();
    (0..200).for_each(|nth| s3.put(&nth.to_string(), b"photo").unwrap());
    let client = AdminClient::of(&cluster.manifest, &cluster.manifest.nodes[0]);
    cluster.admin(&["drain", "n4"]).unwrap();
    // With few pauses, as the hand-over is short.
    let drained = eventually("the drain", || {
        let mut looks = (0..100).filter_map(|_| client.status().ok());
        looks.find(|it| it.nodes[3].disks[0].state == DiskState::Drained).ok_or_else(String::new)
    });
    assert_eq!(drained.to_move, drained.moving, "it has yet to hand over");
    cluster.admin(&["forget", "n4", "--yes"]).unwrap();
}

#[test]
fn a_drive_that_dies_in_an_idle_cluster_counts_as_no_copy_until_it_works_again() {
    let cluster = Cluster::dev(&["--disks", "1", "--faults"]);
    let disk = &cluster.manifest.nodes[2].disks[0];
    // A write would find the fault.
    wait_until_idle(&cluster, 2);
    // A node waits only half a second for its drives, which a busy machine may now and then miss.
    let is_refused_at_once = (0..3).any(|_| {
        Control::default().apply_to(disk).unwrap();
        cluster.admin(&["safe-to-stop", "n2", "--wait", "2m"]).unwrap();
        let faults = Faults { failed: true, ..Faults::default() };
        Control { faults, ..Control::default() }.apply_to(disk).unwrap();
        // The fault takes 100 ms to apply, and a read vouches for 200 ms.
        std::thread::sleep(Duration::from_millis(400));
        cluster.admin(&["safe-to-stop", "n2"]).is_err()
    });
    assert!(is_refused_at_once);
    eventually("the metrics to agree", || {
        let found = ["cairn_troubles", "cairn_disk_up"].map(|name| cluster.metric(2, name));
        (found[0] > 0 && found[1] == 0).then_some(()).ok_or(format!("{found:?}"))
    });
    cluster.admin_text(0, WHOLE_PATH).unwrap_err();
    let status = cluster.wait_for_status("any status", |_| true);
    assert!(!status.troubles.is_empty() && status.nodes[2].disks[0].state != DiskState::Up);

    Control::default().apply_to(disk).unwrap();
    cluster.wait_until_whole();
    eventually("it to be safe", || cluster.admin(&["safe-to-stop", "n2"]));
}

#[test]
fn no_node_is_safe_to_stop_while_the_registry_takes_no_reports() {
    let etcd = EtcdCluster::start();
    let cluster = Cluster::on_etcd(&etcd, 3);
    cluster.admin(&["safe-to-stop", "n2", "--wait", "2m"]).unwrap();
    // As etcd does itself when it reaches its quota.
    let alarm = r#"{"action": "ACTIVATE", "memberID": 1, "alarm": "NOSPACE"}"#;
    body(agent().post(format!("{}/v3/maintenance/alarm", etcd.endpoints()[0])).send(alarm))
        .unwrap();
    cluster.wait_for_complaint(0, WHOLE_PATH, "takes no reports from 3 nodes");
    cluster.wait_for_complaint(0, WHOLE_PATH, "the registry is full");
    wait_for_metric(&cluster, 0, "cairn_registry_up", |up| up == 0);
    let client = AdminClient::of(&cluster.manifest, &cluster.manifest.nodes[0]);
    let verdict = eventually("a verdict", || {
        client.text_with_token("/v1/safe-to-stop?node=n2").map_err(|it| it.to_string())
    });
    assert!(verdict.contains(r#""safe":false"#), "{verdict}");
}

#[test]
fn an_idle_drive_that_fails_only_writes_lets_no_other_node_stop() {
    // A late write of the store's own may find the fault by chance.
    for _ in 0..5 {
        let cluster = Cluster::dev(&["--disks", "1", "--faults"]);
        cluster.admin(&["safe-to-stop", "n2", "--wait", "2m"]).unwrap();
        wait_until_idle(&cluster, 2);
        let faults = Faults { write_error: 1.0, ..Faults::default() };
        Control { faults, ..Control::default() }
            .apply_to(&cluster.manifest.nodes[2].disks[0])
            .unwrap();
        // The fault takes 100 ms to apply, and a read vouches for 200 ms.
        std::thread::sleep(Duration::from_millis(400));
        let verdict = cluster.admin(&["safe-to-stop", "n2", "--wait", "10s"]);
        assert!(verdict.is_err(), "a drive that takes no write counts as a copy");
        // On a busy machine, one verdict may have another reason.
        let client = AdminClient::of(&cluster.manifest, &cluster.manifest.nodes[0]);
        let disk = format!("({} on n3)", cluster.manifest.nodes[2].disks[0].display());
        eventually("a refusal that names the drive", || {
            let verdict = client.text_with_token("/v1/safe-to-stop?node=n2");
            let verdict = verdict.map_err(|it| it.to_string())?;
            assert!(verdict.contains(r#""safe":false"#), "{verdict}");
            verdict.contains(&disk).then_some(()).ok_or(verdict)
        });
    }
}

#[test]
fn status_has_the_warnings_that_other_nodes_have_of_the_registry() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd(&etcd, 3);
    cluster.end(2, Signal::TERM);
    // Which node is the controller may change. So one is given a list that is out of date instead.
    let path = cluster.config_path(2);
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    config["registry"]["etcd"] = etcd.endpoints()[..1].to_vec().into();
    fs::write(&path, config.to_string()).unwrap();
    cluster.spawn(2, &[]);
    let warns = |node: usize| {
        let client = AdminClient::of(&cluster.manifest, &cluster.manifest.nodes[node]);
        let status = eventually("a status", || client.status().map_err(|it| it.to_string()));
        status.warnings.iter().any(|it| it.contains("start times"))
    };
    eventually("a warning", || warns(2).then_some(()).ok_or_else(String::new));
    assert!(warns(0) && warns(1), "only the node that has met it warns");
    wait_for_metric(&cluster, 2, "cairn_warnings", |count| count > 0);
}

#[test]
fn a_cluster_without_a_controller_is_not_whole() {
    let etcd = EtcdCluster::start();
    let cluster = Cluster::on_etcd(&etcd, 3);
    etcd.put("/cairn/1/controller", "");
    cluster.wait_for_complaint(0, WHOLE_PATH, "there is no controller");
    wait_for_metric(&cluster, 1, "cairn_troubles", |count| count > 0);
    // A holder that has no lease is replaced.
    etcd.put("/cairn/1/controller", "\u{1}");
    cluster.wait_until_whole();
}

#[test]
fn an_object_that_is_damaged_on_every_disk_is_counted_until_it_is_put_again() {
    let mut cluster = Cluster::dev(&["--disks", "1", "--disk-size", "64MiB"]);
    let (s3, motif) = (cluster.s3(0, "photos"), b"a motif to find!");
    s3.create_bucket().unwrap();
    s3.put("rotten", &motif.repeat(1000)).unwrap();
    cluster.wait_until_whole();
    cluster.stop_dev();
    for path in cluster.manifest.nodes.iter().flat_map(|it| &it.disks) {
        let (image, file) = (fs::read(path).unwrap(), fs::File::options().write(true).open(path));
        for (at, _) in (0..).zip(image.windows(motif.len())).filter(|it| it.1 == motif) {
            file.as_ref().unwrap().write_all_at(b"rot", at).unwrap();
        }
    }
    cluster.start_dev(&[]);
    eventually("each node to count it", || {
        s3.get("rotten").unwrap_err();
        cluster.admin(&["scrub"])?;
        let counts = [0, 1, 2].map(|node| cluster.metric(node, "cairn_damaged_objects"));
        (counts == [1; 3]).then_some(()).ok_or(format!("{counts:?}"))
    });
    eventually("a put", || s3.put("rotten", b"fresh"));
    wait_for_metric(&cluster, 0, "cairn_damaged_objects", |count| count == 0);
}

#[test]
fn status_says_why_a_survivor_with_a_damaged_record_serves_no_old_key() {
    let mut cluster = Cluster::dev(&["--disks", "1"]);
    let s3 = cluster.s3(0, "photos");
    s3.create_bucket().unwrap();
    s3.put("old", b"photo").unwrap();
    let status = cluster.wait_for_status("three copies", |it| it.troubles.is_empty());
    let record = format!("settled.{}", status.nodes[0].disks[0].id.unwrap());
    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    fs::write(cluster.folder().join("n1").join(&record), "torn").unwrap();
    cluster.spawn(0, &[]);
    cluster.wait_for_complaint(0, WHOLE_PATH, &record);
    s3.get("old").unwrap_err();
}

#[test]
fn an_idle_drive_that_reads_as_zeros_lets_no_other_node_stop() {
    let cluster = Cluster::dev(&["--disks", "1", "--disk-size", "64MiB"]);
    cluster.admin(&["safe-to-stop", "n2", "--wait", "2m"]).unwrap();
    wait_until_idle(&cluster, 2);
    let disk = fs::File::options().write(true).open(&cluster.manifest.nodes[2].disks[0]).unwrap();
    // Unlike such a drive, the file keeps any superblock that the store writes meanwhile.
    let is_refused = (0..3).any(|_| {
        disk.write_all_at(&vec![0; 64 << 20], 0).unwrap();
        disk.sync_data().unwrap();
        cluster.admin(&["safe-to-stop", "n2"]).is_err()
    });
    assert!(is_refused);
}

#[test]
fn an_idle_drive_that_has_just_hung_lets_no_other_node_stop() {
    expect_refusal_beside_a_hung_drive(&Cluster::dev(&["--disks", "1", "--faults"]));
}

#[test]
fn a_hung_drive_lets_no_other_node_stop_before_the_level_is_raised_either() {
    let etcd = EtcdCluster::start();
    let settings = ["--set", "cluster.max_level=2", "--set", "storage.faults=true"];
    let mut cluster = Cluster::set_up_with(&etcd, 3, &settings);
    (0..3).for_each(|node| cluster.spawn(node, &["--format"]));
    cluster.wait_until_whole();
    cluster.end(2, Signal::TERM);
    let path = cluster.config_path(2);
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("max_level = 2", "")).unwrap();
    cluster.spawn(2, &[]);
    cluster.wait_for_status("the upgrade", |it| (it.level, it.nodes[2].max_level) == (2, Some(4)));
    expect_refusal_beside_a_hung_drive(&cluster);
}

fn expect_refusal_beside_a_hung_drive(cluster: &Cluster) {
    cluster.admin(&["safe-to-stop", "n2", "--wait", "2m"]).unwrap();
    wait_until_idle(cluster, 2);
    let hung = Control { slowdown: 2_000_000_000, ..Control::default() };
    hung.apply_to(&cluster.manifest.nodes[2].disks[0]).unwrap();
    // The fault takes 100 ms to apply.
    std::thread::sleep(Duration::from_millis(200));
    cluster.admin(&["safe-to-stop", "n2"]).unwrap_err();
}

#[test]
fn a_machine_that_etcd_cannot_spare_is_not_safe_to_stop() {
    let mut etcd = EtcdCluster::start_beside_the_nodes();
    let cluster = Cluster::on_etcd(&etcd, 3);
    cluster.admin(&["safe-to-stop", "n2", "--wait", "2m"]).unwrap();
    etcd.kill(2);
    cluster.admin(&["safe-to-stop", "n3", "--wait", "2m"]).unwrap();
    let client = AdminClient::of(&cluster.manifest, &cluster.manifest.nodes[0]);
    eventually("the reason", || {
        let verdict =
            client.text_with_token("/v1/safe-to-stop?node=n2").map_err(|it| it.to_string())?;
        assert!(verdict.contains(r#""safe":false"#), "{verdict}");
        verdict
            .contains("member m1 runs there too, and only 1 of its 3")
            .then_some(())
            .ok_or(verdict)
    });
    cluster.admin(&["safe-to-stop", "n2", "--etcd-stays", "--wait", "2m"]).unwrap();
}

#[test]
fn the_member_of_etcd_beside_a_node_in_maintenance_counts_as_stopped() {
    let etcd = EtcdCluster::start_beside_the_nodes();
    let cluster = Cluster::on_etcd(&etcd, 3);
    cluster.admin(&["maintenance", "n3", "--for", "30m"]).unwrap();
    cluster.admin(&["safe-to-stop", "n3", "--wait", "2m"]).unwrap();
    let client = AdminClient::of(&cluster.manifest, &cluster.manifest.nodes[0]);
    eventually("the reason", || {
        let verdict =
            client.text_with_token("/v1/safe-to-stop?node=n2").map_err(|it| it.to_string())?;
        verdict.contains("only 1 of its 3 members").then_some(()).ok_or(verdict)
    });
}

#[test]
fn no_list_of_keys_leaves_out_one_that_may_still_work() {
    let cluster = Cluster::dev(&["--disks", "1"]);
    let id = &cluster.manifest.access_key;
    [1, 2].into_iter().for_each(|node| cluster.signal(node, Signal::STOP));
    cluster.admin(&["revoke-key", id, "--yes"]).unwrap_err();
    cluster.wait_for_status("the revocation to be in the map", |it| it.keys.is_empty());
    let refusal = cluster.admin(&["keys"]).unwrap_err();
    assert!(refusal.contains("one that was revoked still may"), "{refusal}");
    [1, 2].into_iter().for_each(|node| cluster.signal(node, Signal::CONT));
    assert!(!eventually("the keys", || cluster.admin(&["keys"])).contains(id));
}
