//! Random faults, one after another, for a given time. `cargo xtask soak` runs these for an hour.
//!
//! The seed decides the faults and the clients' choices. The timing of real processes it cannot.

mod fault;

use std::time::{Duration, Instant, SystemTime};

use cairn_bench::{Plan, Probe, Sizes};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::firewall::{self, Party};
use crate::harness::EtcdCluster;
use crate::isolation::isolated;
use crate::rig::{A, ALL, Rig, load_plan};
use fault::{Fault, LOSSES, OUTAGES, linger};

/// With one node faulty, the clients of each other node get a get and a put through this often.
const LONGEST_SILENCE: Duration = Duration::from_secs(3);
/// Long enough that a node is sometimes given up for dead, and its partitions rebuilt elsewhere.
const LONGEST_FAULT: Duration = Duration::from_secs(12);
/// Background work is hurried, so that rebuilds, scrubs and the dropping of tombstones meet faults.
const SETTINGS: [&str; 3] =
    ["cluster.rebuild_after=5s", "cluster.seal_every=10s", "cluster.scrub_every=30s"];

#[derive(Clone, Copy, Debug)]
enum Episode {
    /// One node is faulty, and the others must go on serving.
    Single(Fault),
    /// Outages come and go on several nodes at once, with no time to heal in between.
    Storm,
    /// A storm that begins as one node comes back empty.
    StormAfterLoss,
    PowerCut,
    RegistryCutOff,
}

struct Soak {
    rig: Rig,
    random: StdRng,
    longest_silence: Duration,
}

#[test]
fn random_faults_on_three_nodes() {
    isolated(|| soak(3));
}

/// With a node to spare, partitions move.
#[test]
fn random_faults_on_four_nodes() {
    isolated(|| soak(4));
}

fn soak(nodes: u64) {
    let setting = |name, default: &str| std::env::var(name).unwrap_or(default.into());
    // Off by default. `cargo xtask soak` sets these for `--etcd` and `--hdd`, and says when to.
    let is_set = |name| setting(name, "false") == "true";
    let duration = cairn_units::duration(&setting("CAIRN_SOAK_DURATION", "40s")).unwrap();
    let seed: u64 = setting("CAIRN_SOAK_SEED", "1").parse().unwrap();
    println!("{nodes} nodes: faults for {duration:?}, seed {seed}");

    let count = nodes.to_string();
    let mut options: Vec<_> =
        SETTINGS.iter().flat_map(|&set| ["--set", set]).chain(["--nodes", &count]).collect();
    let etcd = is_set("CAIRN_SOAK_ETCD").then(EtcdCluster::start);
    let endpoints = etcd.as_ref().map(|etcd| etcd.endpoints().join(","));
    options.extend(endpoints.iter().flat_map(|endpoints| ["--etcd", endpoints]));
    options.extend(is_set("CAIRN_SOAK_HDD").then_some(["--disk-profile", "hdd"]).iter().flatten());
    let random = StdRng::seed_from_u64(seed ^ (nodes << 56));
    let mut soak = Soak { rig: Rig::idle(&options), random, longest_silence: Duration::ZERO };
    soak.start_loads();

    // Dealt from a deck, so that every kind has had a turn before any has a second.
    let (started, mut deck, mut episodes) = (Instant::now(), Vec::new(), 0);
    while started.elapsed() < duration {
        if deck.is_empty() {
            deck.extend(OUTAGES.into_iter().chain(LOSSES).map(Episode::Single));
            deck.extend([Episode::Storm; 3]);
            deck.extend([Episode::StormAfterLoss, Episode::PowerCut, Episode::RegistryCutOff]);
            deck.shuffle(&mut soak.random);
        }
        soak.play(deck.pop().unwrap());
        episodes += 1;
    }
    let Soak { rig, longest_silence, .. } = soak;
    rig.finish();
    println!("{nodes} nodes: {episodes} episodes passed; longest silence {longest_silence:.2?}");
}

impl Soak {
    /// About a third of the disks is live, and they are overwritten every minute or so.
    fn start_loads(&mut self) {
        let large = Plan {
            clients_per_node: 1,
            rate: 3.0,
            hot_keys: 0,
            cold_keys: 6,
            sizes: Sizes::between(1 << 20, 12 << 20),
            ..load_plan(self.random.random())
        };
        let small = Plan {
            rate: 500.0,
            cold_keys: 2000,
            sizes: Sizes::between(16, 1 << 20),
            ..load_plan(self.random.random())
        };
        for plan in [large, small] {
            self.rig.add_load(&plan);
            assert_eq!(self.rig.loads.last().unwrap().sweep(A, Probe::Put, ALL), 0);
        }
        self.rig.wait_until_whole();
    }

    /// Begins and ends with the cluster whole.
    fn play(&mut self, episode: Episode) {
        let nodes = self.rig.nodes();
        let (victim, began) = (*nodes.choose(&mut self.random).unwrap(), Instant::now());
        self.say(&format!("{episode:?}, n{}", victim + 1));
        let Self { rig, random, .. } = self;
        match episode {
            Episode::Single(fault) => {
                fault.begin(rig, victim, random);
                linger(LONGEST_FAULT, random);
                fault.end(rig, victim);
            }
            Episode::Storm => self.storm(),
            Episode::StormAfterLoss => {
                Fault::DeletedAllDisks.begin(rig, victim, random);
                Fault::DeletedAllDisks.end(rig, victim);
                self.storm();
            }
            Episode::PowerCut => {
                rig.kill(&nodes);
                rig.start_nodes(&nodes);
            }
            Episode::RegistryCutOff => {
                firewall::cut(Party::Registry, Party::Everybody);
                linger(LONGEST_FAULT, random);
                firewall::heal();
            }
        }
        let lifted = began.elapsed();
        self.rig.check();
        self.rig.wait_until_whole();
        self.rig.expect_progress(&nodes);
        // The first time that it says so may be before it has noticed the fault.
        self.rig.wait_until_whole();
        let whole = began.elapsed() - lifted;

        let (silence, node, probe) = self.longest_silence_since(began, victim);
        let moved =
            nodes.iter().map(|&node| self.rig.metric(node, "cairn_disk_moved_bytes")).sum::<u64>();
        self.say(&format!(
            "  lifted after {lifted:.1?}, whole {whole:.1?} later; others silent for {silence:.2?}; \
             the running nodes have moved {} MiB to reclaim space",
            moved >> 20
        ));
        if let Episode::Single(_) = episode {
            let findings = self.rig.findings();
            assert!(
                silence < LONGEST_SILENCE,
                "no {probe:?} at n{} for {silence:?}: {findings}",
                node + 1
            );
            self.longest_silence = self.longest_silence.max(silence);
        }
        // Some of what no client has touched for long, and a few new values among it.
        self.rig.attempt(victim, Probe::Get, self.random.random_range(1..8));
        self.rig.attempt(victim, Probe::Put, self.random.random_range(16..64));
    }

    fn storm(&mut self) {
        let mut faults = vec![None::<Fault>; self.rig.nodes().len()];
        for _ in 0..self.random.random_range(4..12) {
            let node = self.random.random_range(0..faults.len());
            match faults[node].take() {
                Some(fault) => self.lift(fault, node),
                None => {
                    let fault = *OUTAGES.choose(&mut self.random).unwrap();
                    self.say(&format!("  n{} {fault:?}", node + 1));
                    fault.begin(&mut self.rig, node, &mut self.random);
                    faults[node] = Some(fault);
                }
            }
            linger(LONGEST_FAULT / 4, &mut self.random);
        }
        for (node, fault) in faults.into_iter().enumerate() {
            fault.into_iter().for_each(|fault| self.lift(fault, node));
        }
    }

    fn lift(&mut self, fault: Fault, node: usize) {
        self.say(&format!("  n{} no longer {fault:?}", node + 1));
        fault.end(&mut self.rig, node);
    }

    /// Over all nodes but the victim, with the node and the kind of request that it was of.
    fn longest_silence_since(&self, began: Instant, victim: usize) -> (Duration, usize, Probe) {
        let findings = self.rig.findings();
        let silences = findings.silences(Instant::now()).filter(|silence| silence.node != victim);
        let length =
            |time: std::ops::Range<Instant>| time.end.duration_since(time.start.max(began));
        silences.map(|silence| (length(silence.time), silence.node, silence.probe)).max().unwrap()
    }

    /// With the time, to lay beside the nodes' logs.
    fn say(&self, what: &str) {
        let now = humantime::format_rfc3339_millis(SystemTime::now());
        println!("{now} {} nodes: {what}", self.rig.nodes().len());
    }
}
