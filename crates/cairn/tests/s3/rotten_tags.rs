//! A node misses a change of tags, which then rots on both others. `rotten_tags.py` has the requests.

use super::harness::Signal;
use super::{cluster, run};

#[test]
fn a_get_does_not_count_the_tags_from_before_a_change_that_has_rotted() {
    let mut cluster = cluster(&["--disks", "1"]);
    run("rotten_tags.Steps.put_with_three_tags", &cluster);
    cluster.wait_until_whole();
    cluster.end(2, Signal::TERM);
    run("rotten_tags.Steps.leave_one_tag", &cluster);
    (0..2).for_each(|node| cluster.end(node, Signal::TERM));
    run("rotten_tags.Steps.damage_it", &cluster);
    (0..3).for_each(|node| cluster.spawn(node, &[]));
    (0..3).for_each(|node| cluster.wait_until_ready(node));
    run("rotten_tags.Steps.read_and_put_again", &cluster);
}
