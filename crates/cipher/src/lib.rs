//! The cryptography of encryption at rest. It does no I/O, and knows nothing of S3 or of replicas.
//!
//! ```text
//! master key ──wraps──▶ a scope's key ──wraps──▶ an object's key ──seals──▶ frames
//!   KeyRing                Locked                   Wrapped                 Sealer, Opener
//! ```
//!
//! Its bytes are stored, so they never change. `docs/encryption.md` describes them.

mod frames;
mod framing;
mod key;
mod ring;

pub use frames::{Opener, Sealer, Unauthentic, WrongLength};
pub use framing::Framing;
pub use key::{Key, Wrapped};
pub use ring::{KeyRing, Locked, MasterId, RingError, UnlockError};
