//! The `cairn` command: configuration, wiring, the admin endpoint and the operator's commands.

mod remote_registry;

pub use remote_registry::RemoteRegistry;
