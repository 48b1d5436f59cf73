//! What Object Lock promises of one version.
//!
//! Once a write with a lock is acknowledged, every later answer shows the version with at least that
//! lock. A half of the lock ceases to bind only by a request that may have followed the write and was
//! entitled to lift it or, for a retention, once two clocks have reached its end.

/// A version's lock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lock {
    /// Its mode, and when it ends by the wall clock.
    pub retention: Option<(Mode, u64)>,
    /// Whether the legal hold is on.
    pub is_held: bool,
}

/// Who may end a retention early.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// A request that bypasses it.
    Governance,
    /// Nobody.
    Compliance,
}

/// What a request means for the lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// A write was acknowledged, and left this lock.
    Locked(Lock),
    /// A request was entitled to bypass governance. It was not refused, and may have failed.
    Bypassed,
    /// The same for lifting the legal hold.
    Lifted,
    /// An answer has shown the version's lock.
    Seen {
        /// `None` if the version is gone.
        lock: Option<Lock>,
        /// The latest time that two wall clocks had shown by then.
        clocks: u64,
    },
}

/// One line of a version's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Line {
    /// A time before the request was sent.
    pub start: u64,
    /// A time after it was answered, or `u64::MAX`.
    pub end: u64,
    /// What it means.
    pub event: Event,
}

/// Each acknowledged write, with an answer that breaks its lock.
pub fn breaches(history: &[Line]) -> impl Iterator<Item = (Line, Line)> {
    let pairs =
        history.iter().flat_map(|&write| history.iter().map(move |&answer| (write, answer)));
    pairs.filter(|&(write, answer)| write.end < answer.start && breaks(history, write, answer))
}

fn breaks(history: &[Line], write: Line, answer: Line) -> bool {
    let (Event::Locked(promised), Event::Seen { lock, clocks }) = (write.event, answer.event)
    else {
        return false;
    };
    let may_lie_between = |event| {
        history
            .iter()
            .any(|it| it.event == event && write.start <= it.end && it.start <= answer.end)
    };
    let found = lock.unwrap_or_default();
    let is_cut_short = |(mode, until)| {
        clocks < until
            && found.retention.is_none_or(|it| it.0 != mode || it.1 < until)
            && (mode == Mode::Compliance || !may_lie_between(Event::Bypassed))
    };
    promised.retention.is_some_and(is_cut_short)
        || (promised.is_held && !found.is_held && !may_lie_between(Event::Lifted))
}

#[cfg(test)]
mod tests {
    use super::Event::{Bypassed, Lifted};
    use super::Mode::{Compliance, Governance};
    use super::*;

    const HELD: Lock = Lock { retention: None, is_held: true };

    fn until(mode: Mode, end: u64) -> Lock {
        Lock { retention: Some((mode, end)), is_held: false }
    }

    /// The write lasts from 10 to 20, and the answer from 30 to 40.
    fn holds(
        promised: Lock,
        other: Option<(Event, u64, u64)>,
        lock: Option<Lock>,
        clocks: u64,
    ) -> bool {
        let both = [(Event::Locked(promised), 10, 20), (Event::Seen { lock, clocks }, 30, 40)];
        let lines =
            both.into_iter().chain(other).map(|(event, start, end)| Line { start, end, event });
        breaches(&Vec::from_iter(lines)).next().is_none()
    }

    #[test]
    fn a_version_goes_only_by_an_entitled_request_that_had_not_ended_before_the_lock_began() {
        for (start, end, is_between) in
            [(1, 9, false), (1, 11, true), (1, u64::MAX, true), (41, 50, false)]
        {
            let may_go =
                |lock| [Lifted, Bypassed].map(|it| holds(lock, Some((it, start, end)), None, 0));
            assert_eq!(may_go(HELD), [is_between, false]);
            assert_eq!(may_go(until(Governance, 100)), [false, is_between]);
            assert_eq!(may_go(until(Compliance, 100)), [false, false]);
        }
    }

    #[test]
    fn a_retention_only_grows_until_it_ends_and_a_hold_never_ends() {
        let promised = until(Compliance, 100);
        for weaker in [None, Some(HELD), Some(until(Compliance, 99)), Some(until(Governance, 200))]
        {
            assert_eq!([99, 100].map(|now| holds(promised, None, weaker, now)), [false, true]);
        }
        assert!(holds(promised, None, Some(until(Compliance, 101)), 0));
        assert!(!holds(HELD, None, None, u64::MAX));
    }
}
