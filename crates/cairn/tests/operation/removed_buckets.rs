//! An old disk brings objects of removed buckets back, and an operator revives or purges them.

use std::process::Command;

use ureq::http::Method;

use crate::harness::{Cluster, EtcdCluster, Signal, eventually, succeeded};

#[test]
fn status_counts_what_is_kept_until_an_operator_revives_or_purges_it() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::on_etcd_with(&etcd, 3, &["--disks", "{name}/disk1"]);
    let buckets = ["albums", "drafts"].map(|it| cluster.s3(1, it));
    buckets.iter().for_each(|it| it.create_bucket().unwrap());
    let disks = Vec::from_iter(cluster.manifest.nodes.iter().map(|it| it.disks[0].clone()));
    let copy_disks = |cluster: &mut Cluster, from: &str, to: &str| {
        (0..3).for_each(|node| cluster.end(node, Signal::TERM));
        for disk in &disks {
            let mut copy = Command::new("cp");
            copy.arg("--sparse=always").args([from, to].map(|it| disk.with_extension(it)));
            succeeded(copy.output().unwrap()).unwrap();
        }
        (0..3).for_each(|node| cluster.spawn(node, &[]));
    };
    buckets.iter().for_each(|it| it.put("key", b"12345").unwrap());
    cluster.wait_until_whole();
    copy_disks(&mut cluster, "", "backup");
    cluster.wait_until_whole();
    for bucket in &buckets {
        eventually("a removal", || bucket.delete("key").and_then(|()| bucket.delete_bucket()));
    }
    copy_disks(&mut cluster, "backup", "");
    cluster.wait_for_status("the doubt", |it| it.doubted == it.partitions as usize);
    eventually("an acceptance", || cluster.admin(&["accept-survivors", "--yes"]));
    cluster.wait_until_whole();

    let status = cluster.wait_for_status("the count", |it| it.removed_buckets.len() == 2);
    assert!(status.buckets.is_empty(), "a removal was undone");
    let counted =
        status.removed_buckets.iter().map(|it| (it.name.as_deref(), it.objects, it.bytes));
    assert_eq!(Vec::from_iter(counted), [(Some("albums"), 1, 5), (Some("drafts"), 1, 5)]);
    let [albums, drafts] = [0, 1].map(|nth| status.removed_buckets[nth].id.as_str());
    assert!(cluster.admin(&["status"]).unwrap().contains(&format!("purge-bucket {drafts}")));
    assert_eq!(cluster.metric(0, "cairn_removed_bucket_bytes"), 10);
    let refusal = |cluster: &Cluster, words: &[&str]| cluster.admin(words).unwrap_err();
    assert!(refusal(&cluster, &["purge-bucket", drafts]).contains("Add --yes"));
    assert!(refusal(&cluster, &["purge-bucket", "drafts", "--yes"]).contains("not its name"));
    assert!(refusal(&cluster, &["revive-bucket", "1234"]).contains("no removed bucket"));

    let name = format!("albums-recovered-{albums}");
    assert!(eventually("a revival", || cluster.admin(&["revive-bucket", albums])).contains(&name));
    assert!(refusal(&cluster, &["purge-bucket", albums, "--yes"]).contains("no removed bucket"));
    let back = cluster.s3(2, &name);
    assert!(back.get("key").unwrap_err().contains("PossiblyStale"));
    let got = back.send(Method::GET, "key", &[("x-cairn-read", "possibly-stale")], b"");
    assert_eq!(got.unwrap().body_mut().read_to_vec().unwrap(), b"12345");

    cluster.end(2, Signal::KILL);
    assert!(
        refusal(&cluster, &["purge-bucket", drafts, "--yes"]).contains("a disk of n3 is silent")
    );
    cluster.spawn(2, &[]);
    cluster.wait_until_whole();
    eventually("a purge", || cluster.admin(&["purge-bucket", drafts, "--yes"]));
    cluster.wait_for_status("nothing to be kept", |it| it.removed_buckets.is_empty());
    assert!(refusal(&cluster, &["revive-bucket", drafts]).contains("keeps an object"));
}
