//! Who asks for what: the audit trail, admin tokens, limits and fair shares.

use std::fs;

use serde_json::Value;

use crate::harness::{Cluster, Process, cairn, eventually};
use crate::{cluster, run, run_with};

fn run_with_cairn(tests: &str, cluster: &Cluster) {
    run_with(tests, cluster, &[("CAIRN", cairn().get_program().into())]);
}

#[test]
fn the_access_log_says_who_read_or_deleted_any_version() {
    let settings =
        ["access_log_dir=access", "cluster.lifecycle_day=1s", "s3.trusted_proxies=[\"127.0.0.2\"]"];
    let options = Vec::from_iter(settings.into_iter().flat_map(|it| ["--set", it]));
    run_with_cairn("traffic.AuditTrail", &cluster(&[&["--disks", "1"], &options[..]].concat()));
}

#[test]
fn a_named_token_does_only_what_it_may_and_only_until_it_is_revoked() {
    run_with_cairn("traffic.Tokens", &cluster(&["--disks", "1", "--set", "access_log_dir=access"]));
}

#[test]
fn a_version_that_the_console_restores_is_whole_and_logged() {
    run("console_restore.Restore", &cluster(&["--disks", "1", "--set", "access_log_dir=access"]));
}

#[test]
fn an_operator_sees_the_busiest_keys_and_can_limit_one() {
    run_with_cairn("traffic.OnCall", &cluster(&["--disks", "1"]));
}

#[test]
fn below_level_4_there_are_no_limits_tokens_or_traces() {
    let cluster = cluster(&["--disks", "1", "--set", "cluster.max_level=3"]);
    let id = &cluster.manifest.access_key;
    for words in [&["set-limit", id, "--requests", "5"][..], &["create-token", "ann"], &["top"]] {
        assert!(cluster.admin(words).unwrap_err().contains("level 4"), "{words:?}");
    }
}

#[test]
fn a_key_that_floods_is_held_back_and_named_and_another_is_not() {
    let cluster = cluster(&["--disks", "1", "--disk-profile", "hdd"]);
    let made = cluster.admin(&["--json", "create-key", "flooder", "--create-buckets"]).unwrap();
    let key = &serde_json::from_str::<Value>(&made).unwrap()["key"];
    let mut manifest = serde_json::to_value(&cluster.manifest).unwrap();
    (manifest["access_key"], manifest["secret_key"]) = (key["id"].clone(), key["secret"].clone());
    let path = cluster.folder().join("flooder.json");
    fs::write(&path, manifest.to_string()).unwrap();
    let load = |path, options: &str| {
        let mut command = cairn();
        command.args(["bench", "--duration", "10m", "--threads", "1", "--cluster"]).arg(path);
        command.args(options.split(' '));
        Process::spawn(&mut command, &cluster.folder().join("load.log"))
    };
    let _quiet = load(cluster.manifest_path(), "--bucket quiet --rate 4 --objects 4 --size 4KiB");
    let _flood =
        load(path, "--bucket noisy --clients 256 --objects 500 --size 200KiB --popularity uniform");
    eventually("the flood alone to be held back", || {
        let status = cluster.admin(&["status"])?;
        let warning = status.lines().find(|it| it.contains("so that other keys are served"));
        let names_it =
            |it: &str| it.contains("(flooder)") && !it.contains(&cluster.manifest.access_key);
        warning.is_some_and(names_it).then_some(()).ok_or(status)
    });
}
