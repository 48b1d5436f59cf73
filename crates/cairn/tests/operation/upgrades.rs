//! `docs/upgrading.md`, carried out as written.

use std::ffi::OsString;
use std::fs;

use cairn::Status;

use crate::NO_FAILURES;
use crate::harness::{Cluster, EtcdCluster, Load, Process, Signal, cairn, eventually};

const NODES: [usize; 4] = [0, 1, 2, 3];
const AS_OLD_RELEASE: &str = "max_level = 1";

/// This build, held to level 1, stands in for the old release, unless `CAIRN_OLD_BUILD` names a program.
fn old_program() -> OsString {
    // Off by default, as it needs a second build. Set it to try a release against the one before. It
    // gains no speed. See `journal/feature-levels.md`.
    std::env::var_os("CAIRN_OLD_BUILD").unwrap_or_else(|| cairn().get_program().into())
}

/// Makes the `max_level` in a node's file a comment, or a setting again.
fn hold_to_old_level(cluster: &Cluster, node: usize, holds: bool) {
    let (path, comment) = (cluster.config_path(node), format!("# {AS_OLD_RELEASE}"));
    let text = fs::read_to_string(&path).unwrap();
    let (from, to) = if holds { (&*comment, AS_OLD_RELEASE) } else { (AS_OLD_RELEASE, &*comment) };
    assert!(text.contains(from), "{text}");
    fs::write(path, text.replace(from, to)).unwrap();
}

/// A load balancer sends the node nothing meanwhile. No client ever repeats a request.
fn restart(cluster: &mut Cluster, load: &Load, node: usize, as_old: bool) {
    let drained = load.drain(node);
    cluster.end(node, Signal::TERM);
    load.wait_for_progress();
    hold_to_old_level(cluster, node, as_old);
    let program = if as_old { old_program() } else { cairn().get_program().into() };
    cluster.spawn_program(&program, node, &[]);
    cluster.wait_until_ready(node);
    drop(drained);
    cluster.admin(&["wait"]).unwrap();
}

/// Tags on buckets are the feature that waits for level 2.
fn tag(cluster: &Cluster, node: usize) -> Result<(), String> {
    let tags = format!("<Tag><Key>through</Key><Value>node-{node}</Value></Tag>");
    let xml = format!("<Tagging><TagSet>{tags}</TagSet></Tagging>");
    cluster.s3(node, "load").configure("tagging", &xml)?;
    let read = cluster.s3(0, "load").get_bucket(&[("tagging", "")])?;
    assert!(String::from_utf8(read).unwrap().contains(&format!("node-{node}")));
    Ok(())
}

fn levels(status: &Status) -> (u8, Vec<u8>) {
    (status.level, status.nodes.iter().map(|node| node.max_level.unwrap_or(0)).collect())
}

#[test]
fn a_cluster_is_upgraded_node_by_node_under_load_and_no_request_fails() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::set_up_with(&etcd, NODES.len(), &["--set", "cluster.max_level=1"]);
    NODES.into_iter().for_each(|node| cluster.spawn_program(&old_program(), node, &["--format"]));
    NODES.into_iter().for_each(|node| cluster.wait_until_ready(node));
    cluster.wait_until_whole();
    let load = Load::start(&cluster, &NODES);
    let raise = |cluster: &Cluster| cluster.admin(&["raise-level", "--yes"]);
    assert!(raise(&cluster).unwrap().contains("already at feature level 1"));

    // Until the level is raised, a node can go back.
    for (node, as_old) in [(0, false), (1, false), (1, true), (2, false)] {
        restart(&mut cluster, &load, node, as_old);
    }
    let refusal = raise(&cluster).unwrap_err();
    let named = ["n1 (", "n2 (", "n3 (", "n4 ("].map(|name| refusal.contains(name));
    assert_eq!(named, [false, true, false, true], "{refusal}");
    cluster.wait_for_status("two releases", |it| levels(it) == (1, vec![4, 1, 4, 1]));

    for node in [3, 1] {
        restart(&mut cluster, &load, node, false);
    }
    assert!(cluster.admin(&["status"]).unwrap().contains("Run `cairn admin raise-level`"));
    assert!(cluster.admin(&["raise-level"]).unwrap_err().contains("Nothing was done"));
    let early = tag(&cluster, 1).unwrap_err();
    assert!(early.starts_with("501") && early.contains("needs feature level 2"), "{early}");
    assert!(raise(&cluster).unwrap().contains("now at feature level 4"));
    NODES.into_iter().for_each(|node| tag(&cluster, node).unwrap());
    let build = format!("cairn_build_info{{version=\"{}\"}} 1", env!("CARGO_PKG_VERSION"));
    for node in NODES {
        eventually("the metrics to show it", || {
            let metrics = cluster.admin_text(node, "/metrics")?;
            let lines = [
                "cairn_feature_level 4",
                "cairn_max_feature_level 4",
                "cairn_map_mismatch 0",
                &build,
            ];
            lines
                .iter()
                .all(|line| metrics.lines().any(|it| it == *line))
                .then_some(())
                .ok_or(metrics)
        });
    }

    // Now it cannot go back, and the attempt does no harm.
    let drained = load.drain(2);
    cluster.end(2, Signal::TERM);
    hold_to_old_level(&cluster, 2, true);
    let mut old = std::process::Command::new(old_program());
    let log = cluster.folder().join("old.log");
    let mut old = Process::spawn(old.args(&cluster.manifest.nodes[2].command[1..]), &log);
    assert!(!eventually("it to stop", || old.status().ok_or_else(String::new)).success());
    let log = fs::read_to_string(log).unwrap();
    assert!(log.contains("error: the cluster is at feature level 4, and this node knows"), "{log}");
    hold_to_old_level(&cluster, 2, false);
    cluster.start(2);
    drop(drained);
    cluster.wait_until_whole();
    assert_eq!(load.finish(&cluster, 0), NO_FAILURES);
}

/// A node of each release misses a bucket's deletes and its removal, and an upgraded one is then drained.
#[test]
fn buckets_that_are_removed_during_an_upgrade_stay_removed_and_hold_nothing_up() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::set_up_with(&etcd, NODES.len(), &["--set", "cluster.max_level=1"]);
    NODES.into_iter().for_each(|node| cluster.spawn_program(&old_program(), node, &["--format"]));
    NODES.into_iter().for_each(|node| cluster.wait_until_ready(node));
    let start = |cluster: &mut Cluster, node, as_old| {
        let program = if as_old { old_program() } else { cairn().get_program().into() };
        cluster.spawn_program(&program, node, &[]);
        cluster.wait_until_ready(node);
        cluster.wait_until_whole();
    };
    let upgrade = |cluster: &mut Cluster, node| {
        cluster.end(node, Signal::TERM);
        hold_to_old_level(cluster, node, false);
        start(cluster, node, false);
    };
    cluster.wait_until_whole();
    [0, 1].into_iter().for_each(|node| upgrade(&mut cluster, node));
    for (away, as_old) in [(1, false), (2, true)] {
        let (bucket, keys) =
            (cluster.s3(0, &format!("missed-by-{away}")), || (0..40).map(|it| it.to_string()));
        bucket.create_bucket().unwrap();
        keys().for_each(|key| bucket.put(&key, b"old").unwrap());
        cluster.end(away, Signal::TERM);
        keys().for_each(|key| eventually("a delete", || bucket.delete(&key)));
        eventually("a removal", || bucket.delete_bucket());
        start(&mut cluster, away, as_old);
    }
    cluster.admin(&["drain", "n2"]).unwrap();
    [2, 3].into_iter().for_each(|node| upgrade(&mut cluster, node));
    cluster.wait_for_status("the drain to end", |it| it.to_move == 0);
    eventually("the new level", || cluster.admin(&["raise-level", "--yes"]));
    for kept in cluster.wait_for_status("any", |_| true).removed_buckets {
        eventually("a purge", || cluster.admin(&["purge-bucket", &kept.id, "--yes"]));
    }
    let status = cluster.wait_for_status("nothing to be kept", |it| it.removed_buckets.is_empty());
    assert_eq!((status.buckets, status.troubles), (vec![], vec![]));
}

#[test]
fn dev_founds_a_cluster_with_every_feature_and_finishes_an_upgrade_by_itself() {
    let status = |cluster: &Cluster| levels(&cluster.wait_for_status("any", |_| true));
    assert_eq!(status(&Cluster::dev(&[])), (4, vec![4; 3]));
    let mut cluster = Cluster::dev(&["--set", "cluster.max_level=1"]);
    assert_eq!(status(&cluster), (1, vec![1; 3]));
    cluster.stop_dev();
    cluster.start_dev(&[]);
    cluster.wait_for_status("the new level", |it| levels(it) == (4, vec![4; 3]));
}
