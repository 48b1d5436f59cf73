//! Telling etcd's runs apart.
//!
//! A restore brings back every key, lease and counter, so only the members' processes show it. One
//! key names the run and those processes. The run goes on for as long as at least half of the members
//! are in a process that it names, which is so through an election or a rolling restart.
//!
//! If the members do not show their processes, each client takes etcd to have restarted before its
//! own first check, and begins a run.

use serde::{Deserialize, Serialize};

use super::Etcd;
use super::layout::{decode, encode};
use super::messages::{Compare, Operation, Range};
use super::metrics::Process;
use crate::registry::{Error, Run, RunId};

/// More clients than start at once.
const MAX_FORERUNNERS: usize = 4096;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    run: Run,
    /// The last that was seen of each member.
    processes: Vec<Process>,
    /// The runs that led up to this one and that nobody vouched for, the latest first. Clients that
    /// see no processes would otherwise end each other's runs for ever.
    forerunners: Vec<RunId>,
}

impl Record {
    fn note(&mut self, seen: &[Process]) {
        for process in seen {
            match self.processes.iter_mut().find(|it| it.member == process.member) {
                Some(known) => *known = process.clone(),
                None => self.processes.push(process.clone()),
            }
        }
    }

    fn began_with_or_after(&self, run: RunId) -> bool {
        self.run.id == run || self.forerunners.contains(&run)
    }
}

impl Etcd {
    pub(super) async fn recorded_run(&self) -> Result<Run, Error> {
        Ok(self.record().await?.0.run)
    }

    pub(super) async fn checked_run(&self) -> Result<Run, Error> {
        loop {
            // First, so that the processes are known to have lasted through this reading.
            let (recorded, unchanged) = self.record().await?;
            let (answers, half) = (self.metrics.processes().await, self.metrics.half());
            let seen: Vec<_> = answers.iter().flatten().cloned().collect();
            let goes_on = if seen.len() >= half {
                seen.iter().filter(|it| recorded.processes.contains(it)).count() >= half
            } else if answers.len() >= half {
                self.drawn.lock().is_some_and(|run| recorded.began_with_or_after(run))
            } else {
                return Err(Error::Unavailable("most of etcd's members do not answer".into()));
            };
            let mut record = if goes_on { recorded.clone() } else { self.successor(&recorded) };
            record.note(&seen);
            if record == recorded {
                return Ok(record.run);
            }
            match self.client.transact(vec![unchanged], vec![self.put(&record)]).await {
                Err(Error::Conflict) => continue,
                saved => saved?,
            }
            match (goes_on, seen.len() >= half) {
                (true, _) => {}
                (false, true) => tracing::info!("etcd has restarted"),
                (false, false) => tracing::warn!(
                    "etcd's members do not show their start times at /metrics, so it is taken to \
                     have restarted"
                ),
            }
            return Ok(record.run);
        }
    }

    pub(super) async fn vouch_for(&self, id: RunId) -> Result<(), Error> {
        loop {
            let (record, unchanged) = self.record().await?;
            if record.run.id != id {
                return Err(Error::Conflict);
            }
            let vouched = Record { run: Run { id, is_vouched: true }, ..record };
            match self.client.transact(vec![unchanged], vec![self.put(&vouched)]).await {
                Err(Error::Conflict) => {}
                done => return done,
            }
        }
    }

    /// What goes with the founding of a log.
    pub(super) async fn begin_vouched_run(&self) -> Result<Operation, Error> {
        let mut record = self.successor(&self.record().await?.0);
        record.note(&Vec::from_iter(self.metrics.processes().await.into_iter().flatten()));
        record.run.is_vouched = true;
        Ok(self.put(&record))
    }

    fn successor(&self, earlier: &Record) -> Record {
        let id = *self.drawn.lock().insert(RunId(rand::random()));
        let forerunners = [earlier.run.id].into_iter().chain(earlier.forerunners.iter().copied());
        let kept = if earlier.run.is_vouched { 0 } else { MAX_FORERUNNERS };
        Record {
            run: Run { id, is_vouched: false },
            processes: earlier.processes.clone(),
            forerunners: forerunners.take(kept).collect(),
        }
    }

    /// The record, and the condition that it is still so. An earlier release of Cairn left none.
    async fn record(&self) -> Result<(Record, Compare), Error> {
        let key = self.layout.run();
        let pair =
            self.client.range(Range { key: key.clone(), ..Range::default() }).await?.pairs.pop();
        let record = pair.as_ref().map(decode).transpose()?.unwrap_or_default();
        Ok((record, Compare::is(key, pair.map(|it| it.value))))
    }

    fn put(&self, record: &Record) -> Operation {
        Operation::put(self.layout.run(), encode(record))
    }
}
