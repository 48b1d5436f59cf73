//! A cluster goes on from a backup, and then a node returns that has the history which was lost.

use std::fs;
use std::path::Path;
use std::process::Command;

use cairn::WHOLE_PATH;

use crate::harness::{Cluster, EtcdCluster, Signal, cairn, eventually, succeeded};

fn copy(from: &Path, to: &Path) {
    let copied = Command::new("cp").args(["-a", "--sparse=always"]).arg(from).arg(to).output();
    succeeded(copied.unwrap()).unwrap();
}

/// The contents of every file in `folder` and below.
fn contents(folder: &Path) -> Vec<Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    paths
        .flat_map(|it| if it.is_dir() { contents(&it) } else { vec![fs::read(it).unwrap()] })
        .collect()
}

#[test]
fn an_operator_exports_a_diverged_disk_and_keeps_the_later_put() {
    let mut etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd(&etcd, 3);
    let s3 = cluster.s3(1, "photos");
    s3.create_bucket().unwrap();
    s3.put("key", b"backed up").unwrap();
    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    let folders =
        [1, 2].map(|node| cluster.manifest.nodes[node].disks[0].parent().unwrap().to_owned());
    folders.iter().for_each(|it| copy(it, &it.with_extension("backup")));
    etcd.back_up_while_paused();

    (0..3).for_each(|node| cluster.spawn(node, &[]));
    cluster.wait_until_whole();
    s3.put("key", b"of the lost history").unwrap();
    cluster.wait_until_whole();
    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    for folder in &folders {
        fs::remove_dir_all(folder).unwrap();
        fs::rename(folder.with_extension("backup"), folder).unwrap();
    }
    etcd.restore();
    [1, 2].into_iter().for_each(|node| cluster.spawn(node, &[]));
    eventually("the operator's mistake", || cluster.admin(&["trust-registry", "--yes"]));
    eventually("a later put", || s3.put("key", b"later"));

    cluster.spawn(0, &[]);
    cluster.wait_for_complaint(0, WHOLE_PATH, "after a restore");
    eventually("a rebuild", || cluster.admin(&["rebuild-registry", "--yes"]));
    let is_advice = |it: &&String| it.contains("`cairn admin declare-lost n1 ");
    let status =
        cluster.wait_for_status("advice", |it| it.troubles.iter().any(|it| is_advice(&it)));
    let advice = status.troubles.iter().find(is_advice).unwrap();
    println!("{}", status.troubles.join("\n"));
    assert!(s3.get("key").is_err());
    let says = |words| status.troubles.iter().any(|it| it.contains(words));
    assert!(says("written in two histories") && !says("two disks lost their writes"));

    // The commands are taken from the advice.
    let commands = Vec::from_iter(advice.split('`').skip(1).step_by(2));
    let words = |at: usize| Vec::from_iter(commands[at].split(' ').skip(1));
    let (disk, export) = (words(0)[1], cluster.folder().join("export"));
    succeeded(cairn().args(&words(0)[..3]).arg(&export).output().unwrap()).unwrap();
    assert!(contents(&export).contains(&b"of the lost history".to_vec()));
    let refusal = cluster.admin(&["replace", "n1", disk, "--yes"]).unwrap_err();
    assert!(refusal.contains("has diverged"), "{refusal}");
    for at in [1, 2] {
        cluster.admin(&[&words(at)[1..], &["--yes"]].concat()).unwrap();
    }
    assert_eq!(eventually("a get", || s3.get("key")), Some(b"later".into()));
    cluster.admin(&["replace", "n1", disk, "--yes"]).unwrap();
    cluster.wait_until_whole();
    assert_eq!(cluster.s3(0, "photos").get("key"), Ok(Some(b"later".into())));

    let put_back = [&words(3)[1..2], &[export.to_str().unwrap()]].concat();
    cluster.admin(&put_back).unwrap_err();
    assert_eq!(s3.get("key"), Ok(Some(b"later".into())));
    eventually("the last step", || cluster.admin(&[&put_back[..], &["--overwrite"]].concat()));
    assert_eq!(s3.get("key"), Ok(Some(b"of the lost history".into())));
}
