//! Telling etcd's runs apart.
//!
//! A restore brings back every key, lease and counter, so only the members' processes show it. One
//! key names the run and those processes. The run goes on for as long as most of the members
//! are in a process that it names, which is so through an election or a rolling restart. That is most
//! of all that etcd has, since any fewer may be left over from before a restore.
//!
//! If too few members are listed, or show their processes, each client takes etcd to have restarted before its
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
    /// How many members etcd had. It may be restored with fewer.
    members: usize,
    /// The runs that led up to this one and that nobody vouched for, the latest first. Clients that
    /// see no processes would otherwise end each other's runs for ever.
    forerunners: Vec<RunId>,
}

/// What the members have said of themselves.
struct Census {
    /// How many etcd has, or are listed if that is more.
    members: usize,
    answers: usize,
    /// At most one for each member.
    seen: Vec<Process>,
}

impl Record {
    fn has(&self, process: &Process) -> bool {
        self.processes.iter().any(|it| it.is(process))
    }

    fn note(&mut self, Census { seen, members, .. }: &Census) {
        self.members = *members;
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
            let census = self.census().await?;
            let can_tell = census.seen.len() > census.members / 2;
            let goes_on = if can_tell {
                let known = census.seen.iter().filter(|it| recorded.has(it));
                known.count() > census.members.max(recorded.members) / 2
            } else if census.answers >= self.metrics.listed().div_ceil(2) {
                self.drawn.lock().is_some_and(|run| recorded.began_with_or_after(run))
            } else {
                return Err(Error::Unavailable("most of etcd's members do not answer".into()));
            };
            let mut record = if goes_on { recorded.clone() } else { self.successor(&recorded) };
            // Otherwise a restored member would be put on record under the run before.
            if can_tell || !goes_on {
                record.note(&census);
            }
            if record == recorded {
                return Ok(record.run);
            }
            match self.client.transact(vec![unchanged], vec![self.put(&record)]).await {
                Err(Error::Conflict) => continue,
                saved => saved?,
            }
            match (goes_on, can_tell) {
                (true, _) => {}
                (false, true) => tracing::info!("etcd has restarted"),
                (false, false) => tracing::warn!(
                    "too few of etcd's members are listed in `registry.etcd`, or show their start \
                     times at /metrics, so it is taken to have restarted"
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
        record.note(&self.census().await?);
        record.run.is_vouched = true;
        Ok(self.put(&record))
    }

    async fn census(&self) -> Result<Census, Error> {
        let members = self.client.count_members().await?.max(self.metrics.listed());
        let answers = self.metrics.processes(&self.client).await;
        let mut seen: Vec<_> = answers.iter().flatten().cloned().collect();
        seen.sort_by(|a, b| a.member.cmp(&b.member));
        seen.dedup_by(|a, b| a.member == b.member);
        Ok(Census { members, answers: answers.len(), seen })
    }

    fn successor(&self, earlier: &Record) -> Record {
        let id = *self.drawn.lock().insert(RunId(rand::random()));
        let forerunners = [earlier.run.id].into_iter().chain(earlier.forerunners.iter().copied());
        let kept = if earlier.run.is_vouched { 0 } else { MAX_FORERUNNERS };
        Record {
            run: Run { id, is_vouched: false },
            forerunners: forerunners.take(kept).collect(),
            ..earlier.clone()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_in_etcd_have_the_bytes_of_their_samples() {
        let samples = cairn_samples::Samples::default();
        samples.of::<Record>().of::<(super::super::layout::Record,)>().check("etcd");
    }
}
