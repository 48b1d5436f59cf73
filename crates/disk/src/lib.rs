//! Devices: what a store reads, writes and flushes. Nothing here knows what the bytes mean.

mod buffer;
mod io;

pub use buffer::Buffer;
pub use io::{Command, Completion, Device, Io, IoError, IoId, Priority, Sink};
