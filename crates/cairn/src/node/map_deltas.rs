//! The deltas that follow a node's saved map, so that a large map is not written out at each change.
//!
//! They have a file of their own, which is replaced whole. So a crash leaves either version, and damage
//! shows as it does in the map's own file.

use cairn_map::registry::{Entry, Position, Snapshot};
use cairn_map::{DeltaHeader, Level, Map, SnapshotHeader};
use serde::{Deserialize, Serialize};

/// A smaller map takes no longer to write than its deltas.
const LARGE_MAP_BYTES: usize = 64 << 10;
/// The deltas grow to one in so many of the map's bytes.
const MAP_BYTES_PER_DELTA_BYTE: usize = 8;
/// What a delta takes beside its changes.
const ENTRY_BYTES: usize = 32;
/// This bounds the time that a start takes to replay them.
const MAX_DELTAS: usize = 2048;

/// What the file holds.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Deltas {
    /// Where the map is that they follow.
    base: Position,
    entries: Vec<Entry>,
}

/// The deltas since a map that this process has saved, while there is room for more.
pub(super) struct OpenDeltas {
    pub deltas: Deltas,
    /// That of the map. Its own file must show each raise, so that an older release refuses it.
    level: Level,
    room_bytes: usize,
}

impl OpenDeltas {
    /// `None` if that map is not to be followed by any.
    pub fn after(snapshot: &Snapshot) -> Option<Self> {
        let level = SnapshotHeader::of(&snapshot.map)?.level();
        (level >= Level::FOURTH && snapshot.map.len() >= LARGE_MAP_BYTES).then(|| Self {
            deltas: Deltas { base: snapshot.position, entries: Vec::new() },
            level,
            room_bytes: snapshot.map.len() / MAP_BYTES_PER_DELTA_BYTE,
        })
    }

    /// `None` unless `entries` lead on from these without a gap, and fit.
    pub fn with(mut self, entries: Vec<Entry>) -> Option<Self> {
        for entry in entries {
            let Deltas { base, entries } = &mut self.deltas;
            let end = entries.last().map_or(*base, |it| it.position);
            let fits = entry.position == end.after(&entry.delta)
                && DeltaHeader::of(&entry.delta)?.level == self.level
                && entries.len() < MAX_DELTAS;
            self.room_bytes = self.room_bytes.checked_sub(ENTRY_BYTES + entry.delta.len())?;
            entries.push(fits.then_some(entry)?);
        }
        Some(self)
    }
}

impl Deltas {
    /// Where they take `snapshot`. `None` if this build cannot follow them.
    pub fn applied_to(self, snapshot: Snapshot) -> Option<Snapshot> {
        // A crash has left those of the map before, all of which this one has.
        if self.base != snapshot.position {
            return Some(snapshot);
        }
        let (mut position, mut map) = (self.base, Map::decode(&snapshot.map).ok()?);
        map.leave_trail(position.digest);
        for entry in self.entries {
            position = map.follow(&entry.delta).then_some(entry.position)?;
            map.leave_trail(position.digest);
        }
        Some(Snapshot { position, map: map.encode() })
    }
}

#[cfg(test)]
mod tests {
    use cairn_cluster::Archive;
    use cairn_map::{Change, Checksum, ClusterId};

    use super::super::archive::Files;
    use super::*;

    /// A map that follows its log as a node's does.
    struct Log(Position, Map);

    impl Log {
        fn with_buckets(count: usize, level: Level) -> Self {
            let mut map = Map::new(ClusterId(1), (2, 3)).starting_at(level);
            map.apply(&Vec::from_iter((0..count).map(|it| create(format!("{it:060}"))))).unwrap();
            let position = Position::founding(7, map.epoch());
            map.leave_trail(position.digest);
            Self(position, map)
        }

        fn next(&mut self) -> Vec<Entry> {
            let Self(position, map) = self;
            let change = create(format!("at-{}", map.epoch().0));
            let delta = map.delta(Checksum::of(map), &[change]).unwrap();
            assert!(map.follow(&delta));
            *position = position.after(&delta);
            map.leave_trail(position.digest);
            vec![Entry { position: *position, delta }]
        }

        fn snapshot(&self) -> Snapshot {
            Snapshot { position: self.0, map: self.1.encode() }
        }
    }

    fn create(name: String) -> Change {
        Change::CreateBucket { name, created_ms: 1, grouping_depth: 0, access: Default::default() }
    }

    #[tokio::test]
    async fn a_restart_finds_the_map_of_the_last_delta_and_few_saves_are_of_the_whole() {
        let (folder, mut log) =
            (tempfile::tempdir().unwrap(), Log::with_buckets(500, Level::FOURTH));
        let (files, mut whole_saves) = (Files::in_folder(folder.path()), 0);
        for step in 0..200 {
            match files.extend(log.next()) {
                Some(extension) => extension.await.unwrap(),
                None => {
                    files.save(log.snapshot()).await.unwrap();
                    whole_saves += 1;
                }
            }
            if step % 20 == 0 || whole_saves > 1 {
                assert!(Files::in_folder(folder.path()).load().await == Some(log.snapshot()));
            }
        }
        assert_eq!(whole_saves, 2);
    }

    #[tokio::test]
    async fn no_delta_follows_a_gap_a_lost_file_or_a_map_that_an_older_release_may_read() {
        let folder = tempfile::tempdir().unwrap();
        let files = Files::in_folder(folder.path());
        for (buckets, level) in [(500, Level::THIRD), (5, Level::FOURTH)] {
            let mut log = Log::with_buckets(buckets, level);
            files.save(log.snapshot()).await.unwrap();
            assert!(files.extend(log.next()).is_none());
        }
        let mut log = Log::with_buckets(500, Level::FOURTH);
        files.save(log.snapshot()).await.unwrap();
        log.next();
        assert!(files.extend(log.next()).is_none());

        files.save(log.snapshot()).await.unwrap();
        std::fs::remove_file(folder.path().join("map")).unwrap();
        assert!(files.extend(log.next()).unwrap().await.is_err());
        assert!(files.extend(log.next()).is_none());
    }

    #[tokio::test]
    async fn damaged_deltas_do_not_pass_for_an_older_map_and_outdated_ones_are_ignored() {
        let (folder, mut log) =
            (tempfile::tempdir().unwrap(), Log::with_buckets(500, Level::FOURTH));
        let (files, path) = (Files::in_folder(folder.path()), folder.path().join("map.deltas"));
        files.save(log.snapshot()).await.unwrap();
        files.extend(log.next()).unwrap().await.unwrap();
        let deltas = std::fs::read(&path).unwrap();
        std::fs::write(&path, &deltas[..deltas.len() - 1]).unwrap();
        assert!(files.load().await.is_none());

        log.next();
        files.save(log.snapshot()).await.unwrap();
        assert!(files.load().await == Some(log.snapshot()));
        std::fs::write(&path, deltas).unwrap();
        assert!(files.load().await == Some(log.snapshot()));
    }
}
