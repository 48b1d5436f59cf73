//! Requests that are answered from a node's map, with no replica to find it out of date.

use crate::firewall::{self, Party};
use crate::harness::{Cluster, S3};
use crate::isolation::isolated;
use crate::rig::{A, C};

const QUERIES: [&[(&str, &str)]; 5] = [
    &[("location", "")],
    &[("versioning", "")],
    &[("acl", "")],
    &[("cors", "")],
    // No key can match, so no disk is asked.
    &[("prefix", "a"), ("marker", "b")],
];

/// The status of a HeadBucket, and those of the `QUERIES`.
fn statuses(s3: &S3) -> Vec<u16> {
    let get = |query| match s3.get_bucket(query) {
        Ok(_) => 200,
        Err(error) => error[..3].parse().expect(&error),
    };
    std::thread::scope(|scope| {
        let gets = QUERIES.map(|query| scope.spawn(move || get(query)));
        [s3.head_bucket().unwrap()].into_iter().chain(gets.map(|it| it.join().unwrap())).collect()
    })
}

fn with_a_bucket_that_all_know() -> Cluster {
    let cluster = Cluster::dev(&[]);
    cluster.s3(A, "photos").create_bucket().unwrap();
    cluster.s3(A, "photos").allow_origin("https://example.com").unwrap();
    assert_eq!(statuses(&cluster.s3(C, "photos")), [200; 6]);
    cluster
}

#[test]
fn a_node_that_is_cut_off_does_not_speak_for_a_bucket_that_was_removed() {
    isolated(|| {
        let cluster = with_a_bucket_that_all_know();
        firewall::cut_off(C);
        cluster.s3(A, "photos").delete_bucket().unwrap();
        assert_eq!(statuses(&cluster.s3(C, "photos")), [503; 6]);
    });
}

#[test]
fn questions_about_a_bucket_are_answered_while_the_registry_and_a_node_are_away() {
    isolated(|| {
        let cluster = with_a_bucket_that_all_know();
        firewall::cut(Party::Registry, Party::Everybody);
        assert_eq!(statuses(&cluster.s3(C, "photos")), [200; 6]);
        firewall::cut_off(A);
        assert_eq!(statuses(&cluster.s3(C, "photos")), [200; 6]);
    });
}
