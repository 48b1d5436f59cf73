//! `cairn admin wait`.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;

use super::{AdminClient, POLL_EVERY};
use crate::admin::api::Status;

/// The controller starts moves in waves, so one quiet look does not mean that it has finished.
const QUIET_LOOKS: u32 = 3;

/// What was last seen to be left, once a node has answered.
#[derive(Default)]
pub struct Progress(Arc<Mutex<Option<String>>>);

impl Progress {
    /// Ends the process after `timeout`, even in the middle of a call to a node that hangs.
    pub fn fail_after(&self, timeout: Duration) {
        let left = self.0.clone();
        std::thread::spawn(move || {
            std::thread::sleep(timeout);
            let left = left.lock().clone().unwrap_or("no node has answered".into());
            eprintln!(
                "error: gave up waiting after {timeout:?}; the cluster's work goes on:\n  {left}"
            );
            std::process::exit(1);
        });
    }
}

pub fn until_whole(
    client: &AdminClient,
    mut status: Status,
    progress: &Progress,
) -> Result<Status> {
    let style =
        ProgressStyle::with_template("{bar:30} {pos}/{len} partitions, {eta} left  {wide_msg}")?;
    let bar = ProgressBar::new(0).with_style(style);
    let mut quiet_looks = 0;
    loop {
        let left = status.to_move as u64;
        quiet_looks = if left == 0 && status.troubles.is_empty() { quiet_looks + 1 } else { 0 };
        if quiet_looks == QUIET_LOOKS {
            bar.finish_and_clear();
            return Ok(status);
        }
        let reasons =
            [format!("{left} partitions are to move")].into_iter().chain(status.troubles.clone());
        *progress.0.lock() = Some(Vec::from_iter(reasons).join("\n  "));
        let length = bar.length().unwrap_or(0).max(bar.position() + left);
        bar.set_length(length);
        bar.set_position(length - left);
        bar.set_message(status.troubles.first().cloned().unwrap_or_default());
        std::thread::sleep(POLL_EVERY);
        status = client.status()?;
    }
}
