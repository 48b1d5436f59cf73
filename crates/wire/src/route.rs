//! Where a key lives under one map.

use std::ops::Deref;

use cairn_map::{
    DiskId, Epoch, Landmark, Map, Member, Members, ModeChanges, PartitionId, REPLICAS, Versioning,
};
use cairn_store::Key;
use xxhash_rust::xxh3::xxh3_64;

use crate::key;
use crate::message::Target;

/// The most disks that a partition has: its members, and one that is joining.
pub const MAX_SEATS: usize = REPLICAS + 1;

/// A disk's place in [`Members::disks`].
pub type Seat = usize;

/// The seat of the disk that is joining, during a move.
pub const JOINER: Seat = REPLICAS;

/// The member that gets of `key` ask first, whoever asks, so that the nodes' caches add up.
/// All versions of a name have the same.
pub fn home_seat(key: &Key) -> Seat {
    let hash = if key::is_version(key) { xxh3_64(&key::null_of(key)) } else { xxh3_64(key) };
    (hash % REPLICAS as u64) as Seat
}

/// The members of a key's partition.
#[derive(Debug, Clone)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Route {
    members: Members,
    map_epoch: Epoch,
    landmark: Landmark,
    /// The bucket's mode, which is the same throughout the partition's epoch.
    pub versioning: Versioning,
    pub mode_changes: ModeChanges,
    /// A version from before this epoch may be on no member, and turn up yet: it has failed under another
    /// mode, or was given up. So conditional writes stand above it, and no plain write is sent again from below.
    pub unseen_before: Epoch,
    /// If so, its keys are only copied between disks.
    pub is_bucket_removed: bool,
}

impl Route {
    /// `None` for a local key, and before the first placement.
    pub fn of(map: &Map, key: &[u8]) -> Option<Self> {
        let mut route = Self::of_partition(map, key::partition(map, key)?)?;
        let members = &mut route.members;
        members.doubt = members.doubt.filter(|&doubt| key::may_predate(map, key, doubt));
        let bucket = key::bucket_of(key).and_then(|id| map.bucket(id));
        if bucket.is_some_and(|it| it.in_doubt) {
            // Epochs of two histories cannot tell which of its versions came after the removal.
            members.doubt = Some(Epoch(u64::MAX));
        }
        route.is_bucket_removed = key::is_in_removed_bucket(map, key);
        if route.is_bucket_removed {
            // A replica answers only those who know of the removal.
            route.landmark = map.landmark(route.members.basis.max(map.catalog_changed_at()));
        }
        (route.versioning, route.mode_changes) =
            bucket.map(|it| (it.settings.versioning, it.mode_changes)).unwrap_or_default();
        let accepted = route.versioning.has_versions().then(|| map.accepted_doubt(route.partition));
        route.unseen_before = route.mode_changes.last.max(accepted.unwrap_or_default());
        Some(route)
    }

    /// This route for a [kept](key::is_kept) value. Nothing shows that it was deleted or has failed,
    /// so it has no floor, and is handed over as in a doubt.
    pub fn for_kept_value(mut self) -> Self {
        (self.members.floor, self.members.doubt) = (Epoch(0), Some(Epoch(u64::MAX)));
        self
    }

    /// For a request that is about no key.
    pub fn of_partition(map: &Map, id: PartitionId) -> Option<Self> {
        let members = map.members(id)?;
        let (versioning, mode_changes, unseen_before, is_bucket_removed) = Default::default();
        let (landmark, map_epoch) = (map.landmark(members.basis), map.epoch());
        Some(Self {
            members,
            map_epoch,
            landmark,
            versioning,
            mode_changes,
            unseen_before,
            is_bucket_removed,
        })
    }

    /// The seats of the disks that are not lost.
    pub fn seats(&self) -> impl Iterator<Item = Seat> {
        (0..self.disks.len()).filter(|&seat| !self.disks[seat].is_lost())
    }

    /// The seats that must have a version before it is acknowledged or shown.
    pub fn unexcused(&self) -> impl Iterator<Item = Seat> {
        (0..self.disks.len()).filter(|&seat| !self.disks[seat].excused)
    }

    /// Whether a seat counts toward no quorum, as the move that filled it has yet to be ratified.
    pub fn has_probationer(&self) -> bool {
        self.disks.iter().any(Member::is_on_probation)
    }

    /// Where `disk` sits, unless it is lost.
    pub fn seat_of(&self, disk: DiskId) -> Option<Seat> {
        self.seats().find(|&seat| self.disks[seat].disk == disk)
    }

    /// The epoch of the map that it was taken from.
    pub fn map_epoch(&self) -> Epoch {
        self.map_epoch
    }

    /// How a call addresses the disk in `seat`.
    pub fn target(&self, seat: Seat) -> Target {
        Target { disk: self.disks[seat].disk, epoch: self.epoch, basis: self.landmark }
    }

    /// Whether flushes by the chosen disks make a write durable.
    pub fn is_write_quorum(&self, chosen: impl Fn(Seat) -> bool) -> bool {
        self.is_quorum(|member| self.chose(member, &chosen))
    }

    /// Whether the chosen disks between them know of every acknowledged write.
    pub fn is_read_quorum(&self, chosen: impl Fn(Seat) -> bool) -> bool {
        self.is_quorum(|member| member.votes && self.chose(member, &chosen))
    }

    fn chose(&self, member: &Member, chosen: impl Fn(Seat) -> bool) -> bool {
        self.seat_of(member.disk).is_some_and(chosen)
    }
}

impl Deref for Route {
    type Target = Members;

    fn deref(&self) -> &Members {
        &self.members
    }
}
