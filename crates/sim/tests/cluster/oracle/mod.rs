//! The simulator notices what it should.

pub mod excuses;
pub mod planted_faults;
mod records;
pub mod rules;
