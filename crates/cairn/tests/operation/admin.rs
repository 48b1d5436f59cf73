//! The admin endpoint, and the commands that use it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use cairn::{AdminClient, Command, DiskState, Done, Manifest, READY_PATH, WHOLE_PATH};
use cairn_map::Right;

use crate::harness::{Cluster, Signal, agent, body, cairn, eventually, succeeded};

#[test]
fn only_health_and_metrics_are_open_to_all() {
    let cluster = Cluster::dev(&[]);
    for path in [READY_PATH, WHOLE_PATH] {
        cluster.admin_text(1, path).unwrap();
    }
    cluster.s3(1, "photos").create_bucket().unwrap();
    let metrics = cluster.admin_text(1, "/metrics").unwrap();
    for wanted in [
        "cairn_ready 1",
        "cairn_disk_flushes_total{disk=",
        "control=\"gc\"} 0",
        "cairn_s3_requests_total{",
    ] {
        assert!(metrics.contains(wanted), "{wanted} is not in {metrics}");
    }

    let (url, token) = (&cluster.manifest.nodes[1].admin, &cluster.manifest.admin_token);
    let ask = |path: &str, authorization: &str| {
        let request = agent().post(format!("{url}{path}")).header("authorization", authorization);
        body(request.content_type("application/json").send(r#"{"command": "scrub"}"#))
    };
    let nearly = format!("Bearer {}", &token[1..]);
    for path in ["/v1/commands", "/v1/status", "/elsewhere", "/health/../v1/status"] {
        for authorization in ["", "Bearer ", &nearly, token] {
            assert!(ask(path, authorization).unwrap_err().starts_with("401"));
        }
    }
    ask("/v1/commands", &format!("Bearer {token}")).unwrap();
}

#[test]
fn status_and_health_say_which_node_is_down() {
    let mut cluster = Cluster::dev(&[]);
    let by_config =
        cairn().args(["admin", "status", "--config"]).arg(cluster.config_path(2)).output();
    assert!(succeeded(by_config.unwrap()).unwrap().starts_with("Whole"));

    cluster.end(0, Signal::KILL);
    assert!(cluster.admin_text(1, WHOLE_PATH).is_err());
    let table = cluster.admin(&["status"]).unwrap();
    assert!(table.starts_with("NOT WHOLE") && table.contains("n1 (silent)"), "{table}");

    cluster.start(0);
    assert!(cluster.admin(&["wait"]).unwrap().starts_with("Whole"));
}

#[test]
fn a_key_works_on_every_node_until_it_is_revoked() {
    let cluster = Cluster::dev(&[]);
    let made = cluster.admin(&["create-key", "backups", "--create-buckets", "--json"]).unwrap();
    let key = serde_json::from_str::<Done>(&made).unwrap().key.unwrap();
    let s3 = cluster.s3(2, "photos").with_key(&key.id, &key.secret);
    s3.create_bucket().unwrap();
    let listed = cluster.admin(&["keys"]).unwrap();
    assert!(
        listed.contains(&key.id) && listed.contains("backups") && !listed.contains(&key.secret)
    );

    assert!(cluster.admin(&["revoke-key", &key.id]).unwrap_err().contains("--yes"));
    s3.put("still", b"allowed").unwrap();
    cluster.admin(&["revoke-key", &key.id, "--yes"]).unwrap();
    eventually("the key to be refused", || match s3.get("still") {
        Err(refusal) if refusal.starts_with("403") => Ok(()),
        other => Err(format!("{other:?}")),
    });
    assert!(cluster.logs().iter().all(|(_, log)| !log.contains(&key.secret)));
}

#[test]
fn a_node_is_ready_for_as_long_as_it_reaches_a_quorum() {
    // Or it would serve reads alone, and be ready again, as soon as the map has both peers as silent.
    let mut cluster = Cluster::dev(&["--set", "cluster.lone_reads=false"]);
    cluster.end(2, Signal::KILL);
    cluster.wait_for_status("the death to be known", |status| {
        assert_eq!(cluster.admin_text(0, READY_PATH), Ok("ready\n".into()));
        status.nodes[2].disks.iter().all(|disk| disk.state == DiskState::Silent)
    });
    cluster.signal(1, Signal::STOP);
    cluster.wait_for_complaint(0, READY_PATH, "quorum");
    cluster.signal(1, Signal::CONT);
    cluster.wait_until_ready(0);
}

#[test]
fn a_grant_that_was_abandoned_at_a_paused_node_does_not_follow_a_withdrawal() {
    let cluster = Cluster::dev(&[]);
    let owner = cluster.s3(1, "photos");
    owner.create_bucket().unwrap();
    owner.put("key", b"private").unwrap();
    let made = cluster.admin(&["create-key", "guest", "--json"]).unwrap();
    let key = serde_json::from_str::<Done>(&made).unwrap().key.unwrap();
    let (id, bucket) = (key.id.clone(), String::from("photos"));
    let grant = Command::Grant {
        id: id.clone(),
        right: Right::Read,
        bucket: bucket.clone(),
        prefix: vec![],
    };
    let Manifest { nodes, admin_token, .. } = &cluster.manifest;

    let mut stream = TcpStream::connect(nodes[0].admin.trim_start_matches("http://")).unwrap();
    cluster.signal(0, Signal::STOP);
    eventually("every thread to stop", || {
        let threads = fs::read_dir(format!("/proc/{}/task", cluster.pid(0))).unwrap().flatten();
        let mut states = threads.flat_map(|it| fs::read_to_string(it.path().join("stat")));
        states.find(|it| !it.contains(") T ") && !it.contains("(iou-")).map_or(Ok(()), Err)
    });
    let json = serde_json::to_string(&grant).unwrap();
    let request = format!(
        "POST /v1/commands HTTP/1.1\r\nhost: n1\r\nauthorization: Bearer {admin_token}\r\n\
         content-type: application/json\r\ncontent-length: {}\r\n\r\n{json}",
        json.len()
    );
    stream.write_all(request.as_bytes()).unwrap();
    // To the node that is a hang-up, and we still learn when it is through.
    stream.shutdown(Shutdown::Write).unwrap();
    let other = AdminClient::new(&nodes[1].admin, admin_token, None);
    for command in [grant, Command::Withdraw { id, bucket }] {
        eventually("a command", || other.execute(&command).map_err(|it| format!("{it:#}")));
    }
    cluster.signal(0, Signal::CONT);
    let mut answer = String::new();
    stream.read_to_string(&mut answer).unwrap();

    let guest = cluster.s3(0, "photos").with_key(&key.id, &key.secret);
    assert!(guest.get("key").is_err(), "the right is back");
    assert!(answer.contains("the connection was closed"), "{answer}");
}

#[test]
fn an_operator_creates_a_grouped_bucket_and_sees_its_depth() {
    let cluster = Cluster::dev(&[]);
    cluster.admin(&["create-bucket", "photos", "--grouping-depth", "2"]).unwrap();
    cluster.admin(&["create-bucket", "plain"]).unwrap();
    let lines = [
        "photos  (grouping depth 2)  0 objects  0 B",
        "plain                       0 objects  0 B",
    ];
    assert_eq!(cluster.admin(&["buckets"]).unwrap().trim(), lines.join("\n"));
    cluster.s3(1, "photos").put("users/ann/key", b"bytes").unwrap();
    for (name, reason) in
        [("photos", "exists, with a grouping depth of 2"), ("No_Good", "allows no")]
    {
        assert!(cluster.admin(&["create-bucket", name]).unwrap_err().contains(reason));
    }
}

/// A key of `photos` on a disk that has most of its folder's lanes. One with only its share of them
/// would be as full if the keys were not grouped.
fn key_on_a_crowded_disk(cluster: &Cluster) -> String {
    let client = AdminClient::of(&cluster.manifest, &cluster.manifest.nodes[0]);
    let crowded = |folder| {
        let mut lanes = BTreeMap::<String, BTreeSet<u64>>::new();
        (0..48).map(|name| format!("ann{folder}/{name}")).find(|key| {
            let path = format!("/v1/locate?bucket=photos&key={key}");
            let text = client.text_with_token(&path).unwrap();
            let place: serde_json::Value = serde_json::from_str(&text).unwrap();
            place["replicas"].as_array().unwrap().iter().any(|replica| {
                let held = lanes.entry(replica["disk"].to_string()).or_default();
                held.insert(place["partition"].as_u64().unwrap());
                held.len() > 8
            })
        })
    };
    (0..).find_map(crowded).unwrap()
}

#[test]
fn status_names_the_folder_that_outgrows_its_lanes_and_no_other() {
    let cluster = Cluster::dev(&["--nodes", "4", "--disks", "2"]);
    cluster.admin(&["create-bucket", "photos", "--grouping-depth", "1"]).unwrap();
    assert!(cluster.admin(&["create-bucket", "plain"]).unwrap().contains("--grouping-depth"));
    let lanes = cluster.admin(&["locate", "photos", "ann/film", "--json"]).unwrap();
    let lanes = serde_json::from_str::<serde_json::Value>(&lanes).unwrap()["lanes"].clone();
    assert_eq!(lanes.as_array().unwrap().len(), 16);
    cluster.wait_until_whole();
    let large = key_on_a_crowded_disk(&cluster);
    let words = format!(r#""{}/" in photos"#, large.split_once('/').unwrap().0);
    for (bucket, key, mib) in
        [("plain", "cy/film", 40), ("photos", "bob/film", 4), ("photos", &large, 60)]
    {
        cluster.s3(1, bucket).put(key, &vec![7; mib << 20]).unwrap();
    }
    cluster.wait_for_status("only the large folder is named", |status| {
        let named = Vec::from_iter(status.warnings.iter().filter(|it| it.contains("its lanes")));
        matches!(named[..], [only] if only.contains(&words))
    });
}

#[test]
fn a_command_with_a_misnamed_field_is_refused_and_does_nothing() {
    let cluster = Cluster::dev(&["--disks", "1"]);
    let request =
        crate::harness::agent().post(format!("{}/v1/commands", cluster.manifest.nodes[0].admin));
    let request =
        request.header("authorization", format!("Bearer {}", cluster.manifest.admin_token));
    let command =
        serde_json::json!({"command": "create-key", "name": "visitor", "expires-in": "1d"});
    let complaint = crate::harness::body(request.send_json(command)).unwrap_err();
    assert!(complaint.contains("has no field"), "{complaint}");
    assert!(!cluster.admin(&["keys"]).unwrap().contains("visitor"));
}

#[test]
fn a_command_whose_outcome_is_unknown_does_not_get_the_status_of_a_refusal() {
    let mut etcd = crate::harness::EtcdCluster::start();
    let cluster = Cluster::on_etcd(&etcd, 3);
    let (url, token) = (&cluster.manifest.nodes[0].admin, &cluster.manifest.admin_token);
    let failure_to_undrain = |node: &str| {
        let request = agent().post(format!("{url}/v1/commands"));
        let request = request.header("authorization", format!("Bearer {token}"));
        let command = serde_json::json!({"command": "undrain", "node": node}).to_string();
        body(request.content_type("application/json").send(command)).unwrap_err()
    };
    assert_eq!(&failure_to_undrain("nobody")[..3], "409");
    etcd.kill_all();
    assert_eq!(&failure_to_undrain("n2")[..3], "503");
}
