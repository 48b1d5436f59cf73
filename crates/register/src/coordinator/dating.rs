//! Choosing an object's date.
//!
//! Clients take an object whose date is no later than that of their copy to be unchanged. So no one
//! clock decides it: voters tell theirs when they reserve a version or a ballot.
//!
//! An object follows the date of its name's last one. Where that is not known, only a bound on it,
//! the object keeps its true date and is [marked](Attributes::ambiguous_until_s) with the bound.
//! One that shares its second with the last, or races another write, has [a lesser mark](SharedDate).

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use cairn_map::Level;
use cairn_store::{Attributes, Key};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use smallvec::SmallVec;

use super::calls::Calls;
use crate::deleted_dates::Dates;
use crate::extension::{ObjectExtension, SharedDate};
use crate::fresh_dates::{SECOND_MS, closed_ms, is_closed};
use crate::message::{Op, Reply, Reservation};
use crate::node::clock::MAX_LEAD_MS;
use crate::route::{MAX_SEATS, Route, Seat};
use crate::{ClusterTime, Error, Instant, LAST_DATE_MS, Node, key};

/// The milliseconds of a date that writes have pushed ahead are odd, and all others are made even.
/// They count up by two with each push, and from this value on the key is taken for a busy one.
const BUSY_MS: u64 = 15;

/// What is known for dating a write.
#[derive(Debug, Default, Clone, Copy)]
pub struct Dating {
    /// The wall clocks of other nodes, and when each was heard.
    clocks_ms: [Option<(u64, Instant)>; MAX_SEATS],
    /// The highest [bound](Dates::bound_s) that was told.
    bound_s: u64,
    replaced_ms: u64,
    is_raced: bool,
    is_strictly_later: bool,
}

/// An object that has its date.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Dated {
    pub attributes: Attributes,
    /// When it was made: its date, unless the key's past has pushed that far ahead. It is not known
    /// while the clocks may have leapt ahead.
    pub made_ms: Option<u64>,
}

/// What came of choosing a date.
struct Choice {
    date_ms: u64,
    made_ms: Option<u64>,
    has_waited: bool,
}

impl Dating {
    /// Takes in the clock and the dates of one voter.
    pub fn note_vote(&mut self, calls: &Calls, seat: Seat, wall_ms: u64, dates: Dates) {
        self.note_dates(dates);
        let (disks, voter) = (&calls.route.disks, calls.route.disks[seat].node);
        if voter != calls.node.id {
            // A node has two seats while a partition moves between its disks, and still one clock.
            let first = (0..seat).find(|&it| disks[it].node == voter).unwrap_or(seat);
            self.clocks_ms[first] = Some((wall_ms, calls.node.now()));
        }
    }

    /// The key has had objects with these dates.
    pub fn note_dates(&mut self, dates: Dates) {
        self.replaced_ms = self.replaced_ms.max(dates.own_ms);
        self.bound_s = self.bound_s.max(dates.bound_s);
        self.is_raced |= dates.is_raced;
    }

    /// Whether a voter has told of a write that overlaps this one.
    pub fn is_raced(&self) -> bool {
        self.is_raced
    }

    /// The write is to have a later date than the one before, if only by a millisecond.
    pub fn strictly_later(self) -> Self {
        Self { is_strictly_later: true, ..self }
    }

    /// Gives an object the median of the clocks, or a later date if the key's last object had one.
    pub async fn date(
        self,
        node: &Arc<Node>,
        key: &Key,
        object: Attributes,
    ) -> Result<Dated, Error> {
        let Choice { date_ms: modified_ms, made_ms, .. } = self.await_date(node).await?;
        let mark_s = NonZeroU64::new(self.bound_s).filter(|it| it.get() >= modified_ms / SECOND_MS);
        let mut attributes = Attributes { modified_ms, ambiguous_until_s: mark_s, ..object };
        let is_shared = self.replaced_ms / SECOND_MS == modified_ms / SECOND_MS;
        let shared = if self.is_raced {
            Some(SharedDate::Raced)
        } else {
            is_shared.then_some(SharedDate::OwnSecond)
        };
        if shared.is_some() && key::is_dated(key) && node.peek_map().active_level() >= Level::FOURTH
        {
            attributes = ObjectExtension::change(attributes, |it| {
                it.shared_date = shared.filter(|_| !it.is_marker);
            });
        }
        Ok(Dated { attributes, made_ms })
    }

    /// Does the waiting that [`date`](Self::date) would, and says if there was any. The write
    /// should then ask the voters again, as its version or ballot may have been sealed off meanwhile.
    pub async fn has_waited(self, node: &Arc<Node>) -> bool {
        let told_ms = [closed_ms(self.bound_s), self.replaced_ms].into_iter();
        let closed_ms = told_ms.filter(|&it| is_closed(it)).max();
        closed_ms >= self.sorted_clocks_ms(node).first().copied()
            && Box::pin(self.await_date(node)).await.is_ok_and(|it| it.has_waited)
    }

    /// Whether the write would wait for the end of a second that a voter did not call fresh.
    pub fn is_held_up(&self, node: &Node) -> bool {
        is_closed(self.replaced_ms) && {
            let clocks_ms = self.sorted_clocks_ms(node);
            date_after(self.replaced_ms, clocks_ms[clocks_ms.len() / 2], false).1 > 0
        }
    }

    /// Spares that wait if some other quorum calls the second fresh, or has yet to see it.
    ///
    /// A voter that has restarted, or missed a vote, calls no date fresh, and may be among the first
    /// to answer. Any quorum's word is as good: one of it has had the date since that was first shown.
    pub async fn ask_every_voter(&mut self, node: &Arc<Node>, route: &Route, key: &Key) {
        let op = Op::Reserve { key: key.clone(), reservation: Reservation::Counter(0) };
        let ask = |seat| node.ask_once(route, seat, op.clone()).map(move |it| (seat, it));
        let voters = route.seats().filter(|&seat| route.disks[seat].votes);
        let mut calls: FuturesUnordered<_> = voters.map(ask).collect();
        let hearing = async {
            let (mut seats, mut fresh_ms) = (Vec::new(), self.replaced_ms + 1 - SECOND_MS);
            while let Some((seat, response)) = calls.next().await {
                if let Ok(Reply::Reserved { dates, .. }) = response
                    && dates.own_ms < self.replaced_ms
                {
                    seats.push(seat);
                    fresh_ms = fresh_ms.max(dates.own_ms);
                    self.bound_s = self.bound_s.max(dates.bound_s);
                }
                if route.is_read_quorum(|seat| seats.contains(&seat)) {
                    self.replaced_ms = fresh_ms;
                    break;
                }
            }
        };
        node.env.runtime.within(node.config.behind_after, hearing).await;
    }

    fn sorted_clocks_ms(&self, node: &Node) -> SmallVec<[u64; MAX_SEATS + 1]> {
        let own_ms = node.env.runtime.wall_ms();
        // Or an object that was put since they were heard would seem to be from the future.
        let aged = |(wall_ms, heard): (u64, Instant)| {
            wall_ms.saturating_add((node.now() - heard).as_millis() as u64)
        };
        let mut clocks_ms: SmallVec<[u64; MAX_SEATS + 1]> =
            self.clocks_ms.into_iter().flatten().map(aged).chain([own_ms]).collect();
        clocks_ms.sort_unstable();
        clocks_ms
    }

    async fn await_date(self, node: &Arc<Node>) -> Result<Choice, Error> {
        let (own_ms, clocks_ms) = (node.env.runtime.wall_ms(), self.sorted_clocks_ms(node));
        let mut heard = ClusterTime::of(&clocks_ms);
        // Two that differ do not show which is wrong.
        if let [early_ms, late_ms] = clocks_ms[..]
            && late_ms - early_ms > SECOND_MS
            && let Ok(time) = Box::pin(node.cluster_time()).await
        {
            heard = time;
        }
        // Answers that have waited for this node make the other clocks seem slow, and with them a
        // sound date would seem to be in the future.
        if self.replaced_ms > heard.latest_ms.saturating_add(SECOND_MS)
            && own_ms > heard.latest_ms.saturating_add(SECOND_MS / 2)
            && let Ok(time) = Box::pin(node.cluster_time()).await
        {
            heard = ClusterTime::of(
                &[heard.earliest_ms, heard.latest_ms].map(|it| it.max(time.earliest_ms)),
            );
        }
        let now_ms = node.date_by(heard).await?;
        // A bound that the clocks are about to leave is waited for, so right clocks mark nothing.
        let is_near = (1..=now_ms / SECOND_MS + 1).contains(&self.bound_s);
        let replaced_ms = self.replaced_ms.max(if is_near { closed_ms(self.bound_s) } else { 0 });
        let (date_ms, wait_ms) = date_after(replaced_ms, now_ms, self.is_strictly_later);
        if wait_ms > 0 {
            node.env.runtime.sleep(Duration::from_millis(wait_ms)).await;
        }
        let is_pushed = date_ms > now_ms.saturating_add(MAX_LEAD_MS);
        let made_ms = node
            .retention_start_ms(now_ms - now_ms % 2)
            .map(|it| if is_pushed { it } else { it.max(date_ms) });
        Ok(Choice { date_ms, made_ms, has_waited: wait_ms > 0 })
    }
}

/// The date that follows `replaced_ms`, and how long to wait before it is used.
///
/// Two writes share a second only while the voters say that it is fresh. If it is not, and the clocks
/// are about to leave it, the write waits for that: they may all be right, and then no date may be
/// ahead of them.
///
/// A date that is further ahead is pushed by a second with each write. A key that is written many
/// times a second would thus run ahead without end. So at the limit or beyond, a busy key keeps a
/// second for as long as it is fresh, as it would with right clocks.
fn date_after(replaced_ms: u64, now_ms: u64, is_strictly_later: bool) -> (u64, u64) {
    let replaced_ms = replaced_ms.min(LAST_DATE_MS - 1);
    let (mark_ms, near_ms) = (replaced_ms % SECOND_MS, now_ms.saturating_add(SECOND_MS));
    let (start_ms, even_now_ms) = (replaced_ms - mark_ms, now_ms - now_ms % 2);
    let next_ms = start_ms + SECOND_MS;
    if is_closed(replaced_ms) && start_ms <= near_ms {
        return (next_ms.max(even_now_ms), next_ms.saturating_sub(now_ms));
    } else if replaced_ms <= near_ms {
        let least_ms = if is_strictly_later { replaced_ms + 2 - mark_ms % 2 } else { replaced_ms };
        return (least_ms.max(even_now_ms), 0);
    }
    let is_pushed = mark_ms % 2 == 1;
    let is_busy = is_pushed && mark_ms >= BUSY_MS;
    if is_busy && !is_closed(replaced_ms) && next_ms > now_ms.saturating_add(MAX_LEAD_MS) {
        return (replaced_ms + if is_strictly_later { 2 } else { 0 }, 0);
    }
    (next_ms + if is_pushed { BUSY_MS.min(mark_ms + 2) } else { 1 }, 0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fresh_dates::FreshDates;

    /// A key and its voter. Times are those of the voter's monotonic clock.
    #[derive(Default)]
    struct Key {
        date_ms: u64,
        voter: FreshDates,
        is_conditional: bool,
    }

    impl Key {
        fn dated(date_ms: u64) -> Self {
            Self { date_ms, ..Self::default() }
        }

        /// Gives the new date's second, and the wait.
        fn write(&mut self, time_ms: u64, clock_ms: u64) -> (u64, u64) {
            let told_ms = self.voter.tell(0, self.date_ms, Instant(Duration::from_millis(time_ms)));
            let (date_ms, wait_ms) = date_after(told_ms, clock_ms, self.is_conditional);
            assert!(date_ms >= self.date_ms + u64::from(self.is_conditional));
            self.date_ms = date_ms;
            (date_ms / SECOND_MS, wait_ms)
        }

        /// Writes once in each millisecond, and gives the last date's second.
        fn hammer(&mut self, times_ms: std::ops::Range<u64>, clock_ms: impl Fn(u64) -> u64) -> u64 {
            times_ms.map(|it| self.write(it, clock_ms(it)).0).last().unwrap()
        }
    }

    const LIMIT_S: u64 = MAX_LEAD_MS / SECOND_MS;

    /// Clocks that are 900 ms apart take turns.
    fn skewed(time_ms: u64) -> u64 {
        time_ms - time_ms % 3 * 450
    }

    #[test]
    fn a_date_in_the_future_is_passed_and_a_busy_key_does_not_run_away_with_it() {
        assert_eq!(date_after(5_000, 9_000, false), (9_000, 0));
        assert_eq!(date_after(9_010, 9_000, false), (9_010, 0));
        assert_eq!(date_after(17_000, 9_000, false), (18_001, 0));
        let mut key = Key::dated(17_000);
        assert_eq!(key.hammer(9_000..20_000, |it| it), 19 + LIMIT_S);
        assert_eq!(key.write(20_000, 19_500), (20 + LIMIT_S, 0));
        assert_eq!(key.write(20_001, 9_000), (20 + LIMIT_S, 0));
        assert_eq!(key.write(21_999, 21_999), (21 + LIMIT_S, 0));
        assert_eq!(date_after(u64::MAX, 9_000, false).0 / SECOND_MS, LAST_DATE_MS / SECOND_MS);
    }

    #[test]
    fn a_busy_key_stays_at_the_limit_though_its_writers_clocks_differ() {
        assert_eq!(Key::dated(17_000).hammer(9_000..60_000, skewed), 59 + LIMIT_S);
        let minutes_apart = |it: u64| it - it % 3 * 100_000;
        assert_eq!(Key::dated(217_000).hammer(209_000..260_000, minutes_apart), 259 + LIMIT_S);
    }

    #[test]
    fn after_clocks_go_back_a_busy_key_gains_one_second_in_each_second() {
        for back_s in (2..490).chain([600, 3600, 999_000]) {
            let mut key = Key::dated(1_000_000_000 + BUSY_MS + MAX_LEAD_MS);
            for now_s in (1_000_000 - back_s..).take(20) {
                let (before_s, start_ms) = (key.date_ms / SECOND_MS, now_s * SECOND_MS);
                assert_eq!(key.write(start_ms, start_ms), (before_s + 1, 0));
                assert_eq!(key.hammer(start_ms..start_ms + SECOND_MS, skewed), before_s + 1);
            }
        }
    }

    /// The clocks stand still, as if they were set back again and again, or follow the time.
    #[test]
    fn however_far_ahead_it_is_a_date_is_passed_in_every_later_second() {
        for ahead_ms in (2..2 * MAX_LEAD_MS).step_by(997).chain(2..3_000) {
            for (quick_writes, rate) in [(0, 0), (0, 1), (1, 1), (20, 0), (20, 1)] {
                let mut key = Key::default();
                key.write(0, ahead_ms);
                (0..quick_writes).for_each(|_| _ = key.write(0, 0));
                for time_ms in (SECOND_MS..).step_by(1000).take(30) {
                    let before_s = key.date_ms / SECOND_MS;
                    assert!(key.write(time_ms, time_ms * rate).0 > before_s);
                }
            }
        }
    }

    #[test]
    fn a_date_that_the_clocks_are_reaching_is_passed_and_the_wait_is_short() {
        for clock_ms in 17_000..23_000 {
            let (date_s, wait_ms) = Key::dated(20_400).write(0, clock_ms);
            assert!(date_s > 20 && wait_ms <= 2 * SECOND_MS);
            assert!(clock_ms < 19_000 || date_s * SECOND_MS <= clock_ms + wait_ms);
        }
    }

    #[test]
    fn clocks_that_differ_by_under_a_second_push_no_date_ahead() {
        let (mut key, mut time_ms) = (Key::default(), 9_000);
        for turn in 0..50_000 {
            if turn % 7_001 == 0 {
                key.voter = FreshDates::default();
            }
            time_ms += key.write(time_ms, time_ms - turn % 3 * 450).1;
            assert!(key.date_ms <= time_ms);
            time_ms += 1;
        }
    }

    #[test]
    fn with_right_clocks_and_a_voter_that_saw_each_write_none_waits() {
        for gap_ms in 1..2_100 {
            let mut key = Key::default();
            assert!((1..50).all(|it| key.write(it * gap_ms, 9_000 + it * gap_ms).1 == 0));
        }
    }

    #[test]
    fn near_the_limit_only_writes_of_one_second_share_a_date() {
        for clock_ms in 9_000 + MAX_LEAD_MS..14_000 + MAX_LEAD_MS {
            let mut key = Key::default();
            let seconds = [clock_ms, 11_999, 12_000].map(|it| key.write(0, it).0);
            assert!(seconds.is_sorted_by(|a, b| a < b), "{seconds:?}");
        }
    }

    /// Or it would pass for a change of tags. `write` asserts it.
    #[test]
    fn a_conditional_write_has_a_later_date_even_if_it_shares_the_second() {
        for date_ms in [0, 17_000, 9 * MAX_LEAD_MS] {
            let mut key = Key { is_conditional: true, ..Key::dated(date_ms) };
            (9_000..20_000).step_by(4).for_each(|it| _ = key.write(it, it));
            assert!(key.date_ms <= date_ms.max(MAX_LEAD_MS) + 20_000);
        }
    }
}
