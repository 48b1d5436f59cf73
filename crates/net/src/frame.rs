//! The wire format inside TLS: frames to bytes and back, with no I/O.
//!
//! ```text
//! kind: u8 | piece count: u16 | message bytes: u32 | call: u64     (little-endian)
//! the length of each piece: u32 ... | header | pieces ...
//! ```

use std::collections::VecDeque;
use std::io::{self, IoSlice};

use bytes::{Buf, BufMut, Bytes, BytesMut};

use crate::message::{MAX_MESSAGE_BYTES, MAX_PIECES, Message};

const PREFIX_BYTES: usize = 15;

/// Anything shorter is copied next to its prefix, which is cheaper than keeping track of it.
const COPY_BELOW_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Request = 1,
    Reply = 2,
    /// Ends a call that will get no reply.
    Unanswered = 3,
    /// The server is alive. The first one tells the client that it was admitted.
    Heartbeat = 4,
}

impl Kind {
    const ALL: [Self; 4] = [Self::Request, Self::Reply, Self::Unanswered, Self::Heartbeat];
}

/// Pairs a reply with its request, within one connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct CallId(pub(crate) u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Frame {
    pub(crate) kind: Kind,
    pub(crate) call: CallId,
    pub(crate) message: Message,
}

impl Frame {
    pub(crate) fn heartbeat() -> Self {
        Self { kind: Kind::Heartbeat, call: CallId::default(), message: Message::default() }
    }
}

/// The error for a peer that breaks the protocol.
pub(crate) fn violation(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the peer sent {what}"))
}

/// The bytes of the frames that are still to be sent.
#[derive(Default)]
pub(crate) struct Encoder {
    queue: VecDeque<Bytes>,
    /// Comes after everything in `queue`.
    tail: BytesMut,
    backlog_bytes: usize,
}

impl Encoder {
    pub(crate) fn push(&mut self, Frame { kind, call, message }: Frame) {
        assert!(!message.is_too_large());
        let size_bytes = message.size_bytes();
        self.backlog_bytes += PREFIX_BYTES + 4 * message.payload.len() + size_bytes;
        self.tail.put_u8(kind as u8);
        self.tail.put_u16_le(message.payload.len() as u16);
        self.tail.put_u32_le(size_bytes as u32);
        self.tail.put_u64_le(call.0);
        for piece in &message.payload {
            self.tail.put_u32_le(piece.len() as u32);
        }
        for bytes in [message.header].into_iter().chain(message.payload) {
            if bytes.len() < COPY_BELOW_BYTES {
                self.tail.extend_from_slice(&bytes);
            } else {
                self.queue_tail();
                self.queue.push_back(bytes);
            }
        }
    }

    pub(crate) fn backlog_bytes(&self) -> usize {
        self.backlog_bytes
    }

    /// Offers the start of the backlog to `write`, and drops as many bytes as that took.
    pub(crate) fn drain(
        &mut self,
        write: impl FnOnce(&[IoSlice<'_>]) -> io::Result<usize>,
    ) -> io::Result<()> {
        let pieces = self.queue.iter().map(Bytes::as_ref).chain([self.tail.as_ref()]);
        let slices: Vec<_> = pieces.take(128).map(IoSlice::new).collect();
        let mut taken = write(&slices)?;
        self.backlog_bytes -= taken;
        while let Some(whole) = self.queue.pop_front_if(|front| front.len() <= taken) {
            taken -= whole.len();
        }
        match self.queue.front_mut() {
            Some(front) => front.advance(taken),
            // Its buffer is then written to again, while it is still in the processor's cache.
            None if taken == self.tail.len() => self.tail.clear(),
            None => self.tail.advance(taken),
        }
        Ok(())
    }

    fn queue_tail(&mut self) {
        if !self.tail.is_empty() {
            self.queue.push_back(self.tail.split().freeze());
        }
    }
}

/// Reassembles frames from bytes that arrive in any portions.
#[derive(Default)]
pub(crate) struct Decoder {
    prefix: Vec<u8>,
    body: Option<Body>,
}

/// A frame whose prefix has arrived.
struct Body {
    kind: Kind,
    call: CallId,
    pieces: usize,
    size_bytes: usize,
    bytes: Vec<u8>,
}

impl Decoder {
    /// Appends to `frames` those that `input` completes.
    pub(crate) fn feed(&mut self, mut input: &[u8], frames: &mut Vec<Frame>) -> io::Result<()> {
        loop {
            if self.body.is_none() && fill(&mut self.prefix, PREFIX_BYTES, &mut input) {
                self.body = Some(Body::announced_by(&self.prefix)?);
                self.prefix.clear();
            }
            match self.body.take_if(|body| fill(&mut body.bytes, body.size_bytes, &mut input)) {
                Some(body) => frames.push(body.into_frame()?),
                None => return Ok(()),
            }
        }
    }
}

/// Moves bytes from `input` until `buffer` holds `wanted`, and says whether it does.
fn fill(buffer: &mut Vec<u8>, wanted: usize, input: &mut &[u8]) -> bool {
    let (taken, rest) = input.split_at(input.len().min(wanted - buffer.len()));
    buffer.extend_from_slice(taken);
    *input = rest;
    buffer.len() == wanted
}

impl Body {
    fn announced_by(mut prefix: &[u8]) -> io::Result<Self> {
        let tag = prefix.get_u8();
        let kind = Kind::ALL.into_iter().find(|&kind| kind as u8 == tag);
        let kind = kind.ok_or_else(|| violation("a frame of an unknown kind"))?;
        let pieces = usize::from(prefix.get_u16_le());
        let message_bytes = prefix.get_u32_le() as usize;
        if pieces > MAX_PIECES || message_bytes > MAX_MESSAGE_BYTES {
            return Err(violation("a frame that is too large"));
        }
        let call = CallId(prefix.get_u64_le());
        let size_bytes = 4 * pieces + message_bytes;
        Ok(Self { kind, call, pieces, size_bytes, bytes: Vec::with_capacity(size_bytes) })
    }

    fn into_frame(self) -> io::Result<Frame> {
        let mut rest = Bytes::from(self.bytes);
        let table = rest.split_to(4 * self.pieces);
        let lengths = table.chunks(4).map(|mut entry| entry.get_u32_le() as usize);
        let header_bytes = rest.len().checked_sub(lengths.clone().sum());
        let header = rest.split_to(header_bytes.ok_or_else(|| violation("overlong pieces"))?);
        let payload = lengths.map(|length| rest.split_to(length)).collect();
        Ok(Frame { kind: self.kind, call: self.call, message: Message { header, payload } })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::{Index, select};

    use super::*;

    fn any_frame() -> impl Strategy<Value = Frame> {
        let bytes = || {
            let length = prop_oneof![0..4usize, COPY_BELOW_BYTES - 2..COPY_BELOW_BYTES + 2];
            length.prop_flat_map(|length| vec(any::<u8>(), length)).prop_map(Bytes::from)
        };
        (select(&Kind::ALL[..]), any::<u64>(), bytes(), vec(bytes(), 0..4)).prop_map(
            |(kind, call, header, payload)| Frame {
                kind,
                call: CallId(call),
                message: Message { header, payload },
            },
        )
    }

    fn encode(frames: &[Frame], portion: usize) -> Vec<u8> {
        let (mut encoder, mut wire) = (Encoder::default(), Vec::new());
        frames.iter().for_each(|frame| encoder.push(frame.clone()));
        while encoder.backlog_bytes() > 0 {
            let before = wire.len();
            let write = |slices: &[IoSlice<'_>]| {
                wire.extend(slices.iter().flat_map(|slice| slice.iter()).take(portion));
                Ok(wire.len() - before)
            };
            encoder.drain(write).unwrap();
        }
        wire
    }

    proptest! {
        #[test]
        fn frames_survive_being_cut_anywhere(
            frames in vec(any_frame(), 0..6),
            written in 1..3000usize,
            read in 1..3000usize,
        ) {
            let (mut decoder, mut decoded) = (Decoder::default(), Vec::new());
            for portion in encode(&frames, written).chunks(read) {
                decoder.feed(portion, &mut decoded).unwrap();
            }
            prop_assert_eq!(decoded, frames);
        }

        #[test]
        fn damaged_frames_neither_panic_nor_reserve_without_bound(
            frames in vec(any_frame(), 1..4),
            damage in vec((any::<Index>(), any::<u8>()), 1..4),
        ) {
            let mut wire = encode(&frames, usize::MAX);
            for (at, byte) in damage {
                let at = at.index(wire.len().min(2 * PREFIX_BYTES));
                wire[at] = byte;
            }
            let mut decoder = Decoder::default();
            let _ = decoder.feed(&wire, &mut Vec::new());
            let reserved = decoder.body.map_or(0, |body| body.bytes.capacity());
            prop_assert!(reserved <= MAX_MESSAGE_BYTES + 4 * MAX_PIECES);
        }
    }

    #[test]
    fn the_first_wire_format_never_changes() {
        let message = Message { header: "hi".into(), payload: vec!["a".into(), "bc".into()] };
        let wire = encode(&[Frame { kind: Kind::Reply, call: CallId(7), message }], usize::MAX);
        assert_eq!(wire, b"\x02\x02\0\x05\0\0\0\x07\0\0\0\0\0\0\0\x01\0\0\0\x02\0\0\0hiabc");
    }
}
