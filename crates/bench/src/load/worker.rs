//! One thread's part in a run: it makes the requests, judges the answers, and notes the times.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;

use super::deck::Deck;
use super::measure::{Kind, Measurements, Sample, Success, Window};
use super::population::Population;
use super::workload::{Choice, Sampler};
use crate::client::{Client, Failure, Seen, Setup, outcome};
use crate::history::{Action, Clock, Operation, Recorder};
use crate::object::Value;

/// Samples are handed over in batches, so that threads seldom meet at the lock.
const BATCH_SAMPLES: usize = 128;
const BATCH_AGE: Duration = Duration::from_millis(200);

/// What the threads of a run share.
pub struct Run {
    pub setup: Arc<Setup>,
    pub sampler: Sampler,
    pub population: Population,
    pub deck: Option<Mutex<Deck>>,
    pub measurements: Mutex<Measurements>,
    /// Keys outside the population that may hold an object.
    pub strays: Mutex<Vec<u64>>,
    pub clock: Clock,
    pub recorder: Option<Recorder>,
}

pub struct Worker {
    pub run: Arc<Run>,
    pub random: RefCell<Xoshiro256PlusPlus>,
    /// `None` while the store is being filled or emptied.
    window: Option<Window>,
    /// Keys that new puts have pushed out of the population.
    displaced: RefCell<Vec<u64>>,
    samples: RefCell<Vec<Sample>>,
}

impl Worker {
    pub fn new(run: &Arc<Run>, seed: u64, window: Option<Window>) -> Self {
        Self {
            run: Arc::clone(run),
            random: RefCell::new(Xoshiro256PlusPlus::seed_from_u64(seed)),
            window,
            displaced: RefCell::default(),
            samples: RefCell::default(),
        }
    }

    /// Performs the workload's next operation, and says whether it succeeded.
    pub async fn operate(&self, client: &mut Client, intended: Instant) -> bool {
        let choice = self.run.sampler.choice(&mut *self.random.borrow_mut());
        let (kind, result) = match choice {
            Choice::Get { rank } => (Kind::Get, self.get(client, rank).await),
            Choice::Overwrite { rank } => (Kind::Put, self.overwrite(client, rank).await),
            Choice::Turnover => {
                let displaced = self.displaced.borrow_mut().pop();
                match displaced {
                    Some(key) => (Kind::Delete, self.delete(client, key).await),
                    None => (Kind::Put, self.put_at_any_rank(client).await),
                }
            }
        };
        let succeeded = result.is_ok();
        self.note(Sample { kind, intended, ended: Instant::now(), result });
        succeeded
    }

    pub fn note(&self, sample: Sample) {
        let now = sample.ended;
        let mut samples = self.samples.borrow_mut();
        samples.push(sample);
        if samples.len() >= BATCH_SAMPLES || now - samples[0].ended > BATCH_AGE {
            self.hand_over(&mut samples);
        }
    }

    fn hand_over(&self, samples: &mut Vec<Sample>) {
        if let Some(window) = self.window {
            let mut measurements = self.run.measurements.lock();
            samples.drain(..).for_each(|sample| measurements.record(window, sample));
        }
    }

    async fn get(&self, client: &mut Client, rank: usize) -> Result<Success, Failure> {
        let Run { population, setup, measurements, .. } = &*self.run;
        let (read, start) = (population.begin_read(rank), Instant::now());
        let (seen, first_byte) = client.get(read.key()).await?;
        if let Err(what) = population.end_read(&read, &seen) {
            let (name, node) = (setup.namespace.name(read.key()), client.node_name());
            measurements.lock().record_wrong_answer(format!("{name} from {node}: {what}"));
        }
        let value = if let Seen::Intact(value) = seen { Some(value) } else { None };
        if !matches!(seen, Seen::Corrupt(_)) {
            self.record(client, read.key(), start, Action::Get(value.map(Value::id)));
        }
        let size_bytes = value.map_or(0, |value| value.size_bytes);
        Ok(Success { size_bytes, first_byte: Some(first_byte) })
    }

    pub async fn overwrite(&self, client: &mut Client, rank: usize) -> Result<Success, Failure> {
        let put = self.run.population.begin_overwrite(rank);
        let result = self.put(client, put.key, put.generation).await;
        if let Ok(success) = &result {
            self.reuse_size(self.run.population.resize(rank, success.size_bytes));
        }
        self.run.population.end_overwrite(put, result.is_ok());
        result
    }

    /// The rank is drawn at random, so it is independent of age.
    async fn put_at_any_rank(&self, client: &mut Client) -> Result<Success, Failure> {
        let key = self.run.population.new_key();
        let result = self.put(client, key, 0).await;
        if result.as_ref().is_err_and(|failure| failure.sent) {
            self.run.strays.lock().push(key);
        }
        let success = result?;
        let rank = self.run.sampler.displaced_rank(&mut *self.random.borrow_mut());
        let (displaced, size_bytes) = self.run.population.displace(rank, key, success.size_bytes);
        self.displaced.borrow_mut().push(displaced);
        self.reuse_size(size_bytes);
        Ok(success)
    }

    fn next_size(&self) -> u64 {
        let (Run { sampler, deck, .. }, random) = (&*self.run, &mut *self.random.borrow_mut());
        match deck {
            Some(deck) => deck.lock().draw(random, |random| sampler.size_bytes(random)),
            None => sampler.size_bytes(random),
        }
    }

    fn reuse_size(&self, size_bytes: Option<u64>) {
        if let (Some(deck), Some(size_bytes)) = (&self.run.deck, size_bytes) {
            deck.lock().put_back(size_bytes);
        }
    }

    async fn put(
        &self,
        client: &mut Client,
        key: u64,
        generation: u32,
    ) -> Result<Success, Failure> {
        let size_bytes = self.next_size();
        let (value, start) = (Value { generation, size_bytes }, Instant::now());
        let result = client.put(key, value, self.run.sampler.upload_for(size_bytes)).await;
        self.record(client, key, start, Action::Put(value.id(), outcome(&result)));
        self.reuse_size(result.is_err().then_some(size_bytes));
        result.map(|()| Success { size_bytes, first_byte: None })
    }

    pub async fn delete(&self, client: &mut Client, key: u64) -> Result<Success, Failure> {
        let start = Instant::now();
        let result = client.delete(key).await;
        self.record(client, key, start, Action::Delete(outcome(&result)));
        if result.is_err() {
            self.run.strays.lock().push(key);
        }
        result.map(|()| Success { size_bytes: 0, first_byte: None })
    }

    fn record(&self, client: &Client, key: u64, start: Instant, action: Action) {
        let Run { clock, recorder, .. } = &*self.run;
        if let Some(recorder) = recorder {
            let (start, end) = (clock.nanos(start), clock.nanos(Instant::now()));
            recorder.record(&Operation { key, node: client.node() as u32, start, end, action });
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.hand_over(&mut self.samples.borrow_mut());
        self.run.strays.lock().append(self.displaced.get_mut());
    }
}
