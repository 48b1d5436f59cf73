//! The feature level that each message waits for.
//!
//! A node of an earlier release cannot read a new variant, and one of a level that is not yet active
//! is never sent. These matches have no catch-all, so that whoever adds a variant must give it a level:
//! the next one that is unreleased. Changing the bytes of an old variant is caught by the samples.

use cairn_map::{Change, Level};

use super::{Answer, Content, Op, Question, Refusal, Reply, Request, Response, Source};
use crate::key::Parsed;

/// Refuses to send a message of `level` unless every node that follows the map can read it.
pub fn require(level: Level, active: impl FnOnce() -> Level) -> Result<(), Refusal> {
    if level == Level::FIRST || level <= active() {
        return Ok(());
    }
    tracing::warn!("a message of {level} was held back, as that is not active");
    Err(Refusal::Unreachable)
}

impl Request {
    /// The feature level from which it may be sent.
    pub fn level(&self) -> Level {
        match self {
            Self::Replica(_, op) => op.level(),
            Self::Upkeep(question) => question.level(),
            Self::Batch(batch) => {
                batch.iter().map(|(_, op)| op.level()).fold(Level::FIRST, Ord::max)
            }
            Self::Propose(_, changes) => {
                changes.iter().map(Change::level).max().unwrap_or(Level::FIRST)
            }
            Self::Deltas(_) | Self::Vow(_) | Self::Clock | Self::Compact(_) => Level::FIRST,
            Self::MapPiece { .. } => Level::THIRD,
            Self::LifecycleDay | Self::UploadLifetime | Self::TimeLimit => Level::THIRD,
            Self::TimeCount(_) => Level::FOURTH,
        }
    }
}

impl Op {
    /// Every key of a new kind begins as a commit, so that is where its kind is checked.
    fn level(&self) -> Level {
        match self {
            Self::Commit { key, content, .. } | Self::HandOver { key, content, .. } => {
                Parsed::of(key).map_or(Level::FIRST, |it| it.kind.level()).max(content.level())
            }
            Self::HeldSince { .. } => Level::THIRD,
            Self::ScanObjects(_) => Level::FOURTH,
            Self::Stat { .. }
            | Self::Attest { .. }
            | Self::Reserve { .. }
            | Self::Unfinished { .. }
            | Self::Lock { .. }
            | Self::Unlock { .. }
            | Self::Open { .. }
            | Self::Hold { .. }
            | Self::Read { .. }
            | Self::Renew { .. }
            | Self::Queue
            | Self::MayPut
            | Self::Room { .. }
            | Self::RoomForEntry { .. }
            | Self::Append { .. }
            | Self::Release { .. }
            | Self::Pull { .. }
            | Self::Scan(..)
            | Self::Dispute { .. }
            | Self::IsOpening { .. }
            | Self::DeletedDates { .. }
            | Self::InheritDates(..)
            | Self::Recall { .. }
            | Self::NoteMode { .. }
            | Self::Cache { .. } => Level::FIRST,
        }
    }
}

impl Content {
    fn level(&self) -> Level {
        match self {
            Self::Tombstone => Level::FIRST,
            Self::Object { attributes, .. } if attributes.overhead_bytes > 0 => Level::FOURTH,
            Self::Object { body, .. } => body.level(),
        }
    }
}

impl Source {
    fn level(&self) -> Level {
        match self {
            Self::Inline(..)
            | Self::Streamed(..)
            | Self::Parts(..)
            | Self::Shared(..)
            | Self::Nothing
            | Self::Lost(..)
            | Self::SharedIfRoom(..) => Level::FIRST,
            Self::SharedBeside(..) => Level::FOURTH,
        }
    }
}

impl Question {
    fn level(&self) -> Level {
        match self {
            Self::Probe
            | Self::Opening(..)
            | Self::Compare { .. }
            | Self::List { .. }
            | Self::LookUp { .. }
            | Self::Verify { .. }
            | Self::Gather { .. }
            | Self::Merge { .. }
            | Self::Confirm { .. }
            | Self::SyncCatalog { .. }
            | Self::RetryDisks
            | Self::HandingOver(..)
            | Self::Report
            | Self::Scrub
            | Self::Standing { .. }
            | Self::Refound(..)
            | Self::NoteFloors { .. }
            | Self::Judge { .. }
            | Self::IsSettled { .. }
            | Self::WhoIs(..)
            | Self::Piece { .. }
            | Self::LookUpAfter { .. }
            | Self::DeletedDates(..)
            | Self::ForgetDatesAfter { .. }
            | Self::Holds { .. }
            | Self::CheckRegistry
            | Self::Usage(..)
            | Self::AreCommitted { .. } => Level::FIRST,
            Self::WereAnswered { .. } | Self::Absences => Level::FOURTH,
            Self::ConfirmAll { .. } => Level::FOURTH,
            Self::ConfirmCatalog { .. } => Level::FOURTH,
        }
    }
}

/// The feature level from which `response` may be sent.
pub fn of_response(response: &Response) -> Level {
    response.as_ref().map_or_else(Refusal::level, Reply::level)
}

impl Reply {
    fn level(&self) -> Level {
        match self {
            Self::Upkeep(answer) => answer.level(),
            Self::TooFarBack | Self::MapPiece { .. } => Level::THIRD,
            Self::Lifetime(_) | Self::TimeLimit(_) => Level::THIRD,
            Self::TimeCount(_) => Level::FOURTH,
            Self::Done
            | Self::DoneNearlyFull
            | Self::Room(..)
            | Self::Stat(..)
            | Self::Reserved { .. }
            | Self::Unfinished(..)
            | Self::Top(..)
            | Self::Queued
            | Self::Opened(..)
            | Self::Occupied(..)
            | Self::Window(..)
            | Self::Queue(..)
            | Self::Page(..)
            | Self::Batch(..)
            | Self::Deltas(..)
            | Self::Verdicts(..)
            | Self::Clock(..)
            | Self::DeletedDates(..) => Level::FIRST,
        }
    }
}

impl Answer {
    fn level(&self) -> Level {
        match self {
            Self::Done
            | Self::Serving(..)
            | Self::Differing(..)
            | Self::Entries(..)
            | Self::Stats(..)
            | Self::Verified(..)
            | Self::Paths(..)
            | Self::Shape(..)
            | Self::Report(..)
            | Self::Standing { .. }
            | Self::Refounded(..)
            | Self::Disputed(..)
            | Self::Settled(..)
            | Self::Process { .. }
            | Self::Piece(..)
            | Self::DeletedDates(..)
            | Self::Held(..)
            | Self::Usage(..)
            | Self::Committed(..) => Level::FIRST,
            Self::Absences(..) => Level::FOURTH,
        }
    }
}

impl Refusal {
    fn level(&self) -> Level {
        match self {
            Self::Stale(..)
            | Self::Unreachable
            | Self::Busy
            | Self::Overloaded
            | Self::Full
            | Self::TooLarge
            | Self::Damaged
            | Self::Sealed
            | Self::Missing
            | Self::Replaced => Level::FIRST,
        }
    }
}

#[cfg(test)]
mod tests {
    use cairn_map::registry::Position;
    use cairn_map::{BucketId, Epoch, Setting};

    use super::*;

    #[test]
    fn a_message_waits_for_the_highest_level_of_anything_in_it() {
        let configure = |setting| Change::Configure { bucket: BucketId(1), setting };
        let changes =
            [Setting::PublicRead(true.into()), Setting::Tags("tags".into())].map(configure);
        let level = Request::Propose(Position::founding(1, Epoch(1)), changes.into()).level();
        assert_eq!(require(level, || Level::FIRST), Err(Refusal::Unreachable));
        assert_eq!(require(level, || Level::BUCKET_TAGS), Ok(()));
    }
}
