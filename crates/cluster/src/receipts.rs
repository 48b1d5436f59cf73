//! Word that a commit has reached a store, carried by the answers to other calls.
//!
//! A write is acknowledged once two members have flushed it and the third has received it. To ask
//! the third costs a round trip, and to wait for its flush costs as much. But a node that is busy
//! answers each of its peers all the time, so the word goes with the next of those answers, and
//! wakes nobody. Any receipt may be lost: the coordinator then asks after all.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use cairn_map::NodeId;
use cairn_store::Version;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::message::Target;

/// Peers beyond this many share an outbox, and are sometimes sent each other's receipts in vain.
const OUTBOXES: usize = 64;
/// The most that wait for one answer.
const MOST_OWED: usize = 64;
/// A receipt is needed until its commit has a quorum, and is kept until another takes its slot.
const SLOTS: usize = 4096;

/// Stands for one write at one disk under one map. As unlikely to repeat as a version's writer.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Receipt(#[serde(with = "postcard::fixint::le")] u64);

pub(crate) type Bundle = SmallVec<[Receipt; 4]>;

impl Receipt {
    /// What was received under another map may since have been forgotten, so `target` is part of it.
    pub fn of(version: Version, target: Target) -> Self {
        let mut buffer = [0; 96];
        let name = postcard::to_slice(&(version, target), &mut buffer).expect("a few numbers");
        Self(xxh3_64(name))
    }
}

/// Those that this node owes as a replica, and those that it has been given as a coordinator.
pub(crate) struct Receipts {
    owed: [Mutex<Bundle>; OUTBOXES],
    given: Box<[AtomicU64]>,
}

impl Receipts {
    pub fn new() -> Self {
        Self {
            owed: std::array::from_fn(|_| Mutex::default()),
            given: (0..SLOTS).map(|_| AtomicU64::new(0)).collect(),
        }
    }

    pub fn owe(&self, to: NodeId, receipt: Receipt) {
        let mut owed = self.outbox(to).lock();
        if owed.len() < MOST_OWED {
            owed.push(receipt);
        }
    }

    /// For an answer that is about to leave.
    pub fn take_owed(&self, to: NodeId) -> Bundle {
        std::mem::take(&mut self.outbox(to).lock())
    }

    pub fn keep(&self, receipt: Receipt) {
        self.slot(receipt).store(receipt.0, Relaxed);
    }

    pub fn has(&self, receipt: Receipt) -> bool {
        self.slot(receipt).load(Relaxed) == receipt.0
    }

    fn outbox(&self, to: NodeId) -> &Mutex<Bundle> {
        &self.owed[to.0 as usize % OUTBOXES]
    }

    fn slot(&self, receipt: Receipt) -> &AtomicU64 {
        &self.given[receipt.0 as usize % SLOTS]
    }
}
