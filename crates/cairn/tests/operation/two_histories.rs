//! A cluster goes on from a backup, and then a node returns that has the history which was lost.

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

/// Runs `put-back` with these `options`, until no passing error keeps it from giving all these `reasons`.
fn put_back_and_leave(cluster: &Cluster, options: &[&str], reasons: &[&str]) {
    eventually("the reasons", || {
        let said = put_back(cluster, options).unwrap_err();
        let has_all = reasons.iter().all(|it| said.contains(&format!("left: {it}")))
            && said.trim_end().ends_with(&format!("Left: {}.", reasons.len()));
        if has_all { Ok(()) } else { Err(said) }
    });
}

/// The export then has every key.
const ONE_DISK: &[&str] = &["--disks", "{name}/disk1"];
const VERSIONING: &str =
    "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
const BOTH_WROTE: &str = r#""key" in photos: what the cluster has there may be newer"#;

#[test]
fn an_operator_exports_a_diverged_disk_and_keeps_the_later_put() {
    let (_etcd, cluster) = diverge(&[], |_, _| {});
    let s3 = cluster.s3(1, "photos");
    put_back(&cluster, &[]).unwrap_err();
    assert_eq!(s3.get("key"), Ok(Some(b"later".into())));
    eventually("the last step", || put_back(&cluster, &["--overwrite"]));
    assert_eq!(s3.get("key"), Ok(Some(b"of the lost history".into())));
}

#[test]
fn put_back_writes_what_the_diverged_side_added_and_undoes_nothing_of_the_kept_side() {
    let (_etcd, cluster) = diverge(ONE_DISK, |cluster, stage| {
        let [photos, scans] = ["photos", "scans"].map(|it| cluster.s3(1, it));
        let put = |key, body: &[u8]| eventually("a put", || photos.put(key, body));
        match stage {
            Stage::BeforeTheBackup => {
                for key in ["deleted", "deleted 2", "deleted apart", "replaced", "replaced apart"] {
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
                put("replaced", b"kept");
                eventually("deletes", || photos.delete("deleted").and(photos.delete("deleted 2")));
            }
        }
    });
    let [photos, scans] = ["photos", "scans"].map(|it| cluster.s3(0, it));
    eventually("a removal", || scans.delete_bucket());
    scans.create_bucket().unwrap();
    let read =
        |key| eventually("a get", || photos.get(key)).map(|it| String::from_utf8(it).unwrap());
    let read_all = || {
        ["added apart", "deleted", "deleted 2", "deleted apart", "replaced", "replaced apart"]
            .map(|key| read(key).unwrap_or_default())
    };
    put_back(&cluster, &[]).unwrap_err();
    assert_eq!((read("deleted"), scans.get("passport")), (None, Ok(None)));
    let reasons = [
        BOTH_WROTE,
        r#""deleted" in photos: its version null may have been deleted"#,
        r#""deleted 2" in photos: its version null may have been deleted"#,
        r#""deleted apart" in photos: the disk's side deleted its version null, which"#,
        r#""replaced apart" in photos: only the disk's side"#,
        "scans: the exported bucket has been removed",
    ];
    let unfilled = r#""added apart" in photos: the cluster has nothing under it"#;
    put_back_and_leave(&cluster, &[], &[&reasons[..], &[unfilled]].concat());
    assert_eq!(read_all(), ["", "", "", "old", "kept", "old"]);
    put_back_and_leave(&cluster, &["--fill"], &reasons);
    assert_eq!(read_all(), ["apart", "", "", "old", "kept", "old"]);

    eventually("one key", || {
        put_back(&cluster, &["--disputed", "--only", "photos/deleted", "--exact"])
    });
    assert_eq!(read_all(), ["apart", "old", "", "old", "kept", "old"]);
    let forced = |only| ["--disputed", "--overwrite", "--only", only];
    eventually("two keys", || put_back(&cluster, &forced("photos/replaced")));
    assert_eq!(read_all(), ["apart", "old", "", "old", "kept", "apart"]);
    let said = put_back(&cluster, &forced("scans")).unwrap_err();
    assert!(said.contains("scans: another bucket has that name"), "{said}");
    assert_eq!(scans.get("passport"), Ok(None));
    let chosen = ["--disputed", "--only", "scans", "--into", "scans"];
    eventually("another bucket", || put_back(&cluster, &chosen));
    assert_eq!(scans.get("passport"), Ok(Some(b"private".into())));
}

fn create_with_versions(bucket: &S3) {
    bucket.create_bucket().unwrap();
    bucket.configure("versioning", VERSIONING).unwrap();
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
                let got = deeds.query("redacted", &[]).unwrap();
                erased = got.headers()["x-amz-version-id"].to_str().unwrap().into();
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
    let read = |key| eventually("a get", || cluster.s3(1, "deeds").get(key));
    let until_it_says = |options: &[&str], words: String| {
        eventually("the delete to be named", || match put_back(&cluster, options) {
            Err(said) if said.contains(&words) => Ok(()),
            Ok(said) | Err(said) => Err(said),
        })
    };
    let marker = r#""live" in deeds: the disk has a delete marker"#;
    put_back_and_leave(&cluster, &[], &[BOTH_WROTE, marker, r#""redacted" in deeds"#]);
    assert_eq!(read("live"), Some(b"wanted".into()));
    let delete = format!("the disk's side deleted its version {erased}");
    until_it_says(&[], delete.clone());
    let forced = ["--overwrite", "--only", "deeds"];
    until_it_says(&forced, format!(r#"unfinished: "redacted" in deeds: {delete}"#));
    assert_eq!([read("live"), read("redacted")], [None, Some(b"public".into())]);
}

#[test]
fn put_back_does_not_fill_a_deleted_key_that_the_diverged_side_wrote_unasked() {
    let (_etcd, cluster) = diverge(ONE_DISK, |_, _| {});
    let s3 = cluster.s3(1, "photos");
    eventually("a delete", || s3.delete("key"));
    eventually("a verdict", || match put_back(&cluster, &[]) {
        Err(said) if !said.contains("add --") => Err(said),
        _ => Ok(()),
    });
    let found = eventually("a get", || s3.get("key"));
    assert_eq!(found, None, "a key that the kept side deleted is filled");
}

#[test]
fn a_second_put_back_does_not_revive_a_deleted_version_unasked() {
    let (_etcd, cluster) = diverge(ONE_DISK, |cluster, stage| {
        let deeds = cluster.s3(1, "deeds");
        match stage {
            Stage::BeforeTheBackup => {
                create_with_versions(&deeds);
                deeds.put("deed", b"shared").unwrap();
            }
            Stage::DivergedSide => eventually("a put", || deeds.put("deed", b"apart")),
            Stage::KeptSide => {}
        }
    });
    let deeds = cluster.s3(1, "deeds");
    let read = || eventually("a get", || deeds.get("deed"));
    eventually("the first run", || put_back(&cluster, &["--fill", "--only", "deeds"]));
    assert_eq!(read(), Some(b"apart".into()));
    // A put that was repeated has left several.
    while read() == Some(b"apart".into()) {
        let got = eventually("a get", || deeds.query("deed", &[]).map_err(|it| it.to_string()));
        let written = got.headers()["x-amz-version-id"].to_str().unwrap();
        eventually("a delete", || deeds.delete_version("deed", written));
    }
    let reason = r#""deed" in deeds: the cluster lacks its newest version; add --fill"#;
    put_back_and_leave(&cluster, &["--only", "deeds"], &[reason]);
    assert_eq!(read(), Some(b"shared".into()));
}

#[test]
#[should_panic(expected = "a delete of the diverged side is not named")]
fn known_issue_put_back_does_not_name_a_delete_whose_tombstone_is_gone() {
    let (_etcd, cluster) = diverge(ONE_DISK, |cluster, stage| {
        let s3 = cluster.s3(1, "photos");
        match stage {
            Stage::BeforeTheBackup => eventually("a put", || s3.put("gone", b"old")),
            Stage::DivergedSide => eventually("a delete", || s3.delete("gone")),
            Stage::KeptSide => {}
        }
    });
    // As if the disk had dropped the tombstone before it was exported.
    let export = cluster.folder().join("export");
    let summary = fs::read(export.join("export.json")).unwrap();
    let mut summary: serde_json::Value = serde_json::from_slice(&summary).unwrap();
    summary["absent"] = 0.into();
    fs::write(export.join("export.json"), summary.to_string()).unwrap();
    fs::write(export.join("absent.jsonl"), "").unwrap();
    let said = put_back(&cluster, &[]).unwrap_err();
    assert!(said.contains("\"gone\""), "a delete of the diverged side is not named");
}
