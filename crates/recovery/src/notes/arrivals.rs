//! Keeping the note of late arrivals short.

use super::{Arrival, LateArrivals};

/// So many fit in a note.
const MOST_SPANS: usize = 32;

/// A span reaches further than its dates, by this part of their lateness. So a disk that copies a whole
/// partition saves its note a few dozen times, and not for each version.
const MARGIN_DIVISOR: u64 = 4;

impl LateArrivals {
    /// A time of the last day on which a version with this date may have come late, or 0.
    pub fn arrived_ms(&self, date_ms: u64) -> u64 {
        let spans = self.spans.iter().filter(|it| (it.first_ms..=it.last_ms).contains(&date_ms));
        spans.map(|it| it.arrived_ms).max().unwrap_or(0)
    }

    /// Takes any later arrival to have been at `now_ms`.
    pub fn cap_at(&mut self, now_ms: u64) {
        self.spans.iter_mut().for_each(|it| it.arrived_ms = it.arrived_ms.min(now_ms));
    }

    /// Each day has one span. `is_past` tells a time of an earlier day.
    pub fn add(&mut self, date_ms: u64, now_ms: u64, is_past: impl Fn(u64) -> bool) {
        self.cap_at(now_ms);
        let margin_ms = (now_ms - date_ms) / MARGIN_DIVISOR;
        let (first_ms, last_ms) = (date_ms.saturating_sub(margin_ms), date_ms + margin_ms);
        let new = Arrival { first_ms, last_ms, arrived_ms: now_ms };
        let todays = self.spans.pop_if(|it| !is_past(it.arrived_ms));
        self.spans.push(todays.map_or(new, |it| it.join(new)));
        // A span stands for all days since the one before. The two are joined that stand for the
        // fewest for their age, so that old arrivals go on growing older.
        let closeness = |&at: &usize| {
            let [earlier_ms, later_ms] = [at - 2, at].map(|it| self.spans[it].arrived_ms);
            u128::from(now_ms - later_ms) * 1024 / u128::from(later_ms.abs_diff(earlier_ms).max(1))
        };
        if self.spans.len() > MOST_SPANS
            && let Some(at) = (2..self.spans.len()).max_by_key(closeness)
        {
            let later = self.spans.remove(at);
            self.spans[at - 1] = self.spans[at - 1].join(later);
        }
    }
}

impl Arrival {
    /// One span over both, with the later arrival.
    pub fn join(self, other: Self) -> Self {
        Self {
            first_ms: self.first_ms.min(other.first_ms),
            last_ms: self.last_ms.max(other.last_ms),
            arrived_ms: self.arrived_ms.max(other.arrived_ms),
        }
    }
}
