//! A wrong configuration stops the start, and says which setting is wrong.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use crate::harness::{Ports, Process, cairn, eventually};

const GOOD: &str = r#"
name = "n1"
state_dir = "state"
secret_file = "secret"
admin_token_file = "token"
disks = ["disk1", "disk2"]

[listen]
s3 = "127.0.0.1:PORT0"
admin = "127.0.0.1:PORT1"
nodes = "127.0.0.1:PORT2"

[registry]
etcd = ["http://127.0.0.1:PORT3"]

[storage]
file_size = "256MiB"

[cluster]
rebuild_after = "10m"

[s3]
region = "us-east-1"
"#;

/// What to replace in [`GOOD`], with what, and what the complaint must then say.
const MISTAKES: &[(&str, &str, &str)] = &[
    ("name = \"n1\"", "", "`name`"),
    ("\"n1\"", "\"n 1\"", "`name`"),
    ("name = ", "name ", "name \"n1\""),
    ("name = ", "name =\u{a0}", "is U+00A0"),
    ("\"n1\"", "“n1”", "is U+201C"),
    ("name = ", "threads = 0\nname = ", "`threads`"),
    ("\"disk2\"", "\"./disk1\"", "`disks`"),
    ("[\"disk1\", \"disk2\"]", "\"disk1\"", "`disks`"),
    ("\"state\"", "\"token/state\"", "`state_dir`"),
    ("\"secret\"", "\"absent\"", "`secret_file`"),
    ("\"secret\"", "\"token\"", "`secret_file`"),
    ("\"secret\"", "\"public\"", "chmod 600"),
    ("\"token\"", "\"public\"", "chmod 600"),
    ("[s3]", "[tls]\ncertificate_file = \"token\"\nkey_file = \"public\"\n[s3]", "chmod 600"),
    (
        "etcd = [\"http:",
        "authority_file = \"token\"\ncertificate_file = \"token\"\nkey_file = \"public\"\netcd = [\"https:",
        "chmod 600",
    ),
    ("\"token\"", "\"short\"", "`admin_token_file`"),
    ("127.0.0.1:PORT0", "localhost", "`listen.s3`"),
    ("127.0.0.1:PORT0", "127.1:PORT0", "`listen.s3`"),
    ("127.0.0.1:PORT0", "${HOSTNAME}:PORT0", "CAIRN__LISTEN__"),
    ("\"token\"", "\"shared\"", "chmod 600"),
    ("PORT1", "PORT0", "`listen.admin`"),
    ("127.0.0.1:PORT0", "0.0.0.0:PORT1", "`listen.admin`"),
    ("nodes = ", "advertise = \"127.0.0.1:0\"\nnodes = ", "`listen.advertise`"),
    ("file_size", "cache_size = \"7EiB\"\nfile_size", "`storage.cache_size`"),
    ("file_size", "flash_cache_size = \"7EiB\"\nfile_size", "`storage.flash_cache_size`"),
    ("file_size", "flash_cache_size = \"1MiB\"\nfile_size", "`storage.flash_cache_size`"),
    ("file_size", "flash_cache_dir = \"flash\"\nfile_size", "`storage.flash_cache_dir`"),
    (
        "file_size",
        "flash_cache_write_rate = \"1KiB\"\nfile_size",
        "`storage.flash_cache_write_rate`",
    ),
    ("PORT0", "PORT4", "`listen.s3`"),
    ("127.0.0.1:PORT2", "0.0.0.0:PORT2", "`listen.advertise`"),
    ("127.0.0.1:PORT2", "192.0.2.1:PORT2", "`listen.nodes`"),
    ("http://", "", "`registry.etcd`"),
    ("http://", "https://", "`registry.etcd`"),
    ("etcd = ", "embedded = \"127.0.0.1:1\"\netcd = ", "`registry.embedded`"),
    ("etcd = ", "key_file = \"secret\"\netcd = ", "`registry.certificate_file`"),
    ("etcd = ", "authority_file = \"absent\"\netcd = ", "`registry.authority_file`"),
    ("file_size", "flie_size", "`storage.flie_size`"),
    ("256MiB", "plenty", "`storage.file_size`"),
    ("256MiB", "1MiB", "`storage.file_size`"),
    ("file_size", "extent_size = \"1000\"\nfile_size", "`storage.extent_size`"),
    ("file_size", "extent_size = \"128MiB\"\nfile_size", "`storage.extent_size`"),
    ("file_size", "profile = \"tape\"\nfile_size", "`storage.profile`"),
    ("\"10m\"", "10", "`cluster.rebuild_after`"),
    ("10m", "10M", "`cluster.rebuild_after`: the M in \"10M\" could mean minutes or months"),
    ("256MiB", "256M", "`storage.file_size`: the M in"),
    ("file_size", "cache_size = 16\nfile_size", "`storage.cache_size`: 16 has no unit"),
    ("10m", "0s", "`cluster.rebuild_after`"),
    ("rebuild_after", "first_nodes = 2\nrebuild_after", "`cluster.first_nodes`"),
    ("rebuild_after", "get_latency_limit = \"2s\"\nrebuild_after", "`cluster.get_latency_limit`"),
    ("us-east-1", "US East", "s3.region"),
];

fn start(folder: &Path, ports: &Ports, text: &str) -> Process {
    let with_port =
        |text: String, at: u16| text.replace(&format!("PORT{at}"), &(ports.first + at).to_string());
    let (config, log) = (folder.join("cairn.toml"), folder.join("log"));
    fs::write(&config, (0..5).fold(text.to_owned(), with_port)).unwrap();
    fs::write(&log, "").unwrap();
    Process::spawn(cairn().args(["node", "--format", "--config"]).arg(config), &log)
}

#[test]
fn each_mistake_is_named_before_any_disk_is_touched() {
    let (folder, ports) = (tempfile::tempdir().unwrap(), Ports::claim());
    let folder = folder.path();
    let secret = "5e".repeat(32);
    for (name, text, mode) in [
        ("secret", &*secret, 0o600),
        ("public", &secret, 0o644),
        ("shared", &secret, 0o660),
        ("token", "a-long-enough-token", 0o600),
        ("short", "1234", 0o600),
    ] {
        fs::write(folder.join(name), text).unwrap();
        fs::set_permissions(folder.join(name), fs::Permissions::from_mode(mode)).unwrap();
    }
    let _taken = TcpListener::bind(("127.0.0.1", ports.first + 4)).unwrap();

    for (right, wrong, named) in MISTAKES {
        assert!(GOOD.contains(right));
        let mut node = start(folder, &ports, &GOOD.replacen(right, wrong, 1));
        let status =
            eventually(&format!("{wrong} to be refused"), || node.status().ok_or_else(String::new));
        let complaint = fs::read_to_string(folder.join("log")).unwrap();
        assert_eq!(status.code(), Some(1), "{wrong}: {complaint}");
        assert!(complaint.contains(named), "{wrong} should be blamed on {named}: {complaint}");
        assert!(!complaint.contains(&secret) && !folder.join("disk1").exists());
    }

    // With no mistake it starts, waits for its registry, and can be stopped meanwhile.
    let mut node = start(folder, &ports, GOOD);
    eventually("its disks", || {
        fs::metadata(folder.join("disk2")).map_err(|error| error.to_string())
    });
    assert!(node.terminate().success());
}
