//! Real S3 clients against real clusters. The tests themselves are the Python modules beside this.

#![allow(clippy::unwrap_used, reason = "a failure here is a failed test")]

mod date_marks;
mod defaults;
mod encryption;
mod events;
mod front_doors;
#[path = "../harness/mod.rs"]
mod harness;
mod hosts;
mod policies;
mod rotten_tags;
mod second_site;
mod small_extents;
mod traffic;

use std::ffi::OsString;
use std::io::Write;
use std::process::Command;

use cairn::{AdminClient, Manifest};
use cairn_xtask::python::Client;
use cairn_xtask::{debian, old_build, sdk};
use harness::{Cluster, cairn, succeeded};

/// Small, so that it cannot hide the growth that some tests measure.
const CACHE_MIB: u32 = 16;

fn cluster(options: &[&str]) -> Cluster {
    Cluster::dev(&[&["--cache-size", &format!("{CACHE_MIB}MiB")], options].concat())
}

/// For tests that try links and forms of Version 2 too. Their clients sign for `us-east-1`, where
/// that version is boto3's default.
fn with_version_2(options: &[&str]) -> Cluster {
    cluster(&[&["--set", "s3.presigned_v2=true"], options].concat())
}

/// Runs a module, class or method with `unittest`.
fn run(tests: &str, cluster: &Cluster) {
    run_with(tests, cluster, &[]);
}

/// The same, on a cluster with these settings without TLS, and then on one with it.
fn run_both_ways(tests: &str, settings: &[&str]) {
    for way in [&[][..], &["--tls"]] {
        let settings = settings.iter().flat_map(|&setting| ["--set", setting]);
        run(tests, &cluster(&Vec::from_iter(settings.chain(way.iter().copied()))));
    }
}

/// The same, with variables that say where other clients are.
fn run_with(tests: &str, cluster: &Cluster, variables: &[(&str, OsString)]) {
    // The clients must have their default settings, whatever this machine's user has chosen.
    let home = tempfile::tempdir().unwrap();
    let output = Command::new(Client::Boto3.programs().unwrap().join("python"))
        .args(["-B", "-X", "utf8", "-m", "unittest", "--verbose", tests])
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3"))
        .env_clear()
        .envs(variables.iter().cloned())
        .env("HOME", home.path())
        .env("LANG", "C.UTF-8")
        .envs(std::env::vars().filter(|(name, _)| name == "CAIRN_FUZZ_SEEDS"))
        .env("CAIRN_CLUSTER", cluster.manifest_path())
        .env("CAIRN_AWS_CLI", Client::AwsCli.programs().unwrap().join("aws"))
        .env("CAIRN_CACHE_MIB", CACHE_MIB.to_string())
        .output()
        .unwrap();
    // Past the capturing, so that measurements show even when the test passes.
    std::io::stderr().write_all(&output.stdout).unwrap();
    let report = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && !report.contains("Ran 0 tests"), "{report}");
}

#[test]
fn boto3_can_use_buckets_objects_and_listings() {
    run("with_boto3", &with_version_2(&[]));
}

#[test]
fn an_odd_key_works_throughout_or_is_refused_at_once() {
    run("ordinary.Keys", &cluster(&["--disks", "1"]));
}

#[test]
fn below_level_3_a_key_with_a_zero_byte_gets_no_version() {
    run("ordinary.AtLevel2", &cluster(&["--disks", "1", "--set", "cluster.max_level=2"]));
}

#[test]
fn other_spellings_of_ordinary_requests_mean_the_same() {
    run("spellings.Spellings", &cluster(&["--disks", "1"]));
}

#[test]
fn no_request_within_the_stated_limits_is_refused() {
    run("ordinary.WithinLimits", &cluster(&["--disks", "1"]));
}

#[test]
fn boto3_can_upload_in_parts() {
    run("multipart", &cluster(&[]));
}

#[test]
fn writes_honour_their_conditions() {
    run("conditions", &cluster(&[]));
}

#[test]
fn a_copy_onto_itself_undoes_no_other_write() {
    run("races.CopyOntoItself", &cluster(&[]));
}

#[test]
fn new_metadata_writes_no_bytes_of_a_long_object() {
    run("new_metadata", &cluster(&["--disks", "1", "--disk-size", "1GiB"]));
}

#[test]
fn an_upload_ends_only_once() {
    run("races.EndingAnUpload", &cluster(&[]));
}

#[test]
fn a_cluster_that_the_release_before_wrote_is_served_whole() {
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3/upgrade.tar.gz");
    run("upgrade.After", &Cluster::dev_from(archive.as_ref()));
}

#[test]
fn a_cluster_that_d2576b7_wrote_is_served_whole_whether_it_was_stopped_or_killed() {
    for ending in ["stopped", "killed"] {
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3");
        let archive = format!("{folder}/upgrade_d2576b7.{ending}.tar.gz");
        run("upgrade_d2576b7.After", &Cluster::dev_from(archive.as_ref()));
    }
}

#[test]
fn a_running_cluster_of_8f6f3dc_is_copied_across_as_the_manual_says() {
    let program = old_build::cairn(old_build::UNOPENABLE).unwrap().unwrap_or_else(|| {
        eprintln!("this checkout has no history, so the copy is made from the present build");
        cairn().get_program().into()
    });
    let old = Cluster::dev_of(&program, &[]);
    run_with(
        "copy_across.CopyAcross",
        &cluster(&[]),
        &[("CAIRN_OLD_CLUSTER", old.manifest_path().into())],
    );
}

#[test]
fn a_copy_of_a_cluster_fails_and_says_what_it_left_behind() {
    let old = cluster(&["--disks", "1"]);
    old.admin(&["create-bucket", "limited"]).unwrap();
    old.admin(&["set-quota", "limited", "1KiB"]).unwrap();
    old.admin(&["set-public", "limited", "unlisted"]).unwrap();
    run_with(
        "copy_across.LeftBehind",
        &cluster(&["--disks", "1"]),
        &[("CAIRN_OLD_CLUSTER", old.manifest_path().into())],
    );
}

fn put_back(tests: &str, old: &Cluster) {
    let variables = [
        ("CAIRN", cairn().get_program().into()),
        ("CAIRN_OLD_CLUSTER", old.manifest_path().into()),
    ];
    run_with(tests, &cluster(&["--disks", "1"]), &variables);
}

#[test]
fn an_export_is_put_back_equal() {
    put_back("put_back.Whole", &cluster(&["--disks", "1"]));
}

#[test]
fn an_export_is_put_back_only_where_that_is_safe() {
    put_back("put_back.Refusals", &cluster(&["--disks", "1"]));
}

#[test]
fn an_export_is_put_back_over_no_later_write_and_tells_what_it_left_unfinished() {
    put_back("put_back.Versions", &cluster(&["--disks", "1"]));
}

#[test]
fn an_export_is_put_back_over_no_object_that_was_undeleted() {
    put_back("put_back.Undeleted", &cluster(&["--disks", "1"]));
}

#[test]
fn an_export_is_not_put_back_without_a_damaged_newest_version_in_silence() {
    put_back("put_back.Damaged", &cluster(&["--disks", "1"]));
}

#[test]
fn an_export_is_compared_with_every_page_of_its_bucket() {
    put_back("put_back.ManyKeys", &cluster(&["--disks", "1"]));
}

#[test]
fn an_export_is_put_back_with_the_tags_that_an_earlier_release_kept_apart() {
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3/upgrade.tar.gz");
    put_back("put_back.EarlierRelease", &Cluster::dev_from(archive.as_ref()));
}

#[test]
fn objects_can_be_tagged() {
    run("tags", &cluster(&[]));
}

#[test]
fn a_versioned_bucket_keeps_every_version() {
    run("versioning", &with_version_2(&[]));
}

#[test]
fn rights_can_be_narrowed_to_a_prefix_a_time_or_a_policy_and_their_use_is_logged() {
    run("narrow_rights", &with_version_2(&["--set", "access_log_dir=access"]));
}

#[test]
fn no_odd_request_gets_round_a_prefix_or_a_policy() {
    run("narrow_attacks.GettingRound", &with_version_2(&[]));
}

#[test]
fn a_key_that_may_write_can_destroy_no_history() {
    run("version_rights.Rights", &cluster(&[]));
}

#[test]
fn versions_can_be_locked() {
    run("locks", &with_version_2(&[]));
}

#[test]
fn a_locked_document_outlives_its_owners_every_request_and_a_restart() {
    let mut cluster = cluster(&[]);
    run("locked_document.Before", &cluster);
    cluster.stop_dev();
    cluster.start_dev(&[]);
    run("locked_document.After", &cluster);
}

#[test]
fn a_deleted_folder_is_brought_back_as_the_manual_says() {
    run_with("undo.Undo", &cluster(&[]), &[("CAIRN", cairn().get_program().into())]);
}

fn import(tests: &str) {
    let (old, new) = (cluster(&["--disks", "1"]), cluster(&["--disks", "1"]));
    let variables = [
        ("CAIRN", cairn().get_program().into()),
        ("CAIRN_OLD_CLUSTER", old.manifest_path().into()),
    ];
    run_with(tests, &new, &variables);
}

#[test]
fn an_import_carries_whole_histories_and_catches_up() {
    import("moving_in.Copying");
}

#[test]
fn an_import_survives_kills_and_stores_that_fail() {
    import("moving_in.Failing");
}

#[test]
fn an_import_of_a_bucket_in_use_is_killed_and_resumed_and_compares_equal() {
    import("moving_in.Live");
}

#[test]
fn our_own_commands_and_the_console_understand_versions() {
    for tests in ["versioned_tools.Tools", "versioned_tools.Export"] {
        run_with(tests, &cluster(&["--disks", "1"]), &[("CAIRN", cairn().get_program().into())]);
    }
}

#[test]
fn a_bucket_has_lifecycle_rules() {
    run("lifecycle.Rules", &cluster(&[]));
}

#[test]
fn lifecycle_rules_expire_what_is_due_and_a_trash_bin_empties_itself() {
    let cluster = cluster(&["--set", "cluster.lifecycle_day=1s"]);
    run("lifecycle.Expiry", &cluster);
    run("lifecycle.VersionedExpiry", &cluster);
}

#[test]
fn a_bucket_is_counted_and_held_to_its_quota() {
    run("quotas.Quotas", &cluster(&["--set", "cluster.lifecycle_day=1s"]));
}

#[test]
fn a_bucket_has_tags() {
    run("bucket_tags", &cluster(&[]));
}

#[test]
fn tags_on_buckets_do_not_use_up_the_reserve_of_a_full_disk() {
    let mut cluster = cluster(&["--disks", "1", "--disk-size", "256MiB"]);
    run("tags_on_full_disks.Before", &cluster);
    cluster.stop_dev();
    cluster.start_dev(&[]);
    run("tags_on_full_disks.After", &cluster);
}

#[test]
fn a_page_of_another_site_can_use_a_bucket_and_upload_from_a_form() {
    run("browsers", &with_version_2(&[]));
}

#[test]
fn a_client_hears_from_a_long_copy_before_it_ends() {
    for test in [
        "its_answer_begins_early_and_ends_with_the_result",
        "a_client_notices_that_it_failed_after_all",
        "a_late_error_has_every_sign_that_some_client_looks_for",
        "a_completion_that_fails_late_has_its_own_status",
        "http_1_0_gets_no_early_answer",
    ] {
        let cluster = cluster(&["--set", "s3.stall_timeout_s=4"]);
        run(&format!("long_copy.LongCopy.test_{test}"), &cluster);
    }
}

#[test]
fn a_write_whose_sender_has_hung_up_undoes_no_later_one() {
    run("hang_ups.HangUps", &cluster(&[]));
    run("hang_ups.HangUps", &cluster(&["--tls"]));
}

#[test]
fn a_batch_of_which_every_delete_fails_does_not_get_200() {
    run(
        "long_copy.LongCopy.test_a_batch_of_which_every_delete_fails_does_not_get_200",
        &cluster(&[]),
    );
}

#[test]
fn a_record_as_short_as_an_alert_is_no_hang_up() {
    run("hang_ups.ShortLastRecord", &cluster(&["--tls"]));
}

#[test]
fn the_end_of_a_tls_session_is_a_hang_up() {
    for class in ["CloseNotify", "CloseNotifyBehindAnotherRequest"] {
        run(&format!("hang_ups.{class}.test_every_kind_of_write"), &cluster(&["--tls"]));
    }
}

#[test]
#[should_panic(expected = "is not true : the abandoned delete undid the put")]
fn known_issue_a_write_whose_hang_up_has_not_arrived_undoes_a_later_one() {
    run("hang_ups.Unheard", &cluster(&[]));
}

#[test]
fn a_copy_whose_condition_fails_moves_no_bytes() {
    run("long_copy.NoRoomForACopy", &cluster(&["--disks", "1", "--disk-size", "256MiB"]));
}

#[test]
fn a_copy_that_meets_a_suspension_of_versioning_undoes_no_put() {
    run("copy_across_modes", &cluster(&["--disks", "1", "--disk-profile", "hdd"]));
}

#[test]
fn the_aws_cli_works() {
    run("with_aws_cli", &cluster(&[]));
}

#[test]
fn both_clients_and_our_own_commands_work_over_tls() {
    let cluster = cluster(&["--tls"]);
    run("over_tls", &cluster);
    assert!(cluster.admin(&["wait"]).unwrap().starts_with("Whole"));
    let run =
        |arguments: &[&str], path| succeeded(cairn().args(arguments).arg(path).output().unwrap());
    run(&["admin", "status", "--config"], cluster.config_path(1)).unwrap();
    run(&["verify", "--duration", "1s", "--cluster"], cluster.manifest_path()).unwrap();

    let Manifest { nodes, admin_token, .. } = &cluster.manifest;
    let refusal = AdminClient::new(&nodes[0].admin, admin_token, None).status().unwrap_err();
    assert!(refusal.to_string().contains("UnknownIssuer"), "{refusal}");
}

#[test]
fn rclone_and_restic_work() {
    debian::install().unwrap();
    let cluster = cluster(&["--disks", "1", "--disk-size", "768MiB"]);
    run_with("other_clients.FromDebian", &cluster, &[("PATH", debian::search_path().into())]);
}

#[test]
fn s3cmd_works() {
    let path = ("PATH", Client::S3cmd.programs().unwrap().into());
    run_with("other_clients.S3cmd", &cluster(&[]), &[path]);
}

#[test]
fn delta_lake_takes_appends_from_concurrent_writers() {
    let path = ("PATH", Client::DeltaLake.programs().unwrap().into());
    run_with("other_clients.DeltaLake", &cluster(&[]), &[path]);
}

#[test]
fn the_javascript_sdk_works() {
    let path = ("PATH", Client::Node.programs().unwrap().into());
    let modules = ("NODE_PATH", sdk::javascript().unwrap().into());
    run_with("other_clients.JavaScript", &cluster(&[]), &[path, modules]);
}

#[test]
fn s3s_e2e_passes() {
    let path = ("PATH", sdk::s3s_e2e().unwrap().into());
    run_with("other_clients.Conformance", &cluster(&[]), &[path]);
}

#[test]
fn bad_input_is_refused_and_the_earlier_value_stays() {
    run("bad_input", &with_version_2(&["--set", "s3.download_stall_timeout_s=20"]));
}

#[test]
fn an_unusual_request_is_honoured_or_refused() {
    run("unusual", &with_version_2(&[]));
}

#[test]
fn extras_are_passed_over_unless_something_hangs_on_them() {
    run("extras", &with_version_2(&[]));
}

#[test]
fn ordinary_clients_are_understood_and_find_the_fields_that_they_expect() {
    run("dialects", &with_version_2(&[]));
}

#[test]
fn outside_us_east_1_a_bucket_is_created_only_once() {
    run("regions", &cluster(&["--set", "s3.region=eu-west-1"]));
}

#[test]
fn a_version_2_url_and_a_plus_have_only_one_reading() {
    run("one_reading", &with_version_2(&[]));
}

#[test]
fn a_download_that_is_read_very_slowly_is_not_cut_off() {
    run_both_ways("slow_reader", &["s3.stall_timeout_s=2"]);
}

#[test]
fn no_intruder_gets_in() {
    run("intruders", &with_version_2(&[]));
}

#[test]
fn the_threat_model_is_right_about_what_is_left_open() {
    run("left_open.WithAccessLog", &cluster(&["--disks", "1", "--set", "access_log_dir=access"]));
    let proxy = r#"s3.buffering_proxies=["127.0.0.1"]"#;
    run("left_open.FromAProxy", &cluster(&["--disks", "1", "--set", proxy]));
    run(
        "left_open.LeftOpen",
        &with_version_2(&[
            "--disks",
            "1",
            "--disk-size",
            "256MiB",
            "--set",
            "s3.stall_timeout_s=600",
        ]),
    );
}

#[test]
fn no_client_can_use_a_port_up() {
    let settings = ["s3.max_connections_per_address=10", "s3.idle_timeout_s=600"];
    run_both_ways("crowds", &settings);
}

/// One cluster each, since a node's peak of memory and its log would show what went before.
fn withstand(attack: &str, memory_mib: u32) {
    // Long enough that no attack ends by itself, however busy the machine is.
    let settings = [
        &format!("storage.transfer_memory={memory_mib}MiB"),
        &format!("s3.client_memory_mib={memory_mib}"),
        "s3.stall_timeout_s=600",
        "s3.idle_timeout_s=600",
        "s3.presigned_v2=true",
        "threads=2",
    ];
    run_both_ways(&format!("attacks.Attacks.test_{attack}"), &settings);
}

#[test]
fn an_honest_client_is_served_while_the_node_is_attacked() {
    let attacks =
        include_str!("attacks.py").lines().filter_map(|line| line.strip_prefix("    def test_"));
    for (attack, _) in attacks.filter_map(|rest| rest.split_once('(')) {
        withstand(attack, 128);
    }
}

#[test]
fn an_attacked_node_grows_by_less_than_its_default_memory_for_clients() {
    withstand("uploads_send_much_and_then_stop", 1024);
    withstand("downloads_are_never_read", 1024);
}

#[test]
fn fuzzing_the_front_door_ends_no_node_and_grows_none() {
    run("fuzz", &with_version_2(&[]));
}

#[test]
fn the_space_of_a_failed_put_comes_back() {
    run("space.Space", &cluster(&["--disks", "1", "--disk-size", "256MiB"]));
}

#[test]
fn one_huge_chunk_is_not_held_in_memory() {
    run("large_object.HugeChunk", &cluster(&["--disks", "1", "--disk-size", "1GiB"]));
}

/// One after the other, since each takes 6 GB of disk.
#[test]
fn a_2_gb_object_goes_in_and_comes_out_in_bounded_memory() {
    for way in ["as_one_put", "in_parts"] {
        let cluster = cluster(&["--disks", "1", "--disk-size", "3GiB"]);
        run(&format!("large_object.LargeObject.test_{way}"), &cluster);
    }
}

#[test]
fn the_settings_take_effect() {
    let settings = [
        "s3.domain=cairn.test",
        "s3.max_connections=20",
        "s3.client_memory_mib=12",
        "s3.idle_timeout_s=5",
    ];
    run_both_ways("settings", &settings);
}
