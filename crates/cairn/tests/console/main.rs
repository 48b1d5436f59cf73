//! The console in a real browser. The steps are in `browse.py` and `operate.py`.
//!
//! Set `CAIRN_SCREENSHOTS` to a folder to keep pictures of it.

#![allow(clippy::unwrap_used, reason = "a failure here is a failed test")]

#[path = "../harness/mod.rs"]
mod harness;

use std::process::Command;

use cairn_xtask::python::Client;
use harness::{Cluster, Process, cairn, succeeded};

fn run(script: &str, cluster: &Cluster, arguments: &[&str]) {
    let mut python = Command::new(Client::Playwright.programs().unwrap().join("python"));
    python.arg(format!("{}/tests/console/{script}", env!("CARGO_MANIFEST_DIR")));
    python.env("CAIRN_VERSIONING_URL", cluster.s3(0, "kept").setting_url("versioning"));
    succeeded(python.arg(cluster.manifest_path()).args(arguments).output().unwrap()).unwrap();
}

/// Takes `steps` in four nodes of one disk, with a public bucket and one that keeps versions.
fn operate(steps: &[&str]) -> Cluster {
    let cluster = Cluster::dev(&["--nodes", "4", "--disks", "1"]);
    let (open, kept) = (cluster.s3(0, "open"), cluster.s3(0, "kept"));
    open.create_public_bucket().unwrap();
    kept.create_bucket().unwrap();
    let enabled = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    kept.configure("versioning", enabled).unwrap();
    run("operate.py", &cluster, steps);
    cluster
}

#[test]
fn buckets_keys_and_objects_are_managed_from_the_console() {
    operate(&[
        "make_a_bucket_and_a_key",
        "upload_over_a_name",
        "search_reload_and_delete",
        "look_at_versions",
        "see_usage_and_a_quota",
    ]);
}

#[test]
fn a_double_click_answers_one_question() {
    operate(&["double_click_on_replace"]);
}

#[test]
fn a_delete_that_was_said_to_keep_versions_destroys_none() {
    operate(&["delete_after_versioning_was_suspended"]);
}

#[test]
fn a_node_that_hangs_loses_no_secret_and_leaves_no_blank_page() {
    operate(&["close_new_key_while_the_node_hangs", "sign_in_while_the_node_hangs"]);
}

#[test]
fn the_browser_tells_names_apart_keeps_its_place_and_says_what_failed() {
    operate(&[
        "tell_names_apart",
        "delete_on_a_later_page",
        "upload_offline",
        "count_deleted_objects",
    ]);
}

#[test]
fn every_control_is_in_reach_of_a_keyboard_and_a_phone() {
    operate(&["use_the_keyboard", "use_a_phone", "follow_a_drain"]);
}

#[test]
fn a_dead_node_comes_before_its_disks_and_its_figures_are_unknown() {
    let steps = ["lose_a_node_of_many_disks", "see_partial_figures", "see_disks_catch_up"];
    run("operate.py", &Cluster::dev(&["--nodes", "4", "--disks", "6"]), &steps);
}

#[test]
fn a_paused_node_and_two_dead_ones_each_show_as_what_they_are() {
    let cluster = operate(&["pause_the_node_of_the_page", "kill_one_node_and_then_another"]);
    let status = cluster.admin(&["status"]).unwrap();
    assert!(status.contains("SOME REQUESTS FAIL") && status.contains("fewer than two"), "{status}");
}

#[test]
fn a_cluster_that_fills_up_gives_a_warning_and_then_says_that_it_is_full() {
    let status = operate(&["drain_a_node", "fill_the_disks"]).admin(&["status"]).unwrap();
    assert!(status.contains("are on full disks") && status.contains("nearly full"), "{status}");
}

#[test]
fn the_console_shows_the_truth_and_runs_nobody_elses_script() {
    let cluster = Cluster::dev(&["--nodes", "4", "--disks", "3"]);
    let mut verify = cairn();
    verify.args(["verify", "--rate", "200", "--cluster"]).arg(cluster.folder());
    let _verify = Process::spawn(&mut verify, &cluster.folder().join("verify.log"));

    let s3 = cluster.s3(0, "photos");
    s3.create_bucket().unwrap();
    let script = "<script>window.top.hacked = 1; alert(1)</script>";
    s3.put("page.html", script.as_bytes()).unwrap();
    for key in ["drawing.svg", "disguised.png"] {
        let drawing = format!("<svg xmlns='http://www.w3.org/2000/svg'>{script}</svg>");
        s3.put(key, drawing.as_bytes()).unwrap();
    }
    s3.put("<img src=x onerror=alert(1)>/\"'><svg onload=alert(1)>.png", b"hostile").unwrap();

    run("browse.py", &cluster, &[env!("CARGO_BIN_EXE_cairn")]);
    assert_eq!(s3.get("uploaded.png").unwrap().unwrap()[1..4], *b"PNG");
}
