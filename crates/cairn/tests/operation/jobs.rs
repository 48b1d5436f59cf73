//! `cairn admin jobs` says what the background work is doing, and what holds it back.

use cairn::NodeJobs;
use cairn_cluster::{JobState, JobStatus};

use crate::harness::{Cluster, Signal, eventually};

/// Waits until the job called `name` on n1, which has one disk, is as `wanted`.
fn wait_for_job(cluster: &Cluster, name: &str, wanted: impl Fn(&JobStatus) -> bool) {
    eventually(name, || {
        let nodes: Vec<NodeJobs> =
            serde_json::from_str(&cluster.admin(&["jobs", "--json"])?).unwrap();
        let job = nodes[0].jobs.iter().flatten().find(|job| job.name == name);
        job.is_some_and(&wanted).then_some(()).ok_or(format!("{job:?}"))
    });
}

#[test]
fn a_disk_that_cannot_catch_up_names_the_peers_that_it_lacks_and_then_counts_what_it_copied() {
    let mut cluster = Cluster::dev(&["--disks", "1"]);
    let table = cluster.admin(&["jobs", "--all"]).unwrap();
    for name in ["catch-up", "rebuild", "garbage-collection", "scrub", "repair", "sweep", "report"]
    {
        assert_eq!(table.matches(&format!("  {name}  ")).count(), 3, "{name}:\n{table}");
    }

    let s3 = cluster.s3(1, "jobs");
    s3.create_bucket().unwrap();
    cluster.end(0, Signal::KILL);
    s3.put("missed", &[7; 100_000]).unwrap();
    (1..3).for_each(|node| cluster.end(node, Signal::TERM));
    cluster.spawn(0, &[]);
    wait_for_job(&cluster, "catch-up", |job| {
        let lacks = |node| job.waiting_for.iter().any(|it| it.contains(node));
        let is_stuck = job.state == JobState::Retrying && job.left > 0 && job.last_error.is_some();
        is_stuck && lacks("on n2, which does not answer") && lacks("on n3, which does not answer")
    });
    let table = cluster.admin(&["jobs"]).unwrap();
    assert!(table.contains("retrying") && table.contains("n2 (silent)"), "{table}");
    assert!(!table.contains("scrub"), "{table}");

    (1..3).for_each(|node| cluster.spawn(node, &[]));
    wait_for_job(&cluster, "catch-up", |job| {
        job.state == JobState::Idle
            && job.done > 0
            && job.bytes >= 100_000
            && job.waiting_for.is_empty()
    });
}
