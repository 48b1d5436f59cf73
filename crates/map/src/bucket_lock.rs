//! A bucket's part of Object Lock. Each version's own lock is kept with that version.

use serde::{Deserialize, Serialize};

/// Lets a bucket's versions be locked. A bucket keeps it for good, and its versioning stays enabled.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BucketLock {
    /// For each new version that brings no retention of its own, from its date on.
    pub default_retention: Option<(RetentionMode, RetentionPeriod)>,
}

/// Who may end a retention early.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RetentionMode {
    /// An owner of the bucket, who asks to bypass it.
    Governance,
    /// Nobody.
    Compliance,
}

/// How long a default retention lasts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RetentionPeriod {
    /// Of 24 hours each.
    Days(u16),
    /// Of the calendar.
    Years(u16),
}
