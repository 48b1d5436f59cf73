//! A disk's own copy of the map's [catalog](cairn_map::CatalogEntry).
//!
//! A disk acknowledges a write only once it has flushed the entry of its bucket, and gives the map
//! whatever entries that lacks before it serves. So an object can be found for as long as any disk
//! has it, whatever becomes of the registry and the nodes' folders.
//!
//! Beside the entries it keeps the last [rise of a floor](Map::floor_rose_at) before it last dropped
//! tombstones, which it gives to the map in the same way.
//!
//! A restored disk may have objects of a bucket that has been removed since. Where no member is left
//! that remembers better, they are all there is, so the disk [revives](Catalog::revive) the bucket.
//!
//! A removal that the map has from a disk, or from before a rebuild, may be of another history than
//! this disk's writes. Nothing tells those from writes whose deletes it missed, so they revive it too,
//! unless the disk [has only missed it](Catalog::missed_removals).
//! Every removal is as unsure if the map is too far beyond the disk to check its history, and the disk
//! [cannot be retired](Catalog::contested_removals) instead.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use cairn_map::{BucketId, CatalogEntry, Change, Epoch, ImageId, Map, Rule};
use cairn_store::{Error, Handle, Key, Stat};
use futures::future::try_join_all;
use parking_lot::RwLock;

use super::catalog_names::{self, names_of};
use crate::message::Refusal;
use crate::notes::{self, CatalogPiece, FloorRise};
use crate::{Node, key};

const PAGE_ENTRIES: usize = 1024;
/// About how much of the settings goes back to the map in one change. A registry refuses a long one.
const SETTINGS_AT_ONCE_BYTES: usize = 64 * 1024;

/// The catalog on one disk.
pub struct Catalog {
    node: Arc<Node>,
    store: Handle,
    /// Buckets whose entries are known to be flushed.
    flushed: RwLock<BTreeSet<BucketId>>,
    /// The map's last change to its catalog that the disk is level with. Held during a sync.
    synced: tokio::sync::Mutex<Option<Epoch>>,
    /// The same, for those who must not wait for a later sync.
    level: RwLock<Option<Epoch>>,
}

impl Catalog {
    pub fn new(node: Arc<Node>, store: Handle) -> Self {
        let (flushed, synced, level) = Default::default();
        Self { node, store, flushed, synced, level }
    }

    pub fn has(&self, bucket: BucketId) -> bool {
        self.flushed.read().contains(&bucket)
    }

    /// Flushes the entry of a bucket that some node has seen ratified.
    pub async fn add(&self, id: BucketId) -> Result<(), Refusal> {
        let mut map = self.node.map();
        while map.bucket(id).is_none() {
            let next = Epoch(map.epoch().0 + 1);
            if map.removed_buckets().contains(&id) {
                return Err(Refusal::Stale(map.epoch()));
            } else if !self.node.catch_up(next).await {
                return Err(Refusal::Unreachable);
            }
            map = self.node.map();
        }
        Ok(self.write(map.bucket(id).map(|bucket| bucket.catalog_entry())).await?)
    }

    /// Whether the bucket of `key` has come back after its removal, and the disk may not have noted
    /// that. It could then not defend a write against a disk that knows only of the removal.
    ///
    /// The same goes for a change of its versioning. A restored map would serve an old null version.
    pub fn may_lack_news(&self, key: &[u8]) -> bool {
        let map = self.node.peek_map();
        let needed = match key::bucket_of(key).and_then(|id| map.bucket(id)) {
            Some(it) if it.in_doubt => map.catalog_changed_at(),
            Some(it)
                if it.settings.versioning.has_versions()
                    && map.obeys(Rule::VersioningInCatalogs) =>
            {
                it.mode_changes.last
            }
            _ => return false,
        };
        *self.level.read() < Some(needed)
    }

    /// Gives the map the entries that it lacks, and returns all that the disk has. It waits for the
    /// registry only if there are any.
    pub async fn recall(&self) -> Result<BTreeSet<CatalogEntry>, Error> {
        self.recall_since(self.node.map().epoch()).await
    }

    /// The same, for a disk that has `seen` no later epoch.
    pub async fn recall_since(&self, seen: Epoch) -> Result<BTreeSet<CatalogEntry>, Error> {
        self.recall_with(|map| {
            let unsure =
                if map.has_outrun(seen) { map.removed_buckets() } else { map.unsure_removals() };
            unsure.iter().copied().collect()
        })
        .await
    }

    /// The same for a lost disk. That keeps its objects for an operator, so it takes no removal for unsure.
    pub async fn recall_from_lost(&self) -> Result<BTreeSet<CatalogEntry>, Error> {
        self.recall_with(|_| Vec::new()).await
    }

    /// An object revives its bucket if that is among the `unsure` removals of a map.
    async fn recall_with(
        &self,
        unsure: impl Fn(&Map) -> Vec<BucketId>,
    ) -> Result<BTreeSet<CatalogEntry>, Error> {
        let entries = self.read().await?;
        let rose_at = match self.noted_floor().await {
            // A lost leaf of the index must not cost the entries that lie in others.
            Err(Error::Unknown) => Epoch(0),
            noted => noted?,
        };
        let map = self.node.map();
        let lacking = entries.iter().filter(|it| map.lacks(it) && !is_setting(it));
        let lacking = lacking.cloned().map(Change::Recall);
        let floor = map.lacks_floor(rose_at).then_some(Change::RecallFloor { rose_at });
        let changes: Vec<_> = lacking.chain(floor).filter(|_| map.obeys(Rule::Catalogs)).collect();
        for change in &changes {
            tracing::warn!(path = "recalled", "a disk knows what the map had lost: {change:?}");
        }
        self.insist(changes).await;
        // Afterwards, since another disk may have told the map of a removal meanwhile.
        loop {
            let map = self.node.map();
            let mut revivals = map.revivals(&entries);
            // A disk that has noted a removal forgets that before it takes another write.
            let is_unnoted = |&id: &_| !entries.contains(&CatalogEntry::Removed(id));
            for bucket in unsure(&map).into_iter().filter(is_unnoted) {
                let has_a_value =
                    |key: &Key, stat: &Stat| match map.unsure_removals().contains(&bucket) {
                        true => stat.object.is_some(),
                        false => key::may_revive_its_bucket(&map, key, stat),
                    };
                revivals.extend(self.revival_if(&entries, bucket, has_a_value).await?);
            }
            if revivals.is_empty() {
                // Last, as the map takes none until it has its bucket.
                self.recall_settings(&entries).await;
                return Ok(entries);
            }
            self.try_to_revive(map, revivals).await;
        }
    }

    async fn recall_settings(&self, entries: &BTreeSet<CatalogEntry>) {
        let (mut changes, mut size_bytes) = (Vec::new(), 0);
        for entry in entries.iter().filter(|it| lacks_setting(&self.node.peek_map(), it)) {
            tracing::warn!(path = "setting-recalled", "a disk has a setting that the map had lost");
            changes.push(Change::Recall(entry.clone()));
            size_bytes += postcard::experimental::serialized_size(entry).unwrap_or(0);
            if size_bytes >= SETTINGS_AT_ONCE_BYTES {
                self.insist(std::mem::take(&mut changes)).await;
                size_bytes = 0;
            }
        }
        self.insist(changes).await;
    }

    /// Done when the disk and this node's map have the same catalog.
    pub async fn sync(&self) -> Result<(), Error> {
        let mut synced = self.synced.lock().await;
        if *synced == Some(self.node.peek_map().catalog_changed_at()) {
            return Ok(());
        } else if synced.is_none() {
            let (_, torn) = catalog_names::entries_in(&names_on(&self.store).await?);
            self.forget(torn).await?;
        }
        let (held, map) = loop {
            let rebuilt_at = self.node.peek_map().rebuilt_at();
            let held = self.recall().await?;
            // What is not ratified may be undone, and the disk would then bring it back. Later
            // changes are not waited for, as clients may never stop making them.
            let map = self.node.map();
            let later = self.node.map_where(|it| map.catalog_changed_at() <= it.ratified()).await;
            // Another disk may just have brought back the bucket of a setting.
            if later.rebuilt_at() == rebuilt_at && !held.iter().any(|it| lacks_setting(&map, it)) {
                break (held, map);
            }
        };
        let wanted: BTreeSet<_> = map.catalog().collect();
        // A second removal comes before its count, which alone would say that the bucket is back.
        let (first, rest): (Vec<_>, _) = wanted.difference(&held).cloned().partition(|entry| {
            matches!(*entry, CatalogEntry::Removed(id) if held.contains(&CatalogEntry::Doubted(id)))
        });
        self.write(first).await?;
        self.write(rest).await?;
        *self.flushed.write() = map.buckets().map(|bucket| bucket.id).collect();
        let mut outdated = Vec::new();
        for entry in held.difference(&wanted).filter(|entry| !map.lacks(entry)) {
            if !self.is_needed_to_revive(&map, entry).await? {
                outdated.extend(names_of(entry));
            }
        }
        self.forget(outdated).await?;
        *synced = Some(map.catalog_changed_at());
        *self.level.write() = *synced;
        Ok(())
    }

    /// Whether `entry` has the name or a setting of a removed bucket of which the disk still has keys.
    async fn is_needed_to_revive(&self, map: &Map, entry: &CatalogEntry) -> Result<bool, Error> {
        let (&CatalogEntry::Created { id, .. } | &CatalogEntry::Kept { bucket: id, .. }) = entry
        else {
            return Ok(false);
        };
        let start = key::bucket_start(id);
        let keys = || self.store.scan(start.clone(), Some(key::beyond(&start)), 1);
        Ok(map.removed_buckets().contains(&id) && !keys().await?.entries.is_empty())
    }

    /// Brings back each removed bucket of which the disk has an object that [is
    /// wanted](key::revives_its_bucket), and says whether there was any.
    pub async fn revive(&self) -> Result<bool, Error> {
        let is_any_doubted = |map: &Map| map.partitions().any(|(id, _)| map.is_bound_for_doubt(id));
        self.revive_for(is_any_doubted, key::revives_its_bucket).await
    }

    /// The same for a lost disk's objects that an operator may have given up without a look at its
    /// `image`, which was last `heard` in that epoch. The bucket may have seemed empty only for that.
    pub async fn revive_given_up(&self, image: ImageId, heard: Epoch) -> Result<(), Error> {
        let is_given_up = |map: &Map, key: &[u8], stat: &Stat| {
            let births = |id| map.given_up_without_image(id, image, heard);
            key::may_revive_its_bucket(map, key, stat)
                && key::partition(map, key)
                    .and_then(births)
                    .is_some_and(|it| it.contains(&Epoch(stat.version.born_in())))
        };
        self.revive_for(Map::has_had_doubts, is_given_up).await.map(drop)
    }

    /// The same for a disk that has gone back, and whose stamp was `raised_at` that epoch. It may have
    /// gone back with its memory, and taken a put with the members of that time. If those still have
    /// their seats, the partition falls into doubt. If not, this may be the last copy.
    pub async fn revive_reseated(&self, raised_at: Epoch) -> Result<(), Error> {
        self.revive_for(|_| true, is_reseated(raised_at)).await.map(drop)
    }

    /// The buckets that the disk would revive as it opens: [as above](Self::revive_reseated) if it
    /// `went_back_to` some epoch, or because the map has outrun the last that it has `seen`.
    pub async fn contested_removals(
        &self,
        seen: Epoch,
        went_back_to: Option<Epoch>,
    ) -> Result<BTreeSet<BucketId>, Error> {
        let mut buckets = BTreeSet::new();
        if self.node.map().has_outrun(seen) {
            let entries = self.read().await?;
            buckets = self.removed_buckets_with(key::may_revive_its_bucket).await?;
            buckets.retain(|&id| !entries.contains(&CatalogEntry::Removed(id)));
        }
        if let Some(raised_at) = went_back_to {
            buckets.extend(self.removed_buckets_with(is_reseated(raised_at)).await?);
        }
        Ok(buckets)
    }

    /// The removals that `map` has as unsure, of buckets that the disk knows only as created.
    pub async fn missed_removals(&self, map: &Map) -> Result<Vec<BucketId>, Error> {
        let entries = self.read().await?;
        let created = entries.iter().filter_map(|entry| match *entry {
            CatalogEntry::Created { id, .. } => Some(id),
            _ => None,
        });
        let is_missed = |&id: &BucketId| {
            map.unsure_removals().contains(&id)
                && !entries.contains(&CatalogEntry::Removed(id))
                && !entries.contains(&CatalogEntry::Doubted(id))
        };
        Ok(created.filter(is_missed).collect())
    }

    /// Notes removals that are ratified, and leaves their objects to the sweep.
    pub async fn note_removals(&self, buckets: Vec<BucketId>) -> Result<(), Error> {
        self.write(buckets.into_iter().map(CatalogEntry::Removed)).await
    }

    /// Whether the disk has an object of any removed bucket.
    pub async fn has_removed_objects(&self) -> Result<bool, Error> {
        Ok(!self.removed_buckets_with(key::may_revive_its_bucket).await?.is_empty())
    }

    async fn removed_buckets_with(
        &self,
        is_wanted: impl Fn(&Map, &[u8], &Stat) -> bool,
    ) -> Result<BTreeSet<BucketId>, Error> {
        let (map, no_names, mut found) = (self.node.map(), BTreeSet::new(), BTreeSet::new());
        let is_wanted = |key: &Key, stat: &Stat| is_wanted(&map, key, stat);
        for &bucket in map.removed_buckets() {
            found.extend(self.revival_if(&no_names, bucket, is_wanted).await?.map(|_| bucket));
        }
        Ok(found)
    }

    /// Looks for keys that `is_wanted` only in a map that `may_want_any`.
    async fn revive_for(
        &self,
        may_want_any: impl Fn(&Map) -> bool,
        is_wanted: impl Fn(&Map, &[u8], &Stat) -> bool,
    ) -> Result<bool, Error> {
        let mut were_any = false;
        loop {
            let (map, mut revivals) = (self.node.map(), Vec::new());
            if !map.removed_buckets().is_empty() && may_want_any(&map) {
                let entries = self.read().await?;
                let is_wanted = |key: &Key, stat: &Stat| is_wanted(&map, key, stat);
                for &bucket in map.removed_buckets() {
                    revivals.extend(self.revival_if(&entries, bucket, is_wanted).await?);
                }
            }
            if revivals.is_empty() {
                return Ok(were_any);
            }
            were_any = true;
            self.try_to_revive(map, revivals).await;
        }
    }

    /// Tries once to bring back `bucket`, which `map` has as removed, if the disk has a key of it.
    pub async fn revive_one(&self, map: Arc<Map>, bucket: BucketId) -> Result<(), Error> {
        if let Some(revival) = self.revival_if(&self.read().await?, bucket, |_, _| true).await? {
            self.try_to_revive(map, vec![revival]).await;
        }
        Ok(())
    }

    /// The same for the bucket of a `key` that another disk has.
    pub async fn revive_bucket_of(&self, map: Arc<Map>, key: &Key) -> Result<(), Error> {
        if let Some(parsed) = key::Parsed::of(key) {
            self.try_to_revive(map, vec![revival(&self.read().await?, &parsed)]).await;
        }
        Ok(())
    }

    /// The change that brings back a removed bucket, if the disk has a key of it that `is_wanted`.
    async fn revival_if(
        &self,
        entries: &BTreeSet<CatalogEntry>,
        bucket: BucketId,
        is_wanted: impl Fn(&Key, &Stat) -> bool,
    ) -> Result<Option<Change>, Error> {
        let prefix = key::bucket_start(bucket);
        let mut next = Some(prefix.clone());
        while let Some(start) = next {
            let page =
                self.store.scan_readable(start, Some(key::beyond(&prefix)), PAGE_ENTRIES).await?;
            let wanted = page.entries.iter().find(|(key, stat)| is_wanted(key, stat));
            if let Some(parsed) = wanted.and_then(|(key, _)| key::Parsed::of(key)) {
                return Ok(Some(revival(entries, &parsed)));
            }
            next = page.next;
        }
        Ok(None)
    }

    /// Makes `revivals` only against the removals that `decided` had. Another disk may be quicker, and
    /// a client then remove the bucket again. Whatever comes of it, the caller must decide anew.
    async fn try_to_revive(&self, decided: Arc<Map>, revivals: Vec<Change>) {
        tracing::warn!(path = "revived", "a disk has more than the removal knew of: {revivals:?}");
        let changes = revivals.clone();
        let condition = move |now: &Map| {
            let is_overtaken = |change: &Change| {
                matches!(*change, Change::ReviveBucket { bucket, .. }
                    if now.later_removals(bucket) != decided.later_removals(bucket))
            };
            if revivals.iter().any(is_overtaken) {
                Err(cairn_map::Refusal::Overtaken)
            } else {
                Ok(())
            }
        };
        if self.node.follower.propose_together(changes, condition).await.is_err() {
            self.node.env.runtime.sleep(self.node.config.quorum_timeout / 2).await;
        }
    }

    async fn insist(&self, changes: Vec<Change>) {
        while self.node.follower.propose_each(changes.clone()).await.is_err() {
            self.node.env.runtime.sleep(self.node.config.quorum_timeout / 2).await;
        }
    }

    /// Syncs after each change, until the disk fails.
    pub async fn keep_synced(&self) {
        loop {
            let changed_at = self.node.peek_map().catalog_changed_at();
            if self.sync().await.is_err() {
                return;
            }
            self.node.map_where(|map| map.catalog_changed_at() != changed_at).await;
        }
    }

    /// Done when the disk will tell any map that lacks the floors of `map`, which must be ratified.
    pub async fn note_floors(&self, map: &Map) -> Result<(), Error> {
        notes::write(&self.store, &(), &FloorRise(map.floor_rose_at())).await.map(drop)
    }

    /// The last rise of any floor before the disk last dropped tombstones.
    pub async fn noted_floor(&self) -> Result<Epoch, Error> {
        Ok(notes::read(&self.store).await?.map_or(Epoch(0), |FloorRise(epoch)| epoch))
    }

    async fn write(&self, entries: impl IntoIterator<Item = CatalogEntry>) -> Result<(), Error> {
        let write = async |entry| {
            let write = |name| notes::write(&self.store, &name, &CatalogPiece);
            try_join_all(names_of(&entry).into_iter().map(write)).await?;
            if let CatalogEntry::Created { id, .. } = entry {
                self.flushed.write().insert(id);
            }
            Ok(())
        };
        try_join_all(entries.into_iter().map(write)).await.map(drop)
    }

    async fn forget(&self, names: Vec<Bytes>) -> Result<(), Error> {
        let forget = |name| notes::forget::<CatalogPiece>(&self.store, name);
        try_join_all(names.iter().map(forget)).await.map(drop)
    }

    async fn read(&self) -> Result<BTreeSet<CatalogEntry>, Error> {
        read_catalog(&self.store).await
    }
}

/// The entries that a disk has.
pub async fn read_catalog(store: &Handle) -> Result<BTreeSet<CatalogEntry>, Error> {
    Ok(catalog_names::entries_in(&names_on(store).await?).0)
}

async fn names_on(store: &Handle) -> Result<Vec<Bytes>, Error> {
    let pieces = notes::read_all::<CatalogPiece>(store).await?;
    Ok(pieces.into_iter().map(|(name, _)| name).collect())
}

/// The change that brings back the bucket of `key`, under the name that it has in `entries`.
fn revival(entries: &BTreeSet<CatalogEntry>, key: &key::Parsed) -> Change {
    let (bucket, grouping_depth) = (key.bucket, key.depth);
    let created = entries.iter().find_map(|entry| match entry {
        CatalogEntry::Created { id, name, created_ms, .. } if *id == bucket => {
            Some((name.clone(), *created_ms))
        }
        _ => None,
    });
    let (name, created_ms) = created.unwrap_or(("bucket".into(), 0));
    Change::ReviveBucket { bucket, name, created_ms, grouping_depth }
}

/// Finds objects of removed buckets whose members have changed since both their birth and `raised_at`.
fn is_reseated(raised_at: Epoch) -> impl Fn(&Map, &[u8], &Stat) -> bool {
    move |map, key, stat| {
        let since = raised_at.max(Epoch(stat.version.born_in()));
        key::may_revive_its_bucket(map, key, stat) && key::is_reseated_since(map, key, since)
    }
}

fn is_setting(entry: &CatalogEntry) -> bool {
    matches!(entry, CatalogEntry::Kept { .. } | CatalogEntry::Terms { .. })
}

fn lacks_setting(map: &Map, entry: &CatalogEntry) -> bool {
    is_setting(entry) && map.lacks(entry) && map.obeys(Rule::Catalogs)
}
