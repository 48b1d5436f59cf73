//! The examples in `deploy/`, in front of real nodes.

use std::fs;
use std::process::Command;

use ureq::http::Method;

use crate::harness::{Cluster, Ports, Process, S3, Signal, body, eventually};

/// Runs the balancer that `start` makes of `example`, with this machine's addresses put in.
fn serves_signed_requests_through_a_nodes_death(
    example: &str,
    start: impl Fn(&Cluster, String) -> Command,
) {
    let (mut cluster, ports) = (Cluster::dev(&[]), Ports::claim());
    let front = format!("127.0.0.1:{}", ports.first);
    let admin_port = cluster.manifest.nodes[0].admin.rsplit(':').next().unwrap();
    let mut text = example.replace("bind :8080", "bind 8080").replace("8080", &front);
    text = text.replace("port 9001", &format!("port {admin_port}"));
    for (rack, node) in (1..).zip(&cluster.manifest.nodes) {
        text = text.replace(&format!("10.0.{rack}.11:9000"), node.s3.trim_start_matches("http://"));
    }
    assert!(!text.contains(" 10.0."), "{text}");
    let mut command = start(&cluster, text);
    command.env("PATH", cairn_xtask::debian::search_path());
    let _balancer = Process::spawn(&mut command, &cluster.folder().join("balancer.log"));

    let mut manifest = cluster.manifest.clone();
    manifest.nodes[0].s3 = format!("http://{front}");
    let s3 = S3::new(&manifest, 0, "photos");
    eventually("the balancer to start", || s3.create_bucket());
    let bytes = vec![7; 3 << 20];
    let put_and_get = |nth: usize| {
        let (key, name) = (format!("a b//é+%2F{nth}"), "x-amz-meta-taken_by.name");
        body(s3.send(Method::PUT, &key, &[(name, "me")], &bytes)).unwrap();
        let answer = s3.send(Method::GET, &key, &[], &[]).unwrap();
        assert_eq!(answer.headers()[name], "me");
        assert!(body(Ok(answer)).unwrap() == bytes);
    };
    (0..6).for_each(put_and_get);
    cluster.end(1, Signal::KILL);
    (6..12).for_each(put_and_get);
}

#[test]
fn haproxy() {
    let example = include_str!("../../../../deploy/haproxy.cfg");
    serves_signed_requests_through_a_nodes_death(example, |cluster, text| {
        let file = cluster.folder().join("haproxy.cfg");
        fs::write(&file, format!("global\n    maxconn 100\n    nbthread 2\n{text}")).unwrap();
        let mut command = Command::new("haproxy");
        command.args(["-db", "-f"]).arg(file);
        command
    });
}

#[test]
fn nginx() {
    let example = include_str!("../../../../deploy/nginx.conf");
    serves_signed_requests_through_a_nodes_death(example, |cluster, text| {
        let kinds = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
        let folders = kinds.map(|kind| format!("{kind}_temp_path {kind};")).concat();
        let main = "daemon off; master_process off; pid nginx.pid; events {}";
        let file = cluster.folder().join("nginx.conf");
        fs::write(&file, format!("{main} http {{ access_log off; {folders}\n{text} }}")).unwrap();
        let mut command = Command::new("nginx");
        command.args(["-e", "stderr", "-p"]).arg(cluster.folder()).arg("-c").arg(file);
        command
    });
}
