//! The S3 front door: HTTP on one side, a node's coordinator on the other.
//!
//! A request goes one way:
//!
//! 1. `cairn_port` accepts the connection and accounts for what it holds, and `frontend` names
//!    and counts each request on it.
//! 2. `guard` checks the signature and the key's rights, refuses what S3 would do and Cairn would
//!    not, and drops what asks for nothing.
//! 3. `s3s` parses what is left into a typed input, and later writes the answer. Gets, heads, puts
//!    and deletes of one object skip this step.
//! 4. `operations` carries it out on the coordinator, reading any body through `payload`.
//!
//! **Invariant:** nothing is committed before its body has ended and every length, digest and
//! signature has been checked. A commit needs the ETag, and only a finished payload gives one.
//!
//! This crate knows nothing of quorums or extents. `docs/s3.md` lists what is supported.

mod access_log;
mod acl;
mod checksum;
mod config;
mod cors;
mod description;
pub mod encryption;
mod envelope;
mod error;
mod frontend;
mod guard;
mod keep_alive;
mod lifecycle;
mod metadata;
mod metrics;
mod object_lock;
mod operations;
mod pages;
mod parts;
mod payload;
#[cfg(test)]
mod samples;
mod second_site;
mod server;
mod shedding;
mod signing;
mod tags;
mod text;
mod visit;
mod xml_answer;

pub use access_log::AccessLog;
pub use config::{Config, ConfigError};
pub use description::{ObjectDescription, PutBack};
pub use guard::{
    Hosts, MAX_SKEW_S, check_key_policy, has_lost_an_allow, host_to_list, key_policy, publicity,
};
pub use metadata::plain_metadata;
pub use operations::{TARGET_ARN, is_hidden_bucket, is_valid_bucket_name};
pub use operations::{decode_tags, is_kept_private};
pub use second_site::{Original, SecondSites};
pub use server::Server;
pub use shedding::key_limit;
pub use text::{ACCOUNT, encode_path, etag};
