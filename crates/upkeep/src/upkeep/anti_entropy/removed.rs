//! A round copies nothing of a removed bucket, so afterwards its disk passes for one that never had
//! those objects. A sweep takes that for proof that they were deleted.
//!
//! A disk that has lost writes, or is new to a partition, has no such proof to give. So its round first
//! judges each of them as the source's [sweep](crate::maintenance) would.

use cairn_store::{Key, Stat};

use super::pull::Pull;
use crate::key;
use crate::message::{Answer, Question};

impl Pull<'_> {
    /// `None` if the round must start again, as the source's entry has revived its bucket, or may yet.
    pub(super) async fn vet_if_removed(&self, key: &Key, theirs: &Stat) -> Option<()> {
        let (map, own) = (self.host.node.map(), self.disk.id());
        if !key::may_revive_its_bucket(&map, key, theirs) {
            return Some(());
        }
        let id = key::partition(&map, key)?;
        let partition = map.partition(id)?;
        let is_established =
            partition.seats.contains(&own) && !map.has_lost_writes(&partition, id, own);
        if is_established || !partition.seats.contains(&self.source) {
            return Some(());
        }
        let mut is_wanted =
            map.have_peers_lost(id, self.source) && map.later_removals(key::bucket_of(key)?) == 0;
        for disk in partition.seats {
            if is_wanted || [own, self.source].contains(&disk) || map.seated(disk).is_gone() {
                continue;
            }
            let question = Question::LookUp { disk, keys: vec![key.clone()] };
            let Answer::Stats(stats) = self.host.ask(map.seated(disk).node, question).await? else {
                return None;
            };
            is_wanted = stats.iter().flatten().any(|it| it.object.is_some());
        }
        if is_wanted {
            self.disk.replica.catalog.revive_bucket_of(map, key).await.ok()?;
        }
        (!is_wanted).then_some(())
    }
}
