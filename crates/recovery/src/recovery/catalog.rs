//! A disk's own copy of the map's [catalog](cairn_map::CatalogEntry).
//!
//! A disk acknowledges a write only once it has flushed the entry of its bucket, and gives the map
//! whatever entries that lacks before it serves. So an object can be found for as long as any disk
//! has it, whatever becomes of the registry and the nodes' folders.
//!
//! Beside the entries it keeps the last [rise of a floor](Map::floor_rose_at) before it last dropped
//! tombstones, which it gives to the map in the same way.
//!
//! It keeps the name and the settings of a removed bucket for as long as it has keys of that, since an
//! operator may revive it.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use cairn_map::{BucketId, CatalogEntry, CatalogView, Change, Epoch, Map, Rule};
use cairn_store::{Error, Handle};
use futures::future::try_join_all;
use parking_lot::{Mutex, RwLock};

use super::catalog_names::{self, names_of};
use crate::message::Refusal;
use crate::notes::{self, CatalogPiece, FloorRise};
use crate::{Node, key};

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
    /// What the last sync has left on the disk, unless that was cut short.
    left: Mutex<Option<Held>>,
}

/// A map whose catalog is ratified, the entries that the disk holds, and those that it should.
type Comparison = (Arc<Map>, BTreeSet<CatalogEntry>, BTreeSet<CatalogEntry>);

/// What a disk holds, so that the next sync need not read it.
struct Held {
    catalog: CatalogView,
    /// The entries that it keeps beside those.
    surplus: BTreeSet<CatalogEntry>,
}

impl Catalog {
    /// That of the disk with this `store`.
    pub fn new(node: Arc<Node>, store: Handle) -> Self {
        let (flushed, synced, level, left) = Default::default();
        Self { node, store, flushed, synced, level, left }
    }

    /// Whether the entry of `bucket` has been flushed.
    pub fn has(&self, bucket: BucketId) -> bool {
        self.flushed.read().contains(&bucket)
    }

    /// Flushes the entry of a bucket that some node has seen ratified, unless it has been removed.
    pub async fn add(&self, id: BucketId) -> Result<(), Refusal> {
        let mut map = self.node.map();
        while map.bucket(id).is_none() {
            let next = Epoch(map.epoch().0 + 1);
            if map.removed_buckets().contains(&id) {
                return Ok(());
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
            let revivals = map.revivals(&entries);
            if revivals.is_empty() {
                // Last, as the map takes none until it has its bucket.
                self.recall_settings(&entries).await;
                return Ok(entries);
            }
            self.recall_revivals(map, revivals).await;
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
        let (map, held, wanted) = match self.compare_changes().await {
            Some(comparison) => comparison,
            None => self.compare_all().await?,
        };
        *self.left.lock() = None;
        // A second removal comes before its count, which alone would say that the bucket is back.
        let (first, rest): (Vec<_>, _) = wanted.difference(&held).cloned().partition(|entry| {
            matches!(*entry, CatalogEntry::Removed(id) if held.contains(&CatalogEntry::Doubted(id)))
        });
        self.write(first).await?;
        self.write(rest).await?;
        for entry in &wanted {
            match *entry {
                CatalogEntry::Created { id, .. } => _ = self.flushed.write().insert(id),
                CatalogEntry::Removed(id) => _ = self.flushed.write().remove(&id),
                _ => {}
            }
        }
        let (mut outdated, mut surplus) = (Vec::new(), BTreeSet::new());
        for entry in held.difference(&wanted) {
            if map.lacks(entry) || self.is_needed_to_revive(&map, entry).await? {
                surplus.insert(entry.clone());
            } else {
                outdated.extend(names_of(entry));
            }
        }
        self.forget(outdated).await?;
        *self.left.lock() = Some(Held { catalog: map.catalog_view(), surplus });
        *synced = Some(map.catalog_changed_at());
        *self.level.write() = *synced;
        Ok(())
    }

    /// Reads the disk's whole catalog, and gives the map what it lacks.
    async fn compare_all(&self) -> Result<Comparison, Error> {
        tracing::debug!(path = "whole-catalog-read");
        loop {
            let rebuilt_at = self.node.peek_map().rebuilt_at();
            let held = self.recall().await?;
            let map = self.node.map();
            // Another disk may just have brought back the bucket of a setting.
            if self.await_ratification(&map).await == rebuilt_at
                && !held.iter().any(|it| lacks_setting(&map, it))
            {
                let wanted = map.catalog().collect();
                return Ok((map, held, wanted));
            }
        }
    }

    /// Leaves out what has stayed the same since the last sync. `None` if the disk may have something
    /// to tell the map, which takes a rebuilt registry or a bucket that has come back.
    async fn compare_changes(&self) -> Option<Comparison> {
        let map = self.node.map();
        let [held, wanted] = {
            let left = self.left.lock();
            let Held { catalog, surplus } = left.as_ref()?;
            let [before, after] = map.catalog_since(catalog)?;
            [&before | surplus, after]
        };
        let is_news = |it| map.lacks(it) || matches!(it, CatalogEntry::Doubted(_));
        let is_plain = !held.iter().chain(&wanted).any(is_news);
        (is_plain && self.await_ratification(&map).await == map.rebuilt_at())
            .then_some((map, held, wanted))
    }

    /// What is not ratified may be undone, and the disk would then bring it back. Later changes are not
    /// waited for, as clients may never stop making them. Gives the registry's last rebuild by then.
    async fn await_ratification(&self, map: &Map) -> Epoch {
        self.node.map_where(|it| map.catalog_changed_at() <= it.ratified()).await.rebuilt_at()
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

    /// The name that the disk knows `bucket` by, and when that was created.
    pub async fn creation_of(&self, bucket: BucketId) -> Result<Option<(String, u64)>, Error> {
        Ok(self.read().await?.into_iter().find_map(|entry| match entry {
            CatalogEntry::Created { id, name, created_ms, .. } if id == bucket => {
                Some((name, created_ms))
            }
            _ => None,
        }))
    }

    /// Makes `revivals` only against the removals that `decided` had. Another disk may be quicker, and
    /// a client then remove the bucket again. Whatever comes of it, the caller must decide anew.
    async fn recall_revivals(&self, decided: Arc<Map>, revivals: Vec<Change>) {
        tracing::warn!(path = "revived", "a disk knows that a bucket had come back: {revivals:?}");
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

fn is_setting(entry: &CatalogEntry) -> bool {
    matches!(entry, CatalogEntry::Kept { .. } | CatalogEntry::Terms { .. })
}

fn lacks_setting(map: &Map, entry: &CatalogEntry) -> bool {
    is_setting(entry) && map.lacks(entry) && map.obeys(Rule::Catalogs)
}
