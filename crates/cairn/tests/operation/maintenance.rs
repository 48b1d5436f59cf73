//! The runbook of a rolling restart, and the commands that it uses.

use std::fs;
use std::time::Duration;

use cairn::READY_PATH;

use crate::NO_FAILURES;
use crate::harness::{Cluster, EtcdCluster, Load, Signal, cairn};

/// The exit code of `cairn admin safe-to-stop`, and what it printed.
fn safe_to_stop(cluster: &Cluster, arguments: &[&str]) -> (i32, String) {
    let mut command = cairn();
    command.args(["admin", "safe-to-stop", "--cluster"]).arg(cluster.folder()).args(arguments);
    let output = command.output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (output.status.code().unwrap(), text)
}

#[test]
fn a_rolling_restart_behind_a_balancer_fails_no_request_and_moves_no_partition() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::set_up_with(&etcd, 5, &["--set", "cluster.rebuild_after=8s"]);
    for (node, zone) in ["a", "a", "b", "b", "c"].into_iter().enumerate() {
        let path = cluster.config_path(node);
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        config.insert("zone".into(), zone.into());
        config["cluster"].as_table_mut().unwrap().remove("stop_notice");
        fs::write(&path, config.to_string()).unwrap();
        cluster.spawn(node, &["--format"]);
    }
    (0..5).for_each(|node| cluster.wait_until_ready(node));
    let load = Load::start(&cluster, &[0, 1, 2, 3, 4]);
    let before = cluster.wait_for_status("it to be whole", |it| it.troubles.is_empty());

    // The last stays away for longer than `rebuild_after`.
    for (target, nodes, away_s) in [("--zone=a", 0..2, 0), ("--zone=b", 2..4, 0), ("n5", 4..5, 20)]
    {
        cluster.admin(&["maintenance", target, "--for", "30m"]).unwrap();
        cluster.admin(&["safe-to-stop", target, "--wait", "1m"]).unwrap();
        nodes.clone().for_each(|node| cluster.signal(node, Signal::TERM));
        nodes.clone().for_each(|node| cluster.wait_for_complaint(node, READY_PATH, "stopping"));
        // A balancer takes some time to notice. These clients never try again.
        std::thread::sleep(Duration::from_secs(1));
        let taken_out = Vec::from_iter(nodes.clone().map(|node| load.drain(node)));
        nodes.clone().for_each(|node| cluster.end(node, Signal::TERM));
        load.wait_for_progress();
        std::thread::sleep(Duration::from_secs(away_s));
        nodes.for_each(|node| cluster.start(node));
        drop(taken_out);
        cluster.admin(&["end-maintenance", target]).unwrap();
    }
    let after = cluster.wait_for_status("it to be whole", |it| it.troubles.is_empty());
    assert_eq!(after.last_move_epoch, before.last_move_epoch);
    assert_eq!(load.finish(&cluster, 0), NO_FAILURES);
}

#[test]
fn a_maintenance_shows_in_the_status_and_the_metrics_until_its_time_is_up() {
    let cluster = Cluster::dev(&["--disks", "1"]);
    for (arguments, complaint) in [
        (&["n9"][..], "no node is called n9"),
        (&["--zone", "rack-9"], "no zone is called \"rack-9\""),
        (&["--zone", ""], "no zone is called"),
        (&["n2", "--zone", "a"], "cannot be used with"),
        (&[], "required"),
        (&["n2", "--for", "8d"], "from 1s to 7d"),
        (&["n2", "--for", "0s"], "from 1s to 7d"),
        (&["n2", "--for", "10M"], "minutes or months"),
    ] {
        let refusal = cluster.admin(&[&["maintenance"], arguments].concat()).unwrap_err();
        assert!(refusal.contains(complaint), "{refusal}");
    }
    cluster.admin(&["maintenance", "n2"]).unwrap();
    let status = cluster.admin(&["status"]).unwrap();
    assert!(status.contains("In maintenance until 2") && status.contains("Z: n2."), "{status}");
    assert_eq!(cluster.metric(0, "cairn_maintenance_nodes"), 1);
    let now_s = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let left_s = cluster.metric(0, "cairn_maintenance_end_timestamp_seconds") - now_s;
    assert!((3000..=3600).contains(&left_s), "{left_s}");

    cluster.admin(&["maintenance", "n2", "--for", "1s"]).unwrap();
    cluster.wait_for_status("it to end", |it| it.nodes[1].maintenance_until.is_none());
    assert_eq!(cluster.metric(0, "cairn_maintenance_nodes"), 0);
}

#[test]
fn the_exit_code_says_whether_a_node_is_safe_to_stop() {
    let mut cluster = Cluster::dev(&["--disks", "1", "--set", "cluster.stop_notice=2m"]);
    assert_eq!(safe_to_stop(&cluster, &["n2"]), (0, "It is safe to stop n2.\n".into()));
    assert_eq!(safe_to_stop(&cluster, &["n9"]).0, 1);

    // Its disks still serve, so the map shows nothing.
    cluster.signal(2, Signal::TERM);
    cluster.wait_for_complaint(2, READY_PATH, "stopping");
    let (code, text) = safe_to_stop(&cluster, &["n2", "--wait", "1s"]);
    assert!(code == 3 && text.contains("on n3), which is stopping"), "{code}: {text}");

    cluster.end(2, Signal::KILL);
    cluster.spawn(2, &[]);
    assert_eq!(safe_to_stop(&cluster, &["n2", "--wait", "1m"]).0, 0);

    cluster.kill_dev();
    let (code, text) = safe_to_stop(&cluster, &["n2"]);
    assert!(code == 3 && text.contains("need the registry"), "{code}: {text}");
}
