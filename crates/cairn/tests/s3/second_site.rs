//! Replication from one real cluster to another.

use crate::harness::cairn;
use crate::{cluster, run_with};

const SMALL: [&str; 6] = ["--disks", "1", "--disk-size", "1GiB", "--set", "cluster.seal_every=4s"];

/// The second site is the one that the tests' other modules know.
fn run_at_two_sites(tests: &str, first_options: &[&str], needs_a_new_cluster: bool) {
    let first = cluster(&[&SMALL, first_options].concat());
    let second = cluster(&[&SMALL[..], if tests == "OverTls" { &["--tls"] } else { &[] }].concat());
    let new = needs_a_new_cluster.then(|| cluster(&SMALL));
    let mut variables = vec![
        ("CAIRN", cairn().get_program().into()),
        ("CAIRN_OLD_CLUSTER", first.manifest_path().into()),
        ("PATH", std::env::var_os("PATH").unwrap_or_default()),
    ];
    variables.extend(new.iter().map(|it| ("CAIRN_NEW_CLUSTER", it.manifest_path().into())));
    run_with(&format!("second_site.{tests}"), &second, &variables);
    for (path, log) in first.logs() {
        assert!(!log.contains(&second.manifest.secret_key), "{} has a secret", path.display());
    }
}

#[test]
fn a_second_site_gets_whole_histories() {
    run_at_two_sites("Sending", &[], false);
}

#[test]
fn a_rule_for_a_second_site_is_served_whole_or_refused() {
    run_at_two_sites("Rules", &[], false);
}

#[test]
fn a_second_site_is_reached_over_tls() {
    run_at_two_sites("OverTls", &[], false);
}

#[test]
fn what_a_second_site_lacks_is_shown_and_spared() {
    run_at_two_sites("Lacking", &["--set", "cluster.lifecycle_day=1s"], false);
}

#[test]
fn two_sites_converge_though_nodes_and_the_second_site_fail() {
    run_at_two_sites("Failing", &["--faults"], false);
}

#[test]
fn the_runbook_for_a_lost_site_brings_back_all_that_was_reported_as_sent() {
    run_at_two_sites("LosingTheSite", &[], true);
}
