//! The deltas of formats 7 and 9. The variants here are frozen; only their conversions may change.

use std::collections::BTreeSet;

use bytes::Bytes;
use smallvec::SmallVec;

use super::format_9::{AccessKey9, BucketAccess9, Privilege9};
use crate::{
    BucketId, CatalogEntry, Change, DiskId, Epoch, Grade, Grant, Loss, NodeId, PartitionId,
    PartitionSet, Presence, REPLICAS, Setting, Synced,
};

old_enum! {
    Change9 => Change;
    PutNode { name: String, zone: String, address: String },
    RemoveNode { node: NodeId },
    AddDisk { node: NodeId, path: String, capacity_bytes: u64 },
    SetDraining { disk: DiskId, draining: bool },
    SetPresence { disk: DiskId, opened_at: Epoch, presence: Presence },
    LoseDisk { disk: DiskId, loss: Loss },
    RemoveDisk { disk: DiskId },
    RollBack { disk: DiskId, opened_at: Epoch, stamp: u64 },
    OpenDisk { disk: DiskId, path: String, stamp: u64, closed: Option<u64> },
    StopDisk { disk: DiskId, opened_at: Epoch, flush_count: u64 },
    MarkBehind { disk: DiskId, partition: PartitionId },
    BeginRound { disk: DiskId, opened_at: Epoch },
    FinishRound { disk: DiskId, opened_at: Epoch, stamp: u64, synced: Vec<Synced9> } => {
        let synced = synced.into_iter().map(Synced::from).collect();
        Change::FinishRound { disk, opened_at, stamp, synced }
    },
    FinishRoundOfAll {
        disk: DiskId,
        opened_at: Epoch,
        stamp: u64,
        began: Epoch,
        except: PartitionSet,
        away: BTreeSet<DiskId>
    },
    Forgot {
        disk: DiskId,
        opened_at: Epoch,
        stamp: u64,
        began: Epoch,
        partitions: Vec<PartitionId>
    },
    Seal { partition: PartitionId, seal: Epoch },
    Fence { partition: PartitionId, epoch: Epoch },
    Place { seats: Vec<[DiskId; REPLICAS]> },
    Split { count: u32 },
    StartMove { partition: PartitionId, from: DiskId, to: DiskId },
    CancelMove { partition: PartitionId },
    Reseat { partition: PartitionId, seats: [DiskId; REPLICAS] },
    AcceptSurvivor { partition: PartitionId },
    Ratify { through: Epoch },
    AnswerRollCall { node: String, rebuilt_at: Epoch, partition_count: u32, except: PartitionSet },
    CreateBucket { name: String, created_ms: u64, grouping_depth: u8, access: BucketAccess9 },
    SetPublicRead { bucket: BucketId, public_read: bool } =>
        Change::Configure { bucket, setting: Setting::PublicRead(public_read.into()) },
    SetCors { bucket: BucketId, cors: Bytes } =>
        Change::Configure { bucket, setting: Setting::Cors(cors) },
    CloseBucket { bucket: BucketId },
    ReopenBucket { bucket: BucketId, closing: Epoch },
    RemoveBucket { bucket: BucketId, closing: Epoch },
    PutAccessKey { key: AccessKey9 } => Change::PutAccessKey(key.into()),
    Grant { id: String, grant: Grant },
    RemoveAccessKey { id: String },
    Recall { entry: CatalogEntry9 } => Change::Recall(entry.into()),
    RecallFloor { rose_at: Epoch },
    ReviveBucket { bucket: BucketId, name: String, created_ms: u64, grouping_depth: u8 },
    Readmit { disk: DiskId, stamp: u64 },
    MarkUnvouched { disk: DiskId, opened_at: Epoch },
    ClearUnvouched { disk: DiskId },
    RecallLeaving { disk: DiskId, partitions: Vec<PartitionId> },
    CallNode { node: String, rebuilt_at: Epoch },
    HandedOver { image: (DiskId, u64), began: Epoch },
    Reinstate { disk: DiskId, stamp: u64, displaced: DiskId },
}

old_enum! {
    CatalogEntry9 => CatalogEntry;
    Removed { id: BucketId } => CatalogEntry::Removed(id),
    Created { id: BucketId, name: String, created_ms: u64, grouping_depth: u8 },
    Revoked { id: String, times: u64 },
    Doubted { id: BucketId } => CatalogEntry::Doubted(id),
    Withdrawn { privilege: Privilege9, times: u64 },
}

old_struct! {
    Synced9 => Synced = Synced {
        partition: PartitionId(0),
        began: Epoch(0),
        sources: SmallVec::new(),
        grade: Grade::Doubtful,
        seal: Epoch(0),
    };
    partition: PartitionId,
    began: Epoch,
    sources: SmallVec<[DiskId; REPLICAS]>,
    grade: Grade,
    seal: Epoch,
}
