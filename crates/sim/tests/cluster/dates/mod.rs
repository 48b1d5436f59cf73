//! The dates of objects, under clocks that are wrong.

pub mod clocks;
pub mod date_marks;
