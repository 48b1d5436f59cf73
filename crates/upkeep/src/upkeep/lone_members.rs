//! Telling an operator of the partitions that are left with one member.

use std::collections::BTreeSet;

use cairn_map::{DiskId, Map, PartitionId, Presence};

use super::Host;
use super::disk::ServingDisk;

/// The member of partition `id` that is up, if just one is.
fn lone_member(map: &Map, id: PartitionId) -> Option<DiskId> {
    let is_up = |&disk: &DiskId| map.seated(disk).presence == Presence::Up;
    let mut up = map.partition(id)?.seats.into_iter().filter(is_up);
    up.next().filter(|_| up.next().is_none())
}

impl ServingDisk {
    /// Why it does not serve even old keys alone. The map cannot tell.
    pub(super) fn lone_member_problem(&self, map: &Map) -> Option<String> {
        let (disk, unsettled) = (self.id(), self.widely_unsettled().into_iter());
        let count = unsettled.filter(|&id| lone_member(map, id) == Some(disk)).count();
        (count > 0).then(|| {
            format!(
                "{disk} is alone in {count} partitions where it cannot tell which of its writes were \
                 acknowledged, as when `settled.{}` in `state_dir` is missing, old or damaged, so reads \
                 of older keys fail too; bring a peer back, or read with `x-cairn-read: possibly-stale`",
                disk.0
            )
        })
    }
}

impl Host {
    /// How many they are, and what they still serve.
    pub(super) fn lone_member_trouble(&self, map: &Map) -> Option<String> {
        let away = map.disks().filter(|disk| disk.presence != Presence::Up);
        let may_answer = |id| lone_member(map, id).map(|disk| map.may_answer_alone(id, disk));
        let affected = BTreeSet::from_iter(away.flat_map(|disk| disk.partitions.iter()));
        let is_doubted = |id| map.partition(id).is_some_and(|it| it.doubt.is_some());
        let doubted = affected.iter().filter(|&&id| may_answer(id).is_some() && is_doubted(id));
        let doubted = doubted.count();
        let lone = Vec::from_iter(affected.into_iter().filter_map(may_answer));
        let reads = match lone.iter().filter(|&&may_answer| !may_answer).count() {
            _ if !self.node.config.lone_reads => "so do reads, as `lone_reads` is false".into(),
            _ if !self.node.config.allows_lone_reads(map) => {
                "so do reads, as `memory_snapshots` is not false. Bring a peer back, or run `cairn \
                 admin declare-lost` for those that are gone for good"
                    .into()
            }
            _ if !self.last_run.lock().is_vouched && !map.is_never_restored() => {
                "so do reads, as the registry has restarted and has not heard every node. If it was \
                 not restored from a backup, `cairn admin trust-registry` lets reads go on"
                    .into()
            }
            0 if doubted > 0 => format!("{doubted} are in doubt, so reads of older keys fail too"),
            0 => "keys can be read, but for those that it has not settled, such as the last that were written".into(),
            marked => format!("in {marked} that disk may have missed writes, so reads fail too"),
        };
        (!lone.is_empty()).then(|| {
            format!(
                "{} partitions have only one disk that answers, so writes fail; {reads}",
                lone.len()
            )
        })
    }
}
