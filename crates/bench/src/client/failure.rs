//! The ways in which a request gets no usable answer.

use std::io;

use crate::history::Outcome;

/// A request that failed. That is allowed under faults, unlike a wrong answer.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{cause}")]
pub struct Failure {
    pub cause: Cause,
    /// False if the server cannot have received all of the request that would take effect.
    pub sent: bool,
}

/// Reports count failures by these messages, so they name no key or address.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Cause {
    #[error("cannot connect: {0}")]
    Connect(String),
    #[error("timed out")]
    Timeout,
    #[error("no connection came free")]
    Backlog,
    #[error("connection lost")]
    Lost,
    #[error("malformed response: {0}")]
    Malformed(&'static str),
    #[error("{status} {code}")]
    Status { status: u16, code: String },
}

impl Failure {
    pub fn unsent(cause: Cause) -> Self {
        Self { cause, sent: false }
    }

    /// S3's error code, if the server gave one.
    pub fn code(&self) -> Option<&str> {
        match &self.cause {
            Cause::Status { code, .. } => Some(code),
            _ => None,
        }
    }
}

impl From<Cause> for Failure {
    fn from(cause: Cause) -> Self {
        Self { cause, sent: true }
    }
}

impl From<io::Error> for Cause {
    fn from(_: io::Error) -> Self {
        Self::Lost
    }
}

/// What the result of a write says about its effect. Even a 503 may come after a replica took it.
pub fn outcome(result: &Result<(), Failure>) -> Outcome {
    match result {
        Ok(()) => Outcome::Acknowledged,
        // An error without a code may be a proxy's, which has merely stopped waiting.
        Err(Failure { sent: true, cause: Cause::Status { status, code } }) if !code.is_empty() => {
            if matches!(status, 400..=499 | 501) {
                Outcome::Refused
            } else {
                Outcome::Failed
            }
        }
        Err(Failure { sent: true, .. }) => Outcome::Unknown,
        Err(Failure { sent: false, .. }) => Outcome::Refused,
    }
}
