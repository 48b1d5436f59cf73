//! "Drained", "whole" and "safe to stop" are true when they are said.

use std::time::Duration;

use cairn::{AdminClient, DiskState, WHOLE_PATH};
use cairn_disk::{Control, Faults};

use crate::harness::{Cluster, EtcdCluster, agent, body, eventually};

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
    eventually("the disk to be idle", || {
        let before = cluster.metric(2, "cairn_disk_writes");
        std::thread::sleep(Duration::from_secs(6));
        (cluster.metric(2, "cairn_disk_writes") == before).then_some(()).ok_or_else(String::new)
    });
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
    let client = AdminClient::of(&cluster.manifest, &cluster.manifest.nodes[0]);
    let verdict = eventually("a verdict", || {
        client.text_with_token("/v1/safe-to-stop?node=n2").map_err(|it| it.to_string())
    });
    assert!(verdict.contains(r#""safe":false"#), "{verdict}");
}
