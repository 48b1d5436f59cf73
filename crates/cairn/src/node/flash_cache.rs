//! The file of the flash cache: making it, and making it again if it goes.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use cairn_cluster::Node;
use cairn_disk::{Device, Disk, Options};

use crate::config::Config;

const CHECK_EVERY: Duration = Duration::from_secs(2);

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
    cairn_disk::allocate(path, size_bytes)
        .context("check `storage.flash_cache_dir` and `storage.flash_cache_size`")?;
    Ok(cairn_disk::open(path, options)?)
}
