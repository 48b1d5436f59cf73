//! How a disk learns that its entries are committed, so that it may later answer for them alone.
//!
//! It asks its peers whether they have its [unsettled](super::unsettled) entries, and judges their
//! answers as a get would. That copies nothing and writes to no disk, and changes the map only to mark
//! [absentees](super::absentees). What it has learned is saved in the node's folder, with digests of
//! the contents that it is true of.

use std::collections::BTreeMap;

use cairn_map::{DiskId, Landmark, Map, Member, Members, PartitionId, Presence, Rule};
use cairn_store::{Key, Version};
use futures::StreamExt;
use serde::{Deserialize, Serialize};

use super::PAGE_ENTRIES;
use super::absentees::Absentees;
use super::digests::Table;
use super::unsettled::Entries;
use crate::Archive;
use crate::message::{
    Answer, Digest, Held, Listing, Question, Refusal, Root, SLICES, Selection, Slices,
};
use crate::policy::Backoff;
use crate::upkeep::Host;
use crate::upkeep::disk::ServingDisk;

pub(super) const PEERS_AT_ONCE: usize = 16;
/// A peer that is short of time answers for so many entries.
const LOOKUPS_AT_LEAST: usize = 8;
/// Digests also differ while a write is on its way. The index is read for the keys of those slices
/// only after so many comparisons.
const COMPARISONS: u32 = 4;

/// What a disk had settled under one map, in each partition with that digest.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SettledRecord {
    under: Landmark,
    partitions: Vec<(PartitionId, Digest, Entries)>,
}

/// What one pass asks about one partition, and what the seats have answered.
struct Inquiry {
    members: Members,
    keys: Vec<(Key, Version)>,
    /// The digest of each slice here, if they are to be compared.
    digests: Option<Vec<Digest>>,
    answers: BTreeMap<DiskId, SeatAnswer>,
}

struct SeatAnswer {
    has_keys: Vec<bool>,
    differing: Slices,
}

type Inquiries = BTreeMap<PartitionId, Inquiry>;

impl Host {
    pub(in crate::upkeep) async fn keep_settling(&self, disk: &ServingDisk) {
        let job = self.node.disk_job("settle", disk.id(), "keys");
        let longest = self.upkeep.seal_every / 4;
        let shortest = self.upkeep.report_every.min(longest);
        self.follower().until(|map| map.partition_count() > 0).await;
        let mut saved = self.recall_settled(disk).await.unwrap_or_default();
        let (mut backoff, mut comparisons) = (Backoff::new(shortest, longest), 0);
        let (mut news_at, mut retry_at, mut save_at) = Default::default();
        let (mut absentees, mut were_away) = (Absentees::default(), 0);
        let (mut counted_in, mut was_idle) = (None, false);
        loop {
            // Busy disks had better not all begin their passes at the same moment.
            if was_idle {
                self.nap(shortest).await
            } else {
                self.sleep(shortest).await
            }
            let Ok(table) = self.table(disk).await else { continue };
            let (map, now) = (self.node.map(), self.node.now());
            let may_settle = |(&id, it): (&PartitionId, &Entries)| {
                !it.keys.is_empty() || (!it.slices.is_empty() && is_comparable(&map, id, disk.id()))
            };
            let (is_news, is_retry) = table.unsettled(|it| {
                job.set_left(it.partitions().values().map(|it| it.keys.len()).sum::<usize>());
                let is_news = it.is_filling_up() || (it.has_news() && now >= news_at);
                (is_news, now >= retry_at && it.partitions().iter().any(may_settle))
            });
            was_idle = !is_news && !is_retry;
            if !was_idle {
                let (differing, peers) = self.settle(disk, &table, true).await.unwrap_or_default();
                comparisons = if differing.is_empty() { 0 } else { comparisons + 1 };
                if comparisons == COMPARISONS {
                    comparisons = 0;
                    self.settle_key_by_key(disk, &table, differing).await;
                }
                let asked = peers + self.settle_last_writes(disk, &table).await;
                // So a disk makes about four calls in a reporting period, however many peers it has.
                let pause = (self.upkeep.report_every * asked / 4).clamp(shortest, longest);
                if is_news {
                    backoff = Backoff::new(pause, longest);
                }
                (news_at, retry_at) = (now + pause, now + backoff.next_delay().max(pause));
            }
            if counted_in.replace(map.epoch()) != Some(map.epoch()) {
                let away = map.disks().filter(|it| it.presence != Presence::Up).count();
                if std::mem::replace(&mut were_away, away) < away {
                    // The nodes soon forget what they have acknowledged.
                    retry_at = now;
                }
            }
            if now >= save_at {
                save_at = now + longest;
                saved = self.save_settled(disk, &saved).await.unwrap_or(saved);
                let unsettled = table.unsettled(|it| it.open_partitions());
                let marks = absentees.look(&self.node.map(), disk.id(), &unsettled);
                if !marks.is_empty() {
                    tracing::debug!(path = "absentees-marked", "{marks:?}");
                    let made = self.follower().propose_each(marks);
                    self.node.env.runtime.within(self.upkeep.peer_timeout, made).await;
                    retry_at = now;
                }
            }
        }
    }

    /// One pass. Gives the slices that differ though enough peers have answered, and how many were asked.
    async fn settle(
        &self,
        disk: &ServingDisk,
        table: &Table,
        compares: bool,
    ) -> Option<(Selection, u32)> {
        let map = Some(self.node.map()).filter(|map| map.partition_count() == table.count())?;
        let (overflows, unsettled) = table.unsettled(|it| (it.overflows(), it.begin_pass()));
        let inquiry = |(&id, Entries { keys, slices }): (&PartitionId, &Entries)| {
            let members = map.members(id).filter(|it| it.get(disk.id()).is_some())?;
            let digests = (compares && !slices.is_empty() && is_comparable(&map, id, disk.id()))
                .then(|| table.slices(id, members.horizon));
            let keys = Vec::from_iter(keys.clone());
            let is_wanted = map.shows(id, disk.id()) && (digests.is_some() || !keys.is_empty());
            is_wanted.then(|| (id, Inquiry { members, keys, digests, answers: BTreeMap::new() }))
        };
        let mut inquiries: Inquiries = unsettled.iter().filter_map(inquiry).collect();
        disk.finish_writes().await.ok()?;
        // As for a write, a restored registry must not undo a mark that this pass rests on.
        let members = inquiries.values().map(|it| &it.members);
        let excusing = members.filter(|it| it.disks.iter().any(|seat| seat.excused));
        if let Some(basis) = excusing.map(|it| it.basis).max().filter(|&it| it > self.guard.vowed())
        {
            self.guard.vow(map.landmark(basis)).await.ok()?;
        }
        let peers = self.ask_peers(disk, &map, &mut inquiries).await;

        let (latest, mut differing) = (self.node.map(), Selection::new());
        for (id, Inquiry { members, keys, digests, answers }) in inquiries {
            let is_committed = |has: &dyn Fn(&SeatAnswer) -> bool| {
                let holds =
                    |it: &Member| it.disk == disk.id() || answers.get(&it.disk).is_some_and(has);
                map.may_settle(&members, holds)
            };
            let settled =
                keys.iter().enumerate().filter(|&(at, _)| is_committed(&|it| it.has_keys[at]));
            settled.for_each(|(_, (key, version))| {
                table.unsettled(|it| it.settle_key(id, key, *version))
            });
            if digests.is_some() && still_counts(&map, &latest, id) && is_committed(&|_| true) {
                let equal =
                    (0..SLICES).filter(|&slice| is_committed(&|it| !it.differing.cover(slice)));
                let (equal, mut left) = (equal.collect(), unsettled[&id].slices);
                table.unsettled(|it| it.settle_slices(id, equal, overflows));
                left.remove_all(equal);
                differing.extend((!left.is_empty()).then_some((id, left)));
            }
        }
        Some((differing, peers))
    }

    /// Fills in the answers, and gives the number of peers that were asked.
    async fn ask_peers(&self, disk: &ServingDisk, map: &Map, inquiries: &mut Inquiries) -> u32 {
        let mut shared = BTreeMap::<DiskId, Vec<&Inquiry>>::new();
        for (&id, inquiry) in &*inquiries {
            let peers = inquiry.members.disks.iter().filter(|it| it.disk != disk.id());
            for peer in peers.filter(|it| is_worth_asking(map, id, it)) {
                shared.entry(peer.disk).or_default().push(inquiry);
            }
        }
        let asked = Vec::from_iter(shared.iter().map(|(&peer, shared)| async move {
            (peer, self.ask_peer(map, peer, shared).await.unwrap_or_default())
        }));
        let count = asked.len() as u32;
        let answers: Vec<_> = futures::stream::iter(asked).buffered(PEERS_AT_ONCE).collect().await;
        for (peer, answers) in answers {
            for (id, answer) in answers {
                inquiries.entry(id).and_modify(|it| drop(it.answers.insert(peer, answer)));
            }
        }
        count
    }

    /// Afterwards this node's map is no older than any under which `peer` has answered.
    async fn ask_peer(
        &self,
        map: &Map,
        peer: DiskId,
        inquiries: &[&Inquiry],
    ) -> Option<Vec<(PartitionId, SeatAnswer)>> {
        let root = |it: &&Inquiry| {
            let (Members { partition, horizon, .. }, digests) = (&it.members, it.digests.as_ref()?);
            Some(Root { partition: *partition, horizon: *horizon, digest: Digest::sum(digests) })
        };
        let mut roots = Vec::from_iter(inquiries.iter().filter_map(root));
        let keys = Vec::from_iter(inquiries.iter().flat_map(|it| it.keys.iter().cloned()));
        let partition_of_each = |it: &&Inquiry| vec![it.members.partition; it.keys.len()];
        let partitions = Vec::from_iter(inquiries.iter().flat_map(partition_of_each));
        let (mut has_keys, mut differing) = (Vec::new(), BTreeMap::new());
        while !roots.is_empty() || has_keys.len() < keys.len() {
            let page = &keys[has_keys.len()..keys.len().min(has_keys.len() + PAGE_ENTRIES)];
            let question = Question::Holds {
                disk: peer,
                under: map.landmark(map.epoch()),
                partition_count: map.partition_count(),
                roots: std::mem::take(&mut roots),
                entries: page.to_vec(),
            };
            let Answer::Held(held) = self.ask_briefly(map.seated(peer).node, question).await?
            else {
                return None;
            };
            let is_level = self.node.catch_up(held.finished_at.epoch).await
                && self.node.peek_map().has_passed(held.finished_at);
            let is_progress = (page.len().min(1)..=page.len()).contains(&held.entries.len());
            (is_level && is_progress).then_some(())?;
            // Page by page, or a pass that takes longer than an epoch would settle nothing.
            let latest = self.node.map();
            let answered = held.entries.into_iter().zip(&partitions[has_keys.len()..]);
            has_keys.extend(answered.map(|(has, &id)| has && still_counts(map, &latest, id)));
            differing.extend(held.differing);
        }
        let mut has_keys = has_keys.into_iter();
        let answer = |Inquiry { members, keys, digests, .. }: &Inquiry| {
            let mut slices = Slices::ALL;
            if let Some(ours) = digests {
                slices.narrow(ours, differing.get(&members.partition).unwrap_or(ours));
            }
            let has_keys = has_keys.by_ref().take(keys.len()).collect();
            (members.partition, SeatAnswer { has_keys, differing: slices })
        };
        Some(inquiries.iter().copied().map(answer).collect())
    }

    /// Replaces `slices` by their keys. Otherwise one failed write, or one key that is written all
    /// the time, would keep its whole slice unsettled.
    async fn settle_key_by_key(
        &self,
        disk: &ServingDisk,
        table: &Table,
        slices: Selection,
    ) -> Option<()> {
        tracing::debug!(path = "settled-key-by-key");
        let overflows = table.unsettled(|it| it.overflows());
        let mut rest = Some(Listing::All(Key::new()));
        while let Some(listing) = rest {
            let stretch = self.list(disk, table.count(), &slices, listing);
            let entries;
            (entries, rest) = self.node.in_background(stretch).await.ok()?;
            for (key, stat) in entries {
                let id = table.partition_of(&key)?;
                table.unsettled(|it| it.add_key(id, &key, stat.version));
                // Nothing else would take out one that has been forgotten since it was listed.
                if disk.replica.store.stat(key.clone()).await.ok()?.is_none() {
                    table.unsettled(|it| it.settle_key(id, &key, stat.version));
                }
            }
            self.settle(disk, table, false).await;
        }
        table.unsettled(|it| {
            slices.iter().for_each(|&(id, all)| it.settle_slices(id, all, overflows))
        });
        Some(())
    }

    /// A peer's side of a pass.
    pub(in crate::upkeep) async fn holds(
        &self,
        disk: &ServingDisk,
        under: Landmark,
        partition_count: u32,
        roots: Vec<Root>,
        entries: &[(Key, Version)],
    ) -> Result<Held, Refusal> {
        self.node.catch_up(under.epoch).await;
        let mut differing = Vec::new();
        if !roots.is_empty() {
            differing = self.compare(disk, partition_count, roots).await?;
            disk.finish_writes().await?;
        }
        // Each lookup may take a seek. An answer that came too late would have them all repeated.
        let (end, mut found) = (self.node.now() + self.upkeep.peer_timeout / 4, Vec::new());
        for some in entries.chunks(LOOKUPS_AT_LEAST) {
            found.extend(disk.has_each(some).await?);
            if self.node.now() >= end {
                break;
            }
        }
        let map = self.node.peek_map();
        let held = Held { differing, entries: found, finished_at: map.landmark(map.epoch()) };
        map.has_passed(under).then_some(held).ok_or(Refusal::Unreachable)
    }

    /// For each of `entries`, whether the disk has it or a later write, and knows that to be committed.
    pub(in crate::upkeep) async fn are_committed(
        &self,
        disk: &ServingDisk,
        entries: &[(Key, Version)],
    ) -> Result<Vec<bool>, Refusal> {
        // In this order, as a write is entered in the table before the index shows it.
        let (held, table) = (disk.has_each(entries).await?, self.table(disk).await?);
        let is_settled = |key: &Key| {
            table.partition_of(key).is_some_and(|id| !table.unsettled(|it| it.contains(id, key)))
        };
        Ok(entries.iter().zip(held).map(|((key, _), has)| has && is_settled(key)).collect())
    }

    /// Takes over what an earlier opening had settled, in the partitions that are just as they were.
    async fn recall_settled(&self, disk: &ServingDisk) -> Option<SettledRecord> {
        let saved = self.guard.archive.load_settled(disk.id()).await;
        let record = saved.and_then(|it| postcard::from_bytes::<SettledRecord>(&it).ok());
        let (table, map) = (self.table(disk).await.ok()?, self.node.map());
        let record = record.unwrap_or_default();
        table.recall(record.partitions.iter().filter(|it| record.holds_under(&map, it.0)).cloned());
        Some(record)
    }

    /// Gives the new record, if there was any need for one and it has been saved. Without it, the
    /// next opening only has to ask its peers again.
    pub async fn save_settled(
        &self,
        disk: &ServingDisk,
        saved: &SettledRecord,
    ) -> Option<SettledRecord> {
        let (partitions, map) = (disk.digests.if_ready()?.settled(), self.node.map());
        if partitions == saved.partitions
            && partitions.iter().all(|it| saved.holds_under(&map, it.0))
            || !disk.is_admitted_by(&map)
        {
            return None;
        }
        let record = SettledRecord { under: map.landmark(map.epoch()), partitions };
        let save = self.guard.archive.save_settled(disk.id(), postcard::to_allocvec(&record).ok()?);
        self.node.env.runtime.within(self.upkeep.peer_timeout, save).await?.ok()?;
        Some(record)
    }
}

impl SettledRecord {
    /// After a rebuild of the registry or a change of seats, the peers are asked again.
    fn holds_under(&self, map: &Map, id: PartitionId) -> bool {
        let changed_at = map.partition(id).map(|it| it.seated_at.max(map.rebuilt_at()));
        map.has_passed(self.under) && changed_at.is_some_and(|at| at <= self.under.epoch)
    }
}

impl ServingDisk {
    /// The partitions in which it does not know of whole slices that they are committed.
    pub(in crate::upkeep) fn widely_unsettled(&self) -> Vec<PartitionId> {
        let Some(table) = self.digests.if_ready() else { return Vec::new() };
        table.unsettled(|it| {
            it.partitions().iter().filter(|(_, it)| !it.slices.is_empty()).map(|it| *it.0).collect()
        })
    }

    /// Done when every write that it has accepted is durable, and may be shown.
    async fn finish_writes(&self) -> Result<(), Refusal> {
        self.replica.store.flush().await?;
        self.replica.gate.before_showing(self.replica.store.flush_count()).await
    }

    /// For each of `entries`, whether it durably has that version or a higher one.
    async fn has_each(&self, entries: &[(Key, Version)]) -> Result<Vec<bool>, Refusal> {
        let (keys, versions): (Vec<_>, Vec<_>) = entries.iter().cloned().unzip();
        let held = self.look_up(&keys).await?.into_iter().zip(versions);
        Ok(held.map(|(stat, version)| stat.is_some_and(|it| it.version >= version)).collect())
    }
}

/// Whether an answer to a question under `asked`, given under `latest` or before, counts for `id`. A
/// write of a later epoch is not covered by the marks of the earlier one.
///
/// If no seat was excused, each must have the write. The same disks would then say so again, as long as
/// none can have lost anything. So a seal does not undo the pass of a slow disk.
fn still_counts(asked: &Map, latest: &Map, id: PartitionId) -> bool {
    let would_be_the_same = |(then, now): (Members, Members)| {
        let is_as_it_was = |it: &Member| {
            latest.disk(it.disk).is_some_and(|it| !it.is_lost() && it.opened_at <= asked.epoch())
        };
        now.seated_at.max(latest.rebuilt_at()) <= asked.epoch()
            && then.disks.iter().all(|it| !it.excused && is_as_it_was(it))
    };
    latest.is_in_same_epoch(asked, id)
        || asked.members(id).zip(latest.members(id)).is_some_and(would_be_the_same)
        || !asked.obeys(Rule::SettlingInOneEpoch)
}

pub(super) fn is_worth_asking(map: &Map, id: PartitionId, member: &Member) -> bool {
    member.presence == Presence::Up && map.shows(id, member.disk)
}

/// Whether `disk` and enough of its peers can be expected to have the same digests.
fn is_comparable(map: &Map, id: PartitionId, disk: DiskId) -> bool {
    let Some(members) = map.members(id) else { return false };
    let is_level = |it: &Member| is_level(map, id, it);
    members.get(disk).is_some_and(is_level) && map.may_settle(&members, is_level)
}

/// Whether `member` is up, and has every write of partition `id`.
pub(super) fn is_level(map: &Map, id: PartitionId, member: &Member) -> bool {
    is_worth_asking(map, id, member)
        && map.seated(member.disk).is_unmarked(id)
        && map.partition(id).is_some_and(|it| !it.is_joined_by(member.disk))
}
