//! The store of one disk.

mod api;
mod block;

pub use api::*;
pub use block::{BLOCK_BYTES, Block};
