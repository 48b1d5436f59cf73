//! The `cairn` command: configuration, wiring, the admin endpoint and the operator's commands.
//!
//! What is public here is for the tests that drive real processes.

mod admin;
mod authority;
mod config;
mod daemon;
mod dev;
mod founding;
mod manifest;
mod node;
mod offline;
mod operator;
mod remote_registry;
mod secrets;
mod setup;

use std::io::Write;
use std::process::ExitCode;

use cairn_process::{huge_pages, log_queue, nap, signals, system};
use cairn_targets as targets;

pub use admin::api::{
    Command, DiskState, DiskStatus, Done, KeyStatus, NodeJobs, NodeStatus, Status, Target,
};
pub use admin::targets::TargetStatus;
pub use admin::{LIVE_PATH, READY_PATH, WHOLE_PATH};
pub use daemon::FlashLog;
pub use manifest::{Manifest, ManifestNode};
pub use operator::AdminClient;
pub use remote_registry::RemoteRegistry;

/// An S3-compatible object store that keeps three copies of everything.
#[derive(clap::Parser)]
#[command(name = "cairn", version)]
pub struct Cli {
    #[command(subcommand)]
    program: Program,
}

#[derive(clap::Subcommand)]
enum Program {
    /// Starts a cluster on this machine
    Dev(dev::DevArgs),
    /// Founds a cluster on several machines, and writes their configuration
    Setup(setup::SetupArgs),
    /// Runs one node
    Node(node::NodeArgs),
    /// Shows a cluster's state, and changes its nodes, disks and keys
    Admin(operator::AdminArgs),
    /// Copies a bucket from any S3 store, with all its versions. Run it again to resume, or to catch up
    Import(cairn_transfer::ImportArgs),
    /// Brings a versioned bucket back as of a time
    Restore(cairn_transfer::RestoreArgs),
    /// Says how a bucket at a second site differs from the first site's
    Compare(cairn_transfer::CompareArgs),
    /// Measures any S3 store under load, verifying every answer
    Bench(Box<cairn_bench::BenchArgs>),
    /// Checks a running store against the reference model
    Verify(cairn_bench::VerifyArgs),
    /// Checks a node's configuration file, and prints every setting with the value that it would have
    CheckConfig(config::CheckConfigArgs),
    /// Verifies a disk that no node is serving, and can export its objects. Writes nothing to it
    CheckDisk(offline::CheckArgs),
}

impl Cli {
    /// Does what the command line says.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        system::allow_many_files();
        system::use_few_arenas();
        let _drain = log_queue::DrainOnDrop;
        match self.program {
            Program::Dev(args) => return Ok(log_failure(dev::run(args))),
            Program::Setup(args) => setup::run(args)?,
            Program::Node(args) => return Ok(log_failure(node::run(args))),
            Program::Admin(args) => return operator::run(args),
            Program::Import(args) => return cairn_transfer::import(args),
            Program::Restore(args) => return cairn_transfer::restore(args),
            Program::Compare(args) => return cairn_transfer::compare(args),
            Program::Bench(args) => return cairn_bench::bench(*args),
            Program::Verify(args) => return operator::verify(args),
            Program::CheckConfig(args) => config::check(&args)?,
            Program::CheckDisk(args) => return offline::run(&args),
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// A server's error goes by way of the log's queue, as it must end even if nobody reads that.
fn log_failure(outcome: anyhow::Result<()>) -> ExitCode {
    let Err(error) = outcome else { return ExitCode::SUCCESS };
    let _ = writeln!(log_queue::Line::default(), "error: {error:#}");
    ExitCode::FAILURE
}
