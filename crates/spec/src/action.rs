//! The steps from one state to the next.

use crate::{Disk, Disks};

/// One atomic step. A number is a client's place in [`Bounds::requests`](crate::Bounds::requests).
///
/// A call and its reply are one step. That loses nothing, as a coordinator that gets a reply late
/// only takes its next step late.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// A client's coordinator asks a disk for its version. The first time, the request begins.
    Ask(usize, Disk),
    /// A request begins at the node whose map is stale.
    BeginStale(usize),
    /// A commit reaches a disk, which has yet to flush it.
    Deliver(usize, Disk),
    /// A commit or a read repair reaches a disk, which flushes it and says so.
    Store(usize, Disk),
    /// A coordinator catches up with the map.
    Refresh(usize),
    /// A get that has heard one member reads the registry, and ends.
    AnswerAlone(usize),
    /// A member tells a get that it has settled the version.
    AskIfSettled(usize, Disk),

    /// A disk flushes of its own accord.
    Flush(Disk),
    /// A disk gets one of the writes that nobody waits for any more.
    Straggle(Disk, usize),
    /// A disk drops a tombstone that is below the floor.
    DropTombstone(Disk),

    /// Some node saves the map.
    Archive,

    /// A disk that is behind fences the partition, so that a round can clear the record.
    BeginRound(Disk),
    /// A disk reads the map and chooses the sources of a round.
    StartRound(Disk, Disks),
    /// The first disk, in its round, copies from the second.
    Copy(Disk, Disk),
    /// The record of a disk's round reaches the map.
    FinishRound(Disk),
    /// A disk that has no room to catch up gets its vote back, and stays behind.
    RegainVote(Disk),
    /// A disk gives up its round.
    AbandonRound(Disk),
    /// A member that was rolled back past the floor drops its value, if that has been deleted.
    DropDeleted(Disk),
    /// A disk whose move was cancelled hands over what it has, and forgets it.
    HandOver(Disk),
    /// A disk that was given up is heard from.
    Return(Disk),
    /// The controller starts to move the seat of the first disk, which is gone, to the second.
    Rebuild(Disk, Disk),
    /// The controller gives away the seats of two or three lost disks to these.
    Reseat(Disks),

    /// Something that a search allows only so many times.
    Fault(Fault),
}

/// A failure, or a change that nothing forces.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// A client's write is answered with an error. Its commits are still on their way.
    Fail(usize),
    /// A disk loses what it had not flushed, and opens again.
    Crash(Disk),
    /// A disk stops cleanly, and opens again.
    Restart(Disk),
    /// A disk opens without writes that it had flushed, but too few to be found out.
    RollBack(Disk),
    /// The same, but its flush count gives it away.
    LoseFlushes(Disk),
    /// A disk is restored from a backup that was made at the start.
    Restore(Disk),
    /// A disk fails, or opens blank.
    Destroy(Disk),
    /// An operator says that a disk is lost, though it still runs.
    Declare(Disk),
    /// A disk is out of touch for so long that it is given up. It may still be serving.
    GiveUp(Disk),
    /// Some coordinator tires of waiting for a disk, and records it as behind.
    MarkBehind(Disk),
    /// The same for all of the disk's node, though no write may have missed it in this partition.
    MarkNodeBehind(Disk),
    /// A seat starts to move from the first disk to the second.
    Move(Disk, Disk),
    /// The move is cancelled.
    CancelMove,
    /// Every epoch so far is sealed, without the minutes of grace.
    Seal,
    /// The partition splits, and the key is in the new half.
    Split,
    /// A node stops following the map.
    Lag,
    /// Every node restarts and the registry is lost. It is rebuilt from the nodes' archives.
    Refound,
}

/// Leave for one [`Fault`] of the same name, to any disk and at any time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, clap::ValueEnum)]
#[expect(missing_docs, reason = "each is documented as a fault")]
pub enum Allow {
    Crash,
    Restart,
    RollBack,
    LoseFlushes,
    Restore,
    Destroy,
    Declare,
    GiveUp,
    MarkBehind,
    Move,
    CancelMove,
    Seal,
    Split,
    Lag,
    Refound,
    /// Any one of those above.
    Any,
    Fail,
}

impl Fault {
    pub(crate) fn needs(self) -> Allow {
        match self {
            Self::Fail(_) => Allow::Fail,
            Self::Crash(_) => Allow::Crash,
            Self::Restart(_) => Allow::Restart,
            Self::RollBack(_) => Allow::RollBack,
            Self::LoseFlushes(_) => Allow::LoseFlushes,
            Self::Restore(_) => Allow::Restore,
            Self::Destroy(_) => Allow::Destroy,
            Self::Declare(_) => Allow::Declare,
            Self::GiveUp(_) => Allow::GiveUp,
            Self::MarkBehind(_) | Self::MarkNodeBehind(_) => Allow::MarkBehind,
            Self::Move(..) => Allow::Move,
            Self::CancelMove => Allow::CancelMove,
            Self::Seal => Allow::Seal,
            Self::Split => Allow::Split,
            Self::Lag => Allow::Lag,
            Self::Refound => Allow::Refound,
        }
    }
}
