//! Telling a blank drive from one that only reads as zeros.
//!
//! No read can, so a *trial* is written where no disk keeps anything, and must be read back.

use cairn_disk::{Command, IoError};

use crate::geometry::{AREA_BYTES, COPY_BYTES};
use crate::probe::{ATTEMPTS, Probe, unsteady};
use crate::superblock::Superblock;
use crate::{Config, OpenError, recovery};

/// It follows the first superblock area, so that one read shows both.
const TRIAL: [u8; 8] = *b"CairnTry";

impl OpenError {
    /// The error of a drive that gives zeros for what was written to it.
    pub fn reads_as_zeros() -> Self {
        Self::Io(IoError("it has begun to read as zeros".into()))
    }
}

/// Whether the `start` of a drive has nothing but zeros, and perhaps a trial.
pub fn is_unused(start: &[u8]) -> bool {
    let (area, rest) = start.split_at(AREA_BYTES.min(start.len()));
    area.iter().chain(rest.strip_prefix(&TRIAL).unwrap_or(rest)).all(|&byte| byte == 0)
}

/// Fails unless the drive is blank. A disk that is on it after all is left intact.
pub async fn confirm(probe: &mut Probe<'_>) -> Result<(), OpenError> {
    let mut trial = TRIAL.to_vec();
    trial.resize(COPY_BYTES, 0);
    let write = Command::Write { offset: AREA_BYTES as u64, data: trial.into() };
    for command in [write, Command::Flush] {
        probe.run(command).await.map_err(OpenError::Io)?;
    }
    let mut outcome = read_back(probe).await;
    for _ in 1..ATTEMPTS {
        if outcome.is_err() {
            outcome = read_back(probe).await;
        }
    }
    outcome?;
    // A spell may have ended meanwhile, on a disk whose first area is really gone.
    match recovery::recover(probe, &Config::default()).await {
        Err(OpenError::Blank) => Ok(()),
        Err(error @ OpenError::Io(_)) => Err(error),
        _ => Err(unsteady(0)),
    }
}

async fn read_back(probe: &mut Probe<'_>) -> Result<(), OpenError> {
    let read = Command::Read { offset: 0, len: AREA_BYTES + COPY_BYTES };
    let start = probe.run(read).await.map_err(OpenError::Io)?;
    let (area, trial) = start.split_at(AREA_BYTES);
    if area.chunks(COPY_BYTES).any(|copy| Superblock::decode(copy).is_ok()) {
        return Err(unsteady(0));
    }
    trial.starts_with(&TRIAL).then_some(()).ok_or_else(OpenError::reads_as_zeros)
}
