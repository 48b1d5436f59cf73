//! Passing on the dates of a bucket's deleted objects before it is removed.
//!
//! A bucket that takes its name will have each object in another partition. So the dates are read
//! from a quorum of every partition, and written to a quorum of every partition.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_map::{Bucket, DiskId, Map, Member, PartitionId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::deleted_dates::{DateTable, MAX_SLOTS, Name};
use crate::message::{Op, Refusal, Reply, Request, Target};
use crate::retry::Retries;
use crate::{Coordinator, Error};

/// So many go by name. More would crowd the dates of other buckets out of every disk's table.
const BEQUEST_SLOTS: usize = MAX_SLOTS / 4;

impl Coordinator {
    /// `bucket` must be closed and empty.
    pub(super) async fn bequeath_dates(self: &Arc<Self>, bucket: &Bucket) -> Result<(), Error> {
        let mut table = DateTable::new(BEQUEST_SLOTS);
        let gather = |reply| {
            if let Reply::DeletedDates(dates) = reply {
                table.merge(&dates, self.node.env.runtime.wall_ms() / 1000);
            }
        };
        let (bucket, name) = (bucket.id, Name::hash(&bucket.name));
        let latest = || self.registers.latest_map();
        self.ask_every_partition(Op::DeletedDates { bucket, name }, gather, latest).await?;
        match table.bequest(name) {
            dates if dates.named.is_empty() => Ok(()),
            dates => self.ask_every_partition(Op::InheritDates(dates), drop, latest).await,
        }
    }

    /// Done when the disks that have answered are a quorum of voters in every partition of the
    /// `latest` map. One that joins later hears from them in its round, so what it said before that round
    /// does not count.
    pub(super) async fn ask_every_partition<F: Future<Output = Result<Arc<Map>, Error>>>(
        self: &Arc<Self>,
        op: Op,
        mut take: impl FnMut(Reply),
        latest: impl Fn() -> F,
    ) -> Result<(), Error> {
        let node = &self.node;
        let mut retries = Retries::new(node, node.config.quorum_timeout);
        let mut map = node.map();
        loop {
            let mut answered = BTreeSet::new();
            let (epoch, basis) = (map.epoch(), map.landmark(map.epoch()));
            let mut calls = FuturesUnordered::new();
            for disk in map.disks().filter(|it| !it.is_lost()) {
                let target = Target { disk: disk.id, epoch, basis };
                let call = node.call(disk.node, Request::Replica(target, op.clone()));
                calls.push(async move { (target.disk, call.await) });
            }
            let mut unproven = map.partitions().map(|(id, _)| id).peekable();
            while unproven.peek().is_some()
                && let Some(Some((disk, response))) =
                    node.env.runtime.within(retries.deadline - node.now(), calls.next()).await
            {
                if let Ok(reply) = response {
                    take(reply);
                    answered.insert(disk);
                }
                while unproven.next_if(|&id| is_quorate(&map, id, &answered)).is_some() {}
            }
            let was_quorate = unproven.peek().is_none();
            drop((unproven, calls));
            map = latest().await?;
            if was_quorate && map.partitions().all(|(id, _)| is_quorate(&map, id, &answered)) {
                return Ok(());
            }
            retries.recover(Refusal::Unreachable).await?;
        }
    }
}

fn is_quorate(map: &Map, id: PartitionId, answered: &BTreeSet<DiskId>) -> bool {
    let has_voted = |member: &Member| member.votes && answered.contains(&member.disk);
    map.members(id).is_some_and(|it| it.is_quorum(has_voted))
}
