//! Runs a test in network and process namespaces of its own.
//!
//! Its firewall rules then touch nothing else, and however it ends, the kernel takes its rules and
//! its processes away with it. That needs no privileges where user namespaces are allowed.

use std::io::{BufRead, BufReader, Read};
use std::process::{Command, Stdio};

const INSIDE: &str = "CAIRN_TEST_IS_ISOLATED";

/// Starts this program again under `unshare`, to run only the calling test, which calls `body`.
pub fn isolated(body: impl FnOnce()) {
    if std::env::var_os(INSIDE).is_some() {
        std::thread::spawn(end_with_the_parent);
        run(tool("ip").args(["link", "set", "lo", "up"]));
        return body();
    }
    let test = std::thread::current().name().unwrap().to_owned();
    let (output, writer) = std::io::pipe().unwrap();
    let mut child = tool("unshare")
        .args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"))
        .args(["--net", "--pid", "--mount-proc", "--kill-child"])
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", &test, "--nocapture"])
        .env(INSIDE, "")
        .stdin(Stdio::piped())
        .stdout(writer.try_clone().unwrap())
        .stderr(writer)
        .spawn()
        .expect("unshare, from util-linux");
    let (mut started, mut passed) = (false, false);
    for line in BufReader::new(output).lines().map_while(Result::ok) {
        println!("{line}");
        started |= line.starts_with("running ");
        passed |= line.starts_with("test result: ok. 1 passed");
    }
    let status = child.wait().unwrap();
    assert!(
        started,
        "fault tests need the right to make namespaces: see crates/cairn/tests/README.md"
    );
    assert!(passed, "the test failed in its namespace ({status}); its output is above");
}

/// The parent holds our standard input open for as long as it lives.
fn end_with_the_parent() {
    let _ = std::io::stdin().read(&mut [0]);
    std::process::exit(1);
}

/// A program that may be in one of the administrators' folders.
pub fn tool(program: &str) -> Command {
    let mut command = Command::new(program);
    command.env("PATH", cairn_xtask::debian::search_path());
    command
}

pub fn run(command: &mut Command) {
    let status = command.status();
    let advice = "`cargo xtask tools` installs what tests need";
    assert!(status.as_ref().is_ok_and(|s| s.success()), "{command:?}: {status:?}; {advice}");
}
