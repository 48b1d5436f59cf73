//! Taking what is left of a partition for the truth, once all of it has been gathered.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cairn_map::{Change, DiskId, Epoch, Grade, Map, NodeId, PartitionId, Presence};
use futures::future::join_all;

use super::Host;
use crate::OperationError;
use crate::message::{Answer, Question};

/// A node is out of reach once it has left so many questions in a row unanswered.
const TRIES: usize = 3;

impl Host {
    /// Ends the doubt in `partitions`. First every disk within reach must have handed over what it
    /// has of them, and their members must have merged what they have.
    pub(super) async fn accept(&self, partitions: Vec<PartitionId>) -> Result<(), OperationError> {
        if partitions.is_empty() {
            return Ok(());
        }
        let began = self.follower().refresh().await?.epoch();
        // What kept a disk from opening may have passed.
        self.ask_all_within_reach(|| Question::RetryDisks).await;
        let deadline = self.node.now() + self.upkeep.work_timeout();
        let mut backoff = self.upkeep.backoff();
        let merged_under = loop {
            let map = self.follower().refresh().await?;
            let Some(disk) = self.any_ungathered(&map, &partitions).await else { break map };
            if self.node.now() >= deadline {
                return Err(OperationError::HandingOver(disk));
            }
            self.sleep(backoff.next_delay()).await;
        };
        let changes = partitions.iter().map(|&partition| Change::AcceptSurvivor { partition });
        let changes = changes.collect();
        // A doubt that was cast meanwhile is of losses that the operator has not seen.
        let is_the_same = move |map: &Map| {
            let mut all = partitions.iter().filter_map(|&id| map.partition(id));
            // The map puts those on record as behind that are not up, so those must be the ones
            // that took no part.
            let is_merged = |disk| {
                map.seated(disk).opened_at <= merged_under.epoch()
                    && is_up(map, disk) == is_up(&merged_under, disk)
            };
            let is_same = all.all(|it| it.doubt <= Some(began) && it.disks().all(is_merged));
            is_same.then_some(()).ok_or(cairn_map::Refusal::Overtaken)
        };
        Ok(self.follower().propose_together(changes, is_the_same).await??)
    }

    /// Whether `disk` is open and can be read, but counts as out of reach because its writes hang.
    pub async fn hangs_only_on_writes(&self, disk: DiskId) -> bool {
        let Some(disk) = self.serving.lock().get(&disk).cloned() else { return false };
        disk.watchdog.hangs_only_on_writes(&*self.node.env.runtime, &self.upkeep).await
    }

    /// Names a node or a disk within reach that may have something which a member lacks.
    async fn any_ungathered(&self, map: &Map, partitions: &[PartitionId]) -> Option<String> {
        if partitions.iter().any(|&id| map.awaits_roll_call(id)) {
            return map.unheard().next().map(String::from);
        }
        if let Some(disk) = partitions.iter().find_map(|&id| next_to_doubt(map, id)) {
            return Some(disk.to_string());
        }
        let mut busy = self.any_handing_over(partitions).await;
        // A member may dispute what it copies, and the others must then copy that.
        let may_dispute = partitions.iter().any(|&id| map.forgotten_floors_end(id) > Epoch(0));
        for _ in 0..1 + usize::from(may_dispute) {
            if busy.is_none() {
                busy = self.any_unmerged(map, partitions).await;
            }
        }
        busy
    }

    /// Has each member within reach copy what the others have, and names one that could not. A disk
    /// may have come back, or been handed a key, since its peers' last rounds.
    pub(super) async fn any_unmerged(
        &self,
        map: &Map,
        partitions: &[PartitionId],
    ) -> Option<String> {
        let mut by_disk = BTreeMap::<_, Vec<_>>::new();
        for &id in partitions {
            let disks = map.partition(id).into_iter().flat_map(|it| it.disks());
            for disk in disks.filter(|&disk| !map.seated(disk).is_lost()) {
                by_disk.entry(disk).or_default().push(id);
            }
        }
        let answers = join_all(by_disk.into_iter().map(|(disk, partitions)| async move {
            let node = map.seated(disk).node;
            let is_unmerged = match is_up(map, disk) {
                true => self.ask(node, Question::Merge { disk, partitions }).await.is_none(),
                // Nobody copies from it until the controller has heard that it serves.
                false => matches!(
                    self.ask_if_within_reach(node, || Question::Probe).await,
                    Some(Answer::Serving(disks, _)) if disks.contains(&disk)
                ),
            };
            is_unmerged.then(|| disk.to_string())
        }));
        answers.await.into_iter().flatten().next()
    }

    /// Names a disk within reach that has yet to hand over.
    pub(super) async fn any_handing_over(&self, partitions: &[PartitionId]) -> Option<String> {
        let answers = self.ask_all_within_reach(|| Question::HandingOver(partitions.to_vec()));
        answers.await.into_iter().find_map(|(node, answer)| match answer {
            Answer::Paths(paths) => Some(format!("{} on {node}", paths.first()?)),
            _ => None,
        })
    }

    /// The name and the answer of each node that gives one.
    async fn ask_all_within_reach(&self, question: impl Fn() -> Question) -> Vec<(String, Answer)> {
        let (map, question) = (self.node.map(), &question);
        let answers = join_all(map.nodes().map(|node| async move {
            Some((node.name.clone(), self.ask_if_within_reach(node.id, question).await?))
        }));
        answers.await.into_iter().flatten().collect()
    }

    async fn ask_if_within_reach(
        &self,
        node: NodeId,
        question: impl Fn() -> Question,
    ) -> Option<Answer> {
        for _ in 0..TRIES {
            if let Some(answer) = self.ask_briefly(node, question()).await {
                return Some(answer);
            }
        }
        None
    }

    /// This node's devices that may have something of `partitions` that their members lack. Each
    /// is at work on that afterwards.
    pub(super) async fn handing_over(self: &Arc<Self>, partitions: &[PartitionId]) -> Vec<String> {
        // Silence would pass for being out of reach. Without the newest map, any device may have.
        let patience = self.upkeep.peer_timeout / 2;
        let busy = async {
            let map = self.follower().refresh().await.ok()?;
            let mut paths = self.resume_hand_overs(&map, partitions);
            paths.extend(self.joined_unseen(&map, partitions).await);
            Some(paths)
        };
        match self.node.env.runtime.within(patience, busy).await {
            Some(Some(paths)) => paths,
            _ => self.slots.read(|slots| {
                let in_use = slots.iter().filter(|(_, slot)| slot.is_in_use());
                in_use.map(|(path, _)| path.clone()).collect()
            }),
        }
    }

    /// The serving disks that may have keys of `partitions` which a rebuilt `map` knows nothing of.
    /// Their node may have missed the roll call.
    async fn joined_unseen(&self, map: &Map, partitions: &[PartitionId]) -> Vec<String> {
        let is_open = |id| map.partition(id).is_some_and(|it| it.floor < map.rebuilt_at());
        let (serving, mut paths) = (self.serving.lock().clone(), Vec::new());
        for disk in serving.values() {
            let Some(entry) = map.disk(disk.id()).filter(|it| !it.is_lost()) else { continue };
            let is_unknown = |&&id: &&PartitionId| {
                is_open(id) && !entry.partitions.contains(id) && !entry.leftover.contains(id)
            };
            let asked = BTreeSet::from_iter(partitions.iter().filter(is_unknown));
            let has_any = |strays: Vec<PartitionId>| strays.iter().any(|id| asked.contains(id));
            if !asked.is_empty() && self.strays(disk, map).await.is_none_or(has_any) {
                paths.push(entry.path.clone());
            }
        }
        paths
    }

    /// This node's devices that do not serve, and may have something of `partitions` under `map`.
    pub(super) fn resume_hand_overs(
        self: &Arc<Self>,
        map: &Map,
        partitions: &[PartitionId],
    ) -> Vec<String> {
        let serving = self.serving.lock().clone();
        let paths: Vec<_> = self.slots.read(|slots| {
            let busy = slots.iter().filter(|(_, slot)| {
                partitions.iter().any(|&id| slot.is_handing_over(&serving, map, id))
            });
            busy.map(|(path, _)| path.clone()).collect()
        });
        paths.iter().for_each(|path| self.examine_again(path));
        paths
    }
}

fn is_up(map: &Map, disk: DiskId) -> bool {
    map.disk(disk).is_some_and(|it| it.presence == Presence::Up)
}

/// A member whose round has yet to be recorded, and would put partition `id` in doubt again.
fn next_to_doubt(map: &Map, id: PartitionId) -> Option<DiskId> {
    let up = Vec::from_iter(map.partition(id)?.disks().filter(|&disk| is_up(map, disk)));
    let (&disk, sources) = up.split_first()?;
    (map.grade(id, disk, sources) == Some(Grade::Doubtful)).then_some(disk)
}
