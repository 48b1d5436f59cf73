//! What `--tls` makes, when a node or the operator's folder moves.

use std::fs;
use std::path::Path;

use cairn::READY_PATH;

use crate::harness::{Cluster, EtcdCluster, cairn, succeeded};

fn replace_in(file: &Path, old: &str, new: &str) {
    fs::write(file, fs::read_to_string(file).unwrap().replace(old, new)).unwrap();
}

#[test]
fn a_node_that_has_moved_gets_a_certificate_for_its_new_address() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::set_up_with(&etcd, 3, &["--tls"]);
    let certificate = |node: &str| cluster.folder().join(format!("nodes/{node}.tls.pem"));
    let (unmoved, foreign) = (certificate("n1"), certificate("n3"));
    let before = fs::read(&unmoved).unwrap();
    // One that another authority has signed is the operator's own.
    let own = rcgen::generate_simple_self_signed(["n3.example".into()]).unwrap().cert.pem();
    fs::write(&foreign, &own).unwrap();

    replace_in(&cluster.config_path(1), "127.0.0.12", "127.0.0.32");
    replace_in(&cluster.folder().join("hosts"), "127.0.0.12", "127.0.0.32");
    cluster.run_setup(&etcd, &["--tls"]);
    assert_eq!(fs::read(&unmoved).unwrap(), before);
    assert_eq!(fs::read_to_string(&foreign).unwrap(), own);

    cluster.spawn(1, &["--format"]);
    // It is alone, but a client that checks its certificate gets an answer.
    cluster.wait_for_complaint(1, READY_PATH, "`cluster.first_nodes`");
}

#[test]
fn a_folder_that_has_moved_says_which_file_it_misses() {
    let etcd = EtcdCluster::start();
    let cluster = Cluster::set_up_with(&etcd, 3, &["--tls"]);
    fs::rename(cluster.folder().join("nodes"), cluster.folder().join("kept")).unwrap();
    let asked = cairn().args(["admin", "nodes", "--cluster"]).arg(cluster.folder()).output();
    let complaint = succeeded(asked.unwrap()).unwrap_err();
    assert!(complaint.contains("nodes/authority.pem"), "{complaint}");
    assert!(complaint.contains("`authority_file`"), "{complaint}");
}

#[test]
fn setup_keeps_the_authority_and_the_certificate_of_a_node_that_listens_on_every_address() {
    let etcd = EtcdCluster::start();
    let mut cluster = Cluster::set_up_with(&etcd, 3, &["--tls"]);
    let kept = ["authority.key", "nodes/n2.tls.pem"].map(|it| cluster.folder().join(it));
    let read = || kept.each_ref().map(|it| fs::read(it).unwrap());
    let before = read();
    replace_in(&cluster.config_path(1), "s3 = \"127.0.0.12", "s3 = \"0.0.0.0");
    fs::remove_file(cluster.folder().join("nodes/authority.pem")).unwrap();
    cluster.run_setup(&etcd, &["--tls"]);
    assert!(cluster.manifest.nodes[1].s3.contains("0.0.0.0"));
    assert!(read() == before);

    cluster.spawn(0, &["--format"]);
    cluster.wait_for_complaint(0, READY_PATH, "`cluster.first_nodes`");
}
