//! The reference model that Cairn is checked against.
