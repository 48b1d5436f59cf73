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
#[should_panic(expected = "403 == 403 : the link was judged at the upload's end")]
fn known_issue_an_upload_through_nginx_cannot_outlast_its_link() {
    let cluster = cluster(&[]);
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
