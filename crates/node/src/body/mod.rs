//! The bytes of one version of an object, from whichever replica can supply them.

mod source;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use cairn_disk::Priority;
use cairn_map::Presence;
use cairn_store::{Block, Key, Stat};
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt, stream};
use tokio::sync::oneshot;

use self::source::{READ_AHEAD, Source};
use crate::counters::Event;
use crate::message::{Contents, Lease, LeaseId, Op, Refusal, Reply, Response, Window};
use crate::policy::tuning::CACHED_BESIDE_FLASH_BYTES;
use crate::policy::{Cost, Share};
use crate::retry::{Retries, Verdict};
use crate::route::{Route, Seat};
use crate::{ByteRange, Config, Error, Instant, Node};

/// The same from a disk that seeks, while memory is plentiful. It reads so many with one seek.
const LONG_READ_AHEAD: usize = 9;
/// Memory for bodies is plentiful while less than one part in so many is in use.
const PLENTY_SHARE: u64 = 4;
/// A shorter body is not worth a change of source, which wastes what was read ahead.
const LONG_WINDOWS: u64 = READ_AHEAD as u64 + 1;
/// How often in a call's time limit a late source has to show that it is merely busy.
const CHECKS_PER_TIMEOUT: u32 = 20;
/// How long a source is waited for when no other will do. On an overloaded hard disk later windows
/// wait for seconds, and a stream that is cut has to be asked for again from its start.
const LAST_RESORT_TIMEOUTS: u32 = 4;

/// A stream of an object's bytes. It holds a few windows at most, however slowly it is read.
pub struct Body {
    node: Arc<Node>,
    key: Key,
    value: Stat,
    /// No other version will do.
    bound: bool,
    priority: Priority,
    /// Verified, in order, and not yet handed out.
    ready: VecDeque<Block>,
    /// What follows `ready`.
    unread: Range<u64>,
    source: Option<Box<Source>>,
    /// Other members that were asked to hold this version, and when they were last asked.
    standbys: Vec<Source>,
    held_at: Option<Instant>,
    /// It is yet to be seen whether this node's own disk is a better source.
    may_prefer_own_disk: bool,
    share: Option<Share>,
    /// Some member's copy is damaged, so it may be that none has the next window whole.
    has_met_damage: bool,
}

impl Body {
    /// Reads `range` of the value `stat` of `key`.
    pub fn new(
        node: &Arc<Node>,
        key: Key,
        stat: Stat,
        range: ByteRange,
        priority: Priority,
    ) -> Self {
        Self {
            node: node.clone(),
            key,
            value: stat,
            bound: true,
            priority,
            ready: VecDeque::new(),
            unread: range.clip(stat.size_bytes()),
            source: None,
            standbys: Vec::new(),
            held_at: None,
            may_prefer_own_disk: true,
            share: None,
            has_met_damage: false,
        }
    }

    /// All of an object, for a copy.
    pub fn whole(node: &Arc<Node>, key: &Key, stat: Stat, priority: Priority) -> Self {
        Self::new(node, key.clone(), stat, ByteRange::ALL, priority)
    }

    /// The value that it reads.
    pub fn value(&self) -> Stat {
        self.value
    }

    /// What its reads rank as on a disk.
    pub fn priority(&self) -> Priority {
        self.priority
    }

    /// The part of the object that it has yet to give.
    pub fn unread(&self) -> Range<u64> {
        self.unread.clone()
    }

    /// Whether some member has answered that its copy is damaged.
    pub fn has_met_damage(&self) -> bool {
        self.has_met_damage
    }

    /// One byte of the same version, from any member.
    pub fn byte_at(&self, offset: u64) -> Self {
        let range = ByteRange::Between(offset, offset);
        Self::new(&self.node, self.key.clone(), self.value, range, self.priority)
    }

    /// Goes on from what the replica in `seat` has opened. Gives the metadata.
    pub fn start(&mut self, route: Route, seat: Seat, mut contents: Contents) -> Bytes {
        let (lease, seeks) = (contents.lease.take().map(Lease::take_over), contents.seeks);
        let metadata = self.accept(contents);
        self.source =
            lease.map(|lease| Box::new(Source::new(&self.node, route, seat, lease, self.unread())));
        self.source.iter_mut().for_each(|source| source.seeks = seeks);
        metadata
    }

    /// Takes the window of an opening as its next bytes, and gives the metadata.
    pub fn accept(&mut self, contents: Contents) -> Bytes {
        self.append(contents.window);
        contents.metadata
    }

    /// Sets memory aside for the windows still to come.
    pub fn reserve(&mut self) -> Result<(), Error> {
        let most = (READ_AHEAD as u64 + 1) * self.node.config.window_bytes;
        if !self.unread.is_empty() {
            let bytes = most.min(self.unread.end - self.unread.start);
            self.node.admit_body(bytes)?;
            self.node.charge(self.share.insert(self.node.transfers.share()), bytes)?;
            self.reserve_long_runs();
        }
        Ok(())
    }

    /// Reads further ahead from a hard disk, unless that memory might soon be missed.
    fn reserve_long_runs(&mut self) {
        let (transfers, window_bytes) = (&self.node.transfers, self.node.config.window_bytes);
        let most = (LONG_READ_AHEAD as u64 + 1) * window_bytes;
        if let (Some(source), Some(share)) = (&mut self.source, &mut self.share)
            && source.seeks
            && transfers.used() < transfers.limit() / PLENTY_SHARE
            && share.grow_to(most.min(self.unread.end - self.unread.start))
        {
            source.most_flights = LONG_READ_AHEAD;
        }
    }

    /// Fetches the rest of a range that ends in the first window. No standby holds such a short
    /// one, so it could not outlive both its source and an overwrite.
    pub async fn secure(&mut self) -> Result<(), Refusal> {
        self.bound = false;
        while !self.unread.is_empty() && self.unread.end <= self.node.config.window_bytes {
            Box::pin(self.fetch()).await?;
        }
        self.bound = true;
        self.keep_leases();
        Ok(())
    }

    /// Waits briefly until a standby holds the rest of a longer range. True if none does and one
    /// came too late: the body would then not outlive its source, and is best begun anew.
    pub async fn is_too_late_for_standbys(&mut self) -> bool {
        if self.unread.is_empty() {
            return false;
        }
        let _waiting = self.share.as_ref().map(|share| self.node.body_waits(share));
        let mut answers = FuturesUnordered::from_iter(self.hold_elsewhere());
        self.keep_leases();
        let Config { quorum_timeout, min_hedge, .. } = self.node.config;
        let (mut limit, mut is_too_late) = (quorum_timeout / CHECKS_PER_TIMEOUT, false);
        while let Some(Some(answer)) = self.node.env.runtime.within(limit, answers.next()).await {
            match answer {
                Ok(Ok(_)) => return false,
                Ok(Err(Refusal::Missing | Refusal::Stale(_))) => is_too_late = true,
                _ => continue,
            }
            // That one may merely lag.
            limit = min_hedge;
        }
        is_too_late
    }

    /// A slow client may ask for nothing more for longer than a lease lasts.
    fn keep_leases(&mut self) {
        if self.priority == Priority::Foreground && !self.unread.is_empty() {
            let members = self.source.as_deref_mut().into_iter().chain(&mut self.standbys);
            members.for_each(Source::keep_renewing);
        }
    }

    /// The metadata, for a body that has no source yet. It may come from a member whose bytes are
    /// damaged.
    pub async fn open(&mut self) -> Result<Bytes, Refusal> {
        let opened = match self.reopen().await {
            Err(_) if self.has_met_damage && !self.unread.is_empty() => {
                let (key, stat) = (self.key.clone(), self.value);
                Self::new(&self.node, key, stat, ByteRange::Nothing, self.priority).reopen().await
            }
            opened => opened,
        };
        match opened {
            Err(refusal) if self.has_met_damage => {
                Box::pin(self.find_piece(None)).await.ok_or(refusal)
            }
            opened => opened,
        }
    }

    /// The last resort: a [piece](crate::pieces) that a member has as a scrap, or under another version.
    /// Not for a write that has been discarded, as that may be about to be made void.
    async fn find_piece(&mut self, offset: Option<u64>) -> Option<Bytes> {
        let (node, value) = (&self.node, (&self.key, self.value));
        let route = node.route(&self.key).ok().filter(|_| !self.value.is_lost())?;
        let (members, timeout) =
            (route.seats().map(|it| &route.disks[it]), node.config.quorum_timeout);
        let members = members.filter(|it| it.presence != Presence::GivenUp || it.node == node.id);
        let ask = members.map(|it| node.ask_for_piece(timeout, (it.node, it.disk), value, offset));
        let mut answers = FuturesUnordered::from_iter(ask);
        loop {
            if let Ok(found @ Some(_)) = answers.next().await? {
                return found;
            }
        }
    }

    /// The next bytes, or `None` at the end. After an error the rest cannot be had.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        self.fill().await.inspect_err(|refusal| {
            tracing::debug!("a get of {:?} is cut short: {refusal:?}", self.key);
        })?;
        Ok(self.ready.pop_front().map(|block| block.bytes().clone()))
    }

    /// The same as a stream.
    pub fn into_stream(self) -> impl Stream<Item = Result<Bytes, Error>> {
        stream::try_unfold(self, |mut body| async {
            Ok(body.next().await?.map(|piece| (piece, body)))
        })
    }

    /// The same a window at a time, with the checksums that the bytes were stored under.
    pub async fn next_blocks(&mut self) -> Result<Option<Vec<Block>>, Refusal> {
        self.fill().await?;
        Ok((!self.ready.is_empty()).then(|| std::mem::take(&mut self.ready).into()))
    }

    /// Done when some bytes are in hand, or none are left.
    pub async fn fill(&mut self) -> Result<(), Refusal> {
        if let Some(source) = &mut self.source {
            poll_fn(|context| {
                source.read_ahead(context);
                Poll::Ready(())
            })
            .await;
        }
        while self.ready.is_empty() && !self.unread.is_empty() {
            Box::pin(self.fetch()).await?;
            self.keep_leases();
        }
        Ok(())
    }

    async fn fetch(&mut self) -> Result<(), Refusal> {
        let _waiting = self.share.as_ref().map(|share| self.node.body_waits(share));
        let timeout = self.node.config.call_timeout(self.priority == Priority::Background);
        if self.unread.end > self.node.config.window_bytes {
            self.hold_elsewhere();
            if std::mem::take(&mut self.may_prefer_own_disk) {
                self.prefer_own_disk().await;
            }
        }
        let mut answer = self.await_source(self.node.config.min_hedge).await;
        if answer.is_none() {
            self.hold_elsewhere();
            answer = self.await_late_source(timeout).await;
        }
        if !matches!(answer, Some(Ok(Reply::Window(_)))) {
            let damaged = self.source.take_if(|_| is_damaged(&answer));
            answer = self.try_standbys(timeout / 5).await.or(answer);
            self.keep_damaged(damaged);
        }
        // A client that has been promised these bytes can no longer be told to slow down.
        let must_insist = self.bound && self.priority == Priority::Foreground;
        if answer.is_none() || (must_insist && is_busy(&answer)) {
            // Another replica may no longer have this version, so the stalled one is kept.
            match self.resume().await {
                Ok(()) => return Ok(()),
                Err(Refusal::Missing) if !self.bound => return Err(Refusal::Missing),
                Err(_) => {}
            }
            let end = self.node.now() + self.node.config.quorum_timeout * LAST_RESORT_TIMEOUTS;
            if answer.is_none() {
                answer = self.await_source(end - self.node.now()).await;
            }
            while must_insist && is_busy(&answer) && self.node.now() < end {
                answer = self.ask_again(end).await;
            }
        }
        if let Some(Ok(Reply::Window(window))) = answer {
            self.append(window);
            if self.unread.is_empty() {
                self.source = None;
                self.standbys.clear();
            }
            return Ok(());
        }
        self.source = None;
        match self.resume().await {
            Err(refusal) if self.has_met_damage => Box::pin(self.fetch_blocks(refusal)).await,
            resumed => resumed,
        }
    }

    /// Puts the next window together from single blocks, each from any member that has it intact.
    /// `refusal` says why no member gave it whole.
    async fn fetch_blocks(&mut self, refusal: Refusal) -> Result<(), Refusal> {
        let (node, route) = (self.node.clone(), self.node.route(&self.key)?);
        let end = node.config.first_window(&self.unread).end;
        let mut verdict = Verdict::default();
        verdict.note(refusal);
        let mut unasked = node.by_health(&route, 0, Cost::Disk).into_iter();
        let mut holders = Vec::new();
        while self.unread.start < end {
            let mut block = None;
            for holder in self.standbys.iter_mut().chain(&mut holders) {
                match holder.read_block(self.unread.start).await {
                    Ok(window) => {
                        block = Some(window);
                        break;
                    }
                    Err(refusal) => verdict.note(refusal),
                }
            }
            if let Some(block) = block {
                self.append(block);
                continue;
            }
            let Some(seat) = unasked.next() else {
                let offset = self.unread.start;
                if let Some(bytes) = Box::pin(self.find_piece(Some(offset))).await {
                    self.append(Window { offset, blocks: Block::split(bytes).collect() });
                    continue;
                }
                // A version that has been replaced is no loss, and a caller may go on to the next.
                return Err(if refusal == Refusal::Missing { refusal } else { verdict.refusal() });
            };
            let lease = LeaseId(node.env.runtime.random());
            let holder = Source::new(&node, route.clone(), seat, lease, 0..0);
            let hold = Op::Hold { key: self.key.clone(), version: self.value.version, lease };
            match node.ask_once(&route, seat, hold).await {
                Ok(_) => holders.push(holder),
                Err(_) if route.disks[seat].presence == Presence::GivenUp => {}
                Err(refusal) => verdict.note(refusal),
            }
        }
        node.counters.note(Event::Resume);
        Ok(())
    }

    /// Makes the last standby of a member that has a damaged block. The others may lack another, and
    /// once the key is overwritten only its lease still reaches this version.
    fn keep_damaged(&mut self, member: Option<Box<Source>>) {
        let Some(mut member) = member else { return };
        self.has_met_damage = true;
        member.flights.clear();
        self.standbys.insert(0, *member);
    }

    /// Waits for a source that is late, for as long as asking another would only double the work.
    /// A copy waits behind clients wherever it asks, and on hard disks so does a later window.
    async fn await_late_source(&mut self, timeout: Duration) -> Option<Response> {
        if self.priority == Priority::Background {
            return self.await_source(timeout / 4).await;
        }
        for _ in 0..CHECKS_PER_TIMEOUT {
            let answer = self.await_source(timeout / CHECKS_PER_TIMEOUT).await;
            if answer.is_some() {
                return answer;
            }
            let Source { node, route, seat, .. } = self.source.as_deref()?;
            let asked = node.ask(route, *seat, Op::Queue);
            match node.env.runtime.within(timeout / CHECKS_PER_TIMEOUT / 4, asked).await {
                Some(Ok(Reply::Queue(Some(wait)))) if wait < timeout / CHECKS_PER_TIMEOUT => {}
                _ => break,
            }
        }
        None
    }

    /// Has the other members keep this version readable. Otherwise a long or stalling stream could
    /// not outlive its source once the key is overwritten. A round would just copy the newer one.
    /// Gives their answers, which nobody need wait for.
    fn hold_elsewhere(&mut self) -> Vec<oneshot::Receiver<Response>> {
        let (node, now, mut answers) = (&self.node, self.node.now(), Vec::new());
        let due = self.held_at.is_none_or(|at| now - at > node.config.lease / 4);
        let Some(source) =
            self.source.as_ref().filter(|_| due && self.priority == Priority::Foreground)
        else {
            return answers;
        };
        if self.held_at.replace(now).is_none() {
            let (source, Ok(route)) = (source.route.disks[source.seat].disk, node.route(&self.key))
            else {
                return answers;
            };
            let others = route.seats().filter(|&seat| route.disks[seat].disk != source);
            let lease = || LeaseId(node.env.runtime.random());
            self.standbys
                .extend(others.map(|seat| Source::new(node, route.clone(), seat, lease(), 0..0)));
        }
        for &Source { ref route, seat, lease, .. } in &self.standbys {
            let hold = Op::Hold { key: self.key.clone(), version: self.value.version, lease };
            let (asker, route) = (node.clone(), route.clone());
            let (answer, answered) = oneshot::channel();
            node.spawn(async move { drop(answer.send(asker.ask_once(&route, seat, hold).await)) });
            answers.push(answered);
        }
        answers
    }

    /// Reads a long body from this node's own flash, if that is a standby. Gets go to a key's home
    /// for its cache, which is of no use to such a body, and the transfer costs more than the read.
    async fn prefer_own_disk(&mut self) {
        let node = &self.node;
        let Config { cache_bytes, window_bytes, min_hedge, .. } = node.config;
        let cached_bytes = (cache_bytes / 2).min(CACHED_BESIDE_FLASH_BYTES);
        if self.unread.end - self.unread.start < cached_bytes.max(LONG_WINDOWS * window_bytes) {
            return;
        }
        let is_fit = |standby: &&mut Source| {
            let disk = standby.route.disks[standby.seat].disk;
            node.has_flash(disk) && !node.health.breaker(disk, Cost::Disk).is_tripped()
        };
        let (Some(own), Some(source)) = (self.standbys.iter_mut().find(is_fit), &mut self.source)
        else {
            return;
        };
        let hold =
            Op::Hold { key: self.key.clone(), version: self.value.version, lease: own.lease };
        let held = node.env.runtime.within(min_hedge, node.ask(&own.route, own.seat, hold));
        if let Some(Ok(Reply::Done)) = held.await {
            source.flights.clear();
            own.unasked = self.unread.clone();
            std::mem::swap(own, source);
        }
    }

    /// The next window from the first standby that has it, which is the source from then on.
    async fn try_standbys(&mut self, limit: Duration) -> Option<Response> {
        for _ in 0..self.standbys.len() {
            let mut standby = self.standbys.pop()?;
            standby.unasked = self.unread();
            let failing = self.source.replace(Box::new(standby));
            let answer = self.await_source(limit).await;
            if let Some(Ok(Reply::Window(_))) = answer {
                self.node.counters.note(Event::Resume);
                return answer;
            }
            let tried = std::mem::replace(&mut self.source, failing);
            self.keep_damaged(tried.filter(|_| is_damaged(&answer)));
        }
        None
    }

    /// The next window once more, after a pause, from a source that was too busy for it.
    async fn ask_again(&mut self, end: Instant) -> Option<Response> {
        let source = self.source.as_mut()?;
        source.flights.clear();
        source.unasked = self.unread.clone();
        self.node.env.runtime.sleep(self.node.config.quorum_timeout / CHECKS_PER_TIMEOUT).await;
        self.await_source(end - self.node.now()).await
    }

    async fn await_source(&mut self, limit: Duration) -> Option<Response> {
        let Some(source) = &mut self.source else { return Some(Err(Refusal::Missing)) };
        self.node.env.runtime.within(limit, poll_fn(|context| source.poll_next(context))).await
    }

    async fn resume(&mut self) -> Result<(), Refusal> {
        self.reopen().await?;
        self.node.counters.note(Event::Resume);
        Ok(())
    }

    /// Finds a member, other than the present source, that has the rest intact at this very
    /// version. Gives the metadata.
    async fn reopen(&mut self) -> Result<Bytes, Refusal> {
        let node = self.node.clone();
        let mut retries = Retries::new(&node, node.config.quorum_timeout);
        loop {
            match self.try_members().await {
                Err(stale @ Refusal::Stale(_)) if retries.recover(stale).await.is_ok() => {}
                outcome => return outcome,
            }
        }
    }

    async fn try_members(&mut self) -> Result<Bytes, Refusal> {
        let route = self.node.route(&self.key)?;
        let stalled = self.source.as_ref().map(|source| source.route.disks[source.seat].disk);
        let range = match self.unread.is_empty() {
            true => ByteRange::Nothing,
            false => ByteRange::Between(self.unread.start, self.unread.end - 1),
        };
        let next_byte = self.unread.start..self.unread.end.min(self.unread.start + 1);
        let mut verdict = Verdict::default();
        for seat in self.node.by_health(&route, 0, Cost::Disk) {
            if Some(route.disks[seat].disk) == stalled {
                continue;
            }
            let open = Op::Open { key: self.key.clone(), range, opener: self.priority.into() };
            match self.node.ask_once(&route, seat, open).await {
                Ok(Reply::Opened(Some(stat), contents)) if self.continues_in(&stat) => {
                    match contents {
                        // It would be opened again and again, with nothing else getting a turn.
                        Some(it) if !it.window.covers(&next_byte) => verdict.note(Refusal::Missing),
                        Some(contents) => return Ok(self.start(route, seat, contents)),
                        None => {
                            self.has_met_damage = true;
                            verdict.note(Refusal::Damaged);
                        }
                    }
                }
                // Whatever it has, nobody is waiting for it to come back.
                Err(_) if route.disks[seat].presence == Presence::GivenUp => {}
                other => verdict.note(other.err().unwrap_or(Refusal::Missing)),
            }
        }
        Err(verdict.refusal())
    }

    /// Whether the rest can be had from what `stat` describes. A shorter object of this version
    /// would be opened over and over.
    fn continues_in(&self, stat: &Stat) -> bool {
        let size_bytes = stat.size_bytes();
        stat.version == self.value.version && self.unread.end <= size_bytes
    }

    /// Takes what `window` has of the unread bytes. Only a block that is cut is checksummed anew.
    fn append(&mut self, window: Window) {
        let mut start = window.offset;
        for block in window.blocks {
            let end = start + block.bytes().len() as u64;
            let wanted = self.unread.start..self.unread.end.min(end);
            if start <= wanted.start && !wanted.is_empty() {
                self.unread.start = wanted.end;
                let cut = (wanted.start - start) as usize..(wanted.end - start) as usize;
                let whole = wanted == (start..end);
                self.ready.push_back(if whole {
                    block
                } else {
                    Block::new(block.bytes().slice(cut))
                });
            }
            start = end;
        }
    }
}

fn is_busy(answer: &Option<Response>) -> bool {
    matches!(answer, Some(Err(Refusal::Busy)))
}

fn is_damaged(answer: &Option<Response>) -> bool {
    matches!(answer, Some(Err(Refusal::Damaged)))
}
