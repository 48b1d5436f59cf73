//! The examples in `deploy/`, in front of real nodes.

use ureq::http::Method;

use crate::harness::{Balancer, Cluster, Signal, body};

fn serves_signed_requests_through_a_nodes_death(start: fn(&Cluster) -> Balancer) {
    let mut cluster = Cluster::dev(&[]);
    let balancer = start(&cluster);
    let s3 = balancer.s3(&cluster);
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
    serves_signed_requests_through_a_nodes_death(Balancer::haproxy);
}

#[test]
fn nginx() {
    serves_signed_requests_through_a_nodes_death(Balancer::nginx);
}

#[test]
fn both_let_a_download_pause_for_as_long_as_a_node_does() {
    let seconds = cairn_s3::Config::default().download_stall_timeout_s;
    let haproxy = include_str!("../../../../deploy/haproxy.cfg");
    let nginx = include_str!("../../../../deploy/nginx.conf");
    assert!(haproxy.contains(&format!("\n    timeout client {seconds}s\n")));
    assert!(nginx.contains(&format!("\n    send_timeout {seconds}s;\n")));
}
