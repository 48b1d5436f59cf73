//! A key for each folder, so that all which was ever stored there can be made unreadable.
//!
//! They are ordinary objects, in a bucket whose name no client can use. Each is wrapped by a master key,
//! and named by its folder and a random id. So none ever replaces another: writers that race, or two
//! histories of the cluster, only give a folder several.
//!
//! **Invariant:** a key is written with only once it has been seen to be stored under the master key in
//! use. A rotation fences, and then lists, so it misses none that an object needs.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cairn_cipher::{Key, Locked, MasterId};
use cairn_cluster::{ByteRange, Error, ListQuery, Listing, ObjectInfo, Read, key};
use cairn_map::{Bucket, BucketId, Map};
use futures::{StreamExt, TryStreamExt, stream};
use s3s::crypto::{Checksum as _, Sha256};
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};

use super::keys::master_of;
use super::{Keys, key_gone, key_unavailable};
use crate::envelope::FolderKeyId;
use crate::error::{OrS3Error, from_cluster};
use crate::text;

/// Where the keys are. If two histories have each made it, one gets an ending to its name.
const HOME: &str = ".folder-keys";
/// A node reads with a key for so long after it has been erased.
const CACHED_FOR: Duration = Duration::from_secs(60);
const CACHED_KEYS: usize = 65_536;
/// A writer looks among so many of a folder's keys for one that it can open.
const CANDIDATES: usize = 16;
const PAGE_KEYS: usize = 256;
const KEYS_AT_ONCE: usize = 16;

/// Whether the bucket of this name holds the keys of folders, and so is for no client.
pub fn is_home_of_keys(bucket: &str) -> bool {
    bucket.starts_with(HOME)
}

fn homes(map: &Map) -> Vec<Arc<Bucket>> {
    // They are in order of name.
    map.buckets()
        .skip_while(|it| *it.name < *HOME)
        .take_while(|it| is_home_of_keys(&it.name))
        .cloned()
        .collect()
}

impl FolderKeyId {
    fn new(bucket: BucketId, folder: &[u8]) -> Self {
        let digest = Sha256::checksum(&[&bucket.0.to_be_bytes(), folder].concat());
        Self { folder: *digest.first_chunk().expect("it is longer"), nonce: rand::random() }
    }

    fn parse(name: &str) -> S3Result<Self> {
        let read = || {
            let (folder, nonce) = name.split_once('/')?;
            let (folder, nonce) =
                (text::parse_hex(folder.as_bytes())?, text::parse_hex(nonce.as_bytes())?);
            Some(Self { folder, nonce })
        };
        read()
            .ok_or_else(|| s3_error!(InvalidArgument, "{name:?} is not the name of a folder's key"))
    }

    /// What the names of all keys of its folder begin with.
    fn prefix(&self) -> String {
        format!("{:032x}/", u128::from_be_bytes(self.folder))
    }

    fn name(&self) -> String {
        format!("{}{:016x}", self.prefix(), u64::from_be_bytes(self.nonce))
    }
}

/// A stored key's ETag begins with its master key's id, so that a listing shows that.
fn master_in(info: &ObjectInfo) -> MasterId {
    MasterId(*info.attributes.etag.first_chunk().expect("it is longer"))
}

/// A key's home, its name, and the master key that has wrapped it.
type Listed = (Arc<Bucket>, String, MasterId);

/// Keys that were lately read.
pub(super) struct Cache(quick_cache::sync::Cache<FolderKeyId, (Key, Instant)>);

impl Cache {
    pub fn new() -> Self {
        Self(quick_cache::sync::Cache::new(CACHED_KEYS))
    }

    fn get(&self, id: &FolderKeyId) -> Option<Key> {
        self.0.get(id).filter(|(_, read_at)| read_at.elapsed() < CACHED_FOR).map(|(key, _)| key)
    }
}

/// One key of a folder, as a backup has it. Only its master key opens it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FolderKey {
    name: String,
    /// In base64.
    wrapped: String,
}

impl FolderKey {
    /// From the name and the body of its object.
    pub fn new(name: String, stored: &[u8]) -> Self {
        Self { name, wrapped: base64_simd::STANDARD.encode_to_string(stored) }
    }
}

/// What has become of one page of the folders' keys.
#[derive(Default, Serialize, Deserialize)]
pub struct Rewrapped {
    /// How many are now wrapped by the master key in use.
    pub done: u64,
    /// For each of the others, the master key that it needs and this node lacks.
    pub lacking: Vec<MasterId>,
    /// Where the next page begins.
    pub next: Option<String>,
}

impl Keys {
    /// Done when folders can be given keys.
    pub async fn prepare_folders(&self) -> S3Result<()> {
        self.prepare().await?;
        if self.coordinator.registers.node().peek_map().bucket_named(HOME).is_some() {
            return Ok(());
        }
        match self.coordinator.create_bucket(HOME, 1, Default::default()).await {
            Err(Error::BucketExists) => Ok(()),
            created => created.or_s3_error(),
        }
    }

    /// The key for a new object called `name`, if that lies in a folder with keys of its own.
    pub(super) async fn folder_key_for(
        &self,
        bucket: &Bucket,
        name: &str,
    ) -> S3Result<Option<(FolderKeyId, Key)>> {
        let Some(folder) = key::folder(name.as_bytes(), bucket.settings.key_depth) else {
            return Ok(None);
        };
        let (new, master) = (FolderKeyId::new(bucket.id, folder), self.master_in_use().await?);
        let home = self.coordinator.bucket(HOME).await.or(Err(from_cluster(Error::Unavailable)))?;
        let listed = self.list(&home, new.prefix(), None, CANDIDATES).await?.entries;
        let ring = self.masters.ring();
        let found = match listed.iter().find(|(_, it)| ring.ids().any(|id| id == master_in(it))) {
            Some((name, info)) => {
                if master_in(info) != master {
                    self.rewrap(&home, name, master).await?;
                }
                let id = FolderKeyId::parse(name)?;
                (id, self.folder_key(id).await?)
            }
            None => {
                let key = Key::generate();
                self.store(&home, new, self.lock(master, &key)?, None).await.or_s3_error()?;
                (new, key)
            }
        };
        let in_use = self.master_in_use().await?;
        if in_use != master {
            // The rotation's listing may have missed it.
            self.rewrap(&home, &found.0.name(), in_use).await?;
            self.require_in_use(in_use).await?;
        }
        Ok(Some(found))
    }

    async fn master_in_use(&self) -> S3Result<MasterId> {
        master_of(&self.newest().await?)
            .ok_or_else(|| key_unavailable("the newest key is of a newer format"))
    }

    /// Comes after a read or a write, which has brought this node the map of its replicas.
    async fn require_in_use(&self, master: MasterId) -> S3Result<()> {
        let is_in_use = self.master_in_use().await? == master;
        is_in_use
            .then_some(())
            .ok_or_else(|| key_unavailable("the master key has just changed; try again"))
    }

    pub(super) async fn folder_key(&self, id: FolderKeyId) -> S3Result<Key> {
        match self.folders.get(&id) {
            Some(key) => Ok(key),
            None => self.fetch_folder_key(id).await,
        }
    }

    /// The same, but never one that has been erased.
    pub(super) async fn fetch_folder_key(&self, id: FolderKeyId) -> S3Result<Key> {
        let (began, name) = (Instant::now(), id.name());
        let mut stored = self.find(&self.coordinator.registers.node().map(), &name).await?;
        if stored.is_none() {
            stored = self.find(&*self.whole_map().await?, &name).await?;
        }
        let why = "the key of this object's folder has been erased, or lost; in that case \
                   `cairn admin restore-folder-keys` brings it back from a backup";
        let key = self.unlock(&stored.ok_or_else(|| key_gone(why))?)?;
        self.folders.0.insert(id, (key.clone(), began));
        Ok(key)
    }

    async fn find(&self, map: &Map, name: &str) -> S3Result<Option<Bytes>> {
        for home in homes(map) {
            // Every value that it has ever had is the same key.
            if let Some((_, stored)) = self.load(&home, name, true).await? {
                return Ok(Some(stored));
            }
        }
        Ok(None)
    }

    async fn load(
        &self,
        home: &Bucket,
        name: &str,
        possibly_stale: bool,
    ) -> S3Result<Option<(ObjectInfo, Bytes)>> {
        match self
            .coordinator
            .registers
            .get(home, name, Read { range: ByteRange::ALL, possibly_stale })
            .await
        {
            Err(Error::NoSuchKey) => Ok(None),
            opened => {
                let mut object = opened.or_s3_error()?;
                Ok(Some((object.info, object.body.next().await.or_s3_error()?.unwrap_or_default())))
            }
        }
    }

    /// Writes a key in the place of `old`, or of nothing.
    async fn store(
        &self,
        home: &Bucket,
        id: FolderKeyId,
        key: Locked,
        old: Option<&ObjectInfo>,
    ) -> Result<(), Error> {
        let (stored, etag) = (key.encode(), [key.master.0, id.nonce]);
        let mut put = self.coordinator.put(home, &id.name(), stored.len() as u64);
        put.write(stored).await?;
        let etag = *etag.as_flattened().first_chunk().expect("it is as long");
        let is_unchanged = |now: Option<&ObjectInfo>| now.map(master_in) == old.map(master_in);
        Box::pin(put.commit_if(etag, Bytes::new(), &is_unchanged)).await.map(drop)
    }

    /// Done if the key is wrapped by `master`, or has been erased.
    async fn rewrap(&self, home: &Bucket, name: &str, master: MasterId) -> S3Result<()> {
        let outdated = async || -> S3Result<_> {
            Ok(self.load(home, name, false).await?.filter(|(info, _)| master_in(info) != master))
        };
        let Some((old, stored)) = outdated().await? else { return Ok(()) };
        // It may be wrapped by a later one.
        self.require_in_use(master).await?;
        let (id, key) = (FolderKeyId::parse(name)?, self.lock(master, &self.unlock(&stored)?)?);
        match self.store(home, id, key, Some(&old)).await {
            Err(Error::ConditionFailed { .. } | Error::Conflict) => {
                outdated().await?.map_or(Ok(()), |_| Err(from_cluster(Error::Overloaded)))
            }
            stored => stored.or_s3_error(),
        }
    }

    async fn list(
        &self,
        home: &Bucket,
        prefix: String,
        after: Option<String>,
        limit: usize,
    ) -> S3Result<Listing<ObjectInfo>> {
        let query = ListQuery { prefix, after, limit, ..ListQuery::default() };
        self.coordinator.registers.list(home, &query).await.or_s3_error()
    }

    /// The next keys of every home, and where those after them begin.
    async fn page(
        &self,
        map: &Map,
        after: Option<String>,
    ) -> S3Result<(Vec<Listed>, Option<String>)> {
        let (mut keys, mut ends) = (Vec::new(), Vec::new());
        for home in homes(map) {
            let page = self.list(&home, String::new(), after.clone(), PAGE_KEYS).await?;
            keys.extend(
                page.entries.into_iter().map(|(name, it)| (home.clone(), name, master_in(&it))),
            );
            ends.extend(page.next);
        }
        let next = ends.into_iter().min();
        keys.retain(|(_, name, _)| next.as_ref().is_none_or(|last| name <= last));
        Ok((keys, next))
    }

    /// Wraps the next page of keys with `master`, which must be the one in use.
    pub async fn rewrap_folder_keys(
        &self,
        master: MasterId,
        after: Option<String>,
    ) -> S3Result<Rewrapped> {
        let map = match after {
            None => self.coordinator.keys_in_force().await.or_s3_error()?,
            Some(_) => self.coordinator.registers.node().map(),
        };
        let ((keys, next), ring) = (self.page(&map, after).await?, self.masters.ring());
        let (known, unknown): (Vec<_>, Vec<_>) =
            keys.into_iter().partition(|it| ring.ids().any(|id| id == it.2));
        let done = known.len() as u64;
        let outdated = stream::iter(known.into_iter().filter(|it| it.2 != master)).map(Ok);
        let rewrap =
            |(home, name, _): Listed| async move { self.rewrap(&home, &name, master).await };
        outdated.boxed().try_for_each_concurrent(KEYS_AT_ONCE, rewrap).await?;
        self.require_in_use(master).await?;
        Ok(Rewrapped { done, lacking: unknown.into_iter().map(|it| it.2).collect(), next })
    }

    /// The next page of keys for a backup, and where the one after it begins.
    pub async fn save_folder_keys(
        &self,
        after: Option<String>,
    ) -> S3Result<(Vec<FolderKey>, Option<String>)> {
        let (keys, next) = self.page(&*self.whole_map().await?, after).await?;
        let save = |(home, name, _): Listed| async move {
            let stored = self.load(&home, &name, false).await?;
            S3Result::<_>::Ok(stored.map(|(_, it)| FolderKey::new(name, &it)))
        };
        let saved: Vec<_> =
            stream::iter(keys).map(save).buffered(KEYS_AT_ONCE).boxed().try_collect().await?;
        Ok((saved.into_iter().flatten().collect(), next))
    }

    /// Stores a saved key, unless the cluster has it and can open it. Says whether it did.
    pub async fn restore_folder_key(
        &self,
        FolderKey { name, wrapped }: FolderKey,
    ) -> S3Result<bool> {
        let (id, master) = (FolderKeyId::parse(&name)?, self.master_in_use().await?);
        let home = self.coordinator.bucket(HOME).await.or_s3_error()?;
        let held = self.load(&home, &name, false).await?;
        if held.as_ref().is_some_and(|(_, stored)| self.unlock(stored).is_ok()) {
            return Ok(false);
        }
        let key = self.unlock(&base64_simd::STANDARD.decode_to_vec(wrapped).unwrap_or_default())?;
        let old = held.as_ref().map(|(info, _)| info);
        self.store(&home, id, self.lock(master, &key)?, old).await.or_s3_error()?;
        self.require_in_use(master).await.map(|()| true)
    }

    /// Deletes the keys of a folder, and gives how many there were. Its objects cannot be read afterwards.
    pub async fn erase_folder_keys(&self, bucket: BucketId, folder: &str) -> S3Result<u64> {
        let (prefix, mut count) = (FolderKeyId::new(bucket, folder.as_bytes()).prefix(), 0);
        for home in homes(&*self.whole_map().await?) {
            let mut after = None;
            loop {
                let page = self.list(&home, prefix.clone(), after, PAGE_KEYS).await?;
                for (name, _) in &page.entries {
                    self.coordinator.delete(&home, name).await.or_s3_error()?;
                    count += 1;
                }
                let Some(next) = page.next else { break };
                after = Some(next);
            }
        }
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Under any other name, a stored key could be neither found nor erased.
    #[test]
    fn a_key_keeps_its_stored_name() {
        let id = FolderKeyId {
            nonce: [0, 1, 2, 3, 4, 5, 6, 7],
            ..FolderKeyId::new(BucketId(9), b"users/7/")
        };
        assert_eq!(id.name(), "12de5ff0300a979c08621972d41879e6/0001020304050607");
        assert_eq!(FolderKeyId::parse(&id.name()).unwrap(), id);
    }
}
