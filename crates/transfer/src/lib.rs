//! `cairn import` and `cairn restore`: S3 clients that make one bucket like another, or like its own past.
//!
//! `run` takes each key's versions from `listing`, and gives them to `replay` or to `restore`, which decide.
//! `copy` moves the bytes. `mirror` uses that for a second site, and has `cairn compare`.
//!
//! **Invariant:** an import deletes only copies that its `ledger` records, and leaves a key alone once it shows
//! anybody else's write. A restore deletes no version of an object. See `journal/moving-in.md`.

mod args;
mod bucket;
mod copy;
mod description;
mod error;
mod headers;
mod ledger;
mod listing;
mod lock;
mod mirror;
mod original;
mod replay;
mod report;
mod restore;
mod run;
mod xml;

pub use args::{CompareArgs, ImportArgs, RestoreArgs, compare, credentials, import, restore};
pub use bucket::Store;
pub use error::{Error, Result, Side};
pub use mirror::{Ending, Errand, Mirror, Source, Version};
pub use original::{Contents, Original, Piece, Stream};
