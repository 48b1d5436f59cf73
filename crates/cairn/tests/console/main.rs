//! The console in a real browser. The steps are in the Python files beside this one.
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

fn operate(steps: &[&str]) -> Cluster {
    take("operate.py", steps)
}

/// Takes `steps` in four nodes of one disk, with a public bucket and one that keeps versions.
fn take(script: &str, steps: &[&str]) -> Cluster {
    let cluster = Cluster::dev(&["--nodes", "4", "--disks", "1"]);
    let (open, kept) = (cluster.s3(0, "open"), cluster.s3(0, "kept"));
    open.create_public_bucket().unwrap();
    kept.create_bucket().unwrap();
    let enabled = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    kept.configure("versioning", enabled).unwrap();
    run(script, &cluster, steps);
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
fn deleted_objects_are_shown_and_a_version_is_restored_in_one_action() {
    take(
        "undo.py",
        &["restore_what_was_deleted", "undo_an_overwrite", "page_through_deleted_objects"],
    );
}

#[test]
fn keys_are_changed_and_revoked_but_not_with_a_read_only_token() {
    take("access.py", &["change_and_revoke_a_key", "sign_out", "look_with_a_read_only_token"]);
}

#[test]
fn no_key_is_made_whose_secret_cannot_be_shown() {
    take("access.py", &["make_a_key_with_two_nodes_dead"]);
}

#[test]
fn the_pages_are_legible_and_say_where_they_are() {
    take(
        "looks.py",
        &[
            "read_in_light_and_dark",
            "see_long_names",
            "open_a_bucket_that_is_not_there",
            "leave_during_an_upload",
            "double_click_above_a_delete_button",
        ],
    );
}

#[test]
fn a_drained_node_is_to_be_forgotten_even_if_one_of_its_disks_has_failed() {
    let steps = ["drain_a_node_with_a_failed_disk", "stop_it_before_it_is_forgotten"];
    run("drain.py", &Cluster::dev(&["--nodes", "4", "--disks", "2"]), &steps);
}

#[test]
fn a_drain_that_is_stuck_and_a_node_that_is_dead_are_explained() {
    take("drain.py", &["watch_a_drain_that_is_stuck", "read_what_a_death_means"]);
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
