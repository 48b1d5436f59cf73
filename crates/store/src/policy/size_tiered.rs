//! Size-tiered compaction: runs of about the same size are compacted together.

use crate::tuning::{LEAST_RUNS, TIER_RATIO};

/// How many of the runs with these sizes, newest first, should be compacted now.
pub fn runs_to_compact(sizes: impl Iterator<Item = u64>) -> usize {
    let (mut newer_bytes, mut count) = (0, 0);
    for (nth, bytes) in sizes.enumerate() {
        if bytes <= TIER_RATIO * newer_bytes {
            count = nth + 1;
        }
        newer_bytes += bytes;
    }
    if count >= LEAST_RUNS { count } else { 0 }
}
