//! Answering the questions of other nodes' upkeep, and asking them.

use std::sync::Arc;

use cairn_map::{Epoch, NodeId};
use futures::future::join_all;

use super::Host;
use super::disk::Slot;
use crate::message::{Answer, Question, Refusal};
use crate::pieces;

impl Host {
    /// Answers a peer. Listings take only the processor's time that clients leave.
    pub async fn answer(self: Arc<Self>, question: Question) -> Result<Answer, Refusal> {
        match question.is_listing() {
            true => self.node.in_background(self.answer_now(question)).await,
            false => self.answer_now(question).await,
        }
    }

    async fn answer_now(self: &Arc<Self>, question: Question) -> Result<Answer, Refusal> {
        let serving = |disk| self.serving.lock().get(&disk).cloned().ok_or(Refusal::Unreachable);
        let confirm = async |disks: Vec<_>, since| {
            self.confirm_for_a_request().await.ok_or(Refusal::Unreachable)?;
            // One that has lost changes may have lost reports, or be of a history that is over.
            let is_sound = !self.follower().has_refused_registry();
            // A disk that an earlier check has closed was no part of this one.
            let has_served = |disk| serving(disk).is_ok_and(|it| it.opened_at <= since);
            (is_sound && disks.into_iter().all(has_served))
                .then_some(Answer::Done)
                .ok_or(Refusal::Unreachable)
        };
        match question {
            Question::Probe => {
                let serving = self.serving.lock().clone().into_values();
                let disks = serving.filter(|it| !it.watchdog.is_hung()).map(|it| it.id()).collect();
                Ok(Answer::Serving(disks, self.knowledge()))
            }
            Question::Opening(disk) => {
                let is_opening =
                    self.slots.read(|slots| slots.values().any(|it| it.may_soon_serve(disk)));
                // The registry has then been restored, and the others may have been too.
                let awaits_rebuild = self.disks_have_seen_more_than(&self.node.map());
                // No disk opens without the registry.
                ((is_opening || awaits_rebuild) && self.registry_problem().is_none())
                    .then_some(Answer::Done)
                    .ok_or(Refusal::Unreachable)
            }
            Question::Compare { disk, under, partition_count, roots } => {
                self.guard.vow(under).await?;
                self.compare(&*serving(disk)?, partition_count, roots).await.map(Answer::Differing)
            }
            Question::List { disk, partition_count, slices, listing } => {
                let disk = serving(disk)?;
                self.list(&disk, partition_count, &slices, listing).await.map(Answer::Entries)
            }
            Question::LookUp { disk, keys } => {
                serving(disk)?.look_up(&keys).await.map(Answer::Stats)
            }
            Question::LookUpAfter { disk, epoch: Epoch(0), keys } => {
                self.answer_while_waiting(disk, keys).await.map(Answer::Stats)
            }
            Question::LookUpAfter { disk, epoch, keys } => {
                self.node.catch_up(epoch).await.then_some(()).ok_or(Refusal::Unreachable)?;
                let disk = serving(disk)?;
                disk.replica.drain().await?;
                disk.look_up(&keys).await.map(Answer::Stats)
            }
            Question::Holds { disk, under, partition_count, roots, entries } => {
                let disk = serving(disk)?;
                self.holds(&disk, under, partition_count, roots, &entries).await.map(Answer::Held)
            }
            Question::AreCommitted { disk, entries } => {
                self.are_committed(&*serving(disk)?, &entries).await.map(Answer::Committed)
            }
            Question::WereAnswered { under, entries } => {
                self.were_answered(under, &entries).await.map(Answer::Committed)
            }
            Question::CheckRegistry => {
                self.guard.check_registry().await.map(Answer::Shape).ok_or(Refusal::Unreachable)
            }
            Question::DeletedDates(disk) => {
                serving(disk)?.replica.deleted_dates().await.map(Answer::DeletedDates)
            }
            Question::ForgetDatesAfter { last_s } => {
                let disks = self.serving.lock().clone().into_values().collect::<Vec<_>>();
                let forgotten =
                    join_all(disks.iter().map(|it| it.replica.forget_dates_after(last_s)));
                forgotten.await.into_iter().collect::<Result<(), _>>().map(|()| Answer::Done)
            }
            Question::Verify { disk, key, offset } => {
                serving(disk)?.verify(key, offset).await.map(Answer::Verified)
            }
            Question::Piece { disk, key, value, offset } => {
                let replica = self.replica(disk).ok_or(Refusal::Unreachable)?;
                if replica
                    .store
                    .stat(key.clone())
                    .await?
                    .is_some_and(|it| replica.damage.withholds(&key, &it))
                {
                    return Ok(Answer::Piece(None));
                }
                let piece = pieces::read(&replica.store, &key, value, offset).await?;
                Ok(Answer::Piece(piece.map(|it| (it.clone(), pieces::checksum(&it)))))
            }
            Question::Gather { disk, from } => {
                serving(disk)?.partial_writes.expect_at(from);
                Ok(Answer::Done)
            }
            Question::Merge { disk, partitions } => {
                let merged = self.merge(&*serving(disk)?, partitions).await;
                merged.map(|()| Answer::Done).ok_or(Refusal::Unreachable)
            }
            Question::Confirm { disk, since } => confirm(vec![disk], since).await,
            Question::ConfirmAll { disks, since } => confirm(disks, since).await,
            Question::SyncCatalog { under } => {
                let (runtime, limit) = (&self.node.env.runtime, self.node.config.quorum_timeout);
                let shape = runtime.within(limit, self.sync_catalogs(under)).await.flatten();
                shape.map(Answer::Shape).ok_or(Refusal::Unreachable)
            }
            Question::ConfirmCatalog { under } => self.guard.confirm_catalog_for(under).await,
            Question::RetryDisks => {
                self.retry_disks();
                Ok(Answer::Done)
            }
            Question::HandingOver(partitions) => {
                Ok(Answer::Paths(self.handing_over(&partitions).await))
            }
            Question::Usage(query) => self.answer_usage(query).await.map(Answer::Usage),
            Question::Absences => {
                Ok(Answer::Absences(self.follower().current_absences().await.list()))
            }
            Question::Report => Ok(Answer::Report(self.fresh_report().await)),
            Question::Scrub => {
                self.serving.lock().values().for_each(|disk| disk.scrub_now.notify_one());
                Ok(Answer::Done)
            }
            Question::Standing { name } if name != self.name => Err(Refusal::Unreachable),
            Question::Standing { .. } => {
                let level = self.follower().is_level().await.ok_or(Refusal::Unreachable)?;
                // If the folders have gone back too, only the disks remember.
                let tried = self.slots.until(|slots| slots.values().all(Slot::has_been_tried));
                let (runtime, limit) = (&self.node.env.runtime, self.upkeep.work_timeout() / 2);
                let level = level && runtime.within(limit, tried).await.is_some();
                let map = self.node.map();
                let level = level && !self.disks_have_seen_more_than(&map) && !self.trust().waits();
                let live = map.disks_of(self.id()).filter(|it| !it.is_lost());
                let verdicts = Vec::from_iter(live.filter_map(|it| self.divergence(it.id, &map)));
                let level = level && !verdicts.iter().any(|it| it.is_late);
                let has_diverged = !verdicts.is_empty();
                Ok(Answer::Standing {
                    level,
                    ratified: map.ratified(),
                    epoch: map.epoch(),
                    has_diverged,
                })
            }
            Question::NoteFloors { disk, opened_at, floors } => {
                let (serving, map) = (serving(disk)?, self.node.map());
                let is_member = |id| map.partition(id).is_some_and(|it| it.seat_of(disk).is_some());
                if serving.opened_at != opened_at
                    || !floors.partitions(&map).into_iter().all(is_member)
                {
                    return Err(Refusal::Unreachable);
                }
                serving.replica.floors.raise(floors).await?;
                serving.replica.drain().await?;
                Ok(Answer::Done)
            }
            Question::Judge { disk, key, version } => {
                let judged = serving(disk)?.replica.floors.judge(&key, version).await?();
                Ok(Answer::Disputed(judged.is_disputed()))
            }
            Question::IsSettled { disk, partition } => {
                let (serving, map) = (serving(disk)?, self.node.map());
                let entry = map.disk(disk).ok_or(Refusal::Unreachable)?;
                let noted = serving.replica.floors.is_settled(&map, entry, partition).await?;
                let it = map.partition(partition).ok_or(Refusal::Unreachable)?;
                // The copy is no older than its floor, and this release notes what it leaves. But a
                // disk that was seated since has only what the others had.
                let is_sure =
                    it.seated_at <= map.rebuilt_at() && !serving.was_unnoting_in(it.floor);
                Ok(Answer::Settled(noted.or(is_sure.then_some(true))))
            }
            Question::WhoIs(node) if node == self.id() => {
                let (serving, has_every_disk) = (self.serving.lock().len(), self.has_every_disk());
                let has_every_disk = has_every_disk == Some(true);
                Ok(Answer::Process { id: self.process, serving, has_every_disk })
            }
            Question::WhoIs(node) => {
                self.ask_briefly(node, Question::WhoIs(node)).await.ok_or(Refusal::Unreachable)
            }
            Question::Refound(roster) => Ok(Answer::Refounded(self.guard.refound(&roster).await)),
        }
    }

    /// Asks something that a healthy node answers at once.
    pub(super) async fn ask_briefly(&self, node: NodeId, question: Question) -> Option<Answer> {
        self.node.ask_within(self.upkeep.peer_timeout, node, question).await
    }

    /// Asks a peer. `None` if it refuses, or does not answer in time.
    pub async fn ask(&self, node: NodeId, question: Question) -> Option<Answer> {
        self.node.ask_within(self.upkeep.work_timeout(), node, question).await
    }
}
