//! Devices: what a store reads, writes and flushes. Nothing here knows what the bytes mean.
//!
//! [`open`] gives a real [`Disk`], and [`SimDisk`] is its stand-in for simulations. Both suffer
//! the same [`Faults`] and power cuts, and can be timed as the same [`Hdd`].
//! `docs/disk-assumptions.md` says what a store may rely on.

mod buffer;
mod cache;
mod crash;
mod faults;
mod hdd;
mod huge;
mod image;
mod io;
mod real;
mod sim;

pub use buffer::Buffer;
pub use faults::Faults;
pub use hdd::{DiskTime, Hdd, Usage, Work, WritePolicy};
pub use image::Image;
pub use io::{
    Activity, Command, Completion, Device, FLASH_OFFSET, Io, IoError, IoId, Priority, Sink, Traits,
};
pub use real::{
    Control, Disk, Interface, OpenError, Options, Profile, Pulse, SECTOR_BYTES, allocate, open,
    open_read_only, open_with_flash,
};
pub use sim::{Counters, Harm, Part, SimDisk};
