//! A cluster under load, while its etcd suffers.

use cairn::{Done, WHOLE_PATH};
use cairn_map::Map;
use cairn_map::registry::{Etcd, Position, Registry, Snapshot};

use crate::NO_FAILURES;
use crate::harness::{Cluster, EtcdCluster, Load, MEMBERS, Signal, eventually};

/// Succeeds only by changing the map.
fn create_bucket(cluster: &Cluster, node: usize, name: &str) {
    eventually("a bucket to be created", || match cluster.s3(node, name).create_bucket() {
        Err(refusal) if !refusal.contains("BucketAlready") => Err(refusal),
        _ => Ok(()),
    });
}

#[test]
fn no_request_fails_while_each_member_and_then_all_of_etcd_is_down() {
    let mut etcd = EtcdCluster::start_with_tls();
    let mut cluster = Cluster::on_etcd(&etcd, 3);
    let load = Load::start(&cluster, &[0, 1, 2]);
    for member in 0..MEMBERS {
        etcd.kill(member);
        create_bucket(&cluster, member, &format!("without-{member}"));
        etcd.start_all();
    }
    cluster.wait_until_whole();

    etcd.kill_all();
    cluster.s3(0, "refused").create_bucket().unwrap_err();
    for node in 0..3 {
        eventually("the outage to be noticed", || {
            let metrics = cluster.admin_text(node, "/metrics")?;
            if metrics.contains("cairn_registry_up 0") { Ok(()) } else { Err(metrics) }
        });
        load.wait_for_progress();
    }
    assert_eq!(load.take_failures(), NO_FAILURES);

    // The cluster can change again afterwards: a crash is recorded and healed.
    etcd.start_all();
    cluster.end(2, Signal::KILL);
    load.wait_for_progress();
    cluster.start(2);
    cluster.wait_until_whole();
    load.finish(&cluster, 2);
}

/// With a node and etcd away, a write reaches two disks and fails. So do a completion, and then a part.
#[test]
fn a_failed_completion_does_not_undo_a_part_for_which_its_repeat_was_refused() {
    let mut etcd = EtcdCluster::start();
    let cluster = Cluster::on_etcd_with(&etcd, 3, &["--memory-snapshots", "false"]);
    create_bucket(&cluster, 0, "uploads");
    let (s3, old, new) = (cluster.s3(0, "uploads"), &b"old"[..], &b"new"[..]);
    let id = eventually("an upload", || s3.create_upload("k"));
    eventually("its part", || s3.put_only_part("k", &id, old));
    cluster.wait_until_whole();

    etcd.kill_all();
    cluster.signal(2, Signal::STOP);
    s3.complete("k", &id, old).ok();
    s3.put_only_part("k", &id, new).ok();
    etcd.start_all();
    cluster.signal(2, Signal::CONT);
    cluster.wait_until_whole();

    let is_completed = |bytes| {
        eventually("an answer", || match s3.complete("k", &id, bytes) {
            Err(error) if error.contains("InvalidPart") || error.contains("NoSuchUpload") => {
                Ok(false)
            }
            completed => completed.map(|()| true),
        })
    };
    let made = [old, new].into_iter().find(|bytes| is_completed(bytes));
    let object = eventually("the object", || s3.get("k"));
    assert_eq!(object.as_deref(), Some(made.expect("both completions were refused")));
}

#[test]
fn lost_data_is_rebuilt_from_the_nodes_while_they_serve() {
    let mut etcd = EtcdCluster::start();
    let cluster = Cluster::on_etcd(&etcd, 3);
    let load = Load::start(&cluster, &[0, 1, 2]);
    assert!(
        cluster.admin(&["rebuild-registry", "--yes"]).is_err(),
        "a healthy registry was replaced"
    );

    etcd.wipe();
    (0..3).for_each(|node| cluster.wait_for_complaint(node, WHOLE_PATH, "holds no map"));
    load.wait_for_progress();
    assert_eq!(load.take_failures(), NO_FAILURES);

    cluster.admin(&["rebuild-registry", "--yes"]).unwrap();
    cluster.wait_until_whole();
    create_bucket(&cluster, 1, "afterwards");
    load.finish(&cluster, 2);
}

#[test]
fn an_old_backup_is_not_followed_by_running_nodes() {
    let mut etcd = EtcdCluster::start();
    let cluster = Cluster::on_etcd(&etcd, 3);
    etcd.back_up();
    create_bucket(&cluster, 0, "newer");
    // The backup lacks the load's bucket too, so a node that followed it would fail every request.
    let load = Load::start(&cluster, &[0, 1, 2]);
    load.wait_for_progress();

    etcd.restore();
    (0..3).for_each(|node| cluster.wait_for_complaint(node, WHOLE_PATH, "restore"));
    cluster.s3(0, "refused").create_bucket().unwrap_err();
    load.wait_for_progress();
    assert_eq!(load.take_failures(), NO_FAILURES);

    cluster.admin(&["rebuild-registry", "--yes"]).unwrap();
    cluster.wait_until_whole();
    load.finish(&cluster, 1);
}

#[test]
fn an_old_backup_is_noticed_even_by_nodes_that_restart_and_nothing_goes_back() {
    let mut etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd(&etcd, 3);
    let load = Load::start(&cluster, &[0, 1, 2]);
    let made = cluster.admin(&["create-key", "leaked", "--json"]).unwrap();
    let leaked = serde_json::from_str::<Done>(&made).unwrap().key.unwrap();
    cluster.admin(&["grant", &leaked.id, "read", "*"]).unwrap();
    etcd.back_up();
    create_bucket(&cluster, 0, "newer");
    let newer = cluster.s3(0, "newer");
    newer.put("key", b"value").unwrap();
    cluster.admin(&["revoke-key", &leaked.id, "--yes"]).unwrap();

    (0..3).for_each(|node| cluster.end(node, Signal::KILL));
    etcd.restore();
    (0..3).for_each(|node| cluster.spawn(node, &[]));
    cluster.wait_for_complaint(0, WHOLE_PATH, "after a restore");
    cluster.wait_for_status("every node to answer", |status| {
        status.nodes.iter().all(|node| node.answers)
    });

    cluster.admin(&["rebuild-registry", "--yes"]).unwrap();
    cluster.wait_until_whole();
    assert_eq!(newer.get("key"), Ok(Some(b"value".into())));
    assert!(newer.with_key(&leaked.id, &leaked.secret).get("key").unwrap_err().starts_with("403"));
    load.finish(&cluster, 1);
}

#[test]
fn nodes_that_lose_power_with_etcd_wait_for_the_last_one_or_for_an_operator() {
    let mut etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd(&etcd, 3);
    create_bucket(&cluster, 0, "photos");
    let photos = cluster.s3(0, "photos");
    photos.put("key", b"value").unwrap();
    cluster.wait_until_whole();

    for is_trusted in [false, true] {
        (0..3).for_each(|node| cluster.end(node, Signal::KILL));
        etcd.kill_all();
        etcd.start_all();
        (0..2).for_each(|node| cluster.spawn(node, &[]));
        let complaint = "n1, n2 went down together with the registry, and open no disk until it has \
                         heard from n3,";
        cluster.wait_for_complaint(0, WHOLE_PATH, complaint);
        if is_trusted {
            cluster.admin(&["trust-registry", "--yes"]).unwrap();
        } else {
            cluster.spawn(2, &[]);
            cluster.wait_until_whole();
        }
        assert_eq!(eventually("a get", || photos.get("key")), Some(b"value".into()));
    }
}

#[test]
fn a_key_that_has_created_too_many_buckets_is_refused_until_it_is_allowed_again() {
    const MAX_CREATIONS: u64 = 262_144;
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::set_up(&etcd, 3);
    let key = cluster.manifest.access_key.clone();
    // The counts of creations are empty, so they are one of the zeros in the map. That is swapped for a high one.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let registry = Etcd::new(&etcd.config("/cairn")).unwrap();
        let Snapshot { position, map } = registry.read(None).await.unwrap().snapshot.unwrap();
        let counts = postcard::to_stdvec(&vec![(&key, MAX_CREATIONS - 1)]).unwrap();
        let mut forgeries = (0..map.len()).map(|at| [&map[..at], &counts, &map[at + 1..]].concat());
        let is_right = |it: &Vec<u8>| {
            Map::decode(it).is_ok_and(|it| it.creations_by(&key) == MAX_CREATIONS - 1)
        };
        let map = forgeries.rfind(is_right).unwrap().into();
        let forged = Position::founding(!position.lineage, position.epoch);
        registry.found(Some(position), Snapshot { position: forged, map }).await.unwrap();
    });
    (0..3).for_each(|node| cluster.spawn(node, &["--format"]));
    (0..3).for_each(|node| cluster.wait_until_ready(node));
    cluster.wait_until_whole();

    create_bucket(&cluster, 0, "last");
    let refusal = cluster.s3(0, "one-more").create_bucket().unwrap_err();
    assert!(refusal.starts_with("400") && refusal.contains("TooManyBuckets"), "{refusal}");
    // Some clients try to create their bucket before each upload.
    cluster.s3(0, "last").create_bucket().unwrap();
    cluster.s3(0, "last").put("key", b"value").unwrap();

    cluster.admin(&["may-create-buckets", &key, "true"]).unwrap();
    create_bucket(&cluster, 0, "one-more");
}

/// rclone sends this before it uploads a single file.
#[test]
fn creating_a_bucket_that_exists_needs_no_etcd() {
    let mut etcd = EtcdCluster::start();
    let cluster = Cluster::on_etcd(&etcd, 3);
    create_bucket(&cluster, 0, "photos");
    cluster.wait_until_whole();
    etcd.kill_all();
    if let Err(error) = cluster.s3(0, "photos").create_bucket() {
        panic!("creating a bucket that exists gives {error}");
    }
    assert!(cluster.admin(&["create-bucket", "photos"]).unwrap().contains("exists already"));
    assert!(cluster.s3(0, "other").create_bucket().unwrap_err().starts_with("503"));
}
