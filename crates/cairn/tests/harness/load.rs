//! Clients that put, get and delete in the background, and a check of all that they saw.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, RwLock, RwLockWriteGuard};
use std::thread::JoinHandle;
use std::time::Duration;

use cairn_bench::history::{self, Action, Operation, Outcome, ValueId};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use super::{Cluster, S3, eventually};

const BUCKET: &str = "load";
const CLIENTS_A_NODE: usize = 2;
/// Half are written once, before the clients start. Those show whether old data survives.
const KEYS: u64 = 400;
/// So that the load leaves the machine to the other tests.
const PAUSE: Duration = Duration::from_millis(2);

pub struct Load {
    record: Arc<Record>,
    clients: Vec<JoinHandle<()>>,
}

#[derive(Default)]
struct Record {
    clock: AtomicU64,
    successes: AtomicU64,
    stop: AtomicBool,
    history: Mutex<Vec<Operation>>,
    failures: Mutex<Vec<String>>,
    /// For each node, what its clients hold during a request.
    gates: BTreeMap<usize, RwLock<()>>,
}

impl Load {
    /// Fills a new bucket, and starts clients of each of `nodes`.
    pub fn start(cluster: &Cluster, nodes: &[usize]) -> Self {
        let gates = nodes.iter().map(|&node| (node, RwLock::default())).collect();
        let record = Arc::new(Record { gates, ..Record::default() });
        let s3 = cluster.s3(nodes[0], BUCKET);
        s3.create_bucket().unwrap();
        (0..KEYS).for_each(|key| record.put(&s3, nodes[0], key).unwrap());
        let clients = nodes.repeat(CLIENTS_A_NODE).into_iter().map(|node| {
            let (record, s3) = (record.clone(), cluster.s3(node, BUCKET));
            std::thread::spawn(move || record.run_client(&s3, node))
        });
        Self { clients: clients.collect(), record }
    }

    /// Waits until a few hundred more requests have succeeded.
    pub fn wait_for_progress(&self) {
        let goal = self.record.successes.load(SeqCst) + 300;
        eventually("requests to succeed", || {
            let reached = self.record.successes.load(SeqCst) >= goal;
            if reached {
                Ok(())
            } else {
                Err(format!("{:?}", self.record.failures.lock().unwrap().last()))
            }
        });
    }

    /// Lets the requests to `node` finish, and sends it no more for as long as the guard is kept.
    pub fn drain(&self, node: usize) -> RwLockWriteGuard<'_, ()> {
        self.record.gates[&node].write().unwrap()
    }

    /// Gives the requests that have failed since the last call.
    pub fn take_failures(&self) -> Vec<String> {
        std::mem::take(&mut self.record.failures.lock().unwrap())
    }

    /// Stops the clients, reads every key through `node`, and checks the whole history. Gives the
    /// requests that failed.
    pub fn finish(mut self, cluster: &Cluster, node: usize) -> Vec<String> {
        self.wait_for_progress();
        self.record.stop.store(true, SeqCst);
        self.clients.drain(..).for_each(|client| client.join().unwrap());
        let s3 = cluster.s3(node, BUCKET);
        (0..KEYS).for_each(|key| self.record.get(&s3, node, key).unwrap());
        if let Err(violation) = history::check(&self.record.history.lock().unwrap()) {
            panic!("{violation}");
        }
        self.take_failures()
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.record.stop.store(true, SeqCst);
    }
}

impl Record {
    fn run_client(&self, s3: &S3, node: usize) {
        while !self.stop.load(SeqCst) {
            let _open = self.gates[&node].read().unwrap();
            let key = rand::random_range(0..KEYS);
            let result = match rand::random_range(0..8) {
                0..4 if key < KEYS / 2 => self.put(s3, node, key),
                4 if key < KEYS / 2 => {
                    self.write(node, key, Action::Delete, || s3.delete(&key.to_string()))
                }
                _ => self.get(s3, node, key),
            };
            match result {
                Ok(()) => drop(self.successes.fetch_add(1, SeqCst)),
                Err(failure) => self.failures.lock().unwrap().push(failure),
            }
            std::thread::sleep(PAUSE);
        }
    }

    fn now(&self) -> u64 {
        self.clock.fetch_add(1, SeqCst)
    }

    fn note(&self, node: usize, key: u64, start: u64, action: Action) {
        let operation = Operation { key, node: node as u32, start, end: self.now(), action };
        self.history.lock().unwrap().push(operation);
    }

    fn put(&self, s3: &S3, node: usize, key: u64) -> Result<(), String> {
        let value = ValueId(self.now());
        let put = || s3.put(&key.to_string(), &bytes_of(value));
        self.write(node, key, |outcome| Action::Put(value, outcome), put)
    }

    fn write(
        &self,
        node: usize,
        key: u64,
        action: impl Fn(Outcome) -> Action,
        send: impl Fn() -> Result<(), String>,
    ) -> Result<(), String> {
        let (start, result) = (self.now(), send());
        let outcome = match &result {
            Ok(()) => Outcome::Acknowledged,
            Err(error) if error.contains("<Code>") => Outcome::Failed,
            Err(_) => Outcome::Unknown,
        };
        self.note(node, key, start, action(outcome));
        result
    }

    fn get(&self, s3: &S3, node: usize, key: u64) -> Result<(), String> {
        let start = self.now();
        let value = s3.get(&key.to_string())?.map(|bytes| {
            let value = ValueId(u64::from_le_bytes(*bytes.first_chunk().unwrap()));
            assert!(bytes == bytes_of(value), "key {key} has bytes that nobody put");
            value
        });
        self.note(node, key, start, Action::Get(value));
        Ok(())
    }
}

/// Mostly a few kilobytes; now and then enough to be streamed.
fn bytes_of(ValueId(value): ValueId) -> Vec<u8> {
    let mut random = SmallRng::seed_from_u64(value);
    let longest = if random.next_u32() % 100 == 0 { 2 << 20 } else { 16 << 10 };
    let mut bytes = vec![0; 8 + random.next_u32() as usize % longest];
    random.fill_bytes(&mut bytes);
    bytes[..8].copy_from_slice(&value.to_le_bytes());
    bytes
}
