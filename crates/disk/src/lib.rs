//! Devices: what a store reads, writes and flushes. Nothing here knows what the bytes mean.

mod buffer;
mod cache;
mod crash;
mod faults;
mod hdd;
mod image;
mod io;
mod sim;

pub use buffer::Buffer;
pub use faults::Faults;
pub use hdd::{DiskTime, Hdd, Head, Usage};
pub use image::Image;
pub use io::{Command, Completion, Device, Io, IoError, IoId, Priority, Sink};
pub use sim::{Counters, SimDisk};
