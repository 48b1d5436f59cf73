//! What keeps one version of an object from being deleted: a retention, a legal hold, or both.
//!
//! `coordinator/versions/locks.rs` enforces it.

use std::fmt;

use cairn_map::{RetentionMode, RetentionPeriod};
use serde::{Deserialize, Serialize};
use time::{Duration, UtcDateTime};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

/// One version's lock.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectLock {
    /// It stays on record after it has ended.
    pub retention: Option<Retention>,
    /// `None` if it was never turned on or off.
    pub legal_hold: Option<bool>,
}

impl ObjectLock {
    /// Whether it keeps its version at that time.
    pub fn binds_at(self, now_ms: u64) -> bool {
        self.binds_unless(|end_ms| end_ms <= now_ms)
    }

    /// Whether it keeps its version, for one who knows which times have come.
    pub fn binds_unless(self, has_come: impl FnOnce(u64) -> bool) -> bool {
        self.legal_hold == Some(true) || self.retention.is_some_and(|it| !has_come(it.until_ms))
    }
}

/// Keeps a version until a date.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// Who may end it early.
    pub mode: RetentionMode,
    /// When it ends, in milliseconds since 1970.
    pub until_ms: u64,
}

impl Retention {
    /// The end of the year 9999. S3 can write no later date.
    pub const LATEST_MS: u64 = 253_402_300_799_999;

    /// A bucket's default, for a version with this date.
    pub fn by_default((mode, period): (RetentionMode, RetentionPeriod), date_ms: u64) -> Self {
        let days = match period {
            RetentionPeriod::Days(days) => Some(days.into()),
            RetentionPeriod::Years(years) => days_in_years(date_ms, years),
        };
        let until_ms = days.map_or(u64::MAX, |days| date_ms.saturating_add(days * DAY_MS));
        Self { mode, until_ms: until_ms.min(Self::LATEST_MS) }
    }

    /// Whether it is `old`, or makes that last longer.
    pub fn extends(self, old: Self) -> bool {
        self.mode == old.mode && self.until_ms >= old.until_ms
    }
}

/// Counted between the firsts of two months, so a year from 29 February ends on 1 March.
fn days_in_years(from_ms: u64, years: u16) -> Option<u64> {
    let first = utc(from_ms).replace_day(1).ok()?;
    let later = first.replace_year(first.year() + i32::from(years)).ok()?;
    Some((later - first).whole_days().unsigned_abs())
}

fn utc(time_ms: u64) -> UtcDateTime {
    UtcDateTime::UNIX_EPOCH + Duration::milliseconds(time_ms.min(Retention::LATEST_MS) as i64)
}

/// Replaces one half of a version's lock.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LockChange {
    /// Until the old one has ended it can only be [extended](Retention::extends), or bypassed.
    Retention(Option<Retention>, Bypass),
    /// Turns the legal hold on or off.
    LegalHold(bool),
}

/// What a request is to pass. The caller must have checked that its sender may ask for that.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Bypass {
    /// A retention in the mode [`RetentionMode::Governance`].
    pub governance: bool,
    /// For a delete: it lifts the legal hold too. To do that first takes a write of the version, which
    /// fails if that is damaged or disputed, or its disks are full.
    pub legal_hold: bool,
}

/// The half of a lock that has refused a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Protection {
    /// It is on.
    LegalHold,
    /// It has not ended.
    Retention(Retention),
}

impl fmt::Display for Protection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self::Retention(Retention { mode, until_ms }) = *self else {
            return f.write_str("the version has a legal hold; have an owner turn that off first");
        };
        let (mode, remedy) = match mode {
            RetentionMode::Governance => (
                "governance",
                "wait, or have an owner send x-amz-bypass-governance-retention: true",
            ),
            RetentionMode::Compliance => (
                "compliance",
                "before then nobody can delete it, and the date can only be extended",
            ),
        };
        let (date, (hour, minute, second)) = (utc(until_ms).date(), utc(until_ms).as_hms());
        let time = format_args!("{date} {hour:02}:{minute:02}:{second:02} UTC");
        write!(f, "the version is retained in {mode} mode until {time}; {remedy}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_default_goes_by_the_calendar_and_ends_with_the_last_date_at_the_latest() {
        use RetentionPeriod::{Days, Years};
        let leap_day_ms = 1_835_438_400_000;
        for (period, date_ms, end) in [
            (Days(1), leap_day_ms, "2028-03-01 12:00:00"),
            (Years(1), leap_day_ms - DAY_MS, "2029-02-28 12:00:00"),
            (Years(1), leap_day_ms, "2029-03-01 12:00:00"),
            (Years(4), leap_day_ms, "2032-02-29 12:00:00"),
            (Years(u16::MAX), leap_day_ms, "9999-12-31 23:59:59"),
            (Days(1), u64::MAX, "9999-12-31 23:59:59"),
        ] {
            let retention = Retention::by_default((RetentionMode::Compliance, period), date_ms);
            let words = Protection::Retention(retention).to_string();
            assert!(words.contains(end) && retention.until_ms <= Retention::LATEST_MS, "{words}");
        }
    }
}
