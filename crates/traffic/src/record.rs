//! What is told of one request, in the access log and in a trace.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

/// It has nothing that could sign a request.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// When it was answered, as in RFC 3339.
    pub time: String,
    /// As its client was told.
    pub request_id: String,
    /// Its sender, or whom a trusted proxy named as that.
    pub client: Option<IpAddr>,
    /// The id of the access key that signed it.
    pub key: Option<String>,
    /// The name of that key's temporary credentials.
    pub session: Option<String>,
    /// For a request to the admin port, the name of its token.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub admin_token: Option<String>,
    /// That of HTTP.
    pub method: String,
    /// S3's name for it.
    pub operation: Option<String>,
    /// Empty if it named none.
    pub bucket: String,
    /// Likewise.
    pub object: String,
    /// The version that was read, made or deleted.
    pub version_id: Option<String>,
    /// What a copy has read, as `bucket/object`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
    /// The version of that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source_version_id: Option<String>,
    /// The id of the delete marker that a delete has added. Such a delete destroys nothing.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub added_marker: Option<String>,
    /// That of HTTP.
    pub status: u16,
    /// S3's code for the error.
    pub error: Option<String>,
    /// The length of its body.
    pub request_bytes: Option<u64>,
    /// The length that the answer announced.
    pub response_bytes: Option<u64>,
    /// Until the answer began. What the next three leave of it was the cluster's work.
    pub ms: f64,
    /// For its signature and rights.
    pub check_ms: f64,
    /// Waiting for its key's turn, and for memory.
    pub wait_ms: f64,
    /// From then until the last byte of its body came.
    pub receive_ms: f64,
}

impl Record {
    /// How long the cluster worked on it, once it had all of it.
    pub fn work_ms(&self) -> f64 {
        (self.ms - self.check_ms - self.wait_ms - self.receive_ms).max(0.0)
    }
}
