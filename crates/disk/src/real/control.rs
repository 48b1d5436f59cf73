//! Switching the faults of a running disk, from inside its process or from outside.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Faults;

const REREAD_AFTER: Duration = Duration::from_millis(100);

/// How a disk that was opened with [`Options::faults`](crate::Options::faults) misbehaves.
///
/// It lies as JSON in `<the disk's path>.faults`, and applies within 100 ms. No file, no faults.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Control {
    /// Every request takes this many times as long.
    pub slowdown: u32,
    /// What goes wrong, and how often.
    pub faults: Faults,
}

impl Default for Control {
    fn default() -> Self {
        Self { slowdown: 1, faults: Faults::default() }
    }
}

impl Control {
    /// Replaces, atomically, the control file of the disk at `disk`.
    pub fn apply_to(&self, disk: &Path) -> io::Result<()> {
        let path = path_beside(disk);
        let draft = path.with_added_extension("new");
        std::fs::write(&draft, serde_json::to_vec(self)?)?;
        std::fs::rename(draft, path)
    }
}

/// Reads a [`Control`] when it is asked for, so that an idle disk polls nothing.
#[derive(Debug)]
pub(super) struct ControlFile {
    path: PathBuf,
    last: Mutex<(Option<Instant>, Control)>,
}

impl ControlFile {
    pub fn beside(disk: &Path) -> Self {
        Self { path: path_beside(disk), last: Mutex::default() }
    }

    pub fn current(&self) -> Control {
        let (read_at, control) = &mut *self.last.lock();
        if read_at.is_none_or(|at| at.elapsed() >= REREAD_AFTER) {
            *read_at = Some(Instant::now());
            match std::fs::read(&self.path).and_then(|json| Ok(serde_json::from_slice(&json)?)) {
                Ok(new) => *control = new,
                Err(error) if error.kind() == ErrorKind::NotFound => *control = Control::default(),
                Err(error) => {
                    let path = self.path.display();
                    tracing::warn!(%path, %error, "ignoring a control file; correct or remove it");
                }
            }
        }
        *control
    }

    /// Sleeps until a request that `took` so long has taken `slowdown` times that, or until the
    /// slowdown is lifted: one slow flush, a thousand times over, would outlast it by minutes.
    pub fn stretch(&self, took: Duration, mut slowdown: u32) {
        let started = Instant::now();
        while let Some(left) = (took * slowdown.saturating_sub(1)).checked_sub(started.elapsed()) {
            std::thread::sleep(left.min(REREAD_AFTER));
            slowdown = self.current().slowdown;
        }
    }
}

fn path_beside(disk: &Path) -> PathBuf {
    disk.with_added_extension("faults")
}
