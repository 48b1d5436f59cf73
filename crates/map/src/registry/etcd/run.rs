//! Telling etcd's runs apart.
//!
//! A restore brings back every key, lease and counter, so only the members' processes show it. One
//! key names the run and those processes. The run goes on for as long as most of the members
//! are in a process that it names, which is so through an election or a rolling restart. That is most
//! of all that etcd has, since any fewer may be left over from before a restore.
//!
//! If too few members are listed, or show their processes, each client takes etcd to have restarted before its
//! own first check, and begins a run. If too few answer, nothing is known, and nothing is written.

use futures::StreamExt;
use serde::{Deserialize, Serialize};

use super::Etcd;
use super::layout::{decode, encode};
use super::messages::{Compare, KeyValue, Operation, Range};
use super::metrics::{Failure, Look, Process};
use super::raft_index::Term;
use crate::registry::{Error, Registry, Run, RunId};

pub(super) const HIDDEN: &str = "too few of etcd's members show their start times, so each node that \
    starts takes etcd to have restarted; list every member in `registry.etcd`, and if they serve \
    /metrics elsewhere, as with `--listen-client-http-urls`, list those URLs in `registry.etcd_metrics`";

/// More clients than start at once.
const MAX_FORERUNNERS: usize = 4096;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    id: RunId,
    is_vouched: bool,
    /// The last that was seen of each member.
    processes: Vec<Process>,
    /// How many members etcd had. It may be restored with fewer.
    members: usize,
    /// The runs that led up to this one and that nobody vouched for, the latest first. Clients that
    /// see no processes would otherwise end each other's runs for ever.
    forerunners: Vec<RunId>,
    shows_restore: bool,
    /// What the [lead](super::raft_index) of the Raft index was at least, when it was last noted.
    raft_lead: Option<i64>,
    term: Term,
}

/// What the members have said of themselves.
struct Census {
    /// How many etcd has, or were reached and may be members of any etcd, if that is more.
    members: usize,
    listed: usize,
    reached: usize,
    /// At most one for each member.
    seen: Vec<Process>,
    failures: Vec<Failure>,
}

impl Census {
    fn can_tell(&self) -> bool {
        self.seen.len() > self.members / 2
    }

    /// Says so if it is failures that keep this census from telling, and not how etcd is set up.
    /// Members that have never shown their processes may hide them by hanging up.
    fn why_unknown(&self, recorded: &Record) -> Option<String> {
        let example = &self.failures.first().filter(|_| !self.can_tell())?.why;
        let have_shown = recorded.processes.len() > recorded.members / 2;
        // Where not all members are listed, one that is dead must not be waited for.
        let awaited =
            self.failures.iter().filter(|it| it.was_reached || self.listed >= self.members);
        let would_tell = self.seen.len() + awaited.count() > self.members / 2;
        (self.reached < self.listed.div_ceil(2) || (have_shown && would_tell)).then(|| {
            format!(
                "most of etcd's members do not answer at /metrics ({example}), so a node that starts \
                 has to wait; check the network, the nodes' certificate for etcd, and the URLs in \
                 `registry.etcd` and `registry.etcd_metrics`"
            )
        })
    }
}

impl Record {
    /// An earlier release wrote none of the last three fields. A zero is the default of each.
    fn decode(pair: &KeyValue) -> Result<Self, Error> {
        decode(&KeyValue { value: [&pair.value[..], &[0; 4]].concat().into(), ..pair.clone() })
    }

    fn run(&self) -> Run {
        Run { id: self.id, is_vouched: self.is_vouched, shows_restore: self.shows_restore }
    }

    fn vouched(self) -> Self {
        Self { is_vouched: true, shows_restore: false, ..self }
    }

    fn has(&self, process: &Process) -> bool {
        self.processes.iter().any(|it| it.is(process))
    }

    fn has_most_of(&self, census: &Census) -> bool {
        census.seen.iter().filter(|it| self.has(it)).count() > census.members.max(self.members) / 2
    }

    fn have_all_restarted(&self, census: &Census) -> bool {
        census.seen.iter().filter(|it| it.is_none_of(&self.processes)).count() == census.members
    }

    /// `term` was read before the census, so its leader had started by then.
    fn note(&mut self, Census { seen, members, .. }: &Census, term: u64) {
        self.members = *members;
        if term > self.term.number {
            self.term = Term { number: term, has_every_process: false };
        }
        self.term.has_every_process |= seen.len() == *members;
        for process in seen {
            match self.processes.iter_mut().find(|it| it.member == process.member) {
                Some(known) => *known = process.clone(),
                None => self.processes.push(process.clone()),
            }
        }
    }

    fn began_with_or_after(&self, run: RunId) -> bool {
        self.id == run || self.forerunners.contains(&run)
    }
}

impl Etcd {
    pub(super) async fn recorded_run(&self) -> Result<Run, Error> {
        Ok(self.record().await?.0.run())
    }

    pub(super) async fn checked_run(&self) -> Result<Run, Error> {
        loop {
            // First, so that the processes are known to have lasted through this reading.
            let (recorded, unchanged, term) = self.record().await?;
            let census = self.census(&recorded).await?;
            if let Some(why) = census.why_unknown(&recorded) {
                return Err(Error::Unavailable(why));
            }
            let can_tell = census.can_tell();
            let goes_on = match can_tell {
                true => recorded.has_most_of(&census),
                false => self.drawn.lock().is_some_and(|run| recorded.began_with_or_after(run)),
            };
            let mut record = if goes_on { recorded.clone() } else { self.successor(&recorded) };
            // Otherwise a restored member would be put on record under the run before.
            if can_tell || !goes_on {
                record.note(&census, term);
            }
            let is_undone =
                |now| recorded.term.is_undone(now, recorded.have_all_restarted(&census));
            // A read may give too low a term, but never one that is too high.
            if !goes_on && !record.shows_restore && is_undone(term) {
                match self.present_term(&unchanged, self.put(&recorded)).await {
                    Err(Error::Conflict) => continue,
                    now => record.shows_restore = is_undone(now?),
                }
            }
            if !goes_on || record.raft_lead.is_none() {
                self.note_raft_lead(&mut record).await?;
            }
            if record == recorded {
                return Ok(record.run());
            }
            match self.client.transact(vec![unchanged], vec![self.put(&record)]).await {
                Err(Error::Conflict) => continue,
                saved => saved?,
            }
            match (goes_on, can_tell) {
                (true, _) => {}
                _ if record.shows_restore => tracing::warn!("etcd was restored from a snapshot"),
                (false, true) => tracing::info!("etcd has restarted"),
                (false, false) => tracing::warn!("{HIDDEN}"),
            }
            return Ok(record.run());
        }
    }

    /// Whether most members show that `run` goes on. It does not wait for the rest, and notes nothing.
    pub(super) async fn most_are_still_in(&self, run: Run) -> Result<bool, Error> {
        let (recorded, members) = (self.record().await?.0, self.client.voting_members().await?);
        let (mut pages, mut answers) = (self.metrics.looks(&self.client), Vec::new());
        while !recorded.has_most_of(&self.count(&members, &answers)) {
            let Some(answer) = pages.next().await else {
                let census = self.count_without_proxies(&members, &answers).await;
                return Ok(recorded.has_most_of(&census) && recorded.run() == run);
            };
            answers.push(answer);
        }
        Ok(recorded.run() == run)
    }

    pub(super) async fn vouch_for(&self, id: RunId) -> Result<(), Error> {
        loop {
            let (record, unchanged, _) = self.record().await?;
            if record.id != id {
                return Err(Error::Conflict);
            }
            let vouched = record.vouched();
            match self.client.transact(vec![unchanged], vec![self.put(&vouched)]).await {
                Err(Error::Conflict) => {}
                done => return done,
            }
        }
    }

    /// What goes with the founding of a log.
    pub(super) async fn begin_vouched_run(&self) -> Result<Operation, Error> {
        let (recorded, _, term) = self.record().await?;
        let mut record = self.successor(&recorded);
        record.note(&self.census(&recorded).await?, term);
        self.note_raft_lead(&mut record).await?;
        Ok(self.put(&record.vouched()))
    }

    async fn note_raft_lead(&self, record: &mut Record) -> Result<(), Error> {
        if let Some(lead) = self.raft_lead().await? {
            let earlier = record.raft_lead.replace(lead.least);
            record.shows_restore |= earlier.is_some_and(|earlier| lead.most < earlier);
        }
        Ok(())
    }

    /// Whether this client can tell when etcd restarts. If not, its warnings say what to do.
    pub async fn shows_restarts(&self) -> Result<bool, Error> {
        Ok(self.census(&Record::default()).await?.can_tell())
    }

    /// Only the controller checks the run again and again. Another node would keep a warning for good.
    pub(super) async fn look_again(&self) -> Result<(), Error> {
        if !self.warnings().is_empty() {
            self.census(&self.record().await?.0).await?;
            self.raft_lead().await?;
        }
        Ok(())
    }

    async fn census(&self, recorded: &Record) -> Result<Census, Error> {
        let members = self.client.voting_members().await?;
        let looks: Vec<_> = self.metrics.looks(&self.client).collect().await;
        let census = self.count_without_proxies(&members, &looks).await;
        *self.restarts_warning.lock() = (!census.can_tell())
            .then(|| census.why_unknown(recorded).unwrap_or_else(|| HIDDEN.into()));
        Ok(census)
    }

    /// What hangs up may be a member from before a restore, or a proxy with nothing behind it. Only the
    /// first answers a call, and so could have given this client the record.
    async fn count_without_proxies(&self, members: &[u64], looks: &[Look]) -> Census {
        let mut census = self.count(members, looks);
        let certain = members.len().max(looks.iter().flatten().count());
        if census.members > certain {
            census.members = self.client.count_answering().await.clamp(certain, census.members);
        }
        census
    }

    fn count(&self, members: &[u64], looks: &[Look]) -> Census {
        let mut seen: Vec<_> = looks.iter().flatten().flatten().cloned().collect();
        // The pages may be those of some other etcd.
        seen.retain(|process| members.iter().any(|&id| process.is_of(id)));
        seen.sort_by(|a, b| a.member.cmp(&b.member));
        seen.dedup_by(|a, b| a.member == b.member);
        let failures = Vec::from_iter(looks.iter().filter_map(|look| look.clone().err()));
        // A URL at which nothing listens may be that of a member which etcd no longer has.
        let listed = self.metrics.listed();
        let reached = listed - failures.iter().filter(|it| !it.was_reached).count();
        Census { members: members.len().max(reached), listed, reached, seen, failures }
    }

    fn successor(&self, earlier: &Record) -> Record {
        let id = *self.drawn.lock().insert(RunId(rand::random()));
        let forerunners = [earlier.id].into_iter().chain(earlier.forerunners.iter().copied());
        let kept = if earlier.is_vouched { 0 } else { MAX_FORERUNNERS };
        Record {
            id,
            is_vouched: false,
            forerunners: forerunners.take(kept).collect(),
            term: Term::default(),
            ..earlier.clone()
        }
    }

    /// The record, the condition that it is still so, and Raft's term. An earlier release of Cairn left none.
    async fn record(&self) -> Result<(Record, Compare, u64), Error> {
        let key = self.layout.run();
        let mut reply = self.client.range(Range { key: key.clone(), ..Range::default() }).await?;
        let pair = reply.pairs.pop();
        let record = pair.as_ref().map(Record::decode).transpose()?.unwrap_or_default();
        Ok((record, Compare::is(key, pair.map(|it| it.value)), reply.header.raft_term))
    }

    fn put(&self, record: &Record) -> Operation {
        Operation::put(self.layout.run(), encode(record))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_record_of_an_earlier_release_is_read() {
        let earlier = ((RunId(7), true), Vec::<Process>::new(), 3_usize, vec![RunId(5)]);
        let pair = KeyValue { value: encode(&earlier), ..KeyValue::default() };
        let record = Record::decode(&pair).unwrap();
        assert_eq!(record.run(), Run::vouched(RunId(7)));
        assert_eq!(
            (record.members, record.forerunners, record.raft_lead),
            (3, vec![RunId(5)], None)
        );
    }

    #[test]
    fn values_in_etcd_have_the_bytes_of_their_samples() {
        let samples = cairn_samples::Samples::default();
        samples.of::<Record>().of::<(super::super::layout::Record,)>().check("etcd");
    }
}
