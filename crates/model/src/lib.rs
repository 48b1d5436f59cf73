//! The reference model that Cairn is checked against.

pub mod register;
