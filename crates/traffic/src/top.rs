//! Requests, added up by access key and by bucket.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Record;

/// Strangers can name any bucket, so those beyond this many are added up as one.
const MAX_NAMES: usize = 4096;
const THE_REST: &str = "(others)";

/// Who and what has been busy. Requests with no key, or no bucket, are under the empty name.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Top {
    /// By the key's id.
    pub keys: BTreeMap<String, Tally>,
    /// By the bucket's name.
    pub buckets: BTreeMap<String, Tally>,
}

/// The sums over some requests.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    /// Whatever their answers.
    pub requests: u64,
    /// Those that got `SlowDown`.
    pub shed: u64,
    /// Those that got any other status of 500 or more.
    pub failed: u64,
    /// Of the bodies of those that succeeded.
    pub request_bytes: u64,
    /// Of their answers.
    pub response_bytes: u64,
    /// How long they waited for their turns.
    pub wait_ms: f64,
    /// How long the cluster worked on them.
    pub work_ms: f64,
}

impl Top {
    pub(crate) fn count(&mut self, record: &Record) {
        let is_shed = record.error.as_deref() == Some("SlowDown");
        let moved = |bytes: Option<u64>| bytes.filter(|_| record.status < 300).unwrap_or_default();
        let tally = Tally {
            requests: 1,
            shed: is_shed.into(),
            failed: (record.status >= 500 && !is_shed).into(),
            request_bytes: moved(record.request_bytes),
            response_bytes: moved(record.response_bytes),
            wait_ms: record.wait_ms,
            work_ms: record.work_ms(),
        };
        add(&mut self.keys, record.key.as_deref().unwrap_or_default(), &tally);
        add(&mut self.buckets, &record.bucket, &tally);
    }

    /// Adds that of another node.
    pub fn merge(&mut self, other: &Self) {
        other.keys.iter().for_each(|(id, tally)| add(&mut self.keys, id, tally));
        other.buckets.iter().for_each(|(name, tally)| add(&mut self.buckets, name, tally));
    }
}

fn add(sums: &mut BTreeMap<String, Tally>, name: &str, tally: &Tally) {
    let name = if sums.len() < MAX_NAMES || sums.contains_key(name) { name } else { THE_REST };
    let sum = sums.entry(name.into()).or_default();
    sum.requests += tally.requests;
    sum.shed += tally.shed;
    sum.failed += tally.failed;
    sum.request_bytes += tally.request_bytes;
    sum.response_bytes += tally.response_bytes;
    sum.wait_ms += tally.wait_ms;
    sum.work_ms += tally.work_ms;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn made_up_buckets_take_bounded_room_and_are_all_counted() {
        let mut top = Top::default();
        for number in 0..2 * MAX_NAMES {
            top.count(&Record { bucket: number.to_string(), ..Record::default() });
        }
        assert_eq!(top.buckets.len(), MAX_NAMES + 1);
        assert_eq!(top.buckets[THE_REST].requests, MAX_NAMES as u64);
        assert_eq!(top.keys[""].requests, 2 * MAX_NAMES as u64);
    }
}
