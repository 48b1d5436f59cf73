//! Signals, and a log that nobody reads.

use std::fs;
use std::io::{PipeReader, PipeWriter, Read, Write};
use std::net::TcpStream;
use std::process::Stdio;

use cairn::READY_PATH;

use crate::harness::{Cluster, Signal, cairn, eventually, is_running};

fn wait_for_log(cluster: &Cluster, node: usize, words: &str) {
    eventually(words, || {
        let log = fs::read_to_string(cluster.folder().join(format!("n{}/log", node + 1))).unwrap();
        if log.contains(words) { Ok(()) } else { Err(log) }
    });
}

fn full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut pipe) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&pipe, true).unwrap();
    while pipe.write(b"\n").is_ok() {}
    rustix::io::ioctl_fionbio(&pipe, false).unwrap();
    (reader, pipe)
}

#[test]
fn a_node_goes_on_after_sighup_and_names_any_signal_that_ends_it() {
    let mut cluster = Cluster::dev(&["--disks", "1"]);
    cluster.signal(0, Signal::HUP);
    wait_for_log(&cluster, 0, "SIGHUP is ignored");
    cluster.s3(0, "photos").create_bucket().unwrap();

    let signals =
        [(Signal::USR1, "SIGUSR1"), (Signal::SEGV, "SIGSEGV"), (Signal::ABORT, "SIGABRT")];
    for (node, (signal, name)) in signals.into_iter().enumerate() {
        // No core files, whatever this machine's limit is.
        let pid = rustix::process::Pid::from_raw(cluster.pid(node) as i32);
        let none = rustix::process::Rlimit { current: Some(0), maximum: Some(0) };
        rustix::process::prlimit(pid, rustix::process::Resource::Core, none).unwrap();
        cluster.end(node, signal);
        wait_for_log(&cluster, node, &format!("ended by {name}"));
    }
}

#[test]
fn a_node_whose_log_is_not_read_serves_and_stops() {
    let mut cluster = Cluster::dev(&["--disks", "1"]);
    cluster.end(2, Signal::TERM);
    let (_unread, pipe) = full_pipe();
    let mut command = cairn();
    command.args(&cluster.manifest.nodes[2].command[1..]).stdout(Stdio::null()).stderr(pipe);
    let mut node = command.spawn().unwrap();
    fs::write(cluster.manifest.nodes[2].pid_file.as_ref().unwrap(), node.id().to_string()).unwrap();
    cluster.wait_until_ready(2);
    let s3 = cluster.s3(2, "photos");
    s3.create_bucket().unwrap();
    s3.put("key", b"value").unwrap();
    cluster.end(2, Signal::TERM);
    assert!(node.wait().unwrap().success());
}

#[test]
fn a_node_that_fails_ends_though_its_log_is_not_read() {
    let (_unread, pipe) = full_pipe();
    let mut node = cairn().args(["node", "--config", "missing.toml"]).stderr(pipe).spawn().unwrap();
    let status = eventually("the node to end", || node.try_wait().unwrap().ok_or("it runs".into()));
    assert_eq!(status.code(), Some(1));
}

#[test]
fn nodes_that_stop_together_keep_their_disks_open_for_each_others_requests() {
    let cluster = Cluster::dev(&["--disks", "1"]);
    let s3 = cluster.s3(2, "photos");
    s3.create_bucket().unwrap();
    let url = s3.put_url("slow");
    let (host, path) = url.strip_prefix("http://").unwrap().split_once('/').unwrap();
    let mut connection = TcpStream::connect(host).unwrap();
    let headers = format!("host: {host}\r\ncontent-length: 4\r\nexpect: 100-continue");
    write!(connection, "PUT /{path} HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
    connection.read_exact(&mut [0; b"HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();

    let pids = [0, 1, 2].map(|node| cluster.pid(node));
    cluster.signal(2, Signal::TERM);
    cluster.wait_for_complaint(2, READY_PATH, "stopping");
    for node in [0, 1] {
        cluster.signal(node, Signal::TERM);
    }
    for node in [0, 1] {
        wait_for_log(&cluster, node, "stopping");
    }
    // Time for them to close their disks, if they were going to.
    std::thread::sleep(std::time::Duration::from_secs(1));
    connection.write_all(b"late").unwrap();
    let mut answer = String::new();
    connection.read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
    eventually("the nodes to end", || match pids.into_iter().any(is_running) {
        true => Err("one runs".into()),
        false => Ok(()),
    });
}
