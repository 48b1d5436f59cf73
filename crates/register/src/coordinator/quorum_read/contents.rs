//! Getting a read's bytes: from which member, and which to keep of those that come.

use cairn_store::Version;
use smallvec::SmallVec;

use super::{Opened, QuorumRead};
use crate::ByteRange;
use crate::coordinator::calls::Purpose;
use crate::coordinator::tally::{Holding, version};
use crate::message::{Contents, Op, Opener, Refusal};
use crate::policy::Cost;
use crate::policy::selection::{self, Rank, Terms};
use crate::route::{MAX_SEATS, Seat, home_seat};

impl QuorumRead<'_> {
    /// The oldest report from `least` on for which no more bytes are needed.
    pub(super) fn in_hand(&self, least: &Holding, cached: Option<Version>) -> Option<Holding> {
        let opened = self.opened.as_ref().map(|(stat, ..)| *stat);
        let complete = |holding: &Holding| {
            holding.is_none_or(|stat| stat.object.is_none())
                || [cached, version(&opened)].contains(&version(holding))
        };
        let reports = self.tally.reports().chain(opened.map(Some));
        reports
            .filter(|report| version(report) >= version(least) && complete(report))
            .min_by_key(version)
    }

    pub(super) fn seek_contents(&mut self, least: &Holding, range: ByteRange) {
        if self.calls.expected().any(|(_, purpose)| purpose == Purpose::Open) {
            return;
        }
        // In the middle of a write, the third member may well allow the version that is in hand.
        if self.tally.reports().any(|report| version(&report) < version(least)) {
            self.vote_once_more();
            if self.calls.expected().next().is_some() {
                return;
            }
        }
        let home = home_seat(self.key) as u64;
        let order = self.calls.node.by_health(&self.calls.route, home, Cost::Disk);
        let untried =
            order.iter().filter(|&&s| !self.asked[s].open && self.asked[s].refusal.is_none());
        let mut ranked: SmallVec<[_; MAX_SEATS]> =
            untried.map(|&seat| (self.rank(seat, least), seat)).collect();
        // A client that is to be refused should not wait out a silent member first.
        if self.verdict.refusal() == Refusal::Overloaded {
            ranked.retain(|(rank, _)| *rank != Rank::Unhealthy);
        }
        if let Some((seat, terms)) = selection::choose(&mut ranked, |seat| self.asked[seat].wait) {
            self.open(seat, range, terms, seat == order[0]);
        }
    }

    fn rank(&self, seat: Seat, least: &Holding) -> Rank {
        match self.tally.holding(seat) {
            Some(stat) if Some(stat.version) >= version(least) => match stat.is_damaged() {
                true => Rank::Damaged,
                false => self.asked[seat].wait.map_or(Rank::Holds, Rank::Queued),
            },
            _ if self.tally.has_answered(seat) => Rank::Lagged,
            _ if self.calls.is_tripped(seat) || !self.calls.route.disks[seat].votes => {
                Rank::Unhealthy
            }
            _ => Rank::Unknown,
        }
    }

    /// Asks `seat` for the object's metadata and the start of `range`.
    pub fn open(&mut self, seat: Seat, range: ByteRange, terms: Terms, home: bool) {
        self.asked[seat].open = true;
        let opener = Opener::Get { max_wait: terms.max_wait, home };
        self.calls.send(seat, Purpose::Open, Op::Open { key: self.key.clone(), range, opener });
        self.calls.hedge_later(terms.hedge_later_by);
    }

    pub(super) fn take_opened(&mut self, holding: &Holding) -> Option<Opened> {
        self.opened.take_if(|(stat, ..)| Some(stat.version) == version(holding))
    }

    /// Whether a quorum allows an older version than the one that has been opened.
    pub(super) fn would_settle_for_less(&self) -> bool {
        let (least, opened) = (self.tally.least(&self.calls.route), self.opened.as_ref());
        least.zip(opened).is_some_and(|(least, (stat, ..))| version(&least) < Some(stat.version))
    }

    pub(super) fn keep_newer(&mut self, opened: Opened) {
        if self.opened.as_ref().is_none_or(|(kept, ..)| kept.version < opened.0.version) {
            self.opened = Some(opened);
        }
    }

    /// Gives the cache of the key's home what its disk was too busy to read. Nobody waits for that.
    pub(super) fn send_home(&self, (stat, source, contents): &Opened) {
        let (home, Contents { metadata, window, .. }) = (self.order[0], contents);
        if self.asked[home].wait.is_some()
            && *source != home
            && selection::is_sent_home(&(window.offset..window.end()), stat.size_bytes())
        {
            let key = self.calls.register_of(self.key, stat.version).clone();
            let stat = Box::new(*stat);
            let op =
                Op::Cache { key, stat, metadata: metadata.clone(), blocks: window.blocks.clone() };
            let (node, route) = (self.calls.node.clone(), self.calls.route.clone());
            self.calls.node.spawn(async move { drop(node.ask_once(&route, home, op).await) });
        }
    }
}
