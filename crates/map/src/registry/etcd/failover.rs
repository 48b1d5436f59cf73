//! Choosing the member of etcd that gets a call, and leaving one that will not answer it.
//!
//! A late call alone shows nothing, as it may be large or wait for a slow disk. So its member is then
//! probed, with a call that needs neither disk nor quorum. This decides only where a call is sent.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::select_all;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};
use tonic::transport::Channel;
use tonic::{Code, Status};

use super::client::{MEMBER_LIST, MEMBER_TIMEOUT, Replied, root_cause, unary};
use super::messages::MemberList;
use crate::registry::Error;

/// A call or a probe is late after so long. A silent member is left after three of these.
const LATE: Duration = Duration::from_millis(50);
/// All late calls share a probe for so long.
const PROBE_EVERY: Duration = Duration::from_millis(100);
/// So many probes may come at that pace, which outlasts an election.
const PROBE_BURST: u32 = 30;
/// Their pace after that. An etcd that is only overloaded makes every node's calls late.
const PROBE_STEADILY_EVERY: Duration = Duration::from_secs(2);
/// What a member answers to the reads that it had passed to the last leader.
const LEADER_CHANGED: &str = "etcdserver: leader changed";

pub(super) struct Members {
    all: Vec<Member>,
    /// The one to try first.
    current: watch::Sender<usize>,
    /// The Raft term of the last reply, or zero.
    term: AtomicU64,
}

struct Member {
    url: String,
    channel: Channel,
    /// What its last probe found. Held during a probe.
    probed: Mutex<Option<(Pace, Serving)>>,
}

/// When a member may be probed again: a token bucket.
#[derive(Clone, Copy)]
struct Pace {
    next: Instant,
    /// When the bucket is full again.
    full: Instant,
}

impl Pace {
    fn after_probe(last: Option<Self>, now: Instant) -> Self {
        let full = last.map_or(now, |it| it.full.max(now)) + PROBE_STEADILY_EVERY;
        let wait = (full - now).saturating_sub(PROBE_STEADILY_EVERY * PROBE_BURST);
        Self { next: now + wait.max(PROBE_EVERY), full }
    }
}

/// A member that answers and has a leader.
#[derive(Clone, Copy)]
struct Serving {
    index: usize,
    term: u64,
}

enum Attempt<T> {
    Ended(Result<T, Status>),
    /// It is lost, and had better be sent to this member, which may be the same.
    Resend(usize),
}

impl Members {
    /// Takes each member's URL and channel. There must be one at least.
    pub(super) fn new(members: Vec<(String, Channel)>, first: usize) -> Self {
        let member = |(url, channel)| Member { url, channel, probed: Mutex::default() };
        Self {
            current: watch::Sender::new(first % members.len()),
            all: members.into_iter().map(member).collect(),
            term: AtomicU64::default(),
        }
    }

    pub(super) fn channel(&self, index: usize) -> Option<Channel> {
        self.all.get(index).map(|it| it.channel.clone())
    }

    /// Changes when a member has failed us, which is when streams from it are suspect too.
    pub(super) fn failovers(&self) -> watch::Receiver<usize> {
        self.current.subscribe()
    }

    pub(super) fn note_term(&self, term: u64) {
        self.term.store(term, Relaxed);
    }

    /// Tries `call` on each member until one answers, and resends it as many times more at most.
    pub(super) async fn on_any<T, F: Future<Output = Result<T, Status>>>(
        &self,
        call: impl Fn(Channel) -> F,
    ) -> Result<Replied<T>, Error> {
        let (first, count) = (*self.current.borrow(), self.all.len());
        let mut queue = VecDeque::from_iter((first..count).chain(0..first));
        let (mut failures, mut resends) = (Vec::new(), 0);
        while let Some(index) = queue.pop_front() {
            let Member { url, channel, .. } = &self.all[index];
            match self.attempt(index, call(channel.clone()), resends < count).await {
                Attempt::Ended(Ok(reply)) => {
                    return Ok(Replied { reply, repeated: resends > 0 || !failures.is_empty() });
                }
                Attempt::Ended(Err(status)) => {
                    failures.push(format!("{url}: {}", root_cause(&status)));
                    if matches!(status.code(), Code::OutOfRange | Code::NotFound) {
                        break; // About the request, so every member would say the same.
                    }
                }
                Attempt::Resend(to) => {
                    resends += 1;
                    queue.retain(|&it| it != to);
                    queue.push_front(to);
                }
            }
            let next = queue.front().copied().unwrap_or((index + 1) % count);
            self.current.send_if_modified(|current| {
                *current == index && std::mem::replace(current, next) != next
            });
        }
        Err(Error::Unavailable(failures.join("; ")))
    }

    async fn attempt<T>(
        &self,
        index: usize,
        call: impl Future<Output = Result<T, Status>>,
        may_resend: bool,
    ) -> Attempt<T> {
        let term = self.term.load(Relaxed);
        tokio::select! {
            biased;
            outcome = timeout(MEMBER_TIMEOUT, call) => match outcome {
                Ok(Err(it)) if may_resend && it.message() == LEADER_CHANGED => Attempt::Resend(index),
                Ok(outcome) => Attempt::Ended(outcome),
                Err(_) => Attempt::Ended(Err(Status::deadline_exceeded("no answer in time"))),
            },
            to = self.until_lost(index, term), if may_resend => Attempt::Resend(to),
        }
    }

    /// Gives the member to turn to, once a call that went to `index` in `term` is not worth waiting for.
    /// A member never answers a write that it passed to a leader which then died.
    async fn until_lost(&self, index: usize, term: u64) -> usize {
        loop {
            sleep(LATE).await;
            let mut probed = self.all[index].probed.lock().await;
            let serving = match *probed {
                Some((pace, serving)) if Instant::now() < pace.next => serving,
                last => {
                    let serving = Box::pin(self.find_serving(index)).await;
                    // A member that is found silent must not be taken for silent for long.
                    let last = last.map(|it| it.0).filter(|_| serving.index == index);
                    probed.insert((Pace::after_probe(last, Instant::now()), serving)).1
                }
            };
            if serving.index != index || (term > 0 && serving.term > term) {
                return serving.index;
            }
        }
    }

    /// Gives `preferred`, unless another answers much sooner.
    async fn find_serving(&self, preferred: usize) -> Serving {
        let race = (0..self.all.len()).map(|step| async move {
            let index = (preferred + step) % self.all.len();
            if index == preferred {
                return self.until_serving(index).await.0;
            }
            sleep(LATE).await;
            let (serving, took) = self.until_serving(index).await;
            // If all are slow, or this machine is, none is left for being a little slower.
            sleep(LATE + took).await;
            serving
        });
        select_all(race.map(Box::pin)).await.0
    }

    /// Also gives how long the probe that it answered took.
    async fn until_serving(&self, index: usize) -> (Serving, Duration) {
        let first = Instant::now();
        loop {
            let (began, channel) = (Instant::now(), self.all[index].channel.clone());
            if let Ok(MemberList { header, .. }) = unary(channel, MEMBER_LIST, ()).await {
                self.note_term(header.raft_term);
                return (Serving { index, term: header.raft_term }, began.elapsed());
            }
            // Every node asks every member meanwhile, and they have a leader to elect.
            sleep(LATE.max(first.elapsed() / 2)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probes_are_quick_through_an_election_and_rare_while_etcd_stays_slow() {
        let (mut now, mut pace) = (Instant::now(), None::<Pace>);
        let mut probes_in = |seconds: u32, is_late: bool| {
            let mut probes = 0;
            for _ in 0..seconds * 20 {
                now += LATE;
                if is_late && pace.is_none_or(|it| now >= it.next) {
                    pace = Some(Pace::after_probe(pace, now));
                    probes += 1;
                }
            }
            probes
        };
        assert_eq!(probes_in(3, true), 30);
        assert!((300..=303).contains(&probes_in(600, true)));
        probes_in(62, false);
        assert_eq!(probes_in(3, true), 30);
    }
}
