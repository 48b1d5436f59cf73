//! How far each client and each round has come.

use std::sync::Arc;

use cairn_map::Grade;

use crate::disk::Holding;
use crate::view::View;
use crate::{Disks, Request};

#[derive(Debug, Clone, PartialEq)]
pub(crate) enum Client {
    Waiting(Request),
    Busy(Attempt),
    Done,
}

/// A request's progress within one epoch.
#[derive(Debug, Clone, PartialEq)]
pub(crate) struct Attempt {
    pub request: Request,
    pub view: Arc<View>,
    pub phase: Phase,
    /// The newest answer so far, and then what is being written.
    pub record: Holding,
    /// The highest counter that a voter had reserved.
    pub highest: u8,
    /// Those that have answered, and then those that the commit has reached.
    pub heard: Disks,
    /// Those that have said that `record`, or something newer, is durable.
    pub holders: Disks,
    /// Whether a member has said that `record` is committed, so that a quorum is enough.
    pub is_settled: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Phase {
    Asking,
    /// The model has no clock, so every write takes this second round. A good first guess makes
    /// each disk take both steps at once, which is one of the orders that are tried.
    Reserving,
    Committing,
    ReadRepairing,
}

impl Phase {
    pub fn writes(self) -> bool {
        !matches!(self, Self::Asking | Self::Reserving)
    }
}

impl Attempt {
    pub fn new(request: Request, view: Arc<View>, phase: Phase, record: Holding) -> Self {
        let (heard, holders) = Default::default();
        Self { request, view, phase, record, highest: 0, heard, holders, is_settled: false }
    }
}

/// One disk's round, from reading the map until its record arrives there.
#[derive(Debug, Clone, PartialEq)]
pub(crate) struct Round {
    pub began: Arc<View>,
    pub grade: Grade,
    pub sources: Disks,
    /// Once none are left, the record is on its way, whatever becomes of the disk.
    pub uncopied: Disks,
    /// What the disk held after its last copy, and so when it raised its stamp.
    pub stamped: Holding,
}
