//! What `setup` chooses, demands and refuses. It dials only etcd, so the machines need not exist.

use std::fs;

use cairn::Manifest;
use tempfile::TempDir;

use crate::harness::{EtcdCluster, cairn, succeeded};

const RACKS: &str = "192.0.2.1 a\n192.0.2.2 b\n192.0.2.3 c\n";
const LOOPBACK: &str = "127.0.0.11\n127.0.0.12\n127.0.0.13\n";

/// An operator's folder, for a cluster with a prefix of its own.
struct Desk<'a> {
    folder: TempDir,
    etcd: &'a EtcdCluster,
}

impl<'a> Desk<'a> {
    fn new(etcd: &'a EtcdCluster) -> Self {
        Self { folder: tempfile::tempdir().unwrap(), etcd }
    }

    /// Gives all that it printed, or its complaint.
    fn set_up(&self, hosts: impl AsRef<[u8]>, options: &[&str]) -> Result<String, String> {
        fs::write(self.folder.path().join("hosts"), hosts).unwrap();
        let mut command = cairn();
        command.current_dir(&self.folder).args(["setup", "hosts", "--disks", "disk", "--out", "c"]);
        command.args(["--etcd", &self.etcd.endpoints().join(",")]);
        command.arg(format!("--set=registry.prefix={}", self.folder.path().display()));
        let output = command.args(options).output().unwrap();
        let warnings = String::from_utf8(output.stderr.clone()).unwrap();
        Ok(warnings + &succeeded(output)?)
    }

    /// It must also have written nothing.
    fn refusal(&self, hosts: impl AsRef<[u8]>, options: &[&str]) -> String {
        let refusal = self.set_up(hosts, options).unwrap_err();
        assert!(!self.folder.path().join("c/cluster.json").exists());
        refusal
    }

    fn settings(&self, node: &str) -> String {
        let file = self.folder.path().join(format!("c/machines/{node}/{node}.toml"));
        succeeded(cairn().arg("check-config").arg(file).output().unwrap()).unwrap()
    }

    fn s3(&self, node: usize) -> String {
        Manifest::load(&self.folder.path().join("c")).unwrap().nodes[node].s3.clone()
    }
}

#[test]
fn off_loopback_setup_demands_zones_and_an_answer_on_snapshots_and_makes_certificates() {
    let etcd = EtcdCluster::start();
    let desk = Desk::new(&etcd);
    let refusal = desk.refusal("192.0.2.1 a\n192.0.2.2\n192.0.2.3 c\n", &[]);
    assert!(refusal.contains("n2 has no zone") && refusal.contains("--memory-snapshots true"));
    assert!(!desk.refusal(RACKS, &[]).contains("zone"));

    desk.set_up(RACKS, &["--memory-snapshots", "true"]).unwrap();
    assert_eq!(desk.s3(0), "https://192.0.2.1:9000");
    // A later machine needs a zone too, and takes the rest from the others.
    assert!(desk.set_up(format!("{RACKS}192.0.2.4"), &[]).unwrap_err().contains("n4 has no zone"));
    desk.set_up(format!("{RACKS}192.0.2.4 a"), &[]).unwrap();
    let settings = desk.settings("n4");
    assert!(settings.contains("memory_snapshots = true") && settings.contains("n4.tls.pem"));

    let desk = Desk::new(&etcd);
    desk.set_up(RACKS, &["--never-restored"]).unwrap();
    assert!(desk.settings("n1").contains("# cluster.memory_snapshots is not set"));
}

#[test]
fn on_loopback_setup_needs_no_word_and_alone_takes_short_days() {
    let (etcd, short) = (EtcdCluster::start(), "--set=cluster.lifecycle_day=1s");
    let desk = Desk::new(&etcd);
    desk.set_up(LOOPBACK, &[short]).unwrap();
    assert_eq!(desk.s3(0), "http://127.0.0.11:9000");
    assert!(desk.settings("n1").contains("memory_snapshots = false"));

    let desk = Desk::new(&etcd);
    assert!(desk.refusal(RACKS, &["--never-restored", short]).contains("lifecycle_day"));
    desk.set_up(RACKS, &["--never-restored"]).unwrap();
    assert!(desk.set_up(RACKS, &[short]).unwrap_err().contains("lifecycle_day"));
}

#[test]
fn a_plain_port_or_a_plain_etcd_off_loopback_takes_a_word_once() {
    let etcd = EtcdCluster::start();
    let desk = Desk::new(&etcd);
    for port in ["--set=listen.s3=0.0.0.0:9000", "--set=listen.admin=0.0.0.0:9001"] {
        assert!(desk.refusal(LOOPBACK, &[port]).contains("--no-tls"));
    }
    let said = desk.set_up(RACKS, &["--never-restored", "--no-tls"]).unwrap();
    assert!(!said.contains("in the clear") && desk.s3(0) == "http://192.0.2.1:9000", "{said}");

    // A cluster that exists does not dial it.
    let far = r#"--set=registry.etcd=["http://192.0.2.9:2379"]"#;
    assert!(desk.set_up(RACKS, &[far]).unwrap_err().contains("--plain-etcd"));
    desk.set_up(RACKS, &[far, "--plain-etcd"]).unwrap();

    // As for a cluster of an earlier release.
    let said = desk.set_up(format!("{RACKS}192.0.2.4 a"), &[far]).unwrap();
    assert!(said.contains("n1 has no `[tls]`") && said.contains("does not use TLS"), "{said}");
    assert_eq!(desk.s3(3), "http://192.0.2.4:9000");
}

#[test]
fn certificates_of_the_operators_own_get_no_authority_beside_them() {
    let etcd = EtcdCluster::start();
    let desk = Desk::new(&etcd);
    let own = ["--set=tls.certificate_file=/own/a.pem", "--set=tls.key_file=/own/a.key"];
    desk.set_up(RACKS, &[&own[..], &["--never-restored"]].concat()).unwrap();
    let manifest = Manifest::load(&desk.folder.path().join("c")).unwrap();
    assert!(manifest.authority_file.is_none() && manifest.nodes[0].s3.starts_with("https"));
}

#[test]
fn no_cluster_that_compacts_is_founded_beside_another_programs_keys() {
    for key in ["/before", "/zz/1/after", "plain"] {
        let etcd = EtcdCluster::start();
        // Other clusters of Cairn need no history.
        (0..2).for_each(|_| drop(Desk::new(&etcd).set_up(LOOPBACK, &[]).unwrap()));
        etcd.put(key, "value");
        let desk = Desk::new(&etcd);
        let refusal = desk.refusal(LOOPBACK, &[]);
        assert!(refusal.contains(key) && refusal.contains("compact_history=false"), "{refusal}");
        desk.set_up(LOOPBACK, &["--set=registry.compact_history=false"]).unwrap();

        let mut dev = cairn();
        dev.current_dir(&desk.folder).args(["dev", "--etcd", &etcd.endpoints().join(",")]);
        assert!(succeeded(dev.output().unwrap()).unwrap_err().contains(key));
    }
}

#[test]
fn setup_shows_what_it_has_read_and_refuses_what_it_might_misread() {
    let etcd = EtcdCluster::start();
    let (desk, word) = (Desk::new(&etcd), "--never-restored");
    for (line, cause) in [
        (&b"192.0.2.4\t\tdamson"[..], "line 4: two tabs"),
        (b"192.0.2.4 alder.lan alder", "as in /etc/hosts"),
        (b"192.0.2.4 :9100 r1", "looks like a port"),
        (b"192.0.2.4 a # Z\xfcrich", "line 4 of hosts is not UTF-8"),
    ] {
        let refusal = desk.refusal([RACKS.as_bytes(), line].concat(), &[word]);
        assert!(refusal.contains(cause), "{refusal}");
    }
    for (setting, cause) in [
        ("state_dir=~/state", "are not expanded"),
        ("state_dir=$HOME/state", "are not expanded"),
        ("disks=['a, b']", "a path of its own"),
        ("disks=['/dev/sd[b-e]']", "a path of its own"),
        ("disks=['a ']", "remove the blank"),
        ("registry.prefix='/cairn '", "remove the blank"),
    ] {
        let refusal = desk.refusal(RACKS, &[word, "--set", setting]);
        assert!(refusal.contains(cause), "{refusal}");
    }

    let said = desk.set_up("2001:db8::1:11 a\n2001:db8::2:12 b\n[2001:db8::3]:9100 c oak", &[word]);
    let rows = said.unwrap().split_whitespace().collect::<Vec<_>>().join(" ");
    assert!(
        rows.contains("n1 2001:db8::1:11 9000 a n2 2001:db8::2:12 9000 b oak 2001:db8::3 9100 c")
    );
    assert_eq!(desk.s3(0), "https://[2001:db8::1:11]:9000");

    // A node may already run with these.
    let file = desk.folder.path().join("c/machines/n1/n1.toml");
    let text = fs::read_to_string(&file).unwrap().replace("zone = \"a", "zone = \"a ");
    fs::write(&file, text.replace("/var/lib/cairn/n1", "~/state")).unwrap();
    fs::create_dir_all(file.with_file_name("~/state")).unwrap();
    let checked = cairn().arg("check-config").arg(file).output().unwrap();
    assert!(String::from_utf8_lossy(&checked.stderr).contains("the blank at its edge counts"));
    succeeded(checked).unwrap();
}
