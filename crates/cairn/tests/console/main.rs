//! The console in a real browser. The steps are in `browse.py`.
//!
//! Set `CAIRN_SCREENSHOTS` to a folder to keep pictures of it.

#![allow(clippy::unwrap_used, reason = "a failure here is a failed test")]

#[path = "../harness/mod.rs"]
mod harness;

use std::process::Command;

use cairn_xtask::python::Client;
use harness::{Cluster, Process, cairn, succeeded};

#[test]
fn the_console_shows_the_truth_and_runs_nobody_elses_script() {
    let cluster = Cluster::dev(&["--nodes", "4", "--disks", "3"]);
    let mut verify = cairn();
    verify.args(["verify", "--rate", "200", "--cluster"]).arg(cluster.folder());
    let _verify = Process::spawn(&mut verify, &cluster.folder().join("verify.log"));

    let s3 = cluster.s3(0, "photos");
    s3.create_bucket().unwrap();
    let script = "<script>window.top.hacked = 1; alert(1)</script>";
    s3.put("page.html", script.as_bytes()).unwrap();
    for key in ["drawing.svg", "disguised.png"] {
        let drawing = format!("<svg xmlns='http://www.w3.org/2000/svg'>{script}</svg>");
        s3.put(key, drawing.as_bytes()).unwrap();
    }
    s3.put("<img src=x onerror=alert(1)>/\"'><svg onload=alert(1)>.png", b"hostile").unwrap();

    let mut browse = Command::new(Client::Playwright.programs().unwrap().join("python"));
    browse.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/console/browse.py"));
    succeeded(browse.arg(cluster.manifest_path()).arg(cairn().get_program()).output().unwrap())
        .unwrap();
    assert_eq!(s3.get("uploaded.png").unwrap().unwrap()[1..4], *b"PNG");
}
