//! Long requests of housekeeping go to a hard disk a slice at a time.
//!
//! Each slice begins where the last ended. So a request costs one seek if nobody else wants the
//! disk, and yet whoever does waits only for a slice.

use bytes::Bytes;
use cairn_disk::{Command, Completion, Io, IoId};
use rustc_hash::FxHashMap;

/// About as long as a seek. Whole sectors of any size.
pub const SLICE_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Slices {
    /// What follows the slice that is in flight.
    rest: Option<Io>,
    /// The slices that have come of each read that has not ended.
    begun: FxHashMap<IoId, Vec<Bytes>>,
}

impl Slices {
    pub fn is_worth_cutting(bytes: u64) -> bool {
        bytes > SLICE_BYTES as u64 * 3 / 2
    }

    /// The first slice of `io`, under the same id. Only one may be in flight.
    pub fn cut(&mut self, mut io: Io) -> Io {
        let command = match &mut io.command {
            Command::Read { offset, len } => {
                *len -= SLICE_BYTES;
                Command::Read { offset: advance(offset), len: SLICE_BYTES }
            }
            Command::Write { offset, data } => {
                Command::Write { offset: advance(offset), data: data.split_to(SLICE_BYTES) }
            }
            Command::Flush | Command::Yield => return io,
        };
        let slice = Io { command, ..io };
        self.rest = Some(io);
        slice
    }

    /// How much follows the slice that is in flight.
    pub fn rest_bytes(&self) -> u64 {
        let span = self.rest.as_ref().and_then(|rest| rest.command.span());
        span.map_or(0, |span| span.end - span.start)
    }

    /// What is still to be done, if `completion` is only that of a slice. A failure ends the request.
    pub fn go_on(&mut self, completion: &Completion) -> Option<Io> {
        let rest = self.rest.take_if(|rest| rest.id == completion.id)?;
        let bytes = completion.result.as_ref().ok()?;
        if !bytes.is_empty() {
            self.begun.entry(rest.id).or_default().push(bytes.clone());
        }
        Some(rest)
    }

    pub fn has_begun(&self, id: IoId) -> bool {
        self.begun.contains_key(&id)
    }

    /// The completion of a whole request, given that of its end.
    pub fn join(&mut self, Completion { id, result }: Completion) -> Completion {
        let result = match (self.begun.remove(&id), result) {
            (Some(mut slices), Ok(last)) => {
                slices.push(last);
                Ok(slices.concat().into())
            }
            (_, result) => result,
        };
        Completion { id, result }
    }
}

/// Moves `offset` past a slice, and gives what it was.
fn advance(offset: &mut u64) -> u64 {
    std::mem::replace(offset, *offset + SLICE_BYTES as u64)
}
