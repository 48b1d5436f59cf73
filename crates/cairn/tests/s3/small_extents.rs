//! Hard disks that d2576b7 wrote, in format 3, begin to keep large bodies in small extents.

use super::harness::{Cluster, Signal, eventually};
use super::run;

const ARCHIVE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3/upgrade_d2576b7.killed.tar.gz");
const HARD_DISKS: &[&str] = &["--set", "storage.rotational=true"];

#[test]
fn hard_disks_of_d2576b7_are_taken_over_with_no_copy_and_find_their_pieces_after_a_kill() {
    let mut cluster = Cluster::dev_from_with(ARCHIVE.as_ref(), HARD_DISKS);
    run("upgrade_d2576b7.After", &cluster);
    let body = |n: u32| Vec::from_iter((0..3 << 20).map(|at| (at % (251 - n)) as u8));
    let s3 = cluster.s3(0, "large");
    s3.create_bucket().unwrap();
    (0..4).for_each(|n| s3.put(&n.to_string(), &body(n)).unwrap());
    cluster.wait_until_whole();
    (0..3).for_each(|node| assert_eq!(cluster.metric(node, "cairn_disk_moved_bytes"), 0));

    cluster.kill_dev();
    (0..3).for_each(|node| cluster.end(node, Signal::KILL));
    cluster.start_dev(HARD_DISKS);
    cluster.wait_until_whole();
    for node in 0..3 {
        eventually("the survey to find 12 MiB of split extents", || {
            let split = cluster.metric(node, "cairn_disk_split_extents");
            (split >= 12).then_some(()).ok_or(split.to_string())
        });
        let s3 = cluster.s3(node, "large");
        (0..4).for_each(|n| assert!(s3.get(&n.to_string()).unwrap() == Some(body(n))));
    }
}
