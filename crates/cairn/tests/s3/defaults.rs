//! What a cluster does with no setting.

use super::{cluster, run};

#[test]
fn default_links_work_in_the_printed_region_and_version_2_is_refused() {
    run("defaults.Links", &cluster(&["--disks", "1"]));
}

#[test]
fn version_2_links_last_until_level_4() {
    let mut cluster = cluster(&["--disks", "1", "--set", "cluster.max_level=3"]);
    run("defaults.BelowLevel4", &cluster);
    cluster.stop_dev();
    cluster.start_dev(&[]);
    run("defaults.Links", &cluster);
}

#[test]
fn a_page_by_path_is_sandboxed_and_rights_are_shown_as_they_are() {
    let cluster = cluster(&["--disks", "1"]);
    run("defaults.Pages", &cluster);
    run("defaults.Rights", &cluster);
}
