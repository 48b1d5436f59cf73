//! What tools need that run many nodes: no restarts, one file for all, and commands that can be repeated.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use cairn::{AdminClient, Done, LIVE_PATH, READY_PATH};
use cairn_net::{Client, Credentials, Lane, Message, Secret, Timing};

use crate::NO_FAILURES;
use crate::harness::{
    Cluster, DEADLINE, EtcdCluster, Load, Process, Signal, cairn, eventually, succeeded,
};

fn wait_for_warning(cluster: &Cluster, words: &str) {
    cluster.wait_for_status(words, |it| it.warnings.iter().any(|it| it.contains(words)));
}

/// Until the logs of all nodes together have `words` so many times.
fn wait_for_lines(cluster: &Cluster, words: &str, count: usize) {
    eventually(words, || {
        let found: usize = cluster.logs().iter().map(|(_, it)| it.matches(words).count()).sum();
        if found == count { Ok(()) } else { Err(format!("{found} of {count}")) }
    });
}

fn settings(cluster: &Cluster, node: usize) -> toml::Table {
    fs::read_to_string(cluster.config_path(node)).unwrap().parse().unwrap()
}

/// Says whether a node answers to `secret`. Its calls share one connection for as long as that lasts.
fn caller(cluster: &Cluster, node: usize, secret: &str) -> impl Fn() -> bool + use<> {
    let address = settings(cluster, node)["listen"]["nodes"].as_str().unwrap().parse().unwrap();
    let call = format!(r#"{{"to": "n{}", "admin_call": "Identify"}}"#, node + 1);
    let credentials = Credentials::new(&secret.parse().unwrap(), &[]);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let peer =
        runtime.block_on(async { Client::new(credentials, None, Timing::default()).peer(address) });
    move || {
        let call = Message { payload: vec![call.clone().into()], ..Message::default() };
        runtime.block_on(peer.call(Lane::Small, call)).is_ok()
    }
}

fn answers_to(cluster: &Cluster, node: usize, secret: &str) -> bool {
    caller(cluster, node, secret)()
}

fn rotate_under_load(cluster: &Cluster, file: &Path) {
    let (old, new) = (fs::read_to_string(file).unwrap(), Secret::generate().to_hex() + "\n");
    let load = Load::start(cluster, &[0, 1, 2]);
    let thieves = [0, 1, 2].map(|node| caller(cluster, node, &old));
    assert!(thieves.iter().all(|calls| calls()));
    let passes = [format!("{old}{new}"), format!("{new}{old}"), new.clone()];
    for (pass, secrets) in passes.iter().enumerate() {
        fs::write(file, secrets).unwrap();
        wait_for_lines(cluster, "the new `secret_file` is in use", 3 * (pass + 1));
    }
    // The load goes on until every node has closed the connections of the old secret.
    eventually("the old secret to end", || match thieves.iter().any(|calls| calls()) {
        true => Err(String::new()),
        false => Ok(()),
    });
    cluster.s3(0, "later").create_bucket().unwrap();
    assert_eq!(load.finish(cluster, 0), NO_FAILURES);
    for node in 0..3 {
        assert!(answers_to(cluster, node, &new) && !answers_to(cluster, node, &old));
    }
}

#[test]
fn the_clusters_secret_changes_with_no_restart_and_no_failed_request() {
    let etcd = EtcdCluster::start();
    let cluster = Cluster::on_etcd(&etcd, 3);
    rotate_under_load(&cluster, &cluster.config_path(0).with_file_name("cluster.secret"));
}

#[test]
fn a_secret_that_would_split_the_cluster_is_not_taken_up() {
    let cluster = Cluster::dev(&["--disks", "1"]);
    let file = cluster.folder().join("cluster.secret");
    let old = fs::read_to_string(&file).unwrap();
    for (wrong, words) in [
        ("a password".into(), "old secret stays in use: `secret_file`: a cluster secret is 64"),
        (Secret::generate().to_hex(), "would cut this node off from n2, n3"),
    ] {
        fs::write(&file, wrong).unwrap();
        wait_for_warning(&cluster, words);
        assert!((0..3).all(|node| answers_to(&cluster, node, &old)));
    }
    fs::write(&file, old).unwrap();
    cluster.wait_for_status("no warning", |it| it.warnings.is_empty());
    rotate_under_load(&cluster, &file);
}

#[test]
fn the_admin_token_follows_its_file_unless_that_is_wrong() {
    let cluster = Cluster::dev(&["--disks", "1"]);
    let (file, old) = (cluster.folder().join("admin.token"), &cluster.manifest.admin_token);
    let status = |token: &str| {
        let client = AdminClient::new(&cluster.manifest.nodes[0].admin, token, None);
        client.status().map(drop).map_err(|error| format!("{error:#}"))
    };
    fs::write(&file, "short").unwrap();
    wait_for_warning(&cluster, "the old admin token stays in use");
    status("short").unwrap_err();

    // As Notepad saves it, and as Kubernetes mounts it.
    fs::write(&file, "\u{feff}a-new-and-long-token\r\n").unwrap();
    fs::set_permissions(&file, fs::Permissions::from_mode(0o440)).unwrap();
    eventually("the new token to work", || status("a-new-and-long-token"));
    assert!(status(old).unwrap_err().contains("token"));
}

#[test]
fn limits_follow_the_file_and_other_settings_ask_for_a_restart() {
    let cluster = Cluster::dev(&["--disks", "1", "--set", "s3.idle_timeout_s=3600"]);
    let (file, address) =
        (cluster.config_path(0), &cluster.manifest.nodes[0].s3["http://".len()..]);
    let connect = |_| {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(DEADLINE)).unwrap();
        stream.write_all(b"HEAD / HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
        assert!(stream.read(&mut [0; 4096]).unwrap() > 0);
        stream
    };
    let text = fs::read_to_string(&file).unwrap();
    let set = |lines: &str| fs::write(&file, text.replace("idle_timeout_s = 3600", lines)).unwrap();
    let _idle = Vec::from_iter((0..40).map(connect));
    assert_eq!(cluster.metric(0, "cairn_s3_evictions"), 0);

    set("idle_timeout_s = 3600\nmax_connections = 4\nregion = 'moon'");
    wait_for_lines(&cluster, "restart this node to apply the new s3.region", 1);
    connect(0);
    assert!(cluster.metric(0, "cairn_s3_evictions") >= 37);

    set("idle_timeout_s = 1");
    wait_for_lines(&cluster, "the S3 port has its new limits", 2);
    set("idle_timeout_s = 0");
    wait_for_warning(&cluster, "s3.idle_timeout_s must be");
    connect(0).read_to_end(&mut Vec::new()).unwrap();
}

#[test]
fn a_node_takes_a_host_name_and_settings_from_its_environment() {
    let mut cluster = Cluster::dev(&["--disks", "1"]);
    let (file, mut settings) = (cluster.config_path(0), settings(&cluster, 0));
    let address = settings["listen"]["nodes"].as_str().unwrap().to_owned();
    let port = address.rsplit(':').next().unwrap();
    cluster.end(0, Signal::TERM);
    settings.remove("name");
    fs::write(&file, settings.to_string()).unwrap();
    let command = |arguments: &[&str]| {
        let mut command = cairn();
        command.args(arguments).arg(&file).env("CAIRN__NAME", "n1");
        command.env("CAIRN__LISTEN__NODES", format!("localhost:{port}"));
        command
    };
    let check =
        |name, value| succeeded(command(&["check-config"]).env(name, value).output().unwrap());
    assert!(check("CAIRN__ZONE", "1").unwrap().contains("zone = \"1\"  # from CAIRN__ZONE\n"));
    assert!(check("CAIRN__THREADS", "3").unwrap().contains("threads = 3  # from"));
    assert!(check("CAIRN__ZONE", "").unwrap_err().contains("CAIRN__ZONE is empty"));
    let mistake = check("CAIRN__S3__REGOIN", "moon").unwrap_err();
    assert!(mistake.contains("CAIRN__S3__REGOIN") && mistake.contains("`s3.regoin`"), "{mistake}");

    let _node =
        Process::spawn(&mut command(&["node", "--config"]), &cluster.folder().join("n1.log"));
    cluster.wait_until_ready(0);
    cluster.wait_until_whole();
    assert!(cluster.admin(&["nodes"]).unwrap().contains(&format!("127.0.0.1:{port}")));
}

#[test]
fn a_node_is_live_though_it_has_no_peers() {
    let mut cluster = Cluster::dev(&["--disks", "1"]);
    (0..3).for_each(|node| cluster.end(node, Signal::KILL));
    cluster.spawn(0, &[]);
    assert_eq!(eventually("an answer", || cluster.admin_text(0, LIVE_PATH)).trim(), "live");
    cluster.admin_text(0, READY_PATH).unwrap_err();
}

#[test]
fn making_a_key_or_a_bucket_twice_changes_nothing() {
    let cluster = Cluster::dev(&["--disks", "1"]);
    let secret = tempfile::NamedTempFile::new().unwrap();
    fs::write(&secret, "a-long-secret").unwrap();
    let secret = secret.path().to_str().unwrap();
    let make = || {
        cluster.admin(&["create-bucket", "photos"]).unwrap();
        let import = ["import-key", "app", "app@example.com", "--secret-file", secret];
        cluster.admin(&[&import[..], &["--expires-in", "1d"]].concat()).unwrap();
        cluster.admin(&["grant", "app@example.com", "write", "*"]).unwrap();
        let done = cluster.admin(&["create-key", "web", "--json"]).unwrap();
        (serde_json::from_str::<Done>(&done).unwrap(), cluster.admin(&["keys", "--json"]).unwrap())
    };
    let (first, keys) = make();
    let app = cluster.s3(0, "photos").with_key("app@example.com", "a-long-secret");
    app.put("cat.jpg", b"a cat").unwrap();
    let ((again, keys_again), id) = (make(), first.key.unwrap().id);
    assert!(again.key.is_none() && again.message.contains(&id), "{}", again.message);
    assert_eq!(keys_again, keys);
    app.get("cat.jpg").unwrap();

    cluster.admin(&["create-key", "web", "--create-buckets"]).unwrap_err();
    let lasting = |life| cluster.admin(&["create-key", "job", "--expires-in", life]).is_ok();
    assert_eq!(["90d", "90d", "1h", "banana"].map(lasting), [true, true, false, false]);
    cluster.admin(&["create-bucket", "photos", "--grouping-depth", "1"]).unwrap_err();
    cluster.admin(&["revoke-key", &id, "--yes"]).unwrap();
    assert_ne!(make().0.key.unwrap().id, id);
}
