//! Child processes that do not outlive their test, and waiting for things.

use std::fs::File;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};

/// For anything that should happen in seconds, on a machine that may be small and busy.
pub const DEADLINE: Duration = Duration::from_secs(120);

/// Tries `condition` until it gives a value. At the deadline, fails with its last complaint.
#[track_caller]
pub fn eventually<T>(what: &str, mut condition: impl FnMut() -> Result<T, String>) -> T {
    let started = Instant::now();
    loop {
        match condition() {
            Ok(value) => return value,
            Err(why) => assert!(started.elapsed() < DEADLINE, "gave up waiting for {what}: {why}"),
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Killed when dropped.
pub struct Process(Child);

impl Process {
    /// Starts `command`, with its output appended to `log`.
    pub fn spawn(command: &mut Command, log: &Path) -> Self {
        let log = File::options().create(true).append(true).open(log).unwrap();
        command.stdin(Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log);
        let program = command.get_program().to_owned();
        Self(command.spawn().unwrap_or_else(|error| {
            panic!("cannot run {program:?} ({error}); `cargo xtask tools` installs what tests need")
        }))
    }

    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    /// How it ended, if it has.
    pub fn status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().unwrap()
    }

    /// Asks it to stop, and waits.
    pub fn terminate(&mut self) -> ExitStatus {
        self.signal(Signal::TERM);
        eventually("a process to stop", || self.status().ok_or_else(|| "it still runs".into()))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
