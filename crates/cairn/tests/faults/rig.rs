//! A cluster whose disks go through the fault layer, and the clients that watch it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use cairn::WHOLE_PATH;
use cairn_bench::{Findings, Plan, Probe, Sizes, Target, Verifier};

use crate::harness::{Cluster, Signal, eventually, is_running};
use crate::{disks, firewall};

pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;

pub const WITNESS_KEYS: usize = 256;
/// A sweep over every so-manyth witness sends all of its requests at once, and so takes only one
/// timeout if they fail.
pub const FEW: usize = 9;
pub const ALL: usize = 1;

const OPTIONS: [&str; 5] = ["--faults", "--disk-size", "256MiB", "--cache-size", "2MiB"];
/// How many more gets, and puts, show that a node's clients are being served.
const PROGRESS: u64 = 20;

/// Four clients a node, of whose requests half go to three keys.
pub fn load_plan(seed: u64) -> Plan {
    Plan {
        seed,
        clients_per_node: 4,
        rate: 600.0,
        hot_keys: 3,
        cold_keys: 200,
        sizes: Sizes::between(16, 256 << 10),
        timeout: Duration::from_secs(20),
        history: None,
    }
}

pub struct Rig {
    /// Clients that keep the cluster busy. They come first, to be dropped before it.
    pub loads: Vec<Verifier>,
    /// Keys that only a test's own sweeps touch, so that no later put can hide the loss of one.
    pub witnesses: Verifier,
    pub cluster: Cluster,
    /// The nodes that a test has ended. Any other that ends has crashed.
    ended: BTreeSet<usize>,
}

impl Rig {
    /// A cluster under the usual load, with a value in every witness.
    pub fn start(options: &[&str]) -> Self {
        let mut rig = Self::idle(options);
        rig.add_load(&load_plan(1));
        rig.expect_progress(&rig.nodes());
        rig
    }

    pub fn idle(options: &[&str]) -> Self {
        let cluster = Cluster::dev(&[&OPTIONS, options].concat());
        let plan =
            Plan { clients_per_node: 0, hot_keys: 0, cold_keys: WITNESS_KEYS, ..load_plan(0) };
        let witnesses = Verifier::start(target(&cluster), &plan).unwrap();
        let rig = Self { loads: Vec::new(), witnesses, cluster, ended: BTreeSet::new() };
        rig.expect(A, Probe::Put, ALL);
        rig
    }

    pub fn add_load(&mut self, plan: &Plan) {
        self.loads.push(Verifier::start(target(&self.cluster), plan).unwrap());
    }

    pub fn stop_loads(&mut self) {
        self.loads.iter_mut().for_each(|load| load.stop().unwrap());
    }

    /// What the clients of the latest load have seen.
    pub fn findings(&self) -> Findings {
        self.loads.last().unwrap().findings()
    }

    pub fn nodes(&self) -> Vec<usize> {
        (0..self.cluster.manifest.nodes.len()).collect()
    }

    pub fn others(&self, node: usize) -> Vec<usize> {
        self.nodes().into_iter().filter(|&other| other != node).collect()
    }

    pub fn disks(&self, node: usize) -> Vec<PathBuf> {
        self.cluster.manifest.nodes[node].disks.clone()
    }

    /// Cuts the power of these nodes at one instant, as far as each can tell.
    pub fn kill(&mut self, nodes: &[usize]) {
        self.check();
        nodes.iter().for_each(|&node| self.cluster.signal(node, Signal::STOP));
        for &node in nodes {
            self.cluster.end(node, Signal::KILL);
            self.ended.insert(node);
        }
    }

    pub fn stop_cleanly(&mut self, node: usize) {
        // A process that has only just started has no handler for the signal yet.
        eventually("the node to listen", || self.cluster.admin_text(node, "/metrics"));
        self.cluster.end(node, Signal::TERM);
        self.ended.insert(node);
    }

    pub fn start_nodes(&mut self, nodes: &[usize]) {
        for &node in nodes {
            self.cluster.spawn(node, &[]);
            self.ended.remove(&node);
        }
    }

    /// Until every node says so.
    #[track_caller]
    pub fn wait_until_whole(&self) {
        eventually("the cluster to be whole", || {
            self.check();
            self.nodes()
                .into_iter()
                .try_for_each(|node| self.cluster.admin_text(node, WHOLE_PATH).map(drop))
        });
    }

    /// The sum of a node's metrics whose names begin like this.
    pub fn metric(&self, node: usize, name: &str) -> u64 {
        self.cluster.metric(node, name)
    }

    /// Returns once the node has stopped running, which is later than the signal is sent.
    pub fn pause(&self, node: usize) {
        self.cluster.signal(node, Signal::STOP);
        let threads = format!("/proc/{}/task", self.cluster.pid(node));
        eventually("the node to pause", || {
            let stat =
                |thread: std::fs::DirEntry| std::fs::read_to_string(thread.path().join("stat"));
            let mut stats = std::fs::read_dir(&threads).unwrap().flatten().flat_map(stat);
            stats.find(|stat| stat.contains(") R ")).map_or(Ok(()), Err)
        });
    }

    pub fn resume(&self, node: usize) {
        self.cluster.signal(node, Signal::CONT);
    }

    pub fn wipe(&self, node: usize) {
        self.disks(node).iter().for_each(|disk| disks::wipe(disk));
    }

    /// Sweeps the witnesses. Requests may fail, but no answer may be wrong. Returns how many failed.
    #[track_caller]
    pub fn attempt(&self, node: usize, probe: Probe, step: usize) -> usize {
        let failed = self.witnesses.sweep(node, probe, step);
        self.check();
        failed
    }

    /// Sweeps the witnesses, and no request may fail.
    #[track_caller]
    pub fn expect(&self, node: usize, probe: Probe, step: usize) {
        let failed = self.attempt(node, probe, step);
        assert_eq!(failed, 0, "{probe:?} at node {node}: {}", self.witnesses.findings());
    }

    /// Sweeps the witnesses until no request fails.
    #[track_caller]
    pub fn expect_soon(&self, node: usize, probe: Probe, step: usize) {
        eventually("every request to succeed", || match self.attempt(node, probe, step) {
            0 => Ok(()),
            failed => {
                Err(format!("{failed} × {probe:?} at node {node}: {}", self.witnesses.findings()))
            }
        });
    }

    /// Waits until the latest load has had more gets and more puts served by each of these nodes.
    #[track_caller]
    pub fn expect_progress(&self, nodes: &[usize]) {
        let before = self.findings();
        let served = |findings: &Findings, what| findings.answered.get(&what).copied().unwrap_or(0);
        eventually("clients to be served", || {
            self.check();
            let now = self.findings();
            let mut watched =
                nodes.iter().flat_map(|&node| [(node, Probe::Get), (node, Probe::Put)]);
            match watched.find(|&what| served(&now, what) < served(&before, what) + PROGRESS) {
                Some((node, probe)) => Err(format!("too few of {probe:?} at node {node}: {now}")),
                None => Ok(()),
            }
        });
    }

    /// No answer so far has been wrong, and no node has crashed.
    #[track_caller]
    pub fn check(&self) {
        for node in self.nodes().into_iter().filter(|node| !self.ended.contains(node)) {
            assert!(is_running(self.cluster.pid(node)), "n{} has crashed", node + 1);
        }
        for findings in self.loads.iter().chain([&self.witnesses]).map(Verifier::findings) {
            let first: Vec<_> = findings.violations.iter().take(5).cloned().collect();
            assert!(first.is_empty(), "{findings}\n{}", first.join("\n"));
        }
    }

    /// With the faults lifted, the cluster becomes whole under load, and then every key that any
    /// client ever used reads right through every node.
    #[track_caller]
    pub fn finish(mut self) {
        firewall::heal();
        self.wait_until_whole();
        self.expect_progress(&self.nodes());
        self.stop_loads();
        self.wait_until_whole();
        self.expect_everything_readable(&self.nodes());
        self.loads.iter().for_each(|load| println!("{}", load.findings()));
    }

    #[track_caller]
    pub fn expect_everything_readable(&self, nodes: &[usize]) {
        for verifier in self.loads.iter().chain([&self.witnesses]) {
            for &node in nodes {
                let failed = verifier.sweep(node, Probe::Get, ALL);
                self.check();
                assert_eq!(failed, 0, "gets failed at node {node}: {}", verifier.findings());
            }
        }
    }
}

impl Drop for Rig {
    /// The cluster's folder is about to go, and a failure may never happen again.
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.cluster.admin(&["status"]).unwrap_or_else(|complaint| complaint));
            let name = self.cluster.folder().file_name().unwrap().to_string_lossy();
            let kept = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("failed{name}.log"));
            let logs = self
                .cluster
                .logs()
                .into_iter()
                .map(|(path, log)| format!("---- {}\n{log}", path.display()));
            if std::fs::write(&kept, logs.collect::<String>()).is_ok() {
                eprintln!("The nodes' whole logs are in {}", kept.display());
            }
        }
    }
}

fn target(cluster: &Cluster) -> Target {
    Target::from_cluster_file(cluster.folder(), "faults").unwrap()
}
