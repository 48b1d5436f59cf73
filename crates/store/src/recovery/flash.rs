//! Finding out whether the flash area is the one that the superblock names, and doing without it.

use bytes::Bytes;

use crate::OpenError;
use crate::extent::{Extents, Role};
use crate::flash::Area;
use crate::flash_label::AreaLabel;
use crate::geometry::COPY_BYTES;
use crate::log::Position;
use crate::place::Place;
use crate::probe::{ATTEMPTS, Probe};
use crate::superblock::{Manifest, Superblock};

/// Why an area cannot be used.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unfit {
    Missing,
    Unlabelled,
    Foreign,
    Older,
    Newer,
    DamagedLog,
}

impl Unfit {
    pub fn error(self) -> OpenError {
        let what = match self {
            Self::Missing => "is missing or too short",
            Self::Unlabelled => "is blank, or has lost its label",
            Self::Foreign => "has been replaced by another",
            Self::Older => "is older than the disk",
            Self::Newer => "is newer than the disk",
            Self::DamagedLog => "has lost a part of the log",
        };
        OpenError::Flash(what.into())
    }

    /// Whether the disk has everything all the same, as it was closed with nothing there.
    pub fn costs_nothing(self, manifest: &Manifest, superblock: &Superblock) -> bool {
        let on_flash = &manifest.usages[superblock.geometry.extents() as usize..];
        self != Self::Newer && manifest.closed && on_flash.iter().all(|it| it.live_bytes == 0)
    }
}

/// Reads the label of `area`. If that fits, gives the label area that may lack it, and what to write
/// there. Reads that fail prove nothing about the area, and are an error.
pub async fn check(
    probe: &mut Probe<'_>,
    superblock: &Superblock,
    area: Area,
    salt: u64,
) -> Result<Result<(u64, Bytes), Unfit>, OpenError> {
    let bytes = area.bytes(&superblock.geometry);
    probe.device().name_flash(u128::from_le_bytes(area.identity), bytes);
    if probe.device().flash_bytes() < bytes {
        return Ok(Err(Unfit::Missing));
    }
    let judge = |label: AreaLabel| match label.generation.checked_sub(superblock.generation) {
        _ if (label.disk, label.area) != (superblock.label, area) => Err(Unfit::Foreign),
        Some(0) if label.salt == salt => Ok(label),
        // The label goes first, so a crash can leave it one ahead.
        Some(1) => Ok(label),
        None | Some(0) => Err(Unfit::Older),
        Some(_) => Err(Unfit::Newer),
    };
    let (mut unfit, mut failure) = (Unfit::Unlabelled, None);
    for _ in 0..ATTEMPTS {
        let [first, second] = area.label_offsets(&superblock.geometry);
        for (start, other) in [(first, second), (second, first)] {
            for offset in [start, start + COPY_BYTES as u64] {
                let copy = probe.read(offset, COPY_BYTES).await;
                match copy.map(|copy| AreaLabel::decode(&copy).map(judge)) {
                    Ok(Some(Ok(label))) => {
                        probe.flash_control_offset = offset;
                        return Ok(Ok((other, label.encode_area())));
                    }
                    Ok(Some(Err(why))) => unfit = unfit.max(why),
                    Ok(None) => {}
                    Err(error) => failure = Some(error),
                }
            }
        }
        probe.control().await?;
    }
    match failure.filter(|_| unfit == Unfit::Unlabelled) {
        Some(error) => Err(OpenError::Io(error)),
        None => Ok(Err(unfit)),
    }
}

/// Has the log go on in the extents of the platter that were kept for that. Those of its own that
/// are on the platter must have been claimed.
pub fn leave(log: Position, extents: &mut Extents) -> Option<Position> {
    let mut on_platter = |id| match extents.is_flash(id) {
        true => extents.allocate(Role::Log),
        false => Some(id),
    };
    let [head, next, after] = log.extents().map(&mut on_platter);
    let place = if head? == log.place.extent { log.place } else { Place::start_of(head?) };
    Some(Position { place, upcoming: [next?, after?], ..log })
}
