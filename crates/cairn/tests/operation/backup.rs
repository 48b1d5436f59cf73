//! The guide's backup and the runbook's restore, with each command taken from its page.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use cairn::{Done, Status};
use ureq::http::Method;

use crate::harness::{Cluster, EtcdCluster, S3, Signal, body, cairn, eventually, succeeded};
use crate::recovery::{lose_every_state_dir, start_without_a_registry};

const GUIDE: &str = include_str!("../../../../docs/operation.md");
const RUNBOOKS: &str = include_str!("../../../../docs/runbooks.md");

/// What is still unread of one section of a page.
struct Steps(&'static str);

impl Steps {
    fn of(page: &'static str, heading: &str) -> Self {
        Self(page.split("\n## ").find(|it| it.starts_with(heading)).unwrap())
    }

    #[track_caller]
    fn read(&mut self, words: &str) {
        let Some((_, rest)) = self.0.split_once(words) else { panic!("no later step has {words}") };
        self.0 = rest;
    }

    /// Reads on to `command`, and runs it with `value` for its word in capitals.
    #[track_caller]
    fn run(&mut self, cluster: &Cluster, command: &str, value: &str) -> Result<String, String> {
        self.read(&format!("`{command}`"));
        let words = command.trim_start_matches("cairn admin ").split(' ');
        let words = words.map(|it| if ["NODE", "FILE"].contains(&it) { value } else { it });
        cluster.admin(&Vec::from_iter(words.chain(["--yes"])))
    }
}

fn text(bytes: Result<Vec<u8>, String>) -> String {
    String::from_utf8(bytes.unwrap()).unwrap()
}

fn elements<'a>(xml: &'a str, name: &str) -> Vec<&'a str> {
    xml.split(&format!("<{name}>")).skip(1).map(|it| it.split_once('<').unwrap().0).collect()
}

/// Gives the version's id, if any.
fn put(s3: &S3, key: &str, headers: &[(&str, &str)]) -> String {
    let described = [("x-amz-meta-by", "ann"), ("x-amz-tagging", "a=b"), ("content-type", "a/b")];
    let (headers, bytes) = ([&described, headers].concat(), rand::random::<u64>().to_string());
    eventually("a put", || {
        let answer = s3.send(Method::PUT, key, &headers, bytes.as_bytes());
        let id = answer.iter().find_map(|it| it.headers().get("x-amz-version-id")).cloned();
        body(answer).map(|_| id.map(|it| it.to_str().unwrap().into()).unwrap_or_default())
    })
}

/// Gives a client of `photos` with a key of its own.
fn configure(cluster: &Cluster) -> S3 {
    let [photos, vault, busy] = ["photos", "vault", "busy"].map(|it| cluster.s3(0, it));
    [&photos, &vault, &busy].iter().for_each(|it| it.create_bucket().unwrap());
    let rules = "<LifecycleConfiguration><Rule><ID>slow</ID><Filter/><Status>Enabled</Status>\
        <AbortIncompleteMultipartUpload><DaysAfterInitiation>99</DaysAfterInitiation>\
        </AbortIncompleteMultipartUpload></Rule></LifecycleConfiguration>";
    let tags = "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>";
    let versions = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    let lock = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>\
        </ObjectLockConfiguration>";
    for (s3, setting, xml) in [
        (&photos, "lifecycle", rules),
        (&photos, "tagging", tags),
        (&vault, "versioning", versions),
        (&vault, "object-lock", lock),
    ] {
        eventually(setting, || s3.configure(setting, xml));
    }
    eventually("CORS", || photos.allow_origin("https://app.example"));
    let made = cluster.admin(&["create-key", "app", "--expires-in", "90d", "--json"]).unwrap();
    let key = serde_json::from_str::<Done>(&made).unwrap().key.unwrap();
    for command in [
        &["grant", &key.id, "read", "photos", "--prefix", "kept/"][..],
        &["grant", &key.id, "write", "vault"],
        &["set-public", "vault", "unlisted"],
        &["set-quota", "photos", "1GiB"],
    ] {
        eventually(command[0], || cluster.admin(command));
    }
    photos.with_key(&key.id, &key.secret)
}

/// All that clients and operators can read of `photos`, `vault` and the keys.
fn everything(cluster: &Cluster) -> BTreeMap<String, String> {
    let Status { keys, buckets, public_buckets, unlisted_buckets, .. } =
        cluster.wait_for_status("an answer", |_| true);
    let access = format!("{keys:?} {buckets:?} {public_buckets:?} {unlisted_buckets:?}");
    let usage = eventually("the quotas", || cluster.admin(&["buckets", "--usage", "--json"]));
    let quotas = usage.lines().filter(|it| it.contains("quota_bytes")).collect();
    let mut all = BTreeMap::from([("access".into(), access), ("quotas".into(), quotas)]);
    for bucket in ["photos", "vault"] {
        let s3 = cluster.s3(0, bucket);
        let mut note = |key: &str, query: &[(&str, &str)]| {
            let (head, mut bytes) = eventually("an answer", || match s3.query(key, query) {
                Ok(answer) if !answer.status().is_server_error() => Ok(answer.into_parts()),
                failure => Err(body(failure).unwrap_err()),
            });
            let read = head.status.is_success().then(|| bytes.read_to_string().unwrap());
            let lasting = head.headers.iter().map(|(name, value)| (name.as_str(), value));
            let lasting = lasting.filter(|it| !["date", "x-amz-request-id"].contains(&it.0));
            let seen = format!("{} {:?} {read:?}", head.status, BTreeMap::from_iter(lasting));
            all.insert(format!("{bucket}/{key} {query:?}"), seen);
            read.unwrap_or_default()
        };
        for setting in ["cors", "lifecycle", "tagging", "versioning", "object-lock", "prefix"] {
            note("", &[(setting, "")]);
        }
        let [versions, uploads] = ["versions", "uploads"].map(|it| note("", &[(it, "")]));
        for (key, id) in elements(&versions, "Key").iter().zip(elements(&versions, "VersionId")) {
            note(key, &[]);
            note(key, &[("versionId", id)]);
            note(key, &[("versionId", id), ("tagging", "")]);
        }
        for (key, id) in elements(&uploads, "Key").iter().zip(elements(&uploads, "UploadId")) {
            note(key, &[("uploadId", id)]);
        }
    }
    all
}

/// Meanwhile, a client keeps putting and deleting objects in `busy`, whose bytes are their names.
fn under_load<T>(cluster: &mut Cluster, work: impl FnOnce(&mut Cluster) -> T) -> T {
    let nodes = [0, 1, 2].map(|node| cluster.s3(node, "busy"));
    std::thread::scope(|scope| {
        let (_goes_on, end) = mpsc::channel::<()>();
        scope.spawn(move || {
            let pause = || end.recv_timeout(Duration::from_millis(50));
            for nth in (20..).take_while(|_| pause() == Err(RecvTimeoutError::Timeout)) {
                nodes[nth % 3].put(&nth.to_string(), nth.to_string().as_bytes()).ok();
                nodes[nth % 3].delete(&(nth - 20).to_string()).ok();
            }
        });
        work(cluster)
    })
}

fn image_of(cluster: &Cluster, disk: &Path) -> PathBuf {
    let all = cluster.manifest.nodes.iter().flat_map(|it| &it.disks);
    cluster.folder().join(format!("image-{}", all.take_while(|it| *it != disk).count()))
}

fn copy(from: &Path, to: &Path) {
    succeeded(Command::new("cp").arg("--sparse=always").args([from, to]).output().unwrap())
        .unwrap();
}

fn restart_and_copy(cluster: &mut Cluster, node: usize, signal: Signal) {
    let (mut steps, entry) =
        (Steps::of(RUNBOOKS, "A rolling restart"), cluster.manifest.nodes[node].clone());
    steps.run(cluster, "maintenance NODE --for 30m", &entry.name).unwrap();
    steps.run(cluster, "safe-to-stop NODE --wait 20m", &entry.name).unwrap();
    steps.read("Send SIGTERM");
    cluster.end(node, signal);
    entry.disks.iter().for_each(|disk| copy(disk, &image_of(cluster, disk)));
    steps.read("start the node, and wait for `/health/ready`");
    cluster.start(node);
    steps.run(cluster, "end-maintenance NODE", &entry.name).unwrap();
}

/// `between` comes after the first node's images.
fn back_up<T>(
    cluster: &mut Cluster,
    signal: Signal,
    file: &str,
    between: impl FnOnce(&Cluster) -> T,
) -> T {
    let mut steps = Steps::of(GUIDE, "Taking a backup");
    let last_move =
        |said: String| said.split("Last move").nth(1).unwrap().lines().next().map(String::from);
    let before = last_move(steps.run(cluster, "cairn admin wait", "").unwrap());
    steps.read("Make [a rolling restart]");
    restart_and_copy(cluster, 0, signal);
    let outcome = between(cluster);
    (1..3).for_each(|node| restart_and_copy(cluster, node, signal));
    steps.read("Begin again if the last move's epoch has changed");
    assert_eq!(last_move(cluster.admin(&["wait"]).unwrap()), before);
    steps.run(cluster, "cairn admin save-settings FILE", file).unwrap();
    steps.read("Run `cairn check-disk` on each image");
    for disk in cluster.manifest.nodes.iter().flat_map(|it| &it.disks) {
        succeeded(cairn().arg("check-disk").arg(image_of(cluster, disk)).output().unwrap())
            .unwrap();
    }
    outcome
}

/// With etcd and every `state_dir` gone.
fn restore(cluster: &mut Cluster, etcd: &mut EtcdCluster, file: &str) {
    let mut steps = Steps::of(RUNBOOKS, "Restoring from a backup");
    steps.read("Stop the nodes");
    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    lose_every_state_dir(cluster);
    steps.read("Put copies of the images back");
    for disk in cluster.manifest.nodes.iter().flat_map(|it| &it.disks) {
        copy(&image_of(cluster, disk), disk);
    }
    steps.read("Start the nodes. If etcd is gone, start it empty and [rebuild it]");
    etcd.wipe();
    start_without_a_registry(cluster);
    Steps::of(RUNBOOKS, "etcd has lost its data").read("cairn admin rebuild-registry");
    cluster.admin(&["rebuild-registry", "--yes"]).unwrap();
    steps.read("When `status` lists no other trouble");
    cluster.wait_for_status("no other trouble", |status| {
        status.epoch >> 44 > 0 && status.troubles.iter().all(|it| it.contains("accept-survivors"))
    });
    // It gives up if disks take too long to hand over.
    if steps.run(cluster, "accept-survivors", "").is_err() {
        eventually("an acceptance", || cluster.admin(&["accept-survivors", "--yes"]));
    }
    steps.run(cluster, "wait", "").unwrap();
    steps.run(cluster, "restore-settings FILE", file).unwrap();
    steps.read("[settle them](#an-object-is-disputed)");
}

fn settle(cluster: &Cluster, governed: &str) {
    let mut steps = Steps::of(RUNBOOKS, "An object is disputed");
    let listed = steps.run(cluster, "disputes", "").unwrap();
    let count = |start| listed.lines().filter(|it| it.starts_with(start)).count() as u64;
    assert_eq!([count("photos \"doomed/"), count("photos \"kept/"), count("vault")], [150, 0, 2]);
    cluster.wait_for_status("their count", |status| {
        status.disputed == 152 + count("busy") && status.outages.concat().contains("disputed")
    });
    assert!((0..3).map(|node| cluster.metric(node, "cairn_disputed_objects")).sum::<u64>() >= 152);
    let some = cluster.admin(&["settle-disputes", "delete", "--only", "photos/doomed/2", "--yes"]);
    assert!(some.unwrap().contains("Deleted: 11."));
    let refusal = steps.run(cluster, "settle-disputes delete", "").unwrap_err();
    assert!(refusal.contains(governed), "{refusal}");
    assert!(steps.run(cluster, "settle-disputes keep", "").unwrap().contains("Kept: 1."));
}

/// Each node is imaged after `signal`. If it is killed, that gives what a snapshot of its volumes would.
fn comes_back_whole(signal: Signal) {
    let has_disputes = signal == Signal::KILL;
    let mut etcd = EtcdCluster::start();
    let mut cluster = Cluster::set_up_with(&etcd, 3, &["--set", "cluster.seal_every=2s"]);
    (0..3).for_each(|node| cluster.spawn(node, &["--format"]));
    (0..3).for_each(|node| cluster.wait_until_ready(node));
    cluster.wait_until_whole();
    let (app, [photos, vault, busy]) =
        (configure(&cluster), ["photos", "vault", "busy"].map(|it| cluster.s3(0, it)));
    // More than a disk names in one answer.
    let doomed = Vec::from_iter((0..150).map(|nth| format!("doomed/{nth}")));
    doomed.iter().for_each(|key| _ = put(&photos, key, &[]));
    (0..10).for_each(|nth| _ = put(&photos, &format!("kept/{nth}"), &[]));
    let upload = photos.create_upload("unfinished").unwrap();
    photos.put_only_part("unfinished", &upload, b"part").unwrap();
    let until = ("x-amz-object-lock-retain-until-date", "2099-01-01T00:00:00Z");
    let [_, governed] = ["COMPLIANCE", "GOVERNANCE"]
        .map(|mode| put(&vault, "deed", &[("x-amz-object-lock-mode", mode), until]));
    put(&vault, "deed", &[("x-amz-object-lock-legal-hold", "ON")]);
    let draft = put(&vault, "deed", &[]);
    put(&vault, "hidden", &[]);
    vault.delete("hidden").unwrap();

    let file = cluster.folder().join("settings.json").to_str().unwrap().to_owned();
    let delete_some = |cluster: &Cluster| {
        doomed.iter().for_each(|key| eventually("a delete", || photos.delete(key)));
        eventually("a delete", || vault.delete_version("deed", &draft));
        // A locked version that is disputed can only be kept.
        let expected = has_disputes.then(|| everything(cluster));
        eventually("a delete", || vault.delete_version("deed", &governed));
        let versions = [&draft, &governed].map(|id| ["vault", "deed", id]);
        for [bucket, key, id] in doomed.iter().map(|key| ["photos", key, "null"]).chain(versions) {
            eventually("its tombstones to be dropped", || {
                let said = cluster.admin(&["locate", bucket, key, "--version-id", id])?;
                if said.matches("nothing").count() == 3 { Ok(()) } else { Err(said) }
            });
        }
        expected.unwrap_or_else(|| everything(cluster))
    };
    let expected = under_load(&mut cluster, |cluster| back_up(cluster, signal, &file, delete_some));
    assert!(cluster.admin(&["save-settings", &file]).unwrap_err().contains("name a new file"));
    restore(&mut cluster, &mut etcd, &file);

    if has_disputes {
        settle(&cluster, &governed);
    } else {
        // A floor may have risen over the latest deletes just as the last node stopped.
        cluster.admin(&["settle-disputes", "delete", "--only", "busy", "--yes"]).unwrap();
    }
    cluster.wait_for_status("no dispute", |it| it.disputed == 0 && it.outages.is_empty());
    assert_eq!([0, 1, 2].map(|node| cluster.metric(node, "cairn_disputed_objects")), [0; 3]);

    let found = everything(&cluster);
    expected.iter().for_each(|(what, it)| assert_eq!(found.get(what), Some(it), "{what}"));
    assert!(app.get("kept/0").unwrap().is_some());
    assert!(app.get("doomed/0").unwrap_err().contains("AccessDenied"));
    photos.complete("unfinished", &upload, b"part").unwrap();
    for key in elements(&text(busy.get_bucket(&[])), "Key") {
        assert_eq!(busy.get(key), Ok(Some(key.into())));
    }
}

#[test]
fn a_backup_that_is_taken_under_deletes_comes_back_whole_with_nothing_else_left() {
    comes_back_whole(Signal::TERM);
}

#[test]
fn so_do_snapshots_of_running_nodes_once_their_disputes_are_settled() {
    comes_back_whole(Signal::KILL);
}

#[test]
fn saved_settings_undo_no_revocation_and_fit_no_other_cluster() {
    let [cluster, other] = [(); 2].map(|()| Cluster::dev(&["--disks", "1"]));
    let made = cluster.admin(&["create-key", "leaked", "--json"]).unwrap();
    let id = serde_json::from_str::<Done>(&made).unwrap().key.unwrap().id;
    let file = cluster.folder().join("settings.json").to_str().unwrap().to_owned();
    cluster.admin(&["save-settings", &file]).unwrap();
    assert!(cluster.admin_text(0, "/v1/settings").is_err(), "the secrets need no token");
    assert!(cluster.admin(&["restore-settings", &file]).unwrap().contains("Restored: 0."));
    let refusal = other.admin(&["restore-settings", &file]).unwrap_err();
    assert!(refusal.contains("another cluster") && !refusal.contains("again"), "{refusal}");

    cluster.admin(&["revoke-key", &id, "--yes"]).unwrap();
    assert!(cluster.admin(&["restore-settings", &file]).unwrap_err().contains(&id));
    assert!(!cluster.admin(&["keys"]).unwrap().contains(&id));
}

#[test]
fn no_search_for_disputes_succeeds_while_a_disk_is_away() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::set_up_with(&etcd, 3, &[]);
    (0..3).for_each(|node| cluster.spawn(node, &["--format"]));
    (0..3).for_each(|node| cluster.wait_until_ready(node));
    cluster.wait_until_whole();
    let commands = [&["disputes"][..], &["settle-disputes", "keep", "--yes"]];
    cluster.end(2, Signal::TERM);
    let words = format!("of {}: it is away", cluster.manifest.nodes[2].name);
    for command in commands {
        eventually("the disk to be named", || {
            let said = cluster.admin(command).expect_err("a disk was passed over");
            if said.contains(&words) { Ok(()) } else { Err(said) }
        });
    }
    cluster.start(2);
    for command in commands {
        eventually("a whole search", || cluster.admin(command));
    }
}
