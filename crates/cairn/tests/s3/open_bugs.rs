//! Known issues that plain requests show, with no fault.

use super::{cluster, run};

fn show(test: &str) {
    let cluster = cluster(&["--disks", "1"]);
    cluster.wait_until_whole();
    run(&format!("open_bugs.OpenBugs.test_{test}"), &cluster);
}

#[test]
#[should_panic(expected = "is not false : a marker has no name")]
fn known_issue_a_batch_delete_of_the_empty_key_stores_a_marker() {
    show("empty_key");
}

#[test]
#[should_panic(expected = "0 != 1 : the upload was skipped")]
fn known_issue_a_listing_of_uploads_skips_a_key_with_a_zero_byte() {
    show("zero_byte");
}

#[test]
#[should_panic(expected = "b'new' != b'old' : the holder dropped the condition")]
fn known_issue_the_holder_of_a_version_2_link_can_drop_its_condition() {
    show("dropped_condition");
}

#[test]
#[should_panic(expected = "501 != 200 : the rule was refused")]
fn known_issue_a_lifecycle_rule_from_terraform_is_refused() {
    show("rule_from_terraform");
}

#[test]
#[should_panic(expected = "431 != 200 : small metadata was refused")]
fn known_issue_a_hundred_small_metadata_entries_are_refused() {
    show("many_metadata_entries");
}

#[test]
#[should_panic(expected = "400 != 200 : what was read cannot be put")]
fn known_issue_metadata_that_is_not_ascii_cannot_be_put_back() {
    show("metadata_put_back");
}

#[test]
#[should_panic(expected = "500 != 200 : boto3 cannot read the answer")]
fn known_issue_boto3_fails_on_a_batch_delete_of_a_key_with_a_control_character() {
    show("control_character");
}
