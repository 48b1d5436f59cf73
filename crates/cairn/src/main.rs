//! The one binary.

use std::process::ExitCode;

use clap::Parser;

/// Buffers are mostly freed by another thread than the one that made them, which costs the
/// system's allocator a lock.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    cairn::Cli::parse().run().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
