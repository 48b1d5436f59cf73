//! Reading the maps of format 7, which commit 13e223f wrote, and replaying its deltas.
//!
//! Nodes start from copies of the map that are of different ages, and must all arrive at the same
//! one. So an old delta is applied by the rules of its time, and leads from one converted map exactly
//! to the next.

use std::ops::Range;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::Deserialize;

use crate::history::Trail;
use crate::pages::Pages;
use crate::{
    AccessKey, Bucket, BucketId, ClusterId, Disk, DiskId, Epoch, Map, Move, Node, NodeId,
    Partition, PartitionId, PartitionSet, Presence, REPLICAS, Rule, disk_table, partition_table,
};

/// Declares an old struct, and copies its fields into `$blank`, which has those that came later.
macro_rules! old_struct {
    ($old:ident => $new:ty = $blank:expr; $($field:ident: $type:ty,)*) => {
        #[derive(Clone, Deserialize)]
        pub struct $old {
            $($field: $type,)*
        }

        impl From<$old> for $new {
            fn from(old: $old) -> Self {
                let mut new = $blank;
                $(new.$field = old.$field.into();)*
                new
            }
        }
    };
}

old_struct! {
    OldMap => Map = Map::new(ClusterId(0), (0, 0));
    cluster: ClusterId,
    hash_key: (u64, u64),
    omitted: Option<Rule>,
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
    nodes: OrdMap<NodeId, Arc<Node>>,
    disks: OldDisks,
    partitions: OldPartitions,
    moving: OrdSet<PartitionId>,
    doubted: OrdSet<PartitionId>,
    buckets: OrdMap<BucketId, Arc<Bucket>>,
    bucket_names: OrdMap<String, BucketId>,
    removed_buckets: OrdSet<BucketId>,
    access_keys: OrdMap<String, Arc<AccessKey>>,
    revocations: OrdMap<String, u64>,
    catalog_changed_at: Epoch,
    floor_rose_at: Epoch,
    without_floors: Vec<Range<Epoch>>,
}

old_struct! {
    OldDisk => Disk = Disk::new(DiskId(0), NodeId(0), String::new(), 0);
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
    OldPartition => Partition = Partition::new([DiskId(0); REPLICAS], Epoch(0));
    seats: [DiskId; REPLICAS],
    moving: Option<Move>,
    seal: Epoch,
    floor: Epoch,
    settled: [Epoch; REPLICAS],
    newcomers: [bool; REPLICAS],
    former_joiners: Vec<DiskId>,
    doubt: Option<Epoch>,
    seated_at: Epoch,
    fenced_at: Epoch,
}

#[derive(Clone, Deserialize)]
struct OldDisks(Pages<Option<OldDisk>, 64>);

impl From<OldDisks> for disk_table::DiskTable {
    fn from(OldDisks(places): OldDisks) -> Self {
        places.iter().map(|disk| disk.clone().map(Disk::from)).collect()
    }
}

#[derive(Clone, Deserialize)]
struct OldPartitions {
    rows: Pages<OldRow, 256>,
    unusual: OrdMap<PartitionId, OldPartition>,
}

#[derive(Clone, Deserialize)]
struct OldRow {
    seats: [DiskId; REPLICAS],
    seal: Epoch,
    floor: Epoch,
    seated_at: Epoch,
    fenced_at: Epoch,
    settled: u8,
}

impl From<OldPartitions> for partition_table::PartitionTable {
    fn from(OldPartitions { rows, unusual }: OldPartitions) -> Self {
        let convert = |(id, row): (_, &OldRow)| {
            let OldRow { seats, seal, floor, seated_at, fenced_at, settled } = *row;
            let settled =
                std::array::from_fn(|at| if settled >> at & 1 == 1 { seal } else { floor });
            let usual =
                Partition { seal, floor, settled, fenced_at, ..Partition::new(seats, seated_at) };
            let partition = unusual.get(&PartitionId(id)).cloned().map_or(usual, Partition::from);
            // The tombstones below the floor may be gone already.
            Partition { horizon: partition.floor, ..partition }
        };
        (0..).zip(rows.iter()).map(convert).collect()
    }
}
