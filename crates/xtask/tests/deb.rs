//! What the Debian package holds, and what purging it leaves. Nothing is installed.
#![cfg(test)]

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use cairn_xtask::repository;

/// Any program that loads the C library does as well as Cairn, and is packed at once.
const STAND_IN: &str = "/usr/bin/true";

#[test]
fn the_package_has_the_binary_and_a_unit_that_agrees_with_the_guide() {
    let folder = tempfile::tempdir().unwrap();
    let root = unpack(folder.path());
    assert_eq!(fs::read(root.join("usr/bin/cairn")).unwrap(), fs::read(STAND_IN).unwrap());

    let unit = fs::read_to_string(root.join("lib/systemd/system/cairn@.service")).unwrap();
    assert!(unit.contains("\nExecStart=/usr/bin/cairn node --config /etc/cairn/%i.toml\n"));
    assert!(unit.contains("\nUser=cairn\n"));
    let guide = fs::read_to_string(repository().join("docs/operation.md")).unwrap();
    for words in
        ["--chown=cairn:cairn cairn-cluster/machines/n1/", ":/etc/cairn/\n", "--now cairn@n1"]
    {
        assert!(guide.contains(words), "the guide lacks {words}");
    }

    let control = fs::read_to_string(root.join("DEBIAN/control")).unwrap();
    assert!(control.contains(&format!("\nVersion: {}\n", env!("CARGO_PKG_VERSION"))));
    assert!(control.contains("\nDepends: adduser, libc6 (>= "), "{control}");
    for script in ["postinst", "prerm", "postrm"] {
        output(Command::new("sh").arg("-n").arg(root.join("DEBIAN").join(script)));
    }
}

#[test]
fn root_owns_every_file_and_anybody_can_read_it_whatever_the_umask() {
    let folder = tempfile::tempdir().unwrap();
    let listing = output(Command::new("dpkg-deb").arg("--contents").arg(build(folder.path())));
    assert!(listing.contains("./usr/share/doc/cairn/copyright"), "{listing}");
    for line in listing.lines() {
        let mode = match line {
            _ if line.ends_with('/') => "drwxr-xr-x",
            _ if line.ends_with("/usr/bin/cairn") => "-rwxr-xr-x",
            _ => "-rw-r--r--",
        };
        assert!(line.starts_with(&format!("{mode} root/root")), "{line}");
    }
}

#[test]
fn a_purge_keeps_a_nodes_state_and_removes_an_empty_folder() {
    let folder = tempfile::tempdir().unwrap();
    let root = unpack(folder.path());
    let (state, empty) = (root.join("var/lib/cairn/n1"), root.join("etc/cairn"));
    [&state, &empty].into_iter().for_each(|folder| fs::create_dir_all(folder).unwrap());
    let said =
        output(Command::new(root.join("DEBIAN/postrm")).arg("purge").env("DPKG_ROOT", &root));
    assert!(state.exists() && !empty.exists());
    assert!(said.contains("/var/lib/cairn"), "{said}");
}

fn build(folder: &Path) -> PathBuf {
    let script = r#"umask 077 && "$0" deb --build "$1" --dir "$2""#;
    let xtask = env!("CARGO_BIN_EXE_cairn-xtask");
    output(Command::new("sh").args(["-c", script, xtask, STAND_IN]).arg(folder));
    fs::read_dir(folder).unwrap().next().unwrap().unwrap().path()
}

fn unpack(folder: &Path) -> PathBuf {
    let root = folder.join("root");
    output(Command::new("dpkg-deb").arg("--raw-extract").args([&build(folder), &root]));
    root
}

fn output(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
