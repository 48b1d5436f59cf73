//! An HTTP port, as both the S3 port and the admin port are.
//!
//! `listener` accepts connections and lets them end in good order. `clients` counts what each holds,
//! and chooses which gives way when room runs short.
//!
//! It must not know what a request asks for: a [`Handler`] answers.

mod clients;
mod listener;

pub use clients::{Charge, Clients, Connection, Limits, out_of_memory};
pub use listener::{GRACE, Handler, Listener, MAX_HEADERS};
