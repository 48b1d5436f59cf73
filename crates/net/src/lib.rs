//! Calls between the nodes of one cluster.
//!
//! A [`Peer`] sends a [`Message`] and gets one back; a [`Server`] hands each to its [`Handler`].
//! This crate does not know what they mean. A call is delivered at most once and is never retried,
//! and a stream is a series of calls with a few in flight.
//!
//! Each peer has one connection for each [`Lane`], made on first use and closed when idle. One
//! task drives each end of it, and sends all that has queued up since its last turn in one write. Only
//! a short call on a quiet connection is written by its caller.
//! `crates/net/README.md` has the wire format and the limits.

mod caller;
mod client;
mod credentials;
mod frame;
mod handshakes;
mod incident;
mod line;
mod link;
mod message;
mod server;
mod timing;

pub use client::{Client, Lane, Peer};
pub use credentials::{Credentials, MalformedSecret, Secret};
pub use handshakes::client_at;
pub use incident::Incidents;
pub use line::CallError;
pub use message::{MAX_MESSAGE_BYTES, MAX_PIECES, Message, WINDOW_BYTES, WINDOW_CALLS};
pub use server::{Handler, Server};
pub use timing::Timing;
