//! Which keys the registry uses in etcd, and what is in them.
//!
//! | Key, after the prefix | Value |
//! |---|---|
//! | `1/log/bounds/base` | the [`Position`] that the oldest delta follows |
//! | `1/log/bounds/head` | the newest [`Position`]: what changes compare and swap |
//! | `1/log/bounds/snapshot` | a [`Record`] |
//! | `1/log/delta/LINEAGE/EPOCH` | a [`Record`] |
//! | `1/blob/LINEAGE/EPOCH/HASH/N` | a piece of a long record, written before the record itself |
//! | `1/controller` | a node's id, under a lease |
//! | `1/report/NODE` | a report's body |
//! | `1/run` | the [`Run`](crate::registry::Run), and the members' processes in it |
//!
//! The `1` is the format's version. Numbers are fixed-width hexadecimal, so that keys sort by them.

use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::registry::{Error, Position};
use crate::{Epoch, NodeId};

/// A snapshot or a delta.
#[derive(Serialize, Deserialize)]
pub(super) struct Record {
    pub position: Position,
    pub body: Body,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Body {
    Inline(Bytes),
    /// Named by its hash, so rivals for one epoch cannot mix their pieces.
    Blob {
        hash: u128,
    },
    /// One that lies under a later epoch than its record's, so that it could serve several tries.
    KeptBlob {
        hash: u128,
        until: Epoch,
    },
}

pub(super) struct Layout {
    root: String,
}

impl Layout {
    pub fn new(prefix: &str) -> Self {
        Self { root: format!("{}/1/", prefix.trim_end_matches('/')) }
    }

    /// Every key of the cluster.
    pub fn all(&self) -> Range<String> {
        self.root.clone()..format!("{}0", self.root.trim_end_matches('/'))
    }

    /// Every key that starts with `folder` and a slash.
    fn under(&self, folder: &str) -> Range<String> {
        // `0` is the character after `/`.
        format!("{}{folder}/", self.root)..format!("{}{folder}0", self.root)
    }

    /// The snapshot and the deltas. The head and the base change only together with one of those.
    pub fn watched(&self) -> Range<String> {
        self.snapshot()..self.deltas().end
    }

    /// The base, the head and the snapshot, in that order.
    pub fn bounds(&self) -> Range<String> {
        self.under("log/bounds")
    }

    pub fn base(&self) -> String {
        self.bounds().start + "base"
    }

    pub fn head(&self) -> String {
        self.bounds().start + "head"
    }

    pub fn snapshot(&self) -> String {
        self.bounds().start + "snapshot"
    }

    pub fn deltas(&self) -> Range<String> {
        self.under("log/delta")
    }

    pub fn delta(&self, position: Position) -> String {
        self.deltas().start + &place(position)
    }

    /// What sorts just after the delta that leads to `position`.
    pub fn after_delta(&self, position: Position) -> String {
        self.delta(position) + "0"
    }

    pub fn blob(&self, position: Position, hash: u128) -> Range<String> {
        self.under(&format!("blob/{}/{hash:032x}", place(position)))
    }

    pub fn piece(&self, position: Position, hash: u128, index: usize) -> String {
        format!("{}{index:08x}", self.blob(position, hash).start)
    }

    /// The deltas and blobs of `position`'s lineage, up to and including its own.
    pub fn up_to(&self, position: Position) -> [Range<String>; 2] {
        ["log/delta", "blob"].map(|folder| {
            let lineage = self.under(&format!("{folder}/{:016x}", position.lineage));
            lineage.start..self.under(&format!("{folder}/{}", place(position))).end
        })
    }

    pub fn blobs_of_other_lineages(&self, lineage: u64) -> [Range<String>; 2] {
        let (all, own) = (self.under("blob"), self.under(&format!("blob/{lineage:016x}")));
        [all.start..own.start, own.end..all.end]
    }

    pub fn controller(&self) -> String {
        format!("{}controller", self.root)
    }

    pub fn run(&self) -> String {
        format!("{}run", self.root)
    }

    /// The report of one node, or those of all.
    pub fn reports(&self, node: Option<NodeId>) -> Range<String> {
        let all = self.under("report");
        let Some(node) = node else { return all };
        let key = format!("{}{:08x}", all.start, node.0);
        key.clone()..key + "0"
    }

    pub fn reporter(&self, key: &str) -> Result<NodeId, Error> {
        let number = key.rsplit('/').next().and_then(|hex| u32::from_str_radix(hex, 16).ok());
        number.map(NodeId).ok_or_else(|| unreadable(key))
    }
}

fn place(position: Position) -> String {
    format!("{:016x}/{:016x}", position.lineage, position.epoch.0)
}

pub(super) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("plain data always encodes").into()
}

pub(super) fn decode<T: DeserializeOwned>(pair: &super::messages::KeyValue) -> Result<T, Error> {
    postcard::from_bytes(&pair.value).map_err(|_| unreadable(&pair.key))
}

pub(super) fn unreadable(key: &str) -> Error {
    Error::Unavailable(format!(
        "etcd's key {key} is not as Cairn wrote it; delete all keys under Cairn's prefix, and \
         rebuild the registry from the nodes"
    ))
}
