//! Removing what nobody will ask for again: the garbage of removed buckets, abandoned
//! uploads, parts that outlived their upload, tags that outlived their object, claims whose
//! coordinator has gone, and salvaged values and scraps that have been replaced.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use cairn_map::{BucketId, Change, Day, Epoch, Map, Members, PartitionId};
use cairn_replica::replica::OldUploads;
use cairn_store::{Key, Reader, Stat, Version};
use futures::future::{select, try_join_all};

use super::Housekeeping;
use super::kept::Count;
use super::lost_rules::SeenRebuild;
use crate::counters::Event;
use crate::jobs::Blocker;
use crate::key::{self, Kind, Parsed};
use crate::message::Refusal;
use crate::{Error, Node, Sender, UploadId, pieces};

const PAGE_ENTRIES: usize = 256;
/// While values of removed buckets arrive, they are counted up to so many times in `sweep_every`.
const COUNTS_PER_SWEEP: u32 = 100;
/// The disk that left a scrap gets so many times `sweep_every` to ask for its seal.
const SWEEPS_BEFORE_A_SEAL: u32 = 5;

/// The seals that scraps are waiting for.
type Seals = BTreeMap<PartitionId, Epoch>;

impl Housekeeping {
    pub(super) async fn keep_sweeping(&self) {
        let (runtime, config) = (&self.node.env.runtime, &self.node.config);
        let job = self.node.disk_job("sweep", self.replica.disk, "passes");
        let (mut rebuild, mut waiting_since) = (SeenRebuild::new(&self.node), None);
        loop {
            let grounds = grounds_in(&self.node.peek_map());
            rebuild.renew(&self.node);
            let mut seals = Seals::new();
            job.attempt(Blocker::Index, self.sweep(rebuild, &mut seals)).await.ok();
            let now = self.node.now();
            waiting_since = waiting_since.or(Some(now)).filter(|_| !seals.is_empty());
            if waiting_since.is_some_and(|it| now - it > config.sweep_every * SWEEPS_BEFORE_A_SEAL)
            {
                self.ask_for(seals).await;
            }
            // The jitter keeps a partition's replicas from all expiring the same uploads.
            let jitter = config.sweep_every.mul_f64(runtime.random() as f64 / u64::MAX as f64);
            let changed = self.node.map_where(|map| grounds_in(map) != grounds);
            let copied = async {
                self.replica.kept.changed.notified().await;
                runtime.sleep(config.sweep_every / COUNTS_PER_SWEEP).await;
            };
            let pause = (config.sweep_every + jitter) / 2;
            runtime.within(pause, select(pin!(changed), pin!(copied))).await;
        }
    }

    /// The disk that left a scrap asks for its seal. But it may be gone, and with no tombstones no other would.
    async fn ask_for(&self, seals: Seals) {
        for (partition, seal) in seals {
            let now = self.node.peek_map().partition(partition);
            if now.is_some_and(|it| it.seal < seal && it.doubt.is_none()) {
                tracing::debug!(path = "seal-for-a-scrap");
                self.node.propose(Change::Seal { partition, seal }).await.ok();
            }
        }
    }

    /// Visits each bucket that has keys on the disk, skipping the objects of those that exist.
    async fn sweep(&self, rebuild: SeenRebuild, seals: &mut Seals) -> Result<(), Refusal> {
        let mut next = Some(key::bucket_start(BucketId(1)));
        let (mut kept, mut last_read) = (Count::default(), None);
        let (mut limit, mut old_uploads) = (1, OldUploads::default());
        while let Some(start) = next {
            let page = self.replica.store.scan(start, None, limit).await?;
            (next, limit) = (page.next, (limit * 4).min(PAGE_ENTRIES));
            let map = self.node.map();
            let (mut garbage, mut claims) = (Vec::new(), Vec::new());
            let mut last_upload = None;
            for (key, stat) in page.entries {
                let Some(parsed) = Parsed::of(&key) else { continue };
                if key::is_kept(&map, &key) {
                    kept.add(&map, &key, stat);
                    continue;
                } else if key::is_garbage(&map, &key) {
                    garbage.push((key, stat.version));
                    continue;
                }
                old_uploads.count(&self.node, &parsed, &stat);
                match parsed.kind {
                    Kind::Object | Kind::Version => {
                        next = next.map(|next| next.max(key::beyond(&key[..key::HEAD_BYTES])));
                        limit = 1;
                    }
                    _ if stat.object.is_none() => {}
                    Kind::Salvage => self.review_salvage(&key, stat.version).await,
                    Kind::Spare => self.review_spare(&key, stat).await,
                    Kind::Scrap | Kind::PartScrap => {
                        let is_needless = self.is_needless_scrap(&key, stat, &mut last_read, seals);
                        if is_needless.await == Some(true) {
                            self.coordinator.registers.erase(&key).await.ok();
                        }
                    }
                    Kind::Claim => claims.push((key, stat.version)),
                    Kind::Tags => {
                        self.coordinator.remove_tags_if_orphaned(&self.replica.store, &key).await;
                    }
                    // Once for each upload, however many parts it has.
                    Kind::Upload | Kind::Part if last_upload == parsed.upload() => {}
                    Kind::Upload => {
                        last_upload = parsed.upload();
                        self.review_upload(&key, last_upload, rebuild).await;
                    }
                    Kind::Part => {
                        last_upload = parsed.upload();
                        self.coordinator
                            .registers
                            .remove_parts_if_orphaned(key::upload_of(&key))
                            .await;
                    }
                }
            }
            self.drop_garbage(&map, garbage).await?;
            self.settle_abandoned(claims).await?;
        }
        *self.replica.old_uploads.lock() = old_uploads;
        self.publish(kept).await
    }

    /// Settles those of `claims` that stand still for a while. To finish a write whose coordinator
    /// is still at work can leave that coordinator unable to tell its client the outcome.
    async fn settle_abandoned(&self, claims: Vec<(Key, Version)>) -> Result<(), Refusal> {
        if !claims.is_empty() {
            self.node.env.runtime.sleep(self.node.config.lock_term()).await;
        }
        for (claim, version) in claims {
            let now = self.replica.store.stat(claim.clone()).await?;
            if now.is_some_and(|it| it.version == version && it.object.is_some()) {
                self.coordinator
                    .registers
                    .settle_claim(key::as_kind(&claim, Kind::Object))
                    .await
                    .ok();
            }
        }
        Ok(())
    }

    /// Lets a spare replace the salvaged value if its fault has passed. It stays as long as that one.
    async fn review_spare(&self, spare: &Key, kept: Stat) {
        let Some(key) = key::owner_of_scraps(spare) else { return };
        let salvage = key::as_kind(&key, Kind::Salvage);
        let held = self.replica.store.stat(salvage.clone()).await;
        if held.is_ok_and(|it| it.is_none_or(|it| it.version < kept.version))
            && self.is_intact(spare, kept).await
        {
            self.replica.promote_spare(spare, &salvage).await.ok();
        }
        self.review_salvage(spare, kept.version).await;
    }

    /// Deletes the value kept at `salvage`, once its key has been deleted or has a newer good one.
    async fn review_salvage(&self, salvage: &Key, kept: Version) {
        let Some(key) = key::owner_of_scraps(salvage) else { return };
        let Ok(held) = self.replica.store.stat(key.clone()).await else { return };
        let seems_outdated = match held {
            Some(stat) if stat.version <= kept || stat.is_damaged() => false,
            Some(stat) => stat.object.is_none() || self.is_intact(&key, stat).await,
            None => true,
        };
        if seems_outdated && self.is_current(&key, held).await {
            // What the key holds now may be salvaged in its turn.
            self.coordinator
                .registers
                .erase_version(salvage, kept, held.map(|it| it.version))
                .await
                .ok();
        }
    }

    /// Whether the members agree with what this disk has of `key`. That may be a write that failed, or
    /// the disk may be behind.
    async fn is_current(&self, key: &Key, held: Option<Stat>) -> bool {
        let value = held.filter(|it| it.object.is_some()).map(|it| it.version);
        self.coordinator
            .registers
            .stat(key, false)
            .await
            .is_ok_and(|it| it.map(|it| it.version) == value)
    }

    /// An index knows nothing of rot that nobody has met.
    async fn is_intact(&self, key: &Key, listed: Stat) -> bool {
        let Ok(Some(own)) = self.replica.store.open(key.clone()).await else { return false };
        own.stat().version == listed.version
            && can_read(&own, 0..listed.size_bytes()).await.is_some()
    }

    /// Whether its object is whole again, or has been replaced. A write that the members lack may yet
    /// be handed over, until the floor has passed it.
    ///
    /// `last_read` is the object that was last found intact. It is not read again for each of its scraps.
    async fn is_needless_scrap(
        &self,
        scrap: &Key,
        kept: Stat,
        last_read: &mut Option<(Key, Version)>,
        seals: &mut Seals,
    ) -> Option<bool> {
        let (key, end) = key::scrap_of(scrap)?;
        let Members { partition, floor, .. } = *self.node.route(&key).ok()?;
        let mut awaits_floor = || {
            let seal = Epoch(kept.version.born_in() + 1);
            if floor < seal {
                seals.entry(partition).and_modify(|it| *it = seal.max(*it)).or_insert(seal);
            }
            floor < seal
        };
        let Some(own) = self.replica.store.open(key.clone()).await.ok()? else {
            return Some(
                !awaits_floor() && self.coordinator.registers.stat(&key, false).await == Ok(None),
            );
        };
        let held = *own.stat();
        // An index knows nothing of rot that nobody has met.
        if held.is_damaged() {
            return Some(false);
        } else if pieces::is_scrap_of(kept, held) {
            can_read(&own, end.checked_sub(kept.size_bytes())?..end).await?;
        } else if held.version > kept.version {
            let newer = Some((key.clone(), held.version));
            if held.object.is_some() && *last_read != newer {
                can_read(&own, 0..held.size_bytes()).await?;
                *last_read = newer;
            }
        } else if awaits_floor() {
            return Some(false);
        }
        Some(self.is_current(&key, Some(held)).await)
    }

    /// Whatever fails here is tried again by the next sweep.
    async fn review_upload(&self, key: &Key, upload: Option<UploadId>, rebuild: SeenRebuild) {
        let Some(upload) = upload else { return };
        let made_ms = upload.created_ms();
        if self.node.config.upload_lifetime == Duration::MAX
            && lifecycle_end_ms(&self.node, key, made_ms, Day::REAL).is_none()
        {
            return;
        }
        let Ok(now) = Box::pin(self.node.trusted_time()).await else { return };
        let (day, age) = (now.day(), now.age_of(made_ms));
        let is_too_old =
            age > self.node.config.upload_lifetime && self.node.others_would_end_upload(age).await;
        let (node, guard, record) = (self.node.clone(), self.guard.clone(), key.clone());
        // It is asked again under the ballot, as the bucket's rules may have changed by then.
        let due = Sender::new(move || match lifecycle_end_ms(&node, &record, made_ms, day) {
            Some(end_ms) => now.has_reached(end_ms, made_ms) && !guard.must_confirm_catalog(),
            None => is_too_old && !rebuild.may_have_cost_a_rule(&node, &guard, &record),
        });
        let was_rebuilt = self.node.peek_map().rebuilt_at().0 > 0;
        if lifecycle_end_ms(&self.node, key, made_ms, day).is_some() || (is_too_old && was_rebuilt)
        {
            self.confirm_rules().await.ok();
        }
        if !due.has_left() {
            match due.scope(self.coordinator.abort(key::object_of(key), upload)).await {
                Ok(()) => self.node.counters.note(Event::Expiry),
                // Its creation failed, and reached only this disk. No abort will ever find it.
                Err(Error::NoSuchUpload) => {
                    self.coordinator.registers.erase(key).await.unwrap_or(())
                }
                Err(_) => {}
            }
        }
    }

    /// Drops `entries`, which `map` has as garbage.
    ///
    /// If the bucket came back without these tombstones, a member that missed a delete would undo it.
    /// So the removal must be ratified and saved, and in this disk's catalog in case that is lost too.
    async fn drop_garbage(&self, map: &Map, entries: Vec<(Key, Version)>) -> Result<(), Refusal> {
        if !entries.is_empty() {
            self.replica.catalog.sync().await?;
            self.guard.secure(map.shape()).await?;
        }
        // The catalog may have known better.
        let map = self.node.map();
        let entries = entries.into_iter().filter(|(key, _)| key::is_garbage(&map, key));
        let forget = |(key, version)| self.replica.store.forget(key, version);
        Ok(try_join_all(entries.map(forget)).await.map(drop)?)
    }
}

/// Changes when there may be more to do about removed buckets.
fn grounds_in(map: &Map) -> (usize, usize) {
    (map.removed_buckets().len(), map.purged_buckets().len())
}

/// When the upload that is recorded at `key` is to be aborted, if a lifecycle rule says so.
fn lifecycle_end_ms(node: &Node, key: &Key, made_ms: u64, day: Day) -> Option<u64> {
    let (map, key) = (node.peek_map(), Parsed::of(key)?);
    let rules = &map.bucket(key.bucket)?.settings.lifecycle;
    Some(rules.upload_due(key.name, made_ms, day)?.0)
}

/// `Some` if the metadata of an object is intact, and its bytes in `range`.
async fn can_read(reader: &Reader, mut range: Range<u64>) -> Option<()> {
    while !range.is_empty() {
        range.start += pieces::read_from(reader, Some(range.start)).await.ok()??.len() as u64;
    }
    pieces::read_from(reader, None).await.ok()?.map(drop)
}
