//! `cairn admin safe-to-stop`.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::{AdminArgs, AdminClient, POLL_EVERY};
use crate::admin::api::{Nodes, StopScope};

/// An error gives 1, and a wrong command line 2.
const UNSAFE: u8 = 3;
/// A node has peers all over the cluster, and `--json` lists them all.
const SHOWN_RISKS: usize = 10;

#[derive(clap::Args)]
pub struct SafeToStopArgs {
    #[command(flatten)]
    nodes: Nodes,
    #[command(flatten)]
    scope: StopScope,
    /// If it is not safe, keep asking for up to this long, such as 30m
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = cairn_units::duration)]
    wait: Duration,
}

impl SafeToStopArgs {
    pub fn run(&self, args: &AdminArgs, client: &AdminClient) -> Result<ExitCode> {
        let (Self { nodes, scope, wait }, began) = (self, Instant::now());
        let mut verdict = client.judge_stop(nodes, *scope)?;
        while !verdict.safe && began.elapsed() < *wait {
            std::thread::sleep(POLL_EVERY);
            verdict = client.judge_stop(nodes, *scope)?;
        }
        if verdict.safe {
            args.show(&verdict, format!("It is safe to stop {nodes}."))?;
            return Ok(ExitCode::SUCCESS);
        }
        let (shown, rest) = verdict.risks.split_at(verdict.risks.len().min(SHOWN_RISKS));
        let mut text = format!("It is NOT SAFE to stop {nodes}:\n  {}", shown.join("\n  "));
        if !rest.is_empty() {
            text += &format!("\n  and {} more, which --json lists", rest.len());
        }
        args.show(&verdict, text)?;
        Ok(UNSAFE.into())
    }
}
