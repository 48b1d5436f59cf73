//! What a stranger can put into a node's log.

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::harness::{Cluster, Process, Signal, cairn};

fn sized(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u16).to_be_bytes(), bytes].concat()
}

/// A TLS greeting for a server whose name is not a host's.
fn bad_greeting() -> Vec<u8> {
    let name = [&[0, 0][..], &sized(&sized(&[&[0][..], &sized(&[1; 10_000])].concat()))].concat();
    let hello = [&[3, 3][..], &[0; 33], &sized(&[0x13, 1]), &[1, 0], &sized(&name)].concat();
    [&[0x16, 3, 1][..], &sized(&[&[1, 0][..], &sized(&hello)].concat())].concat()
}

#[test]
fn bad_greetings_do_not_fill_the_log_whatever_its_level() {
    let mut cluster = Cluster::dev(&["--tls", "--disks", "1"]);
    cluster.end(0, Signal::TERM);
    let (entry, log) = (&cluster.manifest.nodes[0], cluster.folder().join("chosen.log"));
    let _node = Process::spawn(cairn().args(&entry.command[1..]).env("CAIRN_LOG", "info"), &log);
    cluster.wait_until_ready(0);
    for _ in 0..100 {
        let mut stream = TcpStream::connect(entry.s3.trim_start_matches("https://")).unwrap();
        stream.write_all(&bad_greeting()).unwrap();
        let _alert = stream.read(&mut [0; 100]);
    }
    let logged_bytes = std::fs::metadata(log).unwrap().len();
    assert!(logged_bytes < 100_000, "{logged_bytes} bytes were logged");
}
