//! The memory of the process: its allocator, and the size of its pages.
//!
//! Both spare a request misses in the processor's caches. `journal/the-processor-on-24-nodes.md` has the gains.

mod allocator;
mod huge_pages;

pub use allocator::Allocator;
pub use huge_pages::adopt_huge_pages_beside;
