//! Opening the configured disks. What is on them is for the cluster's logic to judge.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cairn_cluster::{DiskSpec, DiskState, Format, Host, Leave};
use cairn_disk::{Device, Disk, OpenError, Options, Usage};
use cairn_store::Stats;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::RwLock;
use tokio::task::AbortHandle;
use tokio::time::timeout;

use super::{Daemon, FlashLog};

/// A drive that hangs when it is opened must not keep the others from serving.
const OPEN_TIMEOUT: Duration = Duration::from_secs(20);
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(30);
const LOOK_FOR_MISSING_EVERY: Duration = Duration::from_secs(2);
const IS_DENIED: &str = "cannot be opened for writing. Mend that, or put a writable copy of it at that \
    path. To give up what it has, take it out of `disks` in the node's configuration";
const WRITES_HANG: &str =
    "can be read, but its writes hang. Restart that node, which then hands it over without writing";

#[derive(Default)]
pub struct Devices {
    /// Each configured path, and its device or why that did not open. The host owns the devices, so
    /// one that it gives up is closed, and may be pulled.
    by_path: Mutex<BTreeMap<PathBuf, Result<Weak<Disk>, String>>>,
    /// The last opening of each path that was given up. Until it ends, it holds a thread.
    hung: Mutex<BTreeMap<PathBuf, AbortHandle>>,
    /// The configured paths whose last opening was [denied](cairn_disk::OpenError::is_denial).
    denied: Mutex<BTreeSet<PathBuf>>,
    /// Why the configuration file did not load when missing drives were last to be looked for.
    config_error: Mutex<Option<String>>,
    /// Shared by an operator's commands, which must not find a path taken by a retry.
    turn: RwLock<()>,
}

/// One configured disk, as its node sees it.
#[derive(Serialize, Deserialize)]
pub struct LocalDisk {
    pub path: PathBuf,
    /// Why it does not serve.
    pub problem: Option<String>,
    /// Only if it is open.
    #[serde(skip)]
    pub stats: Option<Stats>,
    #[serde(skip)]
    pub usage: Option<Usage>,
    /// What counts against its capacity, and that capacity.
    pub fill_bytes: Option<(u64, u64)>,
    pub scrubbed_percent: Option<u8>,
    /// How many disputed objects it has in each partition that has any.
    #[serde(default)]
    pub disputes: Vec<(cairn_map::PartitionId, u64)>,
    /// What it keeps of removed buckets.
    #[serde(default)]
    pub kept: Vec<cairn_cluster::KeptBucket>,
    #[serde(default)]
    pub old_uploads: cairn_cluster::OldUploads,
    /// The folders that crowd it.
    #[serde(default)]
    pub large_folders: Vec<super::LargeFolder>,
    /// What to do about it, if it may be readable and yet hands nothing over.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub withheld: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub flash_log: Option<FlashLog>,
    #[serde(default)]
    pub pulse: Option<cairn_disk::Pulse>,
}

impl Daemon {
    /// Those that open. `format` is an operator's leave to format the blank ones.
    pub async fn open_disks(&self, format: bool) -> Vec<DiskSpec> {
        let asked = if format { Format::Blank } else { Format::Never };
        let opened = join_all(self.config.disks.iter().map(|path| self.open(path, asked))).await;
        let specs = opened.into_iter().flatten();
        specs.map(|spec| DiskSpec { format: spec.format.max(asked), ..spec }).collect()
    }

    pub(super) fn open_devices(&self) -> Vec<Arc<Disk>> {
        self.devices.by_path.lock().values().flatten().filter_map(Weak::upgrade).collect()
    }

    pub async fn keep_opening_missing_disks(self: Arc<Self>) {
        loop {
            crate::nap::nap(LOOK_FOR_MISSING_EVERY).await;
            self.open_missing_disks().await;
        }
    }

    /// Gives the host each drive that has appeared, or recovered, since it failed to open.
    pub(super) async fn open_missing_disks(&self) {
        let _turn = self.devices.turn.write().await;
        let mut missing = self.devices.by_path.lock().clone();
        let hangs =
            |path: &_| self.devices.hung.lock().get(path).is_some_and(|it| !it.is_finished());
        missing.retain(|path, device| device.is_err() && !hangs(path));
        if missing.is_empty() {
            return;
        }
        // A path that has been taken out of the file may have another use by now.
        let config = self.config.reload(&self.config_path);
        *self.devices.config_error.lock() = config.as_ref().err().map(|it| format!("{it:#}"));
        let (Ok(host), Ok(config)) = (self.host(), config) else { return };
        self.devices.denied.lock().retain(|path| config.disks.contains(path));
        let listed = config.disks.iter().filter(|path| missing.contains_key(*path));
        let opened = join_all(listed.map(|path| self.open(path, Format::Never))).await;
        opened.into_iter().flatten().for_each(|spec| host.add_disk(spec));
    }

    async fn open(&self, path: &Path, asked: Format) -> Result<DiskSpec, String> {
        let storage = &self.config.storage;
        let may_make = storage.format_unasked || asked > Format::Never;
        let options = Options {
            create_bytes: storage.file_size.map(|size| size.0).filter(|_| may_make),
            faults: storage.faults,
            profile: storage.profile,
            interface: storage.interface,
        };
        let (owned, is_unasked) = (path.to_owned(), storage.format_unasked);
        let flash = self.config.flash_log_folder();
        let opening = tokio::task::spawn_blocking(move || {
            if let (true, Some(size_bytes)) = (is_unasked, options.create_bytes) {
                lengthen(&owned, size_bytes);
            }
            cairn_disk::open_with_flash(&owned, &flash, &options)
        });
        let task = opening.abort_handle();
        let opened = match timeout(OPEN_TIMEOUT, opening).await {
            Ok(Ok(opened)) => {
                match opened.as_ref().is_err_and(OpenError::is_denial) {
                    true => self.devices.denied.lock().insert(path.into()),
                    false => self.devices.denied.lock().remove(path),
                };
                opened.map_err(|error| error.to_string())
            }
            _ => {
                self.devices.hung.lock().insert(path.into(), task);
                Err(format!("opening the disk {} hangs; check its drive", path.display()))
            }
        };
        let outcome = opened.as_ref().map(Arc::downgrade).map_err(String::clone);
        let before = self.devices.by_path.lock().insert(path.into(), outcome).and_then(Result::err);
        let device = opened.inspect_err(|why| {
            if before.as_ref() != Some(why) {
                tracing::error!("{why}");
            }
        })?;
        tracing::info!("{}: opened ({})", path.display(), device.description());
        let format = match (storage.format_unasked, device.is_block_device()) {
            (false, _) => Format::Never,
            // A link may lead to any drive of the machine.
            (true, true) => Format::Own,
            (true, false) => Format::Anything,
        };
        Ok(DiskSpec {
            path: path.to_string_lossy().into(),
            geometry: storage.geometry(device.size_bytes()),
            device,
            store: cairn_store::Config {
                latency_limits: self.config.cluster.latency_limits(),
                ..storage.store(self.config.disks.len())
            },
            format,
        })
    }

    /// Takes `wanted`, or else each configured disk that does not serve, into service.
    ///
    /// Only a path that the configuration file lists is touched. So the disk is still there after
    /// a restart, and the admin token is no licence to overwrite any file on the machine.
    pub(super) async fn add_disks(
        self: &Arc<Self>,
        wanted: Option<PathBuf>,
        asked: Leave,
    ) -> Result<()> {
        // Each path that is released must be taken again, even if the caller hangs up.
        let this = self.clone();
        tokio::spawn(async move { this.add_listed_disks(wanted, asked).await }).await?
    }

    async fn add_listed_disks(&self, wanted: Option<PathBuf>, asked: Leave) -> Result<()> {
        let host = self.host()?;
        let _turn = self.devices.turn.read().await;
        let mut paths = self.config.reload(&self.config_path)?.disks;
        if let Some(wanted) = wanted {
            ensure!(
                paths.contains(&wanted),
                "first add {} to `disks` in {}",
                wanted.display(),
                self.config_path.display()
            );
            paths = vec![wanted];
        }
        let states = host.disks();
        paths.retain(|path| {
            !states.iter().any(|(at, state)| path == at && matches!(state, DiskState::Serving(_)))
        });
        ensure!(
            !paths.is_empty(),
            "that is in service already; to start afresh, drain it or declare it lost first"
        );
        if asked.format > Format::Never && host.node().map().disks_of(host.id()).next().is_none() {
            self.allow_making_flash_log_folder();
        }
        let outcomes =
            join_all(paths.iter().map(|path| self.add_disk(host, path, asked.clone()))).await;
        let errors = outcomes.into_iter().filter_map(Result::err).map(|it| format!("{it:#}"));
        let errors = Vec::from_iter(errors);
        ensure!(errors.is_empty(), "{}", errors.join("\n"));
        Ok(())
    }

    async fn add_disk(&self, host: &Arc<Host>, path: &Path, asked: Leave) -> Result<()> {
        let name = path.to_string_lossy();
        let busy = || format!("{name} is still busy; `cairn admin status` says with what");
        if !host.release_disk(&name, ADMISSION_TIMEOUT).await.with_context(busy)? {
            return Ok(());
        }
        let spec = self.open(path, asked.format).await.map_err(anyhow::Error::msg)?;
        let slow =
            || format!("{name} is still being gone through, and is then formatted if that is safe");
        match timeout(ADMISSION_TIMEOUT, host.admit_disk(spec, asked)).await.with_context(slow)? {
            DiskState::Serving(_) => Ok(()),
            state => bail!("{name}: {state}"),
        }
    }

    /// The same as [`local_disks`](Self::local_disks), after a read of each drive that hangs.
    pub(super) async fn probed_disks(&self) -> Result<Vec<LocalDisk>> {
        let (host, mut disks) = (self.host()?, self.local_disks()?);
        let states: BTreeMap<_, _> = host.disks().into_iter().collect();
        let probe = async |disk: &mut LocalDisk| {
            if let Some(&DiskState::Serving(id)) = states.get(&*disk.path.to_string_lossy())
                && host.hangs_only_on_writes(id).await
            {
                disk.withheld = Some(WRITES_HANG.into());
            }
        };
        join_all(disks.iter_mut().map(probe)).await;
        Ok(disks)
    }

    pub fn local_disks(&self) -> Result<Vec<LocalDisk>> {
        let host = self.host()?;
        let states: BTreeMap<_, _> = host.disks().into_iter().collect();
        let devices = self.devices.by_path.lock().clone();
        let explain = |why| match &*self.devices.config_error.lock() {
            Some(error) => format!("{why}. It is not tried again until this is mended: {error}"),
            None => why,
        };
        let disks = devices.into_iter().map(|(path, device)| {
            let state = states.get(&*path.to_string_lossy()).unwrap_or(&DiskState::Opening);
            let (stats, fault) = match *state {
                DiskState::Serving(id) => {
                    (host.replica(id).map(|replica| replica.stats()), host.drive_fault(id))
                }
                _ => (None, None),
            };
            let disputes =
                if let DiskState::Serving(id) = *state { host.disputes_on(id) } else { None };
            let replica = if let DiskState::Serving(id) = *state { host.replica(id) } else { None };
            let open = device.as_ref().ok().and_then(Weak::upgrade);
            LocalDisk {
                flash_log: open
                    .as_ref()
                    .zip(stats)
                    .and_then(|(it, stats)| FlashLog::of(it, &stats)),
                old_uploads: replica.map(|it| *it.old_uploads.lock()).unwrap_or_default(),
                withheld: self.devices.denied.lock().contains(&path).then(|| IS_DENIED.into()),
                path,
                disputes: disputes.into_iter().flatten().collect(),
                large_folders: match *state {
                    DiskState::Serving(id) => self.large_folders.lock().get(&id).cloned(),
                    _ => None,
                }
                .unwrap_or_default(),
                kept: match *state {
                    DiskState::Serving(id) => host.kept_on(id),
                    _ => Vec::new(),
                },
                pulse: open.as_ref().map(|device| device.pulse()),
                usage: open.and_then(|device| device.usage()),
                problem: stats
                    .is_none()
                    .then(|| device.err().map_or_else(|| state.to_string(), explain))
                    .or(fault),
                fill_bytes: stats.as_ref().map(|stats| (stats.used_bytes, stats.capacity_bytes)),
                scrubbed_percent: stats.as_ref().and_then(|stats| stats.scrubbed_percent),
                stats,
            }
        });
        Ok(disks.collect())
    }
}

/// A file that was cut short is then only a damaged disk, which heals. If this fails, so will the
/// opening, and that says why.
fn lengthen(path: &Path, size_bytes: u64) {
    if path.metadata().is_ok_and(|metadata| metadata.is_file() && metadata.len() < size_bytes) {
        let _ = std::fs::File::options()
            .write(true)
            .open(path)
            .and_then(|file| file.set_len(size_bytes));
    }
}
