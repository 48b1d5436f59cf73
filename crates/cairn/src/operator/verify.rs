//! `cairn verify`, which also tells the cluster how it is going, for the console to show.

use std::process::ExitCode;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::Result;
use cairn_bench::{Findings, VerifyArgs};

use super::AdminClient;
use crate::daemon::Verification;
use crate::manifest::Manifest;

const REPORT_EVERY: Duration = Duration::from_secs(2);

pub fn verify(args: VerifyArgs) -> Result<ExitCode> {
    // With no room in the channel, a report is made only when the teller is waiting for one.
    let (reports, received) = mpsc::sync_channel(0);
    // Any other store has no such manifest, and is verified all the same.
    if let Some(manifest) = args.cluster().and_then(|path| Manifest::load(path).ok()) {
        std::thread::spawn(move || {
            let clients: Vec<_> =
                manifest.nodes.iter().map(|node| AdminClient::of(&manifest, node)).collect();
            for report in received {
                clients.iter().find(|client| client.report(&report).is_ok());
                std::thread::sleep(REPORT_EVERY);
            }
        });
    }
    cairn_bench::verify(args, |findings: &Findings| {
        drop(reports.try_send(Verification {
            checked: findings.answered.values().sum(),
            failed: findings.failed.values().sum(),
            violations: findings.violation_count,
            first_violation: findings.violations.first().cloned(),
        }));
    })
}
