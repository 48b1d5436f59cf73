//! The node's side of the commands for encryption. Each step is short, and harmless to repeat.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::put;
use axum::{Extension, Json, Router};
use cairn_cipher::MasterId;
use cairn_cluster::{Coordinator, ListQuery, ListedVersion, key};
use cairn_map::{Bucket, Map, Setting};
use cairn_s3::encryption::{FolderKey, Keys};
use futures::future::try_join_all;
use s3s::S3Error;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::objects::{clients_bucket, refused};
use super::token::Deeds;
use super::{Answer, Shared, unavailable};
use crate::daemon::Daemon;
use crate::daemon::audit::Deed;

/// A put takes a [`Step`].
pub const PATH: &str = "/v1/encryption";

const INSPECTED_AT_ONCE: usize = 1000;
const DELETED_AT_ONCE: usize = 32;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Step {
    /// Gives the master key that is now in use, and the others that cluster keys still need.
    Rotate,
    /// Gives [`Rewrapped`](cairn_s3::encryption::Rewrapped).
    Rewrap { master: MasterId, after: Option<String> },
    /// Gives whether the bucket encrypts by default.
    SetKeyDepth { bucket: String, depth: u8 },
    /// Gives a page of the folders' keys, and where the next begins.
    Save { after: Option<String> },
    /// Gives how many were missing.
    Restore(Vec<FolderKey>),
    /// Gives [`Inspected`]. It fails at a version that is locked.
    Inspect { folder: Folder, after: Option<(String, String)> },
    /// Deletes some of its versions and uploads, and gives how many.
    Empty(Folder),
    /// Gives how many keys it had. It must be empty.
    EraseKeys(Folder),
}

#[derive(Debug, Clone, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct Folder {
    /// The bucket's name
    pub bucket: String,
    /// As many segments as the bucket's key depth, such as users/7/
    pub folder: String,
}

/// One page of a folder's versions.
#[derive(Default, Serialize, Deserialize)]
pub struct Inspected {
    pub versions: u64,
    pub unencrypted: u64,
    /// The key and the version after which the next page begins.
    pub next: Option<(String, String)>,
}

/// These need the token.
pub(super) fn routes() -> Router<Arc<Daemon>> {
    Router::new().route(PATH, put(answer))
}

/// All but the cluster's own.
pub(super) fn clients_buckets(map: &Map) -> impl Iterator<Item = &Arc<Bucket>> {
    map.buckets().filter(|it| !cairn_s3::is_hidden_bucket(&it.name))
}

pub(super) fn refused_by_s3(error: S3Error) -> (StatusCode, String) {
    let status = error.status_code().unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
    (status, format!("{}\n", error.message().unwrap_or(error.code().as_str())))
}

fn conflict(why: String) -> (StatusCode, String) {
    (StatusCode::CONFLICT, why + "\n")
}

impl Step {
    /// By the name of the command that takes it.
    fn deed(&self) -> Deed {
        match self {
            Self::Rotate | Self::Rewrap { .. } => Deed::of_command("rotate-master-key", None, None),
            Self::SetKeyDepth { bucket, .. } => {
                Deed::of_command("set-key-depth", Some(bucket), None)
            }
            Self::Save { .. } => Deed::of_command("save-folder-keys", None, None),
            Self::Restore(_) => Deed::of_command("restore-folder-keys", None, None),
            Self::Inspect { folder, .. } | Self::Empty(folder) | Self::EraseKeys(folder) => {
                Deed::of_command("erase-folder", Some(&folder.bucket), Some(&folder.folder))
            }
        }
    }
}

async fn answer(State(daemon): Shared, Json(step): Json<Step>) -> (Deeds, Answer<Json<Value>>) {
    let mut deeds = vec![step.deed()];
    let outcome = take(&daemon, step, &mut deeds).await;
    (Extension(deeds), outcome)
}

async fn take(daemon: &Arc<Daemon>, step: Step, deeds: &mut Vec<Deed>) -> Answer<Json<Value>> {
    let keys = daemon.keys().map_err(unavailable)?;
    let coordinator = daemon.host().map_err(unavailable)?.coordinator();
    Ok(Json(match step {
        Step::Rotate => {
            tracing::info!("an operator rotates the master key");
            let master = keys.rotate().await.map_err(refused_by_s3)?;
            let mut others =
                Keys::masters_of(&*coordinator.keys_in_force().await.map_err(refused)?);
            others.retain(|&it| it != master);
            json!((master, others))
        }
        Step::Rewrap { master, after } => {
            json!(keys.rewrap_folder_keys(master, after).await.map_err(refused_by_s3)?)
        }
        Step::SetKeyDepth { bucket, depth } => {
            json!(set_key_depth(coordinator, keys, &bucket, depth).await?)
        }
        Step::Save { after } => json!(keys.save_folder_keys(after).await.map_err(refused_by_s3)?),
        Step::Restore(saved) => {
            keys.prepare_folders().await.map_err(refused_by_s3)?;
            let restored =
                try_join_all(saved.into_iter().map(|it| keys.restore_folder_key(it))).await;
            json!(restored.map_err(refused_by_s3)?.into_iter().filter(|&it| it).count())
        }
        Step::Inspect { folder, after } => json!(folder.inspect(coordinator, after).await?),
        Step::Empty(folder) => json!(folder.delete_some(coordinator, deeds).await?),
        Step::EraseKeys(folder) => json!(folder.erase_keys(coordinator, keys).await?),
    }))
}

async fn set_key_depth(
    coordinator: &Arc<Coordinator>,
    keys: &Keys,
    name: &str,
    depth: u8,
) -> Answer<bool> {
    let id = clients_bucket(coordinator, name).await?.id;
    let settings = coordinator.bucket_in_force(id).await.map_err(refused)?.settings.clone();
    if ![0, depth].contains(&settings.key_depth) {
        let had = settings.key_depth;
        return Err(conflict(format!(
            "{name} has a key depth of {had}, and the keys of those folders could not be erased under another"
        )));
    }
    keys.prepare_folders().await.map_err(refused_by_s3)?;
    tracing::info!(bucket = name, depth, "an operator gives folders keys of their own");
    coordinator.configure(id, Setting::KeyDepth(depth)).await.map_err(refused)?;
    Ok(!settings.encryption.is_empty())
}

impl Folder {
    /// Fails unless it is one that gets a key, so that a slip cannot delete those of many users.
    async fn bucket(&self, coordinator: &Arc<Coordinator>) -> Answer<Arc<Bucket>> {
        let id = clients_bucket(coordinator, &self.bucket).await?.id;
        let bucket = coordinator.bucket_in_force(id).await.map_err(refused)?;
        let (name, folder) = (&self.bucket, self.folder.as_bytes());
        match bucket.settings.key_depth {
            0 => Err(conflict(format!(
                "the folders of {name} have no keys of their own; see `set-key-depth`"
            ))),
            depth if key::folder(folder, depth) == Some(folder) => Ok(bucket),
            depth => Err(conflict(format!(
                "in {name}, name a folder of {depth} segments, each ending with a slash"
            ))),
        }
    }

    fn query(&self, limit: usize) -> ListQuery {
        ListQuery { prefix: self.folder.clone(), limit, ..ListQuery::default() }
    }

    async fn inspect(
        &self,
        coordinator: &Arc<Coordinator>,
        after: Option<(String, String)>,
    ) -> Answer<Inspected> {
        let (bucket, (after, after_id)) = (self.bucket(coordinator).await?, after.unzip());
        let after_id = after_id.map(|it| it.parse()).transpose().map_err(refused)?;
        let query = ListQuery { after, ..self.query(INSPECTED_AT_ONCE) };
        let page = coordinator
            .registers
            .list_versions(&bucket, &query, after_id)
            .await
            .map_err(refused)?;
        // Each delete is judged again, by the cluster's time.
        let now_ms = coordinator.registers.node().env.runtime.wall_ms();
        if let Some((name, it)) = page.entries.iter().find(|it| it.1.info.lock().binds_at(now_ms)) {
            let id = it.info.version_id;
            return Err(conflict(format!(
                "nothing was erased, as the version {id} of {name:?} is locked"
            )));
        }
        let is_plain =
            |it: &ListedVersion| it.info.size_bytes > 0 && it.info.attributes.overhead_bytes == 0;
        let last = page.entries.last().filter(|_| page.next.is_some());
        Ok(Inspected {
            versions: page.entries.len() as u64,
            unencrypted: page.entries.iter().filter(|it| is_plain(&it.1)).count() as u64,
            next: last.map(|(name, it)| (name.clone(), it.marker().to_string())),
        })
    }

    async fn delete_some(
        &self,
        coordinator: &Arc<Coordinator>,
        deeds: &mut Vec<Deed>,
    ) -> Answer<usize> {
        let (bucket, query) = (self.bucket(coordinator).await?, self.query(DELETED_AT_ONCE));
        let uploads = coordinator
            .registers
            .list_uploads(&bucket, &query, None)
            .await
            .map_err(refused)?
            .entries;
        for (name, id) in &uploads {
            coordinator.abort_upload(&bucket, name, *id).await.map_err(refused)?;
        }
        let versions = coordinator
            .registers
            .list_versions(&bucket, &query, None)
            .await
            .map_err(refused)?
            .entries;
        deeds.extend(versions.iter().map(|(name, it)| {
            Deed::on_version("erase-folder", &self.bucket, name, it.info.version_id)
        }));
        // The deletes of one name would only wait for each other.
        let names =
            Vec::from_iter(versions.chunk_by(|one, next| one.0 == next.0).map(<[_]>::to_vec));
        let bucket = &bucket;
        let delete = |of_one_name: Vec<(String, ListedVersion)>| async move {
            for (name, it) in of_one_name.into_iter().rev() {
                coordinator.delete_version(bucket, &name, it.info.version_id, None).await?;
            }
            Ok(())
        };
        try_join_all(names.into_iter().map(delete)).await.map_err(refused)?;
        Ok(uploads.len() + versions.len())
    }

    async fn erase_keys(&self, coordinator: &Arc<Coordinator>, keys: &Keys) -> Answer<u64> {
        let bucket = self.bucket(coordinator).await?;
        self.require_empty(coordinator, &bucket).await?;
        tracing::info!(folder = ?self, "an operator erases the keys of a folder");
        let count = keys.erase_folder_keys(bucket.id, &self.folder).await.map_err(refused_by_s3)?;
        self.require_empty(coordinator, &bucket).await.map(|()| count)
    }

    async fn require_empty(&self, coordinator: &Arc<Coordinator>, bucket: &Bucket) -> Answer<()> {
        let query = self.query(1);
        let uploads =
            coordinator.registers.list_uploads(bucket, &query, None).await.map_err(refused)?;
        let versions =
            coordinator.registers.list_versions(bucket, &query, None).await.map_err(refused)?;
        let is_empty = uploads.entries.is_empty() && versions.entries.is_empty();
        is_empty.then_some(()).ok_or_else(|| {
            conflict("somebody still writes to the folder; stop that, and run this again".into())
        })
    }
}
