//! What scenarios are made of: a fresh cluster on half of the cores, and load from the other half.

use std::cell::Cell;
use std::fs::File;
use std::io::{BufRead, BufReader, Lines, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStderr, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::fio::{self, Bandwidth};
use super::mechanical::Setting;
use super::report::Report;
use super::{Ageing, Sitting};
use crate::store::{Started, Store, cores, pinned};

/// Which part of the machine a scenario has.
#[derive(Clone, Copy)]
pub enum Lane {
    Alone,
    /// All but what is [`Self::Aside`]. Hard disks need few cores to load them.
    Main,
    Aside,
    /// Alone, with most of the cores for the servers, whose speed decides how long ageing takes.
    Ageing,
}

/// The machine, as one scenario has it.
pub struct Rig {
    cairn: PathBuf,
    loader: PathBuf,
    pub peers: Vec<Store>,
    pub objects: u64,
    pub setting: Setting,
    dir: PathBuf,
    populations: Option<PathBuf>,
    aged_dir: PathBuf,
    /// Where a cluster keeps its disks.
    data: PathBuf,
    port: u16,
    server_cores: String,
    load_cores: String,
    loads: Cell<u32>,
    /// The other lane begins when this is taken.
    pub(super) ageing: Cell<Option<Ageing>>,
}

/// A running `cairn dev`. Nodes are counted from 0 here, and named from `n1`.
pub struct Cluster<'a> {
    rig: &'a Rig,
    started: Started,
    manifest: Value,
}

/// A running `cairn bench`, which is killed if dropped.
pub struct Load {
    /// When it began to measure.
    pub began: Instant,
    process: Child,
    messages: Lines<BufReader<ChildStderr>>,
    report: PathBuf,
}

impl Rig {
    pub(super) fn new(sitting: &Sitting, scenario: &str, lane: Lane) -> Result<Self> {
        let options = &sitting.options;
        let dir = std::path::absolute(options.dir.join(scenario))?;
        std::fs::create_dir_all(&dir)?;
        let (data, port, servers, load) = match lane {
            Lane::Alone => (dir.join("data"), options.port, 0..4, 4..8),
            Lane::Main => (dir.join("data"), options.port, 0..4, 4..5),
            Lane::Ageing => (dir.join("data"), options.port, 0..6, 6..8),
            Lane::Aside => (options.aged_dir.join("cairn-aged"), options.port + 3, 5..7, 7..8),
        };
        Ok(Self {
            cairn: sitting.cairn.clone(),
            loader: options.load_with.as_ref().unwrap_or(&sitting.cairn).canonicalize()?,
            peers: options.peers.iter().map(|peer| Store::other(peer)).collect(),
            objects: options.objects,
            setting: options.setting.clone(),
            aged_dir: std::path::absolute(&options.aged_dir)?,
            dir,
            populations: options.populations.as_ref().map(std::path::absolute).transpose()?,
            data,
            port,
            server_cores: cores(servers)?,
            load_cores: cores(load)?,
            loads: Cell::new(0),
            ageing: Cell::new(sitting.take_ageing()),
        })
    }

    /// Runs `cairn dev` with `options` until the result is dropped.
    pub fn cluster(&self, options: &str) -> Result<Cluster<'_>> {
        self.start(&self.dev(options))
    }

    /// The same with its folder in memory, and on each node's `devices` if there are any.
    pub fn cluster_in_memory(&self, options: &str, devices: &[&[PathBuf]]) -> Result<Cluster<'_>> {
        let folder = self.in_memory("cluster");
        self.around(self.dev(options).start_on(&folder, devices, &self.server_cores)?)
    }

    /// Runs another `cairn dev` beside one that is in memory, on the next three ports.
    pub fn second_cluster(&self, options: &str) -> Result<Cluster<'_>> {
        self.start(&self.dev_on(self.port + 3, options))
    }

    /// A path in memory that no run on another port uses.
    pub fn in_memory(&self, name: &str) -> PathBuf {
        self.aged_dir.join(format!("cairn-{}-{name}", self.port))
    }

    fn dev(&self, options: &str) -> Store {
        self.dev_on(self.port, options)
    }

    fn dev_on(&self, port: u16, options: &str) -> Store {
        let options = format!("--port {port} {options}");
        Store::Cairn { name: "Cairn".into(), binary: self.cairn.clone(), options }
    }

    /// The same for the `nth` of two that run at once. It is kept, if the user has said where.
    pub fn populous(&self, name: &str, nth: u16, options: &str) -> Result<Cluster<'_>> {
        let options = format!("--port {} {options}", self.port + 3 * nth);
        let store = Store::Cairn { name: name.into(), binary: self.cairn.clone(), options };
        self.around(match &self.populations {
            Some(dir) => store.resume(&dir.join(name), &self.server_cores)?,
            None => store.start(&self.dir.join(name), &self.server_cores)?,
        })
    }

    /// Runs any store until the result is dropped.
    pub fn start(&self, store: &Store) -> Result<Cluster<'_>> {
        self.around(store.start(&self.data, &self.server_cores)?)
    }

    fn around(&self, started: Started) -> Result<Cluster<'_>> {
        let manifest = serde_json::from_slice(&std::fs::read(&started.cluster_file)?)?;
        Ok(Cluster { rig: self, started, manifest })
    }

    /// What the device under the clusters can do just now.
    pub fn device(&self) -> Result<Bandwidth> {
        fio::measure(&self.dir)
    }
}

impl Cluster<'_> {
    /// Stops every node, and starts them again with `options` added.
    pub fn reopen(&mut self, options: &str) -> Result<()> {
        self.started.restart_dev(options, &self.rig.server_cores)
    }

    /// Runs `cairn bench` with `options` to its end.
    pub fn measure(&self, options: &str) -> Result<Report> {
        self.load(options)?.finish()
    }

    /// The most that the cluster serves of the workload in `options`, in operations a second.
    pub fn peak(&self, options: &str) -> Result<f64> {
        let report = self.measure(&format!("{options} --clients 384 --warmup 1s --duration 5s"))?;
        Ok(report.rate())
    }

    /// Starts `cairn bench` with `options`, and returns once it has filled and warmed up.
    pub fn load(&self, options: &str) -> Result<Load> {
        let Rig { loader, dir, load_cores, loads, .. } = self.rig;
        let report = dir.join(format!("load{}.json", loads.replace(loads.get() + 1)));
        let mut bench = pinned(load_cores, loader);
        bench.args(["bench", "--keep", "--cluster"]).arg(&self.started.cluster_file);
        bench.arg("--json").arg(&report).args(options.split_whitespace());
        let mut process = bench.stdout(std::io::stderr()).stderr(Stdio::piped()).spawn()?;
        let messages = BufReader::new(process.stderr.take().context("no pipe")?).lines();
        let mut load = Load { began: Instant::now(), process, messages, report };
        while let Some(message) = load.messages.next().transpose()? {
            if message.starts_with("measuring") {
                load.began = Instant::now();
                return Ok(load);
            }
            eprintln!("{message}");
        }
        bail!("`cairn bench {options}` ended before it measured anything")
    }

    /// Runs `cairn admin` with `arguments`, and gives its answer.
    pub fn admin(&self, arguments: &str) -> Result<Value> {
        self.admin_with(arguments, &[])
    }

    /// The same, with these `variables` in its environment.
    pub fn admin_with(&self, arguments: &str, variables: &[(&str, &str)]) -> Result<Value> {
        let mut admin = Command::new(&self.rig.cairn);
        admin.envs(variables.iter().copied());
        admin.args(["admin", "--json", "--yes", "--cluster"]).arg(&self.started.cluster_file);
        let output = admin.args(arguments.split_whitespace()).stderr(Stdio::inherit()).output()?;
        ensure!(output.status.success(), "`cairn admin {arguments}` failed");
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    /// A function that gives the metrics of the first `nodes` together, on any thread.
    pub fn scraper(&self, nodes: usize) -> Result<impl Fn() -> Result<String> + use<>> {
        let addresses: Vec<_> = (0..nodes).map(|node| self.address(node)).collect::<Result<_>>()?;
        Ok(move || addresses.iter().map(|address| fetch(address, "/metrics")).collect())
    }

    /// Whether a node finds every partition with three synced replicas.
    pub fn is_whole(&self, node: usize) -> Result<bool> {
        Ok(fetch(&self.address(node)?, "/health/whole")?.split(' ').nth(1) == Some("200"))
    }

    /// How long a node takes over a full page of the benchmark's bucket, from `after` on.
    pub fn time_a_page(&self, node: usize, after: &str) -> Result<Duration> {
        let mut curl = self.curl(node, &format!("bench?list-type=2&start-after={after}"))?;
        curl.args(["--write-out", "\n%{time_total}"]);
        let output = String::from_utf8(curl.output().context("this needs curl")?.stdout)?;
        let (page, seconds) = output.rsplit_once('\n').context("curl gave no time")?;
        ensure!(page.matches("<Key>").count() == 1000, "no full page came after {after}");
        Ok(Duration::try_from_secs_f64(seconds.parse()?)?)
    }

    /// Sends an S3 PUT, as of a bucket or one of its settings.
    pub fn put(&self, path: &str, body: &str) -> Result<()> {
        let mut curl = self.curl(0, path)?;
        let output = curl.args(["--request", "PUT", "--data-raw", body]).output();
        let output = output.context("this needs curl")?;
        ensure!(output.status.success(), "PUT /{path}: {}", output.stdout.escape_ascii());
        Ok(())
    }

    /// A signed request to a node.
    fn curl(&self, node: usize, path: &str) -> Result<Command> {
        let (access_key, secret_key) = (self.field("/access_key")?, self.field("/secret_key")?);
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--fail-with-body", "--noproxy", "*"]);
        curl.args(["--aws-sigv4", &format!("aws:amz:{}:s3", self.field("/region")?)]);
        curl.args(["--user", &format!("{access_key}:{secret_key}")]);
        curl.args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]);
        curl.arg(format!("{}/{path}", self.field(&format!("/nodes/{node}/s3"))?));
        Ok(curl)
    }

    /// A text from its `cluster.json`.
    pub fn field(&self, pointer: &str) -> Result<&str> {
        let text = self.manifest.pointer(pointer).and_then(Value::as_str);
        text.with_context(|| format!("no {pointer}"))
    }

    /// That of a node's admin endpoint.
    fn address(&self, node: usize) -> Result<String> {
        let admin = self.manifest["nodes"][node]["admin"].as_str().context("no such node")?;
        Ok(admin.trim_start_matches("http://").into())
    }

    pub fn signal(&self, node: usize, signal: Signal) -> Result<()> {
        Ok(kill_process(self.pid(node)?, signal)?)
    }

    /// Starts a node that was killed. `cairn dev` stops it along with the others.
    pub fn restart(&self, node: usize) -> Result<()> {
        let entry = &self.manifest["nodes"][node];
        let command: Vec<String> = serde_json::from_value(entry["command"].clone())?;
        let log = File::create(self.rig.dir.join("restarted.log"))?;
        let mut start = pinned(&self.rig.server_cores, &command[0]);
        let mut process = start.args(&command[1..]).stdout(log.try_clone()?).stderr(log).spawn()?;
        std::fs::write(self.pid_file(node)?, process.id().to_string())?;
        std::thread::spawn(move || process.wait());
        Ok(())
    }

    /// How many partitions have a seat on one of a node's disks.
    pub fn partitions_on(&self, node: usize) -> Result<u64> {
        let status = self.admin("status")?;
        let disks = status["nodes"][node]["disks"].as_array().context("no disks in the status")?;
        Ok(disks.iter().filter_map(|disk| disk["partitions"].as_u64()).sum())
    }

    /// The file of one of a node's disks.
    pub fn disk(&self, node: usize, disk: usize) -> Result<&Path> {
        self.manifest["nodes"][node]["disks"][disk].as_str().map(Path::new).context("no such disk")
    }

    /// A size from the node's `/proc/PID/status`: `VmRSS` is its memory, `VmHWM` the most it had.
    pub fn memory_mib(&self, node: usize, field: &str) -> Result<f64> {
        let pid = self.pid(node)?.as_raw_nonzero();
        let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
        let line = status.lines().find(|line| line.starts_with(field));
        let kib = line.and_then(|line| line.split_whitespace().nth(1)).context("no such field")?;
        Ok(kib.parse::<f64>()? / 1024.0)
    }

    /// A node's user and system time, which Linux gives in hundredths of a second.
    pub fn cpu_time(&self, node: usize) -> Result<Duration> {
        let pid = self.pid(node)?.as_raw_nonzero();
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let fields = stat.rsplit_once(')').context("no name")?.1.split_whitespace();
        let ticks: u64 = fields.skip(11).take(2).map(str::parse::<u64>).sum::<Result<_, _>>()?;
        Ok(Duration::from_millis(10 * ticks))
    }

    pub fn folder(&self) -> &Path {
        &self.started.folder
    }

    pub fn pid(&self, node: usize) -> Result<Pid> {
        let text = std::fs::read_to_string(self.pid_file(node)?)?;
        Pid::from_raw(text.trim().parse()?).context("not a process id")
    }

    fn pid_file(&self, node: usize) -> Result<&str> {
        self.manifest["nodes"][node]["pid_file"].as_str().context("no such node")
    }
}

fn fetch(address: &str, path: &str) -> Result<String> {
    let mut stream = TcpStream::connect(address)?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
    Ok(std::io::read_to_string(stream)?)
}

impl Load {
    pub fn finish(mut self) -> Result<Report> {
        self.messages.by_ref().map_while(Result::ok).for_each(|message| eprintln!("{message}"));
        ensure!(self.process.wait()?.success(), "`cairn bench` failed, or got a wrong answer");
        Report::load(&self.report)
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        let _usually_ended_already = self.process.kill().and_then(|()| self.process.wait());
    }
}
