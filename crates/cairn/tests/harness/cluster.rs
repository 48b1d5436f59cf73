//! A cluster of real processes, from `cairn dev` or from `cairn setup`.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use cairn::{AdminClient, Manifest, READY_PATH, Status, WHOLE_PATH};
use rustix::process::{Pid, kill_process};
use tempfile::TempDir;

use super::{EtcdCluster, Ports, Process, S3, Signal, eventually};

/// The binary under test.
pub fn cairn() -> Command {
    Command::new(env!("CARGO_BIN_EXE_cairn"))
}

/// Dropping it kills every process and removes every file. Nodes are counted from zero.
pub struct Cluster {
    /// Its `cluster.json`.
    pub manifest: Manifest,
    dev: Option<Process>,
    /// The binary that runs `dev`.
    program: PathBuf,
    /// The nodes that were not started by `dev`.
    own: BTreeMap<usize, Process>,
    folder: TempDir,
    ports: Ports,
}

impl Cluster {
    /// Runs `cairn dev` with `options` on a fresh folder and free ports, until it is whole.
    /// Disks are of 256 MiB unless `options` say otherwise.
    pub fn dev(options: &[&str]) -> Self {
        Self::dev_of(cairn().get_program().as_ref(), options)
    }

    /// The same, with another build of Cairn.
    pub fn dev_of(program: &Path, options: &[&str]) -> Self {
        let mut cluster = Self::empty();
        cluster.program = program.into();
        let small = ["--disk-size", "256MiB"];
        let size = if options.contains(&small[0]) { &[][..] } else { &small };
        cluster.start_dev(&[options, size].concat());
        cluster.wait_until_whole();
        cluster
    }

    /// The folder that is packed in `archive`, with nothing running.
    pub fn unpacked(archive: &Path) -> Self {
        let cluster = Self::empty();
        let mut unpack = Command::new("tar");
        unpack.arg("--no-same-owner").arg("-xzf").arg(archive).current_dir(cluster.folder());
        succeeded(unpack.output().unwrap()).unwrap();
        cluster
    }

    /// Runs `cairn dev` on the folder that is packed in `archive`, until it is whole.
    pub fn dev_from(archive: &Path) -> Self {
        Self::dev_from_with(archive, &[])
    }

    /// The same, with further `options`.
    pub fn dev_from_with(archive: &Path, options: &[&str]) -> Self {
        let mut cluster = Self::unpacked(archive);
        cluster.start_dev(options);
        cluster.wait_until_whole();
        cluster
    }

    /// Runs `cairn setup` for `nodes` nodes of two disks, and starts none.
    pub fn set_up(etcd: &EtcdCluster, nodes: usize) -> Self {
        Self::set_up_with(etcd, nodes, &[])
    }

    /// The same, with further `options`.
    pub fn set_up_with(etcd: &EtcdCluster, nodes: usize, options: &[&str]) -> Self {
        let mut cluster = Self::empty();
        cluster.list_hosts(nodes);
        cluster.run_setup(etcd, options);
        cluster
    }

    /// As an operator would bring up a cluster on several machines.
    pub fn on_etcd(etcd: &EtcdCluster, nodes: usize) -> Self {
        Self::on_etcd_with(etcd, nodes, &[])
    }

    /// The same, with further `options` for `cairn setup`.
    pub fn on_etcd_with(etcd: &EtcdCluster, nodes: usize, options: &[&str]) -> Self {
        let mut cluster = Self::set_up_with(etcd, nodes, options);
        (0..nodes).for_each(|node| cluster.spawn(node, &["--format"]));
        (0..nodes).for_each(|node| cluster.wait_until_ready(node));
        cluster.wait_until_whole();
        cluster
    }

    /// A folder with nothing in it.
    pub fn empty() -> Self {
        // Beside the build, because a temporary folder may be in memory, which has no direct I/O.
        let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        Self {
            manifest: Manifest::default(),
            dev: None,
            program: cairn().get_program().into(),
            own: BTreeMap::new(),
            folder,
            ports: Ports::claim(),
        }
    }

    /// Runs `cairn setup` again, with as many hosts as `nodes`.
    pub fn extend(&mut self, etcd: &EtcdCluster, nodes: usize) {
        self.list_hosts(nodes);
        self.run_setup(etcd, &[]);
    }

    fn list_hosts(&self, nodes: usize) {
        let hosts = String::from_iter((0..nodes).map(|node| format!("127.0.0.{}\n", 11 + node)));
        fs::write(self.folder().join("hosts"), hosts).unwrap();
    }

    /// Runs `cairn setup` on the file `hosts` in the folder. Gives all that it printed.
    pub fn run_setup(&mut self, etcd: &EtcdCluster, options: &[&str]) -> String {
        let output = self.setup_command(etcd, options).output().unwrap();
        let warnings = String::from_utf8(output.stderr.clone()).unwrap();
        let printed = warnings + &succeeded(output).unwrap();
        self.manifest = Manifest::load(&self.manifest_path()).unwrap();
        printed
    }

    pub fn setup_command(&self, etcd: &EtcdCluster, options: &[&str]) -> Command {
        let mut command = cairn();
        command.arg("setup").arg(self.folder().join("hosts")).arg("--out").arg(self.folder());
        command.args(["--set", "cluster.stop_notice=0s"]).args(options);
        command.args([
            "--etcd",
            &etcd.endpoints().join(","),
            "--port",
            &self.ports.first.to_string(),
        ]);
        command.args(["--state-dir", "{name}"]);
        if !options.contains(&"--disks") {
            command.args(["--disks", "{name}/disk1,{name}/disk2"]);
        }
        for setting in ["storage.file_size=256MiB".into(), "threads=2".into()]
            .into_iter()
            .chain(etcd.settings())
        {
            command.args(["--set", &setting]);
        }
        command
    }

    /// The folder that holds `cluster.json`.
    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    pub fn manifest_path(&self) -> PathBuf {
        self.folder().join(Manifest::FILE)
    }

    pub fn config_path(&self, node: usize) -> PathBuf {
        self.manifest.nodes[node].command.last().unwrap().into()
    }

    /// `cairn dev` on this cluster's folder and ports.
    pub fn dev_command(&self) -> Command {
        let mut command = Command::new(&self.program);
        command
            .arg("dev")
            .arg("--dir")
            .arg(self.folder())
            .args(["--port", &self.ports.first.to_string()]);
        command
    }

    /// Starts `cairn dev` again, and waits for its `cluster.json`.
    pub fn start_dev(&mut self, options: &[&str]) {
        let (log, manifest) = (self.folder().join("dev.log"), self.manifest_path());
        let _ = fs::remove_file(&manifest);
        let dev = Process::spawn(self.dev_command().args(options), &log);
        let dev = self.dev.insert(dev);
        self.manifest = eventually("cluster.json", || {
            assert_eq!(dev.status(), None, "`cairn dev` ended");
            Manifest::load(&manifest).map_err(|error| format!("{error:#}"))
        });
    }

    /// Stops `cairn dev`, and so every node, cleanly.
    pub fn stop_dev(&mut self) {
        assert!(self.dev.take().unwrap().terminate().success());
    }

    /// Kills `cairn dev`, and so the embedded registry. The nodes run on.
    pub fn kill_dev(&mut self) {
        self.dev = None;
    }

    pub fn pid(&self, node: usize) -> u32 {
        let from_file = || {
            let file = self.manifest.nodes[node].pid_file.as_ref().expect("a running node");
            fs::read_to_string(file).unwrap().trim().parse().unwrap()
        };
        self.own.get(&node).map_or_else(from_file, Process::pid)
    }

    pub fn signal(&self, node: usize, signal: Signal) {
        kill_process(Pid::from_raw(self.pid(node) as i32).unwrap(), signal).unwrap();
    }

    /// Sends a signal that ends a node, and waits until it has ended.
    pub fn end(&mut self, node: usize, signal: Signal) {
        let pid = self.pid(node);
        self.signal(node, signal);
        eventually(
            "a node to end",
            || if is_running(pid) { Err("it runs".into()) } else { Ok(()) },
        );
        if let Some(mut process) = self.own.remove(&node) {
            let status = eventually("its status", || process.status().ok_or_else(String::new));
            assert!(signal == Signal::KILL || status.success(), "it stopped with {status}");
        }
    }

    /// Runs a node's `command` with more `options`, as a tool would, and does not wait.
    pub fn spawn(&mut self, node: usize, options: &[&str]) {
        self.spawn_program(cairn().get_program(), node, options);
    }

    /// The same, with another build.
    pub fn spawn_program(&mut self, program: &OsStr, node: usize, options: &[&str]) {
        let entry = &self.manifest.nodes[node];
        let log = self.folder().join(format!("{}.log", entry.name));
        let process =
            Process::spawn(Command::new(program).args(&entry.command[1..]).args(options), &log);
        if let Some(file) = &entry.pid_file {
            fs::write(file, process.pid().to_string()).unwrap();
        }
        self.own.insert(node, process);
    }

    /// Starts a node that has ended, and waits until it serves.
    pub fn start(&mut self, node: usize) {
        self.spawn(node, &[]);
        self.wait_until_ready(node);
    }

    pub fn wait_until_ready(&self, node: usize) {
        eventually("a node to be ready", || self.admin_text(node, READY_PATH));
    }

    /// Waits until a node takes requests and has judged its disks, whether or not it has a quorum.
    pub fn wait_until_started(&self, node: usize) {
        eventually("a node to start", || match self.admin_text(node, READY_PATH) {
            Err(why) if !why.contains("no quorum") => Err(why),
            _ => Ok(()),
        });
    }

    /// As the first node sees it.
    pub fn wait_until_whole(&self) {
        eventually("the cluster to be whole", || self.admin_text(0, WHOLE_PATH));
    }

    /// Waits until a health check fails, with `words` among its reasons.
    pub fn wait_for_complaint(&self, node: usize, path: &str, words: &str) {
        eventually(words, || match self.admin_text(node, path) {
            Err(why) if why.contains(words) => Ok(()),
            other => Err(format!("{other:?}")),
        });
    }

    /// What a node's admin endpoint has at a path that needs no token, or why not.
    pub fn admin_text(&self, node: usize, path: &str) -> Result<String, String> {
        AdminClient::new(
            &self.manifest.nodes[node].admin,
            "",
            self.manifest.authority_file.as_deref(),
        )
        .text(path)
        .map_err(|error| format!("{error:#}"))
    }

    /// A node's metrics, as they are shown to the holder of `token`.
    pub fn metrics_with(&self, node: usize, token: &str) -> String {
        let Manifest { nodes, authority_file, .. } = &self.manifest;
        AdminClient::new(&nodes[node].admin, token, authority_file.as_deref())
            .text_with_token("/metrics")
            .unwrap()
    }

    /// The sum of a node's metrics that begin with `name`.
    pub fn metric(&self, node: usize, name: &str) -> u64 {
        let page = self.metrics_with(node, &self.manifest.admin_token);
        let lines = page.lines().filter(|line| line.starts_with(name));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
    }

    /// Runs `cairn admin`. Gives its output, or its complaint.
    pub fn admin(&self, arguments: &[&str]) -> Result<String, String> {
        succeeded(
            cairn()
                .arg("admin")
                .arg("--cluster")
                .arg(self.folder())
                .args(arguments)
                .output()
                .unwrap(),
        )
    }

    /// Waits until `cairn admin status` shows what is `wanted`.
    pub fn wait_for_status(&self, what: &str, wanted: impl Fn(&Status) -> bool) -> Status {
        eventually(what, || {
            let status = serde_json::from_str(&self.admin(&["status", "--json"])?).unwrap();
            if wanted(&status) { Ok(status) } else { Err(format!("{status:#?}")) }
        })
    }

    /// A client of `bucket`, through one node.
    pub fn s3(&self, node: usize, bucket: &str) -> S3 {
        S3::new(&self.manifest, node, bucket)
    }

    /// The name and text of each process's log.
    pub fn logs(&self) -> Vec<(PathBuf, String)> {
        let entries = fs::read_dir(self.folder()).unwrap().map(|entry| entry.unwrap().path());
        let paths = entries.map(|path| if path.is_dir() { path.join("log") } else { path });
        let logs = paths.filter(|path| path.to_string_lossy().ends_with("log"));
        logs.filter_map(|path| Some((path.clone(), fs::read_to_string(path).ok()?))).collect()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.dev = None;
        // The nodes of `dev` are not our children. Each writes its id in the lock that it holds.
        for entry in fs::read_dir(self.folder()).unwrap() {
            let lock = entry.unwrap().path().join("lock");
            if fs::File::open(&lock).is_ok_and(|file| file.try_lock_shared().is_err())
                && let Ok(pid) = fs::read_to_string(lock).unwrap().trim().parse()
            {
                let _ = kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL);
            }
        }
        self.own.clear();
        if std::thread::panicking() {
            for (path, log) in self.logs() {
                let lines: Vec<_> = log.lines().collect();
                eprintln!(
                    "---- {}\n{}",
                    path.display(),
                    lines[lines.len().saturating_sub(40)..].join("\n")
                );
            }
        }
    }
}

/// A process that has ended but is not yet reaped does not count.
pub fn is_running(pid: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut states =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
    states.any(|stat| !stat.contains(") Z "))
}

/// A command's output, or its complaint.
pub fn succeeded(output: Output) -> Result<String, String> {
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}
