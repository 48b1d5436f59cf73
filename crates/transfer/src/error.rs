//! Why a step failed, and trying again where that may help.

use std::time::{Duration, Instant};

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// Of one step.
pub type Result<T> = std::result::Result<T, Error>;

/// One of the two stores.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[expect(missing_docs, reason = "each has its message")]
pub enum Side {
    #[error("the source")]
    Source,
    #[error("the destination")]
    Destination,
}

/// Why a step has failed. It holds no secret.
#[derive(Clone, Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each has its message")]
pub enum Error {
    /// The rest of such an answer is dropped, as it may repeat the request with its session token.
    #[error("{side} answered {status} {}", code.escape_debug())]
    Status { side: Side, status: u16, code: String },
    #[error("{0}")]
    Connection(String),
    /// An object is no longer the one that was listed.
    #[error("it has changed since it was listed")]
    Changed,
    #[error("it cannot be read without a key of its own (SSE-C)")]
    Unreadable,
    /// Trying this object again will not help.
    #[error("{0}")]
    Object(String),
    /// No other object would fare better.
    #[error("{0}")]
    Fatal(String),
}

impl Error {
    pub(crate) fn connection(side: Side, cause: impl Into<anyhow::Error>) -> Self {
        Self::Connection(format!("a request to {side} failed: {:#}", cause.into()))
    }

    pub(crate) fn malformed(side: Side, what: impl std::fmt::Display) -> Self {
        Self::Object(format!("cannot understand an answer of {side}: {what}"))
    }

    pub(crate) fn status(&self) -> Option<u16> {
        if let Self::Status { status, .. } = self { Some(*status) } else { None }
    }

    pub(crate) fn has_code(&self, wanted: &str) -> bool {
        matches!(self, Self::Status { code, .. } if code == wanted)
    }

    /// Whether the same request may succeed later.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Connection(_))
            || matches!(self.status(), Some(408 | 409 | 429 | 500 | 502..=504))
            || self.has_code("RequestTimeout")
            || self.has_code("IncompleteBody")
    }

    /// Whether the run should end.
    pub fn is_fatal(&self) -> bool {
        matches!(self, Self::Fatal(_) | Self::Status { side: Side::Destination, status: 507, .. })
            || ["NoSuchBucket", "InvalidAccessKeyId", "ExpiredToken", "QuotaExceeded"]
                .iter()
                .any(|code| self.has_code(code))
            || matches!(self, Self::Status { side: Side::Destination, .. })
                && self.has_code("AccessDenied")
    }
}

/// Repeats `attempt` with growing pauses, until `patience` has passed since it first failed.
pub async fn retry<T, F>(patience: Duration, attempt: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let (mut first_failure, mut pause) = (None, FIRST_PAUSE);
    loop {
        match attempt().await {
            Err(error)
                if error.is_transient()
                    && first_failure.get_or_insert_with(Instant::now).elapsed() < patience => {}
            outcome => return outcome,
        }
        tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}
