//! A cluster goes on from a backup, and then a node returns that has the history which was lost.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;

use cairn::WHOLE_PATH;

use crate::harness::{Cluster, EtcdCluster, S3, Signal, cairn, eventually, succeeded};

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

/// When a test may write.
enum Stage {
    BeforeTheBackup,
    DivergedSide,
    KeptSide,
}

/// Follows the advice for a diverged disk, up to `put-back`. Both sides have written `photos/key`.
fn diverge(setup: &[&str], mut write: impl FnMut(&Cluster, Stage)) -> (EtcdCluster, Cluster) {
    let mut etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd_with(&etcd, 3, setup);
    let s3 = cluster.s3(1, "photos");
    s3.create_bucket().unwrap();
    s3.put("key", b"backed up").unwrap();
    write(&cluster, Stage::BeforeTheBackup);
    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    let folders =
        [1, 2].map(|node| cluster.manifest.nodes[node].disks[0].parent().unwrap().to_owned());
    folders.iter().for_each(|it| copy(it, &it.with_extension("backup")));
    etcd.back_up_while_paused();

    (0..3).for_each(|node| cluster.spawn(node, &[]));
    cluster.wait_until_whole();
    s3.put("key", b"of the lost history").unwrap();
    write(&cluster, Stage::DivergedSide);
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
    write(&cluster, Stage::KeptSide);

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
    assert_eq!(words(3), ["admin", "put-back", "FOLDER"]);
    (etcd, cluster)
}

/// Whether it succeeds, and what it says.
fn put_back(cluster: &Cluster, options: &[&str]) -> Result<String, String> {
    let mut command = cairn();
    command.args(["admin", "--cluster"]).arg(cluster.folder()).arg("put-back");
    let output = command.arg(cluster.folder().join("export")).args(options).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(said) } else { Err(said) }
}

/// Runs `put-back` until no passing error fails it. Gives the differences that it names, without their
/// version ids, and the new bucket for each exported one.
fn put_back_all(cluster: &Cluster, options: &[&str]) -> (Vec<String>, BTreeMap<String, S3>) {
    let said = eventually("a whole run", || put_back(cluster, &[options, &["--json"]].concat()));
    let (mut named, mut copies) = (Vec::new(), BTreeMap::new());
    for outcome in serde_json::from_str::<Vec<serde_json::Value>>(&said).unwrap() {
        let bucket = outcome["bucket"].as_str().unwrap();
        copies.extend(outcome["into"].as_str().map(|it| (bucket.into(), cluster.s3(1, it))));
        for it in outcome["differences"].as_array().into_iter().flatten() {
            let [kind, key] = ["kind", "key"].map(|field| it[field].as_str().unwrap());
            named.push(format!("{kind} {bucket}/{key}"));
        }
    }
    // A put that was repeated has left several versions.
    named.dedup();
    (named, copies)
}

fn read(bucket: &S3, key: &str) -> String {
    String::from_utf8(eventually("a get", || bucket.get(key)).unwrap_or_default()).unwrap()
}

/// The export then has every key.
const ONE_DISK: &[&str] = &["--disks", "{name}/disk1"];
const VERSIONING: &str =
    "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";

#[test]
fn an_operator_exports_a_diverged_disk_and_keeps_the_later_put() {
    let (_etcd, cluster) = diverge(&[], |_, _| {});
    let (named, copies) = put_back_all(&cluster, &[]);
    assert_eq!(named, ["written photos/key"]);
    assert_eq!(read(&cluster.s3(1, "photos"), "key"), "later");
    assert_eq!(read(&copies["photos"], "key"), "of the lost history");
    let said = eventually("a comparison", || put_back(&cluster, &["--compare"]));
    let line = r#"photos: written on the disk's side: "key", version null"#;
    assert_eq!(said, format!("{line}\nKeys put back: 0. Failures: 0.\n"));
}

#[test]
fn put_back_names_what_each_side_did_and_undoes_nothing_of_the_kept_side() {
    let (_etcd, cluster) = diverge(ONE_DISK, |cluster, stage| {
        let [photos, scans] = ["photos", "scans"].map(|it| cluster.s3(1, it));
        let put = |key, body: &[u8]| eventually("a put", || photos.put(key, body));
        match stage {
            Stage::BeforeTheBackup => {
                for key in ["deleted", "deleted apart", "replaced", "replaced apart", "untouched"] {
                    put(key, b"old");
                }
                scans.create_bucket().unwrap();
            }
            Stage::DivergedSide => {
                put("added apart", b"apart");
                put("replaced apart", b"apart");
                eventually("a delete", || photos.delete("deleted apart"));
                eventually("a put", || scans.put("passport", b"private"));
            }
            Stage::KeptSide => {
                put("added", b"kept");
                put("replaced", b"kept");
                eventually("deletes", || photos.delete("deleted").and(photos.delete("key")));
                put("key", b"later");
            }
        }
    });
    let [photos, scans] = ["photos", "scans"].map(|it| cluster.s3(0, it));
    eventually("a removal", || scans.delete_bucket());
    scans.create_bucket().unwrap();
    eventually("a delete", || photos.delete("key"));
    let read_all = |bucket| {
        ["added", "added apart", "deleted", "deleted apart", "key", "replaced", "replaced apart"]
            .map(|key| read(bucket, key))
    };
    let (named, copies) = put_back_all(&cluster, &[]);
    let expected = [
        "written photos/added apart",
        "written photos/key",
        "written photos/replaced apart",
        "deleted photos/deleted apart",
        "missing photos/deleted",
        "missing photos/replaced",
    ];
    assert_eq!(named, expected);
    let exported = ["", "apart", "old", "", "of the lost history", "old", "apart"];
    assert_eq!(read_all(&copies["photos"]), exported);
    assert_eq!(read(&copies["scans"], "passport"), "private");

    let (named, copies) = put_back_all(&cluster, &["--only", "photos/replaced", "--exact"]);
    assert_eq!(named, ["missing photos/replaced"]);
    assert_eq!(read_all(&copies["photos"]), ["", "", "", "", "", "old", ""]);
    for bucket in ["photos", "scans"] {
        let said = put_back(&cluster, &["--only", bucket, "--into", bucket]).unwrap_err();
        assert!(said.contains("writes only into a new one"), "{said}");
    }
    assert_eq!(read_all(&photos), ["kept", "", "", "old", "", "kept", "old"]);
    assert_eq!(scans.get("passport"), Ok(None));
}

fn create_with_versions(bucket: &S3) {
    bucket.create_bucket().unwrap();
    bucket.configure("versioning", VERSIONING).unwrap();
}

fn current_id(bucket: &S3, key: &str) -> String {
    let got = eventually("a get", || bucket.query(key, &[]).map_err(|it| it.to_string()));
    got.headers()["x-amz-version-id"].to_str().unwrap().into()
}

#[test]
fn put_back_names_the_diverged_sides_markers_and_deletes_by_id() {
    let mut erased = String::new();
    let (_etcd, cluster) = diverge(ONE_DISK, |cluster, stage| {
        let deeds = cluster.s3(1, "deeds");
        match stage {
            Stage::BeforeTheBackup => {
                create_with_versions(&deeds);
                deeds.put("redacted", b"secret").unwrap();
                erased = current_id(&deeds, "redacted");
                deeds.put("live", b"wanted").unwrap();
            }
            Stage::DivergedSide => {
                eventually("a marker", || deeds.delete("live"));
                eventually("a delete", || deeds.delete_version("redacted", &erased));
                eventually("a put", || deeds.put("redacted", b"public"));
            }
            Stage::KeptSide => {}
        }
    });
    let (named, copies) = put_back_all(&cluster, &["--only", "deeds"]);
    assert_eq!(named, ["written deeds/redacted", "marked deeds/live", "deleted deeds/redacted"]);
    let read_both = |bucket| ["live", "redacted"].map(|key| read(bucket, key));
    let deeds = cluster.s3(1, "deeds");
    assert_eq!([&deeds, &copies["deeds"]].map(read_both), [["wanted", "secret"], ["", "public"]]);
    let said = eventually("a comparison", || put_back(&cluster, &["--compare"]));
    let delete = format!(r#"deeds: deleted on the disk's side: "redacted", version {erased}"#);
    assert!(said.contains(&delete), "{said}");
}

#[test]
fn a_second_put_back_writes_nothing_again_that_a_client_has_deleted() {
    let (_etcd, cluster) = diverge(ONE_DISK, |_, _| {});
    let first = put_back_all(&cluster, &[]).1.remove("photos").unwrap();
    eventually("a delete", || first.delete("key"));
    let second = put_back_all(&cluster, &[]).1.remove("photos").unwrap();
    assert_eq!([&first, &second].map(|it| read(it, "key")), ["", "of the lost history"]);
    // Not even into the first, which is empty now.
    put_back(&cluster, &["--only", "photos", "--into", "photos-put-back"]).unwrap_err();
    assert_eq!(read(&first, "key"), "");
}

/// How many tombstones an export of the first node's disk would have.
fn tombstones(cluster: &Cluster) -> Result<usize, String> {
    let folder = tempfile::tempdir_in(cluster.folder()).unwrap();
    let [image, export] = ["image", "export"].map(|it| folder.path().join(it));
    copy(&cluster.manifest.nodes[0].disks[0], &image);
    succeeded(cairn().arg("check-disk").arg(image).arg("--export").arg(&export).output().unwrap())?;
    Ok(fs::read_to_string(export.join("absent.jsonl")).unwrap().lines().count())
}

#[test]
fn put_back_names_a_delete_whose_tombstone_is_gone() {
    let setup = [ONE_DISK, &["--set", "cluster.seal_every=2s"]].concat();
    let (_etcd, cluster) = diverge(&setup, |cluster, stage| {
        let [photos, emptied] = ["photos", "emptied"].map(|it| cluster.s3(1, it));
        match stage {
            Stage::BeforeTheBackup => {
                emptied.create_bucket().unwrap();
                for (bucket, key) in [(&photos, "gone"), (&photos, "stays"), (&emptied, "gone")] {
                    eventually("a put", || bucket.put(key, b"old"));
                }
            }
            Stage::DivergedSide => {
                eventually("deletes", || photos.delete("gone").and(emptied.delete("gone")));
                eventually("the tombstones to be dropped", || match tombstones(cluster)? {
                    0 => Ok(()),
                    count => Err(format!("{count} are left")),
                });
            }
            Stage::KeptSide => eventually("a put", || photos.put("added", b"kept")),
        }
    });
    assert_eq!(fs::read(cluster.folder().join("export/absent.jsonl")).unwrap(), b"");
    let named = put_back_all(&cluster, &[]).0;
    assert_eq!(named, ["written photos/key", "deleted photos/gone", "deleted emptied/gone"]);
}
