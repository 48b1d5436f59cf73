//! The maps of format 9. The fields here are frozen; only their conversions may change.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use imbl::{OrdMap, OrdSet};
use serde::Deserialize;

use super::OldValues;
use crate::acceptances::{Acceptance, Acceptances};
use crate::disk_table::DiskTable;
use crate::history::{Leaps, Trail};
use crate::pages::Pages;
use crate::partition_table::PartitionTable;
use crate::{
    AccessKey, Bucket, BucketAccess, BucketId, ClusterId, Disk, DiskId, Epoch, Map, Move, Node,
    NodeId, Partition, PartitionId, PartitionSet, Presence, Privilege, REPLICAS, Right, VoterRole,
};

old_struct! {
    Map9 => Map = Map::blank();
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
    disks: Disks<Disk9>,
    partitions: Partitions9,
    moving: OrdSet<PartitionId>,
    doubted: OrdSet<PartitionId>,
    buckets: OldValues<BucketId, Bucket9>,
    bucket_names: OrdMap<String, BucketId>,
    removed_buckets: OrdSet<BucketId>,
    access_keys: OldValues<String, AccessKey9>,
    revocations: OrdMap<String, u64>,
    withdrawals: Vec<(Privilege9, u64)> => |map, counts| {
        map.withdrawals = counts.into_iter().map(|(it, times)| (Privilege::from(it), times)).collect();
    },
    catalog_changed_at: Epoch,
    floor_rose_at: Epoch,
    without_floors: Vec<Range<Epoch>>,
    unsure_removals: OrdSet<BucketId>,
    creations: OrdMap<String, u64>,
    copys_trail: Trail,
    leaps: Leaps,
    acceptances: Acceptances9,
}

old_struct! {
    Node9 => Node = Node {
        id: NodeId(0),
        name: String::new(),
        zone: String::new(),
        address: String::new(),
        disks: Vec::new(),
        voter_role: VoterRole::Newcomer,
    };
    id: NodeId,
    name: String,
    zone: String,
    address: String,
    disks: Vec<DiskId>,
    voter_role: VoterRole,
}

old_struct! {
    Disk9 => Disk = Disk::new(DiskId(0), NodeId(0), String::new(), 0);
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
    unvouched: PartitionSet,
    behind: PartitionSet,
    leftover: PartitionSet,
}

old_struct! {
    Partition9 => Partition = Partition::new([DiskId(0); REPLICAS], Epoch(0));
    seats: [DiskId; REPLICAS],
    moving: Option<Move>,
    seal: Epoch,
    floor: Epoch,
    floor_rose_at: Epoch,
    horizon: Epoch,
    settled: [Epoch; REPLICAS],
    newcomers: [bool; REPLICAS],
    former_joiners: Vec<DiskId>,
    doubt: Option<Epoch>,
    seated_at: Epoch,
    fenced_at: Epoch,
}

old_struct! {
    Row9 => Partition = Partition::new([DiskId(0); REPLICAS], Epoch(0));
    seats: [DiskId; REPLICAS],
    seal: Epoch,
    floor: Epoch,
    floor_rose_at: Epoch,
    horizon: Epoch,
    seated_at: Epoch,
    fenced_at: Epoch,
    settled: u8 => settle,
}

old_struct! {
    Bucket9 => Bucket = Bucket::new(BucketId(0), String::new(), 0, 0, Epoch(0));
    id: BucketId,
    name: String,
    created_ms: u64,
    created_at: Epoch,
    opened_at: Epoch,
    grouping_depth: u8,
    closing: Option<Epoch>,
    in_doubt: bool,
    access: BucketAccess9 => |bucket, access| bucket.give(access.into()),
    cors: Bytes => |bucket, cors| bucket.settings.cors = cors,
}

old_struct! {
    BucketAccess9 => BucketAccess = BucketAccess::default();
    public_read: bool,
    grants: BTreeMap<String, Right>,
}

old_struct! {
    AccessKey9 => AccessKey = AccessKey::default();
    id: String,
    secret: String,
    name: String,
    all_buckets: Option<Right>,
    creates_buckets: bool,
}

old_enum! {
    Privilege9 => Privilege;
    Bucket { key: String, bucket: BucketId } => Privilege::Bucket(key, bucket),
    AllBuckets { key: String } => Privilege::AllBuckets(key),
    Creation { key: String } => Privilege::Creation(key),
    PublicRead { bucket: BucketId } => Privilege::PublicRead(bucket),
    Cors { bucket: BucketId } => Privilege::Cors(bucket),
    Recovered { bucket: BucketId } => Privilege::Recovered(bucket),
}

old_struct! {
    Acceptances9 => Acceptances = Acceptances::default();
    last: Vec<(PartitionId, Acceptance9)> => |all, last| {
        all.last = last.into_iter().map(|(id, it)| (id, Acceptance::from(it))).collect();
    },
    handed_over: OrdMap<(DiskId, u64), Epoch>,
}

old_struct! {
    Acceptance9 => Acceptance =
        Acceptance { at: Epoch(0), births: Epoch(0)..Epoch(0), absent: Vec::new() };
    at: Epoch,
    births: Range<Epoch>,
    absent: Vec<DiskId>,
}

/// A row has a bit for each seat that has settled the seal. The others are at the floor.
pub(super) fn settle(partition: &mut Partition, bits: u8) {
    let Partition { seal, floor, .. } = *partition;
    partition.settled = std::array::from_fn(|at| if bits >> at & 1 == 1 { seal } else { floor });
}

#[derive(Clone, Deserialize)]
pub(super) struct Disks<D>(Pages<Option<D>, 64>);

impl<D: Clone + Into<Disk>> From<Disks<D>> for DiskTable {
    fn from(Disks(places): Disks<D>) -> Self {
        places.iter().map(|disk| disk.clone().map(D::into)).collect()
    }
}

#[derive(Clone, Deserialize)]
pub(super) struct Partitions<Row, Whole: Clone> {
    rows: Pages<Row, 256>,
    unusual: OrdMap<PartitionId, Whole>,
}

type Partitions9 = Partitions<Row9, Partition9>;

impl<Row, Whole> From<Partitions<Row, Whole>> for PartitionTable
where
    Row: Clone + Into<Partition>,
    Whole: Clone + Into<Partition>,
{
    fn from(Partitions { rows, unusual }: Partitions<Row, Whole>) -> Self {
        let convert = |(id, row): (_, &Row)| {
            unusual.get(&PartitionId(id)).cloned().map_or_else(|| row.clone().into(), Whole::into)
        };
        (0..).zip(rows.iter()).map(convert).collect()
    }
}
