//! The maps of format 7. The fields here are frozen; only their conversions may change.

use std::ops::Range;

use imbl::{OrdMap, OrdSet};

use super::OldValues;
use super::format_9::{AccessKey9, Bucket9, Disks, Node9, Partitions, settle};
use crate::history::Trail;
use crate::{
    BucketId, ClusterId, Disk, DiskId, Epoch, Map, Move, NodeId, Partition, PartitionId,
    PartitionSet, Presence, REPLICAS,
};

old_struct! {
    Map7 => Map = Map::blank();
    cluster: ClusterId,
    hash_key: (u64, u64),
    // Only simulations set it.
    omitted: Option<u32> => |_, _| {},
    epoch: Epoch,
    trail: Trail,
    reshaped_at: Epoch,
    rebuilt_at: Epoch,
    roll_call: OrdMap<String, Option<PartitionSet>>,
    ratified: Epoch,
    probation: OrdMap<(PartitionId, DiskId), Epoch>,
    placed_at: Epoch,
    fenced_at: Epoch,
    last_node: NodeId,
    last_disk: DiskId,
    last_bucket: BucketId,
    nodes: OldValues<NodeId, Node9>,
    disks: Disks<Disk7>,
    partitions: Partitions<Row7, Partition7>,
    moving: OrdSet<PartitionId>,
    doubted: OrdSet<PartitionId>,
    buckets: OldValues<BucketId, Bucket9>,
    bucket_names: OrdMap<String, BucketId>,
    removed_buckets: OrdSet<BucketId>,
    access_keys: OldValues<String, AccessKey9>,
    revocations: OrdMap<String, u64>,
    catalog_changed_at: Epoch,
    floor_rose_at: Epoch,
    without_floors: Vec<Range<Epoch>>,
}

old_struct! {
    Disk7 => Disk = Disk::new(DiskId(0), NodeId(0), String::new(), 0);
    id: DiskId,
    node: NodeId,
    path: String,
    capacity_bytes: u64,
    presence: Presence,
    draining: bool,
    opened_at: Epoch,
    fenced_at: Epoch,
    stamp: u64,
    settled_stamp: u64,
    stopped: Option<u64>,
    catching_up_since: Option<Epoch>,
    fell_behind_at: Epoch,
    partitions: PartitionSet,
    unsynced: PartitionSet,
    rolled_back: PartitionSet,
    behind: PartitionSet,
    leftover: PartitionSet,
}

old_struct! {
    Partition7 => Partition = Partition::new([DiskId(0); REPLICAS], Epoch(0));
    seats: [DiskId; REPLICAS],
    moving: Option<Move>,
    seal: Epoch,
    floor: Epoch => set_floor,
    settled: [Epoch; REPLICAS],
    newcomers: [bool; REPLICAS],
    former_joiners: Vec<DiskId>,
    doubt: Option<Epoch>,
    seated_at: Epoch,
    fenced_at: Epoch,
}

old_struct! {
    Row7 => Partition = Partition::new([DiskId(0); REPLICAS], Epoch(0));
    seats: [DiskId; REPLICAS],
    seal: Epoch,
    floor: Epoch => set_floor,
    seated_at: Epoch,
    fenced_at: Epoch,
    settled: u8 => settle,
}

/// The tombstones below the floor may be gone already.
fn set_floor(partition: &mut Partition, floor: Epoch) {
    (partition.floor, partition.horizon) = (floor, floor);
}
