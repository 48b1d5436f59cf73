//! What a long-running process needs from Linux: its log, signals, limits, memory and folder.
//!
//! It must not know about clusters or S3.

pub mod huge_pages;
pub mod log_queue;
pub mod nap;
pub mod signals;
pub mod system;
