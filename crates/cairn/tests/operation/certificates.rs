//! What `--tls` makes, when a node or the operator's folder moves.

use std::fs;
use std::path::Path;

use cairn::{AdminClient, READY_PATH};

use crate::harness::{Cluster, EtcdCluster, cairn, eventually, succeeded};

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

#[test]
fn a_running_node_takes_up_a_new_certificate_and_keeps_the_old_one_until_that_is_whole() {
    let cluster = Cluster::dev(&["--tls"]);
    let new = rcgen::generate_simple_self_signed(["127.0.0.11".into()]).unwrap();
    let (folder, trusted) = (cluster.folder().join("n1"), cluster.folder().join("new.pem"));
    fs::write(&trusted, new.cert.pem()).unwrap();
    let ask_with_new_trust = || {
        let client = AdminClient::new(&cluster.manifest.nodes[0].admin, "", Some(&trusted));
        client.text(READY_PATH).map_err(|error| format!("{error:#}"))
    };

    fs::write(folder.join("tls.pem"), new.cert.pem()).unwrap();
    eventually("a warning", || {
        let log = fs::read_to_string(folder.join("log")).unwrap();
        if log.contains("the old certificate stays in use") { Ok(()) } else { Err(log) }
    });
    cluster.wait_until_ready(0);
    ask_with_new_trust().unwrap_err();

    fs::write(folder.join("tls.key"), new.signing_key.serialize_pem()).unwrap();
    eventually("the new certificate", ask_with_new_trust);
    cluster.admin_text(0, READY_PATH).unwrap_err();
}
