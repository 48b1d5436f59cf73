//! The few messages of etcd's v3 gRPC interface that we use, with only the fields that we use.
//!
//! Declared by hand so that building needs no `protoc`. A `oneof` is declared as plain optional
//! fields, which is the same on the wire.

use bytes::Bytes;
use prost::Message;

#[derive(Clone, PartialEq, Message)]
pub struct Header {
    #[prost(uint64, tag = "2")]
    pub member_id: u64,
    #[prost(int64, tag = "3")]
    pub revision: i64,
    #[prost(uint64, tag = "4")]
    pub raft_term: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct Member {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(string, tag = "2")]
    pub name: String,
    #[prost(string, repeated, tag = "3")]
    pub peer_urls: Vec<String>,
    #[prost(string, repeated, tag = "4")]
    pub client_urls: Vec<String>,
    #[prost(bool, tag = "5")]
    pub is_learner: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct MemberList {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(message, repeated, tag = "2")]
    pub members: Vec<Member>,
}

#[derive(Clone, PartialEq, Message)]
pub struct MemberStatus {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    /// Of the last entry of the Raft log that the member knows to be committed.
    #[prost(uint64, tag = "5")]
    pub raft_index: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct KeyValue {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(int64, tag = "3")]
    pub mod_revision: i64,
    #[prost(bytes = "bytes", tag = "5")]
    pub value: Bytes,
    #[prost(int64, tag = "6")]
    pub lease: i64,
}

#[derive(Clone, PartialEq, Message)]
pub struct Range {
    #[prost(string, tag = "1")]
    pub key: String,
    /// Empty for just the one key.
    #[prost(string, tag = "2")]
    pub end: String,
    #[prost(int64, tag = "3")]
    pub limit: i64,
    /// Zero for the latest.
    #[prost(int64, tag = "4")]
    pub revision: i64,
}

#[derive(Clone, PartialEq, Message)]
pub struct RangeReply {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(message, repeated, tag = "2")]
    pub pairs: Vec<KeyValue>,
    #[prost(bool, tag = "3")]
    pub more: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct Put {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(bytes = "bytes", tag = "2")]
    pub value: Bytes,
    #[prost(int64, tag = "3")]
    pub lease: i64,
}

#[derive(Clone, PartialEq, Message)]
pub struct Delete {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(string, tag = "2")]
    pub end: String,
}

#[derive(Clone, PartialEq, Message)]
pub struct Operation {
    #[prost(message, optional, tag = "2")]
    put: Option<Put>,
    #[prost(message, optional, tag = "3")]
    delete: Option<Delete>,
}

impl Operation {
    pub fn put(key: String, value: Bytes) -> Self {
        Self::put_leased(key, value, 0)
    }

    pub fn put_leased(key: String, value: Bytes, lease: i64) -> Self {
        Self { put: Some(Put { key, value, lease }), delete: None }
    }

    pub fn delete(keys: std::ops::Range<String>) -> Self {
        Self { put: None, delete: Some(Delete { key: keys.start, end: keys.end }) }
    }
}

#[derive(Clone, PartialEq, Message)]
pub struct Compare {
    /// Equality, unless it is set.
    #[prost(int32, tag = "1")]
    result: i32,
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(string, tag = "3")]
    key: String,
    #[prost(int64, optional, tag = "5")]
    create_revision: Option<i64>,
    #[prost(int64, optional, tag = "6")]
    mod_revision: Option<i64>,
    #[prost(bytes = "bytes", optional, tag = "7")]
    value: Option<Bytes>,
}

impl Compare {
    const GREATER: i32 = 1;
    const CREATE_REVISION: i32 = 1;
    const MOD_REVISION: i32 = 2;
    const VALUE: i32 = 3;

    /// Holds if `key` has `value`, or for `None` if it does not exist.
    pub fn is(key: String, value: Option<Bytes>) -> Self {
        match value {
            Some(_) => Self { target: Self::VALUE, key, value, ..Self::default() },
            None => Self {
                target: Self::CREATE_REVISION,
                key,
                create_revision: Some(0),
                ..Self::default()
            },
        }
    }

    /// Holds if `key` has any value.
    pub fn exists(key: String) -> Self {
        Self { result: Self::GREATER, ..Self::is(key, None) }
    }

    /// Holds if `key` was last written at `revision`, or for zero if it does not exist.
    pub fn last_changed_at(key: String, revision: i64) -> Self {
        Self { target: Self::MOD_REVISION, key, mod_revision: Some(revision), ..Self::default() }
    }
}

#[derive(Clone, PartialEq, Message)]
pub struct Transaction {
    #[prost(message, repeated, tag = "1")]
    pub conditions: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    pub operations: Vec<Operation>,
}

#[derive(Clone, PartialEq, Message)]
pub struct TransactionReply {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(bool, tag = "2")]
    pub succeeded: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct Compaction {
    #[prost(int64, tag = "1")]
    pub revision: i64,
}

#[derive(Clone, PartialEq, Message)]
pub struct LeaseGrant {
    #[prost(int64, tag = "1")]
    pub seconds: i64,
}

/// To renew or to revoke.
#[derive(Clone, PartialEq, Message)]
pub struct LeaseId {
    #[prost(int64, tag = "1")]
    pub id: i64,
}

#[derive(Clone, PartialEq, Message)]
pub struct LeaseReply {
    #[prost(int64, tag = "2")]
    pub id: i64,
    /// Zero if it has expired.
    #[prost(int64, tag = "3")]
    pub seconds: i64,
}

#[derive(Clone, PartialEq, Message)]
pub struct Watch {
    #[prost(message, required, tag = "1")]
    pub create: CreateWatch,
}

#[derive(Clone, PartialEq, Message)]
pub struct CreateWatch {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(string, tag = "2")]
    pub end: String,
    #[prost(int64, tag = "3")]
    pub start_revision: i64,
    #[prost(int32, repeated, tag = "5")]
    pub filters: Vec<i32>,
}

impl CreateWatch {
    pub const NO_DELETES: i32 = 1;
}

#[derive(Clone, PartialEq, Message)]
pub struct WatchReply {
    #[prost(bool, tag = "4")]
    pub canceled: bool,
    #[prost(message, repeated, tag = "11")]
    pub events: Vec<Event>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Event {
    #[prost(message, required, tag = "2")]
    pub pair: KeyValue,
}
