//! What real clients are told while nodes fail: through the balancers of `deploy/`, and over TLS.

use std::ffi::OsString;

use cairn_xtask::debian;
use cairn_xtask::python::Client;

use crate::harness::{Balancer, Cluster};
use crate::{cluster, run_with};

fn path() -> (&'static str, OsString) {
    debian::install().unwrap();
    let s3cmd = Client::S3cmd.programs().unwrap();
    ("PATH", format!("{}:{}", s3cmd.display(), debian::search_path()).into())
}

/// A cluster and a balancer each, since both remember the faults before.
fn through(start: fn(&Cluster) -> Balancer, classes: &[&str]) {
    for class in ["WithNoFault", "Abandoned", "Unanswered", "KilledAndPaused"].iter().chain(classes)
    {
        let cluster = cluster(&[]);
        let balancer = start(&cluster);
        let door = ("CAIRN_DOOR", balancer.url.as_str().into());
        run_with(&format!("front_doors.{class}"), &cluster, &[path(), door]);
    }
}

#[test]
fn clients_are_told_the_truth_through_haproxy() {
    through(Balancer::haproxy, &[]);
}

#[test]
fn clients_are_told_the_truth_through_nginx() {
    through(Balancer::nginx, &["AbandonedLong", "WithNoHealthCheck"]);
}

#[test]
fn a_copy_whose_node_dies_is_cut_short_behind_a_proxy_that_speaks_http_1_0() {
    let cluster = cluster(&["--set", "s3.stall_timeout_s=4"]);
    let balancer = Balancer::nginx_behind_a_proxy(&cluster);
    run_with("front_doors.CutCopy", &cluster, &[("CAIRN_DOOR", balancer.url.as_str().into())]);
}

#[test]
fn a_spent_stream_is_not_stored_through_an_nginx_that_speaks_http_2() {
    // Its client writes no path as long as that of a Version 4 link.
    let cluster = crate::with_version_2(&[]);
    let balancer = Balancer::nginx_with_http_2(&cluster);
    let socket = ("CAIRN_HTTP_2", cluster.folder().join("h2").into());
    run_with(
        "front_doors.OverHttp2",
        &cluster,
        &[("CAIRN_DOOR", balancer.url.as_str().into()), socket],
    );
}

#[test]
fn an_upload_through_nginx_may_outlast_its_link() {
    let cluster = cluster(&["--set", r#"s3.buffering_proxies=["127.0.0.1"]"#]);
    let balancer = Balancer::nginx(&cluster);
    run_with("front_doors.SlowUpload", &cluster, &[("CAIRN_DOOR", balancer.url.as_str().into())]);
}

#[test]
fn clients_are_told_the_truth_over_tls() {
    for class in ["WithNoFault", "KilledAndPaused"] {
        let cluster = cluster(&["--tls"]);
        let door = ("CAIRN_DOOR", cluster.manifest.nodes[0].s3.as_str().into());
        run_with(&format!("front_doors.{class}"), &cluster, &[path(), door]);
    }
}

#[test]
fn no_move_loses_its_object_when_its_copy_fails_late() {
    for mover in ["the_aws_cli", "rclone", "s3cmd"] {
        let cluster = cluster(&["--set", "s3.stall_timeout_s=4"]);
        run_with(&format!("late_failures.Moves.test_{mover}"), &cluster, &[path()]);
    }
}
