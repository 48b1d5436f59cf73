//! Disks that fail, go missing or are not ours.

use std::fs;
use std::path::Path;

use cairn::{DiskState, Status};
use cairn_disk::{Control, Faults};

use crate::NO_FAILURES;
use crate::harness::{Cluster, EtcdCluster, Load, Signal, eventually};

/// Of the latest disk at `path`.
pub fn state(status: &Status, path: &Path) -> Option<(DiskState, usize)> {
    let mut disks = status.nodes.iter().flat_map(|node| &node.disks);
    disks.rfind(|disk| disk.path == path).map(|disk| (disk.state, disk.partitions))
}

/// Waits until the cluster is whole, with `path` holding its part.
pub fn wait_until_in_service(cluster: &Cluster, path: &Path) {
    cluster.wait_for_status("a disk to be in service", |status| {
        status.troubles.is_empty() && matches!(state(status, path), Some((DiskState::Up, 1..)))
    });
}

fn fail_and_wait_for_the_rebuild(cluster: &Cluster, disk: &Path) {
    let failed =
        Control { faults: Faults { failed: true, ..Faults::default() }, ..Control::default() };
    failed.apply_to(disk).unwrap();
    cluster.wait_for_status("its partitions to be rebuilt on the node's other disk", |status| {
        status.troubles.is_empty()
            && state(status, disk)
                .is_some_and(|(state, partitions)| state != DiskState::Up && partitions == 0)
    });
}

pub fn says(status: &Status, path: &Path, words: &str) -> bool {
    let mut disks = status.nodes.iter().flat_map(|node| &node.disks);
    disks.any(|disk| {
        disk.path == path && disk.problem.as_ref().is_some_and(|why| why.contains(words))
    })
}

#[test]
fn one_failed_disk_does_not_take_its_node_down_and_is_replaced_online() {
    let cluster = Cluster::dev(&["--faults"]);
    let (pid, disk) = (cluster.pid(0), &cluster.manifest.nodes[0].disks[0]);
    let load = Load::start(&cluster, &[0, 1, 2]);
    fail_and_wait_for_the_rebuild(&cluster, disk);
    load.wait_for_progress();

    fs::remove_file(disk).unwrap();
    Control::default().apply_to(disk).unwrap();
    cluster.admin(&["replace", "n1", disk.to_str().unwrap(), "--yes"]).unwrap();
    wait_until_in_service(&cluster, disk);
    assert_eq!(load.finish(&cluster, 0), NO_FAILURES);
    assert_eq!(cluster.pid(0), pid);
}

/// Whatever it acknowledged would be gone when the node next started.
#[test]
fn a_failed_disk_that_has_left_its_path_does_not_rejoin_when_it_works_again() {
    let cluster = Cluster::dev(&["--faults"]);
    let disk = &cluster.manifest.nodes[0].disks[0];
    let load = Load::start(&cluster, &[0, 1, 2]);
    fail_and_wait_for_the_rebuild(&cluster, disk);
    assert_eq!(load.finish(&cluster, 0), NO_FAILURES);

    fs::remove_file(disk).unwrap();
    Control::default().apply_to(disk).unwrap();
    cluster.wait_for_status("the node to try it again", |status| {
        says(status, disk, "no longer at this path")
            || matches!(state(status, disk), Some((DiskState::Up, _)))
    });
    cluster.admin(&["replace", "n1", disk.to_str().unwrap(), "--yes"]).unwrap();
    wait_until_in_service(&cluster, disk);
    assert!(disk.exists());
}

#[test]
fn outside_dev_a_disk_that_failed_and_works_again_rejoins_unerased_each_time() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::set_up(&etcd, 3);
    let config = fs::read_to_string(cluster.config_path(0)).unwrap();
    fs::write(cluster.config_path(0), config.replace("[storage]", "[storage]\nfaults = true"))
        .unwrap();
    (0..3).for_each(|node| cluster.spawn(node, &["--format"]));
    (0..3).for_each(|node| cluster.wait_until_ready(node));
    let load = Load::start(&cluster, &[0, 1, 2]);
    let disk = &cluster.manifest.nodes[0].disks[0];
    let id = || {
        let status = cluster.wait_for_status("a status", |_| true);
        let mut disks = status.nodes.iter().flat_map(|node| &node.disks);
        disks.rfind(|it| it.path == *disk).and_then(|it| it.id).expect("it was formatted")
    };
    let first_id = id();
    for _ in 0..2 {
        fail_and_wait_for_the_rebuild(&cluster, disk);
        Control::default().apply_to(disk).unwrap();
        wait_until_in_service(&cluster, disk);
        assert_eq!(id(), first_id);
    }
    assert_eq!(load.finish(&cluster, 0), NO_FAILURES);
}

#[test]
fn missing_blank_and_foreign_disks_are_formatted_only_when_asked() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd(&etcd, 4);
    let load = Load::start(&cluster, &[0, 1]);
    let [missing, foreign] = [0, 1].map(|disk| cluster.manifest.nodes[3].disks[disk].clone());
    let somebody_elses = "a file system".repeat(6_000_000);
    cluster.end(3, Signal::TERM);
    fs::rename(&missing, missing.with_extension("unplugged")).unwrap();
    fs::write(&foreign, &somebody_elses).unwrap();

    cluster.spawn(3, &[]);
    cluster.wait_for_status("both to be reported", |status| {
        says(status, &missing, "does not exist") && says(status, &foreign, "not a Cairn disk")
    });
    assert!(!missing.exists());
    assert!(
        cluster
            .admin(&["add", "n4", foreign.to_str().unwrap(), "--yes"])
            .unwrap_err()
            .contains("not a Cairn disk")
    );
    assert!(fs::read(&foreign).unwrap() == somebody_elses.as_bytes());

    // A disk that was only away is taken back as it is.
    fs::rename(missing.with_extension("unplugged"), &missing).unwrap();
    cluster.end(3, Signal::TERM);
    let blank = foreign;
    fs::File::create(&blank).unwrap().set_len(128 << 20).unwrap();
    cluster.start(3);
    let status = cluster.wait_for_status("the blank one to be rebuilt elsewhere", |status| {
        status.troubles.is_empty() && says(status, &blank, "blank")
    });
    let disks = status.nodes.iter().flat_map(|node| &node.disks);
    assert!(disks.filter_map(|disk| disk.id).all(|id| id <= 8), "{status:#?}");
    assert!(fs::read(&blank).unwrap().iter().all(|&byte| byte == 0));

    cluster.admin(&["replace", "n4", blank.to_str().unwrap(), "--yes"]).unwrap();
    wait_until_in_service(&cluster, &blank);
    assert_eq!(load.finish(&cluster, 3), NO_FAILURES);
}

#[test]
fn a_disk_that_was_cut_short_is_formatted_only_by_replace() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd(&etcd, 3);
    let load = Load::start(&cluster, &[0, 1]);
    let disk = cluster.manifest.nodes[2].disks[0].clone();
    cluster.end(2, Signal::TERM);
    let file = fs::File::options().write(true).open(&disk).unwrap();
    file.set_len(file.metadata().unwrap().len() / 4 * 3).unwrap();
    cluster.spawn(2, &["--format"]);
    cluster.wait_for_status("it to be reported", |status| says(status, &disk, "was it cut?"));

    // It is kept until the other members are known to have every write.
    let replace = ["replace", "n3", disk.to_str().unwrap(), "--yes"];
    crate::harness::eventually("it to be replaced", || cluster.admin(&replace));
    wait_until_in_service(&cluster, &disk);
    load.finish(&cluster, 2);
}

#[test]
fn a_path_that_two_disks_have_had_loses_neither_and_a_number_loses_one() {
    let mut cluster = Cluster::dev(&[]);
    let [first, second] = [0, 1].map(|disk| cluster.manifest.nodes[2].disks[disk].clone());
    let disks = |status: Status| status.nodes.into_iter().flat_map(|node| node.disks);
    let id_at = |path: &Path| {
        disks(cluster.wait_for_status("a status", |_| true)).find(|it| it.path == path)?.id
    };
    let (dead, healthy) = (id_at(&first).unwrap(), id_at(&second).unwrap());
    cluster.end(2, Signal::TERM);
    fs::rename(&second, &first).unwrap();
    let config = fs::read_to_string(cluster.config_path(2)).unwrap();
    let config = config.replace("format_unasked = true", "format_unasked = false");
    fs::write(cluster.config_path(2), config).unwrap();
    cluster.start(2);

    let declare_lost = |disk: &str| cluster.admin(&["declare-lost", "n3", disk, "--yes"]);
    let path = first.to_str().unwrap();
    assert!(declare_lost(path).unwrap_err().contains("number"));
    declare_lost(&dead.to_string()).unwrap();
    assert!(declare_lost(path).unwrap_err().contains("number"));
    cluster.wait_for_status("the dead disk to leave the map", |status| {
        disks(status.clone()).all(|it| it.id != Some(dead))
    });
    assert!(declare_lost(path).unwrap_err().contains("number"));
    cluster.wait_for_status("the other to serve on", |status| {
        disks(status.clone()).any(|it| it.id == Some(healthy) && it.state == DiskState::Up)
    });
}

#[test]
fn a_drive_that_appears_after_its_node_has_started_is_opened() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd(&etcd, 3);
    let disk = cluster.manifest.nodes[2].disks[0].clone();
    cluster.end(2, Signal::TERM);
    fs::rename(&disk, disk.with_extension("unplugged")).unwrap();
    cluster.spawn(2, &[]);
    cluster.wait_for_status("it to be missed", |status| says(status, &disk, "does not exist"));
    fs::rename(disk.with_extension("unplugged"), &disk).unwrap();
    wait_until_in_service(&cluster, &disk);
}

#[test]
fn a_node_that_started_with_no_disks_takes_one() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd(&etcd, 3);
    cluster.extend(&etcd, 4);
    let config = fs::read_to_string(cluster.config_path(3)).unwrap();
    let mut diskless: toml::Table = config.parse().unwrap();
    diskless["disks"] = toml::Value::Array(Vec::new());
    fs::write(cluster.config_path(3), diskless.to_string()).unwrap();
    cluster.start(3);
    fs::write(cluster.config_path(3), config).unwrap();
    cluster.admin(&["add", "n4", "--yes"]).unwrap();
    wait_until_in_service(&cluster, &cluster.manifest.nodes[3].disks[0]);
}

fn is_missed(status: &Status) -> bool {
    status.troubles.iter().any(|it| it.contains("no longer at its path"))
}

#[test]
fn a_disk_file_that_is_deleted_under_its_node_is_rebuilt_elsewhere_and_can_be_replaced() {
    let cluster = Cluster::dev(&["--set", "cluster.rebuild_after=10s"]);
    let disk = &cluster.manifest.nodes[0].disks[0];
    wait_until_in_service(&cluster, disk);
    let load = Load::start(&cluster, &[0, 1, 2]);
    load.wait_for_progress();
    fs::remove_file(disk).unwrap();
    let status = cluster.wait_for_status("the deleted file to be noticed and rebuilt", |status| {
        status.warnings.iter().any(|it| it.contains("no longer at its path"))
            && matches!(state(status, disk), Some((_, 0)))
    });

    let mut disks = status.nodes.iter().flat_map(|node| &node.disks);
    let id = disks.rfind(|it| it.path == *disk).and_then(|it| it.id).unwrap();
    cluster.admin(&["declare-lost", "n1", &id.to_string(), "--yes"]).unwrap();
    eventually("it to be replaced", || {
        cluster.admin(&["replace", "n1", disk.to_str().unwrap(), "--yes"])
    });
    wait_until_in_service(&cluster, disk);
    assert!(disk.exists());
    assert_eq!(load.finish(&cluster, 0), NO_FAILURES);
}

/// Each may have the last copy, so none is closed.
#[test]
fn disks_that_all_leave_their_paths_are_a_trouble_and_serve_until_they_are_put_back() {
    let cluster = Cluster::dev(&[]);
    let s3 = cluster.s3(0, "photos");
    s3.create_bucket().unwrap();
    s3.put("key", b"value").unwrap();
    let disks = || cluster.manifest.nodes.iter().flat_map(|node| &node.disks);
    disks().for_each(|disk| fs::rename(disk, disk.with_extension("away")).unwrap());
    cluster.wait_for_status("the files to be missed", is_missed);
    s3.put("another", b"value").unwrap();

    disks().for_each(|disk| fs::rename(disk.with_extension("away"), disk).unwrap());
    cluster
        .wait_for_status("all to be well", |it| it.troubles.is_empty() && it.warnings.is_empty());
}

#[test]
fn a_disk_rejoins_after_an_add_has_failed_on_another_path() {
    let cluster = Cluster::dev(&["--faults"]);
    let disk = &cluster.manifest.nodes[0].disks[0];
    let load = Load::start(&cluster, &[0, 1, 2]);
    fail_and_wait_for_the_rebuild(&cluster, disk);
    assert_eq!(load.finish(&cluster, 0), NO_FAILURES);

    let config = fs::read_to_string(cluster.config_path(0)).unwrap();
    let wrong = config.replace("disks = [", "disks = [\"not-mounted/disk\", ");
    fs::write(cluster.config_path(0), &wrong).unwrap();
    let error = cluster.admin(&["add", "n1", "--yes"]).unwrap_err();
    Control::default().apply_to(disk).unwrap();
    cluster.wait_for_status("it to rejoin", |status| {
        matches!(state(status, disk), Some((DiskState::Up, 1..)))
    });
    assert!(error.contains("not-mounted") && error.contains(disk.to_str().unwrap()), "{error}");

    fs::write(cluster.config_path(0), wrong + "\n[").unwrap();
    cluster.wait_for_status("a word on why the other is not looked for", |status| {
        says(status, &disk.with_file_name("not-mounted/disk"), "cairn.toml is wrong")
    });
}

/// Four nodes of one disk each, of which the first and the last share a zone, and so no partition.
fn restart_with_blank_drives(blank: &[usize]) {
    let mut cluster =
        Cluster::dev(&["--nodes", "4", "--disks", "1", "--set", "cluster.rebuild_after=1h"]);
    cluster.s3(1, "photos").create_bucket().unwrap();
    cluster.s3(1, "photos").put("key", b"value").unwrap();
    cluster.manifest.nodes.iter().for_each(|it| wait_until_in_service(&cluster, &it.disks[0]));
    cluster.admin(&["wait"]).unwrap();
    (0..4).for_each(|node| cluster.end(node, Signal::TERM));
    for &node in blank {
        let config = fs::read_to_string(cluster.config_path(node)).unwrap();
        let config = config.replace("format_unasked = true", "format_unasked = false");
        fs::write(cluster.config_path(node), config).unwrap();
        let disk = &cluster.manifest.nodes[node].disks[0];
        let size_bytes = fs::metadata(disk).unwrap().len();
        fs::File::create(disk).unwrap().set_len(size_bytes).unwrap();
    }
    (0..4).for_each(|node| cluster.spawn(node, &[]));
    (0..4).for_each(|node| cluster.wait_until_started(node));
    eventually("two healthy members to serve", || {
        cluster.s3(1, "photos").get("key").map_err(|error| format!("{error:?}"))
    });
}

#[test]
fn a_restart_with_a_blank_drive_in_one_node_of_four_serves() {
    restart_with_blank_drives(&[3]);
}

#[test]
fn a_restart_with_blank_drives_in_half_of_the_nodes_serves() {
    restart_with_blank_drives(&[0, 3]);
}
