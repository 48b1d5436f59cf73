//! The data of commit 8f6f3dc, which no later build opens.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use crate::harness::{Cluster, Process, cairn, eventually};

/// The folder of `cairn dev --disks 1 --disk-size 64MiB`, after one put and a clean stop.
const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operation/first_release.tar.gz");

/// A digest of every file, and when it was last written.
fn contents(folder: &Path) -> BTreeMap<PathBuf, (u64, std::time::SystemTime)> {
    let describe = |path: PathBuf| match path.is_dir() {
        true => contents(&path),
        false => {
            let digest = xxhash_rust::xxh3::xxh3_64(&fs::read(&path).unwrap());
            let modified = path.metadata().unwrap().modified().unwrap();
            [(path, (digest, modified))].into()
        }
    };
    fs::read_dir(folder).unwrap().flat_map(|entry| describe(entry.unwrap().path())).collect()
}

#[test]
fn dev_and_node_name_the_release_that_wrote_a_folder_and_change_nothing_in_it() {
    let (old, logs) = (Cluster::unpacked(ARCHIVE.as_ref()), tempfile::tempdir().unwrap());
    let before = contents(old.folder());
    let mut node = cairn();
    node.arg("node").arg("--config").arg(old.folder().join("n2/cairn.toml"));
    for (name, mut command) in [("dev", old.dev_command()), ("node", node)] {
        let log = logs.path().join(name);
        let mut process = Process::spawn(&mut command, &log);
        assert!(!eventually("it to stop", || process.status().ok_or_else(String::new)).success());
        let log = fs::read_to_string(log).unwrap();
        assert!(log.contains("commit 8f6f3dc wrote") && log.contains("docs/upgrading.md"), "{log}");
        assert!(!log.contains("damaged") && !log.contains("move the file"), "{log}");
        assert_eq!(contents(old.folder()), before, "{name}");
    }
}

/// `cairn dev` formats whatever else it finds at a disk's path.
#[test]
fn such_a_disk_in_a_new_cluster_is_named_and_never_formatted() {
    let (old, mut new) =
        (Cluster::unpacked(ARCHIVE.as_ref()), Cluster::dev(&["--disk-size", "64MiB"]));
    new.stop_dev();
    let (original, disk) = (old.folder().join("n1/disk1"), new.folder().join("n1/disk2"));
    fs::copy(&original, &disk).unwrap();
    new.start_dev(&[]);
    let is_named = |problem: &String| problem.contains("commit 8f6f3dc wrote");
    new.wait_for_status("the disk to be refused", |status| {
        status.nodes[0].disks.iter().any(|it| it.problem.as_ref().is_some_and(is_named))
    });
    new.admin(&["replace", "n1", disk.to_str().unwrap(), "--yes"]).unwrap_err();
    new.stop_dev();
    assert!(fs::read(disk).unwrap() == fs::read(original).unwrap());
}
