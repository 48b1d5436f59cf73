//! The cluster's keys: making the first, finding the one for an object, and wrapping all anew.
//!
//! **Invariant:** a master key wraps nothing before every node has said that it has it, and a cluster key
//! wraps nothing before the disks of most nodes have it.

use std::sync::Arc;

use cairn_cipher::{Key, KeyRing, Locked, MasterId};
use cairn_cluster::{Coordinator, Error};
use cairn_map::FeedRule;
use cairn_map::{Bucket, Change, ClusterKey, Level, Map};
use parking_lot::RwLock;
use s3s::{S3Result, s3_error};

use super::folders::Cache;
use super::{Asked, Envelope, Scope, Sealing, key_gone, key_unavailable};
use crate::error::{OrS3Error, from_cluster};

/// A node's master keys.
#[async_trait::async_trait]
pub trait MasterKeys: Send + Sync {
    /// Those that it has read. It does not wait.
    fn ring(&self) -> Arc<KeyRing>;

    /// Has every node read its own anew. Gives the one that all have first, or else what to do.
    async fn agree(&self) -> Result<MasterId, String>;
}

/// Finds and makes the keys of objects.
pub struct Keys {
    pub(super) coordinator: Arc<Coordinator>,
    pub(super) masters: Arc<dyn MasterKeys>,
    /// The last cluster key that the disks of most nodes were seen to have.
    confirmed: RwLock<Option<ClusterKey>>,
    /// Held while that is found out, and while the first key is made. It has why that last failed.
    confirming: tokio::sync::Mutex<Option<(tokio::time::Instant, String)>>,
    pub(super) folders: Cache,
}

impl Keys {
    /// Those of the cluster that `coordinator` serves.
    pub fn new(coordinator: Arc<Coordinator>, masters: Arc<dyn MasterKeys>) -> Arc<Self> {
        let (confirmed, confirming) = Default::default();
        Arc::new(Self { coordinator, masters, confirmed, confirming, folders: Cache::new() })
    }

    /// How to store a new object called `name`.
    pub async fn sealing(&self, bucket: &Bucket, name: &str, asked: Asked) -> S3Result<Sealing> {
        let node = self.coordinator.registers.node();
        if matches!(asked, Asked::Nothing) && bucket.settings.encryption.is_empty() {
            return Ok(Sealing::of_new(node, bucket, None));
        }
        let is_sent = |it: &FeedRule| !it.kinds.is_empty() && it.covers(name.as_bytes());
        if matches!(asked, Asked::Customer(_)) && bucket.settings.replication.0.iter().any(is_sent)
        {
            return Err(s3s::s3_error!(
                InvalidRequest,
                "an object under a key of yours could not be sent to the bucket's second site; use SSE-S3"
            ));
        }
        Box::pin(self.seal(bucket, name, asked, Key::generate())).await
    }

    /// The same for an object that keeps the stored bytes of one with `envelope`. `None` if it must not,
    /// as it is to be under another key: the old envelope would stay on the disks, and still open them.
    pub(crate) async fn sealing_in_place(
        &self,
        bucket: &Bucket,
        name: &str,
        asked: &Asked,
        envelope: Option<Envelope>,
    ) -> S3Result<Option<Sealing>> {
        let anew = self.sealing(bucket, name, asked.clone()).await?;
        if anew.envelope().map(|it| it.scope) != envelope.map(|it| it.scope) {
            return Ok(None);
        }
        let key = self.open(envelope.as_ref(), asked).await;
        Ok(key.ok().map(|key| {
            Sealing::of_new(self.coordinator.registers.node(), bucket, envelope.zip(key))
        }))
    }

    async fn seal(&self, bucket: &Bucket, name: &str, asked: Asked, key: Key) -> S3Result<Sealing> {
        self.require_level().await?;
        let (scope, wrapper) = match asked {
            Asked::Customer(wrapper) => (Scope::Customer, wrapper),
            Asked::Nothing | Asked::Managed => match self.folder_key_for(bucket, name).await? {
                Some((id, wrapper)) => (Scope::Folder(id), wrapper),
                None => {
                    let newest = self.newest().await?;
                    (Scope::Cluster(newest.id), self.unlock(&newest.wrapped)?)
                }
            },
        };
        let envelope = Envelope { scope, key: wrapper.wrap(&key) };
        Ok(Sealing::of_new(self.coordinator.registers.node(), bucket, Some((envelope, key))))
    }

    /// How to store a part of an upload that was begun with `envelope`.
    pub(crate) async fn sealing_of_part(
        &self,
        envelope: Option<Envelope>,
        asked: &Asked,
    ) -> S3Result<Sealing> {
        Ok(Sealing::of_part(envelope.zip(self.open(envelope.as_ref(), asked).await?)))
    }

    /// The envelope for bytes that were encrypted elsewhere, and are to be stored as `name`. They may come
    /// with their cluster key, as it was wrapped there.
    pub(crate) async fn adopt(
        &self,
        bucket: &Bucket,
        name: &str,
        envelope: Envelope,
        its_cluster_key: Option<&[u8]>,
    ) -> S3Result<(Envelope, Sealing)> {
        self.require_level().await?;
        if envelope.is_customers() {
            return Ok((envelope, Sealing::of_part(None)));
        }
        let key = match (self.open_managed(&envelope).await, its_cluster_key) {
            (Err(_), Some(wrapped)) => unwrap(&self.unlock(wrapped)?, &envelope)?,
            (opened, _) => opened?,
        };
        let sealing = self.seal(bucket, name, Asked::Managed, key).await?;
        Ok((sealing.envelope().expect("it was asked for"), sealing))
    }

    /// The key of an object, if it is encrypted.
    pub(super) async fn open(
        &self,
        envelope: Option<&Envelope>,
        asked: &Asked,
    ) -> S3Result<Option<Key>> {
        match (asked.open(envelope)?, envelope) {
            (None, Some(envelope)) => Box::pin(self.open_managed(envelope)).await.map(Some),
            (key, _) => Ok(key),
        }
    }

    async fn open_managed(&self, envelope: &Envelope) -> S3Result<Key> {
        let wrapper = match envelope.scope {
            Scope::Cluster(id) => self.cluster_key(id).await?,
            Scope::Folder(id) => self.folder_key(id).await?,
            Scope::Customer => {
                return Err(s3_error!(InvalidRequest, "only its client has the key"));
            }
        };
        unwrap(&wrapper, envelope)
    }

    async fn cluster_key(&self, id: u64) -> S3Result<Key> {
        let find = |map: &Map| {
            let why = "no disk that is in service has the cluster key of this object";
            self.unlock(&map.cluster_key(id).ok_or_else(|| key_unavailable(why))?.wrapped)
        };
        match self.coordinator.look_up(find).await.or_s3_error()? {
            Err(_) => find(&*self.coordinator.confirmed_map().await.or_s3_error()?),
            found => found,
        }
    }

    pub(super) fn unlock(&self, stored: &[u8]) -> S3Result<Key> {
        self.masters.ring().unlock(stored).map_err(key_unavailable)
    }

    pub(super) fn lock(&self, master: MasterId, key: &Key) -> S3Result<Locked> {
        self.masters.ring().lock(master, key).map_err(key_unavailable)
    }

    async fn require_level(&self) -> S3Result<()> {
        let found = self.coordinator.look_up(|map| map.require_level(Level::FOURTH)).await;
        found.or_s3_error()?.map_err(|_| from_cluster(Error::NeedsLevel(Level::FOURTH)))
    }

    /// Done when this node can encrypt. The first time in a cluster's life, every node must answer.
    pub async fn prepare(&self) -> S3Result<()> {
        self.require_level().await?;
        self.unlock(&self.newest().await?.wrapped).map(drop)
    }

    /// The cluster key for new objects, which is made if there is none.
    pub(super) async fn newest(&self) -> S3Result<ClusterKey> {
        let in_map = || self.coordinator.registers.node().peek_map().newest_cluster_key().cloned();
        let confirmed = || in_map().filter(|it| self.confirmed.read().as_ref() == Some(it));
        if let Some(key) = confirmed() {
            return Ok(key);
        }
        let began = tokio::time::Instant::now();
        let mut failure = self.confirming.lock().await;
        if let Some(key) = confirmed() {
            return Ok(key);
        } else if let Some((_, why)) = failure.as_ref().filter(|(at, _)| *at > began) {
            // Or a crowd would take turns at waiting for a node that is down.
            return Err(key_unavailable(why));
        }
        let confirm = async {
            if in_map().is_none() && self.whole_map().await?.newest_cluster_key().is_none() {
                self.rotate().await?;
            }
            let key = in_map().ok_or_else(|| from_cluster(Error::Unavailable))?;
            self.coordinator.confirmed_map().await.or_s3_error().map(|_| key)
        };
        let key = confirm.await.inspect_err(|error| {
            *failure =
                Some((tokio::time::Instant::now(), error.message().unwrap_or_default().into()));
        })?;
        Ok(self.confirmed.write().insert(key).clone())
    }

    /// One that has every key.
    pub(super) async fn whole_map(&self) -> S3Result<Arc<Map>> {
        self.coordinator.current_map().await.or_s3_error()?;
        self.coordinator.confirmed_map().await.or_s3_error()
    }

    /// Goes over to the master key that every node has first, and gives that. New objects get a new
    /// cluster key, and each of the others is wrapped anew if this node can open it.
    pub async fn rotate(&self) -> S3Result<MasterId> {
        self.require_level().await?;
        // It comes first, so that this cannot undo a rotation to a key that the nodes have got since.
        let map = self.whole_map().await?;
        let master = self.masters.agree().await.map_err(key_unavailable)?;
        let is_outdated = |key: &ClusterKey| master_of(key) != Some(master);
        let wrapped = |id, made_at, key: &Key| -> S3Result<_> {
            let wrapped = self.lock(master, key)?.encode();
            Ok(ClusterKey { id, made_at, wrapped_at: map.epoch(), wrapped })
        };
        let mut keys = Vec::new();
        if map.newest_cluster_key().is_none_or(is_outdated) {
            keys.push(wrapped(rand::random(), map.epoch(), &Key::generate())?);
        }
        for old in map.cluster_keys().filter(|it| is_outdated(it)) {
            if let Ok(key) = self.unlock(&old.wrapped) {
                keys.push(wrapped(old.id, old.made_at, &key)?);
            }
        }
        if !keys.is_empty() {
            self.coordinator.change(Change::KeepKeys(keys)).await.or_s3_error()?;
            tracing::info!("the cluster's keys are now wrapped by {master}");
        }
        Ok(master)
    }

    /// The master keys that the cluster keys of `map` need. The first is the one in use.
    pub fn masters_of(map: &Map) -> Vec<MasterId> {
        let mut masters = Vec::new();
        for master in
            map.newest_cluster_key().into_iter().chain(map.cluster_keys()).flat_map(master_of)
        {
            if !masters.contains(&master) {
                masters.push(master);
            }
        }
        masters
    }
}

pub(super) fn master_of(key: &ClusterKey) -> Option<MasterId> {
    Locked::decode(&key.wrapped).ok().map(|it| it.master)
}

fn unwrap(wrapper: &Key, envelope: &Envelope) -> S3Result<Key> {
    wrapper.unwrap(&envelope.key).ok_or_else(|| key_gone("the object's own key is damaged"))
}
