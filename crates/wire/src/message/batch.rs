//! Requests to several of one node's disks, in one call.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Content, Op, Refusal, Response, Source, Target, Wire};
use crate::Frame;

/// Each request is served as if it had come alone.
pub type Batch = Vec<(Target, Op)>;

/// The most requests in one. With the longest keys, that about fills a message of the small lane.
pub const BATCH_REQUESTS: usize = 128;

/// The answer to one of them. It stays encoded, as a `Response` could be nested without end.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BatchedAnswer(Bytes);

impl BatchedAnswer {
    /// Encodes `response`, which must have no blocks.
    pub fn new(response: Response) -> Self {
        Self(response.encode().header)
    }

    /// Its length when encoded.
    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }

    /// Decodes it.
    pub fn into_response(self) -> Response {
        Response::decode(Frame { header: self.0, payload: Vec::new() })
            .ok_or(Refusal::Unreachable)?
    }
}

impl Op {
    /// Whether it may go in a batch. Neither it nor its answer has blocks, and it may be served twice.
    pub fn is_batchable(&self) -> bool {
        match self {
            Self::Scan(_) | Self::ScanObjects(_) | Self::Reserve { .. } | Self::Pull { .. } => true,
            Self::Commit { content, .. } => match content {
                Content::Tombstone => true,
                Content::Object { body, .. } => matches!(body, Source::Inline(it) if it.is_empty()),
            },
            _ => false,
        }
    }
}
