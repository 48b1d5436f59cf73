//! `cairn check-disk` on disks that are made and damaged by hand.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use bytes::Bytes;
use cairn_cluster::key::{self, Kind};
use cairn_cluster::{Position, VersionId};
use cairn_disk::Options;
use cairn_store::{Block, Geometry, Handle, Header, Key, Label, Start, Version};
use futures::executor::block_on;
use futures::future::try_join_all;
use serde_json::{Value, json};

use crate::harness::cairn;

const DISK_BYTES: u64 = 64 << 20;
/// An object with this body is stored as disputed.
const DISPUTED: &str = "probably deleted";
/// One with this has metadata of a format that no build knows.
const NEWER: &str = "from a later release";

struct Image(tempfile::TempDir);

fn object_key(name: &str) -> Key {
    [&1_u64.to_be_bytes()[..], &[0, Kind::Object as u8], name.as_bytes()].concat().into()
}

impl Image {
    fn of(entries: impl IntoIterator<Item = (Key, String)>) -> Self {
        let image = Self(tempfile::tempdir().unwrap());
        let options = Options { create_bytes: Some(DISK_BYTES), ..Options::default() };
        let device = cairn_disk::open(&image.path(), &options).unwrap();
        let format =
            Start::Format { label: Label([1; 32]), geometry: Geometry::new(DISK_BYTES, None) };
        let store = block_on(Handle::start(device, format, Default::default(), 0, drop)).unwrap().0;
        let puts = entries.into_iter().map(|(key, body)| {
            let (mut version, attributes, mut metadata): (Version, _, _) = Default::default();
            if body == DISPUTED {
                version = version.disputed();
            } else if body == NEWER {
                metadata = Bytes::from_static(&[200]);
            }
            store.put(Header { key, version, attributes, metadata }, vec![Block::new(body.into())])
        });
        block_on(try_join_all(puts)).unwrap();
        block_on(store.close()).unwrap();
        image
    }

    fn path(&self) -> PathBuf {
        self.0.path().join("disk")
    }

    /// Flips a bit in every copy of `needle`.
    fn rot(&self, needle: &str) {
        let mut bytes = fs::read(self.path()).unwrap();
        let mut from = 0;
        while let Some(at) =
            bytes[from..].windows(needle.len()).position(|it| it == needle.as_bytes())
        {
            from += at;
            bytes[from] ^= 1;
        }
        assert!(from > 0, "{needle} is not on the disk");
        fs::write(self.path(), bytes).unwrap();
    }

    /// The report of a check that must fail, and how many objects it has exported.
    fn export(&self) -> (Value, usize) {
        let folder = self.0.path().join("export");
        let mut check = cairn();
        check.arg("check-disk").arg(self.path()).args(["--json", "--export"]).arg(&folder);
        let output = check.output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        let report =
            serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
        (report, fs::read_to_string(folder.join("objects.jsonl")).unwrap().lines().count())
    }
}

#[test]
fn the_objects_beyond_a_lost_leaf_are_exported_and_the_loss_is_reported() {
    let image =
        Image::of((0..2000).map(|n| (object_key(&format!("{n:04}-name-{n}.")), "body".into())));
    image.rot("-name-1003.");
    let (report, exported) = image.export();
    assert!((1700..2000).contains(&exported), "{exported} were exported");
    assert!(report["problems"][0].as_str().unwrap().contains("lost: 1."), "{report}");
}

#[test]
fn an_export_says_whose_newest_version_a_lost_leaf_may_have_had() {
    let version = |counter, mark: &[u8; 8]| {
        // A key has its position inverted.
        let position =
            Position { counter, writer: !u64::from_be_bytes(*mark), ..Position::default() };
        (key::register(&object_key("k"), VersionId::Own(position)), "body".into())
    };
    let older = (1..2000).map(|counter| version(counter, b"an older"));
    let image = Image::of(older.chain([version(2000, b"-newest-")]));
    image.rot("-newest-");
    image.export();
    let absent = fs::read(image.0.path().join("export/absent.jsonl")).unwrap();
    let absent: Value = serde_json::from_slice(&absent).unwrap();
    assert_eq!((&absent["key"], &absent["why"]), (&json!("k"), &json!("index_lost")));
}

#[test]
fn damage_to_what_is_not_an_object_is_reported_too() {
    let object = object_key("k");
    let with_tail = |bytes: usize| Bytes::from([&object[..], &vec![0; bytes]].concat());
    let others = [
        key::part(&with_tail(17), 1),
        key::as_kind(&object, Kind::Salvage),
        key::as_kind(&with_tail(37), Kind::Tags),
    ];
    let others = others.map(|key| (key, "bytes that rot".into()));
    let image = Image::of(others.into_iter().chain([(object, "intact".into())]));
    image.rot("bytes that rot");
    let (report, exported) = image.export();
    let damaged = ["a part of an open upload of k", "the salvaged value of k", "the tags of k"];
    assert_eq!((&report["damaged"], exported), (&json!(damaged), 1));
}

/// Nobody may open a running program for writing, not even root.
#[test]
fn a_file_that_cannot_be_opened_for_writing_is_read() {
    let output = cairn().arg("check-disk").arg(std::env::current_exe().unwrap()).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("not a Cairn disk"), "{output:?}");
}

#[test]
fn an_export_says_which_objects_are_disputed() {
    let image = Image::of([(object_key("a"), "body".into()), (object_key("b"), DISPUTED.into())]);
    let folder = image.0.path().join("export");
    let mut check = cairn();
    let output = check.arg("check-disk").arg(image.path()).arg("--export").arg(&folder).output();
    assert!(output.unwrap().status.success());
    let list = fs::read_to_string(folder.join("objects.jsonl")).unwrap();
    let lines = list.lines().map(|it| serde_json::from_str::<Value>(it).unwrap());
    let mut found = Vec::from_iter(lines.map(|it| format!("{} {}", it["key"], it["disputed"])));
    found.sort();
    assert_eq!(found, [r#""a" false"#, r#""b" true"#]);
}

#[test]
fn an_export_fails_if_it_can_save_only_the_bytes_of_an_object() {
    let (report, exported) = Image::of([(object_key("k"), NEWER.into())]).export();
    let incomplete = json!(["the headers, tags and lock of k"]);
    assert_eq!((&report["export"]["incomplete"], exported), (&incomplete, 1));
}

#[test]
fn an_export_is_flushed_before_it_is_marked_as_finished_and_so_is_the_mark() {
    let image = Image::of([(object_key("k"), "body".into())]);
    let [trace, folder] = ["trace", "saved"].map(|it| image.0.path().join(it));
    let mut traced = Command::new("strace");
    traced
        .args(["-y", "-e", "trace=write,syncfs,fsync", "-o"])
        .arg(&trace)
        .arg(cairn().get_program());
    let output = traced.arg("check-disk").arg(image.path()).arg("--export").arg(folder).output();
    crate::harness::succeeded(output.expect("run `cargo xtask tools`")).unwrap();
    let trace = fs::read_to_string(trace).unwrap();
    let mut calls = Vec::from_iter(trace.lines().filter_map(|line| {
        let (call, rest) = line.split_once('(')?;
        Some((call, rest.split_once('>')?.0.rsplit_once("/saved")?.1))
    }));
    calls.dedup();
    let (list, mark) = ("/objects.jsonl", "/export.json");
    let expected = [
        ("write", "/history.json"),
        ("write", "/bucket-1/k"),
        ("write", list),
        ("syncfs", list),
        ("write", mark),
        ("fsync", mark),
        ("fsync", ""),
    ];
    assert_eq!(calls, expected);
}
