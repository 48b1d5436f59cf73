//! Events, and the targets that they are sent to.

use crate::harness::cairn;
use crate::{cluster, run, run_with};

fn run_with_admin(tests: &str, options: &[&str]) {
    let cluster = cluster(&[&["--disks", "1"], options].concat());
    run_with(tests, &cluster, &[("CAIRN_PROGRAM", cairn().get_program().into())]);
    for (path, log) in cluster.logs() {
        assert!(!log.contains("s3cr3t"), "{} has a target's secret", path.display());
    }
}

#[test]
fn writes_reach_a_webhook_as_s3s_events() {
    run_with_admin("events.Delivery", &[]);
}

#[test]
fn a_rule_for_events_is_served_whole_or_refused() {
    run_with_admin("events.Rules", &[]);
}

#[test]
fn an_operator_looks_after_targets_and_sees_no_secret() {
    run_with_admin("events.Targets", &[]);
}

#[test]
fn events_wait_for_level_4() {
    run("events.BelowLevel4", &cluster(&["--disks", "1", "--set", "cluster.max_level=3"]));
}
