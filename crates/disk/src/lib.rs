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
pub use io::{Activity, Command, Completion, Device, Io, IoError, IoId, Priority, Sink, Traits};
pub use real::{
    Control, Disk, Interface, OpenError, Options, Profile, SECTOR_BYTES, open, open_read_only,
};
pub use sim::{Counters, Harm, SimDisk};

/// A number from the environment, for experiments only.
pub fn knob(name: &str, default: u64) -> u64 {
    std::env::var_os(name).map_or(default, |it| it.to_string_lossy().parse().unwrap_or(default))
}

/// The same in milliseconds.
pub fn kms(name: &str, default: u64) -> std::time::Duration {
    std::time::Duration::from_millis(knob(name, default))
}
