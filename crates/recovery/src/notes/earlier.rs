//! The notes of disk formats 2 and 3, which were kept in the versions of tombstones.
//!
//! They are converted when a disk first opens. They can be read unconverted too, as a disk that is lost
//! or misplaced hands over what it has without opening.

use cairn_map::{Epoch, Landmark};
use cairn_store::{Error, Handle, Noted, Version};
use futures::future::try_join_all;

use super::table::*;
use super::{Note, PAGE_ENTRIES, encode, scan};

/// How an earlier release kept a kind of note.
pub trait FromTombstone: Sized {
    /// `None` if no earlier release kept this kind.
    fn from_tombstone(version: Version) -> Option<Self>;
}

/// Turns each such tombstone into a note.
///
/// Each is replaced by one write, under its own key and version. So a crash leaves it in one form or the
/// other, and a later note of its name is never undone. The stamp goes last, when the rest is durable.
pub async fn convert(store: &Handle) -> Result<(), Error> {
    match store.note(StampNote::key(&())).await? {
        // A disk with no stamp has never served.
        None | Some(Noted { value: Some(_), .. }) => Ok(()),
        Some(_) => {
            tracing::info!(path = "notes-converted", "converting an earlier release's notes");
            Box::pin(convert_each_kind(store)).await
        }
    }
}

pub(super) async fn convert_kind<N: Note>(store: &Handle) -> Result<(), Error> {
    let mut writes = Vec::new();
    for (name, Noted { version, value }) in scan::<N>(store).await? {
        if let (None, Some(note)) = (value, N::from_tombstone(version)) {
            writes.push(store.put_note(N::key(&name), version, encode(&note)));
        }
        if writes.len() == PAGE_ENTRIES {
            try_join_all(std::mem::take(&mut writes)).await?;
        }
    }
    try_join_all(writes).await.map(drop)
}

fn landmark(version: Version) -> Landmark {
    Landmark::from_bits(Epoch(version.epoch), version.writer)
}

impl FromTombstone for CatalogPiece {
    fn from_tombstone(_: Version) -> Option<Self> {
        Some(Self)
    }
}

impl FromTombstone for DeletedDate {
    fn from_tombstone(version: Version) -> Option<Self> {
        let [sequence, date_s, object, bucket, bound_s] = version.to_words();
        Some(Self { sequence, object, bucket, date_s, bound_s })
    }
}

impl FromTombstone for FloorRise {
    fn from_tombstone(version: Version) -> Option<Self> {
        Some(Self(Epoch(version.epoch)))
    }
}

impl FromTombstone for FloorNote {
    fn from_tombstone(version: Version) -> Option<Self> {
        let standing = match version {
            Version { step: 1, .. } => Standing::Kept,
            Version { counter: 0, writer: stamp, .. } => Standing::Left { stamp },
            Version { counter: floor, .. } => Standing::Settled(Epoch(floor)),
        };
        Some(Self { sequence: version.epoch, standing })
    }
}

impl FromTombstone for Heard {
    fn from_tombstone(version: Version) -> Option<Self> {
        Some(Self(Epoch(version.epoch)))
    }
}

impl FromTombstone for KnownNode {
    fn from_tombstone(_: Version) -> Option<Self> {
        Some(Self)
    }
}

impl FromTombstone for ScrubOpenings {
    fn from_tombstone(version: Version) -> Option<Self> {
        Some(Self(version.counter))
    }
}

impl FromTombstone for TimelineBlock {
    fn from_tombstone(_: Version) -> Option<Self> {
        None
    }
}

impl FromTombstone for TimelineOpening {
    fn from_tombstone(_: Version) -> Option<Self> {
        None
    }
}

impl FromTombstone for TimelineSkip {
    fn from_tombstone(_: Version) -> Option<Self> {
        None
    }
}

impl FromTombstone for Vow {
    fn from_tombstone(version: Version) -> Option<Self> {
        Some(Self { landmark: landmark(version), blocks: 0 })
    }
}

impl FromTombstone for StampNote {
    fn from_tombstone(version: Version) -> Option<Self> {
        Some(Self {
            count: version.counter,
            landmark: landmark(version),
            notes_floors_since: Some(Epoch(version.born_in())).filter(|it| it.0 > 0),
            notes_acceptances: version.step > 0,
        })
    }
}

impl FromTombstone for Cover {
    fn from_tombstone(_: Version) -> Option<Self> {
        None
    }
}

impl FromTombstone for LateArrivals {
    fn from_tombstone(_: Version) -> Option<Self> {
        None
    }
}
