//! Looking into a cluster, and into a disk without its cluster.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::harness::{Cluster, Signal, cairn, eventually, succeeded};

#[test]
fn locate_names_three_disks_and_what_each_holds() {
    let mut cluster = Cluster::dev(&[]);
    let s3 = cluster.s3(0, "photos");
    s3.create_bucket().unwrap();
    s3.put("a b&c", &[7; 1234]).unwrap();
    let wait_for = |cluster: &Cluster, words: &str, times: usize| {
        eventually(words, || {
            let table = cluster.admin(&["locate", "photos", "a b&c"])?;
            if table.matches(words).count() == times { Ok(()) } else { Err(table) }
        });
    };
    wait_for(&cluster, "1234 bytes", 3);
    cluster.end(2, Signal::KILL);
    s3.delete("a b&c").unwrap();
    wait_for(&cluster, "a tombstone", 2);
    wait_for(&cluster, "n3 does not answer", 1);

    assert_eq!(cluster.admin(&["buckets"]).unwrap(), "photos  0 objects  0 B\n");
    assert_eq!(cluster.admin(&["nodes"]).unwrap().matches("2 of 2").count(), 2);
    assert_eq!(cluster.admin(&["disks"]).unwrap().lines().count(), 7);
}

#[test]
fn locate_shows_the_current_version_or_the_one_that_is_named() {
    let cluster = Cluster::dev(&["--disks", "1"]);
    let s3 = cluster.s3(0, "photos");
    let set_versioning = |mode: &str| {
        let xml =
            format!("<VersioningConfiguration><Status>{mode}</Status></VersioningConfiguration>");
        s3.configure("versioning", &xml).unwrap();
    };
    let wait_for = |options: &[&str], words: &str| {
        eventually(words, || {
            let table = cluster.admin(&[&["locate", "photos", "key"], options].concat())?;
            (table.matches(words).count() == 3).then_some(()).ok_or(table)
        });
    };
    s3.create_bucket().unwrap();
    s3.put("key", &[7; 111]).unwrap();
    set_versioning("Enabled");
    s3.put("key", &[7; 222]).unwrap();
    wait_for(&[], "222 bytes");
    s3.delete("key").unwrap();
    wait_for(&[], "a delete marker");
    wait_for(&["--version-id", "null"], "111 bytes");
    set_versioning("Suspended");
    s3.put("key", &[7; 333]).unwrap();
    wait_for(&[], "333 bytes");
}

#[test]
fn status_counts_the_index_as_used_as_admission_does() {
    let cluster = Cluster::dev(&["--disks", "1"]);
    let s3 = cluster.s3(0, "photos");
    s3.create_bucket().unwrap();
    (0..20).for_each(|number| s3.put(&format!("{number:k<1000}"), b"").unwrap());
    cluster.wait_for_status("each byte of a key counts five times", |status| {
        let mut disks = status.nodes.iter().flat_map(|node| &node.disks);
        disks.all(|disk| disk.used_bytes >= Some(20 * 1000 * 5))
    });
}

#[test]
fn a_stopped_disk_is_checked_and_exported_without_being_changed() {
    let mut cluster = Cluster::dev(&["--disks", "1"]);
    let s3 = cluster.s3(0, "photos");
    s3.create_bucket().unwrap();
    let keys = ["a", "a/b", "folder/", "x//y", "%2E", "rots", &"k".repeat(900)];
    let body =
        |key: &str| format!("the body of {key}.").repeat(if key == "a" { 200_000 } else { 9 });
    keys.iter().for_each(|key| s3.put(key, body(key).as_bytes()).unwrap());
    cluster.wait_until_whole();
    let disk = cluster.manifest.nodes[0].disks[0].clone();
    cluster.stop_dev();
    succeeded(cairn().arg("check-disk").arg(&disk).output().unwrap()).unwrap();

    let mut image = fs::read(&disk).unwrap();
    let rot = image.windows(16).position(|window| window == b"the body of rots").unwrap();
    image[rot] ^= 1;
    let file = fs::File::options().write(true).open(&disk).unwrap();
    file.write_all_at(&image[rot..=rot], rot as u64).unwrap();

    let folder = cluster.folder().join("export");
    let output = cairn()
        .arg("check-disk")
        .arg(&disk)
        .args(["--json", "--export"])
        .arg(&folder)
        .output()
        .unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(
        !output.status.success() && report["damaged"] == serde_json::json!(["rots"]),
        "{report}"
    );
    assert!(fs::read(&disk).unwrap() == image);
    let list = fs::read_to_string(folder.join("objects.jsonl")).unwrap();
    assert_eq!(list.lines().count(), keys.len() - 1);
    for line in list.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()) {
        let exported = fs::read_to_string(folder.join(line["file"].as_str().unwrap())).unwrap();
        assert!(exported == body(line["key"].as_str().unwrap()), "{line}");
    }
}

#[test]
fn the_alerts_pass_promtool_and_they_and_the_dashboard_name_only_real_metrics() {
    let deploy = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy");
    for arguments in [["check", "rules", "alerts.yml"], ["test", "rules", "alerts.test.yml"]] {
        let output = Command::new("promtool").args(arguments).current_dir(&deploy).output();
        succeeded(output.expect("run `cargo xtask tools`")).unwrap();
    }
    let metrics = Cluster::dev(&[]).admin_text(0, "/metrics").unwrap();
    let names = |text: &str| -> BTreeSet<String> {
        let words = text.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
        words.filter(|word| word.starts_with("cairn_")).map(Into::into).collect()
    };
    let [alerts, dashboard] =
        ["alerts.yml", "grafana.json"].map(|file| fs::read_to_string(deploy.join(file)).unwrap());
    serde_json::from_str::<Value>(&dashboard).unwrap();
    let (named, served) = (names(&(alerts + &dashboard)), names(&metrics));
    // That one is served by `cairn verify` itself.
    assert_eq!(named.difference(&served).collect::<Vec<_>>(), ["cairn_verify_violations_total"]);
}
