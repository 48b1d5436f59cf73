//! `cairn import` and `cairn restore`: S3 clients that make one bucket like another, or like its own past.
//!
//! `run` takes what `listing` says each key should hold, and gives it to `object`, which decides. `copy` moves the bytes.
//!
//! **Invariant:** a write replaces only the version that was judged replaceable: nothing at all, a copy that
//! the `ledger` records, or in a restore in place the version that was listed. See `journal/moving-in.md`.

mod args;
mod bucket;
mod copy;
mod description;
mod error;
mod ledger;
mod listing;
mod object;
mod report;
mod run;
mod safety;
mod xml;

pub use args::{ImportArgs, RestoreArgs, import, restore};
