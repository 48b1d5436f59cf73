//! The file of the flash cache: making it, and making it again if it goes.

use std::fs::File;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use cairn_cluster::Node;
use cairn_disk::{Device, Disk, Options};
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};
use rustix::io::Errno;

use crate::config::Config;

const CHECK_EVERY: Duration = Duration::from_secs(2);
/// The file is not made if it would leave less, as puts fail once `state_dir` cannot be written.
const LEFT_FREE: ByteSize = ByteSize::mib(256);

/// Keeps `node` supplied with its flash cache, if it is to have one. That has a thread of its own, as any
/// call on the file may hang.
pub fn keep_open(config: &Config, node: Arc<Node>) -> Result<()> {
    let Some((path, size_bytes)) = config.flash_cache() else { return Ok(()) };
    let (faults, interface) = (config.storage.faults, config.storage.interface);
    let options = Options { faults, interface, ..Options::default() };
    let mut last_problem = None;
    let work = move || {
        loop {
            match open(&path, size_bytes, &options).map_err(|error| format!("{error:#}")) {
                Ok(disk) => {
                    last_problem = None;
                    use_until_it_goes(&path, &disk, &node);
                }
                Err(problem) => {
                    if last_problem.replace(problem.clone()).as_ref() != Some(&problem) {
                        tracing::error!(
                            "serving without the flash cache {}: {problem}",
                            path.display()
                        );
                    }
                }
            }
            std::thread::sleep(CHECK_EVERY);
        }
    };
    std::thread::Builder::new().name("flash-cache".into()).spawn(work)?;
    Ok(())
}

fn use_until_it_goes(path: &Path, disk: &Arc<Disk>, node: &Node) {
    tracing::info!("{}: opened ({})", path.display(), disk.description());
    node.set_flash_cache(Some(disk.clone()));
    let is_cut_short = || path.metadata().is_ok_and(|it| it.len() < disk.size_bytes());
    while disk.is_in_place() && !is_cut_short() {
        std::thread::sleep(CHECK_EVERY);
    }
    tracing::warn!("{} was removed, replaced or cut short, and is made again", path.display());
    node.set_flash_cache(None);
}

fn open(path: &Path, size_bytes: u64, options: &Options) -> Result<Arc<Disk>> {
    allocate(path, size_bytes)?;
    Ok(cairn_disk::open(path, options)?)
}

/// Takes all of the room now, so that the file system does not fill up later. The folder is not made:
/// it may be on a mount that has not come up.
fn allocate(path: &Path, size_bytes: u64) -> Result<()> {
    ensure!(path.metadata().ok().is_none_or(|it| it.is_file()), "it is not a file; remove it");
    let file = (File::options().write(true).create(true).truncate(false).mode(0o600).open(path))
        .context("check its folder and permissions")?;
    file.try_lock()
        .ok()
        .context("it is in use; give each node its own `storage.flash_cache_dir`")?;
    if file.metadata()?.len() > size_bytes {
        file.set_len(size_bytes)?;
    }
    let needed_bytes = size_bytes.saturating_sub(file.metadata()?.blocks() * 512);
    let room = fstatvfs(&file)?;
    ensure!(
        needed_bytes <= (room.f_bavail * room.f_frsize).saturating_sub(LEFT_FREE.0),
        "it would leave less than {LEFT_FREE} free; make room, or lower `storage.flash_cache_size`"
    );
    match fallocate(&file, FallocateFlags::empty(), 0, size_bytes) {
        Err(Errno::OPNOTSUPP) => Ok(file.set_len(size_bytes)?),
        outcome => outcome.context("cannot take its room"),
    }
}
