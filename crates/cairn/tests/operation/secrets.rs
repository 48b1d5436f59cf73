//! The cluster's secret, and keeping every secret out of sight.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use cairn::{AdminClient, Done, READY_PATH, WHOLE_PATH};
use cairn_net::{Client, Credentials, Lane, Message, Secret, Timing};

use crate::harness::{
    Cluster, EtcdCluster, Load, Process, Signal, agent, body, cairn, eventually, succeeded,
};
use crate::runbook::restart_in_turn;

#[test]
fn the_clusters_secret_is_changed_without_a_failed_request() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd(&etcd, 3);
    let file = cluster.config_path(0).with_file_name("cluster.secret");
    let (old, new) = (fs::read_to_string(&file).unwrap(), Secret::generate().to_hex() + "\n");
    let load = Load::start(&cluster, &[0, 1, 2]);
    for (pass, secrets) in [format!("{old}{new}"), format!("{new}{old}"), new].iter().enumerate() {
        fs::write(&file, secrets).unwrap();
        restart_in_turn(&mut cluster, &load, &format!("pass-{pass}"));
    }
    load.finish(&cluster, 0);
    cluster.s3(0, "pass-0").put("key", b"value").unwrap();

    fs::write(&file, old).unwrap();
    cluster.end(2, Signal::TERM);
    cluster.spawn(2, &[]);
    cluster.wait_for_complaint(2, READY_PATH, "no quorum");
    cluster.wait_for_complaint(0, WHOLE_PATH, "n3 does not answer");
    // Alone, it may serve what it has. It cannot fetch a later value, or store one.
    cluster.s3(0, "pass-0").put("key", b"later").unwrap();
    cluster.s3(2, "pass-0").get("key").unwrap_err();
    cluster.s3(2, "pass-0").put("other", b"value").unwrap_err();
}

#[test]
fn a_node_that_restarts_with_a_new_admin_token_refuses_the_old_one() {
    let mut cluster = Cluster::dev(&["--disks", "1"]);
    let path = cluster.config_path(0);
    let config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    let (old, new) = (cluster.manifest.admin_token.clone(), Secret::generate().to_hex());
    fs::write(path.with_file_name(config["admin_token_file"].as_str().unwrap()), &new).unwrap();
    cluster.end(0, Signal::TERM);
    cluster.spawn(0, &[]);
    let status = |token: &str| {
        let client = AdminClient::new(&cluster.manifest.nodes[0].admin, token, None);
        client.status().map(drop).map_err(|error| format!("{error:#}"))
    };
    eventually("the new token to work", || status(&new));
    assert!(status(&old).unwrap_err().contains("token"));
}

#[test]
fn the_runbook_takes_a_new_admin_token_to_every_node() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd(&etcd, 3);
    let old = cluster.manifest.admin_token.clone();
    // The operator has second thoughts, before any node has the first.
    for _ in 0..2 {
        fs::write(cluster.folder().join("nodes/admin.token"), Secret::generate().to_hex()).unwrap();
        let said = cluster.run_setup(&etcd, &[]);
        assert!(said.contains("changed for n1, n2, n3:\n  admin.token\n"), "{said}");
    }
    let load = Load::start(&cluster, &[0, 1, 2]);
    restart_in_turn(&mut cluster, &load, "pass");
    load.finish(&cluster, 0);
    for node in &cluster.manifest.nodes {
        AdminClient::new(&node.admin, &old, None).status().unwrap_err();
        AdminClient::new(&node.admin, &cluster.manifest.admin_token, None).status().unwrap();
    }
}

#[test]
fn setup_hands_out_a_new_secret_only_in_steps_that_keep_the_nodes_together() {
    let etcd = EtcdCluster::start();
    let cluster = Cluster::set_up(&etcd, 3);
    let [file, copy] =
        ["nodes", "machines/n3"].map(|it| cluster.folder().join(it).join("cluster.secret"));
    let (old, new) = (fs::read_to_string(&file).unwrap(), Secret::generate().to_hex() + "\n");
    let set_up_with = |secrets: &str| {
        fs::write(&file, secrets).unwrap();
        succeeded(cluster.setup_command(&etcd, &[]).output().unwrap())
    };
    for too_soon in [new.clone(), format!("{new}{old}")] {
        assert!(set_up_with(&too_soon).unwrap_err().contains("three passes"));
        assert_eq!(fs::read_to_string(&copy).unwrap(), old);
    }
    for step in [format!("{old}{new}"), format!("{new}{old}"), new] {
        assert!(set_up_with(&step).unwrap().contains("n1, n2, n3:\n  cluster.secret\n"));
        assert_eq!(fs::read_to_string(&copy).unwrap(), step);
    }
    set_up_with(&old).unwrap_err();
    fs::remove_dir_all(cluster.folder().join("machines")).unwrap();
    set_up_with(&old).unwrap();
}

#[tokio::test]
async fn a_node_without_the_secret_can_neither_join_nor_call() {
    let cluster = Cluster::dev(&[]);
    let config: toml::Table = fs::read_to_string(cluster.config_path(0)).unwrap().parse().unwrap();
    let address = |table: &str, name: &str| config[table][name].as_str().unwrap().parse().unwrap();
    let own = fs::read_to_string(cluster.folder().join("cluster.secret")).unwrap();
    let look = r#"{"to": "n1", "admin_call": "Disks"}"#;
    let look = || Message { payload: vec![look.into()], ..Message::default() };
    let call = async |secret: Secret, address| {
        let client = Client::new(Credentials::new(&secret, &[]), None, Timing::default());
        client.peer(address).call(Lane::Small, look()).await
    };
    for port in [address("listen", "nodes"), address("registry", "embedded")] {
        call(Secret::generate(), port).await.unwrap_err();
    }
    call(own.trim().parse().unwrap(), address("listen", "nodes")).await.unwrap();

    let folder = cluster.folder().join("stranger");
    fs::create_dir(&folder).unwrap();
    let secret = tempfile::NamedTempFile::new_in(&folder).unwrap();
    fs::write(&secret, Secret::generate().to_hex()).unwrap();
    let text = config.to_string().replace("127.0.0.11", "127.0.0.14").replace("\"n1\"", "\"n4\"");
    let text = text.replace("../cluster.secret", secret.path().to_str().unwrap());
    fs::write(folder.join("cairn.toml"), text).unwrap();
    let mut node = cairn();
    node.args(["node", "--config"]).arg(folder.join("cairn.toml"));
    let _stranger = Process::spawn(&mut node, &folder.join("log"));
    eventually("the stranger to be turned away", || {
        let log = fs::read_to_string(folder.join("log")).unwrap();
        if log.contains("another cluster's secret") { Ok(()) } else { Err(log) }
    });
    assert!(!cluster.admin(&["nodes"]).unwrap().contains("n4") && !folder.join("map").exists());
}

#[test]
fn no_secret_is_in_the_fullest_log_or_in_a_file_that_others_can_read() {
    let mut cluster = Cluster::dev(&[]);
    cluster.end(0, Signal::TERM);
    let (mut node, log) = (cairn(), cluster.folder().join("full.log"));
    node.args(&cluster.manifest.nodes[0].command[1..]).env("CAIRN_LOG", "trace");
    let mut node = Process::spawn(&mut node, &log);
    cluster.wait_until_ready(0);

    let made = cluster.admin(&["create-key", "other", "--create-buckets", "--json"]).unwrap();
    let key = serde_json::from_str::<Done>(&made).unwrap().key.unwrap();
    let s3 = cluster.s3(0, "photos").with_key(&key.id, &key.secret);
    s3.create_bucket().unwrap();
    let url = s3.put_url("key");
    body(agent().put(&url).send("value")).unwrap();
    cluster.admin(&["revoke-key", &key.id, "--yes"]).unwrap();
    body(agent().put(&url).send_empty()).unwrap_err();
    assert!(node.terminate().success());

    assert!(fs::read_to_string(&log).unwrap().contains(&key.id), "the log is not the fullest");
    let cluster_secret = fs::read_to_string(cluster.folder().join("cluster.secret")).unwrap();
    let signature = &url.split_once("X-Amz-Signature=").unwrap().1[..64];
    let manifest = &cluster.manifest;
    // What `dev` prints for its user, and not a log.
    fs::remove_file(cluster.folder().join("dev.log")).unwrap();
    let secrets = [
        cluster_secret.trim(),
        &manifest.admin_token,
        &manifest.secret_key,
        &key.secret,
        signature,
    ];
    search(cluster.folder(), &secrets);
}

/// Fails if a log, or a file that is not its owner's alone, has one of `secrets`.
fn search(folder: &Path, secrets: &[&str]) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        // A node's draft of a file may have been renamed since.
        let Ok(metadata) = fs::metadata(&path) else { continue };
        if metadata.is_dir() {
            search(&path, secrets);
        } else if metadata.mode() & 0o077 != 0 || path.to_string_lossy().ends_with("log") {
            let text = String::from_utf8_lossy(&fs::read(&path).unwrap()).into_owned();
            assert!(!secrets.iter().any(|secret| text.contains(secret)), "{}", path.display());
        }
    }
}
