//! An etcd that is restored from a copy of its data, and written to by a node that knows no better.

use std::fs;

use cairn::WHOLE_PATH;
use cairn_bench::Probe;

use crate::harness::{EtcdCluster, eventually};
use crate::isolation::isolated;
use crate::rig::{A, ALL, B, C, FEW, Rig};

/// C stops cleanly, etcd is backed up, and A and B take writes. Then they lose power, so soon that
/// their copies of the map are as old as the backup, and C has the restored etcd to itself.
fn fork(etcd: &mut EtcdCluster) -> Rig {
    let mut rig = Rig::idle(&["--etcd", &etcd.endpoints().join(",")]);
    rig.wait_until_whole();
    rig.stop_cleanly(C);
    let paths = [A, B].map(|node| rig.cluster.config_path(node).with_file_name("map"));
    let copies = paths.clone().map(|path| fs::read(path).unwrap());
    etcd.back_up_while_paused();
    rig.expect_soon(A, Probe::Put, ALL);

    rig.kill(&[A, B]);
    paths.iter().zip(copies).for_each(|(path, copy)| fs::write(path, copy).unwrap());
    etcd.restore();
    rig.start_nodes(&[C]);
    rig.cluster.wait_until_started(C);
    // An operator's mistake. Without it C would wait, and write nothing.
    rig.cluster.admin(&["trust-registry", "--yes"]).unwrap();
    eventually("C to stop waiting", || {
        let status = rig.cluster.admin(&["status"]).unwrap_or_else(|output| output);
        if status.contains("went down together") { Err(status) } else { Ok(()) }
    });
    rig
}

fn notice_and_rebuild(rig: &mut Rig) {
    rig.start_nodes(&[A, B]);
    rig.nodes()
        .into_iter()
        .for_each(|it| rig.cluster.wait_for_complaint(it, WHOLE_PATH, "after a restore"));
    rig.attempt(C, Probe::Get, FEW);
    rig.cluster.admin(&["rebuild-registry", "--yes"]).unwrap();
}

#[test]
fn writes_since_the_backup_are_all_there_once_the_registry_is_rebuilt() {
    isolated(|| {
        let mut etcd = EtcdCluster::start();
        let mut rig = fork(&mut etcd);
        notice_and_rebuild(&mut rig);
        rig.wait_until_whole();
        rig.expect_everything_readable(&rig.nodes());
    });
}

#[test]
fn a_survivor_that_the_backup_takes_for_current_gives_no_old_value() {
    isolated(|| {
        let mut etcd = EtcdCluster::start();
        let mut rig = fork(&mut etcd);
        [A, B].into_iter().for_each(|node| rig.wipe(node));
        notice_and_rebuild(&mut rig);
        rig.cluster.wait_for_complaint(C, WHOLE_PATH, "accepts the survivors");
        assert!(rig.attempt(C, Probe::Get, FEW) > 0);
    });
}
