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
#[should_panic(expected = "400 != 204 : the key can get no marker")]
fn known_issue_a_key_with_a_zero_byte_can_get_no_delete_marker() {
    show("zero_byte");
}
