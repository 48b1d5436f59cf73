//! The copies that a disk keeps after its hand-over, because it had to send them and could not read them.
//!
//! The members have their intact pieces. But the fault may pass, and the disk then has the only whole
//! copy. So each stays for as long as a readable one would be sent. If the members lack it because its
//! put has failed, that is until a floor has passed it, and the disk asks for the seal.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use cairn_map::{Change, Epoch, Map, PartitionId};
use cairn_store::{Key, Stat, Version};

use super::decision::is_below;
use super::gaps::Absentees;
use super::settle::Fate;
use super::{Entry, HandOver};
use crate::key::{self, Kind, Parsed};
use crate::message::Refusal;
use crate::pieces;

/// A copy that stays. Nothing of it is sent again until its gap is filled, or its situation changes.
#[derive(Debug, Clone)]
pub struct KeptCopy {
    stat: Stat,
    /// A piece that no disk had: its offset, or `None` for the metadata.
    gap: Option<u64>,
    /// As it was before the last try to send the copy.
    situation: Situation,
}

/// What decides whether a copy must be sent, as long as its partition has the same members.
#[derive(Debug, Clone, PartialEq)]
struct Situation {
    /// For each member that has answered, the version under the copy's key and whether it is damaged.
    entries: Vec<Option<(Version, bool)>>,
    /// The same under the key of the object's salvaged value, or of the salvaged value's object.
    entries_beside: Vec<Option<(Version, bool)>>,
    is_below_floor: bool,
    /// Whether what the members lack below the floor is taken on their word.
    is_floor_since_rebuild: bool,
    may_lack_members: bool,
    doubt: Option<Epoch>,
    given_up: Option<Range<Epoch>>,
    is_bucket_removed: bool,
    is_garbage: bool,
}

/// Those that one pass has kept.
#[derive(Debug)]
pub struct Unreadable {
    began: Arc<Map>,
    copies: BTreeMap<Key, KeptCopy>,
    /// Their partitions, where the pass has dealt with all else.
    finished: BTreeSet<PartitionId>,
}

/// How an operator names the object that `key` belongs to: `BUCKET/KEY`. A bucket that has been removed
/// goes by its number.
pub fn name_of_object(map: &Map, key: &[u8]) -> String {
    let Some(Parsed { bucket, name, .. }) = Parsed::of(key) else {
        return key.escape_ascii().to_string();
    };
    let bucket = map.bucket(bucket).map_or_else(|| bucket.to_string(), |it| it.name.to_string());
    format!("{bucket}/{}", String::from_utf8_lossy(name))
}

impl Unreadable {
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.copies.keys()
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.copies.keys().filter_map(|key| key::partition(&self.began, key))
    }

    /// Whether the members of partition `id` still have all that the disk could read of it.
    pub fn is_all_that_is_left(&self, map: &Map, id: PartitionId) -> bool {
        self.finished.contains(&id)
            && map.partition_count() == self.began.partition_count()
            && map.rebuilt_at() <= self.began.epoch()
            && map.partition(id).is_some_and(|it| it.seated_at <= self.began.epoch())
            && !map.may_have_lost_since(&self.began, id)
    }

    /// Tells an operator what is kept, and one way to end that.
    pub fn describe(&self) -> String {
        let example = self.copies.keys().find_map(|key| {
            let Parsed { bucket, name, .. } = Parsed::of(key)?;
            let (name, bucket) = (String::from_utf8_lossy(name), &self.began.bucket(bucket)?.name);
            Some(format!(" such as {name:?} in {bucket},"))
        });
        format!(
            "it keeps {} objects or parts that no disk can read,{} in case the fault passes; to \
             give them up, delete them or abort their uploads",
            self.copies.len(),
            example.unwrap_or_default()
        )
    }
}

impl HandOver<'_> {
    /// What this pass has kept, if anything. It `began` under that map, and is through.
    pub async fn take_unreadable(&mut self, began: &Arc<Map>) -> Option<Arc<Unreadable>> {
        let copies = Some(std::mem::take(&mut self.kept)).filter(|it| !it.is_empty())?;
        tracing::debug!(path = "unreadable-copy-kept");
        self.ask_for_seals(&copies).await;
        let partitions = copies.keys().filter_map(|key| key::partition(began, key));
        let finished = partitions.filter(|id| !self.unfinished.contains(id)).collect();
        Some(Arc::new(Unreadable { began: began.clone(), copies, finished }))
    }

    /// Has a floor pass those of `copies` that no member lists. With no tombstones, none might ever rise.
    async fn ask_for_seals(&self, copies: &BTreeMap<Key, KeptCopy>) {
        let (map, mut seals) = (self.host.node.map(), BTreeMap::new());
        for (key, KeptCopy { stat: Stat { version, .. }, situation, .. }) in copies {
            let Some(id) = key::partition(&map, key) else { continue };
            let is_listed = situation.entries.iter().flatten().any(|(it, _)| it >= version);
            let seal = Epoch(version.born_in() + 1);
            if !is_listed
                && map.partition(id).is_some_and(|it| it.doubt.is_none() && it.seal < seal)
            {
                let highest = seals.entry(id).or_insert(seal);
                *highest = seal.max(*highest);
            }
        }
        if !seals.is_empty() {
            let seals = seals.into_iter().map(|(partition, seal)| Change::Seal { partition, seal });
            self.host.follower().propose_each(seals.collect()).await.ok();
        }
    }

    /// Whether it keeps a copy that only the record of an acceptance tells from a deleted one.
    pub fn keeps_what_was_given_up(&self) -> bool {
        self.kept.values().any(|KeptCopy { stat, situation, .. }| {
            situation
                .given_up
                .as_ref()
                .is_some_and(|it| it.contains(&Epoch(stat.version.born_in())))
        })
    }

    /// Whether the last pass has kept some copies, and nothing has changed about any of them.
    pub async fn keeps_all_as_before(&self) -> bool {
        let Some(earlier) = &self.earlier else { return false };
        for (key, copy) in &earlier.copies {
            if self.kept_as_before(&(key.clone(), copy.stat)).await.is_none() {
                return false;
            }
        }
        // The last request may have been lost.
        self.ask_for_seals(&earlier.copies).await;
        true
    }

    /// `Some` if the last pass has kept this copy, and another try would come to the same.
    pub(super) async fn kept_as_before(&self, entry @ (key, stat): &Entry) -> Option<KeptCopy> {
        let (earlier, id) = (self.earlier.as_ref()?, key::partition(self.map, key)?);
        let copy = earlier.copies.get(key).filter(|it| it.stat.version == stat.version)?;
        if !earlier.is_all_that_is_left(self.map, id)
            || self.situation(entry).await? != copy.situation
        {
            return None;
        }
        let reader = self.store.open(key.clone()).await.ok()??;
        let is_unreadable = pieces::read_from(&reader, copy.gap).await.ok()?.is_none();
        (is_unreadable && self.is_nowhere_else(entry, copy.gap).await).then(|| copy.clone())
    }

    /// For an entry that could not be sent: whether it may go, or else what is kept.
    ///
    /// The first try may have changed the situation, and so may a client since. What is noted must be
    /// no newer than the decision to keep the copy, so that takes a second try.
    pub(super) async fn try_again_or_keep(
        &self,
        entry @ (key, stat): &Entry,
    ) -> Result<(bool, Option<KeptCopy>), Refusal> {
        let is_data = key::is_kept_if_unreadable(key);
        if !is_data || self.store.stat(key.clone()).await?.is_none_or(|it| it.is_lost()) {
            return Ok((true, None));
        }
        let situation = self.situation(entry).await.ok_or(Refusal::Unreachable)?;
        match self.settle_in_any_epoch(entry).await? {
            Fate::Unsent => {
                let gap = self.first_gap(entry).await?;
                Ok((false, Some(KeptCopy { stat: *stat, gap, situation })))
            }
            fate => Ok((fate == Fate::MayGo, None)),
        }
    }

    /// If the fault has passed this moment, it names the metadata. The next pass can read that, and so
    /// gives the whole.
    async fn first_gap(&self, entry @ (key, _): &Entry) -> Result<Option<u64>, Refusal> {
        let reader = self.store.open(key.clone()).await?.ok_or(Refusal::Missing)?;
        let mut gap = None;
        loop {
            let piece = pieces::read_from(&reader, gap).await?;
            if piece.is_none() && self.is_nowhere_else(entry, gap).await {
                return Ok(gap);
            }
            gap = pieces::next(&reader, gap, piece.as_ref())?;
            if gap.is_none() {
                return Ok(None);
            }
        }
    }

    async fn is_nowhere_else(&self, (key, stat): &Entry, gap: Option<u64>) -> bool {
        self.fill_gap((key, *stat), gap, Absentees::PassedOver).await.is_err()
    }

    async fn situation(&self, entry @ (key, stat): &Entry) -> Option<Situation> {
        let (map, id) = (self.map, key::partition(self.map, key)?);
        let partition = map.partition(id)?;
        let beside = match Parsed::of(key)?.kind {
            Kind::Object | Kind::Version => Some(key::as_kind(key, Kind::Salvage)),
            Kind::Salvage | Kind::Spare => key::owner_of_scraps(key),
            Kind::Upload | Kind::Part | Kind::Tags | Kind::Claim => None,
            Kind::Scrap | Kind::PartScrap => None,
        };
        let beside = beside.map(|key| (key, *stat));
        let asked = Vec::from_iter([entry.clone()].into_iter().chain(beside));
        let brief = |it: Option<Stat>| it.map(|it| (it.version, it.is_damaged()));
        let answers = self.look_up(&asked).await.into_iter();
        let mut answers = answers.map(|theirs| theirs.into_iter().map(brief).collect());
        Some(Situation {
            entries: answers.next()?,
            entries_beside: answers.next().unwrap_or_default(),
            is_below_floor: is_below(stat.version, partition.floor),
            is_floor_since_rebuild: partition.floor >= map.rebuilt_at(),
            may_lack_members: map.may_lack_members(id),
            doubt: partition.doubt,
            given_up: self.given_up(map, id),
            is_bucket_removed: key::is_in_removed_bucket(map, key),
            is_garbage: key::is_garbage(map, key),
        })
    }
}
