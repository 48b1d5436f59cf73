//! Drives that still serve, but badly.

use cairn_disk::{Control, Faults};

use crate::harness::{Cluster, Load, eventually};

fn is_named_alone(control: Control, words: &str) {
    let cluster = Cluster::dev(&["--disks", "1", "--faults", "--cache-size", "0"]);
    let (_load, disk) = (Load::start(&cluster, &[0, 1, 2]), &cluster.manifest.nodes[1].disks[0]);
    control.apply_to(disk).unwrap();
    eventually("the disk to be named", || {
        let status = cluster.admin(&["status"])?;
        let named = Vec::from_iter(status.lines().filter(|it| it.contains(words)));
        matches!(named[..], [line] if line.contains(&format!("{} on n2", disk.display())))
            .then_some(())
            .ok_or(status.clone())
    });
}

#[test]
fn one_that_fails_some_of_its_reads_is_named() {
    let faults = Faults { read_error: 0.2, ..Faults::default() };
    is_named_alone(Control { faults, ..Control::default() }, "has failed");
}

#[test]
fn one_that_is_far_slower_than_the_others_is_named() {
    is_named_alone(Control { slowdown: 300, ..Control::default() }, "is slow");
}
