//! Master keys that are missing, wrong, rotated, or from a command; and registries that lose the others.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use cairn::READY_PATH;

use crate::harness::{Cluster, EtcdCluster, S3, Signal, cairn, eventually, succeeded};
use crate::recovery::{lose_every_state_dir, start_without_a_registry};

const BY_DEFAULT: &str = "<ServerSideEncryptionConfiguration><Rule>\
    <ApplyServerSideEncryptionByDefault><SSEAlgorithm>AES256</SSEAlgorithm>\
    </ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>";

/// Each letter stands for a key.
fn write_keys(file: &Path, letters: &str) {
    let lines = letters.chars().map(|it| it.to_string().repeat(64) + "\n");
    fs::write(file, String::from_iter(lines)).unwrap();
    fs::set_permissions(file, fs::Permissions::from_mode(0o600)).unwrap();
}

/// Each node has a file of its own, with the key `a`, and there is a bucket.
fn with_own_files(etcd: &EtcdCluster) -> (Cluster, [PathBuf; 3]) {
    let mut cluster = Cluster::set_up(etcd, 3);
    let made = |it: &str| fs::read(cluster.folder().join(it).join("master.key")).unwrap();
    assert!(made("nodes").len() == 65 && made("machines/n3") == made("nodes"));
    let files = [1, 2, 3].map(|it| cluster.folder().join(format!("nodes/n{it}.keys")));
    files.iter().for_each(|file| write_keys(file, "a"));
    cluster.run_setup(etcd, &["--set", "master_key_file={name}.keys"]);
    (0..3).for_each(|node| cluster.spawn(node, &["--format"]));
    (0..3).for_each(|node| cluster.wait_until_ready(node));
    cluster.wait_until_whole();
    cluster.s3(0, "photos").create_bucket().unwrap();
    (cluster, files)
}

fn restart(cluster: &mut Cluster, node: usize) {
    cluster.end(node, Signal::KILL);
    cluster.start(node);
    cluster.wait_until_whole();
}

#[track_caller]
fn assert_has<T: std::fmt::Debug>(outcome: Result<T, String>, words: &str) {
    assert!(outcome.as_ref().is_err_and(|it| it.contains(words)), "{outcome:?}");
}

fn put(s3: &S3, key: &str) {
    eventually("a put", || s3.put(key, key.repeat(9000).as_bytes()));
}

#[track_caller]
fn assert_all_read(cluster: &Cluster, keys: &[&str]) {
    for (node, key) in (0..3).flat_map(|node| keys.iter().map(move |key| (node, key))) {
        let found = eventually("a get", || cluster.s3(node, "photos").get(key));
        assert!(found == Some(key.repeat(9000).into()), "{key} has other bytes");
    }
}

#[test]
fn no_key_is_used_until_all_have_it_and_a_node_that_loses_it_says_so() {
    let etcd = EtcdCluster::start();
    let (mut cluster, files) = with_own_files(&etcd);
    let s3 = cluster.s3(0, "photos");
    write_keys(&files[2], "ba");
    assert_has(s3.configure("encryption", BY_DEFAULT), "n3 has master key");
    fs::remove_file(&files[2]).unwrap();
    assert_has(s3.configure("encryption", BY_DEFAULT), "n3.keys is missing");
    cluster.end(2, Signal::TERM);
    assert_has(s3.configure("encryption", BY_DEFAULT), "n3 does not answer");
    let mut start = cairn();
    start.arg("node").arg("--config").arg(cluster.config_path(2));
    assert_has(succeeded(start.output().unwrap()), "n3.keys is missing");
    write_keys(&files[2], "a");
    cluster.start(2);
    eventually("a default", || s3.configure("encryption", BY_DEFAULT));
    put(&s3, "first");

    cluster.end(2, Signal::TERM);
    write_keys(&files[2], "b");
    cluster.spawn(2, &[]);
    cluster.wait_for_complaint(2, READY_PATH, "this node lacks master key");
    cluster.wait_for_status("a warning", |it| it.warnings.iter().any(|it| it.contains("n3 lacks")));
    cluster.wait_until_whole();
    let wrong = cluster.s3(2, "photos");
    eventually("its port", || wrong.head_bucket());
    assert_has(wrong.get("first"), "EncryptionKeyUnavailable");
    assert_has(wrong.put("second", b"value"), "EncryptionKeyUnavailable");
    put(&s3, "third");
    write_keys(&files[2], "a");
    cluster.wait_until_ready(2);
    assert_all_read(&cluster, &["first", "third"]);
    assert_eq!(s3.get("second"), Ok(None));
}

#[test]
fn after_a_rotation_the_old_key_is_not_needed_even_if_the_registry_and_every_folder_are_lost() {
    let mut etcd = EtcdCluster::start();
    let (mut cluster, files) = with_own_files(&etcd);
    let s3 = cluster.s3(0, "photos");
    s3.configure("encryption", BY_DEFAULT).unwrap();
    cluster.admin(&["set-key-depth", "photos", "1"]).unwrap();
    ["old", "ann/old"].iter().for_each(|key| put(&s3, key));
    let upload = s3.create_upload("bob/parts").unwrap();
    let part = "bob/parts".repeat(9000);
    s3.put_only_part("bob/parts", &upload, part.as_bytes()).unwrap();

    write_keys(&files[0], "ba");
    assert_has(cluster.admin(&["rotate-master-key"]), "n2 has master key");
    restart(&mut cluster, 0);
    put(&s3, "between");
    assert_all_read(&cluster, &["between"]);
    files.iter().for_each(|file| write_keys(file, "ba"));
    assert!(cluster.admin(&["rotate-master-key"]).unwrap().contains("2 keys of folders"));
    ["new", "ann/new"].iter().for_each(|key| put(&s3, key));
    s3.complete("bob/parts", &upload, part.as_bytes()).unwrap();
    let settings = cluster.folder().join("settings").display().to_string();
    cluster.admin(&["save-settings", &settings]).unwrap();

    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    files.iter().for_each(|file| write_keys(file, "b"));
    etcd.wipe();
    lose_every_state_dir(&cluster);
    start_without_a_registry(&mut cluster);
    cluster.admin(&["rebuild-registry", "--yes"]).unwrap();
    cluster.wait_until_whole();
    eventually("the access key", || cluster.admin(&["restore-settings", &settings]));
    assert_all_read(&cluster, &["old", "ann/old", "between", "new", "ann/new", "bob/parts"]);
    assert!(
        String::from_utf8(s3.get_bucket(&[("encryption", "")]).unwrap())
            .unwrap()
            .contains("AES256")
    );
}

#[test]
fn a_key_that_was_replaced_too_early_is_named_and_its_objects_return_with_it() {
    let etcd = EtcdCluster::start();
    let (mut cluster, files) = with_own_files(&etcd);
    let s3 = cluster.s3(0, "photos");
    s3.configure("encryption", BY_DEFAULT).unwrap();
    put(&s3, "old");
    files.iter().for_each(|file| write_keys(file, "b"));
    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    (0..3).for_each(|node| cluster.spawn(node, &[]));
    cluster.wait_until_whole();
    assert_has(cluster.admin(&["rotate-master-key"]), "older ones still need master key");
    (0..3).for_each(|node| cluster.wait_until_ready(node));
    put(&s3, "new");
    assert_has(s3.get("old"), "lacks master key");

    files.iter().for_each(|file| write_keys(file, "ba"));
    cluster.admin(&["rotate-master-key"]).unwrap();
    write_keys(&files[1], "b");
    restart(&mut cluster, 1);
    assert_all_read(&cluster, &["old", "new"]);
}

#[test]
fn a_node_whose_key_service_is_down_keeps_its_disks_in_service_and_asks_again() {
    let service = tempfile::tempdir().unwrap();
    let file = service.path().join("keys");
    write_keys(&file, "a");
    let command = format!("master_key_command=['cat', '{}']", file.display());
    let mut cluster = Cluster::dev(&["--disks", "1", "--set", &command]);
    let s3 = cluster.s3(0, "photos");
    s3.create_bucket().unwrap();
    s3.configure("encryption", BY_DEFAULT).unwrap();
    fs::remove_file(&file).unwrap();
    put(&s3, "key");
    cluster.end(1, Signal::KILL);
    cluster.spawn(1, &[]);
    cluster.wait_for_complaint(1, READY_PATH, "cat has failed");
    cluster.wait_until_whole();
    write_keys(&file, "a");
    cluster.wait_until_ready(1);
    assert_all_read(&cluster, &["key"]);
}
