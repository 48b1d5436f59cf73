//! `cairn dev`.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::MetadataExt;

use cairn::{READY_PATH, WHOLE_PATH};

use crate::NO_FAILURES;
use crate::harness::{Cluster, EtcdCluster, Load, Signal, eventually, is_running, succeeded};

#[test]
fn a_restart_keeps_the_data_and_the_keys_and_may_grow_the_cluster() {
    let mut cluster = Cluster::dev(&["--disks", "1"]);
    let s3 = cluster.s3(1, "photos");
    let large: Vec<u8> = (0..3_000_000).map(|_| rand::random()).collect();
    s3.create_bucket().unwrap();
    s3.put("large", &large).unwrap();
    s3.put("deleted", b"gone").unwrap();
    s3.delete("deleted").unwrap();
    let pids = [0, 1, 2].map(|node| cluster.pid(node));
    cluster.stop_dev();
    assert_eq!(pids.map(is_running), [false; 3]);

    for (options, nodes) in [(&[][..], 3), (&["--nodes", "4"], 4)] {
        cluster.start_dev(options);
        let shape: Vec<_> = cluster.manifest.nodes.iter().map(|node| node.disks.len()).collect();
        assert_eq!(shape, vec![1; nodes]);
        // With the client from before, and so with the key from before.
        assert!(s3.get("large").unwrap() == Some(large.clone()));
        assert_eq!(s3.get("deleted"), Ok(None));
        cluster.wait_for_status("every node to hold partitions", |status| {
            status.troubles.is_empty()
                && status.nodes.iter().all(|node| node.disks[0].partitions > 0)
        });
        cluster.stop_dev();
    }
    let shrunk = succeeded(cluster.dev_command().args(["--nodes", "3"]).output().unwrap());
    assert!(shrunk.unwrap_err().contains("--nodes 4"));
}

#[test]
fn it_says_how_to_use_it_and_keeps_its_secrets() {
    let cluster = Cluster::dev(&[]);
    let manifest = &cluster.manifest;
    let port: u16 = manifest.nodes[0].s3.rsplit(':').next().unwrap().parse().unwrap();
    assert_eq!(manifest.nodes[2].s3, format!("http://127.0.0.13:{port}"));
    assert_eq!(manifest.nodes[2].admin, format!("http://127.0.0.13:{}", port + 1));
    let dev_pid = fs::read_to_string(&manifest.other_pid_files[0]).unwrap();
    assert!(is_running(dev_pid.trim().parse().unwrap()));
    cluster.s3(0, "photos").create_bucket().unwrap();

    let line = format!("AWS_SECRET_ACCESS_KEY={}", manifest.secret_key);
    eventually("the greeting", || {
        let printed = fs::read_to_string(cluster.folder().join("dev.log")).unwrap();
        if printed.contains(&line) { Ok(()) } else { Err(printed) }
    });
    for file in [
        "cluster.json",
        "cluster.secret",
        "admin.token",
        "master.key",
        "dev.json",
        "registry/state",
        "n1/map",
        "n1/disk1",
    ] {
        assert_eq!(fs::metadata(cluster.folder().join(file)).unwrap().mode() & 0o077, 0, "{file}");
    }
    let cluster_secret = fs::read_to_string(cluster.folder().join("cluster.secret")).unwrap();
    for (path, log) in cluster.logs() {
        assert!(!log.contains(cluster_secret.trim()) && !log.contains(&manifest.admin_token));
        assert_eq!(log.contains(&manifest.secret_key), path.ends_with("dev.log"));
    }

    let second = succeeded(cluster.dev_command().output().unwrap());
    assert!(second.unwrap_err().contains(&format!("in use by process {}", dev_pid.trim())));
    assert!(cluster.manifest_path().exists());
}

#[test]
fn a_node_whose_disks_were_deleted_or_overwritten_rejoins_with_no_operator() {
    let mut cluster = Cluster::dev(&["--faults"]);
    let load = Load::start(&cluster, &[0, 1]);
    cluster.end(2, Signal::KILL);
    let disks = cluster.manifest.nodes[2].disks.clone();
    fs::remove_file(&disks[0]).unwrap();
    fs::write(&disks[1], "not a disk at all".repeat(100_000)).unwrap();
    load.wait_for_progress();

    cluster.start(2);
    cluster.wait_for_status("both disks to be rebuilt", |status| {
        let disks = status.nodes.iter().find(|node| node.name == "n3").unwrap().disks.iter();
        let rebuilt = disks.filter(|disk| disk.id > Some(6) && disk.partitions > 0);
        status.troubles.is_empty() && rebuilt.count() == 2
    });
    assert_eq!(load.finish(&cluster, 2), NO_FAILURES);

    // `dev` stops the node too, though it did not start it.
    let pid = cluster.pid(2);
    cluster.stop_dev();
    assert!(!is_running(pid));
}

#[test]
fn nodes_serve_on_when_dev_is_killed_and_the_next_dev_adopts_them() {
    let mut cluster = Cluster::dev(&[]);
    let load = Load::start(&cluster, &[0, 1, 2]);
    let pids = [0, 1, 2].map(|node| cluster.pid(node));
    cluster.kill_dev();
    load.wait_for_progress();

    cluster.start_dev(&[]);
    assert_eq!([0, 1, 2].map(|node| cluster.pid(node)), pids);
    eventually("the registry to be used again", || cluster.s3(0, "later").create_bucket());
    assert_eq!(load.finish(&cluster, 0), NO_FAILURES);
}

#[test]
fn a_stopping_node_finishes_the_put_that_it_has_begun() {
    let mut cluster = Cluster::dev(&[]);
    let s3 = cluster.s3(2, "photos");
    s3.create_bucket().unwrap();
    let url = s3.put_url("slow");
    let (host, path) = url.strip_prefix("http://").unwrap().split_once('/').unwrap();
    let mut connection = TcpStream::connect(host).unwrap();
    write!(
        connection,
        "PUT /{path} HTTP/1.1\r\nhost: {host}\r\ncontent-length: 4\r\nexpect: 100-continue\r\n\r\n"
    )
    .unwrap();
    let mut go_on = [0; b"HTTP/1.1 100 Continue\r\n\r\n".len()];
    connection.read_exact(&mut go_on).unwrap();

    cluster.signal(2, Signal::TERM);
    cluster.wait_for_complaint(2, READY_PATH, "stopping");
    let pid = cluster.pid(2);
    connection.write_all(b"late").unwrap();
    let mut answer = String::new();
    connection.read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");

    eventually("the node to end", || if is_running(pid) { Err("it runs".into()) } else { Ok(()) });
    assert_eq!(cluster.s3(0, "photos").get("slow"), Ok(Some(b"late".into())));
    assert!(fs::read_to_string(cluster.folder().join("n3/log")).unwrap().contains("stopped"));
    cluster.stop_dev();
}

#[test]
fn a_deleted_registry_is_not_founded_again_but_rebuilt_from_the_nodes() {
    let mut cluster = Cluster::dev(&[]);
    let s3 = cluster.s3(0, "photos");
    s3.create_bucket().unwrap();
    s3.put("key", b"value").unwrap();
    cluster.stop_dev();
    fs::remove_dir_all(cluster.folder().join("registry")).unwrap();

    cluster.start_dev(&[]);
    (0..3).for_each(|node| cluster.wait_for_complaint(node, READY_PATH, "holds no map"));
    cluster.admin(&["rebuild-registry", "--yes"]).unwrap();
    cluster.wait_until_whole();
    assert_eq!(s3.get("key"), Ok(Some(b"value".into())));
}

#[test]
fn it_keeps_its_map_in_etcd_if_asked_and_remembers_that() {
    let mut etcd = EtcdCluster::start();
    let mut cluster = Cluster::dev(&["--etcd", &etcd.endpoints().join(",")]);
    let s3 = cluster.s3(0, "photos");
    s3.create_bucket().unwrap();
    s3.put("key", b"value").unwrap();
    cluster.stop_dev();

    cluster.start_dev(&[]);
    assert_eq!(s3.get("key"), Ok(Some(b"value".into())));
    etcd.kill_all();
    cluster.wait_for_complaint(0, WHOLE_PATH, "registry cannot be reached");
    assert!(!cluster.folder().join("registry").exists());
}
