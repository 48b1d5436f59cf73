//! Showing an operator the requests that a node answers. It costs nothing while nobody looks.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Record, Top};

/// A watcher that has not asked for so long has gone.
const LEASE: Duration = Duration::from_secs(10);
/// The most records that are kept for one between two of its questions.
const PAGE_RECORDS: usize = 200;

/// The watchers of one node.
#[derive(Default)]
pub struct Watch {
    watchers: Mutex<BTreeMap<u64, Watcher>>,
    until_ms: AtomicU64,
}

struct Watcher {
    filter: Filter,
    page: Page,
    asked_at: Duration,
}

/// Which requests a watcher wants. Each condition that is set must hold.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Filter {
    /// The id of the access key.
    pub key: Option<String>,
    /// The name of the bucket.
    pub bucket: Option<String>,
    /// Whether the status must be 400 or more.
    pub errors: bool,
    /// The least time until the answer.
    pub least_us: u64,
    /// Whether to add them up, and keep no records.
    pub as_sums: bool,
}

/// What has happened since a watcher last asked.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Page {
    /// How long ago that was. Nothing, if this is its first question.
    pub seconds: f64,
    /// The first of the requests.
    pub records: Vec<Record>,
    /// How many more there were.
    pub skipped: u64,
    /// Their sums, if it wants those.
    pub top: Top,
}

impl Watch {
    /// Whether anybody wants to be [told](Self::tell).
    pub fn is_on(&self, now: Duration) -> bool {
        (now.as_millis() as u64) < self.until_ms.load(Relaxed)
    }

    /// Tells all watchers of a request.
    pub fn tell(&self, record: &Record) {
        let mut watchers = self.watchers.lock();
        for Watcher { filter, page, .. } in watchers.values_mut() {
            if !filter.passes(record) {
                continue;
            } else if filter.as_sums {
                page.top.count(record);
            } else if page.records.len() < PAGE_RECORDS {
                page.records.push(record.clone());
            } else {
                page.skipped += 1;
            }
        }
    }

    /// Gives `watcher` what it has waited for, and keeps for it what passes `filter` from now on.
    pub fn turn_page(&self, watcher: u64, filter: Filter, now: Duration) -> Page {
        let mut watchers = self.watchers.lock();
        watchers.retain(|_, it| now < it.asked_at + LEASE);
        self.until_ms.store((now + LEASE).as_millis() as u64, Relaxed);
        let last =
            watchers.insert(watcher, Watcher { filter, page: Page::default(), asked_at: now });
        let seconds = |it: &Watcher| now.saturating_sub(it.asked_at).as_secs_f64();
        last.map(|it| Page { seconds: seconds(&it), ..it.page }).unwrap_or_default()
    }
}

impl Filter {
    fn passes(&self, record: &Record) -> bool {
        self.key.as_ref().is_none_or(|it| Some(it) == record.key.as_ref())
            && self.bucket.as_ref().is_none_or(|it| *it == record.bucket)
            && (!self.errors || record.status >= 400)
            && record.ms * 1000.0 >= self.least_us as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_watcher_gets_its_own_requests_once_and_a_count_of_those_beyond_a_page() {
        let (watch, now) = (Watch::default(), Duration::from_secs(1));
        assert!(!watch.is_on(now));
        let errors = || Filter { errors: true, ..Filter::default() };
        watch.turn_page(1, Filter::default(), now);
        watch.turn_page(2, errors(), now);
        for status in [200; PAGE_RECORDS + 2].into_iter().chain([503]) {
            watch.tell(&Record { status, ..Record::default() });
        }
        let size = |page: Page| (page.records.len(), page.skipped);
        assert_eq!(size(watch.turn_page(1, Filter::default(), now)), (PAGE_RECORDS, 3));
        assert_eq!(size(watch.turn_page(2, errors(), now)), (1, 0));
        assert_eq!(size(watch.turn_page(2, errors(), now)), (0, 0));
        assert!(watch.is_on(now) && !watch.is_on(now + LEASE));
    }
}
