//! The phases of a run, each spread over threads that share no runtime.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::{TryStreamExt, stream::FuturesUnordered};
use indicatif::ProgressBar;
use rand::Rng;
use rand_distr::Exp1;
use tokio::sync::Semaphore;
use tokio::task::{LocalSet, spawn_local};

use super::alarm::Alarm;
use super::measure::{Kind, Sample, Window};
use super::worker::{Run, Worker};
use crate::client::{Cause, Client, Failure};
use crate::object::scramble;

/// Keeps the clients of a dead node from spinning.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(20);
const FILL_ATTEMPTS: u32 = 8;

pub struct Driver {
    pub run: Arc<Run>,
    pub seed: u64,
    /// How many runs this one resumes. Each makes other choices.
    pub earlier_runs: u64,
    pub threads: usize,
    /// Clients in a closed loop, and so also when filling and emptying.
    pub clients: usize,
}

impl Driver {
    /// Stores an object at every rank from `first` on.
    pub fn fill(&self, first: usize, progress: &ProgressBar) -> Result<()> {
        let next = AtomicUsize::new(first);
        self.on_every_client(0, None, async |worker, client| {
            let population = &worker.run.population;
            loop {
                let rank = next.fetch_add(1, Relaxed);
                if rank >= population.len() {
                    return Ok(());
                }
                put_patiently(worker, client, rank).await.inspect_err(|_| {
                    next.store(population.len(), Relaxed);
                })?;
                progress.inc(1);
            }
        })
    }

    /// Deletes all that the run stored. The keys that could not be deleted are left in `strays`.
    pub fn empty(&self, progress: &ProgressBar) -> Result<()> {
        let Run { population, strays, .. } = &*self.run;
        strays.lock().extend((0..population.len()).map(|rank| population.key_at(rank)));
        self.delete_strays(progress)
    }

    /// The same for only the keys outside the population.
    pub fn delete_strays(&self, progress: &ProgressBar) -> Result<()> {
        let strays = &self.run.strays;
        let keys = std::mem::take(&mut *strays.lock());
        progress.set_length(keys.len() as u64);
        let next = AtomicUsize::new(0);
        let result = self.on_every_client(1, None, async |worker, client| {
            while let Some(&key) = keys.get(next.fetch_add(1, Relaxed)) {
                // The clients of the other nodes do the rest.
                if worker.delete(client, key).await.is_err() {
                    break;
                }
                progress.inc(1);
            }
            Ok(())
        });
        strays.lock().extend(keys.iter().skip(next.into_inner()));
        result
    }

    /// Each client sends its next request when it has the answer to its last.
    pub fn closed_loop(&self, window: Window) -> Result<()> {
        self.on_every_client(2, Some(window), async |worker, client| {
            loop {
                let now = Instant::now();
                if now >= window.end {
                    return Ok(());
                }
                if !worker.operate(client, now).await {
                    tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
                }
            }
        })
    }

    /// Requests arrive at random, whether or not the store keeps up. `rate` says how many a second,
    /// given the time that is left.
    pub fn open_loop(
        &self,
        window: Window,
        rate: impl Fn(Duration) -> u32 + Sync,
        connections: usize,
        patience: Duration,
    ) -> Result<()> {
        let nodes = self.run.setup.target.nodes.len();
        self.on_every_thread(2, Some(window), async |thread, worker| {
            let each = connections.div_ceil(self.threads * nodes);
            let pools: Vec<_> = (0..nodes).map(|node| Rc::new(Pool::new(node, each))).collect();
            let (mut alarm, mut intended) = (Alarm::new()?, Instant::now());
            for pool in pools.iter().cycle().skip(thread) {
                let mean_gap_seconds = self.threads as f64 / f64::from(rate(window.end - intended));
                let gap: f64 = worker.random.borrow_mut().sample(Exp1);
                intended += Duration::from_secs_f64(gap * mean_gap_seconds);
                if intended >= window.end {
                    break;
                }
                alarm.sleep_until(intended).await?;
                spawn_local(Rc::clone(pool).operate(Rc::clone(&worker), intended, patience));
                tokio::task::coop::consume_budget().await;
            }
            Ok(())
        })
    }

    /// Runs `work` once for each client. Clients take the nodes in turn.
    fn on_every_client(
        &self,
        phase: u64,
        window: Option<Window>,
        work: impl AsyncFn(&Worker, &mut Client) -> Result<()> + Sync,
    ) -> Result<()> {
        let setup = &self.run.setup;
        self.on_every_thread(phase, window, async |thread, worker| {
            let client = async |i| {
                work(&worker, &mut Client::new(setup, i % setup.target.nodes.len())).await
            };
            let mine = (thread..self.clients).step_by(self.threads);
            mine.map(client).collect::<FuturesUnordered<_>>().try_collect().await
        })
    }

    /// Runs `work` once on each thread, and waits for it and for the tasks that it spawned.
    fn on_every_thread(
        &self,
        phase: u64,
        window: Option<Window>,
        work: impl AsyncFn(usize, Rc<Worker>) -> Result<()> + Sync,
    ) -> Result<()> {
        let on_thread = |thread: usize| {
            let seed = scramble(self.seed)
                ^ scramble(self.earlier_runs << 40 | phase << 32 | thread as u64);
            let runtime = super::runtime()?;
            let tasks = LocalSet::new();
            tasks
                .block_on(&runtime, work(thread, Rc::new(Worker::new(&self.run, seed, window))))?;
            runtime.block_on(tasks);
            Ok(())
        };
        std::thread::scope(|scope| {
            let spawn = |thread| scope.spawn(move || on_thread(thread));
            let threads: Vec<_> = (0..self.threads).map(spawn).collect();
            threads.into_iter().try_for_each(|thread| {
                thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            })
        })
    }
}

async fn put_patiently(worker: &Worker, client: &mut Client, rank: usize) -> Result<()> {
    for attempt in 1..FILL_ATTEMPTS {
        if worker.overwrite(client, rank).await.is_ok() {
            return Ok(());
        }
        tokio::time::sleep(PAUSE_AFTER_FAILURE * (1 << attempt)).await;
    }
    worker.overwrite(client, rank).await.with_context(|| {
        format!("{} keeps refusing puts: if it is full, use fewer --objects", client.node_name())
    })?;
    Ok(())
}

/// One thread's connections to one node. Each node has its own, so that one which hangs cannot take
/// the connections of the others.
struct Pool {
    node: usize,
    idle: RefCell<Vec<Client>>,
    permits: Semaphore,
}

impl Pool {
    fn new(node: usize, connections: usize) -> Self {
        Self { node, idle: RefCell::default(), permits: Semaphore::new(connections) }
    }

    async fn operate(self: Rc<Self>, worker: Rc<Worker>, intended: Instant, patience: Duration) {
        let setup = &worker.run.setup;
        let deadline = (intended + patience).into();
        let Ok(_permit) = tokio::time::timeout_at(deadline, self.permits.acquire()).await else {
            let result = Err(Failure::unsent(Cause::Backlog));
            return worker.note(Sample {
                kind: Kind::Unsent,
                intended,
                ended: Instant::now(),
                result,
            });
        };
        let idle = self.idle.borrow_mut().pop();
        let mut client = idle.unwrap_or_else(|| Client::new(setup, self.node));
        worker.operate(&mut client, intended).await;
        self.idle.borrow_mut().push(client);
    }
}
