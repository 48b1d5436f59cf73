//! The folder of the disks' logs on flash: making it, and keeping each disk supplied from it.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, ensure};
use cairn_cluster::{DiskState, Format, Leave};
use cairn_disk::{Device, Disk};
use cairn_store::Stats;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::Daemon;
use crate::system;

const TEND_EVERY: Duration = Duration::from_millis(250);
/// With no log on flash, there is only a disk to notice that opens with one.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A flash that hangs must not keep the process from ending.
const LAST_TURN_TIMEOUT: Duration = Duration::from_secs(2);

/// The log on flash of a disk that serves.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FlashLog {
    /// Where it is, on the disk's node.
    pub file: PathBuf,
    /// How large it is.
    pub size_bytes: u64,
    /// What it holds that has yet to move to the disk itself.
    pub live_bytes: u64,
}

impl FlashLog {
    pub(super) fn of(disk: &Disk, stats: &Stats) -> Option<Self> {
        let file = disk.flash_file().filter(|_| stats.flash.extents > 0)?;
        Some(Self { file, size_bytes: disk.flash_bytes(), live_bytes: stats.flash.live_bytes })
    }
}

impl Daemon {
    /// This has a thread of its own, as any call on the folder may hang.
    pub fn keep_tending_flash_logs(self: Arc<Self>) -> Result<()> {
        let work = move || {
            let mut logged = Vec::new();
            loop {
                let problems = self.tend_flash_logs();
                let news = problems.iter().filter(|it| !logged.contains(*it));
                news.for_each(|it| tracing::warn!("{it}"));
                if let Some(host) = self.host.get() {
                    host.set_outside_problems("flash logs", problems.clone());
                }
                logged = problems;
                let has_flash = self.config.storage.wants_flash_logs()
                    || self.open_devices().iter().any(|it| it.flash_file().is_some());
                std::thread::sleep(if has_flash { TEND_EVERY } else { LOOK_EVERY });
            }
        };
        std::thread::Builder::new().name("flash-logs".into()).spawn(work)?;
        Ok(())
    }

    /// Runs `stop`, and then has the files that the disks have emptied kept for the next start.
    pub async fn recycle_flash_logs_after<T>(self: &Arc<Self>, stop: impl Future<Output = T>) -> T {
        let (disks, this) = (self.open_devices(), self.clone());
        let stopped = stop.await;
        let turn = tokio::task::spawn_blocking(move || (this.tend_flash_logs(), disks));
        tokio::time::timeout(LAST_TURN_TIMEOUT, turn).await.ok();
        stopped
    }

    /// For an operator who formats the first disks of this node, and so has just looked at its drives.
    /// Later the folder is not made unasked, as it may be missing because its drive is not mounted.
    pub fn allow_making_flash_log_folder(&self) {
        self.may_make_flash_log_folder.store(true, Relaxed);
    }

    /// Gives what is wrong.
    fn tend_flash_logs(&self) -> Vec<String> {
        let (storage, folder) = (&self.config.storage, self.config.flash_log_folder());
        let may_make =
            self.may_make_flash_log_folder.swap(false, Relaxed) || storage.format_unasked;
        if may_make && storage.wants_flash_logs() && folder.parent().is_some_and(|it| it.is_dir()) {
            system::make_private_folder(&folder).ok();
        }
        let tend = |disk: &Arc<Disk>| {
            let wanted = storage.flash_log_bytes(disk.size_bytes());
            let why = disk.tend_flash(wanted.clone().unwrap_or(0)).err();
            wanted.err().or(why.map(|why| match folder.exists() {
                true => format!("{}: {why}", folder.display()),
                false => format!(
                    "{} does not exist; mount the flash, and if it is new, make that folder",
                    folder.display()
                ),
            }))
        };
        let reasons = BTreeSet::from_iter(self.open_devices().iter().filter_map(tend));
        reasons.iter().map(|why| format!("has disks with no log on flash: {why}")).collect()
    }

    /// Lets each disk that misses its log on flash open without it.
    pub(super) async fn give_up_flash(self: &Arc<Self>) -> Result<()> {
        let mut disks = self.host()?.disks();
        disks.retain(|it| matches!(&it.1, DiskState::Unused(why) if why.contains("give-up-flash")));
        ensure!(!disks.is_empty(), "no disk misses its flash; if that fails, unmount it first");
        let leave = Leave { gives_up_flash: true, ..Format::Never.into() };
        let opened =
            disks.into_iter().map(|(path, _)| self.add_disks(Some(path.into()), leave.clone()));
        join_all(opened).await.into_iter().collect()
    }
}
