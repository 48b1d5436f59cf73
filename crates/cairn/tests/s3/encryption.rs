//! Encryption at rest, as clients see it. `encryption.py` has the requests.

use super::harness::{Cluster, Signal, cairn};
use super::{cluster, put_back, run, run_with};

#[test]
fn encrypted_objects_behave_as_others_do() {
    run("encryption.Objects", &cluster(&["--disks", "1", "--disk-size", "1GiB"]));
}

#[test]
fn no_disk_cache_or_log_has_what_is_encrypted() {
    let options = ["--disks", "1", "--flash-cache-size", "32MiB", "--set", "access_log_dir=access"];
    let uncached = ["--set", "storage.cache_size=0B"];
    run("encryption.AtRest", &Cluster::dev(&[&options[..], &uncached].concat()));
}

#[test]
fn a_folder_has_a_key_that_is_rotated_and_erased() {
    let mut cluster = cluster(&["--disks", "1"]);
    run_with("encryption.Folders", &cluster, &[("CAIRN", cairn().get_program().into())]);
    (0..3).for_each(|node| cluster.end(node, Signal::KILL));
    (0..3).for_each(|node| cluster.spawn(node, &[]));
    (0..3).for_each(|node| cluster.wait_until_ready(node));
    run("encryption.AfterTheRaces", &cluster);
}

#[test]
fn below_level_4_nothing_is_encrypted() {
    run("encryption.AtLevel3", &cluster(&["--disks", "1", "--set", "cluster.max_level=3"]));
}

#[test]
fn an_encrypted_export_is_put_back_where_its_keys_are() {
    put_back("encrypted_export.Export", &cluster(&["--disks", "1"]));
}
