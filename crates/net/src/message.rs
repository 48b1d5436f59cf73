//! What a call carries, and how much of it may be under way.

use bytes::Bytes;

/// The most that a message's header and payload may hold together.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;

/// The most pieces that a payload may have.
pub const MAX_PIECES: usize = 4096;

/// The most bytes of unanswered requests on one lane to one peer. Further calls wait their turn.
pub const WINDOW_BYTES: usize = 64 << 20;

/// The most unanswered calls on one lane to one peer. Further calls wait their turn.
pub const WINDOW_CALLS: usize = 8192;

/// A request or a reply.
///
/// A received message is slices of one allocation of its own, so keeping a piece keeps nothing
/// alive but that message.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Message {
    /// Says what the message is.
    pub header: Bytes,
    /// Bytes that should not be copied on the way. They arrive in the same pieces.
    pub payload: Vec<Bytes>,
}

impl Message {
    /// A message with no payload.
    pub fn new(header: impl Into<Bytes>) -> Self {
        Self { header: header.into(), payload: Vec::new() }
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.header.len() + self.payload.iter().map(Bytes::len).sum::<usize>()
    }

    pub(crate) fn is_too_large(&self) -> bool {
        self.payload.len() > MAX_PIECES || self.size_bytes() > MAX_MESSAGE_BYTES
    }

    /// How much of the window a request holds until it is answered. Charging a minimum lets one
    /// budget bound both the bytes and the number of calls.
    pub(crate) fn window_bytes(&self) -> usize {
        self.size_bytes().max(WINDOW_BYTES / WINDOW_CALLS)
    }
}
