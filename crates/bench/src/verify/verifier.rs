//! Clients that hold a running store against the reference model, in the background.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::join_all;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use super::findings::{Findings, Probe};
use super::prober::{Key, Prober};
use crate::client::{Client, Setup};
use crate::history::Recorder;
use crate::object::{Namespace, scramble};
use crate::sizes::Sizes;
use crate::target::Target;

const MIX: [(Probe, u32); 7] = [
    (Probe::Get, 40),
    (Probe::RangedGet, 10),
    (Probe::Head, 8),
    (Probe::List, 2),
    (Probe::Put, 29),
    (Probe::Multipart, 3),
    (Probe::Delete, 8),
];
/// For a quarter of the requests about a key whose writes were given version ids.
const VERSIONS_MIX: [(Probe, u32); 3] =
    [(Probe::GetVersion, 5), (Probe::ListVersions, 1), (Probe::DeleteVersion, 4)];
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(50);
const SWEEP_CLIENTS: usize = 32;
const THREADS: usize = 4;

/// How hard a [`Verifier`] works, and on what.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Decides the keys, their bytes and each client's choices.
    pub seed: u64,
    /// A client keeps to its node, and has one request in flight.
    pub clients_per_node: usize,
    /// The most requests a second, of all clients together.
    pub rate: f64,
    /// Keys that take half of the requests between them, so that operations on them overlap.
    pub hot_keys: usize,
    /// Keys that take the other half, so that their values have time to get lost.
    pub cold_keys: usize,
    /// The sizes of values.
    pub sizes: Sizes,
    /// How long a request may make no progress.
    pub timeout: Duration,
    /// A file to record the history in.
    pub history: Option<PathBuf>,
}

/// Sends requests and checks their answers until it is stopped or dropped.
pub struct Verifier {
    runtime: Runtime,
    prober: Arc<Prober>,
    clients: Vec<JoinHandle<()>>,
    stopping: Arc<AtomicBool>,
    seed: u64,
    sweeps: AtomicUsize,
}

impl Verifier {
    /// Starts the plan's clients. At least one node must be up.
    pub fn start(target: Target, plan: &Plan) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(THREADS)
            .enable_all()
            .build()?;
        let nodes = target.nodes.len();
        let namespace = Namespace::new("cairn-verify", plan.seed);
        let setup = Arc::new(Setup {
            target,
            namespace,
            timeout: plan.timeout,
            sign_payloads: false,
            has_versions: false.into(),
        });
        let ensure =
            (0..nodes).map(|node| runtime.block_on(Client::new(&setup, node).ensure_bucket()));
        ensure.reduce(Result::or).transpose()?;

        let recorder = plan.history.as_deref().map(Recorder::create).transpose()?;
        let keys = plan.hot_keys + plan.cold_keys;
        let prober = Arc::new(Prober::new(setup, keys, plan.sizes, recorder));
        let stopping = Arc::new(AtomicBool::new(false));
        let count = nodes * plan.clients_per_node;
        let clients = (0..count).map(|i| {
            let visitor = Visitor {
                client: Client::keeping_etags(&prober.setup, i % nodes),
                prober: Arc::clone(&prober),
                random: Xoshiro256PlusPlus::seed_from_u64(scramble(plan.seed) ^ i as u64),
                mean_gap: Duration::from_secs_f64(count as f64 / plan.rate),
                hot_keys: plan.hot_keys,
            };
            runtime.spawn(visitor.run(Arc::clone(&stopping)))
        });
        let clients = clients.collect();
        Ok(Self {
            runtime,
            prober,
            clients,
            stopping,
            seed: plan.seed,
            sweeps: AtomicUsize::new(0),
        })
    }

    /// What has been seen so far.
    pub fn findings(&self) -> Findings {
        self.prober.findings.lock().clone()
    }

    /// Makes one request about every `step`th key through one node, and checks the answers like any
    /// others. Returns how many of the requests failed.
    pub fn sweep(&self, node: usize, probe: Probe, step: usize) -> usize {
        let places = (0..self.prober.key_count()).step_by(step);
        self.sweep_keys(node, probe, places.map(|place| self.prober.key(place)).collect()).len()
    }

    /// Returns the keys whose request failed.
    fn sweep_keys(&self, node: usize, probe: Probe, keys: Vec<Arc<Key>>) -> Vec<Arc<Key>> {
        let (sweep, next) = (self.sweeps.fetch_add(1, Relaxed) as u64, AtomicUsize::new(0));
        let client = async |_| {
            let (mut client, mut failed) =
                (Client::keeping_etags(&self.prober.setup, node), Vec::new());
            loop {
                let at = next.fetch_add(1, Relaxed);
                let Some(key) = keys.get(at) else { break failed };
                let random =
                    &mut Xoshiro256PlusPlus::seed_from_u64(self.seed ^ (sweep << 32 | at as u64));
                if !self.prober.probe(&mut client, key, probe, random).await {
                    failed.push(Arc::clone(key));
                }
            }
        };
        self.runtime.block_on(join_all((0..SWEEP_CLIENTS).map(client))).concat()
    }

    /// Lets the clients finish their requests, and writes out the history. Sweeps still work.
    pub fn stop(&mut self) -> Result<()> {
        self.stopping.store(true, Relaxed);
        for client in self.clients.drain(..) {
            self.runtime.block_on(client)?;
        }
        self.prober.recorder.as_ref().map_or(Ok(()), Recorder::flush)
    }

    /// Deletes the verifier's keys, through whichever nodes work. Returns how many may be left.
    pub(super) fn clean_up(&self) -> usize {
        let mut keys = std::mem::take(&mut *self.prober.retired.lock());
        keys.extend((0..self.prober.key_count()).map(|place| self.prober.key(place)));
        keys.retain(|key| key.was_put());
        let nodes = 0..self.prober.setup.target.nodes.len();
        let left = nodes.fold(keys, |keys, node| self.sweep_keys(node, Probe::Delete, keys));
        self.runtime.block_on(self.prober.setup.delete_versions());
        left.len()
    }

    pub(super) fn runtime(&self) -> &Runtime {
        &self.runtime
    }

    pub(super) fn prober(&self) -> &Arc<Prober> {
        &self.prober
    }
}

/// One client.
struct Visitor {
    client: Client,
    prober: Arc<Prober>,
    random: Xoshiro256PlusPlus,
    mean_gap: Duration,
    hot_keys: usize,
}

impl Visitor {
    async fn run(mut self, stopping: Arc<AtomicBool>) {
        let mut answered = true;
        while !stopping.load(Relaxed) {
            let due = Instant::now() + self.mean_gap.mul_f64(self.random.random_range(0.0..2.0));
            // A client whose node is down leaves the deletes to the others.
            let retired = if answered { self.prober.retired.lock().pop() } else { None };
            answered = match retired {
                Some(key) => self.bury(key).await,
                None => self.visit().await,
            };
            let pause = if answered { Duration::ZERO } else { PAUSE_AFTER_FAILURE };
            let due = due.max(Instant::now() + pause);
            while Instant::now() < due && !stopping.load(Relaxed) {
                tokio::time::sleep_until(due.min(Instant::now() + PAUSE_AFTER_FAILURE).into())
                    .await;
            }
        }
    }

    async fn visit(&mut self) -> bool {
        let Self { client, prober, random, hot_keys, .. } = self;
        let hot = *hot_keys > 0 && (*hot_keys == prober.key_count() || random.random());
        let place =
            random.random_range(if hot { 0..*hot_keys } else { *hot_keys..prober.key_count() });
        prober.retire_if_worn(place);
        let key = prober.key(place);
        let is_about_versions = key.has_versions() && random.random_ratio(1, 4);
        let mix = if is_about_versions { &VERSIONS_MIX[..] } else { &MIX };
        let (probe, _) =
            *mix.choose_weighted(random, |(_, share)| *share).expect("the mix has shares");
        prober.probe(client, &key, probe, random).await
    }

    async fn bury(&mut self, key: Arc<Key>) -> bool {
        // A put that another client has in flight could outlive the delete.
        if Arc::strong_count(&key) > 1 {
            self.prober.retired.lock().insert(0, key);
            return self.visit().await;
        }
        let mut answered =
            self.prober.probe(&mut self.client, &key, Probe::Delete, &mut self.random).await;
        if answered && self.client.version_id().is_some() {
            let name = self.prober.setup.namespace.name(key.id);
            // A key without the right to do this would try for ever.
            let deleted = self.client.delete_versions(&name).await;
            answered = deleted.err().is_none_or(|failure| failure.code() == Some("AccessDenied"));
        }
        if !answered {
            self.prober.retired.lock().push(key);
        }
        answered
    }
}
