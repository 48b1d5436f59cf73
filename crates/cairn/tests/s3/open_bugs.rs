//! Known issues that plain requests show, with no fault.

use super::{cluster, run};

fn show(test: &str) {
    let cluster = cluster(&["--disks", "1"]);
    cluster.wait_until_whole();
    run(&format!("open_bugs.OpenBugs.test_{test}"), &cluster);
}

#[test]
#[should_panic(expected = "b'new' != b'old' : the holder dropped the condition")]
fn known_issue_the_holder_of_a_version_2_link_can_drop_its_condition() {
    show("dropped_condition");
}

#[test]
#[should_panic(expected = "200 != 403 : a bucket at its quota takes a new upload")]
fn known_issue_a_bucket_at_its_quota_takes_new_uploads() {
    show("upload_at_the_quota");
}

#[test]
#[should_panic(expected = "b'secret' == b'secret' : the holder read the object")]
fn known_issue_a_version_2_link_for_attributes_gives_the_object() {
    show("dropped_attributes");
}

#[test]
#[should_panic(expected = "200 != 403 : the holder chose the length")]
fn known_issue_a_version_2_link_for_one_length_takes_another() {
    show("unsigned_length");
}
