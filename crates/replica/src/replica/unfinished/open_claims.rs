//! The names whose claim has had a ballot at this voter, and has not been freed since.
//!
//! Such a claim may yet show beneath a put that is reserved now, with a date that no voter can tell.

use std::collections::BTreeMap;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use crate::Instant;
use crate::fresh_dates::{BALLOT_LASTS, SECOND};

/// By the hash of the name's null key: the highest ballot, and until when it counts.
#[derive(Default)]
pub struct OpenClaims {
    names: BTreeMap<u64, (u64, Instant)>,
    next_sweep: Option<Instant>,
}

impl OpenClaims {
    /// A ballot whose condition fails is never freed. So it lapses, long after its write must have a date.
    pub fn open(&mut self, null: &[u8], counter: u64, now: Instant) {
        const MEMORY: Duration = BALLOT_LASTS.saturating_mul(2);
        if Some(now) >= self.next_sweep {
            self.names.retain(|_, &mut (_, until)| now < until);
            self.next_sweep = Some(now + SECOND);
        }
        let (highest, until) = self.names.entry(xxh3_64(null)).or_insert((counter, now));
        (*highest, *until) = (counter.max(*highest), now + MEMORY);
    }

    /// The claim is freed under a ballot with this counter. Its write may still be on its way to this disk.
    pub fn close(&mut self, null: &[u8], counter: u64, now: Instant) {
        if let Some((_, until)) = self.names.get_mut(&xxh3_64(null)).filter(|it| it.0 <= counter) {
            *until = (*until).min(now + SECOND);
        }
    }

    pub fn contains(&self, null: &[u8], now: Instant) -> bool {
        !self.names.is_empty() && self.names.get(&xxh3_64(null)).is_some_and(|it| now < it.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Instant {
        Instant(Duration::from_secs(seconds))
    }

    #[test]
    fn a_claim_is_open_until_its_highest_ballot_is_freed_or_lapses() {
        let mut claims = OpenClaims::default();
        for name in [b"freed", b"stays"] {
            claims.open(name, 7, at(0));
            claims.open(name, 6, at(0));
        }
        claims.close(b"freed", 7, at(1));
        claims.close(b"stays", 6, at(1));
        assert!(!claims.contains(b"freed", at(2)) && claims.contains(b"stays", at(59)));
        claims.open(b"later", 1, at(60));
        assert_eq!(claims.names.len(), 1);
    }
}
