//! Starting and stopping the stores that are measured.

use std::fs::{DirBuilder, File};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use cairn_xtask::{cargo, repository, run};
use rustix::process::{Pid, Signal, kill_process};

const START_LIMIT: Duration = Duration::from_secs(120);

#[derive(Clone)]
pub enum Store {
    /// A Cairn binary, and options for its `dev`.
    Cairn { name: String, binary: PathBuf, options: String },
    /// A shell command that takes `up DIR` and `down DIR`.
    Script(String),
    /// The cluster.json of a store that is up already.
    Running(PathBuf),
}

/// Stops the store when dropped.
pub struct Started {
    pub cluster_file: PathBuf,
    pub folder: PathBuf,
    /// Whether the folder outlasts it.
    kept: bool,
    store: Store,
    dev: Option<Child>,
}

/// A command that may use only these cores, and so may all that it starts.
pub fn pinned(cores: &str, program: impl AsRef<std::ffi::OsStr>) -> Command {
    let mut command = Command::new("taskset");
    command.args(["--cpu-list", cores]).arg(program);
    command
}

/// A list for `taskset`: these eighths of the cores that this process may use, and at least one.
pub fn cores(eighths: Range<usize>) -> Result<String> {
    let allowed = rustix::thread::sched_getaffinity(None)?;
    let cores: Vec<_> =
        (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
    let [first, end] = [eighths.start, eighths.end].map(|eighth| eighth * cores.len() / 8);
    let ranges = cores[first..end.max(first + 1)].chunk_by(|a, b| a + 1 == *b);
    let ranges = ranges.map(|range| format!("{}-{}", range[0], range[range.len() - 1]));
    Ok(ranges.collect::<Vec<_>>().join(","))
}

/// Builds Cairn for release, and says where the binary is.
pub fn build_cairn() -> Result<PathBuf> {
    run(cargo().args(["build", "--release", "--bin", "cairn"]))?;
    Ok(target().join("release/cairn"))
}

/// Where Cargo puts what it builds.
pub fn target() -> PathBuf {
    repository().join(std::env::var_os("CARGO_TARGET_DIR").unwrap_or_else(|| "target".into()))
}

impl Store {
    pub fn other(argument: &str) -> Self {
        if argument.ends_with(".json") {
            Self::Running(argument.into())
        } else {
            Self::Script(argument.into())
        }
    }

    pub fn name(&self) -> String {
        match self {
            Self::Cairn { name, .. } => name.clone(),
            Self::Script(command) => {
                let words = command.split_whitespace();
                words.filter_map(|word| word.rsplit('/').next()).collect::<Vec<_>>().join(" ")
            }
            Self::Running(file) => file.display().to_string(),
        }
    }

    /// Starts it with no data in `folder`, which must not exist.
    pub fn start(&self, folder: &Path, cores: &str) -> Result<Started> {
        self.start_on(folder, &[], cores)
    }

    /// The same, with the disks of each of Cairn's nodes on block `devices`.
    pub fn start_on(&self, folder: &Path, devices: &[&[PathBuf]], cores: &str) -> Result<Started> {
        ensure!(!folder.exists(), "{} is in the way; remove it", folder.display());
        let mut started = self.in_folder(folder, false);
        for (node, devices) in (1..).zip(devices) {
            let home = folder.join(format!("n{node}"));
            DirBuilder::new().recursive(true).mode(0o700).create(&home)?;
            for (disk, device) in (1..).zip(*devices) {
                symlink(device, home.join(format!("disk{disk}")))?;
            }
        }
        match self {
            Self::Running(file) => started.cluster_file.clone_from(file),
            Self::Script(script) => {
                run(pinned(cores, "sh").args(script_call(script, "up", folder)))?
            }
            Self::Cairn { .. } => started.start_dev("", cores)?,
        }
        Ok(started)
    }

    /// Starts Cairn on whatever is in `folder`, and leaves that there afterwards.
    pub fn resume(&self, folder: &Path, cores: &str) -> Result<Started> {
        std::fs::create_dir_all(folder)?;
        let mut started = self.in_folder(folder, true);
        started.restart_dev("", cores).map(|()| started)
    }

    fn in_folder(&self, folder: &Path, kept: bool) -> Started {
        let cluster_file = folder.join("cluster.json");
        Started { cluster_file, folder: folder.into(), kept, store: self.clone(), dev: None }
    }
}

fn script_call(script: &str, verb: &str, folder: &Path) -> [String; 3] {
    ["-c".into(), format!("{script} {verb} \"$0\" >&2"), folder.display().to_string()]
}

impl Started {
    /// Stops Cairn, and starts it on the same data with `more_options`.
    pub fn restart_dev(&mut self, more_options: &str, cores: &str) -> Result<()> {
        self.stop_dev()?;
        let _unless_it_is_gone = std::fs::remove_file(&self.cluster_file);
        self.start_dev(more_options, cores)
    }

    fn start_dev(&mut self, more_options: &str, cores: &str) -> Result<()> {
        let Store::Cairn { binary, options, .. } = &self.store else { bail!("this is not Cairn") };
        let log = self.folder.with_extension("log");
        let output = File::create(&log)?;
        let mut dev = pinned(cores, binary);
        dev.args(["dev", "--dir"]).arg(&self.folder);
        dev.args(options.split_whitespace().chain(more_options.split_whitespace()));
        let dev = dev.stdout(output.try_clone()?).stderr(output).spawn();
        let dev = self.dev.insert(dev.context("cannot run taskset")?);
        let deadline = Instant::now() + START_LIMIT;
        while !self.cluster_file.exists() {
            let hopeful = dev.try_wait()?.is_none() && Instant::now() < deadline;
            ensure!(hopeful, "`cairn dev` did not come up; see {}", log.display());
            std::thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    }

    fn stop_dev(&mut self) -> Result<()> {
        if let Some(mut dev) = self.dev.take() {
            if dev.try_wait()?.is_none() {
                kill_process(Pid::from_child(&dev), Signal::TERM)?;
            }
            dev.wait()?;
        }
        Ok(())
    }

    fn stop(&mut self) -> Result<()> {
        self.stop_dev()?;
        if let Store::Script(script) = &self.store {
            run(Command::new("sh").args(script_call(script, "down", &self.folder)))?;
        }
        if self.folder.exists() && !self.kept {
            std::fs::remove_dir_all(&self.folder)?;
        }
        // The next store should not pay for this one's dirty pages.
        run(Command::new("sync").arg("--file-system").args(self.folder.parent()))
    }
}

impl Drop for Started {
    fn drop(&mut self) {
        if let Err(error) = self.stop() {
            eprintln!(
                "could not stop {} in {}: {error:#}",
                self.store.name(),
                self.folder.display()
            );
        }
    }
}
