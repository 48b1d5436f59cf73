//! What buckets hold, and their quotas, as an operator sees them while nodes come and go.

use crate::harness::{Cluster, Signal, eventually};

fn wait_for_line(cluster: &Cluster, words: &str) {
    eventually(words, || {
        let table = cluster.admin(&["buckets"])?;
        let is_it = |line: &str| line.split_whitespace().eq(words.split(' '));
        (table.lines().any(is_it) && !table.contains("Warning")).then_some(()).ok_or(table)
    });
}

#[test]
fn counts_and_a_quota_outlast_a_dead_node_and_a_restart_of_all() {
    let mut cluster = Cluster::dev(&["--nodes", "4", "--disks", "1"]);
    let (photos, other) = (cluster.s3(1, "photos"), cluster.s3(1, "other"));
    photos.create_bucket().unwrap();
    other.create_bucket().unwrap();
    (0..40).for_each(|nth| photos.put(&nth.to_string(), &[7; 1024]).unwrap());
    wait_for_line(&cluster, "photos 40 objects 40.0 KiB");
    wait_for_line(&cluster, "other 0 objects 0 B");

    for (bucket, size, words) in
        [("photos", "much", "not a size"), ("photos", "10", "no unit"), ("nil", "1GB", "no bucket")]
    {
        let complaint = cluster.admin(&["set-quota", bucket, size]).unwrap_err();
        assert!(complaint.contains(words), "{complaint}");
    }
    cluster.admin(&["set-quota", "photos", "40KiB"]).unwrap();
    let full = "photos 40 objects 40.0 KiB of 40.0 KiB QUOTA REACHED";
    wait_for_line(&cluster, full);
    eventually("one node has the metrics", || {
        let names = ["bucket_bytes{bucket=\"photos\"}", "usage_objects", "buckets_at_quota"];
        let sum = |name| (0..4).map(|node| cluster.metric(node, &format!("cairn_{name}"))).sum();
        let found: [u64; 3] = names.map(sum);
        (found == [40 * 1024, 40, 1]).then_some(()).ok_or(format!("{found:?}"))
    });

    let is_refused = || assert!(photos.put("more", b"x").unwrap_err().contains("QuotaExceeded"));
    cluster.end(3, Signal::KILL);
    wait_for_line(&cluster, full);
    is_refused();
    other.put("key", b"abc").unwrap();
    (0..3).for_each(|node| cluster.end(node, Signal::TERM));
    (0..4).for_each(|node| cluster.spawn(node, &[]));
    cluster.wait_until_whole();
    cluster.wait_until_ready(1);
    wait_for_line(&cluster, full);
    wait_for_line(&cluster, "other 1 object 3 B");
    is_refused();

    photos.delete("0").unwrap();
    eventually("the quota lifts", || photos.put("more", b"x"));
    eventually("the JSON is exact", || {
        let text = cluster.admin(&["buckets", "--json", "--usage"])?;
        let report: serde_json::Value = serde_json::from_str(&text).unwrap();
        (report["buckets"][1]["bytes"] == 39 * 1024 + 1).then_some(()).ok_or(text)
    });
}

#[test]
fn the_metrics_name_a_bucket_only_to_the_holder_of_the_token() {
    let cluster = Cluster::dev(&["--disks", "1"]);
    let s3 = cluster.s3(0, "merger-plans");
    s3.create_bucket().unwrap();
    s3.put("key", b"data").unwrap();
    let controller = eventually("a count", || {
        let has_counted = |&node: &usize| {
            let page = cluster.metrics_with(node, &cluster.manifest.admin_token);
            let open = [
                cluster.admin_text(node, "/metrics").unwrap(),
                cluster.metrics_with(node, "wrong"),
            ];
            assert!(!open.concat().contains("merger-plans"));
            assert!(page.ends_with("# EOF\n") && page.matches("# EOF").count() == 1);
            page.contains("cairn_bucket_bytes{bucket=\"merger-plans\"} 4\n")
                && open.iter().all(|it| it.contains("cairn_usage_bytes 4\n"))
        };
        (0..3).find(has_counted).ok_or_else(String::new)
    });
    let wrong_tokens = || cluster.metric(controller, "cairn_admin_wrong_tokens");
    let before = wrong_tokens();
    cluster.admin_text(controller, "/metrics").unwrap();
    cluster.metrics_with(controller, "wrong");
    assert_eq!(wrong_tokens(), before + 1);
}
