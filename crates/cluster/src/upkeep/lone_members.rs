//! Telling an operator of the partitions that are left with one member.

use std::collections::BTreeSet;

use cairn_map::{DiskId, Map, Presence};

use super::Host;

impl Host {
    /// How many they are, and what they still serve.
    pub(super) fn lone_member_trouble(&self, map: &Map) -> Option<String> {
        let is_up = |&disk: &DiskId| map.seated(disk).presence == Presence::Up;
        let away = map.disks().filter(|disk| !is_up(&disk.id));
        let may_answer = |id| {
            let mut up = map.partition(id)?.seats.into_iter().filter(is_up);
            up.next().filter(|_| up.next().is_none()).map(|disk| map.may_answer_alone(id, disk))
        };
        let affected = BTreeSet::from_iter(away.flat_map(|disk| disk.partitions.iter()));
        let lone = Vec::from_iter(affected.into_iter().filter_map(may_answer));
        let reads = match lone.iter().filter(|&&may_answer| !may_answer).count() {
            _ if !self.node.config.lone_reads => "so do reads, as `lone_reads` is false".into(),
            _ if !self.last_run.lock().is_vouched && !map.is_never_restored() => {
                "so do reads, as the registry has restarted and has not heard every node. If it was \
                 not restored from a backup, `cairn admin trust-registry` lets reads go on"
                    .into()
            }
            0 => "keys can be read, but for those that were written last".into(),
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
